//! Reads reference prices, collars and currency values.

use std::{collections::BTreeMap, path::Path};

use vireo_market::{Collar, Currency, Instrument, InstrumentId, Market, ReferencePrice, ReferenceValue};

use crate::{Column, ColumnKind, IdIndex, InputError, Row, Table, TableOptions, instruments::INSTRUMENT_ID};

pub(crate) const REFERENCE_PRICE: Column = Column::optional("reference_price", ColumnKind::Rate);
pub(crate) const COLLAR_PERCENT: Column = Column::optional("collar_percent", ColumnKind::Percent);

pub(crate) const CURRENCY: Column = Column::required("currency", ColumnKind::Text);
const REFERENCE_VALUE: Column = Column::required("reference_value", ColumnKind::Rate);
pub const CURRENCY_COLUMNS: [Column; 2] = [CURRENCY, REFERENCE_VALUE];

/// The `reference_price` and `collar_percent` cells of one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatedPrice {
    pub encoded_price: Option<u64>,
    pub collar_percent: Option<Collar>,
}

impl StatedPrice {
    pub(crate) fn parse_row(row: &Row<'_>, instrument: &Instrument) -> Result<Self, InputError> {
        let parse_price = |column| row.parse_number(column, |text| instrument.parse_price(text));
        Ok(Self {
            encoded_price: row.parse_optional(REFERENCE_PRICE, parse_price)?,
            collar_percent: row.parse_optional(COLLAR_PERCENT, |column| row.parse_percent(column))?,
        })
    }
}

/// Opens a file with the columns `instrument_id`, `reference_price` and optionally `collar_percent`.
pub fn open_price_table(path: &Path, options: &TableOptions) -> Result<Table, InputError> {
    let schema = [INSTRUMENT_ID, Column { is_required: true, ..REFERENCE_PRICE }, COLLAR_PERCENT];
    Table::open_with_options(path, &schema, options)
}

/// A row without a collar keeps that of `market`.
pub fn read_reference_prices(
    table: &Table,
    market: &Market,
) -> Result<BTreeMap<InstrumentId, ReferencePrice>, InputError> {
    let ids = IdIndex::from_ids(
        "the market file",
        market.instruments.iter().map(|instrument| instrument.id.as_str()),
    );
    table.check_titles(&[&|cell| market.resolve_instrument(cell).is_ok() || ids.find_index(cell).is_ok()])?;
    let mut prices = BTreeMap::new();
    table.visit_rows(|row| {
        let instrument = match market.resolve_instrument(row.get_cell(INSTRUMENT_ID)) {
            Ok(instrument) => instrument,
            Err(_) => &market.instruments[ids.resolve_id(row, INSTRUMENT_ID)? as usize],
        };
        let stated = StatedPrice::parse_row(row, instrument)?;
        let current_collar = market.get_reference_price(&instrument.id).map(|price| price.collar_percent);
        let price = ReferencePrice {
            encoded_price: stated
                .encoded_price
                .ok_or_else(|| row.create_error(REFERENCE_PRICE, "the value is missing"))?,
            collar_percent: stated.collar_percent.or(current_collar).unwrap_or(Collar::DEFAULT),
        };
        match prices.insert(instrument.id.clone(), price) {
            Some(_) => Err(row.create_value_error(INSTRUMENT_ID, "an earlier row has the same instrument")),
            None => Ok(()),
        }
    })?;
    Ok(prices)
}

/// Opens a file with the columns `currency` and `reference_value`.
pub fn open_currency_table(path: &Path, options: &TableOptions) -> Result<Table, InputError> {
    Table::open_with_options(path, &CURRENCY_COLUMNS, options)
}

pub fn load_currency_values(
    path: &Path,
    options: &TableOptions,
) -> Result<BTreeMap<Currency, ReferenceValue>, InputError> {
    read_currency_values(&open_currency_table(path, options)?)
}

pub fn read_currency_values(table: &Table) -> Result<BTreeMap<Currency, ReferenceValue>, InputError> {
    table.check_titles(&[&|cell| cell.parse::<Currency>().is_ok()])?;
    let mut values = BTreeMap::new();
    table.visit_rows(|row| {
        match values.insert(row.parse_value(CURRENCY)?, row.parse_number(REFERENCE_VALUE, str::parse)?) {
            Some(_) => Err(row.create_value_error(CURRENCY, "an earlier row has the same currency")),
            None => Ok(()),
        }
    })?;
    Ok(values)
}
