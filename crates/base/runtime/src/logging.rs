//! A node's diagnostic log.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

use crate::NodeConfig;

const DEFAULT_LOG_FILTER: &str = "info,commonware_consensus=error,lsm_tree=error,openraft=error";
/// A `log_file` of this size replaces the file with the suffix `.1`, so the two hold about twice as much.
pub const MAX_LOG_FILE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object a line.
    Json,
}

/// Logs under the filter in `VIREO_LOG`, in the format and to the file of `config`. An event that cannot be
/// written is dropped.
pub(crate) fn initialize_logging(config: &NodeConfig) -> anyhow::Result<()> {
    let writer = match &config.log_file {
        Some(path) => {
            let file = RotatingFile::open(path);
            let file = file.with_context(|| format!("cannot open log_file {}", path.display()))?;
            BoxMakeWriter::new(Mutex::new(file))
        }
        None => BoxMakeWriter::new(io::stderr),
    };
    let filter = std::env::var("VIREO_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(writer)
        // The library would report a failed write with `eprintln!`, which panics if that fails too.
        .log_internal_errors(false)
        .with_ansi(false);
    match config.log_format.unwrap_or_default() {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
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
