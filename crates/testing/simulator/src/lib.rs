//! A seeded simulation of the whole system under faults and lies. `docs/contributing/README.md` says what is real in it.
//!
//! A seed determines a [`Plan`] and a workload. The production cores of 16 settlement nodes, two venues, four
//! gateways and the issuer then run on one thread and on virtual time, while an oracle checks each promise.

mod adversary;
mod application;
mod auction_log;
mod directory;
mod network;
mod old_disks;
mod oracle;
mod plan;
mod report;
mod settlement;
mod settlement_plan;
#[cfg(test)]
mod views;
mod workload;
mod world;

use std::{
    num::NonZeroUsize,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, mpsc},
    thread,
};

pub use self::{
    plan::{ByzantineBehavior, Fault, FaultKind, Plan},
    report::{Counter, Counters, Promise, Report, Violation},
    settlement_plan::FIRST_SETTLING_SEED,
    workload::FIRST_NETTED_SEED,
};
use self::{report::Recorder, world::World};

/// Runs one seed up to its first violation. The same seed gives the same report.
pub fn run_seed(seed: u64) -> Report {
    // The prover's parallel loops stay on this one thread, whose name identifies the seed in a panic message.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| format!("seed-{seed}"));
    pool.build().expect("cannot start a thread").install(|| {
        let recorder = Recorder::default();
        let run = || World::new(seed, recorder.clone()).run();
        if catch_unwind(AssertUnwindSafe(run)).is_err() {
            recorder.report_violation(Promise::Liveness, "a core panicked".to_owned());
        }
        recorder.create_report(seed)
    })
}

/// Runs `thread_count` seeds at a time, and returns their reports in order of completion.
pub fn run_seeds(seeds: Range<u64>, thread_count: NonZeroUsize) -> impl Iterator<Item = Report> {
    let (sender, receiver) = mpsc::sync_channel(thread_count.get());
    let seeds = Arc::new(Mutex::new(seeds));
    for _ in 0..thread_count.get() {
        let (sender, seeds) = (sender.clone(), seeds.clone());
        let take_seed = move || seeds.lock().ok()?.next();
        thread::spawn(move || {
            std::iter::from_fn(take_seed).try_for_each(|seed| sender.send(run_seed(seed)).ok())
        });
    }
    receiver.into_iter()
}
