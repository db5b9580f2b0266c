use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc};

use vireo_crypto::hash;
use vireo_instruction::messages::{PeerMessage, Probe};
use vireo_protocol::{
    Parameters, Side,
    limits::MAX_INSTRUCTIONS_PER_BATCH,
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_prover::{build_batch_tree, testing::BOND_ID};

use crate::fixture::Quorum;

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
    assert_eq!(quorum.list_provers(), [(0, 1); 4]);
    assert_eq!(quorum.traffic.borrow().share_count, 2 * 4);
    assert_eq!(quorum.traffic.borrow().peer_message_count, message_count);
    assert!(quorum.members.iter().all(|member| quorum.simulation.get_core(*member).get_batch_count() == 0));
}

#[test]
fn skip_two_paused_members_after_the_first_batch_and_repeat_nothing_when_they_resume() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let paused = [quorum.get_key(0), quorum.get_key(1)];
    paused.into_iter().for_each(|key| quorum.simulation.pause_node(key));
    quorum.send_batch(&batch);
    quorum.wait_for_trades(600, (1, 0));
    assert_eq!(quorum.list_provers(), [(2, 1)]);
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
    quorum.send_batch(&batch);
    quorum.simulation.run_for(50);
    quorum.simulation.crash_node(quorum.get_key(0));
    quorum.wait_for_trades(300, (1, 0));
    assert_eq!(quorum.list_provers(), [(1, 1)]);
}

#[test]
fn take_over_from_a_present_member_that_never_submits_and_wait_only_once() {
    for is_proposing in [true, false] {
        let mut quorum = Quorum::start(Parameters::default());
        let batch = quorum.create_batch(1);
        let faulty_index = 0;
        quorum.set_filter(move |index, envelope| {
            let is_submission = matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
            let is_proposal = matches!(envelope.decode(), Ok(PeerMessage::Proposal(_)));
            index != faulty_index || !(is_submission || (is_proposal && !is_proposing))
        });
        quorum.send_batch(&batch);
        quorum.wait_for_trades(2_200, (1, 0));
        quorum.simulation.run_for(500);
        assert_eq!(quorum.list_provers(), [(1, 1)]);
        let batch = quorum.create_batch(1);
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

    let faulty_index = 0;
    drop_submissions(&mut quorum, move |index| index == faulty_index);
    quorum.send_batch(&batch);

    quorum.wait_for_trades(2_200, (1, 0));
}

#[test]
fn take_over_from_a_leader_whose_batches_expire_before_its_timeout() {
    let mut quorum = Quorum::start(Parameters::default());
    drop_submissions(&mut quorum, |index| index == 0);

    for _ in 0..3 {
        quorum.network.expiry_ms =
            quorum.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) + 1_400;
        let batch = quorum.create_batch(1);
        quorum.send_batch(&batch);
        quorum.simulation.run_for(3_000);
    }

    assert_eq!(quorum.count_trades(), (2, 0));
}

#[test]
fn take_over_every_batch_of_a_leader_once_one_has_timed_out() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let faulty_index = 0;
    let later_batch = quorum.create_batch(1);
    drop_submissions(&mut quorum, move |index| index == faulty_index);

    quorum.send_batch(&batch);
    quorum.simulation.run_for(1_400);
    quorum.send_batch(&later_batch);
    quorum.wait_for_trades(800, (2, 0));
    quorum.simulation.run_for(2_000);

    assert_eq!(quorum.count_proved_trades(), 2);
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
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.conditions.job_delay_ms = 3_000..=3_200;
    let batches: Vec<_> = (0..28).map(|_| quorum.create_batch(1)).collect();
    for batch in &batches {
        quorum.send_batch(batch);
        quorum.simulation.run_for(10);
    }
    quorum.wait_for_trades(7_000, (28, 0));
    quorum.simulation.run_for(5_000);
    let provers = quorum.list_provers();
    assert_eq!(provers.iter().map(|(_, size)| size).sum::<usize>(), 28);
    assert!(provers.len() <= 2, "{provers:?}");
}

#[test]
fn settle_a_batch_that_only_its_leader_received() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.send_batch_to("decision-0-0", &batch, [0]);
    quorum.wait_for_trades(450, (1, 0));
}

#[test]
fn settle_a_batch_that_only_the_last_member_in_line_received() {
    let mut quorum = Quorum::start(Parameters::default());
    quorum.simulation.run_for(2_000);
    let batch = quorum.create_batch(1);
    quorum.send_batch_to("decision-0-0", &batch, [6]);
    quorum.wait_for_trades(1_000, (1, 0));
}

fn drop_submissions_and_batches(quorum: &mut Quorum, faulty_index: usize) {
    quorum.set_filter(move |index, envelope| {
        let is_submission = matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)));
        index != faulty_index || !(is_submission || envelope.channel == Channel::ToInstruction)
    });
}

#[test]
fn forward_a_batch_to_the_next_leader_when_a_term_times_out() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let faulty_index = 0;
    drop_submissions_and_batches(&mut quorum, faulty_index);
    let other_batch = quorum.create_batch(1);

    quorum.send_batch_to("decision-0-0", &batch, (0..7).filter(|index| *index != 1));
    quorum.simulation.run_for(1_000);
    quorum.send_batch(&other_batch);

    quorum.wait_for_trades(1_200, (2, 0));
    assert!(quorum.list_provers().iter().all(|(prover, _)| *prover == 1));
    assert_eq!(quorum.count_proved_trades(), 2);
}

#[test]
fn take_over_a_batch_that_arrived_after_its_proposal() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    let faulty_index = 0;
    drop_submissions_and_batches(&mut quorum, faulty_index);

    quorum.send_batch_to("decision-0-0", &batch, (0..7).filter(|index| *index != 1));
    quorum.simulation.run_for(1_200);
    quorum.send_batch(&batch);

    quorum.wait_for_trades(1_000, (1, 0));
    assert_eq!(quorum.list_provers(), [(1, 1)]);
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
    assert_eq!(quorum.list_provers(), [(0, 1)]);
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
    let leader = 0;
    assert_eq!(quorum.list_provers(), [(leader, MAX_INSTRUCTIONS_PER_BATCH), (leader, 3)]);
}

#[test]
fn keep_a_valid_batch_and_none_of_many_invalid_ones() {
    const INVALID_BATCH_COUNT: usize = 100;
    let mut quorum = Quorum::start(Parameters::default());
    let (batch, mut invalid_batch) = (quorum.create_batch(1), quorum.create_batch(1));
    Arc::make_mut(&mut invalid_batch.manifest).scores = vec![0; 1 << 20];
    let (leader, other) = (0, 1);
    quorum.simulation.pause_node(quorum.get_key(leader));
    quorum.send_batch(&batch);
    for index in 0..INVALID_BATCH_COUNT {
        invalid_batch.certificate.root = hash("vireo/testing", &index);
        quorum.send_batch_to("decision-0-6", &invalid_batch, [other]);
    }
    quorum.simulation.run_for(10);
    assert_eq!(quorum.simulation.get_core(quorum.members[other]).get_batch_count(), 1);
    quorum.wait_for_trades(600, (1, 0));
    assert_eq!(quorum.list_provers(), [(other, 1)]);
}

#[test]
fn bound_the_backlog_of_certified_batches() {
    let mut quorum = Quorum::start(Parameters::default());
    let mut batch = quorum.create_batch(1);
    for index in 0..20 {
        Arc::make_mut(&mut batch.manifest).trades[0].byte_count = (4 << 20) + index;
        let tree =
            build_batch_tree(batch.manifest.list_decision_digests(), Some(batch.manifest.compute_seal()));
        batch.certificate = quorum.network.certify_root(0, tree.get_root());
        quorum.send_batch_to("decision-0-0", &batch, [1]);
    }
    quorum.simulation.run_for(10);
    assert_eq!(quorum.simulation.get_core(quorum.members[1]).get_batch_count(), 9);
}

/// Sends a batch of one trade every 100 ms, and runs until all have executed. It calls `run_step` every 10 ms.
///
/// Returns for each `n` the time from the `n`th batch to the `n`th execution.
fn run_steady_load(
    quorum: &mut Quorum,
    batch_count: usize,
    mut run_step: impl FnMut(&mut Quorum),
) -> Vec<u64> {
    let mut batches: VecDeque<_> = (0..batch_count).map(|_| quorum.create_batch(1)).collect();
    let mut latencies_ms = Vec::new();
    for elapsed_ms in (0..30_000).step_by(10) {
        if let Some(batch) = batches.pop_front_if(|_| elapsed_ms % 100 == 0) {
            quorum.send_batch(&batch);
        }
        run_step(quorum);
        quorum.simulation.run_for(10);
        let indexes = latencies_ms.len()..quorum.count_trades().0;
        latencies_ms.extend(indexes.map(|index| elapsed_ms + 10 - 100 * index as u64));
        if latencies_ms.len() == batch_count {
            return latencies_ms;
        }
    }
    panic!("only {} of batch_count {batch_count} executed", latencies_ms.len());
}

/// Delays the members' messages that `is_delayed` accepts. Returns the step that sends them.
fn delay_messages<F: Fn(usize, &Envelope) -> bool + 'static>(
    quorum: &mut Quorum,
    delay_ms: u64,
    is_delayed: F,
) -> impl FnMut(&mut Quorum) + use<F> {
    let (captured, mut queue) = (Rc::new(RefCell::new(Vec::new())), VecDeque::new());
    let filter_captured = captured.clone();
    // The step borrows `captured` while it sends, so its messages pass.
    quorum.set_filter(move |index, envelope| {
        !is_delayed(index, envelope)
            || filter_captured
                .try_borrow_mut()
                .map(|mut captured| captured.push((index, envelope.clone())))
                .is_err()
    });
    move |quorum| {
        let (now_ms, mut captured) = (quorum.simulation.get_time_ms(), captured.borrow_mut());
        queue.extend(captured.drain(..).map(|message| (now_ms + delay_ms, message)));
        while let Some((_, (index, envelope))) = queue.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            quorum.simulation.send_message(quorum.get_key(index), envelope);
        }
    }
}

#[test]
fn pass_over_two_members_with_slow_links_and_submit_nothing_twice() {
    let mut quorum = Quorum::start(Parameters::default());
    let send_delayed = delay_messages(&mut quorum, 300, |index, _| index < 2);
    let latencies_ms = run_steady_load(&mut quorum, 20, send_delayed);
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms <= 400), "{latencies_ms:?}");
    assert!(latencies_ms[4..].iter().all(|latency_ms| *latency_ms <= 150), "{latencies_ms:?}");
    assert_eq!(quorum.count_proved_trades(), 20);
}

#[test]
fn replace_a_leader_that_submits_just_within_its_timeout() {
    let mut quorum = Quorum::start(Parameters::default());
    let send_delayed = delay_messages(&mut quorum, 1_100, |index, envelope| {
        index == 0 && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)))
    });
    let latencies_ms = run_steady_load(&mut quorum, 45, send_delayed);
    assert!(latencies_ms[40..].iter().all(|latency_ms| *latency_ms <= 150), "{latencies_ms:?}");
    assert_eq!(quorum.count_proved_trades(), 45);
}

#[test]
fn prove_nothing_twice_while_the_ledger_takes_four_seconds() {
    let mut quorum = Quorum::start(Parameters::default());
    let send_delayed = delay_messages(&mut quorum, 4_000, |_, envelope| {
        matches!(envelope.decode(), Ok(LedgerRequest::Submit(_)))
    });
    run_steady_load(&mut quorum, 70, send_delayed);
    assert_eq!(quorum.count_proved_trades(), 70);
}

#[test]
fn wait_only_once_for_two_consecutive_leaders_that_never_submit() {
    let mut quorum = Quorum::start(Parameters::default());
    drop_submissions(&mut quorum, |index| index < 2);
    let latencies_ms = run_steady_load(&mut quorum, 45, |_| {});
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms <= 3_600), "{latencies_ms:?}");
    assert!(latencies_ms[36..].iter().all(|latency_ms| *latency_ms <= 150), "{latencies_ms:?}");
}

#[test]
fn bound_the_delay_of_a_leader_whose_predecessor_submits_late() {
    let mut quorum = Quorum::start(Parameters::default());
    let withheld = Rc::new(RefCell::new(Some(Vec::new())));
    let filter_withheld = withheld.clone();
    quorum.set_filter(move |index, envelope| match (index, envelope.decode()) {
        (0, Ok(LedgerRequest::Submit(_))) => {
            filter_withheld.borrow_mut().as_mut().map(|withheld| withheld.push(envelope.clone())).is_none()
        }
        (1, Ok(LedgerRequest::Submit(_))) => false,
        _ => true,
    });
    for duration_ms in [1_700, 1_100] {
        let batch = quorum.create_batch(1);
        quorum.send_batch(&batch);
        quorum.simulation.run_for(duration_ms);
    }
    // Member 0 gets the first batch executed just before member 1 would time out.
    for envelope in withheld.take().unwrap() {
        quorum.simulation.send_message(quorum.get_key(0), envelope);
    }
    quorum.simulation.run_for(200);
    assert_eq!(quorum.count_trades(), (1, 0));
    quorum.wait_for_trades(2_700, (2, 0));
}

#[test]
fn keep_a_leader_that_only_two_members_vote_to_replace() {
    let mut quorum = Quorum::start(Parameters::default());
    let probe = PeerMessage::Probe(Probe { vote: 5, ..Probe::default() });
    run_steady_load(&mut quorum, 3, |quorum| {
        for (sender, recipient) in (0..5).flat_map(|recipient| [(5, recipient), (6, recipient)]) {
            quorum
                .simulation
                .send_message(quorum.get_key(sender), Envelope::new(quorum.get_key(recipient), &probe));
        }
    });
    assert_eq!(quorum.list_provers(), [(0, 1); 3]);
}

#[test]
fn close_a_batch_whose_proposal_was_lost() {
    let mut quorum = Quorum::start(Parameters::default());
    let recipient = quorum.get_key(5);
    quorum.set_filter(move |_, envelope| {
        envelope.peer != recipient || !matches!(envelope.decode(), Ok(PeerMessage::Proposal(_)))
    });
    run_steady_load(&mut quorum, 1, |_| {});
    quorum.simulation.run_for(3_000);
    assert_eq!(quorum.simulation.get_core(quorum.members[5]).get_batch_count(), 0);
    assert_eq!(quorum.list_provers(), [(0, 1)]);
}
