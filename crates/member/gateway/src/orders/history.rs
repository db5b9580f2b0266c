//! What an order's earlier attempts have shown. A restart loses it, which only costs attempts.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_market::timing::{ATTEMPT_MARGIN_MS, compute_time_budget_ms};

use super::dealer_health::DealerHealth;

/// How many matches of one order a dealer may fail. A rival, a leader or a lost log can make a correct dealer fail each.
const MAX_FAILED_MATCHES: usize = 6;
/// The same for a suspect, or near the order's deadline. After two, a takeover costs no price.
pub(super) const MIN_FAILED_MATCHES: usize = 2;
/// How many attempts may end without a dealer's response before the next one waives it.
const MAX_INCOMPLETE_ATTEMPTS: u16 = 6;
/// The same once the order lacks the time for [`MIN_FAILED_MATCHES`] further attempts and a trade.
const MIN_INCOMPLETE_ATTEMPTS: u16 = 2;
/// After this many attempts whose responses have expired, the order waits for no overdue dealer.
const MAX_EXPIRED_ATTEMPTS: u16 = 2;
/// The same for a dealer that holds the award. A false award can hold its notes for longer than `AWARD_TIMEOUT_MS`.
const MAX_EXPIRED_AWARDED_ATTEMPTS: u16 = 2 * MAX_EXPIRED_ATTEMPTS;

/// The state of the gateway and of the order's lifetime, on which a transition depends.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub now_ms: u64,
    /// An estimate.
    pub ledger_time_ms: u64,
    pub quote_timeout_ms: u64,
    /// What is left of the order's lifetime.
    pub remaining_ms: u64,
    /// Whether the ledger, the venues or this gateway are overloaded, so that a correct dealer may be late.
    pub is_overloaded: bool,
    /// Whether they have been recently, so that a correct dealer may still have a backlog of requests. It is false if a
    /// leader has delayed only its rounds and no poll.
    pub was_overload_confirmed: bool,
    pub is_halted: bool,
    /// When the latest halt ended, or 0.
    pub halt_end_ms: u64,
    /// See `BlockRate::is_ledger_delayed`.
    pub is_ledger_delayed: bool,
}

impl Conditions {
    /// Returns whether the order lacks the time for `failed_count` failed attempts and a trade.
    fn is_deadline_near(&self, failed_count: usize) -> bool {
        self.remaining_ms < compute_time_budget_ms(self.quote_timeout_ms, failed_count as u64)
    }
}

/// Why a dealer's best quote has not traded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailedMatch {
    Equivocation,
    InputSpent,
    /// The funded quote has expired on its way to the ledger, which a late rival or a leader can cause.
    QuoteExpired,
    /// The order has waived its award. A repeat that waited for it again could let the other quotes expire again.
    WaivedAward,
}

#[derive(Default)]
pub(super) struct History {
    /// By dealer and attempt number.
    failed_matches: BTreeMap<(PublicKey, u16), FailedMatch>,
    /// The length of `failed_matches` when the order readmitted the dealers that it had left out. It does so once.
    readmission_count: Option<usize>,
    /// The attempts that have waited for a dealer until their end.
    pub incomplete_count: u16,
    /// The attempts in which a response or the winning quote has expired.
    pub expired_count: u16,
    /// Whether a match has failed while blocks were late, or in an attempt that a halt has interrupted.
    pub has_failed_match_in_ledger_delay: bool,
    pub invalid_count: u16,
    pub busy_count: u16,
    /// Whether no venue of a two-path attempt could rank all quotes, so that later attempts name only one.
    pub is_single_path: bool,
    /// Whether the previous attempt has ended before five members could report its dealer.
    pub needs_early_probe: bool,
    /// Whether an event of the order's failure waits for a sync. It shows the status at that time.
    pub is_failure_report_queued: bool,
}

impl History {
    /// Returns whether an attempt that starts now waives an overdue dealer instead of being repeated.
    pub fn is_last_attempt(&self, conditions: &Conditions, health: &DealerHealth) -> bool {
        conditions.is_deadline_near(0)
            || self.incomplete_count >= MAX_INCOMPLETE_ATTEMPTS
            || (self.incomplete_count >= MIN_INCOMPLETE_ATTEMPTS
                && conditions.is_deadline_near(MIN_FAILED_MATCHES)
                && !health.are_several_late(conditions.now_ms))
    }

    /// Returns whether so many attempts have expired that the order waits for an overdue dealer no longer.
    pub fn do_responses_expire(&self, is_awarded: bool, is_suspected: bool, is_last_attempt: bool) -> bool {
        let max_count = match is_awarded {
            true if is_suspected => 1,
            true if !is_last_attempt => MAX_EXPIRED_AWARDED_ATTEMPTS,
            _ => MAX_EXPIRED_ATTEMPTS,
        };
        self.expired_count >= max_count
    }

    /// Returns whether it is the first failed match of `dealer` in that attempt.
    pub fn record_failed_match(
        &mut self,
        dealer: PublicKey,
        attempt_number: u16,
        cause: FailedMatch,
    ) -> bool {
        let is_first = !self.failed_matches.contains_key(&(dealer, attempt_number));
        self.failed_matches.entry((dealer, attempt_number)).or_insert(cause);
        is_first
    }

    /// Returns whether the order goes on without `dealer`. That makes it a suspect, unless its quotes have only expired.
    fn leave_out_dealer(
        &self,
        dealer: PublicKey,
        conditions: &Conditions,
        health: &mut DealerHealth,
    ) -> bool {
        let causes = self.failed_matches.range((dealer, 0)..=(dealer, u16::MAX)).map(|(_, cause)| *cause);
        if causes.clone().any(|cause| cause == FailedMatch::WaivedAward) {
            return true;
        }
        let failure_count = causes.clone().count();
        let is_suspicious =
            causes.filter(|cause| *cause != FailedMatch::QuoteExpired).count() >= MIN_FAILED_MATCHES;
        // A ledger's delay uses up the order's time, and would have delayed a rival's trade too.
        let is_deadline_near = if self.has_failed_match_in_ledger_delay {
            conditions.remaining_ms < conditions.quote_timeout_ms + ATTEMPT_MARGIN_MS
        } else {
            conditions.is_deadline_near(0)
        };
        let is_limit_reduced = !conditions.was_overload_confirmed
            && (is_deadline_near || (is_suspicious && health.is_suspected(&dealer)));
        let is_left_out =
            failure_count >= if is_limit_reduced { MIN_FAILED_MATCHES } else { MAX_FAILED_MATCHES };
        if is_left_out && is_suspicious {
            health.set_suspected(dealer, true);
        }
        is_left_out
    }

    /// Readmits the dealers that `asked_dealers` lacks for their failed matches. Returns whether there is any, and the
    /// order has not done so before.
    pub fn readmit_dealers(&mut self, asked_dealers: &[PublicKey]) -> bool {
        let is_readmitted = self.readmission_count.is_none()
            && self.failed_matches.keys().any(|(dealer, _)| !asked_dealers.contains(dealer));
        if is_readmitted {
            self.readmission_count = Some(self.failed_matches.len());
        }
        is_readmitted
    }

    /// Returns those of `dealers` that the next attempt asks. An order's first attempt asks all.
    ///
    /// The list is empty once a match has failed after the readmission.
    pub fn select_dealers(
        &mut self,
        dealers: Vec<PublicKey>,
        conditions: &Conditions,
        health: &mut DealerHealth,
    ) -> Vec<PublicKey> {
        if self.readmission_count.is_none() {
            let remaining_dealers = Vec::from_iter(
                dealers.iter().copied().filter(|dealer| !self.leave_out_dealer(*dealer, conditions, health)),
            );
            if !remaining_dealers.is_empty() {
                return remaining_dealers;
            }
            self.readmit_dealers(&[]);
        }
        if self.readmission_count == Some(self.failed_matches.len()) { dealers } else { Vec::new() }
    }
}
