use vireo_protocol::Parameters;
use vireo_prover::{CertifiedBatch, testing::derive_test_key};

use crate::fixture::Quorum;

/// Returns the recipients of the body of one more batch, which must execute within `timeout_ms`.
fn execute_batch(quorum: &mut Quorum, timeout_ms: u64) -> Vec<usize> {
    let (batch, trade_count) = (quorum.create_batch(1), quorum.count_trades().0);
    quorum.send_batch(&batch);
    quorum.wait_for_trades(timeout_ms, (trade_count + 1, 0));
    let recipients = std::mem::take(&mut quorum.bodies.borrow_mut().recipients);
    recipients.into_iter().filter_map(|key| (0..7).find(|index| quorum.get_key(*index) == key)).collect()
}

#[test]
fn receive_bodies_only_as_the_leader() {
    let mut quorum = Quorum::start(Parameters::default());
    assert_eq!(execute_batch(&mut quorum, 150).len(), 7);
    assert_eq!(execute_batch(&mut quorum, 150), [0]);
    quorum.simulation.pause_node(quorum.get_key(0));
    assert_eq!(execute_batch(&mut quorum, 350), [0, 1]);
    quorum.simulation.resume_node(quorum.get_key(0));
    execute_batch(&mut quorum, 150);
    assert_eq!(execute_batch(&mut quorum, 150), [1]);
}

#[test]
fn fetch_a_body_that_two_decision_nodes_withhold() {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.bodies.borrow_mut().silent_nodes = ["decision-0-0", "decision-0-1"].map(derive_test_key).into();
    let mut batch = quorum.create_batch(1);
    batch.body = None;
    quorum.send_batch(&batch);
    quorum.wait_for_trades(400, (1, 0));
    assert_eq!(quorum.list_provers(), [(0, 1)]);
}

#[test]
fn keep_the_leader_and_keep_trading_after_many_batches_whose_bodies_nobody_has() {
    let mut quorum = Quorum::start(Parameters::default());
    for is_available in (0..=40).map(|index| index == 40) {
        let batch = CertifiedBatch { body: None, ..quorum.create_batch(1) };
        quorum.bodies.borrow_mut().by_root.retain(|_, _| is_available);
        quorum.send_batch(&batch);
    }
    quorum.wait_for_trades(250, (1, 0));
    quorum.simulation.run_for(6_000);
    for member in &quorum.members {
        let core = quorum.simulation.get_core(*member);
        assert_eq!((core.get_leader(), core.get_batch_count()), (0, 0));
    }
}
