//! The two moves of the challenge game.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Proof, PublicKey, hash};

use crate::{DecisionCertificate, NetworkId, Nullifier, ProvedDecision};

/// Challenges, each of which locks one challenge bond of `challenger` if it is the first for its claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengeBatch {
    pub challenger: PublicKey,
    /// The order nullifiers of the challenged claims.
    pub claims: Vec<Nullifier>,
    pub expiry_ms: u64,
}

impl ChallengeBatch {
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/challenge-batch", &(network_id, self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub claim: Nullifier,
    pub decision: ProvedDecision,
}

/// Evidence verifies by itself, so it is unsigned and anyone may relay it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceBatch {
    pub evidence: Vec<Evidence>,
    /// Exactly the certificates that `evidence` needs.
    pub certificates: Vec<DecisionCertificate>,
    /// The ranking of each decision, in order.
    pub proof: Proof,
    /// Names the [`crate::Rules`] of `proof`. Only the encoding of a [`crate::Submission`] holds it.
    #[borsh(skip)]
    pub rules_revision: crate::Revision,
}

/// Returns the proof context, which binds every commitment that the batch's relation is derived from.
pub fn compute_evidence_context(network_id: &NetworkId, evidence: &[Evidence]) -> Digest {
    hash("vireo/evidence-proof", &(network_id, evidence))
}
