//! The life of a settlement node across epochs.
//!
//! When its epoch ends, a node releases every thread, socket and file, and starts again from its disk with the next
//! committee. A handover therefore takes the same path as the recovery from a crash, and a crash during it is no
//! special case. `journal/reconfiguration.md` has the safety argument.

use std::{fs, io, path::PathBuf, sync::Arc, thread};

use anyhow::Context as _;
use commonware_runtime::{Runner as _, tokio::Runner};
use tokio::sync::watch;
use vireo_crypto::SigningKey;
use vireo_protocol::{
    Configuration,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_QUORUM},
};
use vireo_runtime::{Monitor, NodeConfig, WallClock, wait_for_termination};
use vireo_store::Store;

use super::{LEDGER_DIRECTORY, Node, changes::stand_by, consensus, snapshot_sync::import_snapshot};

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
        let result = run_epochs(config, &wall_clock, stop);
        result.and(shutdown_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Returns when `stop` closes, or when a quorum of the committee knows that this node is replaced.
fn run_epochs(
    config: &NodeConfig,
    wall_clock: &Arc<dyn WallClock>,
    stop: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let monitor = Monitor::start(config)?;
    let signing_key = SigningKey::from_secret(&config.load_secret()?);
    let key = signing_key.get_public_key();
    let has_been_member = |configuration: &Configuration| {
        configuration.list_epochs().iter().any(|epoch| epoch.settlement_nodes.contains(&key))
    };
    let ledger_directory = config.data_directory.join(LEDGER_DIRECTORY);
    let (mut was_serving, mut has_fetched_changes) = (false, false);
    while stop.has_changed().is_ok() {
        let configuration = config.load_genesis()?;
        let stand_by_until = |is_done: &dyn Fn(&Configuration, usize) -> bool| {
            stand_by(config, &signing_key, configuration.clone(), stop.clone(), is_done)
        };
        if !has_been_member(&configuration) {
            tracing::warn!(%key, "this key is not a settlement node's; waiting for a change that admits it");
            stand_by_until(&|configuration, _| has_been_member(configuration))?;
        } else if !configuration.settlement_nodes.contains(&key) {
            // This node may hold the only certificate of its own replacement.
            tracing::info!(%key, "this node is replaced; stopping once the new committee knows");
            return stand_by_until(&|_, informed_count| informed_count >= SETTLEMENT_QUORUM);
        } else if !config.start_from_snapshot || Store::exists(&ledger_directory) {
            was_serving = run_epoch(
                config,
                configuration,
                &signing_key,
                wall_clock,
                &monitor,
                was_serving,
                stop.clone(),
            )?;
        } else if std::mem::replace(&mut has_fetched_changes, true) {
            import_snapshot(
                &ledger_directory,
                &configuration,
                &signing_key,
                config.load_addresses()?.rpc,
                stop.clone(),
            )?;
        } else {
            stand_by_until(&|_, informed_count| informed_count > SETTLEMENT_FAULT_BOUND)?;
        }
    }
    Ok(())
}

/// Runs the current epoch of `configuration` until it ends or `stop` closes. Returns whether the node was serving.
fn run_epoch(
    config: &NodeConfig,
    configuration: Arc<Configuration>,
    signing_key: &SigningKey,
    wall_clock: &Arc<dyn WallClock>,
    monitor: &Monitor,
    was_serving: bool,
    mut stop: watch::Receiver<()>,
) -> anyhow::Result<bool> {
    let epoch = configuration.get_current_epoch();
    tracing::info!(epoch = epoch.number, base_height = epoch.get_base_height(), "starting an epoch");
    for number in 0..epoch.number {
        let directory = get_journal_directory(config, number);
        if let Err(error) = fs::remove_dir_all(&directory)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error).with_context(|| format!("cannot delete {}", directory.display()));
        }
    }
    let runner = Runner::new(consensus::create_runtime_config(&get_journal_directory(config, epoch.number)));
    let node = Node::open(config, configuration, signing_key.clone())?;
    thread::scope(|scope| {
        runner.start(|context| async move {
            tokio::select! {
                _ = stop.changed() => Ok(false),
                result = node.run(context, scope, wall_clock.clone(), monitor, was_serving) => result,
            }
        })
    })
}

fn get_journal_directory(config: &NodeConfig, epoch: u32) -> PathBuf {
    config.data_directory.join("consensus").join(epoch.to_string())
}
