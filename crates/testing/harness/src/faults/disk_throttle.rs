//! A model of a slow disk, which serves the syncs of all of a node's logs one at a time, at a fixed rate.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vireo_runtime::SyncThrottle;

use super::CounterFile;

pub(super) struct DiskThrottle {
    /// Holds `disk_operations_per_second`, or 0 for no limit.
    rate_file: CounterFile,
    /// When the last reserved sync completes.
    idle_at: Mutex<Instant>,
}

impl DiskThrottle {
    pub fn new(rate_file: CounterFile) -> Self {
        Self { rate_file, idle_at: Mutex::new(Instant::now()) }
    }
}

impl SyncThrottle for DiskThrottle {
    fn reserve_sync(&self, now: Instant) -> Option<Duration> {
        let service_time = Duration::from_secs(1).checked_div(self.rate_file.read_value() as u32)?;
        let mut idle_at = self.idle_at.lock();
        *idle_at = now.max(*idle_at) + service_time;
        Some(*idle_at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_concurrent_syncs_only_while_a_rate_is_set() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rate");
        let rate_file = CounterFile::create(&path).unwrap();
        let (throttle, start) = (DiskThrottle::new(CounterFile::open(&path).unwrap()), Instant::now());
        for (rate, time_ms, expected_ms) in
            [(0, 0, None), (20, 0, Some(50)), (20, 10, Some(90)), (20, 1_000, Some(50)), (0, 1_000, None)]
        {
            rate_file.write_value(rate).unwrap();
            let delay = throttle.reserve_sync(start + Duration::from_millis(time_ms));
            assert_eq!(delay, expected_ms.map(Duration::from_millis), "rate {rate} at time_ms {time_ms}");
        }
    }
}
