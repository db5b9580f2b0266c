//! Encodes ristretto255 (RFC 9496, section 4.3.2, whose names the variables have) and Ed25519 points.

use super::Encoding;
use super::element::{Element, IMAGINARY_UNIT, ROTATION_FACTOR};
use super::point::{Point, PointVector, convert_to_affine};
use super::power::{convert_with_roots, visit_inverses};
use super::simd::Simd;

pub(super) fn encode_ristretto<S: Simd>(simd: S, points: &[Point]) -> Vec<Encoding> {
    let encodings = convert_with_roots(
        points,
        |points| {
            vectorize!(simd, {
                let [x, y, z, t] = PointVector::load(simd, points).0;
                let (u1, u2) = ((z + y) * (z - y), x * y);
                (u1 * u2.square(), [x, y, z, t, u1, u2])
            })
        },
        |_, state, root| {
            vectorize!(simd, {
                let ([x0, y0, z, t, u1, u2], unit) = (*state, Element::splat(simd, &IMAGINARY_UNIT));
                let (den1, den2) = (root.value * u1, root.value * u2);
                let z_inv = den1 * den2 * t;
                let rotate = (t * z_inv).find_negatives();
                let (x, y) = (x0.replace_masked(rotate, y0 * unit), y0.replace_masked(rotate, x0 * unit));
                let den_inv = den2.replace_masked(rotate, den1 * Element::splat(simd, &ROTATION_FACTOR));
                let y = y.negate_masked((x * z_inv).find_negatives()).carry();
                Some((den_inv * (z - y)).to_absolute().encode())
            })
        },
    );
    encodings.expect("every point has an encoding")
}

/// The double of a point is `(e/f, g/h)`, with `e = 2·X·Y`, `f = Y² − X²`, `g = Y² + X²` and `h = 2·Z² − f`. For it, the
/// square root of [`encode_ristretto`] is a known constant times a rational function of those.
pub(super) fn encode_doubled_ristretto<S: Simd>(simd: S, points: &[Point]) -> Vec<Encoding> {
    let double_vector = |points| {
        vectorize!(simd, {
            let [x, y, z, _] = PointVector::load(simd, points).0;
            let (xx, yy) = (x.square(), y.square());
            let (e, f, g) = ((x + x) * y, (yy - xx).carry(), (yy + xx).carry());
            let h = ((z + z) * z - f).carry();
            [e, f, g, h, e * g, f * h]
        })
    };
    let vectors: Vec<_> = points.chunks(S::LANE_COUNT).map(double_vector).collect();
    let mut encodings = vec![Encoding::default(); points.len()];
    // `e·g` is zero exactly for the identity element, whose encoding is zero.
    let get_denominator = |index: usize| {
        vectorize!(simd, {
            let [.., eg, fh] = vectors[index];
            eg.replace_masked(eg.find_zeros(), fh) * fh
        })
    };
    visit_inverses(simd, vectors.len(), get_denominator, |index, inverse| {
        vectorize!(simd, {
            let ([e, f, g, h, eg, fh], unit) = (vectors[index], Element::splat(simd, &IMAGINARY_UNIT));
            let inverse = inverse.replace_masked(eg.find_zeros(), eg);
            let (z_inv, t_inv) = (eg * inverse, fh * inverse);
            let rotate = (eg * z_inv).find_negatives();
            let factor = Element::splat(simd, &ROTATION_FACTOR).replace_masked(rotate, unit);
            let (e, g, h) = (
                e.replace_masked(rotate, g),
                g.replace_masked(rotate, e),
                h.replace_masked(rotate, f * unit),
            );
            let g = g
                .replace_masked(rotate, (-g).carry())
                .negate_masked((h * e * z_inv).find_negatives())
                .carry();
            let lanes = ((h - g) * factor * g * t_inv).to_absolute().encode();
            let (start, end) = (index * S::LANE_COUNT, points.len().min((index + 1) * S::LANE_COUNT));
            encodings[start..end].copy_from_slice(&lanes[..end - start]);
        });
    });
    encodings
}

pub(super) fn encode_edwards<S: Simd>(simd: S, points: &[Point]) -> Vec<Encoding> {
    let mut encodings = vec![Encoding::default(); points.len()];
    convert_to_affine(simd, points, &mut encodings, |[x, y], encodings| {
        vectorize!(simd, {
            let (y_encodings, negative_masks) = (y.encode(), simd.split_lanes(x.find_negatives()));
            encodings.copy_from_slice(&y_encodings[..encodings.len()]);
            for lane in 0..encodings.len() {
                encodings[lane][31] |= negative_masks[lane] as u8 & 0x80;
            }
        });
    });
    encodings
}
