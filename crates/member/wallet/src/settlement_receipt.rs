//! Proof that one netted trade has settled, which reveals nothing of the other obligations in its set.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{Digest, MerklePath, PublicKey};
use vireo_protocol::{
    Configuration, Event, ItemizedSet, Obligation, ObligationReference, Receipt, ReceiptError, TradeEffects,
    build_obligation_tree, compute_obligation_ids,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementReceipt {
    /// Of [`Event::SetSettled`].
    pub receipt: Arc<Receipt>,
    pub obligation: Obligation,
    pub client: PublicKey,
    pub dealer: PublicKey,
    pub generation: u64,
    /// From the obligation's id to the set's `obligation_root`.
    pub path: MerklePath,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementReceiptError {
    #[error("the receipt's event is not set_settled")]
    NotSettled,
    #[error("the settled set does not hold the obligation")]
    ForeignObligation,
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
}

impl SettlementReceipt {
    /// Joins the events that booked a trade, tendered it and settled it. Returns `None` unless they belong together.
    pub fn new(booked: &TradeEffects, tendered: &ItemizedSet, receipt: Arc<Receipt>) -> Option<Self> {
        let digest = booked.compute_obligation_reference().digest;
        let index = tendered.references.iter().position(|reference| reference.digest == digest)?;
        let settlement = Self {
            receipt,
            obligation: booked.to_obligation(),
            client: booked.reference.client,
            dealer: booked.reference.dealer,
            generation: tendered.references[index].generation,
            path: build_obligation_tree(&tendered.references).create_path(index),
        };
        settlement.check_inclusion().is_ok().then_some(settlement)
    }

    fn check_inclusion(&self) -> Result<(), SettlementReceiptError> {
        let Event::SetSettled(set) = self.receipt.get_event() else {
            return Err(SettlementReceiptError::NotSettled);
        };
        let digest = self.obligation.compute_digest(&self.client, &self.dealer);
        let id = compute_obligation_ids([ObligationReference { digest, generation: self.generation }])[0];
        if self.path.compute_root(&Digest(id.0)) != Some(set.obligation_root) {
            return Err(SettlementReceiptError::ForeignObligation);
        }
        Ok(())
    }

    pub fn verify(
        &self,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SettlementReceiptError> {
        self.check_inclusion()?;
        Ok(self.receipt.verify(configuration, rng)?)
    }
}
