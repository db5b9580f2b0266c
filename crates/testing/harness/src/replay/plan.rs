//! Validates a replay's input before any process starts.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use vireo_crypto::ProofScheme;
use vireo_market::{MAX_MEMBERS_PER_GATEWAY, MemberRole};
use vireo_workload::{InputError, TableOptions, Workload};

use super::{BALANCES_FILE_NAME, OBLIGATIONS_FILE_NAME, SUMMARY_FILE_NAME, TRADES_FILE_NAME};
use crate::{
    faults::{fit_topology, list_new_network_features},
    history::HISTORY_FILE_NAME,
    network::{Layout, Network, NetworkSpec, Profile, ReplicaCount, Topology},
};

const SPEED_RANGE: RangeInclusive<f64> = 0.001..=1_000_000.0;

#[derive(Clone, Debug)]
pub struct ReplayOptions {
    pub output_directory: PathBuf,
    pub network: NetworkChoice,
    /// A running network must have any replica count that this states.
    pub topology: Topology,
    /// Divides the times of orders, faults and floods, but no window, timeout or quote delay.
    pub speed: f64,
    pub overload_policy: OverloadPolicy,
    /// Whether to write `history.jsonl`.
    pub has_history: bool,
    /// Whether the nodes of a new network delete each proof once its block is certified.
    pub discards_proofs: bool,
}

/// What a client does with an order that its gateway refuses with a retry hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum OverloadPolicy {
    /// Submit it again, with exponential backoff, until it is accepted
    #[default]
    Retry,
    /// Give it the status `rejected`, which keeps the offered load constant under overload
    Drop,
}

#[derive(Clone, Debug)]
pub enum NetworkChoice {
    /// A local network that lives in the output directory, and runs only during the replay.
    New { profile: Profile, proof_scheme: ProofScheme },
    /// The running network that this directory describes.
    Running(PathBuf),
}

/// Input with which a replay cannot start.
#[derive(Debug, thiserror::Error)]
pub enum InvalidReplay {
    #[error(transparent)]
    Workload(#[from] InputError),
    #[error("speed must be from {min} to {max}, got {0}", min = SPEED_RANGE.start(), max = SPEED_RANGE.end())]
    Speed(f64),
    #[error("scenario.toml has {0}, for which the replay must start the nodes itself; omit --network")]
    ScenarioNeedsNewNetwork(&'static str),
    #[error("scenario.toml, {0}")]
    Scenario(String),
    #[error(
        "a gateway of the profile would have {0} members, expected at most {MAX_MEMBERS_PER_GATEWAY}; choose a profile with more gateways"
    )]
    TooManyMembers(usize),
    #[error("the output directory {} is not a directory", .0.display())]
    OutputNotDirectory(PathBuf),
    #[error("{} exists already; remove the earlier run or choose another output directory", .0.display())]
    OutputExists(PathBuf),
    #[error("{} holds a network already; remove it or choose another output directory", .0.display())]
    OutputHasNetwork(PathBuf),
    #[error(transparent)]
    Network(anyhow::Error),
}

/// A workload and options that are known to fit each other.
pub struct ReplayPlan {
    pub(super) workload: Arc<Workload>,
    pub(super) options: ReplayOptions,
}

impl ReplayPlan {
    /// Reads the workload in `workload_directory` and checks it against `options`. It starts and writes nothing.
    pub fn load(
        workload_directory: &Path,
        table_options: &TableOptions,
        mut options: ReplayOptions,
    ) -> Result<Self, InvalidReplay> {
        let (workload, profile) = match &options.network {
            NetworkChoice::New { profile, .. } => (
                Workload::load_for_venues(workload_directory, profile.get_venue_count(), table_options)?,
                *profile,
            ),
            NetworkChoice::Running(directory) => {
                let network = Network::attach(directory).map_err(InvalidReplay::Network)?;
                let profile = network.get_endpoints().profile;
                let workload =
                    Workload::load_for_venues(workload_directory, profile.get_venue_count(), table_options)?;
                NetworkSpec::from_workload(profile, &workload)
                    .check_network(&network)
                    .map_err(InvalidReplay::Network)?;
                options.topology =
                    read_topology(&network, options.topology).map_err(InvalidReplay::Network)?;
                if let Some(feature) = list_new_network_features(&workload.scenario).next() {
                    return Err(InvalidReplay::ScenarioNeedsNewNetwork(feature));
                }
                (workload, profile)
            }
        };
        Self::new(workload, profile, options)
    }

    /// `workload` must name only venues of `profile`, which is the size of `options.network`.
    pub(crate) fn new(
        mut workload: Workload,
        profile: Profile,
        mut options: ReplayOptions,
    ) -> Result<Self, InvalidReplay> {
        if !SPEED_RANGE.contains(&options.speed) {
            return Err(InvalidReplay::Speed(options.speed));
        }
        options.topology =
            fit_topology(&workload.scenario, profile, options.topology).map_err(InvalidReplay::Scenario)?;
        for role in [MemberRole::Dealer, MemberRole::Client] {
            let member_count = workload.members.iter().filter(|member| member.role == role).count();
            let hosted_count = member_count.div_ceil(profile.get_gateway_count(role));
            if hosted_count > MAX_MEMBERS_PER_GATEWAY && matches!(options.network, NetworkChoice::New { .. })
            {
                return Err(InvalidReplay::TooManyMembers(hosted_count));
            }
        }
        check_output_unused(&options)?;
        workload.complete_reference_data();
        // A running network has reference prices of its own, or none.
        if matches!(options.network, NetworkChoice::Running(_)) {
            workload.state_limits();
        }
        Ok(Self { workload: Arc::new(workload), options })
    }

    pub fn get_workload(&self) -> &Workload {
        &self.workload
    }
}

/// Returns the replica count of a running `network`, unless `expected` states another.
pub(crate) fn read_topology(network: &Network, expected: Topology) -> anyhow::Result<Topology> {
    let has_replicas = network.get_endpoints().nodes.iter().any(|node| !node.replicas.is_empty());
    let count = if has_replicas { ReplicaCount::Three } else { ReplicaCount::One };
    let [actual, expected] = [count, expected.replica_count.unwrap_or(count)].map(u8::from);
    anyhow::ensure!(
        actual == expected,
        "the network's replica count is {actual}, but --replica-count is {expected}"
    );
    Ok(Topology { replica_count: Some(count), site_count: None })
}

/// Refuses to overwrite the results or the ledger of an earlier run.
fn check_output_unused(options: &ReplayOptions) -> Result<(), InvalidReplay> {
    let directory = &options.output_directory;
    if directory.exists() && !directory.is_dir() {
        return Err(InvalidReplay::OutputNotDirectory(directory.clone()));
    }
    if matches!(options.network, NetworkChoice::New { .. }) && Layout::has_network(directory) {
        return Err(InvalidReplay::OutputHasNetwork(directory.clone()));
    }
    let names =
        [HISTORY_FILE_NAME, TRADES_FILE_NAME, OBLIGATIONS_FILE_NAME, BALANCES_FILE_NAME, SUMMARY_FILE_NAME];
    match names.into_iter().map(|name| directory.join(name)).find(|path| path.exists()) {
        Some(path) => Err(InvalidReplay::OutputExists(path)),
        None => Ok(()),
    }
}
