//! The member directory and instrument master. Members and venues hold it; settlement nodes never do.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash};
pub use vireo_identity::{Address, EncryptionKey, Member, MemberRole};
use vireo_protocol::{AssetId, LineAssets, Side};

use crate::{
    Asset, Calendar, CopyOnWrite, Currency, Date, Instrument, InstrumentError, InstrumentId, InstrumentKind,
    MarketHistory, MemberId, ReferenceData, SettlementTerms,
    indexes::{InstrumentIndex, MemberIndex},
};

pub const MARKET_VERSION: u32 = 1;
/// After a roll, an order may name the previous date if it expires within the quote timeout plus this time. That
/// covers every attempt that a gateway signed before the roll, or in the four seconds after it.
pub const ROLL_OVERLAP_MS: u64 = 10_000;

/// The unvalidated content of a market file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketSpec {
    pub version: u32,
    /// The accrued interest of a new order runs to this date. A past trade has its own.
    pub settlement_date: Date,
    /// An auction closes at the latest this long after the client sent its order.
    pub quote_timeout_ms: u64,
    /// Random, and withheld from settlement nodes so that they cannot match asset ids to names.
    pub asset_salt: Digest,
    /// In the order of the genesis file's issuers.
    pub issuers: Vec<Address>,
    /// The issuer index of each asset that the first issuer does not issue.
    #[serde(default)]
    pub issuer_indexes: CopyOnWrite<BTreeMap<Asset, u8>>,
    /// Currencies that members may hold besides those of `instruments`.
    #[serde(default)]
    pub currencies: Vec<Currency>,
    pub instruments: CopyOnWrite<Vec<Instrument>>,
    pub members: CopyOnWrite<Vec<Member>>,
    #[serde(default)]
    pub calendar: Calendar,
    #[serde(default, skip_serializing_if = "SettlementTerms::is_empty")]
    pub settlement_terms: SettlementTerms,
    /// A publication overrides it. [`Market::get_reference_price`] and [`Market::get_currency_value`] read both.
    #[serde(default)]
    pub reference_data: CopyOnWrite<ReferenceData>,
    /// The key that signs the daily reference data. The operators appoint it.
    #[serde(default)]
    pub price_publisher: Option<PublicKey>,
    /// The updates that the other fields already reflect.
    #[serde(default)]
    pub history: MarketHistory,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarketError {
    #[error("market version {0} is not supported, expected {MARKET_VERSION}")]
    UnsupportedVersion(u32),
    #[error("member {0} repeats the id or the account of another member")]
    DuplicateMember(MemberId),
    #[error("the encryption_key of account {0} has small order, so anyone could decrypt its memos")]
    InvalidEncryptionKey(PublicKey),
    #[error("instrument {0} is listed twice")]
    DuplicateInstrument(InstrumentId),
    #[error("asset {asset} has issuer index {issuer_index}, but there are {issuer_count} issuers")]
    UnknownIssuer { asset: Asset, issuer_index: u8, issuer_count: usize },
    #[error("instrument {0} has settlement_days {1}, expected at most {max}", max = crate::MAX_SETTLEMENT_DAYS)]
    InvalidSettlementDays(InstrumentId, u8),
    #[error(transparent)]
    InvalidInstrument(#[from] InstrumentError),
}

/// A validated and indexed [`MarketSpec`]. A clone or an update shares the members and instruments that it leaves unchanged.
#[derive(Clone, Deserialize)]
#[serde(try_from = "MarketSpec")]
pub struct Market {
    pub(crate) spec: MarketSpec,
    pub(crate) next_roll_unix_ms: Option<u64>,
    pub(crate) member_index: Arc<MemberIndex>,
    pub(crate) instrument_index: Arc<InstrumentIndex>,
}

impl TryFrom<MarketSpec> for Market {
    type Error = MarketError;

    fn try_from(mut spec: MarketSpec) -> Result<Self, MarketError> {
        spec.resolve_issuer_indexes();
        Self::from_spec(spec, None)
    }
}

impl Market {
    /// If there is a `previous` market, `spec` must result from its update, which changes no asset's id.
    pub(crate) fn from_spec(mut spec: MarketSpec, previous: Option<&Self>) -> Result<Self, MarketError> {
        spec.attach_calendar();
        if spec.version != MARKET_VERSION {
            return Err(MarketError::UnsupportedVersion(spec.version));
        }
        let mut day_counts = spec.settlement_terms.settlement_days.iter();
        if let Some((id, &day_count)) = day_counts.find(|(_, count)| **count > crate::MAX_SETTLEMENT_DAYS) {
            return Err(MarketError::InvalidSettlementDays(id.clone(), day_count));
        }
        let member_index = match previous.filter(|market| market.members.is_shared_with(&spec.members)) {
            Some(market) => market.member_index.clone(),
            None => MemberIndex::build(&spec)?.into(),
        };
        let instrument_index =
            match previous.filter(|market| market.instruments.is_shared_with(&spec.instruments)) {
                Some(market) => market.instrument_index.clone(),
                None => InstrumentIndex::build(&spec)?.into(),
            };
        Ok(Self { next_roll_unix_ms: spec.compute_next_roll_unix_ms(), spec, member_index, instrument_index })
    }
}

impl MarketSpec {
    /// Gives each bond that counts business days this market's calendar.
    pub(crate) fn attach_calendar(&mut self) {
        let calendar = (!self.calendar.holidays.is_empty()).then(|| Arc::new(self.calendar.clone()));
        let mut bonds = self.instruments.iter().filter_map(Instrument::get_bond_terms);
        // The bonds share one calendar, so each pointer is compared by value only once.
        let mut compared = &calendar;
        let is_attached = bonds.all(|bond| {
            bond.ex_dividend_days == 0 || *std::mem::replace(&mut compared, &bond.calendar) == bond.calendar
        });
        if is_attached {
            return;
        }
        for instrument in self.instruments.iter_mut() {
            if let InstrumentKind::Bond(bond) = &mut instrument.kind
                && bond.ex_dividend_days > 0
            {
                bond.calendar = calendar.clone();
            }
        }
    }

    pub(crate) fn compute_asset_id(&self, asset: &Asset) -> Result<AssetId, MarketError> {
        let (issuer_index, issuer_count) =
            (self.issuer_indexes.get(asset).copied().unwrap_or(0), self.issuers.len());
        if usize::from(issuer_index) >= issuer_count {
            return Err(MarketError::UnknownIssuer { asset: asset.clone(), issuer_index, issuer_count });
        }
        let digest = hash("vireo/asset", &(self.asset_salt, asset));
        Ok(AssetId(std::array::from_fn(|index| if index == 0 { issuer_index } else { digest.0[index] })))
    }
}

impl Deref for Market {
    type Target = MarketSpec;

    fn deref(&self) -> &MarketSpec {
        &self.spec
    }
}

impl Market {
    /// Returns whether an order that expires at ledger time `expiry_ms` may name `settlement_date`.
    ///
    /// The answer depends on no clock, so all nodes that have applied the same updates agree.
    pub fn is_open_date(&self, settlement_date: Date, expiry_ms: u64) -> bool {
        let mut open_rolls = (self.history.rolls.iter().rev()).take_while(|roll| {
            expiry_ms
                <= roll.ledger_time_ms.saturating_add(self.quote_timeout_ms).saturating_add(ROLL_OVERLAP_MS)
        });
        settlement_date == self.settlement_date
            || open_rolls.any(|roll| roll.previous_date == settlement_date)
    }

    pub fn get_member(&self, id: &MemberId) -> Option<&Member> {
        self.member_index.find_by_id(self, id).map(|index| &self.members[index])
    }

    pub fn get_member_by_account(&self, account: &PublicKey) -> Option<&Member> {
        self.member_index.find_by_account(self, account).map(|index| &self.members[index])
    }

    pub fn list_dealers(&self) -> impl Iterator<Item = &Member> {
        self.member_index.dealer_indexes.iter().map(|&index| &self.members[index])
    }

    /// Returns the node key of each gateway that hosts a member.
    pub fn get_gateways(&self) -> &BTreeSet<PublicKey> {
        &self.member_index.gateways
    }

    /// Returns a listed instrument, or the [terms instrument](Self::get_terms_instrument) of a listed pair.
    pub fn get_instrument(&self, id: &InstrumentId) -> Option<&Instrument> {
        Some(self.instrument_index.get_instrument(self, self.instrument_index.find_by_id(self, id)?))
    }

    /// Returns the first instrument that exchanges the two assets of `assets`. An inverted pair yields to a later one.
    pub fn get_instrument_by_assets(&self, assets: &LineAssets) -> Option<&Instrument> {
        let index = self.instrument_index.find_by_assets((assets.traded_asset, assets.cash_asset))?;
        Some(self.instrument_index.get_instrument(self, index))
    }

    /// Returns the id under which the terms of pair `id` were listed before, if that spells them in reverse.
    pub fn find_inverted_id(&self, id: &InstrumentId) -> Option<&InstrumentId> {
        self.instrument_index.inverted_ids.get(id)
    }

    /// Refuses a suspended instrument, an inverted pair, and a bond that has matured at `settlement_date`.
    pub fn check_tradable(
        &self,
        instrument: &Instrument,
        settlement_date: Date,
    ) -> Result<(), InstrumentError> {
        let instrument = self.find_listed_pair(&instrument.id).unwrap_or(instrument);
        if self.history.suspended_instruments.contains(&instrument.id) {
            return Err(InstrumentError::Suspended { id: instrument.id.clone() });
        }
        if instrument.is_inverted_pair() {
            return Err(InstrumentError::InvertedPair { id: instrument.id.clone() });
        }
        instrument.check_tradable(settlement_date)
    }

    /// Returns the accrued interest of a past trade, `cash - principal`, if terms under which it may have traded give that.
    pub fn find_traded_accrued(
        &self,
        instrument: &Instrument,
        quantity: u64,
        settlement_date: Date,
        principal: u64,
        cash: u64,
    ) -> Option<i64> {
        self.find_accrued(instrument, (quantity, settlement_date, 0), principal, cash)
    }

    /// Like [`Self::find_traded_accrued`], for a netted trade, whose `value_date` can be long after its terms were corrected.
    pub fn find_booked_accrued(
        &self,
        instrument: &Instrument,
        quantity: u64,
        value_date: Date,
        principal: u64,
        cash: u64,
    ) -> Option<i64> {
        self.find_accrued(instrument, (quantity, value_date, crate::MAX_VALUE_DAYS), principal, cash)
    }

    /// The trade's business date is at most `max_day_count` days before its `settlement_date`.
    fn find_accrued(
        &self,
        instrument: &Instrument,
        (quantity, settlement_date, max_day_count): (u64, Date, i32),
        principal: u64,
        cash: u64,
    ) -> Option<i64> {
        let superseded = (self.history.superseded_terms.get(&instrument.id).into_iter().flatten())
            .filter(|terms| terms.last_date.count_days_until(settlement_date) <= max_day_count)
            .map(|terms| &terms.instrument);
        (std::iter::once(instrument).chain(superseded))
            .filter_map(|instrument| instrument.compute_accrued(quantity, settlement_date).ok())
            .find(|&accrued| principal.checked_add_signed(accrued) == Some(cash))
    }

    /// Returns the terms under which a trade that the ledger accepted at `ledger_time_ms` has its `accrued` interest.
    /// No later update changes the result.
    pub fn find_traded_terms<'a>(
        &'a self,
        instrument: &'a Instrument,
        ledger_time_ms: u64,
        (quantity, settlement_date, accrued): (u64, Date, i64),
    ) -> &'a Instrument {
        let superseded = self.history.superseded_terms.get(&instrument.id).map_or(&[][..], Vec::as_slice);
        let (earlier, later) =
            superseded.split_at(superseded.partition_point(|terms| terms.superseded_at_ms < ledger_time_ms));
        let in_force = later.first().map_or(instrument, |terms| &terms.instrument);
        // An attempt that was signed before an update can execute after it.
        (std::iter::once(in_force).chain(earlier.iter().rev().map(|terms| &terms.instrument)))
            .find(|terms| terms.compute_accrued(quantity, settlement_date) == Ok(accrued))
            .unwrap_or(in_force)
    }

    pub fn get_line_assets(&self, id: &InstrumentId, side: Side) -> Option<LineAssets> {
        let index = self.instrument_index.find_by_id(self, id)?;
        let (traded_asset, cash_asset) = self.instrument_index.asset_pairs[index];
        Some(LineAssets { side, traded_asset, cash_asset })
    }

    pub fn get_asset_id(&self, asset: &Asset) -> Option<AssetId> {
        self.instrument_index.assets.find_asset_id(asset)
    }

    pub fn get_asset(&self, asset_id: &AssetId) -> Option<&Asset> {
        self.instrument_index.assets.find_asset(asset_id)
    }

    /// Returns the number of decimal places of `asset`'s amounts, or `None` for an unlisted bond.
    pub fn get_minor_digits(&self, asset: &Asset) -> Option<u32> {
        match asset {
            Asset::Currency(currency) => Some(currency.get_minor_digits()),
            Asset::Bond(id) => self
                .get_instrument(id)
                .filter(|instrument| matches!(instrument.kind, InstrumentKind::Bond(_)))
                .map(Instrument::get_quantity_digits),
        }
    }
}
