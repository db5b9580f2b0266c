//! Day count conventions.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::civil;

use crate::text_encoding::{ParseError, impl_text_serde};

/// The convention that turns an accrual period into a fraction of a year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DayCount {
    /// Actual days over the actual days of each regular coupon period that they fall in.
    ActualActualIcma,
    /// 30-day months. An accrual start on the last day of February counts as day 30.
    Thirty360Us,
    /// 30-day months. Day 31 counts as day 30, and February has no rule.
    Thirty360European,
    Actual360,
    Actual365Fixed,
}

impl DayCount {
    pub const ALL: [Self; 5] = [
        Self::ActualActualIcma,
        Self::Thirty360Us,
        Self::Thirty360European,
        Self::Actual360,
        Self::Actual365Fixed,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::ActualActualIcma => "ACT/ACT-ICMA",
            Self::Thirty360Us => "30/360-US",
            Self::Thirty360European => "30E/360",
            Self::Actual360 => "ACT/360",
            Self::Actual365Fixed => "ACT/365F",
        }
    }

    /// Returns the days from `start` to the later date `end`.
    pub(crate) fn count_days(self, start: civil::Date, end: civil::Date) -> u32 {
        match self {
            Self::ActualActualIcma | Self::Actual360 | Self::Actual365Fixed => count_days(start, end),
            Self::Thirty360Us => count_days_30_360_us(start, end),
            Self::Thirty360European => count_days_30_360(start, start.day().min(30), end, end.day().min(30)),
        }
    }
}

impl FromStr for DayCount {
    type Err = ParseError;

    /// Ignores letter case and punctuation. `ACT/ACT`, `30/360` and `ACT/365` each name several conventions, so they
    /// are refused.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let name =
            text.to_ascii_uppercase().replace([' ', '/', '-', '_', '(', ')'], "").replace("ACTUAL", "ACT");
        match name.as_str() {
            "ACTACTICMA" | "ACTACTISMA" => Ok(Self::ActualActualIcma),
            "30360US" | "30U360" => Ok(Self::Thirty360Us),
            "30E360" => Ok(Self::Thirty360European),
            "ACT360" | "A360" => Ok(Self::Actual360),
            "ACT365F" | "ACT365FIXED" | "A365F" => Ok(Self::Actual365Fixed),
            _ => Err(ParseError::new(
                "day_count",
                text,
                "ACT/ACT-ICMA, 30/360-US, 30E/360, ACT/360 or ACT/365F",
            )),
        }
    }
}

impl fmt::Display for DayCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl_text_serde!(DayCount);

pub(crate) fn is_month_end(date: civil::Date) -> bool {
    date.day() == date.days_in_month()
}

pub(crate) fn count_months(start: civil::Date, end: civil::Date) -> i32 {
    12 * (i32::from(end.year()) - i32::from(start.year())) + i32::from(end.month() - start.month())
}

pub(crate) fn count_days(start: civil::Date, end: civil::Date) -> u32 {
    (end - start).get_days().unsigned_abs()
}

fn count_days_30_360(start: civil::Date, start_day: i8, end: civil::Date, end_day: i8) -> u32 {
    (30 * count_months(start, end) + i32::from(end_day - start_day)).unsigned_abs()
}

fn count_days_30_360_us(start: civil::Date, end: civil::Date) -> u32 {
    let is_february_end = |date: civil::Date| date.month() == 2 && is_month_end(date);
    let start_day = if is_february_end(start) { 30 } else { start.day().min(30) };
    let ends_on_day_30 =
        (is_february_end(start) && is_february_end(end)) || (end.day() == 31 && start_day == 30);
    count_days_30_360(start, start_day, end, if ends_on_day_30 { 30 } else { end.day() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_30_360_us_days_at_month_ends() {
        assert_eq!(count_days_30_360_us(civil::date(2019, 12, 31), civil::date(2020, 1, 1)), 1);
        assert_eq!(count_days_30_360_us(civil::date(2025, 2, 28), civil::date(2026, 9, 12)), 552);
        assert_eq!(count_days_30_360_us(civil::date(2024, 2, 29), civil::date(2025, 2, 28)), 360);
    }
}
