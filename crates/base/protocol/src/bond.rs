//! Bond accounts: the public collateral behind claims and challenges.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};

use crate::{IssuerKeyId, NetworkId, Nullifier, Revision};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct BondBalance {
    pub available: u64,
    pub locked: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BondChange {
    /// Signed by the bond issuer, who has received the collateral. It opens the account if necessary.
    TopUp(u64),
    /// Signed by the account, and limited to its available balance.
    Withdrawal(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BondOperation {
    pub account: PublicKey,
    pub change: BondChange,
    /// A hash of the signer's operation id, equal for all attempts.
    pub operation_tag: Digest,
    pub expiry_ms: u64,
    /// Names the bond issuer's key that signs a top-up. Only the encoding of a [`crate::Submission`] holds it.
    #[borsh(skip)]
    pub issuer_revision: Revision,
}

impl BondOperation {
    /// Returns `None` for a withdrawal, which its account signs.
    pub fn find_issuer_key_id(&self, bond_issuer: PublicKey) -> Option<IssuerKeyId> {
        matches!(self.change, BondChange::TopUp(_))
            .then_some(IssuerKeyId { account: bond_issuer, revision: self.issuer_revision })
    }

    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/bond-operation", &(network_id, self))
    }

    pub fn compute_nullifier(&self, network_id: &NetworkId) -> Nullifier {
        let is_top_up = matches!(self.change, BondChange::TopUp(_));
        Nullifier(hash("vireo/bond-nullifier", &(network_id, self.account, is_top_up, self.operation_tag)).0)
    }
}

/// What limits a venue's claims, besides its bond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct VenueStatus {
    /// The evidence weight of the venue's pending and challenged claims.
    pub pending_weight: u64,
    /// Claims are refused while `ledger_time_ms < suspended_until_ms`.
    pub suspended_until_ms: u64,
}

/// How many more claims the ledger accepts from a venue, and with how much evidence weight in total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimHeadroom {
    pub count: u64,
    pub weight: u64,
}

impl VenueStatus {
    pub fn is_suspended(&self, ledger_time_ms: u64) -> bool {
        ledger_time_ms < self.suspended_until_ms
    }

    /// The ledger's rule for accepting claims. Returns `None` while the venue is suspended.
    pub fn compute_headroom(
        &self,
        bond: BondBalance,
        claim_bond: u64,
        weight_cap: u64,
        ledger_time_ms: u64,
    ) -> Option<ClaimHeadroom> {
        (!self.is_suspended(ledger_time_ms)).then(|| ClaimHeadroom {
            count: bond.available / claim_bond,
            weight: weight_cap.saturating_sub(self.pending_weight),
        })
    }
}
