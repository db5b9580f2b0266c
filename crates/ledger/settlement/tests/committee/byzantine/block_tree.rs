//! Every block that the coalition has seen or made, with the ledger that results from each.

use std::{collections::HashMap, iter::successors, sync::Arc};

use vireo_crypto::Digest;
use vireo_ledger_rules::{
    BlockInput, Ledger, MemoryStorage, VerifiedSubmission, derive_submission_unchecked,
};
use vireo_protocol::{Configuration, EncodedSubmission, Header, Submission};
use vireo_settlement::{Block, compute_genesis_digest};

pub struct BlockTree {
    configuration: Arc<Configuration>,
    submissions: HashMap<Digest, (Submission, Arc<VerifiedSubmission>)>,
    blocks: HashMap<Digest, Arc<Block>>,
    ledgers: HashMap<Digest, Ledger<MemoryStorage>>,
}

impl BlockTree {
    /// Blocks may name only `submissions`.
    #[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
    pub fn new<'a>(
        configuration: Arc<Configuration>,
        submissions: impl Iterator<Item = &'a EncodedSubmission>,
    ) -> Self {
        let submissions = submissions.map(|encoded| {
            let submission = encoded.decode().unwrap();
            let verified = Arc::new(derive_submission_unchecked(&configuration, &submission).unwrap());
            (encoded.compute_digest(), (submission, verified))
        });
        let genesis_ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
        Self {
            submissions: submissions.collect(),
            blocks: HashMap::new(),
            ledgers: [(compute_genesis_digest(configuration.get_network_id()), genesis_ledger)].into(),
            configuration,
        }
    }

    pub fn add_block(&mut self, block: Arc<Block>) -> Digest {
        let digest = block.compute_digest(self.configuration.get_network_id());
        self.blocks.insert(digest, block);
        digest
    }

    pub fn get_block(&self, digest: &Digest) -> Option<&Arc<Block>> {
        self.blocks.get(digest)
    }

    pub fn is_dispute(&self, digest: &Digest) -> bool {
        matches!(self.submissions[digest].0, Submission::Challenges(_) | Submission::Evidence(_))
    }

    /// Returns the submissions of `tip` and its known ancestors, latest block first.
    pub fn list_ordered_submissions(&self, tip: &Digest) -> Vec<Digest> {
        let ancestors = successors(self.get_block(tip), |block| self.get_block(&block.parent));
        ancestors.flat_map(|block| block.submissions.clone()).collect()
    }

    /// Returns the header of each block at `height` whose ancestors are all known.
    pub fn list_headers(&mut self, height: u64) -> Vec<Header> {
        let blocks = self.blocks.iter().filter(|(_, block)| block.height == height);
        let digests: Vec<_> = blocks.map(|(digest, _)| *digest).collect();
        digests.into_iter().filter_map(|digest| Some(*self.execute_block(digest)?.get_header())).collect()
    }

    fn execute_block(&mut self, block_digest: Digest) -> Option<&Ledger<MemoryStorage>> {
        if !self.ledgers.contains_key(&block_digest) {
            let (block, configuration) = (self.get_block(&block_digest)?.clone(), self.configuration.clone());
            let parent = self.execute_block(block.parent)?;
            let mut ledger =
                Ledger::restore(configuration, parent.get_storage().clone(), parent.get_state().clone());
            let submissions: Vec<_> =
                block.submissions.iter().map(|digest| self.submissions[digest].1.clone()).collect();
            let input = BlockInput {
                block_digest,
                wall_time_ms: block.wall_time_ms,
                certified_height: block.certified_height,
                submissions: &submissions,
            };
            ledger.execute_block(input).unwrap();
            self.ledgers.insert(block_digest, ledger);
        }
        self.ledgers.get(&block_digest)
    }
}
