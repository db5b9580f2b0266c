//! A whole network as processes on this machine, listening on loopback.
//!
//! [`create_network`] writes a network's directory, and [`Network::start`] runs it:
//!
//! ```text
//! genesis.json, market.json, addresses.json
//! endpoints.json     where each node listens, and each member's gateway and token
//! keys/              API keys, operator keys and the keys of the venues' bond accounts
//! nodes/<name>/      config.toml, node.key, data/, node.log, and members.json or key_share.json
//! ```

mod create;
mod endpoints;
mod handle;
mod key_generation;
mod layout;
mod ports;
mod probe;
mod process;
mod spec;

pub use create::create_network;
pub use endpoints::{ENDPOINTS_VERSION, Endpoints, GatewayEndpoint, MemberEndpoint, NodeEndpoint};
pub use handle::{Network, NodeUsage};
pub use layout::Layout;
pub use process::exit_with_parent;
pub(crate) use process::{read_cpu_time, read_peak_memory_bytes};
pub(crate) use spec::NodeId;
pub use spec::{NetworkSpec, Profile};
