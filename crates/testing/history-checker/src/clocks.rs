//! Relates headers to real time: ledger time against wall time (P4), and certificates against partitions (P7).

use std::collections::BTreeSet;

use vireo_protocol::{
    Header,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
};
use vireo_settlement::MAX_CLOCK_SKEW_MS;
use vireo_workload::FaultAction;

use crate::{
    Context, Promise,
    logs::{Logs, get_settlement_node_name},
    observations::{Fault, Observations},
    report::require,
};

fn list_settlement_indexes(fault: &Fault) -> BTreeSet<usize> {
    (0..SETTLEMENT_NODE_COUNT)
        .filter(|&index| fault.nodes.contains(&get_settlement_node_name(index)))
        .collect()
}

/// Returns how far a certified wall time can be from the real time of its votes.
///
/// An injected offset counts only if it affects so many nodes that it could pass their checks.
pub(crate) fn compute_clock_tolerance_ms(observations: &Observations) -> u64 {
    let skews = || observations.faults.values().filter(|fault| fault.action == FaultAction::ClockSkew);
    let skewed_nodes: BTreeSet<_> = skews().flat_map(list_settlement_indexes).collect();
    let offset_ms = skews().map(|fault| fault.offset_ms.unsigned_abs()).max();
    MAX_CLOCK_SKEW_MS
        .saturating_add(offset_ms.filter(|_| skewed_nodes.len() > SETTLEMENT_FAULT_BOUND).unwrap_or(0))
}

pub(crate) fn check_chain_times(context: Context, logs: &Logs, observations: &Observations) {
    let mut previous = &Header::default();
    for header in logs.chain.iter().map(|block| &block.header) {
        let (height, step_ms) = (header.height, header.ledger_time_ms.checked_sub(previous.ledger_time_ms));
        let wall_step_ms = header.wall_time_ms.checked_sub(previous.wall_time_ms);
        let max_step_ms =
            wall_step_ms.map(|step_ms| step_ms.min(context.configuration.parameters.max_time_step_ms));
        let is_bounded = step_ms.is_some() && step_ms <= max_step_ms;
        require!(context, P4, is_bounded, "ledger time goes back or outruns wall time at height {height}");
        previous = header;
    }
    let tolerance_ms = compute_clock_tolerance_ms(observations);
    for (held_us, certificate) in &observations.certificates {
        let Header { height, wall_time_ms, .. } = certificate.header;
        let lead_ms = wall_time_ms.saturating_sub(observations.compute_unix_ms(*held_us));
        require!(
            context,
            P4,
            lead_ms <= tolerance_ms,
            "the wall time at height {height} is {lead_ms} ms in the future"
        );
    }
    let remark = format!("ledger time was compared with wall time in {} blocks", logs.chain.len());
    context.findings.add_remark(Promise::P4, remark);
}

/// A block that was proposed during a partition cannot gather votes or signatures from both sides before it ends.
pub(crate) fn check_partitions(context: Context, logs: &Logs, observations: &Observations) {
    let tolerance_ms = compute_clock_tolerance_ms(observations);
    for (index, fault) in
        observations.faults.iter().filter(|(_, fault)| fault.action == FaultAction::Partition)
    {
        let inside = list_settlement_indexes(fault);
        if inside.is_empty() || inside.len() == SETTLEMENT_NODE_COUNT {
            continue;
        }
        // The nodes of a concurrent partition may be on the same side, so they count for either side.
        let concurrent_faults = observations.faults.iter().filter(|(other_index, other)| {
            *other_index != index
                && other.action == FaultAction::Partition
                && other.started_us <= fault.ended_us
                && fault.started_us <= other.ended_us
        });
        let ambiguous: BTreeSet<_> =
            concurrent_faults.flat_map(|(_, other)| list_settlement_indexes(other)).collect();
        let first_side = &inside | &ambiguous;
        let first_ms = observations.compute_unix_ms(fault.started_us).saturating_add(tolerance_ms);
        let last_ms = observations.compute_unix_ms(fault.ended_us).saturating_sub(tolerance_ms);

        let mut held_count = 0;
        for (held_us, certificate) in &observations.certificates {
            if certificate.header.wall_time_ms > first_ms && *held_us < fault.ended_us {
                let signers: BTreeSet<_> =
                    certificate.signatures.iter().map(|(signer, _)| usize::from(*signer)).collect();
                let is_one_sided = signers.is_subset(&first_side) || signers.is_disjoint(&inside);
                let height = certificate.header.height;
                require!(
                    context,
                    P7,
                    is_one_sided,
                    "both sides of partition {index} signed height {height} during it"
                );
                held_count += 1;
            }
        }
        let headers = logs.chain.iter().map(|block| &block.header);
        let block_count = headers.filter(|header| (first_ms..last_ms).contains(&header.wall_time_ms)).count();
        let outside_count = SETTLEMENT_NODE_COUNT - inside.len();
        let is_allowed = block_count == 0 || first_side.len().max(outside_count) >= SETTLEMENT_QUORUM;
        require!(
            context,
            P7,
            is_allowed,
            "no side of partition {index} had a quorum, but {block_count} blocks date from it"
        );

        let duration_ms = (fault.ended_us - fault.started_us.min(fault.ended_us)) / 1000;
        let remark = format!(
            "partition {index}: {}/{outside_count} for {duration_ms} ms, {block_count} blocks",
            inside.len()
        );
        context.findings.add_remark(Promise::P7, remark);
        context.findings.add_count(Promise::P7, "partitions", 1);
        context.findings.add_count(Promise::P7, "certificates held during them", held_count);
    }
}
