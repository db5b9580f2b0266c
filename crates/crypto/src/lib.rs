//! Hashes, signatures, Merkle trees, commitments and zero-knowledge proofs.

#[doc(hidden)]
pub mod bytes;
mod commitment;
mod curve;
mod generators;
mod hash;
mod merkle;
mod proof;
mod scalar_field;
mod secret;
mod signature;

pub use bytes::ParseHexError;
pub use commitment::{Blinding, Commitment, InvalidCommitment, InvalidOpening, Opening, OpeningBatch, Point};
pub use curve::get_backend_name;
pub use hash::{Digest, hash};
pub use merkle::{MerklePath, MerkleTree};
pub use proof::{
    MAX_RELATION_PRODUCTS, MAX_RELATION_VALUES, PRICE_SCALE, Product, Proof, ProofBatch, ProofError,
    ProofScheme, Relation, UnknownProofScheme, prove,
};
pub use secret::Secret;
pub use signature::{InvalidSignature, PublicKey, Signature, SignatureBatch, SigningKey};
