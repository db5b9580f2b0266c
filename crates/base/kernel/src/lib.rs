//! Cryptographic primitives that compute one independent operation in each lane of a vector register.

#![forbid(unsafe_code)]

pub mod distance;
pub mod hash;
