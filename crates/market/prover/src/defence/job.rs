//! Proves one batch of evidence, on a worker thread.

use std::{collections::BTreeMap, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, MerkleTree, Secret, SignatureBatch};
use vireo_protocol::{Configuration, EncodedSubmission, Nullifier, Submission, VenueId};

use super::witnesses::{DefenceBatch, StoredWitness};
use crate::create_evidence_batch;

pub(super) struct DefenceTask {
    pub claim: Nullifier,
    pub trade_digest: Digest,
    pub witnesses: Vec<StoredWitness>,
}

/// Run it as an urgent job, and pass its result to [`super::Defender::complete_job`].
pub struct DefenceJob {
    pub(super) configuration: Arc<Configuration>,
    pub(super) venue: VenueId,
    pub(super) seed: Secret,
    pub(super) tasks: Vec<DefenceTask>,
}

pub struct DefenceResult {
    pub(super) submission: Option<EncodedSubmission>,
    /// The trade of each task, and whether the submission defends it.
    pub(super) trades: Vec<(Digest, bool)>,
}

impl DefenceJob {
    /// Omits a claim that has no valid witness, since one invalid item would invalidate the whole submission.
    pub fn run(mut self) -> DefenceResult {
        let mut rng = ChaCha12Rng::from_seed(*self.seed.expose_bytes());
        let mut trees = BTreeMap::new();
        let (mut defences, mut trades) = (Vec::new(), Vec::new());
        for mut task in std::mem::take(&mut self.tasks) {
            // The lightest decision fits the claim's evidence weight, whichever one the claim was made from.
            task.witnesses.sort_by_key(StoredWitness::get_quote_count);
            let defence = task.witnesses.iter().find_map(|witness| {
                let tree = trees
                    .entry(witness.batch_id)
                    .or_insert_with(|| self.verify_batch(&witness.batch, &mut rng));
                witness.restore_defence(task.claim, task.trade_digest, tree.as_ref()?)
            });
            trades.push((task.trade_digest, defence.is_some()));
            defences.extend(defence);
        }
        let batch =
            (!defences.is_empty()).then(|| create_evidence_batch(&self.configuration, &defences, &mut rng));
        let submission =
            batch.and_then(Result::ok).map(|batch| EncodedSubmission::new(&Submission::Evidence(batch)));
        DefenceResult { submission, trades }
    }

    /// Returns the tree of `batch` if the venue's decision committee has certified its root.
    fn verify_batch(&self, batch: &DefenceBatch, rng: &mut ChaCha12Rng) -> Option<MerkleTree> {
        let (tree, certificate, mut signatures) =
            (batch.build_tree(), &batch.certificate, SignatureBatch::new());
        certificate.add_signatures(&self.configuration, &mut signatures).ok()?;
        signatures.verify(rng).ok()?;
        (certificate.venue == self.venue && certificate.root == tree.get_root()).then_some(tree)
    }
}
