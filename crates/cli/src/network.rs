//! `vireo network`: test networks, and a directory's nodes, which keep running between commands.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use vireo_commands::network::{
    ControlCommand, DirectoryArgument, print_start_summary, run_until_interrupted,
};
use vireo_harness::{
    network::{
        Endpoints, Layout, Network, NetworkSpec, Placement, Profile, ReplicaCount, Topology,
        create_distributed_network, create_network,
    },
    sandbox::{
        create_first_order_command, create_sandbox_spec, fund_sandbox, grant_sandbox_credit, is_sandbox,
    },
};
use vireo_protocol::{Parameters, RULES_VERSION};
use vireo_runtime::Role;
use vireo_workload::{GeneratorOptions, Workload, generate_workload};

use crate::{change::adoption::replace_rules_1, connection::NetworkFiles, output::print_text};

/// Bounds each step of the adoption of new rules.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum NetworkCommand {
    /// Create a test network for several machines, with one directory to copy to each
    Create(CreateArguments),
    /// Start the directory's nodes, after creating a test network if it has none, and return once they are ready
    Up(UpArguments),
    #[command(flatten)]
    Control(ControlCommand),
}

#[derive(clap::Args)]
pub struct UpArguments {
    #[command(flatten)]
    location: DirectoryArgument,
    /// The size of a new network: small, full, or VENUESxDEALER_GATEWAYSxCLIENT_GATEWAYS [default: small]
    #[arg(long, value_parser = Profile::parse_argument)]
    profile: Option<Profile>,
    /// Take members, instruments and settings from this workload [default: a small synthetic market]
    #[arg(long, value_name = "DIR")]
    workload: Option<PathBuf>,
    /// Add funded members and dealers that quote by themselves, and print a first order to try
    #[arg(long, conflicts_with = "workload")]
    sandbox: bool,
    #[command(flatten)]
    topology: Topology,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    location: DirectoryArgument,
    /// The TOML file that places the nodes on machines
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The size of the network: small, full, or VENUESxDEALER_GATEWAYSxCLIENT_GATEWAYS
    #[arg(long, default_value_t, value_parser = Profile::parse_argument)]
    profile: Profile,
    /// Take members, instruments and settings from this workload
    #[arg(long, value_name = "DIR")]
    workload: PathBuf,
    /// The genesis parameter that caps the evidence weight of all undefended claims
    #[arg(long, value_name = "WEIGHT", default_value_t = Parameters::default().max_evidence_weight)]
    max_evidence_weight: u64,
    /// Delete proofs soon after their block is certified. It bounds the disks, but `vireo check` cannot verify them
    #[arg(long)]
    discard_proofs: bool,
    /// The replicas of each gateway
    #[arg(long, value_name = "COUNT", env = "VIREO_REPLICA_COUNT", value_enum, default_value_t)]
    replica_count: ReplicaCount,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: NetworkCommand) -> Result<ExitCode> {
    match command {
        NetworkCommand::Create(arguments) => create_for_hosts(&arguments).await?,
        NetworkCommand::Up(arguments) => run_until_interrupted(start_network(&arguments)).await?,
        NetworkCommand::Control(command) => return command.run().await,
    }
    Ok(ExitCode::SUCCESS)
}

async fn create_for_hosts(arguments: &CreateArguments) -> Result<()> {
    let directory = &arguments.location.directory;
    let mut spec = NetworkSpec::from_workload(arguments.profile, &Workload::load(&arguments.workload)?);
    spec.parameters.max_evidence_weight = arguments.max_evidence_weight;
    spec.topology.replica_count = Some(arguments.replica_count);
    spec.discard_proofs_above_bytes = arguments.discard_proofs.then_some(0);
    let placement = Placement::load(&arguments.hosts, &spec)?;
    create_distributed_network(directory, &spec, &placement, &std::env::current_exe()?).await?;
    print_text(&format!(
        "Created the {} network for {} hosts. Copy each directory in {} to its host, and run `vireo network up` on it",
        spec.profile,
        placement.count_hosts(),
        directory.join(Placement::HOSTS_DIRECTORY).display()
    ))?;
    Ok(())
}

async fn start_network(arguments: &UpArguments) -> Result<()> {
    let started_at = Instant::now();
    let (directory, executable) = (&arguments.location.directory, std::env::current_exe()?);
    let workload = arguments.workload.as_deref().map(Workload::load).transpose()?;
    let is_stored = Layout::has_network(directory);
    if is_stored {
        check_stored_network(arguments, workload.as_ref())?;
        let replica_count = arguments.topology.replica_count;
        replica_count.map_or(Ok(()), |count| Endpoints::save_replica_count(directory, count))?;
    } else {
        let profile = arguments.profile.unwrap_or_default();
        let spec = if arguments.sandbox {
            create_sandbox_spec(profile)
        } else {
            NetworkSpec::from_workload(profile, &workload.map_or_else(generate_default_market, Ok)?)
        };
        create_network(directory, &NetworkSpec { topology: arguments.topology, ..spec }, &executable).await?;
    }
    let network = Network::start_detached(directory, &executable).await?;
    let endpoints = network.get_endpoints();
    let mut files = NetworkFiles::load(directory, ADOPTION_TIMEOUT)?;
    if replace_rules_1(&mut files).await? {
        let adoption = files.configuration.list_changes().last().expect("the adoption is a change");
        network.wait_for_height(adoption.get_header().height).await?;
        print_text(&format!("Adopted ledger rules {RULES_VERSION}, since rules 1 take no orders"))?;
    }
    if is_sandbox(endpoints) {
        fund_sandbox(&network).await?;
        // A resumed sandbox keeps the limits that its members have set.
        if !is_stored {
            grant_sandbox_credit(&network).await?;
        }
    }
    let outcome = match (is_stored, endpoints.has_movable_ports) {
        (false, _) => format!("Created the {} network", endpoints.profile),
        (true, true) => format!("Resumed the {} network", endpoints.profile),
        (true, false) => "Started this directory's nodes".to_owned(),
    };
    print_start_summary(&network, &outcome, started_at)?;
    let has_single_gateway =
        endpoints.nodes.iter().any(|node| node.role == Role::Gateway && node.replicas.is_empty());
    if has_single_gateway
        && endpoints.has_movable_ports
        && endpoints.replica_count.unwrap_or_default() == ReplicaCount::Three
    {
        print_text(
            "A running gateway has one replica. It gets three at the next `network up` after `network down`",
        )?;
    }
    if is_sandbox(endpoints) {
        print_text(&format!(
            "\nBuy a bond, and wait for its receipt:\n\n{}",
            create_first_order_command(&network)?
        ))?;
    }
    Ok(())
}

fn generate_default_market() -> Result<Workload> {
    let options = GeneratorOptions {
        rate: 1,
        seconds: 1,
        dealers: 4,
        clients: 8,
        instruments: 20,
        ..Default::default()
    };
    Ok(generate_workload(&options)?)
}

/// Refuses options that the stored network contradicts, since resuming cannot apply them.
fn check_stored_network(arguments: &UpArguments, workload: Option<&Workload>) -> Result<()> {
    let directory = &arguments.location.directory;
    let network = Network::attach(directory)?;
    ensure!(
        !arguments.sandbox || is_sandbox(network.get_endpoints()),
        "{} holds a network that is not a sandbox",
        directory.display()
    );
    let stored_profile = network.get_endpoints().profile;
    let profile = arguments.profile.unwrap_or(stored_profile);
    ensure!(
        profile == stored_profile,
        "{} holds a network of profile {stored_profile}, but --profile is {profile}",
        directory.display()
    );
    let processes = network.get_endpoints().list_processes();
    let stored_site_count = BTreeSet::from_iter(processes.iter().filter_map(|process| process.site)).len();
    let site_count = arguments.topology.site_count.map_or(stored_site_count, usize::from);
    ensure!(
        site_count == stored_site_count,
        "{} holds a network with {stored_site_count} sites, but --site-count is {site_count}",
        directory.display()
    );
    workload.map_or(Ok(()), |workload| NetworkSpec::from_workload(profile, workload).check_network(&network))
}
