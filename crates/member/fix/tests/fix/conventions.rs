//! The market conventions by which an engine names an instrument or states an amount.

use vireo_fix::Input;
use vireo_gateway::api::Call;
use vireo_protocol::Side;
use vireo_prover::testing::BOND_ID;

use crate::{
    fixture::*,
    gateway::REQUESTED_PRICE,
    quotes::{REQUEST_ID, emit_request},
    wire::{append_checksum, create_frame},
};

#[test]
fn report_a_terms_amount_to_its_client_and_the_base_amount_to_its_dealer() {
    let mut fixture = Fixture::new();
    let (mut client, dealer) = (fixture.start_session(CLIENT), fixture.start_session(DEALER));
    fixture.send_message(&mut client, &format!("{PACKAGE_ORDER}|556=USD|11=P"));
    fixture.expect_messages(&client, &["150=8|103=11"]);
    let terms = "55=EUR/USD|48=EURUSD|54=2|38=1000.00|15=USD";
    fixture.send_message(&mut client, &format!("35=D|11=A|{terms}|40=2|44=1.3|120=EUR|20001=O"));
    fixture.expect_messages(&client, &[&format!("150=0|{terms}")]);
    fixture.gateway.start_trade("A", "1.0835");
    fixture.expect_messages(&client, &[&format!("150=F|{terms}|31=1.0835|119=922.93|120=EUR")]);
    fixture
        .expect_messages(&dealer, &["150=F|55=EUR/USD|54=2|38=922.93|15=EUR|31=1.0835|119=1000.00|120=USD"]);
}

#[test]
fn take_the_offer_from_a_client_that_sells_the_terms_currency() {
    let mut fixture = Fixture::new();
    let mut dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, &[("EURUSD:terms", Side::Sell)], "");
    fixture.expect_messages(&dealer, &["35=R|55=EUR/USD|48=EURUSD|54=2|38=100.00|15=USD"]);
    let quote = format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|132=1.2|133=1.25");
    for (currency, patterns) in [("", &["35=AI|297=5"][..]), ("|15=EUR", &["35=AI|297=5"]), ("|15=USD", &[])]
    {
        fixture.send_message(&mut dealer, &format!("{quote}{currency}"));
        fixture.expect_messages(&dealer, patterns);
    }
    assert!(
        matches!(&fixture.gateway.answers[..], [Call::Quote { prices, .. }] if *prices == [800_000_000_000])
    );
}

#[test]
fn quote_a_terms_amount_with_its_currency_and_the_bid_or_offer_of_the_base_currency() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, price_tag, absent_fields) in [
        ("54=1|15=USD", 132, "133="),
        ("54=2|15=USD", 133, "132="),
        ("54=1", 133, "132=|15="),
        ("54=2", 132, "133=|15="),
    ] {
        let terms = format!("55=EUR/USD|{fields}|38=1000.00");
        fixture.send_message(&mut client, &format!("35=R|131=A|146=1|{terms}"));
        let expected_quote = format!("35=S|131=A|{terms}|{price_tag}={REQUESTED_PRICE}|{absent_fields}");
        fixture.expect_messages(&client, &[&expected_quote]);
    }
}

#[test]
fn accept_a_cusip_only_if_it_names_the_listed_bond() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, pattern, text) in [
        ("11=A|55=[N/A]|48=91282CLF6|22=1", "150=0|48=US91282CLF67|22=4", ""),
        ("11=B|55=91282CLF6|48=91282CLF6|22=1", "150=0", ""),
        ("11=C|55=91282CLF6", "150=0", ""),
        ("11=D|55=[N/A]|48=91282CLF7|22=1", "150=8|103=1", "check digit is wrong"),
        ("11=E|55=[N/A]|48=US91282CLF67|22=1", "150=8|103=1", "not a valid CUSIP"),
        ("11=F|55=[N/A]|48=037833100|22=1", "150=8|103=1", "not listed"),
        ("11=G|55=EUR/USD|48=91282CLF6|22=1", "150=8|103=11", "tag 55"),
    ] {
        fixture.send_message(&mut client, &format!("35=D|54=1|38=100|40=1|{fields}"));
        let report = fixture.expect_messages(&client, &[pattern]).remove(0);
        assert!(text.is_empty() || report.get_value(58).contains(text), "{report:?}");
    }
    let package = PACKAGE_ORDER.replace("602=US91282CLF67", "602=91282CLF6|603=1");
    fixture.send_message(&mut client, &format!("{package}|11=H"));
    fixture.expect_messages(&client, &["150=0"]);
    for order_id in ["A", "B", "C", "H"] {
        assert_eq!(fixture.gateway.get_terms(order_id).lines[0].instrument.as_str(), BOND_ID);
    }
}

#[test]
fn accept_free_text_and_a_trader_name_in_iso_8859_1() {
    let mut fixture = Fixture::new();
    let client = fixture.start_session(CLIENT);
    let cases = [
        ("Z~rich".to_owned(), "Z\u{fffd}rich".to_owned()),
        ("Zürich".to_owned(), "Zürich".to_owned()),
        ("~".repeat(128), "\u{fffd}".repeat(42)),
    ];
    for (sequence, (text, expected)) in (2..).zip(cases) {
        let fields = format!("{FX_ORDER}|11=A{sequence}|58={text}|453=1|448=M~ller|452=11");
        let mut frame = create_frame(&fixture.add_header(&client, sequence, &fields));
        frame.truncate(frame.len() - "10=000|".len());
        frame.iter_mut().filter(|byte| **byte == b'~').for_each(|byte| *byte = 0xfc);

        fixture.deliver_input(Input::Received(client.connection, append_checksum(frame)));

        fixture.expect_messages(&client, &["150=0"]);
        assert_eq!(fixture.gateway.get_terms(&format!("A{sequence}")).reference, expected);
    }
}

#[test]
fn accept_a_minimum_quantity_of_zero() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for quantity in ["0", "0.00"] {
        fixture.send_message(&mut client, &format!("{FX_ORDER}|11=A{quantity}|110={quantity}"));
        fixture.expect_messages(&client, &["150=0"]);
    }
}
