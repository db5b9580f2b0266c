//! One of three replicas.
//!
//! It has three threads. `storage` runs openraft and the sockets, `raft-log` syncs the Raft log, and `applier` writes the
//! logs and files. A change of lineage stops all of that, and starts it again with a new recovery.

mod applier;
mod cache_sender;
mod client;
mod directory;
mod duplicates;
mod handover;
mod holder;
mod leader;
mod link;
mod membership;
mod messages;
mod pacer;
mod raft_log;
mod recovery;
mod server;
mod snapshot;
mod start_alone;
mod store;
mod types;

use std::{cell::Cell, convert::Infallible, sync::Arc, thread::JoinHandle, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use openraft::{SnapshotPolicy, async_runtime::watch::WatchReceiver};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use self::{
    applier::Applier,
    client::Network,
    directory::{Checkpoint, Directory},
    duplicates::ProcessId,
    leader::Leader,
    link::Link,
    pacer::FollowerPacer,
    raft_log::RaftLog,
    recovery::{Decision, Position, decide_recovery},
    server::{Server, VoteGate},
    snapshot::SnapshotSender,
    store::Store,
    types::{EntryId, Lineage, Types},
};
pub use self::{messages::ReplicaMessage, recovery::Obstacle, store::apply_raft_log};
use crate::{
    GroupConfig, ReplicaState, StartMode, Status, StorageConfig, StorageError,
    storage::{Context, spawn_thread},
};

type Raft = openraft::Raft<Types, Applier>;

const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// An obstacle is logged once a recovery has taken this long, since the replicas never start at the same time.
const OBSTACLE_WARNING_DELAY: Duration = Duration::from_secs(3);
const MAX_PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// The handles of a converted directory.
#[derive(Clone)]
struct Disk {
    raft_log: RaftLog,
    applier: Applier,
}

/// Why Raft and the threads of the disk stop.
enum Exit {
    Stop,
    FoundLineage,
    AdoptLineage(Lineage),
    /// The recovery starts over with an id above this one.
    SupersedeProcess(ProcessId),
}

pub(crate) struct Group {
    config: GroupConfig,
    directory: Arc<Directory>,
}

impl Group {
    pub fn open(storage_config: Arc<StorageConfig>, config: GroupConfig) -> Result<Self, StorageError> {
        Ok(Self { directory: Arc::new(Directory::open(storage_config, &config)?), config })
    }

    pub fn run(self, context: &Context) -> Result<(), StorageError> {
        let mut start_mode = self.config.start_mode;
        create_runtime()?.block_on(duplicates::check_own_address(&self.config))?;
        if start_mode == StartMode::Alone {
            create_runtime()?.block_on(start_alone::check_start_alone(&self.directory, &self.config))?;
            tracing::warn!("starting alone, which supersedes the data of both peers");
            Store::found_lineage(self.directory.clone(), &self.config, true)?;
        }
        let mut process_id = ProcessId::default().generate_successor();
        loop {
            let start_mode = std::mem::replace(&mut start_mode, StartMode::WithPeers);
            let exit = self.run_lineage(context, start_mode, process_id);
            *context.status.lock() = Status::default();
            match exit? {
                Exit::Stop => return Ok(()),
                Exit::SupersedeProcess(id) => process_id = id.generate_successor(),
                Exit::FoundLineage => Store::found_lineage(self.directory.clone(), &self.config, false)?,
                Exit::AdoptLineage(lineage) => self.directory.adopt_lineage(lineage)?,
            }
        }
    }

    fn run_lineage(
        &self,
        context: &Context,
        start_mode: StartMode,
        process_id: ProcessId,
    ) -> Result<Exit, StorageError> {
        let runtime = create_runtime()?;
        let (checkpoint, thread_exit) = (self.directory.recover_checkpoint()?, Arc::new(Notify::new()));
        let lineage = checkpoint.as_ref().map(|checkpoint| checkpoint.lineage);
        let has_unconverted_entries = checkpoint.is_none() && self.directory.has_log_entries()?;
        let (disk, threads) = checkpoint
            .map(|checkpoint| self.open_disk(context, checkpoint, &thread_exit))
            .transpose()?
            .unzip();
        let exit = runtime.block_on(async {
            let (link, receiver) =
                Link::start(&self.config, lineage, process_id, context.status.clone()).await?;
            let server = Arc::new(Server::new(
                link,
                disk.clone(),
                has_unconverted_entries,
                self.config.external_state.clone(),
                self.config.uplink.clone(),
                context.status.clone(),
            ));
            let replica = Replica {
                context,
                config: &self.config,
                server: &server,
                started_at: Instant::now(),
                has_running_peers: Cell::new(false),
            };
            tokio::select! {
                exit = tokio::spawn(server.clone().serve_requests(receiver)) => {
                    exit.unwrap_or(Err(StorageError::Stopped))
                }
                () = thread_exit.notified() => Err(StorageError::Stopped),
                exit = replica.run(start_mode) => exit,
            }
        });
        drop(runtime);
        if let Some(Disk { raft_log, applier }) = disk {
            raft_log.stop_writer();
            applier.stop_worker();
        }
        let results = Vec::from_iter(threads.into_iter().flatten().map(JoinHandle::join));
        // A thread's error is the cause of any other.
        results.into_iter().try_for_each(|result| result.unwrap_or(Err(StorageError::Stopped))).and(exit)
    }

    fn open_disk(
        &self,
        context: &Context,
        checkpoint: Checkpoint,
        thread_exit: &Arc<Notify>,
    ) -> Result<(Disk, [DiskThread; 2]), StorageError> {
        let GroupConfig { retained_raft_bytes, checkpoint_interval, .. } = self.config;
        let path = self.directory.get_raft_log_path(checkpoint.lineage);
        let (raft_log, writer) = RaftLog::open(&path, retained_raft_bytes, checkpoint.state.last_id)?;
        let (applier, worker) = Applier::new(
            Store::open(self.directory.clone(), checkpoint)?,
            raft_log.clone(),
            context.status.clone(),
        );
        let log_thread = spawn_disk_thread("raft-log", thread_exit.clone(), move || writer.run())?;
        let applier_thread =
            spawn_disk_thread("applier", thread_exit.clone(), move || worker.run(checkpoint_interval))?;
        applier.set_thread(applier_thread.thread().clone());
        Ok((Disk { raft_log, applier }, [log_thread, applier_thread]))
    }
}

fn create_runtime() -> Result<tokio::runtime::Runtime, StorageError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(StorageError::Thread)
}

type DiskThread = JoinHandle<Result<(), StorageError>>;

fn spawn_disk_thread(
    name: &str,
    thread_exit: Arc<Notify>,
    run_thread: impl FnOnce() -> Result<(), StorageError> + Send + 'static,
) -> Result<DiskThread, StorageError> {
    spawn_thread(name, move || run_thread().inspect_err(|_| thread_exit.notify_one()))
}

/// The life of a replica within one lineage.
struct Replica<'a> {
    context: &'a Context,
    config: &'a GroupConfig,
    server: &'a Server,
    started_at: Instant,
    /// Whether both peers had recovered when they first answered.
    has_running_peers: Cell<bool>,
}

impl Replica<'_> {
    async fn run(&self, start_mode: StartMode) -> Result<Exit, StorageError> {
        let decision = tokio::select! {
            () = self.context.wait_until_stopping() => return Ok(Exit::Stop),
            () = std::future::ready(()), if start_mode == StartMode::Alone => Decision::Join { vote: None, min_id: None },
            decision = self.wait_for_decision(), if start_mode == StartMode::WithPeers => decision,
        };
        let (vote, min_id, disk) = match (decision, &self.server.disk) {
            (Decision::Join { vote, min_id }, Some(disk)) => (vote, min_id, disk),
            (Decision::FoundLineage, _) => return Ok(Exit::FoundLineage),
            (Decision::AdoptLineage(lineage), _) => return Ok(Exit::AdoptLineage(lineage)),
            _ => {
                return Err(StorageError::ForeignHistory {
                    path: self.context.config.data_directory.clone(),
                });
            }
        };
        if let Some(vote) = vote {
            disk.raft_log.sync_vote(vote).await.map_err(StorageError::from_raft)?;
        }
        let (link, snapshots) = (&self.server.link, Arc::new(SnapshotSender::new(disk.applier.clone())));
        let pacer = Arc::new(FollowerPacer::new(self.context.status.clone()));
        let network = Network { link: link.clone(), snapshots: snapshots.clone(), pacer };
        let (index, raft_config) = (self.config.replica_index, create_raft_config(self.config)?);
        let raft = Raft::new(index, raft_config, network, disk.raft_log.clone(), disk.applier.clone()).await;
        let raft = raft.map_err(StorageError::from_raft)?;
        let raft = self.server.raft.get_or_init(|| raft);
        let serve_as_member = async {
            tokio::select! {
                () = self.catch_up(min_id) => {}
                () = self.context.wait_until_stopping() => return,
            }
            let (context, group) = (self.context, self.config);
            let leader = Leader { context, group, raft, applier: &disk.applier, link };
            tokio::join!(self.enable_elections(raft), leader.serve_terms());
        };
        tokio::select! {
            () = serve_as_member => Ok(Exit::Stop),
            Err(error) = self.purge_raft_log(raft, &disk.raft_log, &snapshots) => Err(error),
        }
    }

    /// Asks each peer for its position until the answers allow a decision other than to wait.
    async fn wait_for_decision(&self) -> Decision {
        let fetch_position = async |peer_index: u8, delay: Duration, is_first: bool| {
            sleep(delay).await;
            (peer_index, self.server.fetch_position(peer_index, is_first).await)
        };
        let mut answers = self.config.list_peers().map(|index| (index, None::<Position>));
        let mut requests = FuturesUnordered::from_iter(
            self.config
                .list_peers()
                .map(|index| fetch_position(index, Duration::ZERO, self.server.raft.get().is_none())),
        );
        let mut logged_obstacle = None;
        loop {
            let (peer_index, position) =
                requests.next().await.expect("each response is followed by a request");
            requests.push(fetch_position(peer_index, RECOVERY_POLL_INTERVAL, position.is_none()));
            // An answer stays valid if its peer stops afterwards.
            for (_, answer) in
                answers.iter_mut().filter(|(index, _)| *index == peer_index && position.is_some())
            {
                answer.clone_from(&position);
            }
            let obstacle =
                match decide_recovery(self.config.replica_index, &self.server.get_position(), &answers) {
                    Decision::WaitForAnswer { replica_index } => {
                        let address = self.config.replica_addresses[replica_index as usize].clone();
                        Obstacle::SilentPeer { replica_index, address }
                    }
                    Decision::Wait(obstacle) => obstacle,
                    decision => {
                        let is_running = |(_, answer): &(_, Option<Position>)| {
                            answer.as_ref().is_some_and(|peer| peer.is_recovered)
                        };
                        // Peers that recover while this replica catches up have no older cache than its own.
                        if self.server.raft.get().is_none() {
                            self.has_running_peers.set(answers.iter().all(is_running));
                        }
                        if answers.iter().flat_map(|(_, answer)| answer).any(|peer| !peer.is_recovered) {
                            self.server.link.holder.record_interruption();
                        }
                        return decision;
                    }
                };
            // Once Raft runs, the answers can only lower the minimum.
            if self.server.raft.get().is_some() {
                continue;
            }
            if self.started_at.elapsed() > OBSTACLE_WARNING_DELAY
                && logged_obstacle.as_ref() != Some(&obstacle)
            {
                tracing::warn!("cannot recover yet: {obstacle}");
                logged_obstacle = Some(obstacle.clone());
            }
            self.context.status.lock().obstacle = Some(obstacle);
        }
    }

    /// Opens the vote gate in two steps: after one leader lease, and once the log has reached `min_id`.
    async fn catch_up(&self, min_id: Option<EntryId>) {
        self.context.status.lock().obstacle = Some(Obstacle::MissingEntries);
        sleep_until(self.started_at + self.config.get_leader_lease()).await;
        let min_id = Cell::new(min_id);
        let lower_minimum = async {
            loop {
                *self.server.vote_gate.lock() = VoteGate::Minimum(min_id.get());
                sleep(RECOVERY_POLL_INTERVAL).await;
                if let Decision::Join { min_id: reported_id, .. } = self.wait_for_decision().await {
                    min_id.set(min_id.get().min(reported_id));
                }
            }
        };
        let reach_minimum = async {
            while self.server.get_position().last_id < min_id.get() {
                sleep(RECOVERY_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = reach_minimum => {}
            () = lower_minimum => {}
        }
        *self.server.vote_gate.lock() = VoteGate::Open;
        let mut status = self.context.status.lock();
        (status.state, status.obstacle) = (ReplicaState::Standby, None);
    }

    /// Two running peers get the time for an election of their own, since only they have the [`crate::Cache`].
    async fn enable_elections(&self, raft: &Raft) {
        let delay = self.config.get_leader_lease() * 3 * u32::from(self.has_running_peers.get());
        let run_elections = async {
            sleep_until(self.started_at + delay).await;
            raft.runtime_config().elect(true);
            self.replace_disconnected_leaders(raft).await
        };
        tokio::select! {
            biased;
            () = self.context.wait_until_stopping() => {}
            () = run_elections => {}
        }
    }

    /// Starts an election as soon as the lease of a leader whose connection has closed allows one. Openraft waits for
    /// another election timeout, in which a slow leader can resume. It ignores the trigger if the lease has been renewed.
    async fn replace_disconnected_leaders(&self, raft: &Raft) {
        let mut disconnected_peer = self.server.link.disconnected_peer.subscribe();
        while disconnected_peer.changed().await.is_ok() {
            let peer_index = *disconnected_peer.borrow_and_update();
            if peer_index == raft.server_metrics().borrow_watched().current_leader {
                // The other follower may have received the leader's last request a little later.
                sleep(self.config.get_leader_lease() + self.config.election_timeout / 10).await;
                _ = raft.trigger().elect(true).await;
            }
        }
    }

    /// Purges the entries that a checkpoint covers, beyond the retained size. Returns only if Raft has failed.
    async fn purge_raft_log(
        &self,
        raft: &Raft,
        raft_log: &RaftLog,
        snapshots: &SnapshotSender,
    ) -> Result<Infallible, StorageError> {
        loop {
            sleep(self.config.checkpoint_interval.min(MAX_PURGE_INTERVAL)).await;
            raft.metrics().borrow_watched().running_state.clone().map_err(StorageError::from_raft)?;
            if let Some(index) = raft_log.find_purge_index(self.config.retained_raft_bytes)
                && !snapshots.is_sending()
            {
                // The purge stops at the checkpoint that the previous round has reported as a snapshot.
                raft.trigger().snapshot().await.map_err(StorageError::from_raft)?;
                raft.trigger().purge_log(index).await.map_err(StorageError::from_raft)?;
            }
        }
    }
}

fn create_raft_config(group: &GroupConfig) -> Result<Arc<openraft::Config>, StorageError> {
    let timeout_ms = group.election_timeout.as_millis() as u64;
    let config = openraft::Config {
        election_timeout_min: timeout_ms * 4 / 3,
        // Openraft takes this as the leader's lease, too.
        election_timeout_max: group.get_leader_lease().as_millis() as u64,
        // Heartbeats are most of an idle group's CPU time. Their longest gap is the sum of these two, which must be below
        // `election_timeout_min`, and a round trip below the fence timeout.
        heartbeat_interval: timeout_ms * 14 / 15,
        heartbeat_min_interval: Some(timeout_ms * 3 / 10),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        enable_elect: false,
        enable_pre_vote: Some(true),
        // That election would precede the recovery.
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        broadcast_submitted_on_append: Some(true),
        ..openraft::Config::default()
    };
    Ok(Arc::new(config.validate().map_err(StorageError::from_raft)?))
}

#[cfg(test)]
mod test_support {
    use std::path::Path;

    use vireo_crypto::Secret;

    use super::*;
    use crate::{FileSpec, LogSpec};

    /// Returns the configuration of two logs with tiny segments and two files, all in `root`.
    pub fn create_configs(root: &Path) -> (Arc<StorageConfig>, GroupConfig) {
        let addresses = [1, 2, 3].map(|port| format!("127.0.0.1:{port}"));
        let (listen_address, secret) = (addresses[0].parse().unwrap(), Secret::from_bytes([1; 32]));
        let group =
            GroupConfig::new(0, listen_address, addresses, secret, vireo_protocol::NetworkId([0; 32]));
        let config = StorageConfig {
            data_directory: root.to_owned(),
            logs: ["first", "second"].map(|name| LogSpec { segment_bytes: 100, ..LogSpec::new(name) }).into(),
            files: ["first.json", "second.json"].map(|name| FileSpec { name, path: root.join(name) }).into(),
            group: Some(group.clone()),
        };
        (Arc::new(config), group)
    }
}
