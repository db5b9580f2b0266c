//! Products of field elements and short integers, summed with one reduction, in constant time.

use super::FieldElement;

/// `−1/ℓ mod 2^64`.
const REDUCTION_FACTOR: u64 = 0xd2b5_1da3_1254_7e1b;

const _: () = assert!(FieldElement::MODULUS[0].wrapping_mul(REDUCTION_FACTOR) == u64::MAX);

impl FieldElement {
    /// `2^256`, the ratio of a Montgomery form to its element.
    pub const RADIX: Self = Self::from_integer(Self::ONE.0);

    /// Returns the integer of up to three little-endian `words`, divided by [`Self::RADIX`].
    #[inline]
    pub fn from_montgomery<const N: usize>(words: [u64; N]) -> Self {
        const { assert!(N <= 3) };
        let mut limbs = [0; 4];
        limbs[..N].copy_from_slice(&words);
        Self(limbs)
    }

    /// Returns the words of `self·RADIX mod ℓ`.
    pub fn to_montgomery(self) -> [u64; 4] {
        self.0
    }
}

/// `Σ element·integer` without reduction, for integers of up to three little-endian words. A term is below `2^445`,
/// so up to `2^62` terms keep the sum below `2^507`.
pub struct WideSum([u64; 8]);

impl<const N: usize> FromIterator<(FieldElement, [u64; N])> for WideSum {
    #[inline]
    fn from_iter<I: IntoIterator<Item = (FieldElement, [u64; N])>>(terms: I) -> Self {
        const { assert!(N <= 3) };
        let mut sum = Self([0; 8]);
        for (element, words) in terms {
            sum.add_product(&element.0, words, 0);
        }
        sum
    }
}

impl WideSum {
    /// Adds `limbs·words·2^(64·offset)`.
    #[inline(always)]
    fn add_product<const N: usize>(&mut self, limbs: &[u64; 4], words: [u64; N], offset: usize) {
        let mut product = [0; 8];
        for (index, word) in words.into_iter().enumerate() {
            let (window, mut carry) = (&mut product[offset + index..][..5], 0);
            for (target, limb) in window.iter_mut().zip(limbs) {
                (*target, carry) = limb.carrying_mul_add(word, *target, carry);
            }
            window[4] = carry;
        }
        let mut carry = false;
        for (target, word) in self.0.iter_mut().zip(product) {
            (*target, carry) = target.carrying_add(word, carry);
        }
    }

    /// Returns the sum divided by [`FieldElement::RADIX`], which is one multiplication cheaper than the sum.
    #[inline]
    pub fn divide_by_radix(mut self) -> FieldElement {
        let [modulus @ .., _] = FieldElement::MODULUS;
        for index in 0..4 {
            self.add_product(&modulus, [self.0[index].wrapping_mul(REDUCTION_FACTOR)], index);
        }
        // The quotient is below 2^253, so its top bit and its other bits are each below ℓ.
        const TOP_BIT: u64 = 1 << 60;
        let [.., first, second, third, fourth] = self.0;
        FieldElement([first, second, third, fourth & !TOP_BIT]) + FieldElement([0, 0, 0, fourth & TOP_BIT])
    }

    pub fn reduce(self) -> FieldElement {
        self.divide_by_radix() * FieldElement::RADIX
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha20Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn match_reduced_products_on_random_and_extreme_terms() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let smallest = FieldElement::from_montgomery([1]);
        let mut cases = vec![
            vec![(-smallest, [u64::MAX; 3]); 5000],
            vec![(-smallest, [1, 0, 0]), (smallest, [1, 0, 0])],
            vec![(-smallest * FieldElement::RADIX, [1, 0, 0])],
        ];
        cases.extend(
            (0..100).map(|count| (0..count).map(|_| (FieldElement::generate(rng), rng.random())).collect()),
        );
        for terms in cases {
            let multiply = |&(element, [low, middle, high]): &(FieldElement, [u64; 3])| {
                element * FieldElement::from_integer([low, middle, high, 0])
            };
            let expected: FieldElement = terms.iter().map(multiply).sum();
            assert_eq!(WideSum::from_iter(terms).reduce().0, expected.0);
        }
    }
}
