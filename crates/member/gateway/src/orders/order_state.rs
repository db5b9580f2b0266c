//! The state of one order, and its transitions. Each takes values, and returns the actions that its caller must perform.
//!
//! ```text
//! Restored ─▶ Queued ─▶ Reserving ─▶ Signing ─▶ Auctioning ─▶ traded
//! Restored ──takeover──▶ Signing, of the same attempt
//! Auctioning ──refusal, expiry──▶ Delayed ─▶ Queued ─▶ Signing, on the same notes
//! Auctioning ──five no-trade results──▶ Unmatched ─▶ Failed
//! any ──another holder needs its notes──▶ Yielding ─▶ Delayed
//! any ──cancellation, deadline──▶ Cancelling ─▶ Failed ─▶ Copying
//! ```
//!
//! All live attempts of an order spend the same notes, and the order holds those until none is live. So no match of it is
//! refused for its notes, and one payment of them to their own account revokes all its attempts.
//!
//! A netted order holds credit in place of notes, in the same phases. It has no revocation.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    DealerMask, Order,
    timing::{BACKOFF_STEP_MS, CREDIT_TIMEOUT_MS, MATCH_GRACE_MS, MAX_BACKOFF_MS, MIN_REVOCATION_MS},
};
use vireo_protocol::VenueId;
use vireo_wallet::GroupId;

use super::{
    attempt::{Attempt, AttemptPlan},
    history::{Conditions, History},
};
use crate::{
    api::{Failure, OrderPhase},
    venues::DecisionNode,
};

/// This many attempts start without delay.
const IMMEDIATE_ATTEMPT_COUNT: u16 = 2;

/// An attempt that waits for a worker's signature, and for the sync of its lease.
pub(super) struct Signing {
    pub number: u16,
    /// On ledger time.
    pub expiry_ms: u64,
    pub plan: AttemptPlan,
    pub is_synced: bool,
    pub signed: Option<(Digest, Order)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Revocation {
    /// The attempts that get no no-trade result are left to expire.
    Unrequested,
    Requested,
    /// The attempts are from before a restart, and their notes are not on the ledger yet, or not free.
    AwaitingNotes,
    /// The payment is valid until this ledger time.
    Submitted(u64),
}

/// The ending of an order's live attempts: by a waiver of all dealers, and then by a revocation.
#[derive(Clone, Copy)]
pub(super) struct Withdrawal {
    start_ms: u64,
    revocation: Revocation,
}

pub(super) enum Phase {
    /// Comes from the log, and waits for a new block that shows how much of its lifetime remains.
    Restored,
    Queued,
    Delayed {
        due_ms: u64,
    },
    Reserving {
        requested_ms: u64,
    },
    Signing(Box<Signing>),
    /// The last of [`Progress::attempts`] is at its venues.
    Auctioning {
        /// When to check that each venue has received the attempt, or has given an outcome.
        check_ms: Option<u64>,
        /// When to review the wait for its dealers.
        review_ms: Option<u64>,
    },
    /// Has a no-trade result, which counts once the gateway has read the ledger up to `ledger_time_ms`.
    Unmatched {
        failure: Failure,
        ledger_time_ms: u64,
    },
    /// Gives up its notes, and continues `delay_ms` after that.
    Yielding {
        withdrawal: Withdrawal,
        delay_ms: u64,
    },
    /// Has failed, and still holds its notes.
    Cancelling(Withdrawal),
    /// Waits for the end of its lease.
    Failed,
    /// Waits for a quorum of settlement nodes to store its failure.
    Copying,
}

pub(super) enum Action {
    /// Puts the order into the queue of `Admission`.
    Enqueue,
    Fail(Failure),
    /// Ends the order's reservation, or its request for one.
    Release {
        had_notes: bool,
        had_credit: bool,
    },
    /// Pays the order's notes to their own account, with this expiry on ledger time.
    Revoke(u64),
    /// Starts to route the venues' reports of the attempt to its order, and sends it.
    Submit(Digest, Arc<Order>),
    /// An earlier process may have sent the attempt to the venue. Its quote timeout ends at this time.
    MarkContinued(Digest, VenueId, u64),
    /// Ends the routing of that attempt's reports.
    Forget(Digest),
    /// Stops sending the attempt to the venue.
    EndPath(Digest, VenueId),
    Waive(Digest, Vec<VenueId>, DealerMask),
    Cancel(Digest, Vec<VenueId>, Arc<Order>),
    /// Makes all members of the venue coordinate the attempt.
    Probe {
        digest: Digest,
        venue: VenueId,
        is_overdue: bool,
    },
    /// Makes the other members confirm or refute the coordinator's refusal.
    MarkOverdue(Digest, VenueId),
    PollSilentDealers(VenueId),
    /// Reviews the waits of all orders, since a dealer has just been confirmed as late.
    ReviewWaits,
    /// Changes the venue's leader if that coordinates the attempt, for at least `min_duration_ms`.
    SuspendCoordinator {
        digest: Digest,
        venue: VenueId,
        min_duration_ms: u64,
    },
    SuspendMember(DecisionNode),
    /// The venue takes no order for this long.
    RecordBusy(VenueId, u64),
    RecordVenueHealth {
        venue: VenueId,
        is_healthy: bool,
    },
    /// The venue has completed an attempt that will not reach the ledger, which earns it a credit.
    CountOutcome(VenueId),
}

/// What the link to a venue knows of one attempt.
#[derive(Clone, Copy)]
pub(super) struct LinkStatus {
    pub is_unsent: bool,
    /// Whether five members have recently answered.
    pub has_quorum: bool,
    pub leader: usize,
}

pub(super) struct Progress {
    pub phase: Phase,
    /// The notes that the order holds.
    pub inputs: Vec<GroupId>,
    /// Whether it has kept an award or a payment from its notes. It then holds no more than it needs.
    pub needs_exact_notes: bool,
    /// The dealers against which a netted order holds credit.
    pub credit_dealers: Vec<PublicKey>,
    /// Those that have been sent on `inputs` and have not expired, oldest first.
    pub attempts: Vec<Attempt>,
    /// The ledger time until which an attempt of an earlier process can spend `inputs`.
    restored_expiry_ms: Option<u64>,
    pub furthest_phase: OrderPhase,
    pub history: History,
}

impl Progress {
    pub fn new() -> Self {
        Self {
            phase: Phase::Restored,
            inputs: Vec::new(),
            needs_exact_notes: false,
            credit_dealers: Vec::new(),
            attempts: Vec::new(),
            restored_expiry_ms: None,
            furthest_phase: OrderPhase::Queued,
            history: History::default(),
        }
    }

    pub fn find_current_attempt(&self) -> Option<&Attempt> {
        self.attempts.last().filter(|_| matches!(self.phase, Phase::Auctioning { .. }))
    }

    /// Returns whether the current attempt is being signed, or has been sent and has no match.
    pub fn is_auction_open(&self) -> bool {
        matches!(self.phase, Phase::Signing(_))
            || self.find_current_attempt().is_some_and(|attempt| attempt.matched.is_none())
    }

    /// Returns whether the current attempt has a match or a no-trade result, for which `dealer` was not waived.
    pub fn has_response(&self, dealer: &PublicKey) -> bool {
        matches!(self.phase, Phase::Auctioning { .. } | Phase::Unmatched { .. })
            && !self.is_auction_open()
            && (self.attempts.last()).is_some_and(|attempt| {
                attempt.order.terms.get_dealer_mask(dealer) & !attempt.reports.waived_dealers != 0
            })
    }

    /// Returns whether a takeover should continue the latest signed attempt, if there is one.
    pub fn may_continue_attempt(&self) -> bool {
        matches!(
            self.phase,
            Phase::Restored | Phase::Signing(_) | Phase::Auctioning { .. } | Phase::Unmatched { .. }
        )
    }

    /// Returns the ledger time until which some attempt can trade.
    pub fn find_live_expiry_ms(&self) -> Option<u64> {
        self.list_live_attempts().map(Attempt::get_expiry_ms).chain(self.restored_expiry_ms).max()
    }

    /// Returns whether the order has failed, and an attempt can still trade.
    pub fn is_cancelling(&self) -> bool {
        matches!(self.phase, Phase::Cancelling(_)) && self.find_live_expiry_ms().is_some()
    }

    pub fn is_revocation_submitted(&self) -> bool {
        matches!(self.find_revocation(), Some(Revocation::Submitted(_)))
    }

    /// Returns when [`Self::handle_timer`] is due.
    pub fn find_due_ms(&self) -> Option<u64> {
        match self.phase {
            Phase::Delayed { due_ms } => Some(due_ms),
            Phase::Auctioning { check_ms, review_ms } => check_ms.into_iter().chain(review_ms).min(),
            Phase::Yielding { withdrawal, .. } | Phase::Cancelling(withdrawal)
                if withdrawal.revocation == Revocation::Requested =>
            {
                let start_times_ms = (self.list_live_attempts())
                    .map(|attempt| attempt.matched.map_or(withdrawal.start_ms, |(matched_ms, _)| matched_ms));
                Some(start_times_ms.max().map_or(withdrawal.start_ms, |start_ms| start_ms + MATCH_GRACE_MS))
            }
            _ => None,
        }
    }

    /// Returns the ledger time from which [`Self::handle_block`] is due.
    pub fn find_ledger_due_ms(&self) -> Option<u64> {
        let phase_ms = match (&self.phase, self.find_revocation()) {
            (Phase::Signing(signing), _) => Some(signing.expiry_ms),
            (Phase::Unmatched { ledger_time_ms, .. }, _) => Some(*ledger_time_ms),
            (_, Some(Revocation::AwaitingNotes | Revocation::Submitted(_))) => Some(0),
            _ => None,
        };
        self.attempts.iter().map(Attempt::get_expiry_ms).chain(self.restored_expiry_ms).chain(phase_ms).min()
    }

    /// Gives the order the notes of an earlier process's attempts, which can trade until the ledger time `expiry_ms`.
    pub fn restore_inputs(&mut self, inputs: Vec<GroupId>, expiry_ms: u64) {
        (self.inputs, self.restored_expiry_ms) = (inputs, Some(expiry_ms));
        // An older disk can lack the cancellation of an order that had already failed.
        if matches!(self.phase, Phase::Failed) {
            self.phase = Phase::Cancelling(Withdrawal { start_ms: 0, revocation: Revocation::Requested });
        }
    }

    /// Starts the wait for new notes. Any earlier ones are spent, which has voided their attempts.
    pub fn request_notes(&mut self, now_ms: u64) -> Vec<Action> {
        self.phase = Phase::Reserving { requested_ms: now_ms };
        self.furthest_phase = self.furthest_phase.max(OrderPhase::Reserving);
        self.release_notes()
    }

    /// Applies `update` if attempt `number` still waits to be sent, and sends it if it is then ready.
    pub fn update_signing(
        &mut self,
        conditions: &Conditions,
        number: u16,
        update: impl FnOnce(&mut Signing),
    ) -> Vec<Action> {
        let signing = match &mut self.phase {
            Phase::Signing(signing) if signing.number == number => signing,
            _ => return Vec::new(),
        };
        update(signing);
        let is_synced = signing.is_synced;
        let Some((digest, order)) = signing.signed.take_if(|_| is_synced) else { return Vec::new() };
        let attempt = Attempt::new(conditions, digest, order, signing.plan);
        let mut actions = vec![Action::Submit(digest, attempt.order.clone())];
        let continued_paths = attempt.paths.iter().filter(|_| attempt.plan.age_ms > 0);
        actions.extend(
            continued_paths.map(|path| Action::MarkContinued(digest, path.venue, attempt.timeout_ms)),
        );
        self.phase = Phase::Auctioning {
            check_ms: Some(conditions.now_ms + CREDIT_TIMEOUT_MS),
            review_ms: attempt.find_early_probe_ms(),
        };
        self.furthest_phase = self.furthest_phase.max(OrderPhase::Auctioning);
        self.attempts.push(attempt);
        actions
    }

    /// Queues an order whose attempt cannot start, after `delay_ms`. It keeps its notes only for a live attempt.
    pub fn postpone(&mut self, now_ms: u64, delay_ms: u64) -> Vec<Action> {
        let mut actions =
            if self.find_live_expiry_ms().is_none() { self.release_notes() } else { Vec::new() };
        actions.extend(self.delay(now_ms, delay_ms));
        actions
    }

    /// Ends the current attempt, and queues the order for another on the same notes.
    pub fn repeat(&mut self, now_ms: u64) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut attempt_count = 0;
        if let Some(attempt) = self.attempts.last() {
            actions.extend(
                attempt.list_open_venues().into_iter().map(|venue| Action::EndPath(attempt.digest, venue)),
            );
            attempt_count = attempt.order.get_authorization().attempt + 1;
        }
        let backoff_ms = u64::from(attempt_count.saturating_sub(IMMEDIATE_ATTEMPT_COUNT)) * BACKOFF_STEP_MS;
        actions.extend(self.delay(now_ms, backoff_ms.min(MAX_BACKOFF_MS)));
        actions
    }

    /// Ends an order without a trade. Its live attempts are cancelled, and also revoked if `is_revoked`.
    pub fn stop(
        &mut self,
        now_ms: u64,
        is_revoked: bool,
        get_link_status: impl Fn(&Digest, VenueId) -> LinkStatus,
    ) -> Vec<Action> {
        let (mut withdrawal, mut actions) = match self.phase {
            Phase::Failed | Phase::Copying => return Vec::new(),
            Phase::Yielding { withdrawal, .. } | Phase::Cancelling(withdrawal) => (withdrawal, Vec::new()),
            _ => self.withdraw_attempts(now_ms, get_link_status),
        };
        if is_revoked && withdrawal.revocation == Revocation::Unrequested {
            withdrawal.revocation = Revocation::Requested;
        }
        self.phase = Phase::Cancelling(withdrawal);
        actions.extend(self.finish_withdrawal(now_ms));
        actions
    }

    /// Frees the order's notes as soon as it can, unless it has a match. An open order continues `delay_ms` after that.
    pub fn yield_notes(
        &mut self,
        now_ms: u64,
        delay_ms: u64,
        get_link_status: impl Fn(&Digest, VenueId) -> LinkStatus,
    ) -> Vec<Action> {
        match self.phase {
            Phase::Cancelling(_) => self.stop(now_ms, true, get_link_status),
            Phase::Auctioning { .. }
                if self.find_current_attempt().is_some_and(|attempt| attempt.matched.is_some()) =>
            {
                Vec::new()
            }
            Phase::Queued | Phase::Delayed { .. } | Phase::Signing(_) | Phase::Auctioning { .. } => {
                let (withdrawal, mut actions) = self.withdraw_attempts(now_ms, get_link_status);
                let withdrawal = Withdrawal { revocation: Revocation::Requested, ..withdrawal };
                self.phase = Phase::Yielding { withdrawal, delay_ms };
                actions.extend(self.finish_withdrawal(now_ms));
                actions
            }
            _ => Vec::new(),
        }
    }

    /// Handles the due timer of an order that is not [`Phase::Auctioning`].
    pub fn handle_timer(&mut self, conditions: &Conditions) -> Vec<Action> {
        if matches!(self.phase, Phase::Delayed { .. }) {
            return self.delay(conditions.now_ms, 0);
        }
        let min_expiry_ms =
            if conditions.is_halted { 0 } else { conditions.ledger_time_ms + MIN_REVOCATION_MS };
        match self
            .find_live_expiry_ms()
            .filter(|expiry_ms| *expiry_ms > min_expiry_ms && !self.inputs.is_empty())
        {
            Some(expiry_ms) => {
                self.set_revocation(Revocation::Submitted(expiry_ms));
                vec![Action::Revoke(expiry_ms)]
            }
            None => {
                self.set_revocation(Revocation::Unrequested);
                Vec::new()
            }
        }
    }

    /// Handles the ledger up to `ledger_time_ms`. `is_void` tells whether a change or a halt has voided an attempt.
    pub fn handle_block(
        &mut self,
        now_ms: u64,
        ledger_time_ms: u64,
        holds_notes: bool,
        is_void: impl Fn(&Attempt) -> bool,
    ) -> Vec<Action> {
        let last_attempt = self.attempts.last();
        let mut actions = match (&self.phase, last_attempt) {
            (Phase::Signing(signing), _) if signing.expiry_ms <= ledger_time_ms => self.postpone(now_ms, 0),
            (Phase::Auctioning { .. }, Some(attempt)) if attempt.get_expiry_ms() <= ledger_time_ms => {
                // No backup exposes a coordinator that reports the true trade and withholds its batch.
                let penalties = attempt.matched.into_iter().flat_map(|(_, DecisionNode { venue, .. })| {
                    [
                        Action::RecordVenueHealth { venue, is_healthy: false },
                        Action::SuspendCoordinator { digest: attempt.digest, venue, min_duration_ms: 0 },
                    ]
                });
                let mut actions = Vec::from_iter(penalties);
                actions.extend(self.repeat(now_ms));
                actions
            }
            (&Phase::Unmatched { failure, ledger_time_ms: due_ms }, _) if due_ms <= ledger_time_ms => {
                // A venue gives a missing note the same result as a missing quote, and dealers decline a void attempt.
                let is_repeated = !holds_notes
                    || last_attempt.is_some_and(|attempt| {
                        is_void(attempt) || self.history.readmit_dealers(&attempt.order.terms.dealers)
                    });
                if is_repeated { self.repeat(now_ms) } else { vec![Action::Fail(failure)] }
            }
            _ => Vec::new(),
        };
        for attempt in self.attempts.extract_if(.., |attempt| attempt.get_expiry_ms() <= ledger_time_ms) {
            actions.extend(forget_attempt(&attempt));
        }
        self.restored_expiry_ms.take_if(|expiry_ms| *expiry_ms <= ledger_time_ms);
        match self.find_revocation() {
            Some(Revocation::Submitted(expiry_ms)) if !holds_notes || expiry_ms <= ledger_time_ms => {
                self.set_revocation(Revocation::Unrequested);
                actions.extend(self.release_notes());
            }
            Some(Revocation::AwaitingNotes) => self.set_revocation(Revocation::Requested),
            _ => {}
        }
        actions.extend(self.finish_withdrawal(now_ms));
        actions
    }

    pub fn set_revocation(&mut self, revocation: Revocation) {
        if let Phase::Yielding { withdrawal, .. } | Phase::Cancelling(withdrawal) = &mut self.phase {
            withdrawal.revocation = revocation;
        }
    }

    /// Drops the order's notes or credit, or its request for them, and its attempts, none of which can trade any more.
    pub fn release_notes(&mut self) -> Vec<Action> {
        self.restored_expiry_ms = None;
        let (attempts, had_notes) =
            (std::mem::take(&mut self.attempts), !std::mem::take(&mut self.inputs).is_empty());
        let had_credit = !std::mem::take(&mut self.credit_dealers).is_empty();
        attempts.iter().flat_map(forget_attempt).chain([Action::Release { had_notes, had_credit }]).collect()
    }

    /// Ends a withdrawal if no attempt is live, and no revocation can still spend the notes.
    pub fn finish_withdrawal(&mut self, now_ms: u64) -> Vec<Action> {
        if self.find_revocation().is_none()
            || self.is_revocation_submitted()
            || self.find_live_expiry_ms().is_some()
        {
            return Vec::new();
        }
        let mut actions = self.release_notes();
        match self.phase {
            Phase::Yielding { delay_ms, .. } => actions.extend(self.delay(now_ms, delay_ms)),
            _ => self.phase = Phase::Failed,
        }
        actions
    }

    fn list_live_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.is_live())
    }

    fn find_revocation(&self) -> Option<Revocation> {
        match self.phase {
            Phase::Yielding { withdrawal, .. } | Phase::Cancelling(withdrawal) => Some(withdrawal.revocation),
            _ => None,
        }
    }

    fn delay(&mut self, now_ms: u64, delay_ms: u64) -> Vec<Action> {
        if delay_ms > 0 {
            self.phase = Phase::Delayed { due_ms: now_ms + delay_ms };
            return Vec::new();
        }
        self.phase = Phase::Queued;
        vec![Action::Enqueue]
    }

    fn withdraw_attempts(
        &mut self,
        now_ms: u64,
        get_link_status: impl Fn(&Digest, VenueId) -> LinkStatus,
    ) -> (Withdrawal, Vec<Action>) {
        let mut actions = Vec::new();
        for Attempt { digest, order, paths, .. } in &mut self.attempts {
            for path in paths.iter_mut().filter(|path| get_link_status(digest, path.venue).is_unsent) {
                path.is_closed = true;
                actions.push(Action::EndPath(*digest, path.venue));
            }
            let venues = Vec::from_iter(paths.iter().filter(|path| !path.is_closed).map(|path| path.venue));
            actions.extend((!venues.is_empty()).then(|| Action::Cancel(*digest, venues, order.clone())));
        }
        (Withdrawal { start_ms: now_ms, revocation: Revocation::Unrequested }, actions)
    }
}

fn forget_attempt(attempt: &Attempt) -> impl Iterator<Item = Action> {
    let endings = attempt.paths.iter().map(|path| Action::EndPath(attempt.digest, path.venue));
    endings.chain([Action::Forget(attempt.digest)])
}
