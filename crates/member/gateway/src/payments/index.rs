//! The payments and bond withdrawals that hosted accounts have made, by nullifier. No entry is ever dropped.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::Nullifier;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentPayment {
    /// The position of its event in the sender's stream.
    pub sequence: u64,
    /// By how much the sender's notes fell. It stands in for a memo of release 0.1, which the sender cannot open.
    pub debit: Option<u64>,
}

/// Copied on write while a checkpoint shares it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentIndex(Arc<BTreeMap<Nullifier, SentPayment>>);

impl PaymentIndex {
    pub fn get(&self, nullifier: &Nullifier) -> Option<SentPayment> {
        self.0.get(nullifier).copied()
    }

    pub fn insert(&mut self, nullifier: Nullifier, payment: SentPayment) {
        Arc::make_mut(&mut self.0).insert(nullifier, payment);
    }
}
