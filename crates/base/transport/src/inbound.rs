//! Applies a [`PeerQuota`] to what one peer sends.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, futures::Notified};

use crate::{PeerQuota, rate_limit::RateLimiter};

/// One peer's share of the event queue, which all peers have in common. A message takes one slot for each
/// [`QUEUE_SLOT_BYTES`], so another peer's message waits behind at most 256 small messages, 4 MiB or two large ones.
const QUEUE_SLOT_COUNT: usize = 256;
const QUEUE_SLOT_BYTES: usize = 16 << 10;
/// Half of the share, so that a large message is read while the previous one is handled.
const MAX_SLOTS_PER_MESSAGE: usize = QUEUE_SLOT_COUNT / 2;

/// What a peer's messages hold until they are dropped.
#[derive(Default)]
struct Usage {
    byte_count: usize,
    slot_count: usize,
    has_waiter: bool,
}

pub(crate) struct InboundBudget {
    max_bytes: usize,
    usage: Mutex<Usage>,
    released: Notify,
    rate_limiter: Option<RateLimiter>,
}

/// Counts one message towards an [`InboundBudget`] until it is dropped.
pub(crate) struct Reservation {
    budget: Arc<InboundBudget>,
    byte_count: usize,
    slot_count: usize,
}

impl InboundBudget {
    pub(crate) fn new(quota: &PeerQuota) -> Self {
        Self {
            max_bytes: quota.max_inbound_bytes,
            usage: Mutex::default(),
            released: Notify::new(),
            rate_limiter: quota.max_bytes_per_second.map(RateLimiter::new),
        }
    }

    /// Waits until a message of `charged_bytes` fits the peer's rate, its memory and its share of the queue.
    pub(crate) async fn reserve_message(self: Arc<Self>, charged_bytes: usize) -> Reservation {
        if let Some(rate_limiter) = &self.rate_limiter {
            rate_limiter.acquire(charged_bytes as u64).await;
        }
        let slot_count = charged_bytes.div_ceil(QUEUE_SLOT_BYTES).min(MAX_SLOTS_PER_MESSAGE);
        let byte_count = charged_bytes.min(self.max_bytes);
        while let Err(released) = self.try_reserve(byte_count, slot_count) {
            released.await;
        }
        Reservation { budget: self, byte_count, slot_count }
    }

    /// Fails with a future that completes at the next release.
    fn try_reserve(&self, byte_count: usize, slot_count: usize) -> Result<(), Notified<'_>> {
        let mut usage = self.usage.lock();
        if usage.byte_count + byte_count > self.max_bytes || usage.slot_count + slot_count > QUEUE_SLOT_COUNT
        {
            usage.has_waiter = true;
            return Err(self.released.notified());
        }
        usage.byte_count += byte_count;
        usage.slot_count += slot_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.byte_count -= self.byte_count;
        usage.slot_count -= self.slot_count;
        if std::mem::take(&mut usage.has_waiter) {
            drop(usage);
            self.budget.released.notify_waiters();
        }
    }
}
