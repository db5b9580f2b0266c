//! Stale orders, ExpireTime and cancellation.

use vireo_fix::{Input, codec::UtcTimestamp};
use vireo_gateway::api::{Call, ErrorCode, Failure, NewOrder, OrderState};

use crate::{
    fixture::*,
    orders::{acknowledge_unsubmitted_order, confirm_reports},
    wire::create_frame,
};

const CANCELLED: OrderState = OrderState::Failed { failure: Failure::Cancelled, is_final: false };

fn offset_time(fixture: &Fixture, offset_ms: i64) -> UtcTimestamp {
    UtcTimestamp(fixture.time.utc.0.strict_add_signed(offset_ms))
}

#[test]
fn refuse_a_stale_order_unless_it_repeats_a_known_one() {
    let mut fixture = Fixture::new();
    fixture.advance_time(40_000);
    fixture.advance_time(40_000);
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "known");
    fixture.gateway.start_trade("known", "99.5");
    fixture.expect_messages(&client, &["150=F"]);
    for (index, (field, offset_ms)) in
        [("43=Y|122", -6 * 3_600_000), ("43=Y|122", -30_001), ("97=Y|60", -30_001), ("126", 0)]
            .into_iter()
            .enumerate()
    {
        let order = format!("{BOND_ORDER}|20001=O|{field}={}", offset_time(&fixture, offset_ms));
        fixture.send_message(&mut client, &format!("{order}|11=A{index}"));
        fixture.expect_messages(&client, &[&format!("150=8|39=8|103=8|11=A{index}")]);
        fixture.send_message(&mut client, &format!("{order}|11=known"));
        fixture.expect_messages(&client, &["150=I|39=2|11=known"]);
    }
    fixture
        .send_message(&mut client, &format!("{BOND_ORDER}|11=B|43=Y|122={}", offset_time(&fixture, -30_000)));
    fixture.expect_messages(&client, &["150=0|11=B"]);
}

/// The gateway compares `received_unix_ms` with the end of the kill switch.
#[test]
fn date_an_order_by_its_arrival_at_the_host() {
    let mut fixture = Fixture::new();
    let client = fixture.start_session(CLIENT);
    let order = format!("{BOND_ORDER}|11=A1|59=6|126={}", offset_time(&fixture, 20_000));
    let frame = create_frame(&fixture.add_header(&client, client.next_sequence, &order));
    let arrival_unix_ms = fixture.time.utc.0;
    fixture.advance_time(800);

    fixture.acceptor.handle_delayed_input(fixture.time, Input::Received(client.connection, frame), 800);
    fixture.deliver_inputs([]);

    fixture.expect_messages(&client, &["150=0|11=A1"]);
    let (order, _) = &fixture.gateway.orders[&(parse_member(CLIENT), "A1".to_owned())];
    assert_eq!((order.received_unix_ms, order.lifetime_ms), (Some(arrival_unix_ms), Some(20_000)));
}

#[test]
fn never_trade_a_failed_order_that_the_engine_resends_to_an_empty_disk() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let copy = format!("{BOND_ORDER}|11=A1|20001=O|43=Y|122={}", fixture.time.utc);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);
    fixture.expect_messages(&client, &["150=4|11=A1"]);
    fixture.advance_time(1_000);
    (fixture.log, fixture.gateway.orders) = Default::default();
    fixture.restart_process();

    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "35=2|7=1|16=0"]);
    fixture.send_numbered_message(&client, 1, "35=4|43=Y|123=Y|36=2");
    fixture.send_numbered_message(&client, 2, &copy);

    fixture.expect_messages(&client, &["150=8|103=8|11=A1"]);
    assert!(fixture.gateway.get_status("A1").is_final());
}

#[test]
fn refuse_a_copy_from_before_the_start_that_is_read_seconds_after_it_was_sent() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let create_copy = |fixture: &Fixture, id| format!("{BOND_ORDER}|11={id}|43=Y|122={}", fixture.time.utc);
    let earlier_copy = create_copy(&fixture, "A1");
    fixture.advance_time(1_000);
    fixture.log = Default::default();
    fixture.restart_process();
    fixture.run_until_idle();
    fixture.advance_time(500);
    let later_copy = create_copy(&fixture, "A2");
    fixture.advance_time(500);
    client.next_sequence = 4;
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "35=2|7=1|16=0"]);
    fixture.send_numbered_message(&client, 1, "35=4|43=Y|123=Y|36=2");
    let frames = [(2, earlier_copy), (3, later_copy)]
        .map(|(sequence, copy)| create_frame(&fixture.add_header(&client, sequence, &copy)));

    fixture.advance_time(3_000);
    for (frame, patterns) in frames.into_iter().zip([&["150=8|103=8|11=A1", "35=1"][..], &["150=0|11=A2"]]) {
        fixture.deliver_input(Input::Received(client.connection, frame));
        fixture.expect_messages(&client, patterns);
    }
}

#[test]
fn refuse_a_copy_from_before_the_start_whose_timestamps_have_whole_seconds() {
    let mut fixture = Fixture::new();
    let format_seconds =
        |fixture: &Fixture| fixture.time.utc.to_string().split_once('.').unwrap().0.to_owned();
    let send_copy = |fixture: &mut Fixture, client: &mut Peer, order_id: &str, first_time: &str| {
        let fields = format!("{BOND_ORDER}|11={order_id}|97=Y|60={first_time}");
        let text = (fixture.add_header(client, client.next_sequence, &fields))
            .replace(&format!("52={}", fixture.time.utc), &format!("52={}", format_seconds(fixture)));
        client.next_sequence += 1;
        fixture.deliver_input(Input::Received(client.connection, create_frame(&text)));
    };
    fixture.advance_time(1_000 - fixture.time.utc.0 % 1_000);
    let earlier_time = format_seconds(&fixture);
    fixture.advance_time(500);
    fixture.restart_process();
    fixture.run_until_idle();
    fixture.advance_time(1_400);
    let mut client = fixture.start_session(CLIENT);

    // Its age is 1.9 s, its timestamps differ by 1 s, and the uptime is 1.4 s.
    send_copy(&mut fixture, &mut client, "A1", &earlier_time);
    fixture.expect_messages(&client, &["150=8|103=8|11=A1"]);

    fixture.advance_time(100);
    let later_time = format_seconds(&fixture);
    send_copy(&mut fixture, &mut client, "A2", &later_time);
    fixture.expect_messages(&client, &["150=0|11=A2"]);
}

/// Returns the ExecType of a copy from 1 s before the start. The engine's clock then led by `lead_ms`, and has lost 2 s since.
fn resend_order_after_clock_step(lead_ms: i64) -> String {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let copy = format!("{BOND_ORDER}|11=A1|43=Y|122={}", offset_time(&fixture, lead_ms));
    fixture.advance_time(1_000);
    fixture.log = Default::default();
    fixture.restart_process();
    fixture.run_until_idle();
    fixture.advance_time(2_000);
    client.next_sequence = 3;
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "35=2|7=1|16=0"]);
    fixture.send_numbered_message(&client, 1, "35=4|43=Y|123=Y|36=2");
    let text = (fixture.add_header(&client, 2, &copy)).replace(
        &format!("52={}", fixture.time.utc),
        &format!("52={}", offset_time(&fixture, lead_ms - 2_000)),
    );

    fixture.deliver_input(Input::Received(client.connection, create_frame(&text)));

    fixture.run_until_idle();
    fixture.take_messages(&client)[0].get_value(150).to_owned()
}

#[test]
fn refuse_a_copy_from_before_the_start_although_the_engines_clock_has_stepped_back() {
    assert_eq!(resend_order_after_clock_step(0), "8");
}

#[test]
#[should_panic(expected = "the copy has started a new order")]
fn refuse_a_copy_from_before_the_start_whose_engine_was_ahead_and_has_been_corrected() {
    assert_ne!(resend_order_after_clock_step(2_000), "0", "the copy has started a new order");
}

#[test]
fn count_the_lifetime_from_the_first_arrival_across_copies_and_restarts() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let (arrival, order) =
        (fixture.time.utc, format!("{BOND_ORDER}|11=A1|59=6|126={}", offset_time(&fixture, 60_000)));
    fixture.send_message(&mut client, &order);
    // The check succeeds, and the submission does not.
    assert!(fixture.answer_call(fixture.calls.len() - 1));
    fixture.gateway.order_error = Some(ErrorCode::Overloaded);
    fixture.expect_messages(&client, &["150=0|11=A1"]);
    fixture.advance_time(1_500);
    fixture.restart_process();
    fixture.gateway.order_error = None;
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A"]);
    fixture.send_message(&mut client, &order);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A2|59=6"));
    // The duplicate's answer waits for a call to the gateway, and the Reject does not.
    fixture.expect_messages(&client, &["35=3|371=126|373=1", "150=I|39=0|11=A1"]);

    let terms = fixture.gateway.get_terms("A1");
    assert_eq!((terms.received_unix_ms, terms.lifetime_ms), (Some(arrival.0), Some(60_000)));
}

#[test]
fn tell_the_gateway_that_an_order_is_from_an_earlier_process() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");

    fixture.restart_process();
    while !fixture.calls.iter().any(|(_, call)| matches!(call, Call::ResumeOrder { .. })) {
        let has_progress = fixture.sync_command().map(|actions| fixture.perform_actions(actions)).is_some()
            || (0..fixture.calls.len()).any(|index| fixture.answer_call(index));

        assert!(has_progress, "the acceptor has not resumed the order");
    }
}

#[test]
fn cancel_an_order_although_a_kill_follows_the_request() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    let request = "35=F|11=C1|41=A1|55=[N/A]|54=1|38=100";
    fixture.send_message(&mut client, request);
    while fixture.sync_command().is_some() {}
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "150=6|39=6|11=C1|41=A1|151=100.00"]);
    assert_eq!(fixture.gateway.get_status("A1").state, CANCELLED);

    fixture.send_message(&mut client, request);
    fixture.send_message(&mut client, "35=F|11=C2|41=A1");
    fixture.expect_messages(&client, &["150=I|39=6|11=A1", "35=9|11=C2|41=A1|39=6|102=3"]);
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    fixture.expect_messages(&client, &["150=4|39=4|11=C1|41=A1|58=cancelled|97="]);
}

#[test]
fn reject_the_cancellation_of_an_order_that_trades_has_ended_or_is_unknown() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    ["A1", "A2"].into_iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
    fixture.send_message(&mut client, "35=F|11=C0|41=A1|37=another");
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["35=9|11=C0|102=1", "150=6|11=C1"]);
    fixture.gateway.get_status("A1").state = OrderState::Open;
    fixture.gateway.start_trade("A1", "99.5");
    fixture.gateway.fail_order("A2", Failure::NoTrade, true);
    fixture.expect_messages(&client, &["150=F|11=A1", "35=9|11=C1|41=A1|39=2|102=0|434=1", "150=4|11=A2"]);

    for (order_id, answer) in [("A1", "39=2|102=0"), ("A2", "39=4|102=0"), ("A3", "37=NONE|39=8|102=1")] {
        fixture.send_message(&mut client, &format!("35=F|11=C2|41={order_id}"));
        fixture.expect_messages(&client, &[&format!("35=9|11=C2|41={order_id}|{answer}")]);
    }
    fixture.submit_order(&mut client, "A3");
}

#[test]
fn cancel_an_order_of_another_api_and_one_that_the_gateway_has_not_accepted() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.gateway.order_error = Some(ErrorCode::Overloaded);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    fixture.run_until_idle();
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.gateway.order_error = None;
    fixture.advance_time(20);
    fixture.expect_messages(&client, &["150=6|11=C1|41=A1"]);
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    fixture.expect_messages(&client, &["150=4|11=C1|41=A1"]);

    let order = NewOrder {
        order_id: "rest".to_owned(),
        received_unix_ms: None,
        ..fixture.gateway.get_terms("A1").clone()
    };
    fixture.gateway.answer_call(&Call::SubmitOrder { member: parse_member(CLIENT), order }).unwrap().unwrap();
    fixture.send_message(&mut client, "35=F|11=C2|41=rest");
    fixture.expect_messages(&client, &["150=6|11=C2|41=rest"]);
    fixture.gateway.fail_order("rest", Failure::Cancelled, true);
    fixture.expect_messages(&client, &["150=4|11=C2|41=rest"]);
}

#[test]
fn continue_the_open_orders_of_a_version_1_log() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let log = fixture.log.clone();
    ["accepted", "lost"].into_iter().for_each(|order_id| fixture.submit_order(&mut client, order_id));
    // A version, a network id and two generations precede the changes. Variant 4 is an order, and phase 1 is acknowledged.
    let mut entry = log.last().unwrap().1[..52].to_vec();
    let changes = fixture.gateway.orders.values().cloned().map(|(order, status)| {
        let terms = (
            order.order_id,
            order.reference,
            order.lines,
            order.dealers,
            order.mode,
            1u8,
            order.settlement_date,
        );
        (parse_member(CLIENT), 4u8, status.nullifier, Some((terms, 1u8)))
    });
    borsh::to_writer(&mut entry, &changes.collect::<Vec<_>>()).unwrap();
    fixture.log = [log, vec![(0, entry)]].concat();
    fixture.log.iter_mut().for_each(|(_, entry)| entry[0] = 1);
    fixture.gateway.orders.retain(|(_, order_id), _| order_id == "accepted");

    fixture.restart_process();
    client.next_sequence = 2;
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A", "150=4|11=lost|58=expired"]);
    fixture.restart_process();
    fixture.gateway.fail_order("accepted", Failure::NoTrade, true);
    fixture.log_on(&mut client, "");
    fixture
        .expect_messages(&client, &["35=A", "150=4|11=lost|97=Y", "150=4|11=accepted|38=100.00|58=no_trade"]);
}

/// Restarts on `log` with a gateway that has lost its orders and accepts any, and checks that A1 starts no auction.
#[track_caller]
fn check_old_disk(fixture: &mut Fixture, log: Vec<(u64, Vec<u8>)>) {
    (fixture.log, fixture.gateway.order_error) = (log, None);
    fixture.gateway.orders.clear();
    fixture.restart_process();
    fixture.run_until_idle();
    let expected = OrderState::Failed { failure: Failure::Expired, is_final: true };
    assert_eq!(fixture.gateway.get_status("A1").state, expected);
}

#[test]
fn trade_no_rejected_order_from_a_disk_that_was_copied_before_its_rejection() {
    for code in [ErrorCode::Refused, ErrorCode::InvalidArgument, ErrorCode::Conflict] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.gateway.order_error = Some(code);
        fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
        while let Some(actions) = fixture.sync_command() {
            fixture.perform_actions(actions);
        }
        let log = fixture.log.clone();
        fixture.expect_messages(&client, &["150=8|11=A1"]);

        check_old_disk(&mut fixture, log);
    }
}

#[test]
fn end_an_acknowledged_order_that_the_gateway_lacks_only_once_no_disk_can_submit_it() {
    for (is_cancelled, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        acknowledge_unsubmitted_order(&mut fixture, &mut client);
        let (log, arrival) = (fixture.log.clone(), fixture.time.utc);
        if is_cancelled {
            fixture.calls.pop_back();
            fixture.send_message(&mut client, "35=F|11=C1|41=A1");
        } else {
            fixture.gateway.order_error = Some(ErrorCode::Refused);
        }
        fixture.expect_messages(&client, &["150=6"]);
        if is_restarted {
            fixture.restart_process();
            fixture.log_on(&mut client, "");
            fixture.expect_messages(&client, &["35=A"]);
        }

        confirm_reports(&mut fixture, &mut client);
        fixture.advance_time(13_000);
        fixture.expect_messages(&client, &[]);
        fixture.advance_time(5_000);
        if is_cancelled {
            // The gateway holds this order's lease, which counts from its arrival.
            assert_eq!(fixture.gateway.get_terms("A1").received_unix_ms, Some(arrival.0));
            fixture.gateway.fail_order("A1", Failure::Cancelled, true);
        }
        fixture.expect_messages(&client, &[if is_cancelled { "150=4|41=A1" } else { "150=8|11=A1" }, "35=1"]);
        check_old_disk(&mut fixture, log);
    }
}

#[test]
fn end_an_order_as_cancelled_if_its_cancellation_arrives_with_it() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let frames = [format!("{FX_ORDER}|11=A1").as_str(), "35=F|11=C1|41=A1"].map(|fields| {
        client.next_sequence += 1;
        create_frame(&fixture.add_header(&client, client.next_sequence - 1, fields))
    });

    fixture.deliver_input(Input::Received(client.connection, frames.concat()));

    fixture.expect_messages(&client, &["150=6|11=C1|58=cancelled"]);
    assert_eq!(fixture.gateway.get_status("A1").state, CANCELLED);
}

#[test]
fn submit_only_cancellations_while_the_gateway_catches_up() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A0");
    fixture.send_message(&mut client, "35=F|11=C0|41=A0");
    while fixture.sync_command().is_some() {}
    fixture.gateway.is_catching_up = true;
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    for message in [&format!("{FX_ORDER}|11=A1"), &format!("{FX_ORDER}|11=A2"), "35=F|11=C1|41=A1"] {
        fixture.send_message(&mut client, message);
    }
    fixture.expect_messages(&client, &["35=A"]);

    let order_calls = fixture.calls.iter().filter_map(|(_, call)| match call {
        Call::SubmitOrder { order, .. } | Call::ResumeOrder { order, .. } => {
            Some(format!("submit {}", order.order_id))
        }
        Call::CancelOrder { order_id, .. } => Some(format!("cancel {order_id}")),
        _ => None,
    });
    assert_eq!(order_calls.collect::<Vec<_>>(), ["cancel A0", "cancel A1"]);
    fixture.gateway.is_catching_up = false;
    fixture.expect_messages(&client, &["150=6|11=C0", "150=0|11=A2", "150=6|11=C1"]);
}

#[test]
fn date_an_order_by_the_ledger_if_the_host_clock_is_behind() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let (ledger_time, expiry) = (offset_time(&fixture, 15_000), offset_time(&fixture, 75_000));
    fixture.gateway.is_catching_up = true;
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, &format!("{FX_ORDER}|11=early|126={expiry}"));
    fixture.expect_messages(&client, &["35=A"]);

    fixture.acceptor.set_clock_lag_ms(15_000);
    fixture.gateway.is_catching_up = false;
    fixture.expect_messages(&client, &["150=0|11=early"]);
    fixture.send_message(&mut client, &format!("{FX_ORDER}|11=late|126={expiry}"));
    fixture.expect_messages(&client, &["150=0|11=late"]);

    for terms in ["early", "late"].map(|order_id| fixture.gateway.get_terms(order_id)) {
        assert_eq!((terms.received_unix_ms, terms.lifetime_ms), (Some(ledger_time.0), Some(60_000)));
    }
}

#[test]
fn reject_a_held_order_only_if_the_catch_up_corrects_a_term_that_it_states() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.gateway.is_catching_up = true;
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=stated|223=3.875"));
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=plain"));
    fixture.expect_messages(&client, &["35=A"]);

    fixture.change_market(|spec| {
        for instrument in spec.instruments.iter_mut() {
            if let vireo_market::InstrumentKind::Bond(bond) = &mut instrument.kind {
                bond.coupon_percent = "2.25".parse().unwrap();
            }
        }
    });
    fixture.gateway.is_catching_up = false;

    fixture.run_until_idle();
    let messages = fixture.take_messages(&client);
    for pattern in ["150=8|11=stated", "150=0|11=plain"] {
        assert!(messages.iter().any(|message| message.matches_pattern(pattern)), "{pattern}: {messages:?}");
    }
    assert_eq!(messages.len(), 2);
}

#[test]
fn end_an_order_with_its_trade_date() {
    for (remaining_ms, report, lifetime_ms) in [
        (30_000, "150=0", None),
        (29_999, "150=0", Some(29_999)),
        (3_000, "150=0", Some(3_000)),
        (2_999, "150=8", None),
    ] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.time.utc.0 += 12 * 3_600_000 - remaining_ms;

        fixture.send_message(&mut client, &format!("{FX_ORDER}|11=A1|75=20270128"));

        fixture.expect_messages(&client, &[report]);
        assert_eq!(fixture.gateway.orders.values().find_map(|(order, _)| order.lifetime_ms), lifetime_ms);
    }
}

#[test]
fn start_no_order_from_an_old_disk_once_its_failure_can_be_final() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    let log = fixture.log.clone();

    // The model ignores the age of an order, as the core does while the host's clock is further ahead than that.
    fixture.advance_time(10_000);

    check_old_disk(&mut fixture, log);
}

#[test]
fn announce_an_order_that_waits_for_the_catch_up() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.gateway.is_catching_up = true;
    fixture.restart_process();
    fixture.log_on(&mut client, "");

    fixture.send_message(&mut client, &format!("{FX_ORDER}|11=A1"));

    assert!(
        matches!(fixture.calls.back(), Some((_, Call::HoldOrder { order, .. })) if order.order_id == "A1")
    );
}
