//! Reads `members.csv`, `instruments.csv` and `holdings.csv`.

use std::{
    collections::{HashMap, hash_map::Entry},
    path::Path,
};

use vireo_market::{
    Asset, BondInstrument, CouponFrequency, CouponRate, Currency, DayCount, Instrument, InstrumentError,
    InstrumentKind, MAX_AMOUNT, MemberRole, parse_amount,
};

use crate::{
    Holding, InputError, Member,
    id_index::IdIndex,
    limits::{MAX_HOLDINGS, MAX_INSTRUMENTS, MAX_MEMBERS},
    table::{Column, ColumnKind, Keyword, Row, Table},
};

const MEMBER_ID: Column = Column::required("member_id", ColumnKind::Text);
const ROLE: Column = Column::required("role", ColumnKind::Text);
pub(crate) const MEMBERS_FILE: &str = "members.csv";
pub(crate) const MEMBER_COLUMNS: [Column; 2] = [MEMBER_ID, ROLE];

pub(crate) const INSTRUMENT_ID: Column = Column::required("instrument_id", ColumnKind::Text);
const KIND: Column = Column::required("kind", ColumnKind::Text);
const CURRENCY: Column = Column::required("currency", ColumnKind::Text);
const BASE_CURRENCY: Column = Column::optional("base_currency", ColumnKind::Text);
const COUPON_PERCENT: Column = Column::optional("coupon_percent", ColumnKind::Percent);
const COUPON_FREQUENCY: Column = Column::optional("coupon_frequency", ColumnKind::Amount);
const DAY_COUNT: Column = Column::optional("day_count", ColumnKind::Text);
const ISSUE_DATE: Column = Column::optional("issue_date", ColumnKind::Date);
const MATURITY_DATE: Column = Column::optional("maturity_date", ColumnKind::Date);
pub(crate) const INSTRUMENTS_FILE: &str = "instruments.csv";
pub(crate) const INSTRUMENT_COLUMNS: [Column; 9] = [
    INSTRUMENT_ID,
    KIND,
    CURRENCY,
    BASE_CURRENCY,
    COUPON_PERCENT,
    COUPON_FREQUENCY,
    DAY_COUNT,
    ISSUE_DATE,
    MATURITY_DATE,
];

const ASSET: Column = Column::required("asset", ColumnKind::Text);
const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);
pub(crate) const HOLDINGS_FILE: &str = "holdings.csv";
pub(crate) const HOLDING_COLUMNS: [Column; 3] = [MEMBER_ID, ASSET, AMOUNT];

/// The values of the `kind` column.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Bond,
    Fx,
}

impl Keyword for Kind {
    const ALL: &[Self] = &[Self::Bond, Self::Fx];

    fn get_keyword(self) -> &'static str {
        match self {
            Self::Bond => "bond",
            Self::Fx => "fx",
        }
    }
}

/// The members and instruments to which the other files refer.
pub(crate) struct ReferenceData {
    pub members: Vec<Member>,
    pub instruments: Vec<Instrument>,
    member_ids: IdIndex,
    instrument_ids: IdIndex,
}

impl ReferenceData {
    pub fn load(directory: &Path) -> Result<Self, InputError> {
        let (mut members, mut member_ids) = (Vec::new(), IdIndex::new(MEMBERS_FILE, MAX_MEMBERS));
        Table::open(&directory.join(MEMBERS_FILE), &MEMBER_COLUMNS)?.visit_rows(|row| {
            member_ids.define_id(row, MEMBER_ID)?;
            members.push(Member { id: row.parse_value(MEMBER_ID)?, role: row.parse_keyword(ROLE)? });
            Ok(())
        })?;
        let (instruments, instrument_ids) = read_instruments(&directory.join(INSTRUMENTS_FILE))?;
        Ok(Self { members, instruments, member_ids, instrument_ids })
    }

    /// Reads the opening deposits. Rows for the same member and asset add up.
    pub fn load_holdings(&self, directory: &Path) -> Result<Vec<Holding>, InputError> {
        let mut holdings = Vec::<Holding>::new();
        let mut holding_indexes = HashMap::new();
        let mut asset_totals = HashMap::<Asset, u64>::new();
        Table::open(&directory.join(HOLDINGS_FILE), &HOLDING_COLUMNS)?.visit_rows(|row| {
            let member_index = self.member_ids.resolve_id(row, MEMBER_ID)?;
            let (asset, minor_digits) = self.resolve_asset(row)?;
            let amount = row.parse_number(AMOUNT, |text| parse_amount(text, minor_digits))?;
            let total = asset_totals.entry(asset.clone()).or_default();
            *total += amount;
            if *total > MAX_AMOUNT {
                let message =
                    format!("the holdings of {asset} total more than the limit of 2^63 - 1 minor units");
                return Err(row.create_error(AMOUNT, message));
            }
            match holding_indexes.entry((member_index, asset.clone())) {
                Entry::Occupied(entry) => {
                    let holding: &mut Holding = &mut holdings[*entry.get()];
                    holding.amount += amount;
                }
                Entry::Vacant(_) if holdings.len() == MAX_HOLDINGS => {
                    let message = format!("the file exceeds the limit of {MAX_HOLDINGS} holdings");
                    return Err(row.create_error(ASSET, message));
                }
                Entry::Vacant(entry) => {
                    entry.insert(holdings.len());
                    holdings.push(Holding { member_index, asset, minor_digits, amount });
                }
            }
            Ok(())
        })?;
        Ok(holdings)
    }

    /// Returns the index of the member in `column`, which must have `expected_role`.
    pub fn resolve_member(
        &self,
        row: &Row<'_>,
        column: Column,
        expected_role: MemberRole,
    ) -> Result<u32, InputError> {
        let member_index = self.member_ids.resolve_id(row, column)?;
        if self.members[member_index as usize].role != expected_role {
            let reason = format!("its role in {MEMBERS_FILE} is not {}", expected_role.get_keyword());
            return Err(row.create_value_error(column, reason));
        }
        Ok(member_index)
    }

    pub fn resolve_instrument(
        &self,
        row: &Row<'_>,
        column: Column,
    ) -> Result<(u32, &Instrument), InputError> {
        let instrument_index = self.instrument_ids.resolve_id(row, column)?;
        Ok((instrument_index, &self.instruments[instrument_index as usize]))
    }

    /// Returns the row's asset and the decimals of its minor unit.
    fn resolve_asset(&self, row: &Row<'_>) -> Result<(Asset, u32), InputError> {
        if let Ok(currency) = row.parse_text(ASSET)?.parse::<Currency>() {
            return Ok((Asset::Currency(currency), currency.get_minor_digits()));
        }
        match self.resolve_instrument(row, ASSET) {
            Ok((_, instrument)) if matches!(instrument.kind, InstrumentKind::Bond(_)) => {
                Ok((instrument.get_traded_asset(), instrument.get_quantity_digits()))
            }
            _ => {
                let reason = format!("expected an ISO 4217 currency code or a bond of {INSTRUMENTS_FILE}");
                Err(row.create_value_error(ASSET, reason))
            }
        }
    }
}

/// Reads a file in the format of a workload's `instruments.csv`.
pub fn load_instruments(path: &Path) -> Result<Vec<Instrument>, InputError> {
    read_instruments(path).map(|(instruments, _)| instruments)
}

fn read_instruments(path: &Path) -> Result<(Vec<Instrument>, IdIndex), InputError> {
    let (mut instruments, mut instrument_ids) = (Vec::new(), IdIndex::new(INSTRUMENTS_FILE, MAX_INSTRUMENTS));
    Table::open(path, &INSTRUMENT_COLUMNS)?.visit_rows(|row| {
        instrument_ids.define_id(row, INSTRUMENT_ID)?;
        instruments.push(parse_instrument(row)?);
        Ok(())
    })?;
    Ok((instruments, instrument_ids))
}

fn parse_instrument(row: &Row<'_>) -> Result<Instrument, InputError> {
    let kind = match row.parse_keyword(KIND)? {
        Kind::Bond => InstrumentKind::Bond(parse_bond(row)?),
        Kind::Fx => InstrumentKind::Fx { base_currency: row.parse_value(BASE_CURRENCY)? },
    };
    let instrument =
        Instrument { id: row.parse_value(INSTRUMENT_ID)?, currency: row.parse_value(CURRENCY)?, kind };
    instrument.validate().map_err(|error| {
        let column = match error {
            InstrumentError::IdIsCurrencyCode { .. } => INSTRUMENT_ID,
            InstrumentError::IdenticalCurrencies { .. } => BASE_CURRENCY,
            InstrumentError::MaturityNotAfterIssue { .. } | InstrumentError::Matured { .. } => MATURITY_DATE,
        };
        row.create_error(column, error)
    })?;
    Ok(instrument)
}

/// Parses a bond's terms. A zero-coupon bond may leave its rate, frequency and day count empty.
fn parse_bond(row: &Row<'_>) -> Result<BondInstrument, InputError> {
    let coupon_percent = row.parse_optional(COUPON_PERCENT, |column| {
        row.parse_number(column, |text| {
            text.strip_suffix('%').unwrap_or(text).trim_end().parse::<CouponRate>()
        })
    })?;
    let has_coupon = coupon_percent.is_some_and(|rate| rate != CouponRate::default());
    let coupon_frequency = match row.get_cell(COUPON_FREQUENCY) {
        "" if !has_coupon => CouponFrequency::Zero,
        _ => row.parse_number(COUPON_FREQUENCY, str::parse)?,
    };
    let accrues_interest = coupon_frequency != CouponFrequency::Zero;
    if accrues_interest {
        row.parse_text(COUPON_PERCENT)?;
    }
    let day_count = match row.get_cell(DAY_COUNT) {
        "" if !accrues_interest => DayCount::Actual360,
        _ => row.parse_value(DAY_COUNT)?,
    };
    Ok(BondInstrument {
        coupon_percent: coupon_percent.unwrap_or_default(),
        coupon_frequency,
        day_count,
        issue_date: row.parse_date(ISSUE_DATE)?,
        maturity_date: row.parse_date(MATURITY_DATE)?,
    })
}
