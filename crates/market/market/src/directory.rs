//! The member directory and instrument master. Members and venues hold it; settlement nodes never do.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Deref,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, PublicKey, hash, is_small_order_x25519};
pub use vireo_identity::{Address, EncryptionKey, Member, MemberRole};
use vireo_protocol::{AssetId, LineAssets, Side};

use crate::{
    Asset, Calendar, Currency, Date, Instrument, InstrumentError, InstrumentId, InstrumentKind,
    MarketHistory, MemberId, ReferenceData, find_pair_id,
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
    pub issuer_indexes: BTreeMap<Asset, u8>,
    /// Currencies that members may hold besides those of `instruments`.
    #[serde(default)]
    pub currencies: Vec<Currency>,
    pub instruments: Vec<Instrument>,
    pub members: Vec<Member>,
    #[serde(default)]
    pub calendar: Calendar,
    /// A publication overrides it. [`Market::get_reference_price`] and [`Market::get_currency_value`] read both.
    #[serde(default)]
    pub reference_data: ReferenceData,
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
    #[error(transparent)]
    InvalidInstrument(#[from] InstrumentError),
}

/// A validated and indexed [`MarketSpec`].
#[derive(Clone, Deserialize)]
#[serde(try_from = "MarketSpec")]
pub struct Market {
    pub(crate) spec: MarketSpec,
    pub(crate) next_roll_unix_ms: Option<u64>,
    member_indexes_by_id: HashMap<MemberId, usize>,
    member_indexes_by_account: HashMap<PublicKey, usize>,
    dealer_indexes: Vec<usize>,
    /// Derived from the currency pairs. Their indexes follow those of the listed instruments.
    terms_instruments: Vec<Instrument>,
    /// The index, traded asset and cash asset of each instrument.
    listings: HashMap<InstrumentId, (usize, AssetId, AssetId)>,
    instrument_indexes_by_assets: HashMap<(AssetId, AssetId), usize>,
    asset_ids: HashMap<Asset, AssetId>,
    assets: HashMap<AssetId, Asset>,
}

impl TryFrom<MarketSpec> for Market {
    type Error = MarketError;

    fn try_from(mut spec: MarketSpec) -> Result<Self, MarketError> {
        spec.attach_calendar();
        if spec.version != MARKET_VERSION {
            return Err(MarketError::UnsupportedVersion(spec.version));
        }
        let mut addresses = spec.members.iter().map(|member| &member.address).chain(&spec.issuers);
        if let Some(address) = addresses.find(|address| is_small_order_x25519(address.encryption_key.0)) {
            return Err(MarketError::InvalidEncryptionKey(address.account));
        }
        let (mut member_indexes_by_id, mut member_indexes_by_account) = (HashMap::new(), HashMap::new());
        for (index, member) in spec.members.iter().enumerate() {
            if member_indexes_by_id.insert(member.id.clone(), index).is_some()
                || member_indexes_by_account.insert(member.address.account, index).is_some()
            {
                return Err(MarketError::DuplicateMember(member.id.clone()));
            }
        }
        let mut asset_ids = HashMap::new();
        let mut add_asset = |asset: Asset| {
            let asset_id = spec.compute_asset_id(&asset)?;
            asset_ids.insert(asset, asset_id);
            Ok::<_, MarketError>(asset_id)
        };
        for currency in &spec.currencies {
            add_asset(Asset::Currency(*currency))?;
        }
        let (mut listings, mut instrument_indexes_by_assets) = (HashMap::new(), HashMap::new());
        for (index, instrument) in spec.instruments.iter().enumerate() {
            instrument.validate()?;
            let traded_asset = add_asset(instrument.get_traded_asset())?;
            let cash_asset = add_asset(instrument.get_cash_asset())?;
            let first_index = instrument_indexes_by_assets.entry((traded_asset, cash_asset)).or_insert(index);
            if *first_index != index && spec.instruments[*first_index].is_inverted_pair() {
                *first_index = index;
            }
            if listings.insert(instrument.id.clone(), (index, traded_asset, cash_asset)).is_some() {
                return Err(MarketError::DuplicateInstrument(instrument.id.clone()));
            }
        }
        // The ledger shows only a line's assets, so those of a listed pair cannot also mean a terms amount.
        let mut terms_instruments =
            Vec::from_iter(spec.instruments.iter().filter_map(Instrument::derive_terms_instrument));
        let get_assets = |derived: &Instrument| {
            (asset_ids[&derived.get_traded_asset()], asset_ids[&derived.get_cash_asset()])
        };
        terms_instruments.retain(|derived| !instrument_indexes_by_assets.contains_key(&get_assets(derived)));
        terms_instruments.sort_by_key(|derived| {
            let pair_index = find_pair_id(&derived.id).and_then(|id| listings.get(&id));
            pair_index.is_some_and(|&(index, ..)| spec.instruments[index].is_inverted_pair())
        });
        for (instrument, index) in terms_instruments.iter().zip(spec.instruments.len()..) {
            let (traded_asset, cash_asset) = get_assets(instrument);
            instrument_indexes_by_assets.entry((traded_asset, cash_asset)).or_insert(index);
            listings.insert(instrument.id.clone(), (index, traded_asset, cash_asset));
        }
        Ok(Self {
            terms_instruments,
            assets: asset_ids.iter().map(|(asset, asset_id)| (*asset_id, asset.clone())).collect(),
            dealer_indexes: (0..spec.members.len())
                .filter(|&index| spec.members[index].role == MemberRole::Dealer)
                .collect(),
            next_roll_unix_ms: spec.compute_next_roll_unix_ms(),
            spec,
            member_indexes_by_id,
            member_indexes_by_account,
            listings,
            instrument_indexes_by_assets,
            asset_ids,
        })
    }
}

impl MarketSpec {
    /// Gives each bond that counts business days this market's calendar.
    pub(crate) fn attach_calendar(&mut self) {
        let calendar = (!self.calendar.holidays.is_empty()).then(|| Arc::new(self.calendar.clone()));
        for instrument in &mut self.instruments {
            if let InstrumentKind::Bond(bond) = &mut instrument.kind
                && bond.ex_dividend_days > 0
            {
                bond.calendar = calendar.clone();
            }
        }
    }

    fn compute_asset_id(&self, asset: &Asset) -> Result<AssetId, MarketError> {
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
        self.member_indexes_by_id.get(id).map(|&index| &self.members[index])
    }

    pub fn get_member_by_account(&self, account: &PublicKey) -> Option<&Member> {
        self.member_indexes_by_account.get(account).map(|&index| &self.members[index])
    }

    pub fn list_dealers(&self) -> impl Iterator<Item = &Member> {
        self.dealer_indexes.iter().map(|&index| &self.members[index])
    }

    fn get_instrument_by_index(&self, index: usize) -> &Instrument {
        self.instruments.get(index).unwrap_or_else(|| &self.terms_instruments[index - self.instruments.len()])
    }

    /// Returns a listed instrument, or the [terms instrument](Self::get_terms_instrument) of a listed pair.
    pub fn get_instrument(&self, id: &InstrumentId) -> Option<&Instrument> {
        self.listings.get(id).map(|&(index, ..)| self.get_instrument_by_index(index))
    }

    /// Returns the first instrument that exchanges the two assets of `assets`. An inverted pair yields to a later one.
    pub fn get_instrument_by_assets(&self, assets: &LineAssets) -> Option<&Instrument> {
        let index = self.instrument_indexes_by_assets.get(&(assets.traded_asset, assets.cash_asset))?;
        Some(self.get_instrument_by_index(*index))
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
        let superseded = self.history.superseded_terms.get(&instrument.id).into_iter().flatten();
        let superseded =
            superseded.filter(|terms| settlement_date <= terms.last_date).map(|terms| &terms.instrument);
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
        self.listings.get(id).map(|&(_, traded_asset, cash_asset)| LineAssets {
            side,
            traded_asset,
            cash_asset,
        })
    }

    pub fn get_asset_id(&self, asset: &Asset) -> Option<AssetId> {
        self.asset_ids.get(asset).copied()
    }

    pub fn get_asset(&self, asset_id: &AssetId) -> Option<&Asset> {
        self.assets.get(asset_id)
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
