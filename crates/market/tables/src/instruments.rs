//! Reads an instrument file.

use std::{collections::BTreeMap, num::NonZeroU64, path::Path};

use vireo_market::{
    BondInstrument, Collar, CouponFrequency, CouponRate, Currency, DayCount, DecimalError, Instrument,
    InstrumentError, InstrumentId, InstrumentKind, MAX_EX_DIVIDEND_DAYS, MAX_INSTRUMENTS,
    MAX_SETTLEMENT_DAYS, ReferencePrice, parse_amount,
};

use crate::{
    Column, ColumnKind, IdIndex, InputError, Keyword, Row, Table, TableOptions,
    reference_data::{COLLAR_PERCENT, CURRENCY, REFERENCE_PRICE, StatedPrice},
};

pub const INSTRUMENT_ID: Column = Column::required("instrument_id", ColumnKind::Text);
const KIND: Column = Column::required("kind", ColumnKind::Text);
const BASE_CURRENCY: Column = Column::optional("base_currency", ColumnKind::Text);
const COUPON_PERCENT: Column = Column::optional("coupon_percent", ColumnKind::Percent);
const COUPON_FREQUENCY: Column = Column::optional("coupon_frequency", ColumnKind::Amount);
const DAY_COUNT: Column = Column::optional("day_count", ColumnKind::Text);
const ISSUE_DATE: Column = Column::optional("issue_date", ColumnKind::Date);
const MATURITY_DATE: Column = Column::optional("maturity_date", ColumnKind::Date);
const FIRST_COUPON_DATE: Column = Column::optional("first_coupon_date", ColumnKind::Date);
const PENULTIMATE_COUPON_DATE: Column = Column::optional("penultimate_coupon_date", ColumnKind::Date);
const EX_DIVIDEND_DAYS: Column = Column::optional("ex_dividend_days", ColumnKind::Amount);
const MIN_DENOMINATION: Column = Column::optional("min_denomination", ColumnKind::Amount);
const DENOMINATION_INCREMENT: Column = Column::optional("denomination_increment", ColumnKind::Amount);
const SETTLEMENT_DAYS: Column = Column::optional("settlement_days", ColumnKind::Amount);
const BOND_COLUMNS: [Column; 10] = [
    COUPON_PERCENT,
    COUPON_FREQUENCY,
    DAY_COUNT,
    ISSUE_DATE,
    MATURITY_DATE,
    FIRST_COUPON_DATE,
    PENULTIMATE_COUPON_DATE,
    EX_DIVIDEND_DAYS,
    MIN_DENOMINATION,
    DENOMINATION_INCREMENT,
];
pub const INSTRUMENTS_FILE: &str = "instruments.csv";
pub const INSTRUMENT_COLUMNS: [Column; 17] = [
    INSTRUMENT_ID,
    KIND,
    CURRENCY,
    BASE_CURRENCY,
    COUPON_PERCENT,
    COUPON_FREQUENCY,
    DAY_COUNT,
    ISSUE_DATE,
    MATURITY_DATE,
    FIRST_COUPON_DATE,
    PENULTIMATE_COUPON_DATE,
    EX_DIVIDEND_DAYS,
    REFERENCE_PRICE,
    COLLAR_PERCENT,
    MIN_DENOMINATION,
    DENOMINATION_INCREMENT,
    SETTLEMENT_DAYS,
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
    /// Of the rows that state them.
    pub settlement_days: BTreeMap<InstrumentId, u8>,
    /// Resolves an id to its index in `instruments`.
    pub ids: IdIndex,
}

impl InstrumentFile {
    /// Accepts any consistent terms, as a workload may have them.
    pub fn load(path: &Path, options: &TableOptions) -> Result<Self, InputError> {
        Self::load_with_check(path, options, |_, _, _| Ok(()))
    }

    /// Also refuses what a market must not list: see [`Instrument::check_listing`].
    pub fn load_listings(path: &Path, options: &TableOptions) -> Result<Self, InputError> {
        Self::load_with_check(path, options, |row, instrument, price| {
            if price.collar_percent.is_some() && price.encoded_price.is_none() {
                return Err(row.create_value_error(COLLAR_PERCENT, "the row has no reference_price"));
            }
            instrument.check_listing().map_err(|error| locate_error(row, error))
        })
    }

    fn load_with_check(
        path: &Path,
        options: &TableOptions,
        check_row: impl Fn(&Row<'_>, &Instrument, StatedPrice) -> Result<(), InputError>,
    ) -> Result<Self, InputError> {
        let (mut instruments, mut stated_prices, mut settlement_days) =
            (Vec::new(), BTreeMap::new(), BTreeMap::new());
        let mut ids = IdIndex::new(INSTRUMENTS_FILE, MAX_INSTRUMENTS);
        Table::open_with_options(path, &INSTRUMENT_COLUMNS, options)?.visit_rows(|row| {
            ids.define_id(row, INSTRUMENT_ID)?;
            let instrument = parse_instrument(row)?;
            let price = StatedPrice::parse_row(row, &instrument)?;
            check_row(row, &instrument, price)?;
            stated_prices.insert(instrument.id.clone(), price);
            let day_count = row.parse_optional(SETTLEMENT_DAYS, |column| {
                row.parse_integer(column, 0..=MAX_SETTLEMENT_DAYS.into())
            })?;
            settlement_days.extend(day_count.map(|count| (instrument.id.clone(), count as u8)));
            instruments.push(instrument);
            Ok(())
        })?;
        Ok(Self { instruments, stated_prices, settlement_days, ids })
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
    let (kind, unused_columns) = match row.parse_keyword(KIND)? {
        Kind::Bond => (InstrumentKind::Bond(parse_bond(row)?), [BASE_CURRENCY].as_slice()),
        Kind::Fx => {
            (InstrumentKind::Fx { base_currency: row.parse_value(BASE_CURRENCY)? }, BOND_COLUMNS.as_slice())
        }
    };
    if let Some(&column) = unused_columns.iter().find(|&&column| !matches!(row.get_cell(column), "" | "0")) {
        return Err(row.create_value_error(
            column,
            "an instrument of this kind has no such term; leave the cell empty",
        ));
    }
    let instrument =
        Instrument { id: row.parse_value(INSTRUMENT_ID)?, currency: row.parse_value(CURRENCY)?, kind };
    instrument.validate().map_err(|error| locate_error(row, error))?;
    Ok(instrument)
}

fn locate_error(row: &Row<'_>, error: InstrumentError) -> InputError {
    use InstrumentError::*;
    let column = match error {
        IdIsCurrencyCode { .. }
        | IdIsRoundedNumber { .. }
        | WrongCheckDigit { .. }
        | ReservedId { .. }
        | Suspended { .. } => INSTRUMENT_ID,
        IdenticalCurrencies { .. } | InversePair { .. } | IdSpellsOtherTerms { .. } | InvertedPair { .. } => {
            BASE_CURRENCY
        }
        MaturityNotAfterIssue { .. } | Matured { .. } => MATURITY_DATE,
        InvalidFirstCouponDate(_) | InvalidCouponDay(_) => FIRST_COUPON_DATE,
        InvalidPenultimateCouponDate(_) => PENULTIMATE_COUPON_DATE,
        ExDividendTooLong(_) => EX_DIVIDEND_DAYS,
        NeedsCoupons { .. } => COUPON_FREQUENCY,
    };
    row.create_error(column, error)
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
    let ex_dividend_days = row.parse_optional(EX_DIVIDEND_DAYS, |column| {
        row.parse_integer(column, 0..=MAX_EX_DIVIDEND_DAYS.into())
    })?;
    let minor_digits = row.parse_value::<Currency>(CURRENCY)?.get_minor_digits();
    let parse_face = |column| {
        row.parse_number(column, |text| {
            NonZeroU64::new(parse_amount(text, minor_digits)?).ok_or(DecimalError::Zero)
        })
    };
    let bond = BondInstrument {
        coupon_percent: coupon_percent.unwrap_or_default(),
        coupon_frequency,
        day_count,
        issue_date: row.parse_date(ISSUE_DATE)?,
        maturity_date: row.parse_date(MATURITY_DATE)?,
        first_coupon_date: row.parse_optional(FIRST_COUPON_DATE, |column| row.parse_date(column))?,
        penultimate_coupon_date: row
            .parse_optional(PENULTIMATE_COUPON_DATE, |column| row.parse_date(column))?,
        coupon_day: None,
        ex_dividend_days: ex_dividend_days.unwrap_or(0) as u8,
        min_denomination: row.parse_optional(MIN_DENOMINATION, parse_face)?,
        denomination_increment: row.parse_optional(DENOMINATION_INCREMENT, parse_face)?,
        calendar: None,
    };
    Ok(BondInstrument { coupon_day: bond.infer_coupon_day(), ..bond })
}
