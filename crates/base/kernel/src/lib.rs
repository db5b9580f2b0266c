//! Cryptographic primitives that compute one independent operation in each lane of a vector register.

#![forbid(unsafe_code)]

mod backend;
pub mod curve;
pub mod distance;
pub mod hash;

pub use backend::Backend;
