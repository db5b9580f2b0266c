use vireo_protocol::{Event, Parameters, Side};
use vireo_prover::testing::{BOND_ID, OPENING_BOND};

use crate::fixture::Quorum;

fn count_throttled_claims(quorum: &Quorum) -> usize {
    let count_refusals = |event: &Event| match event {
        Event::BatchExecuted { refusals, .. } => {
            refusals.iter().filter(|(_, refusal)| refusal.is_claim_throttled()).count()
        }
        _ => 0,
    };
    quorum.committee.list_events().iter().map(count_refusals).sum()
}

#[test]
fn prove_an_order_that_allows_no_claim() {
    let mut quorum = Quorum::start(Parameters::default());
    let line = quorum.network.create_line(BOND_ID, Side::Sell, "1000000", None);
    let mut draft = quorum.network.create_order_draft("proven", vec![line], 2);
    draft.is_claim_allowed = false;
    let auctions =
        vec![quorum.network.create_auction(draft, &[&["99.5"], &["99.625"]]), quorum.create_auction()];
    let batch = quorum.certify_auctions(auctions);
    quorum.send_batch(&batch);
    quorum.wait_for_trades(150, (1, 1));
}

#[test]
fn stay_within_bond_and_weight_without_a_refusal_and_return_to_claims() {
    let parameters = Parameters { challenge_window_ms: 2_000, ..Parameters::default() };
    let bond_limit = Parameters { claim_bond: OPENING_BOND / 2, ..parameters.clone() };
    let weight_limit = Parameters { max_evidence_weight: 2 * 8, ..parameters };
    for parameters in [bond_limit, weight_limit] {
        let mut quorum = Quorum::start(parameters);
        let batches = [1, 2, 1].map(|trade_count| quorum.create_batch(trade_count));
        for batch in &batches[..2] {
            quorum.send_batch(batch);
            quorum.simulation.run_for(20);
        }
        quorum.wait_for_trades(150, (2, 1));
        quorum.simulation.run_for(3_500);
        quorum.send_batch(&batches[2]);
        quorum.wait_for_trades(150, (3, 1));
        assert_eq!(count_throttled_claims(&quorum), 0);
    }
}

#[test]
fn send_a_throttled_claim_again_as_proven_at_once() {
    let mut quorum = Quorum::start(Parameters { claim_bond: OPENING_BOND, ..Parameters::default() });
    quorum.simulation.conditions.message_delay_ms = 2..=2;
    let [first, second] = [(); 2].map(|()| quorum.create_batch(1));
    // The second leader does not know that its predecessor has used up the bond.
    quorum.committee.set_halted(true);
    quorum.send_batch_to("decision-0-0", &first, [0, 2, 3]);
    quorum.simulation.run_for(40);
    [0, 2, 3].into_iter().for_each(|index| quorum.simulation.crash_node(quorum.get_key(index)));
    quorum.send_batch(&second);
    quorum.simulation.run_for(60);
    quorum.committee.set_halted(false);
    quorum.wait_for_trades(250, (1, 1));
    quorum.simulation.run_for(4_000);
    assert_eq!((count_throttled_claims(&quorum), quorum.list_provers().len()), (1, 3));
}

#[test]
fn prove_trades_during_a_suspension_and_claim_after_it() {
    let parameters = Parameters { response_window_ms: 1_000, suspension_ms: 3_000, ..Parameters::default() };
    let mut quorum = Quorum::start(parameters);
    let batches = [(); 4].map(|()| quorum.create_batch(1));
    quorum.send_batch(&batches[0]);
    quorum.wait_for_trades(150, (1, 0));
    (0..7).for_each(|index| quorum.simulation.restart_node(quorum.get_key(index)));
    quorum.challenge_all_claims();
    quorum.simulation.run_for(1_500);
    assert_eq!(quorum.count_events(|event| matches!(event, Event::ClaimRejected { .. })), 1);
    for (batch, expected) in batches[1..3].iter().zip([(1, 1), (1, 2)]) {
        quorum.send_batch(batch);
        quorum.wait_for_trades(300, expected);
    }
    assert_eq!(count_throttled_claims(&quorum), 1);
    quorum.simulation.run_for(3_000);
    quorum.send_batch(&batches[3]);
    quorum.wait_for_trades(150, (2, 2));
}
