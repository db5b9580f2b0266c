//! Well-formed submissions without signatures or proofs, for testing everything that follows validation.
//!
//! They pass [`crate::derive_submission_unchecked`] and cost microseconds, so a test can execute 100,000 claims.
//! `vireo_prover::testing` builds submissions that also pass [`crate::verify_submissions`].

mod builder;
mod traffic;

pub use builder::{BOND_ASSET, CASH_ASSET, SubmissionBuilder};
pub use traffic::{Traffic, TrafficBlock, TrafficOptions, create_tight_genesis};
