//! The identity under which a process holds its node's lease.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A process holds at most one lease, across all of its sessions.
pub(super) static HAS_GRANTS: AtomicBool = AtomicBool::new(false);

#[derive(Debug, thiserror::Error)]
#[error("another process is running with this node's key, or has replaced this one; stop it first")]
pub(super) struct LeaseRefused;

#[derive(Clone)]
pub struct LeaseHolder {
    /// Random. The replicas of a gateway share it, so the lease separates only their group from other processes.
    pub id: u64,
    /// Whether a quorum has already granted the lease to `id`, as a standby or while another session ran.
    pub is_takeover: bool,
    /// Returns whether another replica may run under `id`. The driver sends nothing meanwhile.
    pub is_fenced: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl LeaseHolder {
    /// Returns the holder of a process without replicas.
    pub fn generate() -> Self {
        Self { id: rand::random(), is_takeover: false, is_fenced: Arc::new(|| false) }
    }

    /// Returns whether more than the fault bound of the settlement nodes grant this process its lease.
    pub fn has_grants() -> bool {
        HAS_GRANTS.load(Ordering::Relaxed)
    }

    /// Returns whether a core has stopped with `error` because the settlement nodes refuse its holder's id.
    pub fn is_refusal(error: &anyhow::Error) -> bool {
        error.is::<LeaseRefused>()
    }

    pub(crate) async fn wait_until_unfenced(&self) {
        while (self.is_fenced)() {
            tokio::time::sleep(FENCE_POLL_INTERVAL).await;
        }
    }
}
