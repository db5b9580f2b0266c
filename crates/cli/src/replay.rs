//! `vireo replay`: drives a network from a workload directory.

use std::{cell::Cell, path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use vireo_crypto::ProofScheme;
use vireo_harness::{
    network::{Profile, Topology},
    replay::{NetworkChoice, OverloadPolicy, Progress, ReplayOptions, ReplayPlan},
};
use vireo_runtime::wait_for_termination;

const SPINNER_INTERVAL: Duration = Duration::from_millis(200);

// The options that `replay` and `bench` share.
#[derive(clap::Args)]
pub struct NewNetworkArguments {
    /// The size of the network to start: small, full, or VENUESxDEALER_GATEWAYSxCLIENT_GATEWAYS
    #[arg(long, default_value_t, value_parser = Profile::parse_argument)]
    pub profile: Profile,
    #[command(flatten)]
    pub topology: Topology,
    /// The range proofs of the network to start
    #[arg(long, value_name = "SCHEME", default_value_t)]
    pub proof_scheme: ProofScheme,
}

#[derive(clap::Args)]
pub struct ReplayArguments {
    /// Holds members.csv, instruments.csv, holdings.csv, orders.csv, quotes.csv and scenario.toml
    #[arg(value_name = "WORKLOAD_DIR")]
    workload_directory: PathBuf,
    /// Receives trades.csv, balances.csv, summary.json, history.jsonl and the nodes' data
    #[arg(long, value_name = "OUTPUT_DIR")]
    output: PathBuf,
    #[command(flatten)]
    new_network: NewNetworkArguments,
    /// Use the running network in this directory instead of starting one
    #[arg(long, value_name = "DIR", conflicts_with_all = ["profile", "site_count", "proof_scheme"])]
    network: Option<PathBuf>,
    /// Divide the workload's times by this factor, but no window, timeout or quote delay
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, allow_negative_numbers = true)]
    speed: f64,
    /// What a client does with an order that its gateway refuses as overloaded
    #[arg(long, value_name = "POLICY", value_enum, default_value_t)]
    on_overload: OverloadPolicy,
    /// Do not write history.jsonl, which `vireo check` needs
    #[arg(long)]
    no_history: bool,
    /// Let the nodes delete each proof once its block is certified, which saves most of the disk space. Neither
    /// `vireo check` nor `vireo audit` can then verify those proofs
    #[arg(long, conflicts_with = "network")]
    discard_proofs: bool,
    #[command(flatten)]
    table_options: vireo_tables::TableOptions,
}

// The replay itself runs on the main thread, and the workers carry deposits and the relays of consensus.
#[tokio::main(worker_threads = 2)]
pub async fn run_replay(arguments: ReplayArguments) -> Result<()> {
    let ReplayArguments { workload_directory, output, new_network, network, speed, .. } = arguments;
    let NewNetworkArguments { profile, topology, proof_scheme } = new_network;
    let network = network.map_or(NetworkChoice::New { profile, proof_scheme }, NetworkChoice::Running);
    let options = ReplayOptions {
        output_directory: output.clone(),
        network,
        topology,
        speed,
        overload_policy: arguments.on_overload,
        has_history: !arguments.no_history,
        discards_proofs: arguments.discard_proofs,
    };
    let plan = ReplayPlan::load(&workload_directory, &arguments.table_options, options)?;

    crate::output::initialize_command_logging();
    let (executable, display) = (std::env::current_exe()?, ProgressDisplay::new());
    let report_progress = |progress| display.show_progress(progress);
    let summary = tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted; the files in {} are incomplete", output.display()),
        result = plan.run(&executable, &report_progress) => result?,
    };
    drop(display);
    crate::output::print_text(&format!("{summary}\n\nResults: {}", output.display()))
}

/// A progress bar on a terminal, and otherwise one line for each phase.
pub struct ProgressDisplay {
    bar: ProgressBar,
    phase: Cell<&'static str>,
}

impl ProgressDisplay {
    pub fn new() -> Self {
        let bar = ProgressBar::no_length().with_finish(ProgressFinish::AndClear);
        Self { bar, phase: Cell::new("") }
    }

    pub fn show_progress(&self, progress: Progress) {
        let (phase, counts) = match progress {
            Progress::StartingNetwork => ("Starting the network", None),
            Progress::Funding { deposited_count, note_count } => {
                ("Funding", Some((deposited_count, note_count, "notes".to_owned())))
            }
            Progress::Trading { sent_count, final_count, order_count } => {
                let message = format!("orders final, {} open", sent_count - final_count);
                ("Trading", Some((final_count, order_count, message)))
            }
            Progress::ReadingBalances => ("Reading the closing balances", None),
        };
        if self.phase.replace(phase) != phase {
            self.start_phase(phase, counts.is_some());
        }
        if let Some((position, length, message)) = counts {
            self.bar.set_length(length as u64);
            self.bar.set_position(position as u64);
            self.bar.set_message(message);
        }
    }

    fn start_phase(&self, phase: &'static str, has_counts: bool) {
        if self.bar.is_hidden() {
            vireo_commands::print_diagnostic!("[{:6.1} s] {phase}", self.bar.elapsed().as_secs_f64());
            return;
        }
        let template = match has_counts {
            true => "{spinner} [{elapsed_precise}] {prefix} {wide_bar} {human_pos}/{human_len} {msg}",
            false => "{spinner} [{elapsed_precise}] {prefix}",
        };
        self.bar.set_style(ProgressStyle::with_template(template).expect("the templates are valid"));
        self.bar.set_prefix(phase);
        self.bar.enable_steady_tick(SPINNER_INTERVAL);
    }
}
