use vireo_crypto::{Digest, hash};
use vireo_instruction::{KeyShare, signing::*, simulate_key_generation};
use vireo_prover::testing::{derive_test_key, derive_test_secret};

fn create_key_shares() -> Vec<KeyShare> {
    let members = std::array::from_fn(|index| derive_test_key(&format!("instruction-0-{index}")));
    simulate_key_generation(members, &derive_test_secret("key generation")).unwrap()
}

fn create_generator() -> NonceGenerator {
    NonceGenerator::new(&derive_test_secret("nonces"))
}

fn create_digest(text: &str) -> Digest {
    hash("vireo/testing", text)
}

#[test]
fn sign_with_every_triple_as_an_ordinary_signature() {
    let (shares, mut generator, digest) = (create_key_shares(), create_generator(), create_digest("batch"));
    for mask in (0u8..128).filter(|mask| mask.count_ones() == 3) {
        let triple: Vec<_> =
            shares.iter().filter(|share| mask >> share.get_member_index() & 1 == 1).collect();
        let signature = sign_with_key_shares(&triple, &digest, &mut generator).unwrap();
        assert_eq!(shares[0].get_group_key().verify(&digest, &signature), Ok(()));
        assert!(shares[0].get_group_key().verify(&create_digest("other"), &signature).is_err());
    }
}

#[test]
fn refuse_to_sign_with_two_members() {
    let (shares, mut generator, digest) = (create_key_shares(), create_generator(), create_digest("batch"));
    for signers in [&[&shares[0], &shares[1]][..], &[&shares[0], &shares[1], &shares[1]]] {
        assert_eq!(sign_with_key_shares(signers, &digest, &mut generator), Err(SigningError::InvalidSigners));
    }
    // The two list a third member, and supply its commitment and its share themselves.
    let [first, second, third] = [0, 1, 1].map(|index| generator.create_nonces(&shares[index]));
    let signers = [(0, first.get_commitment()), (1, second.get_commitment()), (2, third.get_commitment())];
    let attempt = SigningAttempt::new(&digest, &signers, &first).unwrap();
    let (first, second) =
        (attempt.sign(&shares[0], first).unwrap(), attempt.sign(&shares[1], second).unwrap());
    assert_eq!(attempt.sign(&shares[1], third), Err(SigningError::InvalidSigners));
    assert!(attempt.aggregate(&shares[0], &[(0, first), (1, second)]).is_err());
    let result = attempt.aggregate(&shares[0], &[(0, first), (1, second), (2, second)]);
    assert_eq!(result, Err(SigningError::FaultyMembers(vec![2])));
}

#[test]
fn use_a_nonce_once_and_only_for_its_requester_and_process() {
    let (shares, mut generator) = (create_key_shares(), create_generator());
    let mut pool = NoncePool::new(&derive_test_secret("first process"));
    let commitments = pool.create_commitments(0, &shares[0], 1, 2);
    let others = [1, 2].map(|index| (index as u8, generator.create_nonces(&shares[index]).get_commitment()));
    let sign = |pool: &mut NoncePool, requester_index, commitment_index: usize, text| {
        let signers = [(0, commitments[commitment_index]), others[0], others[1]];
        pool.sign(&shares[0], requester_index, &create_digest(text), &signers)
    };
    assert_eq!(sign(&mut pool, 2, 0, "first"), None);
    assert!(sign(&mut pool, 1, 0, "first").is_some());
    assert_eq!(sign(&mut pool, 1, 0, "first"), None);
    assert_eq!(sign(&mut pool, 1, 0, "second"), None);

    let mut restarted_pool = NoncePool::new(&derive_test_secret("second process"));
    restarted_pool.create_commitments(0, &shares[0], 1, 2);
    assert_eq!(sign(&mut restarted_pool, 1, 1, "second"), None);
    assert!(sign(&mut pool, 1, 1, "second").is_some());
}

#[test]
fn limit_the_commitments_that_a_peer_can_request() {
    let (shares, mut pool) = (create_key_shares(), NoncePool::new(&derive_test_secret("process")));
    let counts = [0, 1, 100].map(|now_ms| pool.create_commitments(now_ms, &shares[0], 1, 255).len());
    assert_eq!(counts, [8, 0, 8]);
}
