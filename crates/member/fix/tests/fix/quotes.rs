use vireo_crypto::Digest;
use vireo_fix::codec::UtcTimestamp;
use vireo_gateway::api::*;
use vireo_protocol::Side;
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::fixture::*;

pub const REQUEST_ID: Digest = Digest([1; 32]);
const ORDER_ALIAS: OrderAlias = OrderAlias([2; 9]);

pub fn emit_request(fixture: &mut Fixture, lines: &[(&str, Side)], reference: &str) {
    fixture.gateway.emit_event(DEALER, EventKind::Request(create_request(lines, reference)));
}

pub fn create_request(lines: &[(&str, Side)], reference: &str) -> QuoteRequest {
    let create_line = |&(instrument, side): &(&str, Side)| RequestedLine {
        instrument: instrument.parse().unwrap(),
        side,
        quantity: 10_000,
        accrued: 0,
    };
    QuoteRequest {
        is_netted: false,
        is_price_request: false,
        deadline_unix_ms: None,
        request_id: REQUEST_ID,
        order_alias: ORDER_ALIAS,
        client: parse_member(CLIENT),
        reference: reference.to_owned(),
        lines: lines.iter().map(create_line).collect(),
        settlement_date: vireo_prover::testing::create_market_spec().settlement_date,
    }
}

pub fn emit_state(fixture: &mut Fixture, state: QuoteState) {
    fixture.gateway.emit_event(
        DEALER,
        EventKind::Quote {
            request_id: REQUEST_ID,
            order_alias: ORDER_ALIAS,
            state,
            cover_prices: Vec::new(),
        },
    );
}

fn create_quote_call(prices: Vec<u64>, lifetime_ms: Option<u64>) -> Call {
    Call::Quote { member: parse_member(DEALER), request_id: REQUEST_ID, prices, lifetime_ms }
}

#[test]
fn quote_the_clients_side_and_hear_the_outcome() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Sell)], "");
    let request = format!(
        "35=R|131={REQUEST_ID}|11={ORDER_ALIAS}|146=1|55=EUR/USD|54=2|38=100.00|15=EUR|448=client-0|58="
    );
    fixture.expect_messages(&dealer, &[&request]);
    let expiry = UtcTimestamp(fixture.time.utc.0 + 3_000);
    fixture.send_message(
        &mut dealer,
        &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|132=1.25|133=1.26|134=500|62={expiry}"),
    );
    fixture.expect_messages(&dealer, &[]);
    assert_eq!(fixture.gateway.answers, [create_quote_call(vec![1_250_000_000_000], Some(3_000))]);

    emit_state(&mut fixture, QuoteState::Lost);
    emit_state(&mut fixture, QuoteState::Expired);
    fixture.expect_messages(&dealer, &["35=AJ|117=Q1|694=5", "35=AJ|117=Q1|694=3"]);
    fixture.send_message(&mut dealer, "35=2|7=2|16=0");
    fixture.expect_messages(&dealer, &["35=4|34=2|36=5"]);
}

#[test]
fn quote_each_leg_of_a_package() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(BOND_ID, Side::Buy), (FX_ID, Side::Sell)], "switch");
    fixture.expect_messages(
        &dealer,
        &["35=R|54=B|555=2|602=US91282CLF67|600=EUR/USD|624=1|624=2|687=100.00|58=switch"],
    );
    let (quote, bond_leg, fx_leg) = (
        format!("35=S|131={REQUEST_ID}|117=Q1|55=[N/A]"),
        "600=[N/A]|602=US91282CLF67|684=99.5",
        "600=EUR/USD|681=1.25",
    );
    fixture.send_message(&mut dealer, &format!("{quote}|555=2|{fx_leg}|{bond_leg}"));
    fixture.send_message(&mut dealer, &format!("{quote}|555=1|{bond_leg}"));
    fixture.send_message(&mut dealer, &format!("{quote}|555=2|{bond_leg}|{fx_leg}"));
    fixture.expect_messages(
        &dealer,
        &[
            "35=AI|297=5|58=the request is for instrument US91282CLF67",
            "35=AI|297=5|58=NoLegs (555) must be 2",
        ],
    );
    assert_eq!(fixture.gateway.answers, [create_quote_call(vec![995_000_000_000, 1_250_000_000_000], None)]);
}

#[test]
fn report_why_a_quote_was_not_sent() {
    let mut fixture = Fixture::new();
    let (mut dealer, mut client) = (fixture.start_session(DEALER), fixture.start_session(CLIENT));
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    let quote = format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD");
    fixture.send_message(&mut client, &format!("{quote}|133=1.25"));
    fixture.expect_messages(&client, &["35=AI|297=9"]);
    for fields in ["132=1.25", "133=0", "133=1.25|135=99.99", "133=1.25|423=9"] {
        fixture.send_message(&mut dealer, &format!("{quote}|{fields}"));
        fixture.expect_messages(&dealer, &["35=AI|117=Q1|297=5"]);
    }
    assert_eq!(fixture.gateway.answers, []);
    fixture.gateway.quote_reply = Ok(QuoteState::Declined(DeclineReason::PriceBand));
    fixture.send_message(&mut dealer, &format!("{quote}|133=1.25"));
    fixture.expect_messages(&dealer, &["35=AI|117=Q1|297=5|58=price_band"]);
}

#[test]
fn decline_a_request_whose_reference_holds_separators() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "é\x0144=1\x0110=000\x01\n");
    fixture.expect_messages(&dealer, &["35=R|58=é 44=1 10=000  |44="]);
    fixture.send_message(&mut dealer, &format!("35=AG|131={REQUEST_ID}|658=10|146=1|55=EUR/USD"));
    fixture.expect_messages(&dealer, &[]);
    assert_eq!(
        fixture.gateway.answers,
        [Call::Decline { member: parse_member(DEALER), request_id: REQUEST_ID }]
    );
}

fn format_quote(quote_id: &str) -> String {
    format!("35=S|131={REQUEST_ID}|117={quote_id}|55=EUR/USD|133=1.25")
}

#[test]
fn name_the_accepted_quote_in_the_outcome() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    let first_index = fixture.calls.len();
    ["Q1", "Q2", "Q3"].into_iter().for_each(|id| fixture.send_message(&mut dealer, &format_quote(id)));
    fixture.gateway.quote_reply = Err(ApiError::new(ErrorCode::InvalidArgument, "invalid"));
    assert!(fixture.answer_call(first_index));
    fixture.gateway.quote_reply = Ok(QuoteState::Sent);
    fixture.expect_messages(&dealer, &["35=AI|117=Q1|297=5", "35=AI|117=Q3|297=5"]);
    emit_state(&mut fixture, QuoteState::Lost);
    fixture.expect_messages(&dealer, &["35=AJ|117=Q2|694=5"]);
}

#[test]
fn report_the_expiry_of_a_price_with_the_longest_lifetime() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    let request = QuoteRequest { is_price_request: true, ..create_request(&[(FX_ID, Side::Buy)], "") };
    fixture.gateway.emit_event(DEALER, EventKind::Request(request.clone()));
    fixture.expect_messages(&dealer, &["35=R"]);
    fixture.send_message(&mut dealer, &format_quote("Q1"));
    fixture.expect_messages(&dealer, &[]);
    fixture.advance_time(vireo_market::MAX_PRICE_LIFETIME_MS);
    fixture
        .gateway
        .emit_event(DEALER, EventKind::Request(QuoteRequest { request_id: Digest([3; 32]), ..request }));
    fixture.run_until_idle();
    fixture.output.clear();

    emit_state(&mut fixture, QuoteState::Expired);

    fixture.expect_messages(&dealer, &["35=AJ|117=Q1|694=3"]);
}

#[test]
fn never_report_the_copy_of_a_quote_as_unsent_after_a_restart() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    fixture.send_message(&mut dealer, &format_quote("Q1"));
    fixture.expect_messages(&dealer, &[]);
    fixture.restart_process();
    fixture.log_on(&mut dealer, "");
    fixture.send_message(&mut dealer, &format!("{}|97=Y", format_quote("Q1")));
    fixture.expect_messages(&dealer, &["35=A", "35=j|372=S|379=Q1|380=1"]);
}

#[test]
fn forward_a_request_that_precedes_the_logon_after_a_restart() {
    for has_other_session in [false, true] {
        let mut fixture = Fixture::new();
        fixture.acceptor.set_reconnection_period(true);
        emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
        if has_other_session {
            fixture.start_session(CLIENT);
        }
        let mut dealer = Peer { member: DEALER, connection: 0, next_sequence: 1 };
        fixture.log_on(&mut dealer, "");
        fixture.expect_messages(&dealer, &["35=A", "35=R"]);
    }
}

#[test]
fn forward_a_request_from_the_catch_up_of_a_gateway_with_an_open_order() {
    let mut fixture = Fixture::new();
    let (mut client, mut dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    fixture.submit_order(&mut client, "A1");
    fixture.restart_process();
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");

    fixture.log_on(&mut dealer, "");

    fixture.expect_messages(&dealer, &["35=A", "35=R"]);
}

#[test]
fn expect_a_stored_session_from_a_restart_until_its_logon() {
    let mut fixture = Fixture::new();
    let list_expected_members = |fixture: &Fixture| {
        let identities = fixture.config.credentials.list_identities().iter();
        let expected = identities.filter(|identity| identity.is_session_expected());
        Vec::from_iter(expected.map(|identity| identity.member.to_string()))
    };
    let mut dealer = fixture.start_session(DEALER);
    fixture.run_until_idle();

    fixture.restart_process();
    assert_eq!(list_expected_members(&fixture), [DEALER]);
    fixture.log_on(&mut dealer, "");

    assert_eq!(list_expected_members(&fixture), [""; 0]);
}

#[test]
#[should_panic(expected = "the quote timeout does not wait for the session")]
fn expect_a_session_after_the_loss_of_its_disk() {
    let mut fixture = Fixture::new();
    fixture.start_session(DEALER);
    fixture.run_until_idle();

    fixture.log.clear();
    fixture.restart_process();

    let identities = fixture.config.credentials.list_identities();
    let is_expected = identities.iter().any(|identity| identity.is_session_expected());
    assert!(is_expected, "the quote timeout does not wait for the session");
}

#[test]
fn forward_no_old_request_to_a_dealer_that_left_in_the_reconnection_period() {
    let mut fixture = Fixture::new();
    fixture.acceptor.set_reconnection_period(true);
    let mut dealer = fixture.start_session(DEALER);
    fixture.close_connection(dealer.connection);
    emit_state(&mut fixture, QuoteState::Lost);
    fixture.run_until_idle();
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    dealer.connection = fixture.open_connection();

    // The server reports the end of the period only with the next input, which is the Logon.
    fixture.acceptor.set_reconnection_period(false);
    fixture.send_message(&mut dealer, &format!("35=A|98=0|108=30|554=token-{DEALER}"));

    fixture.expect_messages(&dealer, &["35=A"]);
}

#[test]
fn resend_the_open_requests_that_follow_a_logon_with_a_gap() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    let emit_numbered_request = |fixture: &mut Fixture, number: u8| {
        let request = create_request(&[(FX_ID, Side::Buy)], &format!("R{number}"));
        let request = QuoteRequest { request_id: Digest([number; 32]), ..request };
        fixture.gateway.emit_event(DEALER, EventKind::Request(request));
        fixture.run_until_idle();
    };
    emit_numbered_request(&mut fixture, 1);
    fixture.close_connection(dealer.connection);
    fixture.log_on(&mut dealer, "");
    emit_numbered_request(&mut fixture, 2);
    fixture.advance_time(vireo_prover::testing::create_market_spec().quote_timeout_ms - 1);
    emit_numbered_request(&mut fixture, 3);
    fixture.send_message(&mut dealer, "35=1|112=ping");
    fixture.expect_messages(&dealer, &["35=A|34=3", "35=R|34=4|58=R2", "35=R|34=5|58=R3", "35=0|34=6"]);
    let original_time = fixture.time.utc;
    fixture.advance_time(1);

    fixture.send_message(&mut dealer, "35=2|7=2|16=0");

    let copy = format!("35=R|34=5|43=Y|122={original_time}|58=R3");
    fixture.expect_messages(&dealer, &["35=4|34=2|36=5", &copy, "35=4|34=6|36=7"]);
}

#[test]
fn resend_the_prices_that_follow_a_logon_with_a_gap() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.close_connection(client.connection);
    fixture.log_on(&mut client, "");
    fixture.send_message(&mut client, "35=R|131=P1|146=1|55=EUR/USD|54=1|38=1000");
    fixture.expect_messages(&client, &["35=A|34=3", "35=S|34=4"]);

    fixture.send_message(&mut client, "35=2|7=2|16=0");

    fixture.expect_messages(&client, &["35=8|34=2|43=Y", "35=4|34=3|36=4", "35=S|34=4|43=Y|131=P1"]);
}

#[test]
fn refuse_a_second_quote_that_differs_only_in_its_expiry() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    let (start_ms, refusal) = (fixture.time.utc.0, ["35=AI|297=5|58=QuoteReqID has another answer"]);

    for (expiry_ms, expected) in [(5_000, &[][..]), (5_000, &[]), (4_000, &refusal)] {
        let expiry = UtcTimestamp(start_ms + expiry_ms);
        fixture.send_message(&mut dealer, &format!("{}|62={expiry}", format_quote("Q1")));
        fixture.expect_messages(&dealer, expected);
        fixture.advance_time(100);
    }
}

#[test]
fn count_a_lifetime_from_the_first_quote_that_the_core_does_not_refuse() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[(FX_ID, Side::Buy)], "");
    fixture.expect_messages(&dealer, &["35=R"]);
    let quote = format!("{}|62={}", format_quote("Q1"), UtcTimestamp(fixture.time.utc.0 + 5_000));
    fixture.gateway.quote_reply = Err(ApiError::new(ErrorCode::InvalidArgument, "invalid"));
    fixture.send_message(&mut dealer, &quote);
    fixture.expect_messages(&dealer, &["35=AI|297=5"]);
    fixture.gateway.quote_reply = Ok(QuoteState::Sent);

    for _ in 0..2 {
        fixture.advance_time(100);
        fixture.send_message(&mut dealer, &quote);
    }

    fixture.expect_messages(&dealer, &[]);
    let lifetimes_ms = fixture.gateway.answers.iter().map(|call| match call {
        Call::Quote { lifetime_ms, .. } => *lifetime_ms,
        _ => None,
    });
    assert_eq!(lifetimes_ms.collect::<Vec<_>>(), [5_000, 4_900, 4_900].map(Some));
}

#[test]
fn tell_the_gateway_once_that_the_last_member_has_stopped_reading() {
    let mut fixture = Fixture::new();
    let dealer = fixture.start_session(DEALER);
    fixture.close_connection(dealer.connection);
    fixture.run_until_idle();
    emit_state(&mut fixture, QuoteState::Lost);
    assert!(fixture.calls.is_empty() || fixture.answer_call(0));

    let end = Some(vireo_gateway::api::EventCursor::END);
    assert!(matches!(fixture.calls.back(), Some((_, Call::PollEvents(poll))) if poll.cursor == end));
    fixture.run_until_idle();
    assert!(fixture.calls.is_empty());
}
