//! The states of an account's wallet while the gateway lacks a market update.
//!
//! That update may schedule a roll at any later time. Receipts do not wait for it, so that payments and FX trades continue.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_protocol::{Event, Receipt};
use vireo_prover::AccountKeys;
use vireo_wallet::{Wallet, open_events};

/// The limit on the encoded events of all accounts: a quarter of a checkpoint's limit. Above it, only the watcher gets receipts.
pub(super) const MAX_HISTORY_BYTES: usize = 64 << 20;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct WalletHistory {
    initial_wallet: Arc<Wallet>,
    /// Each with its ledger time.
    events: Vec<(u64, Event)>,
}

impl WalletHistory {
    pub fn new(initial_wallet: Arc<Wallet>) -> Self {
        Self { initial_wallet, events: Vec::new() }
    }

    /// Returns the encoded size of the receipt's event.
    pub fn add_receipt(&mut self, receipt: &Receipt) -> usize {
        self.events.push((receipt.get_header().ledger_time_ms, receipt.get_event().clone()));
        borsh::object_length(receipt.get_event()).expect("an event has an encoding")
    }

    pub fn get_last_time_ms(&self) -> u64 {
        self.events.last().map_or(0, |(time_ms, _)| *time_ms)
    }

    /// Returns the wallet at `ledger_time_ms`, and the later events.
    pub fn restore_wallet(
        &self,
        ledger_time_ms: u64,
        keys: &AccountKeys,
        rng: &mut impl CryptoRng,
    ) -> (Wallet, &[(u64, Event)]) {
        let (earlier_events, later_events) =
            self.events.split_at(self.events.partition_point(|(time_ms, _)| *time_ms <= ledger_time_ms));
        let mut wallet = Wallet::clone(&self.initial_wallet);
        for opened in open_events(earlier_events.iter().map(|(_, event)| (keys, event)), rng) {
            wallet.apply_event(&opened);
        }
        (wallet, later_events)
    }
}
