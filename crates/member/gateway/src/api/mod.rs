//! The native member API: its messages, its client, and the file that says who may call it.
//!
//! Amounts are in minor units and prices are encoded as in [`vireo_market::Instrument::parse_price`]. Every call
//! is idempotent, so a caller repeats it until it has a reply. Every `*_ledger_ms` field is on ledger time.

mod arrival;
mod calls;
mod client;
mod connection;
mod controls;
mod credit;
mod error;
mod events;
mod members;
mod obligations;
mod prices;
mod scopes;
mod snapshots;
mod status;
mod terms_amount;
mod updates;
mod users;

pub use arrival::*;
pub use calls::*;
pub use client::*;
pub use controls::*;
pub use credit::*;
pub use error::*;
pub use events::*;
pub use members::*;
pub use obligations::*;
pub use prices::*;
pub use scopes::*;
pub use snapshots::*;
pub use status::*;
pub use updates::*;
pub use users::*;
