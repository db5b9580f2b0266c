//! The issuer's core on virtual time, with a real ledger.

mod fixture;
mod recovery;
