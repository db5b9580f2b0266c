use std::sync::Arc;

use vireo_crypto::hash;
use vireo_instruction::{
    messages::{BatchKey, PeerMessage, Probe, Proposal, ProposalPart},
    signing::{NonceCommitment, SignatureShare},
};
use vireo_protocol::{InstructionSummary, Parameters, wire::Envelope};
use vireo_prover::CertifiedBatch;

use crate::fixture::Quorum;

/// The two signers that the leader asks first send `share` in place of theirs, or nothing.
fn check_two_faulty_signers(share: Option<SignatureShare>) {
    let mut quorum = Quorum::start(Parameters::default());
    let batch = quorum.create_batch(1);
    quorum.set_filter(move |index, envelope| match envelope.decode() {
        Ok(PeerMessage::Share { batch_digest, commitment, new_commitments, .. })
            if matches!(index, 1 | 2) =>
        {
            *envelope = Envelope::new(
                envelope.peer,
                &PeerMessage::Share { batch_digest, commitment, share, new_commitments },
            );
            share.is_some()
        }
        _ => true,
    });
    quorum.send_batch(&batch);
    quorum.simulation.run_for(30);
    assert_eq!(quorum.list_provers(), [(0, 1)]);
    quorum.wait_for_trades(150, (1, 0));
}

#[test]
fn sign_within_milliseconds_despite_two_silent_signers() {
    check_two_faulty_signers(None);
}

#[test]
fn sign_within_milliseconds_despite_two_signers_that_send_garbage() {
    check_two_faulty_signers(Some(SignatureShare([1; 32])));
    check_two_faulty_signers(Some(SignatureShare([0xff; 32])));
}

#[test]
fn settle_nothing_with_two_members_and_resume_with_three() {
    let mut quorum = Quorum::start(Parameters::default());
    (2..7).for_each(|index| quorum.simulation.pause_node(quorum.get_key(index)));
    let batch = quorum.create_batch(1);
    quorum.send_batch(&batch);
    quorum.simulation.run_for(5_000);
    assert_eq!(quorum.list_provers(), []);
    quorum.simulation.resume_node(quorum.get_key(4));
    quorum.wait_for_trades(4_000, (1, 0));
}

/// Returns copies of `batch` that keep its root, each with one defect.
fn list_corrupt_copies(batch: &CertifiedBatch) -> Vec<CertifiedBatch> {
    let corruptions: [fn(&mut CertifiedBatch); 9] = [
        |batch| batch.certificate.signatures[0].1.0[0] ^= 1,
        |batch| batch.certificate.venue = 1,
        |batch| Arc::make_mut(&mut batch.manifest).trades.clear(),
        |batch| Arc::make_mut(&mut batch.manifest).trades[0].trade_digest.0[0] ^= 1,
        |batch| Arc::make_mut(&mut batch.manifest).trades[0].rival_count -= 1,
        |batch| Arc::make_mut(&mut batch.manifest).trades[0].expiry_ms = 0,
        |batch| Arc::make_mut(&mut batch.manifest).scores[0] ^= 1,
        |batch| *Arc::make_mut(&mut batch.manifest).scores.last_mut().unwrap() ^= 1,
        |batch| {
            let body = Arc::make_mut(batch.body.as_mut().unwrap());
            body.0[0] ^= 1;
            Arc::make_mut(&mut batch.manifest).body_digest = body.compute_digest();
        },
    ];
    let corrupt_copy = |corrupt: fn(&mut CertifiedBatch)| {
        let mut copy = batch.clone();
        corrupt(&mut copy);
        copy
    };
    corruptions.map(corrupt_copy).into()
}

#[test]
fn settle_the_true_batch_after_a_corrupt_copy() {
    let mut quorum = Quorum::start(Parameters::default());
    for index in 0..7 {
        let batch = quorum.create_batch(1);
        quorum.send_batch_to("decision-0-6", &list_corrupt_copies(&batch)[index], 0..7);
        quorum.simulation.run_for(50);
        assert_eq!(quorum.list_provers().len(), index);
        quorum.send_batch(&batch);
        quorum.wait_for_trades(150, (index + 1, 0));
    }
}

#[test]
fn fetch_the_true_body_after_a_corrupt_one() {
    let mut quorum = Quorum::start(Parameters::default());
    let mut batch = quorum.create_batch(1);
    Arc::make_mut(batch.body.as_mut().unwrap()).0[0] ^= 1;
    quorum.send_batch(&batch);
    quorum.wait_for_trades(150, (1, 0));
    assert_eq!(quorum.list_provers(), [(0, 1)]);
}

/// Plays member 6, which asks member 0 to sign `summary`. Returns whether it does.
fn request_share(quorum: &mut Quorum, batch: BatchKey, summary: InstructionSummary) -> bool {
    let (requester, signer) = (quorum.get_key(6), quorum.get_key(0));
    let captured = std::rc::Rc::new(std::cell::Cell::new(Vec::<NonceCommitment>::new()));
    let filter_captured = captured.clone();
    quorum.set_filter(move |index, envelope| {
        if let (0, true, Ok(PeerMessage::ProbeAnswer(answer))) =
            (index, envelope.peer == requester, envelope.decode())
        {
            filter_captured.set(answer.commitments);
        }
        true
    });
    quorum.simulation.run_for(100);
    let probe = PeerMessage::Probe(Probe { missing_commitment_count: 3, ..Probe::default() });
    quorum.simulation.send_message(requester, Envelope::new(signer, &probe));
    quorum.simulation.run_for(10);
    let signers: Vec<_> = [0, 5, 6].into_iter().zip(captured.take()).collect();
    assert_eq!(signers.len(), 3);
    let share_count = quorum.traffic.borrow().share_count;
    let parts = vec![ProposalPart { batch, instructions: vec![(0, summary)] }];
    let proposal = PeerMessage::Proposal(Proposal { parts, signers, ..Proposal::default() });
    quorum.simulation.send_message(requester, Envelope::new(signer, &proposal));
    quorum.simulation.run_for(10);
    quorum.traffic.borrow().share_count > share_count
}

#[test]
fn sign_only_what_a_verified_decision_backs() {
    let mut quorum = Quorum::start(Parameters::default());
    (1..7).for_each(|index| quorum.simulation.pause_node(quorum.get_key(index)));
    let batch = quorum.create_batch(1);
    let key = BatchKey::from(&batch.certificate);
    let claim =
        InstructionSummary { trade_digest: batch.manifest.trades[0].trade_digest, claim_weight: Some(4) };
    assert!(!request_share(&mut quorum, key, claim));
    for copy in list_corrupt_copies(&batch) {
        quorum.send_batch_to("decision-0-6", &copy, [0]);
        assert!(!request_share(&mut quorum, key, claim));
    }
    quorum.send_batch_to("decision-1-0", &batch, [0]);
    assert!(!request_share(&mut quorum, key, claim));
    assert_eq!(quorum.traffic.borrow().share_count, 0);

    quorum.send_batch_to("decision-0-0", &batch, [0]);
    assert!(request_share(&mut quorum, key, claim));
    assert!(request_share(&mut quorum, key, InstructionSummary { claim_weight: None, ..claim }));
    assert!(!request_share(&mut quorum, key, InstructionSummary { claim_weight: Some(8), ..claim }));
    assert!(!request_share(
        &mut quorum,
        key,
        InstructionSummary { trade_digest: hash("vireo/testing", "trade"), ..claim }
    ));
}
