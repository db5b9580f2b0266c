//! A Bloom filter of every order that has finally failed, which outlasts the ring of pages.
//!
//! Each whole page carries the shard of its position in the ring. Before a page is overwritten, every other position
//! has been written since, so the ring still has its failures' bits.

use std::collections::BTreeMap;

use super::PAGE_COUNT;
use crate::finished::Key;

pub(super) const SHARD_BYTES: usize = 16 << 10;
const BITS_PER_KEY: u32 = 6;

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

    /// Returns the number of the first page from `first_number` on that carries the shard of `key`.
    pub fn find_page_number(key: Key, first_number: u64) -> u64 {
        let (position, page_count) = (u64::from(locate_bits(key).0), u64::from(PAGE_COUNT));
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

    #[test]
    fn match_every_key_and_few_others_with_ten_million_failures() {
        let generate_keys = |seed, count| {
            let mut rng = ChaCha12Rng::seed_from_u64(seed);
            // One shard has its share of the failures.
            (0..count).map(move |_| (rng.random::<u128>() & !u128::from(PAGE_COUNT - 1)).to_le_bytes())
        };
        let (mut filter, key_count) = (FailureFilter::default(), 10_000_000 / usize::from(PAGE_COUNT));
        generate_keys(1, key_count).for_each(|key| filter.insert_key(key));

        assert!(generate_keys(1, key_count).all(|key| filter.may_contain_key(key)));
        let match_count = generate_keys(2, 100_000).filter(|key| filter.may_contain_key(*key)).count();
        assert!(match_count < 300, "{match_count} of 100,000 other keys match");
    }
}
