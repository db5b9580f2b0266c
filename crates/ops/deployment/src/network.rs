//! Starts, controls, measures and stops the processes of a network.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use vireo_protocol::Configuration;
use vireo_runtime::{Addresses, Role, Status, lock_directory, raise_open_file_limit, read_json};

use crate::{
    Endpoints, Layout, Membership, NodeEndpoint,
    marker::remove_incomplete_marker,
    membership::load_latest_configuration,
    ports::PortBlock,
    probe::StatusProbe,
    process::{FAULTY_NODE_SUBCOMMAND, NODE_SUBCOMMAND, Process, create_command, create_exit_error},
};

const READY_TIMEOUT: Duration = Duration::from_secs(300);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is still running this long after SIGTERM gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_NAMES_IN_ERROR: usize = 8;

/// What a node has used, over all of its processes that a [`Network`] has seen.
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

/// A network on this machine. Dropping it kills the processes that it has started, unless they are detached.
pub struct Network {
    layout: Layout,
    endpoints: Endpoints,
    /// The nodes of `endpoints.json`, which precede those that have joined since.
    stored_node_count: usize,
    executable: PathBuf,
    /// Whether the processes started from here die with this one.
    is_owner: bool,
    /// In the order of `endpoints.nodes`.
    nodes: Vec<Mutex<NodeState>>,
    /// `None` if processes that were already running hold the reservation.
    ports: Option<PortBlock>,
    /// By node name, for the nodes that start with injected faults.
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
        Self::launch(directory, executable, true, prepare).await
    }

    /// Like [`Network::start`], but once all nodes are ready they keep running until they are stopped.
    pub async fn start_detached(directory: &Path, executable: &Path) -> Result<Self> {
        let (network, ()) = Self::launch(directory, executable, false, |_| Ok(())).await?;
        network.nodes.iter().for_each(|node| node.lock().process.iter_mut().for_each(Process::detach));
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
        let nodes = endpoints.nodes.iter().map(|node| processes.remove(&layout.get_config_file(&node.name)));
        let nodes = nodes.map(|process| Mutex::new(NodeState { process, ..NodeState::default() })).collect();
        Ok(Self {
            layout,
            endpoints,
            stored_node_count,
            executable: std::env::current_exe()?,
            is_owner: false,
            nodes,
            ports: None,
            faults_files: BTreeMap::new(),
        })
    }

    async fn launch<T>(
        directory: &Path,
        executable: &Path,
        is_owner: bool,
        prepare: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(Self, T)> {
        ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
        let _lock = lock_directory(directory)?;
        let mut network = Self { executable: executable.to_owned(), is_owner, ..Self::attach(directory)? };
        remove_incomplete_marker(&network.layout)?;
        if network.endpoints.has_movable_ports
            && network.nodes.iter().all(|node| node.lock().process.is_none())
        {
            network.ports = Some(PortBlock::reserve_for_network(&network.layout)?);
            network.endpoints = Endpoints::load(directory)?;
        }
        let prepared = prepare(&mut network)?;
        let memberships = network.list_memberships()?;
        for ((node, state), membership) in
            std::iter::zip(&network.endpoints.nodes, &network.nodes).zip(memberships)
        {
            let mut state = state.lock();
            match state.get_running_process() {
                Some(process) => process.send_signal(Signal::CONT)?,
                None if network.is_remote(&node.name) || membership != Membership::Current => {}
                None => state.process = Some(network.spawn_node(&node.name)?),
            }
        }
        network.wait_until_ready().await?;
        Ok((network, prepared))
    }

    /// Returns whether node `name` runs from another directory, so that only its answers show its state.
    pub fn is_remote(&self, name: &str) -> bool {
        let is_added = || self.endpoints.nodes[self.stored_node_count..].iter().any(|node| node.name == name);
        (!self.endpoints.has_movable_ports || is_added()) && !self.layout.has_node(name)
    }

    fn spawn_node(&self, name: &str) -> Result<Process> {
        let faults_file = self.faults_files.get(name);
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

    /// Waits until every current node that runs on this machine reports that it is ready. Fails as soon as one exits.
    pub async fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_height(0).await
    }

    /// Like [`Self::wait_until_ready`], and each of those nodes that follows the ledger must have block `min_height`.
    pub async fn wait_for_height(&self, min_height: u64) -> Result<()> {
        let is_ready =
            |status: &Status| status.is_ready && status.height.is_none_or(|height| height >= min_height);
        let deadline = Instant::now() + READY_TIMEOUT;
        let mut probe = StatusProbe::start(self.endpoints.create_address_book()).await?;
        let memberships = self.list_memberships()?;
        loop {
            self.check_processes()?;
            let (keys, names): (Vec<_>, Vec<_>) = std::iter::zip(&self.endpoints.nodes, &self.nodes)
                .zip(&memberships)
                .filter(|((_, state), membership)| {
                    **membership == Membership::Current && state.lock().process.is_some()
                })
                .filter(|((node, _), _)| !probe.get_status(&node.key).as_ref().is_some_and(is_ready))
                .map(|((node, _), _)| (node.key, node.name.as_str()))
                .unzip();
            if keys.is_empty() {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{} nodes are not ready after {READY_TIMEOUT:?}, including {}",
                names.len(),
                names[..names.len().min(MAX_NAMES_IN_ERROR)].join(", ")
            );
            probe.request_statuses(&keys, READY_POLL_INTERVAL, is_ready).await;
        }
    }

    /// Asks each node for its status, in the order of [`Endpoints::nodes`]. `None` means no answer in time.
    pub async fn request_statuses(&self) -> Result<Vec<Option<Status>>> {
        let mut probe = StatusProbe::start(self.endpoints.create_address_book()).await?;
        let running_keys: Vec<_> = std::iter::zip(&self.endpoints.nodes, &self.nodes)
            .filter(|(node, state)| {
                state.lock().get_running_process().is_some() || self.is_remote(&node.name)
            })
            .map(|(node, _)| node.key)
            .collect();
        probe.request_statuses(&running_keys, STATUS_TIMEOUT, |_| true).await;
        Ok(self.endpoints.nodes.iter().map(|node| probe.get_status(&node.key)).collect())
    }

    /// Fails, with the end of the node's log, if a node has exited other than on request.
    pub fn check_processes(&self) -> Result<()> {
        for (node, state) in std::iter::zip(&self.endpoints.nodes, &self.nodes) {
            let mut state = state.lock();
            if let Some(process) = state.process.as_ref().filter(|process| process.has_exited()) {
                if !self.is_exit_expected(node) {
                    return Err(create_exit_error(&self.layout, &node.name, process));
                }
                state.end_process()?;
            }
        }
        Ok(())
    }

    /// Returns each node's membership as far as the saved changes show, in the order of [`Endpoints::nodes`].
    pub fn list_memberships(&self) -> Result<Vec<Membership>> {
        let configuration = load_latest_configuration(&self.layout)?;
        Ok(self.endpoints.nodes.iter().map(|node| Membership::find(&configuration, node)).collect())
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
        let state = self.nodes[self.endpoints.get_node_index(name)?].lock();
        let deadline = Instant::now() + PAUSE_TIMEOUT;
        while !state.get_running_process().with_context(|| format!("{name} is not running"))?.is_paused()? {
            ensure!(Instant::now() < deadline, "{name} has not paused in {PAUSE_TIMEOUT:?}");
            std::thread::sleep(PAUSE_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::CONT)
    }

    fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        let state = self.nodes[self.endpoints.get_node_index(name)?].lock();
        state.get_running_process().with_context(|| format!("{name} is not running"))?.send_signal(signal)
    }

    /// Sends SIGKILL and waits for the exit, after which the node's data directory may be changed.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        self.nodes[self.endpoints.get_node_index(name)?].lock().end_process()
    }

    /// Like [`Self::kill_node`], but signals every node before it waits for any. Fails if one has crashed earlier.
    pub fn kill_nodes(&self, names: &BTreeSet<String>) -> Result<()> {
        let mut states = Vec::new();
        for (node, state) in std::iter::zip(&self.endpoints.nodes, &self.nodes) {
            if names.contains(&node.name) {
                let mut state = state.lock();
                if let Some(process) = state.process.as_ref().filter(|process| process.has_exited()) {
                    return Err(create_exit_error(&self.layout, &node.name, process));
                }
                state.update_usage();
                states.push(state);
            }
        }
        let mut processes = states.iter().filter_map(|state| state.process.as_ref());
        processes.try_for_each(|process| process.send_signal(Signal::KILL))?;
        states.iter_mut().try_for_each(|state| state.end_process())
    }

    /// Starts the node on its data directory, after killing it if it is running. Does not wait until it is ready.
    pub fn restart_node(&self, name: &str) -> Result<()> {
        let mut state = self.nodes[self.endpoints.get_node_index(name)?].lock();
        state.end_process()?;
        let process = state.process.insert(self.spawn_node(name)?);
        if !self.is_owner {
            process.detach();
        }
        Ok(())
    }

    /// Returns the names of the current nodes that run from this directory. Fails if systemd runs one, since a restart
    /// from here would take it out of its unit.
    pub fn list_restartable_nodes(&self) -> Result<Vec<&str>> {
        let mut names = Vec::new();
        for ((node, state), membership) in
            std::iter::zip(&self.endpoints.nodes, &self.nodes).zip(self.list_memberships()?)
        {
            if let Some(process) =
                state.lock().get_running_process().filter(|_| membership == Membership::Current)
            {
                if let Some(service) = process.find_service() {
                    bail!("{} runs under systemd; use `systemctl restart {service}`", node.name);
                }
                names.push(node.name.as_str());
            }
        }
        Ok(names)
    }

    /// Sends SIGTERM, and blocks until the node has exited.
    pub fn stop_node(&self, name: &str) -> Result<()> {
        stop_processes(std::slice::from_ref(&self.nodes[self.endpoints.get_node_index(name)?])).map(drop)
    }

    /// Returns each node's usage so far, in the order of [`Endpoints::nodes`]. It also works after [`Self::stop`].
    pub fn measure_usage(&self) -> Vec<NodeUsage> {
        let measure_node = |(node, state): (&NodeEndpoint, &Mutex<NodeState>)| {
            let mut state = state.lock();
            state.update_usage();
            NodeUsage {
                name: node.name.clone(),
                role: node.role,
                process_id: state.get_running_process().map(Process::get_id),
                cpu_time: state.earlier_cpu_time + state.current_cpu_time,
                peak_memory_bytes: state.peak_memory_bytes,
            }
        };
        std::iter::zip(&self.endpoints.nodes, &self.nodes).map(measure_node).collect()
    }

    /// Stops every node, paused ones included, and blocks until all have exited. Returns how many were running.
    pub fn stop(&self) -> Result<usize> {
        stop_processes(&self.nodes)
    }
}

fn stop_processes(nodes: &[Mutex<NodeState>]) -> Result<usize> {
    let mut states: Vec<_> = nodes.iter().map(Mutex::lock).collect();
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
