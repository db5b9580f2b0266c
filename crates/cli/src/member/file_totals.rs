//! The totals of an order or deposit file, which its user can compare with those of the file's source.

use std::collections::BTreeMap;

use vireo_market::{Asset, Currency, Market};
use vireo_reports::AssetFormat;

/// Returns one line for each label and currency of `amounts`. The faces of a currency's bonds share a line.
pub fn format_totals<'a>(market: &Market, amounts: impl Iterator<Item = (&'a str, Asset, u64)>) -> String {
    let mut totals = BTreeMap::<_, u128>::new();
    for (label, asset, amount) in amounts {
        let (currency, suffix) = match asset {
            Asset::Currency(currency) => (Some(currency), ""),
            Asset::Bond(id) => (market.get_instrument(&id).map(|bond| bond.currency), " of face"),
        };
        *totals.entry((label, currency, suffix)).or_default() += u128::from(amount);
    }
    let format_total = |((label, currency, suffix), total): ((_, Option<Currency>, _), u128)| {
        let currency = AssetFormat::from_asset(market, &Asset::Currency(currency?)).ok()?;
        Some(format!("\n  {label} {} {}{suffix}", currency.format_amount(total), currency.name))
    };
    totals.into_iter().filter_map(format_total).collect()
}
