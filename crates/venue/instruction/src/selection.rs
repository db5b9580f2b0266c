//! Collects waiting trades into one instruction batch, from their manifests alone. A worker then decodes and proves them.

use std::{collections::HashSet, sync::Arc};

use rand::CryptoRng;
use vireo_crypto::{Digest, ProofError, Signature};
use vireo_protocol::{
    Configuration, InstructionBatch, InstructionSummary, Mode, VenueId,
    limits::{MAX_INSTRUCTIONS_PER_BATCH, MAX_PROVED_VALUES, MAX_SUBMISSION_BYTES},
};
use vireo_prover::{BatchBody, BatchDraft, select_revisions};

use crate::{
    VerifiedBatch,
    backlog::{Entry, TradeStage},
    capacity::ClaimLoad,
    messages::{Proposal, ProposalPart},
};

/// Leaves the rest of a submission to its proof and evidence.
const MAX_TRADE_BYTES: usize = MAX_SUBMISSION_BYTES / 4;
/// Merging stops at this many instructions, where the fixed costs are negligible and more would only add latency.
const MERGE_TARGET: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum ProvingError {
    #[error("a certified body does not decode")]
    MalformedBody,
    #[error(transparent)]
    Proof(#[from] ProofError),
}

#[derive(Default)]
pub struct Selection {
    parts: Vec<(ProposalPart, Arc<VerifiedBatch>, Arc<BatchBody>)>,
    trade_digests: HashSet<Digest>,
    headroom: ClaimLoad,
    value_count: usize,
    byte_count: usize,
}

impl Selection {
    pub fn new(headroom: ClaimLoad) -> Self {
        Self { headroom, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Adds the waiting trades of `entry` if it has its body. Returns whether another batch may follow.
    pub fn add_batch(&mut self, entry: &Entry) -> bool {
        let Some(body) = &entry.body else { return true };
        let (mut instructions, mut is_full) = (Vec::new(), false);
        let trades = (0..=u16::MAX).zip(entry.get_trades().iter().zip(&entry.states));
        for (index, (trade, state)) in trades.filter(|(_, (_, state))| state.stage == TradeStage::Waiting) {
            if self.trade_digests.contains(&trade.trade_digest) {
                continue;
            }
            let is_claim = trade.is_claim_allowed
                && !state.is_throttled
                && self.headroom.remove_claim(trade.evidence_weight);
            self.value_count +=
                trade.value_count as usize + if is_claim { 0 } else { trade.rival_count.into() };
            self.byte_count += trade.byte_count as usize;
            let is_over_limit = self.trade_digests.len() == MAX_INSTRUCTIONS_PER_BATCH
                || self.value_count > MAX_PROVED_VALUES
                || self.byte_count > MAX_TRADE_BYTES;
            is_full = is_over_limit && !self.trade_digests.is_empty();
            if is_full {
                break;
            }
            self.trade_digests.insert(trade.trade_digest);
            let claim_weight = is_claim.then_some(trade.evidence_weight);
            instructions.push((index, InstructionSummary { trade_digest: trade.trade_digest, claim_weight }));
        }
        if !instructions.is_empty() {
            self.parts.push((
                ProposalPart { batch: entry.get_key(), instructions },
                entry.batch.clone(),
                body.clone(),
            ));
        }
        !is_full && self.trade_digests.len() < MERGE_TARGET
    }

    pub fn create_proposal(&self, configuration: &Configuration, venue: VenueId, term: u64) -> Proposal {
        let certificates = self.parts.iter().map(|(_, batch, _)| batch.get_certificate());
        Proposal {
            term,
            revisions: select_revisions(configuration, venue, certificates),
            parts: self.parts.iter().map(|(part, ..)| part.clone()).collect(),
            signers: Vec::new(),
        }
    }

    /// Returns the batch of [`Self::create_proposal`], with zeros in place of its signature.
    pub fn prove_batch(
        self,
        configuration: &Configuration,
        venue: VenueId,
        rng: &mut impl CryptoRng,
    ) -> Result<InstructionBatch, ProvingError> {
        let mut drafts = Vec::with_capacity(self.trade_digests.len());
        for (ProposalPart { instructions, .. }, batch, body) in self.parts {
            let indexes = instructions.iter().map(|(index, _)| usize::from(*index));
            let trades =
                body.decode_trades(batch.get_manifest(), indexes).ok_or(ProvingError::MalformedBody)?;
            drafts.extend(trades.into_iter().zip(instructions).map(|(derived, (index, summary))| {
                let mode = summary.claim_weight.map_or(Mode::Proven, |_| Mode::Optimistic);
                batch.create_draft(index.into(), derived, mode)
            }));
        }
        let draft = BatchDraft::new(configuration, venue, drafts);
        let proof = draft.create_proof(configuration, rng)?;
        Ok(draft.into_hinted_batch(configuration, proof, Signature([0; 64])))
    }
}
