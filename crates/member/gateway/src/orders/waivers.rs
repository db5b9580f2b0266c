//! The transitions of an order whose auction waits for a dealer: probes, which confirm that, and waivers.

use vireo_market::{
    messages::OverdueReport,
    timing::{REPORT_DELAY_MS, SETTLEMENT_RESERVE_MS, WAIT_REVIEW_INTERVAL_MS},
};
use vireo_protocol::limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM};

use super::{
    attempt::Attempt,
    dealer_health::{DealerHealth, Wait},
    history::{Conditions, FailedMatch},
    order_state::{Action, Phase, Progress},
    outcomes::Sender,
};

impl Attempt {
    /// Returns when all members must ask the dealers, if reports that follow the leader's would come too late.
    ///
    /// The dealers see a probe, so its time must not depend on the order's deadline beyond the attempt's expiry.
    pub fn find_early_probe_ms(&self) -> Option<u64> {
        let waiver_ms = self.local_expiry_ms.saturating_sub(SETTLEMENT_RESERVE_MS);
        let probe_duration_ms = self.timeout_ms - self.sent_ms + REPORT_DELAY_MS + WAIT_REVIEW_INTERVAL_MS;
        // Most auctions end before this minimum, and then need no probe.
        let probe_ms =
            waiver_ms.saturating_sub(probe_duration_ms).max(self.sent_ms + WAIT_REVIEW_INTERVAL_MS);
        if self.plan.needs_early_probe {
            Some(self.sent_ms)
        } else {
            (probe_ms < self.sent_ms + probe_duration_ms).then_some(probe_ms)
        }
    }
}

impl Progress {
    pub fn handle_overdue(
        &mut self,
        conditions: &Conditions,
        health: &mut DealerHealth,
        (index, Sender { member, is_assigned, .. }): (usize, Sender),
        report: OverdueReport,
    ) -> Vec<Action> {
        let (Attempt { order, reports, sent_ms, .. }, now_ms) =
            (&mut self.attempts[index], conditions.now_ms);
        // An earlier report is of a continued attempt, which has waited through the outage and not behind other auctions.
        let shows_queue = is_assigned && now_ms >= *sent_ms + conditions.quote_timeout_ms;
        let mut is_any_confirmed = false;
        for &dealer in order.terms.list_dealers(report.dealers) {
            is_any_confirmed |= health.record_overdue(now_ms, member, dealer);
            if shows_queue {
                health.windows.record_overdue(now_ms, dealer);
            }
        }
        reports.overdue.add_report(member, report.dealers);
        if report.is_awarded {
            reports.unfunded_awards.add_report(member, report.dealers);
        }
        let mut actions = Vec::from_iter(is_any_confirmed.then_some(Action::ReviewWaits));
        if is_assigned {
            reports.first_report_ms.get_or_insert(now_ms);
            reports.latest_reports.retain(|(sender, ..)| *sender != member);
            reports.latest_reports.push((member, report, now_ms));
            actions.extend(self.review_wait(conditions, health));
        }
        actions
    }

    /// Charges the wait for each overdue dealer of the current attempt, and waives or probes those that are due.
    pub fn review_wait(&mut self, conditions: &Conditions, health: &mut DealerHealth) -> Vec<Action> {
        let (Phase::Auctioning { review_ms, .. }, Some(attempt)) =
            (&mut self.phase, self.attempts.last_mut())
        else {
            return Vec::new();
        };
        let (now_ms, venues, early_probe_ms) =
            (conditions.now_ms, attempt.list_open_venues(), attempt.find_early_probe_ms());
        let Attempt {
            digest,
            ref order,
            ref mut reports,
            plan,
            sent_ms,
            timeout_ms,
            local_expiry_ms,
            matched,
            ..
        } = *attempt;
        let (awaited_dealers, awarded_dealers) = reports.find_awaited_dealers(now_ms);
        let can_probe = !reports.is_probed && matched.is_none() && !conditions.is_halted;
        let is_early_probe_due =
            can_probe && !conditions.is_overloaded && early_probe_ms.is_some_and(|due_ms| due_ms <= now_ms);
        // The first poll, which carries no order, shows whether the dealer is silent.
        let is_probe_due = can_probe
            && (awarded_dealers != 0
                || reports
                    .first_report_ms
                    .is_some_and(|time_ms| time_ms + WAIT_REVIEW_INTERVAL_MS <= now_ms));
        // A probe sends each request and award seven times, so a congested dealer gets only the periodic ones.
        let may_probe_freely = !order.terms.dealers.iter().any(|dealer| health.windows.is_congested(dealer));
        let (earlier_waiver, mut is_probed) =
            (reports.waived_dealers, is_early_probe_due && plan.needs_early_probe && may_probe_freely);
        let mut next_review_ms = now_ms + WAIT_REVIEW_INTERVAL_MS;
        for dealer in order.terms.list_dealers(!earlier_waiver) {
            let mask = order.terms.get_dealer_mask(dealer);
            let silence = health.find_silence(now_ms, dealer, &venues);
            // Reports from before the attempt would confirm whatever one lying member says of it.
            let (is_late, is_silent) =
                (health.is_reported_since(sent_ms, dealer, &venues), silence.is_some());
            // A slow link can delay the coordinator's own quote timeout until a short attempt has no time left.
            if awaited_dealers & mask == 0 && !(is_silent && plan.is_last && now_ms >= timeout_ms) {
                is_probed |= is_early_probe_due && !is_silent && health.start_probe(now_ms, *dealer);
                continue;
            }
            if is_late || reports.overdue.find_dealers(DECISION_QUORUM) & mask != 0 {
                reports.confirmed_dealers |= mask;
            }
            let (is_awarded, has_backlog) = (awarded_dealers & mask != 0, health.windows.has_backlog(dealer));
            let wait = Wait {
                quote_timeout_ms: conditions.quote_timeout_ms,
                timeout_ms,
                expiry_ms: local_expiry_ms,
                silence,
                is_confirmed: reports.confirmed_dealers & mask != 0,
                is_award_unconfirmed: awarded_dealers
                    & mask
                    & !reports.unfunded_awards.find_dealers(DECISION_QUORUM)
                    != 0,
                do_responses_expire: self.history.do_responses_expire(
                    is_awarded,
                    health.is_suspected(dealer),
                    plan.is_last,
                ),
                is_last_attempt: plan.is_last,
                is_overloaded: has_backlog
                    || if is_awarded { conditions.is_overloaded } else { conditions.was_overload_confirmed },
                is_awarded,
                // A correct member has seen the award, whose notes may be waiting for the ledger.
                is_halted: conditions.is_halted
                    || (conditions.is_ledger_delayed
                        && reports.unfunded_awards.find_dealers(DECISION_WEAK_QUORUM) & mask != 0),
            };
            if matched.is_none() {
                health.charge_wait(now_ms, *dealer, &wait);
            }
            // Only a lying member reports a dealer within its quote timeout.
            match health.select_waiver_time_ms(now_ms, dealer, &wait).map(|time_ms| time_ms.max(timeout_ms)) {
                Some(waiver_ms) if waiver_ms <= now_ms => {
                    reports.waived_dealers |= mask;
                    let has_had_repeat = self.history.incomplete_count + self.history.expired_count > 0;
                    if is_awarded && has_had_repeat && !is_silent {
                        health.set_suspected(*dealer, true);
                        if !wait.is_award_unconfirmed {
                            let number = order.get_authorization().attempt;
                            self.history.record_failed_match(*dealer, number, FailedMatch::WaivedAward);
                        }
                    }
                }
                waiver_ms => {
                    next_review_ms = next_review_ms.min(waiver_ms.unwrap_or(u64::MAX));
                    let needs_own_probe =
                        wait.is_award_unconfirmed && !conditions.is_overloaded && may_probe_freely;
                    is_probed |= (is_probe_due || is_early_probe_due)
                        && (needs_own_probe || health.start_probe(now_ms, *dealer));
                }
            }
        }
        let mut actions = Vec::new();
        if reports.waived_dealers != earlier_waiver {
            actions.push(Action::Waive(digest, venues.clone(), reports.waived_dealers));
        }
        reports.is_probed |= is_probed;
        let is_waiting = awaited_dealers & !reports.waived_dealers != 0;
        for venue in venues {
            if is_probed {
                actions.push(Action::Probe { digest, venue, is_overdue: is_waiting });
            } else if awaited_dealers != 0 && matched.is_none() {
                actions.push(Action::PollSilentDealers(venue));
            }
        }
        *review_ms = match early_probe_ms.filter(|_| matched.is_none()) {
            _ if is_waiting => Some(next_review_ms),
            probe_ms => probe_ms.map(|probe_ms| probe_ms.max(next_review_ms)),
        };
        actions
    }
}
