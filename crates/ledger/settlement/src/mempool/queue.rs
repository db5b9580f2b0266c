//! The queue of unverified submissions: quotas for each source, and the pacing of verification rounds.

use std::collections::{BTreeMap, HashMap};

use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{Submission, limits::MAX_SUBMISSION_BYTES};

use super::{Lane, Rank};
use crate::pacer::{MAX_DEFERRED_BYTES, MeanDuration, PacingLimits};

/// The least time between a round and a small one. A longer interval shares a round's fixed cost among more proofs.
pub(super) const ROUND_INTERVAL_MS: u64 = 70;
pub(super) const ROUND_PACING: PacingLimits = PacingLimits {
    min_interval_ms: 25,
    max_interval_ms: 100,
    small_batch_interval_ms: ROUND_INTERVAL_MS,
    small_batch_bytes: 32 << 10,
    full_batch_bytes: MAX_ROUND_BYTES,
};
/// The most time from a round to a deferred one, so that frequent blocks cannot defer it forever.
const MAX_DEFERRED_INTERVAL_MS: u64 = 250;
/// The bytes at which a lane's share of a round is closed. It bounds how long one round occupies a worker.
const MAX_ROUND_BYTES: usize = 1 << 20;
const MAX_QUEUED_BYTES_PER_SOURCE: usize = MAX_SUBMISSION_BYTES;
/// How long a source is refused after an invalid submission, which costs a bisection of its round.
pub(super) const PENALTY_MS: u64 = 1_000;

/// How long a standby node waits for 11 announcements before it verifies a submission itself.
pub(super) const STANDBY_DELAY_MS: u64 = 300;

/// Submissions that one worker verifies as a batch.
pub struct Round {
    /// Whether the round holds disputes, and therefore runs on the worker reserved for them.
    pub is_dispute: bool,
    /// Whether the items are needed now, since a block names them or is about to.
    pub is_required: bool,
    pub items: Vec<RoundItem>,
}

pub struct RoundItem {
    pub digest: Digest,
    pub submission: Submission,
    /// Whether 11 nodes have verified the submission, as their announcements or a finalized block show.
    pub is_attested: bool,
}

struct Queued {
    item: RoundItem,
    source: PublicKey,
    charged_bytes: usize,
}

/// The workers of either the dispute lanes or the other lanes.
struct WorkerGroup {
    idle_count: usize,
    /// `None` if the next round need not wait.
    last_round_at_ms: Option<u64>,
    /// The preferred start of the next small round.
    deferred_until_ms: u64,
    round_duration: MeanDuration,
    /// The first digest and the start of each running round that is not urgent.
    running_rounds: Vec<(Digest, u64)>,
    queued: BTreeMap<Rank, Queued>,
    queued_bytes: usize,
    /// Submissions that a block names or a quorum has announced. They skip the queue and the round interval.
    urgent: BTreeMap<Rank, Queued>,
}

impl WorkerGroup {
    fn new(worker_count: usize) -> Self {
        Self {
            idle_count: worker_count,
            last_round_at_ms: None,
            deferred_until_ms: 0,
            round_duration: MeanDuration::default(),
            running_rounds: Vec::new(),
            queued_bytes: 0,
            queued: BTreeMap::new(),
            urgent: BTreeMap::new(),
        }
    }

    fn push_queued(&mut self, rank: Rank, queued: Queued) {
        self.queued_bytes += queued.charged_bytes;
        self.queued.insert(rank, queued);
    }

    fn get_next_round_at_ms(&self) -> Option<u64> {
        if self.idle_count == 0 {
            None
        } else if !self.urgent.is_empty() {
            Some(0)
        } else {
            let interval_ms = ROUND_PACING.compute_interval_ms(self.round_duration, self.queued_bytes);
            let is_small = self.queued_bytes < MAX_DEFERRED_BYTES;
            let preferred_ms = if is_small { self.deferred_until_ms } else { 0 };
            let compute_start_ms =
                |last_ms| preferred_ms.clamp(last_ms + interval_ms, last_ms + MAX_DEFERRED_INTERVAL_MS);
            (!self.queued.is_empty()).then_some(self.last_round_at_ms.map_or(0, compute_start_ms))
        }
    }
}

pub(super) struct Queue {
    /// Indexed by [`Lane::is_dispute`].
    groups: [WorkerGroup; 2],
    /// Submissions that other nodes verify, each with the time at which it joins the queue.
    standby: BTreeMap<Rank, (u64, Queued)>,
    lane_bytes: [usize; Lane::ALL.len()],
    source_bytes: HashMap<PublicKey, usize>,
    penalized_until_ms: HashMap<PublicKey, u64>,
}

impl Queue {
    /// Creates a queue for `worker_count` general workers and one worker reserved for disputes.
    pub fn new(worker_count: usize) -> Self {
        Self {
            groups: [WorkerGroup::new(worker_count), WorkerGroup::new(1)],
            standby: BTreeMap::new(),
            lane_bytes: Default::default(),
            source_bytes: HashMap::new(),
            penalized_until_ms: HashMap::new(),
        }
    }

    fn get_group(&mut self, lane: Lane) -> &mut WorkerGroup {
        &mut self.groups[usize::from(lane.is_dispute())]
    }

    /// Defers the next small round until `start_ms`. Disputes and urgent submissions are never deferred.
    pub fn defer_small_round(&mut self, start_ms: u64) {
        self.get_group(Lane::Instructions).deferred_until_ms = start_ms;
    }

    pub fn get_lane_bytes(&self, lane: Lane) -> usize {
        self.lane_bytes[lane as usize]
    }

    pub fn is_source_throttled(&self, now_ms: u64, source: &PublicKey) -> bool {
        self.source_bytes.get(source).is_some_and(|&bytes| bytes >= MAX_QUEUED_BYTES_PER_SOURCE)
            || self.penalized_until_ms.get(source).is_some_and(|&until_ms| now_ms < until_ms)
    }

    pub fn penalize_source(&mut self, now_ms: u64, source: PublicKey) {
        self.penalized_until_ms.retain(|_, until_ms| now_ms < *until_ms);
        self.penalized_until_ms.insert(source, now_ms + PENALTY_MS);
    }

    pub fn push(&mut self, rank: Rank, item: RoundItem, source: PublicKey, charged_bytes: usize) {
        self.lane_bytes[rank.lane as usize] += charged_bytes;
        *self.source_bytes.entry(source).or_default() += charged_bytes;
        self.get_group(rank.lane).push_queued(rank, Queued { item, source, charged_bytes });
    }

    /// Delays the verification of the queued submission at `rank`.
    pub fn stand_by(&mut self, now_ms: u64, rank: Rank) {
        if let Some(queued) = self.take_queued(rank) {
            self.standby.insert(rank, (now_ms + STANDBY_DELAY_MS, queued));
        }
    }

    /// Moves the submission at `rank`, if it is still queued, into the next round.
    pub fn promote(&mut self, rank: Rank, is_attested: bool) {
        if let Some(mut queued) = self.take_queued(rank) {
            queued.item.is_attested |= is_attested;
            self.get_group(rank.lane).urgent.insert(rank, queued);
        }
    }

    pub fn remove(&mut self, rank: Rank) {
        if let Some(queued) = self.take_queued(rank) {
            self.release_quota(rank.lane, &queued);
        }
    }

    fn take_queued(&mut self, rank: Rank) -> Option<Queued> {
        let standby = self.standby.remove(&rank).map(|(_, queued)| queued);
        let group = self.get_group(rank.lane);
        let queued = group.queued.remove(&rank).inspect(|queued| group.queued_bytes -= queued.charged_bytes);
        standby.or(queued).or_else(|| group.urgent.remove(&rank))
    }

    fn release_quota(&mut self, lane: Lane, queued: &Queued) {
        self.lane_bytes[lane as usize] -= queued.charged_bytes;
        let source_bytes = self.source_bytes.get_mut(&queued.source).expect("a queued source is charged");
        *source_bytes -= queued.charged_bytes;
        if *source_bytes == 0 {
            self.source_bytes.remove(&queued.source);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let standby_end_ms = self.standby.values().map(|(end_ms, _)| *end_ms).min();
        self.groups.iter().filter_map(WorkerGroup::get_next_round_at_ms).chain(standby_end_ms).min()
    }

    /// Returns a round if one is due and a worker is idle. [`Queue::finish_round`] frees the worker.
    pub fn take_round(&mut self, now_ms: u64) -> Option<Round> {
        for (rank, (_, queued)) in self.standby.extract_if(.., |_, (end_ms, _)| *end_ms <= now_ms) {
            self.groups[usize::from(rank.lane.is_dispute())].push_queued(rank, queued);
        }
        let is_due = |group: &WorkerGroup| group.get_next_round_at_ms().is_some_and(|at_ms| at_ms <= now_ms);
        let group_index = self.groups.iter().rposition(is_due)?;
        let group = &mut self.groups[group_index];
        let is_required = !group.urgent.is_empty();
        let mut taken = Vec::new();
        if is_required {
            take_first_entries(&mut group.urgent, Rank::get_lowest(Lane::Evidence), &mut taken);
        } else {
            // Each lane fills its own share of the round, so that a backlog in one cannot starve the other.
            for lane in Lane::ALL.into_iter().filter(|lane| usize::from(lane.is_dispute()) == group_index) {
                take_first_entries(&mut group.queued, Rank::get_lowest(lane), &mut taken);
            }
            // A backlog gains nothing from waiting.
            group.last_round_at_ms = group.queued.is_empty().then_some(now_ms);
            group.queued_bytes -= taken.iter().map(|(_, queued)| queued.charged_bytes).sum::<usize>();
            group.running_rounds.push((taken[0].1.item.digest, now_ms));
        }
        group.idle_count -= 1;
        let mut items = Vec::new();
        for (rank, queued) in taken {
            self.release_quota(rank.lane, &queued);
            items.push(queued.item);
        }
        Some(Round { is_dispute: group_index == 1, is_required, items })
    }

    pub fn finish_round(&mut self, now_ms: u64, is_dispute: bool, is_in_round: impl Fn(&Digest) -> bool) {
        let group = &mut self.groups[usize::from(is_dispute)];
        group.idle_count += 1;
        for (_, started_at_ms) in group.running_rounds.extract_if(.., |(digest, _)| is_in_round(digest)) {
            group.round_duration.add_sample(now_ms - started_at_ms);
        }
    }
}

/// Moves entries from `start` on into `taken`, until they reach `MAX_ROUND_BYTES`.
fn take_first_entries(entries: &mut BTreeMap<Rank, Queued>, start: Rank, taken: &mut Vec<(Rank, Queued)>) {
    let mut byte_count = 0;
    while byte_count < MAX_ROUND_BYTES
        && let Some((&rank, queued)) = entries.range(start..).next()
    {
        byte_count += queued.charged_bytes;
        taken.extend(entries.remove_entry(&rank));
    }
}
