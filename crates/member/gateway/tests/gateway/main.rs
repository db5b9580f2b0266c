//! Gateways in the simulator, with production decision nodes, the production issuer and a real ledger.

mod changes;
mod client;
mod controls;
mod dishonest_members;
mod faults;
mod fixture;
mod orders;
mod payments;
mod watcher;
