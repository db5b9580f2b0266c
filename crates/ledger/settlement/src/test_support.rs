//! Fixtures for the unit tests. The integration tests use `fixtures` too.

#[path = "../tests/committee/fixtures.rs"]
mod fixtures;

use std::sync::Arc;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_ledger_rules::ClaimSummary;
use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, derive_submission_unchecked};
use vireo_protocol::{BondBalance, CertifiedBlock, CertifiedHeader, Nullifier, Receipt};

pub use self::fixtures::*;
use crate::{Block, Candidate, LedgerHints, chain::ChainBase, parse_submission};

pub fn create_rng() -> ChaCha12Rng {
    ChaCha12Rng::seed_from_u64(0)
}

pub fn create_digest(index: u64) -> Digest {
    hash("test/digest", &index)
}

/// Returns the base of epoch 0 and a chain of blocks, each of which names `create_digest(height)`.
pub fn create_blocks(block_count: u64) -> (ChainBase, Vec<(Digest, Arc<Block>)>) {
    let network_id = *create_genesis().get_network_id();
    let base = ChainBase::from_configuration(&create_genesis());
    let blocks = (1..=block_count).scan(base.digest, |parent, height| {
        let block = Block {
            view: height,
            parent: *parent,
            height,
            wall_time_ms: 0,
            certified_height: 0,
            submissions: vec![create_digest(height)],
        };
        *parent = block.compute_digest(&network_id);
        Some((*parent, Arc::new(block)))
    });
    (base, blocks.collect())
}

pub fn create_candidate(index: u64) -> Candidate {
    parse_submission(&create_genesis(), &TestHints::default(), &create_top_up(index)).unwrap()
}

#[derive(Default)]
pub struct TestHints {
    pub ledger_time_ms: u64,
    /// Indexed by the first byte of the nullifier.
    pub claims: Vec<ClaimSummary>,
    pub available_bond: u64,
}

impl LedgerHints for TestHints {
    fn get_ledger_time_ms(&self) -> u64 {
        self.ledger_time_ms
    }

    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary> {
        self.claims.get(usize::from(nullifier.0[0])).copied()
    }

    fn get_bond(&self, _: &PublicKey) -> BondBalance {
        BondBalance { available: self.available_bond, locked: 0 }
    }
}

/// Returns the first change, which replaces node 15.
pub fn create_replacement() -> Candidate {
    let encoded = sign_replacement(&create_genesis(), 15, 16, ["host:1", "host:2"].map(String::from));
    parse_submission(&create_genesis(), &TestHints::default(), &encoded).unwrap()
}

/// Returns the receipt of a first block that holds only a replacement. `use_input` takes that block's input.
#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
pub fn certify_replacement(use_input: impl FnOnce(BlockInput)) -> Vec<Arc<Receipt>> {
    let genesis = create_genesis();
    let submissions =
        [derive_submission_unchecked(&genesis, &create_replacement().submission).unwrap().into()];
    let input = BlockInput {
        block_digest: create_digest(1),
        wall_time_ms: 1,
        certified_height: 0,
        submissions: &submissions,
    };
    use_input(input);
    let executed = Ledger::new(create_genesis(), MemoryStorage::default()).execute_block(input).unwrap();
    let digest = executed.header.compute_digest(genesis.get_network_id());
    let signatures = (5..16).map(|index| (index, create_node_key(index.into()).sign(&digest))).collect();
    let certificate = CertifiedHeader::new(executed.header, signatures);
    CertifiedBlock { certificate, records: executed.records }.list_change_receipts()
}
