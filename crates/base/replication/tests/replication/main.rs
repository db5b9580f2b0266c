//! One replica in this process, and groups of three as processes with real sockets and files.
//!
//! No test asserts a duration. `RUST_LOG=info` shows the replicas' logs, and `VIREO_TEST_SEED` varies the random faults.

#![allow(clippy::print_stdout, reason = "a replica reports on its standard output")]

mod cluster;
mod conversion;
mod faults;
mod fencing;
mod membership;
mod proxy;
mod replica;
mod single;
mod snapshots;
