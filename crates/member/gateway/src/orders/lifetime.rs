//! When an order ends, and when its failure is final. See `journal/order-deadlines.md`.
//!
//! A gateway cannot tell its latest disk from an older copy, so it continues a stored order only if that order's
//! stored lease has not ended. It renews the lease while the order is open, and reports a failure as final only after
//! the leases of all copies have ended, so no copy can trade a finally failed order.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_market::Market;
use vireo_protocol::{Header, Nullifier};

use super::{Orders, Phase};
use crate::{
    api::{Failure, NewOrder},
    context::{Context, ORDER_EXPIRY_MARGIN_MS, SyncAction},
    replicas::EXCLUSIVE_DURATION_MS,
    storage::{LogRecord, StoredOrder},
};

/// How long beyond the quote timeout the lease of an order with a `lifetime_ms` lasts. It is both the time in which
/// a gateway must restart to continue the order, and the delay before its failure is final.
const MAX_LEASE_MARGIN_MS: u64 = 14_000;
const _: () = assert!(EXCLUSIVE_DURATION_MS + ORDER_EXPIRY_MARGIN_MS <= MAX_LEASE_MARGIN_MS);
/// The same for an order with the default lifetime, which need not outlast an outage.
const DEFAULT_LEASE_MARGIN_MS: u64 = 9_000;
/// How far an earlier run's estimate of ledger time can be ahead of the header at which this run caught up.
pub(super) const RESTART_MARGIN_MS: u64 = 3_000;
/// The ledger time between two scans for leases to renew.
const RENEWAL_INTERVAL_MS: u64 = 1_000;
/// A younger lease is not renewed, so an order that trades within this time costs no further write.
const MIN_RENEWAL_AGE_MS: u64 = 2_000;
/// No attempt starts unless it can outlive the quote timeout by this much.
const MIN_ATTEMPT_MARGIN_MS: u64 = 1_000;
/// The deadline of an order that was accepted while no block arrived. The ledger was then either halted or running
/// out of the gateway's reach, and only a later block tells which.
const UNKNOWN_DEADLINE_MS: u64 = u64::MAX;
/// The number of recent intervals between blocks that show whether the committee is slow.
const BLOCK_INTERVAL_COUNT: usize = 4;
/// A header that would set the wall clock back by more than this is an old one.
const MAX_UNAUDITED_STEP_BACK_MS: u64 = 1_000;
/// After an old header and this many more, none is from before the halt in which a process may have started or reconnected.
const MAX_EARLIER_BLOCK_COUNT: u64 = 16;
/// Bounds a header's age at its arrival, as a multiple of the time by which ledger time falls behind in one block.
const MAX_DELAY_FACTOR: u64 = 8;

pub fn get_max_lease_duration_ms(market: &Market) -> u64 {
    market.quote_timeout_ms + MAX_LEASE_MARGIN_MS
}

impl NewOrder {
    /// Also the age since its `received_unix_ms` at which a new order expires without an attempt.
    pub fn get_lease_duration_ms(&self, market: &Market) -> u64 {
        market.quote_timeout_ms + self.lifetime_ms.map_or(DEFAULT_LEASE_MARGIN_MS, |_| MAX_LEASE_MARGIN_MS)
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lifetime {
    /// On ledger time, and fixed once it is not [`UNKNOWN_DEADLINE_MS`]. No attempt is valid after it.
    pub deadline_ms: u64,
    /// The same instant in Unix time, which also passes while the ledger is halted.
    pub wall_deadline_ms: u64,
    /// On ledger time. No signed attempt is valid after it, and a process that starts after it signs none.
    pub lease_end_ms: u64,
}

/// The bounds on the attempts that this process signs for an order.
#[derive(Clone, Copy, Default)]
pub(super) struct AttemptBounds {
    /// On ledger time.
    max_expiry_ms: u64,
    /// On the local clock.
    pub stop_ms: u64,
}

impl Lifetime {
    /// Starts the lifetime of a valid `order` that is accepted at the Unix time `wall_time_ms`.
    ///
    /// `is_held` means that a front end of this process has received the order, and has had no answer to it yet.
    pub(super) fn start(
        context: &Context,
        wall_time_ms: u64,
        order: &NewOrder,
        is_held: bool,
    ) -> (Self, AttemptBounds) {
        let lifetime_ms = order.get_lifetime_ms(&context.market);
        // A front end dates an order by the later of the ledger's clock and the host's.
        let unix_ms = wall_time_ms.max(context.get_unix_time_ms());
        let age_ms = order.received_unix_ms.map_or(0, |received_ms| unix_ms.saturating_sub(received_ms));
        // A front end's log is one more disk that may hold a finally failed order.
        let lease_age_ms = if is_held { 0 } else { age_ms };
        let lease_ms = (order.get_lease_duration_ms(&context.market).saturating_sub(lease_age_ms))
            .min(lifetime_ms.saturating_sub(age_ms));
        let remaining_ms = if lease_ms == 0 { 0 } else { lifetime_ms - age_ms };
        let ledger_time_ms = context.estimate_ledger_time_ms();
        // The estimate assumes a halt when no block arrives, but the gateway may only be disconnected.
        let max_ledger_time_ms = (context.ledger.get_header())
            .map_or(0, |header| header.ledger_time_ms + wall_time_ms.saturating_sub(header.wall_time_ms));
        let is_time_known = max_ledger_time_ms <= ledger_time_ms;
        let lifetime = Self {
            deadline_ms: if is_time_known { ledger_time_ms + remaining_ms } else { UNKNOWN_DEADLINE_MS },
            wall_deadline_ms: wall_time_ms + remaining_ms,
            lease_end_ms: ledger_time_ms + lease_ms,
        };
        (
            lifetime,
            AttemptBounds { max_expiry_ms: lifetime.deadline_ms, stop_ms: context.now_ms + remaining_ms },
        )
    }

    pub(super) fn get_deadline_ms(&self) -> Option<u64> {
        (self.deadline_ms != UNKNOWN_DEADLINE_MS).then_some(self.deadline_ms)
    }

    /// Marks an order that has failed while the ledger time was unknown. It needs no wall deadline any more.
    pub(super) fn mark_undated(&mut self) {
        self.wall_deadline_ms = u64::MAX;
    }

    pub(super) fn is_undated(&self) -> bool {
        self.wall_deadline_ms == u64::MAX
    }

    /// Returns the bounds of an order that an earlier process stored. `header` and `wall_time_ms` are current.
    ///
    /// The lease is renewable only if no earlier process can have seen its end, and so reported a final failure.
    pub(super) fn resume(&self, now_ms: u64, header: &Header, wall_time_ms: u64) -> AttemptBounds {
        let is_renewable = header.ledger_time_ms + RESTART_MARGIN_MS < self.lease_end_ms;
        let max_expiry_ms = if is_renewable { self.deadline_ms } else { self.lease_end_ms };
        let remaining_ms = (max_expiry_ms.saturating_sub(header.ledger_time_ms))
            .min(self.wall_deadline_ms.saturating_sub(wall_time_ms));
        AttemptBounds { max_expiry_ms, stop_ms: now_ms + remaining_ms }
    }
}

impl AttemptBounds {
    /// Returns the expiry of an attempt that starts now, or `None` if too little time remains for an auction.
    pub fn compute_expiry_ms(&self, context: &Context) -> Option<u64> {
        let ledger_time_ms = context.estimate_ledger_time_ms();
        let duration_ms = (context.get_attempt_lifetime_ms())
            .min(self.stop_ms.saturating_sub(context.now_ms))
            .min(self.max_expiry_ms.saturating_sub(ledger_time_ms));
        (duration_ms >= context.market.quote_timeout_ms + MIN_ATTEMPT_MARGIN_MS)
            .then_some(ledger_time_ms + duration_ms)
    }

    /// Returns the end of a lease that starts now, which is never before [`Self::compute_expiry_ms`].
    pub fn compute_lease_end_ms(&self, context: &Context, order: &NewOrder) -> u64 {
        let remaining_ms = self.stop_ms.saturating_sub(context.now_ms);
        let duration_ms = order.get_lease_duration_ms(&context.market).min(remaining_ms);
        self.max_expiry_ms.min(context.estimate_ledger_time_ms() + duration_ms)
    }
}

impl Orders {
    /// Renews the leases of the orders that have not failed, so that a waiting order survives a restart too. Also
    /// sets each unknown deadline, once a block from after the order's acceptance has arrived.
    pub(super) fn renew_leases(&mut self, context: &mut Context) {
        if std::mem::take(&mut context.replicas.failures.may_lack_failures) {
            tracing::warn!(
                "expiring the open orders, since another process may have reported their failures"
            );
            for nullifier in self.list_nullifiers(|order| order.stored.failure.is_none()) {
                self.fail_order(context, nullifier, Failure::Expired);
            }
        }
        let ledger_time_ms = context.estimate_ledger_time_ms();
        if ledger_time_ms < self.next_renewal_ms || !context.replicas.failures.is_exclusive(context.now_ms) {
            return;
        }
        self.next_renewal_ms = ledger_time_ms + RENEWAL_INTERVAL_MS;
        for (&nullifier, order) in self.orders.iter_mut().filter(|(_, order)| order.stored.failure.is_none())
        {
            let StoredOrder { order: terms, lifetime, .. } = &mut order.stored;
            if lifetime.get_deadline_ms().is_none()
                && order.is_synced
                && !matches!(order.phase, Phase::Restored)
                && let Some(header) = context.ledger.get_header()
                && header.wall_time_ms + terms.get_lifetime_ms(&context.market) >= lifetime.wall_deadline_ms
            {
                // Both times are the header's own, since it can be an old one that came with a backlog of records.
                let remaining_ms = lifetime.wall_deadline_ms.saturating_sub(header.wall_time_ms);
                let deadline_ms = lifetime.lease_end_ms.max(header.ledger_time_ms + remaining_ms);
                order.bounds.max_expiry_ms = order.bounds.max_expiry_ms.min(deadline_ms);
                (lifetime.deadline_ms, order.is_synced) = (deadline_ms, false);
                context.log.append_change(LogRecord::DeadlineSet { nullifier, deadline_ms });
                context.log.run_after_sync(SyncAction::ConfirmOrder(nullifier));
            }
            let lease_end_ms = order.bounds.compute_lease_end_ms(context, terms);
            let max_due_end_ms =
                ledger_time_ms + terms.get_lease_duration_ms(&context.market) - MIN_RENEWAL_AGE_MS;
            if lifetime.lease_end_ms < lease_end_ms.min(max_due_end_ms) {
                lifetime.lease_end_ms = lease_end_ms;
                context.log.append_change(LogRecord::LeaseRenewed { nullifier, lease_end_ms });
                context.log.request_sync();
            }
        }
    }

    pub fn set_host_clock(&mut self, host_clock: HostClock) {
        self.wall_clock.host_clock = Some(host_clock);
    }

    /// Returns the Unix time at which the latest header has arrived.
    pub fn get_header_arrival_time_ms(&self) -> u64 {
        self.wall_clock.estimate_time_ms(self.wall_clock.sample.1)
    }

    /// Applies a [`LogRecord::DeadlineSet`].
    pub fn restore_deadline(&mut self, nullifier: Nullifier, deadline_ms: u64) {
        self.orders.entry(nullifier).and_modify(|order| order.stored.lifetime.deadline_ms = deadline_ms);
    }

    /// Applies a [`LogRecord::LeaseRenewed`].
    pub fn restore_lease(&mut self, nullifier: &Nullifier, lease_end_ms: u64) {
        let Some(order) = self.orders.get_mut(nullifier) else { return };
        let lifetime = &mut order.stored.lifetime;
        if self.failed_orders.remove(&(lifetime.lease_end_ms, *nullifier)) {
            self.failed_orders.insert((lease_end_ms, *nullifier));
            lifetime.wall_deadline_ms = 0;
        }
        lifetime.lease_end_ms = lease_end_ms;
    }
}

/// Returns the host's Unix time in milliseconds, given the core's current `now_ms`.
type HostClock = fn(u64) -> u64;

/// A lower bound on Unix time, from the certified headers, or from the settlement nodes' clocks after a start in a halt.
///
/// An old header does not set it back at once, since the gateway may have reconnected in a halt.
#[derive(Default)]
pub(super) struct WallClock {
    /// The latest header, and the local time of its arrival.
    sample: (Header, u64),
    /// If the latest header was old at its arrival: the number of old headers directly before it, and the Unix time and the local
    /// time then. Such an arrival shows no time, since the block may be from before the end of a halt.
    halted_start: Option<(u64, u64, u64)>,
    /// By how much each recent interval between two blocks exceeded its step of ledger time.
    excess_intervals_ms: [u64; BLOCK_INTERVAL_COUNT],
    host_clock: Option<HostClock>,
}

impl WallClock {
    /// Returns whether `header` may only be the block of a record in a backlog, so that its arrival shows no time.
    pub fn is_outdated(&self, now_ms: u64, header: &Header, audited_height: u64) -> bool {
        audited_height <= self.sample.0.height
            && header.wall_time_ms + MAX_UNAUDITED_STEP_BACK_MS < self.estimate_time_ms(now_ms)
            && self.sample.0.height > 0
    }

    /// Takes `committee_time_ms` as the present if `header`, the first of this process, is older.
    pub fn record_start(&mut self, now_ms: u64, header: &Header, committee_time_ms: u64) {
        self.halted_start = (header.wall_time_ms + MAX_UNAUDITED_STEP_BACK_MS < committee_time_ms)
            .then_some((0, committee_time_ms, now_ms));
    }

    pub fn record_header(&mut self, now_ms: u64, header: &Header) {
        let previous = self.sample.0;
        if header.wall_time_ms != previous.wall_time_ms {
            let time_ms = self.estimate_time_ms(now_ms);
            let excess_ms = (header.wall_time_ms.saturating_sub(previous.wall_time_ms))
                .saturating_sub(header.ledger_time_ms.saturating_sub(previous.ledger_time_ms));
            self.excess_intervals_ms.rotate_right(1);
            self.excess_intervals_ms[0] = if previous.height == 0 {
                0
            } else {
                excess_ms / header.height.saturating_sub(previous.height).max(1)
            };
            // A timestamp falls only if the nodes' clocks have stepped back. After a gap, `check_step_back` detects that.
            let is_old = previous.height > 0
                && header.wall_time_ms > previous.wall_time_ms
                && header.wall_time_ms + MAX_UNAUDITED_STEP_BACK_MS + self.compute_max_delay_ms() < time_ms;
            let header_count = self.halted_start.map_or(0, |(header_count, ..)| header_count + 1);
            self.halted_start = (is_old && header_count <= MAX_EARLIER_BLOCK_COUNT).then_some((
                header_count,
                time_ms,
                now_ms,
            ));
            self.sample = (*header, now_ms);
        }
    }

    pub fn is_header_old(&self) -> bool {
        self.halted_start.is_some()
    }

    /// Takes an old header as recent after all if the settlement nodes' clocks, at `committee_time_ms`, have stepped back to it.
    pub fn check_step_back(&mut self, now_ms: u64, committee_time_ms: u64) {
        let (header, arrival_ms) = &self.sample;
        if committee_time_ms <= header.wall_time_ms + (now_ms - arrival_ms) + MAX_UNAUDITED_STEP_BACK_MS {
            self.halted_start = None;
        }
    }

    pub fn estimate_time_ms(&self, now_ms: u64) -> u64 {
        let (wall_time_ms, local_ms) = match self.halted_start {
            Some((_, start_ms, local_ms)) => (start_ms, local_ms),
            None => (self.sample.0.wall_time_ms, self.sample.1),
        };
        wall_time_ms + (now_ms - local_ms)
    }

    /// Returns how far [`Self::estimate_time_ms`] lags because a slow committee certifies each header long after its timestamp.
    ///
    /// The host's clock counts only as far as two recent intervals between blocks explain it, so a clock that is ahead has
    /// no effect on a committee at its normal rate, even after a halt.
    pub fn estimate_delay_ms(&self, now_ms: u64) -> u64 {
        let host_time_ms = self.host_clock.map_or(0, |get_unix_time_ms| get_unix_time_ms(now_ms));
        (host_time_ms.saturating_sub(self.estimate_time_ms(now_ms))).min(self.compute_max_delay_ms())
    }

    /// Returns the age at its arrival that a slow committee explains in a header.
    fn compute_max_delay_ms(&self) -> u64 {
        MAX_DELAY_FACTOR * self.compute_excess_interval_ms()
    }

    /// Returns the second longest of the recent excess intervals, which a single halt does not affect.
    pub fn compute_excess_interval_ms(&self) -> u64 {
        let mut intervals_ms = self.excess_intervals_ms;
        intervals_ms.sort_unstable();
        intervals_ms[BLOCK_INTERVAL_COUNT - 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_old_headers_only_after_a_step_back_or_a_series_of_them() {
        let mut clock = WallClock::default();
        let mut record_header = |now_ms, wall_time_ms| {
            let height = clock.sample.0.height + 100;
            let header = Header { height, wall_time_ms, ledger_time_ms: wall_time_ms, ..Header::default() };
            clock.record_header(now_ms, &header);
            clock.estimate_time_ms(now_ms)
        };
        assert_eq!(record_header(0, 1_000_000), 1_000_000);

        for index in 0..=MAX_EARLIER_BLOCK_COUNT {
            assert_eq!(record_header(60_000 + index, 1_010_000 + index), 1_060_000 + index);
        }
        assert_eq!(record_header(60_500, 1_010_500), 1_010_500);
        assert_eq!(record_header(90_000, 1_011_000), 1_040_000);
        assert_eq!(record_header(90_500, 1_000_000), 1_000_000);
    }

    #[test]
    fn take_no_old_header_as_the_present_although_a_slow_host_clock_matches_it() {
        let mut clock = WallClock { host_clock: Some(|now_ms| now_ms + 980_000), ..WallClock::default() };
        clock.record_header(0, &Header { height: 1, wall_time_ms: 1_000_000, ..Header::default() });

        clock.record_header(21_000, &Header { height: 2, wall_time_ms: 1_001_000, ..Header::default() });

        assert_eq!(clock.estimate_time_ms(21_000), 1_021_000);
    }

    #[test]
    fn follow_a_step_back_during_a_halt_once_the_nodes_have_stated_their_clocks() {
        let mut clock = WallClock::default();
        clock.record_header(0, &Header { height: 1, wall_time_ms: 1_000_000, ..Header::default() });
        clock.record_header(22_000, &Header { height: 2, wall_time_ms: 1_002_000, ..Header::default() });

        for (committee_time_ms, expected_time_ms) in [(1_022_100, 1_022_100), (1_002_300, 1_002_100)] {
            clock.check_step_back(22_100, committee_time_ms);

            assert_eq!(clock.estimate_time_ms(22_100), expected_time_ms);
        }
    }

    #[test]
    #[should_panic(expected = "the old header counts as the present")]
    fn take_no_old_header_as_the_present_after_a_forward_step_during_a_disconnection() {
        let mut clock = WallClock::default();
        clock.record_header(0, &Header { height: 1, wall_time_ms: 1_000_000, ..Header::default() });

        // All clocks step forward by 30 s, the ledger halts 1 s later, and its last header arrives after 20 s more.
        clock.record_header(21_000, &Header { height: 2, wall_time_ms: 1_031_000, ..Header::default() });
        clock.check_step_back(21_000, 1_051_000);

        assert_eq!(clock.estimate_time_ms(21_000), 1_051_000, "the old header counts as the present");
    }

    #[test]
    fn count_the_host_clock_only_as_far_as_slow_blocks_explain_it() {
        for (intervals_ms, expected_delay_ms) in [
            (&[500, 500, 500, 500][..], 0),
            (&[60_000], 0),
            (&[500, 500, 500, 60_000], 0),
            (&[1_100, 1_100, 1_100, 1_100], 800),
            (&[500, 500, 3_500, 3_500], 7_000),
            (&[3_500, 3_500, 500, 500, 500], 0),
        ] {
            let mut clock = WallClock { host_clock: Some(|now_ms| now_ms + 7_000), ..WallClock::default() };
            let mut header = Header { height: 1, wall_time_ms: 1_000_000, ..Header::default() };
            clock.record_header(header.wall_time_ms, &header);
            for &interval_ms in intervals_ms {
                header.height += 1;
                header.wall_time_ms += interval_ms;
                header.ledger_time_ms += u64::min(interval_ms, 1_000);
                clock.record_header(header.wall_time_ms, &header);
            }
            assert_eq!(clock.estimate_delay_ms(header.wall_time_ms), expected_delay_ms, "{intervals_ms:?}");
        }
    }
}
