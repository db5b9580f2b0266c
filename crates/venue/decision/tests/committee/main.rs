//! Runs one decision committee in the simulator, between scripted gateways and an in-memory ledger.

mod admission;
mod awards;
mod certification;
mod defence;
mod delivery;
mod faults;
mod fixture;
mod leaders;
mod no_trades;
mod note_checks;
mod quotas;
mod waivers;
