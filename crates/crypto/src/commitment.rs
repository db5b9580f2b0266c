//! Pedersen commitments `value·G + blinding·H` in ristretto255.

use std::io;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use rand::{CryptoRng, RngExt};
use zeroize::DefaultIsZeroes;

use crate::bytes::impl_redacted_debug;
use crate::curve::{CurvePoint, Encoding, combine_public_scalars, decode_points, encode_points};
use crate::generators::combine_generators;
use crate::scalar_field::FieldElement;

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
    /// Decodes the group element. Prefer [`Self::decompress_batch`] for several.
    pub fn decompress(&self) -> Result<Point, InvalidCommitment> {
        Ok(Self::decompress_batch([*self])?[0])
    }

    /// Decodes `commitments`. With AVX-512, eight cost about as much as one.
    pub fn decompress_batch(
        commitments: impl IntoIterator<Item = Self>,
    ) -> Result<Vec<Point>, InvalidCommitment> {
        let elements: Vec<_> = commitments.into_iter().map(|commitment| commitment.0).collect();
        Ok(decode_points(Encoding::Ristretto, &elements)
            .ok_or(InvalidCommitment)?
            .into_iter()
            .map(Point)
            .collect())
    }
}

/// A decoded commitment. Adding points adds their values and blindings.
#[derive(Clone, Copy, Default)]
pub struct Point(pub(crate) CurvePoint);

impl Point {
    /// Encodes the group element. Prefer [`Self::compress_batch`] for several.
    pub fn compress(&self) -> Commitment {
        Self::compress_batch([*self])[0]
    }

    /// Encodes `points`. With AVX-512, eight cost about as much as one.
    pub fn compress_batch(points: impl IntoIterator<Item = Self>) -> Vec<Commitment> {
        let points: Vec<_> = points.into_iter().map(|point| point.0).collect();
        encode_points(Encoding::Ristretto, &points).into_iter().map(Commitment).collect()
    }
}

impl PartialEq for Point {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_same_ristretto_element(&other.0)
    }
}

impl Eq for Point {}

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

    /// Computes the commitment in constant time.
    pub fn commit(&self) -> Commitment {
        self.compute_point().compress()
    }

    /// Computes the commitment without encoding it.
    pub fn compute_point(&self) -> Point {
        Point(combine_generators(&self.value.to_le_bytes(), self.blinding.0.as_bytes()))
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

/// Checks many openings with one random linear combination, in constant time in the openings.
#[derive(Default)]
pub struct OpeningBatch {
    commitments: Vec<[u8; 32]>,
    commitment_openings: zeroize::Zeroizing<Vec<Opening>>,
    points: Vec<CurvePoint>,
    point_openings: zeroize::Zeroizing<Vec<Opening>>,
}

impl OpeningBatch {
    /// Fewer openings are cheaper to check one by one.
    const MIN_COMBINED_COUNT: usize = 8;

    /// Creates an empty batch, which is valid.
    pub fn new() -> Self {
        Self::default()
    }

    /// Queues the claim that `opening` opens `commitment`.
    pub fn add(&mut self, commitment: &Commitment, opening: &Opening) {
        self.commitments.push(commitment.0);
        self.commitment_openings.push(*opening);
    }

    /// Queues the claim that `opening` opens `point`.
    pub fn add_point(&mut self, point: Point, opening: &Opening) {
        self.points.push(point.0);
        self.point_openings.push(*opening);
    }

    /// Succeeds if every opening matches. The authors of the openings must not be able to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), InvalidOpening> {
        let mut points = decode_points(Encoding::Ristretto, &self.commitments).ok_or(InvalidOpening)?;
        points.extend(self.points);
        let openings = self.commitment_openings.iter().chain(self.point_openings.iter());
        if points.len() < Self::MIN_COMBINED_COUNT {
            let expected = openings.map(Opening::compute_point);
            return expected.eq(points.into_iter().map(Point)).then_some(()).ok_or(InvalidOpening);
        }
        let mut weights = Vec::with_capacity(points.len());
        let (mut value, mut blinding) = (FieldElement::ZERO, FieldElement::ZERO);
        for opening in openings {
            let weight = FieldElement::from_u128(rng.random());
            value += weight * FieldElement::from_i128(opening.value);
            blinding += weight * opening.blinding.0.into();
            weights.push(weight.to_integer_bytes());
        }
        let expected = Point(combine_generators(&value.to_integer_bytes(), &blinding.to_integer_bytes()));
        (Point(combine_public_scalars(&weights, &points)) == expected).then_some(()).ok_or(InvalidOpening)
    }
}
