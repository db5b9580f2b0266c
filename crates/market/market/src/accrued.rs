//! Bond terms and accrued interest.
//!
//! Coupon dates step back from maturity, unadjusted, and fall on month ends if maturity does. Interest accrues
//! from the issue date in the first period. The year fraction is exact, and the amount is rounded once.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Span, civil};
use serde::{Deserialize, Serialize};

use crate::{
    Date,
    decimal::{DecimalError, divide_rounding_half_up, format_scaled, parse_scaled},
    text_encoding::{ParseError, impl_text_serde},
};

/// The terms of a fixed-rate or zero-coupon bond.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BondInstrument {
    pub coupon_percent: CouponRate,
    pub coupon_frequency: CouponFrequency,
    pub day_count: DayCount,
    pub issue_date: Date,
    pub maturity_date: Date,
}

impl BondInstrument {
    /// Returns the interest accrued on `quantity` minor units of face, in minor units, rounded half up.
    pub(crate) fn compute_accrued(&self, quantity: u64, settlement_date: Date) -> Result<u64, DecimalError> {
        let Some((days, days_per_year)) = self.compute_year_fraction(settlement_date) else {
            return Ok(0);
        };
        let numerator = (u128::from(quantity) * u128::from(self.coupon_percent.0))
            .checked_mul(days.into())
            .ok_or(DecimalError::AmountTooLarge)?;
        divide_rounding_half_up(
            numerator,
            u128::from(CouponRate::HUNDRED_PERCENT) * u128::from(days_per_year),
        )
    }

    /// Returns the days of accrued interest at `settlement_date`, under the bond's day count.
    pub fn count_accrued_days(&self, settlement_date: Date) -> u32 {
        self.compute_year_fraction(settlement_date).map_or(0, |(days, _)| days)
    }

    /// Returns the accrual period as a numerator and a non-zero denominator, or `None` if nothing accrues.
    fn compute_year_fraction(&self, settlement_date: Date) -> Option<(u32, u32)> {
        if settlement_date <= self.issue_date || settlement_date >= self.maturity_date {
            return None;
        }
        let end = settlement_date.0;
        let (period_start, period_end) = self.find_coupon_period(end)?;
        let start = period_start.max(self.issue_date.0);
        let coupons_per_year = u32::from(u8::from(self.coupon_frequency));
        Some(match self.day_count {
            DayCount::ActualActualIcma => {
                (count_days(start, end), coupons_per_year * count_days(period_start, period_end))
            }
            DayCount::Actual360 => (count_days(start, end), 360),
            DayCount::Actual365Fixed => (count_days(start, end), 365),
            DayCount::Thirty360Us => (count_days_30_360_us(start, end), 360),
            DayCount::Thirty360European => {
                (count_days_30_360(start, start.day().min(30), end, end.day().min(30)), 360)
            }
        })
    }

    /// Returns the coupon dates with `start <= date < end`, or `None` for a zero-coupon bond.
    fn find_coupon_period(&self, date: civil::Date) -> Option<(civil::Date, civil::Date)> {
        let period_months = 12u32.checked_div(u8::from(self.coupon_frequency).into())?;
        let period_count = count_months(date, self.maturity_date.0).unsigned_abs() / period_months;
        let compute_date = |period_count: u32| self.compute_coupon_date(period_count * period_months);
        // This is the first coupon date in or after the month of `date`.
        let coupon_date = compute_date(period_count)?;
        if coupon_date > date {
            Some((compute_date(period_count + 1)?, coupon_date))
        } else {
            Some((coupon_date, compute_date(period_count.checked_sub(1)?)?))
        }
    }

    fn compute_coupon_date(&self, months_before_maturity: u32) -> Option<civil::Date> {
        let maturity_date = self.maturity_date.0;
        let date = maturity_date.checked_sub(Span::new().try_months(months_before_maturity).ok()?).ok()?;
        Some(if is_month_end(maturity_date) { date.last_of_month() } else { date })
    }
}

fn is_month_end(date: civil::Date) -> bool {
    date.day() == date.days_in_month()
}

fn count_months(start: civil::Date, end: civil::Date) -> i32 {
    12 * (i32::from(end.year()) - i32::from(start.year())) + i32::from(end.month() - start.month())
}

fn count_days(start: civil::Date, end: civil::Date) -> u32 {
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

/// An annual coupon rate. Its text form is a percentage from 0 to 100 with up to 10 decimals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CouponRate(u64);

impl CouponRate {
    const PERCENT_DIGITS: u32 = 10;
    const HUNDRED_PERCENT: u64 = 100 * 10u64.pow(Self::PERCENT_DIGITS);
}

impl FromStr for CouponRate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match parse_scaled(text, Self::PERCENT_DIGITS) {
            Ok(Some(rate)) if rate <= Self::HUNDRED_PERCENT => Ok(Self(rate)),
            _ => Err(ParseError::new("coupon_percent", text, "0 to 100 with at most 10 decimals")),
        }
    }
}

impl fmt::Display for CouponRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format_scaled(self.0, Self::PERCENT_DIGITS))
    }
}

impl_text_serde!(CouponRate);

/// The number of coupons in a year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[serde(into = "u8", try_from = "u8")]
pub enum CouponFrequency {
    Zero = 0,
    Annual = 1,
    Semiannual = 2,
    Quarterly = 4,
}

impl From<CouponFrequency> for u8 {
    fn from(frequency: CouponFrequency) -> u8 {
        frequency as u8
    }
}

impl TryFrom<u8> for CouponFrequency {
    type Error = ParseError;

    fn try_from(coupons_per_year: u8) -> Result<Self, ParseError> {
        coupons_per_year.to_string().parse()
    }
}

impl FromStr for CouponFrequency {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match parse_scaled(text, 0) {
            Ok(Some(0)) => Ok(Self::Zero),
            Ok(Some(1)) => Ok(Self::Annual),
            Ok(Some(2)) => Ok(Self::Semiannual),
            Ok(Some(4)) => Ok(Self::Quarterly),
            _ => Err(ParseError::new("coupon_frequency", text, "0, 1, 2 or 4")),
        }
    }
}

impl fmt::Display for CouponFrequency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&u8::from(*self), formatter)
    }
}

/// The convention that turns an accrual period into a fraction of a year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DayCount {
    /// Actual days over the actual days of the full coupon period, also in a short first period.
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
}

impl FromStr for DayCount {
    type Err = ParseError;

    /// Parses a convention's name in any letter case.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        Self::ALL.into_iter().find(|day_count| day_count.as_str().eq_ignore_ascii_case(text)).ok_or_else(
            || ParseError::new("day_count", text, "ACT/ACT-ICMA, 30/360-US, 30E/360, ACT/360 or ACT/365F"),
        )
    }
}

impl fmt::Display for DayCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl_text_serde!(DayCount);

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
