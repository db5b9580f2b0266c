//! One replica, which writes its logs directly. One sync covers all that arrived during the previous one.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc::TryRecvError},
    time::Duration,
};

use tokio::time::{Instant, sleep_until};

use crate::{
    Cache, Continuity, RAFT_DIRECTORY, StartKind, StorageConfig, StorageError,
    session::{Authority, Burst, Callback, MAX_QUEUED_BURSTS, SessionQueue},
    storage::Context,
    streams::{Operation, Streams},
};

/// An entry without a completion reaches the operating system at once, and the disk within this time.
const SYNC_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct SoleAuthority {
    holder_id: u64,
}

impl Authority for SoleAuthority {
    fn get_holder_id(&self) -> u64 {
        self.holder_id
    }

    fn get_start_kind(&self) -> StartKind {
        StartKind::Restart
    }

    fn get_continuity(&self) -> Continuity {
        Continuity { id: self.holder_id, prior_uptime_ms: 0 }
    }

    fn get_cache(&self) -> Option<Cache> {
        None
    }

    fn is_exclusive(&self) -> bool {
        true
    }

    fn record_activation(&self) {}
}

pub(crate) struct SingleReplica {
    streams: Streams,
}

impl SingleReplica {
    pub fn open(config: Arc<StorageConfig>) -> Result<Self, StorageError> {
        if config.data_directory.join(RAFT_DIRECTORY).exists() {
            return Err(StorageError::ReplicatedDirectory { path: config.data_directory.clone() });
        }
        Ok(Self { streams: Streams::open(config)? })
    }

    pub fn run(mut self, context: &Context) -> Result<(), StorageError> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .map_err(StorageError::Thread)?;
        let authority = SoleAuthority { holder_id: rand::random() };
        while !context.is_stopping() {
            runtime.block_on(self.serve_session(context, context.start_session(authority)))?;
        }
        Ok(())
    }

    async fn serve_session(
        &mut self,
        context: &Context,
        mut queue: SessionQueue,
    ) -> Result<(), StorageError> {
        let mut sync_deadline = None;
        loop {
            let mut bursts = Vec::new();
            let queue_state =
                (0..MAX_QUEUED_BURSTS).try_for_each(|_| queue.take_burst().map(|burst| bursts.push(burst)));
            if !bursts.is_empty() {
                sync_deadline.get_or_insert_with(|| Instant::now() + SYNC_DELAY);
                self.write_bursts(bursts)?;
            }
            let has_ended = queue_state == Err(TryRecvError::Disconnected);
            if has_ended {
                self.streams.sync_logs(|_| true)?;
                return self.streams.delete_obsolete_segments();
            }
            if sync_deadline.take_if(|deadline| *deadline <= Instant::now()).is_some() {
                let is_durable = self.streams.sync_without_awaiting_archives()?;
                sync_deadline = (!is_durable).then(|| Instant::now() + SYNC_DELAY);
                self.streams.delete_obsolete_segments()?;
            }
            tokio::select! {
                biased;
                () = context.wait_until_stopping() => queue.end_session(),
                () = std::future::ready(()), if queue_state.is_ok() => {}
                () = queue.wait_for_wakeup() => {}
                () = sleep_until(sync_deadline.unwrap_or_else(Instant::now)), if sync_deadline.is_some() => {}
            }
        }
    }

    /// A completion syncs only its own log, so that an archive does not delay it.
    fn write_bursts(&mut self, bursts: Vec<Burst>) -> Result<(), StorageError> {
        let (mut awaited_logs, mut awaits_all_logs) = (BTreeSet::new(), false);
        for burst in &bursts {
            for operation in &burst.operations {
                if let Operation::PutRows(_) = operation {
                    // The rows are durable at once, and must not precede the earlier entries.
                    self.streams.sync_without_awaiting_archives()?;
                }
                self.streams.apply_operation(operation, Instant::now().into_std())?;
            }
            match burst.operations.first().filter(|_| burst.has_commit_callback()) {
                Some(Operation::Append { log, .. } | Operation::Prune { log, .. }) => {
                    _ = awaited_logs.insert(&**log)
                }
                _ => awaits_all_logs |= burst.has_commit_callback(),
            }
        }
        self.streams.sync_logs(|name| awaits_all_logs || awaited_logs.contains(name))?;
        self.streams.flush_logs()?;
        for callback in bursts.into_iter().flat_map(|burst| burst.callbacks) {
            match callback {
                Callback::AfterCommit(run_callback) => run_callback(),
                Callback::AfterApply(run_callback) => run_callback(&self.streams),
            }
        }
        Ok(())
    }
}
