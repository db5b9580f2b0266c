//! Windows start with the certificate of the block that opens them.

use std::collections::BTreeMap;

use vireo_ledger_rules::{
    ClaimStatus, Dispute, Ledger, MemoryStorage,
    testing::{Traffic, TrafficOptions, create_tight_genesis},
};
use vireo_protocol::{Event, Parameters, Record, StateKey};
use vireo_prover::testing::create_genesis_spec;

use crate::chain::{Chain, list_boundary_times};

#[test]
fn accept_a_challenge_for_a_whole_window_after_the_certificate() {
    for (time_ms, is_before) in list_boundary_times(20_700) {
        let mut chain = Chain::new();
        let trade = chain.accept_uncertified_claim();
        assert_eq!(chain.execute_block(300, chain.ledger.get_header().height - 1, &[]), []);
        chain.start_windows(400);
        assert_eq!(chain.execute_at(20_698, &[]), []);
        chain.execute_at(time_ms, &[chain.create_challenge("challenger", &trade)]);
        assert_eq!(chain.get_claim_status(&trade), is_before.then_some(ClaimStatus::Challenged));
    }
}

#[test]
fn accept_evidence_for_a_whole_window_after_the_certificate_of_the_challenge() {
    for (time_ms, is_before) in list_boundary_times(30_900) {
        let mut chain = Chain::new();
        let (trade, _) = chain.accept_claim();
        let challenge = chain.builder.derive_submission(&chain.create_challenge("challenger", &trade));
        chain.execute_block(0, 0, &[challenge]);
        chain.start_windows(900);
        assert_eq!(chain.execute_at(30_898, &[]), []);
        let events = chain.execute_at(time_ms, &[chain.create_evidence(&trade)]);
        assert_eq!(matches!(events[0], Event::ClaimDefended { .. }), is_before);
        assert_eq!(matches!(events[0], Event::ClaimRejected { .. }), !is_before);
    }
}

#[test]
fn give_whole_windows_while_consensus_runs_ahead_of_certification() {
    let mut chain = Chain::new();
    let first = chain.accept_uncertified_claim();
    (0..250).for_each(|_| assert_eq!(chain.execute_block(1_000, 0, &[]), []));
    assert_eq!(chain.get_time_ms(), 3_000);
    let certified_height = chain.ledger.get_header().height;
    let second = chain.accept_uncertified_claim();
    chain.execute_block(1_000, certified_height, &[]);
    chain.start_windows(120_000);

    for (trade, deadline_ms) in [(first, 23_000), (second, 24_000)] {
        assert_eq!(chain.execute_at(deadline_ms - 1, &[]), []);
        assert_eq!(chain.execute_at(deadline_ms, &[]).len(), 1);
        assert_eq!(chain.get_claim_status(&trade), None);
    }
}

#[test]
fn wait_for_the_certificate_of_a_later_block_with_the_same_ledger_time() {
    let mut chain = Chain::new();
    chain.accept_claim();
    let trade = chain.accept_uncertified_claim();
    chain.start_windows(600);
    chain.execute_at(20_599, &[]);
    assert_eq!(chain.get_claim_status(&trade), Some(ClaimStatus::Pending));
}

#[test]
fn end_each_window_in_the_first_block_a_whole_window_after_its_certificate_and_reuse_its_row() {
    let configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
    let Parameters { challenge_window_ms, response_window_ms, .. } = configuration.parameters;
    for seed in 0..6 {
        let mut traffic = Traffic::new(configuration.clone(), seed, TrafficOptions::default());
        let mut ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
        // By height: the ledger time of the first block that carried its certificate.
        let mut start_times_ms = vec![0];
        // Blocks with one ledger time wait for the certificate of the last that opens a window.
        let mut opening_heights = BTreeMap::new();
        let (mut claim_times_ms, mut challenge_times_ms) = (BTreeMap::new(), BTreeMap::new());
        for height in 1..=80 {
            let input = traffic.create_block();
            let block = ledger.execute_block(input.as_input()).unwrap();
            traffic.observe_records(&block.records);
            let now_ms = block.header.ledger_time_ms;
            start_times_ms.resize(start_times_ms.len().max(input.certified_height as usize + 1), now_ms);
            let opens_window = |record: &Record| {
                matches!(record.event, Event::ClaimAccepted { .. } | Event::ClaimChallenged { .. })
            };
            opening_heights.extend(block.records.iter().any(opens_window).then_some((now_ms, height)));
            let has_ended = |opened_at_ms: u64, window_ms| {
                let height: usize = opening_heights[&opened_at_ms];
                start_times_ms.get(height).is_some_and(|start_ms| start_ms + window_ms <= now_ms)
            };
            for event in block.records.iter().map(|record| &record.event) {
                let Some(claim) = event.find_trade().map(|reference| reference.nullifier) else { continue };
                match event {
                    Event::ClaimAccepted { .. } => _ = claim_times_ms.insert(claim, now_ms),
                    Event::ClaimChallenged { .. } => _ = challenge_times_ms.insert(claim, now_ms),
                    Event::ClaimSettled { .. } => {
                        assert!(has_ended(claim_times_ms[&claim], challenge_window_ms))
                    }
                    Event::ClaimRejected { .. } => {
                        assert!(has_ended(challenge_times_ms[&claim], response_window_ms))
                    }
                    _ => {}
                }
            }
            for (nullifier, claim) in &ledger.get_storage().claims {
                assert!(!match claim.dispute {
                    Dispute::Open { .. } => has_ended(challenge_times_ms[nullifier], response_window_ms),
                    _ => has_ended(claim_times_ms[nullifier], challenge_window_ms),
                });
            }
        }
        let tree = &ledger.get_state().tree;
        assert_eq!([0, 12].map(|slot| tree.get_value(&StateKey::Windows(slot)).is_some()), [true, false]);
    }
}

#[test]
#[should_panic(expected = "the window has lost the delay of its certificate")]
fn give_a_whole_window_to_a_block_whose_certificate_a_stall_delayed_under_rules_1() {
    let mut chain = Chain::with_genesis(|spec| {
        (spec.version, spec.parameters.proof_scheme) = (1, vireo_crypto::ProofScheme::Lookup);
    });
    let trade = chain.accept_uncertified_claim();
    chain.execute_block(1_000, 0, &[]);
    let certified_at_ms = chain.get_time_ms();
    while chain.get_time_ms() + 100 < certified_at_ms + chain.parameters.challenge_window_ms {
        chain.execute_block(100, chain.ledger.get_header().height, &[]);
    }
    assert!(chain.get_claim_status(&trade).is_some(), "the window has lost the delay of its certificate");
}
