//! The value date of a netted trade, under the calendars of the market and of its currencies.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_protocol::LineAssets;

use crate::{
    Currency, Date, Instrument, InstrumentId, InstrumentKind, Market, RollSchedule,
    text_encoding::{ParseError, impl_text_serde},
};

/// The most business days of a [`Tenor`], and of an instrument's `settlement_days`.
pub const MAX_SETTLEMENT_DAYS: u8 = 5;
/// The most calendar days from the business date to a value date.
pub const MAX_VALUE_DAYS: i32 = 370;
/// Reference prices are for spot, so a line whose value date is more calendar days away needs a limit price.
pub const MAX_COLLAR_DAYS: i32 = 7;
/// The business days to an FX spot date, unless a pair settles earlier.
const SPOT_DAYS: u8 = 2;
/// A holiday of the US dollar on the first day postpones the spot date of only these currencies.
const CURRENCIES_ON_DOLLAR_CALENDAR: [&str; 3] = ["ARS", "CLP", "MXN"];

/// A value date, relative to the business date. Its text form is `regular`, or `T+0` to `T+5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Tenor {
    /// The instrument's `settlement_days`.
    Regular,
    BusinessDays(u8),
}

impl FromStr for Tenor {
    type Err = ParseError;

    /// Accepts any letter case.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        ((0..=MAX_SETTLEMENT_DAYS).map(Self::BusinessDays).chain([Self::Regular]))
            .find(|tenor| tenor.to_string().eq_ignore_ascii_case(text))
            .ok_or_else(|| ParseError::new("tenor", text, "regular, or T+0 to T+5"))
    }
}

impl fmt::Display for Tenor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Regular => formatter.pad("regular"),
            Self::BusinessDays(day_count) => formatter.pad(&format!("T+{day_count}")),
        }
    }
}

impl_text_serde!(Tenor);

/// What determines value dates, besides the market's own calendar.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SettlementTerms {
    pub currency_holidays: BTreeMap<Currency, BTreeSet<Date>>,
    /// The business days to each instrument's regular date. It is 0 for an instrument without an entry.
    pub settlement_days: BTreeMap<InstrumentId, u8>,
}

impl SettlementTerms {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn is_holiday(&self, currency: Currency, date: Date) -> bool {
        self.currency_holidays.get(&currency).is_some_and(|holidays| holidays.contains(&date))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueDateError {
    #[error(
        "the roll schedule keeps the business date {0} days ahead, so the market takes no netted order until its \
         operators replace that schedule"
    )]
    BusinessDateAhead(u8),
    #[error("settlement_date {date} is before the business date {business_date}")]
    Past { date: Date, business_date: Date },
    #[error(
        "settlement_date {date} is more than {MAX_VALUE_DAYS} days after the business date {business_date}"
    )]
    TooDistant { date: Date, business_date: Date },
    #[error("settlement_date {0} is on a weekend")]
    Weekend(Date),
    #[error("settlement_date {0} is a holiday of the market")]
    MarketHoliday(Date),
    #[error("settlement_date {date} is a holiday of {currency}")]
    CurrencyHoliday { date: Date, currency: Currency },
    #[error("tenor {0} is not supported, expected regular, or T+0 to T+{MAX_SETTLEMENT_DAYS}")]
    InvalidTenor(Tenor),
    #[error("tenor {tenor} of instrument {id} is {tenor_date}, but settlement_date is {date}")]
    ContradictedTenor { tenor: Tenor, id: InstrumentId, tenor_date: Date, date: Date },
    #[error(
        "tenor {tenor} is {first_date} for the first line and {date} for instrument {id}; a package has one date, so \
         state settlement_date instead"
    )]
    DifferentDates { tenor: Tenor, id: InstrumentId, first_date: Date, date: Date },
}

impl Instrument {
    /// Returns the currencies whose calendars apply to a trade.
    fn list_currencies(&self) -> impl Iterator<Item = Currency> + Clone + use<> {
        let base_currency = match self.kind {
            InstrumentKind::Fx { base_currency } => Some(base_currency),
            InstrumentKind::Bond(_) => None,
        };
        base_currency.into_iter().chain([self.currency])
    }
}

/// Returns the date that is `day_count` business days after `date`, or the last one that a [`Date`] can hold.
fn add_business_days(date: Date, day_count: u8, is_business_day: impl Fn(Date) -> bool) -> Date {
    (0..day_count).fold(date, |date, _| find_business_day(date.get_next_day(), &is_business_day))
}

/// Returns the first business day from `date` on, or the last date that a [`Date`] can hold.
fn find_business_day(mut date: Date, is_business_day: impl Fn(Date) -> bool) -> Date {
    while !is_business_day(date) && date != date.get_next_day() {
        date = date.get_next_day();
    }
    date
}

impl Market {
    /// Returns the business days to the regular date of instrument `id`. A terms amount has those of its pair.
    pub fn get_settlement_days(&self, id: &InstrumentId) -> u8 {
        let id = self.find_listed_pair(id).map_or(id, |pair| &pair.id);
        self.settlement_terms.settlement_days.get(id).copied().unwrap_or(0)
    }

    /// Returns the value date of a netted order in `instruments`, which must not be empty.
    ///
    /// An order with neither a `tenor` nor a `date` has the regular date.
    pub fn resolve_value_date(
        &self,
        instruments: &[&Instrument],
        tenor: Option<Tenor>,
        date: Option<Date>,
    ) -> Result<Date, ValueDateError> {
        let tenor = tenor.or(date.is_none().then_some(Tenor::Regular));
        let mut value_date = date;
        for (tenor, instrument) in tenor.into_iter().flat_map(std::iter::repeat).zip(instruments) {
            let tenor_date = self.compute_tenor_date(instrument, tenor)?;
            let first_date = *value_date.get_or_insert(tenor_date);
            if tenor_date != first_date {
                let id = self.find_listed_pair(&instrument.id).unwrap_or(instrument).id.clone();
                return Err(match date {
                    Some(date) => ValueDateError::ContradictedTenor { tenor, id, tenor_date, date },
                    None => ValueDateError::DifferentDates { tenor, id, first_date, date: tenor_date },
                });
            }
        }
        let (date, business_date) = (value_date.unwrap_or(self.settlement_date), self.settlement_date);
        if date < business_date {
            return Err(ValueDateError::Past { date, business_date });
        }
        instruments.iter().try_for_each(|instrument| self.check_value_date(instrument, date)).map(|()| date)
    }

    /// Fails unless `instrument` can settle net on `date`. It checks neither its maturity nor that `date` has not passed.
    pub fn check_value_date(&self, instrument: &Instrument, date: Date) -> Result<(), ValueDateError> {
        if let RollSchedule::Daily { settlement_days: day_count @ 1.., .. } = self.history.roll_schedule {
            return Err(ValueDateError::BusinessDateAhead(day_count));
        }
        if self.settlement_date.count_days_until(date) > MAX_VALUE_DAYS {
            return Err(ValueDateError::TooDistant { date, business_date: self.settlement_date });
        }
        self.check_business_day(instrument.list_currencies(), date)
    }

    /// Returns the date on which a booked trade is due: its `value_date`, unless that has since become a holiday.
    pub fn compute_due_date(&self, value_date: Date, lines: impl IntoIterator<Item = LineAssets>) -> Date {
        let instruments = lines.into_iter().filter_map(|assets| self.get_instrument_by_assets(&assets));
        let currencies = Vec::from_iter(instruments.flat_map(Instrument::list_currencies));
        find_business_day(value_date, |date| {
            self.check_business_day(currencies.iter().copied(), date).is_ok()
        })
    }

    fn check_business_day(
        &self,
        mut currencies: impl Iterator<Item = Currency>,
        date: Date,
    ) -> Result<(), ValueDateError> {
        if date.is_weekend() {
            return Err(ValueDateError::Weekend(date));
        }
        if !self.calendar.is_business_day(date) {
            return Err(ValueDateError::MarketHoliday(date));
        }
        (currencies.find(|currency| self.settlement_terms.is_holiday(*currency, date)))
            .map_or(Ok(()), |currency| Err(ValueDateError::CurrencyHoliday { date, currency }))
    }

    fn compute_tenor_date(&self, instrument: &Instrument, tenor: Tenor) -> Result<Date, ValueDateError> {
        let day_count = match tenor {
            Tenor::Regular => self.get_settlement_days(&instrument.id),
            Tenor::BusinessDays(day_count @ ..=MAX_SETTLEMENT_DAYS) => day_count,
            Tenor::BusinessDays(_) => return Err(ValueDateError::InvalidTenor(tenor)),
        };
        let is_business_day = |date| self.check_business_day(instrument.list_currencies(), date).is_ok();
        Ok(match (&instrument.kind, day_count.checked_sub(SPOT_DAYS)) {
            (InstrumentKind::Fx { .. }, Some(later_day_count)) => {
                add_business_days(self.compute_spot_date(instrument), later_day_count, is_business_day)
            }
            _ => add_business_days(self.settlement_date, day_count, is_business_day),
        })
    }

    /// Follows the interbank convention: each currency but the US dollar needs two of its own business days, and the
    /// date must be a business day of the dollar, also for a cross.
    fn compute_spot_date(&self, pair: &Instrument) -> Date {
        let dollar: Currency = "USD".parse().expect("USD is a currency");
        let terms = &self.settlement_terms;
        let compute_earliest_date = |currency: Currency| {
            let follows_dollar = CURRENCIES_ON_DOLLAR_CALENDAR.contains(&currency.as_str());
            add_business_days(self.settlement_date, SPOT_DAYS, |date| {
                let is_dollar_closed = follows_dollar && terms.is_holiday(dollar, date);
                !date.is_weekend() && !terms.is_holiday(currency, date) && !is_dollar_closed
            })
        };
        let dates = pair.list_currencies().filter(|currency| *currency != dollar).map(compute_earliest_date);
        find_business_day(dates.max().unwrap_or(self.settlement_date), |date| {
            self.check_business_day(pair.list_currencies().chain([dollar]), date).is_ok()
        })
    }
}
