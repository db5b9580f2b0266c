//! The transitions of an order on what its venues and the ledger report of an attempt.

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    DealerMask, Unmatched,
    messages::{OrderRefusal, SealedNotice},
    timing::{
        ATTEMPT_MARGIN_MS, CREDIT_TIMEOUT_MS, MAX_BUSY_DELAY_MS, MAX_WAIT_MS, MIN_SETTLEMENT_MS,
        OUTCOME_TIMEOUT_MS, REQUIRED_QUOTE_MARGIN_MS, RESTART_WAIT_MS,
    },
};
use vireo_protocol::{Refusal, VenueId, limits::DECISION_WEAK_QUORUM};

use super::{
    attempt::{Attempt, Outcome, split_mask},
    dealer_health::DealerHealth,
    history::{Conditions, FailedMatch},
    order_state::{Action, LinkStatus, Phase, Progress},
};
use crate::{
    api::{Failure, OrderPhase},
    venues::DecisionNode,
};

const MAX_INVALID_OUTCOMES: u16 = 3;
/// After this many `Busy` replies to one order, their sender is suspected.
const MAX_BUSY_OUTCOMES: u16 = 4;

/// The member that has sent a report of an attempt.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub member: DecisionNode,
    /// The index of the attempt's coordinator at that venue.
    pub coordinator: Option<usize>,
    /// Whether the gateway has asked it to coordinate the attempt, as the leader or as a backup.
    pub is_assigned: bool,
}

impl Progress {
    /// Returns the index of the attempt `digest`, if it names `venue`.
    pub fn find_attempt_index(&self, digest: &Digest, venue: VenueId) -> Option<usize> {
        (self.attempts.iter()).position(|attempt| {
            attempt.digest == *digest && attempt.paths.iter().any(|path| path.venue == venue)
        })
    }

    pub fn is_current_attempt(&self, index: usize) -> bool {
        index + 1 == self.attempts.len() && matches!(self.phase, Phase::Auctioning { .. })
    }

    pub fn handle_refusal(
        &mut self,
        conditions: &Conditions,
        health: &mut DealerHealth,
        (index, sender): (usize, Sender),
        refusal: &OrderRefusal,
    ) -> Vec<Action> {
        let (attempt, venue) = (&mut self.attempts[index], sender.member.venue);
        let is_coordinator = sender.coordinator == Some(sender.member.index);
        let is_decisive = is_coordinator && attempt.matched.is_none();
        let (mut actions, mut venues) = (Vec::new(), vec![venue]);
        let outcome = match refusal {
            OrderRefusal::Busy { retry_after_ms } if is_coordinator => {
                actions.push(Action::RecordBusy(venue, MAX_BUSY_DELAY_MS.min((*retry_after_ms).into())));
                Some(Outcome::Busy(sender.member))
            }
            OrderRefusal::Busy { .. } => None,
            OrderRefusal::Incomplete => is_decisive.then_some(Outcome::Incomplete),
            OrderRefusal::Invalid { reason } => {
                let is_invalid = attempt.get_path(venue).add_invalid_refusal(sender.member.index);
                if is_invalid {
                    let reason = reason.escape_debug().to_string();
                    tracing::warn!(venue, "a venue refused an order as invalid: {reason:.200}");
                } else if is_coordinator {
                    actions.push(Action::MarkOverdue(attempt.digest, venue));
                }
                is_invalid.then_some(Outcome::Invalid)
            }
            &OrderRefusal::ResponseExpired { dealers } => {
                attempt.reports.expired_responses.add_report(sender.member, dealers);
                // Without a late rival, the dealer has itself answered too late for its deadline.
                let overdue_dealers = attempt.reports.overdue.find_dealers(DECISION_WEAK_QUORUM);
                let dealers = split_mask(dealers).filter(|dealer| overdue_dealers & !dealer == 0).sum();
                attempt.reports.expiries.add_report(sender.member, dealers);
                let expired_dealers = attempt.reports.expiries.find_dealers(DECISION_WEAK_QUORUM);
                self.count_failed_matches(conditions, index, expired_dealers, FailedMatch::QuoteExpired);
                is_decisive.then_some(Outcome::Expired)
            }
            OrderRefusal::QuoteExpired { dealer } => {
                let winner = attempt.order.terms.get_dealer_mask(dealer);
                attempt.reports.expiries.add_report(sender.member, winner);
                let expired_winner = attempt.reports.expiries.find_dealers(DECISION_WEAK_QUORUM) & winner;
                if expired_winner != 0 {
                    // A dealer sends every venue the same quote.
                    venues = attempt.list_open_venues();
                }
                self.count_failed_matches(conditions, index, expired_winner, FailedMatch::QuoteExpired);
                (is_decisive || expired_winner != 0).then_some(Outcome::Expired)
            }
        };
        if let Some(outcome) = outcome.filter(|_| self.is_current_attempt(index)) {
            for venue in venues {
                actions.extend(self.attempts[index].end_path(conditions, health, venue, outcome.clone()));
            }
            actions.extend(self.conclude_attempt(conditions, health));
        }
        actions
    }

    pub fn handle_no_trade(
        &mut self,
        conditions: &Conditions,
        health: &mut DealerHealth,
        (index, Sender { member, coordinator, .. }): (usize, Sender),
        result: Unmatched,
    ) -> Vec<Action> {
        let (is_current, venue) = (self.is_current_attempt(index), member.venue);
        let attempt = &mut self.attempts[index];
        let Some(result) = attempt.get_path(venue).add_result(member.index, result) else {
            return Vec::new();
        };
        let mut actions = vec![Action::RecordVenueHealth { venue, is_healthy: true }];
        if !is_current {
            actions.push(Action::EndPath(attempt.digest, venue));
            actions.extend(self.finish_withdrawal(conditions.now_ms));
            return actions;
        }
        // A coordinator that a backup has had to replace sends no result of its own.
        if let Some(index) = coordinator
            && conditions.now_ms >= attempt.timeout_ms + REQUIRED_QUOTE_MARGIN_MS
            && !attempt.get_path(venue).has_result(index)
        {
            actions.push(Action::SuspendMember(DecisionNode { venue, index }));
        }
        attempt.get_path(venue).outcome = None;
        actions.extend(attempt.end_path(conditions, health, venue, Outcome::Unmatched(result)));
        actions.extend(self.conclude_attempt(conditions, health));
        actions
    }

    pub fn handle_match(
        &mut self,
        now_ms: u64,
        (index, Sender { member, .. }): (usize, Sender),
        notice: &SealedNotice,
    ) {
        let is_current = self.is_current_attempt(index);
        let attempt = &mut self.attempts[index];
        if attempt.notices.iter().all(|(sender, _)| *sender != member) {
            attempt.notices.push((member, notice.clone()));
        }
        let path = attempt.get_path(member.venue);
        if !path.is_closed && (path.outcome.is_none() || !is_current) {
            attempt.matched.get_or_insert((now_ms, member));
            self.furthest_phase = OrderPhase::Matched;
        }
    }

    /// Handles the ledger's refusal of an instruction with `dealer` for attempt `number`.
    pub fn handle_ledger_refusal(
        &mut self,
        conditions: &Conditions,
        number: u16,
        dealer: &PublicKey,
        refusal: Refusal,
    ) -> Vec<Action> {
        let Some(index) =
            self.attempts.iter().position(|attempt| attempt.order.get_authorization().attempt == number)
        else {
            return Vec::new();
        };
        let attempt = &self.attempts[index];
        let (winner, venue) = (attempt.order.terms.get_dealer_mask(dealer), attempt.paths[0].venue);
        match refusal {
            Refusal::DealerInputSpent => {
                self.count_failed_matches(conditions, index, winner, FailedMatch::InputSpent)
            }
            Refusal::QuoteExpired => {
                self.count_failed_matches(conditions, index, winner, FailedMatch::QuoteExpired)
            }
            _ => {}
        }
        let mut actions = Vec::new();
        if self.is_current_attempt(index) {
            actions.push(Action::CountOutcome(venue));
            actions.extend(self.repeat(conditions.now_ms));
        }
        actions
    }

    /// Ends each path of the current attempt that has had no credit or no outcome for too long. A match lasts until the
    /// attempt expires.
    pub fn check_paths(
        &mut self,
        conditions: &Conditions,
        health: &mut DealerHealth,
        get_link_status: impl Fn(&Digest, VenueId) -> LinkStatus,
    ) -> Vec<Action> {
        let (Phase::Auctioning { check_ms, .. }, Some(attempt)) = (&mut self.phase, self.attempts.last_mut())
        else {
            return Vec::new();
        };
        let (now_ms, end_ms) = (conditions.now_ms, attempt.timeout_ms + OUTCOME_TIMEOUT_MS);
        if check_ms.take_if(|check_ms| *check_ms <= now_ms).is_none() || attempt.matched.is_some() {
            return Vec::new();
        }
        *check_ms = [end_ms, end_ms + MAX_WAIT_MS].into_iter().find(|due_ms| now_ms < *due_ms);
        let mut actions = Vec::new();
        for venue in attempt.list_open_venues() {
            let link = get_link_status(&attempt.digest, venue);
            if link.is_unsent {
                attempt.get_path(venue).is_closed = true;
                actions.push(Action::RecordBusy(venue, CREDIT_TIMEOUT_MS));
                let outcome = Outcome::Busy(DecisionNode { venue, index: link.leader });
                actions.extend(attempt.end_path(conditions, health, venue, outcome));
            } else if check_ms.is_none() || (now_ms >= end_ms && !link.has_quorum) {
                actions.push(Action::RecordVenueHealth { venue, is_healthy: false });
                actions.extend(attempt.end_path(conditions, health, venue, Outcome::Unresponsive));
            }
        }
        actions.extend(self.conclude_attempt(conditions, health));
        actions
    }

    /// Handles the ledger's trade of attempt `number`.
    pub fn handle_trade(&self, health: &mut DealerHealth, number: u16) {
        if let Some(attempt) =
            self.attempts.iter().find(|attempt| attempt.order.get_authorization().attempt == number)
        {
            attempt.withdraw_reports(health);
        }
    }

    /// Counts a failed match for each of `dealers`, at most once in each attempt.
    pub fn count_failed_matches(
        &mut self,
        conditions: &Conditions,
        index: usize,
        dealers: DealerMask,
        cause: FailedMatch,
    ) {
        let Attempt { order, sent_ms, .. } = &self.attempts[index];
        for &dealer in order.terms.list_dealers(dealers) {
            if self.history.record_failed_match(dealer, order.get_authorization().attempt, cause) {
                self.history.has_failed_match_in_ledger_delay |=
                    conditions.is_ledger_delayed || conditions.halt_end_ms > *sent_ms;
            }
        }
    }

    /// Acts on the current attempt's outcome, if each of its paths has one.
    fn conclude_attempt(&mut self, conditions: &Conditions, health: &mut DealerHealth) -> Vec<Action> {
        let (index, now_ms) = (self.attempts.len() - 1, conditions.now_ms);
        let Some(outcome) = self.attempts[index].find_outcome() else { return Vec::new() };
        let mut actions = Vec::new();
        let (attempt, history) = (&self.attempts[index], &mut self.history);
        let (awaited_dealers, awarded_dealers) = attempt.reports.find_awaited_dealers(now_ms);
        let venue = attempt.paths[0].venue;
        history.needs_early_probe = false;
        // A lying coordinator can give another outcome than the members that have seen a response expire.
        let has_expired_response = attempt.reports.expired_responses.find_dealers(DECISION_WEAK_QUORUM) != 0;
        history.expired_count += u16::from(outcome == Outcome::Expired || has_expired_response);
        match outcome {
            Outcome::Unmatched(Unmatched::PathDeclined) => history.is_single_path = true,
            Outcome::Unmatched(result) => {
                attempt.withdraw_reports(health);
                actions.push(Action::CountOutcome(venue));
                // An earlier process may have withdrawn the attempt, which has the same result as a missing answer.
                let may_be_withdrawn = result == Unmatched::Timeout && attempt.plan.age_ms > 0;
                if !may_be_withdrawn && !attempt.may_miss_restarting_dealer(conditions, health) {
                    let failure = match result {
                        _ if attempt.plan.is_unfunded => Failure::Unfunded,
                        Unmatched::Timeout => Failure::QuoteTimeout,
                        _ => Failure::NoTrade,
                    };
                    self.phase = Phase::Unmatched { failure, ledger_time_ms: conditions.ledger_time_ms };
                    return actions;
                }
            }
            Outcome::Expired => {
                history.needs_early_probe = true;
                actions.push(Action::CountOutcome(venue));
            }
            Outcome::Incomplete | Outcome::Unresponsive if awaited_dealers != 0 && !conditions.is_halted => {
                history.incomplete_count += 1;
                history.needs_early_probe =
                    (awaited_dealers & !attempt.reports.confirmed_dealers) | awarded_dealers != 0;
                // The repeats for one dealer must not use up the credits of the orders that do not wait for it.
                let is_dealers_delay = !conditions.is_overloaded
                    || attempt
                        .order
                        .terms
                        .list_dealers(awaited_dealers)
                        .all(|dealer| health.is_only_late_dealer(now_ms, dealer));
                actions.extend(is_dealers_delay.then_some(Action::CountOutcome(venue)));
            }
            Outcome::Incomplete | Outcome::Unresponsive => {}
            Outcome::Busy(coordinator) => {
                history.busy_count += 1;
                actions.extend(
                    (history.busy_count >= MAX_BUSY_OUTCOMES).then_some(Action::SuspendMember(coordinator)),
                );
            }
            Outcome::Invalid => {
                history.invalid_count += 1;
                if history.invalid_count >= MAX_INVALID_OUTCOMES {
                    actions.push(Action::Fail(Failure::Refused));
                    return actions;
                }
            }
        }
        actions.extend(self.repeat(now_ms));
        actions
    }
}

impl Attempt {
    fn end_path(
        &mut self,
        conditions: &Conditions,
        health: &DealerHealth,
        venue: VenueId,
        outcome: Outcome,
    ) -> Vec<Action> {
        let (digest, (awaited_dealers, _)) =
            (self.digest, self.reports.find_awaited_dealers(conditions.now_ms));
        let is_explained = conditions.is_overloaded
            || conditions.is_halted
            || awaited_dealers & self.reports.confirmed_dealers != 0
            || self
                .order
                .terms
                .list_dealers(awaited_dealers)
                .any(|dealer| health.windows.is_congested(dealer));
        let is_suspected = !is_explained && matches!(outcome, Outcome::Expired | Outcome::Incomplete);
        let path = self.get_path(venue);
        if path.outcome.is_some() {
            return Vec::new();
        }
        path.outcome = Some(outcome);
        // The suspension outlasts the next attempt, so two lying members cannot alternate.
        let min_duration_ms = conditions.quote_timeout_ms + ATTEMPT_MARGIN_MS;
        let suspension =
            is_suspected.then_some(Action::SuspendCoordinator { digest, venue, min_duration_ms });
        suspension.into_iter().chain([Action::EndPath(digest, venue)]).collect()
    }

    /// Returns whether the attempt has waived a dealer whose gateway may be restarting, with time left for another.
    fn may_miss_restarting_dealer(&self, conditions: &Conditions, health: &DealerHealth) -> bool {
        let max_silence_ms = conditions.quote_timeout_ms + MAX_WAIT_MS + RESTART_WAIT_MS;
        conditions.remaining_ms >= conditions.quote_timeout_ms + MAX_WAIT_MS + MIN_SETTLEMENT_MS
            && (self.order.terms.list_dealers(self.reports.waived_dealers)).any(|dealer| {
                health
                    .find_silence(conditions.now_ms, dealer, &self.order.get_authorization().venues)
                    .is_some_and(|silence| silence.duration_ms < max_silence_ms)
            })
    }

    /// Clears the reports of each dealer whose response in this completed auction was timely.
    fn withdraw_reports(&self, health: &mut DealerHealth) {
        let member_count = if self.reports.is_probed { DECISION_WEAK_QUORUM } else { 1 };
        let late_dealers = self.reports.overdue.find_dealers(member_count) | self.reports.waived_dealers;
        self.order.terms.list_dealers(!late_dealers).for_each(|dealer| health.withdraw_reports(dealer));
    }
}
