//! Members that a gateway's members file and the market list at different times, or differently.

use vireo_gateway::{api::*, validate_order};
use vireo_market::{MarketChange, Member, MemberRole};
use vireo_protocol::Mode;
use vireo_prover::testing::{TestNetwork, create_market_spec, derive_test_keys};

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

#[test]
#[should_panic(expected = "an order without dealers is refused among 65 dealers")]
fn accept_an_order_without_dealers_after_the_admission_of_a_65th_dealer() {
    let configuration = TestNetwork::default().configuration;
    let order = NewOrder { dealers: Vec::new(), ..create_order("A", MILLION, Mode::Proven) };
    for dealer_count in [64, 65] {
        let mut spec = create_market_spec();
        let dealers = Vec::from_iter(spec.members.extract_if(.., |member| member.role == MemberRole::Dealer));
        spec.members.extend((0..dealer_count).map(|index| {
            let id = format!("added-dealer-{index}");
            Member { id: parse_member(&id), address: derive_test_keys(&id).address, ..dealers[0].clone() }
        }));
        let (market, client) = (spec.try_into().unwrap(), parse_member(CLIENT));

        let result = validate_order(&configuration, &market, &client, &DealerLimits::default(), &order);

        assert!(
            result.is_ok(),
            "an order without dealers is refused among {dealer_count} dealers: {result:?}"
        );
    }
}
