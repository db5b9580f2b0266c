//! `vireo bench`: finds the peak rate, or measures one rate.

use std::{cell::RefCell, path::PathBuf, process::ExitCode};

use anyhow::{Result, bail};
use clap::{ArgMatches, Command, parser::ValueSource};
use vireo_harness::{
    bench::{BenchOptions, BenchPlan, BenchProgress, REPORT_FILE_NAME, SearchOptions},
    replay::OverloadPolicy,
};
use vireo_runtime::wait_for_termination;
use vireo_workload::GeneratorOptions;

use crate::replay::{NewNetworkArguments, ProgressDisplay};

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 if the measurement is valid, even if the rate was missed; 1 if a result was \
                        wrong, a run was incomplete or a search found no rate; 2 for invalid input."
)]
pub struct BenchArguments {
    /// Receives report.html and bench.json. The nodes' data is written here too, and deleted after each run
    #[arg(long, value_name = "OUTPUT_DIR")]
    output: PathBuf,
    #[command(flatten)]
    new_network: NewNetworkArguments,
    /// Measure --rate on this running network, created from a workload with the same options and not yet used
    #[arg(long, value_name = "DIR", requires = "rate", conflicts_with_all = ["profile", "site_count", "proof_scheme", "scenario"])]
    network: Option<PathBuf>,
    /// Take windows, timeout, bond size, sites, faults and attacks from this scenario.toml
    #[arg(long, value_name = "FILE", conflicts_with_all = ["challenge_window_ms", "response_window_ms", "quote_timeout_ms"])]
    scenario: Option<PathBuf>,
    /// What a client does with an order that its gateway refuses as overloaded
    #[arg(long, value_name = "POLICY", value_enum, default_value_t)]
    on_overload: OverloadPolicy,
    /// Keep the last run's workload, history and node data in OUTPUT_DIR/run
    #[arg(long)]
    keep_run_data: bool,
    #[command(flatten, next_help_heading = "Workload")]
    workload: WorkloadArguments,
    #[command(flatten, next_help_heading = "Search (without --rate)")]
    search: SearchOptions,
}

/// The generator's options, with a longer default duration and an optional rate.
struct WorkloadArguments {
    generator: GeneratorOptions,
    has_rate: bool,
}

impl clap::Args for WorkloadArguments {
    fn augment_args(command: Command) -> Command {
        GeneratorOptions::augment_args(command)
            .mut_arg("rate", |rate| {
                rate.hide_default_value(true)
                    .help("Measure this many orders per second, instead of searching")
            })
            .mut_arg("seconds", |seconds| seconds.default_value("300"))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for WorkloadArguments {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let has_rate = matches.value_source("rate") == Some(ValueSource::CommandLine);
        Ok(Self { generator: GeneratorOptions::from_arg_matches(matches)?, has_rate })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|arguments| *self = arguments)
    }
}

// The replay itself runs on the main thread, and the workers carry deposits and the relays of consensus.
#[tokio::main(worker_threads = 2)]
pub async fn run_bench(arguments: BenchArguments) -> Result<ExitCode> {
    let report_path = arguments.output.join(REPORT_FILE_NAME);
    let plan = BenchPlan::load(BenchOptions {
        output_directory: arguments.output,
        profile: arguments.new_network.profile,
        topology: arguments.new_network.topology,
        proof_scheme: arguments.new_network.proof_scheme,
        network_directory: arguments.network,
        generator: arguments.workload.generator,
        search: (!arguments.workload.has_rate).then_some(arguments.search),
        scenario_file: arguments.scenario,
        overload_policy: arguments.on_overload,
        keeps_run_data: arguments.keep_run_data,
    })?;

    crate::output::initialize_command_logging();
    let (executable, display) = (std::env::current_exe()?, RefCell::new(None));
    let report_progress = |progress: BenchProgress<'_>| match progress {
        BenchProgress::RunStarted { rate, seconds } => {
            vireo_commands::print_diagnostic!("Running {rate}/s for {seconds} s")
        }
        BenchProgress::Replaying(progress) => {
            display.borrow_mut().get_or_insert_with(ProgressDisplay::new).show_progress(progress);
        }
        BenchProgress::RunFinished(run) => {
            display.take();
            vireo_commands::print_diagnostic!("{run}\n");
        }
    };
    let result = tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted; {} covers the finished runs, if any", report_path.display()),
        result = plan.run(&executable, &report_progress) => result?,
    };
    vireo_commands::print_diagnostic!("Report: {}", report_path.display());
    crate::output::print_text(&result.to_string())?;
    let has_fault = result.runs.iter().any(|run| run.verdict.is_fault());
    let has_failed = has_fault || (result.settings.is_search && result.peak_rate.is_none());
    Ok(if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
