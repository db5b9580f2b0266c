//! Parses the common spellings of a date, without guessing the order of day and month or the century.

use jiff::civil;
use vireo_market::Date;

/// Formats that have one reading. Dates with points are written day first wherever they are in use.
const UNAMBIGUOUS_FORMATS: [&str; 12] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%B-%Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
];
/// An earlier year is a short year, or a day or month in the position of the year.
const MIN_YEAR: i16 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

impl DateOrder {
    fn parse_date(self, text: &str) -> Option<Date> {
        parse_formats(
            text,
            match self {
                Self::DayFirst => &["%d/%m/%Y", "%d-%m-%Y"],
                Self::MonthFirst => &["%m/%d/%Y", "%m-%d-%Y"],
            },
        )
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DateError {
    #[error("expected a calendar date with a four-digit year, such as 2027-01-29")]
    Malformed,
    #[error("the date is ambiguous: write {day_first} or {month_first}")]
    Ambiguous { day_first: Date, month_first: Date },
}

/// Returns the order of day and month under which `text` is a date, if there is exactly one.
pub(crate) fn infer_date_order(text: &str) -> Option<DateOrder> {
    match (DateOrder::DayFirst.parse_date(text), DateOrder::MonthFirst.parse_date(text)) {
        (Some(_), None) => Some(DateOrder::DayFirst),
        (None, Some(_)) => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

/// Parses `text`. `get_order` returns the file's order of day and month, and is called only if it matters.
pub fn parse_date(text: &str, get_order: impl FnOnce() -> Option<DateOrder>) -> Result<Date, DateError> {
    if let Some(date) = (text.parse().ok().or_else(|| parse_utc_midnight(text)))
        .or_else(|| parse_formats(text, &UNAMBIGUOUS_FORMATS))
    {
        return Ok(date);
    }
    match (DateOrder::DayFirst.parse_date(text), DateOrder::MonthFirst.parse_date(text)) {
        (Some(day_first), Some(month_first)) if day_first != month_first => match get_order() {
            Some(DateOrder::DayFirst) => Ok(day_first),
            Some(DateOrder::MonthFirst) => Ok(month_first),
            None => Err(DateError::Ambiguous { day_first, month_first }),
        },
        (day_first, month_first) => day_first.or(month_first).ok_or(DateError::Malformed),
    }
}

/// JavaScript and databases export a date as midnight UTC. Any other UTC time may be local midnight of another date.
fn parse_utc_midnight(text: &str) -> Option<Date> {
    let date_time = jiff::tz::Offset::UTC.to_datetime(text.parse().ok()?);
    (date_time.time() == civil::Time::midnight()).then(|| date_time.date().into())
}

fn parse_formats(text: &str, formats: &[&str]) -> Option<Date> {
    // A spreadsheet writes midnight after a date in a column that it formats as date and time.
    let midnight_suffixes = [" 00:00:00", " 0:00:00", " 00:00", " 0:00", " 12:00:00 AM"];
    let text = midnight_suffixes.iter().find_map(|suffix| text.strip_suffix(suffix)).unwrap_or(text);
    let mut dates = formats.iter().filter_map(|format| civil::Date::strptime(format, text).ok());
    dates.find(|date| date.year() >= MIN_YEAR).map(Date::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_unambiguous_spellings() {
        for text in [
            "2030-05-15",
            "2030-5-15",
            "20300515",
            "2030/05/15",
            "2030-05-15T00:00:00",
            "2030-05-15T00:00:00Z",
            "2030-05-15T00:00:00.000Z",
            "15.05.2030",
            "15/05/2030",
            "5/15/2030 0:00",
            "15-MAY-2030",
            "May 15, 2030",
        ] {
            assert_eq!(parse_date(text, || None), Ok(Date::new(2030, 5, 15).unwrap()), "text={text}");
        }
    }

    #[test]
    fn refuse_dates_that_need_a_guess() {
        for text in ["15/05/30", "15-May-30", "30-05-15", "2030-02-30", "47618", "2030-05-14T22:00:00Z", ""] {
            assert_eq!(parse_date(text, || None), Err(DateError::Malformed), "text={text}");
        }
        assert!(matches!(parse_date("01/02/2030", || None), Err(DateError::Ambiguous { .. })));
        assert_eq!(
            parse_date("01/02/2030", || Some(DateOrder::DayFirst)),
            Ok(Date::new(2030, 2, 1).unwrap())
        );
    }
}
