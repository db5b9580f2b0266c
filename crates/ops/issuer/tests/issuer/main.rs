//! The issuer's core on virtual time, with a real ledger.

mod batches;
mod coupons;
mod fixture;
mod recovery;
