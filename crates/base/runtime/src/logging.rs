//! A node's diagnostic log.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::NodeConfig;

const DEFAULT_LOG_FILTER: &str = "info,commonware_consensus=error,lsm_tree=error,openraft=error";
/// A `log_file` of this size replaces the file with the suffix `.1`, so the two hold about twice as much.
pub const MAX_LOG_FILE_BYTES: u64 = 8 << 20;
const MAX_QUEUED_EVENTS: usize = 16_384;

static WRITER_THREAD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object a line.
    Json,
}

/// Logs under the filter in `VIREO_LOG`, in the format and to the file of `config`. A separate thread writes, so
/// a stalled disk or pipe blocks no caller. An event that cannot be queued or written is dropped.
pub(crate) fn initialize_logging(config: &NodeConfig) -> anyhow::Result<()> {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_EVENTS).thread_name("logging");
    let (writer, guard) = match &config.log_file {
        Some(path) => {
            let file = RotatingFile::open(path);
            queue.finish(file.with_context(|| format!("cannot open log_file {}", path.display()))?)
        }
        None => queue.finish(io::stderr()),
    };
    *WRITER_THREAD.lock() = Some(guard);
    let filter = std::env::var("VIREO_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(writer)
        .with_ansi(false);
    match config.log_format.unwrap_or_default() {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Waits up to about 1 s until the queued events are written, and drops all later ones. Call it before the process ends.
pub fn close_log() {
    // The lock is released before the wait, in case that panics.
    let guard = WRITER_THREAD.lock().take();
    drop(guard);
}

/// Standard error follows the current file, so that a panic or a fatal error ends up after the last event.
struct RotatingFile {
    path: PathBuf,
    file: File,
    byte_count: u64,
}

impl RotatingFile {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).mode(0o600).open(path)?;
        rustix::stdio::dup2_stderr(&file)?;
        Ok(Self { path: path.to_owned(), byte_count: file.metadata()?.len(), file })
    }

    fn rotate(&mut self) -> io::Result<()> {
        match fs::rename(&self.path, self.path.with_added_extension("1")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => *self = Self::open(&self.path)?,
        }
        Ok(())
    }
}

impl Write for RotatingFile {
    /// Each call carries one whole event, so no line spans two files.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.byte_count >= MAX_LOG_FILE_BYTES {
            self.rotate()?;
        }
        self.file.write_all(bytes)?;
        self.byte_count += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
