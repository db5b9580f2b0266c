//! `network status`: the state of each process, and what the loss of a site would stop.

use std::{collections::HashSet, path::Path, process::ExitCode};

use anyhow::Result;
use vireo_deployment::{
    Membership, Network, NodeUsage, ProcessEndpoint, ReplicaHealth, ReplicaStatuses, SiteReport,
};
use vireo_protocol::limits::SETTLEMENT_FAULT_BOUND;
use vireo_runtime::{Abstention, Status};

use crate::{output::print_text, print_diagnostic};

struct Row<'a> {
    process: ProcessEndpoint<'a>,
    usage: NodeUsage,
    membership: Membership,
    /// The answer on the node's key, which for a gateway is that of its active replica.
    status: Option<Status>,
    replica_health: Option<ReplicaHealth>,
    is_stopped: bool,
}

impl Row<'_> {
    fn get_state(&self) -> &'static str {
        match (self.membership, self.replica_health, self.status) {
            (Membership::Candidate, ..) => "candidate",
            (Membership::Replaced, ..) => "replaced",
            (Membership::Retired, ..) => "retired",
            _ if self.is_stopped => "stopped",
            (_, Some(health), _) if health != ReplicaHealth::Active => health.into(),
            (_, _, Some(Status { disk_fault: Some(fault), abstention: None, .. })) => fault.into(),
            (_, _, None) => "unresponsive",
            (_, Some(_), Some(status)) if status.is_ready => "active",
            (_, _, Some(status)) if status.is_ready => "ready",
            (_, _, Some(Status { abstention: Some(Abstention::LostVotes), .. })) => "lost-votes",
            (_, _, Some(Status { abstention: Some(Abstention::Sealed), .. })) => "sealed",
            (_, _, Some(_)) => "catching-up",
        }
    }

    fn print(&self) -> Result<()> {
        let Self { process, usage, .. } = self;
        let is_answering =
            matches!(self.replica_health, None | Some(ReplicaHealth::Active | ReplicaHealth::Starting));
        let [process_id, height, cpu, memory, site] = [
            usage.process_id.map(|id| id.to_string()),
            self.status
                .and_then(|status| status.height)
                .filter(|_| is_answering)
                .map(|height| height.to_string()),
            usage.process_id.map(|_| format!("{:.2}", usage.cpu_time.as_secs_f64())),
            usage.process_id.map(|_| (usage.peak_memory_bytes >> 20).to_string()),
            process.site.map(str::to_owned),
        ]
        .map(|cell| cell.unwrap_or("-".into()));
        print_cells([
            &process.name,
            self.get_state(),
            &process_id,
            process.address,
            &height,
            &cpu,
            &memory,
            &site,
        ])
    }
}

fn print_cells([name, state, process_id, address, height, cpu, memory, site]: [&str; 8]) -> Result<()> {
    print_text(&format!(
        "{name:<20} {state:<12} {process_id:>8}  {address:<21} {height:>9} {cpu:>8} {memory:>9}  {site}"
    ))
}

/// Standard output has the table and one last line of summary. Explanations go to standard error.
pub(crate) async fn print_status(directory: &Path) -> Result<ExitCode> {
    let network = Network::attach(directory)?;
    let nodes = &network.get_endpoints().nodes;
    let (statuses, replicas) = tokio::join!(network.request_statuses(), ReplicaStatuses::fetch(nodes));
    let (mut usages, mut rows) = (network.measure_usage().into_iter(), Vec::new());
    let (mut ready_keys, mut node_count) = (HashSet::new(), 0);
    for ((node, status), membership) in nodes.iter().zip(statuses?).zip(network.list_memberships()?) {
        if membership == Membership::Current {
            node_count += 1;
            ready_keys.extend(status.filter(|status| status.is_ready).map(|_| node.key));
        }
        rows.extend(node.list_processes().into_iter().zip(&mut usages).map(|(process, usage)| Row {
            replica_health: process.replica_index.map(|_| replicas.get_health(&process)),
            is_stopped: usage.process_id.is_none() && !network.is_remote(&process.name),
            process,
            usage,
            membership,
            status,
        }));
    }
    print_cells(["NODE", "STATE", "PID", "ADDRESS", "HEIGHT", "CPU_S", "PEAK_MIB", "SITE"])?;
    rows.iter().try_for_each(Row::print)?;
    for Row { process, .. } in &rows {
        if let Some(obstacle) = replicas.get_obstacle(process) {
            print_diagnostic!("{}: {obstacle}", process.name);
        }
    }
    let is_working = |process: &ProcessEndpoint| {
        replicas.is_working(process, &ready_keys)
            && !rows.iter().any(|row| row.is_stopped && row.process.name == process.name)
    };
    let site_report = SiteReport::new(&*network.load_latest_configuration()?, nodes, is_working);
    print_diagnostic!("{}", site_report.lines.join("\n"));
    let observed_rows: Vec<_> = (rows.iter())
        .filter(|row| {
            row.replica_health.is_some_and(|health| health != ReplicaHealth::Unknown || row.is_stopped)
        })
        .collect();
    let current_count = observed_rows.iter().filter(|row| is_working(&row.process)).count();
    if !observed_rows.is_empty() {
        print_diagnostic!("{current_count} of {} replicas are current", observed_rows.len());
    }
    let mut summary = format!("{} of {node_count} nodes are ready", ready_keys.len());
    let abstention_count =
        rows.iter().filter(|row| ["lost-votes", "sealed"].contains(&row.get_state())).count();
    if abstention_count > SETTLEMENT_FAULT_BOUND {
        summary += &format!(
            ". The ledger is halted and needs a recovery: {abstention_count} settlement nodes have lost their votes or are sealed. See docs/operating/recovery.md"
        );
    }
    print_text(&summary)?;
    let is_healthy = ready_keys.len() == node_count && current_count == observed_rows.len();
    Ok(if is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
