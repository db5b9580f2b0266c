//! The certified batches that the ledger has not executed yet.

mod entry;
mod executed;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_metrics::Histogram;
use vireo_protocol::{Configuration, Revision, limits::INSTRUCTION_THRESHOLD};
use vireo_prover::{BatchBody, MAX_FETCHED_BODIES};

pub use self::entry::{Entry, TradeStage};
use self::executed::{ExecutedTrades, RecentSet};
use crate::{
    VerifiedBatch,
    capacity::ClaimLoad,
    messages::{BatchKey, Proposal},
    proposals::Refusals,
    term::{Term, Time},
};

/// The bound on the size of all batches with their bodies: about 20,000 trades.
const MAX_BACKLOG_BYTES: usize = 40 << 20;
/// How long a closed batch stays, so that this member can still sign for one that has merged it with open ones.
const CLOSED_RETENTION_MS: u64 = 1_000;
const MAX_CLOSED_KEYS: usize = 4_096;

/// Increases in order of arrival.
type BatchId = u64;

#[derive(Default)]
pub struct Backlog {
    entries: BTreeMap<BatchId, Entry>,
    ids: BTreeMap<BatchKey, BatchId>,
    /// The batches with an unfinished trade.
    open_ids: BTreeSet<BatchId>,
    /// Those of them with a trade that no leader has proposed.
    waiting_ids: BTreeSet<BatchId>,
    /// Closed batches with the time of their removal.
    removals: VecDeque<(u64, BatchId)>,
    closed_keys: RecentSet<BatchKey, MAX_CLOSED_KEYS>,
    finished_trades: ExecutedTrades,
    claims_in_flight: ClaimLoad,
    byte_count: usize,
    next_id: BatchId,
    /// The time of the latest header up to which this member has read every event.
    pub complete_time_ms: u64,
    /// The time from each batch's arrival until it closed.
    pub latency: Histogram,
}

impl Backlog {
    pub fn get_batch_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_claims_in_flight(&self) -> ClaimLoad {
        self.claims_in_flight
    }

    pub fn get_entry(&self, key: &BatchKey) -> Option<&Entry> {
        self.entries.get(self.ids.get(key)?)
    }

    pub fn is_closed(&self, key: &BatchKey) -> bool {
        self.closed_keys.contains(key)
    }

    /// Returns the oldest first.
    pub fn list_open_entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.open_ids.iter().map(|id| &self.entries[id])
    }

    /// Returns the batches with a trade that no leader has proposed, oldest first.
    pub fn list_waiting_entries(&self) -> impl Iterator<Item = &Entry> {
        self.waiting_ids.iter().map(|id| &self.entries[id])
    }

    /// Adds a batch that is not held, and drops the oldest ones if the backlog is full.
    pub fn insert_batch(&mut self, time: Time, sender: PublicKey, batch: VerifiedBatch) {
        let mut entry = Entry::new(batch, sender, time, self.complete_time_ms);
        let (id, key) = (self.next_id, entry.get_key());
        let is_closed = self.is_closed(&key);
        entry.set_stages(TradeStage::Finished, |trade| {
            is_closed || self.finished_trades.contains(&trade.trade_digest)
        });
        self.next_id += 1;
        self.byte_count += entry.count_bytes();
        while self.byte_count > MAX_BACKLOG_BYTES
            && let Some(&oldest_id) = self.entries.keys().next()
        {
            self.remove_entry(oldest_id);
        }
        self.entries.insert(id, entry);
        self.ids.insert(key, id);
        self.open_ids.insert(id);
        self.update_entry(time.now_ms, &key, |_, _| {});
    }

    /// Ignores a body that no held manifest names.
    pub fn add_body(&mut self, root: Digest, body: &Arc<BatchBody>) {
        let [first_key, last_key] = [0, Revision::MAX].map(|revision| BatchKey { root, revision });
        for (_, id) in self.ids.range(first_key..=last_key) {
            self.entries.entry(*id).and_modify(|entry| entry.add_body(body));
        }
    }

    /// Returns, by decision node, the roots of the missing bodies to request now, of batches that `is_needed` accepts.
    ///
    /// It drops a batch whose body no signer returns. A gateway that still waits has the batch sent again.
    pub fn schedule_body_fetches(
        &mut self,
        now_ms: u64,
        timeout_ms: u64,
        configuration: &Configuration,
        is_needed: impl Fn(&Entry) -> bool,
    ) -> BTreeMap<PublicKey, Vec<Digest>> {
        let mut fetches = BTreeMap::<_, Vec<_>>::new();
        let is_due = |id: &BatchId| self.entries[id].is_fetch_due(now_ms) && is_needed(&self.entries[id]);
        for id in Vec::from_iter(self.open_ids.iter().copied().filter(is_due).take(MAX_FETCHED_BODIES)) {
            let entry = self.entries.get_mut(&id).expect("every open batch is held");
            match entry.select_body_source(now_ms, timeout_ms, configuration) {
                Some(source) => fetches.entry(source).or_default().push(entry.get_key().root),
                None => self.remove_entry(id),
            }
        }
        fetches
    }

    /// Finishes the batch's trades that have expired, or that the ledger has executed from another batch.
    pub fn refresh_batch(
        &mut self,
        now_ms: u64,
        certified_time_ms: u64,
        configuration: &Configuration,
        key: &BatchKey,
    ) {
        self.update_entry(now_ms, key, |entry, finished_trades| {
            let time_ms = entry.compute_time_ms(now_ms, certified_time_ms);
            // One certificate under expired keys would make the ledger ignore a whole merged batch.
            let key_expiry_ms = configuration.find_expiry_ms(&entry.batch.get_certificate().get_key_set());
            entry.set_stages(TradeStage::Finished, |trade| {
                trade.expiry_ms.min(key_expiry_ms) <= time_ms || finished_trades.contains(&trade.trade_digest)
            });
        });
    }

    /// Returns whether each unfinished trade of the open batch has expired without an execution.
    pub fn has_expired(&self, now_ms: u64, certified_time_ms: u64, entry: &Entry) -> bool {
        let time_ms = entry.compute_time_ms(now_ms, certified_time_ms);
        (entry.states.iter().zip(&entry.batch.get_manifest().trades))
            .filter(|(state, _)| state.stage != TradeStage::Finished)
            .all(|(_, trade)| {
                trade.expiry_ms <= time_ms && !self.finished_trades.contains(&trade.trade_digest)
            })
    }

    /// Records a proposal of the leader of `term`, and counts its claims as in flight.
    pub fn record_proposal(&mut self, now_ms: u64, term: Term, proposal: &Proposal) {
        for part in &proposal.parts {
            self.update_entry(now_ms, &part.batch, |entry, _| {
                entry.proposal_term = Some(term);
                for instruction @ (_, summary) in &part.instructions {
                    if let Some(state) = entry.find_open_state(instruction) {
                        state.stage = TradeStage::Proposed { is_claim: summary.claim_weight.is_some() };
                    }
                }
            });
        }
    }

    /// Lets a leader propose the batch's unfinished trades again.
    pub fn release_batch(&mut self, now_ms: u64, key: &BatchKey) {
        self.update_entry(now_ms, key, |entry, _| {
            entry.proposal_term = None;
            entry.set_stages(TradeStage::Waiting, |_| true);
        });
    }

    /// Finishes the trades of an executed proposal, except throttled claims, which wait to be proposed as proven.
    pub fn record_execution(&mut self, now_ms: u64, proposal: &Proposal, refusals: &Refusals) {
        let (mut refusals, mut indexes) = (refusals.iter().peekable(), 0..);
        for part in &proposal.parts {
            let mut throttled_flags = Vec::with_capacity(part.instructions.len());
            for ((_, summary), index) in part.instructions.iter().zip(&mut indexes) {
                let refusal = refusals.next_if(|(refused_index, _)| *refused_index == index);
                let is_throttled = refusal.is_some_and(|(_, refusal)| refusal.is_claim_throttled());
                if !is_throttled {
                    self.finished_trades.insert(summary.trade_digest, refusal.is_some());
                }
                throttled_flags.push(is_throttled);
            }
            self.update_entry(now_ms, &part.batch, |entry, _| {
                for (instruction, is_throttled) in part.instructions.iter().zip(throttled_flags) {
                    let Some(state) = entry.find_open_state(instruction) else { continue };
                    if !is_throttled {
                        state.stage = TradeStage::Finished;
                    } else if !std::mem::replace(&mut state.is_throttled, true) {
                        state.stage = TradeStage::Waiting;
                    }
                }
            });
        }
    }

    /// Closes a batch once three peers, and so a correct one, have. This member may have missed its proposal.
    pub fn record_closed_report(&mut self, now_ms: u64, peer_index: usize, key: &BatchKey) {
        self.update_entry(now_ms, key, |entry, _| {
            entry.is_closed_at[peer_index] = true;
            if entry.is_closed_at.into_iter().filter(|&is_closed| is_closed).count() >= INSTRUCTION_THRESHOLD
            {
                entry.set_stages(TradeStage::Finished, |_| true);
            }
        });
    }

    pub fn remove_closed_batches(&mut self, now_ms: u64) {
        while let Some((_, id)) = self.removals.pop_front_if(|(removal_ms, _)| *removal_ms <= now_ms) {
            self.remove_entry(id);
        }
    }

    /// Applies `update` if the batch is open, and then adjusts the indexes and totals.
    fn update_entry(
        &mut self,
        now_ms: u64,
        key: &BatchKey,
        update: impl FnOnce(&mut Entry, &ExecutedTrades),
    ) {
        let Some(&id) = self.ids.get(key).filter(|id| self.open_ids.contains(id)) else { return };
        let entry = self.entries.get_mut(&id).expect("every id has an entry");
        self.claims_in_flight -= entry.sum_proposed_claims();
        update(entry, &self.finished_trades);
        self.claims_in_flight += entry.sum_proposed_claims();
        if entry.is_waiting() {
            self.waiting_ids.insert(id);
        } else {
            self.waiting_ids.remove(&id);
        }
        if !entry.is_open() {
            entry.body = None;
            self.open_ids.remove(&id);
            self.closed_keys.insert(*key);
            self.removals.push_back((now_ms + CLOSED_RETENTION_MS, id));
            self.latency.record_interval(entry.arrival.now_ms, now_ms);
        }
    }

    fn remove_entry(&mut self, id: BatchId) {
        let Some(entry) = self.entries.remove(&id) else { return };
        if self.open_ids.remove(&id) {
            tracing::warn!(
                trade_count = entry.states.len(),
                byte_count = self.byte_count,
                "dropping a batch: its body is unavailable, or the backlog is full"
            );
        }
        self.waiting_ids.remove(&id);
        self.ids.remove(&entry.get_key());
        self.claims_in_flight -= entry.sum_proposed_claims();
        self.byte_count -= entry.count_bytes();
    }
}
