//! Runs 40 gateways with Zipf demand against one queue of fixed capacity, on virtual time.

use super::*;

const GATEWAY_COUNT: usize = 40;
const VENUE_COUNT: VenueId = 12;
const STEP_MS: u64 = 10;
const AUCTION_MS: u64 = 100;
const BLOCK_INTERVAL_MS: u64 = 100;
const NULLIFIER: Nullifier = Nullifier([0; 32]);

#[derive(Default)]
struct Gateway {
    admission: Admission,
    order_count: usize,
    arrival_times_ms: VecDeque<u64>,
    due_order_count: f64,
    refusal_count: usize,
}

struct Attempt {
    gateway_index: usize,
    venue: VenueId,
    arrival_ms: u64,
    matched_ms: u64,
}

struct Model {
    now_ms: u64,
    height: u64,
    /// 0 halts the ledger.
    trades_per_second: u64,
    ledger_latency_ms: u64,
    auction_ms: u64,
    round_trip_ms: u64,
    gateways: [Gateway; GATEWAY_COUNT],
    auctions: VecDeque<Attempt>,
    matches: VecDeque<Attempt>,
}

#[derive(Debug, Default)]
struct Totals {
    trade_count: u64,
    /// The trades that took over 2 s.
    late_count: u64,
    refusal_count: usize,
    max_latency_ms: u64,
    max_attempt_ms: u64,
}

impl Model {
    fn new(trades_per_second: u64, ledger_latency_ms: u64) -> Self {
        let gateways = std::array::from_fn(|_| Gateway::default());
        let (now_ms, auctions, matches) = Default::default();
        Self {
            now_ms,
            height: 1,
            trades_per_second,
            ledger_latency_ms,
            auction_ms: AUCTION_MS,
            round_trip_ms: 0,
            gateways,
            auctions,
            matches,
        }
    }

    fn offer_orders(&mut self, orders_per_second: u64, duration_ms: u64) -> Totals {
        let mut totals = Totals::default();
        let total_weight: f64 = (1..=GATEWAY_COUNT).map(|rank| 1.0 / rank as f64).sum();
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            self.complete_attempts(&mut totals);
            for index in 0..GATEWAY_COUNT {
                let order_count =
                    (orders_per_second * STEP_MS) as f64 / 1e3 / total_weight / (index + 1) as f64;
                self.advance_gateway(index, order_count, &mut totals);
            }
        }
        totals
    }

    fn complete_attempts(&mut self, totals: &mut Totals) {
        let now_ms = self.now_ms;
        while let Some(attempt) = self.auctions.pop_front_if(|attempt| attempt.matched_ms <= now_ms) {
            self.gateways[attempt.gateway_index].admission.add_match(now_ms, attempt.venue);
            self.matches.push_back(attempt);
        }
        if self.trades_per_second == 0 || !now_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
            return;
        }
        self.height += 1;
        for _ in 0..self.trades_per_second * BLOCK_INTERVAL_MS / 1_000 {
            let is_due = |attempt: &mut Attempt| attempt.matched_ms + self.ledger_latency_ms <= now_ms;
            let Some(attempt) = self.matches.pop_front_if(is_due) else { break };
            let gateway = &mut self.gateways[attempt.gateway_index];
            gateway.admission.remove_match(attempt.matched_ms, attempt.venue);
            gateway.admission.count_outcome(now_ms, attempt.venue);
            gateway.admission.record_ledger_latency(now_ms, attempt.venue, now_ms - attempt.matched_ms);
            totals.trade_count += 1;
            totals.late_count += u64::from(now_ms - attempt.arrival_ms > 2_000);
            totals.max_latency_ms = totals.max_latency_ms.max(now_ms - attempt.arrival_ms);
            totals.max_attempt_ms = totals.max_attempt_ms.max(now_ms + self.auction_ms - attempt.matched_ms);
        }
    }

    fn advance_gateway(&mut self, gateway_index: usize, order_count: f64, totals: &mut Totals) {
        let (now_ms, gateway) = (self.now_ms, &mut self.gateways[gateway_index]);
        gateway.admission.advance(now_ms, self.height, self.round_trip_ms);
        gateway.due_order_count += order_count;
        while gateway.due_order_count >= 1.0 {
            gateway.due_order_count -= 1.0;
            if gateway.admission.check_capacity(now_ms, 0, &Shares::default()).is_ok() {
                gateway.admission.push_order(0, NULLIFIER);
                gateway.arrival_times_ms.push_back(now_ms);
            } else {
                gateway.refusal_count += 1;
                totals.refusal_count += 1;
            }
        }
        for _ in gateway.admission.take_orders(now_ms, 0..VENUE_COUNT) {
            gateway.order_count += 1;
            let venue = (gateway.order_count % usize::from(VENUE_COUNT)) as VenueId;
            gateway.admission.count_start(venue);
            let arrival_ms = gateway.arrival_times_ms.pop_front().unwrap();
            self.auctions.push_back(Attempt {
                gateway_index,
                venue,
                arrival_ms,
                matched_ms: now_ms + self.auction_ms,
            });
        }
    }
}

#[test]
fn refuse_the_excess_of_twice_the_capacity_and_then_recover() {
    for capacity in [2_500, 10_000] {
        let mut model = Model::new(capacity, 300);

        let (onset, overload) =
            (model.offer_orders(2 * capacity, 5_000), model.offer_orders(2 * capacity, 55_000));
        model.offer_orders(capacity / 2, 5_000);
        let recovered = model.offer_orders(capacity / 2, 5_000);

        assert!(onset.max_attempt_ms <= 2_600 && overload.late_count == 0);
        assert!(onset.max_latency_ms <= 2_800, "{onset:?}");
        assert!(overload.refusal_count as u64 >= 55 * capacity * 99 / 100);
        assert!(overload.trade_count >= 55 * capacity * 99 / 100);
        assert!(recovered.refusal_count == 0 && recovered.max_latency_ms <= 500);
        let [busiest, .., quietest] = &model.gateways;
        assert!(
            busiest.order_count > 2 * quietest.order_count && quietest.order_count > quietest.refusal_count
        );
    }
}

#[test]
fn keep_the_throughput_in_an_overload_with_slow_dealers_or_a_slow_ledger() {
    for (auction_ms, ledger_latency_ms) in [(1_100, 300), (AUCTION_MS, 500), (AUCTION_MS, 700)] {
        let mut model = Model { auction_ms, ..Model::new(10_000, ledger_latency_ms) };
        model.offer_orders(20_000, 10_000);

        let overload = model.offer_orders(20_000, 30_000);

        assert!(overload.trade_count >= 30 * 10_000 * 95 / 100, "{overload:?}");
    }
}

#[test]
fn keep_the_throughput_between_distant_sites() {
    for round_trip_ms in [80, 400] {
        let (auction_ms, ledger_latency_ms) = (AUCTION_MS + 2 * round_trip_ms, 300 + 6 * round_trip_ms);
        let mut model = Model { auction_ms, round_trip_ms, ..Model::new(10_000, ledger_latency_ms) };

        let below_capacity = model.offer_orders(9_000, 20_000);
        model.offer_orders(20_000, 20_000);
        let overload = model.offer_orders(20_000, 30_000);

        assert_eq!(below_capacity.refusal_count, 0, "round_trip_ms {round_trip_ms}");
        assert!(
            below_capacity.max_latency_ms <= auction_ms + ledger_latency_ms + BLOCK_INTERVAL_MS,
            "{below_capacity:?}"
        );
        assert!(
            overload.trade_count >= 30 * 10_000 * 95 / 100,
            "round_trip_ms {round_trip_ms}: {overload:?}"
        );
    }
}

#[test]
fn restore_the_throughput_after_the_ledger_becomes_slower_in_an_overload() {
    let mut model = Model::new(10_000, 200);
    model.offer_orders(20_000, 10_000);
    model.ledger_latency_ms = 600;

    let (adapting, adapted) = (model.offer_orders(20_000, 50_000), model.offer_orders(20_000, 10_000));

    assert!(adapting.trade_count >= 50 * 10_000 * 70 / 100, "{adapting:?}");
    assert!(adapted.trade_count >= 10 * 10_000 * 99 / 100, "{adapted:?}");
}

#[test]
fn shorten_the_queue_of_a_fast_ledger_in_a_sustained_overload() {
    let mut model = Model::new(10_000, 200);
    model.offer_orders(20_000, 10_000);

    let overload = model.offer_orders(20_000, 20_000);

    assert!(overload.max_attempt_ms <= 800 && overload.trade_count >= 20 * 10_000 * 99 / 100, "{overload:?}");
}

#[test]
fn delay_no_order_of_a_step_to_the_capacity() {
    for ledger_latency_ms in [200, 800] {
        let totals = Model::new(10_000, ledger_latency_ms).offer_orders(9_800, 10_000);

        assert_eq!(totals.refusal_count, 0);
        assert!(totals.max_latency_ms <= AUCTION_MS + ledger_latency_ms + BLOCK_INTERVAL_MS, "{totals:?}");
    }
}

#[test]
fn queue_orders_during_a_halt_and_start_them_by_credits() {
    let mut model = Model::new(6_000, 300);
    model.offer_orders(2_500, 5_000);
    model.trades_per_second = 0;
    model.offer_orders(2_500, MIN_PERIOD_MS);
    let halted = model.offer_orders(2_500, 9_000);
    model.trades_per_second = 6_000;

    model.offer_orders(2_500, 1_000);
    let (draining, recovered) = (model.offer_orders(2_500, 9_000), model.offer_orders(2_500, 5_000));

    assert_eq!(halted.refusal_count, 0);
    assert!(draining.max_attempt_ms <= 2_000, "{draining:?}");
    assert!(recovered.refusal_count == 0 && recovered.max_latency_ms <= 500, "{recovered:?}");
}

#[test]
fn refuse_no_order_after_a_short_pause_within_the_capacity() {
    let mut model = Model::new(10_000, 300);
    model.offer_orders(5_000, 3_000);
    model.trades_per_second = 0;
    let paused = model.offer_orders(5_000, 900);
    model.trades_per_second = 10_000;

    let resumed = model.offer_orders(5_000, 5_000);

    assert_eq!((paused.refusal_count, resumed.refusal_count), (0, 0));
}

#[test]
fn stop_requiring_credits_soon_after_a_restart() {
    let mut model = Model::new(10_000, 300);
    model.offer_orders(0, 1_000);
    model.gateways.iter_mut().for_each(|gateway| gateway.admission.require_credits(1_000));

    model.offer_orders(2_500, 5_000);
    let totals = model.offer_orders(2_500, 5_000);

    assert!(totals.refusal_count == 0 && totals.max_latency_ms <= 500, "{totals:?}");
}

#[test]
fn stop_refusing_orders_after_an_overload_although_no_auction_closes() {
    let mut model = Model::new(2_000, 300);
    model.offer_orders(5_000, 10_000);
    (model.trades_per_second, model.auction_ms) = (10_000, 10_000);
    model.offer_orders(5_000, 3_000);

    let waiting = model.offer_orders(5_000, 7_000);
    let trading = model.offer_orders(5_000, 20_000);

    assert_eq!((waiting.refusal_count, trading.refusal_count), (0, 0));
    assert!(trading.max_latency_ms <= 12_000, "{trading:?}");
}

#[test]
fn avoid_a_venue_with_late_matches_only_while_other_trades_are_prompt() {
    let mut admission = Admission::default();
    (0..MIN_EXCESS_MATCHES).for_each(|_| admission.add_match(0, 0));
    admission.advance(MIN_PERIOD_MS, 1, 0);
    assert!(!admission.is_venue_late(MIN_PERIOD_MS, 0));

    admission.record_ledger_latency(MIN_PERIOD_MS, 1, 200);

    assert_eq!([0, 1].map(|venue| admission.is_venue_late(MIN_PERIOD_MS, venue)), [true, false]);
}

#[test]
fn refuse_only_the_account_whose_orders_keep_waiting_for_notes() {
    let mut admission = Admission::default();
    (0..MAX_LATE_NOTE_WAITERS)
        .for_each(|index| admission.add_note_waiter(0, 1, Nullifier([index as u8; 32])));
    admission.advance(MIN_PERIOD_MS, 1, 0);
    admission.count_outcome(MIN_PERIOD_MS, 0);

    assert_eq!(admission.check_capacity(MIN_PERIOD_MS, 1, &Shares::default()), Ok(()));
    assert_eq!(
        [1, 2]
            .map(|account| admission.check_capacity(MIN_PERIOD_MS + 1, account, &Shares::default()).is_ok()),
        [false, true]
    );
    admission.remove_note_waiter(0, 1, NULLIFIER);
    assert_eq!(admission.check_capacity(MIN_PERIOD_MS + 1, 1, &Shares::default()), Ok(()));
}

#[test]
fn refuse_orders_with_a_retry_hint_at_the_bound_on_open_orders() {
    let admission = Admission::default();

    let mut open_orders = Shares::default();
    (1..MAX_OPEN_ORDERS).for_each(|_| open_orders.add_item(0));
    assert_eq!(admission.check_capacity(0, 0, &open_orders), Ok(()));
    open_orders.add_item(0);
    let error = admission.check_capacity(0, 0, &open_orders).unwrap_err();
    assert!(error.code == ErrorCode::Overloaded && error.retry_after_ms.is_some());
}

#[test]
fn accept_and_start_an_order_beside_another_members_backlog_from_an_outage() {
    let (mut admission, own_order) = (Admission::default(), Nullifier([1; 32]));
    (0..100_000).for_each(|_| admission.push_order(1, NULLIFIER));
    (0..1_000).for_each(|_| admission.push_retry(1, NULLIFIER));
    admission.advance(1_000, 1, 0);
    admission.count_outcome(1_000, 0);
    admission.require_credits(1_000);

    let has_capacity = |account| admission.check_capacity(1_000, account, &Shares::default()).is_ok();
    assert_eq!([1, 2].map(has_capacity), [false, true]);
    admission.push_order(2, own_order);

    assert_eq!(admission.take_orders(1_000, 0..1)[..2], [NULLIFIER, own_order]);
}

/// Returns the state a period after account 1 has had 500 matches, of which one has reached the ledger.
fn create_late_burst() -> (Admission, Shares) {
    let (mut admission, mut open_orders) = (Admission::default(), Shares::default());
    for _ in 0..500 {
        open_orders.add_item(1);
        admission.add_match(0, 0);
    }
    admission.count_outcome(MIN_PERIOD_MS, 0);
    admission.advance(MIN_PERIOD_MS, 1, 0);
    (admission, open_orders)
}

#[test]
fn refuse_no_order_for_another_members_burst_until_the_rest_have_as_many_open() {
    let (mut admission, mut open_orders) = create_late_burst();
    let mut count_accepted_orders = |account| {
        let accept_order = |_: &usize| {
            let is_accepted = admission.check_capacity(MIN_PERIOD_MS, account, &open_orders).is_ok();
            if is_accepted {
                open_orders.add_item(account);
                admission.push_order(account, NULLIFIER);
            }
            is_accepted
        };
        (0..1_000).take_while(accept_order).count()
    };

    assert_eq!([1, 2].map(&mut count_accepted_orders), [MIN_QUEUE_LENGTH, 500]);
}

#[test]
#[should_panic(expected = "the order waits for another member's burst")]
fn start_an_order_beside_another_members_late_burst() {
    let (mut admission, _) = create_late_burst();
    admission.push_order(2, NULLIFIER);

    let started_orders = admission.take_orders(MIN_PERIOD_MS, 0..1);

    assert_eq!(started_orders, [NULLIFIER], "the order waits for another member's burst");
}
