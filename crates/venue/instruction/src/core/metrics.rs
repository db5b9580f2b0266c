//! The metrics of an instruction node.

use vireo_metrics::Report;

use super::InstructionCore;

#[derive(Default)]
pub(super) struct Metrics {
    pub suspicion_count: u64,
    pub repeated_batch_count: u64,
}

pub(super) fn report_metrics(core: &InstructionCore, report: &mut Report) {
    let metrics = &core.metrics;
    report.add_gauge(
        "vireo_instruction_open_batches",
        "Certified batches that the ledger has not executed",
        core.backlog.list_open_entries().len(),
    );
    report.add_histogram(
        "vireo_instruction_batch_seconds",
        "The time from a certified batch's arrival until it is executed or expired",
        &core.backlog.latency,
    );
    report.add_counter(
        "vireo_instruction_turn_timeouts",
        "Terms whose leader this member has voted to replace",
        metrics.suspicion_count,
    );
    report.add_gauge("vireo_instruction_leader", "The index of the member that proves", core.get_leader());
    report.add_counter(
        "vireo_instruction_repeated_batches",
        "Certified batches that this member has proved after an earlier leader proposed them",
        metrics.repeated_batch_count,
    );
    report.add_gauge(
        "vireo_instruction_absent_members",
        "Members of the quorum that were silent or disconnected at the last work",
        core.liveness.get_absent_members().into_iter().filter(|&is_absent| is_absent).count(),
    );
    core.defender.report_metrics(report);
}
