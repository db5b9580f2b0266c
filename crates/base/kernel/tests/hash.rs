//! Compares the hashes in lanes with those of the `blake3` crate.

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng, seq::SliceRandom};
use vireo_kernel::hash::{Arch, EXPANSION_WORD_COUNT, HashBatch};

fn list_architectures() -> Vec<Arch> {
    let mut architectures = vec![Arch::Scalar, Arch::new()];
    #[cfg(target_arch = "x86_64")]
    architectures.extend(pulp::x86::V3::try_new().map(Arch::V3));
    architectures
}

/// Returns a batch of random messages of `byte_counts` in every mode, and the library's output of each.
fn create_batch(arch: Arch, byte_counts: &[usize]) -> (HashBatch, Vec<blake3::OutputReader>) {
    let (mut rng, mut batch) = (ChaCha12Rng::seed_from_u64(1), HashBatch::new(arch, 0));
    let push_message = |(index, &byte_count)| {
        let (key, message): ([u8; 32], Vec<u8>) =
            (rng.random(), (0..byte_count).map(|_| rng.random::<u8>()).collect());
        // No public message may follow a secret one.
        let mode = if 3 * index < 2 * byte_counts.len() { rng.random_range(0..2) } else { 2 };
        match mode {
            0 | 1 => batch.push_public((mode == 1).then_some(&key), |bytes| bytes.extend(&message)),
            _ => batch.push_secret(&key, &message),
        }
        let mut hasher = if mode == 0 { blake3::Hasher::new() } else { blake3::Hasher::new_keyed(&key) };
        hasher.update(&message).finalize_xof()
    };
    let readers = byte_counts.iter().enumerate().map(push_message).collect();
    (batch, readers)
}

#[test]
fn hash_every_length_and_batch_size_like_the_library() {
    let chunk_boundaries = (3..=18).flat_map(|chunk_count| 1024 * chunk_count - 1..=1024 * chunk_count + 1);
    let mut byte_counts: Vec<usize> = (0..=2_200).chain(chunk_boundaries).collect();
    byte_counts.shuffle(&mut ChaCha12Rng::seed_from_u64(2));
    for arch in list_architectures() {
        for message_count in (0..=34).chain([byte_counts.len()]) {
            let (batch, readers) = create_batch(arch, &byte_counts[..message_count]);
            let mut expected = vec![[0; 64]; message_count];
            readers.into_iter().zip(&mut expected).for_each(|(mut reader, output)| reader.fill(output));
            assert!(batch.finalize() == expected, "{arch:?}, message_count {message_count}");
        }
    }
}

#[test]
fn sum_extended_outputs_like_the_library() {
    for arch in list_architectures() {
        let (batch, readers) = create_batch(arch, &[0, 33, 33, 64, 65, 700, 1_024, 1_025, 5_000]);
        let mut expected = [0u16; EXPANSION_WORD_COUNT];
        for mut reader in readers {
            let mut words = [[0; 2]; EXPANSION_WORD_COUNT];
            reader.fill(words.as_flattened_mut());
            for (sum, word) in expected.iter_mut().zip(words) {
                *sum = sum.wrapping_add(u16::from_le_bytes(word));
            }
        }
        assert_eq!(batch.sum_expansions(), expected, "{arch:?}");
    }
}
