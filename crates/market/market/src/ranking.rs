//! The ranking of a package's quotes over all its currencies, and the scores that a decision certifies.
//!
//! The ledger derives the winner's score from the trade: the net cash in the first line's currency. It must not learn
//! the currency values, so a rival's score is the winner's plus the rival's excess cost over all lines, converted to
//! that currency and rounded away from zero. See `journal/package-ranking.md`.

use vireo_crypto::{Blinding, Opening, Secret, hash};
use vireo_protocol::{LineAssets, LineValues, Side, compute_score};

use crate::{
    Currency, MAX_AMOUNT, Market, MissingReferenceData, ReferenceValue, compute_principal,
    messages::QuotedPrices,
};

/// A currency with the value of one of its major units.
pub type CurrencyValue = (Currency, ReferenceValue);

/// No ISO 4217 currency has more minor digits.
const MAX_MINOR_DIGITS: u32 = 4;
const FRACTION_SCALE: i128 = 10i128.pow(MAX_MINOR_DIGITS);

impl Market {
    /// Returns [`crate::AuctionTerms::currency_values`] for lines whose cash is in `currencies`.
    ///
    /// Unless `own_values` is empty it replaces all of the market's values, which may be in another unit.
    pub fn list_currency_values(
        &self,
        currencies: &[Currency],
        own_values: &[CurrencyValue],
    ) -> Result<Vec<CurrencyValue>, MissingReferenceData> {
        if currencies.len() <= 1 {
            return Ok(Vec::new());
        }
        let has_one_currency = currencies.iter().all(|currency| *currency == currencies[0]);
        let find_value = |&currency: &Currency| {
            let value = match own_values {
                _ if has_one_currency => Some(ReferenceValue::ONE),
                [] => self.get_currency_value(currency),
                _ => own_values.iter().find(|(listed, _)| *listed == currency).map(|(_, value)| *value),
            };
            value.map(|value| (currency, value)).ok_or(MissingReferenceData::CurrencyValue(currency))
        };
        currencies.iter().map(find_value).collect()
    }
}

/// The exact value of the net cash that a client pays, in units of a scaled [`ReferenceValue`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NetCost {
    whole: i128,
    /// From zero to below [`FRACTION_SCALE`].
    fraction: i128,
}

impl NetCost {
    /// `legs` has the client's side and the cash of each line. The cash must total at most [`MAX_AMOUNT`].
    pub fn new(legs: impl Iterator<Item = (Side, i128)>, currency_values: &[CurrencyValue]) -> Self {
        let (mut whole, mut fraction) = (0, 0);
        for ((side, cash), (currency, value)) in legs.zip(currency_values) {
            let product = if side == Side::Buy { cash } else { -cash } * i128::from(value.get_scaled());
            let minor_scale = 10i128.pow(currency.get_minor_digits());
            whole += product.div_euclid(minor_scale);
            fraction += product.rem_euclid(minor_scale) * (FRACTION_SCALE / minor_scale);
        }
        Self { whole: whole + fraction / FRACTION_SCALE, fraction: fraction % FRACTION_SCALE }
    }

    /// Returns `self − other` in minor units of `currency`, rounded away from zero, and at most [`MAX_AMOUNT`] in size.
    fn compute_excess(self, other: Self, (currency, value): CurrencyValue) -> i128 {
        if self < other {
            return -other.compute_excess(self, (currency, value));
        }
        let whole = self.whole.abs_diff(other.whole) - u128::from(self.fraction < other.fraction);
        let fraction = (self.fraction - other.fraction).rem_euclid(FRACTION_SCALE).unsigned_abs();
        let (value, minor_scale) = (u128::from(value.get_scaled()), 10u128.pow(currency.get_minor_digits()));
        let remainder = whole % value * FRACTION_SCALE.unsigned_abs() + fraction;
        let minor_part = remainder.div_ceil(value * (FRACTION_SCALE.unsigned_abs() / minor_scale));
        let excess = (whole / value).saturating_mul(minor_scale).saturating_add(minor_part);
        excess.min(MAX_AMOUNT.into()).cast_signed()
    }
}

/// The terms of one line that are the same for every quote.
#[derive(Clone, Copy)]
pub struct RankedLine {
    pub assets: LineAssets,
    pub quantity: u64,
    pub accrued: i64,
}

/// Returns the cash of each (quantity, accrued interest) at `prices`, or `None` if one is negative or their total
/// exceeds [`MAX_AMOUNT`].
pub(crate) fn compute_cash(lines: impl Iterator<Item = (u64, i64)>, prices: &[u64]) -> Option<Vec<u64>> {
    let mut total: u64 = 0;
    let compute_line_cash = |((quantity, accrued), &price)| {
        let cash = compute_principal(quantity, price).ok()?.checked_add_signed(accrued)?;
        total = total.checked_add(cash).filter(|total| *total <= MAX_AMOUNT)?;
        Some(cash)
    };
    lines.zip(prices).map(compute_line_cash).collect()
}

/// Returns the side by which a decision ranks `quotes`, and the opening of each one's score. The first is the winner.
///
/// Returns `None` if there is no quote, or one is malformed or unranked. With empty `currency_values` each score is
/// that of [`compute_score`], which for a package covers only its first currency.
pub fn open_scores(
    lines: &[RankedLine],
    currency_values: &[CurrencyValue],
    quotes: &[QuotedPrices],
) -> Option<(Side, Vec<Opening>)> {
    let evaluate_quote = |quote: &QuotedPrices| {
        if lines.is_empty() || quote.prices.len() != lines.len() {
            return None;
        }
        let cash = compute_cash(lines.iter().map(|line| (line.quantity, line.accrued)), &quote.prices)?;
        let values: Vec<LineValues<i128>> = (lines.iter().zip(&quote.prices).zip(cash))
            .map(|((line, &price), cash)| LineValues {
                assets: line.assets,
                quantity: line.quantity.into(),
                accrued: line.accrued.into(),
                limit: 0,
                price: price.into(),
                cash: cash.into(),
            })
            .collect();
        let (side, value) = compute_score(&values);
        let cost = NetCost::new(values.iter().map(|line| (line.assets.side, line.cash)), currency_values);
        Some((side, Opening { value, blinding: quote.score_blinding? }, cost))
    };
    let (side, winner, winner_cost) = evaluate_quote(quotes.first()?)?;
    let open_rival = |quote: &QuotedPrices| {
        let (_, score, cost) = evaluate_quote(quote)?;
        Some(currency_values.first().map_or(score, |&first_currency| Opening {
            value: winner.value + cost.compute_excess(winner_cost, first_currency),
            blinding: derive_rival_blinding(&score.blinding, &quote.prices, currency_values),
        }))
    };
    let scores = [Some(winner)].into_iter().chain(quotes[1..].iter().map(open_rival));
    Some((side, scores.collect::<Option<_>>()?))
}

/// Returns the worst score that an opening can hold within 2^64 of `winner_value`.
///
/// No package has that net cash, and a single line only at the highest or the lowest price that can be encoded. Its
/// commitment therefore cannot be opened as a competitive quote.
pub fn compute_padding_value(side: Side, winner_value: i128) -> i128 {
    match side {
        Side::Buy => winner_value.min(0) + i128::from(u64::MAX),
        Side::Sell => winner_value - i128::from(u64::MAX),
    }
}

/// Extends `scores`, of which the first is the winner's, to `rival_count` rivals with scores of `value`.
///
/// A decision thus has one rival for each other named dealer, whether it declined, was late or quoted out of range.
/// `salt` is unknown to the winning dealer, which could otherwise count the rivals within the limit.
pub fn pad_scores(scores: &mut Vec<Opening>, rival_count: usize, value: i128, salt: &Secret) {
    let Some(&winner) = scores.first() else { return };
    for index in scores.len()..=rival_count {
        let blinding = salt.derive_blinding("vireo/padding-blinding", &(winner.blinding, index));
        scores.push(Opening { value, blinding });
    }
}

/// Hashes the blinding of each rival in `scores` that has the value of the first, which is the winner's.
///
/// Stored decisions may be padded with that value. Only a quote has a preimage of its blinding, which proves a tie.
/// Scores that are ranked at currency values need none of this, since every rival's blinding is such a hash.
pub fn hash_tied_blindings(scores: &mut [Opening]) {
    let [winner, rivals @ ..] = scores else { return };
    for rival in rivals.iter_mut().filter(|rival| rival.value == winner.value) {
        rival.blinding = derive_rival_blinding(&rival.blinding, &[], &[]);
    }
}

/// The blinding is a hash of the prices and values, so the certified commitment fixes every one of them.
fn derive_rival_blinding(salt: &Blinding, prices: &[u64], currency_values: &[CurrencyValue]) -> Blinding {
    Secret::from_bytes(hash("vireo/rival-salt", salt).0)
        .derive_blinding("vireo/rival-blinding", &(prices, currency_values))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_value(currency: &str, value: &str) -> CurrencyValue {
        (currency.parse().unwrap(), value.parse().unwrap())
    }

    fn compute_cost(side: Side, cash: u64, value: CurrencyValue) -> NetCost {
        NetCost::new([(side, cash.into())].into_iter(), &[value])
    }

    #[test]
    fn convert_the_excess_exactly_and_round_it_away_from_zero() {
        let values = [("USD", "1"), ("JPY", "0.0065"), ("KWD", "3.25"), ("EUR", "0.000000000007")]
            .map(|(currency, value)| parse_value(currency, value));
        let get_weight = |(currency, value): CurrencyValue| {
            u128::from(value.get_scaled()) * 10u128.pow(MAX_MINOR_DIGITS - currency.get_minor_digits())
        };
        for index in 0..64 {
            let [paid, received, unit] = [index % 4, index / 4 % 4, index / 16].map(|index| values[index]);
            for cash in [0, 1, 20, 999, 123_456_789] {
                let (high, low) =
                    (compute_cost(Side::Buy, cash, paid), compute_cost(Side::Sell, cash, received));
                let expected = (u128::from(cash) * (get_weight(paid) + get_weight(received)))
                    .div_ceil(get_weight(unit))
                    .min(MAX_AMOUNT.into())
                    .cast_signed();
                assert_eq!(
                    (high.compute_excess(low, unit), low.compute_excess(high, unit)),
                    (expected, -expected)
                );
            }
        }
    }

    #[test]
    fn limit_the_excess_of_the_largest_amounts_and_values() {
        let [largest, smallest] = [parse_value("JPY", "18446744"), parse_value("KWD", "0.000000000001")];
        let [high, low] = [Side::Buy, Side::Sell].map(|side| compute_cost(side, MAX_AMOUNT, largest));
        assert_eq!(high.compute_excess(low, smallest), MAX_AMOUNT.into());
    }
}
