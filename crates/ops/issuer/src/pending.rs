//! The accepted operations that the ledger has not applied, and their attempts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vireo_crypto::PublicKey;
use vireo_protocol::{AssetId, Nullifier};

use crate::operation::{Action, Operation};

/// Further attempts wait while this many notes, or this many attempts, are in flight, so that none expires in a queue.
const MAX_NOTES_IN_FLIGHT: usize = 32_768;
const MAX_ATTEMPTS_IN_FLIGHT: usize = 256;

struct Attempt {
    keys: Vec<Nullifier>,
    note_count: usize,
    expiry_ms: u64,
}

/// An operation is either in `queue` or in one attempt.
#[derive(Default)]
pub(crate) struct PendingOperations {
    operations: BTreeMap<Nullifier, Arc<Operation>>,
    totals: BTreeMap<AssetId, u128>,
    bond_accounts: BTreeSet<PublicKey>,
    queue: VecDeque<Nullifier>,
    attempts: Vec<Attempt>,
}

impl PendingOperations {
    pub fn count_operations(&self) -> usize {
        self.operations.len()
    }

    pub fn find_operation(&self, key: &Nullifier) -> Option<&Arc<Operation>> {
        self.operations.get(key)
    }

    pub fn get_total(&self, asset: &AssetId) -> u128 {
        self.totals.get(asset).copied().unwrap_or(0)
    }

    /// Returns the accounts for which this process has accepted a top-up.
    pub fn list_bond_accounts(&self) -> impl Iterator<Item = &PublicKey> {
        self.bond_accounts.iter()
    }

    pub fn add_operation(&mut self, operation: Arc<Operation>) {
        for (asset, total) in &operation.totals {
            *self.totals.entry(*asset).or_default() += u128::from(*total);
        }
        if matches!(operation.action, Action::TopUp(_)) {
            self.bond_accounts.insert(operation.account);
        }
        self.queue.push_back(operation.key);
        self.operations.insert(operation.key, operation);
    }

    pub fn remove_operation(&mut self, key: &Nullifier) {
        for (asset, total) in self.operations.remove(key).iter().flat_map(|operation| &operation.totals) {
            *self.totals.entry(*asset).or_default() -= u128::from(*total);
        }
    }

    /// Ends the attempts that have applied, and queues the operations of those that expired by `complete_time_ms`.
    pub fn finish_attempts(&mut self, complete_time_ms: u64) {
        self.attempts.retain(|attempt| attempt.keys.iter().any(|key| self.operations.contains_key(key)));
        let expired_attempts = self.attempts.extract_if(.., |attempt| attempt.expiry_ms <= complete_time_ms);
        self.queue.extend(expired_attempts.flat_map(|attempt| attempt.keys));
    }

    /// Returns the operation of the next attempt, if one is queued and may start.
    pub fn start_attempt(&mut self, expiry_ms: u64) -> Option<Arc<Operation>> {
        let note_count: usize = self.attempts.iter().map(|attempt| attempt.note_count).sum();
        if self.attempts.len() >= MAX_ATTEMPTS_IN_FLIGHT || note_count >= MAX_NOTES_IN_FLIGHT {
            return None;
        }
        let operation =
            std::iter::from_fn(|| self.queue.pop_front()).find_map(|key| self.operations.get(&key))?;
        let note_count =
            if let Action::Deposit(payout) = &operation.action { payout.amounts.len() } else { 0 };
        self.attempts.push(Attempt { keys: vec![operation.key], note_count, expiry_ms });
        Some(operation.clone())
    }
}
