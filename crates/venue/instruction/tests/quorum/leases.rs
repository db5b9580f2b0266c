use vireo_crypto::hash;
use vireo_instruction::messages::PeerMessage;
use vireo_protocol::{
    Parameters, Side, limits::MAX_INSTRUCTIONS_PER_BATCH, rpc::LedgerRequest, wire::Channel,
};
use vireo_prover::testing::BOND_ID;

use crate::fixture::{Quorum, list_lease_owners};

#[test]
fn prove_each_batch_once_with_two_shares_and_then_fall_silent() {
    let mut quorum = Quorum::start(Parameters::default());
    let batches: Vec<_> = (0..4).map(|_| quorum.create_batch(1)).collect();
    for batch in &batches {
        quorum.send_batch(batch);
        quorum.simulation.run_for(50);
    }
    quorum.wait_for_trades(150, (4, 0));
    quorum.simulation.run_for(3_000);
    quorum.send_batch_to("decision-0-3", &batches[0], 0..7);
    let message_count = quorum.traffic.borrow().peer_message_count;
    quorum.simulation.run_for(5_000);
    assert_eq!(
        quorum.list_provers(),
        batches.iter().map(|batch| (list_lease_owners(batch)[0], 1)).collect::<Vec<_>>()
    );
    assert_eq!(quorum.traffic.borrow().share_count, 2 * 4);
    assert_eq!(quorum.traffic.borrow().peer_message_count, message_count);
    assert!(quorum.members.iter().all(|member| quorum.simulation.get_core(*member).get_batch_count() == 0));
}

#[test]
fn skip_two_paused_members_after_the_first_batch_and_repeat_nothing_when_they_resume() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let owners = list_lease_owners(&batch);
    let paused = [quorum.get_key(owners[0]), quorum.get_key(owners[1])];
    paused.into_iter().for_each(|key| quorum.simulation.pause_node(key));
    quorum.send_batch(&batch);
    quorum.wait_for_trades(600, (1, 0));
    assert_eq!(quorum.list_provers(), [(owners[2], 1)]);
    for trade_count in 2..=8 {
        let batch = quorum.create_batch(1);
        quorum.send_batch(&batch);
        quorum.wait_for_trades(150, (trade_count, 0));
    }
    paused.into_iter().for_each(|key| quorum.simulation.resume_node(key));
    quorum.simulation.run_for(5_000);
    assert_eq!(quorum.list_provers().len(), 8);
}

#[test]
fn take_over_from_a_member_that_crashes_while_proving() {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.conditions.job_delay_ms = 100..=100;
    let batch = quorum.create_batch(1);
    let owners = list_lease_owners(&batch);
    quorum.send_batch(&batch);
    quorum.simulation.run_for(50);
    quorum.simulation.crash_node(quorum.get_key(owners[0]));
    quorum.wait_for_trades(300, (1, 0));
    assert_eq!(quorum.list_provers(), [(owners[1], 1)]);
}

#[test]
fn take_over_from_a_present_member_that_never_submits_and_wait_only_once() {
    for is_proposing in [true, false] {
        let mut quorum = Quorum::start(Parameters::default());
        let batch = quorum.create_batch(1);
        let owners = list_lease_owners(&batch);
        let faulty_index = owners[0];
        quorum.set_filter(move |index, envelope| {
            let is_submission = matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
            let is_proposal = matches!(envelope.decode(), Ok(PeerMessage::Proposal(_)));
            index != faulty_index || !(is_submission || (is_proposal && !is_proposing))
        });
        quorum.send_batch(&batch);
        quorum.wait_for_trades(2_200, (1, 0));
        quorum.simulation.run_for(500);
        assert_eq!(quorum.list_provers(), [(owners[1], 1)]);
        let mut batches = std::iter::repeat_with(|| quorum.create_batch(1));
        let batch = batches.find(|batch| list_lease_owners(batch)[0] == faulty_index).unwrap();
        quorum.send_batch(&batch);
        quorum.wait_for_trades(250, (2, 0));
    }
}

fn drop_submissions(quorum: &mut Quorum, is_dropped: impl Fn(usize) -> bool + 'static) {
    quorum.set_filter(move |index, envelope| {
        !is_dropped(index) || !matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)))
    });
}

#[test]
fn take_over_in_the_usual_time_after_a_halt_has_expired_batches() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.network.expiry_ms =
        quorum.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + 3_000;
    let expiring_batches: Vec<_> = (0..21).map(|_| quorum.create_batch(1)).collect();
    quorum.committee.set_halted(true);
    // A leader proposes no batch that has expired during a halt.
    drop_submissions(&mut quorum, |_| true);
    expiring_batches.iter().for_each(|batch| quorum.send_batch(batch));
    quorum.simulation.run_for(6_000);
    quorum.committee.set_halted(false);
    quorum.simulation.run_for(3_000);

    let faulty_index = list_lease_owners(&batch)[0];
    drop_submissions(&mut quorum, move |index| index == faulty_index);
    quorum.send_batch(&batch);

    quorum.wait_for_trades(2_200, (1, 0));
}

#[test]
fn take_over_every_lease_of_a_member_once_one_has_timed_out() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let faulty_index = list_lease_owners(&batch)[0];
    let mut batches = std::iter::repeat_with(|| quorum.create_batch(1));
    let later_batch = batches.find(|batch| list_lease_owners(batch)[0] == faulty_index).unwrap();
    drop_submissions(&mut quorum, move |index| index == faulty_index);

    quorum.send_batch(&batch);
    quorum.simulation.run_for(1_400);
    quorum.send_batch(&later_batch);
    quorum.wait_for_trades(800, (1, 0));
    quorum.committee.set_halted(true);
    quorum.simulation.run_for(2_000);

    assert_eq!(quorum.list_provers().len(), 2);
}

#[test]
fn prove_nothing_twice_while_the_ledger_is_halted() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.committee.set_halted(true);
    quorum.send_batch(&batch);
    quorum.simulation.run_for(15_000);
    quorum.committee.set_halted(false);
    quorum.simulation.run_for(5_000);
    assert_eq!((quorum.count_trades(), quorum.list_provers().len()), ((1, 0), 1));
}

#[test]
fn merge_queued_batches_and_prove_nothing_twice_while_every_prover_is_slow() {
    check_slow_provers(None);
}

#[test]
fn take_no_lease_from_equally_slow_provers_as_a_member_without_a_batch() {
    check_slow_provers(Some(3));
}

fn check_slow_provers(idle_index: Option<usize>) {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.conditions.job_delay_ms = 3_000..=3_200;
    let batches = std::iter::repeat_with(|| quorum.create_batch(1));
    let batches: Vec<_> =
        batches.filter(|batch| Some(list_lease_owners(batch)[0]) != idle_index).take(28).collect();
    for batch in &batches {
        quorum.send_batch(batch);
        quorum.simulation.run_for(10);
    }
    quorum.wait_for_trades(7_000, (28, 0));
    quorum.simulation.run_for(5_000);
    let provers = quorum.list_provers();
    assert_eq!(provers.iter().map(|(_, size)| size).sum::<usize>(), 28);
    assert!(provers.len() <= 14, "{provers:?}");
}

#[test]
fn settle_a_batch_that_only_its_owner_received() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.send_batch_to("decision-0-0", &batch, [list_lease_owners(&batch)[0]]);
    quorum.wait_for_trades(450, (1, 0));
}

#[test]
fn settle_a_batch_that_only_the_last_member_in_line_received() {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.run_for(2_000);
    let batch = quorum.create_batch(1);
    quorum.send_batch_to("decision-0-0", &batch, [list_lease_owners(&batch)[6]]);
    quorum.wait_for_trades(1_000, (1, 0));
}

fn drop_submissions_and_batches(quorum: &mut Quorum, faulty_index: usize) {
    quorum.set_filter(move |index, envelope| {
        let is_submission = matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
        index != faulty_index || !(is_submission || envelope.channel == Channel::ToInstruction)
    });
}

#[test]
fn forward_a_batch_to_the_next_owner_when_a_lease_times_out() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let owners = list_lease_owners(&batch);
    let faulty_index = owners[0];
    drop_submissions_and_batches(&mut quorum, faulty_index);
    let mut batches = std::iter::repeat_with(|| quorum.create_batch(1));
    let other_batch = batches.find(|batch| list_lease_owners(batch)[0] != faulty_index).unwrap();

    quorum.send_batch_to("decision-0-0", &batch, (0..7).filter(|index| *index != owners[1]));
    quorum.simulation.run_for(1_000);
    // Other work makes the next owner send heartbeats, so it is not skipped as absent.
    quorum.send_batch(&other_batch);

    quorum.wait_for_trades(1_200, (2, 0));
    assert_eq!(quorum.list_provers().last(), Some(&(owners[1], 1)));
}

#[test]
fn count_a_lease_from_a_proposal_that_arrived_before_its_batch() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let owners = list_lease_owners(&batch);
    let faulty_index = owners[0];
    drop_submissions_and_batches(&mut quorum, faulty_index);

    quorum.send_batch_to("decision-0-0", &batch, (0..7).filter(|index| *index != owners[1]));
    quorum.simulation.run_for(1_200);
    quorum.send_batch(&batch);

    quorum.wait_for_trades(1_000, (1, 0));
    assert_eq!(quorum.list_provers(), [(owners[1], 1)]);
}

#[test]
fn settle_after_every_member_restarts_without_state() {
    let mut quorum = Quorum::start(Parameters::default());
    for index in 0..7 {
        quorum.simulation.restart_node(quorum.get_key(index));
        quorum.simulation.run_for(200);
        let batch = quorum.create_batch(1);
        quorum.send_batch(&batch);
        quorum.wait_for_trades(250, (index + 1, 0));
    }
    assert_eq!(quorum.list_provers().len(), 7);
}

#[test]
fn settle_every_trade_although_messages_are_lost_and_reordered() {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.conditions.loss_probability = 0.15;
    quorum.simulation.conditions.reorder_probability = 0.3;
    quorum.simulation.conditions.message_delay_ms = 1..=30;
    for _ in 0..10 {
        let batch = quorum.create_batch(1);
        quorum.send_batch(&batch);
        quorum.simulation.run_for(100);
    }
    quorum.wait_for_trades(10_000, (10, 0));
}

#[test]
fn leave_out_expired_trades() {
    let mut quorum = Quorum::start(Parameters::default());
    let valid = quorum.create_auction();
    quorum.network.expiry_ms = 1_000;
    let auctions = vec![quorum.create_auction(), valid];
    let batches = [quorum.certify_auctions(auctions), quorum.create_batch(1)];
    quorum.simulation.run_for(4_000);
    batches.iter().for_each(|batch| quorum.send_batch(batch));
    quorum.simulation.run_for(6_000);
    assert_eq!(quorum.list_provers(), [(list_lease_owners(&batches[0])[0], 1)]);
    assert!(quorum.members.iter().all(|member| quorum.simulation.get_core(*member).get_batch_count() == 0));
}

#[test]
fn settle_a_package_and_a_trade_that_two_certificates_cover() {
    let mut quorum = Quorum::start(Parameters::default());
    let lines =
        ["1000000", "2000000"].map(|quantity| quorum.network.create_line(BOND_ID, Side::Buy, quantity, None));
    let draft = quorum.network.create_order_draft("package", lines.to_vec(), 2);
    let package = quorum.network.create_auction(draft, &[&["99.5", "99.625"], &["99.75", "99.625"]]);
    let auction = quorum.create_auction();
    for auctions in [vec![auction.clone()], vec![package, auction]] {
        let batch = quorum.certify_auctions(auctions);
        quorum.send_batch(&batch);
        quorum.simulation.run_for(300);
    }
    assert_eq!(quorum.count_trades(), (2, 0));
    assert_eq!(quorum.list_provers().iter().map(|(_, size)| *size).collect::<Vec<_>>(), [1, 1]);
}

#[test]
fn split_a_batch_that_exceeds_the_limit_on_instructions() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(MAX_INSTRUCTIONS_PER_BATCH + 3);
    quorum.send_batch(&batch);
    quorum.wait_for_trades(300, (MAX_INSTRUCTIONS_PER_BATCH + 3, 0));
    let owner = list_lease_owners(&batch)[0];
    assert_eq!(quorum.list_provers(), [(owner, MAX_INSTRUCTIONS_PER_BATCH), (owner, 3)]);
}

#[test]
fn keep_a_valid_batch_while_invalid_ones_overflow_the_backlog() {
    const INVALID_BATCH_COUNT: usize = 100;
    let mut quorum = Quorum::start(Parameters::default());
    let (batch, mut invalid_batch) = (quorum.create_batch(1), quorum.create_batch(1));
    invalid_batch.auctions[0].order.request.terms.reference = "x".repeat(1 << 20);
    let (owner, other) = (list_lease_owners(&batch)[0], list_lease_owners(&batch)[1]);
    quorum.simulation.pause_node(quorum.get_key(owner));
    quorum.send_batch(&batch);
    for index in 0..INVALID_BATCH_COUNT {
        invalid_batch.certificate.root = hash("vireo/testing", &index);
        quorum.send_batch_to("decision-0-6", &invalid_batch, [other]);
    }
    quorum.simulation.run_for(10);
    assert!(quorum.simulation.get_core(quorum.members[other]).get_batch_count() <= 24);
    quorum.wait_for_trades(600, (1, 0));
    assert_eq!(quorum.list_provers(), [(other, 1)]);
}
