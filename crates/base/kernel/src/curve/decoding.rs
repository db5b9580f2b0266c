//! Decodes ristretto255 (RFC 9496, section 4.3.1, whose names the variables have) and Ed25519 points.
//!
//! A decoding costs one inverse square root. A *hint* is that root, which two multiplications check. Both roots of a
//! radicand give the same point, and a point whose hint is wrong is decoded without it, so hints affect no result.

use super::Encoding;
use super::element::{CURVE_D, Element, ONE};
use super::point::{Point, PointVector};
use super::power::{InverseRoot, convert_with_roots};
use super::simd::{PerLane, Simd};

/// The rules by which 32 bytes encode a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// RFC 9496.
    Ristretto,
    /// RFC 8032. As ZIP-215 requires, an encoding need not be canonical.
    Edwards,
}

/// The values that a decoding computes before its root, and needs after it.
enum Intermediates<S: Simd> {
    Ristretto {
        doubled_s: Element<S, false>,
        u1: Element<S, false>,
        u2: Element<S, false>,
        v: Element<S, false>,
    },
    Edwards {
        y: Element<S>,
        u: Element<S>,
    },
}

/// Returns whether `encoding` is an even integer below `p`.
fn is_canonical_nonnegative(encoding: &Encoding) -> bool {
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(encoding.as_chunks().0[index]));
    low % 2 == 0 && (high, low) < (u128::MAX >> 1, u128::MAX - 18)
}

/// Returns the radicand of each of one vector of `encodings`.
#[inline(never)]
fn compute_radicands<S: Simd>(
    simd: S,
    format: Format,
    encodings: &[Encoding],
) -> (Element<S>, Intermediates<S>) {
    vectorize!(simd, {
        let (input, one) = (Element::decode(simd, encodings), Element::splat(simd, &ONE));
        let (input_squared, d) = (input.square(), Element::splat(simd, &CURVE_D));
        match format {
            Format::Ristretto => {
                let (u1, u2) = (one - input_squared, one + input_squared);
                let u2_squared = u2.square();
                let v = -d * u1.square() - u2_squared;
                (v * u2_squared, Intermediates::Ristretto { doubled_s: input + input, u1, u2, v })
            }
            Format::Edwards => {
                // `x² = u/v`, where `v` is never zero, so `x = u/√(u·v)`.
                let (u, v) = ((input_squared - one).carry(), input_squared * d + one);
                (u * v, Intermediates::Edwards { y: input, u })
            }
        }
    })
}

/// Returns the point of each lane, and the mask of the lanes that are valid with `root`.
#[inline(never)]
fn compute_points<S: Simd>(
    encodings: &[Encoding],
    intermediates: &Intermediates<S>,
    root: &InverseRoot<S>,
) -> (PerLane<Point>, PerLane<u64>) {
    let simd = root.value.simd;
    vectorize!(simd, {
        let (x, y, t, mut valid_mask);
        match intermediates {
            Intermediates::Ristretto { doubled_s, u1, u2, v } => {
                let den_x = root.value * *u2;
                (x, y) = ((*doubled_s * den_x).to_absolute(), *u1 * (root.value * *v) * den_x);
                (t, valid_mask) = (x * y, [root.square_mask]);
                simd.copy_masked(t.find_negatives(), &[simd.splat(0)], &mut valid_mask);
                simd.copy_masked(y.find_zeros(), &[simd.splat(0)], &mut valid_mask);
            }
            Intermediates::Edwards { y: input, u } => {
                let mut signs = PerLane::default();
                for lane in 0..encodings.len() {
                    signs[lane] = u64::from(encodings[lane][31] >> 7);
                }
                let negative_mask = simd.create_mask(simd.read_vector(&signs));
                (x, y) = ((*u * root.value).to_absolute().negate_masked(negative_mask).carry(), *input);
                (t, valid_mask) = (x * y, [simd.add(root.square_mask, u.find_zeros())]);
            }
        }
        (PointVector([x, y, Element::splat(simd, &ONE), t]).store(), simd.split_lanes(valid_mask[0]))
    })
}

/// Returns whether `encodings` satisfy the conditions of `format` that need no arithmetic.
pub(super) fn is_well_formed(format: Format, encodings: &[Encoding]) -> bool {
    format == Format::Edwards || encodings.iter().all(is_canonical_nonnegative)
}

/// Decodes `encodings`, which are well formed.
pub(super) fn decode_points<S: Simd>(simd: S, format: Format, encodings: &[Encoding]) -> Option<Vec<Point>> {
    convert_with_roots(
        encodings,
        |encodings| compute_radicands(simd, format, encodings),
        |encodings, intermediates, root| {
            let (points, valid_mask) = compute_points(encodings, intermediates, root);
            (!valid_mask[..encodings.len()].contains(&0)).then_some(points)
        },
    )
}

/// Returns a point for each of `encodings`, which are well formed, and the indexes of those that `hints` do not
/// show to be valid. The points at those indexes are meaningless.
pub(super) fn apply_hints<S: Simd>(
    simd: S,
    format: Format,
    encodings: &[Encoding],
    hints: &[Encoding],
) -> (Vec<Point>, Vec<usize>) {
    let (mut points, mut undecided_indexes) = (Vec::with_capacity(encodings.len()), Vec::new());
    for (encodings, hints) in encodings.chunks(S::LANE_COUNT).zip(hints.chunks(S::LANE_COUNT)) {
        let (radicand, intermediates) = compute_radicands(simd, format, encodings);
        let root = vectorize!(simd, {
            let value = Element::decode(simd, hints);
            let error = value.square() * radicand - Element::splat(simd, &ONE);
            InverseRoot { value, square_mask: error.carry().find_zeros() }
        });
        let (lanes, valid_mask) = compute_points(encodings, &intermediates, &root);
        let undecided_lanes = (0..encodings.len()).filter(|&lane| valid_mask[lane] == 0);
        undecided_indexes.extend(undecided_lanes.map(|lane| points.len() + lane));
        points.extend_from_slice(&lanes[..encodings.len()]);
    }
    undecided_indexes.extend(points.len()..encodings.len());
    points.resize(encodings.len(), Point::IDENTITY);
    (points, undecided_indexes)
}

pub(super) fn compute_hints<S: Simd>(simd: S, format: Format, encodings: &[Encoding]) -> Vec<Encoding> {
    let hints = convert_with_roots(
        encodings,
        |encodings| (compute_radicands(simd, format, encodings).0, ()),
        |_, (), root| Some(vectorize!(simd, root.value.to_absolute().encode())),
    );
    hints.expect("the conversion refuses no input")
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};

    use super::*;
    use crate::Backend;
    use crate::backend::InstructionSet;
    use crate::curve::simd::Portable;

    #[test]
    fn need_no_square_root_where_the_hint_of_any_backend_is_right() {
        let scalars = (1..20u8).map(Scalar::from);
        let ristretto =
            Vec::from_iter(scalars.clone().map(|scalar| RistrettoPoint::mul_base(&scalar).compress().0));
        let edwards = Vec::from_iter(scalars.map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0));
        for (format, encodings) in [(Format::Ristretto, ristretto), (Format::Edwards, edwards)] {
            let mut hints = Backend::PORTABLE.compute_hints(format, &encodings[..18]);
            hints[5][0] ^= 1;
            for backend in Backend::list_available() {
                assert_eq!(dispatch!(backend, apply_hints, format, &encodings, &hints).1, [5, 18]);
                assert_eq!(backend.compute_hints(format, &encodings[..5]), hints[..5]);
            }
        }
    }
}
