//! Measures stateless validation on one thread: `RAYON_NUM_THREADS=1 cargo bench -p vireo-ledger-rules`.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::time::Instant;

use vireo_crypto::ProofScheme;
use vireo_ledger_rules::{derive_submission_unchecked, verify_submissions};
use vireo_protocol::{Mode, Parameters, Submission};
use vireo_prover::{
    create_evidence_batch,
    testing::{TestNetwork, create_genesis_spec},
};

const TRADES_PER_BATCH: usize = 40;
const BATCH_COUNT: usize = 4;
const REPEAT_COUNT: usize = 5;

/// Returns the lowest time of `operation`, in microseconds for each trade.
fn measure_trade_us(mut operation: impl FnMut()) -> f64 {
    let durations = (0..REPEAT_COUNT).map(|_| {
        let start = Instant::now();
        operation();
        start.elapsed()
    });
    durations.min().unwrap().as_secs_f64() * 1e6 / (TRADES_PER_BATCH * BATCH_COUNT) as f64
}

#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn main() {
    println!("{BATCH_COUNT} batches of {TRADES_PER_BATCH} one-line trades with 3 quotes, for each trade:");
    for &proof_scheme in ProofScheme::ALL {
        let mut network =
            TestNetwork::new(create_genesis_spec(Parameters { proof_scheme, ..Default::default() }));
        let (mut optimistic, mut proven, mut evidence) = (Vec::new(), Vec::new(), Vec::new());
        let mut defence_batches = Vec::new();
        for batch_index in 0..BATCH_COUNT {
            let create_auction = |index| network.create_bond_auction(&format!("{batch_index}-{index}"));
            let auctions: Vec<_> = (0..TRADES_PER_BATCH).map(create_auction).collect();
            let (draft, defences) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
            optimistic.push(Submission::Instructions(network.complete_batch(draft)));
            let (draft, _) = network.create_batch_draft(0, &auctions, Mode::Proven);
            proven.push(Submission::Instructions(network.complete_batch(draft)));
            let batch = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
            evidence.push(Submission::Evidence(batch));
            defence_batches.push(defences);
        }
        let proving_us = measure_trade_us(|| {
            for defences in &defence_batches {
                create_evidence_batch(&network.configuration, defences, &mut network.rng).unwrap();
            }
        });
        println!("{proof_scheme:18} proving evidence {proving_us:.1} us");
        for (name, submissions) in [("optimistic", optimistic), ("proven", proven), ("evidence", evidence)] {
            let configuration = &network.configuration;
            let total_us = measure_trade_us(|| {
                assert!(
                    verify_submissions(configuration, &submissions, &mut network.rng)
                        .iter()
                        .all(Result::is_ok)
                );
            });
            let derivation_us = measure_trade_us(|| {
                assert!(
                    submissions.iter().all(|item| derive_submission_unchecked(configuration, item).is_ok())
                )
            });
            let byte_count = borsh::object_length(&submissions).unwrap() / (TRADES_PER_BATCH * BATCH_COUNT);
            println!(
                "{proof_scheme:18} {name:10} {total_us:7.1} us, of which {derivation_us:5.1} us without \
                 signatures and proofs; {byte_count} bytes"
            );
        }
    }
}
