//! `vireo simulate`: runs seeds of the whole-system simulation.

use std::{num::NonZeroUsize, ops::Range, process::ExitCode, thread};

use anyhow::{Context, Result, ensure};
use vireo_simulator::{Counters, Plan, run_seeds};

use crate::output::print_text;

#[derive(clap::Args)]
pub struct SimulateArguments {
    /// One seed, or the seeds from A up to but excluding B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The number of seeds that run at once [default: the number of cores]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Print each seed's plan, ledger events and trace digest
    #[arg(long)]
    verbose: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let parse_seed = |text: &str| text.parse::<u64>().with_context(|| format!("{text:?} is not a seed"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range {seeds:?} holds no seed");
    Ok(seeds)
}

/// Fails if any seed violates a promise.
pub fn run_simulation(arguments: &SimulateArguments) -> Result<ExitCode> {
    let thread_count = arguments.threads.map_or_else(thread::available_parallelism, Ok)?;
    let (mut counters, mut seed_count, mut failed_count) = (Counters::new(), 0, 0);
    for report in run_seeds(arguments.seeds.clone(), thread_count) {
        let seed = report.seed;
        if arguments.verbose {
            print_text(&format!("seed {seed}: {:#?}\n{}", Plan::generate(seed), report.log.join("\n")))?;
            print_text(&format!("seed {seed}: trace digest {}", report.trace_digest))?;
        }
        if let Some(violation) = &report.violation {
            print_text(&format!("seed {seed}: {violation}"))?;
            failed_count += 1;
        }
        seed_count += 1;
        for (counter, count) in report.counters {
            *counters.entry(counter).or_default() += count;
        }
    }
    for (counter, count) in counters {
        print_text(&format!("{count:>12}  {counter:?}"))?;
    }
    print_text(&format!("{failed_count} of {seed_count} seeds violated a promise"))?;
    Ok(if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
