//! The issuer's keys, with the network and the market for which it signs.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{Digest, PublicKey, Signature};
use vireo_market::{Asset, Market};
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Configuration, Nullifier, PaymentAuthorization, PaymentEffects,
    PaymentKind, compute_payment_nullifier,
};
use vireo_prover::{AccountKeys, PaymentTerms};

use crate::api::IssuerError;

#[derive(Clone)]
pub(crate) struct Signer {
    pub keys: Arc<AccountKeys>,
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
}

impl Signer {
    pub fn compute_deposit_nullifier(&self, operation_tag: &Digest) -> Nullifier {
        compute_payment_nullifier(
            self.configuration.get_network_id(),
            &self.keys.get_account(),
            operation_tag,
        )
    }

    pub fn compute_top_up_nullifier(&self, account: PublicKey, operation_tag: Digest) -> Nullifier {
        BondOperation { account, change: BondChange::TopUp(0), operation_tag, expiry_ms: 0 }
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

    pub fn countersign_withdrawal(
        &self,
        caller: &PublicKey,
        payment: PaymentAuthorization,
        rng: &mut impl CryptoRng,
    ) -> Result<Signature, IssuerError> {
        if self.market.get_member_by_account(&payment.sender).is_none_or(|member| member.gateway != *caller) {
            return Err(IssuerError::Unauthorized);
        }
        let network_id = self.configuration.get_network_id();
        let (nullifier, digest) = (payment.compute_nullifier(network_id), payment.compute_digest(network_id));
        let PaymentAuthorization { kind, sender, payouts, .. } = payment;
        let effects = PaymentEffects { kind, nullifier, digest, sender, spent_notes: Vec::new(), payouts };
        let can_open = kind == PaymentKind::Withdrawal
            && effects.payouts.first().is_some_and(|payout| payout.owner == self.keys.get_account())
            && (PaymentTerms::open(&effects, &self.keys, &self.market, rng).items.iter())
                .all(|item| item.amount.is_some());
        can_open.then(|| self.keys.signing_key.sign(&digest)).ok_or_else(|| {
            IssuerError::Invalid("the payment is not a withdrawal that this issuer can open".to_owned())
        })
    }
}
