//! Packages whose lines have different cash currencies.

use std::sync::Arc;

use vireo_market::{
    Auction, CurrencyValue, Instrument, InstrumentKind, MissingReferenceData, VerificationError, check_order,
};
use vireo_protocol::Side;
use vireo_prover::{
    derive_trade,
    testing::{BOND_ID, TestNetwork, create_market_spec, derive_test_key},
};

fn create_network() -> TestNetwork {
    let (mut spec, yen) = (create_market_spec(), "JPY".parse().unwrap());
    let kind = InstrumentKind::Fx { base_currency: "USD".parse().unwrap() };
    spec.instruments.push(Instrument { id: "USDJPY".parse().unwrap(), currency: yen, kind });
    spec.reference_data.currency_values.insert(yen, "0.0065".parse().unwrap());
    TestNetwork { market: Arc::new(spec.try_into().unwrap()), ..TestNetwork::default() }
}

fn parse_values(values: &[(&str, &str)]) -> Vec<CurrencyValue> {
    values.iter().map(|(currency, value)| (currency.parse().unwrap(), value.parse().unwrap())).collect()
}

/// The client buys 1,000,000 of the bond for dollars, and 1,000,000 dollars for yen.
fn create_auction(
    network: &mut TestNetwork,
    mut prices: [[&str; 2]; 2],
    values: &[(&str, &str)],
    is_reversed: bool,
) -> Auction {
    let mut lines = [(BOND_ID, "110"), ("USDJPY", "2000")]
        .map(|(instrument, limit)| network.create_line(instrument, Side::Buy, "1000000", Some(limit)));
    if is_reversed {
        lines.reverse();
        prices.iter_mut().for_each(|quote| quote.reverse());
    }
    let mut draft = network.create_order_draft("package", lines.to_vec(), 2);
    draft.currency_values = parse_values(values);
    network.create_auction(draft, &[&prices[0], &prices[1]])
}

fn assert_winner(prices: [[&str; 2]; 2], values: &[(&str, &str)], expected_dealer: &str) {
    for is_reversed in [false, true] {
        let mut network = create_network();
        let auction = create_auction(&mut network, prices, values, is_reversed);
        check_order(&network.market, &auction.order, 0).unwrap();
        let derived = derive_trade(&auction).unwrap();
        assert_eq!(derived.trade.quote.body.dealer, derive_test_key(expected_dealer), "{prices:?}");
        let mut relation = Default::default();
        derived.witness.append_to(&mut relation);
        relation.check().unwrap();
    }
}

#[test]
fn rank_a_package_over_all_currencies_in_any_line_order() {
    assert_winner([["99.99", "1900"], ["100", "154"]], &[], "dealer-1");
    assert_winner([["101", "153.999999"], ["100", "154"]], &[], "dealer-1");
    // USD 65.00 less, against JPY 9,999 and 10,001 more.
    assert_winner([["99.9935", "154.009999"], ["100", "154"]], &[], "dealer-0");
    assert_winner([["99.9935", "154.010001"], ["100", "154"]], &[], "dealer-1");
}

#[test]
fn rank_a_package_by_its_own_currency_values() {
    let prices = [["99.9935", "154.010001"], ["100", "154"]];
    assert_winner(prices, &[("JPY", "1"), ("USD", "160")], "dealer-0");
}

#[test]
fn name_the_currency_that_has_no_value() {
    let market = create_network().market;
    let [usd, yen, franc] = ["USD", "JPY", "CHF"].map(|code| code.parse().unwrap());
    assert_eq!(
        market.list_currency_values(&[usd, franc], &[]),
        Err(MissingReferenceData::CurrencyValue(franc))
    );
    assert_eq!(
        market.list_currency_values(&[usd, yen], &parse_values(&[("USD", "160")])),
        Err(MissingReferenceData::CurrencyValue(yen))
    );
    assert!(market.list_currency_values(&[franc, franc], &[]).is_ok());
}

#[test]
fn refuse_a_package_that_does_not_value_every_line() {
    let mut network = create_network();
    let mut order = create_auction(&mut network, [["100", "154"]; 2], &[], false).order;
    order.terms.currency_values.pop();
    order.request.terms.auction_digest = order.terms.compute_digest();
    order.request.authorization.body.terms_digest = order.request.terms.compute_digest();
    assert_eq!(check_order(&network.market, &order, 0), Err(VerificationError::InvalidCurrencyValues));
}
