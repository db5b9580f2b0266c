//! Process-wide settings of a node.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{NodeConfig, logging::initialize_logging};

/// Starts the diagnostic log of `config`, makes a panic on any thread end the process, and raises the open-file
/// limit. The executable calls it once, before it runs a node.
pub fn initialize_node_process(config: &NodeConfig) -> anyhow::Result<()> {
    initialize_logging(config)?;
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    // A core dump would hold keys and plaintext.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    Ok(raise_open_file_limit()?)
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
