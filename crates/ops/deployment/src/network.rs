//! Starts, controls, measures and stops the processes of a network.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::JoinSet;
use vireo_genesis::split_process_name;
use vireo_protocol::Configuration;
use vireo_runtime::{
    Addresses, DirectoryLock, Role, Status, lock_directory, raise_open_file_limit, read_json,
};

use crate::{
    Endpoints, Layout, Membership, NodeEndpoint, ProcessEndpoint, ReplicaHealth, ReplicaStatuses,
    marker::remove_incomplete_marker,
    membership::{list_candidate_gateways, load_latest_configuration},
    ports::PortBlock,
    probe::StatusProbe,
    process::{FAULTY_NODE_SUBCOMMAND, NODE_SUBCOMMAND, Process, create_command, create_exit_error},
    sites::join_items,
};

const READY_TIMEOUT: Duration = Duration::from_secs(300);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is still running this long after SIGTERM gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_NAMES_IN_ERROR: usize = 8;

/// What a node or a replica has used, over all of its starts that a [`Network`] has seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeUsage {
    pub name: String,
    pub role: Role,
    /// `None` unless the node is running on this machine.
    pub process_id: Option<i32>,
    pub cpu_time: Duration,
    /// For a process that has crashed, the peak as of the last measurement before that.
    pub peak_memory_bytes: u64,
}

#[derive(Default)]
struct NodeState {
    /// `None` if the node has not been started, or has been stopped on request.
    process: Option<Process>,
    earlier_cpu_time: Duration,
    current_cpu_time: Duration,
    peak_memory_bytes: u64,
}

impl NodeState {
    fn get_running_process(&self) -> Option<&Process> {
        self.process.as_ref().filter(|process| !process.has_exited())
    }

    fn update_usage(&mut self) {
        if let Some(process) = &self.process {
            self.current_cpu_time = process.read_cpu_time().unwrap_or(self.current_cpu_time);
            self.peak_memory_bytes =
                self.peak_memory_bytes.max(process.read_peak_memory_bytes().unwrap_or(0));
        }
    }

    /// Kills the process unless it has exited, and keeps its usage.
    fn end_process(&mut self) -> Result<()> {
        self.update_usage();
        self.process.as_ref().map_or(Ok(()), Process::kill)?;
        self.update_usage();
        self.earlier_cpu_time += std::mem::take(&mut self.current_cpu_time);
        self.process = None;
        Ok(())
    }
}

/// A network on this machine. A method that takes a `name` applies to that process, or to all replicas of that gateway.
///
/// Dropping it kills the processes that it has started, unless they are detached.
pub struct Network {
    layout: Layout,
    endpoints: Endpoints,
    /// The nodes of `endpoints.json`, which precede those that have joined since.
    stored_node_count: usize,
    executable: PathBuf,
    /// Whether the processes started from here die with this one.
    is_owner: bool,
    /// By the name of each of the processes of `endpoints`.
    states: BTreeMap<String, Mutex<NodeState>>,
    /// `None` if processes that were already running hold the reservation.
    ports: Option<PortBlock>,
    /// By process or node name, for those that start with injected faults.
    faults_files: BTreeMap<String, PathBuf>,
}

impl Network {
    /// Starts every current node whose files are in `directory` and that is not running, and waits until all are ready.
    /// The started processes die with the returned value, and with this process.
    pub async fn start(directory: &Path, executable: &Path) -> Result<Self> {
        Ok(Self::start_with(directory, executable, |_| Ok(())).await?.0)
    }

    /// Like [`Network::start`], and calls `prepare` once the addresses are final, before any node starts.
    pub async fn start_with<T>(
        directory: &Path,
        executable: &Path,
        prepare: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(Self, T)> {
        let (network, prepared, _lock) = Self::launch(directory, executable, true, prepare)?;
        network.wait_until_ready().await?;
        Ok((network, prepared))
    }

    /// Like [`Network::start`], but the nodes keep running until they are stopped, even if one exits or is not ready.
    /// Only dropping the future kills them.
    pub async fn start_detached(directory: &Path, executable: &Path) -> Result<Self> {
        let (network, (), _lock) = Self::launch(directory, executable, false, |_| Ok(()))?;
        let result = network.wait_until_ready().await;
        network.states.values().for_each(|state| state.lock().process.iter_mut().for_each(Process::detach));
        result.context("not every node is ready, and those that run keep running until `network down`")?;
        Ok(network)
    }

    /// Finds the running processes of the network in `directory`. A process belongs to the network only if its
    /// command line names the configuration file of one of the network's nodes.
    pub fn attach(directory: &Path) -> Result<Self> {
        raise_open_file_limit()?;
        let endpoints = Endpoints::load(directory)?;
        let layout = Layout::new(directory)?;
        let stored_node_count = Endpoints::read_stored(&layout)?.nodes.len();
        let mut processes = Process::find_nodes(&layout)?;
        let create_state = |ProcessEndpoint { name, .. }| {
            let process = processes.remove(&layout.get_config_file(&name));
            (name, Mutex::new(NodeState { process, ..NodeState::default() }))
        };
        let states = endpoints.list_processes().into_iter().map(create_state).collect();
        Ok(Self {
            layout,
            endpoints,
            stored_node_count,
            executable: std::env::current_exe()?,
            is_owner: false,
            states,
            ports: None,
            faults_files: BTreeMap::new(),
        })
    }

    /// Starts the processes, and also returns the lock of `directory`.
    fn launch<T>(
        directory: &Path,
        executable: &Path,
        is_owner: bool,
        prepare: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(Self, T, DirectoryLock)> {
        ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
        let lock = lock_directory(directory)?;
        let mut network = Self { executable: executable.to_owned(), is_owner, ..Self::attach(directory)? };
        remove_incomplete_marker(&network.layout)?;
        if network.endpoints.has_movable_ports
            && network.states.values().all(|state| state.lock().process.is_none())
        {
            let ports = Some(PortBlock::reserve_for_network(&network.layout)?);
            network = Self { executable: executable.to_owned(), is_owner, ports, ..Self::attach(directory)? };
        }
        let prepared = prepare(&mut network)?;
        for ProcessEndpoint { name, .. } in network.list_current_processes()? {
            let mut state = network.states[&name].lock();
            match state.get_running_process() {
                Some(process) => process.send_signal(Signal::CONT)?,
                None if network.is_remote(&name) => {}
                None => state.process = Some(network.spawn_node(&name)?),
            }
        }
        Ok((network, prepared, lock))
    }

    /// Returns whether node `name` runs from another directory, so that only its answers show its state.
    pub fn is_remote(&self, name: &str) -> bool {
        let node_name = split_process_name(name).0;
        let is_added =
            || self.endpoints.nodes[self.stored_node_count..].iter().any(|node| node.name == node_name);
        (!self.endpoints.has_movable_ports || is_added()) && !self.layout.has_node(name)
    }

    fn spawn_node(&self, name: &str) -> Result<Process> {
        let faults_file = self.faults_files.get(name).or(self.faults_files.get(split_process_name(name).0));
        let subcommand = if faults_file.is_some() { FAULTY_NODE_SUBCOMMAND } else { NODE_SUBCOMMAND };
        let mut command = create_command(&self.executable, &[subcommand], &self.layout, name, self.is_owner)?;
        if let Some(path) = faults_file {
            command.arg("--faults").arg(path);
        }
        command.stdin(self.ports.as_ref().map_or(Ok(Stdio::null()), PortBlock::share_reservation)?);
        Process::spawn(command)
    }

    /// Makes every later start of node `name` apply the injected faults in `path`.
    pub fn set_faults_file(&mut self, name: &str, path: PathBuf) {
        self.faults_files.insert(name.to_owned(), path);
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_endpoints(&self) -> &Endpoints {
        &self.endpoints
    }

    pub fn load_configuration(&self) -> Result<Arc<Configuration>> {
        Ok(vireo_runtime::read_configuration(self.layout.get_genesis_file())?)
    }

    pub fn load_addresses(&self) -> Result<Addresses> {
        Ok(read_json(self.layout.get_addresses_file())?)
    }

    /// Waits until every current node that runs on this machine reports that it is ready, and each replica that does
    /// could take over. Fails as soon as one exits.
    pub async fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_height(0).await
    }

    /// Like [`Self::wait_until_ready`], and each of those nodes that follows the ledger must have block `min_height`.
    pub async fn wait_for_height(&self, min_height: u64) -> Result<()> {
        let is_ready =
            |status: &Status| status.is_ready && status.height.is_none_or(|height| height >= min_height);
        let deadline = Instant::now() + READY_TIMEOUT;
        let mut probe = StatusProbe::start(self.endpoints.create_address_book()).await?;
        let mut processes = self.list_current_processes()?;
        loop {
            self.check_processes()?;
            let mut pending_nodes: Vec<_> = (processes.iter())
                .filter(|process| self.states[&process.name].lock().process.is_some())
                .filter(|process| !probe.get_status(&process.node.key).as_ref().is_some_and(is_ready))
                .map(|process| (process.node.key, process.node.name.as_str()))
                .collect();
            pending_nodes.dedup();
            let (keys, names): (Vec<_>, Vec<_>) = pending_nodes.into_iter().unzip();
            if keys.is_empty() {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "{} nodes are not ready after {READY_TIMEOUT:?}, including {}",
                names.len(),
                names[..names.len().min(MAX_NAMES_IN_ERROR)].join(", ")
            );
            probe.request_statuses(&keys, READY_POLL_INTERVAL, is_ready).await;
        }
        processes.retain(|process| {
            process.replica_index.is_some() && self.states[&process.name].lock().process.is_some()
        });
        self.wait_for_replicas(&processes).await.map(drop)
    }

    /// Waits until each of `replicas` that can be observed votes and has caught up.
    pub(crate) async fn wait_for_replicas(
        &self,
        replicas: &[ProcessEndpoint<'_>],
    ) -> Result<ReplicaStatuses> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let mut gateways: Vec<_> = replicas.iter().map(|replica| replica.node).collect();
        gateways.dedup_by_key(|gateway| gateway.key);
        loop {
            self.check_processes()?;
            let statuses = ReplicaStatuses::fetch(gateways.iter().copied()).await;
            let describe_pending = |replica: &ProcessEndpoint| {
                let health = statuses.get_health(replica);
                let is_pending = !health.is_current() && health != ReplicaHealth::Unknown;
                let obstacle =
                    statuses.get_obstacle(replica).map(|text| format!(" ({text})")).unwrap_or_default();
                is_pending.then(|| format!("{} is {}{obstacle}", replica.name, <&str>::from(health)))
            };
            let descriptions: Vec<_> = replicas.iter().filter_map(describe_pending).collect();
            if descriptions.is_empty() {
                return Ok(statuses);
            }
            ensure!(Instant::now() < deadline, "after {READY_TIMEOUT:?}, {}", join_items(&descriptions));
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    }

    /// Asks each node for its status, in the order of [`Endpoints::nodes`]. `None` means no answer in time.
    pub async fn request_statuses(&self) -> Result<Vec<Option<Status>>> {
        let mut probe = StatusProbe::start(self.endpoints.create_address_book()).await?;
        let mut running_keys: Vec<_> = (self.endpoints.list_processes().iter())
            .filter(|process| self.can_answer(&process.name))
            .map(|process| process.node.key)
            .collect();
        running_keys.dedup();
        probe.request_statuses(&running_keys, STATUS_TIMEOUT, |_| true).await;
        Ok(self.endpoints.nodes.iter().map(|node| probe.get_status(&node.key)).collect())
    }

    /// Fails, with the end of the node's log, if a node has exited other than on request.
    pub fn check_processes(&self) -> Result<()> {
        for ProcessEndpoint { name, node, .. } in self.endpoints.list_processes() {
            let mut state = self.states[&name].lock();
            if let Some(process) = state.process.as_ref().filter(|process| process.has_exited()) {
                if !self.is_exit_expected(node) {
                    return Err(create_exit_error(&self.layout, &name, process));
                }
                state.end_process()?;
            }
        }
        Ok(())
    }

    /// Reads the genesis file, with every change that the directory or one of its nodes has saved.
    pub fn load_latest_configuration(&self) -> Result<Arc<Configuration>> {
        Ok(load_latest_configuration(&self.layout)?)
    }

    /// Returns each node's membership as far as the saved changes show, in the order of [`Endpoints::nodes`].
    pub fn list_memberships(&self) -> Result<Vec<Membership>> {
        let configuration = load_latest_configuration(&self.layout)?;
        let candidate_gateways = list_candidate_gateways(&self.layout, &self.endpoints.nodes);
        let find_membership = |node: &NodeEndpoint| match candidate_gateways.contains(&node.key) {
            true => Membership::Candidate,
            false => Membership::find(&configuration, node),
        };
        Ok(self.endpoints.nodes.iter().map(find_membership).collect())
    }

    fn list_current_processes(&self) -> Result<Vec<ProcessEndpoint<'_>>> {
        let nodes = std::iter::zip(&self.endpoints.nodes, self.list_memberships()?);
        let current_nodes = nodes.filter(|(_, membership)| *membership == Membership::Current);
        Ok(current_nodes.flat_map(|(node, _)| node.list_processes()).collect())
    }

    fn select_states(&self, name: &str) -> Result<Vec<(String, &Mutex<NodeState>)>> {
        let names = self.endpoints.select_processes(name)?.into_iter().map(|process| process.name);
        Ok(names.map(|name| (name.clone(), &self.states[&name])).collect())
    }

    fn filter_states(&self, names: &BTreeSet<String>) -> impl Iterator<Item = (&String, &Mutex<NodeState>)> {
        self.states
            .iter()
            .filter(|(name, _)| names.contains(*name) || names.contains(split_process_name(name).0))
    }

    /// Returns whether the process `name` runs, or may run elsewhere.
    fn can_answer(&self, name: &str) -> bool {
        self.states[name].lock().get_running_process().is_some() || self.is_remote(name)
    }

    /// Returns the data directory of each process of `name`.
    pub fn list_data_directories(&self, name: &str) -> Result<Vec<PathBuf>> {
        let processes = self.endpoints.select_processes(name)?;
        Ok(processes.iter().map(|process| self.layout.get_data_directory(&process.name)).collect())
    }

    /// Returns the name of the first process of `gateway` that answers a call, or `None` after [`STATUS_TIMEOUT`].
    pub async fn find_active_replica(&self, gateway: &str) -> Result<Option<String>> {
        let mut probes = JoinSet::new();
        for ProcessEndpoint { name, node, address, .. } in self.endpoints.select_processes(gateway)? {
            if self.can_answer(&name) {
                let key = node.key;
                let mut probe = StatusProbe::start([(key, address.to_owned())].into_iter().collect()).await?;
                probes.spawn(async move {
                    let deadline = Instant::now() + STATUS_TIMEOUT;
                    while probe.get_status(&key).is_none() && Instant::now() < deadline {
                        probe.request_statuses(&[key], READY_POLL_INTERVAL, |_| true).await;
                    }
                    probe.get_status(&key).map(|_| name)
                });
            }
        }
        while let Some(result) = probes.join_next().await {
            if let Some(name) = result? {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    pub async fn wait_for_active_replica(&self, gateway: &str) -> Result<String> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            if let Some(name) = self.find_active_replica(gateway).await? {
                return Ok(name);
            }
            ensure!(Instant::now() < deadline, "{gateway} has no active replica after {READY_TIMEOUT:?}");
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    }

    /// Returns whether `node` is a replaced settlement node, which exits by itself.
    fn is_exit_expected(&self, node: &NodeEndpoint) -> bool {
        node.role == Role::Settlement
            && load_latest_configuration(&self.layout)
                .is_ok_and(|configuration| Membership::find(&configuration, node) == Membership::Replaced)
    }

    /// Sends SIGSTOP.
    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::STOP)
    }

    /// Blocks until SIGSTOP has taken effect, after which the node's files do not change.
    pub fn wait_until_paused(&self, name: &str) -> Result<()> {
        let deadline = Instant::now() + PAUSE_TIMEOUT;
        self.for_each_running_process(name, |process| {
            while !process.is_paused()? {
                ensure!(Instant::now() < deadline, "{name} has not paused in {PAUSE_TIMEOUT:?}");
                std::thread::sleep(PAUSE_POLL_INTERVAL);
            }
            Ok(())
        })
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::CONT)
    }

    fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        self.for_each_running_process(name, |process| process.send_signal(signal))
    }

    /// Fails if no process of `name` is running.
    fn for_each_running_process(&self, name: &str, action: impl Fn(&Process) -> Result<()>) -> Result<()> {
        let states: Vec<_> = self.select_states(name)?.into_iter().map(|(_, state)| state.lock()).collect();
        let processes: Vec<_> = states.iter().filter_map(|state| state.get_running_process()).collect();
        ensure!(!processes.is_empty(), "{name} is not running");
        processes.into_iter().try_for_each(action)
    }

    /// Sends SIGKILL and waits for the exit, after which the node's data directories may be changed.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        kill_processes(self.select_states(name)?.into_iter().map(|(_, state)| state))
    }

    /// Like [`Self::kill_node`], but signals every node before it waits for any. Fails if one has crashed earlier.
    pub fn kill_nodes(&self, names: &BTreeSet<String>) -> Result<()> {
        for (name, state) in self.filter_states(names) {
            if let Some(process) = state.lock().process.as_ref().filter(|process| process.has_exited()) {
                return Err(create_exit_error(&self.layout, name, process));
            }
        }
        kill_processes(self.filter_states(names).map(|(_, state)| state))
    }

    /// Starts the node on its data directory, after killing it if it is running. Does not wait until it is ready.
    pub fn restart_node(&self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        for (name, state) in self.select_states(name)? {
            let mut process = self.spawn_node(&name)?;
            if !self.is_owner {
                process.detach();
            }
            state.lock().process = Some(process);
        }
        Ok(())
    }

    /// Returns the current processes that run from this directory. Fails if systemd runs one, since a restart from
    /// here would take it out of its unit.
    pub(crate) fn list_restartable_processes(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for ProcessEndpoint { name, .. } in self.list_current_processes()? {
            if let Some(process) = self.states[&name].lock().get_running_process() {
                if let Some(service) = process.find_service() {
                    bail!("{name} runs under systemd; use `systemctl restart {service}`");
                }
                names.push(name);
            }
        }
        Ok(names)
    }

    /// Sends SIGTERM, and blocks until the node has exited.
    pub fn stop_node(&self, name: &str) -> Result<()> {
        stop_processes(self.select_states(name)?.into_iter().map(|(_, state)| state)).map(drop)
    }

    /// Like [`Self::stop_node`], but signals every node before it waits for any.
    pub fn stop_nodes(&self, names: &BTreeSet<String>) -> Result<()> {
        stop_processes(self.filter_states(names).map(|(_, state)| state)).map(drop)
    }

    /// Returns the usage so far, in the order of [`Endpoints::list_processes`]. It also works after [`Self::stop`].
    pub fn measure_usage(&self) -> Vec<NodeUsage> {
        let measure_process = |ProcessEndpoint { name, node, .. }| {
            let mut state = self.states[&name].lock();
            state.update_usage();
            NodeUsage {
                name,
                role: node.role,
                process_id: state.get_running_process().map(Process::get_id),
                cpu_time: state.earlier_cpu_time + state.current_cpu_time,
                peak_memory_bytes: state.peak_memory_bytes,
            }
        };
        self.endpoints.list_processes().into_iter().map(measure_process).collect()
    }

    /// Stops every node, paused ones included, and blocks until all have exited. Returns how many were running.
    pub fn stop(&self) -> Result<usize> {
        stop_processes(self.states.values())
    }
}

/// Signals every process before it waits for any.
fn kill_processes<'a>(states: impl IntoIterator<Item = &'a Mutex<NodeState>>) -> Result<()> {
    let mut states: Vec<_> = states.into_iter().map(Mutex::lock).collect();
    states.iter_mut().for_each(|state| state.update_usage());
    let mut processes = states.iter().filter_map(|state| state.process.as_ref());
    processes.try_for_each(|process| process.send_signal(Signal::KILL))?;
    states.iter_mut().try_for_each(|state| state.end_process())
}

fn stop_processes<'a>(states: impl IntoIterator<Item = &'a Mutex<NodeState>>) -> Result<usize> {
    let mut states: Vec<_> = states.into_iter().map(Mutex::lock).collect();
    states.iter_mut().for_each(|state| state.update_usage());
    let processes: Vec<_> = states.iter().filter_map(|state| state.get_running_process()).collect();
    for process in &processes {
        process.send_signal(Signal::TERM)?;
        process.send_signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for process in &processes {
        process.wait_for_exit(deadline);
    }
    let running_count = processes.len();
    states.iter_mut().try_for_each(|state| state.end_process())?;
    Ok(running_count)
}
