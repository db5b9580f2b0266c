//! Test networks: one launcher takes every firm's steps of the ceremony, and runs the nodes as processes.
//!
//! [`create_network`] writes a network's directory, which [`Layout`] describes, and [`Network::start`] runs the nodes
//! whose files it holds. [`create_distributed_network`] writes one such directory for each of several machines.

mod create;
mod hosts;
mod key_generation;
mod spec;

pub use create::{create_distributed_network, create_network};
pub use hosts::Placement;
pub use spec::NetworkSpec;
pub use vireo_deployment::{
    Endpoints, GatewayEndpoint, Layout, MemberEndpoint, Membership, Network, NodeEndpoint, NodeUsage,
    ProcessEndpoint, Profile, ReplicaCount, ReplicaEndpoint, Topology, format_replica_name, request_statuses,
    split_process_name,
};
pub(crate) use vireo_deployment::{NodeId, read_cpu_time, read_peak_memory_bytes};
