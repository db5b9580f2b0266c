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
mod process_endpoint;
mod profile;
mod replicas;
mod restart;
mod sites;
mod topology;

pub use discovery::list_public_nodes;
pub use endpoints::{Endpoints, GatewayEndpoint, IssuerEndpoint, MemberEndpoint, NodeEndpoint};
pub use marker::remove_incomplete_marker;
pub use membership::Membership;
pub use network::{Network, NodeUsage};
pub use ports::{PortBlock, PortRange};
pub use probe::request_statuses;
pub use process::{
    Process, create_command, create_exit_error, exit_with_parent, read_cpu_time, read_peak_memory_bytes,
};
pub use process_endpoint::{ProcessEndpoint, ReplicaEndpoint};
pub use profile::{NodeId, Profile};
pub use replicas::{ReplicaHealth, ReplicaStatuses};
pub use sites::{SiteLoss, SiteReport};
pub use topology::{ReplicaCount, Topology};
pub use vireo_genesis::{Layout, format_replica_name, split_process_name};
