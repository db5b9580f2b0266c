//! Every field of an order or a quote is honoured, refused, or unable to change the trade.

use vireo_fix::codec::MessageType;
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{
    dictionary::Dictionary,
    fixture::*,
    quotes::{REQUEST_ID, emit_request},
};

const PACKAGE_QUOTE: &str = "55=[N/A]|555=2|600=EUR/USD|681=1.25|600=[N/A]|602=US91282CLF67|684=99.5";

/// Checks that the only answer to `fields` matches `pattern` and names `tag`, and that the gateway has nothing.
#[track_caller]
fn expect_refusal(fixture: &mut Fixture, peer: &mut Peer, fields: &str, pattern: &str, tag: u32) {
    fixture.send_message(peer, fields);
    let answer = fixture.expect_messages(peer, &[pattern]).remove(0);
    assert!(answer.get_value(58).starts_with(&format!("tag {tag}")), "{fields} got {answer:?}");
    assert!(fixture.gateway.orders.is_empty() && fixture.gateway.answers.is_empty());
}

fn start_dealer(lines: &[(&str, Side)]) -> (Fixture, Peer) {
    let mut fixture = Fixture::new();
    let dealer = fixture.start_session(DEALER);
    emit_request(&mut fixture, lines, "");
    fixture.expect_messages(&dealer, &["35=R"]);
    (fixture, dealer)
}

#[test]
fn reject_an_order_with_an_unsupported_tag_by_its_number() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (fields, tag) in [
        ("192=100|193=20270430", 192),
        ("193=20270430", 193),
        ("78=2|79=A|80=50|79=B|80=50", 78),
        ("168=20270128-18:00:00", 168),
        ("236=4.1", 236),
        ("115=client-1", 115),
        ("9999=1", 9999),
    ] {
        for order in [BOND_ORDER, FX_ORDER, PACKAGE_ORDER] {
            let pattern = format!("35=3|371={tag}|373=2");
            expect_refusal(&mut fixture, &mut client, &format!("{order}|11=A1|{fields}"), &pattern, tag);
        }
    }
    let limit_outside_legs = PACKAGE_ORDER.replace("555=", "11=A1|566=1.1|555=");
    expect_refusal(&mut fixture, &mut client, &limit_outside_legs, "35=3|373=15", 600);
}

#[test]
fn refuse_an_order_whose_values_the_trade_would_not_meet() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for (order, fields, tag) in [
        (FX_ORDER, "63=2|20001=P", 63),
        (FX_ORDER, "63=3|20001=O", 63),
        (FX_ORDER, "63=6", 63),
        (FX_ORDER, "63=M3", 63),
        (FX_ORDER, "63=M3|64=20270129", 63),
        (FX_ORDER, "1=fund-7", 1),
        (FX_ORDER, "453=1|448=fund-7|452=24", 452),
        (FX_ORDER, "854=1", 854),
        (FX_ORDER, "167=OPT", 167),
        (FX_ORDER, "120=GBP", 120),
        (FX_ORDER, "110=101", 110),
        (FX_ORDER, "75=20270127", 75),
        (FX_ORDER, "48=US91282CLF67", 55),
        (FX_ORDER, "48=EURUSD|22=4", 22),
        (BOND_ORDER, "167=REPO", 167),
        (BOND_ORDER, "223=4", 223),
        (BOND_ORDER, "541=20990101", 541),
        (PACKAGE_ORDER, "63=3|20001=P", 63),
        (PACKAGE_ORDER, "587=M3", 587),
        (PACKAGE_ORDER, "609=OPT", 609),
    ] {
        expect_refusal(&mut fixture, &mut client, &format!("{order}|{fields}|11=A1"), "150=8|103=11", tag);
    }
}

#[test]
fn honour_the_terms_that_an_engine_commonly_states() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    let parties = "453=3|448=dealer-0|447=D|452=1|448=client-0|452=3|448=trader|452=11|802=1|523=desk|803=24";
    let fields = format!("1=client-0|21=1|50=desk|59=4|60={}|75=20270128|854=0|{parties}", fixture.time.utc);
    for order in [
        format!("{BOND_ORDER}|11=A|167=TNOTE|460=6|223=3.8750|63=6|64=20270129|107=note"),
        format!("{FX_ORDER}|11=B|48=EURUSD|22=8|167=FOR|460=4|63=0|120=USD|110=100"),
        format!("{PACKAGE_ORDER}|11=C|167=MLEG|20003=2|20004=EUR|20005=1.1|20004=USD|20005=1"),
    ] {
        fixture.send_message(&mut client, &format!("{order}|{fields}"));
        fixture.expect_messages(&client, &["150=0"]);
    }
    for (order, _) in fixture.gateway.orders.values() {
        assert_eq!((&order.dealers[..], order.mode), (&[parse_member(DEALER)][..], Mode::Proven.into()));
    }
    let expected =
        [("EUR", "1.1"), ("USD", "1")].map(|(code, value)| (code.parse().unwrap(), value.parse().unwrap()));
    assert!(fixture.gateway.get_terms("C").currency_values == expected);
}

#[test]
fn refuse_a_quote_that_is_indicative_or_differs_from_its_request() {
    let (mut fixture, mut dealer) = start_dealer(&[(FX_ID, Side::Buy)]);
    let quote = format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|133=1.25");
    for (fields, tag) in [
        ("537=0", 537),
        ("64=20270430", 64),
        ("63=M3", 63),
        ("15=USD", 15),
        ("38=99.99", 38),
        ("54=2", 54),
        ("453=1|448=client-1|452=17", 448),
    ] {
        expect_refusal(&mut fixture, &mut dealer, &format!("{quote}|{fields}"), "35=AI|297=5", tag);
    }
    expect_refusal(&mut fixture, &mut dealer, &format!("{quote}|191=0.002"), "35=3|373=2", 191);
    fixture.send_message(
        &mut dealer,
        &format!("{quote}|537=1|64=20270129|15=EUR|38=100|54=1|453=1|448=client-0|452=17"),
    );
    fixture.expect_messages(&dealer, &[]);
    assert_eq!(fixture.gateway.answers.len(), 1);
}

/// No decoder accepts an empty value, so a message that has one and reaches the gateway had it ignored.
#[test]
fn ignore_no_tag_of_an_order_or_a_quote_but_the_informational_ones() {
    // The sub-ids, locations, encoding and hops of the header, the framing, and a quote's prices and size for the
    // side that was not requested.
    const OTHER_IGNORED_TAGS: [u32; 16] =
        [8, 9, 50, 57, 142, 143, 347, 369, 627, 628, 629, 630, 10, 132, 134, 681];
    let (dictionary, quote) = (Dictionary::load_standard(), format!("35=S|131={REQUEST_ID}|117=Q1"));
    let lines = [(FX_ID, Side::Sell), (BOND_ID, Side::Buy)];
    for (message_type, message, lines) in [
        (MessageType::NewOrderSingle, format!("{BOND_ORDER}|11=ID"), &lines[..]),
        (MessageType::NewOrderSingle, format!("{FX_ORDER}|11=ID"), &lines),
        (MessageType::NewOrderMultileg, format!("{PACKAGE_ORDER}|11=ID"), &lines),
        (MessageType::Quote, format!("{quote}|55=US91282CLF67|133=99.5"), &lines[1..]),
        (MessageType::Quote, format!("{quote}|{PACKAGE_QUOTE}"), &lines),
    ] {
        let (mut fixture, mut peer) = start_dealer(lines);
        let informational_tags = message_type.get_inbound_tags().unwrap().informational.concat();
        let mut accepted_count = 0;
        for tag in dictionary.list_tags().chain(20_000..20_010) {
            fixture
                .send_message(&mut peer, &format!("{}|{tag}=", message.replace("=ID", &format!("={tag}"))));
            fixture.run_until_idle();
            let count = fixture.gateway.orders.len() + fixture.gateway.answers.len();
            if std::mem::replace(&mut accepted_count, count) < count {
                // A quote needs an open request, so its own age does not matter.
                let is_copy_marker = message_type == MessageType::Quote && matches!(tag, 97 | 122);
                assert!(
                    informational_tags.contains(&tag) || OTHER_IGNORED_TAGS.contains(&tag) || is_copy_marker,
                    "{tag} in {message}"
                );
            }
            if !fixture.is_connected(&peer) {
                peer.next_sequence = 1;
                fixture.log_on(&mut peer, "|141=Y");
            }
        }
        assert!(
            accepted_count >= informational_tags.len(),
            "only {accepted_count} copies of {message} passed"
        );
    }
}

#[test]
fn accept_the_acknowledgement_of_a_confirmation_but_not_its_rejection() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for status in [1, 3, 2] {
        fixture.send_message(
            &mut client,
            &format!("35=AU|664=C{status}|75=20270128|60={}|940={status}", fixture.time.utc),
        );
    }
    fixture.expect_messages(&client, &["35=j|372=AU|379=C2|380=0"]);
}

#[test]
fn report_the_trade_date_of_the_market_and_negative_accrued_interest() {
    // The fixture's noon in UTC is the next day in Auckland.
    let mut fixture = Fixture::new();
    fixture.change_market(|spec| spec.calendar.time_zone = "Pacific/Auckland".parse().unwrap());
    fixture.gateway.accrued = Some(-42);
    let mut client = fixture.start_session(CLIENT);
    fixture.submit_order(&mut client, "A1");
    fixture.gateway.start_trade("A1", "99.5");
    fixture.gateway.advance_trade("A1", SETTLED);
    fixture.expect_messages(&client, &["75=20270129|381=99.50|159=-0.42|118=99.08"; 2]);
}

#[test]
fn accept_every_spelling_of_an_integer_and_a_quantity() {
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for order in [
        format!("{BOND_ORDER}|11=A|854=00|460=06|423=01|110=0.00"),
        format!("{FX_ORDER}|11=B|460=004|423=000000000000000000002"),
        format!("{PACKAGE_ORDER}|607=04|11=C|38=01.00").replace("555=", "555=0"),
    ] {
        fixture.send_message(&mut client, &order);
        fixture.expect_messages(&client, &["150=0"]);
    }

    let (mut fixture, mut dealer) = start_dealer(&[(FX_ID, Side::Buy)]);
    fixture.send_message(
        &mut dealer,
        &format!("35=S|131={REQUEST_ID}|117=Q1|55=EUR/USD|133=1.25|537=01|555=00"),
    );
    fixture.expect_messages(&dealer, &[]);
    assert_eq!(fixture.gateway.answers.len(), 1);
}

#[test]
fn accept_same_day_settlement_only_while_the_business_date_is_today() {
    const HALF_DAY_MS: u64 = 12 * 3_600_000;
    let mut fixture = Fixture::new();
    let mut client = fixture.start_session(CLIENT);
    for fields in ["63=1", "63=1|64=20270129"] {
        expect_refusal(&mut fixture, &mut client, &format!("{FX_ORDER}|11=A|{fields}"), "150=8", 63);
    }

    // It is 20 s before the end of the business date, 2027-01-29.
    fixture.time.utc.0 += 3 * HALF_DAY_MS - 20_000;
    for (order_id, order) in [("B", format!("{FX_ORDER}|63=1")), ("C", format!("{PACKAGE_ORDER}|587=1"))] {
        fixture.send_message(&mut client, &format!("{order}|11={order_id}"));
        fixture.expect_messages(&client, &["150=0"]);
        let terms = fixture.gateway.get_terms(order_id);
        assert_eq!((terms.settlement_date, terms.lifetime_ms), ("2027-01-29".parse().ok(), Some(20_000)));
    }
}
