//! Decides how long a client waits for an overdue dealer before it waives that dealer. See `journal/waivers.md`.
//!
//! A slow gateway and a dishonest one send the same messages, so no rule gives the best quote in every run. This one
//! waits while the order has the time, and bounds the total wait that one dealer can cause. It acts only on the reports of
//! five members of one of the attempt's own venues, which include three correct ones.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_market::{
    messages::SilentDealer,
    timing::{
        FREE_WAIT_MS, HEARTBEAT_INTERVAL_MS, MAX_OUTAGE_MS, MAX_WAIT_MS, MIN_SETTLEMENT_MS,
        PROBE_INTERVAL_MS, REPORT_LIFETIME_MS, SETTLEMENT_RESERVE_MS, SILENCE_LIFETIME_MS, WAIT_BUDGET_MS,
        WAIT_BUDGET_REFILL_MS, WAIT_REVIEW_INTERVAL_MS, WAIVER_MARGIN_MS,
    },
};
use vireo_protocol::{
    VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM},
};

use super::dealer_windows::DealerWindows;
use crate::venues::DecisionNode;

/// What an attempt knows of its wait for one dealer. All times are local.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub quote_timeout_ms: u64,
    /// The end of the attempt's quote timeout.
    pub timeout_ms: u64,
    pub expiry_ms: u64,
    /// See [`DealerHealth::find_silence`].
    pub silence: Option<SilentDealer>,
    /// Whether five members have reported the dealer, for this attempt or during it.
    pub is_confirmed: bool,
    /// Whether the dealer has the best quote and holds the award, for which its notes may wait on a slow ledger.
    pub is_awarded: bool,
    /// Whether the dealer holds the award, and under five members have reported that. It may then never have got the award.
    pub is_award_unconfirmed: bool,
    /// Whether earlier attempts have shown that a wait makes the other responses expire.
    pub do_responses_expire: bool,
    /// Whether the order has too little time, or too many incomplete attempts, for another.
    pub is_last_attempt: bool,
    pub is_overloaded: bool,
    pub is_halted: bool,
}

#[derive(Default)]
struct DealerRecord {
    /// When each member has last reported the dealer as overdue.
    overdue_reports: BTreeMap<DecisionNode, u64>,
    /// When each member has last listed the dealer as silent, and what it has stated.
    silence_reports: BTreeMap<DecisionNode, (u64, SilentDealer)>,
    /// Whether an order has repeated its auction for the dealer in vain, and the dealer has not traded since. A correct
    /// dealer can be suspected, so this removes only repeats. See `journal/suspicion.md`.
    is_suspected: bool,
    /// The used part of [`WAIT_BUDGET_MS`] at `charged_until_ms`.
    charged_ms: u64,
    charged_until_ms: u64,
    next_probe_ms: u64,
}

#[derive(Default)]
pub(super) struct DealerHealth {
    /// Its keys are dealers of the market, whose size bounds them.
    records: BTreeMap<PublicKey, DealerRecord>,
    pub windows: DealerWindows,
}

/// Returns the values of the first venue that `is_counted` and has [`DECISION_QUORUM`] of `reports`, which are in ascending order.
fn find_quorum<T: Copy>(
    reports: impl Iterator<Item = (DecisionNode, T)>,
    is_counted: impl Fn(VenueId) -> bool,
) -> Option<Vec<T>> {
    let reports: Vec<_> = reports.filter(|(member, _)| is_counted(member.venue)).collect();
    let mut venues = reports.chunk_by(|(first, _), (second, _)| first.venue == second.venue);
    Some(venues.find(|reports| reports.len() >= DECISION_QUORUM)?.iter().map(|(_, value)| *value).collect())
}

/// Returns whether a second auction can wait for the dealer within [`MAX_OUTAGE_MS`].
///
/// A missing program gets none, which would discard its rivals' quotes each time a gateway restarts without it.
fn allows_repeat(silence: SilentDealer, quote_timeout_ms: u64) -> bool {
    !silence.is_gateway_running && MAX_WAIT_MS + WAIVER_MARGIN_MS + quote_timeout_ms <= MAX_OUTAGE_MS
}

/// A silence counts from the last heartbeat, after which the gateway may have run for another interval.
fn is_outage_long(silence: SilentDealer, quote_timeout_ms: u64) -> bool {
    let max_outage_ms = if allows_repeat(silence, quote_timeout_ms) { MAX_OUTAGE_MS } else { MAX_WAIT_MS };
    silence.duration_ms >= quote_timeout_ms + max_outage_ms + HEARTBEAT_INTERVAL_MS
}

impl DealerRecord {
    fn is_late(&self, now_ms: u64, is_counted: impl Fn(VenueId) -> bool) -> bool {
        self.is_reported_since((now_ms + 1).saturating_sub(REPORT_LIFETIME_MS), is_counted)
    }

    fn is_reported_since(&self, start_ms: u64, is_counted: impl Fn(VenueId) -> bool) -> bool {
        let reports = self.overdue_reports.iter().filter(|(_, time_ms)| start_ms <= **time_ms);
        find_quorum(reports.map(|(member, _)| (*member, ())), is_counted).is_some()
    }

    fn find_silence(&self, now_ms: u64, is_counted: impl Fn(VenueId) -> bool) -> Option<SilentDealer> {
        let reports =
            self.silence_reports.iter().filter(|(_, (time_ms, _))| now_ms < time_ms + SILENCE_LIFETIME_MS);
        let mut silences =
            find_quorum(reports.map(|(member, (_, silence))| (*member, *silence)), is_counted)?;
        silences.sort_unstable_by_key(|silence| silence.duration_ms);
        let is_gateway_running =
            silences.iter().filter(|silence| silence.is_gateway_running).count() >= DECISION_WEAK_QUORUM;
        Some(SilentDealer { is_gateway_running, ..silences[DECISION_WEAK_QUORUM - 1] })
    }

    fn compute_charged_ms(&self, now_ms: u64) -> u64 {
        let refill_ms = now_ms.saturating_sub(self.charged_until_ms) * WAIT_BUDGET_MS / WAIT_BUDGET_REFILL_MS;
        self.charged_ms.saturating_sub(refill_ms)
    }
}

impl DealerHealth {
    /// Returns whether this report confirms the dealer as late.
    pub fn record_overdue(&mut self, now_ms: u64, sender: DecisionNode, dealer: PublicKey) -> bool {
        let record = self.records.entry(dealer).or_default();
        let was_late = record.is_late(now_ms, |venue| venue == sender.venue);
        record.overdue_reports.insert(sender, now_ms);
        !was_late && record.is_late(now_ms, |venue| venue == sender.venue)
    }

    /// Records that `dealer` has responded in time.
    pub fn withdraw_reports(&mut self, dealer: &PublicKey) {
        if let Some(record) = self.records.get_mut(dealer) {
            record.overdue_reports.clear();
        }
    }

    pub fn set_suspected(&mut self, dealer: PublicKey, is_suspected: bool) {
        let record = self.records.entry(dealer).or_default();
        if is_suspected && !record.is_suspected {
            tracing::warn!(%dealer, "repeating fewer auctions for a dealer whose best quotes do not trade");
        }
        record.is_suspected = is_suspected;
    }

    pub fn is_suspected(&self, dealer: &PublicKey) -> bool {
        self.records.get(dealer).is_some_and(|record| record.is_suspected)
    }

    /// Replaces the list of `sender`. Returns whether it confirms a dealer as silent.
    pub fn record_silences(&mut self, now_ms: u64, sender: DecisionNode, silences: &[SilentDealer]) -> bool {
        let mut is_any_confirmed = false;
        for (dealer, record) in &mut self.records {
            if silences.iter().all(|silence| silence.dealer != *dealer) {
                record.silence_reports.remove(&sender);
            }
        }
        for silence in silences {
            let record = self.records.entry(silence.dealer).or_default();
            let was_silent = record.find_silence(now_ms, |venue| venue == sender.venue).is_some();
            record.silence_reports.insert(sender, (now_ms, *silence));
            is_any_confirmed |=
                !was_silent && record.find_silence(now_ms, |venue| venue == sender.venue).is_some();
        }
        is_any_confirmed
    }

    /// Returns whether one of `venues` has confirmed `dealer` as overdue, in any auction, by reports from `start_ms` on.
    pub fn is_reported_since(&self, start_ms: u64, dealer: &PublicKey, venues: &[VenueId]) -> bool {
        (self.records.get(dealer))
            .is_some_and(|record| record.is_reported_since(start_ms, |venue| venues.contains(&venue)))
    }

    /// Returns whether no other dealer is late. An overload delays all dealers, so it does not explain that.
    pub fn is_only_late_dealer(&self, now_ms: u64, dealer: &PublicKey) -> bool {
        self.records.iter().all(|(other, record)| other == dealer || !record.is_late(now_ms, |_| true))
    }

    /// Returns whether several running dealers are late. Other gateways' orders may then be saturating them, which only
    /// time can show, so no order gives up on one before its own deadline requires it.
    pub fn are_several_late(&self, now_ms: u64) -> bool {
        let is_late = |record: &&DealerRecord| {
            record.is_late(now_ms, |_| true) && record.find_silence(now_ms, |_| true).is_none()
        };
        self.records.values().filter(is_late).nth(1).is_some()
    }

    /// Returns what correct members state of a dealer that one of `venues` has confirmed as silent.
    pub fn find_silence(&self, now_ms: u64, dealer: &PublicKey, venues: &[VenueId]) -> Option<SilentDealer> {
        self.records.get(dealer)?.find_silence(now_ms, |venue| venues.contains(&venue))
    }

    /// Returns how many orders may leave the queue of a late `dealer`. None waits for a dealer that is waived anyway.
    ///
    /// A spent budget is refilled while waivers end the waits, so a dealer needs half of it.
    pub fn count_credits(&self, now_ms: u64, quote_timeout_ms: u64, dealer: &PublicKey) -> usize {
        let is_waived = self.records.get(dealer).is_some_and(|record| {
            record
                .find_silence(now_ms, |_| true)
                .is_some_and(|silence| is_outage_long(silence, quote_timeout_ms))
                || record.compute_charged_ms(now_ms) > WAIT_BUDGET_MS / 2
        });
        if is_waived { usize::MAX } else { self.windows.count_credits(dealer) }
    }

    /// Returns whether all members should now ask `dealer`, and if so counts that probe.
    pub fn start_probe(&mut self, now_ms: u64, dealer: PublicKey) -> bool {
        let record = self.records.entry(dealer).or_default();
        let is_due = now_ms >= record.next_probe_ms;
        if is_due {
            record.next_probe_ms = now_ms + PROBE_INTERVAL_MS;
        }
        is_due
    }

    /// Charges the dealer's budget for `wait` up to now. Waits that overlap count once.
    pub fn charge_wait(&mut self, now_ms: u64, dealer: PublicKey, wait: &Wait) {
        let record = self.records.entry(dealer).or_default();
        let start_ms = (wait.timeout_ms + FREE_WAIT_MS)
            .max(now_ms.saturating_sub(WAIT_REVIEW_INTERVAL_MS))
            .max(record.charged_until_ms);
        if wait.is_confirmed && !wait.is_halted && now_ms > start_ms {
            record.charged_ms = WAIT_BUDGET_MS.min(record.compute_charged_ms(now_ms) + now_ms - start_ms);
            record.charged_until_ms = now_ms;
        }
    }

    /// Returns when to waive `dealer`, or `None` to let the attempt end as incomplete. The first rule that fits applies.
    pub fn select_waiver_time_ms(&self, now_ms: u64, dealer: &PublicKey, wait: &Wait) -> Option<u64> {
        let record = self.records.get(dealer)?;
        let is_budget_spent = record.compute_charged_ms(now_ms) + WAIT_REVIEW_INTERVAL_MS > WAIT_BUDGET_MS;
        if let Some(silence) = wait.silence {
            let last_waiver_ms = wait.expiry_ms.saturating_sub(SETTLEMENT_RESERVE_MS);
            match is_outage_long(silence, wait.quote_timeout_ms) {
                true => Some(0),
                false => (wait.is_last_attempt || !allows_repeat(silence, wait.quote_timeout_ms))
                    .then_some(last_waiver_ms),
            }
        } else if !wait.is_confirmed || wait.is_halted {
            None
        } else if wait.is_overloaded {
            (is_budget_spent && self.is_only_late_dealer(now_ms, dealer))
                .then_some(wait.timeout_ms + FREE_WAIT_MS)
        } else {
            let is_suspects_award = record.is_suspected
                && wait.is_awarded
                && !wait.is_award_unconfirmed
                && !self.are_several_late(now_ms);
            [
                wait.do_responses_expire.then_some(0),
                (is_budget_spent && !wait.is_award_unconfirmed).then_some(wait.timeout_ms + FREE_WAIT_MS),
                (wait.is_last_attempt || is_suspects_award).then(|| match wait.is_awarded {
                    true => (wait.timeout_ms + MAX_WAIT_MS)
                        .min(wait.expiry_ms.saturating_sub(MIN_SETTLEMENT_MS + WAIVER_MARGIN_MS)),
                    false => wait.expiry_ms.saturating_sub(SETTLEMENT_RESERVE_MS),
                }),
            ]
            .into_iter()
            .flatten()
            .min()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEALER: PublicKey = PublicKey([1; 32]);
    const RIVAL: PublicKey = PublicKey([2; 32]);
    const WAIT: Wait = Wait {
        quote_timeout_ms: 1_000,
        timeout_ms: 1_000,
        expiry_ms: 7_000,
        silence: None,
        is_confirmed: true,
        is_awarded: false,
        is_award_unconfirmed: false,
        do_responses_expire: false,
        is_last_attempt: false,
        is_overloaded: false,
        is_halted: false,
    };

    fn list_members(count: usize) -> impl Iterator<Item = DecisionNode> {
        (0..count).map(|index| DecisionNode { venue: 0, index })
    }

    fn confirm_late(health: &mut DealerHealth, now_ms: u64, dealer: PublicKey) {
        list_members(5).for_each(|member| _ = health.record_overdue(now_ms, member, dealer));
    }

    /// Charges `wait_count` overlapping waits without a gap, and returns when the budget is spent.
    fn find_budget_end_ms(health: &mut DealerHealth, wait: &Wait, wait_count: u64) -> Option<u64> {
        (0..200_000).step_by((WAIT_REVIEW_INTERVAL_MS / wait_count) as usize).find(|&now_ms| {
            health.charge_wait(now_ms, DEALER, wait);
            health.select_waiver_time_ms(now_ms, &DEALER, &WAIT).is_some()
        })
    }

    #[test]
    fn confirm_a_late_dealer_only_with_five_current_reports_of_one_venue() {
        let mut health = DealerHealth::default();
        health.record_overdue(0, DecisionNode { venue: 1, index: 4 }, DEALER);

        let confirmations =
            Vec::from_iter(list_members(6).map(|member| health.record_overdue(0, member, DEALER)));

        assert_eq!(confirmations, [false, false, false, false, true, false]);
        assert!(
            !health.is_only_late_dealer(REPORT_LIFETIME_MS - 1, &RIVAL)
                && health.is_only_late_dealer(REPORT_LIFETIME_MS, &RIVAL)
        );
        assert!(health.is_reported_since(0, &DEALER, &[0]) && !health.is_reported_since(1, &DEALER, &[0]));
        assert!(!health.is_reported_since(0, &DEALER, &[1]));
        health.withdraw_reports(&DEALER);
        assert!(!health.is_reported_since(0, &DEALER, &[0]));
    }

    #[test]
    fn take_the_duration_of_a_silence_from_a_correct_member_and_only_from_its_latest_list() {
        let mut health = DealerHealth::default();
        for (member, duration_ms) in list_members(5).zip([0, 0, 8_000, 8_100, u64::MAX]) {
            assert_eq!(health.find_silence(0, &DEALER, &[0]), None);
            health.record_silences(
                0,
                member,
                &[SilentDealer { dealer: DEALER, duration_ms, is_gateway_running: false }],
            );
        }

        assert_eq!(health.find_silence(0, &DEALER, &[0]).unwrap().duration_ms, 8_000);
        assert_eq!(health.find_silence(0, &DEALER, &[1]), None);
        let wait = Wait { silence: health.find_silence(0, &DEALER, &[0]), is_halted: true, ..WAIT };
        assert_eq!(health.select_waiver_time_ms(0, &DEALER, &wait), Some(0));
        assert_eq!(health.find_silence(SILENCE_LIFETIME_MS, &DEALER, &[0]), None);
        health.record_silences(0, DecisionNode { venue: 0, index: 0 }, &[]);
        assert_eq!(health.find_silence(0, &DEALER, &[0]), None);
    }

    #[test]
    fn waive_a_dealer_with_budget_only_in_a_last_attempt_or_if_responses_expire() {
        let mut health = DealerHealth::default();
        confirm_late(&mut health, 0, DEALER);
        let last_wait = Wait { is_last_attempt: true, ..WAIT };
        let expiring_wait = Wait { do_responses_expire: true, ..last_wait };

        for (wait, expected_ms) in [
            (WAIT, None),
            (last_wait, Some(4_000)),
            (Wait { expiry_ms: 4_000, ..last_wait }, Some(1_000)),
            (Wait { expiry_ms: 4_000, is_awarded: true, ..last_wait }, Some(2_500)),
            (expiring_wait, Some(0)),
            (Wait { is_confirmed: false, ..expiring_wait }, None),
            (Wait { is_halted: true, ..expiring_wait }, None),
            (Wait { is_overloaded: true, ..expiring_wait }, None),
        ] {
            assert_eq!(health.select_waiver_time_ms(0, &DEALER, &wait), expected_ms);
        }
    }

    #[test]
    fn charge_overlapping_waits_once_and_none_that_is_unconfirmed_or_in_a_halt() {
        // The budget lasts 60 s / (1 - 60 / 300) after the free wait.
        for wait_count in [1, 5] {
            let end_ms = find_budget_end_ms(&mut DealerHealth::default(), &WAIT, wait_count).unwrap();
            assert!((76_000..=77_000).contains(&end_ms), "end_ms {end_ms}");
        }
        for wait in [Wait { is_confirmed: false, ..WAIT }, Wait { is_halted: true, ..WAIT }] {
            assert_eq!(find_budget_end_ms(&mut DealerHealth::default(), &wait, 1), None);
        }
    }

    #[test]
    fn waive_a_dealer_without_budget_under_overload_only_if_no_other_is_late() {
        let (mut health, wait) = (DealerHealth::default(), Wait { is_overloaded: true, ..WAIT });
        let now_ms = find_budget_end_ms(&mut health, &wait, 1).unwrap();
        assert_eq!(health.select_waiver_time_ms(now_ms, &DEALER, &wait), Some(2_000));

        confirm_late(&mut health, now_ms, RIVAL);

        assert_eq!(health.select_waiver_time_ms(now_ms, &DEALER, &wait), None);
        assert_eq!(health.select_waiver_time_ms(now_ms, &DEALER, &WAIT), Some(2_000));
    }
}
