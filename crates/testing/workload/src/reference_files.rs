//! Reads `members.csv`, `instruments.csv` and `holdings.csv`.

use std::{
    collections::{HashMap, hash_map::Entry},
    path::Path,
};

use vireo_market::{Asset, Currency, Instrument, InstrumentKind, MAX_AMOUNT, MemberRole, parse_amount};
use vireo_tables::{
    Column, ColumnKind, IdIndex, InputError, Keyword, Row, Table, TableOptions,
    instruments::{INSTRUMENTS_FILE, InstrumentFile},
};

use crate::{
    Holding, Member,
    limits::{MAX_HOLDINGS, MAX_MEMBERS},
};

pub(crate) const MEMBER_ID: Column = Column::required("member_id", ColumnKind::Text);
const ROLE: Column = Column::required("role", ColumnKind::Text);
pub(crate) const MEMBERS_FILE: &str = "members.csv";
pub(crate) const MEMBER_COLUMNS: [Column; 2] = [MEMBER_ID, ROLE];

pub(crate) const CURRENCIES_FILE: &str = "currencies.csv";

const ASSET: Column = Column::required("asset", ColumnKind::Text);
const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);
pub(crate) const HOLDINGS_FILE: &str = "holdings.csv";
pub(crate) const HOLDING_COLUMNS: [Column; 3] = [MEMBER_ID, ASSET, AMOUNT];

/// The members and instruments to which the other files refer.
pub(crate) struct Definitions {
    pub members: Vec<Member>,
    pub instrument_file: InstrumentFile,
    pub member_ids: IdIndex,
}

impl Definitions {
    pub fn load(directory: &Path, options: &TableOptions) -> Result<Self, InputError> {
        let (mut members, mut member_ids) = (Vec::new(), IdIndex::new(MEMBERS_FILE, MAX_MEMBERS));
        Table::open_with_options(&directory.join(MEMBERS_FILE), &MEMBER_COLUMNS, options)?.visit_rows(
            |row| {
                member_ids.define_id(row, MEMBER_ID)?;
                members.push(Member { id: row.parse_value(MEMBER_ID)?, role: row.parse_keyword(ROLE)? });
                Ok(())
            },
        )?;
        let instrument_file = InstrumentFile::load(&directory.join(INSTRUMENTS_FILE), options)?;
        Ok(Self { members, instrument_file, member_ids })
    }

    /// Reads the opening deposits. Rows for the same member and asset add up.
    pub fn load_holdings(
        &self,
        directory: &Path,
        options: &TableOptions,
    ) -> Result<Vec<Holding>, InputError> {
        let mut holdings = Vec::<Holding>::new();
        let mut holding_indexes = HashMap::new();
        let mut asset_totals = HashMap::<Asset, u64>::new();
        Table::open_with_options(&directory.join(HOLDINGS_FILE), &HOLDING_COLUMNS, options)?.visit_rows(
            |row| {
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
            },
        )?;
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
        let instrument_index = self.instrument_file.ids.resolve_id(row, column)?;
        Ok((instrument_index, &self.instrument_file.instruments[instrument_index as usize]))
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
