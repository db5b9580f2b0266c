//! The decision committee node, which runs auctions and certifies their outcomes.
//!
//! Auctions share no state and the ledger decides uniqueness, so the committee produces certificates, not a log.
//! Every member has three roles:
//!
//! - As a **coordinator** it runs the auctions that gateways send to it, and proposes them in batches.
//! - As a **signer** it verifies a proposal, derives the trades itself, syncs them and signs their Merkle root.
//! - As a **watcher** it collects the responses of an escalated order, and takes over if nobody certifies it.
//!
//! A signer accepts an auction only if every named dealer has responded, or if its own timer has run out and the
//! auction omits no response that it received in time. It asks the dealers itself when that timer starts. Between
//! proposals it remembers only which quotes it has reported as lost, so no trade depends on what its disk holds.

mod batch;
mod book;
mod changes;
mod clock;
mod committee;
mod coordinator;
mod disputes;
pub mod drop_copy;
mod funding;
mod intake;
mod late_gateways;
mod log_entry;
mod losses;
mod machine;
mod metrics;
mod node;
mod note_reads;
mod notices;
pub mod peer;
mod quotas;
mod signer;
mod store;
mod takeover;

pub use committee::StartError;
pub use machine::{Completion, DecisionCore};
pub use node::run_decision_node;
