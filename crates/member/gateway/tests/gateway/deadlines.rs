//! Orders end: at their deadlines, on cancellation and under the kill switch, whatever disk the gateway returns with.

use vireo_gateway::api::*;
use vireo_protocol::{
    Event, Mode, Submission,
    rpc::{LedgerResponse, ReadResult},
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, derive_test_key};

use crate::fixture::*;

pub fn create_long_order(order_id: &str) -> NewOrder {
    NewOrder { lifetime_ms: Some(MAX_LIFETIME_MS), ..create_order(order_id, MILLION, Mode::Proven) }
}

impl Fixture {
    #[track_caller]
    pub fn wait_for_failure(&mut self, order_id: &str) -> Failure {
        match self.wait_for_state(order_id, OrderStatus::is_final) {
            OrderState::Failed { failure, .. } => failure,
            state => panic!("order {order_id} ended as {state:?}"),
        }
    }

    pub fn cancel_order(&mut self, order_id: &str) -> Result<OrderState, ErrorCode> {
        let call = Call::CancelOrder { member: parse_member(CLIENT), order_id: order_id.to_owned() };
        match self.send_call(CLIENT, call).map_err(|error| error.code)? {
            Reply::Order(report) => Ok(report.status.state),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Waits until the gateway reports that no attempt of the failed order can trade, and returns how long that took.
    #[track_caller]
    pub fn wait_for_cancellation(&mut self, order_id: &str) -> u64 {
        let (start_ms, call) = (
            self.simulation.get_time_ms(),
            Call::GetOrder { member: parse_member(CLIENT), order_id: order_id.to_owned() },
        );
        while matches!(self.send_call(CLIENT, call.clone()), Ok(Reply::Order(report)) if report.status.is_cancelling)
        {
        }
        self.simulation.get_time_ms() - start_ms
    }

    pub fn set_venues_paused(&mut self, is_paused: bool) {
        for node in self.network.configuration.venues.iter().flat_map(|venue| venue.decision_nodes) {
            if is_paused { self.simulation.pause_node(node) } else { self.simulation.resume_node(node) }
        }
    }
}

#[test]
fn expire_an_order_at_its_deadline_and_continue_one_that_asked_for_longer() {
    let mut fixture = Fixture::new_funded(1);
    fixture.set_venues_paused(true);
    let accepted_ms = fixture.get_balances(CLIENT).complete.ledger_time_ms;

    let status = fixture.submit_order(&create_order("default", MILLION, Mode::Proven)).unwrap().status;
    fixture.submit_order(&create_long_order("long")).unwrap();
    fixture.run_for(40_000);
    fixture.set_venues_paused(false);

    assert!((30_000..30_500).contains(&(status.deadline_ledger_ms.unwrap() - accepted_ms)), "{status:?}");
    assert_eq!(fixture.wait_for_failure("default"), Failure::Expired);
    fixture.wait_for_settlement("long", DEALERS[1]);
    assert_eq!(fixture.count_trades(), 1);
}

#[test]
fn revoke_an_attempt_that_was_signed_during_a_halt() {
    let member = parse_member(CLIENT);
    for (lifetime_ms, call, expected) in [
        (None, None, Failure::Expired),
        (
            Some(MAX_LIFETIME_MS),
            Some(Call::SetKillSwitch { member: member.clone(), is_on: true }),
            Failure::Cancelled,
        ),
        (
            Some(MAX_LIFETIME_MS),
            Some(Call::CancelOrder { member, order_id: "a".to_owned() }),
            Failure::Cancelled,
        ),
    ] {
        let mut fixture = Fixture::with_instruction_nodes(2).fund_members();
        fixture.run_for(1_000);
        fixture.committee.set_halted(true);
        fixture.submit_order(&NewOrder { lifetime_ms, ..create_long_order("a") }).unwrap();
        fixture.run_for(1_000);
        assert!(fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));

        call.into_iter().for_each(|call| drop(fixture.send_call(CLIENT, call).unwrap()));
        fixture.run_for(30_000);
        fixture.committee.set_halted(false);

        assert_eq!(fixture.wait_for_failure("a"), expected);
        assert_eq!(
            (fixture.count_trades(), fixture.get_balance(CLIENT, "USD")),
            (0, [11 * MILLION, 0, 0, 0])
        );
    }
}

#[test]
fn count_a_halt_against_an_order_whose_gateway_was_down() {
    let mut fixture = Fixture::new_funded(3);
    fixture.committee.set_halted(true);
    fixture.run_for(5_000);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.simulation.crash_node(get_gateway(CLIENT));
    fixture.run_for(30_000);

    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(1_000);
    fixture.committee.set_halted(false);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Expired, 0));
}

#[test]
fn keep_a_cancellation_across_a_crash_and_leave_a_trade_alone() {
    let mut fixture = Fixture::new_funded(4);
    fixture.submit_order(&create_long_order("traded")).unwrap();
    let trade = fixture.wait_for_settlement("traded", DEALERS[1]);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(100);

    let state = fixture.cancel_order("a");
    fixture.run_for(100);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.set_venues_paused(false);

    assert_eq!(state, Ok(OrderState::Failed { failure: Failure::Cancelled, is_final: false }));
    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 1));
    assert_eq!(fixture.cancel_order("traded"), Ok(OrderState::Traded(trade)));
    assert_eq!(fixture.cancel_order("unknown"), Err(ErrorCode::NotFound));
}

#[test]
fn trade_no_finally_failed_order_from_any_copy_of_the_disk() {
    for (lifetime_ms, is_cancelled) in
        [(None, false), (Some(MAX_LIFETIME_MS), false), (Some(MAX_LIFETIME_MS), true)]
    {
        for copy_index in 0..3 {
            let mut fixture = Fixture::new_funded(5);
            fixture.run_for(20_000);
            let (gateway, prices) = (get_gateway(CLIENT), std::mem::take(&mut fixture.prices));
            fixture.set_venues_paused(is_cancelled);
            let order = NewOrder { lifetime_ms, ..create_long_order("a") };
            fixture.submit_order(&order).unwrap();
            let copies = [0, 500, 8_000].map(|delay_ms| {
                fixture.run_for(delay_ms);
                fixture.simulation.copy_disk(gateway)
            });
            fixture.cancel_order("a").unwrap();
            fixture.wait_for_failure("a");

            fixture.simulation.restore_disk(gateway, copies.into_iter().nth(copy_index).unwrap());
            fixture.simulation.restart_node(gateway);
            fixture.set_venues_paused(false);
            (fixture.prices, fixture.events) = (prices, Vec::new());
            fixture.submit_order(&order).unwrap();

            fixture.wait_for_failure("a");
            assert_eq!(fixture.count_trades(), 0);
        }
    }
}

#[test]
fn count_the_lifetime_from_the_time_at_which_a_front_end_received_the_order() {
    let mut fixture = Fixture::new_funded(6);
    fixture.run_for(30_000);
    let now_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().wall_time_ms);

    for (order_id, age_ms) in [("stale", 20_000), ("recent", 2_000)] {
        let order = NewOrder { received_unix_ms: Some(now_ms - age_ms), ..create_long_order(order_id) };
        fixture.submit_order(&order).unwrap();
    }

    assert_eq!(fixture.wait_for_failure("stale"), Failure::Expired);
    fixture.wait_for_settlement("recent", DEALERS[1]);
    assert_eq!(fixture.auctions.len(), 1);
}

#[test]
fn report_no_deadline_that_a_crash_can_undo() {
    let mut fixture = Fixture::new_funded(7);
    fixture.simulation.conditions.sync_delay_ms = 1_000..=1_000;
    fixture.start_order(&create_long_order("a"));
    fixture.run_for(100);

    fixture.start_call(CLIENT, Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() });
    fixture.run_for(400);

    assert!(fixture.list_order_statuses("a").is_empty());
    assert!(fixture.submit_order(&create_long_order("a")).unwrap().status.deadline_ledger_ms.is_some());
}

#[test]
fn cancel_a_restored_order_while_the_gateway_catches_up() {
    let mut fixture = Fixture::new_funded(8);
    fixture.set_venues_paused(true);
    fixture.submit_order(&create_long_order("a")).unwrap();
    fixture.run_for(100);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.set_venues_paused(false);

    let call = Call::CancelOrder { member: parse_member(CLIENT), order_id: "a".to_owned() };
    let envelope = Envelope::new(get_gateway(CLIENT), &GatewayRequest(vec![(0, call)]));
    // Unlike the fixture's calls, this one is not repeated after the gateway has caught up.
    fixture.simulation.send_message(derive_test_key("api"), envelope);

    assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 0));
}

#[test]
fn trade_no_copy_of_an_order_that_was_submitted_as_cancelled() {
    let mut fixture = Fixture::new_funded(9);
    fixture.run_for(30_000);
    let (gateway, member) = (get_gateway(CLIENT), parse_member(CLIENT));
    let now_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().wall_time_ms);
    let order = NewOrder { received_unix_ms: Some(now_ms), ..create_long_order("a") };
    let copy = fixture.simulation.copy_disk(gateway);

    fixture.send_call(CLIENT, Call::SubmitCancelledOrder { member, order: order.clone() }).unwrap();

    assert_eq!(fixture.wait_for_failure("a"), Failure::Cancelled);
    fixture.simulation.restore_disk(gateway, copy);
    fixture.simulation.restart_node(gateway);
    let state = fixture.submit_order(&order).unwrap().status.state;
    fixture.run_for(30_000);
    assert_eq!(state, OrderState::Failed { failure: Failure::Cancelled, is_final: true });
    assert_eq!((fixture.auctions.len(), fixture.count_trades()), (0, 0));
}

#[test]
fn revoke_the_attempt_of_an_order_that_is_cancelled_just_after_a_restart() {
    for delay_ms in [0, 30] {
        let mut fixture = Fixture::with_instruction_nodes(10).fund_members();
        fixture.set_venues_paused(true);
        fixture.submit_order(&create_long_order("a")).unwrap();
        fixture.run_for(100);
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(delay_ms);

        fixture.cancel_order("a").unwrap();
        fixture.run_for(500);
        fixture.set_venues_paused(false);

        assert_eq!((fixture.wait_for_failure("a"), fixture.count_trades()), (Failure::Cancelled, 0));
    }
}

#[test]
fn report_no_failure_of_a_settled_order_that_is_cancelled_while_the_gateway_catches_up() {
    let mut fixture = Fixture::new_funded(11);
    let gateway = get_gateway(CLIENT);
    fixture.submit_order(&create_long_order("a")).unwrap();
    let copy = fixture.simulation.copy_disk(gateway);
    let trade = fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.simulation.restore_disk(gateway, copy);
    fixture.simulation.restart_node(gateway);

    assert_eq!(fixture.cancel_order("a"), Ok(OrderState::Traded(trade)));

    fixture.run_for(5_000);
    let statuses = fixture.list_order_statuses("a");
    assert!(statuses.iter().all(|status| !matches!(status.state, OrderState::Failed { .. })), "{statuses:?}");
}

/// Returns a network with the block timing of settlement nodes whose syncs take 700 ms.
fn create_fixture_with_slow_committee() -> Fixture {
    let mut fixture = Fixture::with_instruction_nodes(7).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[MILLION; 16]);
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 16]);
    fixture.run_for(3_000);
    fixture.committee.set_block_timing(3_500, 10_000);
    fixture.run_for(40_000);
    fixture
}

#[test]
fn trade_on_a_committee_that_certifies_each_block_long_after_its_timestamp() {
    let mut fixture = create_fixture_with_slow_committee();
    for order_id in ["a", "b", "c"] {
        fixture.submit_order(&create_order(order_id, MILLION, Mode::Proven)).unwrap();
        fixture.wait_for_settlement(order_id, DEALERS[1]);
        fixture.run_for(1_200);
    }
}

#[test]
fn treat_no_block_interval_of_a_slow_committee_as_a_stall() {
    for offset_ms in (0..3_500).step_by(400) {
        let mut fixture = create_fixture_with_slow_committee();
        fixture.run_for(offset_ms);
        for index in 0..12 {
            fixture.start_order(&create_order(&index.to_string(), MILLION / 100, Mode::Proven));
        }
        fixture.run_for(45_000);

        assert_eq!(fixture.count_trades(), 12, "offset_ms {offset_ms}");
    }
}

#[test]
fn keep_trading_on_a_slow_committee_while_orders_wait_for_credits() {
    let mut fixture = create_fixture_with_slow_committee();
    let mut trade_counts = Vec::new();
    for index in 0..60 {
        fixture.start_order(&create_order(&index.to_string(), MILLION / 100, Mode::Proven));
        fixture.run_for(1_500);
        trade_counts.extend((index % 20 == 19).then(|| fixture.count_trades()));
    }

    assert!(trade_counts.is_sorted_by(|earlier, later| earlier < later), "trade_counts {trade_counts:?}");
}

#[test]
fn start_no_attempt_that_a_slow_committee_cannot_execute_within_the_lifetime() {
    let mut fixture = create_fixture_with_slow_committee();

    fixture.start_order(&NewOrder { lifetime_ms: Some(9_000), ..create_order("a", MILLION, Mode::Proven) });
    fixture.run_for(10_000);

    assert!(!fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
    assert_eq!(fixture.wait_for_failure("a"), Failure::Expired);
}

#[test]
fn trade_no_cancelled_attempt_after_a_halt_of_a_slow_committee() {
    let mut fixture = create_fixture_with_slow_committee();
    fixture.committee.set_halted(true);
    let order = create_long_order("a");
    fixture.submit_order(&order).unwrap();
    fixture.run_for(1_000);
    fixture.cancel_order("a").unwrap();
    fixture.simulation.crash_node(get_gateway(CLIENT));

    // The next block follows the attempt by just over the quote timeout plus 9 s.
    fixture.run_for(fixture.network.market.quote_timeout_ms + 8_200);
    fixture.committee.set_block_timing(100, 0);
    fixture.committee.set_halted(false);
    fixture.run_for(3_000);

    assert_eq!(fixture.count_trades(), 0);
    assert_eq!(fixture.count_events(|event| matches!(event, Event::InstructionRefused { .. })), 1);
}

/// Disconnects the client's gateway for 21 s, in which it gets a deposit. It then first reads only that deposit's block.
fn check_deadline_after_disconnection(is_accepted_before_deposit: bool) {
    let mut fixture = Fixture::new_funded(2);
    let order = NewOrder { lifetime_ms: Some(60_000), ..create_order("a", MILLION, Mode::Proven) };
    let submit_order = |fixture: &mut Fixture| {
        fixture.submit_order(&order).unwrap();
        fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms)
    };
    let is_blocked = |envelope: &Envelope| {
        envelope.peer == get_gateway(CLIENT) && envelope.channel == Channel::LedgerResponse
    };
    fixture.set_venues_paused(true);
    fixture.simulation.set_message_filter(move |_, envelope| !is_blocked(envelope));
    fixture.run_for(2_500);
    let accepted_ms = is_accepted_before_deposit.then(|| submit_order(&mut fixture));
    fixture.run_for(1_000);
    fixture.network.create_funding(CLIENT, vec![(fixture.network.get_asset_id("USD"), 1)]);
    fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
    fixture.run_for(17_500);
    fixture.simulation.set_message_filter(move |_, envelope| {
        !is_blocked(envelope)
            || matches!(
                envelope.decode(),
                Ok(LedgerResponse::Read { result: ReadResult::Records { counts: None, .. }, .. })
            )
    });
    let event_count = fixture.events.len();
    fixture.run_until(|fixture| {
        fixture.events[event_count..].iter().any(|event| matches!(event.kind, EventKind::Payment { .. }))
    });
    let accepted_ms = accepted_ms.unwrap_or_else(|| submit_order(&mut fixture));
    fixture.run_for(1_500);

    fixture.simulation.set_message_filter(|_, _| true);
    fixture.run_for(8_000);

    let lifetime_ms = fixture.submit_order(&order).unwrap().status.deadline_ledger_ms.unwrap() - accepted_ms;
    assert!((59_000..61_000).contains(&lifetime_ms), "lifetime_ms {lifetime_ms}");
}

#[test]
fn keep_the_lifetime_of_an_open_order_if_a_reconnected_gateway_first_reads_an_old_block() {
    check_deadline_after_disconnection(true);
}

#[test]
fn keep_the_lifetime_of_an_order_that_is_accepted_directly_after_an_old_block() {
    check_deadline_after_disconnection(false);
}

#[test]
fn count_the_wait_of_a_held_order_on_a_host_whose_clock_is_ahead() {
    const LEAD_MS: u64 = 40_000;
    for (lifetime_ms, expected_trade_count) in [(5_000, 0), (60_000, 1)] {
        let mut fixture = Fixture::new_funded(1);
        fixture.host_clock.set(|now_ms| now_ms + LEAD_MS);
        let restart_ms = fixture.simulation.get_time_ms();
        fixture.simulation.restart_node(get_gateway(CLIENT));
        fixture.run_for(1_000);
        // A process counts `now_ms` from its start.
        let received_unix_ms = Some(fixture.simulation.get_time_ms() - restart_ms + LEAD_MS);
        let order = NewOrder { received_unix_ms, lifetime_ms: Some(lifetime_ms), ..create_long_order("a") };
        fixture.run_for(6_000);

        fixture.submit_order(&order).unwrap();

        fixture.wait_for_state("a", OrderStatus::is_final);
        assert_eq!(fixture.count_trades(), expected_trade_count, "lifetime_ms {lifetime_ms}");
    }
}
