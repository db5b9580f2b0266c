//! The text forms of assets, amounts, prices, accounts and times.

use std::{
    collections::{HashMap, HashSet},
    io,
};

use jiff::Timestamp;
use vireo_crypto::PublicKey;
use vireo_market::{Asset, Instrument, InstrumentKind, Market};
use vireo_protocol::{AssetId, Nullifier};

/// The name and the minor unit of an asset.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AssetFormat {
    pub name: String,
    pub minor_digits: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this copy of the market does not list asset {0}, so its decimals are unknown; a market update is missing"
)]
pub struct UnknownAsset(String);

impl From<UnknownAsset> for io::Error {
    fn from(error: UnknownAsset) -> Self {
        Self::other(error)
    }
}

impl AssetFormat {
    pub fn from_id(market: &Market, asset_id: &AssetId) -> Result<Self, UnknownAsset> {
        Self::from_asset(
            market,
            market.get_asset(asset_id).ok_or_else(|| UnknownAsset(asset_id.to_string()))?,
        )
    }

    pub fn from_asset(market: &Market, asset: &Asset) -> Result<Self, UnknownAsset> {
        let minor_digits = market.get_minor_digits(asset).ok_or_else(|| UnknownAsset(asset.to_string()))?;
        Ok(Self { name: asset.as_str().to_owned(), minor_digits })
    }

    pub fn index_assets(
        market: &Market,
        asset_ids: impl IntoIterator<Item = AssetId>,
    ) -> Result<HashMap<AssetId, Self>, UnknownAsset> {
        let asset_ids = HashSet::<_>::from_iter(asset_ids).into_iter();
        asset_ids.map(|id| Ok((id, Self::from_id(market, &id)?))).collect()
    }

    /// Formats `amount` minor units in major units. A total of many notes can exceed 64 bits.
    pub fn format_amount(&self, amount: u128) -> String {
        let (unit, width) = (10u128.pow(self.minor_digits), self.minor_digits as usize);
        if width == 0 { amount.to_string() } else { format!("{}.{:0width$}", amount / unit, amount % unit) }
    }

    pub fn format_signed_amount(&self, amount: i128) -> String {
        format!("{}{}", if amount < 0 { "-" } else { "" }, self.format_amount(amount.unsigned_abs()))
    }
}

/// Returns a bond's price as `99-16`, `99-16+` or `99-162`, or `None` if it is not a multiple of 1/256.
pub fn format_thirty_seconds(instrument: &Instrument, price: u64) -> Option<String> {
    let InstrumentKind::Bond(_) = instrument.kind else { return None };
    let price_per_256th = 10u64.pow(instrument.get_price_digits()) / 256;
    let count_of_256ths = price.is_multiple_of(price_per_256th).then_some(price / price_per_256th)?;
    let (whole, ticks) = (count_of_256ths / 256, count_of_256ths % 256 / 8);
    Some(match count_of_256ths % 8 {
        0 => format!("{whole}-{ticks:02}"),
        4 => format!("{whole}-{ticks:02}+"),
        eighths => format!("{whole}-{ticks:02}{eighths}"),
    })
}

/// Formats a Unix time as RFC 3339 in UTC, with milliseconds.
pub fn format_time(wall_time_ms: u64) -> String {
    let timestamp =
        i64::try_from(wall_time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    format!("{:.3}", timestamp.unwrap_or(Timestamp::MAX))
}

/// Returns the member id of `account`, `issuer` for an issuer, and otherwise the account key.
pub fn get_account_name(market: &Market, account: &PublicKey) -> String {
    match market.get_member_by_account(account) {
        Some(member) => member.id.as_str().to_owned(),
        None if market.issuers.iter().any(|issuer| issuer.account == *account) => "issuer".to_owned(),
        None => account.to_string(),
    }
}

/// Names a payment or a trade's line in every file. It fits the 35 characters of an ISO 20022 reference.
pub(crate) fn format_reference(nullifier: &Nullifier, line_number: Option<u16>) -> String {
    let prefix = hex::encode(&nullifier.0[..15]);
    match line_number {
        Some(line_number) => format!("{prefix}-{line_number}"),
        None => prefix,
    }
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::{BOND_ID, FX_ID, TestNetwork};

    use super::*;

    #[test]
    fn format_every_256th_so_that_it_parses_back() {
        let market = TestNetwork::default().market;
        let [bond, pair] = [BOND_ID, FX_ID].map(|id| market.get_instrument(&id.parse().unwrap()).unwrap());
        let (par, step) = (bond.parse_price("100").unwrap(), bond.parse_price("0-001").unwrap());
        for price in (0..=256).map(|index| par - index * step) {
            assert_eq!(bond.parse_price(&format_thirty_seconds(bond, price).unwrap()), Ok(price));
        }
        assert_eq!(format_thirty_seconds(bond, bond.parse_price("99.515625").unwrap()).unwrap(), "99-16+");
        assert_eq!(format_thirty_seconds(bond, bond.parse_price("99.16").unwrap()), None);
        assert_eq!(format_thirty_seconds(pair, pair.parse_price("1.5").unwrap()), None);
    }
}
