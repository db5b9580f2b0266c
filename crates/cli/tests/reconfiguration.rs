//! A settlement node is replaced, and every node restarts, while a replay trades on real processes.

#[path = "reconfiguration/market.rs"]
mod market;
#[path = "reconfiguration/venues.rs"]
mod venues;

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    net::{Ipv4Addr, TcpListener},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use vireo_harness::{
    network::{Network, NetworkSpec, Profile, create_network},
    replay::Summary,
};
use vireo_workload::Workload;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vireo");
const SCENARIO: &str = "settlement_date = 2027-01-29\nchallenge_window_ms = 10000\nresponse_window_ms = 30000\n\
                        quote_timeout_ms = 4000\n";
const TIMEOUT: Duration = Duration::from_secs(180);
/// Below the ephemeral range and the ports of test networks.
const SPARE_PORTS: std::ops::Range<u16> = 11_000..12_000;

/// Kills the process on drop.
struct Background(Child);

impl Drop for Background {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

/// The fields are dropped in order: the network, then its directory.
struct Fixture {
    network: Network,
    runtime: Runtime,
    directory: TempDir,
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(arguments.split(' '))
        .current_dir(directory)
        .env("VIREO_NETWORK", "net")
        .stdin(Stdio::null());
    command
}

/// Returns the standard output followed by the standard error.
#[track_caller]
fn run_vireo(directory: &Path, arguments: &str, expected_status: i32) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "vireo {arguments}:\n{text}");
    text
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition does not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Returns `count` free ports, with a socket that keeps other tests from choosing them.
fn reserve_ports(count: u16) -> (TcpListener, std::ops::Range<u16>) {
    const BLOCK_PORT_COUNT: usize = 50;
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let reserve_block = |first_port: u16| {
        let (reservation, ports) = (bind_port(first_port).ok()?, first_port + 1..first_port + 1 + count);
        ports.clone().all(|port| bind_port(port).is_ok()).then_some((reservation, ports))
    };
    SPARE_PORTS.step_by(BLOCK_PORT_COUNT).find_map(reserve_block).unwrap()
}

impl Fixture {
    fn start(seconds: u32) -> Self {
        let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let (path, executable) = (directory.path(), Path::new(EXECUTABLE));
        let options = format!(
            "--dealers 4 --clients 8 --instruments 20 --rate 10 --seconds {seconds} --proven-fraction 0.3"
        );
        run_vireo(path, &format!("workload generate workload {options}"), 0);
        fs::write(path.join("workload/scenario.toml"), SCENARIO).unwrap();
        let spec =
            NetworkSpec::from_workload(Profile::Small, &Workload::load(&path.join("workload")).unwrap());
        runtime.block_on(create_network(&path.join("net"), &spec, executable)).unwrap();
        let network = runtime.block_on(Network::start(&path.join("net"), executable)).unwrap();
        Self { network, runtime, directory }
    }

    #[track_caller]
    fn run_vireo(&self, arguments: &str) -> String {
        run_vireo(self.directory.path(), arguments, 0)
    }

    #[track_caller]
    fn check_error(&self, arguments: &str, expected_status: i32, expected: &str) {
        let text = run_vireo(self.directory.path(), arguments, expected_status);
        assert!(text.contains(expected), "vireo {arguments}: {expected:?} is missing from:\n{text}");
    }

    fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.directory.path().join(relative_path)).unwrap_or_default()
    }

    /// Returns each node's state by name, from a `network status` that reports every current node as ready.
    fn list_node_states(&self, network_directory: &str) -> BTreeMap<String, String> {
        let mut command = create_command(self.directory.path(), "network status --directory");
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

    /// Proposes, signs and submits a change, and returns what the operators were shown.
    fn make_change(&self, proposal: &str) -> String {
        drop(fs::remove_file(self.directory.path().join("change.json")));
        self.run_vireo(&format!("change propose --output change.json {proposal}"));
        let sign = |index| {
            format!(
                "change sign change.json --key net/keys/operator-{index}.key --genesis net/genesis.json --yes"
            )
        };
        let [description, ..] = [0, 1, 2].map(|index| self.run_vireo(&sign(index)));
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
    fn spawn_vireo(&self, name: &str, arguments: &str) -> Background {
        let log_file = fs::File::create(self.directory.path().join(format!("{name}.log"))).unwrap();
        let mut command = create_command(self.directory.path(), arguments);
        Background(command.stdout(log_file.try_clone().unwrap()).stderr(log_file).spawn().unwrap())
    }

    fn spawn_node(&self, name: &str) -> Background {
        self.spawn_vireo(name, &format!("node --config net/nodes/{name}/config.toml"))
    }

    /// Runs `disturb` once the replay trades, and then checks that every tradable order has settled.
    fn replay_during(&self, disturb: impl FnOnce()) {
        let mut command =
            create_command(self.directory.path(), "replay workload --network net --output output");
        let mut replay = Background(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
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
    let fixture = Fixture::start(12);
    let (_reservation, mut free_ports) = reserve_ports(2);
    let [port, consensus_port] = [(); 2].map(|()| free_ports.next().unwrap());
    fixture.run_vireo(&format!(
        "ceremony create-node --directory net --name settlement-16 --role settlement --address 127.0.0.1:{port} \
         --consensus-address 127.0.0.1:{consensus_port}"
    ));
    let log_file = fs::File::create(fixture.directory.path().join("new-node.log")).unwrap();
    let mut command =
        create_command(fixture.directory.path(), "node --config net/nodes/settlement-16/config.toml");
    let mut new_node = Background(command.stderr(log_file).spawn().unwrap());
    assert_eq!(fixture.list_node_states("net")["settlement-16"], "candidate");

    // The operators and the verifier hold nothing but the genesis file.
    fs::copy(fixture.network.get_layout().get_genesis_file(), fixture.directory.path().join("genesis.json"))
        .unwrap();
    let sign = |file, key| format!("change sign {file} --key net/keys/{key}.key --genesis genesis.json");
    fixture.run_vireo(
        "change propose --output first.json replace-settlement-node --index 3 --node settlement-16",
    );
    fixture.run_vireo("change propose --output rival.json retire-venue --venue 1");
    fixture.check_error(
        "change propose --output bad.json retire-venue --venue 7",
        2,
        "venue 7 does not exist",
    );
    fixture.check_error(&sign("first.json", "operator-0"), 1, "the change was not signed");
    fixture.check_error(&sign("first.json", "venue-0-bond"), 2, "is not an operator's key");
    fs::copy(fixture.directory.path().join("first.json"), fixture.directory.path().join("copy.json"))
        .unwrap();
    for (file, key) in
        [("first.json", "operator-0"), ("first.json", "operator-1"), ("copy.json", "operator-4")]
    {
        assert!(fixture.run_vireo(&(sign(file, key) + " --yes")).contains("replace settlement node 3"));
        fixture.run_vireo(&(sign("rival.json", key) + " --yes"));
    }
    fixture.check_error("change submit first.json", 1, "has 2 signatures, the threshold is 3");

    fixture.replay_during(|| {
        wait_until(|| fixture.read_file("output/history.jsonl").contains("\"settled\""));
        let outcome = fixture.run_vireo("change submit first.json copy.json");
        assert_eq!(fixture.run_vireo("change submit first.json copy.json"), outcome);
    });
    fixture.check_error("change submit rival.json", 1, "another change has taken number 1");
    wait_until(|| fixture.read_file("new-node.log").contains("joining consensus"));
    wait_until(|| fixture.network.measure_usage()[3].process_id.is_none());
    fixture.network.check_processes().unwrap();
    assert!(fixture.run_vireo("change list").contains("replace settlement node 3"));

    // A member and an auditor that have not heard of the change follow it by themselves.
    fs::remove_file(fixture.directory.path().join("net/changes.json")).unwrap();
    let last_order = fixture.select_last_settled_order();
    let balances = fixture.read_file("output/balances.csv");
    let mut holders =
        balances.lines().filter(|row| !row.ends_with(",0.00")).filter_map(|row| row.split_once(",USD,"));
    let (member, payee) = (format!("--member {}", holders.next().unwrap().0), holders.next().unwrap().0);
    fixture.run_vireo(&format!("wallet transfer {member} --id T1 --to {payee} --asset USD --amount 0.01"));
    fixture.run_vireo(&format!("receipt export {member} --payment T1 --output receipt.json"));
    fixture.run_vireo("receipt verify receipt.json --genesis genesis.json");
    fixture.run_vireo(&format!("trade disclose {last_order} --output trade.json"));
    fixture.run_vireo("trade verify trade.json --genesis genesis.json --market net/market.json");
    fixture.run_vireo(&format!("statement {member} --output statement"));
    fixture.run_vireo(&format!("wallet export-seed {member} --output seed.key"));
    fixture.run_vireo("wallet restore --seed-file seed.key");
    fixture.run_vireo("history export --output history.bin");
    fixture.run_vireo("audit history.bin --genesis genesis.json");
    fixture.run_vireo("check output --network net");

    let mut receipt: Value = serde_json::from_str(&fixture.read_file("receipt.json")).unwrap();
    receipt.as_object_mut().unwrap().remove("changes").unwrap();
    fs::write(fixture.directory.path().join("bare.json"), receipt.to_string()).unwrap();
    fixture.check_error("receipt verify bare.json --genesis genesis.json", 1, "epoch 1 begins with");
    fixture.run_vireo("change list");
    fixture.run_vireo("receipt verify bare.json --genesis net/genesis.json");

    let states = fixture.list_node_states("net");
    assert_eq!([&states["settlement-3"], &states["settlement-16"]], ["replaced", "ready"]);
    // Another firm has the change, but neither the new node's files nor its descriptor.
    let (path, mut endpoints) = (fixture.directory.path(), fixture.network.get_endpoints().clone());
    endpoints.has_movable_ports = false;
    fs::create_dir(path.join("firm")).unwrap();
    vireo_runtime::write_json(path.join("firm/endpoints.json"), &endpoints).unwrap();
    for name in ["genesis.json", "changes.json"] {
        fs::copy(path.join("net").join(name), path.join("firm").join(name)).unwrap();
    }
    let mut firm_states = fixture.list_node_states("firm");
    firm_states.retain(|name, _| !states.contains_key(name));
    assert_eq!(firm_states.into_values().collect::<Vec<_>>(), ["ready"]);

    assert_eq!(fixture.run_vireo("network down --directory net"), "Stopped 49 processes\n");
    assert!(new_node.0.wait().unwrap().success());
    let Fixture { network, runtime, directory } = fixture;
    drop(network);
    let network =
        runtime.block_on(Network::start(&directory.path().join("net"), Path::new(EXECUTABLE))).unwrap();
    let stopped_nodes = network.measure_usage().into_iter().filter(|usage| usage.process_id.is_none());
    assert_eq!(stopped_nodes.map(|usage| usage.name).collect::<Vec<_>>(), ["settlement-3"]);
    assert_eq!(network.get_endpoints().nodes.last().unwrap().name, "settlement-16");
}

#[test]
fn restart_every_node_in_turn_under_load() {
    let fixture = Fixture::start(25);
    let mut committees = BTreeMap::<_, Vec<_>>::new();
    for node in &fixture.network.get_endpoints().nodes {
        let committee = node.name.trim_end_matches(|character: char| character.is_ascii_digit());
        committees.entry(committee).or_default().push(&node.name);
    }
    fixture.replay_during(|| {
        for index in 0..committees.values().map(Vec::len).max().unwrap() {
            for name in committees.values().filter_map(|names| names.get(index)) {
                fixture.network.restart_node(name).unwrap();
            }
            fixture.runtime.block_on(fixture.network.wait_until_ready()).unwrap();
        }
    });
    fixture.run_vireo("check output --network net");
}
