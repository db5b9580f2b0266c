//! S3 with different notes: a client signs each order twice, and both venues' quorums sign an instruction for it.
//!
//! The two instructions share no note, so only the order's nullifier can refuse the second. A gateway signs a second
//! attempt only after a fault, so the test signs as the members and as the quorums.

mod support;

use std::{env, path::Path, sync::Arc};

use vireo_harness::{
    history::{HISTORY_FILE_NAME, HISTORY_VERSION, HistoryRecord, HistoryWriter},
    network::{Network, create_network},
};
use vireo_history_checker::{Promise, check_run};
use vireo_protocol::{Event, Refusal};
use vireo_prover::testing::derive_test_keys;
use vireo_runtime::{SystemClock, WallClock};

use self::support::{EXECUTABLE, RunDirectory, create_minimal_spec, ledger::Ledger, signer::Signer};

/// Overrides the number of rounds, which is 2.
const ROUND_COUNT_VARIABLE: &str = "VIREO_TEST_ROUND_COUNT";
const ORDERS_PER_ROUND: usize = 250;

/// Five nodes are paused while the first batch is ordered. In even rounds the second batch races it, and in odd
/// rounds it reaches those five as they resume, before they have executed the first.
async fn run_round(network: &Network, signer: &mut Signer, ledger: &mut Ledger, round: usize) {
    let order_ids: Vec<_> = (0..ORDERS_PER_ROUND).map(|index| format!("{round}-{index}")).collect();
    let mut attempts = [0, 1].map(|venue| signer.create_attempts(&order_ids, venue));
    attempts.rotate_left(round / 2 % 2);
    attempts.iter().flat_map(|(deposits, _)| deposits).for_each(|deposit| ledger.submit(deposit));
    ledger.wait_for_events(2 * (round + 1), |event| matches!(event, Event::PaymentApplied(_))).await;

    let lagging_nodes: Vec<_> =
        (0..5).map(|index| format!("settlement-{}", (round + 3 * index) % 16)).collect();
    lagging_nodes.iter().for_each(|name| network.pause_node(name).unwrap());
    let (early, late) = attempts.split_at(2 - round % 2);
    early.iter().for_each(|(_, batch)| ledger.submit(batch));
    let order_count = (round + 1) * ORDERS_PER_ROUND;
    ledger.wait_for_events(order_count, |event| matches!(event, Event::ClaimAccepted { .. })).await;
    late.iter().for_each(|(_, batch)| ledger.submit(batch));
    lagging_nodes.iter().for_each(|name| network.resume_node(name).unwrap());
    let is_duplicate = |event: &Event| {
        matches!(event, Event::InstructionRefused { refusal: Refusal::DuplicateNullifier, .. })
    };
    ledger.wait_for_events(order_count, is_duplicate).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn settle_once_each_order_that_two_venues_fund_with_different_notes() {
    let round_count = env::var(ROUND_COUNT_VARIABLE).map_or(2, |text| text.parse().unwrap());
    let (directory, executable) = (RunDirectory::new(), Path::new(EXECUTABLE));
    let mut spec = create_minimal_spec();
    spec.parameters.challenge_window_ms = 3_000;
    create_network(directory.path(), &spec, executable).await.unwrap();
    let network = Network::start(directory.path(), executable).await.unwrap();
    let client = derive_test_keys("client-0");
    let mut ledger = Ledger::connect(&network, &client.signing_key).await;
    let mut signer = Signer::load(&network, client);
    let history = HistoryWriter::create(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let start = HistoryRecord::Start {
        version: HISTORY_VERSION,
        unix_time_ms: SystemClock.get_unix_time_ms(),
        genesis: Box::new(Arc::unwrap_or_clone(network.load_configuration().unwrap())),
        accounts: Default::default(),
    };
    history.append_record(start).unwrap();

    for round in 0..round_count {
        run_round(&network, &mut signer, &mut ledger, round).await;
    }
    let order_count = round_count * ORDERS_PER_ROUND;
    ledger.wait_for_events(order_count, |event| matches!(event, Event::ClaimSettled { .. })).await;

    network.stop().unwrap();
    history.append_record(HistoryRecord::End).unwrap();
    history.finish().unwrap();
    let report = check_run(directory.path(), directory.path()).unwrap();
    println!("{report}");
    assert!(!report.has_violation());
    assert_eq!(report.get_promise(Promise::P2).counts["trades"], order_count as u64);
    let expected_remark = format!(" 0 with the same notes, {order_count} with different notes");
    assert!(report.get_promise(Promise::S3).remarks[0].contains(&expected_remark));
}
