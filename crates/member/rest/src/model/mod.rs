//! The JSON types, and their conversions to and from those of the native API.
//!
//! No type that holds an amount or a price implements `Debug`.

mod account;
mod controls;
mod credit;
mod events;
mod market;
mod obligations;
mod orders;
mod quotes;
mod reports;
mod users;

pub(crate) use account::*;
pub(crate) use controls::*;
pub(crate) use credit::*;
pub(crate) use events::*;
pub(crate) use market::*;
pub(crate) use obligations::*;
pub(crate) use orders::*;
pub(crate) use quotes::*;
pub(crate) use reports::*;
use serde::Serialize;
pub(crate) use users::*;
use utoipa::ToSchema;
use vireo_gateway::api;
use vireo_market::{Instrument as ListedInstrument, InstrumentId, Market};

use crate::error::{Error, Result};

/// Defines the JSON form of a native enum without fields, with conversions in both directions.
macro_rules! mirror_enum {
    ($(#[$documentation:meta])* $name:ident = $native:ty { $($variant:ident),+ }) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub(crate) enum $name { $($variant),+ }

        impl From<$native> for $name {
            fn from(value: $native) -> Self {
                type Native = $native;
                match value { $(Native::$variant => Self::$variant),+ }
            }
        }

        impl From<$name> for $native {
            fn from(value: $name) -> Self {
                match value { $($name::$variant => Self::$variant),+ }
            }
        }
    };
}

pub(crate) use mirror_enum;

#[derive(Serialize, ToSchema)]
pub(crate) struct Page<T: ToSchema> {
    pub items: Vec<T>,
    /// The `cursor` of the next page, or null after the last.
    #[schema(required)]
    pub next_cursor: Option<String>,
}

/// A block of the ledger.
#[derive(Serialize, ToSchema)]
pub(crate) struct Block {
    pub height: u64,
    /// Ledger time runs at the speed of a clock, but starts near zero and stops while the ledger is halted.
    pub ledger_time_ms: u64,
}

impl From<api::LedgerPosition> for Block {
    fn from(api::LedgerPosition { height, ledger_time_ms }: api::LedgerPosition) -> Self {
        Self { height, ledger_time_ms }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Price {
    /// Exact. A bond's price is per 100 of face, and an FX rate is per unit of the base currency.
    #[schema(example = "99.515625")]
    pub price: String,
    /// The same price in 32nds, if it is a bond's and a multiple of 1/256.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(example = "99-16+")]
    pub price_32nds: Option<String>,
}

impl Price {
    pub fn new(instrument: &ListedInstrument, price: u64) -> Self {
        Self {
            price: instrument.format_price(price),
            price_32nds: vireo_reports::format_thirty_seconds(instrument, price),
        }
    }
}

fn find_instrument<'a>(market: &'a Market, field: &str, id: &InstrumentId) -> Result<&'a ListedInstrument> {
    (market.resolve_instrument(id.as_str()))
        .map_err(|error| Error::for_field(field, format!("instrument {id} {error}")))
}

fn parse_price(instrument: &ListedInstrument, field: &str, text: Option<&str>) -> Result<Option<u64>> {
    text.map(|text| instrument.parse_price(text)).transpose().map_err(|error| Error::for_field(field, error))
}
