//! Netted orders, their requests and quotes, and the reports of their obligations.
//!
//! The business date starts as Friday, 2027-01-29.

use vireo_gateway::api::{EventKind, Failure, ObligationStep, OrderMode, QuoteRequest};
use vireo_market::Tenor;
use vireo_protocol::Side;
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{
    fixture::*,
    quotes::{REQUEST_ID, create_request},
};

const BOND_LEG: &str = "600=[N/A]|602=US91282CLF67|624=1|687=100";
const FX_LEG: &str = "600=EUR/USD|624=2|687=50";

fn create_package(bond_fields: &str, fx_fields: &str) -> String {
    format!("35=AB|54=B|40=1|555=2|{BOND_LEG}{bond_fields}|{FX_LEG}{fx_fields}")
}

fn set_bond_settlement_days(fixture: &mut Fixture, day_count: u8) {
    fixture.update_market(|spec| {
        spec.settlement_terms.settlement_days.insert(BOND_ID.parse().unwrap(), day_count);
    });
}

pub fn emit_netted_request(fixture: &mut Fixture, lines: &[(&str, Side)], date: &str) {
    let request =
        QuoteRequest { is_netted: true, settlement_date: date.parse().unwrap(), ..create_request(lines, "") };
    fixture.gateway.emit_event(DEALER, EventKind::Request(request));
}

/// Books a bond for T+1, and consumes the fills of `client` and of each of `dealers`.
#[track_caller]
fn book_trade(fixture: &mut Fixture, client: &mut Peer, dealers: &[&Peer], order_id: &str) {
    fixture.send_message(client, &format!("{BOND_ORDER}|11={order_id}|63=2"));
    fixture.expect_messages(client, &["150=0"]);
    fixture.gateway.start_trade(order_id, "99.5");
    for peer in [&*client].iter().chain(dealers) {
        fixture.expect_messages(peer, &["150=F|39=2|58=booked|64=20270201|157=170"]);
    }
}

#[test]
fn decode_the_mode_and_the_date_of_each_settlement_type() {
    let mut fixture = Fixture::new();
    set_bond_settlement_days(&mut fixture, 1);
    let mut client = fixture.start_session(CLIENT);
    let create_mode = |day_count| OrderMode::Netted(Some(Tenor::BusinessDays(day_count)));
    let regular = OrderMode::Netted(Some(Tenor::Regular));
    let cases = [
        (BOND_ORDER.to_owned(), OrderMode::Proven, None),
        (format!("{FX_ORDER}|63=0"), OrderMode::Proven, None),
        (format!("{FX_ORDER}|63=6|64=20270129"), OrderMode::Proven, Some("2027-01-29")),
        (format!("{BOND_ORDER}|63=0"), regular, None),
        (format!("{FX_ORDER}|63=0|20001=N"), regular, None),
        (format!("{BOND_ORDER}|20001=N"), OrderMode::Netted(None), None),
        (format!("{BOND_ORDER}|20001=N|64=20270129"), OrderMode::Netted(None), Some("2027-01-29")),
        (format!("{BOND_ORDER}|63=1|20001=N"), create_mode(0), None),
        (format!("{BOND_ORDER}|63=2|64=20270201"), create_mode(1), Some("2027-02-01")),
        (format!("{FX_ORDER}|63=3"), create_mode(2), None),
        (format!("{FX_ORDER}|63=4"), create_mode(3), None),
        (format!("{FX_ORDER}|63=5"), create_mode(4), None),
        (format!("{FX_ORDER}|63=9"), create_mode(5), None),
        (format!("{FX_ORDER}|63=6|64=20270430"), OrderMode::Netted(None), Some("2027-04-30")),
        (format!("{PACKAGE_ORDER}|63=3"), create_mode(2), None),
        (create_package("|587=2", "|587=2"), create_mode(1), None),
        (create_package("|587=6|588=20270203", "|588=20270203"), OrderMode::Netted(None), Some("2027-02-03")),
    ];
    for (index, (order, mode, date)) in cases.into_iter().enumerate() {
        fixture.send_message(&mut client, &format!("{order}|11={index}"));
        fixture.expect_messages(&client, &["150=0"]);
        let terms = fixture.gateway.get_terms(&index.to_string());
        assert_eq!(
            (terms.mode, terms.settlement_date),
            (mode, date.map(|date| date.parse().unwrap())),
            "{order}"
        );
    }
}

#[test]
fn refuse_a_date_that_the_order_would_not_meet_with_its_cause() {
    let mut fixture = Fixture::new();
    set_bond_settlement_days(&mut fixture, 1);
    let mut client = fixture.start_session(CLIENT);
    for (order, cause) in [
        (format!("{BOND_ORDER}|63=0|20001=P"), "needs a netted order and not 20001=P"),
        (format!("{FX_ORDER}|63=3|20001=O"), "needs a netted order and not 20001=O"),
        (format!("{FX_ORDER}|63=6|64=20270201|20001=P"), "needs a netted order"),
        (format!("{FX_ORDER}|64=20270201"), "tag 64 must be 20270129"),
        (format!("{FX_ORDER}|63=0|64=20270202"), "tag 64 must be 20270129"),
        (format!("{BOND_ORDER}|63=2|64=20270202"), "is 2027-02-01, but settlement_date is 2027-02-02"),
        (format!("{BOND_ORDER}|63=0|64=20270129"), "is 2027-02-01, but settlement_date is 2027-01-29"),
        (format!("{FX_ORDER}|63=6|64=20270130"), "is on a weekend"),
        (format!("{FX_ORDER}|63=6|64=20270127"), "is before the business date"),
        (format!("{FX_ORDER}|63=2|64=2027021"), "tag 64: expected a date"),
        (format!("{FX_ORDER}|63=6|20001=N"), "only beside tag 64"),
        (format!("{FX_ORDER}|63=7|20001=N"), "tag 63 must be"),
        (format!("{PACKAGE_ORDER}|63=0"), "a package has one date"),
        (create_package("|587=2", "|587=3"), "tag 587 must be the same"),
        (create_package("|587=1", "|587=6|588=20270203"), "but settlement_date is 2027-02-03"),
        (create_package("|588=20270129", "|587=6|588=20270203"), "tag 588 must be the same"),
        (create_package("", "|587=6|588=20270203"), "must be in every leg"),
        (format!("{FX_ORDER}|44=1.1|117=Q|63=3").replace("40=1", "40=D"), "not a price request"),
    ] {
        fixture.send_message(&mut client, &format!("{order}|11=A"));
        let report = fixture.expect_messages(&client, &["150=8"]).remove(0);
        assert!(report.get_value(58).contains(cause), "{order} got {report:?}");
    }
    assert!(fixture.gateway.orders.is_empty());
    for terms in ["55=EUR/USD|63=3", "55=EUR/USD|63=6|64=20270201", "55=US91282CLF67|63=0"] {
        fixture.send_message(&mut client, &format!("35=R|131=A|146=1|{terms}|54=1|38=1000"));
        let rejection = fixture.expect_messages(&client, &["35=AG|658=99"]).remove(0);
        assert!(rejection.get_value(58).ends_with("not a price request"), "{rejection:?}");
    }
}

#[test]
fn show_a_dealer_the_mode_and_the_date_and_refuse_a_quote_for_another_date() {
    let quote = format!("35=S|131={REQUEST_ID}|117=Q1");
    let single = format!("{quote}|55=US91282CLF67|133=99.5");
    let package = format!("{quote}|55=[N/A]|555=2|600=US91282CLF67|684=99.5|600=EUR/USD|684=1.25");
    let lines = [(BOND_ID, Side::Buy), (FX_ID, Side::Buy)];
    for (lines, quote, netted_date, refused, accepted) in [
        (&lines[..1], &single, None, &["63=0", "63=2", "63=6|64=20270201"][..], &["63=6|64=20270129"][..]),
        (
            &lines[..1],
            &single,
            Some("2027-02-01"),
            &["64=20270129", "63=1", "63=3|64=20270201", "63=6"],
            &["64=20270201", "63=0", "63=2", "63=6|64=20270201"],
        ),
        (&lines[..1], &single, Some("2027-01-29"), &["63=0"], &["63=1"]),
        (
            &lines,
            &package,
            Some("2027-02-01"),
            &["63=0", "587=0", "588=20270202"],
            &["63=2|587=2|588=20270201"],
        ),
    ] {
        let mut fixture = Fixture::new();
        set_bond_settlement_days(&mut fixture, 1);
        let mut dealer = fixture.start_session(DEALER);
        let pattern = if let Some(date) = netted_date {
            emit_netted_request(&mut fixture, lines, date);
            format!("35=R|63=6|64={}", date.replace('-', ""))
        } else {
            fixture.gateway.emit_event(DEALER, EventKind::Request(create_request(lines, "")));
            "35=R|63=|64=20270129".to_owned()
        };
        fixture.expect_messages(&dealer, &[&pattern]);
        for (cases, patterns) in [(refused, &["35=AI|297=5"][..]), (accepted, &[])] {
            for fields in cases {
                fixture.send_message(&mut dealer, &format!("{quote}|{fields}"));
                fixture.expect_messages(&dealer, patterns);
            }
        }
        fixture.send_message(&mut dealer, &format!("35=AG|131={REQUEST_ID}|63=6|64=20270201"));
        fixture.expect_messages(&dealer, &[]);
        assert_eq!(fixture.gateway.answers.len(), accepted.len() + 1);
    }
}

#[test]
fn report_an_order_without_credit() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    fixture.send_message(&mut client, &format!("{BOND_ORDER}|11=A|63=2"));
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.fail_order("A", Failure::CreditLimit, true);
    fixture.expect_messages(&client, &["150=4|58=credit_limit"]);
}

#[test]
fn confirm_only_the_settlement_and_cancel_the_fill_of_a_cancelled_obligation() {
    let mut fixture = Fixture::new();
    let (mut client, dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    ["A", "B"].into_iter().for_each(|id| book_trade(&mut fixture, &mut client, &[&dealer], id));
    fixture.roll_date("2027-02-01");
    for step in [ObligationStep::Tendered, ObligationStep::Released, ObligationStep::CancellationProposed] {
        fixture.gateway.advance_obligations(&["A", "B"], step);
    }
    fixture.send_message(&mut client, "35=H|11=A");
    fixture.expect_messages(&client, &["150=I|39=2|58=booked"]);
    fixture.expect_messages(&dealer, &[]);

    fixture.gateway.advance_obligations(&["A"], ObligationStep::Settled);
    fixture.gateway.advance_obligations(&["B"], ObligationStep::Cancelled);

    let nullifier = fixture.gateway.get_status("B").nullifier;
    for (peer, party) in [(&client, 'C'), (&dealer, 'D')] {
        let cancellation = format!("150=H|39=4|58=cancelled|19={nullifier:.24}-{party}F1");
        fixture.expect_messages(peer, &["35=AK|665=4|64=20270201|75=20270128|157=170", &cancellation]);
    }
    for (request, answer) in [
        ("35=H|11=A".to_owned(), "150=I|39=2|58=settled"),
        ("35=H|11=B".to_owned(), "150=I|39=4|14=0|58=cancelled"),
        (format!("{BOND_ORDER}|11=B|63=2"), "150=I|39=4|58=cancelled"),
        ("35=F|11=C|41=B".to_owned(), "35=9|39=4|102=0"),
    ] {
        fixture.send_message(&mut client, &request);
        fixture.expect_messages(&client, &[answer]);
    }
}

#[test]
fn report_a_missed_due_date_once_across_restarts_and_takeovers() {
    // The small generations renew each record.
    for generation_bytes in [1 << 20, 1] {
        let mut fixture = Fixture::with_generation_bytes(generation_bytes);
        let mut client = fixture.start_session(CLIENT);
        ["A", "B"].into_iter().for_each(|id| book_trade(&mut fixture, &mut client, &[], id));
        // The settlement date becomes a holiday, so the trades are due a day later.
        fixture.update_market(|spec| {
            let holidays = ["2027-02-01".parse().unwrap()].into();
            spec.settlement_terms.currency_holidays.insert("USD".parse().unwrap(), holidays);
        });
        fixture.roll_date("2027-02-02");
        fixture.expect_messages(&client, &[]);

        // The roll reaches the acceptor before the settlement that preceded it.
        fixture.gateway.advance_obligations(&["A"], ObligationStep::Settled);
        fixture.roll_date("2027-02-03");
        fixture.expect_messages(&client, &["35=AK|11=A", "150=I|39=2|11=B|58=failing|97="]);

        for _ in 0..20 {
            fixture.start_takeover(10);
            fixture.log_on(&mut client, "");
            fixture.expect_messages(&client, &["35=A"]);
        }
        fixture.roll_date("2027-02-04");
        fixture.send_message(&mut client, "35=H|11=B|790=R");
        fixture.expect_messages(&client, &["150=I|790=R|58=failing"]);
        fixture.restart_process();
        fixture.gateway.advance_obligations(&["B"], ObligationStep::Settled);
        fixture.log_on(&mut client, "");
        fixture.expect_messages(&client, &["35=A", "35=AK|11=B|64=20270201|97="]);
    }
}

#[test]
fn report_the_events_of_an_absence_in_order_and_replay_them() {
    let mut fixture = Fixture::new();
    let (mut client, mut dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    fixture.run_until_idle();
    fixture.close_connection(dealer.connection);
    book_trade(&mut fixture, &mut client, &[], "A");
    fixture.gateway.advance_obligations(&["A"], ObligationStep::Cancelled);
    fixture.expect_messages(&client, &["150=H"]);
    ["B", "C"].into_iter().for_each(|id| book_trade(&mut fixture, &mut client, &[], id));
    fixture.gateway.advance_obligations(&["B"], ObligationStep::Settled);
    fixture.roll_date("2027-02-02");
    fixture.run_until_idle();

    for (logon_fields, flag) in [("", "97="), ("|20002=Y", "97=Y")] {
        fixture.log_on(&mut dealer, logon_fields);
        let reports = ["58=booked", "150=H", "58=booked", "58=booked", "35=AK", "58=failing"]
            .map(|pattern| format!("{pattern}|{flag}"));
        let patterns = Vec::from_iter(["35=A"].into_iter().chain(reports.iter().map(String::as_str)));
        fixture.expect_messages(&dealer, &patterns);
        fixture.close_connection(dealer.connection);
    }
}

#[test]
fn answer_a_repeated_order_with_its_status_after_its_tags_have_changed_their_meaning() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let forward = format!("{FX_ORDER}|63=6|64=20270201");
    let orders = [format!("{forward}|11=A"), format!("{BOND_ORDER}|63=0|11=B"), format!("{forward}|11=C")];
    orders.iter().for_each(|order| fixture.send_message(&mut client, order));
    fixture.expect_messages(&client, &["150=0"; 3]);
    ["A", "B"].into_iter().for_each(|id| fixture.gateway.start_trade(id, "1.25"));
    fixture.expect_messages(&client, &["58=booked", "58=settled", "35=AK"]);
    fixture.roll_date("2027-02-01");
    set_bond_settlement_days(&mut fixture, 1);

    for (order, status) in orders.iter().zip(["39=2|58=booked", "39=2|58=settled", "39=0"]) {
        fixture.send_message(&mut client, order);
        fixture.expect_messages(&client, &[&format!("150=I|{status}")]);
        fixture.send_message(&mut client, &order.replace("38=100", "38=200"));
        fixture.expect_messages(&client, &["150=8|103=6"]);
    }
}

/// Returns a session whose order `A`, with `fields`, has settled at once, and whose bond has since become T+1.
fn settle_before_a_later_regular_date(fields: &str) -> (Fixture, Peer, String) {
    let mut fixture = Fixture::new();
    let (mut client, order) = (fixture.start_session(CLIENT), format!("{BOND_ORDER}|11=A|{fields}"));
    fixture.send_message(&mut client, &order);
    fixture.expect_messages(&client, &["150=0"]);
    fixture.gateway.start_trade("A", "1.25");
    fixture.expect_messages(&client, &["58=settled", "35=AK"]);
    set_bond_settlement_days(&mut fixture, 1);
    (fixture, client, order)
}

#[test]
fn answer_a_repeated_order_with_its_status_although_its_regular_date_would_refuse_a_new_one() {
    for fields in ["63=0|20001=P", "63=0|75=20270128"] {
        let (mut fixture, mut client, order) = settle_before_a_later_regular_date(fields);
        fixture.time.utc.0 += 86_400_000;

        fixture.send_message(&mut client, &order);
        fixture.expect_messages(&client, &["150=I|39=2"]);
        fixture.send_message(&mut client, &order.replace("38=100", "38=200"));
        fixture.expect_messages(&client, &["150=8|103=6"]);
        fixture.send_message(&mut client, &order.replace("11=A", "11=B"));
        assert_ne!(fixture.expect_messages(&client, &["150=8|11=B"])[0].get_value(103), "6");
    }
}

#[test]
fn compare_a_repeated_order_in_its_earlier_mode_after_a_takeover() {
    let (mut fixture, mut client, order) = settle_before_a_later_regular_date("63=0");
    fixture.send_message(&mut client, &order);
    while fixture.sync_command().is_some() {}

    fixture.start_takeover(600);
    fixture.log_on(&mut client, "");

    fixture.expect_messages(&client, &["35=A", "150=I|39=2"]);
}

#[test]
fn continue_a_set_whose_confirmations_exceed_the_window() {
    // Each package has 128 fills and 128 Confirmations, and the window holds 16,384 reports.
    const TRADE_COUNT: usize = 140;
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let read_reports = |fixture: &mut Fixture, client: &mut Peer| {
        fixture.run_until_idle();
        fixture.advance_time(2_000);
        fixture.run_until_idle();
        let messages = fixture.take_messages(client);
        for id in messages.iter().filter_map(|message| message.find_value(112)) {
            fixture.send_message(client, &format!("35=0|112={id}"));
        }
        Vec::from_iter(messages.iter().filter_map(|message| message.find_value(664).map(str::to_owned)))
    };
    let order_ids = Vec::from_iter((0..TRADE_COUNT).map(|index| index.to_string()));
    for id in &order_ids {
        let legs = [FX_LEG; 128].join("|");
        fixture.send_message(&mut client, &format!("35=AB|11={id}|54=B|40=1|63=2|555=128|{legs}"));
        fixture.run_until_idle();
        fixture.gateway.start_trade(id, "1.25");
        read_reports(&mut fixture, &mut client);
    }
    read_reports(&mut fixture, &mut client);

    let order_ids = Vec::from_iter(order_ids.iter().map(String::as_str));
    fixture.gateway.advance_obligations(&order_ids, ObligationStep::Settled);

    let mut ids = read_reports(&mut fixture, &mut client);
    assert_eq!(ids.len(), 16_384);
    ids.extend(read_reports(&mut fixture, &mut client));
    assert_eq!(ids.len(), TRADE_COUNT * 128);
    assert_eq!(std::collections::BTreeSet::from_iter(&ids).len(), ids.len());
}
