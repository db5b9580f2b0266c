//! Instruments, prices, accrued interest, orders, quotes and the auction rule.

mod accrued;
mod currency;
mod date;
mod decimal;
mod identifier;
mod instrument;
mod text_encoding;

pub use accrued::{BondInstrument, CouponFrequency, CouponRate, DayCount};
pub use currency::{Asset, Currency};
pub use date::Date;
pub use decimal::{
    DecimalError, MAX_AMOUNT, PRICE_SCALE, PRICE_SCALE_DIGITS, compute_principal, format_amount, parse_amount,
};
pub use identifier::{InstrumentId, MAX_IDENTIFIER_BYTES, MemberId};
pub use instrument::{Instrument, InstrumentError, InstrumentKind};
pub use text_encoding::ParseError;
