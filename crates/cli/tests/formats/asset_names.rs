//! JSON holds an asset as text, whose meaning must not change when the table of currencies grows.

use vireo_crypto::Digest;
use vireo_market::{Instrument, InstrumentKind, Market, MarketChange, MarketUpdate, UpdateError};
use vireo_prover::testing::create_market_spec;

fn create_listing(instrument: Instrument) -> MarketUpdate {
    let issuer_indexes = [(instrument.get_traded_asset(), 0)].into();
    MarketUpdate {
        salt: Digest([7; 32]),
        changes: vec![MarketChange::ListInstrument { instrument, issuer_indexes }],
    }
}

#[test]
fn keep_the_name_of_a_stored_bond_whose_id_became_a_currency_code() {
    for id in ["CNH", "cnh"] {
        let mut spec = create_market_spec();
        let bond = Instrument { id: id.parse().unwrap(), ..spec.instruments[0].clone() };
        let (asset, update) = (bond.get_traded_asset(), create_listing(bond.clone()));
        spec.issuers.push(spec.members[0].address);
        spec.instruments.push(bond.clone());
        spec.issuer_indexes.insert(asset.clone(), 1);

        let decoded_update: MarketUpdate =
            serde_json::from_slice(&serde_json::to_vec(&update).unwrap()).unwrap();
        let market: Market = serde_json::from_slice(&serde_json::to_vec(&spec).unwrap()).unwrap();

        assert_eq!(decoded_update.compute_digest(), update.compute_digest());
        assert_eq!(market.get_asset_id(&asset).unwrap().get_issuer_index(), 1);
        assert_eq!(market.resolve_asset(&id.parse().unwrap()), Ok(asset));
        let currency = "CNH".parse().unwrap();
        let kind = InstrumentKind::Fx { base_currency: currency };
        let pair = Instrument { id: "CNHUSD".parse().unwrap(), currency: "USD".parse().unwrap(), kind };
        assert_eq!(
            market.check_update(&create_listing(pair)),
            Err(UpdateError::CurrencyIsBondId { currency, id: bond.id })
        );
    }
}
