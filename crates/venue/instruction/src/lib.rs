//! The instruction quorum node, which proves and threshold-signs certified decisions.
//!
//! Every member receives the manifest of every certified batch. The leader of the current term also receives its
//! body, proves it, and collects a FROST signature meanwhile; the others watch the ledger, and replace a leader that
//! is slow or achieves nothing. Nothing here is needed for uniqueness, which the ledger decides, so a member keeps no
//! log and a duplicate only costs CPU.

mod backlog;
mod capacity;
mod core;
mod key_generation;
mod key_share;
mod leader_history;
mod liveness;
pub mod messages;
mod node;
mod proposals;
mod selection;
pub mod signing;
mod submitter;
mod term;
mod verification;

pub use key_generation::*;
pub use key_share::*;
pub use node::run_instruction_node;
pub use verification::*;

pub use self::core::{Completion, InstructionCore, MembershipError};
