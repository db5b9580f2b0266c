//! `vireo workload`: creates workload directories.

use std::path::PathBuf;

use anyhow::Result;
use vireo_workload::{GeneratorOptions, generate_workload};

#[derive(clap::Subcommand)]
pub enum WorkloadCommand {
    /// Write a seeded synthetic workload with Zipf skew, in which every order is funded and can settle
    Generate {
        /// Created if it is missing. Workload files in it are replaced
        #[arg(value_name = "OUTPUT_DIR")]
        output_directory: PathBuf,
        #[command(flatten)]
        options: GeneratorOptions,
        /// Share of orders that are netted for T+1, and funded at the net need plus 5% of the rest
        #[arg(long, default_value_t = 0.0)]
        netted_fraction: f64,
        /// Net orders only for this long. The later ones are immediate, and run beside the net settlement
        #[arg(long, requires = "netted_fraction")]
        netted_seconds: Option<u64>,
    },
}

pub fn run_command(command: WorkloadCommand) -> Result<()> {
    let WorkloadCommand::Generate { output_directory, options, netted_fraction, netted_seconds } = command;
    let workload = generate_workload(&GeneratorOptions { netted_fraction, netted_seconds, ..options })?;
    workload.write(&output_directory)?;
    crate::output::print_text(&format!(
        "Wrote {} orders, {} members, {} instruments and {} holdings to {}",
        workload.orders.len(),
        workload.members.len(),
        workload.instruments.len(),
        workload.holdings.len(),
        output_directory.display()
    ))
}
