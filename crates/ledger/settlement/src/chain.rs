//! The recent consensus blocks: which are known, synced and finalized, and which must be fetched.
//!
//! A block enters the chain only when consensus, a certified header or a child names its digest, or as the first one
//! that the current leader sends for its view. Any other proposal waits in a small buffer of its sender, so a faulty peer
//! can fill neither memory nor the log.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    sync::Arc,
};

use vireo_crypto::Digest;
use vireo_protocol::{Configuration, limits::SETTLEMENT_NODE_COUNT};

use crate::{Block, compute_genesis_digest, node_set::NodeIndex};

/// The number of blocks kept below the certified height, to serve peers and to recognize repeated submissions.
pub(crate) const RETAINED_BLOCK_COUNT: u64 = 512;
/// How far finalization may run ahead of this node's certified height before the node stops voting for blocks.
pub(crate) const MAX_UNCERTIFIED_BLOCKS: u64 = 256;
const MAX_BUFFERED_PROPOSALS_PER_PEER: usize = 4;

/// The block on which an epoch builds. The chain need not hold it.
#[derive(Clone, Copy)]
pub(crate) struct ChainBase {
    pub digest: Digest,
    height: u64,
    wall_time_ms: u64,
}

impl ChainBase {
    pub fn from_configuration(configuration: &Configuration) -> Self {
        match configuration.get_current_epoch().base {
            Some(header) => {
                Self { digest: header.block_digest, height: header.height, wall_time_ms: header.wall_time_ms }
            }
            None => Self {
                digest: compute_genesis_digest(configuration.get_network_id()),
                height: 0,
                wall_time_ms: 0,
            },
        }
    }
}

pub(crate) struct KnownBlock {
    pub block: Arc<Block>,
    /// When this node learned of the block. The next leader paces its proposal from it.
    pub added_at_ms: u64,
    pub is_synced: bool,
}

/// What a child needs to know of the blocks before it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Ancestry {
    pub parent_height: u64,
    pub parent_wall_time_ms: u64,
    pub parent_certified_height: u64,
    pub parent_added_at_ms: u64,
    /// The height of the last finalized ancestor.
    pub finalized_height: u64,
    /// The submissions of the ancestors that are not yet finalized.
    pub submissions: HashSet<Digest>,
}

/// The changes since the last [`Chain::take_changes`].
#[derive(Default)]
pub(crate) struct ChainChanges {
    pub added: Vec<(Digest, Arc<Block>)>,
    pub finalized: Vec<Arc<Block>>,
}

pub(crate) struct Chain {
    base: ChainBase,
    certified_height: u64,
    blocks: HashMap<Digest, KnownBlock>,
    digests_by_height: BTreeSet<(u64, Digest)>,
    proposals: [VecDeque<(Digest, Arc<Block>)>; SETTLEMENT_NODE_COUNT],
    finalized_digests: BTreeMap<u64, Digest>,
    /// The entries of `finalized_digests` whose block is unknown.
    missing_finalized: BTreeMap<u64, Digest>,
    finalized_view: u64,
    /// The block of the latest finalization, while it is unknown and therefore has no height.
    missing_tip: Option<Digest>,
    /// The block that the current proposal or vote waits for.
    missing_for_consensus_request: Option<Digest>,
    changes: ChainChanges,
}

impl Chain {
    /// Creates a chain from the blocks of the log, none of which is finalized yet.
    pub fn new(
        base: ChainBase,
        certified_height: u64,
        logged_blocks: impl IntoIterator<Item = (Digest, Arc<Block>)>,
    ) -> Self {
        let mut chain = Self {
            base,
            certified_height,
            blocks: HashMap::new(),
            digests_by_height: BTreeSet::new(),
            proposals: Default::default(),
            finalized_digests: BTreeMap::new(),
            missing_finalized: BTreeMap::new(),
            finalized_view: 0,
            missing_tip: None,
            missing_for_consensus_request: None,
            changes: ChainChanges::default(),
        };
        for (digest, block) in logged_blocks {
            chain.digests_by_height.insert((block.height, digest));
            chain.blocks.insert(digest, KnownBlock { block, added_at_ms: 0, is_synced: true });
        }
        chain
    }

    fn get_lowest_height(&self) -> u64 {
        self.certified_height.saturating_sub(RETAINED_BLOCK_COUNT) + 1
    }

    pub fn get_block(&self, digest: &Digest) -> Option<&KnownBlock> {
        self.blocks.get(digest)
    }

    pub fn get_finalized_block(&self, height: u64) -> Option<(Digest, &Arc<Block>)> {
        let digest = self.finalized_digests.get(&height)?;
        Some((*digest, &self.blocks.get(digest)?.block))
    }

    pub fn add_block(&mut self, now_ms: u64, digest: Digest, block: Arc<Block>) {
        if self.blocks.contains_key(&digest) {
            return;
        }
        let height = block.height;
        self.digests_by_height.insert((height, digest));
        self.changes.added.push((digest, block.clone()));
        self.blocks.insert(digest, KnownBlock { block, added_at_ms: now_ms, is_synced: false });
        self.missing_for_consensus_request.take_if(|missing| *missing == digest);
        let is_tip = self.missing_tip.take_if(|missing| *missing == digest).is_some();
        if is_tip || self.missing_finalized.get(&height) == Some(&digest) {
            self.finalize_height(now_ms, height, digest);
        }
    }

    /// Adds a block from a peer if it is missing. Otherwise a proposal goes to the buffer of `proposer`.
    pub fn receive_block(
        &mut self,
        now_ms: u64,
        digest: Digest,
        block: Arc<Block>,
        proposer: Option<NodeIndex>,
    ) {
        let is_missing =
            [self.missing_tip, self.missing_finalized.get(&block.height).copied()].contains(&Some(digest));
        if is_missing {
            self.add_block(now_ms, digest, block);
        } else if let Some(proposer) = proposer {
            let buffer = &mut self.proposals[proposer];
            if buffer.len() == MAX_BUFFERED_PROPOSALS_PER_PEER {
                buffer.pop_front();
            }
            buffer.push_back((digest, block));
        }
    }

    fn find_proposal(&self, digest: &Digest) -> Option<Arc<Block>> {
        let mut proposals = self.proposals.iter().flatten();
        proposals.find(|(proposal_digest, _)| proposal_digest == digest).map(|(_, block)| block.clone())
    }

    pub fn is_missing_for_consensus_request(&self, digest: &Digest) -> bool {
        self.missing_for_consensus_request == Some(*digest)
    }

    /// Returns a known or buffered block without adding it, or records it as missing.
    pub fn find_block(&mut self, digest: &Digest) -> Option<Arc<Block>> {
        let block =
            self.blocks.get(digest).map(|known| known.block.clone()).or_else(|| self.find_proposal(digest));
        self.missing_for_consensus_request = block.is_none().then_some(*digest);
        block
    }

    pub fn clear_consensus_request(&mut self) {
        self.missing_for_consensus_request = None;
    }

    /// Returns the ancestry of a child of the notarized block `parent`, or records a missing ancestor.
    pub fn resolve_ancestry(&mut self, now_ms: u64, parent: Digest) -> Option<Ancestry> {
        let mut submissions = HashSet::new();
        let (mut digest, mut finalized_height) = (parent, self.base.height);
        while digest != self.base.digest {
            let block = self.find_block(&digest)?;
            self.add_block(now_ms, digest, block.clone());
            if block.height <= self.certified_height
                || self.finalized_digests.get(&block.height) == Some(&digest)
            {
                finalized_height = block.height;
                break;
            }
            submissions.extend(&block.submissions);
            digest = block.parent;
        }
        let known = self.blocks.get(&parent);
        Some(Ancestry {
            parent_height: known.map_or(self.base.height, |known| known.block.height),
            parent_wall_time_ms: known.map_or(self.base.wall_time_ms, |known| known.block.wall_time_ms),
            parent_certified_height: known.map_or(0, |known| known.block.certified_height),
            parent_added_at_ms: known.map_or(0, |known| known.added_at_ms),
            finalized_height,
            submissions,
        })
    }

    /// Returns the greatest finalized height whose block is unknown, or 0.
    pub fn get_missing_height(&self) -> u64 {
        self.missing_finalized.last_key_value().map_or(0, |(&height, _)| height)
    }

    pub fn mark_synced(&mut self, digest: &Digest) {
        if let Some(known) = self.blocks.get_mut(digest) {
            known.is_synced = true;
        }
    }

    /// Records that consensus finalized `digest` in `view`.
    pub fn finalize_view(&mut self, now_ms: u64, view: u64, digest: Digest) {
        if view <= self.finalized_view {
            return;
        }
        self.finalized_view = view;
        self.missing_tip = None;
        if let Some(block) = self.find_proposal(&digest) {
            self.add_block(now_ms, digest, block);
        }
        match self.blocks.get(&digest) {
            Some(known) => self.finalize_height(now_ms, known.block.height, digest),
            None => self.missing_tip = Some(digest),
        }
    }

    /// Records that `digest` is the finalized block at `height`, and finalizes its known ancestors.
    pub fn finalize_height(&mut self, now_ms: u64, mut height: u64, mut digest: Digest) {
        while height >= self.get_lowest_height() {
            let is_new = self.finalized_digests.insert(height, digest).is_none();
            if !is_new && self.missing_finalized.remove(&height).is_none() {
                return;
            }
            if let Some(block) = self.find_proposal(&digest) {
                self.add_block(now_ms, digest, block);
            }
            let Some(known) = self.blocks.get(&digest) else {
                self.missing_finalized.insert(height, digest);
                return;
            };
            self.changes.finalized.push(known.block.clone());
            (height, digest) = (height - 1, known.block.parent);
        }
    }

    /// Returns the blocks to request. A node that lags further catches up from certified blocks first, as far as
    /// `committee_height`, which its peers have certified.
    pub fn list_missing(&self, committee_height: u64) -> impl Iterator<Item = Digest> {
        let can_catch_up = committee_height > self.certified_height;
        let max_height = if can_catch_up { self.certified_height + MAX_UNCERTIFIED_BLOCKS } else { u64::MAX };
        let finalized = self.missing_finalized.range(..=max_height).rev();
        (self.missing_for_consensus_request.into_iter().chain(self.missing_tip))
            .chain(finalized.map(|(_, digest)| *digest))
    }

    /// Advances the certified height, and returns the finalized blocks that this prunes.
    pub fn set_certified_height(&mut self, certified_height: u64) -> Vec<Arc<Block>> {
        self.certified_height = certified_height;
        let lowest_height = self.get_lowest_height();
        let mut pruned = Vec::new();
        while let Some(&(height, digest)) = self.digests_by_height.first()
            && height < lowest_height
        {
            self.digests_by_height.pop_first();
            let known = self.blocks.remove(&digest);
            if self.finalized_digests.get(&height) == Some(&digest) {
                pruned.extend(known.map(|known| known.block));
            }
        }
        self.finalized_digests = self.finalized_digests.split_off(&lowest_height);
        self.missing_finalized = self.missing_finalized.split_off(&lowest_height);
        pruned
    }

    pub fn take_changes(&mut self) -> ChainChanges {
        std::mem::take(&mut self.changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_blocks, create_digest};

    fn list_finalized_heights(chain: &mut Chain) -> Vec<u64> {
        chain.take_changes().finalized.iter().map(|block| block.height).collect()
    }

    #[test]
    fn finalize_ancestors_as_missing_blocks_arrive() {
        let (base, blocks) = create_blocks(4);
        let mut chain = Chain::new(base, 0, [blocks[0].clone()]);
        chain.receive_block(0, blocks[2].0, blocks[2].1.clone(), Some(7));
        chain.finalize_view(0, 4, blocks[3].0);
        assert_eq!(chain.list_missing(0).collect::<Vec<_>>(), [blocks[3].0]);

        chain.receive_block(0, blocks[3].0, blocks[3].1.clone(), None);
        assert_eq!(list_finalized_heights(&mut chain), [4, 3]);
        assert_eq!(chain.list_missing(0).collect::<Vec<_>>(), [blocks[1].0]);

        chain.receive_block(0, blocks[1].0, blocks[1].1.clone(), None);
        assert_eq!(list_finalized_heights(&mut chain), [2, 1]);
        assert_eq!(chain.list_missing(0).count(), 0);

        chain.finalize_height(0, 3, blocks[2].0);
        assert!(list_finalized_heights(&mut chain).is_empty());
    }

    #[test]
    fn keep_unnamed_blocks_out_of_the_chain() {
        let (base, blocks) = create_blocks(MAX_BUFFERED_PROPOSALS_PER_PEER as u64 + 1);
        let mut chain = Chain::new(base, 0, []);
        for (digest, block) in &blocks {
            chain.receive_block(0, *digest, block.clone(), Some(3));
        }
        assert!(chain.take_changes().added.is_empty());
        assert!(chain.find_block(&blocks[1].0).is_some());
        assert!(chain.find_block(&blocks[0].0).is_none());
    }

    #[test]
    fn list_submissions_of_unfinalized_ancestors_only() {
        let (base, blocks) = create_blocks(3);
        let mut chain = Chain::new(base, 0, blocks.clone());
        chain.finalize_view(0, 1, blocks[0].0);
        let ancestry = chain.resolve_ancestry(0, blocks[2].0).unwrap();
        assert_eq!(ancestry.parent_height, 3);
        assert_eq!(ancestry.submissions, HashSet::from([create_digest(2), create_digest(3)]));
    }

    #[test]
    fn prune_blocks_below_the_retention_window() {
        let (base, blocks) = create_blocks(RETAINED_BLOCK_COUNT + 2);
        let mut chain = Chain::new(base, 0, blocks.clone());
        let (tip_digest, tip) = blocks.last().unwrap();
        chain.finalize_view(0, tip.view, *tip_digest);
        let pruned = chain.set_certified_height(tip.height);
        assert_eq!(pruned.iter().map(|block| block.height).collect::<Vec<_>>(), [1, 2]);
        assert_eq!(chain.blocks.len() as u64, RETAINED_BLOCK_COUNT);
        assert_eq!(chain.finalized_digests.len() as u64, RETAINED_BLOCK_COUNT);
    }
}
