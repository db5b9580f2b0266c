//! Concentrates orders on as few venues at a time as keep their batches large.
//!
//! Each batch costs syncs, certificates, a threshold signature and the fixed part of a proof, whatever its size. So
//! gateways share a window of venues, which moves over all of them on ledger time, and whose width follows the
//! load. Gateways that disagree on it only make smaller batches. See `journal/system-cpu.md`.

/// The ledger time in which the window passes every venue. It is a fraction of the challenge window, so that all
/// venues lock about the same bond.
const PERIOD_MS: u64 = 5_000;
/// Larger batches save little, and take longer to verify and prove.
const TARGET_BATCH_SIZE: f64 = 96.0;
/// The narrowest window, which absorbs a burst until the first batches report it.
const MIN_WIDTH: usize = 3;
/// The weights of one sample in the moving average. A window that is too narrow delays orders, so it widens faster.
const WIDENING_WEIGHT: f64 = 1.0 / 8.0;
const NARROWING_WEIGHT: f64 = 1.0 / 32.0;
/// Without a sample for this long, the load is unknown and the window holds every venue.
const SAMPLE_LIFETIME_MS: u64 = 2_000;

pub(crate) struct VenueRotation {
    /// A moving average of the width that would give [`TARGET_BATCH_SIZE`], and the time of its last sample.
    estimate: Option<(f64, u64)>,
    /// Counts selections, for a round robin within the window.
    turn: usize,
}

impl VenueRotation {
    pub fn new(first_turn: usize) -> Self {
        Self { estimate: None, turn: first_turn }
    }

    /// Records that an order was matched in a batch of `batch_size`. A false size affects only efficiency.
    pub fn record_batch(&mut self, now_ms: u64, venue_count: usize, batch_size: u32) {
        let width = self.get_width(now_ms, venue_count) as f64;
        let sample = (width * f64::from(batch_size) / TARGET_BATCH_SIZE).min(venue_count as f64);
        let mean = self.find_mean(now_ms).unwrap_or(width);
        let weight = if sample > mean { WIDENING_WEIGHT } else { NARROWING_WEIGHT };
        self.estimate = Some((mean + weight * (sample - mean), now_ms));
    }

    /// Returns every index below `venue_count` in order of preference for the next order: the window comes first.
    pub fn list_indexes(&mut self, now_ms: u64, ledger_time_ms: u64, venue_count: usize) -> Vec<usize> {
        let first_index = (ledger_time_ms % PERIOD_MS * venue_count as u64 / PERIOD_MS) as usize;
        let mut indexes: Vec<_> =
            (0..venue_count).map(|offset| (first_index + offset) % venue_count).collect();
        let width = self.get_width(now_ms, venue_count);
        indexes[..width].rotate_left(self.turn % width);
        self.turn = self.turn.wrapping_add(1);
        indexes
    }

    fn find_mean(&self, now_ms: u64) -> Option<f64> {
        self.estimate.filter(|(_, sampled_ms)| now_ms < sampled_ms + SAMPLE_LIFETIME_MS).map(|(mean, _)| mean)
    }

    fn get_width(&self, now_ms: u64, venue_count: usize) -> usize {
        let width = self.find_mean(now_ms).map_or(venue_count, |mean| mean.ceil() as usize);
        width.max(MIN_WIDTH).min(venue_count)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const VENUE_COUNT: usize = 12;

    /// Returns a rotation that has seen the batches of `auction_count` auctions in each batch interval.
    fn create_rotation(auction_count: usize) -> VenueRotation {
        let mut rotation = VenueRotation::new(0);
        for _ in 0..500 {
            let batch_size = auction_count / rotation.get_width(0, VENUE_COUNT);
            rotation.record_batch(0, VENUE_COUNT, batch_size as u32);
        }
        rotation
    }

    fn list_selected(rotation: &mut VenueRotation, now_ms: u64, ledger_time_ms: u64) -> BTreeSet<usize> {
        (0..100).map(|_| rotation.list_indexes(now_ms, ledger_time_ms, VENUE_COUNT)[0]).collect()
    }

    #[test]
    fn use_as_many_venues_as_the_load_fills() {
        for (auction_count, expected_count) in [(12, MIN_WIDTH), (450, 5), (900, 10), (50_000, VENUE_COUNT)] {
            assert_eq!(
                list_selected(&mut create_rotation(auction_count), 0, 0),
                (0..expected_count).collect()
            );
        }
    }

    #[test]
    fn use_every_venue_while_the_load_is_unknown() {
        assert_eq!(list_selected(&mut VenueRotation::new(7), 0, 0).len(), VENUE_COUNT);
        assert_eq!(list_selected(&mut create_rotation(12), SAMPLE_LIFETIME_MS, 0).len(), VENUE_COUNT);
    }

    #[test]
    fn give_each_venue_the_same_share_of_a_period_and_list_all_as_fallbacks() {
        let (mut rotation, mut counts) = (create_rotation(12), [0_u64; VENUE_COUNT]);
        for ledger_time_ms in 1_234..1_234 + PERIOD_MS {
            let indexes = rotation.list_indexes(0, ledger_time_ms, VENUE_COUNT);
            counts[indexes[0]] += 1;
            assert_eq!(BTreeSet::from_iter(indexes), (0..VENUE_COUNT).collect());
        }
        assert!(counts.iter().all(|count| count.abs_diff(PERIOD_MS / VENUE_COUNT as u64) <= 3), "{counts:?}");
    }
}
