//! The wall clock, behind a trait so that a test can skew it.

use std::time::{SystemTime, UNIX_EPOCH};

pub trait WallClock: Send + Sync {
    fn get_unix_time_ms(&self) -> u64;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl WallClock for SystemClock {
    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }
}
