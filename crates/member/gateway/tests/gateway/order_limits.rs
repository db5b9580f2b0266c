//! The limit that every order signs, its funding, and what its failure tells the client.

use vireo_gateway::api::*;
use vireo_market::{Instrument, InstrumentId, ReferenceValue};
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::{BOND_ID, FX_ID};

use crate::{changes::create_fx_order, fixture::*};

#[test]
fn limit_an_order_by_its_collar_and_fund_it_no_further() {
    let mut fixture = Fixture::new_funded(1);
    fixture.deposit_notes(CLIENT, "USD", &[2 * MILLION]);
    fixture.prices = [(DEALERS[0], "1007.5"), (DEALERS[1], "120.01")].into();

    fixture.submit_order(&create_order("outside", MILLION, Mode::Proven)).unwrap();
    assert_eq!(fixture.wait_for_failure("outside"), Failure::NoTrade);
    fixture.prices.insert(DEALERS[1], "120");
    fixture.submit_order(&create_order("inside", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("inside", DEALERS[1]);
    let order = &fixture.auctions[0].1.order;
    assert_eq!(order.terms.limits, [fixture.get_bond().parse_price("120").unwrap()]);
    assert_eq!(
        (order.get_authorization().attempt, order.terms.funding[0].get_amount()),
        (0, Some(2 * MILLION))
    );
}

#[test]
fn end_an_order_in_the_same_way_whatever_the_dealers_answer() {
    for (cash, expected) in [(MILLION * 9 / 10, Failure::Unfunded), (MILLION * 105 / 100, Failure::NoTrade)] {
        // The dealers decline, quote beyond the client's funds, or quote outside its limit.
        for (holding, price) in [(1, "110"), (MILLION, "110"), (MILLION, "130")] {
            let mut fixture = Fixture::new(2);
            fixture.deposit_notes(CLIENT, "USD", &[cash]);
            DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[holding]));
            fixture.prices = DEALERS.map(|dealer| (dealer, price)).into();
            fixture.run_for(20_000);

            let status = fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap().status;
            fixture.wait_for_failure("a");

            let states: Vec<_> =
                fixture.list_order_statuses("a").iter().map(|status| status.state.clone()).collect();
            assert_eq!(
                states,
                [false, true].map(|is_final| OrderState::Failed { failure: expected, is_final })
            );
            let requests = fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_)));
            assert_eq!(requests.count(), DEALERS.len());
            let final_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms);
            let accepted_ms = status.deadline_ledger_ms.unwrap() - 30_000;
            assert!((10_000..11_500).contains(&(final_ms - accepted_ms)));
        }
    }
}

#[test]
fn report_a_quote_timeout_if_a_dealer_is_late() {
    let mut fixture = Fixture::new_funded(3);
    fixture.prices = [(DEALERS[0], "130")].into();

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    assert_eq!(fixture.wait_for_failure("a"), Failure::QuoteTimeout);
}

#[test]
fn enforce_the_quantity_and_price_controls_of_a_client() {
    let mut fixture = Fixture::new_funded(4);
    let [min_price, max_price] = ["90", "99"].map(|price| fixture.get_bond().parse_price(price).ok());
    let bounds = InstrumentLimits { max_quantity: Some(MILLION), min_price, max_price };
    let instruments = [(BOND_ID.parse().unwrap(), bounds)].into();
    let limits = DealerLimits { instruments, is_restricted_to_instruments: true, ..DealerLimits::default() };
    fixture.send_call(CLIENT, Call::SetDealerLimits { member: parse_member(CLIENT), limits }).unwrap();
    let order = create_order("a", MILLION, Mode::Proven);
    let line = || order.lines[0].clone();

    for (lines, expected_text) in [
        (vec![line(), NewOrderLine { quantity: 1, ..line() }], "max_quantity"),
        (vec![NewOrderLine { limit_price: max_price.map(|price| price + 1), ..line() }], "max_price"),
        (vec![NewOrderLine { side: Side::Sell, limit_price: Some(1), ..line() }], "min_price"),
        (vec![NewOrderLine { instrument: FX_ID.parse().unwrap(), ..line() }], FX_ID),
    ] {
        let error = fixture.submit_order(&NewOrder { lines, ..order.clone() }).unwrap_err();
        assert!(error.code == ErrorCode::Refused && error.message.contains(expected_text), "{error}");
    }
    fixture.submit_order(&order).unwrap();

    assert_eq!(fixture.wait_for_failure("a"), Failure::NoTrade);
}

#[test]
fn refuse_an_invalid_lifetime_or_list_of_currency_values() {
    let mut fixture = Fixture::new(5);
    let order = || create_order("a", MILLION, Mode::Proven);
    for (order, expected_text) in [
        (NewOrder { lifetime_ms: Some(2_999), ..order() }, "lifetime_ms must be from 3000 to 3600000"),
        (NewOrder { lifetime_ms: Some(u64::MAX), ..order() }, "lifetime_ms"),
        (
            NewOrder { currency_values: vec![("USD".parse().unwrap(), ReferenceValue::ONE); 2], ..order() },
            "USD twice",
        ),
    ] {
        let error = fixture.submit_order(&order).unwrap_err();
        assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(expected_text), "{error}");
    }
}

#[test]
fn start_no_auction_for_a_buy_whose_least_cost_is_out_of_range() {
    let mut fixture = Fixture::new_funded(1);
    let mut order = create_order("a", vireo_market::MAX_AMOUNT, Mode::Proven);
    order.lines[0].instrument = "EURUSD".parse().unwrap();

    fixture.submit_order(&order).unwrap();

    assert_eq!(fixture.wait_for_failure("a"), Failure::Unfunded);
    assert!(!fixture.events.iter().any(|event| matches!(event.kind, EventKind::Request(_))));
}

#[test]
fn apply_the_limits_of_an_inverted_pair_to_its_new_listing() {
    let (mut spec, inverted_id) = (vireo_prover::testing::create_market_spec(), "USDEUR".parse().unwrap());
    let pair = spec.instruments.iter().find(|instrument| instrument.id.as_str() == FX_ID).unwrap().clone();
    spec.instruments.insert(0, Instrument { id: InstrumentId::clone(&inverted_id), ..pair });
    let mut fixture = Fixture::with_market(1, spec).fund_members();
    DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, "EUR", &[10 * MILLION]));
    fixture.prices = [(DEALERS[0], "1.0838"), (DEALERS[1], "1.0837")].into();
    let limit_quantity = |fixture: &mut Fixture, member| {
        let bounds = InstrumentLimits { max_quantity: Some(MILLION - 1), ..Default::default() };
        let limits =
            DealerLimits { instruments: [(inverted_id.clone(), bounds)].into(), ..Default::default() };
        fixture.send_call(member, Call::SetDealerLimits { member: parse_member(member), limits }).unwrap();
    };

    limit_quantity(&mut fixture, DEALERS[1]);
    fixture.submit_order(&create_fx_order("a")).unwrap();
    fixture.wait_for_settlement("a", DEALERS[0]);

    limit_quantity(&mut fixture, CLIENT);
    assert_eq!(fixture.submit_order(&create_fx_order("b")).unwrap_err().code, ErrorCode::Refused);
}
