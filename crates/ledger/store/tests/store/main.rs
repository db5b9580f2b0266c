//! Tests of the store against a ledger in memory.

mod holdings;
mod model;
mod public;
mod reads;
mod recovery;
mod snapshot;
