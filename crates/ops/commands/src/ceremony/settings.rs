//! Keys of a node's configuration file, given at the command line.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use toml::{Table, Value};
use vireo_genesis::is_first_on_host;
use vireo_runtime::{NodeConfig, Role};

use crate::output::InvalidArgument;

/// The node's descriptor or the files that `create-node` writes depend on these.
const FIXED_KEYS: [&str; 5] = ["name", "role", "key_file", "members_file", "replica_index"];
/// Two processes on one host cannot share the values of these.
const EXCLUSIVE_KEYS: [&str; 5] = [
    "data_directory",
    "log_file",
    "metrics_listen_address",
    "console_listen_address",
    "replica_listen_address",
];

#[derive(clap::Args)]
pub struct NodeSettings {
    /// Where it serves /metrics, /healthz and /readyz, without authentication
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// Where it serves the web console, without authentication
    #[arg(long, value_name = "IP:PORT")]
    console_address: Option<SocketAddr>,
    /// For a gateway or an issuer: where it serves REST
    #[arg(long, value_name = "IP:PORT")]
    rest_address: Option<SocketAddr>,
    /// For a gateway: where it accepts FIX sessions
    #[arg(long, value_name = "IP:PORT")]
    fix_address: Option<SocketAddr>,
    /// Any other key of config.toml, such as log_format=json. Repeat the option for each
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_entry)]
    entries: Vec<(String, Value)>,
}

/// A value that is not TOML is a string, so that paths and addresses need no quotes.
fn parse_entry(text: &str) -> Result<(String, Value)> {
    let (key, value) = text.split_once('=').ok_or(anyhow::anyhow!("expected KEY=VALUE"))?;
    ensure!(!FIXED_KEYS.contains(&key), "{key} cannot be set");
    Ok((key.to_owned(), value.parse().unwrap_or_else(|_| value.into())))
}

fn apply_entries(config: &NodeConfig, entries: &Table) -> Result<NodeConfig> {
    let mut table = Table::try_from(config)?;
    table.extend(entries.clone());
    Ok(table.try_into()?)
}

impl NodeSettings {
    /// Checks each key and the type of its value, and returns the function that sets them. With
    /// `is_for_all_replicas`, only the first replica on each host gets the [`EXCLUSIVE_KEYS`].
    pub(super) fn into_editor(
        self,
        is_for_all_replicas: bool,
    ) -> Result<impl Fn(&mut NodeConfig), InvalidArgument> {
        let mut entries = Table::from_iter(self.entries);
        for (key, address) in [
            ("metrics_listen_address", self.metrics_address),
            ("console_listen_address", self.console_address),
            ("rest_listen_address", self.rest_address),
            ("fix_listen_address", self.fix_address),
        ] {
            entries.extend(address.map(|address| (key.to_owned(), address.to_string().into())));
        }
        let template = NodeConfig::new(String::new(), Role::Settlement, (Ipv4Addr::LOCALHOST, 0).into());
        apply_entries(&template, &entries).map_err(|error| InvalidArgument::new("--set", error))?;
        Ok(move |config: &mut NodeConfig| {
            let mut entries = entries.clone();
            if is_for_all_replicas && !is_first_on_host(config) {
                entries.retain(|key, _| !EXCLUSIVE_KEYS.contains(&key));
            }
            *config = apply_entries(config, &entries).expect("the entries have deserialized once")
        })
    }
}
