//! Starts the production cores of a simulated network.

use std::rc::Rc;

use vireo_decision::DecisionCore;
use vireo_gateway::{
    GatewayCore,
    api::{HostedMember, MembersFile},
};
use vireo_instruction::InstructionCore;
use vireo_issuer::IssuerCore;
use vireo_prover::testing::derive_test_secret;
use vireo_runtime::simulation::Simulation;

use crate::{
    Plan,
    directory::{DIRECTORY, ISSUER, OPERATOR, get_key, get_keys, get_name},
    oracle::SharedOracle,
    plan::create_rng,
    report::Recorder,
    settlement::{Consensus, SettlementNode, SharedCommittee},
};

/// The interval at which consensus, the applications and the adversary act.
pub const STEP_MS: u64 = 10;
/// So few that the gateways of every run read outcomes from their tables.
const BATCH_ROW_COUNT: usize = 8;

pub fn start_settlement_nodes(
    simulation: &mut Simulation,
    seed: u64,
    plan: &Rc<Plan>,
    committee: &SharedCommittee,
    oracle: &SharedOracle,
    recorder: &Recorder,
) -> Consensus {
    let start_settlement_node = |(index, key)| {
        let (plan, committee, oracle, recorder) =
            (plan.clone(), committee.clone(), oracle.clone(), recorder.clone());
        simulation.add_node(key, move |startup| {
            SettlementNode::new(index, startup, &plan, committee.clone(), oracle.clone(), recorder.clone())
        })
    };
    let nodes =
        DIRECTORY.configuration.settlement_nodes.into_iter().enumerate().map(start_settlement_node).collect();
    Consensus::new(
        nodes,
        plan,
        committee.clone(),
        oracle.clone(),
        recorder.clone(),
        create_rng(seed, "consensus"),
    )
}

/// Starts both venues, the issuer and `gateways`. The operator may act for every member, and a member for itself.
pub fn start_trading_nodes(simulation: &mut Simulation, gateways: &[&'static str]) {
    let (configuration, market, operator) = (&DIRECTORY.configuration, &DIRECTORY.market, get_key(OPERATOR));
    for (venue, key_shares) in configuration.venues.iter().zip(&DIRECTORY.key_shares) {
        for key in venue.decision_nodes {
            simulation.add_node(key, move |startup| {
                let signing_key = get_keys(get_name(&key)).signing_key.clone();
                DecisionCore::new(
                    configuration.clone(),
                    market.clone(),
                    signing_key,
                    &startup.seed,
                    startup.entries,
                )
                .expect("a decision node recovers from its log")
            });
        }
        for (key, key_share) in venue.instruction_nodes.into_iter().zip(key_shares) {
            simulation.add_node(key, move |startup| {
                InstructionCore::new(configuration.clone(), key, key_share.clone(), &startup.seed)
                    .expect("the key share is the node's")
            });
        }
    }
    simulation.add_node(get_key(ISSUER), move |startup| {
        let secret = derive_test_secret(ISSUER);
        IssuerCore::new(
            &secret,
            configuration.clone(),
            market.clone(),
            operator,
            &startup.seed,
            startup.entries,
        )
        .expect("the issuer recovers from its log")
    });
    for &gateway in gateways {
        simulation.add_node(get_key(gateway), move |startup| {
            let members =
                (market.members.iter().filter(|member| member.gateway == get_key(gateway))).map(|member| {
                    HostedMember {
                        id: member.id.clone(),
                        seed: derive_test_secret(member.id.as_str()),
                        api_keys: vec![operator, member.address.account],
                        token_hashes: Vec::new(),
                        fix_token_hashes: Vec::new(),
                        may_challenge: false,
                    }
                });
            let table = startup.table.clone();
            let node = startup.into_context(derive_test_secret(gateway), configuration.clone());
            let mut core = GatewayCore::new(
                node,
                table,
                market.clone(),
                MembersFile::new(members.collect(), Vec::new()),
                Default::default(),
            )
            .expect("a gateway recovers from its log");
            core.set_batch_row_count(BATCH_ROW_COUNT);
            core
        });
    }
}
