//! The hook with which the fault injector delays a process's log syncs. No configuration key installs it.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

/// It can only delay a sync, never skip one.
pub trait SyncThrottle: Send + Sync {
    /// Returns the delay of a sync that is requested at `now`, if it has one.
    fn reserve_sync(&self, now: Instant) -> Option<Duration>;
}

static THROTTLE: OnceLock<Box<dyn SyncThrottle>> = OnceLock::new();

/// # Panics
///
/// If the process already has a throttle.
pub fn install_sync_throttle(throttle: Box<dyn SyncThrottle>) {
    assert!(THROTTLE.set(throttle).is_ok(), "a sync throttle is already installed");
}

/// Returns how long the caller must sleep before it syncs. It is always `None` in a production node.
pub fn reserve_sync_delay() -> Option<Duration> {
    THROTTLE.get()?.reserve_sync(Instant::now())
}
