//! The settlement committee: production replicas and ledgers, on modelled disks and a model of Simplex.

mod byzantine;
mod consensus;
mod disk;
mod node;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use rand::CryptoRng;
use vireo_crypto::Digest;
use vireo_ledger_rules::VerifiedSubmission;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;
use vireo_protocol::rpc::InvalidReason;
use vireo_settlement::{Input, Job, NodeIndex, Round};

pub use self::{consensus::Consensus, disk::Disk, node::SettlementNode};
use crate::{Counter, Promise, directory::DIRECTORY, report::Recorder};

/// What outlives the settlement processes, and what they exchange with [`Consensus`].
#[derive(Default)]
pub struct Committee {
    pub disks: [Disk; SETTLEMENT_NODE_COUNT],
    /// The replicas' answers to consensus since its last step: the node, the view, and the block to vote for.
    conclusions: Vec<(NodeIndex, u64, Option<Digest>)>,
    /// By view and recipient, the block that a lying leader sent instead of its replica's.
    substituted_proposals: BTreeMap<(u64, NodeIndex), Digest>,
    /// Validation is stateless, so each submission is verified once for all nodes.
    verification_results: BTreeMap<Digest, Result<VerifiedSubmission, InvalidReason>>,
}

pub type SharedCommittee = Rc<RefCell<Committee>>;

impl Committee {
    fn verify_round(&mut self, round: Round, rng: &mut impl CryptoRng, recorder: &Recorder) -> Input {
        let Round { kind, is_required, mut items } = round;
        let digests: Vec<_> = items.iter().map(|item| item.digest).collect();
        for item in items.iter().filter(|item| item.is_attested) {
            if !self.verification_results.get(&item.digest).is_some_and(Result::is_ok) {
                let message =
                    format!("a node trusts submission {:.8}, which no node found valid", item.digest);
                recorder.report_violation(Promise::P9, message);
            }
        }
        items.retain(|item| !self.verification_results.contains_key(&item.digest));
        if let Input::RoundVerified { results, .. } =
            Job::VerifyRound(Round { kind, is_required, items }).run(&DIRECTORY.configuration, rng)
        {
            for (digest, result) in results {
                if let Err(reason) = &result {
                    recorder.increment_counter(Counter::InvalidSubmissions);
                    recorder.append_log(format_args!("submission {digest:.8} is invalid: {reason}"));
                }
                self.verification_results.insert(digest, result);
            }
        }
        let results =
            digests.into_iter().map(|digest| (digest, self.verification_results[&digest].clone())).collect();
        Input::RoundVerified { kind, results }
    }
}
