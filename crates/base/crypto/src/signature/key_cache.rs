//! Multiples of recent public keys, with which a verification needs a half or a quarter of the doublings.

use std::cell::RefCell;
use std::collections::HashMap;

use vireo_kernel::Backend as Kernel;
use vireo_kernel::curve::{Encoding, Point};

/// The capacity of one thread's cache, which then takes about 360 KiB.
const MAX_KEY_COUNT: usize = 512;

/// `2^(64·i)·A` for each word `i` of a scalar.
type Multiples = [Point; 4];

/// An entry is a function of its key alone, so the cache affects no result.
#[derive(Default)]
pub(super) struct KeyCache(HashMap<Encoding, Box<Multiples>>);

impl KeyCache {
    /// Passes the calling thread's cache to `operation`.
    pub fn with_current<T>(operation: impl FnOnce(&mut Self) -> T) -> T {
        thread_local!(static CACHE: RefCell<KeyCache> = RefCell::default());
        CACHE.with_borrow_mut(operation)
    }

    /// Makes room for all of `keys`, and returns those that must be inserted.
    pub fn reserve_missing(&mut self, keys: &[Encoding]) -> Vec<Encoding> {
        if self.0.len() + keys.len() > MAX_KEY_COUNT {
            self.0.clear();
        }
        keys.iter().copied().filter(|key| !self.0.contains_key(key)).collect()
    }

    /// Inserts `keys`, which decode to `points`, and overwrites `points`.
    pub fn insert_keys(&mut self, kernel: Kernel, keys: &[Encoding], points: &mut [Point]) {
        let mut entries: Vec<Box<Multiples>> = points.iter().map(|&point| Box::new([point; _])).collect();
        for word_index in 1..4 {
            kernel.double_points(points, u64::BITS as usize);
            entries.iter_mut().zip(&*points).for_each(|(multiples, &point)| multiples[word_index] = point);
        }
        self.0.extend(keys.iter().copied().zip(entries));
    }

    pub fn get_multiples(&self, key: &Encoding) -> &Multiples {
        &self.0[key]
    }
}
