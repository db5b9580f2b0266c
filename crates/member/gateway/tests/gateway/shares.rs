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

#[test]
fn accept_a_payment_while_another_member_has_its_share_in_progress() {
    let mut fixture = Fixture::new(2);
    admit_member(&mut fixture, NEW_CLIENT, CLIENT);
    // Each withdrawal waits for its issuer.
    fixture.simulation.crash_node(vireo_prover::testing::derive_test_key("issuer"));
    let create_call = |member: &str, index: u32| Call::SubmitPayment {
        member: parse_member(member),
        payment: NewPayment {
            payment_id: index.to_string(),
            asset: "USD".parse().unwrap(),
            action: PaymentAction::Withdraw { amount: 1 },
            reference: String::new(),
        },
    };

    assert_eq!(count_refusals(&mut fixture, 4_100, create_call), [4, 0]);
}

#[test]
fn accept_an_order_while_another_member_has_its_share_open() {
    let mut fixture = Fixture::new(3);
    admit_member(&mut fixture, NEW_CLIENT, CLIENT);
    fixture.committee.set_halted(true);
    fixture.run_for(5_000);
    let create_call = |member: &str, index: u32| Call::SubmitOrder {
        member: parse_member(member),
        order: create_order(&index.to_string(), MILLION, vireo_protocol::Mode::Proven),
    };

    assert_eq!(count_refusals(&mut fixture, 131_080, create_call), [8, 0]);
}
