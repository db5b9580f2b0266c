//! Builds instruction batches. Proving needs no signature, so the quorum can sign at the same time.

mod sealed;

use rand::CryptoRng;
use vireo_crypto::{
    Commitment, Digest, Opening, Proof, ProofError, ProofScheme, Relation, Signature, compute_proof_hints,
    prove,
};
use vireo_protocol::{
    Backing, BatchHints, Configuration, DecisionCertificate, Instruction, InstructionBatch, Mode, Revision,
    VenueId, VenueRevisions, compute_batch_context, compute_batch_digest, compute_summaries, list_change,
};

pub use self::sealed::*;
use crate::{CertifiedDecision, DerivedTrade, evidence::list_certificates};

/// One certified trade with the mode in which the venue submits it.
pub struct InstructionDraft {
    pub derived: DerivedTrade,
    pub decision: CertifiedDecision,
    pub mode: Mode,
}

/// An instruction batch that lacks its proof and its signature.
#[derive(Clone)]
pub struct BatchDraft {
    pub venue: VenueId,
    pub revisions: VenueRevisions,
    pub instructions: Vec<Instruction>,
    pub certificates: Vec<DecisionCertificate>,
    pub relation: Relation<Opening>,
    /// Names the rules under which `relation` was derived.
    pub rules_revision: Revision,
}

/// Returns the revisions of a batch with decisions under `certificates`: the oldest of theirs, and the latest quorum's.
pub fn select_revisions<'a>(
    configuration: &Configuration,
    venue: VenueId,
    certificates: impl Iterator<Item = &'a DecisionCertificate>,
) -> VenueRevisions {
    let latest = configuration.get_revisions(venue);
    let decision = certificates.map(|certificate| certificate.revision).min();
    VenueRevisions { decision: decision.unwrap_or(latest.decision), ..latest }
}

impl BatchDraft {
    /// Drafts a batch for the venue's latest instruction quorum in `configuration` to sign.
    pub fn new(configuration: &Configuration, venue: VenueId, drafts: Vec<InstructionDraft>) -> Self {
        let revisions =
            select_revisions(configuration, venue, drafts.iter().map(|draft| &*draft.decision.certificate));
        let proven_drafts = drafts.iter().filter(|draft| draft.mode == Mode::Proven);
        let certificates = list_certificates(proven_drafts.map(|draft| &draft.decision));
        let mut relation = Relation::default();
        let mut instructions = Vec::with_capacity(drafts.len());
        for InstructionDraft { derived, decision, mode } in drafts {
            derived.values.append_to(configuration.get_rules(), &mut relation);
            let backing = match mode {
                Mode::Optimistic => {
                    Backing::Claim { evidence_weight: derived.decision.get_evidence_weight() }
                }
                Mode::Proven => {
                    derived.witness.append_to(&mut relation);
                    Backing::Evidence(decision.proved)
                }
            };
            instructions.push(Instruction { trade: derived.trade, backing });
        }
        Self {
            venue,
            revisions,
            instructions,
            certificates,
            relation,
            rules_revision: configuration.get_rules_revision(),
        }
    }

    /// Returns the digest that the instruction quorum signs.
    pub fn compute_digest(&self, configuration: &Configuration) -> Digest {
        let summaries = compute_summaries(&self.instructions);
        compute_batch_digest(configuration.get_network_id(), self.venue, self.revisions, &summaries)
    }

    pub fn create_proof(
        &self,
        configuration: &Configuration,
        rng: &mut impl CryptoRng,
    ) -> Result<Proof, ProofError> {
        let context = compute_batch_context(&self.compute_digest(configuration), &self.instructions);
        prove(self.get_proof_scheme(configuration), &context, &self.relation, rng)
    }

    fn get_proof_scheme(&self, configuration: &Configuration) -> ProofScheme {
        configuration
            .find_rules(self.rules_revision)
            .expect("configuration is no older than the draft")
            .proof_scheme
    }

    pub fn into_batch(self, proof: Proof, signature: Signature) -> InstructionBatch {
        let change = list_change(&self.instructions);
        self.assemble_batch(proof, signature, (BatchHints::default(), change))
    }

    /// Returns [`Self::into_batch`] with the hints for its verifiers.
    pub fn into_hinted_batch(
        self,
        configuration: &Configuration,
        proof: Proof,
        signature: Signature,
    ) -> InstructionBatch {
        let (mut hints, change) = BatchHints::compute_with_change(&self.instructions);
        hints.proof = compute_proof_hints(self.get_proof_scheme(configuration), &self.relation, &proof);
        self.assemble_batch(proof, signature, (hints, change))
    }

    fn assemble_batch(
        self,
        proof: Proof,
        signature: Signature,
        (hints, change): (BatchHints, Vec<Commitment>),
    ) -> InstructionBatch {
        let Self { venue, revisions, instructions, certificates, rules_revision, .. } = self;
        InstructionBatch {
            rules_revision,
            venue,
            revisions,
            change,
            instructions,
            certificates,
            signature,
            proof,
            hints,
        }
    }
}
