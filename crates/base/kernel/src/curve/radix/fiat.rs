//! Five 51-bit limbs on fiat-crypto's formally verified arithmetic.

use fiat_crypto::curve25519_64::{
    self as fiat, fiat_25519_loose_field_element as Loose, fiat_25519_tight_field_element as Tight,
};

use super::Radix;
use crate::curve::simd::Portable;

pub(in crate::curve) struct Fiat;

type Limbs = [u64; 5];

macro_rules! return_output {
    ($output:ident = $function:ident($($input:expr),+)) => {{
        let mut output = $output([0; 5]);
        fiat::$function(&mut output, $(&$input),+);
        output.0
    }};
}

impl Radix<Portable> for Fiat {
    type Limbs = Limbs;

    /// Another backend's words can exceed fiat-crypto's tight bound of `2^51`.
    #[inline]
    fn load(simd: Portable, words: &Limbs) -> Limbs {
        Self::carry(simd, words)
    }

    #[inline]
    fn store(_: Portable, limbs: &Limbs) -> Limbs {
        *limbs
    }

    #[inline]
    fn add(_: Portable, left: &Limbs, right: &Limbs) -> Limbs {
        return_output!(Loose = fiat_25519_add(Tight(*left), Tight(*right)))
    }

    #[inline]
    fn subtract(_: Portable, left: &Limbs, right: &Limbs) -> Limbs {
        return_output!(Loose = fiat_25519_sub(Tight(*left), Tight(*right)))
    }

    #[inline]
    fn negate(_: Portable, limbs: &Limbs) -> Limbs {
        return_output!(Loose = fiat_25519_opp(Tight(*limbs)))
    }

    #[inline]
    fn carry(_: Portable, limbs: &Limbs) -> Limbs {
        return_output!(Tight = fiat_25519_carry(Loose(*limbs)))
    }

    #[inline]
    fn multiply(_: Portable, left: &Limbs, right: &Limbs) -> Limbs {
        return_output!(Tight = fiat_25519_carry_mul(Loose(*left), Loose(*right)))
    }

    #[inline]
    fn square(_: Portable, limbs: &Limbs) -> Limbs {
        return_output!(Tight = fiat_25519_carry_square(Loose(*limbs)))
    }
}
