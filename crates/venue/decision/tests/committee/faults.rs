//! Two members that are paused, killed or lying.

use vireo_crypto::{Digest, SigningKey};
use vireo_decision::peer::{PeerMessage, Proposal, RejectReason};
use vireo_market::{Response, messages::ToMember};
use vireo_protocol::{
    DecisionCertificate,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{derive_test_key, derive_test_secret};

use crate::fixture::*;

fn count_endorsements(fixture: &Fixture, expected_id: u64) -> usize {
    fixture.count_peer_messages(
        |message| matches!(message, PeerMessage::Endorsement { batch_id, .. } if *batch_id == expected_id),
    )
}

fn list_rejections(fixture: &Fixture) -> Vec<(Digest, RejectReason)> {
    let messages = fixture.list_peer_messages();
    let refusals = messages.iter().filter_map(|(.., message)| match message {
        PeerMessage::Refusal { rejections, .. } => Some(rejections.clone()),
        _ => None,
    });
    refusals.flatten().collect()
}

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
fn refuse_a_timeout_that_hides_the_best_quote() {
    let mut fixture = Fixture::new(3);
    fixture.silence_member(0);
    let (auction, other_auction) = (fixture.create_auction(), fixture.create_auction());
    let order_digest = fixture.script_dealers(&auction, PROMPT_DEALERS);
    fixture.forge_proposal(0, 1, &[omit_response(&auction, "dealer-1"), other_auction]);
    fixture.run_for(3_000);

    assert_eq!(count_endorsements(&fixture, 1), 0);
    let hidden_response =
        auction.responses.iter().find(|response| *response.get_dealer() == derive_test_key("dealer-1"));
    let expected = (order_digest, RejectReason::Omitted(vec![hidden_response.unwrap().clone()]));
    let rejections = list_rejections(&fixture);
    assert_eq!(rejections.iter().filter(|reject_reason| **reject_reason == expected).count(), 6);
    assert!(rejections.iter().all(|(digest, _)| *digest == order_digest));
}

#[test]
fn sign_an_early_timeout_only_after_the_own_timer_also_with_an_empty_disk() {
    let mut fixture = Fixture::new(4);
    fixture.silence_member(0);
    let auction = fixture.create_auction();
    fixture.script_dealers(&auction, &[10, DEAD_GATEWAY_MS, 20]);
    let proposed = [omit_response(&auction, "dealer-1")];
    fixture.forge_proposal(0, 1, &proposed);
    // The order's lifetime allows an extension of 1 s, and of one step at the member that restarts.
    fixture.run_for(1_700);
    fixture.simulation.wipe_node(get_member_key(1));
    fixture.simulation.restart_node(get_member_key(1));
    fixture.run_for(50);
    fixture.forge_proposal(0, 1, &proposed);

    fixture.run_for(250);
    assert_eq!(count_endorsements(&fixture, 1), 0);
    fixture.run_for(850);
    assert_eq!(count_endorsements(&fixture, 1), 5);
    fixture.run_for(50);
    assert_eq!(count_endorsements(&fixture, 1), 6);
}

#[test]
fn refuse_only_the_invalid_auction_of_a_proposal() {
    for is_verified in [false, true] {
        let mut fixture = Fixture::new(5);
        fixture.silence_member(0);
        let mut auctions: Vec<_> = (0..5).map(|_| fixture.create_auction()).collect();
        let Response::Quote(quote) = &mut auctions[3].responses[0] else { panic!("every dealer quotes") };
        quote.authorization.signature.0[0] ^= 1;
        let order_digest = fixture.script_dealers(&auctions[3], PROMPT_DEALERS);
        let proposal = PeerMessage::Proposal(Proposal { is_verified, ..create_proposal(1, &auctions) });
        (1..7).for_each(|member| fixture.send(get_member_key(0), member, &proposal));
        fixture.run_for(100);

        assert_eq!(count_endorsements(&fixture, 1), 0);
        assert_eq!(list_rejections(&fixture), vec![(order_digest, RejectReason::Invalid); 6]);
    }
}

#[test]
fn include_a_quote_that_only_other_members_received() {
    let mut fixture = Fixture::new(6);
    let (dealer_gateway, coordinator) = (get_gateway_key("dealer-1"), get_member_key(0));
    fixture.set_tamper(move |sender, envelope| *sender != dealer_gateway || envelope.peer != coordinator);
    let order_digest = fixture.submit_bond_order(&[10, 990, 20]);
    let silent_digest = fixture.submit_bond_order(&[10, SILENT_MS, 20]);
    fixture.wait_for_outcomes(1_150);

    fixture.assert_best_quote_won(order_digest);
    fixture.assert_decided_as(
        silent_digest,
        &omit_response(&fixture.orders[&silent_digest].auction, "dealer-1"),
    );
}

#[test]
fn certify_other_auctions_while_members_wait_for_an_unwatched_one() {
    let mut fixture = Fixture::new(7);
    // This lifetime allows an extension of one step. The coordinator also waits for its signers' quote timeout.
    fixture.network.expiry_ms = fixture.simulation.get_time_ms() + 4_000;
    let auction = fixture.network.create_bond_auction("unwatched");
    let unwatched_digest = fixture.script_dealers(&auction, &[10, DEAD_GATEWAY_MS, 20]);
    let message =
        vireo_market::messages::ToVenue::Orders { round: 0, orders: vec![auction.order.clone().into()] };
    fixture.set_tamper(|_, envelope| !matches!(envelope.decode(), Ok(PeerMessage::Watch(_))));
    fixture.send(get_gateway_key("client-0"), 0, &message);
    fixture.run_for(1_940);
    fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.run_for(30);
    let prompt_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(1_300);

    assert!(list_rejections(&fixture).contains(&(unwatched_digest, RejectReason::Early)));
    assert!(fixture.orders[&prompt_digest].latency_ms < Some(150));
    fixture.assert_decided_as(unwatched_digest, &omit_response(&auction, "dealer-1"));
    assert!(fixture.orders[&unwatched_digest].late_dealers.contains(&derive_test_key("dealer-1")));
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
                PeerMessage::Refusal { batch_id, rejections: vec![(order_digest, RejectReason::Decided)] },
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

/// The two faulty nodes claim progress or a conclusion, and propose a timeout without the best quote, every `interval_ms`.
fn measure_takeover_despite_lies(interval_ms: u64, is_conclusion_claimed: bool) -> u64 {
    let mut fixture = Fixture::new(interval_ms);
    (0..2).for_each(|member| fixture.silence_member(member));
    let auction = fixture.create_auction();
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    let signature = SigningKey::from_secret(&derive_test_secret("decision-0-0")).sign(&order_digest);
    let certificate =
        DecisionCertificate { venue: 0, revision: 0, root: order_digest, signatures: vec![(0, signature)] };
    let mut lies = vec![
        PeerMessage::Watch(vec![(auction.order.clone(), u64::MAX)]),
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
