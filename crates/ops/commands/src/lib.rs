//! The subcommands that `vireo` and `vireo-settlement` share. No dependency sees plaintext.

pub mod backup;
pub mod ceremony;
pub mod change;
pub mod console;
pub mod network;
mod network_status;
pub mod node;
pub mod output;
pub mod progress;
pub mod recovery;

use std::{process::ExitCode, sync::LazyLock};

pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (curve backend: {})", env!("CARGO_PKG_VERSION"), vireo_crypto::get_backend_name())
});

/// Runs `main`, unless the environment names a cryptographic backend that this CPU lacks.
pub fn run_with_backend(main: impl FnOnce() -> ExitCode) -> ExitCode {
    match vireo_crypto::Backend::read_environment() {
        Ok(_) => main(),
        Err(error) => {
            crate::print_diagnostic!("error: {error}");
            output::INVALID_INPUT_STATUS.into()
        }
    }
}
