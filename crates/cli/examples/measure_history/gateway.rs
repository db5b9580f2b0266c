//! The process of one member's gateway, with one replica.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use vireo_gateway::api::{HostedMember, MembersFile, hash_token};
use vireo_harness::network::Layout;
use vireo_prover::testing::{derive_test_key, derive_test_secret};
use vireo_runtime::{write_key_file, write_secret_json};

const TOKEN: &str = "benchmark";

pub struct Gateway {
    pub member: &'static str,
    pub name: String,
    pub address: SocketAddr,
    pub api_key_file: PathBuf,
    pub directory: PathBuf,
    rest_address: SocketAddr,
    process: Option<Child>,
}

impl Gateway {
    /// Writes its configuration into a new directory below `parent_directory`.
    pub fn create(parent_directory: &Path, network_directory: &Path, member: &'static str) -> Result<Self> {
        let name = format!("gateway-{member}");
        let (directory, layout) = (parent_directory.join(&name), Layout::new(network_directory)?);
        fs::create_dir(&directory)?;
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let (address, rest_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
        let api_key_file = directory.join("api.key");
        write_key_file(&api_key_file, &derive_test_secret("api"))?;
        write_key_file(directory.join("node.key"), &derive_test_secret(&name))?;
        let hosted =
            HostedMember::new(member.parse()?, derive_test_secret(member), vec![derive_test_key("api")]);
        let members = vec![HostedMember { token_hashes: vec![hash_token(TOKEN)], ..hosted }];
        write_secret_json(directory.join("members.json"), &MembersFile::new(members, Vec::new()))?;
        let config = serde_json::json!({
            "name": name, "role": "gateway", "key_file": "node.key", "data_directory": "data", "members_file": "members.json",
            "genesis_file": layout.get_genesis_file(), "addresses_file": layout.get_addresses_file(),
            "market_file": layout.get_market_file(), "listen_address": address, "rest_listen_address": rest_address,
            "worker_thread_count": 8, "log_file": "node.log",
        });
        fs::write(directory.join("config.toml"), toml::to_string(&config)?)?;
        Ok(Self { member, name, address, api_key_file, directory, rest_address, process: None })
    }

    /// Returns the time until it has caught up and answers.
    pub fn start_process(&mut self, executable: &Path) -> Result<Duration> {
        let (started_at, config) = (Instant::now(), self.directory.join("config.toml"));
        self.process = Some(Command::new(executable).args(["node", "--config"]).arg(config).spawn()?);
        while self.fetch_path("/v1/status").is_err() {
            let status = self.process.as_mut().map(Child::try_wait).transpose()?.flatten();
            ensure!(status.is_none(), "{} has exited with {status:?}", self.name);
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(started_at.elapsed())
    }

    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = (process.kill(), process.wait());
        }
    }

    pub fn read_peak_memory_mib(&self) -> Result<u64> {
        let process =
            procfs::process::Process::new(self.process.as_ref().context("it is not running")?.id() as i32)?;
        Ok(process.status()?.vmhwm.unwrap_or(0) >> 10)
    }

    pub fn fetch_path(&self, path: &str) -> Result<Vec<u8>> {
        let output = Command::new("curl")
            .args(["--silent", "--fail-with-body", "--noproxy", "*", "--oauth2-bearer", TOKEN])
            .arg(format!("http://{}{path}", self.rest_address))
            .output()?;
        ensure!(
            output.status.success(),
            "GET {path} has failed: {}",
            String::from_utf8_lossy(&output.stdout)
        );
        Ok(output.stdout)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.kill_process();
    }
}
