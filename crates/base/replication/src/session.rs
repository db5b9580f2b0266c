//! A period in which this replica may write, and the queue from its callers to the storage thread.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, TryRecvError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc::UnboundedSender, oneshot, watch};
use vireo_protocol::Release;
use vireo_runtime::{LogCommand, LogEntry, TableReader};

use crate::{
    Cache, ReplicaState, Status, StorageConfig, StorageError,
    streams::{Operation, Streams},
};

/// The limit on one log entry or file.
pub const MAX_WRITE_BYTES: usize = 128 << 20;
/// A writer blocks once this many bursts wait.
pub(crate) const MAX_QUEUED_BURSTS: usize = 16_384;
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartKind {
    /// An earlier session with this holder id became active, and since then at most one replica at a time was
    /// recovering. The logs therefore hold everything that was committed.
    Takeover,
    /// The logs may be older than what was committed, if more than one disk has lost data.
    Restart,
}

/// A run of sessions between which no committed write can have been lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Continuity {
    /// Random. Two sessions with one id belong to one run.
    pub id: u64,
    /// A lower bound on how long the run had lasted before this session. It is 0 after a [`StartKind::Restart`].
    pub prior_uptime_ms: u64,
}

/// Runs after every earlier operation of its session is committed.
pub(crate) enum Callback {
    AfterCommit(Box<dyn FnOnce() + Send>),
    /// Also waits until the logs and files of this replica show those operations.
    AfterApply(Box<dyn FnOnce(&Streams) + Send>),
}

#[derive(Default)]
pub(crate) struct Burst {
    pub operations: Vec<Operation>,
    pub callbacks: Vec<Callback>,
}

impl Burst {
    pub fn has_commit_callback(&self) -> bool {
        self.callbacks.iter().any(|callback| matches!(callback, Callback::AfterCommit(_)))
    }
}

/// What entitles a session to write.
pub(crate) trait Authority: Send + Sync {
    fn get_holder_id(&self) -> u64;
    fn get_start_kind(&self) -> StartKind;
    fn get_continuity(&self) -> Continuity;
    fn get_cache(&self) -> Option<Cache>;
    /// Returns whether no other replica can have a session now.
    fn is_exclusive(&self) -> bool;
    fn record_activation(&self);
    /// See [`Session::replace_holder_id`].
    fn replace_holder_id(&self) -> bool {
        false
    }
}

struct SharedState {
    config: Arc<StorageConfig>,
    status: Arc<Mutex<Status>>,
    authority: Box<dyn Authority>,
    has_ended: watch::Sender<bool>,
    has_resigned: AtomicBool,
    wakeup: Notify,
}

impl SharedState {
    fn end_session(&self) {
        let mut status = self.status.lock();
        if !self.has_ended.send_replace(true) {
            status.state = ReplicaState::Standby;
        }
        self.wakeup.notify_one();
    }
}

/// Ends the session when its last handle is dropped.
struct SessionGuard(Arc<SharedState>);

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.0.end_session();
    }
}

/// The right to write. It ends when this replica is deposed or stopped, or when all clones and writers are dropped.
///
/// The writes to one log or file take effect in the order of their calls. A write whose completion was not delivered may or
/// may not be stored. A call blocks while the queue is full.
#[derive(Clone)]
pub struct Session {
    sender: mpsc::SyncSender<Burst>,
    guard: Arc<SessionGuard>,
}

/// The storage thread's side of a [`Session`]. Dropping it ends the session.
pub(crate) struct SessionQueue {
    receiver: mpsc::Receiver<Burst>,
    guard: SessionGuard,
}

impl SessionQueue {
    pub fn open(
        config: Arc<StorageConfig>,
        status: Arc<Mutex<Status>>,
        authority: Box<dyn Authority>,
    ) -> (Self, Session) {
        status.lock().state = ReplicaState::Starting;
        let (has_ended, wakeup) = (watch::Sender::new(false), Notify::new());
        let shared = Arc::new(SharedState {
            config,
            status,
            authority,
            has_ended,
            has_resigned: false.into(),
            wakeup,
        });
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_BURSTS);
        let session = Session { sender, guard: Arc::new(SessionGuard(shared.clone())) };
        (Self { receiver, guard: SessionGuard(shared) }, session)
    }

    /// Returns `Disconnected` once the session has ended and its queue is empty.
    pub fn take_burst(&mut self) -> Result<Burst, TryRecvError> {
        let has_ended = *self.guard.0.has_ended.borrow();
        self.receiver.try_recv().map_err(|error| if has_ended { TryRecvError::Disconnected } else { error })
    }

    /// Completes after the end of the session, or after a burst that must not wait for a timer.
    pub async fn wait_for_wakeup(&mut self) {
        self.guard.0.wakeup.notified().await;
    }

    /// Repeats [`Session::mark_active`] if it was called. An active session has the whole log, whatever its peers have lost.
    pub fn renew_activation(&self) {
        if self.guard.0.status.lock().state == ReplicaState::Active {
            self.guard.0.authority.record_activation();
        }
    }

    /// Returns whether [`Session::resign`] has ended the session.
    pub fn has_resigned(&self) -> bool {
        self.guard.0.has_resigned.load(Ordering::Relaxed)
    }

    /// Refuses further bursts. The queued ones can still be taken.
    pub fn end_session(&self) {
        self.guard.0.end_session();
    }
}

impl Session {
    fn get_shared(&self) -> &SharedState {
        &self.guard.0
    }

    /// Returns a random id that the replicas share in memory. It changes once all of them have restarted.
    pub fn get_holder_id(&self) -> u64 {
        self.get_shared().authority.get_holder_id()
    }

    /// Ends the session, and makes the next one on any replica a [`StartKind::Restart`] under a new id. Returns whether
    /// this one's id came from an earlier leader.
    pub fn replace_holder_id(&self) -> bool {
        let is_inherited = self.get_shared().authority.replace_holder_id();
        self.get_shared().end_session();
        is_inherited
    }

    pub fn get_oldest_release(&self) -> Release {
        let SharedState { config, status, .. } = self.get_shared();
        let get_release =
            |index| status.lock().peer_releases.get(&index).copied().unwrap_or(Release::UNKNOWN);
        config
            .group
            .iter()
            .flat_map(|group| group.list_peers())
            .map(get_release)
            .fold(Release::CURRENT, Ord::min)
    }

    pub fn get_start_kind(&self) -> StartKind {
        self.get_shared().authority.get_start_kind()
    }

    pub fn get_continuity(&self) -> Continuity {
        self.get_shared().authority.get_continuity()
    }

    /// Returns `None` for a single replica, whose next session is in another process.
    pub fn get_cache(&self) -> Option<Cache> {
        self.get_shared().authority.get_cache()
    }

    /// Reports that the caller has finished the checks of its [`StartKind`], and serves requests.
    pub fn mark_active(&self) {
        let mut status = self.get_shared().status.lock();
        if !self.has_ended() {
            status.state = ReplicaState::Active;
            self.get_shared().authority.record_activation();
        }
    }

    /// Ends the session, and passes the next one to another replica if one responds.
    pub fn resign(&self) {
        self.get_shared().has_resigned.store(true, Ordering::Relaxed);
        self.get_shared().end_session();
    }

    pub fn has_ended(&self) -> bool {
        *self.get_shared().has_ended.borrow()
    }

    pub async fn wait_until_ended(&self) {
        _ = self.get_shared().has_ended.subscribe().wait_for(|has_ended| *has_ended).await;
    }

    /// Returns whether another replica may have a session. The caller must then hold all output that follows no commit.
    pub fn is_fenced(&self) -> bool {
        self.has_ended() || !self.get_shared().authority.is_exclusive()
    }

    pub async fn wait_until_unfenced(&self) -> Result<(), StorageError> {
        while self.is_fenced() {
            if self.has_ended() {
                return Err(StorageError::SessionEnded);
            }
            tokio::time::sleep(FENCE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns a writer of the log `name`, which delivers each `on_synced` to `completion_sender` after its commit.
    pub fn open_writer<C>(
        &self,
        name: &str,
        completion_sender: UnboundedSender<C>,
    ) -> Result<LogWriter<C>, StorageError> {
        let log = self.get_shared().config.find_log(name)?.name.into();
        Ok(LogWriter { session: self.clone(), log, completion_sender, shares_commits: false })
    }

    /// Replaces the file `name`. Once that is committed and this replica's file has `content`, `on_committed` runs on a
    /// storage thread, which it must not block.
    pub fn write_file(
        &self,
        name: &str,
        content: Vec<u8>,
        on_committed: impl FnOnce() + Send + 'static,
    ) -> Result<(), StorageError> {
        let file = self.get_shared().config.find_file(name)?.name.into();
        self.queue_burst(Burst {
            operations: vec![Operation::WriteFile { file, content }],
            callbacks: vec![Callback::AfterApply(Box::new(|_| on_committed()))],
        })
    }

    /// Like [`Self::write_file`], but blocks the calling thread until the file is committed.
    pub fn replace_file(&self, name: &str, content: Vec<u8>) -> Result<(), StorageError> {
        let (sender, receiver) = mpsc::channel();
        self.write_file(name, content, move || _ = sender.send(()))?;
        receiver.recv().map_err(|_| StorageError::SessionEnded)
    }

    /// Commits all earlier writes. Success also proves that no later session had started before this call.
    pub async fn commit_writes(&self) -> Result<(), StorageError> {
        let (sender, receiver) = oneshot::channel();
        let callbacks = vec![Callback::AfterCommit(Box::new(|| _ = sender.send(())))];
        self.queue_burst(Burst { operations: Vec::new(), callbacks })?;
        receiver.await.map_err(|_| StorageError::SessionEnded)
    }

    /// Returns the entries of the log `name`, oldest first, including this session's earlier writes.
    pub async fn read_log(&self, name: &'static str) -> Result<Vec<LogEntry>, StorageError> {
        self.read_streams(move |streams| streams.read_log(name)).await?
    }

    /// Returns an instant by which the last entry of the log `name` had been written, on any replica: that at which this one
    /// received the entry, or else opened the log.
    pub async fn read_receipt_time(&self, name: &'static str) -> Result<Instant, StorageError> {
        self.read_streams(move |streams| streams.get_receipt_time(name)).await?
    }

    /// Returns `None` if the file `name` is absent.
    pub async fn read_file(&self, name: &'static str) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_streams(move |streams| streams.read_file(name)).await?
    }

    /// Returns a reader that shows all earlier puts, and each later one from its completion. It is valid only during the session.
    pub async fn open_table(&self) -> Result<Arc<dyn TableReader>, StorageError> {
        self.read_streams(|streams| streams.table.share_reader()).await
    }

    /// Waits until the directories of the logs show all earlier writes, for a caller that scans them itself.
    pub async fn wait_until_readable(&self) -> Result<(), StorageError> {
        self.read_streams(|_| ()).await
    }

    async fn read_streams<T: Send + 'static>(
        &self,
        read_value: impl FnOnce(&Streams) -> T + Send + 'static,
    ) -> Result<T, StorageError> {
        let (sender, receiver) = oneshot::channel();
        let callbacks = vec![Callback::AfterApply(Box::new(|streams| _ = sender.send(read_value(streams))))];
        self.queue_burst(Burst { operations: Vec::new(), callbacks })?;
        receiver.await.map_err(|_| StorageError::SessionEnded)
    }

    fn queue_burst(&self, burst: Burst) -> Result<(), StorageError> {
        let is_awaited = !burst.callbacks.is_empty();
        self.send_burst(burst, is_awaited)
    }

    fn send_burst(&self, burst: Burst, is_awaited: bool) -> Result<(), StorageError> {
        let shared = self.get_shared();
        let byte_count = burst.operations.iter().map(Operation::get_content_bytes).max().unwrap_or(0);
        if byte_count > MAX_WRITE_BYTES {
            // A later write would leave a gap.
            shared.end_session();
            return Err(StorageError::WriteTooLarge { byte_count });
        }
        // In a group, a burst that nobody waits for joins the next commit, which saves three syncs.
        let is_urgent = shared.config.group.is_none() || is_awaited;
        if self.has_ended() || self.sender.send(burst).is_err() {
            return Err(StorageError::SessionEnded);
        }
        if is_urgent {
            shared.wakeup.notify_one();
        }
        Ok(())
    }
}

/// Takes the place of a `vireo_runtime::CommandSender`.
pub struct LogWriter<C> {
    session: Session,
    log: Arc<str>,
    completion_sender: UnboundedSender<C>,
    shares_commits: bool,
}

impl<C: Send + 'static> LogWriter<C> {
    /// In a group, makes the writes that have a completion wait for the next commit too, as the others do.
    pub fn with_shared_commits(self) -> Self {
        Self { shares_commits: true, ..self }
    }

    /// Queues `commands`. After an error the session has ended.
    pub fn send_commands(
        &self,
        commands: impl IntoIterator<Item = LogCommand<C>>,
    ) -> Result<(), StorageError> {
        let (mut burst, mut completions) = (Burst::default(), Vec::new());
        for command in commands {
            let log = self.log.clone();
            burst.operations.push(match command {
                LogCommand::Append { entry, retention_key, on_synced } => {
                    completions.extend(on_synced);
                    Operation::Append { log, entry, retention_key }
                }
                LogCommand::Prune { below_retention_key } => Operation::Prune { log, below_retention_key },
                LogCommand::PutRows { rows, on_stored } => {
                    let sender = self.completion_sender.clone();
                    burst.callbacks.push(Callback::AfterApply(Box::new(move |_| _ = sender.send(on_stored))));
                    Operation::PutRows(rows)
                }
            });
        }
        if !completions.is_empty() {
            let sender = self.completion_sender.clone();
            // The receiver is closed only during a shutdown.
            let deliver_completions =
                move || completions.into_iter().for_each(|value| _ = sender.send(value));
            burst.callbacks.push(Callback::AfterCommit(Box::new(deliver_completions)));
        }
        let is_awaited = !self.shares_commits && !burst.callbacks.is_empty();
        self.session.send_burst(burst, is_awaited)
    }
}
