//! Weighted Hamming distances between secret bit strings, in constant time.

pub use pulp::Arch;
use zeroize::Zeroizing;

/// A limb is a non-negative `i16`, for which every vector instruction set has a dot product.
const LIMB_BITS: usize = 15;
const LIMB_COUNT: usize = 9;

/// The size of a weight in bits.
pub const WEIGHT_BITS: usize = LIMB_BITS * LIMB_COUNT;

/// Keeps the sum of one limb of all weights within an `i32`.
const MAX_WEIGHT_COUNT: usize = 1 << 16;

/// The little-endian words of a weight, or of a sum of weights.
pub type Weight = [u64; 3];

/// Sums the public weights of the bits in which two strings differ.
pub struct WeightedDistance {
    arch: Arch,
    /// For each limb index, that limb of every weight, padded with zeros to whole words of the strings.
    limbs: [Vec<i16>; LIMB_COUNT],
    /// One element for each bit of the latest two strings.
    differences: Zeroizing<Vec<i16>>,
}

impl WeightedDistance {
    /// # Panics
    /// If there are over 65,536 `weights`, or one has over [`WEIGHT_BITS`] bits.
    pub fn new(arch: Arch, weights: &[Weight]) -> Self {
        assert!(weights.len() <= MAX_WEIGHT_COUNT, "{} weights can overflow a sum", weights.len());
        let length = weights.len().next_multiple_of(64);
        let mut limbs: [_; LIMB_COUNT] = std::array::from_fn(|_| vec![0; length]);
        for (index, &[low, middle, high]) in weights.iter().enumerate() {
            assert!(high >> (WEIGHT_BITS - 128) == 0, "weight {index} has over {WEIGHT_BITS} bits");
            let value = u128::from(low) | u128::from(middle) << 64;
            for (limb_index, limbs) in limbs.iter_mut().enumerate() {
                limbs[index] = (value >> (LIMB_BITS * limb_index)) as i16 & i16::MAX;
            }
            limbs[LIMB_COUNT - 1][index] |= (high as i16) << (128 % LIMB_BITS);
        }
        Self { arch, limbs, differences: Zeroizing::new(vec![0; length]) }
    }

    /// Computes `Σ weights[i]·(left[i] xor right[i])`, where bit 0 is the lowest bit of the first word.
    ///
    /// # Panics
    /// Unless each string has the fewest words that hold one bit for each weight.
    pub fn compute_distance(&mut self, left: &[u64], right: &[u64]) -> Weight {
        assert_eq!([left.len(), right.len()], [self.differences.len() / 64; 2]);
        let arch = self.arch;
        join_limbs(arch.dispatch(LimbSums { distance: self, left, right }))
    }
}

/// A closure in its place is not inlined into `dispatch`, and is then compiled without the vector instructions.
struct LimbSums<'a> {
    distance: &'a mut WeightedDistance,
    left: &'a [u64],
    right: &'a [u64],
}

impl pulp::WithSimd for LimbSums<'_> {
    type Output = [u32; LIMB_COUNT];

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, _: S) -> Self::Output {
        let WeightedDistance { limbs, differences, .. } = self.distance;
        for ((bits, left), right) in differences.as_chunks_mut().0.iter_mut().zip(self.left).zip(self.right) {
            expand_word(left ^ right, bits);
        }
        // The optimizer must not learn that these are bits, or it could branch on them.
        let (differences, mut sums) = (std::hint::black_box(&differences[..]), [0; LIMB_COUNT]);
        for (sum, limbs) in sums.iter_mut().zip(limbs) {
            *sum = compute_dot_product(differences, limbs);
        }
        sums
    }
}

#[inline(always)]
fn expand_word(word: u64, bits: &mut [i16; 64]) {
    for (index, lanes) in bits.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let quarter = (word >> (16 * index)) as u16;
        for (lane, bit) in lanes.iter_mut().enumerate() {
            *bit = (quarter << (15 - lane) >> 15) as i16;
        }
    }
}

#[inline(always)]
fn compute_dot_product(left: &[i16], right: &[i16]) -> u32 {
    let mut sum = 0i32;
    for (&left, &right) in left.iter().zip(right) {
        sum = sum.wrapping_add(i32::from(left).wrapping_mul(right.into()));
    }
    sum as u32
}

/// Computes `Σ sums[i]·2^(15·i)`.
fn join_limbs(sums: [u32; LIMB_COUNT]) -> Weight {
    let mut words = [0u128; 2];
    for (index, sum) in sums.into_iter().enumerate() {
        words[LIMB_BITS * index / 64] += u128::from(sum) << (LIMB_BITS * index % 64);
    }
    let high = words[1] + (words[0] >> 64);
    [words[0] as u64, high as u64, (high >> 64) as u64]
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha20Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn match_a_plain_sum_on_random_and_largest_inputs() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        for (count, mask) in [(1, 0), (64, 0), (104, 0), (680, 0), (MAX_WEIGHT_COUNT, u64::MAX)] {
            let mut draw_word = || rng.random::<u64>() | mask;
            let weights: Vec<_> = (0..count).map(|_| [draw_word(), draw_word(), draw_word() >> 57]).collect();
            let (left, right): (Vec<_>, Vec<_>) =
                (0..count.div_ceil(64)).map(|_| (draw_word(), !draw_word())).unzip();
            let mut expected = [0u64; 3];
            for index in
                (0..count).filter(|index| (left[index / 64] ^ right[index / 64]) >> (index % 64) & 1 == 1)
            {
                let mut carry = false;
                for (sum, word) in expected.iter_mut().zip(weights[index]) {
                    (*sum, carry) = sum.carrying_add(word, carry);
                }
            }
            for arch in [Arch::Scalar, Arch::new()] {
                assert_eq!(WeightedDistance::new(arch, &weights).compute_distance(&left, &right), expected);
            }
        }
    }
}
