//! Faulty nodes cannot end a funded order by calling its notes missing.

use std::collections::BTreeSet;

use vireo_decision::peer::{PeerMessage, Proposal};
use vireo_protocol::{
    Nullifier,
    limits::SETTLEMENT_FAULT_BOUND,
    list_input_nullifiers,
    rpc::{LedgerResponse, ReadResult},
    wire::Envelope,
};

use crate::fixture::*;

#[test]
fn ignore_a_coordinators_unconfirmed_report_of_a_missing_note() {
    let mut fixture = Fixture::new(1);
    fixture.silence_member(0);
    let auction = fixture.create_auction();
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    let order = auction.order.get_authorization();
    let note_ids = list_input_nullifiers(order.client, &order.inputs).chain([Nullifier([1; 32])]);
    for (batch_id, note_id) in (0..).zip(note_ids) {
        let missing_notes = [(order_digest, note_id)].into();
        let proposal = PeerMessage::Proposal(Proposal {
            missing_notes,
            ..create_proposal(batch_id, std::slice::from_ref(&auction))
        });
        (1..7).for_each(|member| fixture.send(get_member_key(0), member, &proposal));
    }

    fixture.wait_for_outcomes(1_000);

    assert!(fixture.orders[&order_digest].no_match_reasons.is_empty());
    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn match_although_the_first_five_settlement_nodes_to_answer_deny_the_notes_or_are_silent() {
    for is_delivered in [true, false] {
        let (mut fixture, mut faulty_nodes) = (Fixture::new(2), BTreeSet::new());
        fixture.set_tamper(move |sender, envelope| {
            let Ok(LedgerResponse::Read { request_id, result: ReadResult::Notes(answers) }) =
                envelope.decode()
            else {
                return true;
            };
            faulty_nodes.extend((faulty_nodes.len() < SETTLEMENT_FAULT_BOUND).then_some(*sender));
            let is_correct = !faulty_nodes.contains(sender);
            let result = ReadResult::Notes(vec![is_correct; answers.len()]);
            *envelope = Envelope::new(envelope.peer, &LedgerResponse::Read { request_id, result });
            is_correct || is_delivered
        });
        let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);

        fixture.wait_for_outcomes(500);

        fixture.assert_best_quote_won(order_digest);
    }
}

#[test]
fn match_an_order_whose_missing_note_appears_while_its_notes_are_checked_again() {
    let mut fixture = Fixture::new(1);
    fixture.set_tamper(|_, envelope| {
        if let Ok(LedgerResponse::Read { request_id, result: ReadResult::Notes(answers) }) = envelope.decode()
        {
            let response =
                LedgerResponse::Read { request_id, result: ReadResult::Notes(vec![false; answers.len()]) };
            *envelope = Envelope::new(envelope.peer, &response);
        }
        true
    });
    let order_id = fixture.prepare_order();
    fixture.network.expiry_ms += 2_000;
    let auction = fixture.network.create_bond_auction(&order_id);
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.orders.get_mut(&order_digest).unwrap().backlogs_ms =
        [(vireo_prover::testing::derive_test_key("dealer-0"), 1_250)].into();
    fixture.run_for(100);
    fixture.run_for(900);
    assert!(fixture.orders[&order_digest].awards.is_empty());

    fixture.set_tamper(|_, _| true);
    fixture.run_for(800);

    fixture.assert_best_quote_won(order_digest);
}
