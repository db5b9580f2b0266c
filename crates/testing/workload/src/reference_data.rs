//! Derives the reference data that a workload does not state, as the exchange would publish it.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use vireo_market::{
    Collar, Currency, Instrument, InstrumentKind, ReferenceData, ReferencePrice, ReferenceValue,
};

use crate::{OrderLine, Workload};

/// One unit of `base_currency` is worth `numerator / denominator` units of `quote_currency`.
struct ExchangeRate {
    base_currency: Currency,
    quote_currency: Currency,
    numerator: u128,
    denominator: u128,
}

impl ExchangeRate {
    /// Returns the rate of a currency pair and its inverse, or `None` for a bond.
    fn from_price(instrument: &Instrument, encoded_price: u64) -> Option<[Self; 2]> {
        let InstrumentKind::Fx { base_currency } = instrument.kind else { return None };
        let (currency, price, scale) =
            (instrument.currency, encoded_price.into(), 10u128.pow(instrument.get_price_digits()));
        Some([
            Self { base_currency, quote_currency: currency, numerator: price, denominator: scale },
            Self {
                base_currency: currency,
                quote_currency: base_currency,
                numerator: scale,
                denominator: price,
            },
        ])
    }

    fn compute_base_value(&self, quote_value: ReferenceValue) -> ReferenceValue {
        let scaled =
            (u128::from(quote_value.get_scaled()) * self.numerator + self.denominator / 2) / self.denominator;
        ReferenceValue::from_scaled(scaled.clamp(1, u64::MAX.into()) as u64).expect("scaled is at least 1")
    }
}

impl Workload {
    /// Returns the stated reference data, completed for every quoted instrument and every currency.
    ///
    /// A missing price is the median quote. A missing collar admits every quote, and is at least the default. A
    /// missing currency value follows from the FX prices, and is 1 for a currency that has none.
    pub fn derive_reference_data(&self) -> ReferenceData {
        let (mut prices, mut rates) = (BTreeMap::new(), Vec::new());
        for (instrument, quotes) in self.instruments.iter().zip(self.list_sorted_quotes()) {
            let stated = self.stated_prices.get(&instrument.id).copied().unwrap_or_default();
            let known_price =
                stated.encoded_price.or(quotes.get(quotes.len().saturating_sub(1) / 2).copied());
            rates.extend(
                known_price
                    .and_then(|price| ExchangeRate::from_price(instrument, price))
                    .into_iter()
                    .flatten(),
            );
            let Some(encoded_price) = known_price else { continue };
            let extreme_quotes = quotes.first().into_iter().chain(quotes.last());
            let collars = extreme_quotes.map(|&quote| Collar::from_deviation(encoded_price, quote));
            let collar_percent = stated.collar_percent.unwrap_or(collars.fold(Collar::DEFAULT, Collar::max));
            prices.insert(instrument.id.clone(), ReferencePrice { encoded_price, collar_percent });
        }
        ReferenceData { prices, currency_values: self.derive_currency_values(&rates) }
    }

    /// Returns the line's limit, or else that of a stated collar. A derived collar excludes no quote.
    pub fn find_limit(&self, line: &OrderLine) -> Option<u64> {
        line.limit_price.or_else(|| {
            let stated = self.stated_prices.get(&self.get_instrument(line.instrument_index).id)?;
            let price = ReferencePrice {
                encoded_price: stated.encoded_price?,
                collar_percent: stated.collar_percent?,
            };
            Some(price.compute_limit(line.side))
        })
    }

    /// States all that [`Self::derive_reference_data`] derives.
    pub fn complete_reference_data(&mut self) {
        let ReferenceData { prices, currency_values } = self.derive_reference_data();
        self.currency_values = currency_values;
        for (id, price) in prices {
            let stated = self.stated_prices.entry(id).or_default();
            (stated.encoded_price, stated.collar_percent) =
                (Some(price.encoded_price), Some(price.collar_percent));
        }
    }

    /// Gives each line the result of [`Self::find_limit`], so that a market's own collars do not apply to it.
    pub fn state_limits(&mut self) {
        let mut orders = std::mem::take(&mut self.orders);
        for line in orders.iter_mut().flat_map(|order| &mut order.lines) {
            line.limit_price = self.find_limit(line);
        }
        self.orders = orders;
    }

    /// Returns the quoted prices of each instrument, in ascending order.
    fn list_sorted_quotes(&self) -> Vec<Vec<u64>> {
        let mut quotes = vec![Vec::new(); self.instruments.len()];
        for order in &self.orders {
            for (line, quote) in order.lines.iter().cycle().zip(&order.line_quotes) {
                quotes[line.instrument_index as usize].push(quote.price);
            }
        }
        quotes.iter_mut().for_each(|prices| prices.sort_unstable());
        quotes
    }

    fn derive_currency_values(&self, rates: &[ExchangeRate]) -> BTreeMap<Currency, ReferenceValue> {
        let mut values = self.currency_values.clone();
        propagate_values(&mut values, rates);
        // Each group of currencies that no rate connects to a known value gets its own unit: USD if it has that.
        let mut currencies: Vec<_> = self.instruments.iter().map(|instrument| instrument.currency).collect();
        currencies.extend(rates.iter().map(|rate| rate.base_currency));
        currencies.sort_by_key(|currency| currency.as_str() != "USD");
        for currency in currencies {
            if let Entry::Vacant(entry) = values.entry(currency) {
                entry.insert(ReferenceValue::ONE);
                propagate_values(&mut values, rates);
            }
        }
        values
    }
}

/// Adds every currency that `rates` connect to one in `values`, over the fewest rates.
fn propagate_values(values: &mut BTreeMap<Currency, ReferenceValue>, rates: &[ExchangeRate]) {
    let mut queue: VecDeque<_> = values.clone().into_iter().collect();
    while let Some((currency, value)) = queue.pop_front() {
        for rate in rates.iter().filter(|rate| rate.quote_currency == currency) {
            if let Entry::Vacant(entry) = values.entry(rate.base_currency) {
                queue.push_back((rate.base_currency, *entry.insert(rate.compute_base_value(value))));
            }
        }
    }
}
