//! Rewrites numbers with decimal commas or digit groups as plain decimals, without guessing.

use std::borrow::Cow;

/// Group separators that are never a decimal mark: apostrophes, and ordinary, no-break and thin spaces.
pub(crate) const NEUTRAL_SEPARATORS: [char; 6] = ['\'', '\u{2019}', ' ', '\u{a0}', '\u{202f}', '\u{2009}'];

/// The number of digits to which `%g`, awk and C++ streams round.
const DEFAULT_PRECISION: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DecimalMark {
    Point,
    Comma,
}

impl DecimalMark {
    /// Returns the decimal mark and the group separator that goes with it.
    fn get_characters(self) -> (char, char) {
        match self {
            Self::Point => ('.', ','),
            Self::Comma => (',', '.'),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum NumberError {
    #[error(
        "the number is ambiguous, because its separator could mark decimals or thousands; write it without a \
         thousands separator, or with a fourth decimal"
    )]
    Ambiguous,
    #[error("the number's decimal mark differs from that of the other numbers in this file")]
    InconsistentMark,
    #[error(
        "the exponent stands for digits that a spreadsheet or another program may have dropped in rounding; write all \
         digits of the number"
    )]
    Rounded,
}

/// Returns the decimal mark of a percentage, which has no group separator.
pub(crate) fn infer_percent_mark(text: &str) -> Option<DecimalMark> {
    match (text.contains('.'), text.contains(',')) {
        (true, false) => Some(DecimalMark::Point),
        (false, true) => Some(DecimalMark::Comma),
        _ => None,
    }
}

/// Returns the exact plain decimal for `1e+06`, `6.1e-05` or `1.5E7`, and `None` for other text.
fn expand_exponent(text: &str) -> Option<Result<String, NumberError>> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let (digits, exponent) = ([whole, fraction].concat(), exponent.parse::<i8>().ok()?);
    (whole.len() == 1 && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some(())?;
    // A spreadsheet's general format and `%g` round to six digits or fewer, and its scientific format to three.
    // Java writes every digit, with neither a plus sign nor a leading zero in the exponent.
    let is_java_notation = !text.contains('+') && !text.contains("-0");
    let is_rounded = match digits.len() {
        DEFAULT_PRECISION => isize::from(exponent) > fraction.len() as isize || text.contains('E'),
        digit_count if digit_count < DEFAULT_PRECISION => text.contains('E') && !is_java_notation,
        _ => isize::from(exponent) > fraction.len() as isize && !is_java_notation,
    };
    if is_rounded {
        return Some(Err(NumberError::Rounded));
    }
    let zeros = "0".repeat(exponent.unsigned_abs().into());
    let (mut number, point_index) =
        if exponent < 0 { (zeros + &digits, 1) } else { (digits + &zeros, 1 + exponent as usize) };
    number.insert(point_index, '.');
    Some(Ok(number))
}

/// Returns the decimal mark under which `text` is a number, if there is exactly one.
pub(crate) fn infer_decimal_mark(text: &str) -> Option<DecimalMark> {
    match (rewrite_number(text, DecimalMark::Point), rewrite_number(text, DecimalMark::Comma)) {
        (Some(_), None) => Some(DecimalMark::Point),
        (None, Some(_)) => Some(DecimalMark::Comma),
        _ => None,
    }
}

/// Returns `text` as a plain decimal. `mark` is the file's decimal mark, if it is known.
///
/// A single point or comma before three digits is only ever read as the file's decimal mark, never as a group
/// separator. Text that is a number under neither mark is returned unchanged, for its parser to judge.
pub(crate) fn normalize_number(text: &str, mark: Option<DecimalMark>) -> Result<Cow<'_, str>, NumberError> {
    let is_plain = |byte: u8| byte.is_ascii_digit() || (byte == b'.' && mark == Some(DecimalMark::Point));
    if text.bytes().all(is_plain) {
        return Ok(text.into());
    }
    match (rewrite_number(text, DecimalMark::Point), rewrite_number(text, DecimalMark::Comma), mark) {
        (None, None, _) => expand_exponent(text).map_or(Ok(text.into()), |number| number.map(Cow::Owned)),
        (Some(number), Some(other), _) if number == other => Ok(number.into()),
        (Some(number), Some(_), Some(DecimalMark::Point)) if text.contains('.') => Ok(number.into()),
        (Some(_), Some(number), Some(DecimalMark::Comma)) if text.contains(',') => Ok(number.into()),
        (Some(_), Some(_), _) => Err(NumberError::Ambiguous),
        (Some(number), None, Some(DecimalMark::Point)) | (None, Some(number), Some(DecimalMark::Comma)) => {
            Ok(number.into())
        }
        _ => Err(NumberError::InconsistentMark),
    }
}

/// Returns `text` as a plain decimal if it is a well-formed number under `mark`.
pub(crate) fn rewrite_number(text: &str, mark: DecimalMark) -> Option<String> {
    let (decimal_mark, group_separator) = mark.get_characters();
    let (whole, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let is_well_formed = match whole.chars().find(|character| !character.is_ascii_digit()) {
        None => true,
        Some(separator) if separator == group_separator || NEUTRAL_SEPARATORS.contains(&separator) => {
            let mut groups = whole.split(separator);
            groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
                && groups.all(|group| group.len() == 3 && is_digits(group))
        }
        Some(_) => false,
    };
    (is_well_formed && is_digits(fraction))
        .then(|| whole.chars().filter(char::is_ascii_digit).chain(['.']).chain(fraction.chars()).collect())
}

#[cfg(test)]
mod tests {
    use super::{
        DecimalMark::{Comma, Point},
        *,
    };

    #[test]
    fn normalize_unambiguous_numbers() {
        for (text, mark, expected) in [
            ("1500000.25", Some(Point), "1500000.25"),
            ("1,500,000.25", Some(Point), "1500000.25"),
            ("1.500.000,25", Some(Comma), "1500000.25"),
            ("1\u{a0}500,25", Some(Comma), "1500.25"),
            ("1'500", None, "1500."),
            ("99,125", Some(Comma), "99.125"),
            ("99.125", Some(Point), "99.125"),
            ("99-16+", Some(Comma), "99-16+"),
        ] {
            assert_eq!(normalize_number(text, mark).as_deref(), Ok(expected), "text={text}");
        }
    }

    #[test]
    fn refuse_numbers_that_need_a_guess() {
        for (text, mark, expected) in [
            ("1,500", None, NumberError::Ambiguous),
            ("1.500", None, NumberError::Ambiguous),
            ("1,500", Some(Point), NumberError::Ambiguous),
            ("1.500", Some(Comma), NumberError::Ambiguous),
            ("1,5", Some(Point), NumberError::InconsistentMark),
            ("1.5", Some(Comma), NumberError::InconsistentMark),
        ] {
            assert_eq!(normalize_number(text, mark), Err(expected), "text={text}");
        }
    }
}
