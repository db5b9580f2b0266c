//! Blocks that the ledger executes before they are final.

use std::{cell::Cell, convert::Infallible, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::Digest;
use vireo_ledger_rules::{
    BlockInput, Claim, Ledger, MemoryStorage, SetUpdates, Storage,
    testing::{Traffic, TrafficOptions, create_tight_genesis},
};
use vireo_protocol::{Nullifier, Parameters};
use vireo_prover::testing::create_genesis_spec;

/// Counts executions, each of which looks up its notes once.
#[derive(Default)]
struct CountingStorage {
    sets: MemoryStorage,
    execution_count: Cell<usize>,
}

impl Storage for CountingStorage {
    type Error = Infallible;

    fn contains_notes(&self, ids: &[Nullifier]) -> Result<Vec<bool>, Infallible> {
        self.execution_count.update(|count| count + 1);
        self.sets.contains_notes(ids)
    }

    fn contains_nullifiers(&self, nullifiers: &[Nullifier]) -> Result<Vec<bool>, Infallible> {
        self.sets.contains_nullifiers(nullifiers)
    }

    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<Arc<Claim>>> {
        self.sets.get_claims(nullifiers)
    }

    fn list_claims(&self) -> Vec<Arc<Claim>> {
        self.sets.list_claims()
    }

    fn apply_updates(&mut self, updates: SetUpdates) {
        self.sets.apply_updates(updates);
    }
}

#[test]
fn execute_a_prepared_block_once_and_keep_no_effect_of_a_discarded_one() {
    let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut traffic = Traffic::new(configuration.clone(), seed, TrafficOptions::default());
        let mut reference = Ledger::new(configuration.clone(), MemoryStorage::default());
        let mut ledger = Ledger::new(configuration.clone(), CountingStorage::default());
        for _ in 0..80 {
            let block = traffic.create_block();
            let input = block.as_input();
            // Its later timestamp ends other windows, and the final block may lack its submissions.
            let discarded = BlockInput {
                block_digest: Digest(rng.random()),
                wall_time_ms: input.wall_time_ms + rng.random_range(0..1_000),
                ..input
            };
            let input = BlockInput {
                submissions: &input.submissions[..input.submissions.len() * rng.random_range(3..=4) / 4],
                ..input
            };
            ledger.prepare_block(discarded);
            let is_prepared = rng.random_bool(0.5);
            if is_prepared {
                ledger.prepare_block(input);
            }
            assert_eq!(ledger.get_header(), reference.get_header());
            assert_eq!(&ledger.get_storage().sets, reference.get_storage());

            ledger.get_storage().execution_count.set(0);
            let expected = reference.execute_block(input).unwrap();
            assert_eq!(ledger.execute_block(input).as_ref(), Ok(&expected), "seed {seed}");
            assert_eq!(ledger.get_storage().execution_count.get(), usize::from(!is_prepared));
            assert_eq!(&ledger.get_storage().sets, reference.get_storage());
            traffic.observe_records(&expected.records);
        }
    }
}

#[test]
fn discard_a_prepared_block_when_another_is_applied() {
    let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
    let mut traffic = Traffic::new(configuration.clone(), 1, TrafficOptions::default());
    let [mut reference, mut ledger] =
        [(); 2].map(|()| Ledger::new(configuration.clone(), MemoryStorage::default()));
    let [first, second] = [(); 2].map(|()| traffic.create_block());
    ledger.prepare_block(second.as_input());
    let applied = reference.execute_block(first.as_input()).unwrap();
    ledger.apply_records(&applied.header, &applied.records).unwrap();

    assert_eq!(ledger.execute_block(second.as_input()), reference.execute_block(second.as_input()));
}
