//! FX lines whose exact amount is in the terms currency, such as "buy EUR for USD 1,000,000".
//!
//! The ledger fixes a line's quantity and derives its cash. Such a line therefore names the pair's **terms instrument**,
//! which has the two currencies exchanged: its quantity is the terms amount, its cash is the base amount, its side is
//! the opposite one, and its encoded price is the reciprocal of the rate. See `journal/terms-amounts.md`.

use vireo_protocol::Side;

use crate::{
    DecimalError, Instrument, InstrumentId, InstrumentKind, Market, PRICE_SCALE, PRICE_SCALE_DIGITS,
    RequestLine, compute_principal,
    decimal::{divide_rounding_half_up, format_scaled, parse_scaled},
};

/// Up to this many minor units, one step of the encoded price changes the base amount by at most one minor unit.
pub const MAX_TERMS_AMOUNT: u64 = PRICE_SCALE;
/// Follows a pair's id in the id of its terms instrument.
const TERMS_SUFFIX: &str = ":terms";
/// An encoded rate times its exact reciprocal.
const RECIPROCAL_SCALE: u128 = (PRICE_SCALE as u128).pow(2);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TermsAmountError {
    #[error("instrument {0} is not a currency pair, so it takes no terms amount")]
    NotPair(InstrumentId),
    #[error("instrument {0} takes no terms amount, because its inverse pair is listed or its id is too long")]
    Unavailable(InstrumentId),
    #[error("a line of a package cannot have a terms amount")]
    InPackage,
    #[error("a terms amount must be at most {MAX_TERMS_AMOUNT} minor units")]
    TooLarge,
}

/// Returns the id of the listed pair, if `id` is that of its terms instrument.
pub fn find_pair_id(id: &InstrumentId) -> Option<InstrumentId> {
    id.as_str().strip_suffix(TERMS_SUFFIX)?.parse().ok()
}

pub fn invert_side(side: Side) -> Side {
    match side {
        Side::Buy => Side::Sell,
        Side::Sell => Side::Buy,
    }
}

/// Returns the step between the encoded rates near `rate` that a terms amount can trade at. Their reciprocals are
/// at least 10 apart, so each signed price stands for one rate.
fn compute_rate_step(rate: u64) -> u64 {
    10u64.pow((2 * rate.max(1).ilog10() + 3).saturating_sub(2 * PRICE_SCALE_DIGITS))
}

/// Returns the price of a terms instrument at the pair's encoded `rate`, rounded down, or `None` if it is out of range.
pub fn convert_rate_to_price(rate: u64) -> Option<u64> {
    RECIPROCAL_SCALE.checked_div(rate.into())?.try_into().ok()
}

/// Returns the pair's encoded rate that the `price` of a terms instrument stands for.
pub fn convert_price_to_rate(price: u64) -> u64 {
    let price = u128::from(price.max(1));
    let rate = u64::try_from((RECIPROCAL_SCALE + price / 2) / price).unwrap_or(u64::MAX);
    let step = compute_rate_step(rate);
    rate.saturating_add(step / 2) / step * step
}

/// Returns the limit of a terms instrument that admits exactly the rates within `limit_rate`. `pair_side` is the
/// client's side in the base currency.
pub fn convert_limit_rate(limit_rate: u64, pair_side: Side) -> Option<u64> {
    let step = compute_rate_step(limit_rate);
    match pair_side {
        Side::Buy => convert_rate_to_price(limit_rate / step * step),
        Side::Sell => {
            let price = convert_rate_to_price(limit_rate.checked_next_multiple_of(step)?);
            Some(price.map_or(u64::MAX, |price| price.saturating_add(1)))
        }
    }
}

impl RequestLine {
    /// Returns the price that a dealer signs for a quote of `price`. For a terms amount, that is the rate's reciprocal
    /// rounded in the direction that makes the ledger's cash `terms amount / rate`, rounded half up.
    pub fn compute_signed_price(&self, price: u64) -> Option<u64> {
        if find_pair_id(&self.instrument).is_none() {
            return Some(price);
        }
        let rate = convert_price_to_rate(price);
        let lower_price = convert_rate_to_price(rate)?;
        let mut candidates =
            Some(lower_price..=lower_price.checked_add(1)?).filter(|range| range.contains(&price))?;
        let base_amount =
            divide_rounding_half_up(u128::from(self.quantity) * u128::from(PRICE_SCALE), rate.into()).ok()?;
        candidates.find(|&candidate| compute_principal(self.quantity, candidate) == Ok(base_amount))
    }
}

impl Instrument {
    pub fn is_terms_instrument(&self) -> bool {
        self.id.as_str().ends_with(TERMS_SUFFIX)
    }

    pub(crate) fn derive_terms_instrument(&self) -> Option<Self> {
        let InstrumentKind::Fx { base_currency } = self.kind else { return None };
        let id = format!("{}{TERMS_SUFFIX}", self.id).parse().ok()?;
        Some(Self { id, currency: base_currency, kind: InstrumentKind::Fx { base_currency: self.currency } })
    }

    /// Refuses a terms amount of `quantity` minor units that an order of `line_count` lines cannot have.
    pub fn check_terms_amount(&self, quantity: u64, line_count: usize) -> Result<(), TermsAmountError> {
        match self.is_terms_instrument() {
            true if line_count > 1 => Err(TermsAmountError::InPackage),
            true if quantity > MAX_TERMS_AMOUNT => Err(TermsAmountError::TooLarge),
            _ => Ok(()),
        }
    }

    /// Returns [`Self::get_price_digits`] of a terms instrument's pair.
    fn get_rate_digits(&self) -> u32 {
        2 * PRICE_SCALE_DIGITS - self.get_price_digits()
    }

    pub(crate) fn parse_rate(&self, text: &str) -> Result<u64, DecimalError> {
        let rate = parse_scaled(text, self.get_rate_digits())?.ok_or(DecimalError::PriceTooLarge)?;
        let step = compute_rate_step(rate);
        match self.get_rate_digits().checked_sub(step.ilog10()) {
            _ if rate == 0 => Err(DecimalError::Zero),
            _ if rate.is_multiple_of(step) => convert_rate_to_price(rate).ok_or(DecimalError::PriceTooLarge),
            Some(max_digits) => Err(DecimalError::TooManyDecimals { max_digits }),
            None => Err(DecimalError::PriceTooLarge),
        }
    }

    pub(crate) fn format_rate(&self, price: u64) -> String {
        format_scaled(convert_price_to_rate(price), self.get_rate_digits())
    }
}

impl Market {
    /// Returns the instrument that a line names in order to state its amount in the terms currency of `pair`.
    pub fn get_terms_instrument(&self, pair: &Instrument) -> Result<&Instrument, TermsAmountError> {
        let instrument = pair.derive_terms_instrument().and_then(|derived| self.get_instrument(&derived.id));
        instrument.ok_or_else(|| match pair.kind {
            InstrumentKind::Bond(_) => TermsAmountError::NotPair(pair.id.clone()),
            InstrumentKind::Fx { .. } => TermsAmountError::Unavailable(pair.id.clone()),
        })
    }

    /// Returns the pair of the terms instrument `id`, or `None` for any other instrument.
    pub fn find_listed_pair(&self, id: &InstrumentId) -> Option<&Instrument> {
        self.get_instrument(&find_pair_id(id)?)
    }

    /// Returns the encoded reference price of a listed or a terms instrument.
    pub fn find_encoded_reference_price(&self, id: &InstrumentId) -> Option<u64> {
        match find_pair_id(id) {
            Some(pair_id) => convert_rate_to_price(self.get_reference_price(&pair_id)?.encoded_price),
            None => Some(self.get_reference_price(id)?.encoded_price),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use vireo_protocol::compute_margin;

    use super::*;

    fn sign_rate(quantity: u64, rate: u64) -> u64 {
        let line = RequestLine { instrument: "EURUSD:terms".parse().unwrap(), quantity, accrued: 0 };
        let price = line.compute_signed_price(convert_rate_to_price(rate).unwrap()).unwrap();
        assert_eq!([price, price + 2].map(|price| line.compute_signed_price(price)), [Some(price), None]);
        price
    }

    /// Returns values of every magnitude in `exponents`, and often one next to a power of ten.
    fn generate_value(exponents: std::ops::Range<u32>) -> impl Strategy<Value = u64> {
        exponents.prop_map(|exponent| 10u64.pow(exponent)).prop_flat_map(
            |low| prop_oneof![4 => low..=10 * low, 1 => low..low + 3, 1 => 10 * low - 3..=10 * low],
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 50_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
        })]

        #[test]
        fn settle_the_rounded_quotient_and_recover_the_rate(
            quantity in generate_value(0..12), rate in generate_value(6..19)
        ) {
            let rate = rate - rate % compute_rate_step(rate);
            let price = sign_rate(quantity, rate);
            let expected = (2 * u128::from(quantity) * 10u128.pow(12) + u128::from(rate)) / (2 * u128::from(rate));
            prop_assert_eq!(compute_principal(quantity, price).map(u128::from), Ok(expected));
            prop_assert_eq!(convert_price_to_rate(price), rate);
            prop_assert!(sign_rate(quantity, rate + compute_rate_step(rate)) < price);
        }

        #[test]
        fn admit_exactly_the_rates_within_a_limit(
            quantity in generate_value(0..12), limit in generate_value(6..19)
        ) {
            let step = compute_rate_step(limit);
            let rates = [0, step].map(|offset| limit - limit % step + offset);
            let cases = [limit, rates[0], rates[1]].map(|limit| rates.map(|rate| (limit, rate)));
            for (limit, rate) in cases.concat() {
                for side in [Side::Buy, Side::Sell] {
                    let (price, signed_limit) = (sign_rate(quantity, rate), convert_limit_rate(limit, side).unwrap());
                    prop_assert_eq!(
                        compute_margin(invert_side(side), i128::from(price), signed_limit.into()) >= 0,
                        compute_margin(side, i128::from(rate), limit.into()) >= 0
                    );
                }
            }
        }
    }
}
