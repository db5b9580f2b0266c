//! The scalar field in Montgomery form, on fiat-crypto's formally verified constant-time arithmetic.
//!
//! `Scalar` converts to and from Montgomery form inside each multiplication, which triples its cost.

mod wide_sum;

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub};

use curve25519_dalek::Scalar;
use fiat_crypto::curve25519_scalar_64::{
    self as fiat, fiat_25519_scalar_montgomery_domain_field_element as Montgomery,
    fiat_25519_scalar_non_montgomery_domain_field_element as Integer,
};
use rand::{CryptoRng, RngExt};
use zeroize::{DefaultIsZeroes, Zeroizing};

pub use self::wide_sum::WideSum;

/// An integer modulo the group order `ℓ`, held as little-endian limbs of `value·2^256 mod ℓ`.
#[derive(Clone, Copy, Default)]
pub struct FieldElement([u64; 4]);

impl DefaultIsZeroes for FieldElement {}

impl FieldElement {
    pub const ZERO: Self = Self([0; 4]);
    pub const ONE: Self = Self::from_u64(1);

    pub const MODULUS: [u64; 5] = {
        let mut limbs = [0; 5];
        fiat::fiat_25519_scalar_msat(&mut limbs);
        limbs
    };

    pub const fn from_u64(value: u64) -> Self {
        Self::from_integer([value, 0, 0, 0])
    }

    /// `limbs` must be below `ℓ`.
    pub const fn from_integer(limbs: [u64; 4]) -> Self {
        let mut result = Montgomery([0; 4]);
        fiat::fiat_25519_scalar_to_montgomery(&mut result, &Integer(limbs));
        Self(result.0)
    }

    pub fn to_integer(self) -> [u64; 4] {
        let mut integer = Integer([0; 4]);
        fiat::fiat_25519_scalar_from_montgomery(&mut integer, &Montgomery(self.0));
        integer.0
    }

    /// Reduces a little-endian integer.
    pub fn from_wide(bytes: &[u8; 64]) -> Self {
        Scalar::from_bytes_mod_order_wide(bytes).into()
    }

    /// Draws a uniform element by rejection sampling.
    // Not inlined, so that `scripts/constant-time.supp` exempts only this branch.
    #[inline(never)]
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        loop {
            let mut limbs: [u64; 4] = rng.random();
            limbs[3] >>= 3;
            if let Some(element) = Self::from_canonical_limbs(limbs) {
                return element;
            }
        }
    }

    fn from_canonical_limbs(limbs: [u64; 4]) -> Option<Self> {
        let subtract = |borrow, (limb, modulus): (&u64, u64)| limb.borrowing_sub(modulus, borrow).1;
        limbs.iter().zip(Self::MODULUS).fold(false, subtract).then_some(Self(limbs))
    }

    /// Decodes the result of [`Self::encode`], or returns `None` if `bytes` is not below `ℓ`.
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        Self::from_canonical_limbs(read_limbs(bytes))
    }

    /// Encodes the Montgomery form itself, which saves the verifier one multiplication for each element.
    pub fn encode(self) -> [u8; 32] {
        write_limbs(&self.0)
    }

    #[inline]
    pub fn square(self) -> Self {
        let mut result = Montgomery([0; 4]);
        fiat::fiat_25519_scalar_square(&mut result, &Montgomery(self.0));
        Self(result.0)
    }

    /// Inverts all `elements`, none of which may be zero, with one inversion and three multiplications each.
    pub fn invert_batch(elements: &mut [Self]) {
        let mut product = Self::ONE;
        let mut prefix_products = Zeroizing::new(Vec::with_capacity(elements.len()));
        for &element in elements.iter() {
            prefix_products.push(product);
            product = product * element;
        }
        let mut inverse = Self::from(Scalar::from(product).invert());
        for (element, &prefix_product) in elements.iter_mut().zip(prefix_products.iter()).rev() {
            (*element, inverse) = (inverse * prefix_product, inverse * *element);
        }
    }

    /// Yields `first`, `first·self`, `first·self²` and so on.
    pub fn iterate_powers(self, first: Self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(first), move |&power| Some(power * self))
    }

    /// Evaluates at `self` the polynomial with the given `coefficients`, lowest degree first.
    #[inline]
    pub fn evaluate_polynomial(self, coefficients: impl DoubleEndedIterator<Item = Self>) -> Self {
        coefficients.rev().reduce(|sum, coefficient| sum * self + coefficient).unwrap_or_default()
    }
}

pub fn read_limbs(bytes: &[u8; 32]) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

pub fn write_limbs(limbs: &[u64; 4]) -> [u8; 32] {
    let mut bytes = [0; 32];
    fiat::fiat_25519_scalar_to_bytes(&mut bytes, limbs);
    bytes
}

impl From<Scalar> for FieldElement {
    fn from(scalar: Scalar) -> Self {
        Self::from_integer(read_limbs(scalar.as_bytes()))
    }
}

impl From<FieldElement> for Scalar {
    fn from(element: FieldElement) -> Self {
        Scalar::from_bytes_mod_order(write_limbs(&element.to_integer()))
    }
}

macro_rules! impl_binary_operator {
    ($trait:ident, $method:ident, $function:ident) => {
        impl $trait for FieldElement {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                let mut result = Montgomery([0; 4]);
                fiat::$function(&mut result, &Montgomery(self.0), &Montgomery(other.0));
                Self(result.0)
            }
        }
    };
}

impl_binary_operator!(Add, add, fiat_25519_scalar_add);
impl_binary_operator!(Sub, sub, fiat_25519_scalar_sub);
impl_binary_operator!(Mul, mul, fiat_25519_scalar_mul);

impl AddAssign for FieldElement {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for FieldElement {
    type Output = Self;

    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl Sum for FieldElement {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;

    #[test]
    fn match_the_arithmetic_of_the_curve_library() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let mut scalars = vec![Scalar::ONE, -Scalar::ONE, Scalar::from(u64::MAX)];
        scalars.extend((0..20).map(|_| Scalar::random(rng)));
        let mut inverses: Vec<FieldElement> = scalars.iter().map(|&scalar| scalar.into()).collect();
        FieldElement::invert_batch(&mut inverses);
        for (&left, inverse) in scalars.iter().zip(inverses) {
            for &right in &scalars {
                let [a, b] = [left, right].map(FieldElement::from);
                let actual = [a + b, a - b, a * b, a.square(), -a, inverse].map(Scalar::from);
                assert_eq!(
                    actual,
                    [left + right, left - right, left * right, left * left, -left, left.invert()]
                );
            }
        }
    }

    #[test]
    fn decode_accepts_exactly_the_integers_below_the_modulus() {
        let mut bytes = (-Scalar::ONE).to_bytes();
        assert_eq!(FieldElement::decode(&bytes).map(FieldElement::encode), Some(bytes));
        bytes[0] += 1;
        assert!(FieldElement::decode(&bytes).is_none());
    }
}
