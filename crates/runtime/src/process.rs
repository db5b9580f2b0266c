//! Process-wide settings of a node.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

const DEFAULT_LOG_FILTER: &str = "info,commonware_consensus=error,lsm_tree=error";

/// Logs to stderr under the filter in `VIREO_LOG`, makes a panic on any thread end the process,
/// and raises the open-file limit. The executable calls it once, before it runs a node.
pub fn initialize_node_process() -> io::Result<()> {
    let filter = std::env::var("VIREO_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(io::stderr)
        .with_ansi(false)
        .init();
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    // A core dump would hold keys and plaintext.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    raise_open_file_limit()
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
