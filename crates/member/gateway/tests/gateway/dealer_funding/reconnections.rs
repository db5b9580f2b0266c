//! When a dealer's quote timeout starts after its gateway's restart.

use vireo_gateway::{api::*, front_end::Sessions};
use vireo_protocol::Mode;
use vireo_prover::testing::derive_test_key;

use super::{DEALER, restart_gateway};
use crate::fixture::*;

/// Returns the state of a quote that comes `delay_ms` after a request. A monitor reads that request at once, and a stored
/// session logs on after `logon_delay_ms`, if at all.
fn answer_after_restart(logon_delay_ms: Option<u64>, delay_ms: u64) -> Reply {
    let (mut fixture, sessions) = (Fixture::new_funded(1), Sessions::default());
    sessions.set_expected(derive_test_key(DEALER), true);
    fixture.sessions.set(sessions.clone()).unwrap();
    fixture.prices.remove(DEALER);
    restart_gateway(&mut fixture);
    let member = parse_member(DEALER);
    let find_request_id = |fixture: &Fixture| {
        fixture.events.iter().find_map(|event| match &event.kind {
            EventKind::Request(request) if event.member == member => Some(request.request_id),
            _ => None,
        })
    };
    fixture.start_order(&create_order("a", MILLION, Mode::Proven));
    fixture.run_until(|fixture| find_request_id(fixture).is_some());

    fixture.run_for(logon_delay_ms.unwrap_or(0));
    sessions.set_expected(derive_test_key(DEALER), logon_delay_ms.is_none());
    fixture.run_for(delay_ms - logon_delay_ms.unwrap_or(0));

    let request_id = find_request_id(&fixture).unwrap();
    let prices = vec![fixture.get_bond().parse_price("99.5").unwrap()];
    fixture.send_call(DEALER, Call::Quote { member, request_id, prices, lifetime_ms: None }).unwrap()
}

#[test]
fn start_the_quote_timeout_at_the_logon_of_a_stored_session_or_after_the_reconnection_period() {
    for (logon_delay_ms, delay_ms, expected_state) in [
        (Some(2_500), 3_400, QuoteState::Sent),
        (Some(2_500), 3_900, QuoteState::Late),
        (None, 5_800, QuoteState::Late),
    ] {
        let reply = answer_after_restart(logon_delay_ms, delay_ms);

        assert_eq!(reply, Reply::Quote(expected_state), "delay_ms {delay_ms}");
    }
}
