//! What an order's earlier attempts have shown. A restart loses it, which only costs attempts.

use std::{collections::BTreeMap, ops::Range};

use vireo_crypto::PublicKey;
use vireo_market::timing::{ATTEMPT_MARGIN_MS, compute_time_budget_ms};

/// How many matches of one order a dealer may fail by its own action. After two, a takeover costs no price.
pub(super) const MAX_FAILED_MATCHES: usize = 2;
/// The same for causes that a rival, a leader or an overload can bring about, while the order has the time.
const MAX_EXCUSED_MATCHES: usize = 6;
/// How many attempts may end without a dealer's response before the next one waives it.
const MAX_INCOMPLETE_ATTEMPTS: u16 = 6;
/// The same once the order lacks the time for [`MAX_FAILED_MATCHES`] further attempts and a trade.
const MIN_INCOMPLETE_ATTEMPTS: u16 = 2;
/// After this many attempts whose responses have expired, the order waits for no overdue dealer.
const MAX_EXPIRED_ATTEMPTS: u16 = 2;
/// The same for a dealer that holds the award. A false award can hold its notes for longer than `AWARD_TIMEOUT_MS`, and the
/// further attempts suffice to leave out a dealer that ignores its awards.
const MAX_EXPIRED_AWARDED_ATTEMPTS: u16 = MAX_EXPIRED_ATTEMPTS + MAX_FAILED_MATCHES as u16;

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
    /// Whether they have been recently, so that a correct dealer may still have a backlog of requests. One that has
    /// responded in time has none, so this excuses no unfunded award.
    pub was_overloaded: bool,
    /// The same, unless a leader has delayed only its rounds and no poll. Only this excuses a missing response.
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
    IgnoredAward,
    Equivocation,
    InputSpent,
    /// The funded quote has expired on its way to the ledger, which a late rival or a leader can cause.
    QuoteExpired,
}

impl FailedMatch {
    /// Returns whether no correct dealer causes it under `conditions`, except through a fault of its own.
    pub fn is_attributable(self, conditions: &Conditions) -> bool {
        match self {
            Self::Equivocation => true,
            // The award's notes may wait for a block.
            Self::IgnoredAward => {
                !conditions.is_overloaded && !conditions.is_halted && !conditions.is_ledger_delayed
            }
            // A gateway that has lost its log reuses notes whose trades a delayed ledger has yet to execute.
            Self::InputSpent => {
                !conditions.was_overloaded && !conditions.is_halted && !conditions.is_ledger_delayed
            }
            Self::QuoteExpired => false,
        }
    }

    /// Returns whether late blocks, or a halt since the attempt's `sent_ms`, can have caused it.
    pub fn is_explained_by_ledger(self, conditions: &Conditions, sent_ms: u64) -> bool {
        let has_halted = conditions.is_halted || conditions.halt_end_ms > sent_ms;
        (self == Self::QuoteExpired && conditions.is_ledger_delayed)
            || (has_halted && !self.is_attributable(conditions))
    }
}

#[derive(Default)]
pub(super) struct History {
    /// By dealer and attempt number, whether each failed match is attributable to its dealer.
    failed_matches: BTreeMap<(PublicKey, u16), bool>,
    /// By dealer, the number and local expiry of the first netted attempt whose award it has ignored.
    first_netted_awards: BTreeMap<PublicKey, (u16, u64)>,
    /// The length of `failed_matches` when the order readmitted the dealers that it had left out. It does so once.
    readmission_count: Option<usize>,
    /// The attempts that have waited for a dealer until their end.
    pub incomplete_count: u16,
    /// The attempts in which a response or the winning quote has expired.
    pub expired_count: u16,
    /// Whether a match has failed for which `FailedMatch::is_explained_by_ledger` holds.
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
    pub fn is_last_attempt(&self, conditions: &Conditions) -> bool {
        conditions.is_deadline_near(0)
            || self.incomplete_count >= MAX_INCOMPLETE_ATTEMPTS
            || (self.incomplete_count >= MIN_INCOMPLETE_ATTEMPTS
                && conditions.is_deadline_near(MAX_FAILED_MATCHES))
    }

    /// Returns whether so many attempts have expired that the order waits for an overdue dealer no longer.
    pub fn do_responses_expire(&self, is_awarded: bool, is_last_attempt: bool) -> bool {
        let max_count =
            if is_awarded && !is_last_attempt { MAX_EXPIRED_AWARDED_ATTEMPTS } else { MAX_EXPIRED_ATTEMPTS };
        self.expired_count >= max_count
    }

    pub fn record_failed_match(&mut self, dealer: PublicKey, attempt_number: u16, is_attributable: bool) {
        *self.failed_matches.entry((dealer, attempt_number)).or_default() |= is_attributable;
    }

    /// Records that `dealer` has ignored the award of a netted attempt that is valid during `validity_ms`. Returns whether
    /// that attempt overlaps an earlier such one, so that one funding of another order may have held the credit for both.
    pub fn record_ignored_netted_award(
        &mut self,
        dealer: PublicKey,
        attempt_number: u16,
        validity_ms: Range<u64>,
    ) -> bool {
        let (first_number, first_expiry_ms) =
            *self.first_netted_awards.entry(dealer).or_insert((attempt_number, validity_ms.end));
        attempt_number != first_number && validity_ms.start < first_expiry_ms
    }

    /// Returns the number of the failed matches of `dealer`, and of those that are attributable to it.
    pub fn count_failed_matches(&self, dealer: &PublicKey) -> (usize, usize) {
        let failures = self.failed_matches.range((*dealer, 0)..=(*dealer, u16::MAX));
        (failures.clone().count(), failures.filter(|(_, is_attributable)| **is_attributable).count())
    }

    fn is_left_out(&self, dealer: &PublicKey, conditions: &Conditions) -> bool {
        let (failure_count, attributable_count) = self.count_failed_matches(dealer);
        // A ledger's delay uses up the order's time, and would have delayed a rival's trade too.
        let is_deadline_near = if self.has_failed_match_in_ledger_delay {
            conditions.remaining_ms < conditions.quote_timeout_ms + ATTEMPT_MARGIN_MS
        } else {
            conditions.is_deadline_near(0)
        };
        failure_count >= MAX_EXCUSED_MATCHES
            || attributable_count >= MAX_FAILED_MATCHES
            || (failure_count >= MAX_FAILED_MATCHES && !conditions.was_overloaded && is_deadline_near)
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

    /// Returns those of `dealers` that the next attempt asks. It asks an excluded one only if no other remains.
    ///
    /// The list is empty once a match has failed after the readmission.
    pub fn select_dealers(
        &mut self,
        dealers: Vec<PublicKey>,
        conditions: &Conditions,
        is_excluded: impl Fn(&PublicKey) -> bool,
    ) -> Vec<PublicKey> {
        if self.readmission_count.is_none() {
            let remaining_dealers = dealers.iter().filter(|dealer| !self.is_left_out(dealer, conditions));
            let (excluded, admitted): (Vec<_>, Vec<_>) =
                remaining_dealers.partition(|dealer| is_excluded(dealer));
            if let Some(selected) = [admitted, excluded].into_iter().find(|list| !list.is_empty()) {
                return selected;
            }
            self.readmit_dealers(&[]);
        }
        if self.readmission_count == Some(self.failed_matches.len()) { dealers } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attribute_no_ignored_award_while_the_ledger_is_delayed() {
        let conditions = |is_ledger_delayed| Conditions {
            now_ms: 0,
            ledger_time_ms: 0,
            quote_timeout_ms: 1_000,
            remaining_ms: 30_000,
            is_overloaded: false,
            was_overloaded: false,
            was_overload_confirmed: false,
            is_halted: false,
            halt_end_ms: 0,
            is_ledger_delayed,
        };

        assert!(FailedMatch::IgnoredAward.is_attributable(&conditions(false)));
        assert!(!FailedMatch::IgnoredAward.is_attributable(&conditions(true)));
    }
}
