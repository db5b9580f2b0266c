//! Coupons and redemptions: what a bond's terms owe its holders, and when those holders are recorded.
//!
//! A coupon's record time is that of the date roll from which trades no longer include it. The operators and the bond's
//! terms thus fix that time, and an issuer cannot ask for holdings at any other. Every order in a bond signs
//! a [`DateBound`], so it executes up to that time or not at all.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{ChangeAction, Configuration, DateBound, Header};

use crate::{
    BondInstrument, Date, Instrument, InstrumentId, InstrumentKind, Market, ROLL_OVERLAP_MS,
    schedule::Schedule,
};

/// The encoding is in remittances on the ledger.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Distribution {
    pub instrument: InstrumentId,
    /// `None` for the redemption at maturity.
    pub coupon_date: Option<Date>,
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.coupon_date {
            Some(date) => write!(formatter, "coupon-{}-{date}", self.instrument),
            None => write!(formatter, "redemption-{}", self.instrument),
        }
    }
}

impl Instrument {
    pub fn get_bond_terms(&self) -> Option<&BondInstrument> {
        if let InstrumentKind::Bond(bond) = &self.kind { Some(bond) } else { None }
    }
}

impl BondInstrument {
    /// Returns the first coupon date after `date`.
    pub fn find_next_coupon_date(&self, date: Date) -> Option<Date> {
        let date = Some(date.max(self.issue_date)).filter(|date| *date < self.maturity_date)?;
        Some(Date(Schedule::new(self)?.find_coupon_period(date.0)?.1))
    }

    /// Returns the coupon on `face` minor units, rounded half up, or `None` unless a period ends on `coupon_date`.
    pub fn compute_coupon(&self, face: u64, coupon_date: Date) -> Option<u64> {
        let last_day = Date(coupon_date.0.yesterday().ok()?);
        self.find_next_coupon_date(last_day).filter(|date| *date == coupon_date)?;
        let (start, end) = Schedule::new(self)?.find_coupon_period(last_day.0)?;
        self.compute_interest(face, start, end).ok()
    }

    /// Returns whether the seller keeps the coupon of `coupon_date` in a trade for `settlement_date`.
    pub fn is_coupon_detached(&self, settlement_date: Date, coupon_date: Date) -> bool {
        settlement_date >= coupon_date || self.is_ex_dividend(settlement_date.0, coupon_date.0)
    }

    /// Returns the coupons that the buyer gets in a trade for `previous_date`, and not in one for `settlement_date`.
    fn list_detached_coupons(
        &self,
        previous_date: Date,
        settlement_date: Date,
    ) -> impl Iterator<Item = Date> {
        let is_detached = |date: Date, coupon_date: &Date| self.is_coupon_detached(date, *coupon_date);
        std::iter::successors(self.find_next_coupon_date(previous_date), |date| {
            self.find_next_coupon_date(*date)
        })
        .take_while(move |coupon_date| is_detached(settlement_date, coupon_date))
        .filter(move |coupon_date| !is_detached(previous_date, coupon_date))
    }
}

/// Returns the ledger time from which gateways record holders, which is `overlap_ms` after the adoption of rules 2.
fn find_first_record_time_ms(configuration: &Configuration, overlap_ms: u64) -> u64 {
    if configuration.get_genesis_spec().get_rules().allows_remittances() {
        return 0;
    }
    let mut changes = configuration.list_changes().iter();
    let adoption = changes.find(|change| matches!(change.get_change().action, ChangeAction::AdoptRules(_)));
    adoption.map_or(u64::MAX, |change| change.get_header().ledger_time_ms + overlap_ms)
}

impl Market {
    /// Returns whether a block at `ledger_time_ms` still counts for the record of the latest roll.
    pub fn is_recording(&self, ledger_time_ms: u64) -> bool {
        self.history.rolls.last().is_some_and(|roll| ledger_time_ms <= roll.ledger_time_ms)
    }

    /// Returns the time after the adoption of rules 2 by which every trade in a bond without a date bound has expired.
    fn get_adoption_overlap_ms(&self) -> u64 {
        self.quote_timeout_ms + ROLL_OVERLAP_MS
    }

    fn includes_bond<'a>(&self, mut instruments: impl Iterator<Item = &'a InstrumentId>) -> bool {
        instruments.any(|id| self.get_instrument(id).and_then(Instrument::get_bond_terms).is_some())
    }

    /// Returns whether an order in `instruments` must sign a date bound. The next coupon's date is irrelevant, since a
    /// correction or several rolls can detach any coupon within the order's lifetime.
    pub fn requires_date_bound<'a>(
        &self,
        configuration: &Configuration,
        instruments: impl Iterator<Item = &'a InstrumentId>,
    ) -> bool {
        configuration.get_rules().allows_date_bounds() && self.includes_bond(instruments)
    }

    /// Returns whether a trade under rules 1 could execute after a record time if the block after `header` adopts rules 2.
    pub fn may_outlast_adoption<'a>(
        &self,
        configuration: &Configuration,
        header: Option<&Header>,
        instruments: impl Iterator<Item = &'a InstrumentId>,
        expiry_ms: u64,
    ) -> bool {
        !configuration.get_rules().allows_date_bounds()
            && header.is_none_or(|header| expiry_ms > header.ledger_time_ms + self.get_adoption_overlap_ms())
            && self.includes_bond(instruments)
    }

    /// Returns the widest bound within which this market's date is the current one, or `None` if it lacks an update.
    pub fn find_date_bound(&self, configuration: &Configuration) -> Option<DateBound> {
        (!self.is_behind(configuration)).then(|| DateBound {
            max_change_count: configuration.get_change_count(),
            max_wall_time_ms: self.get_next_roll_unix_ms().unwrap_or(u64::MAX),
        })
    }

    /// Returns whether this market shows that no trade under `bound` can execute once `settlement_date` has ended.
    pub fn is_date_bound_safe(
        &self,
        configuration: &Configuration,
        bound: DateBound,
        settlement_date: Date,
    ) -> bool {
        let is_exceeded = bound.max_change_count < configuration.get_change_count()
            || Some(bound.max_wall_time_ms) <= self.history.last_roll_unix_ms;
        let includes_bound = |widest: DateBound| {
            bound.max_change_count <= widest.max_change_count
                && bound.max_wall_time_ms <= widest.max_wall_time_ms
        };
        is_exceeded
            || (settlement_date == self.settlement_date
                && self.find_date_bound(configuration).is_some_and(includes_bound))
    }

    /// Returns the record time and the date of each coupon of `bond` whose record time is within `times_ms`.
    pub fn list_recorded_coupons(
        &self,
        configuration: &Configuration,
        bond: &BondInstrument,
        times_ms: impl std::ops::RangeBounds<u64>,
    ) -> Vec<(u64, Date)> {
        let first_time_ms = find_first_record_time_ms(configuration, self.get_adoption_overlap_ms());
        let (rolls, mut coupons) = (&self.history.rolls, Vec::new());
        for (index, roll) in rolls.iter().enumerate() {
            let record_time_ms = roll.ledger_time_ms;
            if record_time_ms >= first_time_ms && times_ms.contains(&record_time_ms) {
                let settlement_date =
                    rolls.get(index + 1).map_or(self.settlement_date, |next| next.previous_date);
                coupons.extend(
                    bond.list_detached_coupons(roll.previous_date, settlement_date)
                        .map(|date| (record_time_ms, date)),
                );
            }
        }
        coupons
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CouponFrequency, DayCount};

    fn parse_date(text: &str) -> Date {
        text.parse().unwrap()
    }

    /// It has a long first period, and goes ex-dividend seven business days before each coupon.
    fn create_bond() -> BondInstrument {
        let (issue_date, maturity_date) = (parse_date("2008-11-14"), parse_date("2011-12-07"));
        let regular = BondInstrument::new(
            "3.25".parse().unwrap(),
            CouponFrequency::Semiannual,
            DayCount::ActualActualIcma,
            issue_date,
            maturity_date,
        );
        BondInstrument { first_coupon_date: Some(parse_date("2009-06-07")), ex_dividend_days: 7, ..regular }
    }

    #[test]
    fn compute_a_coupon_only_at_the_end_of_a_period() {
        let dates = [
            "2008-11-14",
            "2008-12-07",
            "2009-06-07",
            "2009-12-07",
            "2009-12-08",
            "2011-12-07",
            "2012-06-07",
        ];
        // The first coupon is 16,250 × (1 + 23/183).
        let expected_coupons = [None, None, Some(1_829_235), Some(1_625_000), None, Some(1_625_000), None];
        assert_eq!(
            dates.map(|date| create_bond().compute_coupon(100_000_000, parse_date(date))),
            expected_coupons
        );
    }

    #[test]
    fn detach_each_coupon_once_when_the_accrued_interest_turns_negative() {
        let (bond, mut coupon_count) = (create_bond(), 0);
        for previous_date in parse_date("2008-01-01").0.series(jiff::Span::new().days(1)).take(1_600) {
            let [previous_date, date] = [previous_date, previous_date.tomorrow().unwrap()].map(Date);
            let [previous_accrued, accrued] =
                [previous_date, date].map(|date| bond.compute_accrued(100_000_000, date).unwrap());
            let detached_count = bond.list_detached_coupons(previous_date, date).count();
            assert_eq!(detached_count, usize::from(previous_accrued > 0 && accrued < 0), "{date}");
            coupon_count += detached_count;
        }
        assert_eq!(coupon_count, 6);
    }
}
