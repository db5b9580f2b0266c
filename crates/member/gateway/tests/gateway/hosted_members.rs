//! Members that a gateway's members file and the market list at different times, or differently.

use vireo_gateway::api::*;
use vireo_market::{MarketChange, Member, MemberRole};
use vireo_protocol::Mode;
use vireo_prover::testing::derive_test_keys;

use crate::{
    changes::{change_market, withhold_updates},
    fixture::*,
};

/// Admits [`NEW_CLIENT`] with the keys of `key_name` at the gateway of `host`.
pub fn admit_member(fixture: &mut Fixture, key_name: &str, host: &str) {
    let member = Member {
        id: parse_member(NEW_CLIENT),
        role: MemberRole::Client,
        address: derive_test_keys(key_name).address,
        gateway: get_gateway(host),
        is_suspended: false,
    };
    change_market(fixture, MarketChange::AdmitMember(member));
}

#[test]
fn keep_the_controls_and_orders_of_an_unhosted_member_through_a_checkpoint() {
    let (mut fixture, member) = (Fixture::new(1), parse_member(NEW_CLIENT));
    admit_member(&mut fixture, NEW_CLIENT, CLIENT);
    let order = create_order("a", MILLION, Mode::Proven);
    fixture.send_call(NEW_CLIENT, Call::SubmitOrder { member: member.clone(), order }).unwrap();
    let expected = fixture.send_call(NEW_CLIENT, Call::SetKillSwitch { member: member.clone(), is_on: true });

    withhold_updates(&mut fixture, vec![get_gateway(CLIENT)]);
    fixture.simulation.restart_node(get_gateway(CLIENT));
    let call = Call::SetDealerLimits { member: parse_member(CLIENT), limits: Default::default() };
    for _ in 0..21_000 {
        fixture.send_call(CLIENT, call.clone()).unwrap();
    }
    fixture.run_for(1_000);
    withhold_updates(&mut fixture, Vec::new());
    fixture.simulation.restart_node(get_gateway(CLIENT));
    fixture.run_for(5_000);

    assert_eq!(fixture.send_call(NEW_CLIENT, Call::GetControls { member }), expected);
    fixture.wait_for_state("a", OrderStatus::is_final);
}

#[test]
fn ignore_an_entry_whose_id_is_admitted_at_another_gateway() {
    let mut fixture = Fixture::new_funded(2);

    admit_member(&mut fixture, "other-firm", DEALERS[0]);

    let call = Call::GetControls { member: parse_member(NEW_CLIENT) };
    assert_eq!(fixture.send_call(CLIENT, call).unwrap_err().code, ErrorCode::Unauthorized);
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
}
