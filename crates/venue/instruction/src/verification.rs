//! Checks a certified batch, whose sender may lie. The certificate covers all of it through the seal.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{Digest, MerkleTree, SignatureBatch};
use vireo_protocol::{Configuration, DecisionCertificate, Mode, ProvedDecision, QuorumError, VenueId};
use vireo_prover::{
    CertifiedBatch, CertifiedDecision, DefenceBatch, DerivedTrade, InstructionDraft, Manifest,
    build_batch_tree,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the certificate is of venue {actual}, expected {expected}")]
    WrongVenue { expected: VenueId, actual: VenueId },
    #[error("the manifest does not match the certificate's root")]
    WrongRoot,
    #[error(transparent)]
    Uncertified(#[from] QuorumError),
}

/// A manifest that the venue's decision committee has certified.
pub struct VerifiedBatch {
    certificate: Arc<DecisionCertificate>,
    manifest: Arc<Manifest>,
    seal: Digest,
    tree: MerkleTree,
}

impl VerifiedBatch {
    /// Verifies everything but the body.
    pub fn new(
        configuration: &Configuration,
        venue: VenueId,
        CertifiedBatch { certificate, manifest, .. }: &CertifiedBatch,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BatchError> {
        if certificate.venue != venue {
            return Err(BatchError::WrongVenue { expected: venue, actual: certificate.venue });
        }
        let seal = manifest.compute_seal();
        let tree = build_batch_tree(manifest.list_decision_digests(), Some(seal));
        if tree.get_root() != certificate.root {
            return Err(BatchError::WrongRoot);
        }
        let mut signatures = SignatureBatch::new();
        certificate.add_signatures(configuration, &mut signatures)?;
        signatures.verify(rng).map_err(|_| QuorumError::InvalidSignature)?;
        Ok(Self { certificate: Arc::new(certificate.clone()), manifest: manifest.clone(), seal, tree })
    }

    pub fn get_certificate(&self) -> &DecisionCertificate {
        &self.certificate
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// `derived` must be the trade at `index`.
    pub fn create_draft(&self, index: usize, derived: DerivedTrade, mode: Mode) -> InstructionDraft {
        let proved =
            ProvedDecision { decision: derived.decision.clone(), path: self.tree.create_path(index) };
        InstructionDraft {
            derived,
            decision: CertifiedDecision { proved, certificate: self.certificate.clone() },
            mode,
        }
    }

    pub fn create_defences(&self) -> DefenceBatch {
        DefenceBatch::from_manifest(self.certificate.clone(), &self.manifest, self.seal)
    }
}
