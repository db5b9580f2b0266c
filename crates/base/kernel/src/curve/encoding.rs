//! The encodings of ristretto255 (RFC 9496, section 4.3, whose names the variables have) and of Ed25519.

use super::Encoding;
use super::element::{CURVE_D, Element, IMAGINARY_UNIT, ONE, ROTATION_FACTOR};
use super::point::{Point, PointVector, convert_to_affine};
use super::power::InverseRoot;
use super::simd::{PerLane, Simd};

/// Converts `inputs` by a formula with one inverse square root. For each vector, `prepare` returns the radicand and
/// the intermediate values, and `finish` returns the outputs, or `None` if an input is invalid.
fn convert_with_roots<S: Simd, Input, State, Output: Copy>(
    inputs: &[Input],
    prepare: impl Fn(&[Input]) -> (Element<S>, State),
    finish: impl Fn(&[Input], &State, &InverseRoot<S>) -> Option<PerLane<Output>>,
) -> Option<Vec<Output>> {
    let mut outputs = Vec::with_capacity(inputs.len());
    for pair in inputs.chunks(2 * S::LANE_COUNT) {
        let (first_inputs, second_inputs) = pair.split_at(pair.len().min(S::LANE_COUNT));
        let (first, second) =
            (prepare(first_inputs), (!second_inputs.is_empty()).then(|| prepare(second_inputs)));
        let roots = InverseRoot::compute_pair(&(first.0, second.as_ref().map(|second| second.0)));
        outputs.extend_from_slice(&finish(first_inputs, &first.1, &roots.0)?[..first_inputs.len()]);
        if let (Some((_, state)), Some(root)) = (&second, &roots.1) {
            outputs.extend_from_slice(&finish(second_inputs, state, root)?[..second_inputs.len()]);
        }
    }
    Some(outputs)
}

/// Returns the number of lanes of `mask` that are set, among its first `lane_count`.
#[inline(always)]
fn count_lanes<S: Simd>(simd: S, mask: S::Vector, lane_count: usize) -> usize {
    simd.split_lanes(mask)[..lane_count].iter().filter(|&&lane| lane != 0).count()
}

/// Returns whether `encoding` is an even integer below `p`.
fn is_canonical_nonnegative(encoding: &Encoding) -> bool {
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(encoding.as_chunks().0[index]));
    low % 2 == 0 && (high, low) < (u128::MAX >> 1, u128::MAX - 18)
}

pub(super) fn decode_ristretto<S: Simd>(simd: S, encodings: &[Encoding]) -> Option<Vec<Point>> {
    if !encodings.iter().all(is_canonical_nonnegative) {
        return None;
    }
    convert_with_roots(
        encodings,
        |encodings| {
            vectorize!(simd, {
                let (s, one) = (Element::decode(simd, encodings), Element::splat(simd, &ONE));
                let s_squared = s.square();
                let (u1, u2) = (one - s_squared, one + s_squared);
                let u2_squared = u2.square();
                let v = -Element::splat(simd, &CURVE_D) * u1.square() - u2_squared;
                (v * u2_squared, [s + s, u1, u2, v])
            })
        },
        |encodings, state, root| {
            vectorize!(simd, {
                let ([doubled_s, u1, u2, v], count) = (*state, encodings.len());
                let den_x = root.value * u2;
                let (x, y) = ((doubled_s * den_x).to_absolute(), u1 * (root.value * v) * den_x);
                let t = x * y;
                if count_lanes(simd, root.square_mask, count) < count
                    || count_lanes(simd, t.find_negatives(), count) > 0
                    || count_lanes(simd, y.find_zeros(), count) > 0
                {
                    return None;
                }
                Some(PointVector([x, y, Element::splat(simd, &ONE), t]).store())
            })
        },
    )
}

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

pub(super) fn decode_edwards<S: Simd>(simd: S, encodings: &[Encoding]) -> Option<Vec<Point>> {
    convert_with_roots(
        encodings,
        |encodings| {
            vectorize!(simd, {
                // `x² = u/v`, where `v` is never zero, so `x = u/√(u·v)`.
                let (y, one) = (Element::decode(simd, encodings), Element::splat(simd, &ONE));
                let y_squared = y.square();
                let (u, v) = ((y_squared - one).carry(), y_squared * Element::splat(simd, &CURVE_D) + one);
                (u * v, [y, u])
            })
        },
        |encodings, state, root| {
            vectorize!(simd, {
                let ([y, u], count) = (*state, encodings.len());
                if count_lanes(simd, simd.add(root.square_mask, u.find_zeros()), count) < count {
                    return None;
                }
                let mut signs = PerLane::default();
                for lane in 0..count {
                    signs[lane] = u64::from(encodings[lane][31] >> 7);
                }
                let negative_mask = simd.create_mask(simd.read_vector(&signs));
                let x = (u * root.value).to_absolute().negate_masked(negative_mask).carry();
                Some(PointVector([x, y, Element::splat(simd, &ONE), x * y]).store())
            })
        },
    )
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
