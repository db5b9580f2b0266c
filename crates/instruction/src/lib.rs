//! The instruction quorum node, which proves and threshold-signs certified decisions.
//!
//! Every member receives every certified batch. One member at a time has the turn to prove it, and collects a
//! FROST signature meanwhile; the others watch the ledger and take over if it shows no execution. Nothing here is
//! needed for uniqueness, which the ledger decides, so a member keeps no log and a duplicate only costs CPU.

mod backlog;
mod capacity;
mod core;
mod key_generation;
mod key_share;
mod liveness;
pub mod messages;
mod proposals;
mod schedule;
pub mod signing;
mod submitter;
mod verification;

use anyhow::Context;
pub use key_generation::*;
pub use key_share::*;
pub use verification::*;
use vireo_runtime::{NodeConfig, run_node};

pub use self::core::{Completion, InstructionCore, MembershipError};

/// Runs an instruction node until SIGTERM.
pub fn run_instruction_node(config: &NodeConfig) -> anyhow::Result<()> {
    let path = config.key_share_file.as_deref().context("role instruction requires key_share_file")?;
    let key_share = KeyShare::load(path)?;
    run_node(config, [], |context| {
        Ok(InstructionCore::new(
            context.genesis,
            context.signing_key.get_public_key(),
            key_share,
            &context.seed,
        )?)
    })
}
