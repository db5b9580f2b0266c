//! Takes this member's own batches from their draft to the ledger. The proof and the signature are made concurrently.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, Proof, ProofError, Secret, Signature};
use vireo_protocol::{
    Configuration, EncodedSubmission, Mode, Submission,
    limits::{MAX_INSTRUCTIONS_PER_BATCH, MAX_PROVED_VALUES, MAX_SUBMISSION_BYTES},
};
use vireo_prover::{BatchDraft, InstructionDraft};

use crate::{
    VerifiedBatch,
    backlog::{BatchId, Leaf},
    capacity::ClaimLoad,
};

/// Leaves the rest of a submission to its proof and evidence.
const MAX_TRADE_BYTES: usize = MAX_SUBMISSION_BYTES / 4;
/// Merging stops at this many instructions, where the fixed costs are negligible and more would only add latency.
const MERGE_TARGET: usize = 128;
/// After this long without a signature, the signers are sent the certified batches, in case they lack them.
const FORWARD_DELAY_MS: u64 = 250;
const SIGNING_TIMEOUT_MS: u64 = 3_000;

/// Collects open trades into one instruction batch, within the ledger's limits.
pub struct Selection {
    pub drafts: Vec<InstructionDraft>,
    pub sources: Vec<BatchId>,
    trade_digests: BTreeSet<Digest>,
    headroom: ClaimLoad,
    value_count: usize,
    byte_count: usize,
}

impl Selection {
    pub fn new(headroom: ClaimLoad) -> Self {
        Self {
            drafts: Vec::new(),
            sources: Vec::new(),
            trade_digests: BTreeSet::new(),
            headroom,
            value_count: 0,
            byte_count: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        self.drafts.len() < MERGE_TARGET
    }

    /// Adds the trades of `batch` that are neither finished nor drafted. Returns `false` if some did not fit.
    pub fn add_batch(&mut self, id: BatchId, batch: &VerifiedBatch, leaves: &mut [Leaf]) -> bool {
        self.sources.push(id);
        for (index, (derived, leaf)) in batch.get_trades().iter().zip(leaves).enumerate() {
            if leaf.is_finished || leaf.is_drafted {
                continue;
            }
            let (trade, decision) = (&derived.trade, &derived.decision);
            if self.trade_digests.insert(decision.trade_digest) {
                let is_claim = trade.order.body.is_claim_allowed
                    && !leaf.is_throttled
                    && self.headroom.remove_claim(decision.get_evidence_weight());
                self.value_count +=
                    trade.count_proved_values() + if is_claim { 0 } else { decision.rivals.len() };
                self.byte_count += borsh::object_length(trade).expect("a trade's length fits in usize");
                let is_over_limit = self.drafts.len() == MAX_INSTRUCTIONS_PER_BATCH
                    || self.value_count > MAX_PROVED_VALUES
                    || self.byte_count > MAX_TRADE_BYTES;
                if is_over_limit && !self.drafts.is_empty() {
                    return false;
                }
                self.drafts
                    .push(batch.create_draft(index, if is_claim { Mode::Optimistic } else { Mode::Proven }));
            }
            leaf.is_drafted = true;
        }
        true
    }
}

pub struct ProofResult {
    batch_digest: Digest,
    draft: BatchDraft,
    proof: Result<Proof, ProofError>,
}

/// A batch that lacks its proof or its signature.
struct Assembly {
    sources: Vec<BatchId>,
    proved: Option<(BatchDraft, Proof)>,
    signature: Option<Signature>,
    started_ms: u64,
    is_forwarded: bool,
}

impl Assembly {
    fn get_deadline_ms(&self) -> Option<u64> {
        let delay_ms = if self.is_forwarded { SIGNING_TIMEOUT_MS } else { FORWARD_DELAY_MS };
        self.signature.is_none().then_some(self.started_ms + delay_ms)
    }
}

/// What the core must do next for one of this member's batches, which was drafted from `sources`.
pub enum Step {
    Submit { submission: EncodedSubmission, sources: Vec<BatchId> },
    Forward { sources: Vec<BatchId> },
    Abandon { batch_digest: Digest, sources: Vec<BatchId> },
}

pub struct Submitter {
    configuration: Arc<Configuration>,
    rng: ChaCha12Rng,
    assemblies: BTreeMap<Digest, Assembly>,
    is_proving: bool,
}

impl Submitter {
    pub fn new(configuration: Arc<Configuration>, seed: &Secret) -> Self {
        let rng = ChaCha12Rng::from_seed(*seed.derive_secret("vireo/submitter", &()).expose_bytes());
        Self { configuration, rng, assemblies: BTreeMap::new(), is_proving: false }
    }

    pub fn set_configuration(&mut self, configuration: Arc<Configuration>) {
        self.configuration = configuration;
    }

    /// One proof runs at a time, on all worker threads. The batches that arrive meanwhile are merged.
    pub fn is_proving(&self) -> bool {
        self.is_proving
    }

    /// Returns the job whose result goes to [`Self::add_proof`].
    pub fn start_batch(
        &mut self,
        now_ms: u64,
        batch_digest: Digest,
        draft: BatchDraft,
        sources: Vec<BatchId>,
    ) -> impl FnOnce() -> ProofResult + Send + use<> {
        let assembly =
            Assembly { sources, proved: None, signature: None, started_ms: now_ms, is_forwarded: false };
        self.assemblies.insert(batch_digest, assembly);
        self.is_proving = true;
        let (configuration, mut rng) = (self.configuration.clone(), ChaCha12Rng::from_rng(&mut self.rng));
        move || ProofResult { batch_digest, proof: draft.create_proof(&configuration, &mut rng), draft }
    }

    pub fn add_proof(&mut self, ProofResult { batch_digest, draft, proof }: ProofResult) -> Option<Step> {
        self.is_proving = false;
        match proof {
            Ok(proof) => {
                self.assemblies.get_mut(&batch_digest)?.proved = Some((draft, proof));
                self.complete_batch(batch_digest)
            }
            Err(error) => {
                tracing::error!(%batch_digest, %error, "cannot prove a certified batch");
                Some(Step::Abandon { batch_digest, sources: self.assemblies.remove(&batch_digest)?.sources })
            }
        }
    }

    pub fn add_signature(&mut self, batch_digest: Digest, signature: Signature) -> Option<Step> {
        self.assemblies.get_mut(&batch_digest)?.signature = Some(signature);
        self.complete_batch(batch_digest)
    }

    /// Forgets a batch that the ledger has executed, because another member submitted the same one.
    pub fn cancel_batch(&mut self, batch_digest: &Digest) {
        self.assemblies.remove(batch_digest);
    }

    /// Forgets every batch that lacks its signature, and returns their sources.
    pub fn cancel_unsigned_batches(&mut self) -> Vec<BatchId> {
        (self.assemblies.extract_if(.., |_, assembly| assembly.signature.is_none()))
            .flat_map(|(_, assembly)| assembly.sources)
            .collect()
    }

    pub fn advance(&mut self, now_ms: u64) -> Vec<Step> {
        let mut steps = Vec::new();
        self.assemblies.retain(|&batch_digest, assembly| {
            if assembly.get_deadline_ms().is_none_or(|deadline_ms| now_ms < deadline_ms) {
                return true;
            }
            let sources = assembly.sources.clone();
            if std::mem::replace(&mut assembly.is_forwarded, true) {
                tracing::warn!(%batch_digest, timeout_ms = SIGNING_TIMEOUT_MS, "the quorum did not sign a batch");
                steps.push(Step::Abandon { batch_digest, sources });
                return false;
            }
            steps.push(Step::Forward { sources });
            true
        });
        steps
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.assemblies.values().filter_map(Assembly::get_deadline_ms).min()
    }

    fn complete_batch(&mut self, batch_digest: Digest) -> Option<Step> {
        let assembly = self.assemblies.get_mut(&batch_digest)?;
        let (signature, (draft, proof)) = (assembly.signature?, assembly.proved.take()?);
        let submission =
            EncodedSubmission::new(&Submission::Instructions(draft.into_batch(proof, signature)));
        Some(Step::Submit { submission, sources: self.assemblies.remove(&batch_digest)?.sources })
    }
}
