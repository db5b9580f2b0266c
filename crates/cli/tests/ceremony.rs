//! Independent firms create and run one network at the command line. Each has its own directory and loopback
//! address, and they exchange only published files.

#[path = "ceremony/compromises.rs"]
mod compromises;
mod http;
#[path = "ceremony/operation.rs"]
mod operation;
mod support;
#[path = "ceremony/week.rs"]
mod week;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
};

use serde_json::Value;
use tokio::runtime::Runtime;
use vireo_crypto::SigningKey;
use vireo_gateway::api::{ClientConfig, EventKind, GatewayClient, MemberEvent, StreamItem};
use vireo_harness::network::Endpoints;
use vireo_runtime::read_key_file;
use walkdir::WalkDir;

use self::support::{EXECUTABLE, RunDirectory};

const FIRST_PORT: u16 = 7000;
const INSTRUMENTS: &str = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,\
                           issue_date,maturity_date\nEURUSD,fx,USD,EUR,,,,,\n";
const BUILD_MARKET: &str = "ceremony build-market --instruments instruments.csv";
/// EURUSD at 1.09.
const QUOTED_PRICE: u64 = 1_090_000_000_000;

/// Its nodes are stopped on drop.
struct Firm {
    directory: PathBuf,
    executable: PathBuf,
    host: String,
    next_port: u16,
}

impl Firm {
    fn new(directory: PathBuf) -> Self {
        fs::create_dir_all(&directory).unwrap();
        Self {
            directory,
            executable: EXECUTABLE.into(),
            host: generate_loopback_host(),
            next_port: FIRST_PORT,
        }
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = Command::new(&self.executable);
        command.args(arguments.split(' ')).env("VIREO_NETWORK", ".").current_dir(&self.directory);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn run_command(&self, arguments: &str) -> String {
        read_output(self.spawn_command(arguments))
    }

    fn check_error(&self, arguments: &str, expected_parts: &[&str]) {
        let Output { status, stderr, .. } = self.spawn_command(arguments).wait_with_output().unwrap();
        let message = String::from_utf8(stderr).unwrap();
        assert!(!status.success(), "vireo {arguments} succeeded");
        assert!(expected_parts.iter().all(|part| message.contains(part)), "vireo {arguments}: {message}");
    }

    /// Runs [`Self::check_error`] while `old_text` is replaced in one file.
    fn check_edit(&self, path: &str, [old_text, new_text]: [&str; 2], arguments: &str, expected: &[&str]) {
        let path = self.directory.join(path);
        let content = fs::read_to_string(&path).unwrap();
        assert!(content.contains(old_text), "{content}");
        fs::write(&path, content.replacen(old_text, new_text, 1)).unwrap();
        self.check_error(arguments, expected);
        fs::write(&path, content).unwrap();
    }

    fn create_node(&mut self, name: &str, role: &str) {
        let (host, port) = (&self.host, self.next_port);
        let mut arguments =
            format!("ceremony create-node --name {name} --role {role} --address {host}:{port}");
        if role == "settlement" {
            arguments += &format!(" --consensus-address {host}:{}", port + 1);
        }
        self.run_command(&arguments);
        self.next_port += 2;
    }
}

impl Drop for Firm {
    fn drop(&mut self) {
        let _ = self.spawn_command("network down --directory .").wait();
    }
}

/// Returns an address that no other test uses, so that only a listener on all addresses can have taken one of its ports.
fn generate_loopback_host() -> String {
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
    format!("127.{second}.{third}.{fourth}")
}

fn read_output(process: Child) -> String {
    let Output { status, stdout, stderr } = process.wait_with_output().unwrap();
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{status}\n{stdout}{}", String::from_utf8_lossy(&stderr));
    stdout
}

/// Runs `create_arguments(index)` for all `firms` at once, and returns the distinct outputs.
fn run_concurrently(firms: &[Firm], create_arguments: impl Fn(usize) -> String) -> BTreeSet<String> {
    let processes: Vec<_> =
        firms.iter().enumerate().map(|(index, firm)| firm.spawn_command(&create_arguments(index))).collect();
    processes.into_iter().map(read_output).collect()
}

fn list_files(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    WalkDir::new(directory).into_iter().flatten().map(|entry| entry.into_path()).filter(|path| path.is_file())
}

/// Gives each of `firms` the files under `relative_path` that it lacks and another has.
fn exchange_files(firms: &[Firm], relative_path: &str) {
    for sender in firms {
        for path in list_files(&sender.directory.join(relative_path)) {
            let name = path.strip_prefix(&sender.directory).unwrap();
            for copy in firms.iter().map(|firm| firm.directory.join(name)).filter(|copy| !copy.exists()) {
                fs::create_dir_all(copy.parent().unwrap()).unwrap();
                fs::copy(&path, copy).unwrap();
            }
        }
    }
}

/// Returns seven venue firms, a client, a dealer, a custodian, and two settlement firms that use `settlement_executable`.
fn run_ceremony(root: &Path, settlement_executable: &Path) -> Vec<Firm> {
    let mut firms: Vec<_> = (0..12).map(|index| Firm::new(root.join(format!("firm-{index}")))).collect();
    firms[10..].iter_mut().for_each(|firm| firm.executable = settlement_executable.to_owned());
    let [venue_firms @ .., client, dealer, custodian, _, _] = &mut firms[..] else { unreachable!() };
    venue_firms[0].run_command("ceremony create-plan --profile 1x1x1 --settlement-date 2027-01-29");
    venue_firms[0].run_command("ceremony create-key --name venue-0-bond --purpose bond");
    fs::write(venue_firms[0].directory.join("instruments.csv"), INSTRUMENTS).unwrap();
    for (index, firm) in venue_firms.iter_mut().enumerate() {
        firm.create_node(&format!("decision-0-{index}"), "decision");
        firm.create_node(&format!("instruction-0-{index}"), "instruction");
    }
    for (index, firm) in venue_firms[..5].iter().enumerate() {
        firm.run_command(&format!("ceremony create-key --name operator-{index} --purpose operator"));
    }
    for (firm, role, id) in [(client, "client", "C1"), (dealer, "dealer", "D1")] {
        firm.create_node(&format!("gateway-{role}-0"), "gateway");
        firm.run_command(&format!("ceremony add-member --gateway gateway-{role}-0 --id {id} --role {role}"));
    }
    custodian.create_node("issuer-0", "issuer");
    custodian.create_node("challenger-0", "challenger");
    for index in 0..16 {
        firms[10 + index % 2].create_node(&format!("settlement-{index}"), "settlement");
    }
    let (venue_firms, market_firms, settlement_firm) = (&firms[..7], &firms[..10], &firms[10]);
    exchange_files(&firms, "plan.toml");
    exchange_files(&firms, "descriptors");

    settlement_firm.check_error("ceremony build-genesis", &["instruction-0-0.group-key.json"]);
    let quorum = (0..7).map(|index| format!("instruction-0-{index}")).collect::<Vec<_>>().join(",");
    run_concurrently(venue_firms, |index| {
        format!(
            "ceremony generate-key-share --config nodes/instruction-0-{index}/config.toml --quorum {quorum}"
        )
    });
    exchange_files(&firms, "descriptors");
    assert_eq!(run_concurrently(&firms, |_| "ceremony build-genesis".into()).len(), 1);
    ["market.toml", "instruments.csv", "members"]
        .into_iter()
        .for_each(|path| exchange_files(market_firms, path));
    assert_eq!(run_concurrently(market_firms, |_| BUILD_MARKET.into()).len(), 1);
    firms
}

#[test]
fn create_a_network_among_separate_firms_and_trade_on_it() {
    let root = RunDirectory::new();
    let firms = run_ceremony(root.path(), Path::new(EXECUTABLE));
    let settlement_firm = &firms[10];
    check_each_key_has_one_copy(root.path());
    refuse_inconsistent_files(settlement_firm);
    let edit = [r#""role": "client""#, r#""role": "dealer""#];
    firms[0].check_edit("members/gateway-client-0.json", edit, BUILD_MARKET, &["member C1: signature"]);
    refuse_invalid_configurations(settlement_firm);

    run_concurrently(&firms, |_| "network up --directory .".into());
    assert!(
        settlement_firm.run_command("network status --directory .").ends_with("34 of 34 nodes are ready\n")
    );
    settle_a_trade(&firms[7], &firms[8], &firms[9]);
}

fn check_each_key_has_one_copy(root: &Path) {
    let contents: Vec<_> = list_files(root).map(|path| (fs::read_to_string(&path).unwrap(), path)).collect();
    let keys: Vec<_> = contents.iter().filter(|(_, path)| path.extension() == Some("key".as_ref())).collect();
    assert_eq!(
        keys.len(),
        38 + 5 + 2 + 4 + 2,
        "processes, operators, the bond and the price publisher, command keys and API keys"
    );
    for (key, path) in keys {
        let copy_count = contents.iter().filter(|(content, _)| content.contains(key.trim())).count();
        let is_of_replica = path.ends_with("node.key") && path.to_string_lossy().contains("nodes/gateway-");
        assert_eq!(copy_count, if is_of_replica { 3 } else { 1 }, "{}", path.display());
    }
}

fn refuse_inconsistent_files(firm: &Firm) {
    let check_edit =
        |path, edit, expected: &[&str]| firm.check_edit(path, edit, "ceremony build-genesis", expected);
    check_edit(
        "descriptors/issuer-0.json",
        [":7000", ":7001"],
        &["issuer-0.json", "signature does not verify"],
    );
    check_edit(
        "plan.toml",
        ["\"settlement-15\"", "\"settlement-14\""],
        &["plan.toml", "settlement-14 occurs twice"],
    );
    check_edit(
        "plan.toml",
        ["\"settlement-15\",", ""],
        &["plan.toml", "settlement_nodes must have 16 names"],
    );
    check_edit(
        "plan.toml",
        ["claim_bond = 1000", "claim_bond = 0"],
        &["plan.toml", "claim_bond must be from 1"],
    );
    check_edit(
        "plan.toml",
        ["claim_bond = 1000", "claim_bond = 999"],
        &["genesis.json", "its network id is"],
    );
    for (edit, expected) in [
        (
            ["challenge_window_ms = 20000", "challenge_window_ms = 14999"],
            "challenge_window_ms must be at least 15000",
        ),
        (
            ["response_window_ms = 30000", "response_window_ms = 5000"],
            "response_window_ms must be at least 15000",
        ),
        (
            ["max_time_step_ms = 1000", "max_time_step_ms = 2000"],
            "challenge_window_ms must be at least 30000",
        ),
    ] {
        check_edit("plan.toml", edit, &["plan.toml", expected]);
    }
    let swap =
        ["\"instruction-0-0\",\n    \"instruction-0-1\"", "\"instruction-0-1\",\n    \"instruction-0-0\""];
    check_edit("plan.toml", swap, &["instruction-0-1.group-key.json", "in this order"]);
    let descriptors = ["settlement-1", "settlement-3"]
        .map(|name| fs::read_to_string(firm.directory.join(format!("descriptors/{name}.json"))).unwrap());
    let edit = [descriptors[0].as_str(), &descriptors[1]];
    firm.check_edit(
        "descriptors/settlement-1.json",
        edit,
        "ceremony build-genesis",
        &["expected settlement node"],
    );
    let create_node = "ceremony create-node --name settlement-0 --role settlement --address 127.0.0.1:1";
    firm.check_error(create_node, &["role settlement requires consensus_address"]);
    firm.check_error(&format!("{create_node} --consensus-address 127.0.0.1:2"), &["node.key already exists"]);
}

fn refuse_invalid_configurations(firm: &Firm) {
    let path = "nodes/settlement-0/config.toml";
    for (edit, expected) in [
        (["node.key", "absent.key"], "key_file: cannot access"),
        (["genesis.json", "addresses.json"], "genesis_file: "),
        (["worker_thread_count", "worker_threads"], "unknown field `worker_threads`"),
        ([":7000", ""], "listen_address"),
        (["name =", "market_file = \"market.json\"\nname ="], "must not have a market_file"),
    ] {
        firm.check_edit(path, edit, &format!("node --config {path}"), &[path, expected]);
    }
}

fn settle_a_trade(client: &Firm, dealer: &Firm, custodian: &Firm) {
    let deposit = |member: &str, asset: &str| {
        let arguments =
            format!("issuer deposit --id {member} --to {member} --asset {asset} --amount 5000 --json");
        serde_json::from_str::<Value>(&custodian.run_command(&arguments)).unwrap()["height"].as_u64().unwrap()
    };
    let height = deposit("C1", "USD").max(deposit("D1", "EUR"));
    let (runtime, endpoints) = (Runtime::new().unwrap(), Endpoints::load(&dealer.directory).unwrap());
    let (member, gateway) = (&endpoints.members[0], endpoints.get_node("gateway-dealer-0").unwrap());
    let api_key = SigningKey::from_secret(&read_key_file(&member.api_key_file).unwrap());
    let config = ClientConfig::new(api_key, gateway.key, gateway.join_addresses());
    let dealer_client = runtime.block_on(GatewayClient::start(config)).unwrap();
    runtime.block_on(dealer_client.get_balances(member.id.clone(), height)).unwrap();
    runtime.spawn(async move {
        let mut events = dealer_client.subscribe_events(false);
        while let Ok(item) = events.receive_item().await {
            if let StreamItem::Event(MemberEvent { member, kind: EventKind::Request(request), .. }) = item {
                drop(dealer_client.submit_quote(member, request.request_id, vec![QUOTED_PRICE]).await);
            }
        }
    });
    client.run_command("wallet balances --member C1");
    let order = "order submit --member C1 --id A1 --side buy --instrument EURUSD --quantity 1000 --limit 1.1 --mode proven --json";
    let row = &serde_json::from_str::<Value>(&client.run_command(order)).unwrap()[0];
    assert_eq!([&row["status"], &row["dealer"], &row["net"]], ["settled", "D1", "1090.00"]);
}

#[test]
fn measure_and_check_a_test_network_on_several_hosts() {
    let root = RunDirectory::new();
    let driver = Firm::new(root.path().to_owned());
    let hosts = [(); 3].map(|()| generate_loopback_host());
    let hosts_file = format!(
        "first_port = {FIRST_PORT}\n\
         [[groups]]\nhosts = {:?}\nnodes = ['settlement']\nworker_thread_count = 2\n\
         [[groups]]\nhosts = {:?}\nnodes = ['decision', 'instruction', 'gateway', 'issuer', 'challenger']\n\
         worker_thread_count = 2\n",
        &hosts[..2],
        &hosts[2..],
    );
    fs::write(root.path().join("hosts.toml"), hosts_file).unwrap();
    let options = "--rate 10 --seconds 2 --dealers 3 --clients 4 --instruments 5 --challenge-window-ms 1000";
    driver.run_command(&format!("workload generate workload {options}"));
    driver
        .run_command("network create --directory net --hosts hosts.toml --workload workload --profile 1x1x1");
    let machines = hosts.map(|host| Firm::new(root.path().join("net/hosts").join(host)));
    assert_eq!(
        machines.each_ref().map(|host| host.directory.join("market.json").exists()),
        [false, false, true]
    );

    run_concurrently(&machines, |_| "network up --directory .".into());
    driver.run_command(&format!("bench --network net --output bench --keep-run-data {options}"));
    run_concurrently(&machines, |_| "network down --directory .".into());
    for entry in
        machines.iter().flat_map(|host| fs::read_dir(host.directory.join("nodes")).unwrap()).flatten()
    {
        fs::rename(entry.path(), root.path().join("net/nodes").join(entry.file_name())).unwrap();
    }
    driver.run_command("check bench/run --network net");
}
