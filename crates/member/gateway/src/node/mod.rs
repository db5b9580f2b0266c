//! Runs one replica of a gateway as a process. A gateway without peers is a group of one.
//!
//! The process stores the gateway's logs for as long as it runs. Each time that it may also write them, it builds a core
//! from those logs, and opens the gateway's ports until that session ends. See `journal/replication.md`.

mod held_header;
mod history_check;
mod members;
mod session;
mod standby_heap;
mod storage;
mod uplink;

use std::{convert::Infallible, io, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use anyhow::Context;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use vireo_crypto::Secret;
use vireo_market::Market;
use vireo_protocol::{Configuration, NetworkId};
use vireo_replication::{
    GroupConfig, ReplicaState, StartKind, StartMode, Storage, StorageConfig, StorageError,
};
use vireo_runtime::{
    LeaseHolder, NodeConfig, NodeProcess, read_configuration, read_json, wait_for_termination,
};

pub use self::storage::create_storage_config;
use self::{
    history_check::{StoredHistory, wait_for_discarded_history},
    members::MembersSource,
    standby_heap::StandbyHeap,
    uplink::GatewayUplink,
};
use crate::{front_end::FrontEnd, venue_lists::StandbyVenues};

const STANDBY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Paces the sessions that cannot open a port.
const RESIGNATION_DELAY: Duration = Duration::from_millis(100);
/// After this many of those, a replica exits unless its gateway has been active.
const MAX_FAILED_STARTS: u32 = 10;

/// What all sessions of one process share.
struct Replica<'a> {
    process: NodeProcess<'a>,
    /// Runs what precedes a core.
    runtime: Runtime,
    /// The content of the market file and of the genesis file, to which each session applies the stored updates.
    initial_market: Market,
    initial_configuration: Arc<Configuration>,
    members_file: PathBuf,
    venues_file: PathBuf,
    /// Why a takeover by this replica would change the gateway's members or credentials.
    standby_problem: Arc<Mutex<Option<String>>>,
}

/// Runs the replica that `config` describes until SIGTERM. In each session, it calls `serve_front_end` for each front end
/// that has a listen address. An error from one stops the replica.
pub fn run_gateway_node<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    config: &NodeConfig,
    start_mode: StartMode,
    serve_front_end: impl Fn(FrontEnd) -> F,
) -> anyhow::Result<()> {
    let replica = Replica::start(config)?;
    StoredHistory::read(config, replica.initial_configuration.clone())?.check_header()?;
    let storage = Storage::start(replica.create_storage_config(start_mode)?)?;
    let (get_status, standby_problem) = (storage.create_status_reader(), replica.standby_problem.clone());
    replica.process.monitor.serve_replica_status(move || {
        let mut status = get_status();
        if status.state == ReplicaState::Standby {
            status.obstacle.clone_from(&standby_problem.lock());
        }
        status
    });
    let mut termination = pin!(replica.runtime.block_on(async { wait_for_termination() })?);
    let (mut is_terminated, mut failed_start_count) = (false, 0);
    while !is_terminated {
        let next_session = replica.runtime.block_on(async {
            tokio::select! {
                biased;
                () = &mut termination => None,
                result = storage.wait_for_session() => Some(result.context("the storage has failed")),
                error = wait_for_discarded_history(config, &replica.initial_configuration) => Some(Err(error)),
                never = replica.maintain_standby() => match never {},
            }
        });
        let Some(session) = next_session.transpose()? else { break };
        let wait_for_stop = async {
            tokio::select! {
                () = &mut termination => is_terminated = true,
                () = session.wait_until_ended() => tracing::warn!("this replica's session has ended"),
            }
            Ok(())
        };
        match replica.run_session(&session, &serve_front_end, wait_for_stop) {
            Err(error) if matches!(error.downcast_ref(), Some(StorageError::SessionEnded)) => {}
            // A predecessor on this host may not have closed the port yet, and a peer may be able to open its own.
            Err(error) if config.replica_index.is_some() && is_address_in_use(&error) => {
                failed_start_count += u32::from(session.get_start_kind() == StartKind::Restart);
                if failed_start_count == MAX_FAILED_STARTS {
                    return Err(error);
                }
                tracing::warn!("passing the session to another replica: {error:#}");
                std::thread::sleep(RESIGNATION_DELAY);
                session.resign();
            }
            // The peers may have replaced this id while a replica that still had it was cut off, and then forgotten that.
            Err(error)
                if LeaseHolder::is_refusal(&error)
                    && storage.get_status().state == ReplicaState::Starting =>
            {
                if !session.replace_holder_id() || session.get_start_kind() == StartKind::Takeover {
                    return Err(error);
                }
                tracing::warn!(
                    "requesting the lease under a new id, since that of an earlier session is refused"
                );
            }
            result => result?,
        }
    }
    storage.stop().context("the storage has failed")?;
    tracing::info!(name = config.name, "stopped");
    Ok(())
}

fn is_address_in_use(error: &anyhow::Error) -> bool {
    error
        .chain()
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| cause.kind() == io::ErrorKind::AddrInUse)
}

impl<'a> Replica<'a> {
    /// Also checks the members file, whose errors a standby would otherwise show only when it takes over.
    fn start(config: &'a NodeConfig) -> anyhow::Result<Self> {
        let members_file = config.members_file.clone().context("a gateway requires members_file")?;
        let initial_market =
            read_json(config.market_file.as_ref().context("a gateway requires market_file")?)?;
        MembersSource {
            path: members_file.clone(),
            front_end_keys: Vec::new(),
            sessions: Default::default(),
            session: None,
        }
        .read_members(&initial_market)?;
        Ok(Self {
            initial_market,
            initial_configuration: read_configuration(&config.genesis_file)?,
            members_file,
            standby_problem: Arc::default(),
            venues_file: config.get_venues_file().expect("there is a members file"),
            runtime: Builder::new_current_thread().enable_all().build()?,
            process: NodeProcess::start(config)?,
        })
    }

    /// Compares the files outside the data directory with those of the active replica, and prepares the heap for a takeover.
    async fn maintain_standby(&self) -> Infallible {
        let (data_directory, mut digest_cache) = (&self.process.config.data_directory, Default::default());
        let mut heap = StandbyHeap::default();
        loop {
            tokio::time::sleep(STANDBY_CHECK_INTERVAL).await;
            // A prune or a snapshot can remove a file meanwhile, and the next check repeats this one.
            _ = heap.prefault_for_log(data_directory);
            StandbyVenues(self.venues_file.clone()).update_file(data_directory);
            let problem = members::compare_with_active(&self.members_file, data_directory, &mut digest_cache)
                .err()
                .map(|error| format!("{error:#}"));
            let previous_problem = std::mem::replace(&mut *self.standby_problem.lock(), problem.clone());
            if let Some(problem) = problem.filter(|problem| previous_problem.as_ref() != Some(problem)) {
                tracing::warn!("{problem}");
            }
        }
    }

    fn create_storage_config(&self, start_mode: StartMode) -> anyhow::Result<StorageConfig> {
        let NodeProcess { config, secret, .. } = &self.process;
        let group =
            create_group_config(config, secret.clone(), *self.initial_configuration.get_network_id())?;
        let external_state = Some(Arc::new(StandbyVenues(self.venues_file.clone())) as _);
        let uplink = Some(Arc::new(GatewayUplink((*config).clone())) as _);
        Ok(StorageConfig {
            group: group.map(|group| GroupConfig { start_mode, external_state, uplink, ..group }),
            ..create_storage_config(&config.data_directory, config.auction_byte_budget)
        })
    }
}

/// Returns `None` for a gateway with one replica.
pub fn create_group_config(
    config: &NodeConfig,
    secret: Secret,
    network_id: NetworkId,
) -> anyhow::Result<Option<GroupConfig>> {
    let Some((index, listen_address)) = config.replica_index.zip(config.replica_listen_address) else {
        return Ok(None);
    };
    let addresses =
        config.replica_addresses.clone().try_into().ok().context("replica_addresses is invalid")?;
    Ok(Some(GroupConfig::new(index, listen_address, addresses, secret, network_id)))
}
