//! Keeps gateways, venue nodes and issuers current with the changes of a running network.
//!
//! The ledger orders market updates and holds a salted digest of each. [`MarketFollower`] obtains the plaintext
//! behind each digest, and [`Publisher`] is how it first reaches the nodes. [`Joining`] delays the start of
//! a venue node until a change gives it a slot.

mod header_reader;
mod joining;
mod market;
mod messages;
mod price_check;
mod publisher;
mod store;
mod upload;

pub use joining::Joining;
pub use market::{MarketCore, MarketFollower, list_market_holders};
pub use messages::{MarketMessage, compute_reservation_digest};
pub use publisher::{Delivery, Publisher};
pub use store::{
    MarketStore, UPDATES_FILE, UpdatesFile, check_committed_updates, encode_updates, read_market,
};
pub use upload::PublicationPart;
