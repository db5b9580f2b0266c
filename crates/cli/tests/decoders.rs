//! Seeded fuzzing of every message decoder, and of the checks that run on what an unknown peer can send.
//!
//! No input may cause a panic, and an accepted input must be the only encoding of its value, because digests and
//! nullifiers are computed from encodings.

use std::any::type_name;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_ledger_rules::verify_submissions;
use vireo_market::{Auction, Market, Verifier, messages};
use vireo_protocol::{Configuration, Memo, Mode, Receipt, Submission, rpc, wire::encode};
use vireo_prover::{
    TradeMemo, create_evidence_batch, derive_trade, open_payout_memo,
    testing::{TestNetwork, create_market_spec, derive_test_keys},
};

/// Overwrites, inserts or removes a few bytes, with a bias towards the values that lengths and tags have.
fn mutate_bytes(original: &[u8], rng: &mut ChaCha12Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let index = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0 => bytes.insert(index, rng.random()),
            1 if bytes.len() > 1 => _ = bytes.remove(index),
            2 => bytes[index..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
            3 => bytes[index..].iter_mut().take(32).for_each(|byte| *byte = 0),
            4 => bytes[index] = rng.random_range(0..16),
            _ => bytes[index] ^= 1 << rng.random_range(0..8),
        }
    }
    bytes
}

/// Returns the distinct values that `mutation_count` mutations of `original` decode to.
fn list_mutants<T: BorshSerialize + BorshDeserialize>(original: &T, mutation_count: usize) -> Vec<T> {
    let (original, mut rng) = (encode(original), ChaCha12Rng::seed_from_u64(1));
    let mutations =
        (0..mutation_count).map(|_| mutate_bytes(&original, &mut rng)).filter(|bytes| *bytes != original);
    let mutants: Vec<T> = mutations.filter_map(|bytes| borsh::from_slice(&bytes).ok()).collect();
    assert!(mutants.len() > mutation_count / 10, "too few mutations of {} decode", type_name::<T>());
    mutants
}

/// Decodes prefixes of mostly zero bytes, which reach every variant and keep lengths short.
fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>() {
    let (mut rng, mut decoded_count) = (ChaCha12Rng::seed_from_u64(1), 0);
    let mut bytes = vec![0; 8192];
    for _ in 0..20_000 {
        bytes.fill(0);
        for _ in 0..rng.random_range(1..12) {
            let index_bound = 1 << rng.random_range(0..10);
            let index = rng.random_range(0..index_bound);
            bytes[index] = if rng.random_ratio(1, 8) { rng.random() } else { rng.random_range(0..14) };
        }
        let mut remainder = &bytes[..];
        if let Ok(value) = T::deserialize(&mut remainder) {
            assert!(
                encode(&value) == bytes[..bytes.len() - remainder.len()],
                "{} has two encodings",
                type_name::<T>()
            );
            decoded_count += 1;
        }
    }
    assert!(decoded_count > 100, "only {decoded_count} inputs decode as {}", type_name::<T>());
}

#[test]
fn decode_every_message_without_a_panic_or_a_second_encoding() {
    fuzz_decoder::<Submission>();
    fuzz_decoder::<Receipt>();
    fuzz_decoder::<rpc::LedgerRequest>();
    fuzz_decoder::<rpc::LedgerResponse>();
    fuzz_decoder::<messages::ToVenue>();
    fuzz_decoder::<messages::ToMember>();
    fuzz_decoder::<vireo_prover::CertifiedBatch>();
    fuzz_decoder::<vireo_prover::BodyMessage>();
    fuzz_decoder::<messages::CertificateRequest>();
    fuzz_decoder::<messages::Heartbeat>();
    fuzz_decoder::<vireo_settlement::PeerMessage>();
    fuzz_decoder::<vireo_settlement::HistoryMessage>();
    fuzz_decoder::<vireo_decision::peer::PeerMessage>();
    fuzz_decoder::<vireo_decision::drop_copy::DropCopyRequest>();
    fuzz_decoder::<vireo_decision::drop_copy::TermsResponse>();
    fuzz_decoder::<vireo_instruction::messages::PeerMessage>();
    fuzz_decoder::<vireo_gateway::api::GatewayRequest>();
    fuzz_decoder::<vireo_gateway::api::GatewayResponse>();
    fuzz_decoder::<vireo_issuer::api::IssuerRequest>();
    fuzz_decoder::<vireo_issuer::api::IssuerResponse>();
    fuzz_decoder::<vireo_harness::challenger::ChallengerRequest>();
    fuzz_decoder::<vireo_harness::challenger::ChallengerResponse>();
    fuzz_decoder::<vireo_instruction::KeyGenerationMessage>();
    fuzz_decoder::<vireo_market_sync::MarketMessage>();
    fuzz_decoder::<vireo_replication::ReplicaMessage>();
    fuzz_decoder::<vireo_runtime::LeaseRequest>();
    fuzz_decoder::<vireo_runtime::LeaseResponse>();
    fuzz_decoder::<vireo_runtime::RegisterRequest>();
    fuzz_decoder::<vireo_runtime::RegisterResponse>();
    fuzz_decoder::<vireo_runtime::Status>();
    fuzz_decoder::<vireo_runtime::StatusRequest>();
}

#[test]
fn fuzz_the_decoder_of_every_message_type() {
    let (own_source, mut message_count) = (include_str!("decoders.rs"), 0);
    let files =
        walkdir::WalkDir::new(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).into_iter().map(Result::unwrap);
    for path in files.map(walkdir::DirEntry::into_path) {
        if path.extension().is_none_or(|extension| extension != "rs")
            || path.iter().any(|part| part == "tests")
        {
            continue;
        }
        let source = std::fs::read_to_string(&path).unwrap();
        for name in
            source.lines().filter_map(|line| line.strip_prefix("impl Message for ")?.split(' ').next())
        {
            assert!(
                own_source.contains(&format!("::{name}>();")),
                "{name} of {} is not fuzzed",
                path.display()
            );
            message_count += 1;
        }
    }
    assert!(message_count >= 20, "only {message_count} message types were found");
}

#[test]
fn decode_ledger_files_without_a_panic_or_a_second_encoding() {
    fuzz_decoder::<vireo_settlement::SubmissionLogEntry>();
    fuzz_decoder::<vireo_settlement::BlockProofs>();
    fuzz_decoder::<vireo_store::LedgerLogEntry>();
    fuzz_decoder::<vireo_store::SnapshotChunk>();
}

#[test]
fn refuse_every_mutation_of_a_submission() {
    let mut network = TestNetwork::default();
    let auctions = [network.create_bond_auction("order")];
    let mut submissions = vec![Submission::Payment(network.deposits[0].clone())];
    for mode in [Mode::Optimistic, Mode::Proven] {
        let (draft, defences) = network.create_batch_draft(0, &auctions, mode);
        submissions.push(Submission::Instructions(network.complete_batch(draft)));
        submissions.push(Submission::Evidence(
            create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap(),
        ));
    }
    for submission in submissions {
        let mut verify = |submission| {
            verify_submissions(&network.configuration, &[submission], &mut network.rng)[0].is_ok()
        };
        assert!(!list_mutants(&submission, 600).into_iter().any(&mut verify));
        assert!(verify(submission));
    }
}

#[test]
fn refuse_every_mutation_of_an_auction() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    let mut verify = |auction: &Auction| {
        let mut verifier = Verifier::new(&network.configuration, &network.market);
        verifier.add_auction(auction, 0).is_ok() && verifier.verify(&mut network.rng).is_ok()
    };
    assert!(verify(&auction));
    for mutant in list_mutants(&auction, 4_000) {
        assert!(!verify(&mutant));
        // Instruction nodes derive trades from auctions that they have not verified.
        let _ = derive_trade(&mutant);
    }
}

#[test]
fn open_no_mutated_memo() {
    let mut network = TestNetwork::default();
    let trade = derive_trade(&network.create_bond_auction("order")).unwrap().trade;
    let (viewing_key, mut rng) = (derive_test_keys("client-0").viewing_key, ChaCha12Rng::seed_from_u64(1));
    let can_open = |memo: &Memo| {
        TradeMemo::open(memo, &viewing_key).is_some() || open_payout_memo(memo, &viewing_key).is_some()
    };
    for memo in [&trade.client_memo, &network.deposits[0].body.payouts[0].memo] {
        assert!(can_open(memo));
        let mutants = (0..1_000).map(|_| Memo(mutate_bytes(&memo.0, &mut rng)));
        let prefixes = (0..memo.0.len()).map(|length| Memo(memo.0[..length].to_vec()));
        assert!(!mutants.chain(prefixes).any(|mutant| mutant != *memo && can_open(&mutant)));
    }
}

#[test]
fn load_mutated_genesis_and_market_files_without_a_panic() {
    let (genesis, mut rng) = (TestNetwork::default().configuration, ChaCha12Rng::seed_from_u64(1));
    let (genesis_text, market_text) =
        (serde_json::to_vec(&*genesis).unwrap(), serde_json::to_vec(&create_market_spec()).unwrap());
    let mut loaded_count = 0;
    for _ in 0..5_000 {
        if let Ok(mutant) = serde_json::from_slice::<Configuration>(&mutate_bytes(&genesis_text, &mut rng)) {
            assert_eq!(mutant.get_network_id() == genesis.get_network_id(), **genesis == *mutant);
            loaded_count += 1;
        }
        loaded_count +=
            usize::from(serde_json::from_slice::<Market>(&mutate_bytes(&market_text, &mut rng)).is_ok());
    }
    assert!(loaded_count > 100);
}
