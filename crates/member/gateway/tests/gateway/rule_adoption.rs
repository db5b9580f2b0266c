//! A network under rules 1 takes no order, and one under rules 2 trades on across an adoption.

use vireo_crypto::ProofScheme;
use vireo_gateway::api::ErrorCode;
use vireo_protocol::{ChangeAction, GenesisSpec, Mode, Parameters, RULES_VERSION, Rules, wire::Channel};
use vireo_prover::testing::create_genesis_spec;

use crate::{changes::commit_change, fixture::*};

/// Returns a funded network under rules `version`, and the change that adopts the latest.
fn create_fixture(version: u32, has_instruction_nodes: bool) -> (Fixture, ChangeAction) {
    let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Default::default() };
    let spec = GenesisSpec { version, ..create_genesis_spec(parameters) };
    let adoption = ChangeAction::AdoptRules(Rules { version: RULES_VERSION, ..spec.get_rules() });
    (Fixture::from_genesis(1, spec, has_instruction_nodes).fund_members(), adoption)
}

#[test]
fn refuse_an_order_under_rules_1_and_trade_it_after_the_adoption() {
    let (mut fixture, adoption) = create_fixture(1, true);
    let order = create_order("a", MILLION, Mode::Proven);

    let error = fixture.submit_order(&order).unwrap_err();
    assert_eq!(error.code, ErrorCode::Refused);
    assert!(error.message.contains("adopt-rules"), "{error}");

    commit_change(&mut fixture, adoption, &[]);
    fixture.run_for(1_000);
    fixture.submit_order(&order).unwrap();
    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn trade_under_rules_2() {
    let (mut fixture, _) = create_fixture(2, true);

    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();

    fixture.wait_for_settlement("a", DEALERS[1]);
}

#[test]
fn keep_the_best_quote_if_its_request_arrives_after_the_adoption() {
    let (mut fixture, adoption) = create_fixture(2, false);
    let gateway = get_gateway(DEALERS[1]);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway || envelope.channel != Channel::ToMember
    });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(50);

    commit_change(&mut fixture, adoption, &[]);
    fixture.run_for(700);
    fixture.simulation.set_message_filter(|_, _| true);

    fixture.wait_for_settlement("a", DEALERS[1]);
}
