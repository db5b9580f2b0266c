//! Joins the proof and the signature of each of this member's batches, which are made concurrently.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::{Digest, Signature};
use vireo_protocol::{EncodedSubmission, InstructionBatch, Submission};

use crate::{messages::Proposal, selection::ProvingError};

/// A leader that cannot get signatures proves no further batch.
const MAX_UNSIGNED_BATCHES: usize = 8;

pub struct ProofResult {
    pub(crate) batch_digest: Digest,
    pub(crate) batch: Result<Box<InstructionBatch>, ProvingError>,
}

/// A batch that lacks its proof or its signature.
pub struct Assembly {
    pub proposal: Arc<Proposal>,
    pub started_ms: u64,
    proved: Option<Box<InstructionBatch>>,
    signature: Option<Signature>,
}

#[derive(Default)]
pub struct Submitter {
    assemblies: BTreeMap<Digest, Assembly>,
    is_proving: bool,
}

impl Submitter {
    /// One proof runs at a time. The batches that arrive meanwhile are merged, so fixed costs fall with the load.
    pub fn can_start_batch(&self) -> bool {
        !self.is_proving && self.assemblies.len() < MAX_UNSIGNED_BATCHES
    }

    /// The caller starts the job whose result goes to [`Self::add_proof`].
    pub fn start_batch(&mut self, now_ms: u64, batch_digest: Digest, proposal: Arc<Proposal>) {
        self.assemblies
            .insert(batch_digest, Assembly { proposal, started_ms: now_ms, proved: None, signature: None });
        self.is_proving = true;
    }

    /// After a failure, the trades wait for this member's term to time out.
    pub fn add_proof(
        &mut self,
        ProofResult { batch_digest, batch }: ProofResult,
    ) -> Option<EncodedSubmission> {
        self.is_proving = false;
        match batch {
            Ok(batch) => self.assemblies.get_mut(&batch_digest)?.proved = Some(batch),
            Err(error) => {
                tracing::error!(%batch_digest, %error, "cannot prove a certified batch");
                self.cancel_batch(&batch_digest);
            }
        }
        self.complete_batch(batch_digest)
    }

    pub fn add_signature(&mut self, batch_digest: Digest, signature: Signature) -> Option<EncodedSubmission> {
        self.assemblies.get_mut(&batch_digest)?.signature = Some(signature);
        self.complete_batch(batch_digest)
    }

    pub fn has_batch(&self, batch_digest: &Digest) -> bool {
        self.assemblies.contains_key(batch_digest)
    }

    pub fn list_unsigned_batches(&self) -> impl Iterator<Item = &Assembly> {
        self.assemblies.values().filter(|assembly| assembly.signature.is_none())
    }

    pub fn cancel_batch(&mut self, batch_digest: &Digest) {
        self.assemblies.remove(batch_digest);
    }

    /// Forgets and returns the unsigned proposals that `is_obsolete` accepts.
    pub fn cancel_unsigned_batches(&mut self, is_obsolete: impl Fn(&Proposal) -> bool) -> Vec<Arc<Proposal>> {
        (self.assemblies)
            .extract_if(.., |_, assembly| assembly.signature.is_none() && is_obsolete(&assembly.proposal))
            .map(|(_, assembly)| assembly.proposal)
            .collect()
    }

    fn complete_batch(&mut self, batch_digest: Digest) -> Option<EncodedSubmission> {
        let assembly = self.assemblies.get_mut(&batch_digest)?;
        let (signature, batch) = (assembly.signature?, assembly.proved.take()?);
        self.cancel_batch(&batch_digest);
        Some(EncodedSubmission::new(&Submission::Instructions(InstructionBatch { signature, ..*batch })))
    }
}
