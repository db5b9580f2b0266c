//! A gateway replaces a leader that is slow or withholds outcomes, at a cost that does not grow with its backlog.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc};

use vireo_crypto::Digest;
use vireo_decision::peer::{PeerMessage, Proposal};
use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::wire::{Envelope, Outbox};
use vireo_rounds::VenueLink;

use crate::fixture::*;

fn measure_latency_ms(fixture: &mut Fixture) -> u64 {
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(3_000);
    fixture.assert_best_quote_won(order_digest);
    fixture.orders[&order_digest].latency_ms.unwrap()
}

#[test]
fn replace_two_leaders_that_acknowledge_orders_and_withhold_their_outcomes() {
    let mut fixture = Fixture::new(1);
    let faulty_keys = [0, 1].map(get_member_key);
    fixture.set_tamper(move |sender, envelope| {
        !faulty_keys.contains(sender) || matches!(envelope.decode(), Ok(ToMember::Acknowledgement { .. }))
    });

    assert!(measure_latency_ms(&mut fixture) < 1_900);
    (0..50).for_each(|_| _ = fixture.submit_bond_order(PROMPT_DEALERS));
    fixture.wait_for_outcomes(1_900);

    fixture.orders.keys().for_each(|order_digest| fixture.assert_best_quote_won(*order_digest));
    assert!(measure_latency_ms(&mut fixture) < 150);
}

#[test]
fn replace_a_leader_that_answers_only_polls() {
    for credit in [0, 1] {
        let (mut fixture, mut poll_round) = (Fixture::new(4), 0);
        fixture.set_tamper(move |sender, envelope| match (envelope.decode(), envelope.decode()) {
            (Ok(ToVenue::Poll { round, .. }), _) => {
                poll_round = round;
                true
            }
            (_, Ok(ToMember::Acknowledgement { round, load, silent_dealers, .. }))
                if *sender == get_member_key(0) =>
            {
                *envelope = Envelope::new(
                    envelope.peer,
                    &ToMember::Acknowledgement { round, credit, load, silent_dealers },
                );
                round == poll_round
            }
            _ => *sender != get_member_key(0),
        });

        assert!(measure_latency_ms(&mut fixture) < 1_600, "credit {credit}");
    }
}

#[test]
fn pass_over_a_slow_leader_and_a_slow_signer() {
    const DELAY_MS: u64 = 300;
    let mut fixture = Fixture::new(2);
    let (slow_keys, sent_messages) = ([0, 2].map(get_member_key), Rc::new(RefCell::new(Some(Vec::new()))));
    let held_messages = sent_messages.clone();
    fixture.set_tamper(move |sender, envelope| {
        let mut messages = held_messages.borrow_mut();
        let messages = messages.as_mut().filter(|_| slow_keys.contains(sender));
        messages.map(|messages| messages.push((*sender, envelope.clone()))).is_none()
    });
    let (mut delayed_messages, mut order_digests) = (VecDeque::new(), Vec::new());
    for time_ms in 0..10_000 {
        order_digests.extend((time_ms % 100 == 0).then(|| fixture.submit_bond_order(PROMPT_DEALERS)));
        fixture.run_for(1);
        delayed_messages
            .extend(sent_messages.take().into_iter().flatten().map(|message| (time_ms + DELAY_MS, message)));
        while let Some((_, (sender, envelope))) =
            delayed_messages.pop_front_if(|(due_ms, _)| *due_ms <= time_ms)
        {
            fixture.simulation.send_message(sender, envelope);
        }
        sent_messages.replace(Some(Vec::new()));
    }

    let latencies_ms =
        Vec::from_iter(order_digests.iter().map(|digest| fixture.orders[digest].latency_ms.unwrap()));
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms < 450), "{latencies_ms:?}");
    assert!(latencies_ms[5..].iter().all(|latency_ms| *latency_ms < 100), "{latencies_ms:?}");
}

#[test]
fn repeat_no_more_orders_for_a_large_backlog_than_for_a_small_one() {
    let repeat_counts = [30, 300].map(|order_count| {
        let (mut fixture, sent_count) = (Fixture::new(3), Rc::new(RefCell::new(0)));
        let counter = sent_count.clone();
        fixture.set_tamper(move |_, envelope| {
            *counter.borrow_mut() += match envelope.decode() {
                Ok(ToVenue::Orders { orders, .. }) => orders.len(),
                Ok(ToVenue::Poll { overdue_orders, .. }) => overdue_orders.len(),
                _ => 0,
            };
            true
        });
        fixture.simulation.conditions.job_delay_ms = 5_000..=5_000;
        (0..order_count).for_each(|_| _ = fixture.submit_bond_order(PROMPT_DEALERS));
        fixture.run_for(3_200);
        sent_count.take() - order_count
    });

    assert!(repeat_counts[0] > 0 && repeat_counts[0] == repeat_counts[1], "{repeat_counts:?}");
}

#[test]
fn propose_an_auction_that_a_backup_runs_too_apart_from_the_others() {
    let mut fixture = Fixture::new(5);
    let order_digests = [(); 20].map(|()| fixture.submit_bond_order(&[300; 3]));
    fixture.run_for(100);
    fixture.send_poll(order_digests[10], 1);

    fixture.wait_for_outcomes(1_000);

    let polled_order = &fixture.orders[&order_digests[10]].auction.order;
    let batch_lengths =
        Vec::from_iter(fixture.list_peer_messages().iter().filter_map(|(.., message)| match message {
            PeerMessage::Proposal(Proposal { auctions, .. }) => {
                auctions.iter().any(|auction| auction.order == *polled_order).then_some(auctions.len())
            }
            _ => None,
        }));
    assert_eq!(batch_lengths.iter().max(), Some(&1));
    assert!(fixture.certified_batches.iter().any(|batch| batch.auctions.len() > 1));
}

/// Advances `link` from `start_ms` until `condition` holds, and returns that time.
fn advance_link_until(link: &mut VenueLink, start_ms: u64, condition: impl Fn(&VenueLink) -> bool) -> u64 {
    let members = std::array::from_fn(get_member_key);
    let is_reached = |now_ms: &u64| {
        link.advance(*now_ms, &members, 1_000, &mut Outbox::default());
        condition(link)
    };
    (start_ms..10_000).find(is_reached).expect("the condition holds within 10 s")
}

/// Returns a link whose first leader has got the orders `[0; 32]`, `[1; 32]` and so on at time 0, and is suspended.
fn create_link_with_suspended_leader(order: &Arc<vireo_market::Order>, order_count: u8) -> VenueLink {
    let mut link = VenueLink::new(0);
    (0..order_count).for_each(|index| link.submit_order(Digest([index; 32]), order));
    advance_link_until(&mut link, 0, |_| true);
    link.handle_acknowledgement(1, 0, 1, 100);
    link.suspend_member_for(1, 0, 60_000);
    link
}

#[test]
fn move_the_orders_of_a_suspended_leader_later_while_it_reports_matches() {
    let order = Arc::new(Fixture::new(6).create_auction().order);
    let find_move_ms = |match_count: u8| {
        let mut link = create_link_with_suspended_leader(&order, 20);
        let has_moved = |link: &VenueLink| link.get_coordinator(&Digest([19; 32])) == Some(1);
        for index in 0..match_count {
            let now_ms = 500 * u64::from(index + 1);
            advance_link_until(&mut link, now_ms, |_| true);
            if has_moved(&link) {
                return now_ms;
            }
            link.record_match(now_ms, 0, &Digest([index; 32]), Digest([0; 32]), 60_000);
        }
        advance_link_until(&mut link, 500 * u64::from(match_count), has_moved)
    };

    let [silent_ms, stopping_ms, matching_ms] = [0, 3, 15].map(find_move_ms);

    assert!((1_400..2_000).contains(&silent_ms), "silent_ms {silent_ms}");
    assert!((2_500..3_000).contains(&stopping_ms), "stopping_ms {stopping_ms}");
    assert!((3_400..=4_500).contains(&matching_ms), "matching_ms {matching_ms}");
}

#[test]
fn suspend_no_leader_for_the_match_of_a_member_that_had_the_order_before_it() {
    let (order, order_digest) = (Arc::new(Fixture::new(7).create_auction().order), Digest([0; 32]));
    for (member, expected_leader) in [(0, 1), (2, 2)] {
        let mut link = create_link_with_suspended_leader(&order, 1);
        let poll_ms = advance_link_until(&mut link, 2, |link| link.is_assigned(&order_digest, 2));

        link.record_match(poll_ms + 1, member, &order_digest, Digest([0; 32]), 0);

        assert_eq!(link.get_leader(), expected_leader, "member {member}");
    }
}
