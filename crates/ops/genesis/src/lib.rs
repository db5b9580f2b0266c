//! The plan, the nodes' keys and descriptors, and the genesis file that firms build from them.
//!
//! These are the steps of the ceremony that a settlement firm takes too, so no dependency sees plaintext.

mod descriptor;
mod error;
mod genesis;
mod layout;
mod node;
mod plan;

pub use descriptor::*;
pub use error::CeremonyError;
pub use genesis::{NodeDescriptors, assemble_venue, compute_file_digest};
pub use layout::Layout;
pub use node::*;
pub use plan::{Plan, VenuePlan, check_test_network};
