//! A Bloom filter of every order that has finally failed, which outlasts the ring of pages.
//!
//! Each whole page carries the shard of its position in the ring. Before a page is overwritten, every other position
//! has been written since, so the ring still has its failures' bits.

use std::collections::BTreeMap;

use super::PAGE_COUNT;
use crate::finished::Key;

pub(super) const SHARD_BYTES: usize = 16 << 10;
const BITS_PER_KEY: u32 = 6;
/// A shard with this many set bits matches 0.4% of all keys. About 11 million failures set them.
const MAX_SET_BIT_COUNT: u32 = 8 * SHARD_BYTES as u32 * 2 / 5;

pub(super) type Shard = [u8; SHARD_BYTES];

/// The shards by position. An absent one has no bit set.
#[derive(Default)]
pub(super) struct FailureFilter(BTreeMap<u16, Box<Shard>>);

/// Returns the position of the shard of `key`, and the byte index and mask of each of its bits. A key is pseudorandom.
fn locate_bits(key: Key) -> (u16, impl Iterator<Item = (usize, u8)>) {
    let (number, bit_count) = (u128::from_le_bytes(key), 8 * SHARD_BYTES as u128);
    let bits = (0..BITS_PER_KEY).map(move |index| {
        let bit_index = (number / u128::from(PAGE_COUNT) / bit_count.pow(index) % bit_count) as usize;
        (bit_index / 8, 1 << (bit_index % 8))
    });
    ((number % u128::from(PAGE_COUNT)) as u16, bits)
}

pub(crate) fn find_filter_position(key: Key) -> u16 {
    locate_bits(key).0
}

impl FailureFilter {
    pub fn insert_key(&mut self, key: Key) {
        let (position, bits) = locate_bits(key);
        let shard = self.update_shard(position);
        bits.for_each(|(index, mask)| shard[index] |= mask);
    }

    pub fn may_contain_key(&self, key: Key) -> bool {
        let (position, mut bits) = locate_bits(key);
        self.0.get(&position).is_some_and(|shard| bits.all(|(index, mask)| shard[index] & mask != 0))
    }

    /// Like [`Self::may_contain_key`], but false if the key's shard is so full that it would match many unused keys.
    pub fn is_key_likely_contained(&self, key: Key) -> bool {
        let count_set_bits =
            || self.get_shard(find_filter_position(key)).iter().map(|byte| byte.count_ones()).sum::<u32>();
        self.may_contain_key(key) && count_set_bits() <= MAX_SET_BIT_COUNT
    }

    /// Returns the number of the first page from `first_number` on that carries the shard of `key`.
    pub fn find_page_number(key: Key, first_number: u64) -> u64 {
        let (position, page_count) = (u64::from(find_filter_position(key)), u64::from(PAGE_COUNT));
        first_number + (position + page_count - first_number % page_count) % page_count
    }

    pub fn merge_shard(&mut self, position: u16, other: &Shard) {
        self.update_shard(position).iter_mut().zip(other).for_each(|(byte, other_byte)| *byte |= other_byte);
    }

    pub fn get_shard(&self, position: u16) -> &Shard {
        self.0.get(&position).map_or(&[0; SHARD_BYTES], |shard| shard)
    }

    fn update_shard(&mut self, position: u16) -> &mut Shard {
        self.0.entry(position).or_insert_with(|| Box::new([0; SHARD_BYTES]))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};

    use super::*;

    fn generate_keys(seed: u64, count: usize) -> impl Iterator<Item = Key> {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        (0..count).map(move |_| (rng.random::<u128>() & !u128::from(PAGE_COUNT - 1)).to_le_bytes())
    }

    /// Returns a filter of which one shard has its share of `failure_count` keys, and those keys.
    fn create_filter(failure_count: usize) -> (FailureFilter, Vec<Key>) {
        let (mut filter, keys) = (
            FailureFilter::default(),
            Vec::from_iter(generate_keys(1, failure_count / usize::from(PAGE_COUNT))),
        );
        keys.iter().for_each(|key| filter.insert_key(*key));
        (filter, keys)
    }

    #[test]
    fn match_every_key_and_few_others_with_ten_million_failures() {
        let (filter, keys) = create_filter(10_000_000);

        assert!(keys.iter().all(|key| filter.is_key_likely_contained(*key)));
        let match_count = generate_keys(2, 100_000).filter(|key| filter.may_contain_key(*key)).count();
        assert!(match_count < 300, "{match_count} of 100,000 other keys match");
    }

    #[test]
    fn match_few_unused_keys_after_any_number_of_failures() {
        for failure_count in [11_000_000, 30_000_000, 100_000_000] {
            let filter = create_filter(failure_count).0;
            let match_count =
                generate_keys(2, 10_000).filter(|key| filter.is_key_likely_contained(*key)).count();
            assert!(
                match_count < 60,
                "{match_count} of 10,000 other keys match after {failure_count} failures"
            );
        }
    }

    #[test]
    #[should_panic(expected = "a failed id is not recognized")]
    fn recognize_a_failed_id_after_thirty_million_failures() {
        let (filter, keys) = create_filter(30_000_000);
        assert!(filter.is_key_likely_contained(keys[0]), "a failed id is not recognized");
    }
}
