//! Reads whose cost grows with the member's state.

use std::cell::Cell;

use vireo_gateway::api::*;
use vireo_protocol::Mode;

use crate::fixture::*;

/// The start of the clock that the test replaces.
const ORIGIN_US: u64 = 1 << 44;

/// Advances at each reading, so that every call appears to take milliseconds.
fn read_slow_clock(now_ms: u64) -> Arrival {
    thread_local!(static DELAY_US: Cell<u64> = const { Cell::new(0) });
    DELAY_US.set(DELAY_US.get() + 2_500);
    Arrival { clock_id: 0, time_us: ORIGIN_US + now_ms * 1_000 + DELAY_US.get() }
}

#[test]
fn serve_an_order_and_a_kill_switch_ahead_of_a_backlog_of_scans() {
    let (mut fixture, member) = (Fixture::new_funded(2), parse_member(CLIENT));
    let handle = fixture.client_gateway;
    fixture.simulation.call_core(handle, |core, _, _| core.get_core_mut().set_arrival_clock(read_slow_clock));
    let read = Call::GetFunding { member: member.clone(), date: None };
    let call_ids = Vec::from_iter((0..500).map(|_| fixture.start_call(CLIENT, read.clone())));

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
    fixture.send_call(CLIENT, Call::SetKillSwitch { member, is_on: true }).unwrap();

    let open_ids = Vec::from_iter(call_ids.into_iter().filter(|id| fixture.take_reply(*id).is_none()));
    assert!(open_ids.len() > 250, "only {} scans have waited", open_ids.len());
    for call_id in open_ids {
        assert!(matches!(fixture.wait_for_reply(call_id), Ok(Reply::Funding(_))));
    }
}
