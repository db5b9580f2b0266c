//! The replacement of a member of either committee, while certified batches arrive.

use vireo_instruction::{InstructionCore, simulate_key_generation};
use vireo_market_sync::Joining;
use vireo_protocol::{
    ChangeAction, Event, NodeAddress, Parameters, Submission,
    rpc::SubmitStatus,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{derive_test_key, derive_test_secret};

use crate::fixture::Quorum;

const SUCCESSOR: &str = "successor";
const REPLACED_INDEX: usize = 2;

fn submit_change(quorum: &Quorum, action: ChangeAction) {
    let address = NodeAddress {
        key: derive_test_key(SUCCESSOR),
        address: "node:1".to_owned(),
        consensus_address: None,
    };
    let signed = quorum.network.sign_change(action, vec![address]);
    assert_eq!(quorum.committee.submit(&Submission::Change(Box::new(signed))), SubmitStatus::Stored);
}

/// Generates the next group key, starts the successor, and returns the change that admits it.
fn prepare_replacement(quorum: &mut Quorum, overlap_ms: u64) -> ChangeAction {
    let (mut keys, key) =
        (quorum.network.configuration.venues[0].instruction_nodes, derive_test_key(SUCCESSOR));
    keys[REPLACED_INDEX] = key;
    let shares = simulate_key_generation(keys, &derive_test_secret("renewal")).unwrap();
    let (configuration, share) = (quorum.network.configuration.clone(), shares[REPLACED_INDEX].clone());
    let group_key = share.get_group_key();
    quorum.renewed_shares.borrow_mut().extend(keys.into_iter().zip(shares));
    quorum.simulation.add_node(key, move |startup| {
        let (share, seed) = (share.clone(), startup.seed.clone());
        Joining::new(configuration.clone(), &startup.seed, move |configuration| {
            InstructionCore::new(configuration.clone(), key, share.clone(), &seed).ok()
        })
    });
    ChangeAction::ReplaceInstructionNode { venue: 0, index: REPLACED_INDEX as u8, key, group_key, overlap_ms }
}

/// Sends a batch of one trade every 20 ms, each to the quorum that the ledger then has.
fn send_batches(quorum: &mut Quorum, batch_count: usize) {
    for _ in 0..batch_count {
        let batch = quorum.create_batch(1);
        for key in quorum.committee.get_configuration().venues[0].instruction_nodes {
            quorum.simulation.send_message(derive_test_key("decision-0-0"), Envelope::new(key, &batch));
        }
        quorum.simulation.run_for(20);
    }
}

#[test]
fn execute_and_defend_every_trade_across_the_replacement_of_a_member() {
    for (overlap_ms, timeout_ms) in [(10_000, 1_000), (0, 5_000)] {
        let mut quorum = Quorum::start(Parameters::default());
        quorum.simulation.conditions.job_delay_ms = 10..=60;
        let action = prepare_replacement(&mut quorum, overlap_ms);
        send_batches(&mut quorum, 10);
        submit_change(&quorum, action);
        send_batches(&mut quorum, 30);
        quorum.wait_for_trades(timeout_ms, (40, 0));

        quorum.simulation.crash_node(quorum.get_key(REPLACED_INDEX));
        quorum.challenge_all_claims();
        quorum.simulation.run_for(5_000);
        assert_eq!(quorum.count_events(|event| matches!(event, Event::ClaimDefended { .. })), 40);
    }
}

#[test]
fn sign_with_the_successor_and_with_a_member_whose_share_arrives_late() {
    let mut quorum = Quorum::start(Parameters::default());
    let action = prepare_replacement(&mut quorum, 0);
    let late_share = quorum.renewed_shares.borrow_mut().remove_entry(&quorum.get_key(0));
    submit_change(&quorum, action);
    quorum.simulation.run_for(500);
    (3..7).for_each(|index| quorum.simulation.crash_node(quorum.get_key(index)));
    send_batches(&mut quorum, 3);
    quorum.simulation.run_for(2_000);
    assert_eq!(quorum.count_trades(), (0, 0), "the replaced member's share must not complete a signature");

    quorum.renewed_shares.borrow_mut().extend(late_share);
    quorum.wait_for_trades(10_000, (3, 0));
}

#[test]
fn hold_a_batch_of_a_new_decision_committee_until_the_change_is_read() {
    let mut quorum = Quorum::start(Parameters::default());
    let key = derive_test_key(SUCCESSOR);
    quorum.set_filter(|_, envelope| envelope.channel != Channel::LedgerRequest);
    submit_change(&quorum, ChangeAction::ReplaceDecisionNode { venue: 0, index: 6, key, overlap_ms: 0 });
    let expired_batch = quorum.create_batch(1);
    quorum.simulation.run_for(200);
    quorum.network.configuration = quorum.committee.get_configuration();
    let batch = quorum.create_batch(2);
    quorum.send_batch(&batch);
    quorum.simulation.run_for(500);

    quorum.set_filter(|_, _| true);
    quorum.wait_for_trades(3_000, (2, 0));
    // A batch under the expired keys is merged with none that is valid.
    let batches: Vec<_> = (0..14).map(|_| quorum.create_batch(1)).collect();
    [&expired_batch].into_iter().chain(&batches).for_each(|batch| quorum.send_batch(batch));
    quorum.wait_for_trades(500, (16, 0));
}
