//! `vireo bench-api`: what REST and FIX add to the native API, and how each API passes through faults.

use anyhow::{Result, bail};
use vireo_harness::api_bench::{ApiBenchOptions, ApiBenchPlan, RunReport};
use vireo_runtime::wait_for_termination;

use crate::output::print_text;

#[tokio::main(worker_threads = 2)]
pub async fn compare_apis(options: ApiBenchOptions) -> Result<()> {
    let ApiBenchOptions { rate, seconds, .. } = options;
    let (plan, executable) = (ApiBenchPlan::load(options)?, std::env::current_exe()?);
    print_text(&format!("{rate} orders/s for {seconds} s in each run, after a warm-up; times in ms"))?;
    print_text(RunReport::HEADER)?;
    let print_run = |report: RunReport| print_text(format!("{report}\n{}", report.injected).trim_end());
    tokio::select! {
        biased;
        () = wait_for_termination()? => bail!("interrupted"),
        result = plan.run(&executable, print_run) => result,
    }
}
