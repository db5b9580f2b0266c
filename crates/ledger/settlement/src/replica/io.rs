//! What a [`super::Replica`] takes from its driver, and asks of it.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::Digest;
use vireo_ledger_rules::{BlockInput, VerifiedSubmission, derive_submission_unchecked, verify_submissions};
use vireo_protocol::{
    CertifiedBlock, CertifiedHeader, Configuration, Header, Submission, rpc::InvalidReason, wire::Outbox,
};
use vireo_runtime::Priority;

use crate::{
    Block, Candidate, NodeIndex, ReplicaMessage, Round, RoundKind, Slowdown, Source, SubmissionRecord,
    admission::report_validation_error,
};

/// The two clocks of a node.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub monotonic_ms: u64,
    /// Unix time. It only stamps and checks blocks, so a skewed clock changes no timeout.
    pub wall_time_ms: u64,
}

pub enum Input {
    Submission {
        source: Source,
        candidate: Candidate,
    },
    Message {
        peer: NodeIndex,
        message: ReplicaMessage,
    },
    /// A peer's answer to a catch-up request. `blocks` is empty if it had none.
    CatchUpResponse {
        peer: NodeIndex,
        request_id: u64,
        blocks: Vec<CertifiedBlock>,
    },
    /// Consensus has entered `view`. [`Command::SkipView`] may answer it.
    ViewStarted {
        view: u64,
        leader: NodeIndex,
        slowdown: Slowdown,
    },
    /// `voter` has voted to nullify `view`. [`Command::SkipView`] may answer it.
    NullifyVote {
        view: u64,
        voter: NodeIndex,
    },
    /// This node leads `view`. It replaces any earlier request of consensus, and [`Command::Conclude`] answers it.
    Propose {
        view: u64,
        parent: Digest,
    },
    /// `leader` proposes `digest`. It replaces any earlier request, and [`Command::Conclude`] answers it.
    Validate {
        view: u64,
        leader: NodeIndex,
        parent: Digest,
        digest: Digest,
        slowdown: Slowdown,
    },
    Finalized {
        view: u64,
        digest: Digest,
    },
    RoundVerified {
        kind: RoundKind,
        results: Vec<(Digest, Result<VerifiedSubmission, InvalidReason>)>,
    },
    /// The valid prefix of a catch-up response.
    BlocksVerified {
        peer: NodeIndex,
        blocks: Vec<CertifiedBlock>,
    },
    SubmissionsSynced(Vec<Digest>),
    BlocksSynced(Vec<Digest>),
    /// The store has synced the execution of `executed` and the certificates of `certified`, each in height order.
    StoreSynced {
        executed: Vec<Header>,
        certified: Vec<Header>,
    },
}

/// A computation for a worker thread.
pub enum Job {
    VerifyRound(Round),
    VerifyBlocks { peer: NodeIndex, first_height: u64, blocks: Vec<CertifiedBlock> },
}

impl Job {
    /// Disputes have deadlines, and a block's submissions hold up its receipts.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::VerifyRound(round) if round.kind != RoundKind::Dispute && !round.is_required => {
                Priority::Normal
            }
            Self::VerifyRound(_) | Self::VerifyBlocks { .. } => Priority::Urgent,
        }
    }

    pub fn run(self, configuration: &Configuration, rng: &mut impl CryptoRng) -> Input {
        match self {
            Self::VerifyRound(round) => verify_round(configuration, round, rng),
            Self::VerifyBlocks { peer, first_height, blocks } => {
                let valid_prefix = blocks.into_iter().zip(first_height..).take_while(|(block, height)| {
                    block.certificate.header.height == *height && block.verify(configuration, rng).is_ok()
                });
                Input::BlocksVerified { peer, blocks: valid_prefix.map(|(block, _)| block).collect() }
            }
        }
    }
}

fn verify_round(configuration: &Configuration, round: Round, rng: &mut impl CryptoRng) -> Input {
    let (attested, unattested): (Vec<_>, Vec<_>) = round.items.into_iter().partition(|item| item.is_attested);
    #[expect(clippy::disallowed_methods, reason = "11 nodes have verified an attested submission")]
    let derived = attested
        .iter()
        .map(|item| (item.digest, derive_submission_unchecked(configuration, &item.submission)));
    let (digests, submissions): (Vec<Digest>, Vec<Submission>) =
        unattested.into_iter().map(|item| (item.digest, item.submission)).unzip();
    let verified = digests.into_iter().zip(verify_submissions(configuration, &submissions, rng));
    let results =
        derived.chain(verified).map(|(digest, result)| (digest, result.map_err(report_validation_error)));
    Input::RoundVerified { kind: round.kind, results: results.collect() }
}

/// A block with the submissions that it names.
pub struct ExecutableBlock {
    pub digest: Digest,
    pub block: Arc<Block>,
    pub submissions: Vec<Arc<VerifiedSubmission>>,
}

impl ExecutableBlock {
    pub fn as_input(&self) -> BlockInput<'_> {
        let Block { wall_time_ms, certified_height, .. } = *self.block;
        BlockInput {
            block_digest: self.digest,
            wall_time_ms,
            certified_height,
            submissions: &self.submissions,
        }
    }
}

/// The store runs these in order, and answers with [`Input::StoreSynced`].
pub enum StoreCommand {
    /// Computes the result of a block that is not final yet, for a later [`Self::Execute`]. It has no answer.
    Prepare(ExecutableBlock),
    Execute(ExecutableBlock),
    AddCertificate(CertifiedHeader),
    /// Certifies the next height with a verified block, which this node may or may not have executed.
    Apply(CertifiedBlock),
}

pub enum SubmissionLogCommand {
    /// Answered by [`Input::SubmissionsSynced`].
    Append(Vec<SubmissionRecord>),
    /// Keeps a finalized block with its submissions, which it puts in order.
    ArchiveBlock(Arc<Block>),
    Prune {
        below_sequence: u64,
    },
}

pub enum BlockLogCommand {
    /// Answered by [`Input::BlocksSynced`].
    Append {
        digest: Digest,
        block: Arc<Block>,
    },
    Prune {
        below_height: u64,
    },
}

pub enum Command {
    /// Answers the request of consensus for `view` with the block to vote for, or with a refusal.
    Conclude {
        view: u64,
        digest: Option<Digest>,
    },
    /// Votes to nullify `view` before its timeout.
    SkipView {
        view: u64,
    },
    Run(Job),
    Store(StoreCommand),
    SubmissionLog(SubmissionLogCommand),
    BlockLog(BlockLogCommand),
}

#[derive(Default)]
pub struct Effects {
    pub outbox: Outbox,
    pub commands: Vec<Command>,
}
