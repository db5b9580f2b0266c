//! Groups generators by their secret digits, without a branch or a memory index that depends on one.
//!
//! A commitment to any function of the digits is then a combination of one point for each possible digit, with
//! public coefficients. That replaces a constant-time multiplication for each digit.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable};
use zeroize::{DefaultIsZeroes, Zeroizing};

use crate::field::FieldElement;

#[derive(Clone, Copy, Default)]
struct Entry {
    key: u32,
    point: RistrettoPoint,
}

impl DefaultIsZeroes for Entry {}

/// For each possible digit `t`, the number of digits that are at least `t`, and the sum of their generators.
pub struct CumulativeHistogram(Zeroizing<Vec<Entry>>);

impl CumulativeHistogram {
    /// Builds the histogram of `digits`, which must be below `base`.
    pub fn new(digits: &[u8], generators: &[RistrettoPoint], base: usize) -> Self {
        // Keys order the digits downwards, and put one marker (an odd key) after each group of equal digits.
        let max_digit = base as u32 - 1;
        let items = digits
            .iter()
            .zip(generators)
            .map(|(&digit, &point)| Entry { key: (max_digit ^ u32::from(digit)) << 1, point });
        let markers = (0..=max_digit).map(|rank| Entry { key: rank << 1 | 1, ..Entry::default() });
        let mut entries = Zeroizing::new(items.chain(markers).collect::<Vec<_>>());
        sort_by_key(&mut entries);

        let mut total = Entry::default();
        for entry in entries.iter_mut() {
            let is_marker = entry.key & 1;
            total = Entry { key: total.key + (is_marker ^ 1), point: total.point + entry.point };
            *entry = Entry {
                key: u32::conditional_select(&0, &total.key, Choice::from(is_marker as u8)),
                ..total
            };
        }
        // A marker's key counts the items before it, which is also its distance from its index among markers.
        move_forward_by_key(&mut entries);
        Self(Zeroizing::new(entries[..base].iter().rev().copied().collect()))
    }

    /// Counts the digits that equal `digit`.
    pub fn count_digit(&self, digit: usize) -> u32 {
        self.0[digit].key - self.0.get(digit + 1).map_or(0, |entry| entry.key)
    }

    /// Computes `Σ digits[i]·generators[i]`.
    pub fn combine_digits(&self) -> RistrettoPoint {
        self.0[1..].iter().map(|entry| entry.point).sum()
    }

    /// Computes `Σ table[digits[i]]·generators[i]` for a public `table`.
    pub fn combine_table(&self, table: &[FieldElement]) -> RistrettoPoint {
        let previous = |digit: usize| digit.checked_sub(1).map_or(FieldElement::ZERO, |digit| table[digit]);
        let steps = table.iter().enumerate().map(|(digit, &entry)| Scalar::from(entry - previous(digit)));
        // The time varies with the public scalars only: point addition is complete and does not branch.
        RistrettoPoint::vartime_multiscalar_mul(steps, self.0.iter().map(|entry| &entry.point))
    }
}

/// Swaps the entries at `low < high` if the lowest bit of `condition` is set.
#[inline]
fn swap_if(entries: &mut [Entry], low: usize, high: usize, condition: u32) {
    let (head, tail) = entries.split_at_mut(high);
    let choice = Choice::from(condition as u8 & 1);
    u32::conditional_swap(&mut head[low].key, &mut tail[0].key, choice);
    RistrettoPoint::conditional_swap(&mut head[low].point, &mut tail[0].point, choice);
}

/// Sorts by keys below `2^31` with Batcher's merge exchange network (Knuth, algorithm 5.2.2M).
fn sort_by_key(entries: &mut [Entry]) {
    let bit_count = entries.len().next_power_of_two().ilog2();
    for bit in (0..bit_count).rev() {
        let stride = 1 << bit;
        let merge_passes = (bit + 1..bit_count).rev().map(|upper_bit| ((1 << upper_bit) - stride, stride));
        for (distance, selector) in std::iter::once((stride, 0)).chain(merge_passes) {
            for low in (0..entries.len() - distance).filter(|low| low & stride == selector) {
                let is_inverted = entries[low + distance].key.wrapping_sub(entries[low].key) >> 31;
                swap_if(entries, low, low + distance, is_inverted);
            }
        }
    }
}

/// Moves each entry `key` indexes towards the start, one bit of `key` in each pass. The entries to move never
/// collide, provided that their destinations are consecutive and in order.
fn move_forward_by_key(entries: &mut [Entry]) {
    for bit in 0..entries.len().next_power_of_two().ilog2() {
        for high in 1 << bit..entries.len() {
            swap_if(entries, high - (1 << bit), high, entries[high].key >> bit);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::proof::lookup::ROW_GENERATORS;
    use crate::proof::tests::create_rng;

    #[test]
    fn matches_direct_computation() {
        let rng = &mut create_rng();
        for base in [16, 256] {
            let table: Vec<_> = (0..base).map(|_| FieldElement::generate(rng)).collect();
            for length in [0, 1, 2, 15, 16, 17, 255, 256, 257, 768, 769, 1024] {
                for range in [0..1, base - 1..base, 3..6, 0..base] {
                    let digits: Vec<u8> =
                        (0..length).map(|_| rng.random_range(range.clone()) as u8).collect();
                    let combine = |map: &dyn Fn(&u8) -> Scalar| {
                        RistrettoPoint::vartime_multiscalar_mul(
                            digits.iter().map(map),
                            &ROW_GENERATORS[..length],
                        )
                    };
                    let histogram = CumulativeHistogram::new(&digits, &ROW_GENERATORS, base);
                    assert_eq!(histogram.combine_digits(), combine(&|&digit| digit.into()));
                    assert_eq!(
                        histogram.combine_table(&table),
                        combine(&|&digit| table[usize::from(digit)].into())
                    );
                    for digit in 0..base {
                        let expected = digits.iter().filter(|&&other| usize::from(other) == digit).count();
                        assert_eq!(histogram.count_digit(digit) as usize, expected);
                    }
                }
            }
        }
    }
}
