//! Snapshots of the wire encodings and of everything that a header commits to.
//!
//! A change to a value here breaks compatibility with existing networks and stores: see `docs/reference/formats.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use expect_test::expect;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_crypto::{Digest, ProofScheme, Signature, hash};
use vireo_ledger_rules::{
    Ledger, MemoryStorage, derive_submission_unchecked,
    testing::{Traffic, TrafficOptions, create_tight_genesis},
};
use vireo_protocol::{
    BondChange, CertifiedBlock, CertifiedHeader, EncodedSubmission, GenesisSpec, Mode, Parameters, Party,
    ProvedRecord, StateKey, Stream, Submission,
    rpc::{
        BlockRecords, Cursor, InvalidReason, LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult,
        StateValues, SubmitStatus,
    },
    wire::encode,
};
use vireo_prover::testing::create_genesis_spec;

use crate::chain::{Chain, get_input};

/// Checks the round trip of `value`, and returns the length and an abbreviated digest of its encoding.
fn summarize_encoding<T: BorshSerialize + BorshDeserialize + PartialEq + std::fmt::Debug>(
    value: &T,
) -> String {
    let bytes = encode(value);
    assert_eq!(&borsh::from_slice::<T>(&bytes).unwrap(), value);
    format!("{} {:.16}", bytes.len(), hash("snapshot", &bytes))
}

/// Names the default proof scheme of release 0.1, which every version of the rules allows.
pub fn create_versioned_spec(version: u32) -> GenesisSpec {
    let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Parameters::default() };
    GenesisSpec { version, ..create_genesis_spec(parameters) }
}

fn create_submissions(chain: &mut Chain) -> [Submission; 6] {
    let trade = chain.create_trade();
    [
        chain.create_batch(&trade, Mode::Optimistic),
        chain.create_batch(&trade, Mode::Proven),
        chain.builder.create_withdrawal(get_input(&trade, Party::Client)),
        chain.builder.create_bond_operation(trade.order.body.client, BondChange::TopUp(7)),
        chain.create_challenge("challenger", &trade),
        chain.create_evidence(&trade),
    ]
}

#[test]
fn keep_the_encoding_of_submissions() {
    let submissions =
        create_submissions(&mut Chain::from_genesis(create_tight_genesis(create_versioned_spec(1))));
    expect![[r#"
        1106 9ccb7c9c766e4a87
        1552 ecf8181ee8108710
        473 0a5b9a21d6286a73
        146 e3c0677bc9fee44f
        141 57c3cddf86947cb2
        493 f4b1a4f1693b923a
    "#]]
    .assert_eq(&(submissions.each_ref().map(summarize_encoding).join("\n") + "\n"));
}

#[test]
fn keep_the_encoding_of_blocks_and_reads() {
    let configuration = create_tight_genesis(create_versioned_spec(1));
    let mut traffic = Traffic::new(configuration.clone(), 1, TrafficOptions::default());
    let mut ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
    let block = (0..60).fold(None, |_, _| {
        let block = ledger.execute_block(traffic.create_block().as_input()).unwrap();
        traffic.observe_records(&block.records);
        Some(block)
    });
    let block = block.unwrap();
    let certificate = CertifiedHeader::new(block.header, vec![(3, Signature([9; 64]))]);
    let (key, cursor) = (StateKey::Venue(0), Cursor { stream: Stream::Disputes(1), sequence: 2 });
    let state = StateValues {
        certificate: certificate.clone(),
        values: vec![ledger.get_state().tree.get_value(&key)],
    };
    let record = ProvedRecord { record: block.records[0].clone(), path: block.record_tree.create_path(0) };
    let blocks = vec![BlockRecords {
        certificate: certificate.clone(),
        records: vec![record],
        withheld: vec![cursor],
    }];

    let queries = [
        Query::Records { cursors: vec![cursor], max_record_count: 5, with_counts: true },
        Query::State { keys: vec![key] },
        Query::Blocks { first_height: 4 },
    ];
    let reads = queries.map(|query| {
        LedgerRequest::Read(ReadRequest {
            request_id: 1,
            min_height: 2,
            max_wait_ms: 3,
            query,
            held_header: None,
        })
    });
    let results = [
        ReadResult::Records { blocks, counts: Some(state.clone()) },
        ReadResult::State(state),
        ReadResult::Blocks(vec![CertifiedBlock { certificate, records: block.records }]),
        ReadResult::Unavailable,
    ];
    let statuses = [
        SubmitStatus::Stored,
        SubmitStatus::Busy { retry_after_ms: 6 },
        SubmitStatus::Invalid { reason: InvalidReason::Malformed },
    ];
    let summaries = [
        // The header chain covers every record, the state tree and the encoding of claims.
        summarize_encoding(&block.header.compute_digest(configuration.get_network_id())),
        summarize_encoding(&(reads, LedgerRequest::Submit(EncodedSubmission(vec![1, 2].into())))),
        summarize_encoding(&results.map(|result| LedgerResponse::Read { request_id: 1, result })),
        summarize_encoding(
            &statuses.map(|status| LedgerResponse::Submitted { digest: Digest([8; 32]), status }),
        ),
    ];
    expect![[r#"
        32 0a39fa438972d000
        111 52f7cca9b1d1b11a
        5415 44021f2075e8b7f4
        107 130d3cb63eee8e73
    "#]]
    .assert_eq(&(summaries.join("\n") + "\n"));
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn decode_canonically_and_survive_mutated_submissions() {
    let mut chain = Chain::new();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut executed_count = 0;
    for submission in create_submissions(&mut chain) {
        let original = encode(&submission);
        assert!(EncodedSubmission([&original[..], &[0]].concat().into()).decode().is_err());
        assert!(
            (0..original.len()).all(|length| borsh::from_slice::<Submission>(&original[..length]).is_err())
        );
        for index in 0..original.len() {
            for byte in [0, 0xff, rng.random()] {
                let mut bytes = original.clone();
                bytes[index] = byte;
                let Ok(mutant) = borsh::from_slice::<Submission>(&bytes) else { continue };
                assert_eq!(encode(&mutant), bytes);
                if let Ok(derived) = derive_submission_unchecked(&chain.builder.configuration, &mutant) {
                    chain.execute_verified(10, &[derived.into()]);
                    executed_count += 1;
                }
            }
        }
    }
    assert!(executed_count > 1_000);
}
