//! `vireo network`: test networks, and a directory's nodes, which keep running between commands.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Result, bail, ensure};
use vireo_harness::{
    network::{
        Layout, Membership, Network, NetworkSpec, Placement, Profile, create_distributed_network,
        create_network,
    },
    sandbox::{create_first_order_command, create_sandbox_spec, fund_sandbox, is_sandbox},
};
use vireo_protocol::Parameters;
use vireo_runtime::{lock_directory, wait_for_termination};
use vireo_workload::{GeneratorOptions, Workload, generate_workload};

use crate::output::print_text;

#[derive(clap::Subcommand)]
pub enum NetworkCommand {
    /// Create a test network for several machines, with one directory to copy to each
    Create(CreateArguments),
    /// Start the directory's nodes, after creating a test network if it has none, and return once they are ready
    Up(UpArguments),
    /// Show each node's state. The exit status is 0 only if every current node is ready
    Status(DirectoryArgument),
    /// Stop the directory's nodes, and keep the network's data
    Down(DirectoryArgument),
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The directory that holds the network's keys, configuration and data
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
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
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: NetworkCommand) -> Result<ExitCode> {
    match command {
        NetworkCommand::Create(arguments) => create_for_hosts(&arguments).await?,
        NetworkCommand::Up(arguments) => tokio::select! {
            biased;
            () = wait_for_termination()? => bail!("interrupted, and stopped the processes started so far"),
            result = start_network(&arguments) => result?,
        },
        NetworkCommand::Status(location) => return print_status(&location.directory).await,
        NetworkCommand::Down(location) => stop_network(&location.directory)?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn create_for_hosts(arguments: &CreateArguments) -> Result<()> {
    let directory = &arguments.location.directory;
    let mut spec = NetworkSpec::from_workload(arguments.profile, &Workload::load(&arguments.workload)?);
    spec.parameters.max_evidence_weight = arguments.max_evidence_weight;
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
    } else if arguments.sandbox {
        create_network(directory, &create_sandbox_spec(arguments.profile.unwrap_or_default()), &executable)
            .await?;
    } else {
        let workload = workload.map_or_else(generate_default_market, Ok)?;
        let spec = NetworkSpec::from_workload(arguments.profile.unwrap_or_default(), &workload);
        create_network(directory, &spec, &executable).await?;
    }
    let network = Network::start_detached(directory, &executable).await?;
    let endpoints = network.get_endpoints();
    if is_sandbox(endpoints) {
        fund_sandbox(&network).await?;
    }
    let outcome = match (is_stored, endpoints.has_movable_ports) {
        (false, _) => format!("Created the {} network", endpoints.profile),
        (true, true) => format!("Resumed the {} network", endpoints.profile),
        (true, false) => "Started this directory's nodes".to_owned(),
    };
    print_text(&format!(
        "{outcome}: {} processes ready in {:.1} s\nEndpoints: {}",
        network.measure_usage().iter().filter(|usage| usage.process_id.is_some()).count(),
        started_at.elapsed().as_secs_f64(),
        network.get_layout().get_endpoints_file().display(),
    ))?;
    endpoints.console_url.iter().try_for_each(|url| print_text(&format!("Console: {url}")))?;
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
    workload.map_or(Ok(()), |workload| NetworkSpec::from_workload(profile, workload).check_network(&network))
}

async fn print_status(directory: &Path) -> Result<ExitCode> {
    let network = Network::attach(directory)?;
    let (nodes, statuses) = (&network.get_endpoints().nodes, network.request_statuses().await?);
    let memberships = network.list_memberships()?;
    let (mut ready_count, mut node_count) = (0, 0);
    let mut output = io::stdout().lock();
    let mut print_row = |[name, state, process_id, address, height, cpu, memory]: [&str; 7]| {
        writeln!(
            output,
            "{name:<18} {state:<12} {process_id:>8}  {address:<21} {height:>9} {cpu:>8} {memory:>9}"
        )
    };
    print_row(["NODE", "STATE", "PID", "ADDRESS", "HEIGHT", "CPU_S", "PEAK_MIB"])?;
    for (((node, status), usage), membership) in
        nodes.iter().zip(&statuses).zip(network.measure_usage()).zip(memberships)
    {
        let state = match (usage.process_id, status) {
            _ if membership == Membership::Candidate => "candidate",
            _ if membership == Membership::Replaced => "replaced",
            _ if membership == Membership::Retired => "retired",
            (None, _) if !network.is_remote(&node.name) => "stopped",
            (_, None) => "unresponsive",
            (_, Some(status)) if status.is_ready => "ready",
            (_, Some(_)) => "catching-up",
        };
        node_count += usize::from(membership == Membership::Current);
        ready_count += usize::from(state == "ready");
        let [process_id, height, cpu, memory] = [
            usage.process_id.map(|id| id.to_string()),
            status.and_then(|status| status.height).map(|height| height.to_string()),
            usage.process_id.map(|_| format!("{:.2}", usage.cpu_time.as_secs_f64())),
            usage.process_id.map(|_| (usage.peak_memory_bytes >> 20).to_string()),
        ]
        .map(|cell| cell.unwrap_or("-".into()));
        print_row([&node.name, state, &process_id, &node.address, &height, &cpu, &memory])?;
    }
    writeln!(output, "{ready_count} of {node_count} nodes are ready")?;
    Ok(if ready_count == node_count { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn stop_network(directory: &Path) -> Result<()> {
    ensure!(Layout::has_network(directory), "{} holds no network", directory.display());
    let _lock = lock_directory(directory)?;
    print_text(&format!("Stopped {} processes", Network::attach(directory)?.stop()?))?;
    Ok(())
}
