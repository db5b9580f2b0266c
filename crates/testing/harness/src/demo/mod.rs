//! Seven trades on a real network, each shown from the client's side and from a settlement node's, and each checked.

mod client_view;
mod members;
mod node_view;
mod scenes;
mod settlement_node;

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tempfile::TempDir;
use vireo_protocol::VenueId;
use vireo_workload::Workload;

use self::{
    members::Members,
    scenes::{Demo, SCENES},
    settlement_node::SettlementNode,
};
use crate::{
    corrupt::Forger,
    faults::NodeFaults,
    network::{Network, NetworkSpec, Profile, Topology, create_network},
};

const PROFILE: Profile = Profile::Small;
/// A scene takes about one challenge window. This bound only ends a demo that is stuck.
const SCENE_TIMEOUT: Duration = Duration::from_secs(120);

const WORKLOAD_FILES: [(&str, &str); 7] = [
    ("scenario.toml", include_str!("workload/scenario.toml")),
    ("members.csv", include_str!("workload/members.csv")),
    ("instruments.csv", include_str!("workload/instruments.csv")),
    ("currencies.csv", include_str!("workload/currencies.csv")),
    ("holdings.csv", include_str!("workload/holdings.csv")),
    ("orders.csv", include_str!("workload/orders.csv")),
    ("quotes.csv", include_str!("workload/quotes.csv")),
];

/// What the demo shows next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DemoEvent {
    /// The network is running and funded.
    Started {
        process_count: usize,
        duration: Duration,
        challenge_window_ms: u64,
        response_window_ms: u64,
    },
    SceneStarted {
        number: usize,
        title: &'static str,
        description: &'static str,
    },
    /// The two views of the scene's trade, in rows of a label and a text.
    Compared {
        client_name: String,
        client_rows: Vec<Row>,
        node_name: String,
        node_rows: Vec<Row>,
    },
    Checked(Check),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Empty in a row that continues the previous one.
    pub label: String,
    pub text: String,
}

impl Row {
    fn new(label: impl Into<String>, text: impl Into<String>) -> Self {
        Self { label: label.into(), text: text.into() }
    }
}

/// A statement about an outcome, and whether it is true.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Check {
    pub statement: String,
    pub has_passed: bool,
}

/// Runs the demo on a new network in a temporary directory. `executable` is the program that runs the nodes.
///
/// The processes and the directory are gone when this returns, and also if the future is dropped.
pub async fn run_demo(executable: &Path, topology: Topology, show_event: &dyn Fn(DemoEvent)) -> Result<()> {
    let started_at = Instant::now();
    let directory = TempDir::with_prefix("vireo-demo-").context("cannot create a temporary directory")?;
    let path = directory.path();
    WORKLOAD_FILES.iter().try_for_each(|(name, text)| fs::write(path.join(name), text))?;
    let workload = Workload::load(path)?;
    create_network(
        path,
        &NetworkSpec { topology, ..NetworkSpec::from_workload(PROFILE, &workload) },
        executable,
    )
    .await?;
    let (network, forgers) = Network::start_with(path, executable, install_forgers).await?;

    let members = Members::connect(&network, &workload).await?;
    members.deposit_holdings(&network).await?;
    show_event(DemoEvent::Started {
        process_count: network.get_endpoints().list_processes().len(),
        duration: started_at.elapsed(),
        challenge_window_ms: workload.scenario.challenge_window_ms,
        response_window_ms: workload.scenario.response_window_ms,
    });
    let node = SettlementNode::connect(&network).await?;
    let mut demo = Demo::new(&network, &workload, members, node, forgers, show_event)?;
    for (scene, number) in SCENES.iter().zip(1..) {
        show_event(DemoEvent::SceneStarted { number, title: scene.title, description: scene.description });
        let result = tokio::time::timeout(SCENE_TIMEOUT, demo.run_scene(scene)).await;
        network.check_processes()?;
        result.with_context(|| format!("scene {number} has not finished in {SCENE_TIMEOUT:?}"))??;
    }
    Ok(())
}

/// Corrupts every venue, since the client's gateway chooses which one gets an order.
fn install_forgers(network: &mut Network) -> Result<Vec<Forger>> {
    let directory = network.get_layout().get_directory().to_owned();
    let install_forger = |venue| {
        let forger = Forger::create(network.get_layout(), venue, &directory)?;
        let faults = NodeFaults { forger: Some(forger.get_config().clone()), ..NodeFaults::default() };
        forger.list_node_names().iter().try_for_each(|name| faults.install(network, name, &directory))?;
        Ok(forger)
    };
    (0..PROFILE.get_venue_count() as VenueId).map(install_forger).collect()
}
