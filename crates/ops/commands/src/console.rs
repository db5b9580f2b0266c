//! The web console, as a process of its own or inside a node's.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use vireo_console::start_console;
use vireo_runtime::{
    Addresses, HttpServer, NodeConfig, raise_open_file_limit, read_configuration, read_json,
    wait_for_termination,
};

#[derive(clap::Args)]
pub struct ConsoleArguments {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The network's addresses file
    #[arg(long, value_name = "FILE")]
    addresses: PathBuf,
    /// Where to serve HTTP, without authentication
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
}

pub fn run_console(arguments: &ConsoleArguments) -> Result<()> {
    raise_open_file_limit()?;
    let addresses: Addresses = read_json(&arguments.addresses)?;
    let server = start_console(arguments.listen, read_configuration(&arguments.genesis)?, addresses.rpc)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let termination = wait_for_termination()?;
        crate::output::print_text(&format!("Console: http://{}/", server.get_address()))?;
        termination.await;
        Ok(())
    })
}

/// Starts the console if `config` has a `console_listen_address`.
pub fn start_hosted_console(config: &NodeConfig) -> Result<Option<HttpServer>> {
    let Some(address) = config.console_listen_address else { return Ok(None) };
    let server = start_console(address, config.load_configuration()?, config.load_addresses()?.rpc);
    server.map(Some).context("cannot serve console_listen_address")
}
