//! Properties that hold after every block of seeded adversarial traffic.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem::discriminant,
};

use vireo_ledger_rules::{
    Dispute, Ledger, LedgerError, MemoryStorage, SetElement, SetHash,
    testing::{Traffic, TrafficOptions, create_tight_genesis},
};
use vireo_protocol::{BondChange, Event, Parameters, StateValue};
use vireo_prover::testing::create_genesis_spec;

/// Recomputes the set digest, the locked bonds and the pending weights from the sets.
fn check_derived_state(ledger: &Ledger<MemoryStorage>, expected_bond_total: u64) {
    let (storage, tree, configuration) =
        (ledger.get_storage(), &ledger.get_state().tree, ledger.get_configuration());
    let mut set_hash = SetHash::default();
    set_hash.insert_all(storage.notes.iter().map(SetElement::UnspentNote));
    set_hash.insert_all(storage.nullifiers.iter().map(SetElement::ConsumedNullifier));
    let (mut locked_bonds, mut weights) = (BTreeMap::new(), [0; 2]);
    for claim in storage.claims.values() {
        set_hash.insert_all([SetElement::OpenClaim(claim)]);
        let max_deadline_ms = claim.get_deadline_ms() + configuration.parameters.get_max_window_delay_ms();
        assert!(max_deadline_ms > ledger.get_header().ledger_time_ms);
        let venue_index = usize::from(claim.reference.venue);
        *locked_bonds.entry(configuration.venues[venue_index].bond_account).or_insert(0) +=
            configuration.parameters.claim_bond;
        if let Dispute::Open { challenger, .. } = claim.dispute {
            *locked_bonds.entry(challenger).or_insert(0) += configuration.parameters.challenge_bond;
        }
        if claim.dispute != Dispute::Defended {
            weights[venue_index] += u64::from(claim.evidence_weight);
        }
    }
    assert_eq!(set_hash.compute_digest(), ledger.get_header().set_digest);
    assert_eq!([0, 1].map(|venue| tree.get_venue_status(venue).pending_weight), weights);
    assert!(weights.iter().all(|weight| *weight <= configuration.get_venue_weight_cap()));
    for bond in &configuration.opening_bonds {
        assert_eq!(
            tree.get_bond(&bond.account).locked,
            locked_bonds.get(&bond.account).copied().unwrap_or(0)
        );
    }
    let balances = tree.list_entries().into_iter().map(|(_, value)| match value {
        StateValue::Bond(balance) => balance.available + balance.locked,
        _ => 0,
    });
    assert_eq!(balances.sum::<u64>(), expected_bond_total);
}

#[test]
fn conserve_bonds_and_agree_across_execution_application_and_restart() {
    let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
    let (mut event_kinds, mut refusal_kinds) = (HashSet::new(), HashSet::new());
    for seed in 0..12 {
        let mut traffic = Traffic::new(configuration.clone(), seed, TrafficOptions::default());
        let [mut executor, mut follower, mut restarted] =
            [(); 3].map(|()| Ledger::new(configuration.clone(), MemoryStorage::default()));
        let mut bond_total: u64 = configuration.opening_bonds.iter().map(|bond| bond.amount).sum();
        let (mut finalized_nullifiers, mut record_counts) = (BTreeSet::new(), BTreeMap::new());
        for _ in 0..80 {
            let input = traffic.create_block();
            let block = executor.execute_block(input.as_input()).unwrap();
            traffic.observe_records(&block.records);
            assert_eq!(
                follower.apply_records(&block.header, &block.records).as_ref(),
                Ok(&block.record_tree)
            );
            assert_eq!(follower.get_storage(), executor.get_storage());
            restarted = Ledger::restore(
                configuration.clone(),
                restarted.get_storage().clone(),
                restarted.get_state().clone(),
            );
            assert_eq!(restarted.execute_block(input.as_input()).as_ref(), Ok(&block), "seed {seed}");

            for record in &block.records {
                event_kinds.insert(discriminant(&record.event));
                for (stream, sequence) in record.list_positions() {
                    assert_eq!(record_counts.insert(stream, sequence + 1).unwrap_or(0), sequence);
                }
                match &record.event {
                    Event::BondChanged { change: BondChange::TopUp(amount), .. } => bond_total += amount,
                    Event::BondChanged { change: BondChange::Withdrawal(amount), .. } => bond_total -= amount,
                    Event::TradeSettled(effects) => {
                        assert!(finalized_nullifiers.insert(effects.reference.nullifier))
                    }
                    Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. } => {
                        assert!(finalized_nullifiers.insert(reference.nullifier));
                    }
                    Event::BatchExecuted { refusals, .. } => {
                        refusal_kinds.extend(refusals.iter().map(|(_, refusal)| discriminant(refusal)));
                    }
                    _ => {}
                }
            }
            check_derived_state(&executor, bond_total);
        }
        let tree = &executor.get_state().tree;
        assert!(record_counts.into_iter().all(|(stream, count)| tree.get_record_count(stream) == count));
    }
    assert_eq!((event_kinds.len(), refusal_kinds.len()), (12, 8), "the traffic must reach every outcome");
}

#[test]
fn refuse_records_that_do_not_lead_to_their_header() {
    let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
    let mut traffic = Traffic::new(configuration.clone(), 1, TrafficOptions::default());
    let mut ledger = Ledger::new(configuration, MemoryStorage::default());
    for _ in 0..12 {
        let (parent, input) = (ledger.clone(), traffic.create_block());
        let block = ledger.execute_block(input.as_input()).unwrap();
        traffic.observe_records(&block.records);
        let result = ledger.clone().apply_records(&block.header, &block.records);
        assert!(matches!(result, Err(LedgerError::WrongParent { .. })));
        for (index, record) in block.records.iter().enumerate() {
            let (mut omitted, mut repeated) = (block.records.clone(), block.records.clone());
            omitted.remove(index);
            repeated.push(record.clone());
            for records in [omitted, repeated] {
                let result = parent.clone().apply_records(&block.header, &records);
                assert!(matches!(result, Err(LedgerError::Diverged { .. })));
            }
        }
    }
}
