//! A firm's directory: its endpoints, and the processes of its nodes.
//!
//! [`Layout`] describes the directory, and [`Network`] starts, inspects and stops the nodes whose files it holds.

mod discovery;
mod endpoints;
mod marker;
mod membership;
mod network;
mod ports;
mod probe;
mod process;
mod profile;

pub use endpoints::{Endpoints, GatewayEndpoint, IssuerEndpoint, MemberEndpoint, NodeEndpoint};
pub use marker::remove_incomplete_marker;
pub use membership::Membership;
pub use network::{Network, NodeUsage};
pub use ports::{PortBlock, PortRange};
pub use probe::count_ready_nodes;
pub use process::{
    Process, create_command, create_exit_error, exit_with_parent, read_cpu_time, read_peak_memory_bytes,
};
pub use profile::{NodeId, Profile};
pub use vireo_genesis::Layout;
