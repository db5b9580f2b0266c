//! Openraft's state machine, and the thread that applies committed entries to the [`Store`].
//!
//! A commit does not wait for that thread, and wakes it only after a pause: the entry is durable in the Raft log. The thread runs
//! at an interval while entries arrive, when a backlog has built up, and before anything reads the logs.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
        mpsc,
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use futures_util::{Stream, StreamExt};
use openraft::{
    RaftSnapshotBuilder, Snapshot,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    directory::Checkpoint,
    raft_log::RaftLog,
    store::Store,
    types::{AppliedState, Command, Entry, Payload, Types},
};
use crate::{Status, StorageError, streams::Streams};

/// Other processes read the logs too, such as the export of a disclosure just after its trade.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(100);
/// A backlog of this size wakes the thread.
const WAKEUP_BYTES: usize = 1 << 20;
/// Commits wait for a backlog of this size.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A checkpoint follows this many applied bytes, even before its interval has passed.
const CHECKPOINT_BYTES: usize = 16 << 20;

/// The checkpoint of a received snapshot, whose content is in the incoming directory. A local snapshot has none, since its
/// content is captured only when a peer accepts it.
pub type SnapshotData = Option<Checkpoint>;

type StoreFunction = Box<dyn FnOnce(&mut Store) -> Result<(), StorageError> + Send>;

enum Task {
    Apply(Entry),
    Call(StoreFunction),
    Stop,
}

#[derive(Default)]
struct SharedState {
    /// Includes the entries that are queued for the thread.
    committed: Mutex<AppliedState>,
    durable: Mutex<AppliedState>,
    backlog_bytes: AtomicUsize,
    /// Whether the next entry must wake the thread.
    is_idle: AtomicBool,
    thread: OnceLock<Thread>,
}

pub struct ApplierWorker {
    store: Store,
    raft_log: RaftLog,
    shared: Arc<SharedState>,
    tasks: mpsc::Receiver<Task>,
}

impl ApplierWorker {
    /// Returns after [`Applier::stop_worker`] or a storage error.
    pub fn run(mut self, checkpoint_interval: Duration) -> Result<(), StorageError> {
        let (mut checkpoint_time, mut applied_bytes) = (Instant::now(), 0);
        let mut has_new_entries = false;
        loop {
            match self.tasks.try_recv() {
                Ok(Task::Apply(entry)) => {
                    self.store.apply_entry(&entry, self.raft_log.get_receipt_time(entry.id.index))?;
                    self.shared.backlog_bytes.fetch_sub(entry.estimate_bytes(), Ordering::Relaxed);
                    applied_bytes += entry.estimate_bytes();
                    has_new_entries = true;
                }
                Ok(Task::Call(run_function)) => {
                    self.store.streams.flush_logs()?;
                    run_function(&mut self.store)?;
                }
                Ok(Task::Stop) | Err(mpsc::TryRecvError::Disconnected) => {
                    return self.store.write_checkpoint();
                }
                Err(mpsc::TryRecvError::Empty) => {
                    self.store.streams.flush_logs()?;
                    if let Some(remaining_time) = checkpoint_interval.checked_sub(checkpoint_time.elapsed()) {
                        self.wait_for_tasks(std::mem::take(&mut has_new_entries), remaining_time);
                        continue;
                    }
                    applied_bytes = CHECKPOINT_BYTES;
                }
            }
            if applied_bytes >= CHECKPOINT_BYTES {
                self.store.write_checkpoint()?;
                self.shared.durable.lock().clone_from(&self.store.get_checkpoint().state);
                (checkpoint_time, applied_bytes) = (Instant::now(), 0);
            }
        }
    }

    fn wait_for_tasks(&self, is_busy: bool, timeout: Duration) {
        self.shared.is_idle.store(!is_busy, Ordering::SeqCst);
        // An entry that precedes the flag does not wake the thread.
        let is_idle = !is_busy && self.shared.backlog_bytes.load(Ordering::SeqCst) == 0;
        thread::park_timeout(if is_idle { timeout } else { timeout.min(MAX_APPLY_DELAY) });
    }
}

#[derive(Clone)]
pub struct Applier {
    shared: Arc<SharedState>,
    status: Arc<Mutex<Status>>,
    tasks: mpsc::Sender<Task>,
}

impl Applier {
    pub fn new(store: Store, raft_log: RaftLog, status: Arc<Mutex<Status>>) -> (Self, ApplierWorker) {
        let (shared, (sender, tasks)) = (Arc::<SharedState>::default(), mpsc::channel());
        let applier = Self { shared: shared.clone(), status, tasks: sender };
        applier.reset_state(&store.get_checkpoint().state);
        (applier, ApplierWorker { store, raft_log, shared, tasks })
    }

    /// Names the thread that runs the [`ApplierWorker`].
    pub fn set_thread(&self, thread: Thread) {
        _ = self.shared.thread.set(thread);
    }

    pub fn stop_worker(&self) {
        self.send_urgent_task(Task::Stop);
    }

    pub fn get_committed_state(&self) -> AppliedState {
        self.shared.committed.lock().clone()
    }

    fn reset_state(&self, state: &AppliedState) {
        self.shared.committed.lock().clone_from(state);
        self.shared.durable.lock().clone_from(state);
        self.publish_state(state, true);
    }

    fn publish_state(&self, state: &AppliedState, may_change_voters: bool) {
        let mut status = self.status.lock();
        status.committed_index = state.last_id.map(|id| id.index);
        if may_change_voters {
            (status.voters, status.marked_voters) = (state.list_voters(), state.marked_voters.clone());
        }
    }

    fn wake_thread(&self) {
        self.shared.thread.get().into_iter().for_each(Thread::unpark);
    }

    fn send_urgent_task(&self, task: Task) {
        // If the thread has failed, its error stops the replica.
        _ = self.tasks.send(task);
        self.wake_thread();
    }

    /// Runs `visit_streams` on the thread, once the logs and files show every committed entry.
    pub fn queue_visit(&self, visit_streams: Box<dyn FnOnce(&Streams) + Send>) {
        self.send_urgent_task(Task::Call(Box::new(|store| {
            visit_streams(&store.streams);
            Ok(())
        })));
    }

    /// Runs `function` on the thread, after every committed entry. Its error stops the replica.
    pub async fn call_store<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Store) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let (sender, receiver) = oneshot::channel();
        self.send_urgent_task(Task::Call(Box::new(|store| {
            function(store).map(|value| _ = sender.send(value))
        })));
        receiver.await.map_err(|_| StorageError::Stopped)
    }

    /// Returns the size of the backlog.
    fn queue_entry(&self, entry: Entry) -> usize {
        let mut state = self.shared.committed.lock();
        state.record_entry(&entry);
        self.publish_state(&state, !matches!(entry.payload, Payload::Command(Command::Write(_))));
        let byte_count = entry.estimate_bytes();
        let backlog_bytes = self.shared.backlog_bytes.fetch_add(byte_count, Ordering::SeqCst) + byte_count;
        _ = self.tasks.send(Task::Apply(entry));
        backlog_bytes
    }

    fn describe_durable_state(&self) -> SnapshotOf<Types, SnapshotData> {
        Snapshot { meta: self.shared.durable.lock().create_snapshot_meta(), snapshot: None }
    }
}

/// Openraft purges no entry after its snapshot, which here is the last checkpoint.
impl RaftSnapshotBuilder<Types> for Applier {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        Ok(self.describe_durable_state())
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let meta = self.get_committed_state().create_snapshot_meta();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.next().await.transpose()? {
            let backlog_bytes = self.queue_entry(entry.into());
            responder.into_iter().for_each(|responder| responder.send(()));
            if backlog_bytes >= MAX_BACKLOG_BYTES {
                self.call_store(|_| Ok(())).await.map_err(io::Error::other)?;
            } else if backlog_bytes >= WAKEUP_BYTES || self.shared.is_idle.swap(false, Ordering::SeqCst) {
                self.wake_thread();
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, data: SnapshotData) -> io::Result<()> {
        let checkpoint = data.ok_or_else(|| io::Error::other("a local snapshot cannot be installed"))?;
        let state = checkpoint.state.clone();
        self.call_store(|store| store.install_snapshot(checkpoint)).await.map_err(io::Error::other)?;
        self.reset_state(&state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        Ok(Some(self.describe_durable_state()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}
