//! A temporary directory whose nodes' logs are printed when its test panics, so that the output explains a failure.

use std::{
    env,
    fmt::Write as _,
    fs,
    io::{self, Write as _},
    panic,
    path::{Path, PathBuf},
    sync::{Mutex, Once},
    thread,
};

use tempfile::TempDir;
use walkdir::WalkDir;

/// If it is set, a failing test keeps its directory.
const KEEP_VARIABLE: &str = "VIREO_KEEP_FAILED_RUNS";
const MAX_WARNINGS_PER_LOG: usize = 5;
const LAST_LINES_PER_LOG: usize = 2;

static DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub struct RunDirectory(TempDir);

impl RunDirectory {
    pub fn new() -> Self {
        // The hook runs while the nodes still do, and leaves the panic's message as the end of the output.
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let previous_hook = panic::take_hook();
            panic::set_hook(Box::new(move |info| {
                let excerpts: String =
                    DIRECTORIES.lock().unwrap().iter().map(|path| format_log_excerpts(path)).collect();
                drop(io::stderr().write_all(excerpts.as_bytes()));
                previous_hook(info);
            }));
        });
        let directory = tempfile::tempdir().unwrap();
        DIRECTORIES.lock().unwrap().push(directory.path().to_owned());
        Self(directory)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        self.0.disable_cleanup(thread::panicking() && env::var_os(KEEP_VARIABLE).is_some());
        DIRECTORIES.lock().unwrap().retain(|path| path != self.0.path());
    }
}

/// Returns the last warnings, errors and panics, and the last lines, of each `*.log` file under `directory`.
pub fn format_log_excerpts(directory: &Path) -> String {
    let mut excerpts = String::new();
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    for entry in entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "log"))
    {
        let Ok(text) = fs::read_to_string(entry.path()) else { continue };
        let lines: Vec<_> = text.lines().collect();
        let (earlier_lines, last_lines) = lines.split_at(lines.len().saturating_sub(LAST_LINES_PER_LOG));
        let is_warning =
            |line: &&&str| ["WARN", "ERROR", "error:", "panicked"].iter().any(|word| line.contains(word));
        let warnings: Vec<_> = earlier_lines.iter().filter(is_warning).collect();
        let last_warnings = &warnings[warnings.len().saturating_sub(MAX_WARNINGS_PER_LOG)..];
        for line in last_warnings.iter().copied().chain(last_lines) {
            writeln!(excerpts, "{}: {line}", entry.path().display()).unwrap();
        }
    }
    excerpts
}
