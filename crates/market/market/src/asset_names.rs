//! Resolves an asset's name against the listings, since a stored bond's id can be a code that later became a currency's.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};

use crate::{Asset, Currency, Instrument, InstrumentId, InstrumentKind, MarketSpec};

/// Returns the id of the only bond of `instruments` that is spelled like `currency`.
fn find_homonymous_bond(instruments: &[Instrument], currency: Currency) -> Option<&InstrumentId> {
    // No release has accepted such an id.
    if currency.is_in_iso_4217() {
        return None;
    }
    let mut bonds = instruments.iter().filter(|instrument| {
        matches!(instrument.kind, InstrumentKind::Bond(_))
            && instrument.id.as_str().eq_ignore_ascii_case(currency.as_str())
    });
    bonds.next().filter(|_| bonds.next().is_none()).map(|bond| &bond.id)
}

/// Reads the fields of a [`crate::MarketChange::ListInstrument`].
pub(crate) fn deserialize_listing<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<(Instrument, BTreeMap<Asset, u8>), D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Listing {
        instrument: Instrument,
        #[serde(default)]
        issuer_indexes: BTreeMap<Asset, u8>,
    }
    let Listing { instrument, issuer_indexes } = Listing::deserialize(deserializer)?;
    let resolve_entry = |(asset, issuer_index)| match asset {
        Asset::Currency(currency) => {
            let bond_id = find_homonymous_bond(std::slice::from_ref(&instrument), currency);
            (bond_id.cloned().map_or(asset, Asset::Bond), issuer_index)
        }
        Asset::Bond(_) => (asset, issuer_index),
    };
    let issuer_indexes = issuer_indexes.into_iter().map(resolve_entry).collect();
    Ok((instrument, issuer_indexes))
}

impl MarketSpec {
    /// Returns the id of the listed bond that is spelled like `currency`.
    pub(crate) fn find_homonymous_bond(&self, currency: Currency) -> Option<&InstrumentId> {
        find_homonymous_bond(&self.instruments, currency)
    }

    /// Returns the asset that the code of `currency` names, which is a bond only if the market lacks that currency.
    pub(crate) fn resolve_currency_code(&self, currency: Currency) -> Asset {
        let asset = Asset::Currency(currency);
        let is_listed = || {
            self.currencies.contains(&currency)
                || (self.instruments.iter())
                    .any(|listed| listed.currency == currency || listed.get_traded_asset() == asset)
        };
        self.find_homonymous_bond(currency).filter(|_| !is_listed()).cloned().map_or(asset, Asset::Bond)
    }

    /// Resolves the keys of `issuer_indexes`, which a market file holds as text.
    pub(crate) fn resolve_issuer_indexes(&mut self) {
        let resolve_entry = |(asset, &issuer_index): (&Asset, &u8)| match *asset {
            Asset::Currency(currency) => (self.resolve_currency_code(currency), issuer_index),
            Asset::Bond(_) => (asset.clone(), issuer_index),
        };
        self.issuer_indexes = self.issuer_indexes.iter().map(resolve_entry).collect();
    }
}
