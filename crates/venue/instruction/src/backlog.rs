//! The certified batches that the ledger has not executed yet. A batch is verified only when it is first needed.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_market::messages::CertifiedBatch;
use vireo_protocol::{Configuration, InstructionSummary, Revision, VenueId};
use vireo_prover::DefenceBatch;

use crate::{VerifiedBatch, capacity::ClaimLoad, executed::ExecutedTrades};

/// The bound on the encoded size of all batches: about 10,000 auctions of three quotes.
const MAX_BACKLOG_BYTES: usize = 24 << 20;
/// What a batch counts as at least, which bounds their number.
const MIN_BATCH_BYTES: usize = 4 << 10;
/// How long a closed batch stays, so that this member can still sign for one that has merged it with open ones.
const CLOSED_RETENTION_MS: u64 = 1_000;

/// Increases in order of arrival.
pub type BatchId = u64;

pub enum BacklogEvent {
    Opened {
        id: BatchId,
        root: Digest,
    },
    /// The batch has no open trade left, or was dropped.
    Closed(BatchId),
    Verified(DefenceBatch),
    /// The ledger has executed a batch that this member had no reason to verify.
    ExecutedUnverified(DefenceBatch),
}

#[derive(Clone, Copy, Default)]
pub struct Leaf {
    /// The ledger has executed the trade, or it has expired.
    pub is_finished: bool,
    /// The ledger has refused the trade as a claim, so it must go proven.
    pub is_throttled: bool,
    /// The trade is in a proposal of this member.
    pub is_drafted: bool,
    /// Some member has proposed the trade as a claim.
    is_claimed: bool,
}

struct Entry {
    batch: CertifiedBatch,
    verified: Option<VerifiedBatch>,
    sender: PublicKey,
    byte_count: usize,
    leaves: Vec<Leaf>,
    open_count: usize,
    /// The local time and the certified ledger time of its arrival.
    arrival_times_ms: (u64, u64),
}

impl Entry {
    /// Returns the time against which expiries are checked. A halt stops ledger time, and must not extend a price's life.
    fn compute_time_ms(&self, now_ms: u64, ledger_time_ms: u64) -> u64 {
        let (arrival_ms, arrival_ledger_ms) = self.arrival_times_ms;
        ledger_time_ms.max(arrival_ledger_ms + now_ms.saturating_sub(arrival_ms))
    }
}

pub struct Backlog {
    configuration: Arc<Configuration>,
    venue: VenueId,
    rng: ChaCha12Rng,
    entries: BTreeMap<BatchId, Entry>,
    roots: BTreeMap<Digest, BatchId>,
    /// (trade digest, batch, leaf index). A trade that was decided twice is in two batches.
    trades: BTreeSet<(Digest, BatchId, usize)>,
    sender_byte_counts: BTreeMap<PublicKey, usize>,
    /// Closed batches with the time of their removal.
    closed: VecDeque<(u64, BatchId)>,
    finished_trades: ExecutedTrades,
    claims_in_flight: ClaimLoad,
    next_id: BatchId,
    pub certified_time_ms: u64,
    events: Vec<BacklogEvent>,
}

impl Backlog {
    pub fn new(configuration: Arc<Configuration>, venue: VenueId, seed: &Secret) -> Self {
        Self {
            configuration,
            venue,
            rng: ChaCha12Rng::from_seed(*seed.derive_secret("vireo/backlog", &()).expose_bytes()),
            entries: BTreeMap::new(),
            roots: BTreeMap::new(),
            trades: BTreeSet::new(),
            sender_byte_counts: BTreeMap::new(),
            closed: VecDeque::new(),
            finished_trades: ExecutedTrades::default(),
            claims_in_flight: ClaimLoad::default(),
            next_id: 0,
            certified_time_ms: 0,
            events: Vec::new(),
        }
    }

    pub fn set_configuration(&mut self, configuration: Arc<Configuration>) {
        self.configuration = configuration;
    }

    pub fn take_events(&mut self) -> Vec<BacklogEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn get_batch_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_claims_in_flight(&self) -> ClaimLoad {
        self.claims_in_flight
    }

    pub fn get_batch(&self, id: BatchId) -> Option<&CertifiedBatch> {
        self.entries.get(&id).map(|entry| &entry.batch)
    }

    /// Adds a batch whose encoding has `byte_count` bytes. A second copy replaces the first only if that is invalid.
    pub fn insert_batch(&mut self, now_ms: u64, sender: PublicKey, batch: CertifiedBatch, byte_count: usize) {
        let root = batch.certificate.root;
        let is_held = self
            .roots
            .get(&root)
            .copied()
            .is_some_and(|id| self.entries[&id].batch == batch || self.verify_batch(id));
        if is_held || batch.decisions.is_empty() {
            return;
        }
        let (id, byte_count, leaf_count) =
            (self.next_id, byte_count.max(MIN_BATCH_BYTES), batch.decisions.len());
        self.next_id += 1;
        let mut finished_indexes = Vec::new();
        for (index, decision) in batch.decisions.iter().enumerate() {
            self.trades.insert((decision.trade_digest, id, index));
            finished_indexes.extend(self.finished_trades.contains(&decision.trade_digest).then_some(index));
        }
        let leaves = vec![Leaf::default(); leaf_count];
        self.entries.insert(
            id,
            Entry {
                batch,
                verified: None,
                sender,
                byte_count,
                leaves,
                open_count: leaf_count,
                arrival_times_ms: (now_ms, self.certified_time_ms),
            },
        );
        self.roots.insert(root, id);
        *self.sender_byte_counts.entry(sender).or_default() += byte_count;
        self.events.push(BacklogEvent::Opened { id, root });
        finished_indexes.into_iter().for_each(|index| self.finish_leaf(now_ms, id, index));
        self.evict_batches();
    }

    /// Returns whether the order of every open trade has expired. It does not verify the batch.
    pub fn is_expired(&self, now_ms: u64, ledger_time_ms: u64, id: BatchId) -> bool {
        self.entries.get(&id).is_some_and(|entry| {
            let time_ms = entry.compute_time_ms(now_ms, ledger_time_ms);
            (entry.leaves.iter().zip(&entry.batch.auctions)).all(|(leaf, auction)| {
                leaf.is_finished || auction.order.get_authorization().expiry_ms <= time_ms
            })
        })
    }

    /// Verifies the batch and finishes its expired trades. Returns it unless it is invalid or has no open trade.
    pub fn prepare_batch(
        &mut self,
        now_ms: u64,
        ledger_time_ms: u64,
        id: BatchId,
    ) -> Option<(&VerifiedBatch, &mut [Leaf])> {
        self.verify_batch(id);
        let entry = self.entries.get(&id)?;
        let trades = entry.verified.as_ref()?.get_trades();
        let ledger_time_ms = entry.compute_time_ms(now_ms, ledger_time_ms);
        // One certificate under expired keys would make the ledger ignore a whole merged batch.
        let key_expiry_ms = self.configuration.find_expiry_ms(&entry.batch.certificate.get_key_set());
        let expired = (0..trades.len())
            .filter(|&index| trades[index].trade.get_expiry_ms().min(key_expiry_ms) <= ledger_time_ms);
        for index in expired.collect::<Vec<_>>() {
            self.finish_leaf(now_ms, id, index);
        }
        let entry = self.entries.get_mut(&id).filter(|entry| entry.open_count > 0)?;
        Some((entry.verified.as_ref()?, &mut entry.leaves))
    }

    /// Lets this member draft the batch's open trades again.
    pub fn clear_drafts(&mut self, id: BatchId) {
        let leaves = self.entries.get_mut(&id).into_iter().flat_map(|entry| &mut entry.leaves);
        leaves.for_each(|leaf| leaf.is_drafted = false);
    }

    /// Returns whether some batch, verified or not, lists the trade of each summary.
    pub fn has_trades(&self, summaries: &[InstructionSummary]) -> bool {
        summaries.iter().all(|summary| self.list_leaves(summary.trade_digest).next().is_some())
    }

    /// Returns whether a verified batch backs `summary`. For a claim, this member then holds a witness that fits
    /// its weight, so that at least one correct member can defend whatever the quorum signs.
    ///
    /// The ledger checks only that `min_revision` of the decision committee is valid, so no older one counts.
    pub fn verify_summary(&mut self, summary: &InstructionSummary, min_revision: Revision) -> bool {
        let leaves: Vec<_> = self.list_leaves(summary.trade_digest).collect();
        leaves.into_iter().any(|(id, index)| {
            self.verify_batch(id)
                && self.entries[&id].batch.certificate.revision >= min_revision
                && summary.claim_weight.is_none_or(|weight| {
                    let batch = &self.entries[&id].batch;
                    batch.auctions[index].order.get_authorization().is_claim_allowed
                        && batch.decisions[index].get_evidence_weight() == weight
                })
        })
    }

    /// Counts the proposed claims as in flight, and returns the batches with a proposed open trade.
    pub fn record_proposal(&mut self, summaries: &[InstructionSummary]) -> BTreeSet<BatchId> {
        let mut ids = BTreeSet::new();
        for summary in summaries {
            for (id, index) in self.list_open_leaves(summary.trade_digest) {
                self.set_claimed(id, index, summary.claim_weight.is_some());
                ids.insert(id);
            }
        }
        ids
    }

    /// Records that the ledger has applied the trade, or refused it for good.
    pub fn finish_trade(&mut self, now_ms: u64, trade_digest: Digest, is_refused: bool) {
        self.finished_trades.insert(trade_digest, is_refused);
        for (id, index) in self.list_open_leaves(trade_digest) {
            self.finish_leaf(now_ms, id, index);
        }
    }

    /// Records that the ledger has refused the trade as a claim, and returns the batches for which that is new.
    pub fn throttle_trade(&mut self, trade_digest: Digest) -> Vec<BatchId> {
        let mut ids = Vec::new();
        for (id, index) in self.list_open_leaves(trade_digest) {
            self.set_claimed(id, index, false);
            let leaf = &mut self.get_entry_mut(id).leaves[index];
            if !leaf.is_throttled {
                (leaf.is_throttled, leaf.is_drafted) = (true, false);
                ids.push(id);
            }
        }
        ids
    }

    pub fn remove_closed_batches(&mut self, now_ms: u64) {
        while let Some((_, id)) = self.closed.pop_front_if(|(removal_ms, _)| *removal_ms <= now_ms) {
            self.remove_batch(id);
        }
    }

    fn get_entry_mut(&mut self, id: BatchId) -> &mut Entry {
        self.entries.get_mut(&id).expect("the trade index lists only held batches")
    }

    fn list_leaves(&self, trade_digest: Digest) -> impl Iterator<Item = (BatchId, usize)> {
        let range = (trade_digest, 0, 0)..=(trade_digest, BatchId::MAX, usize::MAX);
        self.trades.range(range).map(|&(_, id, index)| (id, index))
    }

    fn list_open_leaves(&self, trade_digest: Digest) -> Vec<(BatchId, usize)> {
        self.list_leaves(trade_digest)
            .filter(|(id, index)| !self.entries[id].leaves[*index].is_finished)
            .collect()
    }

    /// Returns whether the batch is held and valid. It drops an invalid one.
    fn verify_batch(&mut self, id: BatchId) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        if entry.verified.is_some() {
            return true;
        }
        match VerifiedBatch::new(&self.configuration, self.venue, &entry.batch, &mut self.rng) {
            Ok(verified) => {
                self.events.push(BacklogEvent::Verified(verified.create_defences()));
                entry.verified = Some(verified);
                true
            }
            Err(error) => {
                tracing::warn!(sender = %entry.sender, %error, "dropping an invalid certified batch");
                self.remove_batch(id);
                false
            }
        }
    }

    fn set_claimed(&mut self, id: BatchId, index: usize, is_claimed: bool) {
        let entry = self.get_entry_mut(id);
        let weight = entry.batch.decisions[index].get_evidence_weight();
        match (std::mem::replace(&mut entry.leaves[index].is_claimed, is_claimed), is_claimed) {
            (false, true) => self.claims_in_flight.add_claim(weight),
            (true, false) => _ = self.claims_in_flight.remove_claim(weight),
            _ => {}
        }
    }

    fn finish_leaf(&mut self, now_ms: u64, id: BatchId, index: usize) {
        self.set_claimed(id, index, false);
        let entry = self.get_entry_mut(id);
        if std::mem::replace(&mut entry.leaves[index].is_finished, true) {
            return;
        }
        entry.open_count -= 1;
        if entry.open_count == 0 {
            let defences = entry.verified.is_none().then(|| DefenceBatch::from_certified(&entry.batch));
            self.events.extend(defences.map(BacklogEvent::ExecutedUnverified));
            self.events.push(BacklogEvent::Closed(id));
            self.closed.push_back((now_ms + CLOSED_RETENTION_MS, id));
        }
    }

    /// Drops the oldest batches of the sender that holds most, so that an invalid batch displaces only its sender's own.
    fn evict_batches(&mut self) {
        while self.entries.len() > 1
            && self.sender_byte_counts.values().sum::<usize>() > MAX_BACKLOG_BYTES
            && let Some((sender, _)) =
                self.sender_byte_counts.iter().max_by_key(|(_, byte_count)| **byte_count)
            && let Some((&id, entry)) = self.entries.iter().find(|(_, entry)| entry.sender == *sender)
        {
            if entry.open_count > 0 {
                tracing::warn!(%sender, trade_count = entry.open_count, "the backlog is full; dropping a batch");
            }
            self.remove_batch(id);
        }
    }

    fn remove_batch(&mut self, id: BatchId) {
        let Some(leaf_count) = self.entries.get(&id).map(|entry| entry.leaves.len()) else { return };
        (0..leaf_count).for_each(|index| self.set_claimed(id, index, false));
        let Some(Entry { batch, sender, byte_count, .. }) = self.entries.remove(&id) else { return };
        for (index, decision) in batch.decisions.iter().enumerate() {
            self.trades.remove(&(decision.trade_digest, id, index));
        }
        self.roots.remove(&batch.certificate.root);
        *self.sender_byte_counts.entry(sender).or_default() -= byte_count;
        self.events.push(BacklogEvent::Closed(id));
    }
}
