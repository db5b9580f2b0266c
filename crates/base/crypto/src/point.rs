//! Elements of ristretto255, and their encoding.

use std::ops::{AddAssign, SubAssign};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use vireo_kernel::{Backend as Kernel, curve};

use crate::backend::get_kernel;
use crate::{Commitment, DecodingHint, InvalidCommitment};

/// Points in one call of the kernel, so that its temporary buffers stay in the first-level cache.
const CHUNK_LENGTH: usize = 64;

/// A decoded commitment. Adding points adds their values and blindings.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Point(pub(crate) Coordinates);

/// A point in the form of the backend that computed it. The library hides its coordinates, so a conversion encodes and
/// decodes the point.
#[derive(Clone, Copy)]
pub(crate) enum Coordinates {
    Kernel(curve::Point),
    Library(RistrettoPoint),
}

impl Point {
    /// Encodes the group element. [`compress_all`] encodes up to 16 in about the same time.
    pub fn compress(&self) -> Commitment {
        compress_all(&[*self])[0]
    }

    pub(crate) fn from_kernel(point: curve::Point) -> Self {
        Self(Coordinates::Kernel(point))
    }

    pub(crate) fn from_library(point: RistrettoPoint) -> Self {
        Self(Coordinates::Library(point))
    }

    pub(crate) fn to_kernel(self) -> curve::Point {
        match self.0 {
            Coordinates::Kernel(point) => point,
            Coordinates::Library(point) => {
                Kernel::PORTABLE.decode_ristretto(&[point.compress().0]).expect("the encoding is valid")[0]
            }
        }
    }

    pub(crate) fn to_library(self) -> RistrettoPoint {
        match self.0 {
            Coordinates::Library(point) => point,
            Coordinates::Kernel(point) => {
                let encoding = CompressedRistretto(Kernel::PORTABLE.encode_ristretto(&[point])[0]);
                encoding.decompress().expect("the encoding is valid")
            }
        }
    }
}

impl std::fmt::Debug for Point {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Point({})", self.compress())
    }
}

impl Default for Coordinates {
    fn default() -> Self {
        match get_kernel() {
            Some(_) => Self::Kernel(curve::Point::IDENTITY),
            None => Self::Library(RistrettoPoint::default()),
        }
    }
}

impl PartialEq for Coordinates {
    fn eq(&self, other: &Self) -> bool {
        match self {
            Self::Kernel(point) => point.is_ristretto_equal(&Point(*other).to_kernel()),
            Self::Library(point) => *point == Point(*other).to_library(),
        }
    }
}

impl Eq for Coordinates {}

impl AddAssign for Coordinates {
    fn add_assign(&mut self, other: Self) {
        match self {
            Self::Kernel(point) => *point = *point + Point(other).to_kernel(),
            Self::Library(point) => *point += Point(other).to_library(),
        }
    }
}

impl SubAssign for Coordinates {
    fn sub_assign(&mut self, other: Self) {
        match self {
            Self::Kernel(point) => *point = *point - Point(other).to_kernel(),
            Self::Library(point) => *point -= Point(other).to_library(),
        }
    }
}

/// Decodes `commitments` together, which is faster than one by one.
pub fn decompress_all(commitments: &[Commitment]) -> Result<Vec<Point>, InvalidCommitment> {
    decompress_with_hints(commitments, &[])
}

/// Returns what [`decompress_all`] does, and is about ten times faster for each commitment with a right hint at its index.
pub fn decompress_with_hints(
    commitments: &[Commitment],
    hints: &[DecodingHint],
) -> Result<Vec<Point>, InvalidCommitment> {
    let Some(kernel) = get_kernel() else {
        let points = commitments.iter().map(|commitment| CompressedRistretto(commitment.0).decompress());
        return points.map(|point| point.map(Point::from_library).ok_or(InvalidCommitment)).collect();
    };
    let mut points = Vec::with_capacity(commitments.len());
    let mut hints = hints.iter().map(|hint| hint.0);
    for chunk in commitments.chunks(CHUNK_LENGTH) {
        let encodings: Vec<_> = chunk.iter().map(|commitment| commitment.0).collect();
        let hints: Vec<_> = hints.by_ref().take(chunk.len()).collect();
        let decoded = kernel.decode_points(curve::Format::Ristretto, &encodings, &hints);
        points.extend(decoded.ok_or(InvalidCommitment)?.into_iter().map(Point::from_kernel));
    }
    Ok(points)
}

/// Encodes `points` together, which is faster than one by one.
pub fn compress_all(points: &[Point]) -> Vec<Commitment> {
    let Some(kernel) = get_kernel() else {
        return points.iter().map(|point| Commitment(point.to_library().compress().0)).collect();
    };
    let mut commitments = Vec::with_capacity(points.len());
    for chunk in points.chunks(CHUNK_LENGTH) {
        let chunk: Vec<_> = chunk.iter().map(|point| point.to_kernel()).collect();
        commitments.extend(kernel.encode_ristretto(&chunk).into_iter().map(Commitment));
    }
    commitments
}
