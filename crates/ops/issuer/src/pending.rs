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
/// With the longest ids, this many deposits fill a remittance.
const MAX_DEPOSITS_PER_BATCH: usize = 1_000;
/// A batch takes no further deposit once it has this many notes, so that several are proved in parallel.
const TARGET_NOTES_PER_BATCH: usize = 1_024;

struct Attempt {
    keys: Vec<Nullifier>,
    note_count: usize,
    expiry_ms: u64,
}

/// An operation is either queued or in one attempt.
#[derive(Default)]
pub(crate) struct PendingOperations {
    operations: BTreeMap<Nullifier, Arc<Operation>>,
    totals: BTreeMap<AssetId, u128>,
    bond_accounts: BTreeSet<PublicKey>,
    queues: BTreeMap<PublicKey, VecDeque<Nullifier>>,
    /// The accounts of `queues`, which are served round robin.
    queued_accounts: VecDeque<PublicKey>,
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
        let key = operation.key;
        self.operations.insert(key, operation);
        self.queue_operation(key);
    }

    fn queue_operation(&mut self, key: Nullifier) {
        let Some(operation) = self.operations.get(&key) else { return };
        let queue = self.queues.entry(operation.account).or_default();
        self.queued_accounts.extend(queue.is_empty().then_some(operation.account));
        queue.push_back(key);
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
        let expired_keys: Vec<_> = expired_attempts.flat_map(|attempt| attempt.keys).collect();
        expired_keys.into_iter().for_each(|key| self.queue_operation(key));
    }

    /// Returns the operations of the next attempt, if one is queued and may start.
    pub fn start_attempt(&mut self, expiry_ms: u64, can_batch: bool) -> Option<Vec<Arc<Operation>>> {
        let note_count: usize = self.attempts.iter().map(|attempt| attempt.note_count).sum();
        if self.attempts.len() >= MAX_ATTEMPTS_IN_FLIGHT || note_count >= MAX_NOTES_IN_FLIGHT {
            return None;
        }
        loop {
            let account = self.queued_accounts.pop_front()?;
            let mut queue = self.queues.remove(&account)?;
            let (batch, note_count) =
                self.take_batch(&mut queue, if can_batch { MAX_DEPOSITS_PER_BATCH } else { 1 });
            if !queue.is_empty() {
                self.queues.insert(account, queue);
                self.queued_accounts.push_back(account);
            }
            if !batch.is_empty() {
                let keys = batch.iter().map(|operation| operation.key).collect();
                self.attempts.push(Attempt { keys, note_count, expiry_ms });
                return Some(batch);
            }
        }
    }

    /// Takes the first pending operation of `queue` and the credits that can join it, and counts their notes.
    fn take_batch(&self, queue: &mut VecDeque<Nullifier>, max_length: usize) -> (Vec<Arc<Operation>>, usize) {
        let (mut batch, mut assets, mut note_count) = (Vec::new(), BTreeSet::new(), 0);
        while batch.len() < max_length
            && note_count < TARGET_NOTES_PER_BATCH
            && let Some(key) = queue.pop_front()
        {
            let Some(operation) = self.operations.get(&key) else { continue };
            match &operation.action {
                Action::Credit(credit) => {
                    note_count += if assets.insert(credit.asset_id) { operation.count_notes() } else { 0 };
                    batch.push(operation.clone());
                }
                _ if batch.is_empty() => return (vec![operation.clone()], operation.count_notes()),
                _ => {
                    queue.push_front(key);
                    break;
                }
            }
        }
        (batch, note_count)
    }
}
