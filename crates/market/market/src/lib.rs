//! Instruments, prices, accrued interest, orders, quotes and the auction rule.

mod accrued;
mod asset_names;
mod auction;
mod calendar;
mod change;
mod collar;
mod copy_on_write;
mod coupon_record;
mod currency;
mod date;
mod day_count;
mod decimal;
mod denomination;
mod directory;
mod distribution;
mod indexes;
mod instrument;
pub mod messages;
mod openings;
mod order;
mod price_request;
mod proposal;
mod publication;
mod quote;
mod ranking;
mod reference;
mod roll_schedule;
mod schedule;
mod security_id;
mod terms_amount;
pub mod timing;
mod value_date;
mod verifier;
mod waiver;

pub use accrued::{BondInstrument, CouponFrequency, CouponRate, MAX_EX_DIVIDEND_DAYS};
pub use auction::*;
pub use calendar::{Calendar, TimeZone};
pub use change::*;
pub use copy_on_write::CopyOnWrite;
pub use coupon_record::{Announcements, Coupon, CouponRecord, CouponVersions, PricedCoupons};
pub use currency::{Asset, Currency};
pub use date::Date;
pub use day_count::DayCount;
pub use decimal::{
    DecimalError, MAX_AMOUNT, PRICE_SCALE, PRICE_SCALE_DIGITS, compute_price_range, compute_principal,
    format_amount, parse_amount,
};
pub use denomination::DenominationError;
pub use directory::*;
pub use distribution::Distribution;
pub use instrument::{Instrument, InstrumentError, InstrumentKind};
pub use openings::*;
pub use order::*;
pub use price_request::*;
pub use proposal::{MAX_INSTRUMENTS, MAX_MEMBERS, MAX_MEMBERS_PER_GATEWAY, MAX_ROLL_DAYS};
pub use publication::PricePublication;
pub use quote::*;
pub use ranking::{
    CurrencyValue, RankedLine, compute_padding_value, hash_tied_blindings, open_scores, pad_scores,
};
pub use reference::*;
pub use roll_schedule::*;
pub use security_id::{LookupError, is_cusip};
pub use terms_amount::*;
pub use text_encoding::ParseError;
pub use value_date::*;
pub use verifier::*;
use vireo_identity::text_encoding;
pub use vireo_identity::{InstrumentId, MAX_IDENTIFIER_BYTES, MemberId, is_scientific_notation};
pub use waiver::*;
