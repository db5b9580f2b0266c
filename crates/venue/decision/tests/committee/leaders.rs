//! A gateway replaces a leader that is slow or withholds outcomes, at a cost that does not grow with its backlog.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use vireo_market::messages::{ToMember, ToVenue};
use vireo_protocol::wire::Envelope;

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
            (_, Ok(ToMember::Acknowledgement { round, silent_dealers, .. }))
                if *sender == get_member_key(0) =>
            {
                *envelope = Envelope::new(
                    envelope.peer,
                    &ToMember::Acknowledgement { round, credit, silent_dealers },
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
