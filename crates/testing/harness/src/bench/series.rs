//! The figures of a run over time. `time_seconds` counts from replay time zero.

use std::collections::BTreeMap;

use serde::Serialize;
use vireo_protocol::Mode;
use vireo_workload::Workload;

use super::counters::Counters;
use crate::replay::{Outcome, Percentiles, Score, round_to_digits};

/// What the clients observed in the second that starts at `time_seconds`.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OrderSample {
    pub time_seconds: u64,
    pub offered_count: u64,
    /// The trades that reached the ledger, as a claim or as proven.
    pub accepted_count: u64,
    pub settled_count: u64,
    /// The orders that ended without a trade on the ledger.
    pub failed_count: u64,
    /// At the end of the second: the orders that are neither on the ledger nor final.
    pub backlog_count: u64,
    /// At the end of the second: the claims that are on the ledger and not final.
    pub pending_claim_count: u64,
    /// Of the orders offered in this second that settled: the latency net of think time and window.
    pub overhead_ms: Option<Percentiles>,
}

/// The mean use of resources since the previous sample.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ResourceSample {
    pub time_seconds: f64,
    /// The busy cores, by role.
    pub cores: BTreeMap<String, f64>,
    /// The cores that other programs and kernel threads used.
    pub other_cores: f64,
    pub peak_memory_bytes: BTreeMap<String, u64>,
    /// This field and those below cover every process on the machine.
    pub written_bytes_per_second: Option<f64>,
    pub loopback_bytes_per_second: f64,
    pub flushes_per_second: Option<f64>,
}

/// The number of further claims that a venue's bond covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct BondSample {
    pub time_seconds: f64,
    pub min_free_claim_count: u64,
    pub max_free_claim_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Series {
    pub orders: Vec<OrderSample>,
    pub resources: Vec<ResourceSample>,
    pub bonds: Vec<BondSample>,
}

impl ResourceSample {
    pub(super) fn new(earlier: &Counters, later: &Counters, time_seconds: f64) -> Self {
        let seconds = (later.time - earlier.time).as_secs_f64();
        let compute_rate =
            |earlier: f64, later: f64| round_to_digits((later - earlier).max(0.0) / seconds, 2);
        let compute_other_seconds =
            |counters: &Counters| counters.machine_cpu_seconds - counters.sum_cpu_seconds();
        let compute_disk_rate =
            |earlier: Option<u64>, later: Option<u64>| Some(compute_rate(earlier? as f64, later? as f64));
        Self {
            time_seconds,
            cores: (later.roles.iter().zip(earlier.roles.values()))
                .map(|((role, later), earlier)| {
                    (role.clone(), compute_rate(earlier.cpu_seconds, later.cpu_seconds))
                })
                .collect(),
            other_cores: compute_rate(compute_other_seconds(earlier), compute_other_seconds(later)),
            peak_memory_bytes: later
                .roles
                .iter()
                .map(|(role, later)| (role.clone(), later.peak_memory_bytes))
                .collect(),
            written_bytes_per_second: compute_disk_rate(earlier.written_bytes, later.written_bytes),
            loopback_bytes_per_second: compute_rate(
                earlier.loopback_bytes as f64,
                later.loopback_bytes as f64,
            ),
            flushes_per_second: compute_disk_rate(earlier.flush_count, later.flush_count),
        }
    }
}

#[derive(Default)]
struct Bucket {
    sample: OrderSample,
    opened_claim_count: u64,
    closed_claim_count: u64,
    overheads_ms: Vec<f32>,
}

/// Counts orders in buckets of one second.
#[derive(Default)]
pub(super) struct OrderSeries(Vec<Bucket>);

impl OrderSeries {
    fn get_bucket(&mut self, time_ms: f64) -> &mut Bucket {
        let index = (time_ms / 1000.0) as usize;
        self.0.resize_with(self.0.len().max(index + 1), Bucket::default);
        &mut self.0[index]
    }

    pub fn add_acceptance(&mut self, mode: Mode, now_ms: f64) {
        let bucket = self.get_bucket(now_ms);
        bucket.sample.accepted_count += 1;
        bucket.opened_claim_count += u64::from(mode == Mode::Optimistic);
    }

    pub fn add_outcome(&mut self, outcome: &Outcome, score: Score) {
        let overhead_ms = score.overhead_ms.map(|overhead_ms| overhead_ms.round() as f32);
        self.get_bucket(outcome.timeline.due_ms).overheads_ms.extend(overhead_ms);
        let bucket = self.get_bucket(outcome.final_ms);
        bucket.sample.settled_count += u64::from(outcome.get_settled_trade().is_some());
        match &outcome.result {
            Ok(trade) => bucket.closed_claim_count += u64::from(trade.mode == Mode::Optimistic),
            Err(_) => bucket.sample.failed_count += 1,
        }
    }

    /// Returns a sample for each second up to the last one with an event.
    pub fn into_samples(mut self, workload: &Workload) -> Vec<OrderSample> {
        for order in &workload.orders {
            let Some(bucket) = self.0.get_mut((order.time_ms / 1000) as usize) else { break };
            bucket.sample.offered_count += 1;
        }
        let (mut backlog_count, mut pending_claim_count) = (0u64, 0u64);
        let create_sample =
            |(Bucket { sample, opened_claim_count, closed_claim_count, overheads_ms }, time_seconds)| {
                backlog_count = (backlog_count + sample.offered_count)
                    .saturating_sub(sample.accepted_count + sample.failed_count);
                pending_claim_count =
                    (pending_claim_count + opened_claim_count).saturating_sub(closed_claim_count);
                let overhead_ms = Percentiles::compute(overheads_ms);
                OrderSample { time_seconds, backlog_count, pending_claim_count, overhead_ms, ..sample }
            };
        self.0.into_iter().zip(0..).map(create_sample).collect()
    }
}
