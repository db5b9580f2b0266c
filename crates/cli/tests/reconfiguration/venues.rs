//! Venues and their members change while a replay trades and a challenger disputes every claim.

use std::{fs, ops::Range};

use vireo_harness::replay::Summary;

use crate::{KillOnDrop, SCENARIO, TestNetwork, reserve_ports};

/// A claim is five seconds old when it is challenged, so some predate each change.
const CHALLENGES: &str =
    "\n[[challenge_floods]]\nat_ms = 0\nduration_ms = 20000\nfraction = 1.0\ntiming = { age_ms = 5000 }\n";

fn start_network(seconds: u32) -> TestNetwork {
    let test = TestNetwork::start(seconds);
    fs::write(test.get_path("workload/scenario.toml"), [SCENARIO, CHALLENGES].concat()).unwrap();
    test
}

fn list_names(prefix: &str) -> Vec<String> {
    (0..7).map(|index| format!("{prefix}-{index}")).collect()
}

/// Runs `ceremony SUBCOMMAND` for every member of `quorum` at once. `NAME` in `options` stands for the member.
fn generate_key(test: &TestNetwork, quorum: &[String], subcommand: &str, options: &str) {
    let spawn_member = |name: &String| {
        let (quorum, options) = (quorum.join(","), options.replace("NAME", name));
        let arguments = format!(
            "ceremony {subcommand} --config net/nodes/{name}/config.toml --quorum {quorum} {options}"
        );
        test.spawn_vireo(&format!("{name}-key"), arguments.trim_end())
    };
    for (name, mut process) in quorum.iter().zip(quorum.iter().map(spawn_member).collect::<Vec<_>>()) {
        assert!(process.0.wait().unwrap().success(), "{}", test.read_file(&format!("{name}-key.log")));
    }
}

fn create_nodes(test: &TestNetwork, names: &[String], role: &str, ports: &mut Range<u16>) {
    names.iter().zip(ports).for_each(|(name, port)| test.create_node(name, role, port));
}

fn wait_for_claim(test: &TestNetwork) {
    test.wait_for_line("output/history.jsonl", |line| line.contains("\"pending\""));
}

/// Checks that the first replay's claims were challenged, and the run against every promise.
fn check_first_replay(test: &TestNetwork) {
    let summary: Summary = serde_json::from_str(&test.read_file("output/summary.json")).unwrap();
    assert!(summary.challenge_count > 0);
    test.run_vireo("check output --network net");
}

/// Replays a few further orders, and checks that each settles.
fn replay_again(test: &TestNetwork) {
    let options = "--dealers 4 --clients 8 --instruments 20 --rate 5 --seconds 1 --proven-fraction 1";
    test.run_vireo(&format!("workload generate second {options}"));
    fs::write(test.get_path("second/scenario.toml"), SCENARIO).unwrap();
    for file in ["second/orders.csv", "second/quotes.csv"] {
        let text = test.read_file(file).trim_end().replace('\n', "\nsecond-");
        fs::write(test.get_path(file), text).unwrap();
    }
    test.run_vireo("replay second --network net --output second-output");
    let summary: Summary = serde_json::from_str(&test.read_file("second-output/summary.json")).unwrap();
    assert!(summary.order_count > 0 && summary.settled_count == summary.order_count, "{summary}");
}

#[test]
fn replace_an_instruction_member_and_a_decision_member_under_load() {
    let test = start_network(12);
    let (_reservation, mut ports) = reserve_ports(9);
    let mut quorum = list_names("instruction-0");
    quorum[2] = "new-signer".to_owned();
    create_nodes(&test, &quorum[2..3], "instruction", &mut ports);
    create_nodes(&test, &["new-coordinator".to_owned()], "decision", &mut ports);
    let mut nodes = vec![test.spawn_node("new-coordinator")];

    test.replay_during(|| {
        wait_for_claim(&test);
        let ports = ports.map(|port| port.to_string()).collect::<Vec<_>>().join(",");
        generate_key(&test, &quorum, "renew-key-share", &format!("--ports {ports} --output NAME.json"));
        nodes.push(test.spawn_node("new-signer"));
        let files = quorum.iter().map(|name| format!("{name}.json")).collect::<Vec<_>>().join(" ");
        test.apply_change(&format!(
            "replace-instruction-node --venue 0 --index 2 --node new-signer --attestations {files}"
        ));
        test.apply_change("replace-decision-node --venue 0 --index 0 --node new-coordinator");
        for name in ["new-signer", "new-coordinator"] {
            test.wait_for_line(&format!("{name}.log"), |line| line.contains("taking a slot"));
        }
        // A restarted member finds its new share, and the old members are not needed.
        test.network.restart_node("instruction-0-4").unwrap();
        ["instruction-0-2", "decision-0-0"]
            .into_iter()
            .for_each(|name| test.network.kill_node(name).unwrap());
    });
    test.runtime.block_on(test.network.wait_until_ready()).unwrap();
    check_first_replay(&test);
    let states = test.list_node_states("net");
    assert_eq!(
        ["instruction-0-2", "decision-0-0", "new-signer", "new-coordinator"].map(|name| &states[name]),
        ["replaced", "replaced", "ready", "ready"]
    );

    // With the other venue and these members down, every trade needs both new members.
    let names = (list_names("decision-1").into_iter())
        .chain([1, 2].map(|index| format!("decision-0-{index}")))
        .chain([0, 1, 3, 5].map(|index| format!("instruction-0-{index}")));
    names.for_each(|name| test.network.kill_node(&name).unwrap());
    replay_again(&test);
}

#[test]
fn add_a_venue_and_retire_the_others_under_load() {
    let test = start_network(12);
    let (_reservation, mut ports) = reserve_ports(14);
    let (committee, quorum) = (list_names("decision-2"), list_names("instruction-2"));
    create_nodes(&test, &committee, "decision", &mut ports);
    create_nodes(&test, &quorum, "instruction", &mut ports);
    test.run_vireo("ceremony create-key --name venue-2-bond --purpose bond");
    generate_key(&test, &quorum, "generate-key-share", "");
    let _nodes: Vec<KillOnDrop> = committee.iter().chain(&quorum).map(|name| test.spawn_node(name)).collect();

    test.replay_during(|| {
        wait_for_claim(&test);
        let (committee, quorum) = (committee.join(" "), quorum.join(" "));
        test.apply_change(&format!(
            "add-venue --decision-nodes {committee} --instruction-nodes {quorum} --bond-account venue-2-bond"
        ));
        test.run_vireo("issuer top-up-bond --account venue-2 --amount 1000000 --id bond");
        test.apply_change("retire-venue --venue 0");
        test.apply_change("retire-venue --venue 1");
    });
    check_first_replay(&test);

    let retired_nodes =
        ["decision-0", "instruction-0", "decision-1", "instruction-1"].map(list_names).concat();
    retired_nodes.iter().for_each(|name| test.network.kill_node(name).unwrap());
    replay_again(&test);
    let withdraw = "issuer withdraw-bond --key net/keys/venue-0-bond.key";
    let outcome = test.run_vireo(&format!("{withdraw} --id first --amount 1000"));
    assert_eq!(test.run_vireo(&format!("{withdraw} --id first --amount 1000")), outcome);
    test.check_error(&format!("{withdraw} --id first --amount 999"), 1, "another amount");
    test.check_error(&format!("{withdraw} --id second --amount 1000000000000"), 1, "too little available");

    // A price publisher that has not heard of the changes reaches the new venue.
    fs::remove_file(test.get_path("net/changes.json")).unwrap();
    fs::write(test.get_path("currencies.csv"), "currency,reference_value\nUSD,1\n").unwrap();
    test.run_vireo("market publish-prices --currencies currencies.csv");
    assert!(!test.get_path("net/changes.json").exists());
    test.run_vireo("issuer top-up-bond --account venue-2 --amount 1 --id second-bond");
}
