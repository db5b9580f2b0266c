//! Measures the age of the latest block without relying on this machine's clock to agree with the nodes'.

use vireo_protocol::Header;

/// The first header of a session may be old, and so may the second if a lagging node has supplied the first.
const MIN_LIVE_HEADER_COUNT: u64 = 3;

#[derive(Default)]
pub(crate) struct BlockAge {
    /// The latest header, with the monotonic time at which the session got it.
    latest: Option<(Header, u64)>,
    header_count: u64,
    now_ms: u64,
}

impl BlockAge {
    /// `now_ms` is a monotonic time.
    pub fn record_head(&mut self, now_ms: u64, head: Option<Header>) {
        self.now_ms = now_ms;
        if let Some(header) = head
            && self.latest.is_none_or(|(latest, _)| latest.height < header.height)
        {
            (self.latest, self.header_count) = (Some((header, now_ms)), self.header_count + 1);
        }
    }

    /// Uses `unix_time_ms` only until the session has seen the ledger advance.
    pub fn get_age_ms(&self, unix_time_ms: u64) -> Option<u64> {
        let (header, received_ms) = self.latest?;
        let is_live = self.header_count >= MIN_LIVE_HEADER_COUNT;
        let clock_age_ms = if is_live { 0 } else { unix_time_ms.saturating_sub(header.wall_time_ms) };
        Some(clock_age_ms.max(self.now_ms - received_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measure_the_age_of_a_block_whatever_the_offset_of_the_clock() {
        let create_head = |height| Some(Header { height, wall_time_ms: 100_000, ..Header::default() });
        for (unix_time_ms, expected_first_age_ms) in [(40_000, 0), (160_000, 60_000)] {
            let mut age = BlockAge::default();
            age.record_head(0, create_head(1));
            assert_eq!(age.get_age_ms(unix_time_ms), Some(expected_first_age_ms));
            (2..=3).for_each(|height| age.record_head(100 * height, create_head(height)));
            assert_eq!(age.get_age_ms(unix_time_ms), Some(0));
            age.record_head(10_300, create_head(3));
            assert_eq!(age.get_age_ms(unix_time_ms + 10_000), Some(10_000));
        }
    }
}
