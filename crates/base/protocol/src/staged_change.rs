//! Shows that decision nodes hold the plaintext of a market change, so that its submitter cannot withhold it.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, Signature, hash};

use crate::{Change, Configuration, SignedChange, limits::DECISION_QUORUM};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StagedChange {
    pub signed: SignedChange,
    /// The signatures of one venue's decision nodes over [`Change::compute_staging_digest`].
    pub signatures: [(PublicKey, Signature); DECISION_QUORUM],
}

impl Change {
    /// Returns what a decision node signs once it has synced the market update of this change.
    pub fn compute_staging_digest(&self) -> Digest {
        hash("vireo/staged-change", &self.compute_digest())
    }
}

impl StagedChange {
    /// Returns `None` until `signatures` include those of a decision quorum of one active venue. It verifies none.
    pub fn from_signatures(
        configuration: &Configuration,
        signed: &SignedChange,
        signatures: &[(PublicKey, Signature)],
    ) -> Option<Self> {
        let mut venues =
            (0..).zip(&configuration.venues).filter(|(id, _)| configuration.is_venue_active(*id));
        venues.find_map(|(_, venue)| {
            let find_signature = |node: &PublicKey| signatures.iter().find(|(key, _)| key == node).copied();
            let signatures = Vec::from_iter(venue.decision_nodes.iter().filter_map(find_signature));
            Some(Self { signed: signed.clone(), signatures: *signatures.first_chunk()? })
        })
    }

    /// `configuration` must be the one that precedes the change.
    pub fn has_valid_quorum(&self, configuration: &Configuration) -> bool {
        let digest = self.signed.change.compute_staging_digest();
        Self::from_signatures(configuration, &self.signed, &self.signatures).is_some()
            && self.signatures.iter().all(|(key, signature)| key.verify(&digest, signature).is_ok())
    }
}
