//! The field of integers modulo `p = 2^255 − 19`, on any number of lanes.

use std::ops::{Add, Mul, Sub};

use fiat_crypto::curve25519_64::{
    self as fiat, fiat_25519_loose_field_element as Loose, fiat_25519_tight_field_element as Tight,
};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

/// One field element on fiat-crypto's formally verified arithmetic: five 51-bit limbs, each at most `2^51`.
#[derive(Clone, Copy)]
pub struct Coordinate(pub(super) [u64; 5]);

impl Coordinate {
    pub const ZERO: Self = Self([0; 5]);
    pub const ONE: Self = Self([1, 0, 0, 0, 0]);
    /// The curve constant `d = −121665/121666`.
    pub const D: Self =
        Self([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
    /// `2·d`.
    pub const DOUBLE_D: Self =
        Self([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
    /// `√−1`, as in RFC 9496.
    pub const SQRT_MINUS_ONE: Self =
        Self([0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);
    /// `1/√(−1 − d)`, as in RFC 9496.
    pub const INVERSE_SQRT_A_MINUS_D: Self =
        Self([0x0fdaa805d40ea, 0x2eb482e57d339, 0x007610274bc58, 0x6510b613dc8ff, 0x786c8905cfaff]);

    /// Reads the low 255 bits of `bytes`, which need not be below `p`.
    pub fn decode(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        let mut result = Tight([0; 5]);
        fiat::fiat_25519_from_bytes(&mut result, &bytes);
        Self(result.0)
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat::fiat_25519_to_bytes(&mut bytes, &Tight(self.0));
        bytes
    }
}

/// Bit `i` is a condition on lane `i`.
pub type LaneMask = u8;

/// `N` field elements. Every operation acts on each lane separately, in constant time.
pub trait Field<const N: usize>: Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {
    /// The mask of all lanes.
    const ALL_LANES: LaneMask = LaneMask::MAX >> (LaneMask::BITS as usize - N);

    fn broadcast(value: &Coordinate) -> Self;

    fn gather(sources: [&Coordinate; N]) -> Self;

    fn scatter(self, destinations: [&mut Coordinate; N]);

    fn square(self) -> Self;

    fn select(mask: LaneMask, if_set: Self, if_clear: Self) -> Self;

    /// Returns the lanes whose entry in `values` equals `target`.
    fn match_lanes(values: [u8; N], target: u8) -> LaneMask;

    #[inline(always)]
    fn negate(self) -> Self {
        Self::broadcast(&Coordinate::ZERO) - self
    }

    #[inline(always)]
    fn negate_lanes(self, mask: LaneMask) -> Self {
        Self::select(mask, self.negate(), self)
    }

    #[inline(always)]
    fn encode_lanes(self) -> [[u8; 32]; N] {
        let mut lanes = [Coordinate::ZERO; N];
        self.scatter(lanes.each_mut());
        lanes.each_ref().map(Coordinate::encode)
    }

    #[inline(always)]
    fn find_zero_lanes(self) -> LaneMask {
        Self::match_lanes(self.encode_lanes().map(|bytes| bytes.iter().fold(0, |bits, byte| bits | byte)), 0)
    }

    /// Returns the lanes whose canonical value is odd, which both encodings call negative.
    #[inline(always)]
    fn find_negative_lanes(self) -> LaneMask {
        Self::match_lanes(self.encode_lanes().map(|bytes| bytes[0] & 1), 1)
    }

    #[inline(always)]
    fn take_absolute_value(self) -> Self {
        self.negate_lanes(self.find_negative_lanes())
    }

    /// Raises to the power `2^count`.
    #[inline(always)]
    fn square_repeatedly(mut self, count: u32) -> Self {
        for _ in 0..count {
            self = self.square();
        }
        self
    }

    /// Raises to the power `(p − 5)/8 = 2^252 − 3`.
    #[inline(always)]
    fn raise_to_root_exponent(self) -> Self {
        // The exponent of `power` is `length` one bits. Each further bit of 250 doubles or also extends them.
        let (mut power, mut length) = (self, 1);
        for bit in (0..250u32.ilog2()).rev() {
            power = power.square_repeatedly(length) * power;
            length *= 2;
            if 250 >> bit & 1 == 1 {
                power = power.square() * self;
                length += 1;
            }
        }
        power.square_repeatedly(2) * self
    }

    #[inline(always)]
    fn invert(self) -> Self {
        self.raise_to_root_exponent().square_repeatedly(3) * self.square() * self
    }

    /// Returns a root of `self/denominator` of either sign, and the lanes in which one exists.
    #[inline(always)]
    fn compute_ratio_root(self, denominator: Self) -> (Self, LaneMask) {
        let product = self * denominator.square() * denominator;
        let root = product * (product * denominator.square_repeatedly(2)).raise_to_root_exponent();
        let check = denominator * root.square();
        let (is_root, is_rotated) = ((check - self).find_zero_lanes(), (check + self).find_zero_lanes());
        (
            Self::select(is_rotated, root * Self::broadcast(&Coordinate::SQRT_MINUS_ONE), root),
            is_root | is_rotated,
        )
    }
}

macro_rules! impl_carrying_operator {
    ($trait:ident, $method:ident, $function:ident) => {
        impl $trait for Coordinate {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                let (mut loose, mut result) = (Loose([0; 5]), Tight([0; 5]));
                fiat::$function(&mut loose, &Tight(self.0), &Tight(other.0));
                fiat::fiat_25519_carry(&mut result, &loose);
                Self(result.0)
            }
        }
    };
}

impl_carrying_operator!(Add, add, fiat_25519_add);
impl_carrying_operator!(Sub, sub, fiat_25519_sub);

impl Mul for Coordinate {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        let mut result = Tight([0; 5]);
        fiat::fiat_25519_carry_mul(&mut result, &Loose(self.0), &Loose(other.0));
        Self(result.0)
    }
}

impl Field<1> for Coordinate {
    fn broadcast(value: &Coordinate) -> Self {
        *value
    }

    fn gather([source]: [&Coordinate; 1]) -> Self {
        *source
    }

    fn scatter(self, [destination]: [&mut Coordinate; 1]) {
        *destination = self;
    }

    #[inline]
    fn square(self) -> Self {
        let mut result = Tight([0; 5]);
        fiat::fiat_25519_carry_square(&mut result, &Loose(self.0));
        Self(result.0)
    }

    #[inline]
    fn select(mask: LaneMask, if_set: Self, if_clear: Self) -> Self {
        let choice = Choice::from(mask & 1);
        Self(std::array::from_fn(|limb| u64::conditional_select(&if_clear.0[limb], &if_set.0[limb], choice)))
    }

    fn match_lanes([value]: [u8; 1], target: u8) -> LaneMask {
        value.ct_eq(&target).unwrap_u8()
    }
}
