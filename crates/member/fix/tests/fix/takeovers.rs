//! A takeover continues on a complete log, so it applies none of the rules that guard against an older disk.

use vireo_gateway::api::{Failure, OrderState, QuoteState};
use vireo_protocol::Side;
use vireo_prover::testing::FX_ID;

use crate::{
    fixture::*,
    orders::acknowledge_unsubmitted_order,
    quotes::{REQUEST_ID, emit_request, emit_state},
};

#[test]
fn accept_an_order_that_the_engine_resends_after_a_takeover() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.advance_time(1_000);
    let copy = format!("{BOND_ORDER}|11=A1|43=Y|122={}", fixture.time.utc);
    client.next_sequence += 1;

    fixture.start_takeover(600);
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A|34=2", "35=2|7=2|16=0"]);
    fixture.send_numbered_message(&client, 2, &copy);

    fixture.expect_messages(&client, &["150=0|11=A1"]);
}

#[test]
fn refuse_a_copy_from_before_a_restart_that_a_takeover_has_followed() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let copy = format!("{BOND_ORDER}|11=A1|43=Y|122={}", fixture.time.utc);
    client.next_sequence += 1;
    fixture.advance_time(1_000);
    fixture.restart_process();
    fixture.advance_time(1_000);

    fixture.start_takeover(600);
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A|34=2", "35=2|7=2|16=0"]);
    fixture.send_numbered_message(&client, 2, &copy);

    fixture.expect_messages(&client, &["150=8|103=8|11=A1"]);
}

#[test]
fn start_a_logged_and_unacknowledged_order_only_if_no_restart_precedes_the_takeover() {
    // The small generations renew the order's record and the marker.
    for (generation_bytes, is_restarted) in [(1 << 20, false), (1, false), (1 << 20, true)] {
        let mut fixture = Fixture::with_generation_bytes(generation_bytes);
        let mut client = fixture.start_session(CLIENT);
        fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A1"));
        while fixture.sync_command().is_some() {}
        if is_restarted {
            fixture.restart_process();
        }

        fixture.start_takeover(600);
        fixture.log_on(&mut client, "");

        fixture.expect_messages(
            &client,
            &["35=A", if is_restarted { "150=4|11=A1|58=expired" } else { "150=0|11=A1" }],
        );
    }
}

/// Returns the state of an acknowledged order that only the acceptor has stored, after a takeover with a clock `lead_ms` ahead.
fn resume_order_after_takeover(lead_ms: u64) -> OrderState {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    acknowledge_unsubmitted_order(&mut fixture, &mut client);
    fixture.time.utc.0 += lead_ms;
    fixture.start_takeover(600);
    fixture.run_until_idle();
    fixture.gateway.get_status("A1").state.clone()
}

#[test]
#[should_panic(expected = "the order is Failed { failure: Expired")]
fn start_an_acknowledged_order_after_a_takeover_by_a_replica_whose_clock_is_ahead() {
    assert_eq!(resume_order_after_takeover(0), OrderState::Open);

    let state = resume_order_after_takeover(15_000);

    assert_eq!(state, OrderState::Open, "the order is {state:?}");
}

#[test]
fn repeat_no_report_under_a_new_number_after_a_takeover() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.fail_order("A1", Failure::Expired, false);

    fixture.start_takeover(600);
    fixture.run_until_idle();
    fixture.gateway.get_status("A1").state = OrderState::Open;
    fixture.gateway.start_trade("A1", "99.5");
    fixture.run_until_idle();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A|34=4", "150=F|34=5"]);
    fixture.send_message(&mut client, "35=2|7=3|16=3");

    fixture.expect_messages(&client, &["150=6|34=3|43=Y"]);
}

#[test]
fn repeat_no_report_after_a_takeover_if_the_first_logon_of_the_session_was_lost() {
    let mut fixture = Fixture::new();
    let mut client = Peer { member: CLIENT, connection: 0, next_sequence: 2 };
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A|34=1", "35=2|7=1|16=0"]);
    fixture.send_numbered_message(&client, 1, "35=4|43=Y|123=Y|36=3");
    fixture.submit_order(&mut client, "A1");

    fixture.start_takeover(600);
    fixture.log_on(&mut client, "");
    fixture.run_until_idle();
    fixture.gateway.start_trade("A1", "99.5");

    fixture.expect_messages(&client, &["35=A|34=4", "150=F|34=5|97="]);
}

#[test]
fn report_the_outcome_of_a_quote_from_before_a_takeover() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Sell)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    fixture.send_message(&mut dealer, &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|132=1.25"));
    fixture.expect_messages(&dealer, &[]);
    assert_eq!(fixture.gateway.answers.len(), 1);
    fixture.start_takeover(600);
    fixture.log_on(&mut dealer, "");
    fixture.expect_messages(&dealer, &["35=A"]);

    emit_state(&mut fixture, QuoteState::Expired);

    fixture.expect_messages(&dealer, &["35=AJ|117=Q1|694=3|55=EUR/USD"]);
}

#[test]
fn report_an_outcome_that_precedes_the_logon_after_a_restart() {
    let mut fixture = Fixture::new();
    let (mut client, mut dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    emit_request(&mut fixture, &[(FX_ID, Side::Sell)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    fixture.send_message(&mut dealer, &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|132=1.25"));
    fixture.expect_messages(&dealer, &[]);
    fixture.restart_process();
    fixture.log_on(&mut client, "");
    fixture.expect_messages(&client, &["35=A"]);
    emit_state(&mut fixture, QuoteState::Lost);
    fixture.run_until_idle();

    fixture.log_on(&mut dealer, "");

    fixture.expect_messages(&dealer, &["35=A", "35=AJ|117=Q1|694=5"]);
}
