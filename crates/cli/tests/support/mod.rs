//! Runs the executable in a temporary directory, as a user would.
#![allow(dead_code, reason = "each test executable uses a part of this module")]

pub mod ledger;
pub mod run_directory;
pub mod signer;

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::Deref,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tokio::runtime::Runtime;
use vireo_harness::network::{Network, NetworkSpec, Profile, create_network};
use vireo_workload::{GeneratorOptions, generate_workload};

pub use self::run_directory::RunDirectory;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vireo");
pub const TIMEOUT: Duration = Duration::from_secs(180);
/// The subdirectory that holds a [`TestNetwork`], and the default of `--network`.
const NETWORK_DIRECTORY: &str = "net";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The working directory of commands. Their `arguments` are separated by single spaces.
pub struct TestDirectory {
    directory: RunDirectory,
    member: Option<&'static str>,
    executable: PathBuf,
}

impl TestDirectory {
    pub fn new() -> Self {
        Self { directory: RunDirectory::new(), member: None, executable: EXECUTABLE.into() }
    }

    /// Makes `member` the default of `--member`.
    pub fn for_member(member: &'static str) -> Self {
        Self { member: Some(member), ..Self::new() }
    }

    /// Runs commands and nodes with another release's `executable`.
    pub fn with_executable(self, executable: PathBuf) -> Self {
        Self { executable, ..self }
    }

    pub fn get_root(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.get_root().join(relative_path)
    }

    #[track_caller]
    pub fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.get_path(relative_path)).expect(relative_path)
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(arguments.split(' ')).current_dir(self.get_root()).stdin(Stdio::null());
        command.env("VIREO_NETWORK", NETWORK_DIRECTORY).envs(self.member.map(|id| ("VIREO_MEMBER", id)));
        command
    }

    #[track_caller]
    pub fn run_with_status(&self, arguments: &str, expected_status: i32) -> Output {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert_eq!(output.status.code(), Some(expected_status), "vireo {arguments}\n{stdout}{stderr}");
        output
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_vireo(&self, arguments: &str) -> String {
        String::from_utf8(self.run_with_status(arguments, 0).stdout).unwrap()
    }

    #[track_caller]
    pub fn read_json(&self, arguments: &str, expected_status: i32) -> Value {
        let output = self.run_with_status(&format!("{arguments} --json"), expected_status);
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    pub fn check_error(&self, arguments: &str, expected_status: i32, expected_text: &str) {
        let stderr = String::from_utf8(self.run_with_status(arguments, expected_status).stderr).unwrap();
        assert!(
            stderr.contains(expected_text),
            "vireo {arguments}: {expected_text:?} is missing from:\n{stderr}"
        );
    }

    /// Creates a stopped network.
    pub fn create_network(&self, spec: &NetworkSpec) {
        let (directory, runtime) = (self.get_path(NETWORK_DIRECTORY), Runtime::new().unwrap());
        runtime.block_on(create_network(&directory, spec, Path::new(EXECUTABLE))).unwrap();
    }

    pub fn start_network(self) -> TestNetwork {
        self.start_network_with(|_| Ok(()))
    }

    /// Finds the running nodes, without a call that those of another release would refuse.
    pub fn attach_network(self) -> TestNetwork {
        let network = Network::attach(&self.get_path(NETWORK_DIRECTORY)).unwrap();
        TestNetwork { runtime: Runtime::new().unwrap(), network, directory: self }
    }

    /// Runs `prepare` once the network has its ports.
    pub fn start_network_with(self, prepare: impl FnOnce(&mut Network) -> anyhow::Result<()>) -> TestNetwork {
        let (directory, runtime) = (self.get_path(NETWORK_DIRECTORY), Runtime::new().unwrap());
        let (network, ()) =
            runtime.block_on(Network::start_with(&directory, &self.executable, prepare)).unwrap();
        TestNetwork { runtime, network, directory: self }
    }
}

/// The fields are dropped in order: the test's own tasks, the network, its directory.
pub struct TestNetwork {
    pub runtime: Runtime,
    pub network: Network,
    directory: TestDirectory,
}

impl TestNetwork {
    /// Returns the names of the processes of node `name`.
    pub fn list_processes(&self, name: &str) -> Vec<String> {
        self.network.get_layout().list_processes(name)
    }

    pub fn find_active_replica(&self, gateway: &str) -> String {
        self.runtime.block_on(self.network.wait_for_active_replica(gateway)).unwrap()
    }

    /// Deletes the data directory of each process of the stopped node `name`.
    pub fn delete_data(&self, name: &str) {
        self.network
            .list_data_directories(name)
            .unwrap()
            .iter()
            .for_each(|path| fs::remove_dir_all(path).unwrap());
    }

    /// Returns the logs of all processes of node `name`.
    pub fn read_logs(&self, name: &str) -> String {
        let paths =
            self.list_processes(name).into_iter().map(|name| self.network.get_layout().get_log_file(&name));
        paths.map(|path| fs::read_to_string(path).unwrap_or_default()).collect()
    }

    /// Kills any running node, and starts the network from its files.
    pub fn restart_network(self) -> Self {
        drop((self.runtime, self.network));
        self.directory.start_network()
    }
}

impl Deref for TestNetwork {
    type Target = TestDirectory;

    fn deref(&self) -> &TestDirectory {
        &self.directory
    }
}

/// Stops the nodes that commands have started in the background.
pub struct StopOnDrop<'a>(pub &'a TestDirectory);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        drop(self.0.create_command("network down --directory net").output());
    }
}

pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition does not hold within {TIMEOUT:?}");
        thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the `small` profile with a few members and instruments.
pub fn create_minimal_spec() -> NetworkSpec {
    let options = GeneratorOptions {
        rate: 1,
        seconds: 1,
        dealers: 3,
        clients: 2,
        instruments: 5,
        ..Default::default()
    };
    NetworkSpec::from_workload(Profile::Small, &generate_workload(&options).unwrap())
}

/// Below the ephemeral range and the ports of test networks.
const EXTRA_PORTS: std::ops::Range<u16> = 11_000..12_000;

/// Returns `count` free ports, with a socket that keeps other tests from choosing them.
pub fn reserve_ports(count: u16) -> (TcpListener, std::ops::Range<u16>) {
    const BLOCK_PORT_COUNT: usize = 50;
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let reserve_block = |first_port: u16| {
        let (reservation, ports) = (bind_port(first_port).ok()?, first_port + 1..first_port + 1 + count);
        ports.clone().all(|port| bind_port(port).is_ok()).then_some((reservation, ports))
    };
    EXTRA_PORTS.step_by(BLOCK_PORT_COUNT).find_map(reserve_block).unwrap()
}
