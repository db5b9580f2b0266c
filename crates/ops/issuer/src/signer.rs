//! The issuer's keys, with the network and the market for which it signs.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Asset, Distribution, Market};
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Configuration, Nullifier, PaymentAuthorization, PaymentEffects,
    Revision, compute_payment_nullifier,
};
use vireo_prover::{AccountKeys, PaymentTerms};

use crate::api::IssuerError;

#[derive(Clone)]
pub(crate) struct Signer {
    /// Their `signing_key` is the node's, which differs from the account after a replacement.
    pub keys: Arc<AccountKeys>,
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
}

/// What the changes so far say of the node's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyStatus {
    Candidate,
    Current(Revision),
    Replaced,
}

impl Signer {
    pub fn get_key_status(&self) -> KeyStatus {
        let (accounts, account) = (self.configuration.get_accounts(), self.keys.get_account());
        let node_key = self.keys.signing_key.get_public_key();
        if accounts.get_issuer_key(account) == node_key {
            KeyStatus::Current(accounts.get_issuer_revision(account))
        } else if accounts.find_issuer_account(&node_key).is_some() {
            KeyStatus::Replaced
        } else {
            KeyStatus::Candidate
        }
    }

    /// Returns the revision that a submission names. The node signs only while its key is the current one.
    pub fn get_key_revision(&self) -> Revision {
        self.configuration.get_accounts().get_issuer_revision(self.keys.get_account())
    }

    pub fn compute_deposit_nullifier(&self, operation_tag: &Digest) -> Nullifier {
        compute_payment_nullifier(
            self.configuration.get_network_id(),
            &self.keys.get_account(),
            operation_tag,
        )
    }

    pub fn derive_decision_tag(&self, withdrawal: &Nullifier) -> Digest {
        self.keys.viewing_key.0.derive_digest("vireo/decision-tag", withdrawal)
    }

    pub fn compute_top_up_nullifier(&self, account: PublicKey, operation_tag: Digest) -> Nullifier {
        BondOperation {
            account,
            change: BondChange::TopUp(0),
            operation_tag,
            expiry_ms: 0,
            issuer_revision: 0,
        }
        .compute_nullifier(self.configuration.get_network_id())
    }

    /// Returns the id of `asset` if this issuer issues it.
    pub fn get_own_asset_id(&self, asset: &Asset) -> Result<AssetId, IssuerError> {
        let is_own = |id: &AssetId| {
            self.configuration.issuers.get(id.get_issuer_index()) == Some(&self.keys.get_account())
        };
        let asset_id = self.market.get_asset_id(asset).filter(is_own);
        asset_id.ok_or_else(|| IssuerError::Invalid(format!("asset {asset} is not listed under this issuer")))
    }

    /// Returns the redemption of `asset`, if that is a bond.
    pub fn find_redemption(&self, asset: &AssetId) -> Option<Distribution> {
        let Asset::Bond(instrument) = self.market.get_asset(asset)?.clone() else { return None };
        Some(Distribution { instrument, coupon_date: None })
    }

    /// Returns the amount of each output that `payment`, which `caller` has sent, returns to this issuer.
    pub fn open_withdrawal(
        &self,
        caller: &PublicKey,
        payment: &PaymentAuthorization,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u64>, IssuerError> {
        if self.market.get_member_by_account(&payment.sender).is_none_or(|member| member.gateway != *caller) {
            return Err(IssuerError::Unauthorized);
        }
        let network_id = self.configuration.get_network_id();
        let (nullifier, digest) = (payment.compute_nullifier(network_id), payment.compute_digest(network_id));
        let PaymentAuthorization { kind, sender, payouts, .. } = payment.clone();
        let is_own = kind.returns_to_issuer()
            && payouts.first().is_some_and(|payout| payout.owner == self.keys.get_account());
        let effects = PaymentEffects { kind, nullifier, digest, sender, spent_notes: Vec::new(), payouts };
        (is_own.then(|| PaymentTerms::open(&effects, &self.keys, &self.market, rng)))
            .filter(|terms| {
                terms.items.iter().all(|item| item.amount.is_some()) && !terms.note_amounts.is_empty()
            })
            .map(|terms| terms.note_amounts)
            .ok_or_else(|| {
                IssuerError::Invalid("the payment is not a withdrawal that this issuer can open".to_owned())
            })
    }
}
