//! The instruction quorum node, which proves and threshold-signs certified decisions.
//!
//! Every member receives every certified batch. One member at a time has the lease to prove it, and collects a
//! FROST signature meanwhile; the others watch the ledger and take over if it shows no execution. Nothing here is
//! needed for uniqueness, which the ledger decides, so a member keeps no log and a duplicate only costs CPU.

mod backlog;
mod capacity;
mod core;
mod executed;
mod key_generation;
mod key_share;
mod liveness;
pub mod messages;
mod node;
mod proposals;
mod schedule;
pub mod signing;
mod submitter;
mod verification;

pub use key_generation::*;
pub use key_share::*;
pub use node::run_instruction_node;
pub use verification::*;

pub use self::core::{Completion, InstructionCore, MembershipError};
