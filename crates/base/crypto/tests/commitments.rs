//! Pedersen commitments and their openings.

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use vireo_crypto::{
    Backend, Blinding, Commitment, Digest, EncodedPoints, InvalidCommitment, InvalidItem, InvalidOpening,
    Opening, OpeningBatch, Point, SignatureBatch, SigningKey, commit_all, compress_all,
    compute_signature_hints, decompress_all,
};

const MAX: i128 = u64::MAX as i128;

fn create_openings() -> Vec<Opening> {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mut values = vec![0, 1, -1, 8, 15, 16, MAX, -MAX, MAX + 1, -MAX - 1, 1 << 100];
    values.extend((0..40).map(|_| rng.random_range(-MAX..=MAX)));
    values.into_iter().map(|value| Opening { value, blinding: Blinding::generate(rng) }).collect()
}

fn verify_openings(items: &[(Commitment, Opening)]) -> Result<(), InvalidOpening> {
    let verify = || {
        let mut batch = OpeningBatch::new();
        for (commitment, opening) in items {
            batch.add(commitment, opening);
        }
        batch.verify(&mut ChaCha20Rng::seed_from_u64(2))
    };
    let results: Vec<_> =
        Backend::list_available().iter().map(|backend| backend.run_operation(verify)).collect();
    assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
    results[0]
}

#[test]
fn combine_points_of_any_two_backends() {
    let openings = create_openings().repeat(3);
    let commitments = Backend::Library.run_operation(|| commit_all(&openings));
    for first in Backend::list_available() {
        assert_eq!(first.run_operation(|| commit_all(&openings)), commitments);
        let points = first.run_operation(|| decompress_all(&commitments)).unwrap();
        for second in Backend::list_available() {
            second.run_operation(|| {
                assert_eq!(compress_all(&points), commitments);
                assert_eq!(
                    points[1] + openings[2].compute_point(),
                    (openings[1] + openings[2]).compute_point()
                );
                assert_eq!(
                    points[1] - openings[2].compute_point(),
                    (openings[1] - openings[2]).compute_point()
                );
                assert_ne!(points[1], openings[2].compute_point());
            });
        }
    }
}

#[test]
fn match_sums_and_points_to_their_own_openings() {
    let openings = create_openings();
    for (claim_count, wrong_index) in
        [5, 45].into_iter().flat_map(|count| (0..=count).map(move |index| (count, index)))
    {
        let mut batch = OpeningBatch::new();
        for index in 0..claim_count {
            let terms = &openings[index..][..index % 4];
            let opening = terms.iter().copied().sum::<Opening>()
                + Opening::new((index == wrong_index).into(), Blinding::default());
            match index % 3 {
                1 => batch.add_point(terms.iter().map(Opening::compute_point).sum(), &opening),
                _ => batch.add_sum(commit_all(terms), &opening),
            }
        }
        assert_eq!(batch.verify(&mut ChaCha20Rng::seed_from_u64(3)).is_ok(), wrong_index == claim_count);
    }
}

#[test]
fn commit_matches_generic_scalar_multiplication() {
    let generator =
        CompressedRistretto(Opening::new(1, Blinding::default()).commit().0).decompress().unwrap();
    for Opening { value, .. } in create_openings() {
        let magnitude = generator * Scalar::from(value.unsigned_abs());
        let expected = if value < 0 { -magnitude } else { magnitude };
        assert_eq!(Opening { value, blinding: Blinding::default() }.commit().0, expected.compress().0);
    }
}

#[test]
fn add_commitments_homomorphically() {
    for &[first, second] in create_openings().array_windows() {
        let points = [first, second].map(|opening| opening.commit().decompress().unwrap());
        assert_eq!((first + second).commit(), (points[0] + points[1]).compress());
        assert_eq!((first - second).commit(), (points[0] - points[1]).compress());
    }
    assert_eq!(Opening::default().compute_point(), Point::default());
    assert_eq!(Commitment::default().decompress(), Ok(Point::default()));
}

#[test]
fn refuse_non_canonical_encodings() {
    for opening in create_openings() {
        let decoded = borsh::from_slice::<Opening>(&borsh::to_vec(&opening).unwrap());
        assert_eq!(decoded.ok(), (opening.value.abs() <= MAX).then_some(opening));
        assert_eq!(opening.get_amount().is_some(), (0..=MAX).contains(&opening.value));
        assert_eq!(format!("{opening:?} {:?}", opening.blinding), "Opening(<redacted>) Blinding(<redacted>)");
        let mut commitment = opening.commit();
        commitment.0[31] |= 0x80;
        assert_eq!(commitment.decompress(), Err(InvalidCommitment));
    }
    assert!(
        borsh::from_slice::<Opening>(&borsh::to_vec(&(i128::MIN, Blinding::default())).unwrap()).is_err()
    );
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    assert!(borsh::from_slice::<Blinding>(&group_order).is_err());
}

#[test]
fn refuse_any_mismatch_in_an_opening_batch_of_any_size() {
    let items: Vec<_> = create_openings().into_iter().map(|opening| (opening.commit(), opening)).collect();
    let errors = [Opening::new(1, Blinding::default()), Opening { value: 0, ..items[0].1 }];
    for size in [0, 1, 2, 3, 4, items.len()] {
        let items = &items[..size];
        assert_eq!(verify_openings(items), Ok(()));
        for index in 0..size {
            for error in errors {
                let mut changed = items.to_vec();
                changed[index].1 += error;
                assert_eq!(verify_openings(&changed), Err(InvalidOpening));
                if index > 0 {
                    changed[0].1 -= error;
                    assert_eq!(verify_openings(&changed), Err(InvalidOpening), "the two errors cancel");
                }
            }
            let mut changed = items.to_vec();
            changed[index].0 = Commitment([0xff; 32]);
            assert_eq!(verify_openings(&changed), Err(InvalidOpening));
        }
    }
}

#[test]
fn name_the_invalid_kind_among_openings_and_signatures() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let items: Vec<_> = create_openings().into_iter().map(|opening| (opening.commit(), opening)).collect();
    let keys: Vec<_> = (0..25).map(|_| SigningKey::generate(rng)).collect();
    let signatures: Vec<_> = keys.iter().map(|key| key.sign(&Digest::default())).collect();
    let hints = compute_signature_hints(signatures.iter().copied());
    let commitments = items.iter().map(|item| item.0).collect();
    let points = EncodedPoints { signatures: signatures.clone(), commitments };
    let point_hints = points.compute_hints();
    let mut verify_case = |hint_case: usize,
                           signature_count,
                           opening_count,
                           response_errors: &[Scalar],
                           blinding_error: Scalar| {
        let (mut signature_batch, mut opening_batch) = (SignatureBatch::new(), OpeningBatch::new());
        for (index, (key, mut signature)) in
            keys.iter().zip(signatures.clone()).enumerate().take(signature_count)
        {
            let response = &mut signature.0.as_chunks_mut::<32>().0[1];
            let error = response_errors.get(index).unwrap_or(&Scalar::ZERO);
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
            let hint = [Some(hints[index]), None, Some(hints[0])][index % 3];
            signature_batch.add_with_hint(&key.get_public_key(), &Digest::default(), &signature, hint);
        }
        for (index, (commitment, mut opening)) in items.iter().copied().enumerate().take(opening_count) {
            if index == 0 {
                opening.blinding += borsh::from_slice(blinding_error.as_bytes()).unwrap();
            }
            opening_batch.add(&commitment, &opening);
        }
        let hint_table = points.create_hint_table([&[], &point_hints[..], &point_hints[1..]][hint_case]);
        opening_batch.verify_with_signatures(signature_batch, &hint_table, rng)
    };
    let mut verify = |signature_count, opening_count, response_errors: &[Scalar], blinding_error| {
        let results = [0, 1, 2].map(|hint_case| {
            verify_case(hint_case, signature_count, opening_count, response_errors, blinding_error)
        });
        assert_eq!(results, [results[0]; 3], "no, right and misplaced hints");
        results[0]
    };
    for backend in Backend::list_available() {
        backend.run_operation(|| {
            for (signature_count, opening_count) in
                [0, 1, 2, keys.len()].into_iter().flat_map(|count| [(count, 2), (count, items.len())])
            {
                assert_eq!(verify(signature_count, opening_count, &[], Scalar::ZERO), Ok(()));
                assert_eq!(
                    verify(signature_count, opening_count, &[], Scalar::ONE),
                    Err(InvalidItem::Opening)
                );
                // Both errors are multiples of the base point, so with equal weights one pair of them would cancel.
                for (index, error) in (0..signature_count.min(2))
                    .flat_map(|index| [Scalar::ZERO, Scalar::ONE, -Scalar::ONE].map(|error| (index, error)))
                {
                    let response_errors = &[Scalar::ZERO, Scalar::ONE][1 - index..];
                    assert_eq!(
                        verify(signature_count, opening_count, response_errors, error),
                        Err(InvalidItem::Signature)
                    );
                }
            }
        });
    }
}
