//! What a command prints, and how it refuses an argument.

use std::{
    fmt::Display,
    io::{self, BufWriter, Write},
    ops::ControlFlow,
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;

/// The exit status for an invalid input file. `clap` uses the same for invalid arguments.
pub const INVALID_INPUT_STATUS: u8 = 2;

/// An argument that is well-formed for `clap`, but not valid on this network. Its exit status is that of bad input.
#[derive(Debug, thiserror::Error)]
#[error("invalid {name}: {reason}")]
pub struct InvalidArgument {
    name: &'static str,
    reason: String,
}

impl InvalidArgument {
    pub fn new(name: &'static str, reason: impl ToString) -> Self {
        Self { name, reason: reason.to_string() }
    }
}

/// Refuses an `--output` that would replace a file, which may be the only copy of a key.
pub fn check_absent(output_file: &Path) -> Result<(), InvalidArgument> {
    match output_file.symlink_metadata() {
        Ok(_) => Err(InvalidArgument::new("--output", format!("{} already exists", output_file.display()))),
        Err(_) => Ok(()),
    }
}

/// Writes a line of progress, a warning or an error to standard error. Unlike `eprintln!`, it ignores a failed write.
#[macro_export]
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {
        $crate::output::write_diagnostic(format_args!("{}\n", format_args!($($argument)*)))
    };
}

pub fn write_diagnostic(text: impl Display) {
    let _ = write!(io::stderr(), "{text}");
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    write_output(|output| serde_json::to_writer_pretty(&mut *output, value).map(|()| writeln!(output))?)
}

pub fn print_text(text: &str) -> Result<()> {
    write_output(|output| writeln!(output, "{text}"))
}

/// A reader that closes the pipe early, such as `head`, is not an error.
pub fn write_output(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
    write_stream(write).map(drop)
}

/// Like [`write_output`], for a command that would otherwise write for ever. Breaks once the reader has gone.
pub fn write_stream(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<ControlFlow<()>> {
    let mut output = BufWriter::new(io::stdout().lock());
    match write(&mut output).and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(ControlFlow::Break(())),
        result => result.map(ControlFlow::Continue).context("cannot write to standard output"),
    }
}
