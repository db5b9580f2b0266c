//! What an endpoint keeps for one peer: its outbound queue, its connections and its quotas.
//!
//! A peer has at most one inbound and one outbound connection. Both are read, and the older one is written.
//! After simultaneous dials both therefore stay open, and neither side loses or reorders a message.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, task::AbortHandle, time::Instant};
use vireo_crypto::PublicKey;

use crate::{
    EndpointConfig, PeerQuota,
    frame::{Frame, get_charged_bytes},
    handshake::InstanceId,
    inbound::InboundBudget,
};

/// A write stops taking frames from the queue at this size, so that the remainder can still expire.
const MAX_WRITE_BYTES: usize = 256 << 10;
/// The capacity that an empty queue keeps, in frames.
const IDLE_QUEUE_CAPACITY: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
    /// The peer is in this process.
    Local,
}

pub(crate) type ConnectionId = u64;

struct Connection {
    id: ConnectionId,
    direction: Direction,
    instance_id: InstanceId,
    established_at: Instant,
    /// Wakes the task that waits for frames to write.
    waker: Option<Waker>,
    tasks: Option<ConnectionTasks>,
}

/// The tasks that read and write a connection. Dropping this aborts them, which closes it.
pub(crate) struct ConnectionTasks(pub(crate) [AbortHandle; 2]);

impl Drop for ConnectionTasks {
    fn drop(&mut self) {
        self.0.iter().for_each(AbortHandle::abort);
    }
}

/// Identifies a connection to the task that serves it.
pub(crate) struct Registration {
    pub(crate) id: ConnectionId,
    pub(crate) is_first: bool,
    pub(crate) has_replaced: bool,
}

/// Counts for all endpoints of the process.
pub(crate) static DROPPED_MESSAGE_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct PeerState {
    queue: VecDeque<(Instant, Frame)>,
    queued_bytes: usize,
    /// Oldest first.
    connections: Vec<Connection>,
    next_connection_id: ConnectionId,
    has_dialer: bool,
    /// When the first message after the last received frame was queued, or the silence was last signalled, and the
    /// number of received frames then.
    silent_since: Option<(Instant, u64)>,
}

impl PeerState {
    fn pop_frame(&mut self) -> Option<Frame> {
        let (_, frame) = self.queue.pop_front()?;
        self.queued_bytes -= get_charged_bytes(frame.payload.len());
        Some(frame)
    }

    fn drop_expired_frames(&mut self, now: Instant, max_age: Duration) {
        while self.queue.front().is_some_and(|(queued_at, _)| now - *queued_at > max_age) {
            self.pop_frame();
            DROPPED_MESSAGE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn wake_writer(&mut self) {
        if let Some(waker) = self.connections.first_mut().and_then(|connection| connection.waker.take()) {
            waker.wake();
        }
    }
}

#[derive(Clone)]
pub(crate) struct PeerLimits {
    pub(crate) quota: PeerQuota,
    pub(crate) inbound_budget: Arc<InboundBudget>,
    /// Whether the peer is exempt from the rate that untrusted peers share.
    pub(crate) is_trusted: bool,
}

pub(crate) struct Peer {
    pub(crate) key: PublicKey,
    /// No other lock is taken while it is held.
    pub(crate) limits: Mutex<PeerLimits>,
    /// Maintained for untrusted peers only.
    pub(crate) last_received_at: Mutex<Instant>,
    max_queue_age: Duration,
    silence_timeout: Duration,
    received_frame_count: AtomicU64,
    silence: Notify,
    state: Mutex<PeerState>,
}

impl Peer {
    pub(crate) fn new(key: PublicKey, limits: PeerLimits, config: &EndpointConfig) -> Self {
        Self {
            key,
            limits: Mutex::new(limits),
            last_received_at: Mutex::new(Instant::now()),
            max_queue_age: config.max_queue_age,
            silence_timeout: config.silence_timeout,
            received_frame_count: AtomicU64::new(0),
            silence: Notify::new(),
            state: Mutex::default(),
        }
    }

    /// Queues `frame` unless the queue is full. Returns whether the caller must start a dialer.
    pub(crate) fn push_frame(&self, frame: Frame) -> bool {
        let now = Instant::now();
        let mut state = self.state.lock();
        let frame_count = self.count_received_frames();
        let silence =
            state.silent_since.filter(|(_, count)| *count == frame_count).map(|(since, _)| now - since);
        if silence.is_none_or(|silence| silence >= self.silence_timeout) {
            state.silent_since = Some((now, frame_count));
            if silence.is_some() {
                self.silence.notify_waiters();
            }
        }
        state.drop_expired_frames(now, self.max_queue_age);
        if state.queued_bytes >= self.limits.lock().quota.max_outbound_bytes {
            tracing::debug!(peer = %self.key, state.queued_bytes, "outbound queue is full, dropping a message");
            DROPPED_MESSAGE_COUNT.fetch_add(1, Ordering::Relaxed);
            return false;
        }
        state.queued_bytes += get_charged_bytes(frame.payload.len());
        state.queue.push_back((now, frame));
        state.wake_writer();
        state.connections.is_empty() && !std::mem::replace(&mut state.has_dialer, true)
    }

    pub(crate) fn record_received_frame(&self) {
        self.received_frame_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn count_received_frames(&self) -> u64 {
        self.received_frame_count.load(Ordering::Relaxed)
    }

    /// Waits until a message is queued while an earlier one has had no answer for `silence_timeout`.
    pub(crate) async fn wait_for_silence(&self) {
        self.silence.notified().await;
    }

    /// Waits until connection `id` is the one to write and there are frames, and takes the next of them.
    pub(crate) async fn take_frames(&self, id: ConnectionId) -> Vec<Frame> {
        poll_fn(|context| {
            let mut state = self.state.lock();
            let Some(index) = state.connections.iter().position(|connection| connection.id == id) else {
                return Poll::Pending;
            };
            if !state.queue.is_empty() {
                state.drop_expired_frames(Instant::now(), self.max_queue_age);
            }
            if index != 0 || state.queue.is_empty() {
                state.connections[index].waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            let remaining_bytes = state.queued_bytes.saturating_sub(MAX_WRITE_BYTES);
            let mut frames = Vec::new();
            while state.queued_bytes > remaining_bytes {
                frames.extend(state.pop_frame());
            }
            if state.queue.is_empty() {
                state.queue.shrink_to(IDLE_QUEUE_CAPACITY);
            }
            Poll::Ready(frames)
        })
        .await
    }

    /// Adds a connection, and closes those to another instance of the peer. An inbound one also closes the earlier
    /// inbound one, and an outbound one that is older than `simultaneous_window`: a peer dials only when it has no
    /// connection, so it has lost those.
    pub(crate) fn add_connection(
        &self,
        direction: Direction,
        instance_id: InstanceId,
        simultaneous_window: Duration,
    ) -> Registration {
        let now = Instant::now();
        let mut state = self.state.lock();
        let previous_count = state.connections.len();
        state.connections.retain(|connection| match (connection.direction, direction) {
            (Direction::Local, Direction::Inbound | Direction::Outbound) => true,
            _ if connection.instance_id != instance_id => false,
            (Direction::Outbound, Direction::Inbound) => {
                now - connection.established_at <= simultaneous_window
            }
            (Direction::Inbound, Direction::Inbound) | (_, Direction::Local) => false,
            _ => true,
        });
        let has_replaced = state.connections.len() < previous_count;
        let id = state.next_connection_id;
        state.next_connection_id += 1;
        state.connections.push(Connection {
            id,
            direction,
            instance_id,
            established_at: now,
            waker: None,
            tasks: None,
        });
        state.wake_writer();
        Registration { id, is_first: previous_count == 0, has_replaced }
    }

    /// Lets `tasks` run until connection `id` is replaced or evicted, which may have happened already.
    pub(crate) fn attach_tasks(&self, id: ConnectionId, tasks: ConnectionTasks) {
        if let Some(connection) =
            self.state.lock().connections.iter_mut().find(|connection| connection.id == id)
        {
            connection.tasks = Some(tasks);
        }
    }

    /// Removes connection `id`. Returns `false` if it had already been replaced.
    pub(crate) fn remove_connection(&self, id: ConnectionId) -> bool {
        let mut state = self.state.lock();
        let previous_count = state.connections.len();
        state.connections.retain(|connection| connection.id != id);
        state.wake_writer();
        state.connections.len() < previous_count
    }

    pub(crate) fn close_connections(&self) {
        self.state.lock().connections.clear();
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    pub(crate) fn is_connected(&self) -> bool {
        !self.state.lock().connections.is_empty()
    }

    /// Returns whether the caller must start a dialer for frames that a closed connection left in the queue.
    pub(crate) fn claim_dialer(&self) -> bool {
        let mut state = self.state.lock();
        state.connections.is_empty()
            && !state.queue.is_empty()
            && !std::mem::replace(&mut state.has_dialer, true)
    }

    /// Returns whether the dialer still has a reason to dial. If not, the dialer must exit.
    pub(crate) fn continue_dialing(&self) -> bool {
        let mut state = self.state.lock();
        state.drop_expired_frames(Instant::now(), self.max_queue_age);
        state.has_dialer = state.connections.is_empty() && !state.queue.is_empty();
        state.has_dialer
    }
}
