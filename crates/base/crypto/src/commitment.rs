//! Pedersen commitments `value·G + blinding·H` in ristretto255.

use std::io;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::{CryptoRng, RngExt};
use subtle::{Choice, ConditionallyNegatable};
use zeroize::DefaultIsZeroes;

use crate::bytes::impl_redacted_debug;
use crate::generators::{VALUE_GENERATOR, multiply_value_generator};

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
    /// Decodes the group element. This costs about 40 additions of points.
    pub fn decompress(&self) -> Result<Point, InvalidCommitment> {
        CompressedRistretto(self.0).decompress().map(Point).ok_or(InvalidCommitment)
    }
}

/// A decoded commitment. Adding points adds their values and blindings.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Point(pub(crate) RistrettoPoint);

impl Point {
    /// Encodes the group element. This costs about 40 additions of points.
    pub fn compress(&self) -> Commitment {
        Commitment(self.0.compress().0)
    }
}

impl std::fmt::Debug for Point {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Point({})", self.compress())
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

    /// Computes the commitment. The time taken reveals only whether `|value| < 2^64`.
    pub fn commit(&self) -> Commitment {
        self.compute_point().compress()
    }

    /// Computes the commitment without encoding it.
    pub fn compute_point(&self) -> Point {
        let (magnitude, is_negative) = self.split_sign();
        let mut value_term = match u64::try_from(magnitude) {
            Ok(magnitude) => multiply_value_generator(magnitude),
            Err(_) => *VALUE_GENERATOR * Scalar::from(magnitude),
        };
        value_term.conditional_negate(is_negative);
        Point(value_term + RistrettoPoint::mul_base(&self.blinding.0))
    }

    /// Returns the value modulo the group order.
    pub(crate) fn get_value_scalar(&self) -> Scalar {
        let (magnitude, is_negative) = self.split_sign();
        let mut scalar = Scalar::from(magnitude);
        scalar.conditional_negate(is_negative);
        scalar
    }

    fn split_sign(&self) -> (u128, Choice) {
        let mask = self.value >> 127;
        ((self.value ^ mask).wrapping_sub(mask) as u128, Choice::from(mask as u8 & 1))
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

/// Decodes `commitments` together, which is faster than one by one.
pub fn decompress_all(commitments: &[Commitment]) -> Result<Vec<Point>, InvalidCommitment> {
    commitments.iter().map(Commitment::decompress).collect()
}

/// Encodes `points` together, which is faster than one by one.
pub fn compress_all(points: &[Point]) -> Vec<Commitment> {
    points.iter().map(Point::compress).collect()
}

/// Computes [`Opening::commit`] of `openings` together, which is faster than one by one.
pub fn commit_all(openings: &[Opening]) -> Vec<Commitment> {
    openings.iter().map(Opening::commit).collect()
}

/// Checks many openings with one random linear combination, in constant time in the openings.
#[derive(Default)]
pub struct OpeningBatch {
    /// `None` stands for a commitment that does not decompress.
    points: Vec<Option<RistrettoPoint>>,
    openings: zeroize::Zeroizing<Vec<Opening>>,
}

impl OpeningBatch {
    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues the claim that `opening` opens `commitment`.
    pub fn add(&mut self, commitment: &Commitment, opening: &Opening) {
        self.points.push(CompressedRistretto(commitment.0).decompress());
        self.openings.push(*opening);
    }

    /// Queues the claim that `opening` opens the sum of `commitments`.
    pub fn add_sum(&mut self, commitments: impl IntoIterator<Item = Commitment>, opening: &Opening) {
        self.points.push(commitments.into_iter().map(|term| CompressedRistretto(term.0).decompress()).sum());
        self.openings.push(*opening);
    }

    /// Queues the claim that `opening` opens `point`.
    pub fn add_point(&mut self, point: Point, opening: &Opening) {
        self.points.push(Some(point.0));
        self.openings.push(*opening);
    }

    /// Succeeds if every opening matches. The authors of the openings must not be able to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidOpening> {
        // The combination has a fixed cost of about two commitments.
        if self.openings.len() <= 2 {
            let expected = self.openings.iter().map(|opening| Some(opening.compute_point().0));
            return expected.eq(self.points).then_some(()).ok_or(InvalidOpening);
        }
        let weights: Vec<Scalar> = self.openings.iter().map(|_| rng.random::<u128>().into()).collect();
        let (mut value, mut blinding) = (Scalar::ZERO, Scalar::ZERO);
        for (weight, opening) in weights.iter().zip(self.openings.iter()) {
            value += weight * opening.get_value_scalar();
            blinding += weight * opening.blinding.0;
        }
        let expected = *VALUE_GENERATOR * value + RistrettoPoint::mul_base(&blinding);
        let is_valid = RistrettoPoint::optional_multiscalar_mul(&weights, self.points) == Some(expected);
        is_valid.then_some(()).ok_or(InvalidOpening)
    }
}
