//! Calendar dates without a time zone.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::civil;

use crate::text_encoding::{ParseError, impl_text_serde};

/// A Gregorian date. Its text form is ISO 8601, and it converts to and from [`jiff::civil::Date`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(pub(crate) civil::Date);

impl Date {
    const EXPECTED_FORMAT: &str = "a calendar date as YYYY-MM-DD";

    pub fn new(year: i16, month: i8, day: i8) -> Result<Self, ParseError> {
        civil::Date::new(year, month, day).map(Self).map_err(|_| {
            ParseError::new("date", &format!("{year:04}-{month:02}-{day:02}"), Self::EXPECTED_FORMAT)
        })
    }

    pub fn is_weekend(self) -> bool {
        matches!(self.0.weekday(), civil::Weekday::Saturday | civil::Weekday::Sunday)
    }

    /// Returns the last date for that date itself.
    pub(crate) fn get_next_day(self) -> Self {
        self.0.tomorrow().map_or(self, Self)
    }

    /// Returns the calendar days to `end`, which are negative if it is earlier.
    pub fn count_days_until(self, end: Self) -> i32 {
        (end.0 - self.0).get_days()
    }
}

impl From<civil::Date> for Date {
    fn from(date: civil::Date) -> Self {
        Self(date)
    }
}

impl From<Date> for civil::Date {
    fn from(date: Date) -> Self {
        date.0
    }
}

impl FromStr for Date {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.parse().map(Self).map_err(|_| ParseError::new("date", text, Self::EXPECTED_FORMAT))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl BorshSerialize for Date {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.year(), self.0.month(), self.0.day()).serialize(writer)
    }
}

impl BorshDeserialize for Date {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (year, month, day) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(year, month, day).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl_text_serde!(Date);
