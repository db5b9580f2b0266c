//! The two 32-byte encodings of points. Names follow the RFCs.

use super::Kernel;
use super::field::{Coordinate, Field, LaneMask};
use super::point::{CurvePoint, Extended, fill_lanes};

/// How bytes represent a point.
#[derive(Clone, Copy, Debug)]
pub enum Encoding {
    /// RFC 8032, decoded as in ZIP-215: `y` need not be reduced, and `x = 0` may have its sign set.
    Edwards,
    /// RFC 9496. Decoding accepts only canonical encodings.
    Ristretto,
}

pub struct Decode<'a> {
    pub encoding: Encoding,
    pub elements: &'a [[u8; 32]],
}

impl Kernel for Decode<'_> {
    type Output = Option<Vec<CurvePoint>>;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> Self::Output {
        let mut points = Vec::with_capacity(self.elements.len());
        for chunk in self.elements.chunks(N) {
            let elements = fill_lanes::<N, _>(chunk);
            let coordinates = elements.map(|bytes| Coordinate::decode(*bytes));
            let coordinate = F::gather(coordinates.each_ref());
            let (lanes, is_valid) = match self.encoding {
                Encoding::Edwards => {
                    decode_edwards(coordinate, F::match_lanes(elements.map(|bytes| bytes[31] >> 7), 1))
                }
                Encoding::Ristretto => {
                    if chunk
                        .iter()
                        .zip(&coordinates)
                        .any(|(bytes, s)| bytes[0] & 1 == 1 || s.encode() != *bytes)
                    {
                        return None;
                    }
                    decode_ristretto(coordinate)
                }
            };
            if is_valid != F::ALL_LANES {
                return None;
            }
            points.extend_from_slice(&lanes.split_lanes()[..chunk.len()]);
        }
        Some(points)
    }
}

#[inline(always)]
fn decode_edwards<const N: usize, F: Field<N>>(y: F, is_negative: LaneMask) -> (Extended<N, F>, LaneMask) {
    let (one, y_squared) = (F::broadcast(&Coordinate::ONE), y.square());
    let (x, is_valid) = (y_squared - one).compute_ratio_root(F::broadcast(&Coordinate::D) * y_squared + one);
    (Extended::from_affine(x.negate_lanes(x.find_negative_lanes() ^ is_negative), y), is_valid)
}

#[inline(always)]
fn decode_ristretto<const N: usize, F: Field<N>>(s: F) -> (Extended<N, F>, LaneMask) {
    let (one, s_squared) = (F::broadcast(&Coordinate::ONE), s.square());
    let (u1, u2) = (one - s_squared, one + s_squared);
    let u2_squared = u2.square();
    let v = (F::broadcast(&Coordinate::D) * u1.square()).negate() - u2_squared;
    // The sign of the root cancels in both coordinates.
    let (inverse_root, is_square) = one.compute_ratio_root(v * u2_squared);
    let denominator_x = inverse_root * u2;
    let denominator_y = inverse_root * denominator_x * v;
    let point = Extended::from_affine(((s + s) * denominator_x).take_absolute_value(), u1 * denominator_y);
    (point, is_square & !point.t.find_negative_lanes() & !point.y.find_zero_lanes())
}

pub struct Encode<'a> {
    pub encoding: Encoding,
    pub points: &'a [CurvePoint],
}

impl Kernel for Encode<'_> {
    type Output = Vec<[u8; 32]>;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> Self::Output {
        let mut elements = Vec::with_capacity(self.points.len());
        for chunk in self.points.chunks(N) {
            let points = Extended::<N, F>::gather(fill_lanes(chunk));
            let lanes = match self.encoding {
                Encoding::Edwards => encode_edwards(points),
                Encoding::Ristretto => encode_ristretto(points),
            };
            elements.extend_from_slice(&lanes[..chunk.len()]);
        }
        elements
    }
}

#[inline(always)]
fn encode_edwards<const N: usize, F: Field<N>>(point: Extended<N, F>) -> [[u8; 32]; N] {
    let inverse_z = point.z.invert();
    let is_negative = (point.x * inverse_z).find_negative_lanes();
    let mut lanes = (point.y * inverse_z).encode_lanes();
    for (lane, bytes) in lanes.iter_mut().enumerate() {
        bytes[31] |= is_negative >> lane << 7;
    }
    lanes
}

#[inline(always)]
fn encode_ristretto<const N: usize, F: Field<N>>(Extended { x, y, z, t }: Extended<N, F>) -> [[u8; 32]; N] {
    let (u1, u2) = ((z + y) * (z - y), x * y);
    // The sign of the root cancels in `inverse_z` and in the final absolute value.
    let (inverse_root, _) = F::broadcast(&Coordinate::ONE).compute_ratio_root(u1 * u2.square());
    let (denominator_1, denominator_2) = (inverse_root * u1, inverse_root * u2);
    let inverse_z = denominator_1 * denominator_2 * t;
    let is_rotated = (t * inverse_z).find_negative_lanes();
    let i = F::broadcast(&Coordinate::SQRT_MINUS_ONE);
    let (x, y) = (F::select(is_rotated, y * i, x), F::select(is_rotated, x * i, y));
    let rotated_denominator = denominator_1 * F::broadcast(&Coordinate::INVERSE_SQRT_A_MINUS_D);
    let y = y.negate_lanes((x * inverse_z).find_negative_lanes());
    (F::select(is_rotated, rotated_denominator, denominator_2) * (z - y)).take_absolute_value().encode_lanes()
}
