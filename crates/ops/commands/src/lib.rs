//! The subcommands that `vireo` and `vireo-settlement` share. No dependency sees plaintext.

pub mod backup;
pub mod ceremony;
pub mod change;
pub mod console;
pub mod network;
pub mod node;
pub mod output;

use std::sync::LazyLock;

pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (curve backend: {})", env!("CARGO_PKG_VERSION"), vireo_crypto::get_backend_name())
});
