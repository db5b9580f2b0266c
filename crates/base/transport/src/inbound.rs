//! Applies a [`PeerQuota`] to what one peer sends.

use std::{io, sync::Arc};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{PeerQuota, rate_limit::RateLimiter};

/// One peer's share of the event queue, which all peers have in common. A message takes one slot for each
/// [`QUEUE_SLOT_BYTES`], so another peer's message waits behind at most 256 small messages, 4 MiB or two large ones.
const QUEUE_SLOT_COUNT: usize = 256;
const QUEUE_SLOT_BYTES: usize = 16 << 10;
/// Half of the share, so that a large message is read while the previous one is handled.
const MAX_SLOTS_PER_MESSAGE: usize = QUEUE_SLOT_COUNT / 2;

pub(crate) struct InboundBudget {
    max_bytes: usize,
    /// One permit for each byte of `max_bytes`.
    memory: Arc<Semaphore>,
    queue_slots: Arc<Semaphore>,
    rate_limiter: Option<RateLimiter>,
}

/// Counts one message towards an [`InboundBudget`] until it is dropped.
pub(crate) struct Reservation {
    _permits: [OwnedSemaphorePermit; 2],
}

impl InboundBudget {
    pub(crate) fn new(quota: &PeerQuota) -> Self {
        Self {
            max_bytes: quota.max_inbound_bytes,
            memory: Arc::new(Semaphore::new(quota.max_inbound_bytes)),
            queue_slots: Arc::new(Semaphore::new(QUEUE_SLOT_COUNT)),
            rate_limiter: quota.max_bytes_per_second.map(RateLimiter::new),
        }
    }

    /// Waits until a message of `charged_bytes` fits the peer's rate, its memory and its share of the queue.
    pub(crate) async fn reserve_message(&self, charged_bytes: usize) -> io::Result<Reservation> {
        if let Some(rate_limiter) = &self.rate_limiter {
            rate_limiter.acquire(charged_bytes as u64).await;
        }
        let slot_count = charged_bytes.div_ceil(QUEUE_SLOT_BYTES).min(MAX_SLOTS_PER_MESSAGE);
        let slots = acquire_permits(&self.queue_slots, slot_count).await?;
        let memory = acquire_permits(&self.memory, charged_bytes.min(self.max_bytes)).await?;
        Ok(Reservation { _permits: [slots, memory] })
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize) -> io::Result<OwnedSemaphorePermit> {
    semaphore.clone().acquire_many_owned(count as u32).await.map_err(io::Error::other)
}
