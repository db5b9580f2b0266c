//! The handle of the storage thread.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use vireo_runtime::{REPLICA_COUNT, ReplicaState, ReplicaStatus};

use crate::{
    Obstacle, Session, StorageConfig, StorageError,
    group::Group,
    session::{Authority, SessionQueue},
    single::SingleReplica,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub state: ReplicaState,
    /// Why a recovery is waiting.
    pub obstacle: Option<Obstacle>,
    /// The winner of the last election that this replica knows of, which may have stopped since.
    pub leader_index: Option<u8>,
    /// The index of the last committed Raft entry that this replica knows.
    pub committed_index: Option<u64>,
    /// The replicas that vote. It is empty without Raft.
    pub voters: BTreeSet<u8>,
    /// The replicas that are known to hold every commit. Any replica can start with one of them as its only peer.
    pub marked_voters: BTreeSet<u8>,
    /// Known only on the leader: the replicas that respond and have caught up, including itself.
    pub current_replicas: BTreeSet<u8>,
    /// By index, as of each peer's last message.
    pub peer_releases: BTreeMap<u8, vireo_protocol::Release>,
}

/// What the storage thread shares with its [`Storage`].
pub(crate) struct Context {
    pub config: Arc<StorageConfig>,
    pub status: Arc<Mutex<Status>>,
    sessions: mpsc::UnboundedSender<Result<Session, StorageError>>,
    is_stopping: watch::Receiver<bool>,
}

impl Context {
    pub fn start_session(&self, authority: impl Authority + 'static) -> SessionQueue {
        let (queue, session) =
            SessionQueue::open(self.config.clone(), self.status.clone(), Box::new(authority));
        _ = self.sessions.send(Ok(session));
        queue
    }

    pub fn is_stopping(&self) -> bool {
        *self.is_stopping.borrow()
    }

    pub async fn wait_until_stopping(&self) {
        _ = self.is_stopping.clone().wait_for(|is_stopping| *is_stopping).await;
    }
}

/// One replica. Dropping it is a clean stop.
pub struct Storage {
    /// `None` without Raft.
    replica_index: Option<u8>,
    status: Arc<Mutex<Status>>,
    sessions: tokio::sync::Mutex<mpsc::UnboundedReceiver<Result<Session, StorageError>>>,
    is_stopping: watch::Sender<bool>,
    thread: Option<JoinHandle<()>>,
}

impl Storage {
    /// Starts the storage thread. It refuses an invalid `config` or another replica's directory, and then changes no file.
    pub fn start(config: StorageConfig) -> Result<Self, StorageError> {
        config.check_values()?;
        let replica_index = config.group.as_ref().map(|group| group.replica_index);
        let (config, status) = (Arc::new(config), Arc::<Mutex<Status>>::default());
        let run_replica: Box<dyn FnOnce(&Context) -> _ + Send> = match config.group.clone() {
            Some(group_config) => {
                let group = Group::open(config.clone(), group_config)?;
                Box::new(move |context| group.run(context))
            }
            None => {
                let replica = SingleReplica::open(config.clone())?;
                Box::new(move |context| replica.run(context))
            }
        };
        let ((session_sender, sessions), is_stopping) =
            (mpsc::unbounded_channel(), watch::Sender::new(false));
        let context = Context {
            config,
            status: status.clone(),
            sessions: session_sender,
            is_stopping: is_stopping.subscribe(),
        };
        let thread = spawn_thread("storage", move || {
            if let Err(error) = run_replica(&context) {
                _ = context.sessions.send(Err(error));
            }
        })?;
        Ok(Self { replica_index, status, sessions: sessions.into(), is_stopping, thread: Some(thread) })
    }

    /// Waits until this replica may write, which is at once if it is the only one. The previous session must have ended.
    ///
    /// After an error the process must stop. Cancel safe.
    pub async fn wait_for_session(&self) -> Result<Session, StorageError> {
        let mut sessions = self.sessions.lock().await;
        loop {
            let session = sessions.recv().await.ok_or(StorageError::Stopped)??;
            if !session.has_ended() {
                return Ok(session);
            }
        }
    }

    pub fn get_status(&self) -> Status {
        self.status.lock().clone()
    }

    /// Returns a function that describes this replica to an operator, from any thread.
    pub fn create_status_reader(&self) -> impl Fn() -> ReplicaStatus + Send + Sync + use<> {
        let (replica_index, status) = (self.replica_index, self.status.clone());
        move || {
            let Status { state, obstacle, leader_index, voters, current_replicas, .. } =
                status.lock().clone();
            match replica_index {
                Some(replica_index) => ReplicaStatus {
                    replica_index,
                    replica_count: REPLICA_COUNT,
                    state,
                    obstacle: obstacle.as_ref().map(Obstacle::to_string),
                    leader_index,
                    voters,
                    current_replicas,
                },
                None => ReplicaStatus {
                    replica_count: 1,
                    state,
                    leader_index: Some(0),
                    voters: [0].into(),
                    current_replicas: [0].into(),
                    ..ReplicaStatus::default()
                },
            }
        }
    }

    /// Ends the session, commits its queued writes if a quorum responds, transfers the leadership, and syncs the logs.
    /// Returns a failure that [`Self::wait_for_session`] has not reported.
    pub fn stop(mut self) -> Result<(), StorageError> {
        self.join_thread()
    }

    fn join_thread(&mut self) -> Result<(), StorageError> {
        self.is_stopping.send_replace(true);
        self.thread.take().map_or(Ok(()), JoinHandle::join).map_err(|_| StorageError::Stopped)?;
        let sessions = self.sessions.get_mut();
        std::iter::from_fn(|| sessions.try_recv().ok()).try_for_each(|result| result.map(drop))
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        if let Err(error) = self.join_thread() {
            tracing::error!(error = &error as &dyn std::error::Error, "the storage has failed");
        }
    }
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    run_thread: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>, StorageError> {
    thread::Builder::new().name(name.into()).spawn(run_thread).map_err(StorageError::Thread)
}
