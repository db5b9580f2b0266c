//! Instruments, prices, accrued interest, orders, quotes and the auction rule.

mod accrued;
mod auction;
mod calendar;
mod change;
mod currency;
mod date;
mod decimal;
mod directory;
mod identifier;
mod instrument;
pub mod messages;
mod order;
mod quote;
mod ranking;
mod reference;
mod text_encoding;
mod verifier;

pub use accrued::{BondInstrument, CouponFrequency, CouponRate, DayCount};
pub use auction::*;
pub use calendar::{Calendar, TimeZone};
pub use change::*;
pub use currency::{Asset, Currency};
pub use date::Date;
pub use decimal::{
    DecimalError, MAX_AMOUNT, PRICE_SCALE, PRICE_SCALE_DIGITS, compute_principal, format_amount, parse_amount,
};
pub use directory::*;
pub use identifier::{InstrumentId, MAX_IDENTIFIER_BYTES, MemberId};
pub use instrument::{Instrument, InstrumentError, InstrumentKind};
pub use order::*;
pub use quote::*;
pub use ranking::{CurrencyValue, RankedLine, open_scores};
pub use reference::*;
pub use text_encoding::ParseError;
pub use verifier::*;
