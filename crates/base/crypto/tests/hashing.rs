//! Digests, key derivation and Merkle trees.

use std::collections::BTreeSet;

use vireo_crypto::{
    Backend, Digest, MerklePath, MerkleTree, Secret, compute_merkle_roots, hash, sum_expansions,
};

fn create_leaves(leaf_count: u32) -> Vec<Digest> {
    (0..leaf_count).map(|index| hash("leaf", &index)).collect()
}

#[test]
fn hash_prefixes_the_domain_and_its_length() {
    assert_eq!(hash("ab", &7u8).0, *blake3::hash(b"\x02\0\0\0ab\x07").as_bytes());
    assert_ne!(hash("ab", b"c"), hash("a", b"bc"));
}

#[test]
fn digest_round_trips_through_every_encoding() {
    let digest = hash("test", &());
    assert_eq!(digest.to_string().parse(), Ok(digest));
    assert_eq!(digest.to_string().to_uppercase().parse(), Ok(digest));
    assert_eq!(serde_json::to_string(&digest).unwrap(), format!("\"{digest:?}\""));
    assert_eq!(serde_json::from_value::<Digest>(digest.to_string().into()).unwrap(), digest);
    assert_eq!(borsh::to_vec(&digest).unwrap(), digest.0);
    assert_eq!(borsh::from_slice::<Digest>(&digest.0).unwrap(), digest);
    for text in [String::new(), "0".repeat(63), "0".repeat(66), "g".repeat(64), "é".repeat(32)] {
        assert_eq!(
            text.parse::<Digest>().unwrap_err().to_string(),
            "invalid Digest: expected 64 hexadecimal digits"
        );
    }
}

#[test]
fn separate_derivations_by_secret_kind_domain_and_value() {
    let mut outputs = BTreeSet::new();
    for secret in [[1; 32], [2; 32]].map(Secret::from_bytes) {
        for (domain, value) in [("a", 0u8), ("a", 1), ("b", 0)] {
            outputs.insert(secret.derive_secret(domain, &value).expose_bytes().to_vec());
            outputs.insert(secret.derive_digest(domain, &value).0.to_vec());
            outputs.insert(borsh::to_vec(&secret.derive_blinding(domain, &value)).unwrap());
            assert_eq!(secret.derive_secret(domain, &value), secret.derive_secret(domain, &value));
        }
        assert_eq!(format!("{secret:?}"), "Secret(<redacted>)");
    }
    assert_eq!(outputs.len(), 18);
}

#[test]
fn bind_the_leaf_index_and_leaf_count_to_a_merkle_path() {
    for leaf_count in 1..=18 {
        let leaves = create_leaves(leaf_count);
        let tree = MerkleTree::new(leaves.clone());
        for (leaf_index, leaf) in leaves.iter().enumerate() {
            let path = tree.create_path(leaf_index);
            let is_accepted = |path: &MerklePath| path.compute_root(leaf) == Some(tree.get_root());
            assert_ne!(path.compute_root(&Digest::default()), Some(tree.get_root()));
            for index in (0..20).chain([u32::MAX - 1, u32::MAX]) {
                for leaf_count in (0..20).chain([u32::MAX]) {
                    let candidate = MerklePath { index, leaf_count, ..path.clone() };
                    assert_eq!(is_accepted(&candidate), candidate == path);
                }
            }
            let mut extended = path;
            extended.siblings.push(Digest::default());
            assert_eq!(extended.compute_root(leaf), None);
        }
    }
}

#[test]
fn compute_the_roots_of_valid_and_malformed_paths_together_like_one_by_one() {
    let (mut paths, mut leaves) = (Vec::new(), Vec::new());
    for leaf_count in (1..=18).chain([600]) {
        let tree_leaves = create_leaves(leaf_count);
        let tree = MerkleTree::new(tree_leaves.clone());
        paths.extend((0..tree_leaves.len()).map(|index| tree.create_path(index)));
        leaves.extend(tree_leaves);
    }
    let mutations: [fn(&mut MerklePath, &mut Digest); 8] = [
        |_, _| {},
        |_, leaf| leaf.0[0] ^= 1,
        |path, _| path.index ^= 1,
        |path, _| path.index = path.leaf_count,
        |path, _| path.leaf_count += 1,
        |path, _| path.siblings.push(Digest::default()),
        |path, _| _ = path.siblings.pop(),
        |path, _| path.siblings.iter_mut().rev().take(1).for_each(|sibling| sibling.0[0] ^= 1),
    ];
    // With a step above 1, each mutated path is adjacent to valid ones that share its upper nodes.
    for (mutate, step) in mutations.into_iter().flat_map(|mutate| [(mutate, 1), (mutate, 3)]) {
        let (mut paths, mut leaves) = (paths.clone(), leaves.clone());
        paths.iter_mut().zip(&mut leaves).step_by(step).for_each(|(path, leaf)| mutate(path, leaf));
        let expected: Vec<_> =
            paths.iter().zip(&leaves).map(|(path, leaf)| path.compute_root(leaf)).collect();
        assert_eq!(compute_merkle_roots(&paths, &leaves), expected);
    }
}

#[test]
fn compute_distinct_merkle_roots_for_empty_zero_and_repeated_leaves() {
    let roots: BTreeSet<_> =
        (0..9).map(|count| MerkleTree::new(vec![Digest::default(); count]).get_root()).collect();
    assert_eq!(roots.len(), 9);
}

#[test]
fn hash_and_derive_in_batches_like_one_by_one() {
    for count in [0, 1, 3, 4, 40] {
        let secrets: Vec<_> = (0..count).map(|index| Secret::from_bytes([index; 32])).collect();
        let values: Vec<_> = (0..count).map(|index| vec![index; 70 * usize::from(index)]).collect();
        let list_inputs = || secrets.iter().zip(&values);
        let digests = values.iter().map(|value| hash("test", value));
        assert!(digests.eq(vireo_crypto::hash_all("test", &values)));
        let derived = list_inputs().map(|(secret, value)| secret.derive_secret("test", value));
        assert!(derived.eq(Secret::derive_secrets("test", list_inputs())));
        let derived = list_inputs().map(|(secret, value)| secret.derive_digest("test", value));
        assert!(derived.eq(Secret::derive_digests("test", list_inputs())));
        let derived = list_inputs().map(|(secret, value)| secret.derive_blinding("test", value));
        assert!(derived.eq(Secret::derive_blindings("test", list_inputs())));
    }
}

#[test]
fn hash_batches_equally_on_every_backend() {
    let messages: Vec<_> = (0..50u8).map(|index| vec![index; 61 * usize::from(index)]).collect();
    let hash_messages =
        || (vireo_crypto::hash_all("message", &messages), sum_expansions(&[1; 32], &messages));
    let expected = Backend::Library.run_operation(hash_messages);
    for kernel in vireo_kernel::Backend::list_available() {
        assert_eq!(Backend::Kernel(kernel).run_operation(hash_messages), expected, "{kernel:?}");
    }
}
