//! The five classes of submission, each with its own share of the queue, the memory and every block.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Nullifier, Submission,
    limits::{MAX_NETTING_BYTES, MAX_SUBMISSION_BYTES},
};

const MIB: usize = 1 << 20;

/// The order of the variants is the order of verification, and of execution within a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Lane {
    Evidence,
    Challenges,
    /// Payments, bond operations and changes. They precede instructions, which may spend a split of the same block.
    Operations,
    Instructions,
    /// It comes last and is small, so that net settlement delays no immediate trade.
    Netting,
}

impl Lane {
    pub const ALL: [Self; 5] =
        [Self::Evidence, Self::Challenges, Self::Operations, Self::Instructions, Self::Netting];

    /// The most submissions of one lane in a block.
    pub const MAX_BLOCK_COUNT: usize = 512;

    pub fn from_submission(submission: &Submission) -> Self {
        match submission {
            Submission::Evidence(_) => Self::Evidence,
            Submission::Challenges(_) => Self::Challenges,
            Submission::Instructions(_) => Self::Instructions,
            Submission::Netting(_) => Self::Netting,
            Submission::Payment(_)
            | Submission::Bond(_)
            | Submission::Change(_)
            | Submission::StagedChange(_) => Self::Operations,
        }
    }

    pub fn is_dispute(self) -> bool {
        self <= Self::Challenges
    }

    /// Returns the most bytes of the lane in a block. Every valid submission fits, and the block's records fit in
    /// one message: only a challenge has a record that is much larger than itself.
    fn get_block_limit(self) -> usize {
        match self {
            Self::Challenges => MIB / 2,
            Self::Netting => MAX_NETTING_BYTES,
            Self::Evidence | Self::Instructions | Self::Operations => MAX_SUBMISSION_BYTES,
        }
    }

    /// Returns the unverified bytes at which the lane refuses an unknown client. See [`super::Admission`].
    pub(super) fn get_queue_limit(self) -> usize {
        match self {
            Self::Evidence | Self::Netting => 16 * MIB,
            Self::Challenges | Self::Operations => 4 * MIB,
            Self::Instructions => 32 * MIB,
        }
    }

    /// Returns the bytes, from admission to certification, at which the lane refuses an unknown client.
    pub(super) fn get_memory_limit(self) -> usize {
        4 * self.get_queue_limit()
    }
}

/// What earns a dispute its deadline's rank in a block, or a netting submission its turn, once for each block.
///
/// One move has any number of valid variants, which would otherwise displace every dispute with a later deadline.
/// A subject costs its holder a trade or a bond account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DisputeSubject {
    /// A challenged claim that the evidence defends.
    Claim(Nullifier),
    /// The signer of challenges. Their claims are no subjects, since its bond need not cover them all.
    Challenger(PublicKey),
    /// The signer of a netting submission, so that one member's backlog does not fill each block's small share.
    NettingSigner(PublicKey),
}

/// What a block has used of each lane's share.
#[derive(Default)]
pub(super) struct BlockUsage {
    counts: [usize; Lane::ALL.len()],
    byte_counts: [usize; Lane::ALL.len()],
}

impl BlockUsage {
    /// Counts a submission of `byte_count` bytes, or returns false if it exceeds the share of `lane`.
    pub fn try_add(&mut self, lane: Lane, byte_count: usize) -> bool {
        let index = lane as usize;
        if self.counts[index] == Lane::MAX_BLOCK_COUNT
            || self.byte_counts[index] + byte_count > lane.get_block_limit()
        {
            return false;
        }
        self.counts[index] += 1;
        self.byte_counts[index] += byte_count;
        true
    }
}
