//! The runbook of `docs/operating/recovery.md`, on real processes.
#![allow(clippy::print_stderr, reason = "it is no part of the product")]

mod http;
#[path = "committee_recovery/stored_positions.rs"]
mod stored_positions;
mod support;

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use vireo_harness::{
    network::{NetworkSpec, Profile},
    replay::Summary,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_protocol::limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM};
use vireo_runtime::{NodeConfig, read_configuration, read_json};
use vireo_store::Store;
use vireo_workload::Workload;

use self::support::{KillOnDrop, TestDirectory, TestNetwork, reserve_ports, wait_until};

const SCENARIO: &str = "settlement_date = 2027-01-29\nchallenge_window_ms = 10000\nresponse_window_ms = 30000\n\
                        quote_timeout_ms = 4000\n";
/// Any six consecutive indexes, which share a pack of proofs, include a survivor of either loss.
const SIX_LOST_INDEXES: [usize; 6] = [1, 3, 6, 8, 11, 14];
const TEN_LOST_INDEXES: [usize; 10] = [1, 2, 4, 5, 7, 8, 10, 11, 13, 14];
/// Longer than a gateway trades without a write to its copies, as is any real recovery.
const MIN_HALT_DURATION: Duration = Duration::from_secs(10);

/// The settlement nodes of a test network. `processes` is dropped before the network's directory.
struct Committee<'a> {
    test: &'a TestNetwork,
    /// By index.
    names: Vec<String>,
    /// The nodes that this test has started itself.
    processes: BTreeMap<String, KillOnDrop>,
    created_count: usize,
}

fn format_config(name: &str) -> String {
    format!("--config net/nodes/{name}/config.toml")
}

impl<'a> Committee<'a> {
    fn new(test: &'a TestNetwork) -> Self {
        let names = (0..SETTLEMENT_NODE_COUNT).map(|index| format!("settlement-{index}")).collect();
        Self { test, names, processes: BTreeMap::new(), created_count: SETTLEMENT_NODE_COUNT }
    }

    /// Returns the names of the nodes with `lost_indexes`, and those of the others.
    fn split_names(&self, lost_indexes: &[usize]) -> (Vec<String>, Vec<String>) {
        let lost = Vec::from_iter(lost_indexes.iter().map(|&index| self.names[index].clone()));
        let survivors = self.names.iter().filter(|name| !lost.contains(name)).cloned().collect();
        (lost, survivors)
    }

    fn start_nodes(&mut self, names: &[String]) {
        for name in names {
            let process = self.test.create_command(&format!("node {}", format_config(name))).spawn().unwrap();
            self.processes.insert(name.clone(), KillOnDrop(process));
        }
    }

    fn kill_nodes(&mut self, names: &[String]) {
        let launched_names = names.iter().filter(|name| self.processes.remove(*name).is_none());
        self.test.network.kill_nodes(&launched_names.cloned().collect()).unwrap();
    }

    fn delete_data(&self, name: &str) {
        fs::remove_dir_all(self.test.get_path(&format!("net/nodes/{name}/data"))).unwrap();
    }

    fn read_status(&self) -> String {
        String::from_utf8(self.test.create_command("network status --directory net").output().unwrap().stdout)
            .unwrap()
    }

    fn wait_until_ready(&self) {
        wait_until(|| {
            self.test.create_command("network status --directory net").output().unwrap().status.success()
        });
    }

    /// Gives each of `indexes` a new node, and returns their names.
    fn create_nodes(&mut self, indexes: &[usize], ports: &mut impl Iterator<Item = u16>) -> Vec<String> {
        for &index in indexes {
            let (name, [port, consensus_port]) =
                (format!("settlement-{}", self.created_count), [(); 2].map(|()| ports.next().unwrap()));
            self.test.run_vireo(&format!(
                "ceremony create-node --name {name} --role settlement --address 127.0.0.1:{port} \
                 --consensus-address 127.0.0.1:{consensus_port}"
            ));
            (self.names[index], self.created_count) = (name, self.created_count + 1);
        }
        self.split_names(indexes).0
    }

    /// Stops and seals `survivors` until their seals agree, and leaves an approved `recovery.json`.
    fn approve_recovery(&mut self, survivors: &[String], new_nodes: &[String], options: &str) {
        let seals = Vec::from_iter(survivors.iter().map(|name| format!("{name}.seal"))).join(" ");
        let new_nodes = String::from_iter(new_nodes.iter().map(|name| format!(" --new-nodes {name}")));
        drop(fs::remove_file(self.test.get_path("recovery.json")));
        wait_until(|| {
            self.kill_nodes(survivors);
            for name in survivors {
                drop(fs::remove_file(self.test.get_path(&format!("{name}.seal"))));
                self.test.run_vireo(&format!(
                    "recovery seal {} --output {name}.seal{options}",
                    format_config(name)
                ));
            }
            let arguments =
                format!("recovery propose --output recovery.json --seals {seals}{new_nodes}{options}");
            let output = self.test.create_command(&arguments).output().unwrap();
            if !output.status.success() {
                let error = String::from_utf8(output.stderr).unwrap();
                eprintln!("{error}");
                assert!(error.contains("the seals end at different headers"));
                self.start_nodes(survivors);
                wait_until(|| self.read_status().matches(" sealed ").count() == survivors.len());
                thread::sleep(Duration::from_secs(2));
            }
            output.status.success()
        });
        for index in 0..3 {
            self.test.run_vireo(&format!(
                "recovery approve recovery.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
            ));
        }
    }

    fn run_step(&self, step: &str, names: &[String]) {
        for name in names {
            self.test.run_vireo(&format!("recovery {step} recovery.json {}", format_config(name)));
        }
    }

    /// Signs with the exported key of `name`, in a directory that holds only the network's public files.
    fn sign_offline(&self, name: &str) {
        let keys = format!("{name}.keys --wrapping-key-file wrapping.key");
        self.test.run_vireo(&format!("backup export-keys {} --output {keys}", format_config(name)));
        fs::create_dir_all(self.test.get_path(&format!("vault/nodes/{name}"))).unwrap();
        for file in ["genesis.json".to_owned(), format!("nodes/{name}/config.toml")] {
            fs::copy(
                self.test.get_path(&format!("net/{file}")),
                self.test.get_path(&format!("vault/{file}")),
            )
            .unwrap();
        }
        let config = format!("--config vault/nodes/{name}/config.toml");
        self.test.run_vireo(&format!("backup import-keys {keys} {config}"));
        self.test.run_vireo(&format!("recovery sign-offline recovery.json {config}"));
    }

    fn open_store(&self, name: &str) -> Store {
        let configuration = read_configuration(self.test.get_path("net/genesis.json")).unwrap();
        Store::open(self.test.get_path(&format!("net/nodes/{name}/data/ledger")), configuration).unwrap().0
    }
}

impl TestNetwork {
    fn start_for_replay(seconds: u32) -> Self {
        let directory = TestDirectory::new();
        directory.run_vireo(&format!(
            "workload generate workload --dealers 4 --clients 8 --instruments 20 --rate 10 --seconds {seconds} --proven-fraction 0.5"
        ));
        fs::write(directory.get_path("workload/scenario.toml"), SCENARIO).unwrap();
        let workload = Workload::load(&directory.get_path("workload")).unwrap();
        directory.create_network(&NetworkSpec::from_workload(Profile::Small, &workload));
        directory.start_network()
    }

    fn count_settlements(&self) -> usize {
        fs::read_to_string(self.get_path("output/history.jsonl"))
            .unwrap_or_default()
            .matches("\"settled\"")
            .count()
    }

    fn wait_for_settlement(&self) {
        let previous_count = self.count_settlements();
        wait_until(|| self.count_settlements() > previous_count);
    }

    /// Runs `disturb` once a trade has settled. Every order must then settle once, and every receipt that a client
    /// has seen must be in the ledger, whose whole history must pass an audit.
    fn replay_during(&self, disturb: impl FnOnce()) {
        let mut command = self.create_command("replay workload --network net --output output");
        let mut replay = KillOnDrop(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(replay.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.by_ref().inspect(|line| eprintln!("{line}")).any(|line| line.contains("Trading")));
        self.wait_for_settlement();
        disturb();
        lines.for_each(|line| eprintln!("{line}"));
        assert!(replay.0.wait().unwrap().success());
        let summary: Summary = serde_json::from_str(&self.read_file("output/summary.json")).unwrap();
        eprintln!("{summary}");
        assert_eq!((summary.settled_count, summary.forfeited_claim_count), (summary.tradable_count, 0));
        eprintln!("{}", self.run_vireo("check output --network net"));
        self.run_vireo("history export --output history.bin");
        fs::copy(self.get_path("net/genesis.json"), self.get_path("genesis.json")).unwrap();
        self.run_vireo("audit history.bin --genesis genesis.json");
    }
}

#[test]
fn keep_every_receipt_after_six_and_ten_lost_disks() {
    let test = TestNetwork::start_for_replay(40);
    let (mut committee, (_reservation, mut ports)) = (Committee::new(&test), reserve_ports(32));
    test.replay_during(|| {
        for lost_indexes in [&SIX_LOST_INDEXES[..], &TEN_LOST_INDEXES] {
            let ((lost, survivors), started_at) = (committee.split_names(lost_indexes), Instant::now());
            committee.kill_nodes(&lost);
            lost.iter().for_each(|name| committee.delete_data(name));
            let new_nodes = committee.create_nodes(lost_indexes, &mut ports);
            committee.approve_recovery(&survivors, &new_nodes, "");
            let sign_offline = format!("recovery sign-offline recovery.json {}", format_config(&lost[0]));
            test.check_error(&sign_offline, 1, "have not signed yet");
            committee.run_step("sign", &survivors);
            lost[..SETTLEMENT_QUORUM - survivors.len()].iter().for_each(|name| committee.sign_offline(name));
            committee.run_step("finish", &survivors);
            thread::sleep(MIN_HALT_DURATION.saturating_sub(started_at.elapsed()));
            committee.start_nodes(&[survivors, new_nodes].concat());
            committee.wait_until_ready();
            test.wait_for_settlement();
            eprintln!("trading resumed {:?} after the loss of {} disks", started_at.elapsed(), lost.len());
        }
    });
    assert_eq!(test.run_vireo("change list").matches("recover the committee").count(), 2);
}

#[test]
fn certify_no_fork_when_the_lost_site_returns() {
    let test = TestNetwork::start_for_replay(15);
    let (mut committee, (_reservation, mut ports)) = (Committee::new(&test), reserve_ports(20));
    test.replay_during(|| {
        let (site, survivors) = committee.split_names(&TEN_LOST_INDEXES);
        for name in &survivors[1..] {
            test.run_vireo(&format!("backup create {} --output backup-{name}", format_config(name)));
        }
        test.wait_for_settlement();
        committee.kill_nodes(&survivors[..1]);
        test.wait_for_settlement();
        committee.kill_nodes(&[&site[..], &survivors[1..]].concat());
        // Only the site keeps the latest certificates. Five survivors hold those blocks as finalized, and one not at all.
        for name in &survivors[1..] {
            let ledger_directory = test.get_path(&format!("net/nodes/{name}/data/ledger"));
            fs::remove_dir_all(&ledger_directory).unwrap();
            fs::rename(test.get_path(&format!("backup-{name}/data/ledger")), ledger_directory).unwrap();
        }
        let new_nodes = committee.create_nodes(&TEN_LOST_INDEXES, &mut ports);
        committee.approve_recovery(&survivors, &new_nodes, "");
        committee.run_step("sign", &survivors);
        site[..5].iter().for_each(|name| committee.sign_offline(name));
        let store = committee.open_store(&survivors[0]);
        let recovery_height = store.get_executed_header().height;
        assert!(store.get_certified_height() < committee.open_store(&site[0]).get_certified_height());
        drop(store);

        // All 16 keys of the old committee run with intact disks, and none knows of the recovery's certificate.
        committee.start_nodes(&[&site[..], &survivors].concat());
        wait_until(|| {
            let status = committee.read_status();
            let voting_nodes =
                status.lines().filter(|row| row.starts_with("settlement-") && row.contains(" ready "));
            voting_nodes.count() == site.len() && status.contains("needs a recovery")
        });
        thread::sleep(Duration::from_secs(3));

        committee.kill_nodes(&survivors[..1]);
        committee.run_step("finish", &survivors[..1]);
        committee.start_nodes(&[&survivors[..1], &new_nodes].concat());
        for name in &site {
            let process = &mut committee.processes.get_mut(name).unwrap().0;
            wait_until(|| process.try_wait().unwrap().is_some_and(|status| status.success()));
            let store = committee.open_store(name);
            assert!(store.get_certified_height() <= recovery_height, "{name} has certified a fork");
        }
        committee.wait_until_ready();
    });
}

#[test]
fn halt_a_committee_from_backups_and_stop_a_gateway_at_its_second_history() {
    const GATEWAY: &str = "gateway-client-0";
    let directory = TestDirectory::for_member("client-1");
    directory.create_network(&create_sandbox_spec(Profile::Small));
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    let mut committee = Committee::new(&test);
    let names = committee.names.clone();
    for name in &names {
        test.run_vireo(&format!("backup create {} --output backup-{name}", format_config(name)));
    }
    test.run_vireo("order submit --id lost --side buy --quantity 1000 --instrument ZZ0000000016");
    let replicas = ["", ".1", ".2"].map(|suffix| format!("{GATEWAY}{suffix}"));
    let statuses = test.read_json("history status", 0);
    let lost_height =
        statuses.as_array().unwrap().iter().map(|row| row["certified_height"].as_u64()).max().unwrap();
    for name in &replicas {
        let path = test.get_path(&format!("net/nodes/{name}/data/ledger-header.json"));
        let read_height = || read_json::<serde_json::Value>(&path).ok()?["header"]["height"].as_u64();
        wait_until(|| read_height() >= lost_height);
    }
    committee.kill_nodes(&names);
    for name in &names {
        committee.delete_data(name);
        test.run_vireo(&format!("backup restore backup-{name} {}", format_config(name)));
    }
    committee.start_nodes(&names);
    wait_until(|| committee.read_status().contains("needs a recovery: 16 settlement nodes"));
    let seal = format!("recovery seal {} --output refused.seal", format_config(&names[0]));
    test.check_error(&seal, 1, "must be stopped");
    committee.kill_nodes(&names[..1]);
    test.check_error(&seal, 1, "is no survivor");

    committee.approve_recovery(&names, &[], " --accept-loss");
    committee.run_step("sign", &names);
    committee.run_step("finish", &names);
    committee.start_nodes(&names);
    let count_forks = |name: &str| {
        let config = NodeConfig::load(test.get_path(&format!("net/nodes/{name}/config.toml"))).unwrap();
        fs::read_to_string(config.log_file.unwrap()).unwrap().matches("ledger_fork").count()
    };
    // The last one has no quorum, and so no session.
    wait_until(|| replicas.iter().all(|name| count_forks(name) > 0));
    test.network.kill_node(GATEWAY).unwrap();
    for name in &replicas {
        let previous_count = count_forks(name);
        committee.start_nodes(std::slice::from_ref(name));
        let process = &mut committee.processes.get_mut(name).unwrap().0;
        wait_until(|| process.try_wait().unwrap().is_some_and(|status| !status.success()));
        assert!(count_forks(name) > previous_count, "{name} has not found the fork after its restart");
    }
}

#[test]
fn seal_no_node_that_completes_a_quorum() {
    let directory = TestDirectory::new();
    directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
    let test = directory.start_network();
    let mut committee = Committee::new(&test);
    let names = committee.names.clone();
    let seal = format!("recovery seal {} --output first.seal", format_config(&names[0]));
    committee.kill_nodes(&names[..6]);
    test.check_error(&seal, 1, "10 other settlement nodes are ready");
    committee.start_nodes(&names[..1]);
    wait_until(|| {
        committee.read_status().lines().any(|row| row.starts_with("settlement-0 ") && row.contains(" ready "))
    });
    committee.kill_nodes(&[names[0].clone(), names[6].clone()]);
    test.run_vireo(&seal);
}
