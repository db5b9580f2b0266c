//! Multiplication of points, and of the generators `G`, `H` and `g`, on the backend in use.

mod kernel;
mod library;

use rand::{CryptoRng, RngExt};

pub(crate) use self::kernel::multiply_base_point;
use crate::backend::get_kernel;
use crate::{Commitment, Opening, Point};

/// The little-endian words of an integer below the group order.
pub(crate) type Integer = vireo_kernel::curve::Integer;

/// The number of row generators.
pub(crate) const MAX_ROW_LENGTH: usize = 2048;

macro_rules! dispatch {
    ($function:ident($($argument:expr),*)) => {
        match get_kernel() {
            Some(backend) => kernel::$function(backend, $($argument),*),
            None => library::$function($($argument),*),
        }
    };
}

/// Draws the weight of one equation in a random linear combination. With a sign bit, its 127 bits fill whole windows.
pub(crate) fn generate_weight(rng: &mut dyn CryptoRng) -> Integer {
    [rng.random(), rng.random::<u64>() >> 1, 0, 0]
}

/// Computes `<scalars, points>` in variable time.
pub(crate) fn combine_public(scalars: &[Integer], points: &[Point]) -> Point {
    assert_eq!(scalars.len(), points.len(), "each point must have a scalar");
    dispatch!(combine_public(scalars, points, &[], &[]))
}

/// Returns whether `<scalars, points> + <row, g> + value·G + blinding·H` is the identity, in variable time.
pub(crate) fn is_zero_combination(
    scalars: &[Integer],
    points: &[Point],
    row: &[Integer],
    value: &Integer,
    blinding: &Integer,
) -> bool {
    assert_eq!(scalars.len(), points.len(), "each point must have a scalar");
    dispatch!(combine_public(scalars, points, row, &[*value, *blinding])) == Point::default()
}

/// Computes `<row, g> + blinding·H` in constant time.
pub(crate) fn commit_vector(row: &[Integer], blinding: &Integer) -> Point {
    dispatch!(commit_vector(row, blinding))
}

/// Computes `value·G + blinding·H` in constant time.
pub(crate) fn commit_scalar(value: &Integer, blinding: &Integer) -> Point {
    dispatch!(commit_scalar(value, blinding))
}

/// Computes the commitment of each of `openings`. The time taken reveals only whether any `|value|` exceeds `2^64`.
pub(crate) fn commit_openings(openings: &[Opening]) -> Vec<Point> {
    dispatch!(commit_openings(openings))
}

/// Encodes the result of [`commit_openings`].
pub(crate) fn encode_openings(openings: &[Opening]) -> Vec<Commitment> {
    dispatch!(encode_openings(openings))
}

/// Computes `<row, g> + blinding·H` for each of `blindings`, in constant time.
///
/// A row takes `factor_count + ⌈bit_count/64⌉` of `words`. Its first `factor_count` elements, which are 0 or 4, are
/// whole words. Its other elements are `bit_count` bits, lowest first. Unused bits must be zero.
pub(crate) fn commit_bit_rows(
    factor_count: usize,
    bit_count: usize,
    words: &[u64],
    blindings: &[Integer],
) -> Vec<Point> {
    let rows: Vec<_> = words.chunks(factor_count + bit_count.div_ceil(64)).collect();
    assert_eq!(rows.len(), blindings.len(), "each row must have a blinding");
    dispatch!(commit_bit_rows(factor_count, bit_count, &rows, blindings))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;
    use crate::field::FieldElement;
    use crate::{Backend, Blinding, compress_all};

    fn generate_integers(count: usize, rng: &mut ChaCha20Rng) -> Vec<Integer> {
        (0..count).map(|_| FieldElement::generate(rng).to_integer()).collect()
    }

    fn apply_every_operation() -> Vec<Commitment> {
        let (rng, mut points) = (&mut ChaCha20Rng::seed_from_u64(1), Vec::new());
        for length in [0, 1, 63, 64, 65, 300, MAX_ROW_LENGTH] {
            let (row, pair) = (generate_integers(length, rng), generate_integers(2, rng));
            let terms = [commit_vector(&row, &pair[1]), commit_scalar(&pair[0], &[0; 4])];
            let scalars = [(-FieldElement::ONE).to_integer(); 2];
            assert!(is_zero_combination(&scalars, &terms, &row, &pair[0], &pair[1]));
            assert!(!is_zero_combination(&scalars, &terms, &row, &pair[1], &pair[0]));
            points.extend(terms.into_iter().chain([commit_scalar(&pair[0], &pair[1])]));
        }
        for (factor_count, bit_count, row_count) in [(0, 64usize, 1), (4, 104, 2), (0, 641, 3), (4, 488, 11)]
        {
            let mut words = Vec::new();
            for _ in 0..row_count {
                words.extend((0..factor_count + bit_count / 64).map(|_| rng.random::<u64>()));
                words.extend((bit_count % 64 > 0).then(|| rng.random::<u64>() >> (64 - bit_count % 64)));
            }
            points.extend(commit_bit_rows(
                factor_count,
                bit_count,
                &words,
                &generate_integers(row_count, rng),
            ));
        }
        for shift in 0..128 {
            let values = [i128::MIN, i128::MAX, rng.random()];
            let openings =
                values.map(|value| Opening { value: value >> shift, blinding: Blinding::generate(rng) });
            points.extend(openings.chunks(1 + shift % 3).flat_map(commit_openings));
            let encodings = openings.chunks(1 + shift % 3).flat_map(encode_openings);
            assert!(encodings.eq(compress_all(&points[points.len() - openings.len()..])));
        }
        points.push(combine_public(&generate_integers(points.len(), rng), &points));
        compress_all(&points)
    }

    #[test]
    fn compute_the_same_points_on_every_backend() {
        let expected = Backend::Library.run_operation(apply_every_operation);
        for kernel in vireo_kernel::Backend::list_available() {
            assert_eq!(Backend::Kernel(kernel).run_operation(apply_every_operation), expected, "{kernel:?}");
        }
    }
}
