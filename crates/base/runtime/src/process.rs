//! Process-wide settings of a node.

use std::io;

use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{NodeConfig, logging::initialize_logging};

/// How long the allocator keeps freed memory. With its default, each batch takes page faults for the same memory again.
const PURGE_DELAY_MS: std::ffi::c_long = 20_000;

/// Hides the process's memory from other processes, ignores SIGHUP, starts the diagnostic log of `config`, makes a panic
/// on any thread end the process, sizes the pool for parallel iterators, and raises the open-file limit.
///
/// The executable calls it once, before it runs a node.
pub fn initialize_node_process(config: &NodeConfig) -> anyhow::Result<()> {
    // Otherwise any process of the same user could read this one's memory, and its files through `/proc/PID/root`.
    // It also prevents a piped core dump, which ignores the limit below.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    ignore_hangup()?;
    initialize_logging(config)?;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    (rayon::ThreadPoolBuilder::new().num_threads(config.worker_thread_count))
        .thread_name(|_| "parallel".into())
        .build_global()?;
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    // A core dump would hold keys and plaintext.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    Ok(raise_open_file_limit()?)
}

/// Tokio never removes a signal's handler, so the default action stays disabled after the stream is dropped.
fn ignore_hangup() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(async { signal(SignalKind::hangup()).map(drop) })
}

/// Raises the soft limit on open files to the hard limit.
pub fn raise_open_file_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Installs handlers for SIGTERM and SIGINT, and returns a future that completes on the first of them.
pub fn wait_for_termination() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
