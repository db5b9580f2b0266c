//! Bond terms and accrued interest. The year fraction is exact, and the amount is rounded once.

use std::{fmt, num::NonZeroU64, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{ToSpan, civil};
use serde::{Deserialize, Serialize};

use crate::{
    Calendar, Date, DayCount, InstrumentError,
    decimal::{DecimalError, divide_rounding_half_up, format_scaled, parse_scaled},
    schedule::Schedule,
    text_encoding::{ParseError, impl_text_serde},
};

pub const MAX_EX_DIVIDEND_DAYS: u8 = 30;

/// The terms of a fixed-rate or zero-coupon bond.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BondInstrument {
    pub coupon_percent: CouponRate,
    pub coupon_frequency: CouponFrequency,
    pub day_count: DayCount,
    pub issue_date: Date,
    pub maturity_date: Date,
    /// The end of the first period, from which the other coupon dates step forward.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_coupon_date: Option<Date>,
    /// The start of the last period.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub penultimate_coupon_date: Option<Date>,
    /// The day of the month of the regular dates, if February has clamped the date from which they step. It is
    /// [`Self::infer_coupon_day`], or `None` in a listing of an earlier release, whose dates keep the clamped day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coupon_day: Option<i8>,
    /// The seller keeps a coupon if the trade settles this many business days before it, or later. 0 for never.
    #[serde(default)]
    pub ex_dividend_days: u8,
    /// The smallest face of a trade, in minor units.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_denomination: Option<NonZeroU64>,
    /// The face of a trade exceeds `min_denomination` by a multiple of this, in minor units.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub denomination_increment: Option<NonZeroU64>,
    /// Not a term: a [`Market`](crate::Market) attaches its own to each bond that has `ex_dividend_days`. Without
    /// one, every weekday is a business day.
    #[serde(skip)]
    pub calendar: Option<Arc<Calendar>>,
}

/// The days on which interest is due: from the last coupon to settlement, or from settlement to the next coupon.
struct Accrual {
    start: civil::Date,
    end: civil::Date,
    /// -1 in an ex-dividend period, and otherwise 1.
    sign: i8,
}

impl BondInstrument {
    /// Returns a bond whose coupon dates step back from maturity, and that has no ex-dividend period.
    pub fn new(
        coupon_percent: CouponRate,
        coupon_frequency: CouponFrequency,
        day_count: DayCount,
        issue_date: Date,
        maturity_date: Date,
    ) -> Self {
        Self {
            coupon_percent,
            coupon_frequency,
            day_count,
            issue_date,
            maturity_date,
            first_coupon_date: None,
            penultimate_coupon_date: None,
            coupon_day: None,
            ex_dividend_days: 0,
            min_denomination: None,
            denomination_increment: None,
            calendar: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), InstrumentError> {
        let Self { issue_date, maturity_date, first_coupon_date, penultimate_coupon_date, .. } = *self;
        if maturity_date <= issue_date {
            return Err(InstrumentError::MaturityNotAfterIssue { issue_date, maturity_date });
        }
        if let Some(day) = self.coupon_day.filter(|&day| Some(day) != self.infer_coupon_day()) {
            return Err(InstrumentError::InvalidCouponDay(day));
        }
        let Some(schedule) = Schedule::new(self) else {
            return self
                .find_schedule_field()
                .map_or(Ok(()), |field| Err(InstrumentError::NeedsCoupons { field }));
        };
        if let Some(date) = first_coupon_date.filter(|&date| date <= issue_date || date > maturity_date) {
            return Err(InstrumentError::InvalidFirstCouponDate(date));
        }
        if let Some(date) = penultimate_coupon_date
            && (date <= issue_date
                || date >= maturity_date
                || Some(date) < first_coupon_date
                || !schedule.is_regular_date(date.0))
        {
            return Err(InstrumentError::InvalidPenultimateCouponDate(date));
        }
        if self.ex_dividend_days > MAX_EX_DIVIDEND_DAYS {
            return Err(InstrumentError::ExDividendTooLong(self.ex_dividend_days));
        }
        Ok(())
    }

    /// Returns the name of an optional term that the bond states.
    pub(crate) fn find_schedule_field(&self) -> Option<&'static str> {
        (self.first_coupon_date.map(|_| "first_coupon_date"))
            .or(self.penultimate_coupon_date.map(|_| "penultimate_coupon_date"))
            .or((self.ex_dividend_days > 0).then_some("ex_dividend_days"))
    }

    /// Returns the interest accrued on `quantity` minor units of face, in minor units, rounded half away from zero.
    pub(crate) fn compute_accrued(&self, quantity: u64, settlement_date: Date) -> Result<i64, DecimalError> {
        let Some(accrual) = self.find_accrual(settlement_date) else { return Ok(0) };
        Ok(i64::from(accrual.sign)
            * self.compute_interest(quantity, accrual.start, accrual.end)?.cast_signed())
    }

    pub(crate) fn compute_interest(
        &self,
        quantity: u64,
        start: civil::Date,
        end: civil::Date,
    ) -> Result<u64, DecimalError> {
        self.compute_year_fraction(start, end).map_or(Ok(0), |fraction| self.apply_rate(quantity, fraction))
    }

    /// Returns the interest on `quantity` for `numerator / denominator` years.
    pub(crate) fn apply_rate(
        &self,
        quantity: u64,
        (numerator, denominator): (u64, u64),
    ) -> Result<u64, DecimalError> {
        let numerator = (u128::from(quantity) * u128::from(self.coupon_percent.0))
            .checked_mul(numerator.into())
            .ok_or(DecimalError::AmountTooLarge)?;
        let denominator = u128::from(CouponRate::HUNDRED_PERCENT) * u128::from(denominator);
        divide_rounding_half_up(numerator, denominator)
    }

    /// Returns the days of accrued interest at `settlement_date`, which are negative in an ex-dividend period.
    pub fn count_accrued_days(&self, settlement_date: Date) -> i64 {
        (self.find_accrual(settlement_date)).map_or(0, |Accrual { start, end, sign }| {
            i64::from(sign) * i64::from(self.day_count.count_days(start, end))
        })
    }

    /// Returns `None` if nothing accrues.
    fn find_accrual(&self, settlement_date: Date) -> Option<Accrual> {
        if settlement_date <= self.issue_date || settlement_date >= self.maturity_date {
            return None;
        }
        let date = settlement_date.0;
        let (start, coupon_date) = Schedule::new(self)?.find_coupon_period(date)?;
        (date > start).then(|| match self.is_ex_dividend(date, coupon_date) {
            true => Accrual { start: date, end: coupon_date, sign: -1 },
            false => Accrual { start, end: date, sign: 1 },
        })
    }

    /// Returns a numerator and a non-zero denominator.
    fn compute_year_fraction(&self, start: civil::Date, end: civil::Date) -> Option<(u64, u64)> {
        let days = self.day_count.count_days(start, end).into();
        Some(match self.day_count {
            DayCount::ActualActualIcma => {
                let (numerator, denominator) = Schedule::new(self)?.count_periods(start, end)?;
                (numerator, denominator * u64::from(u8::from(self.coupon_frequency)))
            }
            DayCount::Actual365Fixed => (days, 365),
            DayCount::Actual360 | DayCount::Thirty360Us | DayCount::Thirty360European => (days, 360),
        })
    }

    /// Returns whether fewer than `ex_dividend_days` business days lie strictly between the two dates.
    pub(crate) fn is_ex_dividend(&self, settlement_date: civil::Date, coupon_date: civil::Date) -> bool {
        let is_business_day = |&date: &Date| match &self.calendar {
            Some(calendar) => calendar.is_business_day(date),
            None => !date.is_weekend(),
        };
        let dates = settlement_date.series(1.day()).skip(1).take_while(|&date| date < coupon_date);
        let day_count = usize::from(self.ex_dividend_days);
        dates.map(Date).filter(is_business_day).take(day_count).count() < day_count
    }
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
