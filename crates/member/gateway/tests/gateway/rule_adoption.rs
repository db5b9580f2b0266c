//! An order that is signed under rules 1 reaches every dealer, whichever of their gateways has read the adoption.

use vireo_crypto::ProofScheme;
use vireo_protocol::{ChangeAction, GenesisSpec, Mode, Parameters, Rules, wire::Channel};
use vireo_prover::testing::create_genesis_spec;

use crate::{changes::commit_change, fixture::*};

#[test]
fn keep_the_best_quote_if_its_request_arrives_after_the_adoption() {
    let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Default::default() };
    let spec = GenesisSpec { version: 1, ..create_genesis_spec(parameters) };
    let rules = Rules { version: 2, ..spec.get_rules() };
    let mut fixture = Fixture::from_genesis(1, spec, false).fund_members();
    let gateway = get_gateway(DEALERS[1]);
    fixture.simulation.set_message_filter(move |_, envelope| {
        envelope.peer != gateway || envelope.channel != Channel::ToMember
    });
    fixture.submit_order(&create_order("a", MILLION, Mode::Proven)).unwrap();
    fixture.run_for(50);

    commit_change(&mut fixture, ChangeAction::AdoptRules(rules), &[]);
    fixture.run_for(700);
    fixture.simulation.set_message_filter(|_, _| true);

    fixture.wait_for_settlement("a", DEALERS[1]);
}
