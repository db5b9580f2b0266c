//! Estimates how much of its venue the auctions of this coordinator use. See `journal/venue-choice.md`.
//!
//! Claims stay pending for a challenge window, so their current rate predicts a shortage of bond or of evidence weight
//! most of a window ahead.

use std::collections::VecDeque;

use vireo_market::messages::VenueLoad;
use vireo_protocol::{BondBalance, Configuration, VenueStatus};
use vireo_runtime::CpuPressure;

/// Rates are measured over this time.
const RATE_WINDOW_MS: u64 = 1_000;
/// The auctions in a window that are a full load, without CPU pressure and under the highest.
///
/// A prover sends 230 Mbit/s for each 1,000 trades a second, which limits a venue before its threads do. Another venue
/// avoids that limit at the cost of CPU time, so it is added later when that is short.
const MIN_FULL_AUCTION_COUNT: u64 = 1_000;
const MAX_FULL_AUCTION_COUNT: u64 = 2_000;
/// A surge is a rate in this shorter window that exceeds this share of a full load. It is reported at once.
const SURGE_WINDOW_MS: u64 = 250;
const SURGE_PERCENT: u64 = 150;
/// The share of the bond and of the evidence cap that counts as a full load.
const MAX_USE_PERCENT: u64 = 90;
/// The load is rounded down to a multiple of this, so that it shows no single auction without a trade.
const RESOLUTION_PERCENT: u64 = 10;
/// The venue is slow once every batch of [`MIN_SLOW_DURATION_MS`] has waited this long for its certificate.
const SLOW_WAIT_MS: u64 = 300;
const MIN_SLOW_DURATION_MS: u64 = 2_000;

/// The trades of a certified batch that may settle as claims.
#[derive(Clone, Copy, Default)]
pub(crate) struct Claims {
    pub count: u64,
    pub weight: u64,
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    pub cpu_pressure: CpuPressure,
    /// When the latest auctions opened, oldest first.
    auction_times_ms: VecDeque<u64>,
    /// The batches of the last [`RATE_WINDOW_MS`] with the times of their certificates, oldest first.
    batches: VecDeque<(u64, Claims)>,
    /// The time of the first of the latest consecutive slow batches.
    slow_since_ms: Option<u64>,
    /// The use of the bond or of the evidence cap at the last of `batches`.
    claim_percent: u64,
}

impl LoadMeter {
    pub fn record_auction(&mut self, now_ms: u64) {
        while self.auction_times_ms.pop_front_if(|time_ms| *time_ms + RATE_WINDOW_MS <= now_ms).is_some() {}
        self.auction_times_ms.push_back(now_ms);
    }

    /// Records a batch whose oldest auction has waited `wait_ms`. `ledger_state` is `None` unless it is known.
    pub fn record_batch(
        &mut self,
        now_ms: u64,
        claims: Claims,
        wait_ms: u64,
        configuration: &Configuration,
        ledger_state: Option<(BondBalance, VenueStatus)>,
    ) {
        while self.batches.pop_front_if(|(time_ms, _)| *time_ms + RATE_WINDOW_MS <= now_ms).is_some() {}
        let slow_since_ms = self.slow_since_ms.filter(|_| !self.batches.is_empty()).unwrap_or(now_ms);
        self.slow_since_ms = (wait_ms >= SLOW_WAIT_MS).then_some(slow_since_ms);
        self.batches.push_back((now_ms, claims));
        self.claim_percent = self.compute_claim_percent(configuration, ledger_state);
    }

    pub fn get_load(&self, now_ms: u64) -> VenueLoad {
        let batch_ms = self.batches.back().map(|(time_ms, _)| *time_ms);
        let batch_ms = batch_ms.filter(|time_ms| now_ms < time_ms + RATE_WINDOW_MS);
        let surge_percent = 100 * self.compute_rate_percent(now_ms, SURGE_WINDOW_MS) / SURGE_PERCENT;
        let percent = (self.compute_rate_percent(now_ms, RATE_WINDOW_MS))
            .max(if surge_percent > 100 { surge_percent } else { 0 })
            .max(batch_ms.map_or(0, |_| self.claim_percent));
        VenueLoad {
            percent: (percent - percent % RESOLUTION_PERCENT).try_into().unwrap_or(u16::MAX),
            is_slow: self
                .slow_since_ms
                .is_some_and(|since_ms| batch_ms >= Some(since_ms + MIN_SLOW_DURATION_MS)),
        }
    }

    fn compute_rate_percent(&self, now_ms: u64, window_ms: u64) -> u64 {
        let old_count = self.auction_times_ms.partition_point(|time_ms| time_ms + window_ms <= now_ms);
        let count = (self.auction_times_ms.len() - old_count) as u64 * RATE_WINDOW_MS / window_ms;
        let added_count =
            (MAX_FULL_AUCTION_COUNT - MIN_FULL_AUCTION_COUNT) * self.cpu_pressure.get_percent() / 100;
        100 * count / (MIN_FULL_AUCTION_COUNT + added_count)
    }

    fn compute_claim_percent(
        &self,
        configuration: &Configuration,
        ledger_state: Option<(BondBalance, VenueStatus)>,
    ) -> u64 {
        // Challenged claims stay for longer than predicted, which only the ledger's count shows.
        let compute_use_percent = |get_count: fn(&Claims) -> u64, pending_count: u64, capacity: u64| {
            let count: u64 = self.batches.iter().map(|(_, claims)| get_count(claims)).sum();
            let predicted_count =
                count.saturating_mul(configuration.parameters.challenge_window_ms) / RATE_WINDOW_MS;
            predicted_count.max(pending_count).saturating_mul(100 * 100 / MAX_USE_PERCENT) / capacity.max(1)
        };
        let pending_weight = ledger_state.map_or(0, |(_, status)| status.pending_weight);
        let weight_percent =
            compute_use_percent(|claims| claims.weight, pending_weight, configuration.get_venue_weight_cap());
        let bond_percent = ledger_state.map_or(0, |(BondBalance { available, locked }, _)| {
            let [free_count, locked_count] =
                [available, locked].map(|amount| amount / configuration.parameters.claim_bond);
            compute_use_percent(|claims| claims.count, locked_count, free_count + locked_count)
        });
        weight_percent.max(bond_percent)
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::Parameters;
    use vireo_prover::testing::{TestNetwork, create_genesis_spec};

    use super::*;

    /// Each of the two venues has an evidence cap of 200,000, and the challenge window is 20 s.
    fn create_network() -> TestNetwork {
        let parameters = Parameters { max_evidence_weight: 400_000, claim_bond: 1, ..Parameters::default() };
        TestNetwork::new(create_genesis_spec(parameters))
    }

    #[test]
    fn report_the_use_of_the_scarcest_resource() {
        let network = create_network();
        let ample = 1_000_000;
        // Claims a second, the available and the locked bond, and the pending weight.
        for (claim_rate, available, locked, pending_weight, expected_percent) in [
            (0, 0, 0, 0, 0),
            (2_300, ample, 0, 0, 100),
            (100, 1_000, 0, 0, 220),
            (100, 500, 9_500, 0, 100),
            (100, ample, 0, 190_000, 100),
        ] {
            let (mut meter, count) = (LoadMeter::default(), claim_rate / 10);
            let claims = Claims { count, weight: 4 * count };
            let state =
                (BondBalance { available, locked }, VenueStatus { pending_weight, suspended_until_ms: 0 });
            for now_ms in (0..=3_000).step_by(100) {
                meter.record_batch(now_ms, claims, 10, &network.configuration, Some(state));
            }

            assert_eq!(meter.get_load(3_000), VenueLoad { percent: expected_percent, is_slow: false });
            assert_eq!(meter.get_load(3_000 + RATE_WINDOW_MS), VenueLoad::default());
        }
    }

    #[test]
    fn report_the_rate_of_auctions_and_a_surge_at_once() {
        for (pressure, count_per_ms, duration_ms, expected_percent) in [
            (CpuPressure::NONE, 1, 250, 20),
            (CpuPressure::NONE, 1, 3_000, 100),
            (CpuPressure::MAX, 1, 3_000, 50),
            (CpuPressure::NONE, 6, 250, 400),
        ] {
            let mut meter = LoadMeter { cpu_pressure: pressure, ..LoadMeter::default() };
            (0..duration_ms * count_per_ms).for_each(|index| meter.record_auction(index / count_per_ms));
            assert_eq!(meter.get_load(duration_ms - 1).percent, expected_percent);
        }
    }

    #[test]
    fn report_slowness_only_while_it_persists() {
        let (network, mut meter) = (create_network(), LoadMeter::default());
        let is_slow = |now_ms: &u64| {
            let wait_ms = if [1_000, 4_000].contains(now_ms) { 10 } else { SLOW_WAIT_MS };
            meter.record_batch(*now_ms, Claims::default(), wait_ms, &network.configuration, None);
            meter.get_load(*now_ms).is_slow
        };
        assert_eq!(Vec::from_iter((0..5_000).step_by(250).filter(is_slow)), [3_250, 3_500, 3_750]);
    }
}
