//! `vireo network` and the launcher, with real processes.

mod support;

use std::{
    collections::BTreeSet,
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use vireo_harness::network::{Endpoints, Network, create_network};
use vireo_runtime::{Role, Status};

use self::support::{
    EXECUTABLE, RunDirectory, StopOnDrop, TIMEOUT, TestDirectory, create_minimal_spec, reserve_ports,
    wait_until,
};

/// Names the network that a child of the test executable owns.
const OWNER_DIRECTORY_VARIABLE: &str = "VIREO_TEST_OWNER_DIRECTORY";

/// A temporary directory whose network is stopped on drop.
struct NetworkDirectory(RunDirectory);

impl NetworkDirectory {
    fn new() -> Self {
        Self(RunDirectory::new())
    }

    fn get_path(&self) -> &Path {
        self.0.path()
    }

    fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(["network", subcommand, "--directory"]).arg(self.get_path());
        command
    }

    /// Returns the standard output of a subcommand that must succeed.
    fn run_successfully(&self, subcommand: &str) -> String {
        let Output { status, stdout, stderr } = self.create_command(subcommand).output().unwrap();
        let stdout = String::from_utf8(stdout).unwrap();
        assert!(status.success(), "{subcommand}: {status}\n{stdout}{}", String::from_utf8_lossy(&stderr));
        stdout
    }

    /// Returns all output of a subcommand that must exit with `expected_code`.
    fn run_unsuccessfully(&self, subcommand: &str, options: &[&str], expected_code: i32) -> String {
        let Output { status, stdout, stderr } =
            self.create_command(subcommand).args(options).output().unwrap();
        let text = String::from_utf8([stderr, stdout].concat()).unwrap();
        assert_eq!(status.code(), Some(expected_code), "{text}");
        text
    }

    async fn create_network(&self) {
        let spec = create_minimal_spec();
        create_network(self.get_path(), &spec, Path::new(EXECUTABLE)).await.unwrap();
    }

    fn load_endpoints(&self) -> Endpoints {
        Endpoints::load(self.get_path()).unwrap()
    }

    /// Counts the live processes that name a node's file, independently of how the launcher finds them.
    fn count_processes(&self) -> usize {
        let nodes_directory = self.get_path().canonicalize().unwrap().join("nodes");
        let read_command_line = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
        let command_lines = fs::read_dir("/proc").unwrap().flatten().filter_map(read_command_line);
        command_lines.filter(|command_line| command_line.contains(nodes_directory.to_str().unwrap())).count()
    }
}

impl Drop for NetworkDirectory {
    fn drop(&mut self) {
        let _ = self.create_command("down").output();
    }
}

async fn request_status(network: &Network, name: &str) -> Option<Status> {
    let index = network.get_endpoints().nodes.iter().position(|node| node.name == name).unwrap();
    network.request_statuses().await.unwrap()[index]
}

async fn request_max_height(directory: &NetworkDirectory) -> u64 {
    let statuses = Network::attach(directory.get_path()).unwrap().request_statuses().await.unwrap();
    statuses.iter().flatten().filter_map(|status| status.height).max().unwrap()
}

fn list_addresses(endpoints: &Endpoints) -> BTreeSet<String> {
    endpoints.list_processes().iter().map(|process| process.address.to_owned()).collect()
}

#[tokio::test]
async fn start_stop_and_resume_a_network() {
    let directory = NetworkDirectory::new();
    assert!(directory.run_successfully("up").starts_with("Created the small network: 55 processes"));
    assert!(directory.run_successfully("status").ends_with("49 of 49 nodes are ready\n"));
    let (endpoints, height) = (directory.load_endpoints(), request_max_height(&directory).await);
    assert!(endpoints.nodes.iter().all(|node| node.address.starts_with("127.0.0.1:")));

    // On a running network, `up` starts only the nodes that are down.
    Network::attach(directory.get_path()).unwrap().kill_node("decision-1-3").unwrap();
    assert!(directory.run_unsuccessfully("status", &[], 1).ends_with("48 of 49 nodes are ready\n"));
    directory.run_successfully("up");
    assert_eq!(directory.count_processes(), 55);
    assert_eq!(directory.run_successfully("down"), "Stopped 55 processes\n");
    assert_eq!(directory.count_processes(), 0);
    assert_eq!(directory.run_successfully("down"), "Stopped 0 processes\n");

    // Another program has taken one of the ports in the meantime.
    let _listener = TcpListener::bind(&endpoints.get_issuer().address);
    assert!(directory.run_successfully("up").starts_with("Resumed"));
    let resumed_endpoints = directory.load_endpoints();
    assert_eq!(resumed_endpoints.get_issuer().key, endpoints.get_issuer().key);
    assert!(list_addresses(&resumed_endpoints).is_disjoint(&list_addresses(&endpoints)));
    assert!(request_max_height(&directory).await >= height);
}

#[test]
fn restart_no_node_with_the_settlement_executable_while_another_role_runs() {
    let directory = NetworkDirectory::new();
    directory.run_successfully("up");
    let mut command = Command::new(Path::new(EXECUTABLE).with_file_name("vireo-settlement"));

    let output =
        command.args(["network", "restart", "--directory"]).arg(directory.get_path()).output().unwrap();

    assert_eq!((output.status.success(), directory.count_processes()), (false, 55), "{output:?}");
}

#[test]
fn run_two_networks_side_by_side() {
    let [first, second] = [(); 2].map(|()| NetworkDirectory::new());
    std::thread::scope(|scope| {
        scope.spawn(|| first.run_successfully("up"));
        second.run_successfully("up");
    });
    assert!(list_addresses(&first.load_endpoints()).is_disjoint(&list_addresses(&second.load_endpoints())));
    first.run_successfully("down");
    assert_eq!((first.count_processes(), second.count_processes()), (0, 55));
    second.run_successfully("status");
}

#[tokio::test]
async fn pause_kill_and_restart_a_node_and_account_for_its_usage() {
    const NAME: &str = "settlement-3";
    let directory = NetworkDirectory::new();
    directory.create_network().await;
    let network = Network::start(directory.get_path(), Path::new(EXECUTABLE)).await.unwrap();
    let measure_node = || network.measure_usage().into_iter().find(|usage| usage.name == NAME).unwrap();

    network.pause_node(NAME).unwrap();
    assert_eq!(request_status(&network, NAME).await, None);
    network.resume_node(NAME).unwrap();
    network.wait_until_ready().await.unwrap();

    let running = measure_node();
    network.kill_node(NAME).unwrap();
    let killed = measure_node();
    assert!(running.process_id.is_some() && running.peak_memory_bytes > 0 && !running.cpu_time.is_zero());
    assert!(killed.process_id.is_none() && killed.cpu_time >= running.cpu_time);
    assert!(killed.peak_memory_bytes >= running.peak_memory_bytes);
    network.check_processes().unwrap();

    network.restart_node(NAME).unwrap();
    network.wait_until_ready().await.unwrap();
    let restarted = measure_node();
    assert!(restarted.cpu_time >= killed.cpu_time);
    kill_process(Pid::from_raw(restarted.process_id.unwrap()).unwrap(), Signal::KILL).unwrap();
    wait_until(|| network.check_processes().is_err());

    network.pause_node("decision-0-0").unwrap();
    drop(network);
    assert_eq!(directory.count_processes(), 0);
}

#[tokio::test]
async fn write_private_key_files_and_spread_members_over_gateways() {
    let directory = NetworkDirectory::new();
    directory.create_network().await;
    let network = Network::attach(directory.get_path()).unwrap();
    let (endpoints, configuration) = (network.get_endpoints(), network.load_configuration().unwrap());
    let gateways: Vec<_> =
        endpoints.members.iter().map(|member| &member.gateway["gateway-".len()..]).collect();
    assert_eq!(gateways, ["dealer-0", "dealer-1", "dealer-0", "client-0", "client-0"]);
    assert_ne!(configuration.venues[0].instruction_key, configuration.venues[1].instruction_key);
    assert_eq!([configuration.issuers[0], configuration.bond_issuer], [endpoints.get_issuer().key; 2]);

    let mut secret_files: Vec<_> =
        endpoints.members.iter().map(|member| member.api_key_file.clone()).collect();
    for node in &endpoints.nodes {
        let node_directory = network.get_layout().get_node_directory(&node.name);
        secret_files.push(node_directory.join("node.key"));
        secret_files.extend(node.operator_key_file.clone());
        secret_files.extend((node.role == Role::Instruction).then(|| node_directory.join("key_share.json")));
        secret_files.extend((node.role == Role::Gateway).then(|| node_directory.join("members.json")));
    }
    for path in secret_files {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{}", path.display());
    }
}

#[tokio::test]
async fn keep_the_other_nodes_running_after_a_failed_start() {
    let directory = NetworkDirectory::new();
    directory.create_network().await;
    let key_file = directory.get_path().join("nodes/decision-1-4/node.key");
    fs::set_permissions(key_file, Permissions::from_mode(0o644)).unwrap();
    let message = directory.run_unsuccessfully("up", &[], 1);
    assert!(message.contains("decision-1-4 has exited") && message.contains("has mode 0644"), "{message}");
    assert_eq!(directory.count_processes(), 54);
    assert_eq!(directory.run_successfully("down"), "Stopped 54 processes\n");
    assert_eq!(directory.count_processes(), 0);
}

#[test]
fn start_a_directory_whose_new_gateway_awaits_its_admission() {
    let directory = &TestDirectory::new();
    let _guard = StopOnDrop(directory);
    let (_reservation, ports) = reserve_ports(1);
    let apply_change = |file: &str, proposal: &str| {
        directory.run_vireo(&format!("change propose --output {file} {proposal}"));
        for index in 0..3 {
            let key = format!("--key net/keys/operator-{index}.key");
            directory.run_vireo(&format!("change sign {file} {key} --genesis net/genesis.json --yes"));
        }
        directory.run_vireo(&format!("change submit {file}"));
    };
    let wait_for_saved_update = |text: &str| {
        let path = directory.get_path("net/nodes/decision-0-0/data/market-updates.json");
        wait_until(|| {
            fs::read_to_string(&path)
                .unwrap_or_default()
                .split("staged_updates")
                .next()
                .unwrap()
                .contains(text)
        });
    };
    let read_state = || {
        let status = directory.run_vireo("network status --directory net");
        status
            .lines()
            .find_map(|line| line.strip_prefix("late ")?.split_whitespace().next())
            .map(str::to_owned)
    };
    directory.run_vireo("network up --directory net --sandbox --profile 1x1x1 --replica-count 1");
    apply_change("roll.json", "roll-date 2027-01-18");
    wait_for_saved_update("roll_date");
    directory.run_vireo(&format!(
        "ceremony create-node --name late --role gateway --replica-count 1 --address 127.0.0.1:{}",
        ports.start
    ));
    directory.run_vireo("ceremony add-member --gateway late --id NEW-CLIENT --role client");
    directory.run_vireo("network down --directory net");

    directory.run_vireo("network up --directory net");

    assert_eq!(read_state().as_deref(), Some("candidate"));
    apply_change("admission.json", "admit-member NEW-CLIENT --gateway late");
    wait_for_saved_update("NEW-CLIENT");
    directory.run_vireo("network up --directory net");
    assert_eq!(read_state().as_deref(), Some("ready"));
}

#[tokio::test]
async fn leave_no_process_after_an_interrupt() {
    let directory = NetworkDirectory::new();
    directory.create_network().await;
    // One node blocks on opening its key file, so the network cannot become ready.
    let key_file = directory.get_path().join("nodes/challenger-0/node.key");
    fs::remove_file(&key_file).unwrap();
    assert!(Command::new("mkfifo").arg(key_file).status().unwrap().success());
    let mut launcher = directory.create_command("up").stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| directory.count_processes() == 55);
    kill_process(Pid::from_child(&launcher), Signal::INT).unwrap();
    assert_eq!(launcher.wait().unwrap().code(), Some(1));
    assert_eq!(directory.count_processes(), 0);
}

/// With [`OWNER_DIRECTORY_VARIABLE`] set, this test runs as the owner that it otherwise starts and kills.
#[tokio::test]
async fn leave_no_process_after_the_owner_is_killed() {
    if let Some(directory) = std::env::var_os(OWNER_DIRECTORY_VARIABLE).map(PathBuf::from) {
        let _network = Network::start(&directory, Path::new(EXECUTABLE)).await.unwrap();
        return sleep(TIMEOUT);
    }
    let directory = NetworkDirectory::new();
    directory.create_network().await;
    let mut owner = Command::new(std::env::current_exe().unwrap());
    owner.args(["--exact", "leave_no_process_after_the_owner_is_killed"]).stdout(Stdio::null());
    let mut owner = owner.env(OWNER_DIRECTORY_VARIABLE, directory.get_path()).spawn().unwrap();
    wait_until(|| directory.count_processes() == 55);
    owner.kill().unwrap();
    owner.wait().unwrap();
    wait_until(|| directory.count_processes() == 0);
}

#[tokio::test]
async fn refuse_to_overwrite_files_or_to_change_a_stored_network() {
    let directory = NetworkDirectory::new();
    assert!(directory.run_unsuccessfully("down", &[], 1).contains("holds no network"));
    let absent_workload = directory.get_path().join("absent");
    let message = directory.run_unsuccessfully("up", &["--workload", absent_workload.to_str().unwrap()], 2);
    assert!(message.contains("scenario.toml"), "{message}");

    let keys_directory = directory.get_path().join("keys");
    fs::create_dir(&keys_directory).unwrap();
    assert!(directory.run_unsuccessfully("up", &[], 1).contains("keys already exists"));

    // The same directory is cleared if an interrupted creation has left it.
    fs::write(directory.get_path().join(".incomplete"), "").unwrap();
    directory.create_network().await;
    let message = directory.run_unsuccessfully("up", &["--profile", "full"], 1);
    assert!(message.contains("profile small, but --profile is full"), "{message}");
    assert_eq!(directory.count_processes(), 0);
}

#[test]
fn name_the_curve_backend_in_the_version() {
    let output = Command::new(EXECUTABLE).arg("--version").output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains(vireo_crypto::get_backend_name()));
}

#[test]
fn select_the_backend_that_the_environment_names() {
    let print_version = |name: &str| {
        Command::new(EXECUTABLE).arg("--version").env(vireo_crypto::BACKEND_VARIABLE, name).output().unwrap()
    };
    for name in vireo_crypto::Backend::list_available().into_iter().map(vireo_crypto::Backend::get_name) {
        let version = String::from_utf8(print_version(&name.to_uppercase()).stdout).unwrap();
        assert!(version.ends_with(&format!("(curve backend: {name})\n")), "{version}");
    }
    let output = print_version("avx9");
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(message.contains("\"avx9\"") && message.contains("portable, library"), "{message}");
}

#[test]
fn stop_a_node_whose_disk_is_full_and_resume_it_later() {
    let directory = NetworkDirectory::new();
    // With SIGXFSZ ignored, a write past the file size limit fails with an error, as on a full disk.
    let script = r#"trap '' XFSZ; exec "$0" network up --directory "$1""#;
    assert!(
        Command::new("sh")
            .args(["-c", script, EXECUTABLE])
            .arg(directory.get_path())
            .status()
            .unwrap()
            .success()
    );
    let node_directory = directory.get_path().canonicalize().unwrap().join("nodes/settlement-3");
    let config_path = node_directory.join("config.toml");
    let find_node = |entry: fs::DirEntry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let process_id = entry.file_name().to_str()?.parse().ok()?;
        Pid::from_raw(process_id).filter(|_| command_line.contains(config_path.to_str().unwrap()))
    };
    let node = fs::read_dir("/proc").unwrap().flatten().find_map(find_node).unwrap();
    // The limit leaves room for the error in node.log, and the ledger soon passes it.
    let limit = Some(fs::metadata(node_directory.join("node.log")).unwrap().len() + 4096);
    prlimit(Some(node), Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();

    let deadline = Instant::now() + TIMEOUT;
    while directory.count_processes() == 55 {
        assert!(Instant::now() < deadline, "the node must stop");
        sleep(Duration::from_millis(100));
    }
    let log = fs::read_to_string(node_directory.join("node.log")).unwrap();
    assert!(log.contains("File too large") || log.contains("FileTooLarge"), "{log}");
    assert_eq!(directory.count_processes(), 54);

    directory.run_successfully("down");
    directory.run_successfully("up");
    directory.run_successfully("status");
}
