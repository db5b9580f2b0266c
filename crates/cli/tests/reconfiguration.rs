//! A settlement node is replaced, and every node restarts, while a replay trades on real processes.
#![allow(clippy::print_stderr, reason = "it is no part of the product")]

#[path = "reconfiguration/bond_conventions.rs"]
mod bond_conventions;
mod http;
#[path = "reconfiguration/market.rs"]
mod market;
#[path = "reconfiguration/netting.rs"]
mod netting;
#[path = "reconfiguration/reference_data.rs"]
mod reference_data;
#[path = "reconfiguration/rules.rs"]
mod rules;
mod support;
#[path = "reconfiguration/venues.rs"]
mod venues;

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    time::Instant,
};

use serde_json::Value;
use vireo_harness::{
    network::{NetworkSpec, Profile},
    replay::Summary,
};
use vireo_workload::Workload;

use self::support::{KillOnDrop, TIMEOUT, TestDirectory, TestNetwork, reserve_ports, wait_until};

const SCENARIO: &str = "settlement_date = 2027-01-29\nchallenge_window_ms = 10000\nresponse_window_ms = 30000\n\
                        quote_timeout_ms = 4000\n";

impl TestNetwork {
    fn start(seconds: u32) -> Self {
        let directory = TestDirectory::new();
        let options = format!(
            "--dealers 4 --clients 8 --instruments 20 --rate 10 --seconds {seconds} --proven-fraction 0.3"
        );
        directory.run_vireo(&format!("workload generate workload {options}"));
        fs::write(directory.get_path("workload/scenario.toml"), SCENARIO).unwrap();
        let workload = Workload::load(&directory.get_path("workload")).unwrap();
        directory.create_network(&NetworkSpec::from_workload(Profile::Small, &workload));
        directory.start_network()
    }

    /// Waits until the file exists and has a line that matches.
    #[track_caller]
    fn wait_for_line(&self, relative_path: &str, is_match: impl Fn(&str) -> bool) {
        let path = self.get_path(relative_path);
        wait_until(|| fs::read_to_string(&path).is_ok_and(|text| text.lines().any(&is_match)));
    }

    /// Returns each node's state by name, from a `network status` that reports every current node as ready.
    fn list_node_states(&self, network_directory: &str) -> BTreeMap<String, String> {
        let mut command = self.create_command("network status --directory");
        command.arg(network_directory);
        let mut table = String::new();
        wait_until(|| {
            let output = command.output().unwrap();
            table = String::from_utf8(output.stdout).unwrap();
            output.status.success()
        });
        let rows = table.lines().map(|row| row.split_whitespace().map(str::to_owned));
        rows.filter_map(|mut cells| cells.next().zip(cells.next())).collect()
    }

    /// Proposes and signs a change in `change.json`, and returns what the operators were shown.
    fn sign_change(&self, proposal: &str) -> String {
        drop(fs::remove_file(self.get_path("change.json")));
        self.run_vireo(&format!("change propose --output change.json {proposal}"));
        let sign = |index| {
            format!(
                "change sign change.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
            )
        };
        let [description, ..] = [0, 1, 2].map(|index| self.run_vireo(&sign(index)));
        description
    }

    /// Like [`Self::sign_change`], and submits the change.
    fn apply_change(&self, proposal: &str) -> String {
        let description = self.sign_change(proposal);
        let started_at = Instant::now();
        let outcome = self.run_vireo("change submit change.json");
        eprintln!("{proposal:.40}: {:?}\n{outcome}", started_at.elapsed());
        description
    }

    fn create_node(&self, name: &str, role: &str, port: u16) {
        self.run_vireo(&format!(
            "ceremony create-node --name {name} --role {role} --address 127.0.0.1:{port}"
        ));
    }

    /// Runs `arguments` in the background, with its output in the file `<name>.log`.
    fn spawn_vireo(&self, name: &str, arguments: &str) -> KillOnDrop {
        let log_file = fs::File::create(self.get_path(&format!("{name}.log"))).unwrap();
        let mut command = self.create_command(arguments);
        KillOnDrop(command.stdout(log_file.try_clone().unwrap()).stderr(log_file).spawn().unwrap())
    }

    fn spawn_node(&self, name: &str) -> KillOnDrop {
        self.spawn_vireo(name, &format!("node --config net/nodes/{name}/config.toml"))
    }

    /// Runs `disturb` once the replay trades, and then checks that every tradable order has settled.
    fn replay_during(&self, disturb: impl FnOnce()) {
        let mut command = self.create_command("replay workload --network net --output output");
        let mut replay = KillOnDrop(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(replay.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.by_ref().inspect(|line| eprintln!("{line}")).any(|line| line.contains("Trading")));
        disturb();
        lines.for_each(|line| eprintln!("{line}"));
        assert!(replay.0.wait().unwrap().success());
        let summary: Summary = serde_json::from_str(&self.read_file("output/summary.json")).unwrap();
        eprintln!("{summary}");
        assert_eq!((summary.settled_count, summary.forfeited_claim_count), (summary.tradable_count, 0));
    }

    /// Returns the options that select the last settled order of the workload.
    fn select_last_settled_order(&self) -> String {
        let (orders, trades) = (self.read_file("workload/orders.csv"), self.read_file("output/trades.csv"));
        let mut rows = orders.lines().map(|row| row.split(',').collect::<Vec<_>>());
        let row = rows.rfind(|row| trades.contains(&format!("\n{},1,settled,", row[0]))).unwrap();
        format!("--order {} --member {}", row[0], row[3])
    }
}

#[test]
fn replace_a_settlement_node_under_load() {
    let test = TestNetwork::start(12);
    let (_reservation, mut free_ports) = reserve_ports(2);
    let [port, consensus_port] = [(); 2].map(|()| free_ports.next().unwrap());
    test.run_vireo(&format!(
        "ceremony create-node --directory net --name settlement-16 --role settlement --address 127.0.0.1:{port} \
         --consensus-address 127.0.0.1:{consensus_port}"
    ));
    let log_file = fs::File::create(test.get_path("new-node.log")).unwrap();
    let mut command = test.create_command("node --config net/nodes/settlement-16/config.toml");
    let mut new_node = KillOnDrop(command.stderr(log_file).spawn().unwrap());
    assert_eq!(test.list_node_states("net")["settlement-16"], "candidate");

    // The operators and the verifier hold nothing but the genesis file.
    fs::copy(test.network.get_layout().get_genesis_file(), test.get_path("genesis.json")).unwrap();
    let sign = |file, key| format!("change sign {file} --key net/keys/{key}.key --genesis genesis.json");
    test.run_vireo(
        "change propose --output first.json replace-settlement-node --index 3 --node settlement-16",
    );
    test.run_vireo("change propose --output rival.json retire-venue --venue 1");
    test.check_error("change propose --output bad.json retire-venue --venue 7", 2, "venue 7 does not exist");
    test.check_error(&sign("first.json", "operator-0"), 1, "the change was not signed");
    test.check_error(&sign("first.json", "venue-0-bond"), 2, "is not an operator's key");
    fs::copy(test.get_path("first.json"), test.get_path("copy.json")).unwrap();
    for (file, key) in
        [("first.json", "operator-0"), ("first.json", "operator-1"), ("copy.json", "operator-4")]
    {
        assert!(test.run_vireo(&(sign(file, key) + " --yes")).contains("replace settlement node 3"));
        test.run_vireo(&(sign("rival.json", key) + " --yes"));
    }
    test.check_error("change submit first.json", 1, "has 2 signatures, the threshold is 3");

    test.replay_during(|| {
        test.wait_for_line("output/history.jsonl", |line| line.contains("\"settled\""));
        let outcome = test.run_vireo("change submit first.json copy.json");
        assert_eq!(test.run_vireo("change submit first.json copy.json"), outcome);
    });
    test.check_error("change submit rival.json", 1, "another change has taken number 1");
    test.wait_for_line("new-node.log", |line| line.contains("joining consensus"));
    wait_until(|| test.network.measure_usage()[3].process_id.is_none());
    test.network.check_processes().unwrap();
    assert!(test.run_vireo("change list").contains("replace settlement node 3"));

    // A member and an auditor that have not heard of the change follow it by themselves.
    fs::remove_file(test.get_path("net/changes.json")).unwrap();
    wait_until(|| test.read_json("history status", 0)[3]["is_responsive"] == true);
    let last_order = test.select_last_settled_order();
    let balances = test.read_file("output/balances.csv");
    let mut holders =
        balances.lines().filter(|row| !row.ends_with(",0.00")).filter_map(|row| row.split_once(",USD,"));
    let (member, payee) = (format!("--member {}", holders.next().unwrap().0), holders.next().unwrap().0);
    test.run_vireo(&format!("wallet transfer {member} --id T1 --to {payee} --asset USD --amount 0.01"));
    test.run_vireo(&format!("receipt export {member} --payment T1 --output receipt.json"));
    test.run_vireo("receipt verify receipt.json --genesis genesis.json");
    test.run_vireo(&format!("trade disclose {last_order} --output trade.json"));
    test.run_vireo("trade verify trade.json --genesis genesis.json --market net/market.json");
    test.run_vireo(&format!("statement {member} --output statement"));
    test.run_vireo(&format!("wallet export-seed {member} --output seed.key"));
    test.run_vireo("wallet restore --seed-file seed.key");
    test.run_vireo("history export --output history.bin");
    test.run_vireo("audit history.bin --genesis genesis.json");
    test.run_vireo("check output --network net");

    let mut receipt: Value = serde_json::from_str(&test.read_file("receipt.json")).unwrap();
    receipt.as_object_mut().unwrap().remove("changes").unwrap();
    fs::write(test.get_path("bare.json"), receipt.to_string()).unwrap();
    test.check_error("receipt verify bare.json --genesis genesis.json", 1, "epoch 1 begins with");
    test.check_error(
        "receipt verify bare.json --genesis genesis.json",
        1,
        "cannot verify bare.json without the network's later changes; run `vireo change list`",
    );
    test.run_vireo("change list");
    test.run_vireo("receipt verify bare.json --genesis net/genesis.json");

    let states = test.list_node_states("net");
    assert_eq!([&states["settlement-3"], &states["settlement-16"]], ["replaced", "ready"]);
    // Another firm has the change, but neither the new node's files nor its descriptor.
    let (path, mut endpoints) = (test.get_root(), test.network.get_endpoints().clone());
    endpoints.has_movable_ports = false;
    fs::create_dir(path.join("firm")).unwrap();
    vireo_runtime::write_json(path.join("firm/endpoints.json"), &endpoints).unwrap();
    for name in ["genesis.json", "changes.json"] {
        fs::copy(path.join("net").join(name), path.join("firm").join(name)).unwrap();
    }
    let mut firm_states = test.list_node_states("firm");
    firm_states.retain(|name, _| !states.contains_key(name));
    assert_eq!(firm_states.into_values().collect::<Vec<_>>(), ["ready"]);

    assert_eq!(test.run_vireo("network down --directory net"), "Stopped 55 processes\n");
    assert!(new_node.0.wait().unwrap().success());
    let test = test.restart_network();
    let stopped_nodes = test.network.measure_usage().into_iter().filter(|usage| usage.process_id.is_none());
    assert_eq!(stopped_nodes.map(|usage| usage.name).collect::<Vec<_>>(), ["settlement-3"]);
    assert_eq!(test.network.get_endpoints().nodes.last().unwrap().name, "settlement-16");
}

#[test]
fn restart_every_node_in_turn_under_load() {
    let test = TestNetwork::start(25);
    let mut committees = BTreeMap::<_, Vec<_>>::new();
    for node in &test.network.get_endpoints().nodes {
        let committee = node.name.trim_end_matches(|character: char| character.is_ascii_digit());
        committees.entry(committee).or_default().push(&node.name);
    }
    test.replay_during(|| {
        for index in 0..committees.values().map(Vec::len).max().unwrap() {
            for name in committees.values().filter_map(|names| names.get(index)) {
                test.network.restart_node(name).unwrap();
            }
            test.runtime.block_on(test.network.wait_until_ready()).unwrap();
        }
    });
    test.run_vireo("check output --network net");
}
