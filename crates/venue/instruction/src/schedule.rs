//! Decides which member has the turn to prove each open batch.
//!
//! The root selects a [`Rotation`], so members agree without a message while they agree on who is absent. A turn
//! passes on at once if its owner is absent. An owner that is present but achieves nothing loses it only when the
//! delay is evidently its own: ledger time has advanced by twice what turns usually take, and this member's
//! batches of the same age have executed. A member without recent batches compares with those of three others.

use std::collections::{BTreeMap, BTreeSet};

use vireo_protocol::limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE};
use vireo_prover::Rotation;

use crate::backlog::BatchId;

/// The least time for the owner to propose, and then again for the ledger to execute the proposal.
const TURN_MS: u64 = 1_500;
/// Replaces [`TURN_MS`] for an owner under a penalty.
const SHORT_TURN_MS: u64 = 50;
/// A turn ends after this much ledger time even if everything is slow.
const MAX_TURN_MS: u64 = 10_000;
/// An own turn that began at most this much later than another shows how long that one may take.
const COMPARISON_MARGIN_MS: u64 = 500;
const RECHECK_INTERVAL_MS: u64 = 200;
/// A penalty doubles if the previous one ended less than the maximum ago.
const MIN_PENALTY_MS: u64 = 4_000;
const MAX_PENALTY_MS: u64 = 64_000;

#[derive(Clone, Copy)]
pub struct Time {
    pub now_ms: u64,
    /// An estimate of the current ledger time.
    pub ledger_ms: u64,
}

/// What this member has seen of another's turns.
#[derive(Clone, Copy, Default)]
struct Conduct {
    /// The ledger time that the member's latest completed turn took, and when it ended.
    turn_duration_ms: u64,
    turn_end_ms: u64,
    penalty_ms: u64,
    penalty_end_ms: u64,
    /// The penalty is for a missing proposal, so the next proposal ends it. No execution can end a penalty, since
    /// the ledger does not say who submitted a batch.
    is_ended_by_proposal: bool,
}

struct Turn {
    rotation: Rotation,
    owner: usize,
    has_had_turn: [bool; VENUE_COMMITTEE_SIZE],
    has_proposal: bool,
    is_short: bool,
    started: Time,
    timer_ms: u64,
}

pub struct Schedule {
    member_index: usize,
    is_absent: [bool; VENUE_COMMITTEE_SIZE],
    conduct: [Conduct; VENUE_COMMITTEE_SIZE],
    turns: BTreeMap<BatchId, Turn>,
    timers: BTreeSet<(u64, BatchId)>,
    /// This member's turns, by their start.
    own_turns: BTreeSet<(u64, BatchId)>,
    /// This member's turns that have trades left to propose.
    ready: BTreeSet<BatchId>,
}

impl Schedule {
    pub fn new(member_index: usize) -> Self {
        Self {
            member_index,
            is_absent: Default::default(),
            conduct: Default::default(),
            turns: BTreeMap::new(),
            timers: BTreeSet::new(),
            own_turns: BTreeSet::new(),
            ready: BTreeSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn open_batch(&mut self, time: Time, id: BatchId, rotation: Rotation) {
        self.start_next_turn(time, id, rotation, Default::default());
    }

    pub fn close_batch(&mut self, time: Time, id: BatchId) {
        if let Some(turn) = self.remove_turn(id).filter(|turn| turn.has_proposal) {
            let conduct = &mut self.conduct[turn.owner];
            conduct.turn_duration_ms = time.ledger_ms.saturating_sub(turn.started.ledger_ms);
            conduct.turn_end_ms = time.now_ms;
        }
    }

    /// Ends the turn at an expired or invalid batch, whose duration says nothing about how long turns take.
    pub fn discard_batch(&mut self, id: BatchId) {
        self.remove_turn(id);
    }

    pub fn get_owner(&self, id: BatchId) -> Option<usize> {
        self.turns.get(&id).map(|turn| turn.owner)
    }

    pub fn list_own_batches(&self) -> BTreeSet<BatchId> {
        self.own_turns.iter().map(|(_, id)| *id).collect()
    }

    /// Returns the oldest batch that this member should propose.
    pub fn get_ready_batch(&self) -> Option<BatchId> {
        self.ready.first().copied()
    }

    /// Notes that this member has proposed every open trade of the batch.
    pub fn mark_drafted(&mut self, id: BatchId) {
        self.ready.remove(&id);
    }

    /// Passes on the turns of absent members.
    pub fn set_absent_members(&mut self, time: Time, is_absent: [bool; VENUE_COMMITTEE_SIZE]) {
        if std::mem::replace(&mut self.is_absent, is_absent) == is_absent {
            return;
        }
        let abandoned = self.turns.iter().filter(|(_, turn)| is_absent[turn.owner]);
        for id in abandoned.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.pass_turn(time, id);
        }
    }

    /// Extends the turn, once, if `proposer` owns it.
    ///
    /// Another member's takeover can execute before this member has the header that ends the turn, so an owner
    /// whose turn is overdue by the estimate gets its penalty here.
    pub fn record_proposal(&mut self, time: Time, id: BatchId, proposer: usize) {
        if self.conduct[proposer].is_ended_by_proposal {
            self.conduct[proposer].penalty_end_ms = self.conduct[proposer].penalty_end_ms.min(time.now_ms);
        }
        if self.turns.get(&id).is_some_and(|turn| turn.owner == proposer && !turn.has_proposal) {
            let is_ready = self.ready.contains(&id);
            self.restart_turn(time, id, true, is_ready);
        } else if self.turns.get(&id).is_some_and(|turn| {
            turn.owner != proposer
                && time.ledger_ms >= turn.started.ledger_ms + self.compute_timeout_ms(time.now_ms)
        }) {
            self.penalize_owner(time, id);
        }
    }

    /// Gives the owner a new turn, in which to send throttled claims as proven, or to sign with a new key.
    pub fn renew_turn(&mut self, time: Time, id: BatchId) {
        self.restart_turn(time, id, false, true);
    }

    /// Passes on a turn in which this member has failed.
    pub fn abandon_turn(&mut self, time: Time, id: BatchId) {
        if self.turns.get(&id).is_some_and(|turn| turn.owner == self.member_index) {
            self.pass_turn(time, id);
        }
    }

    /// Returns the batches whose turn is over, for [`Self::time_out_turn`], and whether a turn awaits a header
    /// that is later than `certified_ledger_ms`.
    ///
    /// The ledger drops an expired batch without an event, and its turn would make every later one look equally slow.
    pub fn list_overdue_batches(
        &mut self,
        now_ms: u64,
        certified_ledger_ms: u64,
        is_expired: impl Fn(BatchId) -> bool,
    ) -> (Vec<BatchId>, bool) {
        let (mut overdue, mut needs_header) = (Vec::new(), false);
        let mut oldest_correct_ms = None;
        while let Some(&(timer_ms, id)) = self.timers.first()
            && timer_ms <= now_ms
        {
            let timeout_ms = self.compute_timeout_ms(now_ms);
            let oldest_correct_ms =
                *oldest_correct_ms.get_or_insert_with(|| self.find_oldest_correct_turn_ms(now_ms));
            let turn = self.turns.get_mut(&id).expect("every timer has a turn");
            self.timers.pop_first();
            turn.timer_ms = now_ms + RECHECK_INTERVAL_MS;
            self.timers.insert((turn.timer_ms, id));
            let elapsed_ms = certified_ledger_ms.saturating_sub(turn.started.ledger_ms);
            let oldest_own_ms = self.own_turns.first().map_or(u64::MAX, |(started_ms, _)| *started_ms);
            let is_equally_slow =
                oldest_own_ms.min(oldest_correct_ms) <= turn.started.now_ms + COMPARISON_MARGIN_MS;
            let is_overloaded = now_ms.saturating_sub(oldest_own_ms) > TURN_MS;
            // A penalty also shortens the turns that its owner already had.
            turn.is_short |= now_ms < self.conduct[turn.owner].penalty_end_ms;
            if (turn.is_short && !is_overloaded)
                || is_expired(id)
                || elapsed_ms >= if is_equally_slow { MAX_TURN_MS } else { timeout_ms }
            {
                overdue.push(id);
            } else {
                needs_header |= !is_equally_slow;
            }
        }
        (overdue, needs_header)
    }

    /// Returns the earliest time since which three members have had a turn open. One of them is correct.
    ///
    /// It is `u64::MAX` if this member has recently completed a turn, which is the better comparison.
    fn find_oldest_correct_turn_ms(&self, now_ms: u64) -> u64 {
        let Conduct { turn_end_ms, .. } = self.conduct[self.member_index];
        if turn_end_ms > 0 && now_ms < turn_end_ms + MAX_TURN_MS {
            return u64::MAX;
        }
        let mut starts_ms = [u64::MAX; VENUE_COMMITTEE_SIZE];
        for turn in self.turns.values().filter(|turn| turn.has_proposal) {
            starts_ms[turn.owner] = starts_ms[turn.owner].min(turn.started.now_ms);
        }
        starts_ms.sort_unstable();
        starts_ms[INSTRUCTION_THRESHOLD - 1]
    }

    /// Penalizes the owner, and passes its turn on.
    pub fn time_out_turn(&mut self, time: Time, id: BatchId) {
        self.penalize_owner(time, id);
        self.pass_turn(time, id);
    }

    fn penalize_owner(&mut self, time: Time, id: BatchId) {
        let Some(turn) = self.turns.get(&id) else { return };
        let conduct = &mut self.conduct[turn.owner];
        if turn.owner != self.member_index && !turn.is_short && time.now_ms >= conduct.penalty_end_ms {
            let is_repeated = time.now_ms < conduct.penalty_end_ms + MAX_PENALTY_MS;
            let penalty_ms =
                (2 * conduct.penalty_ms * u64::from(is_repeated)).clamp(MIN_PENALTY_MS, MAX_PENALTY_MS);
            tracing::warn!(
                member_index = turn.owner,
                has_proposal = turn.has_proposal,
                penalty_ms,
                "a turn timed out"
            );
            let penalty_end_ms = time.now_ms + penalty_ms;
            *conduct =
                Conduct { penalty_ms, penalty_end_ms, is_ended_by_proposal: !turn.has_proposal, ..*conduct };
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.timers.first().map(|(timer_ms, _)| *timer_ms)
    }

    /// Returns twice this member's latest turn, or twice the third longest of all members' latest turns if that is
    /// more. Two faulty members can inflate neither.
    fn compute_timeout_ms(&self, now_ms: u64) -> u64 {
        let mut durations_ms = self
            .conduct
            .map(|conduct| conduct.turn_duration_ms * u64::from(now_ms < conduct.turn_end_ms + MAX_TURN_MS));
        let own_duration_ms = durations_ms[self.member_index];
        durations_ms.sort_unstable();
        (2 * durations_ms[VENUE_COMMITTEE_SIZE - INSTRUCTION_THRESHOLD].max(own_duration_ms))
            .clamp(TURN_MS, MAX_TURN_MS)
    }

    fn pass_turn(&mut self, time: Time, id: BatchId) {
        if let Some(turn) = self.remove_turn(id) {
            self.start_next_turn(time, id, turn.rotation, turn.has_had_turn);
        }
    }

    /// Once every present member has had a turn, the rotation starts again.
    fn start_next_turn(
        &mut self,
        time: Time,
        id: BatchId,
        rotation: Rotation,
        mut has_had_turn: [bool; VENUE_COMMITTEE_SIZE],
    ) {
        let Some(owner) =
            rotation.list_members().find(|&index| !has_had_turn[index] && !self.is_absent[index])
        else {
            return self.open_batch(time, id, rotation);
        };
        has_had_turn[owner] = true;
        let turn = Turn {
            rotation,
            owner,
            has_had_turn,
            has_proposal: false,
            is_short: false,
            started: time,
            timer_ms: 0,
        };
        self.insert_turn(id, turn, true);
    }

    fn restart_turn(&mut self, time: Time, id: BatchId, has_proposal: bool, is_ready: bool) {
        if let Some(turn) = self.remove_turn(id) {
            self.insert_turn(id, Turn { has_proposal, started: time, ..turn }, is_ready);
        }
    }

    /// Derives the turn's length and its timer. `is_ready` matters only if this member is the owner.
    fn insert_turn(&mut self, id: BatchId, mut turn: Turn, is_ready: bool) {
        let now_ms = turn.started.now_ms;
        turn.is_short = now_ms < self.conduct[turn.owner].penalty_end_ms;
        turn.timer_ms = now_ms + if turn.is_short { SHORT_TURN_MS } else { TURN_MS };
        self.timers.insert((turn.timer_ms, id));
        if turn.owner == self.member_index {
            self.own_turns.insert((now_ms, id));
            self.ready.extend(is_ready.then_some(id));
        }
        self.turns.insert(id, turn);
    }

    fn remove_turn(&mut self, id: BatchId) -> Option<Turn> {
        let turn = self.turns.remove(&id)?;
        self.timers.remove(&(turn.timer_ms, id));
        self.own_turns.remove(&(turn.started.now_ms, id));
        self.ready.remove(&id);
        Some(turn)
    }
}
