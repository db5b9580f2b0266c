//! `vireo bench-api`: what REST and FIX add to the native API.

use anyhow::{Result, bail};
use vireo_harness::api_bench::{ApiBenchOptions, RunReport, run_api_bench};
use vireo_runtime::wait_for_termination;

use crate::output::print_text;

#[tokio::main(worker_threads = 2)]
pub async fn compare_apis(options: &ApiBenchOptions) -> Result<()> {
    let executable = std::env::current_exe()?;
    print_text(&format!(
        "{} orders/s for {} s in each run, after a warm-up; latencies in ms",
        options.rate, options.seconds
    ))?;
    print_text(RunReport::HEADER)?;
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted"),
        result = run_api_bench(options, &executable, |report| print_text(&report.to_string())) => result,
    }
}
