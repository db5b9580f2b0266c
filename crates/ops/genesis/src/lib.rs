//! The plan, the nodes' keys and descriptors, and the genesis file that firms build from them.
//!
//! These are the steps of the ceremony that a settlement firm takes too, so no dependency sees plaintext.

mod descriptor;
mod error;
mod genesis;
mod layout;
mod node;
mod plan;
mod replicas;

pub use descriptor::*;
pub use error::CeremonyError;
pub use genesis::{NodeDescriptors, assemble_venue, compute_file_digest};
pub use layout::Layout;
pub use node::*;
pub use plan::{Plan, VenuePlan, check_test_network};
pub use replicas::{
    ReplicaLinks, ReplicaPlacement, add_replicas, copy_tls_files, format_replica_name, is_first_on_host,
    split_process_name,
};
