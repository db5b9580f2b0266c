//! The coupons whose holders are recorded, each under the terms and the calendar that were in force at its record time.
//!
//! That time is the one of the first date roll or market update from which trades no longer include the coupon. The operators
//! and the bond's terms thus fix it, and an issuer cannot ask for holdings at any other. Every order in a bond signs a
//! date bound, so it executes up to that time or not at all. No later update alters a record.

use std::collections::{BTreeMap, BTreeSet};

use vireo_protocol::{ChangeAction, Configuration, Rules};

use crate::{
    BondInstrument, Date, DayCount, Distribution, Instrument, InstrumentId, Market, MarketChange,
    UpdateError, schedule::Schedule,
};

/// One period of a bond under one version of its terms.
#[derive(Clone, Copy)]
pub struct Coupon<'a> {
    terms: &'a BondInstrument,
    start_date: Date,
    pub date: Date,
}

#[derive(Clone, Copy)]
pub struct CouponRecord<'a> {
    pub coupon: Coupon<'a>,
    pub record_time_ms: u64,
}

/// A recorded coupon, which corrections before or after its record time may have given other dates and amounts.
pub struct CouponVersions<'a> {
    pub record: CouponRecord<'a>,
    /// The coupon under each version of the bond's terms. The first is the recorded one.
    pub versions: Vec<Coupon<'a>>,
    /// One for each date in `versions` that names no other recorded coupon. A payment under any of them counts for all.
    pub names: BTreeSet<Distribution>,
}

/// The coupons that the buyer of one trade has paid for, whatever a later holiday or correction has made of them.
pub struct PricedCoupons<'a> {
    pub id: &'a InstrumentId,
    current_terms: &'a BondInstrument,
    /// Under the terms that gave the trade's cash. `None` if the last coupon was detached.
    first_coupon: Option<Coupon<'a>>,
    maturity_date: Date,
}

impl PricedCoupons<'_> {
    /// Returns whether `coupon`, of any version of the terms, belongs to the buyer.
    pub fn includes_coupon(&self, coupon: &Coupon) -> bool {
        self.first_coupon.map_or(coupon.get_midpoint() >= self.maturity_date, |first| {
            coupon.get_midpoint() >= first.start_date || coupon.date > first.get_midpoint()
        })
    }

    /// Returns whether a delivery on `delivery_date` would give the buyer a coupon that belongs to the seller.
    pub fn excludes_attached_coupon(&self, delivery_date: Date) -> bool {
        (self.current_terms.find_first_attached_coupon(delivery_date))
            .is_some_and(|coupon| !self.includes_coupon(&coupon))
    }
}

/// The ledger time at which an issuer announced each distribution.
pub type Announcements = BTreeMap<Distribution, u64>;

impl Coupon<'_> {
    /// Returns the coupon on `face` minor units, rounded half up. `rules` must be those of its record time.
    pub fn compute_amount(&self, face: u64, rules: Rules) -> Option<u64> {
        let (terms, start, end) = (self.terms, self.start_date.0, self.date.0);
        let is_equal = rules.has_equal_coupons()
            && matches!(terms.day_count, DayCount::Thirty360Us | DayCount::Thirty360European)
            && Schedule::new(terms)?.is_regular_period(start, end);
        if is_equal {
            terms.apply_rate(face, (1, u8::from(terms.coupon_frequency).into())).ok()
        } else {
            terms.compute_interest(face, start, end).ok()
        }
    }

    /// Returns whether the seller keeps this coupon in a trade for `settlement_date`.
    pub fn is_detached(&self, settlement_date: Date) -> bool {
        settlement_date >= self.date
            || (settlement_date > self.start_date
                && self.terms.is_ex_dividend(settlement_date.0, self.date.0))
    }

    fn get_midpoint(&self) -> Date {
        Date(self.start_date.0 + jiff::Span::new().days(self.start_date.count_days_until(self.date) / 2))
    }

    fn contains_midpoint_of(&self, other: &Self) -> bool {
        (self.start_date..self.date).contains(&other.get_midpoint())
    }

    /// Returns whether a correction has turned one of the two into the other.
    fn is_version_of(&self, other: &Self) -> bool {
        self.terms.coupon_frequency == other.terms.coupon_frequency
            && self.contains_midpoint_of(other)
            && other.contains_midpoint_of(self)
    }

    /// Returns whether corrections have made `recorded` of this coupon, or of a part of its period.
    fn covers_coupon(&self, recorded: &Self) -> bool {
        let period_days = |coupon: &Self| coupon.start_date.count_days_until(coupon.date);
        self.contains_midpoint_of(recorded)
            || 4 * self.date.count_days_until(recorded.date).abs()
                < period_days(self).min(period_days(recorded))
    }

    /// Returns whether `recorded` contains this period or shares its start, and this coupon does not cover the next one
    /// under the terms of `recorded`. Two first periods share their start, whatever their issue dates.
    fn is_prolonged_to(&self, recorded: &Self) -> bool {
        let is_first = |coupon: &Self| coupon.start_date == coupon.terms.issue_date;
        let shares_start = recorded.date > self.start_date
            && (recorded.start_date == self.start_date || (is_first(self) && is_first(recorded)));
        (shares_start || (recorded.start_date <= self.start_date && recorded.date >= self.date))
            && recorded.terms.list_coupons(recorded.date).next().is_none_or(|next| !self.covers_coupon(&next))
    }

    /// Returns whether `recorded` overlaps this period and has its index in a schedule of equal length, and this coupon
    /// is no version of the next one under the terms of `recorded`.
    fn is_shifted_to(&self, recorded: &Self) -> bool {
        let count_periods = |coupon: &Self| {
            [coupon.terms.issue_date, coupon.date].map(|date| coupon.terms.list_coupons(date).count())
        };
        self.start_date.max(recorded.start_date) < self.date.min(recorded.date)
            && count_periods(self) == count_periods(recorded)
            && (recorded.terms.list_coupons(recorded.date).next())
                .is_none_or(|next| !self.covers_coupon(&next) && !self.is_prolonged_to(&next))
    }

    /// Returns whether trades under `terms` from `settlement_date` on are priced as the payment of this coupon implies.
    fn is_continued_by(&self, terms: &BondInstrument, settlement_date: Date) -> bool {
        let get_basis = |coupon: &Coupon| {
            let BondInstrument { coupon_percent, coupon_frequency, day_count, .. } = *coupon.terms;
            (coupon.start_date, coupon.date, coupon_percent, coupon_frequency, day_count)
        };
        let is_unchanged =
            |coupon: Coupon| get_basis(&coupon) == get_basis(self) && coupon.is_detached(settlement_date);
        if settlement_date < self.date {
            return terms.find_coupon(self.date).is_some_and(is_unchanged);
        }
        terms.maturity_date >= self.date
            && terms.list_coupons(self.date).next().is_none_or(|next| next.start_date == self.date)
    }
}

impl BondInstrument {
    /// Returns the coupons after `date`.
    pub(crate) fn list_coupons(&self, date: Date) -> impl Iterator<Item = Coupon<'_>> {
        let find_next = |date: Date| {
            let date = Some(date.max(self.issue_date)).filter(|date| *date < self.maturity_date)?;
            let (start, end) = Schedule::new(self)?.find_coupon_period(date.0)?;
            Some(Coupon { terms: self, start_date: Date(start), date: Date(end) })
        };
        std::iter::successors(find_next(date), move |coupon| find_next(coupon.date))
    }

    /// Returns the first coupon that the buyer gets in a trade for `settlement_date`.
    fn find_first_attached_coupon(&self, settlement_date: Date) -> Option<Coupon<'_>> {
        self.list_coupons(settlement_date).find(|coupon| !coupon.is_detached(settlement_date))
    }

    /// Returns `None` unless a period ends on `date`.
    pub fn find_coupon(&self, date: Date) -> Option<Coupon<'_>> {
        self.list_coupons(Date(date.0.yesterday().ok()?)).next().filter(|coupon| coupon.date == date)
    }
}

impl Market {
    /// Returns whether a block at `ledger_time_ms` still counts for a record at the latest roll or update.
    pub fn is_recording(&self, ledger_time_ms: u64) -> bool {
        self.history.rolls.last().is_some_and(|roll| ledger_time_ms <= roll.ledger_time_ms)
            || self.history.updates.last().is_some_and(|update| ledger_time_ms <= update.ledger_time_ms)
    }

    /// Returns each version of the terms of bond `id`, with the settlement date and the ledger time at which it ended.
    fn list_bond_versions(
        &self,
        id: &InstrumentId,
    ) -> impl Iterator<Item = (&BondInstrument, Date, u64)> + use<'_> {
        let superseded = self.history.superseded_terms.get(id).into_iter().flatten();
        (superseded.map(|terms| (&terms.instrument, terms.last_date, terms.superseded_at_ms)))
            .chain(self.get_instrument(id).map(|instrument| (instrument, self.settlement_date, u64::MAX)))
            .filter_map(|(instrument, date, time_ms)| Some((instrument.get_bond_terms()?, date, time_ms)))
    }

    /// Returns the coupons of a trade in the listed `instrument` for `value_date`. `is_priced_under` returns whether a version
    /// of the terms gives the trade's cash.
    ///
    /// Returns `None` for a pair, and for a bond whose terms have never changed unless `last_date` follows `value_date`.
    pub fn find_priced_coupons<'a>(
        &'a self,
        instrument: &'a Instrument,
        (value_date, last_date): (Date, Date),
        is_priced_under: impl Fn(&Instrument) -> bool,
    ) -> Option<PricedCoupons<'a>> {
        let current_terms = instrument.get_bond_terms()?;
        let superseded = self.history.superseded_terms.get(&instrument.id).map_or(&[][..], Vec::as_slice);
        if superseded.is_empty() && last_date <= value_date {
            return None;
        }
        let mut versions = superseded.iter().map(|terms| &terms.instrument).chain([instrument]);
        let terms =
            versions.rfind(|version| is_priced_under(version)).unwrap_or(instrument).get_bond_terms()?;
        // Terms without coupons have detached none, so the current ones decide.
        let terms = if Schedule::new(terms).is_some() { terms } else { current_terms };
        Some(PricedCoupons {
            id: &instrument.id,
            current_terms,
            first_coupon: terms.find_first_attached_coupon(value_date),
            maturity_date: terms.maturity_date,
        })
    }

    fn get_listing_date(&self, id: &InstrumentId) -> Date {
        let first_date = self.history.rolls.first().map_or(self.settlement_date, |roll| roll.previous_date);
        self.history.listing_dates.get(id).copied().unwrap_or(first_date)
    }

    /// Returns the last coupon that trades have excluded. If bond `id` was listed ex-dividend, the first has no record.
    fn find_last_detached_coupon(&self, id: &InstrumentId) -> Option<Coupon<'_>> {
        self.list_detached_coupons(id).pop().map(|record| record.coupon).or_else(|| {
            let ((terms, ..), date) = (self.list_bond_versions(id).next()?, self.get_listing_date(id));
            terms.list_coupons(date).next().filter(|coupon| coupon.is_detached(date))
        })
    }

    /// Returns the coupons that have been detached since the listing of bond `id`, in order.
    fn list_detached_coupons(&self, id: &InstrumentId) -> Vec<CouponRecord<'_>> {
        let (mut first_date, mut records) = (self.get_listing_date(id), Vec::<CouponRecord>::new());
        // The start of the period that trades included under the previous version, and the ledger time at which that ended.
        let mut open_period: Option<(Date, u64)> = None;
        for (terms, last_date, end_ms) in self.list_bond_versions(id) {
            if let Some((start_date, record_time_ms)) = open_period.take() {
                let coupons =
                    terms.list_coupons(start_date).take_while(|coupon| coupon.is_detached(first_date));
                let coupons = coupons.filter(|coupon| coupon.get_midpoint() >= start_date);
                records.extend(coupons.map(|coupon| CouponRecord { coupon, record_time_ms }));
            }
            for coupon in terms.list_coupons(first_date).skip_while(|coupon| coupon.is_detached(first_date)) {
                if !coupon.is_detached(last_date) {
                    open_period = Some((coupon.start_date, end_ms));
                    break;
                }
                let record_time_ms = self.find_detaching_roll_ms(&coupon);
                records.extend(record_time_ms.map(|record_time_ms| CouponRecord { coupon, record_time_ms }));
            }
            first_date = last_date;
        }
        // An update without `RequireUnchangedCoupons` can attach a coupon again. Its first record stands.
        records.dedup_by(|later, earlier| later.coupon.get_midpoint() < earlier.coupon.date);
        records
    }

    /// Returns the ledger time from which gateways record holders.
    fn find_first_record_time_ms(&self, configuration: &Configuration) -> u64 {
        if configuration.get_genesis_spec().get_rules().allows_remittances() {
            return 0;
        }
        let first_time_ms = configuration.list_changes().iter().find_map(|change| {
            let ChangeAction::AdoptRules(rules) = change.get_change().action else { return None };
            let overlap_ms =
                if rules.records_coupons_at_adoption() { 0 } else { self.get_adoption_overlap_ms() };
            Some(change.get_header().ledger_time_ms + overlap_ms)
        });
        first_time_ms.unwrap_or(u64::MAX)
    }

    /// Returns the coupons of bond `id` whose holders are recorded, in order.
    pub fn list_recorded_coupons(
        &self,
        configuration: &Configuration,
        id: &InstrumentId,
    ) -> Vec<CouponRecord<'_>> {
        let (mut records, first_time_ms) =
            (self.list_detached_coupons(id), self.find_first_record_time_ms(configuration));
        records.retain(|record| record.record_time_ms >= first_time_ms);
        records
    }

    /// Returns the record of the coupon that `distribution` names by any of its dates.
    pub fn find_recorded_coupon(
        &self,
        configuration: &Configuration,
        distribution: &Distribution,
    ) -> Option<CouponVersions<'_>> {
        let (id, date) = (&distribution.instrument, distribution.coupon_date?);
        let records = self.list_recorded_coupons(configuration, id);
        let is_recorded = |date| records.binary_search_by_key(&date, |record| record.coupon.date).is_ok();
        let index = records.partition_point(|record| record.coupon.date < date);
        records.iter().take(index + 1).rev().take(2).find_map(|&record| {
            let midpoint = record.coupon.get_midpoint();
            let others =
                (self.list_bond_versions(id).filter_map(|(terms, ..)| terms.list_coupons(midpoint).next()))
                    .filter(|other| other.is_version_of(&record.coupon));
            let versions = Vec::from_iter([record.coupon].into_iter().chain(others));
            let create_name =
                |coupon: &Coupon| Distribution { instrument: id.clone(), coupon_date: Some(coupon.date) };
            let own_versions =
                versions.iter().filter(|other| other.date == record.coupon.date || !is_recorded(other.date));
            let names = BTreeSet::from_iter(own_versions.map(create_name));
            names.contains(distribution).then_some(CouponVersions { record, versions, names })
        })
    }

    /// Returns whether one of `announcements` covers `recorded`. Each means the period that its date ended at its time,
    /// and that of a redemption means the last one.
    pub fn is_coupon_announced(&self, recorded: &CouponVersions, announcements: &Announcements) -> bool {
        let Some(Distribution { instrument: id, .. }) = recorded.names.first() else { return false };
        let (first_name, coupon) =
            (Distribution { instrument: id.clone(), coupon_date: None }, recorded.record.coupon);
        // Only the earliest record counts, since a correction after it makes the next period a first one too.
        let is_prolonged = |announced: &Coupon| {
            announced.is_prolonged_to(&coupon)
                && (self.list_detached_coupons(id).iter())
                    .find(|record| announced.is_prolonged_to(&record.coupon))
                    .is_some_and(|record| record.coupon.date == coupon.date)
        };
        // An announcement that an earlier record may have used pays no second coupon.
        let is_shifted = |announced: &Coupon| {
            let is_used_by = |earlier: &Coupon| {
                announced.covers_coupon(earlier)
                    || announced.is_prolonged_to(earlier)
                    || announced.is_shifted_to(earlier)
            };
            announced.is_shifted_to(&coupon)
                && !(self.list_detached_coupons(id).iter())
                    .any(|record| record.coupon.date < coupon.date && is_used_by(&record.coupon))
        };
        announcements.range(first_name..).take_while(|(name, _)| name.instrument == *id).any(
            |(name, time_ms)| {
                let terms = self.list_bond_versions(id).find(|(.., end_ms)| time_ms <= end_ms);
                let announced = terms.and_then(|(terms, ..)| terms.find_coupon(name.coupon_date?));
                name.coupon_date.unwrap_or(coupon.terms.maturity_date) == coupon.date
                    || announced.map_or(recorded.names.contains(name), |announced| {
                        announced.covers_coupon(&coupon) || is_prolonged(&announced) || is_shifted(&announced)
                    })
            },
        )
    }

    /// Returns the other record times under which a stored ledger may hold a payment of `distribution`, and so needs the rest.
    ///
    /// A release without [`MarketChange::RequireUnchangedCoupons`] took the roll that detaches the coupon under the latest terms.
    pub fn list_legacy_record_times_ms(
        &self,
        configuration: &Configuration,
        distribution: &Distribution,
    ) -> BTreeSet<u64> {
        let is_legacy = |changes: &[MarketChange]| {
            changes.iter().any(MarketChange::affects_coupons)
                && !changes.contains(&MarketChange::RequireUnchangedCoupons)
        };
        let has_legacy_update =
            self.history.updates.iter().any(|committed| is_legacy(&committed.update.changes));
        let recorded = has_legacy_update.then(|| self.find_recorded_coupon(configuration, distribution));
        let Some(CouponVersions { record, versions, .. }) = recorded.flatten() else {
            return BTreeSet::new();
        };
        (versions.iter().filter(|coupon| coupon.is_detached(self.settlement_date)))
            .filter_map(|coupon| self.find_detaching_roll_ms(coupon))
            .filter(|time_ms| *time_ms != record.record_time_ms)
            .collect()
    }

    /// Returns the ledger time of the last roll from a date on which trades included `coupon`.
    fn find_detaching_roll_ms(&self, coupon: &Coupon) -> Option<u64> {
        let rolls = &self.history.rolls;
        let roll_count = rolls.partition_point(|roll| !coupon.is_detached(roll.previous_date));
        Some(rolls[..roll_count].last()?.ledger_time_ms)
    }

    /// Fails if `next` prices a bond in conflict with a coupon that this market has detached, or with its maturity.
    pub(crate) fn check_coupons_unchanged(&self, next: &Self) -> Result<(), UpdateError> {
        let date = next.settlement_date;
        for (old, new) in self.instruments.iter().zip(&next.instruments).filter(|(old, new)| old != new) {
            let Some((old_terms, terms)) = old.get_bond_terms().zip(new.get_bond_terms()) else { continue };
            let id = new.id.clone();
            if let Some(coupon) = self.find_last_detached_coupon(&id)
                && coupon.is_continued_by(old_terms, self.settlement_date)
                && !coupon.is_continued_by(terms, date)
            {
                let coupon_date = coupon.date;
                return Err(if date < coupon_date {
                    UpdateError::AltersRecordedCoupon { id, coupon_date }
                } else {
                    UpdateError::MovesRecordedCoupon { id, coupon_date }
                });
            }
            if old_terms.maturity_date <= self.settlement_date && terms.maturity_date > date {
                return Err(UpdateError::ExtendsMaturedBond(id));
            }
        }
        Ok(())
    }

    /// Fails if `next` detaches a coupon without a record, unless it precedes the bond's listing or its last detached coupon.
    pub(crate) fn check_coupons_recorded(&self, next: &Self) -> Result<(), UpdateError> {
        for (old, new) in self.instruments.iter().zip(&next.instruments).filter(|(old, new)| old != new) {
            let Some((old_terms, terms)) = old.get_bond_terms().zip(new.get_bond_terms()) else { continue };
            let (id, records) = (new.id.clone(), next.list_detached_coupons(&new.id));
            let listing_date = self.get_listing_date(&id);
            let first_date =
                self.find_last_detached_coupon(&id).map_or(listing_date, |last| last.date.max(listing_date));
            let is_recorded =
                |coupon: &Coupon| records.iter().any(|record| record.coupon.date == coupon.date);
            // A stored history may hold such a coupon already, which must not block later updates.
            let was_detached = |coupon: &Coupon| {
                old_terms.find_coupon(coupon.date).is_some_and(|old| old.is_detached(self.settlement_date))
            };
            let unrecorded = (terms.list_coupons(first_date))
                .take_while(|coupon| coupon.is_detached(next.settlement_date))
                .find(|coupon| !is_recorded(coupon) && !was_detached(coupon));
            if let Some(Coupon { start_date, date: coupon_date, .. }) = unrecorded {
                return Err(UpdateError::UnrecordedCoupon { id, start_date, coupon_date });
            }
        }
        Ok(())
    }
}
