//! Domain-separated BLAKE3 hashing of borsh values.

use std::cell::Cell;

use borsh::BorshSerialize;

/// Largest encoding buffer, in bytes, that a thread keeps between calls.
const MAX_RETAINED_BUFFER_SIZE: usize = 1 << 20;

crate::define_bytes!(
    /// A 256-bit BLAKE3 digest.
    #[derive(Default)]
    pub struct Digest([u8; 32])
);

/// Hashes the borsh encoding of `value`, prefixed by the length and the bytes of `domain`.
pub fn hash(domain: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    with_encoding(&(domain, value), |bytes| Digest(blake3::hash(bytes).into()))
}

/// Passes the borsh encoding of `value` to `consume`. One contiguous input lets BLAKE3 use SIMD across chunks.
pub(crate) fn with_encoding<T>(value: &impl BorshSerialize, consume: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    // Taking the buffer keeps this re-entrant for serializers that hash.
    let mut buffer = BUFFER.take();
    buffer.clear();
    value.serialize(&mut buffer).expect("borsh encoding into a Vec does not fail");
    let result = consume(&mut buffer);
    if buffer.capacity() <= MAX_RETAINED_BUFFER_SIZE {
        BUFFER.set(buffer);
    }
    result
}
