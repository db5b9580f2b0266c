//! The names of coupons and redemptions, and the [`DateBound`] that keeps a trade from crossing a record time.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{Configuration, DateBound};

use crate::{BondInstrument, Date, Instrument, InstrumentId, InstrumentKind, Market, ROLL_OVERLAP_MS};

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

impl Market {
    /// Returns the time after the adoption of rules 2 by which every trade in a bond without a date bound has expired.
    pub fn get_adoption_overlap_ms(&self) -> u64 {
        self.quote_timeout_ms + ROLL_OVERLAP_MS
    }

    /// Returns whether an order in `instruments` must sign a date bound. The next coupon's date is irrelevant, since a
    /// correction or several rolls can detach any coupon within the order's lifetime.
    pub fn requires_date_bound<'a>(&self, mut instruments: impl Iterator<Item = &'a InstrumentId>) -> bool {
        instruments.any(|id| self.get_instrument(id).and_then(Instrument::get_bond_terms).is_some())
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
}

#[cfg(test)]
mod tests {
    use vireo_crypto::ProofScheme;
    use vireo_protocol::Rules;

    use super::*;
    use crate::{CouponFrequency, DayCount};

    fn create_rules(version: u32) -> Rules {
        Rules { version, proof_scheme: ProofScheme::Lookup }
    }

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
            dates.map(|date| create_bond()
                .find_coupon(parse_date(date))?
                .compute_amount(100_000_000, create_rules(3))),
            expected_coupons
        );
    }

    #[test]
    fn compute_equal_regular_30_360_coupons_from_rules_3() {
        // The first period is short, and the next two end in August and in February.
        for (day_count, accrued_days, equal_days) in [
            (DayCount::Thirty360Us, [88, 180, 178], [88, 180, 180]),
            (DayCount::Thirty360European, [88, 182, 178], [88, 180, 180]),
            (DayCount::Actual360, [90, 184, 181], [90, 184, 181]),
        ] {
            let (issue_date, maturity_date) = (parse_date("2025-11-30"), parse_date("2030-08-31"));
            let (rate, frequency) = ("6".parse().unwrap(), CouponFrequency::Semiannual);
            let bond = BondInstrument::new(rate, frequency, day_count, issue_date, maturity_date);
            // This face earns one minor unit a day.
            let compute_coupons = |version| {
                let coupons = bond.list_coupons(issue_date).take(3);
                Vec::from_iter(
                    coupons.map(|coupon| coupon.compute_amount(6_000, create_rules(version)).unwrap()),
                )
            };
            assert_eq!([2, 3].map(compute_coupons), [accrued_days, equal_days], "{day_count}");
        }
    }

    #[test]
    #[should_panic(expected = "the coupon is not half of the rate")]
    fn pay_an_equal_february_coupon_under_rules_2() {
        let (issue_date, maturity_date) = (parse_date("2025-08-31"), parse_date("2030-08-31"));
        let (rate, frequency) = ("6".parse().unwrap(), CouponFrequency::Semiannual);
        let bond = BondInstrument::new(rate, frequency, DayCount::Thirty360Us, issue_date, maturity_date);
        let amount =
            bond.find_coupon(parse_date("2027-02-28")).unwrap().compute_amount(6_000, create_rules(2));
        assert_eq!(amount, Some(180), "the coupon is not half of the rate");
    }

    #[test]
    fn detach_each_coupon_once_when_the_accrued_interest_turns_negative() {
        let (bond, mut coupon_count) = (create_bond(), 0);
        for previous_date in parse_date("2008-01-01").0.series(jiff::Span::new().days(1)).take(1_600) {
            let [previous_date, date] = [previous_date, previous_date.tomorrow().unwrap()].map(Date);
            let [previous_accrued, accrued] =
                [previous_date, date].map(|date| bond.compute_accrued(100_000_000, date).unwrap());
            let detached_count = bond
                .list_coupons(previous_date)
                .filter(|coupon| coupon.is_detached(date) && !coupon.is_detached(previous_date))
                .count();
            assert_eq!(detached_count, usize::from(previous_accrued > 0 && accrued < 0), "{date}");
            coupon_count += detached_count;
        }
        assert_eq!(coupon_count, 6);
    }
}
