//! An order that its client's notes do not back shows nothing of the dealers' answers, and costs a correct client no trade.

use vireo_crypto::Opening;
use vireo_gateway::api::*;
use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::{
    Mode, Submission,
    wire::{Envelope, encode},
};
use vireo_prover::{
    Funding,
    testing::{BOND_ID, derive_test_key},
};
use vireo_runtime::simulation::Conditions;

use crate::{fixture::*, modified_gateway::FAULTY_CLIENT};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Note {
    Unspent,
    Nonexistent,
    /// It exists, and holds less than the order states.
    Overstated,
}

/// (time, sender, message) of each venue message to the client, and the ledger's events since the order.
type View = (Vec<(u64, Vec<u8>)>, Vec<vireo_protocol::Event>);

fn record_view(note: Note, dealers: &[&str], is_escalated: bool, holding: u64, price: &'static str) -> View {
    let mut fixture = Fixture::with_instruction_nodes(1);
    fixture.simulation.conditions = Conditions {
        message_delay_ms: 1..=1,
        job_delay_ms: 1..=1,
        sync_delay_ms: 1..=1,
        ..Conditions::default()
    };
    fixture.deposit_notes(DEALERS[1], BOND_ID, &[holding]);
    fixture.prices.insert(DEALERS[1], price);
    let (split, real_funding) =
        fixture.create_unsubmitted_split(if note == Note::Overstated { 1 } else { 2 * MILLION });
    if note != Note::Nonexistent {
        fixture.committee.submit(&Submission::Payment(split));
    }
    fixture.run_for(200);
    let mut funding = Funding::default();
    funding.add_notes(
        real_funding.get_inputs(),
        Opening::new(2 * MILLION, real_funding.get_totals()[0].blinding),
    );
    let (order, event_count) =
        (fixture.sign_order(MILLION, "110", dealers, &funding), fixture.count_events(|_| true));

    fixture.send_to_coordinator(0, &order);
    let mut messages = Vec::new();
    for time_ms in (0..2_500).step_by(5) {
        for index in (0..7).filter(|_| is_escalated && time_ms % 150 == 50) {
            let message = ToVenue::Poll {
                round: 0,
                backup_mask: 1 << index,
                overdue_orders: vec![(order.clone().into(), None)],
            };
            let envelope = Envelope::new(get_decision_node(0, index), &message);
            fixture.simulation.send_message(get_gateway(FAULTY_CLIENT), envelope);
        }
        fixture.run_for(5);
        for envelope in fixture.simulation.take_messages(get_gateway(FAULTY_CLIENT)) {
            messages.extend(
                envelope.decode::<ToMember>().map(|message| (time_ms, encode(&(envelope.peer, message)))),
            );
        }
    }
    messages.sort();
    (messages, fixture.committee.list_events().split_off(event_count))
}

fn check_equal_views(note: Note) {
    // The gateway of `dealer-2` never answers.
    for dealers in [&[DEALERS[1]][..], &[DEALERS[1], "dealer-2"]] {
        for is_escalated in [false, true] {
            let [within_limit, outside_limit, declined] = [(MILLION, "99"), (MILLION, "111"), (1, "99")]
                .map(|(holding, price)| record_view(note, dealers, is_escalated, holding, price));

            let list_times = |view: &View| Vec::from_iter(view.0.iter().map(|(time_ms, _)| *time_ms));
            assert_eq!(
                list_times(&within_limit),
                list_times(&declined),
                "{dealers:?}, is_escalated {is_escalated}"
            );
            assert!(
                within_limit == declined && outside_limit == declined,
                "{dealers:?}, is_escalated {is_escalated}"
            );
        }
    }
}

#[test]
fn hide_the_match_from_a_client_whose_note_does_not_exist() {
    check_equal_views(Note::Nonexistent);
}

#[test]
fn hide_the_match_from_a_client_that_overstates_its_note() {
    check_equal_views(Note::Overstated);
}

#[test]
fn show_the_match_to_a_client_whose_note_is_unspent() {
    let [matched, declined] =
        [MILLION, 1].map(|holding| record_view(Note::Unspent, &[DEALERS[1]], false, holding, "99"));

    assert!(matched.0 != declined.0 && matched.1 != declined.1);
}

#[test]
fn trade_orders_whose_notes_come_from_a_delayed_split() {
    for delay_ms in [300, 1_200] {
        let mut fixture = Fixture::with_instruction_nodes(2);
        fixture.deposit_notes(CLIENT, "USD", &[20 * MILLION]);
        DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 40]));
        fixture.committee.set_halted(true);
        let order_ids = ["a", "b", "c", "d", "e", "f"];
        order_ids
            .into_iter()
            .for_each(|id| _ = fixture.start_order(&create_order(id, MILLION, Mode::Proven)));
        fixture.run_for(delay_ms);
        fixture.committee.set_halted(false);

        for order_id in order_ids {
            fixture.wait_for_settlement(order_id, DEALERS[1]);
            let statuses = fixture.list_order_statuses(order_id);
            assert!(!statuses.iter().any(|status| matches!(status.state, OrderState::Failed { .. })));
        }
    }
}

#[test]
fn drop_one_clients_requests_from_a_node_that_has_forged_them() {
    let mut fixture = Fixture::with_instruction_nodes(3).fund_members();
    let (_, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    let mut count_shown_requests = |node_index, is_forged| {
        let mut request = fixture.sign_order(MILLION, "110", &DEALERS, &funding).request;
        request.authorization.signature.0[32] ^= u8::from(is_forged);
        let message = ToMember::Requests(vec![(derive_test_key(DEALERS[1]), request.into())]);
        let envelope = Envelope::new(get_gateway(DEALERS[1]), &message);
        fixture.simulation.send_message(get_decision_node(0, node_index), envelope);
        fixture.run_for(100);
        fixture.events.drain(..).filter(|event| matches!(event.kind, EventKind::Request(_))).count()
    };

    assert_eq!((0..10).map(|_| count_shown_requests(0, true)).sum::<usize>(), 0);

    assert_eq!([count_shown_requests(0, false), count_shown_requests(1, false)], [0, 1]);
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
}
