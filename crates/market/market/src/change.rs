//! Changes to a running market. The ledger orders them, and holds only a salted digest of each update.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash, impl_redacted_debug};
use vireo_protocol::{ChangeAction, Configuration, Header, wire::encode};

use crate::{
    Asset, Currency, Date, Instrument, InstrumentId, MAX_ROLL_DAYS, Market, MarketError, MarketSpec, Member,
    MemberId, PricePublication, ROLL_OVERLAP_MS, ReferencePrice, RollSchedule, ScheduledRoll, TimeZone,
};

/// The bound on an encoded [`MarketUpdate`]: about 4,000 members or 5,000 instruments.
pub const MAX_UPDATE_BYTES: usize = 512 << 10;
/// The number of competing changes, each signed by the operators, whose updates a market keeps.
pub const MAX_STAGED_UPDATES: usize = 16;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MarketChange {
    AdmitMember(Member),
    /// Tells the venues where a gateway that they have no address of listens, as `host:port`.
    AddGatewayAddress {
        gateway: PublicKey,
        address: String,
    },
    /// The member can neither order nor quote. Its claims, transfers and withdrawals are not affected.
    SuspendMember(MemberId),
    ReinstateMember(MemberId),
    #[serde(deserialize_with = "crate::asset_names::deserialize_listing")]
    ListInstrument {
        instrument: Instrument,
        /// The issuer index of each new asset of `instrument` that the first issuer does not issue.
        issuer_indexes: BTreeMap<Asset, u8>,
    },
    RollDate {
        previous_date: Date,
        settlement_date: Date,
    },
    /// Replaces the terms of a listed instrument. Its id, kind and currencies stay.
    CorrectInstrument {
        previous: Instrument,
        instrument: Instrument,
    },
    /// The instrument cannot be traded. Transfers and withdrawals are not affected.
    SuspendInstrument(InstrumentId),
    ReinstateInstrument(InstrumentId),
    /// Gives a new listing its price until a publication has one.
    SetReferencePrice {
        id: InstrumentId,
        price: ReferencePrice,
    },
    /// Replacing a publisher also discards all reference data, since its key may have been stolen.
    SetPricePublisher(PublicKey),
    SetTimeZone(TimeZone),
    AddHoliday(Date),
    RemoveHoliday(Date),
    SetRollSchedule(RollSchedule),
    /// Whether a winning dealer is told the second-best prices.
    SetCoverPrices {
        are_shown: bool,
    },
    /// Voids its update if that conflicts with a recorded coupon, which a roll after the operators' check can cause.
    RequireUnchangedCoupons,
    /// Like [`Self::RequireUnchangedCoupons`], for a coupon that the update would detach without recording its holders.
    RequireCouponRecords,
    /// No netted trade in the currency settles on that date. One that is booked for it settles on the next business day.
    AddCurrencyHoliday(Currency, Date),
    RemoveCurrencyHoliday(Currency, Date),
    /// The business days to the regular date of a netted trade in the instrument.
    SetSettlementDays(InstrumentId, u8),
}

impl MarketChange {
    pub fn affects_coupons(&self) -> bool {
        matches!(self, Self::CorrectInstrument { .. } | Self::AddHoliday(_) | Self::RemoveHoliday(_))
    }
}

/// Changes that apply together or not at all.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketUpdate {
    /// Random, so that the digest does not confirm a guess of `changes`.
    pub salt: Digest,
    pub changes: Vec<MarketChange>,
}

impl_redacted_debug!(MarketChange);
impl_redacted_debug!(MarketUpdate);

impl MarketUpdate {
    /// Returns the commitment that the operators sign and the ledger records.
    pub fn compute_digest(&self) -> Digest {
        hash("vireo/market-update", self)
    }

    pub fn count_bytes(&self) -> usize {
        borsh::object_length(self).expect("counting bytes cannot fail")
    }
}

/// An update whose digest the ledger has recorded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommittedUpdate {
    pub ledger_time_ms: u64,
    pub update: MarketUpdate,
}

/// A roll of the business date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DateRoll {
    pub previous_date: Date,
    pub ledger_time_ms: u64,
}

/// What a market has applied since its network started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketHistory {
    pub rolls: Vec<DateRoll>,
    pub gateway_addresses: BTreeMap<PublicKey, String>,
    /// One for each digest on the ledger, in ledger order.
    pub updates: Vec<CommittedUpdate>,
    // A market file precedes every update and publication, so it has none of the following.
    /// Lets winners measure their margins. It is off by default, since it discloses a rival's price. Turn it on where
    /// the dealers have agreed to that: see `journal/dealer-notices.md`.
    #[serde(skip)]
    pub are_cover_prices_shown: bool,
    #[serde(skip)]
    pub suspended_instruments: BTreeSet<InstrumentId>,
    #[serde(skip)]
    pub superseded_terms: BTreeMap<InstrumentId, Vec<SupersededTerms>>,
    /// Each earlier time zone, with the ledger time of the update that replaced it.
    #[serde(skip)]
    pub superseded_time_zones: Vec<(TimeZone, u64)>,
    /// The settlement date at which an update listed each instrument.
    #[serde(skip)]
    pub listing_dates: BTreeMap<InstrumentId, Date>,
    /// Why an update had no effect, by its index in `updates`.
    #[serde(skip)]
    pub void_updates: BTreeMap<u64, UpdateError>,
    /// Updates that the operators have signed as the next one, and that apply once the ledger commits to them.
    #[serde(skip)]
    pub staged_updates: Vec<MarketUpdate>,
    #[serde(skip)]
    pub publication: Option<Arc<PricePublication>>,
    /// The price publishers that an update has replaced.
    #[serde(skip)]
    pub former_publishers: BTreeSet<PublicKey>,
    /// The index of the update that appointed the price publisher, if that is one of `former_publishers`.
    #[serde(skip)]
    pub reappointment_index: Option<u64>,
    /// Without the instants that have passed.
    #[serde(skip)]
    pub roll_schedule: RollSchedule,
    /// Those of `rolls` that a schedule has caused.
    #[serde(skip)]
    pub scheduled_rolls: Vec<ScheduledRoll>,
    /// The latest Unix time of any of `scheduled_rolls`. A certified block follows it.
    #[serde(skip)]
    pub last_roll_unix_ms: Option<u64>,
}

/// An instrument as it was before a correction or a change of the holidays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SupersededTerms {
    pub instrument: Instrument,
    /// The latest settlement date of a trade under these terms.
    pub last_date: Date,
    /// The ledger time of the update that replaced them.
    pub superseded_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("the update has {0} bytes, expected at most {MAX_UPDATE_BYTES}")]
    TooLarge(usize),
    #[error("{0} is not a member")]
    UnknownMember(MemberId),
    #[error("key {0} is not the gateway of any member")]
    UnknownGateway(PublicKey),
    #[error(
        "gateway {gateway} would have {member_count} members, expected at most {}; use another gateway",
        crate::MAX_MEMBERS_PER_GATEWAY
    )]
    TooManyMembers { gateway: PublicKey, member_count: usize },
    #[error(
        "the market would have {dealer_count} dealers that are not suspended, but under ledger rules {} an order asks at most {}",
        rules.version, rules.get_max_quote_count()
    )]
    TooManyDealers { dealer_count: usize, rules: vireo_protocol::Rules },
    #[error("the market would have {0} members, expected at most {max}", max = crate::MAX_MEMBERS)]
    MarketHasTooManyMembers(usize),
    #[error(
        "the market would have {0} instruments that have not matured, expected at most {max}",
        max = crate::MAX_INSTRUMENTS
    )]
    TooManyInstruments(usize),
    #[error("currency {currency} cannot be listed, because that code names the listed bond {id}")]
    CurrencyIsBondId { currency: Currency, id: InstrumentId },
    #[error("the account of member {0} is a gateway's node key")]
    GatewayAccount(MemberId),
    #[error("issuer_indexes names asset {0}, which is already listed or is not an asset of the instrument")]
    InvalidIssuerIndex(Asset),
    #[error("previous_date is {previous_date}, but the market's settlement_date is {settlement_date}")]
    WrongPreviousDate { previous_date: Date, settlement_date: Date },
    #[error("settlement_date {settlement_date} must be after previous_date {previous_date}")]
    DateNotLater { previous_date: Date, settlement_date: Date },
    #[error(
        "settlement_date {settlement_date} is more than {MAX_ROLL_DAYS} days after the current {previous_date}, and a roll cannot be undone"
    )]
    RollTooLong { previous_date: Date, settlement_date: Date },
    #[error("settlement_date {0} is not a business day: it is on a weekend or a holiday")]
    NotBusinessDay(Date),
    #[error("holiday {holiday} must be after the market's settlement_date {settlement_date}")]
    PastHoliday { holiday: Date, settlement_date: Date },
    #[error(
        "a roll schedule requires a time from 00:00 to 23:59, and settlement_days of 0; for a later date, give the instruments settlement_days"
    )]
    InvalidRollSchedule,
    #[error("{0} is not a holiday")]
    UnknownHoliday(Date),
    #[error("instrument {0} is not listed")]
    UnknownInstrument(InstrumentId),
    #[error("the previous terms of instrument {0} are not the listed ones")]
    WrongPreviousTerms(InstrumentId),
    #[error(
        "a correction cannot change the kind or a currency of instrument {0}; suspend it, and list the right one under another instrument_id"
    )]
    ChangedAssets(InstrumentId),
    #[error("the update does not name the issuer of the new asset {0}; propose it again")]
    UnnamedIssuer(Asset),
    #[error(
        "bond {id} is ex-dividend, so sellers keep its coupon of {coupon_date}; the update would alter that coupon or price trades with it again, so propose it once the settlement_date is {coupon_date} or later"
    )]
    AltersRecordedCoupon { id: InstrumentId, coupon_date: Date },
    #[error(
        "trades have excluded the coupon of {coupon_date} of bond {id}, so the bond must mature or start its next period on that date; to move later coupon dates, set issue_date to {coupon_date} and state first_coupon_date"
    )]
    MovesRecordedCoupon { id: InstrumentId, coupon_date: Date },
    #[error(
        "bond {0} has matured and may be partly redeemed, so its maturity_date cannot move past the settlement_date; list the right terms under another instrument_id"
    )]
    ExtendsMaturedBond(InstrumentId),
    #[error(
        "the correction gives bond {id} a coupon from {start_date} to {coupon_date}, whose record time has passed without a record of its holders; if the ledger is to pay it, first correct the bond to a period from {start_date} that trades still include, and then propose this again; otherwise set issue_date to {coupon_date} and state first_coupon_date"
    )]
    UnrecordedCoupon { id: InstrumentId, start_date: Date, coupon_date: Date },
    #[error(
        "instrument {id} has the currencies of {listed_id}, and a trade on the ledger names only its currencies"
    )]
    DuplicatePair { id: InstrumentId, listed_id: InstrumentId },
    #[error(transparent)]
    InvalidMarket(#[from] MarketError),
}

/// Finds the instruments and assets of a market, and those that an update has listed so far.
struct Listings<'a> {
    market: &'a Market,
    new_indexes: BTreeMap<InstrumentId, usize>,
    new_assets: BTreeSet<Asset>,
}

impl Listings<'_> {
    /// Returns the index of the last listing of `id`.
    fn find_index(&self, id: &InstrumentId) -> Result<usize, UpdateError> {
        let Self { market, new_indexes, .. } = self;
        let find_listed_index = || match market.instrument_index.find_by_id(market, id)? {
            index if index < market.instruments.len() => Some(index),
            // A stored market may list an instrument under the id of a terms instrument.
            _ => market.instruments.iter().position(|instrument| instrument.id == *id),
        };
        (new_indexes.get(id).copied().or_else(find_listed_index))
            .ok_or_else(|| UpdateError::UnknownInstrument(id.clone()))
    }

    fn has_asset(&self, asset: &Asset) -> bool {
        self.market.get_asset_id(asset).is_some() || self.new_assets.contains(asset)
    }
}

impl MarketSpec {
    fn apply_change(
        &mut self,
        change: &MarketChange,
        ledger_time_ms: u64,
        listings: &mut Listings,
    ) -> Result<(), UpdateError> {
        match change {
            MarketChange::AdmitMember(member) => {
                if member.address.account == member.gateway {
                    return Err(UpdateError::GatewayAccount(member.id.clone()));
                }
                self.members.push(member.clone());
            }
            MarketChange::AddGatewayAddress { gateway, address } => {
                if self.members.iter().all(|member| member.gateway != *gateway) {
                    return Err(UpdateError::UnknownGateway(*gateway));
                }
                self.history.gateway_addresses.insert(*gateway, address.clone());
            }
            MarketChange::SuspendMember(id) | MarketChange::ReinstateMember(id) => {
                let member = self.members.iter_mut().find(|member| member.id == *id);
                member.ok_or_else(|| UpdateError::UnknownMember(id.clone()))?.is_suspended =
                    matches!(change, MarketChange::SuspendMember(_));
            }
            MarketChange::ListInstrument { instrument, issuer_indexes } => {
                // An asset's id depends on its issuer index, so a new index would strand the existing notes.
                let assets = [instrument.get_traded_asset(), instrument.get_cash_asset()];
                let is_new = |asset: &Asset| assets.contains(asset) && !listings.has_asset(asset);
                if let Some(asset) = issuer_indexes.keys().find(|asset| !is_new(asset)) {
                    return Err(UpdateError::InvalidIssuerIndex(asset.clone()));
                }
                self.issuer_indexes.extend(issuer_indexes.clone());
                listings.new_assets.extend(assets);
                listings.new_indexes.insert(instrument.id.clone(), self.instruments.len());
                self.instruments.push(instrument.clone());
                self.history.listing_dates.insert(instrument.id.clone(), self.settlement_date);
            }
            &MarketChange::RollDate { previous_date, settlement_date } => {
                if previous_date != self.settlement_date {
                    let settlement_date = self.settlement_date;
                    return Err(UpdateError::WrongPreviousDate { previous_date, settlement_date });
                }
                if settlement_date <= previous_date {
                    return Err(UpdateError::DateNotLater { previous_date, settlement_date });
                }
                self.settlement_date = settlement_date;
                self.history.rolls.push(DateRoll { previous_date, ledger_time_ms });
            }
            MarketChange::CorrectInstrument { previous, instrument } => {
                let id = instrument.id.clone();
                let listed = &mut self.instruments[listings.find_index(&id)?];
                // The encoding omits the attached calendar.
                if encode(listed) != encode(previous) {
                    return Err(UpdateError::WrongPreviousTerms(id));
                }
                if (listed.get_traded_asset(), listed.currency)
                    != (instrument.get_traded_asset(), instrument.currency)
                {
                    return Err(UpdateError::ChangedAssets(id));
                }
                *listed = instrument.clone();
            }
            MarketChange::SuspendInstrument(id) => {
                listings.find_index(id)?;
                self.history.suspended_instruments.insert(id.clone());
            }
            MarketChange::ReinstateInstrument(id) => {
                listings.find_index(id)?;
                self.history.suspended_instruments.remove(id);
            }
            MarketChange::SetReferencePrice { id, price } => {
                listings.find_index(id)?;
                self.reference_data.prices.insert(id.clone(), *price);
            }
            &MarketChange::SetPricePublisher(key) => {
                if let Some(previous_key) = self.price_publisher.replace(key).filter(|other| *other != key) {
                    let history = &mut self.history;
                    (self.reference_data, history.publication) = Default::default();
                    history.former_publishers.insert(previous_key);
                    history.reappointment_index =
                        history.former_publishers.contains(&key).then_some(history.updates.len() as u64);
                }
            }
            MarketChange::SetRollSchedule(schedule) => {
                schedule.validate()?;
                self.history.roll_schedule = schedule.clone();
            }
            &MarketChange::SetCoverPrices { are_shown } => self.history.are_cover_prices_shown = are_shown,
            MarketChange::RequireUnchangedCoupons | MarketChange::RequireCouponRecords => {}
            MarketChange::SetTimeZone(time_zone) => {
                let previous = std::mem::replace(&mut self.calendar.time_zone, time_zone.clone());
                self.history.superseded_time_zones.push((previous, ledger_time_ms));
            }
            &(MarketChange::AddHoliday(holiday)
            | MarketChange::RemoveHoliday(holiday)
            | MarketChange::AddCurrencyHoliday(_, holiday)
            | MarketChange::RemoveCurrencyHoliday(_, holiday))
                if holiday <= self.settlement_date =>
            {
                return Err(UpdateError::PastHoliday { holiday, settlement_date: self.settlement_date });
            }
            &MarketChange::AddHoliday(holiday) => _ = self.calendar.holidays.insert(holiday),
            MarketChange::RemoveHoliday(holiday) => {
                self.calendar.holidays.take(holiday).ok_or(UpdateError::UnknownHoliday(*holiday))?;
            }
            &MarketChange::AddCurrencyHoliday(currency, holiday) => {
                self.settlement_terms.currency_holidays.entry(currency).or_default().insert(holiday);
            }
            MarketChange::RemoveCurrencyHoliday(currency, holiday) => {
                let holidays = self.settlement_terms.currency_holidays.get_mut(currency);
                holidays
                    .and_then(|dates| dates.take(holiday))
                    .ok_or(UpdateError::UnknownHoliday(*holiday))?;
            }
            MarketChange::SetSettlementDays(id, day_count) => {
                listings.find_index(id)?;
                self.settlement_terms.settlement_days.insert(id.clone(), *day_count);
            }
        }
        Ok(())
    }
}

/// Returns the digest and the ledger time of each market update that `configuration` commits to, in order.
pub fn list_market_commitments(configuration: &Configuration) -> impl Iterator<Item = (Digest, u64)> {
    configuration.list_changes().iter().filter_map(|certified| match certified.get_change().action {
        ChangeAction::ChangeMarket { digest } => Some((digest, certified.get_header().ledger_time_ms)),
        _ => None,
    })
}

impl Market {
    /// Returns whether `configuration` commits to an update that this market lacks.
    pub fn is_behind(&self, configuration: &Configuration) -> bool {
        list_market_commitments(configuration).count() > self.history.updates.len()
    }

    /// Returns each version of the listed `instrument` under which the block of `header` can have accepted a trade.
    pub fn list_terms_in_force<'a>(
        &'a self,
        instrument: &'a Instrument,
        configuration: &Configuration,
        header: &'a Header,
    ) -> impl Iterator<Item = &'a Instrument> + use<'a> {
        let rules = (0..=header.change_count).rev().find_map(|revision| configuration.find_rules(revision));
        // Without a date bound, an attempt that was signed before an update stays valid until it expires.
        let has_date_bound = rules.is_some_and(|rules| rules.allows_date_bounds());
        let overlap_ms = if has_date_bound { 0 } else { self.quote_timeout_ms + ROLL_OVERLAP_MS };
        let superseded = self.history.superseded_terms.get(&instrument.id).into_iter().flatten();
        let versions = superseded.map(|terms| (&terms.instrument, terms.superseded_at_ms));
        let mut next_start_ms = 0;
        versions.chain([(instrument, u64::MAX)]).filter_map(move |(terms, end_ms)| {
            let start_ms = std::mem::replace(&mut next_start_ms, end_ms);
            (start_ms..=end_ms.saturating_add(overlap_ms)).contains(&header.ledger_time_ms).then_some(terms)
        })
    }

    /// Returns the number of updates and scheduled rolls that this market has applied. All nodes apply them in one order.
    pub fn get_sequence(&self) -> u64 {
        self.get_update_count() + self.history.scheduled_rolls.len() as u64
    }

    pub fn get_update_count(&self) -> u64 {
        self.history.updates.len() as u64
    }

    /// Returns as many updates from `first_index` on as fit one message, and at least one if there is any.
    pub fn list_updates(&self, first_index: u64) -> &[CommittedUpdate] {
        let updates = self.history.updates.get(first_index as usize..).unwrap_or_default();
        let mut byte_count = 0;
        let fitting_updates = updates.iter().take_while(|committed| {
            byte_count += committed.update.count_bytes();
            byte_count <= MAX_UPDATE_BYTES
        });
        &updates[..fitting_updates.count().max(1).min(updates.len())]
    }

    /// Keeps `update` until this market applies its next one. Above [`MAX_STAGED_UPDATES`], it drops the oldest.
    pub fn stage_update(&mut self, update: MarketUpdate) {
        let updates = &mut self.spec.history.staged_updates;
        updates.retain(|staged| *staged != update);
        updates.push(update);
        updates.drain(..updates.len().saturating_sub(MAX_STAGED_UPDATES));
    }

    /// Returns the next market. An update that does not apply to this market only advances the sequence, so that
    /// every node passes it in the same way and later updates still apply.
    pub fn apply_update(&self, committed: &CommittedUpdate) -> Self {
        let mut next = self.apply_changes(committed).unwrap_or_else(|error| {
            let mut spec = MarketSpec::clone(self);
            spec.history.void_updates.insert(self.get_update_count(), error);
            spec.history.updates.push(committed.clone());
            Self::from_spec(spec, Some(self)).expect("the history does not affect a market's validity")
        });
        next.spec.history.staged_updates.clear();
        next
    }

    pub(crate) fn apply_changes(&self, committed: &CommittedUpdate) -> Result<Self, UpdateError> {
        let byte_count = committed.update.count_bytes();
        if byte_count > MAX_UPDATE_BYTES {
            return Err(UpdateError::TooLarge(byte_count));
        }
        let mut spec = MarketSpec::clone(self);
        let mut listings =
            Listings { market: self, new_indexes: BTreeMap::new(), new_assets: BTreeSet::new() };
        for change in &committed.update.changes {
            spec.apply_change(change, committed.ledger_time_ms, &mut listings)?;
        }
        spec.attach_calendar();
        for (previous, _) in self.instruments.iter().zip(&spec.instruments).filter(|(old, new)| old != new) {
            let terms = SupersededTerms {
                instrument: previous.clone(),
                last_date: self.settlement_date,
                superseded_at_ms: committed.ledger_time_ms,
            };
            spec.history.superseded_terms.entry(previous.id.clone()).or_default().push(terms);
        }
        spec.history.updates.push(committed.clone());
        let next = Self::from_spec(spec, Some(self))?;
        if committed.update.changes.contains(&MarketChange::RequireUnchangedCoupons) {
            self.check_coupons_unchanged(&next)?;
        }
        if committed.update.changes.contains(&MarketChange::RequireCouponRecords) {
            self.check_coupons_recorded(&next)?;
        }
        Ok(next)
    }
}
