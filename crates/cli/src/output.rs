//! Results go to standard output, as a table or as JSON. Progress and warnings go to standard error.

use anyhow::Result;
use serde::Serialize;
pub use vireo_commands::output::*;
use vireo_reports::table::Table;

#[derive(Clone, Copy, clap::Args)]
pub struct OutputFormat {
    /// Print JSON, with amounts and prices as strings
    #[arg(long)]
    pub json: bool,
}

impl OutputFormat {
    /// Prints a JSON array of every column, or a table without `detail_columns`.
    pub fn print_table(self, table: Table, detail_columns: &[&str]) -> Result<()> {
        if self.json {
            return print_json(&table.into_json_rows());
        }
        write_output(|output| table.remove_columns(detail_columns).write_text(output))
    }

    pub fn print_result(self, json: &impl Serialize, text: &str) -> Result<()> {
        if self.json { print_json(json) } else { print_text(text) }
    }
}

/// Logs the errors of libraries and the warnings of the test harness to standard error.
pub fn initialize_command_logging() {
    let builder = tracing_subscriber::fmt().with_env_filter("error,vireo_harness=warn");
    builder.with_writer(std::io::stderr).log_internal_errors(false).init();
}
