//! The life of a settlement node across epochs.
//!
//! When its epoch ends, a node releases every thread and socket, and starts again from its disk with the next
//! committee. Only the store stays open. A handover therefore takes the same path as the recovery from a crash, and
//! a crash during it is no special case. `journal/reconfiguration.md` has the safety argument.

use std::{io, sync::Arc, thread};

use anyhow::Context as _;
use commonware_runtime::{Runner as _, tokio::Runner};
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
};
use vireo_crypto::SigningKey;
use vireo_protocol::{
    Configuration,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_QUORUM},
};
use vireo_runtime::{Monitor, NodeConfig, WallClock, wait_for_termination};
use vireo_store::Store;
use vireo_transport::BoundPort;

use super::{
    Node,
    clock_steps::ClockStepFilter,
    consensus,
    consensus_clock::ConsensusContext,
    journal_storage::JournalStorage,
    snapshot_download::{SnapshotProgress, import_snapshot},
    standby::stand_by,
    store_writer::OpenStore,
    vote_proof::VoteProof,
};

pub(super) const LEDGER_DIRECTORY: &str = "ledger";

/// Runs a settlement node until SIGTERM or SIGINT, or until it is replaced. `wall_clock` stamps and checks blocks.
pub fn run_settlement_node(config: &NodeConfig, wall_clock: Arc<dyn WallClock>) -> anyhow::Result<()> {
    run_settlement_node_until(config, wall_clock, async {
        wait_for_termination()?.await;
        Ok(())
    })
}

/// Runs a settlement node on the calling thread, which must be outside any async runtime, until `shutdown`
/// completes or the node is replaced. Every thread, socket and file of the node is released on return.
pub fn run_settlement_node_until(
    config: &NodeConfig,
    wall_clock: Arc<dyn WallClock>,
    shutdown: impl Future<Output = anyhow::Result<()>> + Send,
) -> anyhow::Result<()> {
    let _directory_lock = config.lock_data_directory()?;
    // Each epoch has a runtime of its own, and `shutdown` outlives them all.
    let shutdown_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (stop_sender, stop) = watch::channel(());
    let wait_for_shutdown = async move {
        tokio::select! {
            result = shutdown => result,
            () = stop_sender.closed() => Ok(()),
        }
    };
    thread::scope(|scope| {
        let shutdown_thread = scope.spawn(move || shutdown_runtime.block_on(wait_for_shutdown));
        let result = Process::new(config, wall_clock, stop).and_then(Process::run_epochs);
        result.and(shutdown_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Starts the thread of the replica and its sockets. Dropping the returned sender drops its tasks, which closes the
/// channels that keep the other threads of `scope` running.
fn start_replica_runtime<'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
    thread::Builder::new()
        .name("replica".into())
        .spawn_scoped(scope, move || runtime.block_on(stop_receiver))?;
    Ok((handle, stop_sender))
}

/// What outlasts an epoch.
struct Process<'a> {
    config: &'a NodeConfig,
    signing_key: SigningKey,
    vote_proof: VoteProof,
    wall_clock: Arc<dyn WallClock>,
    clock_steps: Arc<ClockStepFilter>,
    monitor: Monitor,
    /// Closes when the node must stop.
    stop: watch::Receiver<()>,
    /// Opening a store replays its log since the last checkpoint, which would be most of a handover's time.
    store: Option<OpenStore>,
    was_serving: bool,
}

impl<'a> Process<'a> {
    fn new(
        config: &'a NodeConfig,
        wall_clock: Arc<dyn WallClock>,
        stop: watch::Receiver<()>,
    ) -> anyhow::Result<Self> {
        let (signing_key, monitor) =
            (SigningKey::from_secret(&config.load_secret()?), Monitor::start(config)?);
        let vote_proof = VoteProof::new(config, signing_key.get_public_key());
        vote_proof.verify(config.load_configuration()?.get_current_epoch().number)?;
        let clock_steps = Arc::new(ClockStepFilter::start());
        Ok(Self {
            config,
            signing_key,
            vote_proof,
            wall_clock,
            clock_steps,
            monitor,
            stop,
            store: None,
            was_serving: false,
        })
    }

    /// Returns when `stop` closes, or when a quorum of the committee knows that this node is replaced.
    fn run_epochs(mut self) -> anyhow::Result<()> {
        let (config, key) = (self.config, self.signing_key.get_public_key());
        let has_been_member = |configuration: &Configuration| {
            configuration.list_epochs().iter().any(|epoch| epoch.settlement_nodes.contains(&key))
        };
        let ledger_directory = config.data_directory.join(LEDGER_DIRECTORY);
        let (mut has_fetched_changes, mut needs_snapshot) =
            (false, config.start_from_snapshot.unwrap_or(true));
        let snapshot_progress = SnapshotProgress::register();
        while self.stop.has_changed().is_ok() {
            let (configuration, stop) = (config.load_configuration()?, self.stop.clone());
            let signing_key = &self.signing_key;
            if !has_been_member(&configuration) {
                tracing::warn!(%key, "this key is not a settlement node's; waiting for a change that admits it");
                stand_by(config, signing_key, configuration, stop, |latest, _| has_been_member(latest))?;
            } else if !configuration.settlement_nodes.contains(&key) {
                // This node may hold the only certificate of its own replacement.
                tracing::info!(%key, "this node is replaced; stopping once the new committee knows");
                return stand_by(config, signing_key, configuration, stop, |_, count| {
                    count >= SETTLEMENT_QUORUM
                });
            } else if !needs_snapshot || Store::exists(&ledger_directory) {
                snapshot_progress.set_ratio(1.0);
                self.run_epoch(configuration)?;
            } else if std::mem::replace(&mut has_fetched_changes, true) {
                needs_snapshot = false;
                import_snapshot(
                    config,
                    signing_key,
                    configuration,
                    &ledger_directory,
                    &snapshot_progress,
                    stop,
                )?;
            } else {
                stand_by(config, signing_key, configuration, stop, |_, count| {
                    count > SETTLEMENT_FAULT_BOUND
                })?;
            }
        }
        Ok(())
    }

    /// Runs the current epoch of `configuration` until it ends or `stop` closes.
    fn run_epoch(&mut self, configuration: Arc<Configuration>) -> anyhow::Result<()> {
        let epoch = configuration.get_current_epoch();
        tracing::info!(epoch = epoch.number, base_height = epoch.get_base_height(), "starting an epoch");
        let has_all_votes = self.vote_proof.verify(epoch.number)?;
        let port = BoundPort::bind(self.config.listen_address)?;
        let journal_directory = self.vote_proof.get_journal_directory(epoch.number);
        let runner = Runner::new(consensus::create_runtime_config(&journal_directory));
        let journal =
            JournalStorage::open(&journal_directory).context("cannot open the consensus journal")?;
        let store = match self.store.take().filter(|store| store.is_reusable) {
            Some(store) => store,
            None => {
                OpenStore::open(&self.config.data_directory.join(LEDGER_DIRECTORY), configuration.clone())?
            }
        };
        if has_all_votes {
            self.vote_proof.establish(epoch.number)?;
        }
        self.vote_proof.delete_earlier_journals(epoch.number)?;
        let node = Node::open(
            self.config,
            configuration,
            self.signing_key.clone(),
            self.store.insert(store),
            port,
            self.clock_steps.clone(),
        )?;
        let (stop, monitor) = (&mut self.stop, &self.monitor);
        let (wall_clock, was_serving) = (self.wall_clock.clone(), self.was_serving);
        self.was_serving = thread::scope(|scope| {
            let (replica_runtime, _replica_guard) = &start_replica_runtime(scope)?;
            runner.start(|context| async move {
                journal.import_files(&context).await.context("cannot import the consensus journal")?;
                let context = ConsensusContext::new(context, journal);
                tokio::select! {
                    _ = stop.changed() => Ok(false),
                    result = node.run(context, replica_runtime, scope, wall_clock, monitor, was_serving) => result,
                }
            })
        })?;
        Ok(())
    }
}
