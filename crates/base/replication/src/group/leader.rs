//! The leader's sessions, and the path of a write from a session's queue to its commit.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc::TryRecvError},
    time::Duration,
};

use openraft::{
    Instant as _, RaftMetrics,
    async_runtime::watch::WatchReceiver,
    errors::{ClientWriteError, ForwardReason},
    impls::ProgressResponder,
    raft::ClientWriteResult,
    type_config::alias::{VoteOf, WatchReceiverOf},
};
use tokio::{
    sync::oneshot,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};
use vireo_protocol::wire::encode;

use super::{
    Raft,
    applier::Applier,
    cache_sender::send_chunks,
    handover::{wait_for_connected_peer, wait_for_disk_stall},
    holder::{Holder, SharedHolder},
    link::Link,
    membership::manage_membership,
    types::{Command, Types},
};
use crate::{
    Cache, Continuity, GroupConfig, REPLICA_COUNT, StartKind,
    session::{Authority, Burst, Callback, SessionQueue},
    storage::Context,
};

/// Further bursts join one entry while this many are uncommitted.
const MAX_UNCOMMITTED_ENTRIES: usize = 16;
/// An entry takes no further operation at this size.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// What an operation counts towards [`MAX_BATCH_BYTES`] besides its content.
const OPERATION_OVERHEAD_BYTES: usize = 32;
/// A write without a completion waits for one to join, until this long after the previous entry.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
/// Openraft rejects writes while its lease has expired, which need not end the session.
const REJECTION_RETRY_DELAY: Duration = Duration::from_millis(5);
/// Bounds each of a clean stop's two waits: for the queued writes, and for a successor.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// One term of this replica as the leader.
#[derive(Clone)]
struct Term {
    vote: VoteOf<Types>,
    metrics: WatchReceiverOf<Types, RaftMetrics<Types>>,
}

impl Term {
    /// Returns whether a quorum has acknowledged a request that was sent less than `max_age` ago.
    fn has_quorum(&self, max_age: Duration) -> bool {
        let metrics = self.metrics.borrow_watched();
        let is_acknowledged =
            metrics.last_quorum_acked.is_some_and(|time| time.into_inner().elapsed() < max_age);
        metrics.vote == self.vote
            && metrics.state.is_leader()
            && (is_acknowledged || metrics.membership_config.voter_ids().eq([metrics.id]))
    }

    /// Returns how long a session lasts without a quorum. It ends early only so that callers turn to a successor, and with
    /// fewer than three voters none can be elected without this replica.
    fn get_session_timeout(&self, group: &GroupConfig) -> Duration {
        let voter_count = self.metrics.borrow_watched().membership_config.voter_ids().count();
        if voter_count < usize::from(REPLICA_COUNT) {
            group.demotion_timeout.max(group.get_quorum_timeout())
        } else {
            group.get_quorum_timeout()
        }
    }

    /// Waits until the whole log is applied, which includes what earlier sessions have left uncommitted.
    async fn wait_until_settled(&self, max_quorum_age: Duration) {
        let mut metrics = self.metrics.clone();
        loop {
            let is_applied = {
                let metrics = metrics.borrow_and_update();
                (metrics.last_applied).is_some_and(|id| {
                    id.leader_id == self.vote.leader_id && Some(id.index) == metrics.last_log_index
                })
            };
            if is_applied && self.has_quorum(max_quorum_age) {
                return;
            }
            if metrics.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }
}

struct LeaderAuthority {
    term: Term,
    fence_timeout: Duration,
    holder: Holder,
    shared_holder: Arc<SharedHolder>,
    started_at: Instant,
    cache: Cache,
}

impl Authority for LeaderAuthority {
    fn get_holder_id(&self) -> u64 {
        self.holder.id
    }

    fn get_start_kind(&self) -> StartKind {
        if self.holder.has_active_run() { StartKind::Takeover } else { StartKind::Restart }
    }

    fn get_continuity(&self) -> Continuity {
        self.holder.get_continuity()
    }

    fn get_cache(&self) -> Option<Cache> {
        Some(self.cache.clone())
    }

    fn is_exclusive(&self) -> bool {
        self.term.has_quorum(self.fence_timeout)
    }

    fn record_activation(&self) {
        if self.is_exclusive() {
            self.shared_holder.record_activation(&self.holder, self.started_at.elapsed().as_millis() as u64);
        }
    }

    fn replace_holder_id(&self) -> bool {
        self.shared_holder.replace_holder(&self.holder, self.term.vote.into())
    }
}

/// The content of one entry. Reads alone need no command.
struct Batch {
    command: Option<Command>,
    callbacks: Vec<Callback>,
}

/// Divides a session's bursts into batches.
struct Batcher {
    queue: SessionQueue,
    /// The rest of a burst that did not fit into a batch.
    remainder: Option<Burst>,
}

impl Batcher {
    fn take_batch(&mut self) -> Result<Batch, TryRecvError> {
        let (mut joined, mut byte_count) = (Burst::default(), 0);
        let mut next_burst = Some(self.remainder.take().map_or_else(|| self.queue.take_burst(), Ok)?);
        while let Some(Burst { operations, callbacks }) = next_burst {
            let mut operations = operations.into_iter();
            while byte_count < MAX_BATCH_BYTES
                && let Some(operation) = operations.next()
            {
                byte_count += OPERATION_OVERHEAD_BYTES + operation.get_content_bytes();
                joined.operations.push(operation);
            }
            if operations.len() > 0 {
                self.remainder = Some(Burst { operations: operations.collect(), callbacks });
                break;
            }
            joined.callbacks.extend(callbacks);
            next_burst = (byte_count < MAX_BATCH_BYTES).then(|| self.queue.take_burst().ok()).flatten();
        }
        let needs_commit = !joined.operations.is_empty() || joined.has_commit_callback();
        let command = needs_commit.then(|| Command::Write(encode(&joined.operations).into()));
        Ok(Batch { command, callbacks: joined.callbacks })
    }
}

/// A batch that is in the leader's log.
struct Proposal {
    /// `None` if it awaits only earlier proposals.
    result: Option<oneshot::Receiver<ClientWriteResult<Types>>>,
    callbacks: Vec<Callback>,
}

/// Returns whether the first proposal is committed. It never completes if there is none.
async fn wait_for_commit(proposals: &mut VecDeque<Proposal>) -> bool {
    match proposals.front_mut() {
        Some(Proposal { result: Some(result), .. }) => matches!(result.await, Ok(Ok(_))),
        Some(_) => true,
        None => std::future::pending().await,
    }
}

enum Submission {
    Accepted(Proposal),
    Deferred(Batch),
    Deposed,
}

pub struct Leader<'a> {
    pub context: &'a Context,
    pub group: &'a GroupConfig,
    pub raft: &'a Raft,
    pub applier: &'a Applier,
    pub link: &'a Arc<Link>,
}

impl Leader<'_> {
    /// Serves sessions whenever this replica leads, and returns after a clean stop.
    pub async fn serve_terms(&self) {
        let stop_deadline = async {
            self.context.wait_until_stopping().await;
            sleep(STOP_TIMEOUT).await;
        };
        let serve_until_stopping = async {
            while !self.context.is_stopping() {
                tokio::select! {
                    vote = self.wait_for_vote(|vote| vote.is_some()) => self.serve_term(vote).await,
                    () = self.context.wait_until_stopping() => {}
                }
            }
        };
        tokio::select! {
            () = serve_until_stopping => {}
            () = stop_deadline => {}
        }
        self.raft.runtime_config().elect(false);
        _ = timeout(STOP_TIMEOUT, self.transfer_leadership(None)).await;
    }

    /// Waits until `is_expected` accepts the vote under which this replica leads, or `None` if it does not. It also
    /// keeps the leader's index in the status.
    async fn wait_for_vote(&self, is_expected: impl Fn(Option<VoteOf<Types>>) -> bool) -> VoteOf<Types> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let (vote, is_leader) = {
                let metrics = metrics.borrow_and_update();
                self.context.status.lock().leader_index = metrics.current_leader;
                let is_own_vote = metrics.vote.committed && metrics.vote.leader_id.node_id == metrics.id;
                (metrics.vote, is_own_vote && metrics.state.is_leader())
            };
            if is_expected(is_leader.then_some(vote)) {
                return vote;
            }
            if metrics.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }

    async fn serve_term(&self, vote: VoteOf<Types>) {
        let (term, fence_timeout) =
            (Term { vote, metrics: self.raft.metrics() }, self.group.get_fence_timeout());
        let serve_sessions = async {
            while !self.context.is_stopping() {
                tokio::select! {
                    () = term.wait_until_settled(fence_timeout) => {}
                    () = self.context.wait_until_stopping() => return,
                }
                let (holder, shared_holder) =
                    (self.link.holder.get_or_draw_holder(vote.into()), self.link.holder.clone());
                let authority = LeaderAuthority {
                    term: term.clone(),
                    fence_timeout,
                    holder,
                    shared_holder,
                    started_at: Instant::now(),
                    cache: self.link.cache.clone().with_term(vote.leader_id.term),
                };
                tracing::info!(term = vote.leader_id.term, kind = ?authority.get_start_kind(), "starting a session");
                self.serve_session(&term, self.context.start_session(authority)).await;
            }
        };
        let manage_voters = async {
            term.wait_until_settled(fence_timeout).await;
            manage_membership(self.raft, self.applier, self.link, self.group, &self.context.status).await
        };
        let [first_sender, second_sender] =
            self.group.list_peers().map(|index| send_chunks(self.link, index));
        // Each arm runs after the session has ended, which fences it before the successor starts.
        tokio::select! {
            biased;
            _ = self.wait_for_vote(|current_vote| current_vote != Some(vote)) => {}
            () = serve_sessions => {}
            () = wait_for_disk_stall(self.raft, self.group) => {
                self.transfer_leadership(None).await;
                tracing::warn!("passed the session to another replica, since only this one's disk has stalled");
            }
            (peer_index, committee) = wait_for_connected_peer(self.link, self.group, &self.context.status) => {
                self.transfer_leadership(Some(peer_index)).await;
                tracing::warn!(
                    peer_index,
                    ?committee,
                    "passed the session to a replica that reaches the settlement nodes and the lost committee"
                );
            }
            never = manage_voters => match never {},
            never = first_sender => match never {},
            never = second_sender => match never {},
        }
        self.context.status.lock().current_replicas.clear();
    }

    /// Returns when the quorum is lost, or when the session has ended and its writes are committed.
    async fn serve_session(&self, term: &Term, queue: SessionQueue) {
        let (mut batcher, mut proposals) = (Batcher { queue, remainder: None }, VecDeque::new());
        let (mut deferred_batch, mut is_queue_due, mut is_stopping) = (None, false, false);
        let mut ticks = interval(MAX_WRITE_DELAY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stop_signal = std::pin::pin!(self.context.wait_until_stopping());
        loop {
            while is_queue_due && proposals.len() < MAX_UNCOMMITTED_ENTRIES {
                let batch = match deferred_batch.take().map_or_else(|| batcher.take_batch(), Ok) {
                    Ok(batch) => batch,
                    Err(TryRecvError::Disconnected) if proposals.is_empty() => {
                        if batcher.queue.has_resigned() {
                            self.transfer_leadership(None).await;
                        }
                        return;
                    }
                    Err(error) => {
                        is_queue_due = error == TryRecvError::Disconnected;
                        break;
                    }
                };
                match self.submit_batch(term, batch).await {
                    Submission::Accepted(proposal) => {
                        proposals.push_back(proposal);
                        ticks.reset();
                    }
                    Submission::Deferred(batch) => {
                        deferred_batch = Some(batch);
                        break;
                    }
                    Submission::Deposed => return,
                }
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => is_queue_due = true,
                is_committed = wait_for_commit(&mut proposals) => {
                    let Some(proposal) = proposals.pop_front().filter(|_| is_committed) else { return };
                    self.run_callbacks(proposal.callbacks);
                }
                () = batcher.queue.wait_for_wakeup() => is_queue_due = true,
                () = &mut stop_signal, if !is_stopping => {
                    is_stopping = true;
                    batcher.queue.end_session();
                }
                () = async { sleep(REJECTION_RETRY_DELAY).await }, if deferred_batch.is_some() => {}
            }
            if !term.has_quorum(term.get_session_timeout(self.group)) {
                return tracing::warn!("ending the session, since no quorum responds");
            }
            batcher.queue.renew_activation();
        }
    }

    /// Returns only once Raft has appended or rejected `batch`, so that no later batch can pass a rejected one. Raft
    /// appends it only in `term`. What is stored of a session is therefore a prefix of its writes.
    async fn submit_batch(&self, term: &Term, batch: Batch) -> Submission {
        let Some(command) = batch.command.clone() else {
            return Submission::Accepted(Proposal { result: None, callbacks: batch.callbacks });
        };
        let (responder, mut result) = ProgressResponder::complete_only();
        let write = self.raft.write(command).responder(responder).with_leader(term.vote.leader_id);
        // Raft handles its messages in order, so it has handled the write when it runs the request.
        let (sender, barrier) = oneshot::channel();
        if write.await.is_err()
            || self.raft.external_request(|_| _ = sender.send(())).await.is_err()
            || barrier.await.is_err()
        {
            return Submission::Deposed;
        }
        let result = match result.try_recv() {
            Err(oneshot::error::TryRecvError::Empty) => Some(result),
            Ok(Ok(_)) => None,
            Ok(Err(ClientWriteError::ForwardToLeader(error)))
                if error.reason == ForwardReason::LeaseExpired =>
            {
                return Submission::Deferred(batch);
            }
            _ => return Submission::Deposed,
        };
        Submission::Accepted(Proposal { result, callbacks: batch.callbacks })
    }

    fn run_callbacks(&self, callbacks: Vec<Callback>) {
        for callback in callbacks {
            match callback {
                Callback::AfterCommit(run_callback) => run_callback(),
                Callback::AfterApply(visit_streams) => self.applier.queue_visit(visit_streams),
            }
        }
    }

    /// If this replica leads, asks `successor_index` or else the most advanced voter to take over, and waits until
    /// another replica leads.
    async fn transfer_leadership(&self, successor_index: Option<u8>) {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let is_responding = |index: &u8| {
            let time = metrics.heartbeat.as_ref().and_then(|times| *times.get(index)?);
            time.is_some_and(|time| time.into_inner().elapsed() < self.group.get_quorum_timeout())
        };
        let candidates =
            metrics.membership_config.voter_ids().filter(|index| *index != metrics.id).filter(is_responding);
        let get_progress = |index: &u8| {
            let matched_id = metrics.replication.as_ref().and_then(|ids| *ids.get(index)?);
            (
                matched_id,
                metrics.heartbeat.as_ref().and_then(|times| Some((*times.get(index)?)?.into_inner())),
            )
        };
        let Some(successor_index) = successor_index.or(candidates.max_by_key(get_progress)) else { return };
        if self.raft.trigger().transfer_leader(successor_index).await.is_ok() {
            let has_successor =
                |latest: &RaftMetrics<Types>| latest.current_leader.is_some_and(|index| index != latest.id);
            _ = self
                .raft
                .wait(Some(self.group.get_quorum_timeout()))
                .metrics(has_successor, "successor")
                .await;
        }
    }
}
