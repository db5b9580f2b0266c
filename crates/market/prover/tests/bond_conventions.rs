//! CUSIPs and denominations.

use std::num::NonZeroU64;

use vireo_market::{
    Instrument, InstrumentKind, LookupError, Market, VerificationError, check_order, check_request,
};
use vireo_protocol::{Side, wire::encode};
use vireo_prover::testing::{BOND_ID, TestNetwork, create_market_spec};

/// A `minimum` or an `increment` of zero is absent.
fn create_bond(id: &str, minimum: u64, increment: u64) -> Instrument {
    let mut instrument = create_market_spec().instruments.remove(0);
    let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
    (bond.min_denomination, bond.denomination_increment) =
        (NonZeroU64::new(minimum), NonZeroU64::new(increment));
    Instrument { id: id.parse().unwrap(), ..instrument }
}

fn create_market(instruments: impl Into<Vec<Instrument>>) -> Market {
    let mut spec = create_market_spec();
    *spec.instruments = instruments.into();
    spec.try_into().unwrap()
}

#[test]
fn resolve_a_cusip_to_the_bond_with_that_id_or_isin() {
    let market =
        create_market([BOND_ID, "38259P508", "US0378331005", "CA0378331007"].map(|id| create_bond(id, 0, 0)));
    for (name, expected) in [
        ("91282CLF6", Ok(BOND_ID)),
        ("91282clf6", Ok(BOND_ID)),
        ("38259p508", Ok("38259P508")),
        ("91282CLF7", Err(LookupError::WrongCheckDigit)),
        ("037833100", Err(LookupError::AmbiguousCusip)),
        ("68389X105", Err(LookupError::NotListed)),
        ("BOND20341", Err(LookupError::NotListed)),
        ("912é2CLF", Err(LookupError::NotListed)),
    ] {
        assert_eq!(market.resolve_instrument(name).map(|bond| bond.id.as_str()), expected, "{name}");
    }
    assert_eq!(market.resolve_cusip(BOND_ID), Err(LookupError::MalformedCusip));
}

#[test]
fn refuse_to_list_a_cusip_with_a_wrong_check_digit() {
    for (id, expected) in
        [("91282CLF6", true), ("91282CLF7", false), ("BOND20341", true), ("123456789", true)]
    {
        assert_eq!(create_bond(id, 0, 0).check_listing().is_ok(), expected, "{id}");
    }
}

#[test]
fn accept_only_the_minimum_plus_a_multiple_of_the_increment() {
    for (minimum, increment, expected) in
        [(0, 0, [1, 2, 3]), (25, 0, [25, 26, 27]), (0, 10, [10, 20, 30]), (25, 10, [25, 35, 45])]
    {
        let bond = create_bond(BOND_ID, minimum, increment);
        let quantities = (0..).filter(|&quantity| bond.check_denomination(quantity).is_ok());
        assert_eq!(quantities.take(3).collect::<Vec<_>>(), expected);
        assert_eq!(borsh::from_slice::<Instrument>(&encode(&bond)).unwrap(), bond);
    }
}

#[test]
fn refuse_a_signed_order_outside_the_denominations_at_the_venue_and_the_dealer() {
    let refusal = Err(VerificationError::InvalidDenomination(0));
    let market = create_market([create_bond(BOND_ID, 200_000, 100_000)]);
    for (quantity, expected) in [("1000", refusal), ("2000", Ok(())), ("2500", refusal), ("3000", Ok(()))] {
        let mut network = TestNetwork::default();
        let line = network.create_line(BOND_ID, Side::Buy, quantity, None);
        let draft = network.create_order_draft("order", vec![line], 1);
        let order = network.create_auction(draft, &[&["99.5"]]).order;
        assert_eq!(
            [check_order(&market, &order, 0), check_request(&market, &order.request, 0)],
            [expected; 2]
        );
    }
}
