//! The checks that an update must pass before operators propose, sign or submit it.
//!
//! Nodes never run them: an update that is on the ledger must have the same effect in every release.

use std::collections::BTreeSet;

use vireo_crypto::PublicKey;
use vireo_protocol::{Rules, Side, limits::MAX_CURSORS_PER_READ};

use crate::{
    Asset, Calendar, CommittedUpdate, CouponFrequency, CouponRate, Currency, Instrument, InstrumentError,
    InstrumentId, InstrumentKind, Market, MarketChange, MarketError, MarketUpdate, RollSchedule, UpdateError,
    is_scientific_notation, security_id::is_mistyped_cusip,
};

/// The longest roll of the date. Every mistyped month or year exceeds it.
pub const MAX_ROLL_DAYS: i32 = 28;
/// Suspended members count, since their gateways still serve them.
pub const MAX_MEMBERS: usize = 100_000;
/// Matured bonds do not count. The prices of the others fit one publication.
pub const MAX_INSTRUMENTS: usize = 100_000;
/// One read of a gateway follows its members, its bond account and the configuration.
pub const MAX_MEMBERS_PER_GATEWAY: usize = MAX_CURSORS_PER_READ - 2;

impl Instrument {
    /// Like [`Self::validate`], and also refuses terms that are consistent but must be a mistake.
    pub fn check_listing(&self) -> Result<(), InstrumentError> {
        self.validate()?;
        let id = self.id.clone();
        if is_scientific_notation(id.as_str()) {
            return Err(InstrumentError::IdIsRoundedNumber { id });
        }
        if let Some((base_currency, currency)) = self.find_spelled_pair()
            && (&self.kind, self.currency) != (&InstrumentKind::Fx { base_currency }, currency)
        {
            return Err(InstrumentError::IdSpellsOtherTerms { id, base_currency, currency });
        }
        let InstrumentKind::Bond(bond) = &self.kind else { return Ok(()) };
        if id.as_str().parse::<Currency>().is_ok() {
            return Err(InstrumentError::IdIsCurrencyCode { id });
        }
        if let Err(isin::Error::IncorrectCheckDigit { .. }) = isin::parse_loose(id.as_str()) {
            return Err(InstrumentError::WrongCheckDigit { id });
        }
        // Nine digits may also be a Euroclear common code, which has another check digit.
        if is_mistyped_cusip(id.as_str()) && id.as_str().contains(char::is_alphabetic) {
            return Err(InstrumentError::WrongCheckDigit { id });
        }
        if bond.coupon_frequency == CouponFrequency::Zero && bond.coupon_percent != CouponRate::default() {
            return Err(InstrumentError::NeedsCoupons { field: "coupon_percent" });
        }
        Ok(())
    }
}

impl MarketUpdate {
    /// Runs the checks that need no market. A signer that has none passes the default `calendar`.
    pub fn check_plausibility(&self, calendar: &Calendar) -> Result<(), UpdateError> {
        self.changes.iter().try_for_each(|change| match *change {
            MarketChange::ListInstrument { ref instrument, .. }
            | MarketChange::CorrectInstrument { ref instrument, .. } => {
                Ok(instrument.check_listing().map_err(MarketError::from)?)
            }
            MarketChange::RollDate { previous_date, settlement_date }
                if previous_date.count_days_until(settlement_date) > MAX_ROLL_DAYS =>
            {
                Err(UpdateError::RollTooLong { previous_date, settlement_date })
            }
            MarketChange::RollDate { settlement_date, .. } if !calendar.is_business_day(settlement_date) => {
                Err(UpdateError::NotBusinessDay(settlement_date))
            }
            // Such a schedule confirms a trade for one date, and delivers it on an earlier one.
            MarketChange::SetRollSchedule(RollSchedule::Daily { settlement_days: 1.., .. }) => {
                Err(UpdateError::InvalidRollSchedule)
            }
            _ => Ok(()),
        })
    }
}

impl Market {
    /// Fails if trades in the listed instrument `id` would be reported under an earlier listing.
    pub fn check_unique_pair(&self, id: &InstrumentId) -> Result<(), UpdateError> {
        match self.get_line_assets(id, Side::Buy).and_then(|assets| self.get_instrument_by_assets(&assets)) {
            Some(listed) if listed.id != *id => {
                Err(UpdateError::DuplicatePair { id: id.clone(), listed_id: listed.id.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Fails if the market lists more members at `gateway` than it can host. A suspended member counts.
    pub fn check_member_count(&self, gateway: PublicKey) -> Result<(), UpdateError> {
        match self.members.iter().filter(|member| member.gateway == gateway).count() {
            0..=MAX_MEMBERS_PER_GATEWAY => Ok(()),
            member_count => Err(UpdateError::TooManyMembers { gateway, member_count }),
        }
    }

    fn count_unmatured_instruments(&self) -> usize {
        let bonds = self.instruments.iter().filter_map(Instrument::get_bond_terms);
        self.instruments.len() - bonds.filter(|bond| bond.maturity_date <= self.settlement_date).count()
    }

    /// Fails above [`MAX_MEMBERS`] or [`MAX_INSTRUMENTS`], unless the count is no higher than that of `previous`.
    pub fn check_size(&self, previous: Option<&Self>) -> Result<(), UpdateError> {
        let (member_count, instrument_count) = (self.members.len(), self.count_unmatured_instruments());
        if member_count > previous.map_or(0, |market| market.members.len()).max(MAX_MEMBERS) {
            return Err(UpdateError::MarketHasTooManyMembers(member_count));
        }
        if instrument_count > previous.map_or(0, Self::count_unmatured_instruments).max(MAX_INSTRUMENTS) {
            return Err(UpdateError::TooManyInstruments(instrument_count));
        }
        Ok(())
    }

    fn count_active_dealers(&self) -> usize {
        self.list_dealers().filter(|dealer| !dealer.is_suspended).count()
    }

    /// Fails if an order that names no dealers could not ask all of them.
    pub fn check_dealer_count(&self, rules: Rules) -> Result<(), UpdateError> {
        match self.count_active_dealers() {
            dealer_count if dealer_count <= rules.get_max_quote_count() => Ok(()),
            dealer_count => Err(UpdateError::TooManyDealers { dealer_count, rules }),
        }
    }

    /// Like [`Self::check_update`], and also refuses a dealer beyond the limit of the ledger's `rules`.
    pub fn check_proposal(&self, update: &MarketUpdate, rules: Rules) -> Result<(), UpdateError> {
        self.check_update(update)?;
        let next = self.apply_changes(&CommittedUpdate { ledger_time_ms: 0, update: update.clone() })?;
        // A stored market may already exceed the limit.
        if next.count_active_dealers() > self.count_active_dealers() {
            next.check_dealer_count(rules)
        } else {
            Ok(())
        }
    }

    /// Returns why `update` would have no effect as the next update, or why it is implausible.
    pub fn check_update(&self, update: &MarketUpdate) -> Result<(), UpdateError> {
        let next = self.apply_changes(&CommittedUpdate { ledger_time_ms: 0, update: update.clone() })?;
        update.check_plausibility(&next.calendar)?;
        next.check_size(Some(self))?;
        self.check_coupons_unchanged(&next)?;
        self.check_coupons_recorded(&next)?;
        let admitted_members = &next.members[self.members.len()..];
        let gateways = BTreeSet::from_iter(admitted_members.iter().map(|member| member.gateway));
        gateways.into_iter().try_for_each(|gateway| next.check_member_count(gateway))?;
        let mut named_assets = BTreeSet::<&Asset>::new();
        for change in &update.changes {
            let MarketChange::ListInstrument { instrument, issuer_indexes } = change else { continue };
            // The listing would change how past trades for a terms amount are shown.
            let assets = next.get_line_assets(&instrument.id, Side::Buy);
            if assets
                .and_then(|assets| self.get_instrument_by_assets(&assets))
                .is_some_and(Instrument::is_terms_instrument)
            {
                return Err(
                    MarketError::from(InstrumentError::InversePair { id: instrument.id.clone() }).into()
                );
            }
            next.check_unique_pair(&instrument.id)?;
            named_assets.extend(issuer_indexes.keys());
            for asset in [instrument.get_traded_asset(), instrument.get_cash_asset()] {
                if self.get_asset_id(&asset).is_some() {
                    continue;
                }
                if let Asset::Currency(currency) = asset
                    && let Some(id) = self.find_homonymous_bond(currency)
                {
                    return Err(UpdateError::CurrencyIsBondId { currency, id: id.clone() });
                }
                if !named_assets.contains(&asset) {
                    return Err(UpdateError::UnnamedIssuer(asset));
                }
            }
        }
        Ok(())
    }
}
