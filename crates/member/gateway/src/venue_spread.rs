//! Spreads the clients without a venue list over as few venues as their load needs.
//!
//! Each batch and each round has a fixed cost, so few busy venues cost less than many idle ones. All gateways use the
//! first venues, and each derives their number from the loads that those report. Gateways that disagree on it only make
//! smaller batches. See `journal/venue-choice.md`.

use std::collections::BTreeMap;

use vireo_crypto::{PublicKey, hash};
use vireo_market::messages::MIN_SPREAD_VENUE_COUNT;
use vireo_protocol::VenueId;

/// For this long after a widening, the venues' reports still describe the earlier width.
const REPORT_LAG_MS: u64 = 2_500;
/// How long a venue's report counts towards the sum of all.
const REPORT_LIFETIME_MS: u64 = 250;
/// The spread narrows only after this long. A client that returns to a venue shows it the sum of its trades elsewhere.
const NARROWING_PERIOD_MS: u64 = 600_000;
/// A narrower spread would have had at most this load throughout the period.
const NARROWED_LOAD_PERCENT: usize = 50;

pub(crate) struct VenueSpread {
    /// The number of venues in use.
    width: usize,
    /// The width before the latest consecutive widenings, and the time until which reports refer to it.
    previous: (usize, u64),
    /// The time and the load of each venue's latest report.
    reports: BTreeMap<VenueId, (u64, u16)>,
    period_start_ms: u64,
    /// The highest load of all venues in use together, since `period_start_ms`.
    peak_percent: usize,
}

impl Default for VenueSpread {
    fn default() -> Self {
        Self {
            width: MIN_SPREAD_VENUE_COUNT,
            previous: (0, 0),
            reports: BTreeMap::new(),
            period_start_ms: 0,
            peak_percent: 0,
        }
    }
}

impl VenueSpread {
    pub fn get_width(&self) -> usize {
        self.width
    }

    /// Records the load of one of the venues in use. `max_width` is the number of active venues.
    pub fn record_load(&mut self, now_ms: u64, venue: VenueId, load_percent: u16, max_width: usize) {
        let (previous_width, lag_end_ms) = self.previous;
        let reported_width = if now_ms < lag_end_ms { previous_width } else { self.width };
        self.reports.insert(venue, (now_ms, load_percent));
        // During a widening, the added venues hold a growing part of the load that the earlier width describes.
        let reports = self.reports.values().filter(|(time_ms, _)| now_ms < time_ms + REPORT_LIFETIME_MS);
        let total_percent = (reports.map(|(_, percent)| usize::from(*percent)).sum::<usize>())
            .max(reported_width * usize::from(load_percent));
        let required_width = total_percent.div_ceil(100).min(max_width);
        self.peak_percent = self.peak_percent.max(total_percent);
        if required_width > self.width {
            self.previous = (reported_width, now_ms + REPORT_LAG_MS);
            self.start_period(now_ms, required_width);
        } else if now_ms >= self.period_start_ms + NARROWING_PERIOD_MS {
            let width = self.peak_percent.div_ceil(NARROWED_LOAD_PERCENT);
            self.start_period(now_ms, width.clamp(MIN_SPREAD_VENUE_COUNT, self.width));
        }
    }

    fn start_period(&mut self, now_ms: u64, width: usize) {
        if width != self.width {
            tracing::info!(width, previous_width = self.width, "changing the number of venues in use");
        }
        (self.width, self.period_start_ms, self.peak_percent) = (width, now_ms, 0);
    }

    /// Orders `active_venues` for `client`: those in use by a rendezvous hash, and then the others.
    ///
    /// A widening therefore moves a client at most to an added venue, and never back to one that it has left.
    pub fn rank_venues(&self, client: &PublicKey, active_venues: &[VenueId]) -> Vec<VenueId> {
        let mut venues = active_venues.to_vec();
        venues[..self.width.min(active_venues.len())]
            .sort_by_cached_key(|venue| hash("vireo/venue-rank", &(client, venue)));
        venues
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use super::*;

    const VENUE_COUNT: usize = 12;

    /// Offers `total_percent` of one venue's capacity in `times_ms`. Each report is the mean of the second before last.
    fn offer_load(spread: &mut VenueSpread, times_ms: std::ops::Range<u64>, total_percent: usize) -> usize {
        let mut samples = VecDeque::from([0; 20]);
        for now_ms in times_ms.step_by(100) {
            samples.pop_front();
            samples.push_back(total_percent / spread.get_width());
            spread.record_load(now_ms, 0, (samples.iter().take(10).sum::<usize>() / 10) as u16, VENUE_COUNT);
        }
        spread.get_width()
    }

    #[test]
    fn widen_within_two_seconds_to_what_the_load_needs_and_no_further() {
        for (total_percent, expected_width) in [(10, 2), (200, 2), (210, 3), (650, 7), (5_000, VENUE_COUNT)] {
            for duration_ms in [2_100, 60_000] {
                let width = offer_load(&mut VenueSpread::default(), 0..duration_ms, total_percent);
                assert_eq!(width, expected_width, "total_percent {total_percent}");
            }
        }
    }

    #[test]
    fn follow_a_step_in_the_load_although_each_widening_dilutes_the_reports() {
        // Each venue's load in each 10 ms of the last second.
        let mut samples = [(); VENUE_COUNT].map(|()| VecDeque::from([0; 100]));
        let mut spread = VenueSpread::default();
        let advance_spread = |now_ms: u64| {
            let width = spread.get_width();
            for (venue, samples) in samples.iter_mut().enumerate().take(width) {
                samples.pop_front();
                samples.push_back(850 / width);
                let load_percent = samples.iter().sum::<usize>() / samples.len();
                spread.record_load(now_ms, venue as VenueId, load_percent as u16, VENUE_COUNT);
            }
            spread.get_width()
        };

        let widths = Vec::from_iter((0..10_000).step_by(10).map(advance_spread));

        assert_eq!((widths[100], widths.last()), (9, Some(&9)));
    }

    #[test]
    fn narrow_only_after_a_whole_period_of_light_load() {
        let mut spread = VenueSpread::default();
        offer_load(&mut spread, 0..10_000, 800);

        let [second_ms, third_ms] = [2, 3].map(|count| count * NARROWING_PERIOD_MS);
        assert_eq!(offer_load(&mut spread, 10_000..second_ms, 20), 8);
        assert_eq!(offer_load(&mut spread, second_ms..third_ms, 20), MIN_SPREAD_VENUE_COUNT);
    }

    #[test]
    fn move_a_client_only_to_an_added_venue_and_keep_all_others_for_failover() {
        let active_venues = Vec::from_iter(1..=VENUE_COUNT as VenueId);
        let clients =
            Vec::from_iter((0..200).map(|index| vireo_prover::testing::derive_test_key(&index.to_string())));
        let mut previous_venues = Vec::new();
        for width in MIN_SPREAD_VENUE_COUNT..=VENUE_COUNT {
            let spread = VenueSpread { width, ..VenueSpread::default() };
            let ranks =
                Vec::from_iter(clients.iter().map(|client| spread.rank_venues(client, &active_venues)));
            let venues = Vec::from_iter(ranks.iter().map(|rank| rank[0]));

            assert!(
                ranks.iter().all(|rank| BTreeSet::from_iter(rank) == BTreeSet::from_iter(&active_venues))
            );
            assert_eq!(BTreeSet::from_iter(&venues), BTreeSet::from_iter(&active_venues[..width]));
            let added_venue = active_venues[width - 1];
            assert!(
                previous_venues
                    .iter()
                    .zip(&venues)
                    .all(|(previous, venue)| [*previous, added_venue].contains(venue))
            );
            previous_venues = venues;
        }
    }
}
