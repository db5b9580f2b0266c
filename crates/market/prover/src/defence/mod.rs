//! Answers challenges to a venue's claims. Each of the venue's 14 nodes embeds one [`Defender`].
//!
//! A certificate's root selects a [`Rotation`], so claims that share a certificate share a submission. The seven
//! instruction nodes come first, since each receives every certified batch; the decision nodes follow. A node
//! takes a claim when one of these holds:
//!
//! 1. Every node before it is known to be absent.
//! 2. The oldest claims of that rotation have seen no answer for one turn for each node before it.
//! 3. The claim has used 40% of its response window, plus 3% for each node before it.
//!
//! While the node awaits answers of its own that are as urgent, the backlog is merely long, and a duplicate would
//! lengthen it. Then no turn counts, and while the ledger keeps answering, the third rule waits until 70%.
//!
//! These rules run on estimated ledger time, called `time_ms` below. On local time, all 14 nodes would prove every
//! claim again and again during a halt, and the copies would delay the real answers after it.

mod clock;
mod job;
mod metrics;
mod pacing;
#[cfg(test)]
mod tests;
mod witnesses;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_protocol::{
    Configuration, DecisionCertificate, EncodedSubmission, Event, Nullifier, Receipt, VenueCommittee,
    VenueId, limits::VENUE_COMMITTEE_SIZE,
};

use self::{
    clock::LedgerClock,
    job::DefenceTask,
    pacing::{Backlog, Pacer},
    witnesses::{StoredWitness, TradeKey, WitnessStore, get_trade_key},
};
pub use self::{
    job::{DefenceJob, DefenceResult},
    witnesses::DefenceBatch,
};
use crate::Rotation;

/// A job takes claims until it has this many quotes, so that the ledger verifies while the rest is being proved.
const QUOTES_PER_JOB: usize = 512;
const MAX_RUNNING_JOBS: usize = 2;
const MAX_TURN_MS: u64 = 1_500;

/// (response deadline, batch id, trade digest): earliest deadline first, with each certificate's claims adjacent.
type QueueKey = (u64, u32, Digest);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Left to other nodes until `timer_ms`.
    Watching { timer_ms: u64 },
    /// In the queue, or being proved.
    Taken,
    /// Proved again at `timer_ms`, in case the submission is lost.
    Submitted { timer_ms: u64 },
}

/// An open challenge. The ledger's cap on evidence weight bounds their number.
struct Challenge {
    claim: Nullifier,
    deadline_ms: u64,
    /// Empty until this node receives the claim's batch. Only then does the challenge have a stage.
    witnesses: Vec<StoredWitness>,
    stage: Option<Stage>,
}

impl Challenge {
    fn get_rotation(&self) -> Option<Rotation> {
        self.witnesses.first().map(|witness| Rotation::from_digest(&witness.batch.certificate.root))
    }

    fn get_queue_key(&self, trade_digest: Digest) -> QueueKey {
        (self.deadline_ms, self.witnesses.first().map_or(0, |witness| witness.batch_id), trade_digest)
    }
}

/// The open challenges of one rotation.
struct Lane {
    /// (response deadline, trade digest)
    challenges: BTreeSet<(u64, Digest)>,
    missed_turn_count: u64,
    turn_end_ms: u64,
}

impl Lane {
    fn get_deadline_ms(&self) -> u64 {
        self.challenges.first().map_or(u64::MAX, |(deadline_ms, _)| *deadline_ms)
    }
}

pub struct Defender {
    configuration: Arc<Configuration>,
    venue: VenueId,
    member_index: usize,
    is_decision_node: bool,
    is_absent: [bool; VENUE_COMMITTEE_SIZE],
    seed: Secret,
    turn_ms: u64,
    /// The latest certified ledger time.
    ledger_time_ms: u64,
    clock: LedgerClock,
    store: WitnessStore,
    challenges: BTreeMap<Digest, Challenge>,
    /// Every open challenge, for matching a batch that arrives after it.
    challenged_trades: BTreeSet<(TradeKey, Digest)>,
    lanes: BTreeMap<Rotation, Lane>,
    timers: BTreeSet<(u64, Digest)>,
    /// The claims that this node has taken and the ledger has not yet answered, by response deadline.
    taken: BTreeSet<(u64, Digest)>,
    queue: BTreeSet<QueueKey>,
    last_answer_ms: Option<u64>,
    pacer: Pacer,
    /// An estimate of the ledger's present time, which `clock` trails while events are unread.
    latest_time_ms: u64,
    running_job_count: usize,
    started_job_count: u64,
}

impl Defender {
    /// Returns `None` unless `node_key` is or was a decision or instruction node of `venue`. `seed` must be fresh.
    pub fn new(
        configuration: Arc<Configuration>,
        venue: VenueId,
        node_key: &PublicKey,
        seed: &Secret,
    ) -> Option<Self> {
        let slot = configuration.find_slot(node_key).filter(|slot| slot.venue == venue)?;
        let turn_ms = (configuration.parameters.response_window_ms / 20).clamp(1, MAX_TURN_MS);
        Some(Self {
            venue,
            member_index: slot.index,
            is_decision_node: slot.committee == VenueCommittee::Decision,
            is_absent: Default::default(),
            seed: seed.derive_secret("vireo/defender", &()),
            turn_ms,
            ledger_time_ms: 0,
            clock: LedgerClock::default(),
            store: WitnessStore::default(),
            challenges: BTreeMap::new(),
            challenged_trades: BTreeSet::new(),
            lanes: BTreeMap::new(),
            timers: BTreeSet::new(),
            taken: BTreeSet::new(),
            queue: BTreeSet::new(),
            last_answer_ms: None,
            pacer: Pacer::new(&configuration.parameters, turn_ms.div_ceil(4)),
            latest_time_ms: 0,
            running_job_count: 0,
            started_job_count: 0,
            configuration,
        })
    }

    /// Takes a later configuration, whose decision committees may have certified a batch.
    pub fn set_configuration(&mut self, configuration: Arc<Configuration>) {
        self.configuration = configuration;
    }

    /// Sets how short of CPU time the machine is, from 0 to 100. A burst is spread over a longer time as it grows.
    pub fn set_cpu_pressure_percent(&mut self, percent: u64) {
        self.pacer.cpu_pressure_percent = percent.min(100);
    }

    /// Sets the present ledger time, so that a node which reads its events late does not overestimate its slack.
    pub fn set_latest_time_ms(&mut self, ledger_time_ms: u64) {
        self.latest_time_ms = ledger_time_ms;
    }

    pub fn get_witness_count(&self) -> usize {
        self.store.get_witness_count()
    }

    /// Returns whether a decision member may open an auction that allows a claim.
    pub fn can_admit_claims(&self) -> bool {
        self.store.get_used_percent() < 75
    }

    /// Returns whether a decision member may sign a trade that allows a claim. This bounds all 14 nodes' witnesses.
    pub fn can_sign_claims(&self) -> bool {
        self.store.get_used_percent() < 100
    }

    pub fn get_challenge_count(&self) -> usize {
        self.challenges.len()
    }

    /// Returns the certificate of a verified batch, for as long as one of its claims can be challenged.
    pub fn find_certificate(&self, root: &Digest) -> Option<&DecisionCertificate> {
        self.store.find_certificate(root)
    }

    /// Stores the witnesses of a batch that the caller has verified. A repeated root has no effect.
    pub fn insert_batch(&mut self, now_ms: u64, batch: DefenceBatch) {
        let keys = self.store.insert_batch(batch);
        self.reopen_challenges(now_ms, keys);
    }

    /// Schedules the challenges to trades that have gained a witness.
    fn reopen_challenges(&mut self, now_ms: u64, keys: Vec<TradeKey>) {
        let time_ms = self.estimate_time_ms(now_ms);
        for key in keys {
            let challenged =
                self.challenged_trades.range((key, Digest([0; 32]))..=(key, Digest([u8::MAX; 32])));
            for (_, trade_digest) in challenged.copied().collect::<Vec<_>>() {
                if let Some(challenge) = self.close_challenge(&trade_digest) {
                    self.open_challenge(time_ms, trade_digest, challenge.claim, challenge.deadline_ms);
                }
            }
        }
    }

    /// Says which members of this node's own committee seem dead, so that their turns are skipped.
    pub fn set_absent_members(&mut self, is_absent: [bool; VENUE_COMMITTEE_SIZE]) {
        if std::mem::replace(&mut self.is_absent, is_absent) != is_absent {
            for rotation in self.lanes.keys().copied().collect::<Vec<_>>() {
                self.take_lane_if_due(rotation);
            }
        }
    }

    /// Handles a receipt of `Stream::Disputes(venue)`, and ignores any other.
    pub fn handle_receipt(&mut self, now_ms: u64, receipt: &Receipt) {
        self.handle_event(now_ms, receipt.get_header().ledger_time_ms, receipt.get_event());
    }

    /// Handles an event of a block whose time is `ledger_time_ms`.
    pub fn handle_event(&mut self, now_ms: u64, ledger_time_ms: u64, event: &Event) {
        self.ledger_time_ms = self.ledger_time_ms.max(ledger_time_ms);
        let time_ms = self.estimate_time_ms(now_ms);
        match *event {
            Event::ClaimChallenged { reference, response_deadline_ms, .. }
                if reference.venue == self.venue =>
            {
                self.close_challenge(&reference.trade_digest);
                self.open_challenge(
                    time_ms,
                    reference.trade_digest,
                    reference.nullifier,
                    response_deadline_ms,
                );
            }
            Event::ClaimDefended { reference, .. } | Event::ClaimRejected { reference, .. } => {
                if let Some(challenge) = self.close_challenge(&reference.trade_digest) {
                    self.record_answer(time_ms, &challenge);
                }
            }
            _ => {}
        }
    }

    /// Drops the witnesses of claims that can no longer be challenged.
    ///
    /// Every event of the dispute stream up to `ledger_time_ms` must have been handled.
    pub fn prune_witnesses(&mut self, ledger_time_ms: u64) {
        self.ledger_time_ms = self.ledger_time_ms.max(ledger_time_ms);
        let period_ms = self.configuration.parameters.get_max_challenge_period_ms();
        if let Some(expiry_ms) = ledger_time_ms.checked_sub(period_ms) {
            self.store.remove_expired(expiry_ms);
        }
    }

    /// Handles due timers, and returns the jobs to start.
    pub fn advance(&mut self, now_ms: u64) -> Vec<DefenceJob> {
        let time_ms = self.estimate_time_ms(now_ms);
        // Every stage is selected before any changes, or the first claim that is taken would defer the rest.
        let stages: Vec<_> = (self.timers.iter().take_while(|(timer_ms, _)| *timer_ms <= time_ms))
            .map(|(_, trade)| (*trade, self.select_stage_on_timer(time_ms, &self.challenges[trade])))
            .collect();
        for (trade_digest, stage) in stages {
            self.set_stage(trade_digest, Some(stage));
        }
        self.end_due_turns(time_ms);
        let mut jobs = Vec::new();
        while let Some(backlog) = self.find_startable_backlog()
            && self.pacer.compute_start_ms(backlog) <= now_ms
        {
            jobs.push(self.create_job(now_ms, time_ms.max(self.latest_time_ms), backlog));
        }
        jobs
    }

    /// Returns the evidence to submit to the ledger.
    pub fn complete_job(&mut self, now_ms: u64, result: DefenceResult) -> Option<EncodedSubmission> {
        self.running_job_count -= 1;
        let timer_ms =
            self.estimate_time_ms(now_ms) + self.configuration.parameters.response_window_ms.div_ceil(4);
        for (trade_digest, is_proved) in result.trades {
            let stage = self.challenges.get(&trade_digest).and_then(|challenge| challenge.stage);
            if stage == Some(Stage::Taken) {
                let stage =
                    if is_proved { Stage::Submitted { timer_ms } } else { Stage::Watching { timer_ms } };
                self.set_stage(trade_digest, Some(stage));
            }
        }
        result.submission
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let timer_ms = self.timers.first().map(|(timer_ms, _)| *timer_ms);
        let due_ms = self.lanes.values().map(|lane| lane.turn_end_ms).chain(timer_ms).min();
        due_ms
            .and_then(|due_ms| self.clock.convert_to_local_ms(due_ms))
            .into_iter()
            .chain(self.find_startable_backlog().map(|backlog| self.pacer.compute_start_ms(backlog)))
            .min()
    }

    fn estimate_time_ms(&mut self, now_ms: u64) -> u64 {
        self.clock.estimate_time_ms(now_ms, self.ledger_time_ms)
    }

    /// Returns how many nodes come before this one.
    fn get_rank(&self, rotation: Rotation) -> u64 {
        let committee_offset = if self.is_decision_node { VENUE_COMMITTEE_SIZE as u64 } else { 0 };
        committee_offset + rotation.get_rank(self.member_index, &self.is_absent)
    }

    fn open_challenge(&mut self, time_ms: u64, trade_digest: Digest, claim: Nullifier, deadline_ms: u64) {
        let key = get_trade_key(&trade_digest);
        let challenge =
            Challenge { claim, deadline_ms, witnesses: self.store.list_witnesses(key), stage: None };
        let rotation = challenge.get_rotation();
        self.challenges.insert(trade_digest, challenge);
        self.challenged_trades.insert((key, trade_digest));
        let Some(rotation) = rotation else { return };
        let lane = self.lanes.entry(rotation).or_insert_with(|| Lane {
            challenges: BTreeSet::new(),
            missed_turn_count: 0,
            turn_end_ms: time_ms + self.turn_ms,
        });
        lane.challenges.insert((deadline_ms, trade_digest));
        let stage = match self.get_rank(rotation) {
            0 => Stage::Taken,
            rank => {
                let reserve_ms = self.configuration.parameters.response_window_ms * (60 - 3 * rank) / 100;
                Stage::Watching { timer_ms: deadline_ms.saturating_sub(reserve_ms) }
            }
        };
        self.set_stage(trade_digest, Some(stage));
    }

    fn close_challenge(&mut self, trade_digest: &Digest) -> Option<Challenge> {
        self.set_stage(*trade_digest, None);
        let challenge = self.challenges.remove(trade_digest)?;
        self.challenged_trades.remove(&(get_trade_key(trade_digest), *trade_digest));
        if let Some(rotation) = challenge.get_rotation()
            && let Some(lane) = self.lanes.get_mut(&rotation)
        {
            lane.challenges.remove(&(challenge.deadline_ms, *trade_digest));
            if lane.challenges.is_empty() {
                self.lanes.remove(&rotation);
            }
        }
        Some(challenge)
    }

    /// Changes a challenge's stage, and its entries in `timers`, `taken` and `queue` to match.
    fn set_stage(&mut self, trade_digest: Digest, stage: Option<Stage>) {
        let Some(challenge) = self.challenges.get_mut(&trade_digest) else { return };
        let queue_key = challenge.get_queue_key(trade_digest);
        let previous_stage = std::mem::replace(&mut challenge.stage, stage);
        if let Some(Stage::Watching { timer_ms } | Stage::Submitted { timer_ms }) = previous_stage {
            self.timers.remove(&(timer_ms, trade_digest));
        }
        if let Some(Stage::Taken | Stage::Submitted { .. }) = previous_stage {
            self.taken.remove(&(challenge.deadline_ms, trade_digest));
            self.queue.remove(&queue_key);
        }
        if let Some(Stage::Watching { timer_ms } | Stage::Submitted { timer_ms }) = stage {
            self.timers.insert((timer_ms, trade_digest));
        }
        if let Some(Stage::Taken | Stage::Submitted { .. }) = stage {
            self.taken.insert((challenge.deadline_ms, trade_digest));
        }
        if stage == Some(Stage::Taken) {
            self.queue.insert(queue_key);
        }
    }

    /// Returns whether this node awaits an answer of its own that is about as urgent as `deadline_ms`, or more.
    fn is_awaiting_own_answer(&self, deadline_ms: u64) -> bool {
        self.taken.first().is_some_and(|(own_ms, _)| *own_ms <= deadline_ms.saturating_add(self.turn_ms / 2))
    }

    fn record_answer(&mut self, time_ms: u64, challenge: &Challenge) {
        self.last_answer_ms = Some(time_ms);
        let is_own = matches!(challenge.stage, Some(Stage::Taken | Stage::Submitted { .. }));
        let answered_rotation = challenge.get_rotation();
        for (rotation, lane) in &mut self.lanes {
            let is_same_lane = answered_rotation == Some(*rotation);
            // An answer that overtakes much older claims is no sign that those will be answered.
            if (is_own || is_same_lane)
                && challenge.deadline_ms <= lane.get_deadline_ms().saturating_add(self.turn_ms / 2)
            {
                lane.turn_end_ms = time_ms + self.turn_ms;
                lane.missed_turn_count *= u64::from(!is_same_lane);
            }
        }
    }

    fn select_stage_on_timer(&self, time_ms: u64, challenge: &Challenge) -> Stage {
        let rank = challenge.get_rotation().map_or(0, |rotation| self.get_rank(rotation));
        let reserve_ms = self.configuration.parameters.response_window_ms * (30 - rank) / 100;
        let can_wait = self.is_awaiting_own_answer(challenge.deadline_ms)
            && self.last_answer_ms.is_some_and(|answer_ms| time_ms < answer_ms + self.turn_ms)
            && self.ledger_time_ms + reserve_ms < challenge.deadline_ms;
        // Deferred timers coincide, so that they are decided together.
        let timer_ms = (time_ms + 1).next_multiple_of(self.turn_ms.div_ceil(2));
        match challenge.stage {
            Some(Stage::Watching { .. }) if can_wait => Stage::Watching { timer_ms },
            Some(Stage::Submitted { .. }) if can_wait => Stage::Submitted { timer_ms },
            _ => Stage::Taken,
        }
    }

    fn end_due_turns(&mut self, time_ms: u64) {
        let due_lanes = self.lanes.iter().filter(|(_, lane)| lane.turn_end_ms <= time_ms);
        let due_lanes = due_lanes
            .map(|(rotation, lane)| (*rotation, !self.is_awaiting_own_answer(lane.get_deadline_ms())));
        for (rotation, is_missed) in due_lanes.collect::<Vec<_>>() {
            self.lanes.entry(rotation).and_modify(|lane| {
                lane.turn_end_ms = time_ms + self.turn_ms;
                lane.missed_turn_count += u64::from(is_missed);
            });
            if is_missed {
                self.take_lane_if_due(rotation);
            }
        }
    }

    fn take_lane_if_due(&mut self, rotation: Rotation) {
        let lane = &self.lanes[&rotation];
        if lane.missed_turn_count < self.get_rank(rotation) {
            return;
        }
        let is_watched = |trade_digest: &Digest| {
            matches!(self.challenges[trade_digest].stage, Some(Stage::Watching { .. }))
        };
        let trades: Vec<Digest> =
            lane.challenges.iter().map(|(_, trade_digest)| *trade_digest).filter(is_watched).collect();
        for trade_digest in trades {
            self.set_stage(trade_digest, Some(Stage::Taken));
        }
    }

    /// Returns `None` if the queue is empty, or no further job may run.
    fn find_startable_backlog(&self) -> Option<Backlog> {
        let &(deadline_ms, ..) = self.queue.first().filter(|_| self.running_job_count < MAX_RUNNING_JOBS)?;
        Some(Backlog { claim_count: self.queue.len(), deadline_ms, witness_count: self.get_witness_count() })
    }

    fn create_job(&mut self, now_ms: u64, time_ms: u64, backlog: Backlog) -> DefenceJob {
        let max_claim_count = self.pacer.compute_job_size(time_ms, backlog);
        let (mut tasks, mut quote_count) = (Vec::new(), 0);
        while quote_count < QUOTES_PER_JOB
            && tasks.len() < max_claim_count
            && let Some((_, _, trade_digest)) = self.queue.pop_first()
        {
            let Challenge { claim, witnesses, .. } = &self.challenges[&trade_digest];
            quote_count += witnesses.iter().map(StoredWitness::get_quote_count).max().unwrap_or(1);
            tasks.push(DefenceTask { claim: *claim, trade_digest, witnesses: witnesses.clone() });
        }
        self.pacer.record_job(now_ms, time_ms, backlog, tasks.len());
        self.running_job_count += 1;
        self.started_job_count += 1;
        let seed = self.seed.derive_secret("vireo/defence-job", &self.started_job_count);
        DefenceJob { configuration: self.configuration.clone(), seed, tasks }
    }
}
