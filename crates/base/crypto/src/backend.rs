//! Selects the implementation of curve arithmetic and batched hashing.

use std::cell::Cell;
use std::str::FromStr;
use std::sync::{LazyLock, OnceLock};

/// The environment variable that names the backend of a process.
pub const BACKEND_VARIABLE: &str = "VIREO_CRYPTO_BACKEND";

/// An implementation that this CPU can run. All give the same results, so the nodes of a network may differ.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    /// `vireo-kernel` with one instruction set.
    Kernel(vireo_kernel::Backend),
    /// curve25519-dalek, ed25519-zebra and the `blake3` crate, which share no code with the kernel.
    Library,
}

/// The text names no [`Backend`] that this CPU can run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{BACKEND_VARIABLE} is {0:?}, but this CPU has the backends {names}",
    names = Backend::list_available().into_iter().map(Backend::get_name).collect::<Vec<_>>().join(", "))]
pub struct UnavailableBackend(String);

static PROCESS_BACKEND: OnceLock<Backend> = OnceLock::new();

thread_local!(static THREAD_BACKEND: Cell<Option<Backend>> = const { Cell::new(None) });

impl Backend {
    /// Lists the backends of this CPU, starting with the default.
    pub fn list_available() -> Vec<Self> {
        vireo_kernel::Backend::list_available().into_iter().map(Self::Kernel).chain([Self::Library]).collect()
    }

    /// Returns `ifma`, `avx2`, `portable` or `library`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Kernel(kernel) => kernel.get_name(),
            Self::Library => "library",
        }
    }

    /// Returns the backend that [`BACKEND_VARIABLE`] names, or the default if it is unset or empty.
    pub fn read_environment() -> Result<Self, UnavailableBackend> {
        match std::env::var_os(BACKEND_VARIABLE).filter(|name| !name.is_empty()) {
            Some(name) => name.to_string_lossy().parse(),
            None => Ok(Self::list_available()[0]),
        }
    }

    /// Returns the backend in use. Panics if [`Self::read_environment`] fails, which an executable checks first.
    pub fn get_current() -> Self {
        static DEFAULT: LazyLock<Backend> =
            LazyLock::new(|| Backend::read_environment().unwrap_or_else(|error| panic!("{error}")));
        THREAD_BACKEND.get().or_else(|| PROCESS_BACKEND.get().copied()).unwrap_or_else(|| *DEFAULT)
    }

    /// Uses this backend in every thread from now on, whatever the environment names. Call it at most once.
    pub fn select_for_process(self) {
        PROCESS_BACKEND.set(self).expect("the process has not selected a backend yet");
    }

    /// Runs `operation` with this backend on the calling thread, in order to compare backends.
    pub fn run_operation<T>(self, operation: impl FnOnce() -> T) -> T {
        let previous = THREAD_BACKEND.replace(Some(self));
        let result = operation();
        THREAD_BACKEND.set(previous);
        result
    }
}

impl FromStr for Backend {
    type Err = UnavailableBackend;

    fn from_str(name: &str) -> Result<Self, UnavailableBackend> {
        let backend =
            Self::list_available().into_iter().find(|backend| backend.get_name().eq_ignore_ascii_case(name));
        backend.ok_or_else(|| UnavailableBackend(name.to_owned()))
    }
}

/// Returns the name of the [`Backend`] in use.
pub fn get_backend_name() -> &'static str {
    Backend::get_current().get_name()
}

/// Returns the kernel's instruction set, or `None` if the libraries compute.
pub(crate) fn get_kernel() -> Option<vireo_kernel::Backend> {
    match Backend::get_current() {
        Backend::Kernel(kernel) => Some(kernel),
        Backend::Library => None,
    }
}
