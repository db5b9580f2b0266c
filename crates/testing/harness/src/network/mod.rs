//! Test networks: one launcher takes every firm's steps of the ceremony, and runs the nodes as processes.
//!
//! [`create_network`] writes a network's directory, which [`Layout`] describes, and [`Network::start`] runs the nodes
//! whose files it holds. [`create_distributed_network`] writes one such directory for each of several machines.

mod create;
mod endpoints;
mod handle;
mod hosts;
mod key_generation;
mod membership;
mod ports;
mod probe;
mod process;
mod spec;

pub use create::{create_distributed_network, create_network};
pub use endpoints::{Endpoints, GatewayEndpoint, MemberEndpoint, NodeEndpoint};
pub use handle::{Network, NodeUsage};
pub use hosts::Placement;
pub use membership::Membership;
pub use process::exit_with_parent;
pub(crate) use process::{read_cpu_time, read_peak_memory_bytes};
pub(crate) use spec::NodeId;
pub use spec::{NetworkSpec, Profile};
pub use vireo_ceremony::Layout;
