//! Hashes, signatures, Merkle trees, commitments and zero-knowledge proofs.

mod backend;
mod bisection;
#[doc(hidden)]
pub mod bytes;
mod commitment;
mod field;
mod generators;
mod group;
mod hash;
mod hint;
mod merkle;
mod opening_batch;
mod point;
mod proof;
mod secret;
mod signature;
mod small_order;

pub use backend::{BACKEND_VARIABLE, Backend, UnavailableBackend, get_backend_name};
pub use bisection::verify_each;
pub use bytes::ParseHexError;
pub use commitment::{Blinding, Commitment, InvalidCommitment, InvalidOpening, Opening, commit_all};
pub use hash::{Digest, EXPANSION_WORD_COUNT, hash, hash_all, sum_expansions};
pub use hint::{DecodingHint, EncodedPoints, HintTable, compute_commitment_hints, compute_signature_hints};
pub use merkle::{MerklePath, MerkleTree, compute_merkle_roots};
pub use opening_batch::{InvalidItem, OpeningBatch};
pub use point::{Point, compress_all, decompress_all, decompress_with_hints};
pub use proof::{
    MAX_RELATION_PRODUCTS, MAX_RELATION_VALUES, PRICE_SCALE, Product, Proof, ProofBatch, ProofError,
    ProofScheme, Relation, UnknownProofScheme, compute_proof_hints, prove,
};
pub use secret::Secret;
pub use signature::{
    InvalidSignature, PublicKey, Signature, SignatureBatch, SigningKey, confirm_committee_signatures,
    encode_signed_message, sign_all,
};
pub use small_order::is_small_order_x25519;
