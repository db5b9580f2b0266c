//! Tests of the ledger through its public interface.

mod accounts;
mod accrued;
mod bonds;
mod chain;
mod changes;
mod claims;
mod date_bounds;
mod encodings;
mod forgery;
mod freezes;
mod invariants;
mod issuer_keys;
mod nullifiers;
mod preparation;
mod redemptions;
mod shape;
mod signed_chain;
mod windows;
