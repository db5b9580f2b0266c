//! Two members of a decision committee, with or without a colluding client, cost no order its best quote.

use std::collections::BTreeSet;

use vireo_gateway::api::*;
use vireo_market::{
    Auction, QuoteFunding, Response,
    messages::{MAX_CREDIT, OrderRefusal, OverdueReport, SilentDealer, ToMember, ToVenue},
    timing::UNCERTIFIED_HOLD_MS,
};
use vireo_protocol::{
    Mode, Submission,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::{BOND_ID, derive_test_key};

use crate::{dealer_funding::create_fixture, fixture::*, modified_gateway::FAULTY_CLIENT};

/// The leader of venue 0 and its successor.
const LIAR_INDEXES: [usize; 2] = [0, 1];

fn use_first_venue(fixture: &mut Fixture) {
    fixture.send_call(CLIENT, Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] }).unwrap();
}

fn send_lie(fixture: &mut Fixture, message: &ToMember) {
    for index in LIAR_INDEXES {
        fixture
            .simulation
            .send_message(get_decision_node(0, index), Envelope::new(get_gateway(CLIENT), message));
    }
}

/// Runs `run_step` with the digest and the best dealer's mask of each attempt so far, every 250 ms until `a` has traded.
fn lie_until_traded(
    fixture: &mut Fixture,
    mut run_step: impl FnMut(&mut Fixture, &BTreeSet<(vireo_crypto::Digest, vireo_market::DealerMask)>),
) {
    let mut attempts = BTreeSet::new();
    for _ in 0..80 {
        fixture.run_for(250);
        for envelope in fixture.simulation.take_recorded_messages(Channel::ToVenue) {
            let Ok(ToVenue::Orders { orders, .. }) = envelope.decode() else { continue };
            for order in orders {
                let mask = order.terms.get_dealer_mask(&derive_test_key(DEALERS[1]));
                attempts.insert((fixture.network.compute_order_digest(&order), mask));
            }
        }
        if fixture.count_trades() > 0 {
            return assert!(!attempts.is_empty());
        }
        run_step(fixture, &attempts);
    }
}

/// Starts the order `a`, whose best quote the liars drop.
fn start_censored_order(fixture: &mut Fixture, lifetime_ms: Option<u64>) {
    use_first_venue(fixture);
    let (liars, gateway) = (LIAR_INDEXES.map(|index| get_decision_node(0, index)), get_gateway(DEALERS[1]));
    fixture
        .simulation
        .set_message_filter(move |sender, envelope| *sender != gateway || !liars.contains(&envelope.peer));
    fixture.simulation.take_recorded_messages(Channel::ToVenue);
    fixture.start_order(&NewOrder { lifetime_ms, ..create_order("a", MILLION, Mode::Proven) });
}

#[test]
fn keep_the_best_quote_although_two_members_report_it_overdue_and_lock_its_notes() {
    for (lifetime_ms, is_awarded) in [(None, false), (None, true), (Some(6_000), false), (Some(6_000), true)]
    {
        let (mut fixture, mut colluder, _) = create_fixture();
        let holding = fixture.get_balance(DEALERS[1], BOND_ID)[0];
        let silence = SilentDealer {
            dealer: derive_test_key(DEALERS[1]),
            duration_ms: 60_000,
            is_gateway_running: true,
        };
        let mut liars = LIAR_INDEXES.map(|index| get_decision_node(0, index)).into_iter().cycle();
        colluder.lock_notes(&mut fixture, holding, liars.next().unwrap());
        assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID)[..2], [0, holding]);
        start_censored_order(&mut fixture, lifetime_ms);

        lie_until_traded(&mut fixture, |fixture, attempts| {
            let reports = attempts.iter().map(|&(order_digest, dealers)| OverdueReport {
                order_digest,
                dealers,
                is_awarded,
            });
            send_lie(fixture, &ToMember::Overdue(reports.collect()));
            send_lie(
                fixture,
                &ToMember::Acknowledgement {
                    load: Default::default(),
                    round: 0,
                    credit: MAX_CREDIT,
                    silent_dealers: Some(vec![silence]),
                },
            );
            colluder.lock_notes(fixture, holding, liars.next().unwrap());
        });

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn keep_the_best_quote_although_two_members_blame_its_dealer_in_their_refusals() {
    let refusals: [fn(vireo_market::DealerMask) -> OrderRefusal; 3] = [
        |_| OrderRefusal::Incomplete,
        |dealers| OrderRefusal::ResponseExpired { dealers },
        |_| OrderRefusal::QuoteExpired { dealer: derive_test_key(DEALERS[1]) },
    ];
    for (create_refusal, lifetime_ms) in
        refusals.into_iter().flat_map(|refusal| [(refusal, None), (refusal, Some(8_000))])
    {
        let mut fixture = Fixture::with_instruction_nodes(1).fund_members();
        start_censored_order(&mut fixture, lifetime_ms);

        lie_until_traded(&mut fixture, |fixture, attempts| {
            for &(order_digest, dealers) in attempts {
                send_lie(fixture, &ToMember::Refused { order_digest, refusal: create_refusal(dealers) });
            }
        });

        fixture.wait_for_settlement("a", DEALERS[1]);
    }
}

#[test]
fn repeat_one_auction_if_members_certify_a_funded_quote_only_after_its_hold() {
    let (mut fixture, mut colluder, recording) = create_fixture();
    let order = colluder.lock_notes(&mut fixture, MILLION, get_decision_node(0, 1));
    let quote = recording.borrow().responses[0].1.as_quote().unwrap().clone();
    let funding @ QuoteFunding::Funded(_) = recording.borrow().fundings[0].1.clone() else {
        panic!("the award is not funded")
    };
    let withheld = Auction { order, responses: vec![Response::Quote(quote, Some(funding))], waiver: None };
    fixture.run_for(UNCERTIFIED_HOLD_MS + 200);

    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    while recording.borrow().fundings.len() < 2 {
        fixture.run_for(5);
    }
    fixture.submit_batch(fixture.network.create_batch_draft(0, &[withheld], Mode::Proven).0);

    fixture.wait_for_settlement("a", DEALERS[1]);
    assert_eq!((fixture.count_trades(), fixture.count_refusals()), (2, 1));
}

#[test]
fn hold_no_notes_and_certify_no_trade_for_a_client_that_creates_its_note_after_the_result() {
    let mut fixture = Fixture::with_instruction_nodes(2).fund_members();
    let (split, funding) = fixture.create_unsubmitted_split(2 * MILLION);
    let order = fixture.sign_order(MILLION, "110", &[DEALERS[1]], &funding);
    fixture.send_to_coordinator(0, &order);
    fixture.run_for(800);
    assert_eq!(fixture.get_balance(DEALERS[1], BOND_ID), [10 * MILLION, 0, 0, 0]);
    let messages = fixture.take_venue_messages();
    assert_eq!(messages.iter().filter(|message| matches!(message, ToMember::Unmatched(_))).count(), 5);

    fixture.committee.submit(&Submission::Payment(split));
    fixture.run_for(300);
    let poll = ToVenue::Poll { round: 1, backup_mask: u8::MAX, overdue_orders: vec![(order.into(), None)] };
    for (venue, index) in (0..2).flat_map(|venue| (0..7).map(move |index| (venue, index))) {
        fixture
            .simulation
            .send_message(get_gateway(FAULTY_CLIENT), Envelope::new(get_decision_node(venue, index), &poll));
    }
    fixture.run_for(8_000);

    assert_eq!(fixture.count_trades(), 0);
}
