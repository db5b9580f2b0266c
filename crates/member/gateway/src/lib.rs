//! A member's own process: keys, wallets, orders, quotes, the claim watcher and the member API.
//!
//! [`GatewayCore`] routes each input to one component, and the components share a `Context`. The ledger is the
//! only authority on outcomes: what a venue reports steers retries and provisional statuses, and nothing else.

mod accounts;
pub mod api;
mod auctions;
mod audit_log;
mod batch_pacer;
mod clock;
mod closed_orders;
mod context;
mod copies;
mod credit;
mod dealers;
mod distributions;
mod event_backlog;
mod event_buffer;
mod event_cache;
mod failures;
mod finished;
pub mod front_end;
mod gateway;
mod held_orders;
mod history;
mod identity;
mod ids;
mod ledger_clients;
mod log;
mod metrics;
mod netting;
mod node;
mod orders;
mod payments;
mod quote_records;
mod reads;
mod refusals;
mod replies;
mod rotation;
mod run;
mod shares;
mod storage;
mod trades;
mod users;
mod venue_lists;
mod venue_spread;
mod venues;
mod wallet_snapshots;
mod watcher;

pub use auctions::{AUCTION_DIRECTORY, visit_match_notices};
pub use context::Completion;
pub use event_cache::EventCache;
pub use gateway::GatewayCore;
pub use node::{create_group_config, create_storage_config, run_gateway_node};
pub use orders::{is_bond_corrected, resolve_date, validate_order};
pub use storage::{abandon_open_orders, check_log_segments, read_stored_controls};
