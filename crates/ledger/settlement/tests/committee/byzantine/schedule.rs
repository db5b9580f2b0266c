//! What a seed determines: who lies, how in each view, and to whom.

use rand::{
    SeedableRng,
    rngs::ChaCha12Rng,
    seq::{IndexedRandom, SliceRandom},
};
use vireo_crypto::hash;
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};

use crate::{fixtures::create_node_key, network::ALL_NODES, peer_link::convert_key};

/// A lying leader always sends one block to [`ViewPlan::first_group`] and another to the other nodes, and omits all
/// challenges and evidence from both.
///
/// Under a correct leader, every tactic but `Withhold` sends votes for the block to the first group and nullify votes to
/// the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tactic {
    /// Once all correct nodes have voted, each gets the liars' notarize and finalize votes for its own block.
    Equivocate,
    /// Only after its timeout, the first group gets those votes, and the others get nullify votes.
    VoteLate,
    /// The liars send no vote but a leader's proposal, and no header signature.
    Withhold,
    /// As `Equivocate`, with blocks that compete with the latest notarized block instead of extending it.
    ForkParent,
    /// As `Equivocate`, with blocks that repeat an ancestor's submission.
    RepeatSubmission,
    /// As `Equivocate`, with timestamps one hour ahead.
    Postdate,
}

impl Tactic {
    /// `Equivocate` is the most frequent, since only a block that is finalized advances ledger time towards a deadline.
    pub const MIX: &[Self] = &[
        Self::Equivocate,
        Self::Equivocate,
        Self::Equivocate,
        Self::Equivocate,
        Self::VoteLate,
        Self::Withhold,
        Self::Withhold,
        Self::ForkParent,
        Self::RepeatSubmission,
        Self::Postdate,
    ];
}

pub struct ViewPlan {
    pub tactic: Tactic,
    /// The leader's index in [`Schedule::liars`], unless it is correct.
    pub lying_leader: Option<usize>,
    /// As many correct nodes as form a quorum with the liars.
    pub first_group: Vec<usize>,
}

#[derive(Clone)]
pub struct Schedule {
    seed: u64,
    tactics: Vec<Tactic>,
    first_lying_view: usize,
    /// They lead consecutive views, which censors for longest.
    pub liars: Vec<usize>,
    /// In a seeded order.
    pub correct_nodes: Vec<usize>,
}

impl Schedule {
    pub fn new(seed: u64, liar_count: usize, tactics: &[Tactic]) -> Self {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let first_lying_view = (seed % SETTLEMENT_NODE_COUNT as u64) as usize;
        let mut liars = Vec::from_iter(ALL_NODES);
        // Simplex rotates the leader in key order.
        liars.sort_by_cached_key(|&index| convert_key(&create_node_key(index).get_public_key()));
        liars.rotate_left(first_lying_view);
        let (mut correct_nodes, mut tactics) = (liars.split_off(liar_count), tactics.to_vec());
        correct_nodes.shuffle(&mut rng);
        tactics.shuffle(&mut rng);
        Self { seed, tactics, first_lying_view, liars, correct_nodes }
    }

    pub fn plan_view(&self, view: u64) -> ViewPlan {
        let mut rng = ChaCha12Rng::from_seed(hash("test/view", &(self.seed, view)).0);
        let offset = view as usize + SETTLEMENT_NODE_COUNT - self.first_lying_view;
        let lying_leader = Some(offset % SETTLEMENT_NODE_COUNT).filter(|&index| index < self.liars.len());
        // Lying leaders cycle through the tactics, so that a short run has them all.
        let tactic = match lying_leader {
            Some(index) => {
                self.tactics[(offset / SETTLEMENT_NODE_COUNT * self.liars.len() + index) % self.tactics.len()]
            }
            None => *self.tactics.choose(&mut rng).unwrap(),
        };
        let mut first_group = self.correct_nodes.clone();
        first_group.shuffle(&mut rng);
        first_group.truncate(SETTLEMENT_QUORUM - self.liars.len());
        ViewPlan { tactic, lying_leader, first_group }
    }
}
