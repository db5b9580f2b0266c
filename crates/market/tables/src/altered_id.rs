//! Recognizes ids that do not survive a spreadsheet. An altered id is a new id, so its order would trade again.

use std::ops::RangeInclusive;

use vireo_identity::check_unambiguous_id;
use vireo_market::is_scientific_notation;

use crate::{
    Column, FORMULA_PREFIXES, InputError, Row, Table,
    number::{DecimalMark, rewrite_number},
};

/// A spreadsheet keeps this many significant digits of a number, and writes zeros for the rest.
const SPREADSHEET_DIGITS: usize = 15;
/// What a spreadsheet accepts around a number, and need not write again.
const NUMBER_AFFIXES: [char; 11] = ['+', '.', ',', '%', '(', ')', '$', '€', '£', '¥', ' '];
const MONTH_NAMES: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
/// The other abbreviations of months in German, French, Spanish, Italian, Portuguese, Dutch, the Scandinavian languages,
/// Polish and Russian. They match only in this letter case, so that an id such as `OUT-1` stays valid.
const LOCALIZED_MONTH_NAMES: &str = "Mrz Mär Mai Okt Dez janv févr mars avr mai juin juil août sept déc ene abr ago dic gen mag \
    giu lug set ott fev out dez mrt mei okt maj des sty lut kwi cze lip sie wrz paź lis gru янв фев мар апр май июн июл авг сен \
    окт ноя дек";
/// What follows the year, the month and the day in a Chinese, Japanese or Korean date.
const DATE_UNITS: [char; 6] = ['年', '月', '日', '년', '월', '일'];
pub(crate) const DATE_SEPARATORS: [char; 4] = ['-', '/', '.', ' '];

impl Table {
    /// Refuses an id in `column` that a spreadsheet has altered, or would alter in a way that leaves no evidence.
    pub fn check_unaltered_ids(&self, column: Column) -> Result<(), InputError> {
        let create_error = |row: &Row<'_>, reason: &str| {
            let advice = "an altered id counts as a new one, so use the original file, or ids that start with letters, such as ORD-1";
            row.create_value_error(column, format_args!("{reason}; {advice}"))
        };
        let (mut rounding_error, mut has_unrounded_id) = (None, false);
        self.visit_rows(|row| {
            let id = row.get_cell(column);
            if let Some(reason) = find_alteration(id) {
                return Err(create_error(row, reason));
            }
            check_unambiguous_id(id).map_err(|reason| create_error(row, &reason))?;
            if is_digits(id) && id.len() > SPREADSHEET_DIGITS {
                // One number that has kept its digits shows that the column was not rounded.
                has_unrounded_id |= id.trim_end_matches('0').len() > SPREADSHEET_DIGITS;
                rounding_error.get_or_insert_with(|| {
                    create_error(row, "a spreadsheet may have rounded this number to 15 digits")
                });
            }
            Ok(())
        })?;
        rounding_error.filter(|_| !has_unrounded_id).map_or(Ok(()), Err)
    }
}

fn find_alteration(id: &str) -> Option<&'static str> {
    let unsigned = id.strip_prefix('-').unwrap_or(id);
    let number = unsigned.strip_suffix('-').unwrap_or(unsigned).trim_matches(NUMBER_AFFIXES);
    let number_parts: Vec<_> = number.split(['.', ',']).collect();
    let is_number = number_parts.iter().all(|part| is_digits(part))
        && (number_parts.len() <= 2 || number_parts[1].len() == 3);
    let is_grouped_number = !number.bytes().all(|byte| byte.is_ascii_digit())
        && [DecimalMark::Point, DecimalMark::Comma]
            .into_iter()
            .any(|mark| rewrite_number(number, mark).is_some());
    if is_scientific_notation(id) {
        Some("a spreadsheet has rounded this number")
    } else if is_date(id) || is_partial_date(id) {
        Some("a spreadsheet writes this as a date, in any of several formats")
    } else if is_time(id) {
        Some("a spreadsheet writes this as a time, in any of several formats")
    } else if is_grouped_number || (is_number && (number_parts.len() > 1 || number != unsigned)) {
        Some("a spreadsheet writes this as a number, in any of several formats")
    } else if is_number && id.len() > 1 && number_parts[0].starts_with('0') {
        Some("a spreadsheet drops the leading zeros of this number")
    } else if !is_number && (id.starts_with(FORMULA_PREFIXES) || id.starts_with('\'')) {
        Some("a spreadsheet reads the first character as the start of a formula or of quoted text")
    } else if id.starts_with('#') && (id.ends_with(['!', '?', '#']) || id == "#N/A") {
        Some("a spreadsheet has replaced this cell with an error")
    } else if ["true", "false"].iter().any(|name| name.eq_ignore_ascii_case(id)) {
        Some("a spreadsheet writes this as a truth value, in its own letter case and language")
    } else if id.contains(['?', char::REPLACEMENT_CHARACTER]) || is_misdecoded(id) {
        Some("a program may have replaced letters of this text, by reading or saving it in another encoding")
    } else {
        None
    }
}

/// Matches UTF-8 that was read as Windows-1252, such as `ZÃ¼rich`.
fn is_misdecoded(id: &str) -> bool {
    let (bytes, _, has_unmappable_characters) = encoding_rs::WINDOWS_1252.encode(id);
    !id.is_ascii() && !has_unmappable_characters && str::from_utf8(&bytes).is_ok()
}

/// Matches a month's number with a day or a year, such as `1-3` or `2027/03`, which a spreadsheet rewrites in its own language.
pub(crate) fn is_partial_date(id: &str) -> bool {
    let is_in_range = |part: &str, digit_counts: &[usize], range: RangeInclusive<u32>| {
        is_digits(part)
            && digit_counts.contains(&part.len())
            && part.parse().is_ok_and(|value| range.contains(&value))
    };
    let is_date = |month, other| {
        is_in_range(month, &[1, 2], 1..=12)
            && (is_in_range(other, &[1, 2], 0..=99) || is_in_range(other, &[4], 1900..=9999))
    };
    id.split_once(['-', '/']).is_some_and(|(first, second)| is_date(first, second) || is_date(second, first))
}

/// Matches what a spreadsheet writes for a cell that it has read as a date, such as `2-Jan`, `01. Mrz` or `1/2/27`.
fn is_date(id: &str) -> bool {
    let classify_part = |part: &str| match part.len() {
        1 | 2 if is_digits(part) => 'N',
        4 if is_digits(part) => 'Y',
        3 if MONTH_NAMES.iter().any(|name| name.eq_ignore_ascii_case(part)) => 'M',
        _ if LOCALIZED_MONTH_NAMES.split(' ').any(|name| name == part) => 'M',
        _ => '?',
    };
    if id.ends_with(DATE_UNITS) {
        return id.split_terminator(DATE_UNITS).all(|part| is_digits(part.trim_start()));
    }
    let pattern: String =
        id.split(DATE_SEPARATORS).filter(|part| !part.is_empty()).map(classify_part).collect();
    ["NM", "MN", "NNN", "NNY", "YNN", "NMN", "NMY"].contains(&pattern.as_str())
}

/// Matches a word that starts with a known abbreviation of a month, in any letter case.
pub(crate) fn starts_with_month(word: &str) -> bool {
    let word = word.to_lowercase();
    MONTH_NAMES
        .into_iter()
        .chain(LOCALIZED_MONTH_NAMES.split(' '))
        .any(|name| word.starts_with(&name.to_lowercase()))
}

/// Matches a time of day, alone or after a date, such as `9:30 AM` or `2027-01-29 09:30:15.250`.
fn is_time(id: &str) -> bool {
    let id = id.to_ascii_lowercase();
    let text = id.strip_suffix("am").or(id.strip_suffix("pm")).unwrap_or(&id).trim_end();
    let (date, time) = text.rsplit_once([' ', 't']).unwrap_or(("", text));
    time.contains(':') && time.split([':', '.', ',']).all(is_digits) && (time == text || is_date(date))
}

pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
