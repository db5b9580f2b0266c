//! Multiples of recent public keys, with which a verification needs a half or a quarter of the doublings.

use std::collections::HashMap;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{Encoding, Integer, Point};

/// The keys of one generation. Both together take at most 5.5 MiB.
const MAX_GENERATION_KEY_COUNT: usize = 4096;

/// With its sign, a digit string of one part takes 64 bits and that of two parts 127, which fill whole windows.
const PART_BITS: usize = 63;
const PART_COUNT: usize = 4;

/// `2^(PART_BITS·i)·A` for each part `i` of a scalar.
pub(super) type Multiples = [Point; PART_COUNT];

/// An entry is a function of its key alone, so the cache affects no result.
#[derive(Default)]
pub(super) struct KeyCache {
    current: HashMap<Encoding, Box<Multiples>>,
    /// The keys that have not been used since `current` was last full.
    previous: HashMap<Encoding, Box<Multiples>>,
}

impl KeyCache {
    /// Locks the cache that all threads of the process share.
    pub fn lock() -> MutexGuard<'static, Self> {
        static CACHE: LazyLock<Mutex<KeyCache>> = LazyLock::new(Mutex::default);
        CACHE.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn find_multiples(&mut self, key: &Encoding) -> Option<Multiples> {
        if let Some(multiples) = self.current.get(key) {
            return Some(**multiples);
        }
        let multiples = *self.previous.remove(key)?;
        self.insert(*key, multiples);
        Some(multiples)
    }

    pub fn insert(&mut self, key: Encoding, multiples: Multiples) {
        if self.current.len() == MAX_GENERATION_KEY_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(key, Box::new(multiples));
    }
}

/// Computes the multiples of each of `points`, and overwrites `points`.
pub(super) fn compute_multiples(kernel: Kernel, points: &mut [Point]) -> Vec<Multiples> {
    let mut entries: Vec<Multiples> = points.iter().map(|&point| [point; _]).collect();
    for part in 1..PART_COUNT {
        kernel.double_points(points, PART_BITS);
        entries.iter_mut().zip(&*points).for_each(|(multiples, &point)| multiples[part] = point);
    }
    entries
}

/// Yields terms whose sum is `scalar·A`, each for `step` parts, where `step` is 1 or 2. `scalar` is below `2^253`.
pub(super) fn split_term(
    scalar: &Integer,
    multiples: &Multiples,
    step: usize,
) -> impl Iterator<Item = (Integer, Point)> {
    let [low, high] = [0, 2].map(|index| u128::from(scalar[index]) | u128::from(scalar[index + 1]) << 64);
    (0..PART_COUNT).step_by(step).map(move |part| {
        let offset = (part * PART_BITS) as u32;
        let mut bits = match offset.checked_sub(u128::BITS) {
            Some(high_offset) => high >> high_offset,
            None => low >> offset | high.unbounded_shl(u128::BITS - offset),
        };
        if part + step < PART_COUNT {
            bits &= (1 << (step * PART_BITS)) - 1;
        }
        ([bits as u64, (bits >> 64) as u64, 0, 0], multiples[part])
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

    use super::*;

    #[test]
    fn split_a_term_into_parts_with_the_same_sum() {
        for kernel in Kernel::list_available() {
            let point = kernel.decode_edwards(&[ED25519_BASEPOINT_COMPRESSED.0]).unwrap()[0];
            let multiples = compute_multiples(kernel, &mut [point])[0];
            let powers =
                (0..253).map(|bit| std::array::from_fn(|word| u64::from(word == bit / 64) << (bit % 64)));
            for scalar in powers.chain([[0; 4], [u64::MAX, u64::MAX, u64::MAX, u64::MAX >> 3]]) {
                let expected = kernel.combine_public(&mut std::iter::once((scalar, point)));
                let sums =
                    [1, 2].map(|step| kernel.combine_public(&mut split_term(&scalar, &multiples, step)));
                assert_eq!(
                    kernel.encode_edwards(&sums),
                    kernel.encode_edwards(&[expected; 2]),
                    "{scalar:x?}"
                );
            }
        }
    }

    #[test]
    fn keep_a_key_that_recurs_and_evict_the_others() {
        let create_key =
            |index: usize| std::array::from_fn(|byte| index.unbounded_shr(8 * byte as u32) as u8);
        let mut cache = KeyCache::default();
        for index in 0..3 * MAX_GENERATION_KEY_COUNT {
            cache.insert(create_key(index), [Point::IDENTITY; _]);
            assert!(cache.find_multiples(&create_key(0)).is_some());
            assert!(cache.current.len() + cache.previous.len() <= 2 * MAX_GENERATION_KEY_COUNT);
        }
        assert!(cache.find_multiples(&create_key(1)).is_none());
    }
}
