//! Overlapping orders do not collide on the only note of a dealer that answers late in a long quote timeout.

use std::collections::VecDeque;

use vireo_gateway::api::*;
use vireo_protocol::Mode;

use crate::fixture::*;

/// Sends overlapping orders to a slow dealer with one note, whose gateway restarts at `restart_ms`.
fn check_overlapping_quotes(restart_ms: Option<u64>) {
    const ORDER_COUNT: usize = 4;
    const ANSWER_DELAY_MS: u64 = 8_500;
    let mut fixture = Fixture::with_quote_timeout(5, 10_000).fund_members();
    fixture.deposit_notes(CLIENT, "USD", &[3 * MILLION; ORDER_COUNT]);
    fixture.prices.remove(DEALERS[1]);
    let (member, price) = (parse_member(DEALERS[1]), fixture.get_bond().parse_price("99.5").unwrap());
    for index in 0..ORDER_COUNT {
        fixture.start_order(&create_order(&index.to_string(), 9 * MILLION / 4, Mode::Proven));
    }

    let (mut event_count, mut due_requests) = (0, VecDeque::new());
    for time_ms in (0..45_000).step_by(50) {
        fixture.run_for(50);
        if restart_ms == Some(time_ms) {
            fixture.simulation.restart_node(get_gateway(DEALERS[1]));
        }
        for event in &fixture.events[std::mem::replace(&mut event_count, fixture.events.len())..] {
            if let EventKind::Request(request) = &event.kind
                && event.member == member
            {
                due_requests.push_back((time_ms + ANSWER_DELAY_MS, request.request_id));
            }
        }
        while let Some((_, request_id)) = due_requests.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            let (member, prices) = (member.clone(), vec![price]);
            fixture.start_call(DEALERS[1], Call::Quote { member, request_id, prices, lifetime_ms: None });
        }
    }

    assert_eq!(fixture.count_refusals(), 0);
    (0..ORDER_COUNT).for_each(|index| drop(fixture.wait_for_settlement(&index.to_string(), DEALERS[1])));
}

#[test]
fn refuse_no_quote_of_a_dealer_that_answers_late_in_a_long_quote_timeout() {
    check_overlapping_quotes(None);
}

#[test]
fn refuse_no_quote_of_a_slow_dealer_whose_gateway_restarts_around_its_awards() {
    [8_600, 8_700, 10_000].into_iter().for_each(|restart_ms| check_overlapping_quotes(Some(restart_ms)));
}
