//! Builds the evidence that answers challenges.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{ProofError, Relation, prove};
use vireo_protocol::{
    Configuration, DecisionCertificate, Evidence, EvidenceBatch, Nullifier, ProvedDecision,
    compute_evidence_context,
};

use crate::RankingWitness;

/// A decision with the certificate of its batch.
#[derive(Clone, Debug)]
pub struct CertifiedDecision {
    pub proved: ProvedDecision,
    pub certificate: Arc<DecisionCertificate>,
}

/// Everything that is needed to answer a challenge to one claim.
#[derive(Clone, Debug)]
pub struct Defence {
    pub claim: Nullifier,
    pub decision: CertifiedDecision,
    pub witness: RankingWitness,
}

/// Returns one certificate for each distinct root among `decisions`, in order of first use.
pub(crate) fn list_certificates<'a>(
    decisions: impl Iterator<Item = &'a CertifiedDecision>,
) -> Vec<DecisionCertificate> {
    let mut certificates: Vec<DecisionCertificate> = Vec::new();
    for decision in decisions {
        if !certificates.iter().any(|certificate| certificate.root == decision.certificate.root) {
            certificates.push(DecisionCertificate::clone(&decision.certificate));
        }
    }
    certificates
}

pub fn create_evidence_batch(
    configuration: &Configuration,
    defences: &[Defence],
    rng: &mut impl CryptoRng,
) -> Result<EvidenceBatch, ProofError> {
    let mut relation = Relation::default();
    let mut evidence = Vec::with_capacity(defences.len());
    for defence in defences {
        defence.witness.append_to(&mut relation);
        evidence.push(Evidence { claim: defence.claim, decision: defence.decision.proved.clone() });
    }
    let context = compute_evidence_context(configuration.get_network_id(), &evidence);
    Ok(EvidenceBatch {
        rules_revision: configuration.get_rules_revision(),
        proof: prove(configuration.parameters.proof_scheme, &context, &relation, rng)?,
        certificates: list_certificates(defences.iter().map(|defence| &defence.decision)),
        evidence,
    })
}
