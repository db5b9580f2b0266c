//! The three processes of one gateway, as a test controls them.

use std::{fs, path::PathBuf, process::Command};

use serde_json::Value;
use vireo_deployment::GatewayEndpoint;
use vireo_deployment::ReplicaCount;
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_runtime::{NodeConfig, ReplicaState, ReplicaStatus};

use crate::{
    http::call_api,
    support::{TestDirectory, TestNetwork, wait_until},
};

/// An auction stays open this long for a dealer that the test has yet to answer for.
const QUOTE_TIMEOUT_MS: u64 = 20_000;

pub fn start_network() -> TestNetwork {
    let (directory, mut spec) = (
        TestDirectory::for_member("client-1"),
        create_sandbox_spec(Profile::parse_argument("2x1x1").unwrap()),
    );
    (spec.topology.replica_count, spec.quote_timeout_ms) = (Some(ReplicaCount::Three), QUOTE_TIMEOUT_MS);
    directory.create_network(&spec);
    let test = directory.start_network();
    test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
    test
}

pub struct Gateway<'a> {
    pub test: &'a TestNetwork,
    pub name: &'static str,
}

impl Gateway<'_> {
    pub fn get_process_name(&self, index: u8) -> String {
        format!("{}.{index}", self.name)
    }

    pub fn get_config_file(&self, index: u8) -> PathBuf {
        self.test.network.get_layout().get_config_file(&self.get_process_name(index))
    }

    pub fn load_config(&self, index: u8) -> NodeConfig {
        NodeConfig::load(self.get_config_file(index)).unwrap()
    }

    pub fn fetch_status(&self, index: u8) -> Option<ReplicaStatus> {
        let address = self.load_config(index).metrics_listen_address.unwrap().to_string();
        self.test.runtime.block_on(ReplicaStatus::fetch(&address)).ok()
    }

    /// Returns the first of `indexes` whose status satisfies `condition`.
    #[track_caller]
    pub fn wait_for_status(&self, indexes: &[u8], condition: impl Fn(&ReplicaStatus) -> bool) -> u8 {
        let mut found = None;
        wait_until(|| {
            found = indexes.iter().find(|index| self.fetch_status(**index).as_ref().is_some_and(&condition));
            found.is_some()
        });
        *found.unwrap()
    }

    #[track_caller]
    pub fn wait_for_state(&self, indexes: &[u8], state: ReplicaState) -> u8 {
        self.wait_for_status(indexes, |status| status.state == state)
    }

    /// Waits until all three are current, and returns the active replica followed by the standbys.
    #[track_caller]
    pub fn wait_until_complete(&self) -> [u8; 3] {
        let active = self.wait_for_status(&[0, 1, 2], ReplicaStatus::is_group_complete);
        let indexes = [0, 1, 2].map(|distance| (active + distance) % 3);
        indexes[1..].iter().for_each(|index| _ = self.wait_for_state(&[*index], ReplicaState::Standby));
        indexes
    }

    pub fn kill_replica(&self, index: u8) {
        self.test.network.kill_node(&self.get_process_name(index)).unwrap();
    }

    pub fn start_replica(&self, index: u8) {
        self.test.network.restart_node(&self.get_process_name(index)).unwrap();
    }

    /// Kills the replica, and deletes its data directory.
    pub fn wipe_replica(&self, index: u8) {
        self.kill_replica(index);
        fs::remove_dir_all(self.load_config(index).data_directory).unwrap();
    }

    /// Copies the data directory of a stopped replica to `copy_name`.
    pub fn copy_disk(&self, index: u8, copy_name: &str) {
        let paths = [self.load_config(index).data_directory, self.test.get_path(copy_name)];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    /// Kills the replica, and moves the directory `copy_name` into the place of its data.
    pub fn replace_disk(&self, index: u8, copy_name: &str) {
        self.wipe_replica(index);
        fs::rename(self.test.get_path(copy_name), self.load_config(index).data_directory).unwrap();
    }

    pub fn get_endpoint(&self, member: &str) -> &GatewayEndpoint {
        let endpoints = &self.test.network.get_endpoints().gateways;
        endpoints.iter().find(|endpoint| endpoint.member_id.as_str() == member).unwrap()
    }

    /// Sends `request`, which is a method and a path, to one replica.
    pub fn call_api(&self, index: u8, member: &str, request: &str, body: &str) -> (u16, Value) {
        let (endpoint, (method, path)) = (self.get_endpoint(member), request.split_once(' ').unwrap());
        call_api(method, &format!("{}{path}", endpoint.rest_urls[usize::from(index)]), &endpoint.token, body)
    }

    /// Returns the body of a response that must report success.
    #[track_caller]
    pub fn read_api(&self, index: u8, member: &str, request: &str, body: &str) -> Value {
        let (status, response) = self.call_api(index, member, request, body);
        assert!((200..300).contains(&status), "{request} returned {status}: {response}");
        response
    }
}
