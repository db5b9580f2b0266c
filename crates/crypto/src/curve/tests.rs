//! Differential tests against curve25519-dalek, on one lane and on the widest field of this CPU.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use rand::rngs::ChaCha20Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::encoding::{Decode, Encode};
use super::*;

macro_rules! run_on_both_fields {
    ($kernel:expr) => {
        [$kernel.run::<1, Coordinate>(), run_kernel($kernel)]
    };
}

fn create_rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// Creates points of every order: the torsion points, then random points with torsion components.
fn create_points(count: usize) -> (Vec<EdwardsPoint>, Vec<CurvePoint>) {
    let rng = &mut create_rng();
    let random = (0..).map(|index| EdwardsPoint::mul_base(&Scalar::random(rng)) + EIGHT_TORSION[index % 8]);
    let expected: Vec<_> = EIGHT_TORSION.into_iter().chain(random).take(count).collect();
    let elements: Vec<_> = expected.iter().map(|point| point.compress().0).collect();
    (expected, decode_points(Encoding::Edwards, &elements).unwrap())
}

fn assert_same_point(actual: CurvePoint, expected: EdwardsPoint) {
    assert_eq!(encode_points(Encoding::Edwards, &[actual]), [expected.compress().0]);
    assert_eq!((actual.x * actual.y).encode(), (actual.z * actual.t).encode(), "T is inconsistent");
}

/// Returns every integer near 0, `p`, `2^255` and `2^256`, and random ones.
fn create_elements() -> Vec<[u8; 32]> {
    let rng = &mut create_rng();
    let mut elements: Vec<[u8; 32]> = (0..2000).map(|_| rng.random()).collect();
    elements.extend((0..2000).map(|_| {
        let mut bytes: [u8; 32] = rng.random();
        (bytes[0], bytes[31]) = (bytes[0] & 0xfe, bytes[31] & 0x7f);
        bytes
    }));
    for (middle, top) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        for low in 0..=u8::MAX {
            let mut bytes = [middle; 32];
            (bytes[0], bytes[31]) = (low, top);
            elements.push(bytes);
        }
    }
    elements
        .extend([Coordinate::SQRT_MINUS_ONE, Coordinate::SQRT_MINUS_ONE.negate()].map(|root| root.encode()));
    elements.extend(EIGHT_TORSION.map(|point| point.compress().0));
    elements
}

#[test]
fn fields_agree_on_extreme_limbs() {
    struct Arithmetic([Coordinate; 2]);
    impl Kernel for Arithmetic {
        type Output = Vec<[u8; 32]>;

        fn run<const N: usize, F: Field<N>>(self) -> Self::Output {
            let [a, b] = self.0.each_ref().map(F::broadcast);
            let results = [a + b, a - b, a * b, a.square(), (a + b) * (a - b), (a * b).square() - a.negate()];
            let mut lanes = [Coordinate::ZERO; N];
            let check_bounds = |result: F| {
                result.scatter(lanes.each_mut());
                assert!(lanes.iter().flat_map(|lane| lane.0).all(|limb| limb <= 1 << 51));
                lanes[N - 1].encode()
            };
            results.map(check_bounds).to_vec()
        }
    }
    let rng = &mut create_rng();
    let limbs = [0, 1, 18, 19, 1 << 50, (1 << 51) - 19, (1 << 51) - 1, (1 << 51) - 1, 1 << 51, 1 << 51];
    for _ in 0..50_000 {
        let operands = [(); 2].map(|()| Coordinate([(); 5].map(|()| *limbs.choose(rng).unwrap())));
        let [serial, widest] = run_on_both_fields!(Arithmetic(operands));
        assert_eq!(serial, widest);
    }
}

#[test]
fn decoding_accepts_the_same_bytes_in_every_lane() {
    for encoding in [Encoding::Edwards, Encoding::Ristretto] {
        for (index, bytes) in create_elements().into_iter().enumerate() {
            let expected = match encoding {
                Encoding::Edwards => CompressedEdwardsY(bytes).decompress().map(|point| point.compress().0),
                Encoding::Ristretto => {
                    CompressedRistretto(bytes).decompress().map(|point| point.compress().0)
                }
            };
            // Zero bytes are valid in both encodings.
            let mut elements = vec![[0; 32]; 1 + index % 10];
            let position = index / 10 % elements.len();
            elements[position] = bytes;
            for points in run_on_both_fields!(Decode { encoding, elements: &elements }) {
                assert_eq!(points.is_some(), expected.is_some(), "{encoding:?} {bytes:?}");
                for actual in
                    run_on_both_fields!(Encode { encoding, points: points.as_deref().unwrap_or(&[]) })
                {
                    assert_eq!(actual.get(position).copied(), expected, "{encoding:?} {bytes:?}");
                }
            }
        }
    }
}

#[test]
fn ristretto_ignores_four_torsion() {
    let rng = &mut create_rng();
    let (_, torsion) = create_points(8);
    for scalar in (0..200).map(|_| Scalar::random(rng)).chain([Scalar::ZERO]) {
        let point =
            decode_points(Encoding::Edwards, &[EdwardsPoint::mul_base(&scalar).compress().0]).unwrap()[0];
        let coset = [0, 2, 4, 6].map(|index| point + torsion[index]);
        for actual in run_on_both_fields!(Encode { encoding: Encoding::Ristretto, points: &coset }) {
            assert_eq!(actual, [RistrettoPoint::mul_base(&scalar).compress().0; 4]);
        }
        assert!(coset.iter().all(|other| other.is_same_ristretto_element(&point)));
        assert_eq!((point + point).is_same_ristretto_element(&point), scalar == Scalar::ZERO);
    }
}

#[test]
fn addition_is_complete() {
    let (expected, points) = create_points(24);
    for (&left, expected_left) in points.iter().zip(&expected) {
        assert_eq!(left.is_small_order(), expected_left.is_small_order());
        for (&right, expected_right) in points.iter().zip(&expected) {
            assert_same_point(left + right, expected_left + expected_right);
            assert_same_point(left - right, expected_left - expected_right);
        }
    }
}

/// Creates scalars of `bit_count` bits, among them those whose digits all carry.
fn create_scalars(count: usize, bit_count: usize, rng: &mut ChaCha20Rng) -> Vec<[u8; 32]> {
    let create = |index: usize| {
        let mut bytes =
            [0xff, 0x88, 0x77, 0x80, 0x7f, 0].get(index % 11).map_or(rng.random(), |&byte| [byte; 32]);
        for bit in bit_count..256 {
            bytes[bit / 8] &= !(1 << (bit % 8));
        }
        if bit_count > 252 { (-Scalar::from_bytes_mod_order(bytes)).to_bytes() } else { bytes }
    };
    (0..count).rev().map(create).collect()
}

fn combine_with_library(scalars: &[[u8; 32]], points: &[EdwardsPoint]) -> EdwardsPoint {
    EdwardsPoint::vartime_multiscalar_mul(
        scalars.iter().map(|&bytes| Scalar::from_bytes_mod_order(bytes)),
        points,
    )
}

#[test]
fn variable_base_multiplication_matches_at_every_window_size() {
    let rng = &mut create_rng();
    let (expected, points) = create_points(2500);
    let short_cases = (0..=253).flat_map(|bit_count| [(9, bit_count), (45, bit_count)]);
    let counts = [0, 1, 2, 7, 8, 17, 100, 250, 600, 2500];
    for (count, bit_count) in
        counts.into_iter().flat_map(|count| [(count, 128), (count, 253)]).chain(short_cases)
    {
        let scalars = create_scalars(count, bit_count, rng);
        let expected = combine_with_library(&scalars, &expected[..count]);
        for actual in
            run_on_both_fields!(variable_base::Combine { scalars: &scalars, points: &points[..count] })
        {
            assert_same_point(actual, expected);
        }
    }
}

#[test]
fn fixed_base_multiplication_matches() {
    let rng = &mut create_rng();
    let (expected, points) = create_points(70);
    let tables: Vec<_> = points.into_iter().map(MultipleTable::new).collect();
    for count in [0, 1, 7, 8, 9, 16, 17, 70] {
        for (scalar_size, bit_count) in [(1, 7), (2, 8), (3, 23), (32, 252), (32, 253)] {
            let scalars = create_scalars(count, bit_count, rng);
            let mut digits = Vec::new();
            scalars.iter().for_each(|scalar| fixed_base::append_digits(&scalar[..scalar_size], &mut digits));
            let window_count = 2 * scalar_size;
            for actual in
                run_on_both_fields!(fixed_base::Combine { tables: &tables, digits: &digits, window_count })
            {
                assert_same_point(actual, combine_with_library(&scalars, &expected[..count]));
            }
        }
    }
}

#[test]
fn digits_represent_every_signed_integer() {
    for value in i16::MIN..=i16::MAX {
        let mut digits = Vec::new();
        fixed_base::append_digits(&value.to_le_bytes(), &mut digits);
        assert!(digits.iter().all(|digit| (-8..=8).contains(digit)));
        assert_eq!(digits.iter().rev().fold(0, |sum, &digit| 16 * sum + i32::from(digit)), i32::from(value));
    }
}
