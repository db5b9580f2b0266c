//! Sixteen nodes in this process, each with its own threads, sockets and directory, and a client of all of them.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;
use tokio::{
    runtime::Runtime,
    sync::{mpsc, oneshot},
};
use tracing_subscriber::EnvFilter;
use vireo_crypto::PublicKey;
use vireo_protocol::{
    CertifiedBlock, Configuration, EncodedSubmission, Header, StateKey, StateValue,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult, SubmitStatus},
    wire::{Envelope, Message},
};
use vireo_runtime::{
    Addresses, JOURNAL_DIRECTORY, NodeConfig, Status, StatusRequest, SystemClock, WallClock,
    raise_open_file_limit, write_json, write_key_file,
};
use vireo_settlement::{
    Marker, PENDING_DIRECTORY, PROOFS_DIRECTORY, Pack, needs_proofs, run_settlement_node_until,
};
use vireo_store::{Store, StoreOptions};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::fixtures::{
    ACCOUNT_INDEX, create_genesis, create_node_key, create_node_secret, create_top_up, sign_replacement,
};

pub const ALL_NODES: Range<usize> = 0..SETTLEMENT_NODE_COUNT;
/// The nodes that a change can admit. No other node has their addresses.
pub const SPARE_NODES: Range<usize> = SETTLEMENT_NODE_COUNT..SETTLEMENT_NODE_COUNT + 4;
/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CLIENT_KEY_INDEX: usize = 60;
/// Below the ephemeral range, so that no outbound connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 12_000..16_000;
const PORTS_PER_NETWORK: usize = 1 + 2 * SPARE_NODES.end;

/// One network runs at a time, so that the tests pass on 2 cores.
static NETWORK_LOCK: Mutex<()> = Mutex::new(());

#[derive(Default)]
struct SkewedClock {
    skew_ms: AtomicI64,
    /// The replica's thread reads the clock before each burst of inputs, so this delays all of its work.
    delay_ms: AtomicU64,
}

impl WallClock for SkewedClock {
    fn get_unix_time_ms(&self) -> u64 {
        thread::sleep(Duration::from_millis(self.delay_ms.load(Ordering::Relaxed)));
        SystemClock.get_unix_time_ms().saturating_add_signed(self.skew_ms.load(Ordering::Relaxed))
    }
}

struct Node {
    key: PublicKey,
    config: NodeConfig,
    clock: Arc<SkewedClock>,
    /// Whether the node may stop by itself.
    is_replaced: bool,
    /// Dropping the sender stops the node.
    running: Option<(oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
}

pub struct Network {
    /// With the changes that [`Network::wait_for_change`] has seen.
    pub configuration: Arc<Configuration>,
    nodes: Vec<Node>,
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    runtime: Runtime,
    next_request_id: u64,
    top_up_count: u64,
    directory: TempDir,
    _port_reservation: TcpListener,
    _lock: MutexGuard<'static, ()>,
}

fn get_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
        }
    }
}

impl Network {
    /// Starts all 16 nodes, and waits until they vote.
    pub fn start() -> Self {
        let mut network = Self::create(create_genesis());
        network.start_nodes(ALL_NODES);
        network.wait_until_ready(ALL_NODES);
        network
    }

    /// Writes the files of every node, and starts none.
    pub fn create(configuration: Arc<Configuration>) -> Self {
        let lock = NETWORK_LOCK.lock();
        let _ = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_env("VIREO_LOG")).try_init();
        raise_open_file_limit().unwrap();
        let bind_port = |port| TcpListener::bind(get_address(port)).ok();
        let reserve_block = |first_port: u16| {
            let reservation = bind_port(first_port)?;
            let mut node_ports = first_port + 1..first_port + PORTS_PER_NETWORK as u16;
            node_ports.all(|port| bind_port(port).is_some()).then_some(reservation)
        };
        let port_reservation = PORT_RANGE.step_by(PORTS_PER_NETWORK).find_map(reserve_block).unwrap();
        let first_port = port_reservation.local_addr().unwrap().port() + 1;
        let directory = tempfile::tempdir().unwrap();
        let mut addresses = Addresses::default();
        let nodes = (0..SPARE_NODES.end).map(|index| {
            let [rpc_address, consensus_address] = [0, 1].map(|offset| get_address(first_port + 2 * index as u16 + offset));
            let key = create_node_key(index).get_public_key();
            if ALL_NODES.contains(&index) {
                addresses.rpc.insert(key, rpc_address.to_string());
                addresses.consensus.insert(key, consensus_address.to_string());
            }
            let config_file = directory.path().join(format!("{index}.toml"));
            let config_text = format!(
                "name = 'node-{index}'\nrole = 'settlement'\nkey_file = '{index}.key'\ndata_directory = '{index}'\n\
                 genesis_file = 'genesis.json'\naddresses_file = 'addresses.json'\nworker_thread_count = 1\n\
                 listen_address = '{rpc_address}'\nconsensus_listen_address = '{consensus_address}'\n"
            );
            fs::write(&config_file, config_text).unwrap();
            let auditor_keys = vec![create_node_key(CLIENT_KEY_INDEX).get_public_key()];
let config = NodeConfig { auditor_keys, ..NodeConfig::load(config_file).unwrap() };
            write_key_file(&config.key_file, &create_node_secret(index)).unwrap();
            Marker::new(config.get_first_start_file(&key)).create().unwrap();
            Node { key, config, clock: Arc::default(), is_replaced: false, running: None }
        });
        let nodes: Vec<_> = nodes.collect();
        write_json(directory.path().join("genesis.json"), &*configuration).unwrap();
        write_json(directory.path().join("addresses.json"), &addresses).unwrap();

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let config = EndpointConfig {
            addresses: nodes.iter().map(|node| (node.key, node.config.listen_address.to_string())).collect(),
            ..EndpointConfig::new(create_node_key(CLIENT_KEY_INDEX))
        };
        let (endpoint, events) = runtime.block_on(Endpoint::start(config)).unwrap();
        Self {
            configuration,
            nodes,
            endpoint,
            events,
            runtime,
            next_request_id: 0,
            top_up_count: 0,
            directory,
            _port_reservation: port_reservation,
            _lock: lock,
        }
    }

    pub fn get_config(&self, index: usize) -> &NodeConfig {
        &self.nodes[index].config
    }

    pub fn start_nodes(&mut self, indexes: Range<usize>) {
        for node in &mut self.nodes[indexes] {
            let (config, clock) = (node.config.clone(), node.clock.clone());
            let (stop_sender, stop_receiver) = oneshot::channel();
            let shutdown = async { stop_receiver.await.or(Ok(())) };
            node.running = Some((
                stop_sender,
                thread::spawn(move || run_settlement_node_until(&config, clock, shutdown)),
            ));
        }
    }

    /// Stops the nodes at once, wherever they are in the protocol. A node writes nothing on its way out.
    pub fn stop_nodes(&mut self, indexes: Range<usize>) {
        let running = self.nodes[indexes].iter_mut().filter_map(|node| node.running.take());
        for handle in running.map(|(_, handle)| handle).collect::<Vec<_>>() {
            let result = handle.join();
            if !thread::panicking() {
                result.unwrap().unwrap();
            }
        }
    }

    fn get_backup_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("{index}.backup"))
    }

    /// Keeps the data of stopped node `index` for [`Self::roll_back_disk`], and leaves an empty mount point.
    pub fn unmount_disk(&self, index: usize) {
        let directory = &self.nodes[index].config.data_directory;
        fs::rename(directory, self.get_backup_directory(index))
            .and_then(|()| fs::create_dir(directory))
            .unwrap();
    }

    pub fn wipe_disk(&self, index: usize) {
        fs::remove_dir_all(&self.nodes[index].config.data_directory).unwrap();
    }

    pub fn back_up_disk(&self, index: usize) {
        copy_directory(&self.nodes[index].config.data_directory, &self.get_backup_directory(index));
    }

    pub fn roll_back_disk(&self, index: usize) {
        self.wipe_disk(index);
        fs::rename(self.get_backup_directory(index), &self.nodes[index].config.data_directory).unwrap();
    }

    /// Rebuilds the ledger of stopped node `index` from `blocks`, with a checkpoint after each.
    pub fn write_checkpoints(&self, index: usize, blocks: &[CertifiedBlock]) {
        let directory = self.nodes[index].config.data_directory.join("ledger");
        fs::remove_dir_all(&directory).unwrap();
        let options = StoreOptions { checkpoint_blocks: 1, ..StoreOptions::default() };
        let (mut store, _) = Store::open_with(directory, self.configuration.clone(), options).unwrap();
        for block in blocks {
            store.apply_block(block).unwrap();
            store.sync().unwrap();
        }
    }

    pub fn has_file(&self, index: usize, path: &str) -> bool {
        self.nodes[index].config.data_directory.join(path).exists()
    }

    pub fn delete_proofs(&self, index: usize) {
        for name in [PROOFS_DIRECTORY, PENDING_DIRECTORY] {
            fs::remove_dir_all(self.nodes[index].config.data_directory.join(name)).unwrap();
        }
    }

    /// Returns the headers of the blocks up to `last_height` that have proofs.
    pub fn list_proved_headers(&mut self, last_height: u64) -> Vec<Header> {
        let mut blocks = self.read_blocks(15, last_height);
        blocks.retain(|block| needs_proofs(&block.records));
        assert!(!blocks.is_empty());
        blocks.iter().map(|block| block.certificate.header).collect()
    }

    pub fn has_proofs(&self, index: usize, header: &Header) -> bool {
        let directory = self.nodes[index].config.data_directory.join(PROOFS_DIRECTORY);
        let proofs = Pack::read_height(&directory, header.height).unwrap();
        proofs.is_some_and(|proofs| proofs.is_input_of(header, self.configuration.get_network_id()))
    }

    /// Waits until the packs of 6 nodes hold the proofs of each height that node 15 has certified.
    pub fn wait_for_proof_copies(&mut self) {
        let height = self.get_height(15);
        for header in self.list_proved_headers(height) {
            self.retry_until(|network| {
                let holders = (0..SPARE_NODES.end).filter(|&index| network.has_proofs(index, &header));
                (holders.count() > SETTLEMENT_FAULT_BOUND).then_some(())
            });
        }
    }

    pub fn disable_snapshot_start(&mut self, index: usize) {
        self.nodes[index].config.start_from_snapshot = Some(false);
    }

    /// Passes `damage` the content, without its zero padding, of the last file of a log of stopped node `index`.
    pub fn damage_log(&self, index: usize, log_directory: &str, damage: impl FnOnce(&mut Vec<u8>)) {
        let entries = fs::read_dir(self.nodes[index].config.data_directory.join(log_directory)).unwrap();
        let path = entries.map(|entry| entry.unwrap().path()).max().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1);
        damage(&mut bytes);
        fs::write(path, bytes).unwrap();
    }

    /// Starts node `index`, which must stop by itself, and returns its error.
    pub fn start_failing_node(&mut self, index: usize) -> String {
        let shutdown = async {
            tokio::time::sleep(TEST_TIMEOUT).await;
            Ok(())
        };
        let node = &self.nodes[index];
        format!("{:#}", run_settlement_node_until(&node.config, node.clock.clone(), shutdown).unwrap_err())
    }

    pub fn skew_clock(&self, index: usize, skew_ms: i64) {
        self.nodes[index].clock.skew_ms.store(skew_ms, Ordering::Relaxed);
    }

    /// Makes every node wait for `delay_ms` before each step of its replica, as it would for a CPU.
    pub fn delay_replicas(&self, delay_ms: u64) {
        self.nodes.iter().for_each(|node| node.clock.delay_ms.store(delay_ms, Ordering::Relaxed));
    }

    fn list_running_nodes(&self) -> Vec<usize> {
        let is_running =
            |node: &Node| node.running.is_some() && self.configuration.settlement_nodes.contains(&node.key);
        (0..SPARE_NODES.end).filter(|&index| is_running(&self.nodes[index])).collect()
    }

    /// Submits the change that replaces node `index` of the genesis file by `spare_index`, until it is stored.
    pub fn submit_replacement(&mut self, index: usize, spare_index: usize) {
        let config = &self.nodes[spare_index].config;
        let addresses = [config.listen_address, config.consensus_listen_address.unwrap()];
        let submission = sign_replacement(
            &self.configuration,
            index,
            spare_index,
            addresses.map(|address| address.to_string()),
        );
        self.nodes[index].is_replaced = true;
        let running_nodes = self.list_running_nodes();
        running_nodes
            .iter()
            .for_each(|&node| self.send_message(node, &LedgerRequest::Submit(submission.clone())));
        assert_eq!(self.submit_to_node(*running_nodes.last().unwrap(), &submission), SubmitStatus::Stored);
    }

    /// Waits until node `index` serves the next change, and applies it to `configuration`.
    pub fn wait_for_change(&mut self, index: usize) {
        let change_count = self.configuration.get_change_count();
        let receipts = self.retry_until(|network| {
            network.send_message(index, &LedgerRequest::GetChanges { change_count });
            let receipts = network.receive_response(|_, response| match response {
                LedgerResponse::Changes { receipts, .. } => Some(receipts),
                _ => None,
            });
            receipts.filter(|receipts| !receipts.is_empty())
        });
        assert_eq!(self.configuration.apply_receipts(receipts, &mut rand::rng()), Ok(true));
    }

    /// Returns whether any node has saved the change after those in `configuration`.
    pub fn has_saved_next_change(&self) -> bool {
        self.nodes.iter().any(|node| {
            node.config.load_configuration().unwrap().get_change_count()
                > self.configuration.get_change_count()
        })
    }

    /// Waits until node `index` has stopped by itself.
    pub fn wait_until_stopped(&mut self, index: usize) {
        self.retry_until(|network| network.nodes[index].running.is_none().then_some(()));
    }

    /// Gives the disk of stopped node `index` to `spare_index`, as the rotation of a key does.
    pub fn move_disk(&self, index: usize, spare_index: usize) {
        let [source, destination] =
            [index, spare_index].map(|index| &self.nodes[index].config.data_directory);
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            if entry.file_name() != JOURNAL_DIRECTORY {
                fs::rename(entry.path(), destination.join(entry.file_name())).unwrap();
            }
        }
    }

    /// Calls `attempt` until it returns a value.
    #[track_caller]
    pub fn retry_until<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Option<T>) -> T {
        let started_at = Instant::now();
        loop {
            if let Some(value) = attempt(self) {
                return value;
            }
            self.wait_before_retry(started_at);
        }
    }

    /// Panics if a node has failed, or if the first attempt, at `started_at`, was [`TEST_TIMEOUT`] ago.
    #[track_caller]
    pub fn wait_before_retry(&mut self, started_at: Instant) {
        for node in &mut self.nodes {
            if let Some((_, handle)) = node.running.take_if(|(_, handle)| handle.is_finished()) {
                let result = handle.join();
                assert!(
                    node.is_replaced && matches!(result, Ok(Ok(()))),
                    "{} has stopped: {result:?}",
                    node.config.name
                );
            }
        }
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the condition does not hold within {TEST_TIMEOUT:?}");
        thread::sleep(RETRY_INTERVAL);
    }

    pub fn send_message(&self, index: usize, message: &impl Message) {
        self.endpoint.send(Envelope::new(self.nodes[index].key, message));
    }

    /// Passes each message of type `M` and its sender's index to `select`, until that returns a value.
    fn receive_response<M: Message, T>(
        &mut self,
        mut select: impl FnMut(usize, M) -> Option<T>,
    ) -> Option<T> {
        let receive = async {
            loop {
                if let TransportEvent::Message(envelope) = self.events.recv().await?
                    && let Some(index) = self.nodes.iter().position(|node| node.key == envelope.peer)
                    && let Some(value) = envelope.decode().ok().and_then(|message| select(index, message))
                {
                    return Some(value);
                }
            }
        };
        self.runtime.block_on(async { tokio::time::timeout(RESPONSE_TIMEOUT, receive).await.ok()? })
    }

    pub fn get_status(&mut self, index: usize) -> Status {
        self.retry_until(|network| {
            while network.events.try_recv().is_ok() {}
            network.send_message(index, &StatusRequest);
            network.receive_response(|sender, status| (sender == index).then_some(status))
        })
    }

    pub fn get_height(&mut self, index: usize) -> u64 {
        self.get_status(index).height.unwrap()
    }

    pub fn wait_until_ready(&mut self, indexes: Range<usize>) {
        for index in indexes {
            self.retry_until(|network| network.get_status(index).is_ready.then_some(()));
        }
    }

    /// Waits until node `index` has certified `block_count` further blocks.
    pub fn wait_for_blocks(&mut self, index: usize, block_count: u64) {
        let height = self.get_height(index) + block_count;
        self.retry_until(|network| (network.get_height(index) >= height).then_some(()));
    }

    pub fn read(&mut self, index: usize, min_height: u64, max_wait_ms: u32, query: &Query) -> ReadResult {
        let query = query.clone();
        self.send_read(
            index,
            &ReadRequest { request_id: 0, min_height, max_wait_ms, query, held_header: None },
        )
    }

    /// Sends `request` under a new id until node `index` answers.
    pub fn send_read(&mut self, index: usize, request: &ReadRequest) -> ReadResult {
        self.retry_until(|network| {
            network.next_request_id += 1;
            let expected_id = network.next_request_id;
            let request = ReadRequest { request_id: expected_id, ..request.clone() };
            network.send_message(index, &LedgerRequest::Read(request));
            network.receive_response(|_, response| match response {
                LedgerResponse::Read { request_id, result } if request_id == expected_id => Some(result),
                _ => None,
            })
        })
    }

    /// Returns the answer of node `index` to `submission`, retrying while it is busy.
    pub fn submit_to_node(&mut self, index: usize, submission: &EncodedSubmission) -> SubmitStatus {
        let expected = (index, submission.compute_digest());
        self.retry_until(|network| {
            network.send_message(index, &LedgerRequest::Submit(submission.clone()));
            let status = network.receive_response(|sender, response| match response {
                LedgerResponse::Submitted { digest, status } if (sender, digest) == expected => Some(status),
                _ => None,
            });
            status.filter(|status| !matches!(status, SubmitStatus::Busy { .. }))
        })
    }

    pub fn create_top_up(&mut self) -> EncodedSubmission {
        self.top_up_count += 1;
        create_top_up(self.top_up_count)
    }

    /// Sends `count` new top-ups to the running nodes, until 11 of them (or all, if fewer run) have stored each.
    pub fn submit_top_ups(&mut self, count: usize) {
        let submissions: Vec<_> = (0..count).map(|_| self.create_top_up()).collect();
        let digests: Vec<_> = submissions.iter().map(EncodedSubmission::compute_digest).collect();
        let running_nodes = self.list_running_nodes();
        let required_count = running_nodes.len().min(SETTLEMENT_QUORUM);
        let mut holders = vec![BTreeSet::new(); count];
        self.retry_until(|network| {
            for (submission, holders) in submissions.iter().zip(&holders) {
                for &index in running_nodes.iter().filter(|index| !holders.contains(*index)) {
                    network.send_message(index, &LedgerRequest::Submit(submission.clone()));
                }
            }
            network.receive_response(|sender, response| {
                let LedgerResponse::Submitted { digest, status: SubmitStatus::Stored } = response else {
                    return None;
                };
                holders[digests.iter().position(|expected| *expected == digest)?].insert(sender);
                holders.iter().all(|holders| holders.len() >= required_count).then_some(())
            })
        });
    }

    /// Returns the verified balance that the top-ups have credited, or `None` if node `index` is unavailable.
    pub fn read_balance(&mut self, index: usize) -> Option<u64> {
        let key = StateKey::Bond(create_node_key(ACCOUNT_INDEX).get_public_key());
        let ReadResult::State(state) = self.read(index, 0, 0, &Query::State { keys: vec![key] }) else {
            return None;
        };
        state.certificate.verify(&self.configuration, &mut rand::rng()).unwrap();
        match state.values[0] {
            Some(StateValue::Bond(balance)) => Some(balance.available),
            _ => Some(0),
        }
    }

    /// Returns the verified blocks of node `index` from height 1 to `last_height`.
    pub fn read_blocks(&mut self, index: usize, last_height: u64) -> Vec<CertifiedBlock> {
        let mut blocks = Vec::new();
        self.retry_until(|network| {
            let query = Query::Blocks { first_height: blocks.len() as u64 + 1 };
            if let ReadResult::Blocks(next_blocks) = network.read(index, 0, 500, &query) {
                blocks.extend(next_blocks);
            }
            (blocks.len() as u64 >= last_height).then_some(())
        });
        blocks.truncate(last_height as usize);
        blocks.iter().for_each(|block| block.verify(&self.configuration, &mut rand::rng()).unwrap());
        blocks
    }

    /// Waits until every running node has applied every top-up. Then checks that all of them serve the same gapless
    /// certified history, with one record for each top-up or change, and returns its headers.
    pub fn check_convergence(&mut self) -> Vec<Header> {
        let running_nodes = self.list_running_nodes();
        let expected_balance = self.top_up_count;
        for &index in &running_nodes {
            let balance = self.retry_until(|network| {
                network.read_balance(index).filter(|&balance| balance >= expected_balance)
            });
            assert_eq!(balance, expected_balance);
        }
        let last_height = self.get_height(running_nodes[0]);
        let mut histories = running_nodes.iter().map(|&index| {
            let blocks = self.read_blocks(index, last_height);
            assert_eq!(
                blocks.iter().map(|block| block.records.len() as u64).sum::<u64>(),
                expected_balance + u64::from(self.configuration.get_change_count())
            );
            blocks.iter().map(|block| block.certificate.header).collect::<Vec<_>>()
        });
        let headers = histories.next().unwrap();
        histories.for_each(|other_headers| assert_eq!(other_headers, headers));
        for pair in headers.windows(2) {
            assert_eq!(pair[1].parent, pair[0].compute_digest(self.configuration.get_network_id()));
        }
        headers
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.stop_nodes(0..SPARE_NODES.end);
    }
}
