//! Connects a [`crate::Replica`] to Simplex, the sockets and the disk.
//!
//! The replica shares one thread with its sockets, and Simplex another with its own, so a message wakes one thread.
//! Everything else that can block has a thread of its own: the store, the two logs, the parsing of large submissions,
//! and the reads of clients and of lagging peers.

mod abstention;
mod access;
mod block_log;
mod certificate_relay;
mod changes;
mod clock_steps;
mod consensus;
mod consensus_clock;
mod driver;
mod epochs;
mod fair_queue;
mod ingress;
mod journal_storage;
mod metrics;
mod participation;
mod reads;
mod router;
mod snapshot_download;
mod snapshot_server;
mod standby;
mod startup;
mod stopped_node;
mod store_writer;
mod submission_log;
mod view_timer;
mod vote_proof;
mod vote_registry;
mod vote_scheme;

use std::{
    collections::HashSet,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, OnceLock, mpsc as std_mpsc},
    thread::{self, Scope},
};

use anyhow::Context as _;
use commonware_runtime::Supervisor as _;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::mpsc};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::Configuration;
use vireo_runtime::{Abstention, Addresses, DiskHealth, Monitor, NodeConfig, WallClock};
use vireo_store::StoreReader;
use vireo_transport::{BoundPort, Endpoint, EndpointConfig};

pub use self::abstention::Marker;
pub use self::epochs::{run_settlement_node, run_settlement_node_until};
pub use self::stopped_node::StoppedNode;
pub(crate) use self::submission_log::PendingProofs;
pub use self::submission_log::{Entry as SubmissionLogEntry, PENDING_DIRECTORY};
use self::{
    abstention::read_abstention,
    access::Access,
    block_log::BlockLog,
    changes::LatestConfiguration,
    clock_steps::ClockStepFilter,
    consensus::{Committee, ConsensusNetwork},
    consensus_clock::ConsensusContext,
    driver::{Driver, Event, EventSender},
    ingress::Ingress,
    participation::Participation,
    reads::ReadServices,
    router::Router,
    snapshot_server::SnapshotServer,
    store_writer::OpenStore,
    submission_log::SubmissionLog,
    view_timer::ViewTimer,
    vote_proof::VoteProof,
    vote_registry::VoteRegistry,
};
use crate::{
    NodeIndex, RecoveredState, Replica, ReplicaConfig, ReplicaRecovery,
    history::{HistoryContext, HistoryService, ProofStore, RetentionPolicy},
};

/// The parsed submissions and peer messages that may wait for the replica. Their senders then block.
const NETWORK_INPUT_CAPACITY: usize = 256;
const VOTE_REPORT_CAPACITY: usize = 64;
const CHANGE_RESPONSE_CAPACITY: usize = 16;

/// What the tasks and threads of a running node share.
struct Shared {
    /// The configuration with which the node started this epoch.
    configuration: Arc<Configuration>,
    latest: LatestConfiguration,
    access: Access,
    signing_key: SigningKey,
    own_index: NodeIndex,
    endpoint: Endpoint,
    store_reader: StoreReader,
    history: Arc<HistoryContext>,
    vote_registry: VoteRegistry,
    view_timer: Arc<ViewTimer>,
    /// Set once the node has caught up after its start. Until then it refuses clients.
    serving: OnceLock<()>,
    /// Set once Simplex runs.
    voting: OnceLock<()>,
    /// Why the node does not vote, if only other nodes or a recovery can change that.
    abstention: Mutex<Option<Abstention>>,
    participation: Participation,
    disk_health: DiskHealth,
    clock_steps: Arc<ClockStepFilter>,
    ingress_refusals: metrics::IngressRefusals,
}

impl Shared {
    fn get_certified_height(&self) -> u64 {
        self.store_reader.get_certificate().map_or(0, |certificate| certificate.header.height)
    }

    fn is_serving(&self) -> bool {
        self.serving.get().is_some()
    }

    /// Until the node has backfilled, removing another could lose history.
    fn is_ready(&self) -> bool {
        self.is_voting()
            && self.participation.is_active(self.get_certified_height())
            && self.history.has_backfilled()
    }

    fn is_voting(&self) -> bool {
        self.voting.get().is_some()
    }
}

/// A node that has recovered its disk and has not accepted a connection yet.
struct Node<'a> {
    configuration: Arc<Configuration>,
    signing_key: SigningKey,
    own_index: NodeIndex,
    committee: Arc<Committee>,
    addresses: Addresses,
    auditor_keys: Vec<PublicKey>,
    changes_file: PathBuf,
    register_directory: PathBuf,
    lease_file: PathBuf,
    vote_proof: VoteProof,
    abstention: Option<Abstention>,
    port: BoundPort,
    consensus_listen_address: SocketAddr,
    worker_thread_count: usize,
    replica: Replica,
    store: &'a mut OpenStore,
    block_log: BlockLog,
    submission_log: SubmissionLog,
    proofs: Arc<ProofStore>,
    vote_registry: VoteRegistry,
    clock_steps: Arc<ClockStepFilter>,
}

impl<'a> Node<'a> {
    fn open(
        config: &NodeConfig,
        configuration: Arc<Configuration>,
        signing_key: SigningKey,
        store: &'a mut OpenStore,
        port: BoundPort,
        clock_steps: Arc<ClockStepFilter>,
    ) -> anyhow::Result<Self> {
        let own_key = signing_key.get_public_key();
        let own_index = (configuration.settlement_nodes.iter().position(|key| *key == own_key))
            .with_context(|| format!("key {own_key} is not among the settlement nodes"))?;
        let committee = Arc::new(Committee::new(&configuration, &signing_key)?);

        let (directory, addresses) = (&config.data_directory, config.load_addresses()?);
        changes::certify_epoch_end(&mut store.store, &configuration)?;
        let (block_log, blocks, peer_votes) = BlockLog::open(directory)?;
        let recovered = RecoveredState {
            certified_header: store.reader.get_certificate().map(|certificate| certificate.header),
            uncertified_headers: store.store.list_uncertified_headers(),
            blocks: blocks.clone(),
        };
        let replica_config = ReplicaConfig {
            configuration: configuration.clone(),
            signing_key: signing_key.clone(),
            own_index,
            worker_count: config.worker_thread_count,
            seed: Secret::generate(&mut rand::rng()),
        };
        let mut recovery = ReplicaRecovery::new(replica_config, recovered);
        let mut submission_log = SubmissionLog::open(directory, *configuration.get_network_id(), |record| {
            recovery.restore_submission(record)
        })?;
        let proofs = Arc::new(ProofStore::open(directory, RetentionPolicy::from_config(config))?);
        let mut unreleased_blocks =
            blocks.into_iter().filter(|block| block.height > proofs.get_released_height());
        unreleased_blocks.try_for_each(|block| submission_log.add_block(block))?;
        Ok(Self {
            abstention: read_abstention(directory, configuration.get_current_epoch().number),
            proofs,
            clock_steps,
            vote_registry: VoteRegistry::new(committee.clone(), peer_votes)?,
            configuration,
            signing_key,
            own_index,
            committee,
            addresses,
            auditor_keys: [&config.auditor_keys[..], &config.archiver_keys].concat(),
            changes_file: config.get_changes_file(),
            register_directory: directory.join("registers"),
            lease_file: directory.join("lease-holders"),
            vote_proof: VoteProof::new(config, own_key),
            port,
            consensus_listen_address: (config.consensus_listen_address)
                .context("role settlement requires consensus_listen_address")?,
            worker_thread_count: config.worker_thread_count,
            replica: recovery.finish(),
            store,
            block_log,
            submission_log,
        })
    }

    /// Runs until the epoch ends, and returns whether the node was serving. `was_serving` is that result for the
    /// previous epoch.
    async fn run<'scope>(
        self,
        context: ConsensusContext,
        replica_runtime: &Handle,
        scope: &'scope Scope<'scope, '_>,
        wall_clock: Arc<dyn WallClock>,
        monitor: &Monitor,
        was_serving: bool,
    ) -> anyhow::Result<bool>
    where
        'a: 'scope,
    {
        let journal = startup::read_journal(&context, &self.committee, &self.vote_registry).await?;
        let network = ConsensusNetwork::start(
            context.child("network"),
            &self.committee,
            self.consensus_listen_address,
            &self.addresses.consensus,
            &self.configuration,
        )
        .await?;
        let mut known_keys = list_known_keys(&self.configuration, &self.addresses);
        known_keys.extend(&self.auditor_keys);
        let registers = vireo_runtime::RegisterStore::open(self.register_directory, known_keys.clone())?;
        let endpoint_config = EndpointConfig {
            addresses: self.addresses.rpc,
            trusted_peers: known_keys.clone(),
            ..EndpointConfig::new(self.signing_key.clone())
        };
        let (endpoint, transport_events) =
            replica_runtime.spawn(Endpoint::start_on_port(endpoint_config, Some(self.port))).await??;
        endpoint.add_changed_peers(&self.configuration);
        let history_context = HistoryContext::new(
            self.configuration.clone(),
            self.own_index,
            endpoint.clone(),
            self.store.reader.clone(),
            self.submission_log.get_pending_proofs(),
            self.proofs.clone(),
        );
        let shared = Arc::new(Shared {
            history: Arc::new(history_context),
            access: Access::new(known_keys, self.auditor_keys),
            signing_key: self.signing_key,
            latest: LatestConfiguration::new(self.configuration.clone()),
            configuration: self.configuration,
            own_index: self.own_index,
            endpoint,
            store_reader: self.store.reader.clone(),
            vote_registry: self.vote_registry,
            view_timer: Arc::default(),
            serving: OnceLock::new(),
            voting: OnceLock::new(),
            abstention: Mutex::new(self.abstention),
            participation: Participation::default(),
            disk_health: monitor.get_disk_health(),
            clock_steps: self.clock_steps,
            ingress_refusals: Default::default(),
        });
        if was_serving
            && shared.get_certified_height() >= shared.configuration.get_current_epoch().get_base_height()
        {
            shared.serving.get_or_init(|| ());
        }

        let (change_responses, change_response_receiver) = mpsc::channel(CHANGE_RESPONSE_CAPACITY);
        let (events, event_receiver) = mpsc::unbounded_channel();
        let (network_inputs, network_input_receiver) = mpsc::channel(NETWORK_INPUT_CAPACITY);
        let (vote_reports, vote_report_receiver) = mpsc::channel(VOTE_REPORT_CAPACITY);
        let threads = Threads { scope, events: events.clone() };
        let reads = ReadServices::start(&threads, &shared)?;
        let history = HistoryService::start(&threads, shared.history.clone(), self.store.take_backfill())?;
        let get_prunable_heights = {
            let shared = shared.clone();
            move || (shared.get_certified_height(), self.proofs.get_released_height())
        };
        let vote_registry = shared.vote_registry.clone();
        let driver = Driver {
            replica: self.replica,
            shared: shared.clone(),
            wall_clock: wall_clock.clone(),
            worker_thread_count: self.worker_thread_count,
            store: threads.spawn_writer(
                "store",
                store_writer::create_handler(self.store, reads.clone(), history.clone()),
            )?,
            block_log: threads.spawn_writer("block-log", self.block_log.create_handler(vote_registry))?,
            submission_log: threads
                .spawn_writer("submission-log", self.submission_log.create_handler(get_prunable_heights))?,
        };
        let router = Router {
            shared: shared.clone(),
            ingress: Ingress::start(&threads, shared.clone(), network_inputs.clone())?,
            reads,
            history: history.clone(),
            registers,
            wall_clock,
            leases: vireo_runtime::LeaseTable::open(&self.lease_file)?,
            snapshots: SnapshotServer::start(&threads, shared.clone())?,
            network_inputs,
            vote_reports,
            change_responses,
        };
        let router_task = replica_runtime.spawn(router.run(transport_events));
        let driver_task =
            replica_runtime.spawn(driver.run(event_receiver, network_input_receiver, monitor.open_probes()));
        let run_consensus = async {
            if self.abstention == Some(Abstention::Sealed) {
                return startup::follow_finalizations(
                    &shared,
                    journal,
                    &self.vote_proof,
                    vote_report_receiver,
                    events,
                )
                .await;
            }
            startup::wait_for_permission(&shared, journal, &self.vote_proof, vote_report_receiver).await?;
            shared.voting.get_or_init(|| ());
            history.notify_caught_up();
            network
                .run_engine(
                    context,
                    &self.committee,
                    shared.vote_registry.clone(),
                    shared.view_timer.clone(),
                    events,
                )
                .await
        };
        tokio::select! {
            result = driver_task => result.context("the replica failed")?,
            result = run_consensus => result,
            result = router_task => result.context("the router failed")?,
            result = changes::follow_changes(&shared, self.changes_file, change_response_receiver) => result,
        }?;
        Ok(shared.is_serving())
    }
}

/// Returns the keys that get the large quotas: those of the genesis file and of the address book.
fn list_known_keys(configuration: &Configuration, addresses: &Addresses) -> HashSet<PublicKey> {
    let agents = configuration.issuers.iter().chain([&configuration.bond_issuer]);
    configuration.list_node_keys().chain(agents).chain(addresses.rpc.keys()).copied().collect()
}

/// Starts the threads of a node. Each ends when its channel closes, and an error in any of them stops the node.
pub(crate) struct Threads<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    events: EventSender,
}

impl<'scope> Threads<'scope, '_> {
    pub fn spawn(
        &self,
        name: &'static str,
        run: impl FnOnce() -> anyhow::Result<()> + Send + 'scope,
    ) -> anyhow::Result<()> {
        let events = self.events.clone();
        thread::Builder::new().name(name.into()).spawn_scoped(self.scope, move || {
            if let Err(error) = run() {
                // The driver is gone only if the node is already stopping.
                let _ = events.send(Event::Failed(error.context(format!("thread {name} failed"))));
            }
        })?;
        Ok(())
    }

    /// Starts a thread that passes all queued commands to `handle_commands` at once, so that they share one sync.
    /// The replica's own limits bound the queue.
    fn spawn_writer<C: Send + 'scope>(
        &self,
        name: &'static str,
        mut handle_commands: impl FnMut(Vec<C>) -> anyhow::Result<Option<crate::Input>> + Send + 'scope,
    ) -> anyhow::Result<std_mpsc::Sender<C>> {
        let (sender, receiver) = std_mpsc::channel();
        let events = self.events.clone();
        self.spawn(name, move || {
            while let Ok(first_command) = receiver.recv() {
                let commands = std::iter::once(first_command).chain(receiver.try_iter()).collect();
                if let Some(input) = handle_commands(commands)?
                    && events.send(Event::Input(input)).is_err()
                {
                    break;
                }
            }
            Ok(())
        })?;
        Ok(sender)
    }
}
