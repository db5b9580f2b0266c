//! Exact conversions between decimal text and scaled integers, and the principal of a trade.
//!
//! Amounts and prices are confidential, so no error in this module contains one.

/// Largest amount of any asset, in minor units.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;

/// Number of decimals by which an encoded price is scaled.
pub const PRICE_SCALE_DIGITS: u32 = PRICE_SCALE.ilog10();

/// An encoded price is the number of cash minor units paid for this many minor units of the traded asset.
pub const PRICE_SCALE: u64 = vireo_crypto::PRICE_SCALE;

/// The reason why an amount or a price has no exact integer representation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecimalError {
    #[error("expected digits with an optional decimal point, and no sign, separator, symbol or exponent")]
    Malformed,
    #[error(
        "expected 32nds as WHOLE-TT with TT from 00 to 31, optionally followed by + or by eighths 0 to 7"
    )]
    MalformedThirtySeconds,
    #[error("the value has more than {max_digits} decimals")]
    TooManyDecimals { max_digits: u32 },
    #[error("the value must be greater than zero")]
    Zero,
    #[error("the amount exceeds the limit of 2^63 - 1 minor units")]
    AmountTooLarge,
    #[error("the encoded price exceeds 64 bits")]
    PriceTooLarge,
    #[error("the negative accrued interest exceeds the principal")]
    NegativeCash,
}

/// Parses a non-negative decimal in major units and returns it in minor units. It never rounds.
pub fn parse_amount(text: &str, minor_digits: u32) -> Result<u64, DecimalError> {
    parse_scaled(text, minor_digits)?
        .filter(|&amount| amount <= MAX_AMOUNT)
        .ok_or(DecimalError::AmountTooLarge)
}

/// Formats `amount` minor units in major units, with exactly `minor_digits` decimals.
pub fn format_amount(amount: u64, minor_digits: u32) -> String {
    let minor_digits = minor_digits as usize;
    let mut text = format!("{amount:0width$}", width = minor_digits + 1);
    if minor_digits > 0 {
        text.insert(text.len() - minor_digits, '.');
    }
    text
}

/// Returns `quantity * price / 10^12` in cash minor units, rounded half up. `price` is an encoded price.
pub fn compute_principal(quantity: u64, price: u64) -> Result<u64, DecimalError> {
    divide_rounding_half_up(u128::from(quantity) * u128::from(price), PRICE_SCALE.into())
}

/// Returns the encoded prices at which [`compute_principal`] gives `principal`, or `None` if there is none.
pub fn compute_price_range(quantity: u64, principal: u64) -> Option<std::ops::RangeInclusive<u64>> {
    let compute_min_price = |principal: u128| {
        ((2 * principal).saturating_sub(1) * u128::from(PRICE_SCALE)).div_ceil(2 * u128::from(quantity))
    };
    if quantity == 0 {
        return (principal == 0).then_some(0..=u64::MAX);
    }
    let min_price = u64::try_from(compute_min_price(principal.into())).ok()?;
    let max_price = u64::try_from(compute_min_price(u128::from(principal) + 1) - 1).unwrap_or(u64::MAX);
    (min_price <= max_price).then_some(min_price..=max_price)
}

/// Returns `numerator / denominator` as an amount. `denominator` must not be zero.
pub(crate) fn divide_rounding_half_up(numerator: u128, denominator: u128) -> Result<u64, DecimalError> {
    let remainder = numerator % denominator;
    let rounded = numerator / denominator + u128::from(remainder >= denominator - remainder);
    u64::try_from(rounded).ok().filter(|&amount| amount <= MAX_AMOUNT).ok_or(DecimalError::AmountTooLarge)
}

/// Returns the decimal `text` times `10^scale_digits`, or `None` if that exceeds 64 bits.
pub(crate) fn parse_scaled(text: &str, scale_digits: u32) -> Result<Option<u64>, DecimalError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if !is_digits(whole) || !is_digits(fraction) || whole.len() + fraction.len() == 0 {
        return Err(DecimalError::Malformed);
    }
    let fraction = fraction.trim_end_matches('0');
    let padding_digits = (scale_digits as usize)
        .checked_sub(fraction.len())
        .ok_or(DecimalError::TooManyDecimals { max_digits: scale_digits })?;
    let mut digits = whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat_n(b'0', padding_digits));
    Ok(digits.try_fold(0u64, |value, digit| value.checked_mul(10)?.checked_add(u64::from(digit - b'0'))))
}

/// Formats `value / 10^scale_digits` without trailing zeros.
pub(crate) fn format_scaled(value: u64, scale_digits: u32) -> String {
    let mut text = format_amount(value, scale_digits);
    if scale_digits > 0 {
        text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
    }
    text
}

/// Parses a US Treasury cash-market price given as `whole` and `ticks`, the parts around its hyphen.
///
/// `ticks` is two digits of 32nds, then optionally `+` (half a 32nd) or one digit of eighths of a 32nd. Returns
/// the price times `10^scale_digits`, or `None` if that exceeds 64 bits. `scale_digits` must be from 8 to 19.
pub(crate) fn parse_thirty_seconds(
    whole: &str,
    ticks: &str,
    scale_digits: u32,
) -> Result<Option<u64>, DecimalError> {
    let (tens, units, eighths) = match *ticks.as_bytes() {
        [tens, units] => (tens, units, 0),
        [tens, units, b'+'] => (tens, units, 4),
        [tens, units, eighths @ b'0'..=b'7'] => (tens, units, eighths - b'0'),
        _ => return Err(DecimalError::MalformedThirtySeconds),
    };
    let has_valid_ticks = matches!((tens, units), (b'0'..=b'2', b'0'..=b'9') | (b'3', b'0' | b'1'));
    if !has_valid_ticks || !is_digits(whole) {
        return Err(DecimalError::MalformedThirtySeconds);
    }
    let count_of_256ths = ((tens - b'0') * 10 + (units - b'0')) * 8 + eighths;
    let fraction = u64::from(count_of_256ths) * (10u64.pow(scale_digits) / 256);
    Ok(parse_scaled(whole, scale_digits)?.and_then(|whole| whole.checked_add(fraction)))
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}
