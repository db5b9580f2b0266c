//! What a venue checks in an auction for an FX terms amount.

use vireo_crypto::Digest;
use vireo_market::{
    CommittedUpdate, Instrument, InstrumentError, InstrumentKind, MarketChange, MarketUpdate, Response,
    UpdateError, VerificationError, Verifier, check_order,
};
use vireo_protocol::Side;
use vireo_prover::testing::{FX_ID, TestNetwork};

const TERMS_ID: &str = "EURUSD:terms";

fn create_update(change: MarketChange) -> CommittedUpdate {
    CommittedUpdate {
        ledger_time_ms: 0,
        update: MarketUpdate { salt: Digest([7; 32]), changes: vec![change] },
    }
}

#[test]
fn select_the_best_rate_and_refuse_a_price_between_rates() {
    let mut network = TestNetwork::default();
    let line = network.create_line(TERMS_ID, Side::Sell, "1000000", Some("1.2"));
    let draft = network.create_order_draft("order", vec![line], 2);
    let auction = network.create_auction(draft, &[&["1.0836"], &["1.0835"]]);
    assert_eq!(auction.select_winner().unwrap().winner.lines[0].cash.value, 92_293_493);
    let mut verifier = Verifier::new(&network.configuration, &network.market);
    verifier.add_auction(&auction, 0).unwrap();

    let mut auction = auction.clone();
    let Response::Quote(quote, _) = &mut auction.responses[0] else { unreachable!() };
    quote.prices[0] -= 3;
    assert_eq!(verifier.add_auction(&auction, 0), Err(VerificationError::InvalidPrice));

    let suspension = create_update(MarketChange::SuspendInstrument(FX_ID.parse().unwrap()));
    let market = network.market.apply_update(&suspension);
    assert_eq!(check_order(&market, &auction.order, 0), Err(VerificationError::InvalidInstrument(0)));
}

#[test]
fn refuse_a_terms_amount_in_a_package_or_above_the_maximum() {
    for (amount, line_count) in [("1000", 2), ("10000000000.01", 1)] {
        let mut network = TestNetwork::default();
        let line = network.create_line(TERMS_ID, Side::Sell, amount, None);
        let draft = network.create_order_draft("order", vec![line; line_count], 1);
        let order = network.create_auction(draft, &[&vec!["1.1"; line_count]]).order;
        assert_eq!(check_order(&network.market, &order, 0), Err(VerificationError::InvalidAmounts(0)));
    }
}

#[test]
fn refuse_to_propose_an_inverse_pair_but_prefer_a_listed_one() {
    let market = TestNetwork::default().market;
    let kind = InstrumentKind::Fx { base_currency: "USD".parse().unwrap() };
    let inverse = Instrument { id: "USDEUR".parse().unwrap(), currency: "EUR".parse().unwrap(), kind };
    let listing = create_update(MarketChange::ListInstrument {
        instrument: inverse.clone(),
        issuer_indexes: [].into(),
    });
    let expected = InstrumentError::InversePair { id: inverse.id.clone() };
    assert_eq!(market.check_update(&listing.update), Err(UpdateError::InvalidMarket(expected.into())));

    let market = market.apply_update(&listing);
    let assets = market.get_line_assets(&inverse.id, Side::Buy).unwrap();
    assert_eq!(market.get_instrument_by_assets(&assets), Some(&inverse));
    assert!(market.instruments.iter().all(|instrument| market.get_terms_instrument(instrument).is_err()));
}
