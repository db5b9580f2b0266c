use vireo_protocol::{Event, Parameters, Submission};
use vireo_prover::{CertifiedBatch, Rotation};

use crate::fixture::Quorum;

/// Returns the members in the order in which they defend the claims of `batch`.
fn list_defenders(batch: &CertifiedBatch) -> Vec<usize> {
    Rotation::from_digest(&batch.certificate.root).list_members().collect()
}

fn count_defended(quorum: &Quorum) -> usize {
    quorum.count_events(|event| matches!(event, Event::ClaimDefended { .. }))
}

fn count_evidence(quorum: &Quorum) -> usize {
    let get_length = |(_, submission): &(usize, Submission)| match submission {
        Submission::Evidence(batch) => batch.evidence.len(),
        _ => 0,
    };
    quorum.traffic.borrow().submissions.iter().map(get_length).sum()
}

#[test]
fn defend_every_claim_once_with_two_members_paused() {
    let mut quorum = Quorum::start(Parameters::default());
    let batches: Vec<_> = (0..8).map(|_| quorum.create_batch(2)).collect();
    batches.iter().for_each(|batch| quorum.send_batch(batch));
    quorum.wait_for_trades(300, (16, 0));
    quorum.simulation.run_for(3_000);
    list_defenders(&batches[0])[..2]
        .iter()
        .for_each(|index| quorum.simulation.pause_node(quorum.get_key(*index)));
    quorum.challenge_all_claims();
    quorum.simulation.run_for(800);
    assert_eq!(count_defended(&quorum), 16);
    quorum.simulation.run_for(20_000);
    assert_eq!(count_evidence(&quorum), 16);
}

#[test]
fn defend_a_claim_after_two_members_lose_its_witness() {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.send_batch(&batch);
    quorum.wait_for_trades(150, (1, 0));
    list_defenders(&batch)[..2]
        .iter()
        .for_each(|index| quorum.simulation.restart_node(quorum.get_key(*index)));
    quorum.simulation.run_for(500);
    quorum.challenge_all_claims();
    quorum.simulation.run_for(3_500);
    assert_eq!((count_defended(&quorum), count_evidence(&quorum)), (1, 1));
}

#[test]
fn keep_a_witness_until_its_claim_can_no_longer_be_challenged() {
    let mut quorum = Quorum::start(Parameters { challenge_window_ms: 5_000, ..Parameters::default() });
    quorum.network.expiry_ms = 2_000;
    let batch = quorum.create_batch(1);
    quorum.send_batch(&batch);
    for (duration_ms, expected) in [(9_000, 1), (3_000, 0)] {
        quorum.simulation.run_for(duration_ms);
        for member in &quorum.members {
            assert_eq!(quorum.simulation.get_core(*member).get_defender().get_witness_count(), expected);
        }
    }
}
