//! Domain-separated BLAKE3 hashing of borsh values.

use std::cell::Cell;

use borsh::BorshSerialize;
pub use vireo_kernel::hash::EXPANSION_WORD_COUNT;
use vireo_kernel::hash::HashBatch;

use crate::backend::get_kernel;

/// Largest encoding buffer, in bytes, that a thread keeps between calls.
const MAX_RETAINED_BUFFER_SIZE: usize = 1 << 20;

/// Fewer messages than this are faster to hash one by one.
const MIN_BATCH_SIZE: usize = 5;

crate::define_bytes!(
    /// A 256-bit BLAKE3 digest.
    #[derive(Default)]
    pub struct Digest([u8; 32])
);

/// Hashes the borsh encoding of `value`, prefixed by the length and the bytes of `domain`.
pub fn hash(domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    with_encoding(&(domain, value), |bytes| Digest(blake3::hash(bytes).into()))
}

/// Computes [`hash`] of `values` together, which for short values is several times faster than one by one.
pub fn hash_all<T: BorshSerialize>(domain: &'static str, values: impl IntoIterator<Item = T>) -> Vec<Digest> {
    let values = values.into_iter();
    let Some(mut batch) = create_batch(&values) else {
        return values.map(|value| hash(domain, &value)).collect();
    };
    values.for_each(|value| batch.push_public(None, |bytes| append_encoding(bytes, &(domain, value))));
    batch.finalize().into_iter().map(Digest).collect()
}

/// Expands the borsh encoding of each of `values` with BLAKE3 under a public `key`, reads the outputs as little-endian
/// 16-bit words, and returns their wrapping sums by index.
pub fn sum_expansions(key: &[u8; 32], values: &[impl BorshSerialize]) -> [u16; EXPANSION_WORD_COUNT] {
    if let Some(kernel) = get_kernel() {
        let mut batch = HashBatch::new(kernel.get_hash_arch(), values.len());
        values.iter().for_each(|value| batch.push_public(Some(key), |bytes| append_encoding(bytes, value)));
        return batch.sum_expansions();
    }
    let (mut sums, mut words) = ([0u16; _], [[0; 2]; EXPANSION_WORD_COUNT]);
    for value in values {
        let mut output =
            with_encoding(value, |bytes| blake3::Hasher::new_keyed(key).update(bytes).finalize_xof());
        output.fill(words.as_flattened_mut());
        sums.iter_mut()
            .zip(&words)
            .for_each(|(sum, &word)| *sum = sum.wrapping_add(u16::from_le_bytes(word)));
    }
    sums
}

/// Returns a batch for `messages`, or `None` if the library should hash them.
pub(crate) fn create_batch(messages: &impl Iterator) -> Option<HashBatch> {
    let (min_count, max_count) = messages.size_hint();
    let kernel = get_kernel().filter(|_| max_count.is_none_or(|count| count >= MIN_BATCH_SIZE))?;
    Some(HashBatch::new(kernel.get_hash_arch(), min_count))
}

/// Computes the keyed BLAKE3 hash of each of `messages`, under a public `key`.
pub(crate) fn hash_all_keyed(key: &[u8; 32], messages: impl Iterator<Item: AsRef<[u8]>>) -> Vec<Digest> {
    let Some(mut batch) = create_batch(&messages) else {
        return messages.map(|message| Digest(blake3::keyed_hash(key, message.as_ref()).into())).collect();
    };
    messages
        .for_each(|message| batch.push_public(Some(key), |bytes| bytes.extend_from_slice(message.as_ref())));
    batch.finalize().into_iter().map(Digest).collect()
}

#[inline(always)]
fn append_encoding(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("borsh encoding into a Vec does not fail");
}

/// Passes the borsh encoding of `value` to `consume`. One contiguous input lets BLAKE3 use SIMD across chunks.
pub(crate) fn with_encoding<T>(value: &impl BorshSerialize, consume: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    // Taking the buffer keeps this re-entrant for serializers that hash.
    let mut buffer = BUFFER.take();
    buffer.clear();
    append_encoding(&mut buffer, value);
    let result = consume(&mut buffer);
    if buffer.capacity() <= MAX_RETAINED_BUFFER_SIZE {
        BUFFER.set(buffer);
    }
    result
}
