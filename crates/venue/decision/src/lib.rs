//! The decision committee node, which runs auctions and certifies their outcomes.
//!
//! Auctions share no state and the ledger decides uniqueness, so the committee produces certificates, not a log.
//! Any member coordinates the orders that a gateway sends to it, and gateways select a leader among the members.
//! Each component uses only those that are listed before it:
//!
//! - The **auctioneer** asks the dealers, awards the best quote and closes auctions.
//! - The **endorser** syncs an accepted batch, signs its Merkle root and stores its certificate.
//! - The **signer** verifies another member's proposal, and derives the trades itself.
//! - The **coordinator** proposes this member's closed auctions in batches.
//!
//! A signer accepts an auction only if it satisfies the rule of [`vireo_market::CompleteAuction`], so it has no timer
//! and asks no dealer. It signs either trades or a no-trade result for an attempt, never both.

mod auction_state;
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
mod encoded_trades;
mod endorser;
mod heartbeats;
mod intake;
mod load;
mod log_entry;
mod machine;
mod metrics;
mod missed_notices;
mod no_trades;
mod node;
mod note_checks;
mod note_reads;
mod note_source;
mod notices;
mod pacing;
pub mod peer;
mod pending_batch;
mod quotas;
mod requests;
mod signer;
mod signer_selector;
mod store;
mod wins;

pub use committee::StartError;
pub use completion::Completion;
pub use machine::DecisionCore;
pub use node::run_decision_node;
