//! Runs one decision committee in the simulator, between scripted gateways and an in-memory ledger.

mod admission;
mod certification;
mod defence;
mod delivery;
mod faults;
mod fixture;
mod funding;
mod leaders;
mod losses;
mod overload;
mod quotas;
