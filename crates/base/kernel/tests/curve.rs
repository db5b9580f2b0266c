//! Compares the curve arithmetic of every backend with that of curve25519-dalek.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use vireo_kernel::Backend;
use vireo_kernel::curve::{CombTable, Encoding, Format, Integer, Point, PublicCombTable, SubsetTable};

fn test_backends(test: impl Fn(Backend, &mut ChaCha12Rng)) {
    for backend in Backend::list_available() {
        println!("backend {}", backend.get_name());
        test(backend, &mut ChaCha12Rng::seed_from_u64(1));
    }
}

fn to_integer(scalar: &Scalar) -> Integer {
    std::array::from_fn(|index| u64::from_le_bytes(scalar.as_bytes().as_chunks().0[index]))
}

/// Draws a uniform scalar, a short one, or one whose digits are extreme.
fn generate_scalar(rng: &mut ChaCha12Rng) -> Scalar {
    match rng.random_range(0..8) {
        0 => [Scalar::ZERO, Scalar::ONE, -Scalar::ONE][rng.random_range(0..3)],
        1 => (u128::MAX >> rng.random_range(0..128)).into(),
        2 => {
            let mut bytes = [[0x77, 0x78, 0x7f, 0x80, 0x88, 0xff][rng.random_range(0..6)]; 32];
            bytes[31] &= 0x0f;
            Scalar::from_bytes_mod_order(bytes)
        }
        _ => Scalar::random(rng),
    }
}

/// Draws points with torsion components. Some have small order, and some are equal.
fn generate_points(backend: Backend, count: usize, rng: &mut ChaCha12Rng) -> (Vec<EdwardsPoint>, Vec<Point>) {
    let generate = |_| EdwardsPoint::mul_base(&generate_scalar(rng)) + EIGHT_TORSION[rng.random_range(0..8)];
    let points: Vec<_> = (0..count).map(generate).collect();
    let decoded = backend.decode_edwards(&encode_all(&points)).unwrap();
    // Adding and subtracting a point makes `Z` differ from one.
    (points, decoded.iter().map(|&point| point + decoded[0] - decoded[0]).collect())
}

/// Draws ristretto255 elements, each with a random representative. Some are the identity, and some are equal.
fn generate_ristretto_points(
    backend: Backend,
    count: usize,
    rng: &mut ChaCha12Rng,
) -> (Vec<RistrettoPoint>, Vec<Point>) {
    let points: Vec<_> = (0..count).map(|_| RistrettoPoint::mul_base(&generate_scalar(rng))).collect();
    let decoded =
        backend.decode_ristretto(&Vec::from_iter(points.iter().map(|point| point.compress().0))).unwrap();
    let torsion = backend.decode_edwards(&encode_all(&EIGHT_TORSION)).unwrap();
    (points, decoded.into_iter().map(|point| point + torsion[2 * rng.random_range(0..4)]).collect())
}

fn encode_all(points: &[EdwardsPoint]) -> Vec<Encoding> {
    points.iter().map(|point| point.compress().0).collect()
}

/// Lists integers near 0 and near `p`, torsion points, `±√−1` and random bytes, each with both top bits.
fn list_encodings(rng: &mut ChaCha12Rng) -> Vec<Encoding> {
    let mut encodings = encode_all(&EIGHT_TORSION);
    for (low_byte, filler) in (0..=255).flat_map(|low_byte| [(low_byte, 0), (low_byte, 0xff)]) {
        encodings.push(std::array::from_fn(|index| if index == 0 { low_byte } else { filler }));
    }
    let unit = [0x2f43_1806_ad2f_e478_c4ee_1b27_4a0e_a0b0, 0x2b83_2480_4fc1_df0b_2b4d_0099_3dfb_d7a7];
    for halves in [unit, [u128::MAX - 18 - unit[0], (u128::MAX >> 1) - unit[1]]] {
        encodings.push(halves.map(u128::to_le_bytes).as_flattened().try_into().unwrap());
    }
    encodings.extend((0..1_000).map(|_| rng.random::<Encoding>()));
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings
}

/// Checks that `recode` treats each encoding like `recode_expected`, at a random index among valid ones.
fn check_decoding(
    rng: &mut ChaCha12Rng,
    recode_expected: impl Fn(Encoding) -> Option<Encoding>,
    recode: impl Fn(&[Encoding]) -> Option<Vec<Encoding>>,
) {
    let cases: Vec<_> =
        list_encodings(rng).into_iter().map(|input| (input, recode_expected(input))).collect();
    let valid_cases: Vec<_> = cases.iter().copied().filter(|(_, output)| output.is_some()).collect();
    assert!((100..cases.len() - 100).contains(&valid_cases.len()));
    assert_eq!(recode(&[]), Some(Vec::new()));
    for case in cases {
        let mut batch = valid_cases[rng.random_range(0..80)..][..rng.random_range(0..20)].to_vec();
        batch.insert(rng.random_range(0..=batch.len()), case);
        let (inputs, expected): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        assert_eq!(recode(&inputs), expected.into_iter().collect(), "{:02x?}", case.0);
    }
}

#[test]
fn decode_ristretto_like_the_library() {
    test_backends(|backend, rng| {
        check_decoding(
            rng,
            |encoding| Some(CompressedRistretto(encoding).decompress()?.compress().0),
            |encodings| Some(backend.encode_ristretto(&backend.decode_ristretto(encodings)?)),
        );
    });
}

#[test]
fn decode_edwards_like_the_library() {
    test_backends(|backend, rng| {
        check_decoding(
            rng,
            |encoding| Some(CompressedEdwardsY(encoding).decompress()?.compress().0),
            |encodings| Some(backend.encode_edwards(&backend.decode_edwards(encodings)?)),
        );
    });
}

/// Returns right, negated, foreign, zero and random hints for `encodings`, sometimes too few or too many.
fn generate_hints(
    backend: Backend,
    format: Format,
    encodings: &[Encoding],
    rng: &mut ChaCha12Rng,
) -> Vec<Encoding> {
    let right_hints = backend.compute_hints(format, encodings);
    let negate = |hint: Encoding| {
        let [low, high] = [0, 1].map(|index| u128::from_le_bytes(hint.as_chunks().0[index]));
        let (low, borrow) = (u128::MAX - 18).overflowing_sub(low);
        [low, (u128::MAX >> 1) - high - u128::from(borrow)]
            .map(u128::to_le_bytes)
            .as_flattened()
            .try_into()
            .unwrap()
    };
    let select_hint = |&hint: &Encoding| match rng.random_range(0..8) {
        0 => [0; 32],
        1 => rng.random(),
        2 => right_hints[0],
        3 | 4 => negate(hint),
        _ => hint,
    };
    let mut hints: Vec<_> = right_hints.iter().map(select_hint).collect();
    if rng.random_ratio(1, 4) {
        hints.resize(rng.random_range(0..30), [1; 32]);
    }
    hints
}

#[test]
fn decode_like_the_library_whatever_the_hints() {
    test_backends(|backend, rng| {
        let decode = |format, encodings: &[Encoding]| {
            let rng = &mut ChaCha12Rng::from_seed(encodings.iter().copied().max().unwrap_or_default());
            backend.decode_points(format, encodings, &generate_hints(backend, format, encodings, rng))
        };
        check_decoding(
            rng,
            |encoding| Some(CompressedRistretto(encoding).decompress()?.compress().0),
            |encodings| Some(backend.encode_ristretto(&decode(Format::Ristretto, encodings)?)),
        );
        check_decoding(
            rng,
            |encoding| Some(CompressedEdwardsY(encoding).decompress()?.compress().0),
            |encodings| Some(backend.encode_edwards(&decode(Format::Edwards, encodings)?)),
        );
    });
}

#[test]
fn encode_and_compare_every_representative_of_a_ristretto_element() {
    test_backends(|backend, rng| {
        let torsion = backend.decode_edwards(&encode_all(&EIGHT_TORSION)).unwrap();
        for _ in 0..200 {
            let [left, right] = [(); 2].map(|()| RistrettoPoint::mul_base(&generate_scalar(rng)));
            let points = backend.decode_ristretto(&[left.compress().0, right.compress().0]).unwrap();
            assert_eq!(points[0].is_ristretto_equal(&points[1]), left == right);
            for (point, expected) in
                [(points[0] + points[1], left + right), (points[0] - points[1], left - right)]
            {
                let representatives = [0, 2, 4, 6].map(|index| point + torsion[index]);
                assert_eq!(backend.encode_ristretto(&representatives), [expected.compress().0; 4]);
                assert!(representatives.iter().all(|other| other.is_ristretto_equal(&point)));
            }
        }
    });
}

#[test]
fn encode_the_double_of_every_representative() {
    test_backends(|backend, rng| {
        let torsion = backend.decode_edwards(&encode_all(&EIGHT_TORSION)).unwrap();
        for count in (0..20).chain([1_100]) {
            let halves: Vec<_> =
                (0..count).map(|_| RistrettoPoint::mul_base(&generate_scalar(rng))).collect();
            let mut points = backend
                .decode_ristretto(&Vec::from_iter(halves.iter().map(|half| half.compress().0)))
                .unwrap();
            points.iter_mut().for_each(|point| *point = *point + torsion[2 * rng.random_range(0..4)]);
            let expected: Vec<_> = halves.iter().map(|half| (half + half).compress().0).collect();
            assert_eq!(backend.encode_doubled_ristretto(&points), expected, "count {count}");
        }
    });
}

#[test]
fn double_points_and_detect_small_orders() {
    test_backends(|backend, rng| {
        for exponent in [0, 1, 2, 64] {
            let (mut expected, mut points) = generate_points(backend, 300, rng);
            assert!(
                points
                    .iter()
                    .map(Point::has_small_order)
                    .eq(expected.iter().map(EdwardsPoint::is_small_order))
            );
            backend.double_points(&mut points, exponent);
            expected.iter_mut().for_each(|point| *point *= Scalar::from(1u128 << exponent));
            assert_eq!(backend.encode_edwards(&points), encode_all(&expected));
        }
    });
}

#[test]
fn combine_public_terms_of_every_count_and_length() {
    test_backends(|backend, rng| {
        let (expected_points, points) = generate_points(backend, 17_000, rng);
        for count in (0..40).chain([17_000, 64, 100, 150, 250, 400, 700, 1_500, 3_000, 6_000, 3]) {
            for long_count in [0, count / 2, count] {
                let mut scalars: Vec<_> = (0..long_count).map(|_| generate_scalar(rng)).collect();
                let shift = [0, 1, 64, 127][rng.random_range(0..4)];
                scalars.resize_with(count, || (rng.random::<u128>() >> shift as u32).into());
                let sum =
                    backend.combine_public(&mut scalars.iter().map(to_integer).zip(points.iter().copied()));
                let expected = EdwardsPoint::vartime_multiscalar_mul(&scalars, &expected_points[..count]);
                assert_eq!(
                    backend.encode_edwards(&[sum]),
                    encode_all(&[expected]),
                    "{long_count} of {count}"
                );
            }
        }
    });
}

#[test]
fn combine_pairs_of_public_odd_scalars() {
    test_backends(|backend, rng| {
        let (bases, points) = generate_points(backend, 5, rng);
        let tables: Vec<_> = points.iter().map(|&point| PublicCombTable::new(backend, point)).collect();
        let mut generate_term = || {
            let (index, scalar) = (rng.random_range(0..bases.len()), generate_scalar(rng));
            let [low, middle @ .., high] = to_integer(&scalar);
            // The top three bits are set or clear together.
            let high_multiple = 7 * rng.random_range(0..2u64);
            let high_power = (0..253).fold(bases[index], |power, _| power + power);
            let expected = bases[index] * scalar
                + bases[index] * Scalar::from(!low & 1)
                + high_power * Scalar::from(high_multiple);
            ((&tables[index], [low | 1, middle[0], middle[1], high | high_multiple << 61]), expected)
        };
        for row_count in 0..20 {
            let terms = Vec::from_iter((0..row_count).map(|_| [generate_term(), generate_term()]));
            let sums = backend
                .combine_public_pairs(&Vec::from_iter(terms.iter().map(|[left, right]| [left.0, right.0])));
            let expected = Vec::from_iter(terms.iter().map(|[left, right]| left.1 + right.1));
            assert_eq!(backend.encode_edwards(&sums), encode_all(&expected), "row_count {row_count}");
        }
    });
}

#[test]
fn combine_secret_scalars() {
    test_backends(|backend, rng| {
        let (expected_points, points) = generate_ristretto_points(backend, 102, rng);
        let tables = SubsetTable::create_all(backend, &points);
        for count in (0..14).chain([100usize]) {
            let scalars: Vec<_> = (0..count).map(|_| generate_scalar(rng)).collect();
            let integers: Vec<_> = scalars.iter().map(to_integer).collect();
            let tables = Vec::from_iter(&tables[..count.div_ceil(SubsetTable::BASE_COUNT)]);
            let sum = backend.combine_secret(&tables, &integers);
            let expected = RistrettoPoint::vartime_multiscalar_mul(&scalars, &expected_points[..count]);
            assert_eq!(backend.encode_ristretto(&[sum]), [expected.compress().0], "count {count}");
        }
    });
}

#[test]
fn combine_rows_of_signed_scalars() {
    test_backends(|backend, rng| {
        for (row_count, bit_count) in
            (0..20).flat_map(|count| [1, 2, 25, 26, 64, 65, 73, 74, 128].map(|bits| (count, bits)))
        {
            let (bases, points) = generate_points(backend, 2, rng);
            let tables = [0, 1].map(|index| CombTable::new(backend, points[index]));
            let (mut scalars, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..row_count {
                let scalar = generate_scalar(rng);
                let value = [i128::MIN, i128::MAX, rng.random(), rng.random()][rng.random_range(0..4)]
                    >> (128 - bit_count);
                scalars.extend([to_integer(&scalar), [0, 64, 127, 127].map(|shift| (value >> shift) as u64)]);
                let product = bases[1] * Scalar::from(value.unsigned_abs());
                expected.push(bases[0] * scalar + if value < 0 { -product } else { product });
            }
            let sums = backend.combine_rows(&[(&tables[0], 254), (&tables[1], bit_count)], &scalars);
            assert_eq!(
                backend.encode_edwards(&sums),
                encode_all(&expected),
                "{row_count} rows, {bit_count} bits"
            );
        }
    });
}

#[test]
fn sum_the_bases_whose_bits_are_set() {
    test_backends(|backend, rng| {
        let (bases, points) = generate_ristretto_points(backend, 144, rng);
        let tables = SubsetTable::create_all(backend, &points);
        for (row_count, first_base) in (0..20).flat_map(|count| [0, 4, 6, 64].map(|first| (count, first))) {
            let mut rows = vec![[u64::MAX; 3], [0; 3]];
            rows.resize_with(row_count, || rng.random());
            let sum_row = |row: &[u64; 3]| {
                let bits = (0..bases.len() - first_base).filter(|bit| row[bit / 64] >> (bit % 64) & 1 == 1);
                bits.map(|bit| bases[first_base + bit]).sum::<RistrettoPoint>().compress().0
            };
            let expected: Vec<_> = rows.iter().map(sum_row).collect();
            let rows = Vec::from_iter(rows.iter().map(|row| &row[..]));
            let sums = backend.sum_subsets(&Vec::from_iter(&tables), first_base, &rows);
            assert_eq!(
                backend.encode_ristretto(&sums),
                expected,
                "row_count {row_count}, first_base {first_base}"
            );
        }
    });
}
