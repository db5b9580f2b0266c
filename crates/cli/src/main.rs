//! The `vireo` executable.

mod network;
mod node;

use std::{process::ExitCode, sync::LazyLock};

use clap::{Parser, Subcommand};
use vireo_workload::InputError;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (curve backend: {})", env!("CARGO_PKG_VERSION"), vireo_crypto::get_backend_name())
});

/// The exit status for an invalid input file. `clap` uses the same for invalid arguments.
const INVALID_INPUT_STATUS: u8 = 2;

/// A confidential settlement network for bonds and foreign exchange
#[derive(Parser)]
#[command(name = "vireo", version = VERSION.as_str())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start, inspect or stop a network on this machine
    #[command(subcommand)]
    Network(network::NetworkCommand),
    /// Run one node until SIGTERM
    Node(node::NodeArguments),
    /// Take part in an instruction quorum's key generation, and print the group key
    #[command(hide = true)]
    GenerateKeyShare(node::KeyGenerationArguments),
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
        Command::Network(command) => network::run_command(command),
        Command::Node(arguments) => node::run_node(&arguments).map(|()| ExitCode::SUCCESS),
        Command::GenerateKeyShare(arguments) => {
            node::generate_key_share(&arguments).map(|()| ExitCode::SUCCESS)
        }
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if error.is::<InputError>() { INVALID_INPUT_STATUS.into() } else { ExitCode::FAILURE }
    })
}
