//! Messages that repeat or follow an order get answers that agree with its outcome.

use vireo_fix::Input;
use vireo_gateway::api::{ApiError, Call, ErrorCode, Failure, OrderState};
use vireo_market::{CommittedUpdate, DateRoll, InstrumentKind, Market, MarketChange, MarketUpdate};
use vireo_prover::testing::{BOND_ID, create_market_spec};

use crate::fixture::*;

/// Asks for a price, and returns the order that accepts it.
fn create_acceptance(fixture: &mut Fixture, client: &mut Peer, terms: &str) -> String {
    fixture.send_message(client, &format!("35=R|131=P1|146=1|{terms}"));
    let quote = fixture.expect_messages(client, &["35=S"]).remove(0);
    format!("35=D|11=P1|{terms}|40=D|117={}|44={}", quote.get_value(117), quote.get_value(133))
}

#[test]
fn answer_a_repeated_acceptance_with_its_trade_after_a_roll() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let acceptance = create_acceptance(&mut fixture, &mut client, "55=EUR/USD|54=1|38=1000");
    fixture.send_message(&mut client, &acceptance);
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.start_trade("P1", "1.0837");
    fixture.expect_messages(&client, &["150=F", "35=AK"]);
    fixture.change_market(|spec| {
        spec.history.rolls.push(DateRoll { previous_date: spec.settlement_date, ledger_time_ms: 1 });
        spec.settlement_date = "2027-02-01".parse().unwrap();
    });

    fixture.send_message(&mut client, &acceptance);

    fixture.expect_messages(&client, &["150=I|39=2|11=P1"]);
}

#[test]
fn accept_a_terms_price_that_its_dealer_signs_rounded_up() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.gateway.requested_price = "1.102";
    let acceptance = create_acceptance(&mut fixture, &mut client, "55=EUR/USD|54=2|38=15000000|15=USD");
    fixture.send_message(&mut client, &acceptance);
    fixture.expect_messages(&client, &["150=0"]);
}

#[test]
fn answer_a_repeated_order_with_its_trade_after_its_trade_date() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order = format!("{FX_ORDER}|11=A1|75=20270128");
    fixture.send_message(&mut client, &order);
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.start_trade("A1", "1.1");
    fixture.expect_messages(&client, &["150=F", "35=AK"]);
    fixture.time.utc.0 += 86_400_000;

    fixture.send_message(&mut client, &order);

    fixture.expect_messages(&client, &["150=I|39=2|11=A1"]);
}

#[test]
fn give_the_current_status_in_the_reject_of_a_late_cancellation() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    fixture.gateway.advance_trade("A1", REJECTED);
    fixture.expect_messages(&client, &["150=F", "150=H"]);
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["35=9|102=0|39=4"]);
}

#[test]
fn reject_a_new_cancellation_of_a_cancelled_order() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["150=6"]);
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    fixture.expect_messages(&client, &["150=4"]);
    fixture.send_message(&mut client, "35=F|11=C2|41=A1");
    fixture.expect_messages(&client, &["35=9|11=C2|102=0|39=4"]);
}

#[test]
fn report_a_settled_order_as_filled_while_its_duplicate_is_in_progress() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order = format!("{FX_ORDER}|11=A1");
    fixture.send_message(&mut client, &order);
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.start_trade("A1", "1.1");
    fixture.expect_messages(&client, &["150=F", "35=AK"]);
    for message in [&order, "35=H|11=A1|790=S1", &order] {
        fixture.send_message(&mut client, message);
    }
    fixture.expect_messages(&client, &["150=I|39=2"; 3]);
}

#[test]
fn refuse_an_unlisted_instrument_only_provisionally_during_the_catch_up() {
    let mut fixture = Fixture::new();
    let mut client = Peer { member: CLIENT, connection: 0, next_sequence: 1 };
    fixture.acceptor.set_catching_up(true);
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, "35=D|11=A1|55=EUR/CHF|54=1|38=100|40=1");
    fixture.expect_messages(&client, &["35=A", "35=j|379=A1|380=4"]);
}

fn settle_order(fixture: &mut Fixture, client: &mut Peer, order: &str) {
    fixture.send_message(client, order);
    fixture.expect_messages(client, &["150=0"]);
    fixture.gateway.start_trade("A1", "1.1");
    fixture.expect_messages(client, &["150=F", "35=AK"]);
}

#[test]
fn reject_an_invalid_order_with_the_id_of_a_trade_and_other_terms() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    settle_order(&mut fixture, &mut client, &format!("{FX_ORDER}|11=A1"));
    for (fields, report) in
        [("55=AUD/USD|38=100|75=20270128", "150=8|103=1"), ("55=EUR/USD|38=200|75=20270127", "150=8|103=6")]
    {
        fixture.send_message(&mut client, &format!("35=D|11=A1|54=1|40=1|{fields}"));
        fixture.expect_messages(&client, &[report]);
    }
}

#[test]
fn answer_a_copy_of_an_open_order_with_its_status_after_its_trade_date() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order = format!("{FX_ORDER}|11=A1|75=20270128");
    fixture.send_message(&mut client, &order);
    fixture.expect_messages(&client, &["150=0"]);
    fixture.time.utc.0 += 86_400_000;

    fixture.send_message(&mut client, &order);

    fixture.expect_messages(&client, &["150=I|39=0"]);
}

#[test]
fn compare_each_duplicate_with_the_original_while_a_conflicting_one_is_in_progress() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let order = format!("{FX_ORDER}|11=A1");
    settle_order(&mut fixture, &mut client, &order);
    let conflicting_order = order.replace("38=100", "38=200");

    for (copy, status_count) in [(&conflicting_order, 0), (&order, 1)] {
        fixture.send_message(&mut client, &conflicting_order);
        fixture.send_message(&mut client, copy);
        fixture.run_until_idle();

        let reports = fixture.take_messages(&client);
        let count_reports = |pattern| reports.iter().filter(|report| report.matches_pattern(pattern)).count();
        assert_eq!(["150=I|39=2", "150=8|103=6"].map(count_reports), [status_count, 2 - status_count]);
    }
}

#[test]
fn answer_a_stale_copy_of_an_expired_order_with_its_outcome() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::Expired, true);
    fixture.expect_messages(&client, &["150=4|58=expired"]);

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1|20001=O|97=Y|60=20270128-11:00:00"));

    fixture.expect_messages(&client, &["150=I|39=4|58=expired"]);
}

#[test]
fn report_a_settled_order_as_filled_to_each_of_several_cancellations() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    settle_order(&mut fixture, &mut client, &format!("{FX_ORDER}|11=A1"));

    for cancellation_id in ["C1", "C1", "C2"] {
        fixture.send_message(&mut client, &format!("35=F|11={cancellation_id}|41=A1"));
    }

    fixture.expect_messages(&client, &["150=I|39=2", "35=9|11=C2|39=2|102=0", "35=9|11=C1|39=2|102=0"]);
}

#[test]
fn take_an_order_with_its_dealers_in_another_sequence_for_a_copy() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (first, second, report) in [("dealer-0", "dealer-1", "150=0"), ("dealer-1", "dealer-0", "150=I|39=0")]
    {
        let order = format!("{FX_ORDER}|11=A1|453=2|448={first}|452=35|448={second}|452=35");
        fixture.send_message(&mut client, &order);
        fixture.expect_messages(&client, &[report]);
    }
}

#[test]
fn replay_a_confirmation_unchanged_after_a_correction_and_a_new_time_zone() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.start_trade("A1", "99.5");
    let reports = ["150=F|157=167|75=20270128", "35=AK|157=167|75=20270128"];
    fixture.expect_messages(&client, &reports);
    let market = Market::try_from(create_market_spec()).unwrap();
    let previous = market.get_instrument(&BOND_ID.parse().unwrap()).unwrap().clone();
    let mut instrument = previous.clone();
    let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
    bond.maturity_date = "2034-07-06".parse().unwrap();
    let changes = vec![
        MarketChange::CorrectInstrument { previous, instrument },
        MarketChange::SetTimeZone("Pacific/Kiritimati".parse().unwrap()),
    ];
    let update = MarketUpdate { salt: Default::default(), changes };
    let market = market.apply_update(&CommittedUpdate { ledger_time_ms: 1_000, update });
    assert!(market.history.void_updates.is_empty());
    fixture.set_market(market);

    fixture.close_connection(client.connection);
    fixture.log_on(&mut client, "|20002=Y");

    fixture.expect_messages(&client, &["35=A", reports[0], reports[1]]);
}

#[test]
fn answer_a_copy_of_a_cancelled_order_with_its_status() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["150=6"]);
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    fixture.expect_messages(&client, &["150=4|11=C1"]);

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1|20001=O"));

    fixture.expect_messages(&client, &["150=I|39=4|11=A1|58=cancelled"]);
}

#[test]
fn reject_a_conflicting_order_whose_cancellation_follows_at_once() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    settle_order(&mut fixture, &mut client, &format!("{FX_ORDER}|11=A1"));

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");

    fixture.expect_messages(&client, &["150=8|103=6", "35=9|11=C1|39=2|102=0"]);
}

/// Answers each open call that looks up an order with the error `code`.
fn fail_lookups(fixture: &mut Fixture, code: ErrorCode) {
    for (call_id, call) in std::mem::take(&mut fixture.calls) {
        if matches!(call, Call::GetOrder { .. } | Call::CheckOrder { .. }) {
            fixture.deliver_input(Input::Reply(call_id, Err(ApiError::new(code, "no result"))));
        } else {
            fixture.calls.push_back((call_id, call));
        }
    }
}

#[test]
fn answer_a_status_request_and_a_duplicate_after_their_calls_time_out() {
    for request in ["35=H|11=A1|54=1".to_owned(), format!("{BOND_ORDER}|11=A1|20001=O|75=20270127")] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.submit_order(&mut client, "A1");
        fixture.gateway.fail_order("A1", Failure::NoTrade, true);
        fixture.expect_messages(&client, &["150=4"]);

        fixture.send_message(&mut client, &request);
        (0..2).for_each(|_| fail_lookups(&mut fixture, ErrorCode::Timeout));

        fixture.expect_messages(&client, &["35=8|11=A1|150=I|39=4"]);
    }
}

#[test]
fn refuse_a_status_request_provisionally_if_its_lookup_fails() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, "35=H|11=A1|54=1");

    fail_lookups(&mut fixture, ErrorCode::Overloaded);

    fixture.expect_messages(&client, &["35=j|372=H|379=A1|380=4"]);
}

/// Returns the call by which another API submits a sale as order A1.
fn create_conflicting_submission() -> Call {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    let mut order = fixture.gateway.get_terms("A1").clone();
    order.lines[0].side = vireo_protocol::Side::Sell;
    Call::SubmitOrder { member: parse_member(CLIENT), order }
}

#[test]
fn reject_an_acknowledged_order_whose_id_another_api_has_taken() {
    for (has_traded, is_outcome_first) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
        assert!(fixture.answer_call(fixture.calls.len() - 1));
        fixture.gateway.answer_call(&create_conflicting_submission()).unwrap().unwrap();
        if !is_outcome_first {
            fixture.run_until_idle();
        }

        if has_traded {
            fixture.gateway.start_trade("A1", "99.5");
        } else {
            fixture.gateway.fail_order("A1", Failure::NoTrade, true);
        }
        fixture.run_until_idle();
        fixture.advance_time(18_000);
        fixture.run_until_idle();

        let mut expected = vec!["150=0|54=1", "150=6|54=1", "150=8|103=6|54=1"];
        expected.extend(has_traded.then_some("150=F|11=A1|54=2"));
        let mut reports = fixture.take_messages(&client);
        reports.retain(|message| message.matches_pattern("35=8"));
        assert_eq!(reports.len(), expected.len(), "{reports:#?}");
        assert!(
            reports.iter().zip(expected).all(|(report, pattern)| report.matches_pattern(pattern)),
            "{reports:#?}"
        );
    }
}

#[test]
fn reject_an_order_that_conflicts_with_an_unreported_trade() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.close_connection(client.connection);
    fixture.gateway.answer_call(&create_conflicting_submission()).unwrap().unwrap();
    fixture.gateway.start_trade("A1", "99.5");
    fixture.run_until_idle();

    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));

    fixture.expect_messages(&client, &["35=A", "150=8|103=6|54=1", "150=F|11=A1|54=2"]);
}

#[test]
fn answer_a_status_request_after_the_fill_that_the_gateway_already_has() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");

    fixture.send_message(&mut client, "35=H|11=A1|54=1|790=R1");
    fixture.answer_call(fixture.calls.len() - 1);

    fixture.expect_messages(&client, &["150=F", "150=I|39=2|790=R1"]);
}

#[test]
fn reject_the_cancellation_that_follows_the_repeat_of_an_ended_order() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);
    fixture.expect_messages(&client, &["150=4"]);

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1|20001=O"));
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");

    fixture.expect_messages(&client, &["150=I|39=4|11=A1|58=no_trade", "35=9|11=C1|39=4|102=0"]);
}

#[test]
fn acknowledge_the_cancellation_of_a_conflicting_order_once() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
    assert!(fixture.answer_call(fixture.calls.len() - 1));
    fixture.gateway.answer_call(&create_conflicting_submission()).unwrap().unwrap();
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["150=0", "150=6|11=C1"]);

    fixture.advance_time(18_000);
    fixture.run_until_idle();
    fixture.gateway.fail_order("A1", Failure::Cancelled, true);
    fixture.run_until_idle();

    let messages = fixture.take_messages(&client);
    let reports = messages.iter().filter(|message| message.matches_pattern("35=8"));
    assert_eq!(reports.map(|report| report.get_value(150)).collect::<Vec<_>>(), ["8", "4"]);
}

#[test]
fn answer_a_duplicate_and_a_second_cancellation_after_the_fill_that_the_gateway_already_has() {
    for (request, answer) in [
        (format!("{BOND_ORDER}|11=A1|20001=O"), "150=I|39=2"),
        ("35=F|11=C1|41=A1".to_owned(), "150=I|39=2"),
        ("35=F|11=C2|41=A1".to_owned(), "35=9|11=C2|39=2|102=0"),
    ] {
        let mut fixture = Fixture::new();
        let mut client = fixture.start_session(CLIENT);
        fixture.submit_order(&mut client, "A1");
        fixture.send_message(&mut client, "35=F|11=C1|41=A1");
        fixture.expect_messages(&client, &["150=6"]);
        fixture.gateway.get_status("A1").state = OrderState::Open;
        fixture.gateway.start_trade("A1", "99.5");

        fixture.send_message(&mut client, &request);
        while matches!(fixture.calls.back(), Some((_, Call::GetOrder { .. } | Call::CheckOrder { .. }))) {
            fixture.answer_call(fixture.calls.len() - 1);
        }

        fixture.expect_messages(&client, &["150=F", "35=9|11=C1", answer]);
    }
}

#[test]
fn answer_a_status_request_with_a_provisional_failure_whose_event_is_delayed() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::Cancelled, false);

    fixture.send_message(&mut client, "35=H|11=A1");
    fixture.answer_call(fixture.calls.len() - 1);

    fixture.expect_messages(&client, &["150=6|58=cancelled", "150=I|39=6"]);
}

#[test]
fn report_no_open_status_after_a_fill_that_has_overtaken_its_lookup() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.send_message(&mut client, "35=H|11=A1");
    let (call_id, call) = fixture.calls.pop_back().unwrap();
    let reply = fixture.gateway.answer_call(&call).unwrap();
    fixture.gateway.start_trade("A1", "99.5");
    fixture.expect_messages(&client, &["150=F"]);

    fixture.deliver_input(Input::Reply(call_id, reply));

    fixture.expect_messages(&client, &["150=I|39=2"]);
}

#[test]
fn answer_each_lookup_once_although_crashes_interrupt_it() {
    for (request, answer) in [
        ("35=H|11=A1|790=S1".to_owned(), "150=I|39=2|790=S1"),
        (format!("{FX_ORDER}|11=A1|75=20270127"), "150=I|39=2"),
        (format!("{FX_ORDER}|11=A2|75=20270127"), "150=8|11=A2|103=11"),
    ] {
        let mut fixture = Fixture::with_generation_bytes(500);
        let mut client = fixture.start_session(CLIENT);
        settle_order(&mut fixture, &mut client, &format!("{FX_ORDER}|11=A1"));
        fixture.gateway.is_catching_up = true;
        fixture.send_message(&mut client, &request);
        // The log thus deletes the generation of the request.
        for _ in 0..100 {
            fixture.send_message(&mut client, "35=0");
            fixture.run_until_idle();
        }

        for expected in [&["35=A"][..], &["35=A", answer], &["35=A"]] {
            fixture.restart_process();
            fixture.log_on(&mut client, "");
            fixture.expect_messages(&client, expected);
            fixture.gateway.is_catching_up = false;
        }
    }
}

#[test]
fn answer_a_copy_with_its_status_if_a_cancellation_followed_the_failure_of_its_order() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::NoTrade, false);
    fixture.expect_messages(&client, &["150=6|11=A1"]);
    fixture.send_message(&mut client, "35=F|11=C1|41=A1");
    fixture.expect_messages(&client, &["150=6|11=C1"]);
    fixture.gateway.fail_order("A1", Failure::NoTrade, true);
    fixture.expect_messages(&client, &["150=4|11=C1"]);

    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1|20001=O"));

    fixture.expect_messages(&client, &["150=I|39=4|11=A1|58=no_trade"]);
}

#[test]
fn acknowledge_another_cancellation_under_another_execution_id_after_the_loss_of_the_disk() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");

    let [first, second] = ["C1", "C2"].map(|id| {
        fixture.send_message(&mut client, &format!("35=F|11={id}|41=A1"));
        let report = fixture.expect_messages(&client, &[&format!("150=6|11={id}")]).remove(0);
        fixture.log.clear();
        fixture.restart_process();
        client = fixture.start_session(CLIENT);
        report.get_value(17).to_owned()
    });

    assert_ne!(first, second);
}
