//! The web console, as a process of its own or inside a node's.

use std::{
    collections::HashSet,
    net::SocketAddr,
    path::{Path, PathBuf},
    pin::Pin,
    sync::Arc,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use vireo_console::{Deployment, start_console};
use vireo_crypto::PublicKey;
use vireo_deployment::{
    Layout, NodeEndpoint, ProcessEndpoint, ReplicaHealth, ReplicaStatuses, SiteReport, list_public_nodes,
};
use vireo_protocol::Configuration;
use vireo_runtime::{
    Addresses, HttpServer, NodeConfig, Role, raise_open_file_limit, read_configuration, read_json,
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

/// The directory of the genesis file, which names the nodes, their sites and the monitors of its own replicas.
struct NetworkDirectory(PathBuf);

impl NetworkDirectory {
    fn find(genesis_file: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self(std::path::absolute(genesis_file)?.with_file_name("."))))
    }
}

impl Deployment for NetworkDirectory {
    fn describe<'a>(
        &'a self,
        configuration: &'a Configuration,
        ready_keys: &'a HashSet<PublicKey>,
    ) -> Pin<Box<dyn Future<Output = Result<Value>> + Send + 'a>> {
        Box::pin(async move {
            let nodes = list_public_nodes(&Layout::new(&self.0)?)?;
            let statuses = ReplicaStatuses::fetch(&nodes).await;
            let describe_replica = |process: &ProcessEndpoint| {
                let state = match process.replica_index {
                    Some(_) => statuses.get_health(process),
                    None if ready_keys.contains(&process.node.key) => ReplicaHealth::Active,
                    None => ReplicaHealth::Unresponsive,
                };
                json!({ "state": state, "site": process.site, "obstacle": statuses.get_obstacle(process) })
            };
            let describe_gateway = |node: &NodeEndpoint| json!({ "name": node.name, "replicas": Value::from_iter(node.list_processes().iter().map(describe_replica)) });
            let gateways = Value::from_iter(
                nodes.iter().filter(|node| node.role == Role::Gateway).map(describe_gateway),
            );
            let sites =
                SiteReport::new(configuration, &nodes, |process| statuses.is_working(process, ready_keys));
            Ok(json!({ "gateways": gateways, "sites": sites }))
        })
    }
}

pub fn run_console(arguments: &ConsoleArguments) -> Result<()> {
    raise_open_file_limit()?;
    let addresses: Addresses = read_json(&arguments.addresses)?;
    let deployment = NetworkDirectory::find(&arguments.genesis)?;
    let server =
        start_console(arguments.listen, read_configuration(&arguments.genesis)?, addresses.rpc, deployment)?;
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
    let deployment = NetworkDirectory::find(&config.genesis_file)?;
    let server =
        start_console(address, config.load_configuration()?, config.load_addresses()?.rpc, deployment);
    server.map(Some).context("cannot serve console_listen_address")
}
