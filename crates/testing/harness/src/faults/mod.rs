//! Applies the faults, challenge floods and false claims of a scenario to real processes, without root.
//!
//! | fault | mechanism |
//! | --- | --- |
//! | pause, kill, wipe, rollback | signals, and changes to the data directory of a stopped node |
//! | slow CPU | alternating SIGSTOP and SIGCONT |
//! | partition, slow link, sites | a relay on each connection, which follows a [`link_table`] that this process writes |
//! | slow disk | a [`vireo_runtime::SyncThrottle`] that reads its rate from a file |
//! | clock skew | a [`vireo_runtime::WallClock`] that adds an offset from a file |
//! | false claims | [`crate::corrupt`] |
//!
//! The last four need a node to start differently. It then runs under a hidden subcommand that applies its
//! [`NodeFaults`], so no production node has a switch for any of them.

mod counter_file;
mod cpu_throttle;
mod disk_throttle;
mod injector;
mod link_control;
mod link_table;
mod links;
mod node;
mod relay;
mod snapshot;
mod state;
mod targets;

pub(crate) use counter_file::CounterFile;
pub use injector::{AppliedFault, FaultReport};
pub(crate) use injector::{FaultInjector, list_new_network_features};
pub use node::NodeFaults;
pub(crate) use targets::fit_topology;
