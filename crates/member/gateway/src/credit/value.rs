//! The notional amount of trades, and its value in the currency of a credit limit.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_market::{Currency, Instrument, InstrumentId, InstrumentKind, Market};

/// Minor units by currency. The key `None` is for instruments that the gateway's market lacks, which have no value.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Notional(BTreeMap<Option<Currency>, u128>);

impl Notional {
    pub fn from_lines<'a>(market: &Market, lines: impl Iterator<Item = (&'a InstrumentId, u64)>) -> Self {
        let mut notional = Self::default();
        lines.for_each(|(id, quantity)| notional.add_line(market.get_instrument(id), quantity));
        notional
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_line(&mut self, instrument: Option<&Instrument>, quantity: u64) {
        let currency = instrument.map(|instrument| match instrument.kind {
            InstrumentKind::Bond(_) => instrument.currency,
            InstrumentKind::Fx { base_currency } => base_currency,
        });
        *self.0.entry(currency).or_default() += u128::from(quantity);
    }

    pub fn add_notional(&mut self, other: &Self) {
        other.0.iter().for_each(|(currency, amount)| *self.0.entry(*currency).or_default() += amount);
    }

    /// `other` must have been added.
    pub fn subtract_notional(&mut self, other: &Self) {
        other.0.iter().for_each(|(currency, amount)| *self.0.entry(*currency).or_default() -= amount);
        self.0.retain(|_, amount| *amount > 0);
    }

    /// Returns the value in minor units of `unit`, with each currency rounded up, or `None` if `market` lacks a value.
    pub fn compute_value(&self, market: &Market, unit: Currency) -> Option<u128> {
        self.0.iter().try_fold(0u128, |total, (&currency, &amount)| {
            Some(total.saturating_add(convert_amount(market, amount, currency?, unit)?))
        })
    }
}

fn convert_amount(market: &Market, amount: u128, currency: Currency, unit: Currency) -> Option<u128> {
    if currency == unit {
        return Some(amount);
    }
    let compute_factor = |valued: Currency, other: Currency| {
        Some(
            u128::from(market.get_currency_value(valued)?.get_scaled())
                * 10u128.pow(other.get_minor_digits()),
        )
    };
    let (numerator, denominator) = (compute_factor(currency, unit)?, compute_factor(unit, currency)?);
    Some(amount.checked_mul(numerator).map_or(u128::MAX, |product| product.div_ceil(denominator)))
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::{BOND_ID, FX_ID, create_market_spec};

    use super::*;

    #[test]
    fn value_each_notional_amount_in_the_currency_of_the_limit() {
        let mut spec = create_market_spec();
        spec.reference_data.currency_values.insert("JPY".parse().unwrap(), "0.007".parse().unwrap());
        let market = Market::try_from(spec).unwrap();
        let compute_value = |lines: &[(&str, u64)], unit: &str| {
            let ids = Vec::from_iter(lines.iter().map(|(id, _)| id.parse().unwrap()));
            let notional = Notional::from_lines(&market, ids.iter().zip(lines.iter().map(|line| line.1)));
            notional.compute_value(&market, unit.parse().unwrap())
        };

        assert_eq!(compute_value(&[(BOND_ID, 500), (FX_ID, 10_000)], "USD"), Some(11_300));
        assert_eq!(compute_value(&[(&format!("{FX_ID}:terms"), 10_000)], "USD"), Some(10_000));
        // 100 dollars are 14,285.7 yen.
        assert_eq!(compute_value(&[(BOND_ID, 10_000)], "JPY"), Some(14_286));
        assert_eq!(compute_value(&[(BOND_ID, 1)], "GBP"), None);
        assert_eq!(compute_value(&[("UNLISTED", 1)], "USD"), None);
    }
}
