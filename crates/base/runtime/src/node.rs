//! A node's process, and the plain way to run one: a single core on a local log.

use std::{path::PathBuf, sync::Arc, thread};

use anyhow::{Context, anyhow};
use tokio::sync::mpsc;
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::Configuration;
use vireo_transport::Endpoint;

use crate::{
    CommandSender, Core, CoreSetup, CoreStorage, DirectoryLock, LeaseHolder, Log, LogCommand, Monitor,
    NodeConfig, RecoveredEntries, lease::wait_for_lease, run_core, start_log_thread, wait_for_termination,
    write_changes,
};

/// What a core is constructed from.
pub struct NodeContext {
    pub secret: Secret,
    pub signing_key: SigningKey,
    pub configuration: Arc<Configuration>,
    /// Fresh entropy, different at every start.
    pub seed: Secret,
    /// The entries of the node's log, oldest first.
    pub entries: RecoveredEntries,
}

/// What outlasts the cores of one process.
pub struct NodeProcess<'a> {
    pub config: &'a NodeConfig,
    pub secret: Secret,
    pub monitor: Monitor,
    _data_lock: DirectoryLock,
}

impl<'a> NodeProcess<'a> {
    /// Locks the data directory, and starts the monitor.
    pub fn start(config: &'a NodeConfig) -> anyhow::Result<Self> {
        let (secret, _data_lock) = (config.load_secret()?, config.lock_data_directory()?);
        Ok(Self { config, secret, monitor: Monitor::start(config)?, _data_lock })
    }

    /// Returns the holder once it has the lease, and `None` after SIGTERM or SIGINT.
    fn wait_as_standby(&self) -> anyhow::Result<Option<LeaseHolder>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let takeover = runtime.block_on(async {
            tokio::select! {
                () = wait_for_termination()? => Ok(None),
                result = wait_for_lease(self.config, &self.secret) => result.map(Some),
            }
        })?;
        Ok(takeover.map(|(holder, keep_grants)| {
            thread::spawn(move || runtime.block_on(keep_grants));
            holder
        }))
    }

    pub fn create_context(
        &self,
        configuration: Arc<Configuration>,
        entries: RecoveredEntries,
    ) -> NodeContext {
        let Self { config, secret, .. } = self;
        tracing::info!(name = config.name, address = %config.listen_address, entry_count = entries.len(), "starting");
        let (signing_key, seed) = (SigningKey::from_secret(secret), Secret::generate(&mut rand::rng()));
        NodeContext { secret: secret.clone(), signing_key, configuration, seed, entries }
    }
}

struct LocalStorage<C> {
    log_sender: CommandSender<C>,
    changes_file: PathBuf,
}

impl<C> CoreStorage<C> for LocalStorage<C> {
    fn write_commands(&mut self, commands: Vec<LogCommand<C>>) {
        // If the log thread has failed, its exit stops the node.
        let _ = self.log_sender.send(commands);
    }

    fn save_changes(&mut self, configuration: &Configuration) {
        if let Err(error) = write_changes(&self.changes_file, configuration) {
            // The settlement nodes supply the changes again after a restart.
            tracing::warn!("cannot save the configuration changes: {:#}", anyhow!(error));
        }
    }
}

/// Runs the core that `create_core` returns until SIGTERM or SIGINT, or until its log fails.
///
/// Every node in the addresses file is a trusted peer, in addition to `trusted_peers`.
pub fn run_node<C: Core + 'static>(
    config: &NodeConfig,
    trusted_peers: impl IntoIterator<Item = PublicKey>,
    create_core: impl FnOnce(NodeContext) -> anyhow::Result<C>,
) -> anyhow::Result<()> {
    run_node_with_services(config, trusted_peers, create_core, async |_| Ok(()))
}

/// Like [`run_node`], and also runs `run_services` as [`run_core`] does.
pub fn run_node_with_services<C: Core + 'static>(
    config: &NodeConfig,
    trusted_peers: impl IntoIterator<Item = PublicKey>,
    create_core: impl FnOnce(NodeContext) -> anyhow::Result<C>,
    run_services: impl AsyncFnOnce(Endpoint) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let process = NodeProcess::start(config)?;
    let holder = if config.is_standby { process.wait_as_standby()? } else { Some(LeaseHolder::generate()) };
    let Some(holder) = holder else { return Ok(()) };
    let configuration = config.load_configuration()?;
    let (log, entries) = Log::open(config.data_directory.join("log"))?;
    let core = create_core(process.create_context(configuration.clone(), entries))?;
    let completions = mpsc::unbounded_channel();
    let (log_sender, mut log_exit) = start_log_thread(log, completions.0.clone())?;
    let setup = CoreSetup {
        configuration,
        trusted_peers: trusted_peers.into_iter().collect(),
        storage: Box::new(LocalStorage { log_sender, changes_file: config.get_changes_file() }),
        completions,
        holder,
    };
    let wait_for_stop = async {
        let termination = wait_for_termination()?;
        tokio::select! {
            () = termination => Ok(()),
            log_result = &mut log_exit => log_result?.context("the log has failed"),
        }
    };
    let result = run_core(&process, setup, std::future::ready(Ok(core)), run_services, wait_for_stop);
    if !log_exit.is_terminated() {
        log_exit.blocking_recv()?.context("the log has failed")?;
        tracing::info!(name = config.name, "stopped");
    }
    result
}
