//! A bond's coupon dates, which are never adjusted for business days.
//!
//! Regular dates step from an anchor: the first coupon date, else the penultimate one, else maturity. The first period
//! starts at the issue date and the last ends at maturity, so either may be shorter or longer than the others.

use jiff::{Span, civil::Date};

use crate::{
    BondInstrument,
    day_count::{count_days, count_months, is_month_end},
};

pub(crate) struct Schedule<'a> {
    bond: &'a BondInstrument,
    anchor: Date,
    period_months: i32,
    /// The day of the month of each regular date, which a shorter month clamps.
    day: i8,
}

/// The interval between two consecutive regular dates. In an irregular period, no coupon is paid on some of them.
struct RegularPeriod {
    /// The number of periods from the anchor to `start`.
    index: i32,
    start: Date,
    end: Date,
}

impl BondInstrument {
    /// Returns the schedule's day of the month, if the anchor is February's last day and a later date shows a higher one.
    pub fn infer_coupon_day(&self) -> Option<i8> {
        let Schedule { anchor, period_months, .. } = Schedule::new(self)?;
        let mut dates =
            self.penultimate_coupon_date.into_iter().chain([self.maturity_date]).map(|date| date.0);
        let unclamped_date =
            dates.find(|&date| !is_month_end(date) && count_months(anchor, date) % period_months == 0)?;
        Some(unclamped_date.day()).filter(|&day| is_month_end(anchor) && day > anchor.day())
    }
}

impl<'a> Schedule<'a> {
    /// Returns `None` for a zero-coupon bond.
    pub fn new(bond: &'a BondInstrument) -> Option<Self> {
        let period_months = 12i32.checked_div(u8::from(bond.coupon_frequency).into())?;
        let anchor = bond.first_coupon_date.or(bond.penultimate_coupon_date).unwrap_or(bond.maturity_date).0;
        // A bond that pays on 30 June and matures on 30 December pays on day 30, not on month ends.
        let maturity_date = bond.maturity_date.0;
        let has_fixed_day = !is_month_end(maturity_date) && maturity_date.day() >= anchor.day();
        let anchor_day = if is_month_end(anchor) && !has_fixed_day { 31 } else { anchor.day() };
        Some(Self { bond, anchor, period_months, day: bond.coupon_day.unwrap_or(anchor_day) })
    }

    /// Returns the accrual start and the coupon date with `start <= date < end`. `date` must be in the bond's life.
    pub fn find_coupon_period(&self, date: Date) -> Option<(Date, Date)> {
        let (issue_date, maturity_date) = (self.bond.issue_date.0, self.bond.maturity_date.0);
        Some(match (self.bond.first_coupon_date, self.bond.penultimate_coupon_date) {
            (Some(first), _) if date < first.0 => (issue_date, first.0),
            (_, Some(penultimate)) if date >= penultimate.0 => (penultimate.0, maturity_date),
            _ => {
                let period = self.find_regular_period(date)?;
                (period.start.max(issue_date), period.end.min(maturity_date))
            }
        })
    }

    pub fn is_regular_date(&self, date: Date) -> bool {
        self.find_regular_period(date).is_some_and(|period| period.start == date)
    }

    pub fn is_regular_period(&self, start: Date, end: Date) -> bool {
        self.find_regular_period(start).is_some_and(|period| (period.start, period.end) == (start, end))
    }

    /// Returns the number of regular periods from `start` to `end`, as a numerator and a denominator.
    pub fn count_periods(&self, start: Date, end: Date) -> Option<(u64, u64)> {
        let compute_offset = |date| {
            let period = self.find_regular_period(date)?;
            let period_days = i64::from(count_days(period.start, period.end));
            Some((
                i64::from(period.index) * period_days + i64::from(count_days(period.start, date)),
                period_days,
            ))
        };
        let ((start_offset, start_days), (end_offset, end_days)) =
            (compute_offset(start)?, compute_offset(end)?);
        Some((
            (end_offset * start_days - start_offset * end_days).unsigned_abs(),
            (start_days * end_days).unsigned_abs(),
        ))
    }

    fn find_regular_period(&self, date: Date) -> Option<RegularPeriod> {
        let index = count_months(self.anchor, date).div_euclid(self.period_months);
        let index = index - i32::from(self.compute_regular_date(index)? > date);
        Some(RegularPeriod {
            index,
            start: self.compute_regular_date(index)?,
            end: self.compute_regular_date(index + 1)?,
        })
    }

    fn compute_regular_date(&self, index: i32) -> Option<Date> {
        let date = self.anchor.checked_add(Span::new().try_months(index * self.period_months).ok()?).ok()?;
        date.with().day(self.day.min(date.days_in_month())).build().ok()
    }
}
