//! Pedersen commitments `value·G + blinding·H` in ristretto255.

use std::io;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use rand::CryptoRng;
use subtle::{Choice, ConditionallyNegatable};
use zeroize::DefaultIsZeroes;

use crate::bytes::impl_redacted_debug;
use crate::group::{commit_openings, encode_openings};
use crate::{Point, decompress_all};

crate::define_bytes!(
    /// The encoding of a commitment. Each group element has exactly one; the default is the identity.
    #[derive(Default)]
    pub struct Commitment([u8; 32])
);

/// The bytes are not the canonical encoding of a group element.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("commitment is not a canonical ristretto255 encoding")]
pub struct InvalidCommitment;

/// An opening does not match its commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("opening does not match its commitment")]
pub struct InvalidOpening;

impl Commitment {
    /// Decodes the group element. [`decompress_all`] decodes up to 16 in about the same time.
    pub fn decompress(&self) -> Result<Point, InvalidCommitment> {
        Ok(decompress_all(&[*self])?[0])
    }
}

/// The secret scalar that hides a committed value.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Blinding(pub(crate) Scalar);

impl Blinding {
    /// Draws a uniform blinding.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::random(rng))
    }
}

impl BorshSerialize for Blinding {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Blinding {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Option::from(Scalar::from_canonical_bytes(BorshDeserialize::deserialize_reader(reader)?))
            .map(Self)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "blinding is not a canonical scalar"))
    }
}

/// The secrets behind a commitment. Sums and differences of openings open those of their commitments.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize)]
pub struct Opening {
    /// The committed value. It is signed and wide so that differences and sums of amounts are exact.
    pub value: i128,
    /// The committed blinding.
    pub blinding: Blinding,
}

impl Opening {
    /// Creates the opening of `amount`.
    pub fn new(amount: u64, blinding: Blinding) -> Self {
        Self { value: amount.into(), blinding }
    }

    /// Returns the value if it is in `[0, 2^64)`.
    pub fn get_amount(&self) -> Option<u64> {
        self.value.try_into().ok()
    }

    /// Computes the commitment. The time taken reveals only whether `|value|` exceeds `2^64`.
    pub fn commit(&self) -> Commitment {
        commit_all(std::slice::from_ref(self))[0]
    }

    /// Computes the commitment without encoding it.
    pub fn compute_point(&self) -> Point {
        commit_openings(std::slice::from_ref(self))[0]
    }

    /// Returns the value modulo the group order.
    pub(crate) fn get_value_scalar(&self) -> Scalar {
        let sign_mask = self.value >> 127;
        let mut scalar = Scalar::from((self.value ^ sign_mask).wrapping_sub(sign_mask) as u128);
        scalar.conditional_negate(Choice::from(sign_mask as u8 & 1));
        scalar
    }
}

impl BorshDeserialize for Opening {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (value, blinding) = <(i128, Blinding)>::deserialize_reader(reader)?;
        if value.unsigned_abs() > u64::MAX.into() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "opening has |value| >= 2^64"));
        }
        Ok(Self { value, blinding })
    }
}

impl_redacted_debug!(Blinding);
impl_redacted_debug!(Opening);
impl DefaultIsZeroes for Blinding {}
impl DefaultIsZeroes for Opening {}

/// Implements field-wise addition and subtraction.
macro_rules! impl_additive_group {
    ($name:ident { $($field:tt),+ }) => {
        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)+
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                $(self.$field -= other.$field;)+
            }
        }

        impl Add for $name {
            type Output = Self;

            fn add(mut self, other: Self) -> Self {
                self += other;
                self
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(mut self, other: Self) -> Self {
                self -= other;
                self
            }
        }

        impl Sum for $name {
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.reduce(Add::add).unwrap_or_default()
            }
        }
    };
}

impl_additive_group!(Point { 0 });
impl_additive_group!(Blinding { 0 });
impl_additive_group!(Opening { value, blinding });

/// Computes [`Opening::commit`] of `openings` together, which is faster than one by one.
pub fn commit_all(openings: &[Opening]) -> Vec<Commitment> {
    encode_openings(openings)
}
