//! The decision committee node, which runs auctions and certifies their outcomes.
//!
//! Auctions share no state and the ledger decides uniqueness, so the committee produces certificates, not a log.
//! Any member coordinates the orders that a gateway sends to it, and gateways select a leader among the members.
//! Each component uses only those that are listed before it:
//!
//! - The **auctioneer** asks the dealers, collects their responses and closes auctions.
//! - The **endorser** syncs an accepted batch, signs its Merkle root and stores its certificate.
//! - The **signer** verifies another member's proposal, and derives the trades itself.
//! - The **coordinator** proposes this member's closed auctions in batches.
//!
//! A signer accepts an auction only if every named dealer has responded, or if it has asked the missing dealers itself
//! and its own wait has ended without a response. Between proposals it remembers only which quotes it has reported as
//! lost, so no trade depends on what its disk holds.

mod auctioneer;
mod batch;
mod book;
mod clock;
mod committee;
mod completion;
mod context;
mod coordinator;
mod delivery;
mod disputes;
pub mod drop_copy;
mod endorser;
mod funding;
mod intake;
mod late_gateways;
mod log_entry;
mod losses;
mod machine;
mod metrics;
mod missed_notices;
mod node;
mod note_reads;
mod notices;
pub mod peer;
mod pending_batch;
mod quotas;
mod repeats;
mod requests;
mod signer;
mod signer_selector;
mod store;

pub use committee::StartError;
pub use completion::Completion;
pub use machine::DecisionCore;
pub use node::run_decision_node;
