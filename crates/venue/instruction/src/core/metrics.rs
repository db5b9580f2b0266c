//! The metrics of an instruction node.

use std::collections::BTreeMap;

use vireo_metrics::{Histogram, Report};

use super::InstructionCore;
use crate::backlog::{BacklogEvent, BatchId};

#[derive(Default)]
pub(super) struct Metrics {
    pub lease_timeout_count: u64,
    /// When each open batch of the backlog arrived.
    opened_times_ms: BTreeMap<BatchId, u64>,
    batch_latency: Histogram,
}

impl Metrics {
    pub fn record_event(&mut self, now_ms: u64, event: &BacklogEvent) {
        match event {
            BacklogEvent::Opened { id, .. } => _ = self.opened_times_ms.insert(*id, now_ms),
            BacklogEvent::Closed(id) => {
                if let Some(opened_ms) = self.opened_times_ms.remove(id) {
                    self.batch_latency.record_interval(opened_ms, now_ms);
                }
            }
            _ => {}
        }
    }
}

pub(super) fn report_metrics(core: &InstructionCore, report: &mut Report) {
    let metrics = &core.metrics;
    report.add_gauge(
        "vireo_instruction_open_batches",
        "Certified batches that the ledger has not executed",
        metrics.opened_times_ms.len(),
    );
    report.add_histogram(
        "vireo_instruction_batch_seconds",
        "The time from a certified batch's arrival until it is executed, expired or dropped",
        &metrics.batch_latency,
    );
    report.add_counter(
        "vireo_instruction_turn_timeouts",
        "Leases in which a prover did not get its batch executed",
        metrics.lease_timeout_count,
    );
    report.add_gauge(
        "vireo_instruction_absent_members",
        "Members of the quorum that were silent or disconnected at the last work",
        core.liveness.get_absent_members().into_iter().filter(|&is_absent| is_absent).count(),
    );
    core.defender.report_metrics(report);
}
