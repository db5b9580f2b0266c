//! Kills, disconnections and resets at random instants, against a model of each member's FIX engine.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng, seq::IteratorRandom};
use vireo_gateway::api::{Failure, ObligationState, ObligationStep, OrderState, TradeStage};

use crate::{fixture::*, wire::Fields};

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 3_000;

/// Keeps its state across the acceptor's restarts, and passes each sequence number to its application once.
struct Engine {
    peer: Peer,
    next_inbound: u64,
    has_gap: bool,
    /// A reset is repeated until the acceptor has answered it.
    is_resetting: bool,
    is_logged_on: bool,
    sent_orders: BTreeMap<u64, String>,
    /// The reports of events, by ExecID or ConfirmID.
    reports: BTreeMap<String, Fields>,
    /// The settlement fields of its orders, which it uses in turn.
    modes: [&'static str; 3],
}

impl Engine {
    fn new(peer: Peer, modes: [&'static str; 3]) -> Self {
        let (sent_orders, reports) = Default::default();
        Self {
            peer,
            next_inbound: 2,
            has_gap: false,
            is_resetting: false,
            is_logged_on: true,
            sent_orders,
            reports,
            modes,
        }
    }

    fn reconnect_session(&mut self, fixture: &mut Fixture, is_reset: bool) {
        fixture.close_connection(self.peer.connection);
        (self.has_gap, self.is_logged_on, self.is_resetting) = (false, false, self.is_resetting || is_reset);
        if self.is_resetting {
            (self.peer.next_sequence, self.next_inbound) = (1, 1);
            self.sent_orders.clear();
        }
        fixture.log_on(&mut self.peer, if self.is_resetting { "|141=Y" } else { "" });
    }

    fn send_order(&mut self, fixture: &mut Fixture, order_index: usize) {
        let order = format!("{BOND_ORDER}|11=A{order_index}|{}", self.modes[order_index % 3]);
        self.sent_orders.insert(self.peer.next_sequence, order.clone());
        fixture.send_message(&mut self.peer, &order);
    }

    fn read_messages(&mut self, fixture: &mut Fixture) {
        for message in fixture.take_messages(&self.peer) {
            let sequence: u64 = message.get_value(34).parse().unwrap();
            assert!(
                sequence >= self.next_inbound || message.matches_pattern("43=Y"),
                "{message:?} reuses a number"
            );
            match message.get_value(35) {
                "A" => (self.is_logged_on, self.is_resetting) = (true, false),
                "2" => self.resend_orders(fixture, message.get_value(7).parse().unwrap()),
                "5" => assert_eq!(message.get_value(58), "heartbeat timeout"),
                "3" | "j" => panic!("unexpected {message:?}"),
                _ => {}
            }
            if sequence == self.next_inbound {
                self.has_gap = false;
                self.next_inbound = message.find_value(36).map_or(sequence + 1, |text| text.parse().unwrap());
                self.handle_message(fixture, message);
            } else if sequence > self.next_inbound && !std::mem::replace(&mut self.has_gap, true) {
                fixture.send_message(&mut self.peer, &format!("35=2|7={}|16=0", self.next_inbound));
            }
        }
    }

    fn resend_orders(&mut self, fixture: &mut Fixture, first_sequence: u64) {
        for sequence in first_sequence..self.peer.next_sequence {
            let gap_fill = format!("35=4|123=Y|36={}", sequence + 1);
            let fields = format!(
                "{}|43=Y|122={}",
                self.sent_orders.get(&sequence).unwrap_or(&gap_fill),
                fixture.time.utc
            );
            fixture.send_numbered_message(&self.peer, sequence, &fields);
        }
    }

    fn handle_message(&mut self, fixture: &mut Fixture, message: Fields) {
        if let Some(test_request_id) = message.find_value(112) {
            fixture.send_message(&mut self.peer, &format!("35=0|112={test_request_id}"));
        } else if let Some(id) = self.find_event_id(&message) {
            let is_repeated = self.reports.insert(id, message.clone()).is_some();
            assert!(
                !is_repeated || message.matches_pattern("97=Y"),
                "{message:?} is repeated without PossResend"
            );
        }
    }

    /// The dealer asks for no status, so each one that says `failing` reports an event.
    fn find_event_id(&self, message: &Fields) -> Option<String> {
        if self.peer.member == DEALER && message.matches_pattern("58=failing") {
            return Some(format!("failing-{}", message.get_value(37)));
        }
        message.find_value(17).or(message.find_value(664)).filter(|id| *id != "0").map(str::to_owned)
    }

    fn count_reports(&self, pattern: &str) -> usize {
        self.reports.values().filter(|report| report.matches_pattern(pattern)).count()
    }
}

fn advance_order(fixture: &mut Fixture, rng: &mut ChaCha12Rng) {
    let open_orders = fixture.gateway.orders.values().filter(|(_, status)| !status.is_final());
    let Some((_, status)) = open_orders.choose(rng).cloned() else { return };
    let (gateway, order_id, is_unusual) = (&mut fixture.gateway, &status.order_id, rng.random_ratio(1, 4));
    match status.state {
        OrderState::Open if is_unusual => gateway.fail_order(order_id, Failure::NoTrade, false),
        OrderState::Open => gateway.start_trade(order_id, "99.5"),
        OrderState::Failed { .. } => gateway.fail_order(order_id, Failure::NoTrade, true),
        _ => gateway.advance_trade(order_id, if is_unusual { REJECTED } else { SETTLED }),
    }
}

fn run_step(fixture: &mut Fixture, engines: &mut [Engine; 2], rng: &mut ChaCha12Rng, step_index: usize) {
    let engine = &mut engines[rng.random_range(0..2)];
    match rng.random_range(0..200) {
        0 => {
            // Some entries reach the disk although their syncs never complete.
            (0..rng.random_range(0..4)).for_each(|_| drop(fixture.sync_command()));
            fixture.restart_process();
        }
        1..=2 => fixture.close_connection(engine.peer.connection),
        3 => fixture.gateway.drop_events(),
        4..12 if !fixture.is_connected(&engine.peer) => {
            engine.reconnect_session(fixture, rng.random_ratio(1, 3))
        }
        12..30
            if engine.peer.member == CLIENT && engine.is_logged_on && fixture.is_connected(&engine.peer) =>
        {
            engine.send_order(fixture, (step_index / 20).saturating_sub(rng.random_range(0..5)));
        }
        30..40 => advance_order(fixture, rng),
        40..46 => fixture.advance_time(rng.random_range(1..1_500)),
        46..70 => engine.read_messages(fixture),
        70..120 if !fixture.calls.is_empty() => {
            fixture.answer_call(rng.random_range(0..fixture.calls.len()));
        }
        _ => {
            let actions = fixture.sync_command().unwrap_or_default();
            fixture.perform_actions(actions);
        }
    }
}

fn advance_obligations(fixture: &mut Fixture, rng: &mut ChaCha12Rng) {
    use ObligationStep::{Cancelled, Settled, Tendered};
    let order_ids = Vec::from_iter(
        (fixture.gateway.obligations.iter())
            .filter(|(_, state)| **state == ObligationState::Scheduled && rng.random_ratio(1, 3))
            .map(|(order_id, _)| order_id.clone()),
    );
    let step = [Tendered, Settled, Settled, Cancelled][rng.random_range(0..4)];
    fixture.gateway.advance_obligations(&Vec::from_iter(order_ids.iter().map(String::as_str)), step);
}

#[test]
fn report_every_outcome_once_across_kills_disconnections_and_resets() {
    check_outcomes(["20001=O", "20001=O", "20001=P"], |_, _, _| {});
}

#[test]
fn report_every_netted_outcome_once_across_kills_takeovers_and_rolls() {
    let failing_count = check_outcomes(["63=2", "63=1|20001=N", "20001=O"], |fixture, rng, step_index| {
        match rng.random_range(0..400) {
            _ if step_index == STEP_COUNT / 2 => fixture.roll_date("2027-02-01"),
            _ if step_index == STEP_COUNT * 3 / 4 => fixture.roll_date("2027-02-02"),
            0 => fixture.start_takeover(10),
            1..4 => advance_obligations(fixture, rng),
            _ => {}
        }
    });
    assert!(failing_count > 0);
}

/// Returns how many trades the dealer has seen as failing.
fn check_outcomes(
    modes: [&'static str; 3],
    run_extra_step: fn(&mut Fixture, &mut ChaCha12Rng, usize),
) -> usize {
    let mut failing_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut rng, mut fixture) =
            (ChaCha12Rng::seed_from_u64(seed), Fixture::with_generation_bytes(500 << (seed % 4)));
        let mut engines = [CLIENT, DEALER].map(|member| Engine::new(fixture.start_session(member), modes));
        for step_index in 0..STEP_COUNT {
            run_step(&mut fixture, &mut engines, &mut rng, step_index);
            run_extra_step(&mut fixture, &mut rng, step_index);
        }
        engines.iter_mut().for_each(|engine| engine.reconnect_session(&mut fixture, false));
        let mut idle_count = 0;
        while idle_count < 10 {
            fixture.run_until_idle();
            engines.iter_mut().for_each(|engine| engine.read_messages(&mut fixture));
            advance_order(&mut fixture, &mut rng);
            idle_count += usize::from(fixture.gateway.orders.values().all(|(_, status)| status.is_final()));
        }

        let [client, dealer] = &engines;
        assert!(fixture.gateway.orders.len() > 10 && fixture.log[0].0 > 0, "seed {seed} did too little");
        let order_ids: BTreeSet<_> =
            fixture.gateway.orders.keys().map(|(_, order_id)| order_id.as_str()).collect();
        for order in client.sent_orders.values() {
            assert!(
                order_ids.contains(order.split('|').find_map(|field| field.strip_prefix("11=")).unwrap()),
                "seed {seed} lost {order}"
            );
        }
        for report in client.reports.values().filter(|report| report.matches_pattern("150=0")) {
            assert!(order_ids.contains(report.get_value(11)), "seed {seed} lost the order of {report:?}");
        }
        for (_, status) in fixture.gateway.orders.values() {
            // The counts of fills, confirmations, trade cancellations and order cancellations.
            let expected = match &status.state {
                OrderState::Traded(trade) if trade.is_netted() => {
                    match fixture.gateway.obligations[&status.order_id] {
                        ObligationState::Settled(_) => [1, 1, 0, 0],
                        ObligationState::Cancelled(_) => [1, 0, 1, 0],
                        _ => {
                            let is_failing =
                                trade.lines[0].settlement_date < fixture.gateway.market.settlement_date;
                            let count = dealer.count_reports(&format!("58=failing|37={}", status.nullifier));
                            assert_eq!(count, usize::from(is_failing), "seed {seed}, {status:?}");
                            failing_count += count;
                            [1, 0, 0, 0]
                        }
                    }
                }
                OrderState::Traded(trade) if matches!(trade.stage, TradeStage::Settled(_)) => [1, 1, 0, 0],
                OrderState::Traded(_) => [1, 0, 1, 0],
                _ => [0, 0, 0, 1],
            };
            let count_reports = |engine: &Engine, order_id: &str| {
                ["150=F", "35=AK", "150=H", "150=4"]
                    .map(|kind| engine.count_reports(&format!("{kind}|11={order_id}")))
            };
            assert_eq!(count_reports(client, &status.order_id), expected, "seed {seed}, {status:?}");
            assert_eq!(
                count_reports(dealer, &status.nullifier.to_string())[..3],
                expected[..3],
                "seed {seed}, {status:?}"
            );
        }
    }
    failing_count
}
