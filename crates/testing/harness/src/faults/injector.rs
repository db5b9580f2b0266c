//! Runs a scenario's timeline beside a replay, and records what it applied.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::sync::watch;
use vireo_protocol::VenueId;
use vireo_runtime::Role;
use vireo_workload::{Fault, FaultAction, ReplicaChoice, Scenario};

use super::{
    NodeFaults,
    state::{ActiveFaults, FaultState},
    targets::{list_nodes, list_possible_processes, merge_replicas},
};
use crate::{
    challenger::{ChallengerCall, Flood, call_challenger},
    corrupt::Forger,
    history::{HistoryRecord, HistoryWriter},
    network::Network,
    replay::ReplayClock,
};

/// A fault as it was applied. Times are milliseconds from replay time zero.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppliedFault {
    /// The zero-based position among the scenario's faults.
    pub fault_index: usize,
    pub action: FaultAction,
    /// A gateway's own name stands for all of its replicas.
    pub nodes: Vec<String>,
    /// The fault was in force from `started_ms` to `ended_ms` at least.
    pub started_ms: u64,
    pub ended_ms: u64,
}

/// What a replay has injected.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    /// A fault is absent if every order was final before its time, and cut short if that happened during it.
    pub faults: Vec<AppliedFault>,
    /// The forged claims that the ledger accepted.
    pub false_claim_count: u64,
    /// Why some node was not running and ready after the last fault, if one was not.
    pub recovery_error: Option<String>,
}

/// Writes one line for each item, and nothing for a replay without faults.
impl fmt::Display for FaultReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for AppliedFault { action, nodes, started_ms, ended_ms, .. } in &self.faults {
            let targets = match &nodes[..] {
                [name] => name.clone(),
                _ => format!("{} nodes", nodes.len()),
            };
            writeln!(formatter, "Fault      {action:?} of {targets} from {started_ms} to {ended_ms} ms")?;
        }
        if self.false_claim_count > 0 {
            writeln!(formatter, "Forged     {} false claims reached the ledger", self.false_claim_count)?;
        }
        self.recovery_error.iter().try_for_each(|error| writeln!(formatter, "Recovery   FAILED: {error}"))
    }
}

/// Returns the parts of `scenario` that need nodes to be started for them.
pub(crate) fn list_new_network_features(scenario: &Scenario) -> impl Iterator<Item = &'static str> {
    let has_action = |action| scenario.faults.iter().any(|fault| fault.action == action);
    [
        ("sites", scenario.sites.is_some()),
        ("a partition", has_action(FaultAction::Partition)),
        ("clock_skew", has_action(FaultAction::ClockSkew)),
        ("link_delay_ms", scenario.faults.iter().any(|fault| fault.link_delay_ms.is_some())),
        (
            "disk_operations_per_second",
            scenario.faults.iter().any(|fault| fault.disk_operations_per_second.is_some()),
        ),
        ("false_claims", !scenario.false_claims.is_empty()),
        ("rolls", !scenario.rolls.is_empty()),
    ]
    .into_iter()
    .filter_map(|(feature, is_used)| is_used.then_some(feature))
}

/// What happens at one time of the workload.
#[derive(Default)]
struct Step {
    ended_faults: Vec<usize>,
    started_faults: Vec<usize>,
    /// Faults without a duration, which end as soon as they have started.
    momentary_faults: Vec<usize>,
    false_claims: Vec<(VenueId, u64)>,
}

pub(crate) struct FaultInjector<'a> {
    scenario: &'a Scenario,
    state: Arc<Mutex<FaultState>>,
    forgers: BTreeMap<VenueId, Forger>,
    is_trading_finished: watch::Sender<bool>,
    /// Holds the files of the faulty nodes, and the snapshots.
    _directory: TempDir,
}

/// The replay that an injector runs beside.
#[derive(Clone, Copy)]
struct Run<'a> {
    network: &'a Arc<Network>,
    history: &'a HistoryWriter,
    clock: ReplayClock,
}

impl<'a> FaultInjector<'a> {
    /// Must run before the nodes start, unless [`list_new_network_features`] is empty.
    pub fn prepare(scenario: &'a Scenario, network: &mut Network) -> Result<Self> {
        let directory = TempDir::with_prefix_in("faults-", network.get_layout().get_directory())?;
        let mut node_faults = BTreeMap::<String, NodeFaults>::new();
        let state = FaultState::new(scenario, network, directory.path(), &mut node_faults)?;
        let mut forgers = BTreeMap::new();
        for venue in scenario.false_claims.iter().map(|claims| claims.venue).collect::<BTreeSet<_>>() {
            let forger = Forger::create(network.get_layout(), venue, directory.path())?;
            for name in forger.list_node_names() {
                node_faults.entry(name).or_default().forger = Some(forger.get_config().clone());
            }
            forgers.insert(venue, forger);
        }
        node_faults.iter().try_for_each(|(name, faults)| faults.install(network, name, directory.path()))?;
        Ok(Self {
            scenario,
            state: Arc::new(Mutex::new(state)),
            forgers,
            is_trading_finished: watch::Sender::new(false),
            _directory: directory,
        })
    }

    /// Saves the data directories that a rollback restores, and waits until the nodes have recovered from that pause.
    pub async fn save_snapshots(&self, network: &Arc<Network>) -> Result<()> {
        if self.scenario.faults.iter().any(|fault| fault.action == FaultAction::Rollback) {
            self.update_state(network, |state, network| state.save_snapshots(network)).await?;
            network.wait_until_ready().await?;
        }
        Ok(())
    }

    /// Applies the scenario while `trading` runs. Then it ends every fault that has a duration, and waits until the
    /// nodes that no other fault names have recovered.
    pub async fn run_with<T>(
        &self,
        network: &Arc<Network>,
        history: &HistoryWriter,
        clock: ReplayClock,
        trading: impl Future<Output = Result<T>>,
    ) -> Result<(T, FaultReport)> {
        let run = Run { network, history, clock };
        let trading = async {
            let result = trading.await;
            self.is_trading_finished.send_replace(true);
            Ok(result)
        };
        let (result, faults, ()) = tokio::try_join!(trading, self.run_steps(run), self.start_floods(run))?;
        let mut report = FaultReport { faults, ..FaultReport::default() };
        for forger in self.forgers.values() {
            for claim in forger.read_claims()? {
                history.append_record(HistoryRecord::FalseClaim { claim })?;
                report.false_claim_count += 1;
            }
        }
        let output = result?;
        if !report.faults.is_empty() {
            report.recovery_error = network.wait_until_ready().await.err().map(|error| format!("{error:#}"));
        }
        Ok((output, report))
    }

    /// Waits until the workload's time `at_ms`. Returns `false` if trading finishes first.
    async fn wait_until_due(&self, run: Run<'_>, at_ms: u64) -> bool {
        let mut is_finished = self.is_trading_finished.subscribe();
        tokio::select! {
            biased;
            _ = is_finished.wait_for(|&is_finished| is_finished) => false,
            () = tokio::time::sleep_until(run.history.get_instant(run.clock.compute_due_us(at_ms)).into()) => true,
        }
    }

    fn list_steps(&self) -> BTreeMap<u64, Step> {
        let mut steps = BTreeMap::<u64, Step>::new();
        for (fault_index, fault) in self.scenario.faults.iter().enumerate() {
            steps.entry(fault.at_ms).or_default().started_faults.push(fault_index);
            let Some(duration_ms) = fault.duration_ms else { continue };
            let end_step = steps.entry(fault.at_ms + duration_ms).or_default();
            if duration_ms == 0 {
                end_step.momentary_faults.push(fault_index);
            } else {
                end_step.ended_faults.push(fault_index);
            }
        }
        for claims in &self.scenario.false_claims {
            steps.entry(claims.at_ms).or_default().false_claims.push((claims.venue, claims.count));
        }
        steps
    }

    async fn run_steps(&self, run: Run<'_>) -> Result<Vec<AppliedFault>> {
        let (mut active_faults, mut ended_faults) = (BTreeMap::new(), Vec::new());
        let mut false_claim_counts = BTreeMap::<VenueId, u64>::new();
        for (at_ms, step) in self.list_steps() {
            if !self.wait_until_due(run, at_ms).await {
                break;
            }
            for (venue, count) in step.false_claims {
                let total_count = false_claim_counts.entry(venue).or_default();
                *total_count += count;
                self.forgers[&venue].set_target_count(*total_count)?;
            }
            ended_faults.extend(self.end_faults(run, step.ended_faults, &mut active_faults).await?);
            active_faults.extend(self.start_faults(run, step.started_faults).await?);
            ended_faults.extend(self.end_faults(run, step.momentary_faults, &mut active_faults).await?);
        }
        let has_duration = |fault_index: &usize| self.scenario.faults[*fault_index].duration_ms.is_some();
        if active_faults.keys().any(|fault_index| !has_duration(fault_index)) {
            self.is_trading_finished.subscribe().wait_for(|&is_finished| is_finished).await?;
        }
        let fault_indexes = active_faults.keys().copied().filter(has_duration).collect();
        ended_faults.extend(self.end_faults(run, fault_indexes, &mut active_faults).await?);
        self.update_state(run.network, |state, network| state.kill_faulty_processes(network)).await?;
        let ended_ms = run.clock.compute_replay_ms(run.history.get_time_us()) as u64;
        ended_faults.extend(active_faults.into_values().map(|fault| AppliedFault { ended_ms, ..fault }));
        ended_faults.sort_by_key(|fault| fault.fault_index);
        Ok(ended_faults)
    }

    async fn start_faults(
        &self,
        run: Run<'_>,
        fault_indexes: Vec<usize>,
    ) -> Result<Vec<(usize, AppliedFault)>> {
        let mut faults = ActiveFaults::new();
        for fault_index in fault_indexes {
            let fault = &self.scenario.faults[fault_index];
            let names = (find_processes(fault, run.network).await)
                .with_context(|| format!("cannot start the fault with at_ms {}", fault.at_ms))?;
            faults.insert(fault_index, (fault.clone(), names));
        }
        let started = faults.clone();
        self.update_state(run.network, |state, network| state.start_faults(network, started)).await?;
        let record_start = |(fault_index, (Fault { action, offset_ms, .. }, names))| {
            let nodes = merge_replicas(&names, run.network.get_endpoints());
            let record = HistoryRecord::FaultStarted { fault_index, action, nodes: nodes.clone(), offset_ms };
            let started_ms = run.clock.compute_replay_ms(run.history.append_record(record)?).ceil() as u64;
            Ok((fault_index, AppliedFault { fault_index, action, nodes, started_ms, ended_ms: started_ms }))
        };
        faults.into_iter().map(record_start).collect()
    }

    async fn end_faults(
        &self,
        run: Run<'_>,
        fault_indexes: Vec<usize>,
        active_faults: &mut BTreeMap<usize, AppliedFault>,
    ) -> Result<Vec<AppliedFault>> {
        let mut ended_faults = Vec::new();
        for fault in fault_indexes.iter().filter_map(|fault_index| active_faults.remove(fault_index)) {
            let time_us =
                run.history.append_record(HistoryRecord::FaultEnded { fault_index: fault.fault_index })?;
            let ended_ms = fault.started_ms.max(run.clock.compute_replay_ms(time_us) as u64);
            ended_faults.push(AppliedFault { ended_ms, ..fault });
        }
        self.update_state(run.network, move |state, network| state.end_faults(network, &fault_indexes))
            .await?;
        Ok(ended_faults)
    }

    /// Runs `update` off the replay's thread, so that orders stay on time while it waits for processes and disks.
    async fn update_state(
        &self,
        network: &Arc<Network>,
        update: impl FnOnce(&mut FaultState, &Arc<Network>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (state, network) = (self.state.clone(), network.clone());
        let result = tokio::task::spawn_blocking(move || update(&mut state.lock(), &network)).await?;
        result.context("cannot apply the scenario's faults")
    }

    /// Starts each flood at the first challenger. The calls are sequential, because they share one key.
    async fn start_floods(&self, run: Run<'_>) -> Result<()> {
        let mut floods: Vec<_> = self.scenario.challenge_floods.iter().collect();
        floods.sort_by_key(|flood| flood.at_ms);
        for flood in floods {
            if !self.wait_until_due(run, flood.at_ms).await {
                break;
            }
            let mut nodes = run.network.get_endpoints().nodes.iter();
            let node =
                nodes.find(|node| node.role == Role::Challenger).context("the network has no challenger")?;
            let duration_ms = run.clock.scale_duration_ms(flood.duration_ms);
            let call = ChallengerCall::StartFlood(Flood { duration_ms, ..Flood::from(flood) });
            (call_challenger(node.read_operator_key()?, node.key, node.address.clone(), call).await)
                .with_context(|| format!("cannot start the challenge flood with at_ms {}", flood.at_ms))?;
            run.history.append_record(HistoryRecord::FloodStarted { flood: flood.clone() })?;
        }
        Ok(())
    }
}

/// Returns the names of the processes that `fault` applies to now. During a takeover, it waits for the active replica.
async fn find_processes(fault: &Fault, network: &Network) -> Result<BTreeSet<String>> {
    let endpoints = network.get_endpoints();
    if fault.replica != Some(ReplicaChoice::Active) {
        return Ok(list_possible_processes(fault, endpoints));
    }
    let gateways = list_nodes(fault, endpoints.profile);
    let names = try_join_all(gateways.iter().map(|gateway| network.wait_for_active_replica(gateway))).await?;
    Ok(names.into_iter().collect())
}
