//! Proves one batch of evidence, on a worker thread.

use std::{collections::BTreeMap, sync::Arc};

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, Secret, commit_all};
use vireo_protocol::{Configuration, EncodedSubmission, Nullifier, ProvedDecision, Submission};

use super::witnesses::StoredWitness;
use crate::{CertifiedDecision, Defence, create_evidence_batch, trade::rank_scores};

pub(super) struct DefenceTask {
    pub claim: Nullifier,
    pub trade_digest: Digest,
    pub witnesses: Vec<StoredWitness>,
}

/// Run it as an urgent job, and pass its result to [`super::Defender::complete_job`].
pub struct DefenceJob {
    pub(super) configuration: Arc<Configuration>,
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
    pub fn run(self) -> DefenceResult {
        let mut rng = ChaCha12Rng::from_seed(*self.seed.expose_bytes());
        let defences = self.restore_defences();
        let trades = (self.tasks.iter().zip(&defences))
            .map(|(task, defence)| (task.trade_digest, defence.is_some()))
            .collect();
        let defences: Vec<_> = defences.into_iter().flatten().collect();
        let batch =
            (!defences.is_empty()).then(|| create_evidence_batch(&self.configuration, &defences, &mut rng));
        let submission =
            batch.and_then(Result::ok).map(|batch| EncodedSubmission::new(&Submission::Evidence(batch)));
        DefenceResult { submission, trades }
    }

    /// Returns the defence of each task, from the lightest of its witnesses whose openings give the certified leaf.
    /// The lightest decision fits the claim's evidence weight, whichever one the claim was made from.
    fn restore_defences(&self) -> Vec<Option<Defence>> {
        let mut candidates = Vec::with_capacity(self.tasks.len());
        for (task_index, task) in self.tasks.iter().enumerate() {
            let decode_witness = |stored| Some((task_index, stored, StoredWitness::decode_scores(stored)?));
            candidates.extend(task.witnesses.iter().filter_map(decode_witness));
        }
        candidates.sort_by_key(|(task_index, _, scores)| (*task_index, scores.len()));
        let commitments =
            commit_all(&Vec::from_iter(candidates.iter().flat_map(|(.., scores)| scores).copied()));
        let (mut commitments, mut trees) = (&commitments[..], BTreeMap::new());
        let mut defences = vec![None; self.tasks.len()];
        for (task_index, stored, scores) in candidates {
            let DefenceTask { claim, trade_digest, .. } = self.tasks[task_index];
            let commitments = commitments.split_off(..scores.len()).expect("each score has a commitment");
            let (decision, witness) = rank_scores(trade_digest, stored.get_side(), &scores, commitments);
            let (leaf_index, decision_digest) = stored.get_leaf();
            if defences[task_index].is_none() && decision.compute_digest() == decision_digest {
                let tree = trees.entry(stored.batch_id).or_insert_with(|| stored.batch.build_tree());
                let proved = ProvedDecision { decision, path: tree.create_path(leaf_index) };
                let decision = CertifiedDecision { proved, certificate: stored.batch.certificate.clone() };
                defences[task_index] = Some(Defence { claim, decision, witness });
            }
        }
        defences
    }
}
