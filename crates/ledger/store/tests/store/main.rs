//! Tests of the store against a ledger in memory.

mod empty_blocks;
mod holdings;
mod model;
mod netting;
mod public;
mod reads;
mod recovery;
mod snapshot;
