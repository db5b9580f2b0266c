//! Prints the CPU time of each step of the quorum's work, other than proving.

use std::time::Instant;

use vireo_instruction::{VerifiedBatch, signing::*, simulate_key_generation};
use vireo_market::messages::CertifiedBatch;
use vireo_protocol::{Mode, wire::encode};
use vireo_prover::{
    BatchDraft, DefenceBatch, derive_trade,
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
    let decisions: Vec<_> = auctions.iter().flat_map(derive_trade).map(|derived| derived.decision).collect();
    let certificate = (*network.certify_decisions(0, decisions.clone())[0].certificate).clone();
    let cash = auctions.iter().flat_map(derive_trade).map(|derived| derived.trade.cash).collect();
    let batch = CertifiedBatch { certificate, decisions, auctions, cash };
    let (configuration, encoded) = (network.configuration.clone(), encode(&batch));
    let verified = VerifiedBatch::new(&configuration, 0, &batch, &mut network.rng)?;
    let create_draft = |()| {
        BatchDraft::new(
            &configuration,
            0,
            (0..TRADE_COUNT).map(|index| verified.create_draft(index, Mode::Optimistic)).collect(),
        )
    };
    let digest = create_draft(()).compute_digest(&configuration);

    println!("a batch of {TRADE_COUNT} auctions with three quotes, {} bytes", encoded.len());
    measure_step("decode (7 members)", || (), |()| borsh::from_slice::<CertifiedBatch>(&encoded));
    measure_step(
        "verify (3 members)",
        || (),
        |()| VerifiedBatch::new(&configuration, 0, &batch, &mut network.rng),
    );
    measure_step(
        "  of which derive_trade",
        || (),
        |()| batch.auctions.iter().map(derive_trade).collect::<Vec<_>>(),
    );
    measure_step("extract witnesses (4 members)", || (), |()| DefenceBatch::from_certified(&batch));
    measure_step("draft (1 member)", || (), create_draft);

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
