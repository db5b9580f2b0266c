//! `vireo check`: verifies a finished replay against each promise.

use std::{path::PathBuf, process::ExitCode};

use crate::INVALID_INPUT_STATUS;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 without a violation, 1 with one, 2 if the input cannot be read.")]
pub struct CheckArguments {
    /// The output of `vireo replay`
    #[arg(value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
    /// The network's directory, if the replay ran with --network
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
}

pub fn run_check(arguments: &CheckArguments) -> ExitCode {
    let network_directory = arguments.network.as_ref().unwrap_or(&arguments.output_directory);
    let result =
        vireo_history_checker::check_run(&arguments.output_directory, network_directory).and_then(|report| {
            crate::output::write_output(|output| write!(output, "{report}"))?;
            Ok(report.has_violation())
        });
    match result {
        Ok(false) => ExitCode::SUCCESS,
        Ok(true) => ExitCode::FAILURE,
        Err(error) => {
            vireo_commands::print_diagnostic!("error: {error:#}");
            INVALID_INPUT_STATUS.into()
        }
    }
}
