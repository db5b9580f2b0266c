//! Representations of integers modulo `p = 2^255 − 19`, one for each width of multiplier.

mod fiat;
#[cfg(any(target_arch = "x86_64", test))]
mod radix26;
#[cfg(any(target_arch = "x86_64", test))]
mod radix51;
#[cfg(test)]
mod tests;

pub(super) use self::fiat::Fiat;
#[cfg(any(target_arch = "x86_64", test))]
pub(super) use self::{
    radix26::{Multiplier32, Radix26},
    radix51::{Multiplier52, Radix51},
};
use super::simd::Arithmetic;

/// Field operations on limbs, which are either *tight* or *loose*.
///
/// `add`, `subtract` and `negate` take tight limbs and return loose ones. `carry`, `multiply` and `square` take either
/// and return tight ones. `load` and `store` convert tight limbs from and to the form that all backends share in
/// memory: five words of radix `2^51`, each below `2^51 + 2^45`.
pub(super) trait Radix<A: Arithmetic> {
    type Limbs: Copy + AsRef<[A::Vector]> + AsMut<[A::Vector]>;

    fn load(simd: A, words: &[A::Vector; 5]) -> Self::Limbs;
    fn store(simd: A, limbs: &Self::Limbs) -> [A::Vector; 5];
    fn add(simd: A, left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs;
    fn negate(simd: A, limbs: &Self::Limbs) -> Self::Limbs;
    fn carry(simd: A, limbs: &Self::Limbs) -> Self::Limbs;
    fn multiply(simd: A, left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs;
    fn square(simd: A, limbs: &Self::Limbs) -> Self::Limbs;

    /// Like `multiply`, but only `add` and `subtract` accept the result.
    #[inline(always)]
    fn multiply_uncarried(simd: A, left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        Self::multiply(simd, left, right)
    }

    /// Like `square`, but only `add` and `subtract` accept the result.
    #[inline(always)]
    fn square_uncarried(simd: A, limbs: &Self::Limbs) -> Self::Limbs {
        Self::square(simd, limbs)
    }

    /// Like `multiply`, but saves a copy of the result where the multiplication is not inlined.
    #[inline(always)]
    fn assign_product(simd: A, product: &mut Self::Limbs, left: &Self::Limbs, right: &Self::Limbs) {
        *product = Self::multiply(simd, left, right);
    }

    /// Like `square`, with the same saving.
    #[inline(always)]
    fn square_in_place(simd: A, limbs: &mut Self::Limbs) {
        *limbs = Self::square(simd, limbs);
    }

    #[inline(always)]
    fn subtract(simd: A, left: &Self::Limbs, right: &Self::Limbs) -> Self::Limbs {
        Self::add(simd, left, &Self::negate(simd, right))
    }
}
