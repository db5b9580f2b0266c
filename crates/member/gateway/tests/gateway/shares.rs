//! One member's use of a gateway's limits leaves a share for the others.

use vireo_crypto::hash;
use vireo_gateway::api::*;
use vireo_protocol::{Nullifier, rpc::LedgerRequest};

use crate::{fixture::*, hosted_members::admit_member};

fn drop_submissions(fixture: &mut Fixture, is_dropped: bool) {
    fixture.simulation.set_message_filter(move |_, envelope| {
        !(is_dropped && matches!(envelope.decode(), Ok(LedgerRequest::Submit(_))))
    });
}

/// Starts `call_count` calls of one member that stay in progress, and then one of another. Returns how many of each
/// member's calls were refused as overloaded.
fn count_refusals(
    fixture: &mut Fixture,
    call_count: u32,
    create_call: impl Fn(&str, u32) -> Call,
) -> [usize; 2] {
    drop_submissions(fixture, true);
    let call_ids = [(CLIENT, call_count), (NEW_CLIENT, 1)].map(|(member, count)| {
        let call_ids: Vec<_> =
            (0..count).map(|index| fixture.start_call(member, create_call(member, index))).collect();
        fixture.run_for(100);
        call_ids
    });
    drop_submissions(fixture, false);
    call_ids.map(|call_ids| {
        let replies = call_ids.into_iter().filter_map(|call_id| fixture.take_reply(call_id)?.err());
        replies.filter(|error| error.code == ErrorCode::Overloaded).count()
    })
}

#[test]
fn accept_a_challenge_while_another_member_has_its_share_in_progress() {
    let mut fixture = Fixture::new(1);
    admit_member(&mut fixture, NEW_CLIENT, CLIENT);
    let create_call = |member: &str, index| Call::ChallengeForMember {
        member: parse_member(member),
        claims: vec![Nullifier(hash("test", &(member, index)).0)],
    };

    assert_eq!(count_refusals(&mut fixture, 300, create_call), [300 - 256, 0]);
}
