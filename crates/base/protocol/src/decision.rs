//! What a decision committee certifies about an auction. It holds no plaintext and no loser's identity.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{
    Commitment, Digest, MerklePath, Relation, Signature, SignatureBatch, compute_merkle_roots, hash, hash_all,
};

use crate::{
    Committed, Configuration, KeySet, NetworkId, QuorumError, Revision, Side, VenueCommittee, VenueId,
    compute_margin, header::add_quorum_signatures, limits::DECISION_QUORUM,
};

/// The winning quote's score: see [`crate::compute_score`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Ranking {
    pub side: Side,
    pub winner: Commitment,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub trade_digest: Digest,
    pub ranking: Ranking,
    /// The score of every other eligible quote, sorted by encoding so that the order reveals nothing.
    pub rivals: Vec<Commitment>,
}

impl Decision {
    /// Returns this decision's leaf in the tree that a [`DecisionCertificate`] signs.
    pub fn compute_digest(&self) -> Digest {
        compute_decision_digests([self])[0]
    }

    /// Returns the number of quotes rounded up to a multiple of four, which hides the exact number.
    pub fn get_evidence_weight(&self) -> u16 {
        u16::try_from((self.rivals.len() + 1).next_multiple_of(4)).unwrap_or(u16::MAX)
    }
}

/// Computes [`Decision::compute_digest`] of `decisions` together.
pub fn compute_decision_digests<'a>(decisions: impl IntoIterator<Item = &'a Decision>) -> Vec<Digest> {
    hash_all("vireo/decision", decisions)
}

/// Appends the requirement that `winner` is no worse than each of `rivals`.
pub fn append_ranking<T: Committed>(
    relation: &mut Relation<T>,
    side: Side,
    winner: T,
    rivals: impl IntoIterator<Item = T>,
) {
    relation.values.extend(rivals.into_iter().map(|rival| compute_margin(side, winner, rival)));
}

/// Five of a decision committee's seven signatures over the Merkle root of a batch of decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecisionCertificate {
    pub venue: VenueId,
    /// The revision of the decision committee that signed.
    pub revision: Revision,
    pub root: Digest,
    /// Member indexes in ascending order, with their signatures.
    pub signatures: Vec<(u8, Signature)>,
}

impl DecisionCertificate {
    pub fn compute_signing_digest(
        network_id: &NetworkId,
        venue: VenueId,
        revision: Revision,
        root: &Digest,
    ) -> Digest {
        hash("vireo/decision-batch", &(network_id, venue, revision, root))
    }

    pub fn get_key_set(&self) -> KeySet {
        KeySet { venue: self.venue, committee: VenueCommittee::Decision, revision: self.revision }
    }

    /// Checks the signer set and adds the signatures to `batch`, which the caller must verify.
    pub fn add_signatures(
        &self,
        configuration: &Configuration,
        batch: &mut SignatureBatch,
    ) -> Result<(), QuorumError> {
        let key_set = self.get_key_set();
        let venue = configuration.get_key_set(&key_set).ok_or(QuorumError::UnknownKeySet(key_set))?;
        let digest = Self::compute_signing_digest(
            configuration.get_network_id(),
            self.venue,
            self.revision,
            &self.root,
        );
        add_quorum_signatures(&venue.decision_nodes, DECISION_QUORUM, &digest, &self.signatures, batch)
    }
}

/// A decision with its path to the root of a certificate that travels beside it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedDecision {
    pub decision: Decision,
    pub path: MerklePath,
}

impl ProvedDecision {
    pub fn compute_root(&self) -> Option<Digest> {
        self.path.compute_root(&self.decision.compute_digest())
    }
}

/// Computes [`ProvedDecision::compute_root`] of `decisions` together.
pub fn compute_decision_roots<'a>(
    decisions: impl Iterator<Item = &'a ProvedDecision> + Clone,
) -> Vec<Option<Digest>> {
    let digests = compute_decision_digests(decisions.clone().map(|proved| &proved.decision));
    compute_merkle_roots(decisions.map(|proved| &proved.path), &digests)
}
