//! Reads an instrument file.

use std::{collections::BTreeMap, path::Path};

use vireo_market::{
    BondInstrument, Collar, CouponFrequency, CouponRate, DayCount, Instrument, InstrumentError, InstrumentId,
    InstrumentKind, ReferencePrice,
};

use crate::{
    Column, ColumnKind, IdIndex, InputError, Keyword, Row, Table,
    reference_data::{COLLAR_PERCENT, CURRENCY, REFERENCE_PRICE, StatedPrice},
};

pub const MAX_INSTRUMENTS: usize = 100_000;

pub const INSTRUMENT_ID: Column = Column::required("instrument_id", ColumnKind::Text);
const KIND: Column = Column::required("kind", ColumnKind::Text);
const BASE_CURRENCY: Column = Column::optional("base_currency", ColumnKind::Text);
const COUPON_PERCENT: Column = Column::optional("coupon_percent", ColumnKind::Percent);
const COUPON_FREQUENCY: Column = Column::optional("coupon_frequency", ColumnKind::Amount);
const DAY_COUNT: Column = Column::optional("day_count", ColumnKind::Text);
const ISSUE_DATE: Column = Column::optional("issue_date", ColumnKind::Date);
const MATURITY_DATE: Column = Column::optional("maturity_date", ColumnKind::Date);
pub const INSTRUMENTS_FILE: &str = "instruments.csv";
pub const INSTRUMENT_COLUMNS: [Column; 11] = [
    INSTRUMENT_ID,
    KIND,
    CURRENCY,
    BASE_CURRENCY,
    COUPON_PERCENT,
    COUPON_FREQUENCY,
    DAY_COUNT,
    ISSUE_DATE,
    MATURITY_DATE,
    REFERENCE_PRICE,
    COLLAR_PERCENT,
];

/// The values of the `kind` column.
#[derive(Clone, Copy)]
pub enum Kind {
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

/// The content of an instrument file.
pub struct InstrumentFile {
    pub instruments: Vec<Instrument>,
    pub stated_prices: BTreeMap<InstrumentId, StatedPrice>,
    /// Resolves an id to its index in `instruments`.
    pub ids: IdIndex,
}

impl InstrumentFile {
    pub fn load(path: &Path) -> Result<Self, InputError> {
        let (mut instruments, mut stated_prices) = (Vec::new(), BTreeMap::new());
        let mut ids = IdIndex::new(INSTRUMENTS_FILE, MAX_INSTRUMENTS);
        Table::open(path, &INSTRUMENT_COLUMNS)?.visit_rows(|row| {
            ids.define_id(row, INSTRUMENT_ID)?;
            let instrument = parse_instrument(row)?;
            stated_prices.insert(instrument.id.clone(), StatedPrice::parse_row(row, &instrument)?);
            instruments.push(instrument);
            Ok(())
        })?;
        Ok(Self { instruments, stated_prices, ids })
    }

    /// Returns the stated reference prices, with the default collar where a row has none.
    pub fn list_reference_prices(&self) -> BTreeMap<InstrumentId, ReferencePrice> {
        let complete_price = |(id, stated): (&InstrumentId, &StatedPrice)| {
            let collar_percent = stated.collar_percent.unwrap_or(Collar::DEFAULT);
            Some((id.clone(), ReferencePrice { encoded_price: stated.encoded_price?, collar_percent }))
        };
        self.stated_prices.iter().filter_map(complete_price).collect()
    }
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
    let coupon_percent =
        row.parse_optional(COUPON_PERCENT, |column| row.parse_percent::<CouponRate>(column))?;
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
