//! Process-wide settings of a node.

use std::io;

use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{NodeConfig, close_log, logging::initialize_logging};

/// The allocator never returns freed memory. Otherwise each batch takes page faults for the same memory again.
const DISABLED_PURGE_DELAY: std::ffi::c_long = -1;
/// Small enough that the allocator serves it from its shared arenas, and not from a mapping of its own.
const PREFAULT_BLOCK_BYTES: u32 = 4 << 20;

/// Hides the process's memory from other processes, ignores SIGHUP, starts the diagnostic log of `config`, makes a panic
/// on any thread end the process, prepares the heap and the pool for parallel iterators, and raises the open-file limit.
///
/// The executable calls it once, before it runs a node.
pub fn initialize_node_process(config: &NodeConfig) -> anyhow::Result<()> {
    // Otherwise any process of the same user could read this one's memory, and its files through `/proc/PID/root`.
    // It also prevents a piped core dump, which ignores the limit below.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    ignore_hangup()?;
    initialize_logging(config)?;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, DISABLED_PURGE_DELAY);
    prefault_heap(config.prefaulted_heap_bytes.unwrap_or(0));
    (rayon::ThreadPoolBuilder::new().num_threads(config.worker_thread_count))
        .thread_name(|_| "parallel".into())
        .build_global()?;
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        close_log();
        print_panic(panic);
        std::process::abort();
    }));
    // A core dump would hold keys and plaintext.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    Ok(raise_open_file_limit()?)
}

fn prefault_heap(byte_count: u32) {
    let create_block = |_| vec![1u8; PREFAULT_BLOCK_BYTES as usize];
    std::hint::black_box(Vec::from_iter((0..byte_count.div_ceil(PREFAULT_BLOCK_BYTES)).map(create_block)));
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
