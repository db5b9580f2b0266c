//! Hashes, signatures, Merkle trees, commitments and zero-knowledge proofs.
