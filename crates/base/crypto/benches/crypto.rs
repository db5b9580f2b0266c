//! Single-threaded cost of each operation. Run `cargo bench -p vireo-crypto [-- FILTER]`.
//!
//! With `--cold`, each sample starts with the core's own caches evicted.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use vireo_crypto::{
    Blinding, Digest, MerkleTree, Opening, OpeningBatch, PRICE_SCALE, Point, Product, ProofBatch,
    ProofScheme, PublicKey, Relation, Secret, Signature, SignatureBatch, SigningKey, commit_all,
    compress_all, decompress_all, get_backend_name, hash, hash_all, prove, sign_all, sum_expansions,
};

const MIN_DURATION: Duration = Duration::from_millis(100);
const MIN_SAMPLE_COUNT: usize = 5;
const BATCH_SIZES: [usize; 4] = [1, 3, 8, 96];

fn is_selected(name: &str) -> bool {
    std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'))
        .is_none_or(|filter| name.contains(&filter))
}

/// Prints the minimum and median time of `operation`, divided by `item_count`.
fn measure<T>(name: &str, item_count: usize, mut operation: impl FnMut() -> T) {
    if !is_selected(name) {
        return;
    }
    let is_cold = std::env::args().any(|argument| argument == "--cold");
    let mut eviction_buffer = vec![1u8; if is_cold { 4 << 20 } else { 0 }];
    let (start, mut samples) = (Instant::now(), Vec::new());
    while samples.len() < MIN_SAMPLE_COUNT || start.elapsed() < MIN_DURATION {
        black_box(&mut eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let sample_start = Instant::now();
        black_box(operation());
        samples.push(sample_start.elapsed().as_secs_f64() * 1e6 / item_count as f64);
    }
    samples.sort_by(f64::total_cmp);
    println!("{name:<68}{:>12.2}{:>12.2}", samples[0], samples[samples.len() / 2]);
}

/// Creates seven values and one product for each trade.
fn create_trades(trade_count: usize, rng: &mut ChaCha20Rng) -> Relation<Opening> {
    let mut relation = Relation::default();
    for first in (0..trade_count).map(|trade| 7 * trade) {
        let [quantity, price, accrued] = [40, 44, 30].map(|bits| rng.random_range(0..1u64 << bits));
        let scale = u128::from(PRICE_SCALE);
        let cash = ((u128::from(quantity) * u128::from(price) + scale / 2) / scale) as u64 + accrued;
        let amounts = [quantity, price, cash, accrued, rng.random(), rng.random(), rng.random()];
        relation.values.extend(amounts.map(|amount| Opening::new(amount, Blinding::generate(rng))));
        relation.products.push(Product {
            quantity: first,
            price: first + 1,
            cash: first + 2,
            accrued: first + 3,
        });
    }
    relation
}

/// Creates the relation of a payment.
fn create_outputs(output_count: usize, rng: &mut ChaCha20Rng) -> Relation<Opening> {
    let values = (0..output_count).map(|_| Opening::new(rng.random(), Blinding::generate(rng)));
    Relation { values: values.collect(), products: Vec::new() }
}

fn measure_proofs(scheme: ProofScheme, relation: Relation<Opening>, rng: &mut ChaCha20Rng) {
    let (unit, item_count) = match relation.products.len() {
        0 => ("output", relation.values.len()),
        product_count => ("trade", product_count),
    };
    let name = format!("{scheme}, {item_count} {unit}s a proof, per {unit}:");
    if !is_selected(&name) {
        return;
    }
    let context = Digest::default();
    let values = relation.values.iter().map(Opening::compute_point).collect();
    let points = Relation { values, products: relation.products.clone() };
    let proof = prove(scheme, &context, &relation, rng).expect("the relation holds");
    measure(&format!("{name} prove ({} B)", proof.0.len() / item_count), item_count, || {
        prove(scheme, &context, &relation, rng)
    });
    for proof_count in [1, 4, 15] {
        measure(&format!("{name} verify {proof_count}"), item_count * proof_count, || {
            let mut batch = ProofBatch::new(scheme);
            for _ in 0..proof_count {
                batch.add(&context, &points, &proof).expect("the proof is well formed");
            }
            batch.verify(rng).expect("the proofs are valid");
        });
    }
}

fn measure_signatures(rng: &mut ChaCha20Rng) {
    let keys: Vec<_> = (0..1_024).map(|_| SigningKey::generate(rng)).collect();
    let digest = Digest(rng.random());
    let items: Vec<_> = keys.iter().map(|key| (key.get_public_key(), key.sign(&digest))).collect();
    for size in BATCH_SIZES {
        let requests: Vec<_> = keys[..size].iter().map(|key| (key, digest)).collect();
        measure(&format!("signature: sign {size}, each"), size, || sign_all(&requests));
    }
    let mut verify_items = |items: &[(PublicKey, Signature)], size| {
        let mut batch = SignatureBatch::new();
        for (key, signature) in items.iter().cycle().take(size) {
            batch.add(key, &digest, signature);
        }
        batch.verify(rng).expect("the signatures are valid");
    };
    for (size, key_count) in [(1, 1), (2, 2), (5, 5), (11, 11), (25, 25), (64, 64), (64, 16), (256, 256)] {
        measure(&format!("signature: verify {size} under {key_count} keys, each"), size, || {
            verify_items(&items[..key_count], size);
        });
    }
    for size in [1, 5, 11] {
        // The keys outnumber the cache, so after one pass each has been evicted before it recurs.
        items.chunks_exact(size).for_each(|chunk| verify_items(chunk, size));
        let mut chunks = items.chunks_exact(size).cycle();
        measure(&format!("signature: verify {size} under new keys, each"), size, || {
            verify_items(chunks.next().expect("a cycle does not end"), size);
        });
    }
}

fn measure_commitments(rng: &mut ChaCha20Rng) {
    let openings: Vec<_> = (0..256).map(|_| Opening::new(rng.random(), Blinding::generate(rng))).collect();
    let commitments = commit_all(&openings);
    let points = decompress_all(&commitments).expect("the commitments are valid");
    measure("commitment: add", points.len(), || points.iter().copied().sum::<Point>());
    for size in BATCH_SIZES {
        measure(&format!("commitment: commit {size}, each"), size, || commit_all(&openings[..size]));
        measure(&format!("commitment: decompress {size}, each"), size, || {
            decompress_all(&commitments[..size])
        });
        measure(&format!("commitment: compress {size}, each"), size, || compress_all(&points[..size]));
    }
    for size in [1, 4, 8, 12, 16, 24, 32, 256] {
        measure(&format!("commitment: check {size} openings, each"), size, || {
            let mut batch = OpeningBatch::new();
            for (commitment, opening) in commitments.iter().zip(&openings).take(size) {
                batch.add(commitment, opening);
            }
            batch.verify(rng).expect("the openings match");
        });
    }
}

fn measure_hashes(rng: &mut ChaCha20Rng) {
    let leaves: Vec<_> = (0..1024).map(|_| Digest(rng.random())).collect();
    measure("hash: one digest", leaves.len(), || leaves.iter().map(|leaf| hash("bench", leaf)).max());
    for (byte_count, size) in [(32, 4), (32, 256), (128, 256), (1_000, 4), (1_000, 256)] {
        let messages = vec![vec![7u8; byte_count]; size];
        measure(&format!("hash: {size} messages of {byte_count} B, each"), size, || {
            hash_all("bench", &messages)
        });
    }
    measure("hash: sum of 256 expansions, each", 256, || sum_expansions(&[1; 32], &leaves[..256]));
    measure("hash: long input, per KiB", leaves.len() / 32, || hash("bench", &leaves));
    measure("hash: Merkle tree, per leaf", leaves.len(), || MerkleTree::new(leaves.clone()));
    let secret = Secret::generate(rng);
    measure("hash: derive_blinding", leaves.len(), || {
        leaves.iter().map(|leaf| secret.derive_blinding("bench", leaf)).collect::<Vec<_>>()
    });
}

fn main() {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .expect("no pool exists");
    println!("{:<68}{:>12}{:>12}", format!("backend {}", get_backend_name()), "min µs", "median µs");
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    measure_hashes(rng);
    measure_signatures(rng);
    measure_commitments(rng);
    for &scheme in ProofScheme::ALL {
        let is_quick = |&item_count: &usize| scheme != ProofScheme::BulletproofsPlus || item_count <= 32;
        for trade_count in [1, 5, 20, 96, 150].into_iter().filter(is_quick) {
            measure_proofs(scheme, create_trades(trade_count, rng), rng);
        }
        for output_count in [2, 32, 256, 4096].into_iter().filter(is_quick) {
            measure_proofs(scheme, create_outputs(output_count, rng), rng);
        }
    }
}
