//! Two members that are paused, killed or lying.

use vireo_crypto::SigningKey;
use vireo_decision::peer::{PeerMessage, Proposal};
use vireo_market::messages::ToMember;
use vireo_protocol::{
    DecisionCertificate,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{derive_test_secret, get_quote_mut};

use crate::fixture::*;

#[test]
fn take_over_wherever_the_coordinator_and_its_successor_stop() {
    for (seed, fault_ms) in (0..).zip([0, 5, 30, 46, 49, 52, 55, 58, 61, 64]) {
        let mut fixture = Fixture::new(seed);
        let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
        fixture.run_for(fault_ms);
        for key in [get_member_key(0), get_member_key(1)] {
            if seed % 2 == 0 {
                fixture.simulation.pause_node(key)
            } else {
                fixture.simulation.crash_node(key)
            }
        }
        fixture.wait_for_outcomes(1_000 - fault_ms);
        fixture.run_for(1_000);

        fixture.assert_best_quote_won(order_digest);
        assert_eq!(fixture.certified_batches.len(), 1, "fault_ms {fault_ms}");
    }
}

#[test]
fn stop_asking_members_that_do_not_answer() {
    let mut fixture = Fixture::new(1);
    fixture.silence_member(1);
    fixture.silence_member(3);
    fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(200);
    fixture.run_for(50);

    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(80);
    fixture.assert_best_quote_won(order_digest);
    assert_eq!(fixture.count_peer_messages(|message| matches!(message, PeerMessage::Proposal { .. })), 6 + 4);
}

#[test]
fn certify_nothing_with_three_members_down() {
    let mut fixture = Fixture::new(2);
    (4..7).for_each(|member| fixture.silence_member(member));
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.run_for(2_000);
    assert!(fixture.certified_batches.is_empty());

    fixture.simulation.resume_node(get_member_key(4));
    fixture.wait_for_outcomes(100);
    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn refuse_an_auction_that_omits_or_passes_over_the_best_quote() {
    let mut fixture = Fixture::new(3);
    fixture.silence_member(0);
    let (auction, other_auction) = (fixture.create_auction(), fixture.create_auction());
    let order_digest = fixture.script_dealers(&auction, PROMPT_DEALERS);
    let mut unfunded = auction.clone();
    *get_quote_mut(&mut unfunded, "dealer-1").1 = None;
    let mut forged_waiver = fixture.network.waive_dealer(&auction, "dealer-1");
    forged_waiver.waiver.as_mut().unwrap().signature.0[0] ^= 1;
    let cancelled = vireo_market::Auction {
        waiver: Some(sign_waiver(order_digest, vireo_market::CANCELLATION_MASK)),
        ..omit_response(&auction, "dealer-1")
    };

    for (batch_id, forged) in
        (0..).zip([omit_response(&auction, "dealer-1"), unfunded, forged_waiver, cancelled])
    {
        fixture.forge_proposal(0, batch_id, &[forged, other_auction.clone()]);
        fixture.run_for(100);
        assert_eq!(fixture.count_endorsements(batch_id), 0);
    }
    assert_eq!(fixture.list_rejections(), [order_digest; 4 * 6]);
}

#[test]
fn refuse_only_the_invalid_auction_of_a_proposal() {
    for is_verified in [false, true] {
        let mut fixture = Fixture::new(5);
        fixture.silence_member(0);
        let mut auctions: Vec<_> = (0..5).map(|_| fixture.create_auction()).collect();
        get_quote_mut(&mut auctions[3], "dealer-0").0.signature.0[0] ^= 1;
        let order_digest = fixture.script_dealers(&auctions[3], PROMPT_DEALERS);
        let proposal = PeerMessage::Proposal(Proposal { is_verified, ..create_proposal(1, &auctions) });
        (1..7).for_each(|member| fixture.send(get_member_key(0), member, &proposal));
        fixture.run_for(100);

        assert_eq!(fixture.count_endorsements(1), 0);
        assert_eq!(fixture.list_rejections(), [order_digest; 6]);
    }
}

#[test]
fn include_a_quote_that_only_other_members_received() {
    let mut fixture = Fixture::new(6);
    let (dealer_gateway, coordinator) = (get_gateway_key("dealer-1"), get_member_key(0));
    fixture.set_tamper(move |sender, envelope| *sender != dealer_gateway || envelope.peer != coordinator);
    let order_digest = fixture.submit_bond_order(&[10, 990, 20]);
    let silent_digest = fixture.submit_bond_order(&[10, SILENT_MS, 20]);
    // The client's gateway has all members coordinate an order whose dealer is reported.
    fixture.run_until(1_300, |fixture| !fixture.orders[&order_digest].reports.is_empty());
    for digest in [order_digest, silent_digest] {
        fixture.link.probe_order(fixture.simulation.get_time_ms(), digest, false);
    }
    fixture.wait_for_outcomes(100);

    fixture.assert_best_quote_won(order_digest);
    fixture.assert_decided_without(silent_digest, "dealer-1");
}

#[test]
fn certify_despite_false_rejections_and_invalid_signatures() {
    let mut fixture = Fixture::new(8);
    let auction = fixture.create_auction();
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    let faulty_keys = [get_member_key(1), get_member_key(2)];
    fixture.set_tamper(move |sender, envelope| {
        if let Ok(PeerMessage::Endorsement { batch_id, revision, mut signature }) = envelope.decode() {
            signature.0[0] ^= 1;
            let lies = [
                PeerMessage::Refusal { batch_id, order_digests: vec![order_digest] },
                PeerMessage::Endorsement { batch_id, revision, signature },
            ];
            if let Some(index) = faulty_keys.iter().position(|key| key == sender) {
                *envelope = Envelope::new(envelope.peer, &lies[index]);
            }
        }
        true
    });
    fixture.wait_for_outcomes(100);
    fixture.assert_best_quote_won(order_digest);
}

/// The two faulty nodes claim progress or a conclusion, and propose an auction without the best quote, every `interval_ms`.
fn measure_takeover_despite_lies(interval_ms: u64, is_conclusion_claimed: bool) -> u64 {
    let mut fixture = Fixture::new(interval_ms);
    (0..2).for_each(|member| fixture.silence_member(member));
    let auction = fixture.create_auction();
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    let signature = SigningKey::from_secret(&derive_test_secret("decision-0-0")).sign(&order_digest);
    let certificate =
        DecisionCertificate { venue: 0, revision: 0, root: order_digest, signatures: vec![(0, signature)] };
    let mut lies = vec![
        PeerMessage::FetchCertificate { root: order_digest },
        PeerMessage::RootSignature { root: order_digest, revision: 0, signature },
        PeerMessage::Proposal(create_proposal(1, &[omit_response(&auction, "dealer-1")])),
    ];
    lies.extend(is_conclusion_claimed.then_some(PeerMessage::Certificate(certificate)));
    for _ in 0..2_000 / interval_ms {
        for (lie, faulty_index, member) in
            lies.iter().flat_map(|lie| (0..10).map(move |index| (lie, index % 2, 2 + index / 2)))
        {
            fixture.send(get_member_key(faulty_index), member, lie);
        }
        fixture.run_for(interval_ms);
    }
    fixture.assert_best_quote_won(order_digest);
    fixture.orders[&order_digest].latency_ms.unwrap()
}

#[test]
fn take_over_despite_false_claims_of_progress() {
    for interval_ms in [20, 130, 400] {
        for is_conclusion_claimed in [false, true] {
            let latency_ms = measure_takeover_despite_lies(interval_ms, is_conclusion_claimed);
            assert!(latency_ms <= 1_200, "latency_ms {latency_ms} at interval_ms {interval_ms}");
        }
    }
}

#[test]
fn resend_an_outcome_that_the_coordinator_withholds() {
    check_withheld_outcome(|fixture, order_digest| {
        fixture.run_for(500);
        fixture.send_poll(order_digest, 1);
        fixture.wait_for_outcomes(50);
    });
}

#[test]
fn poll_for_a_withheld_outcome_400_ms_after_the_quote_timeout() {
    check_withheld_outcome(|fixture, _| fixture.wait_for_outcomes(1_450));
}

fn check_withheld_outcome(wait_for_outcome: fn(&mut Fixture, vireo_crypto::Digest)) {
    let mut fixture = Fixture::new(10);
    let coordinator = get_member_key(0);
    fixture.set_tamper(move |sender, envelope| {
        let is_outcome = envelope.channel == Channel::ToInstruction
            || matches!(envelope.decode(), Ok(ToMember::Matched { .. }));
        *sender != coordinator || !is_outcome
    });
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    wait_for_outcome(&mut fixture, order_digest);
    fixture.run_for(2_000);

    fixture.assert_best_quote_won(order_digest);
    assert!(fixture.orders[&order_digest].winner_notice.is_some());
    assert_eq!(fixture.count_peer_messages(|message| matches!(message, PeerMessage::Proposal { .. })), 4);
}

#[test]
fn certify_every_order_despite_message_loss_and_restarts() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed);
        fixture.simulation.conditions.loss_probability = 0.03;
        fixture.simulation.conditions.message_delay_ms = 1..=15;
        for index in 0..40 {
            fixture.submit_bond_order(PROMPT_DEALERS);
            fixture.run_for(50);
            if index % 10 == 5 {
                fixture.simulation.restart_node(get_member_key(index / 10));
            }
        }
        fixture.run_until(3_000, |fixture| fixture.orders.values().all(|order| order.latency_ms.is_some()));

        for order in fixture.orders.values() {
            match &order.notice {
                Some(notice) => {
                    assert_eq!(notice.decision.decision, derive_decision(&order.auction), "seed {seed}")
                }
                None => {
                    assert!(matches!(order.refusal, Some(vireo_market::messages::OrderRefusal::Busy { .. })))
                }
            }
        }
    }
}

#[test]
fn count_a_quote_that_arrived_while_every_member_was_paused() {
    let mut fixture = Fixture::new(20);
    let order_digest = fixture.submit_bond_order(&[10, 400, 20]);
    fixture.send_poll(order_digest, 1);
    fixture.run_for(50);

    (0..7).for_each(|member| fixture.simulation.pause_node(get_member_key(member)));
    fixture.run_for(1_500);
    (0..7).for_each(|member| fixture.simulation.resume_node(get_member_key(member)));

    fixture.wait_for_outcomes(2_000);
    fixture.assert_best_quote_won(order_digest);
}
