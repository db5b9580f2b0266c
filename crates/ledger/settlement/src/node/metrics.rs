//! The metrics of a settlement node, which follow from the inputs of its replica.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use vireo_metrics::{Histogram, Report};
use vireo_protocol::{
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::SubmitStatus,
};
use vireo_runtime::{MetricsSource, Probe};

use super::Shared;
use crate::{Input, Now, Replica, ReplicaMessage};

/// A peer that has reported no progress for this long counts as absent. It reports twice a second.
const PEER_TIMEOUT_MS: u64 = 3_000;

/// The submissions that were answered before they reached the mempool.
#[derive(Default)]
pub(super) struct IngressRefusals {
    busy_count: AtomicU64,
    invalid_count: AtomicU64,
}

impl IngressRefusals {
    pub fn count_status(&self, status: &SubmitStatus) {
        let is_busy = matches!(status, SubmitStatus::Busy { .. });
        (if is_busy { &self.busy_count } else { &self.invalid_count }).fetch_add(1, Ordering::Relaxed);
    }
}

pub(super) struct NodeMetrics {
    view: u64,
    /// When each peer last reported its progress, and the certified height that it claimed.
    peer_reports: [Option<(u64, u64)>; SETTLEMENT_NODE_COUNT],
    execution_latency: Histogram,
    certification_latency: Histogram,
    _source: MetricsSource,
}

impl NodeMetrics {
    pub fn new(shared: Arc<Shared>) -> Self {
        let report_shared = move |report: &mut Report| {
            shared.endpoint.report_metrics(report);
            shared.history.report_metrics(report);
            shared.store_reader.report_metrics(&shared.latest.get_configuration(), report);
            let IngressRefusals { busy_count, invalid_count } = &shared.ingress_refusals;
            report.add_counters(
                "vireo_ingress_refusals",
                "Submissions that were refused before the mempool",
                "status",
                [("busy", busy_count), ("invalid", invalid_count)]
                    .map(|(name, count)| (name, count.load(Ordering::Relaxed))),
            );
        };
        Self {
            view: 0,
            peer_reports: Default::default(),
            execution_latency: Histogram::new(),
            certification_latency: Histogram::new(),
            _source: MetricsSource::register(report_shared),
        }
    }

    pub fn record_input(&mut self, now: Now, input: &Input) {
        match input {
            Input::Propose { view, .. } | Input::Validate { view, .. } | Input::Finalized { view, .. } => {
                self.view = self.view.max(*view);
            }
            Input::Message { peer, message: ReplicaMessage::Progress { certified_height, .. } } => {
                self.peer_reports[*peer] = Some((now.monotonic_ms, *certified_height));
            }
            Input::StoreSynced { executed, certified } => {
                for header in executed {
                    self.execution_latency.record_interval(header.wall_time_ms, now.wall_time_ms);
                }
                for header in certified {
                    self.certification_latency.record_interval(header.wall_time_ms, now.wall_time_ms);
                }
            }
            _ => {}
        }
    }

    pub fn answer_probe(&self, probe: Probe, now_ms: u64, shared: &Shared, replica: &Replica) {
        let mut report = Report::default();
        replica.report_metrics(&mut report);
        let recent_reports =
            self.peer_reports.iter().flatten().filter(|(time_ms, _)| now_ms < time_ms + PEER_TIMEOUT_MS);
        let mut heights: Vec<_> = recent_reports.map(|(_, height)| *height).collect();
        heights.sort_unstable();
        // The five highest claims may be lies.
        let committee_height = heights.iter().nth_back(SETTLEMENT_FAULT_BOUND).copied().unwrap_or(0);
        let lag = committee_height.saturating_sub(shared.get_certified_height());
        report.add_gauge("vireo_consensus_view", "The highest view that the node has seen", self.view);
        report.add_gauge(
            "vireo_consensus_voting",
            "1 once the node votes, which precedes its backfill",
            shared.is_voting(),
        );
        report.add_gauge("vireo_consensus_peers", "The peers that have reported within 3 s", heights.len());
        report.add_gauge("vireo_consensus_lag_blocks", "How far six peers are ahead of the node", lag);
        report.add_histograms(
            "vireo_block_latency_seconds",
            "The time from a block's timestamp until its execution or its certificate is synced",
            "stage",
            [("executed", &self.execution_latency), ("certified", &self.certification_latency)],
        );
        let certificate = shared.store_reader.get_certificate();
        probe.send_answer(
            shared.is_ready(),
            certificate.as_ref().map(|certificate| &certificate.header),
            report,
        );
    }
}
