//! Moves the proofs of certified heights from the pending log into packs.
//!
//! Each pack ranks the nodes by a different rotation of their indexes. The first 6 store the pack at once. Each later
//! one waits a little longer than its predecessor, and stores the pack too unless 6 nodes have reported it by then.

use std::{
    collections::BTreeMap,
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, RecvTimeoutError, SyncSender},
    },
    time::{Duration, Instant},
};

use vireo_protocol::{
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_WEAK_QUORUM},
    wire::Envelope,
};

use super::{
    HistoryContext,
    message::{HistoryMessage, needs_proofs},
    packs::{HEIGHTS_PER_PACK, Pack, get_pack_heights},
};
use crate::{NodeIndex, node_set::NodeSet};

/// Enough copies to survive the loss of every faulty node.
const COPY_COUNT: usize = SETTLEMENT_WEAK_QUORUM;
const FIRST_SUBSTITUTE_DELAY_MS: u64 = 3_000;
const SUBSTITUTE_DELAY_STEP_MS: u64 = 1_000;
/// Reports of packs further than this above the certified ones are ignored.
const MAX_REPORT_LEAD: u64 = 256;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the position of `node` in the node order of pack `index`. The stride spreads consecutive packs' writes.
pub(super) fn get_rank(index: u64, node: NodeIndex) -> usize {
    let first_node = (index % SETTLEMENT_NODE_COUNT as u64) as usize * 7 % SETTLEMENT_NODE_COUNT;
    (node + SETTLEMENT_NODE_COUNT - first_node) % SETTLEMENT_NODE_COUNT
}

/// Returns whether pack `index` belongs to the share of `node`.
pub(super) fn is_assigned(index: u64, node: NodeIndex) -> bool {
    get_rank(index, node) < COPY_COUNT
}

/// Decides which packs a node stores, and when.
struct Schedule {
    own_index: NodeIndex,
    /// The number of packs whose heights are all certified.
    certified_count: u64,
    /// When to store each certified pack that the pending log still keeps.
    deadlines_ms: BTreeMap<u64, u64>,
    holders: BTreeMap<u64, NodeSet>,
}

impl Schedule {
    fn new(own_index: NodeIndex, released_count: u64) -> Self {
        Self {
            own_index,
            certified_count: released_count,
            deadlines_ms: BTreeMap::new(),
            holders: BTreeMap::new(),
        }
    }

    fn get_released_count(&self) -> u64 {
        self.deadlines_ms.first_key_value().map_or(self.certified_count, |(&index, _)| index)
    }

    /// Returns the number of packs, from index 0, among which none of this node's share still awaits filing.
    fn get_filed_count(&self) -> u64 {
        let mut indexes = self.deadlines_ms.keys().copied();
        indexes.find(|&index| is_assigned(index, self.own_index)).unwrap_or(self.certified_count)
    }

    /// Registers the next pack as certified. `is_held` is whether the pending log has any of it.
    fn add_pack(&mut self, now_ms: u64, is_held: bool) {
        let index = self.certified_count;
        self.certified_count += 1;
        if is_held {
            let delay_ms = match get_rank(index, self.own_index).checked_sub(COPY_COUNT) {
                Some(step_count) => FIRST_SUBSTITUTE_DELAY_MS + step_count as u64 * SUBSTITUTE_DELAY_STEP_MS,
                None => 0,
            };
            self.deadlines_ms.insert(index, now_ms + delay_ms);
            self.release_if_replicated(index);
        }
        self.holders = self.holders.split_off(&self.get_released_count());
    }

    fn add_holder(&mut self, index: u64, holder: NodeIndex) {
        if (self.get_released_count()..self.certified_count + MAX_REPORT_LEAD).contains(&index) {
            self.holders.entry(index).or_default().insert(holder);
            self.release_if_replicated(index);
        }
    }

    fn release_if_replicated(&mut self, index: u64) {
        let is_replicated = self.holders.get(&index).is_some_and(|holders| holders.len() >= COPY_COUNT);
        if is_replicated && !is_assigned(index, self.own_index) {
            self.deadlines_ms.remove(&index);
        }
    }

    /// Returns a pack that must be filed before the next call of [`Self::get_released_count`].
    fn take_due_pack(&mut self, now_ms: u64) -> Option<u64> {
        let (&index, _) = self.deadlines_ms.iter().find(|(_, deadline_ms)| **deadline_ms <= now_ms)?;
        self.deadlines_ms.remove(&index);
        Some(index)
    }
}

/// Runs until `reports` closes. A report is a pack with its holder, or `None` after a new certificate.
pub(super) fn run_pack_replication(
    context: &HistoryContext,
    reports: &Receiver<Option<(u64, NodeIndex)>>,
    backfill: &SyncSender<Option<Envelope>>,
) -> anyhow::Result<()> {
    let (started_at, proofs) = (Instant::now(), &context.proofs);
    let mut schedule = Schedule::new(context.own_index, proofs.get_released_count());
    let mut saved_at = started_at;
    loop {
        let now_ms = started_at.elapsed().as_millis() as u64;
        let is_caught_up = context.caught_up.get().is_some();
        while schedule.certified_count < context.get_certified_height() / HEIGHTS_PER_PACK {
            schedule
                .add_pack(now_ms, context.pending.has_any_block(get_pack_heights(schedule.certified_count)));
        }
        // One pack at a time, so that a slow disk does not file what has been reported meanwhile.
        if let Some(index) = schedule.take_due_pack(now_ms) {
            file_pack(context, index)?;
        }
        proofs.set_released_count(schedule.get_released_count());
        let filed_count = schedule.get_filed_count();
        if context.filed_count.swap(filed_count, Relaxed) < filed_count {
            // If the queue is full, that thread is awake.
            let _ = backfill.try_send(None);
        }
        if is_caught_up {
            context.required_count.get_or_init(|| schedule.certified_count);
        }
        if saved_at.elapsed() >= PROGRESS_INTERVAL {
            proofs.save_progress()?;
            saved_at = Instant::now();
        }
        let deadline =
            schedule.deadlines_ms.values().min().map(|&time_ms| started_at + Duration::from_millis(time_ms));
        let timeout =
            deadline.map_or(PROGRESS_INTERVAL, |deadline| deadline.saturating_duration_since(Instant::now()));
        match reports.recv_timeout(timeout) {
            Ok(report) => (report.into_iter().chain(reports.try_iter().flatten()))
                .for_each(|(index, holder)| schedule.add_holder(index, holder)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

/// Writes what the pending log has of pack `index`, and reports the pack if that is all of it.
fn file_pack(context: &HistoryContext, index: u64) -> anyhow::Result<()> {
    // After a restart the pack may exist, and may hold heights that the pending log no longer has.
    let existing = Pack::open(context.proofs.get_directory(), index).ok().flatten();
    let mut is_complete = true;
    if !existing.is_some_and(|pack| pack.is_complete()) {
        let Some(mut writer) = context.proofs.create_writer("filing", index)? else { return Ok(()) };
        for height in get_pack_heights(index) {
            match context.read_proofs(height)? {
                Some(proofs) => writer.add_proofs(&proofs)?,
                None => {
                    let block = context.store.read_block(height)?;
                    is_complete &= block.is_some_and(|block| !needs_proofs(&block.records));
                }
            }
        }
        context.proofs.add_pack(writer, is_complete)?;
    }
    if is_complete {
        for peer in context.list_peers() {
            context.endpoint.send(Envelope::new(peer, &HistoryMessage::PackFiled { index }));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the nodes that store pack 0, if `is_replicating` tells which of them store it and report when it is due.
    fn list_replica_nodes(is_replicating: impl Fn(NodeIndex) -> bool) -> Vec<NodeIndex> {
        let mut schedules: Vec<_> = (0..SETTLEMENT_NODE_COUNT).map(|node| Schedule::new(node, 0)).collect();
        schedules.iter_mut().for_each(|schedule| schedule.add_pack(0, true));
        let mut replica_nodes = Vec::new();
        for now_ms in (0..20_000).step_by(100) {
            for node in (0..SETTLEMENT_NODE_COUNT).filter(|&node| is_replicating(node)) {
                let is_safe = replica_nodes.contains(&node) || replica_nodes.len() >= COPY_COUNT;
                assert!(is_safe || schedules[node].get_released_count() == 0);
                if schedules[node].take_due_pack(now_ms) == Some(0) {
                    replica_nodes.push(node);
                    schedules.iter_mut().for_each(|schedule| schedule.add_holder(0, node));
                }
            }
        }
        assert!(
            (0..SETTLEMENT_NODE_COUNT)
                .all(|node| !is_replicating(node) || schedules[node].get_released_count() == 1)
        );
        replica_nodes
    }

    #[test]
    fn store_exactly_six_copies_whichever_nodes_are_silent() {
        assert_eq!(list_replica_nodes(|_| true), [0, 1, 2, 3, 4, 5]);
        assert_eq!(list_replica_nodes(|node| node >= 5), [5, 6, 7, 8, 9, 10]);
        assert_eq!(list_replica_nodes(|node| node % 3 != 1), [0, 2, 3, 5, 6, 8]);
    }

    #[test]
    #[should_panic(expected = "no survivor holds the pack")]
    fn keep_a_pack_after_the_loss_of_six_consecutive_disks() {
        assert!(list_replica_nodes(|_| true).iter().any(|&node| node >= 6), "no survivor holds the pack");
    }

    #[test]
    fn store_a_pack_that_only_five_nodes_report() {
        let mut schedule = Schedule::new(15, 0);
        schedule.add_pack(0, true);
        [0, 1, 2, 3, 4, 4].into_iter().for_each(|faulty_index| schedule.add_holder(0, faulty_index));
        assert_eq!((schedule.get_released_count(), schedule.take_due_pack(20_000)), (0, Some(0)));
    }

    #[test]
    fn give_every_node_an_equal_share() {
        for node in 0..SETTLEMENT_NODE_COUNT {
            assert_eq!((0..16).filter(|&index| is_assigned(index, node)).count(), COPY_COUNT);
        }
    }
}
