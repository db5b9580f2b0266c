//! The quorum as a whole, against the production ledger. Every duration is simulated time.

mod changes;
mod defence;
mod fixture;
mod leases;
mod modes;
mod signers;
