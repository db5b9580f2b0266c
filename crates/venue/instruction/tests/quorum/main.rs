//! The quorum as a whole, against the production ledger. Every duration is simulated time.

mod bodies;
mod changes;
mod defence;
mod fixture;
mod leaders;
mod modes;
mod signers;
