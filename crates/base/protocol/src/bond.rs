//! Bond accounts: the public collateral behind claims and challenges.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};

use crate::{NetworkId, Nullifier};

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
}

impl BondOperation {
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
