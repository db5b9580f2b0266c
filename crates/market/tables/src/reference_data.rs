//! Reads reference prices, collars and currency values.

use std::{collections::BTreeMap, path::Path};

use vireo_market::{Collar, Currency, Instrument, ReferenceValue};

use crate::{Column, ColumnKind, InputError, Row, Table};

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

/// Reads a file with the columns `currency` and `reference_value`.
pub fn load_currency_values(path: &Path) -> Result<BTreeMap<Currency, ReferenceValue>, InputError> {
    let mut values = BTreeMap::new();
    Table::open(path, &CURRENCY_COLUMNS)?.visit_rows(|row| {
        match values.insert(row.parse_value(CURRENCY)?, row.parse_number(REFERENCE_VALUE, str::parse)?) {
            Some(_) => Err(row.create_value_error(CURRENCY, "an earlier row has the same currency")),
            None => Ok(()),
        }
    })?;
    Ok(values)
}
