//! Prints the CPU time of each step of the quorum's work, other than proving.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::time::Instant;

use anyhow::Context;
use vireo_instruction::{VerifiedBatch, signing::*, simulate_key_generation};
use vireo_protocol::{Mode, wire::encode};
use vireo_prover::{
    BatchDraft, CertifiedBatch,
    testing::{TestNetwork, derive_test_secret},
};

const TRADE_COUNT: usize = 20;
const SAMPLE_COUNT: usize = 201;

/// Prints the median time of `run`, whose input `prepare` creates.
fn measure_step<I, T>(name: &str, mut prepare: impl FnMut() -> I, mut run: impl FnMut(I) -> T) {
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let (input, started_at) = (prepare(), Instant::now());
        std::hint::black_box(run(input));
        started_at.elapsed()
    });
    durations.sort();
    println!("{name:<40}{:>8} µs", durations[SAMPLE_COUNT / 2].as_micros());
}

fn main() -> anyhow::Result<()> {
    let mut network = TestNetwork::default();
    let auctions: Vec<_> =
        (0..TRADE_COUNT).map(|index| network.create_bond_auction(&index.to_string())).collect();
    let (configuration, batch) = (network.configuration.clone(), network.certify_auctions(0, &auctions));
    let (body, encoded) =
        (batch.body.clone().context("no body")?, encode(&CertifiedBatch { body: None, ..batch.clone() }));
    let verified = VerifiedBatch::new(&configuration, 0, &batch, &mut network.rng)?;
    let create_draft = |()| {
        let trades = body.decode_trades(&batch.manifest, 0..TRADE_COUNT).into_iter().flatten().enumerate();
        let drafts = trades.map(|(index, derived)| verified.create_draft(index, derived, Mode::Optimistic));
        BatchDraft::new(&configuration, 0, drafts.collect())
    };
    let digest = create_draft(()).compute_digest(&configuration);

    println!(
        "{TRADE_COUNT} trades with three quotes: {} bytes, and {} in the body",
        encoded.len(),
        body.0.len()
    );
    measure_step(
        "decode the manifest (7 members)",
        || (),
        |()| borsh::from_slice::<CertifiedBatch>(&encoded),
    );
    measure_step(
        "verify (7 members)",
        || (),
        |()| VerifiedBatch::new(&configuration, 0, &batch, &mut network.rng),
    );
    measure_step("copy witnesses (7 members)", || (), |()| verified.create_defences());
    measure_step("hash the body (1 member)", || (), |()| body.compute_digest());
    measure_step("decode the body and draft (1 member)", || (), create_draft);

    let shares = simulate_key_generation(
        configuration.venues[0].instruction_nodes,
        &derive_test_secret("key generation"),
    )?;
    let mut generator = NonceGenerator::new(&derive_test_secret("nonces"));
    measure_step("create nonces (3 members)", || (), |()| generator.create_nonces(&shares[0]));
    let mut create_signers = || {
        let nonces = [0, 1, 2].map(|index| generator.create_nonces(&shares[index]));
        ([0, 1, 2].map(|index| (index as u8, nonces[index].get_commitment())), nonces)
    };
    measure_step(
        "decode commitments and sign (3 members)",
        &mut create_signers,
        |(signers, [nonces, ..])| SigningAttempt::new(&digest, &signers, &nonces)?.sign(&shares[0], nonces),
    );
    let (signers, nonces) = create_signers();
    let attempt = SigningAttempt::new(&digest, &signers, &nonces[0])?;
    let mut signature_shares = Vec::new();
    for ((index, key_share), nonces) in (0..).zip(&shares).zip(nonces) {
        signature_shares.push((index, attempt.sign(key_share, nonces)?));
    }
    measure_step("aggregate (1 member)", || (), |()| attempt.aggregate(&shares[0], &signature_shares));
    signature_shares[1].1 = SignatureShare([1; 32]);
    measure_step(
        "aggregate and find an invalid share",
        || (),
        |()| attempt.aggregate(&shares[0], &signature_shares),
    );
    Ok(())
}
