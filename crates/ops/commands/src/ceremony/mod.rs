//! The steps of the ceremony that every firm takes.

mod replicas;
mod settings;

use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, de::DeserializeOwned, de::value::StrDeserializer};
use vireo_deployment::{Endpoints, ReplicaCount};
use vireo_genesis::{
    KeyPurpose, Layout, NodeAddresses, NodeDescriptor, NodeDescriptors, NodeOptions, PlaintextRoles,
    ReplicaLinks, compute_file_digest, configure_node, copy_tls_files, create_issuer_successor, create_key,
    create_node, move_node, split_process_name,
};
use vireo_runtime::{NodeConfig, Role};

use self::{
    replicas::{create_links, describe_placement, replicate_gateway},
    settings::NodeSettings,
};
use crate::output::InvalidArgument;

#[derive(clap::Args)]
pub struct CeremonyArguments<Command: clap::Subcommand> {
    /// The firm's directory
    #[arg(long, value_name = "DIR", env = "VIREO_NETWORK", default_value = ".", global = true)]
    pub directory: PathBuf,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(clap::Subcommand)]
pub enum NodeStep {
    /// Generate a node's key, and write its configuration and its descriptor
    CreateNode {
        #[command(flatten)]
        node: NamedAddresses,
        #[arg(long, value_parser = parse_keyword::<Role>(&["settlement", "decision", "instruction", "gateway", "issuer", "challenger"]))]
        role: Role,
        /// For a gateway: its replicas. With 1, a lost disk loses what it has acknowledged
        #[arg(long, value_name = "COUNT", env = "VIREO_REPLICA_COUNT", value_enum, default_value_t)]
        replica_count: ReplicaCount,
        /// For an issuer's new key: its present node in this directory, whose account the new node keeps
        #[arg(long, value_name = "NAME")]
        replaces: Option<String>,
        #[command(flatten)]
        settings: NodeSettings,
    },
    /// Change keys of a node's configuration. They apply when the node next starts
    ConfigureNode {
        /// A node, or one replica as GATEWAY.INDEX
        #[arg(long)]
        name: String,
        #[command(flatten)]
        settings: NodeSettings,
    },
    /// Give a node other addresses, and sign a new descriptor
    MoveNode(NamedAddresses),
    /// Turn a stopped gateway with one replica into three, and sign a new descriptor
    AddReplicas(NamedAddresses),
    /// Generate an operator's key or that of a venue's bond account, and write its descriptor
    CreateKey {
        #[arg(long)]
        name: String,
        #[arg(long, value_parser = parse_keyword::<KeyPurpose>(&["operator", "bond"]))]
        purpose: KeyPurpose,
    },
    /// Build genesis.json and addresses.json from the plan and the descriptors, and print what to compare
    BuildGenesis,
}

#[derive(clap::Args)]
pub struct NamedAddresses {
    /// The node's name in the plan
    #[arg(long)]
    name: String,
    /// Where other nodes reach it. For replicas on three hosts, list one address for each, with commas
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// For a settlement node: where the other settlement nodes reach it for consensus
    #[arg(long, value_name = "HOST:PORT")]
    consensus_address: Option<String>,
    /// For a gateway: where its three replicas reach each other [default: on loopback]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    replica_addresses: Vec<String>,
}

impl NamedAddresses {
    fn into_parts(self) -> (String, NodeAddresses, Vec<String>) {
        (
            self.name,
            NodeAddresses { address: self.address, consensus_address: self.consensus_address },
            self.replica_addresses,
        )
    }
}

/// Accepts one of `keywords`, which are spelled as in the files.
pub fn parse_keyword<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    keywords: &'static [&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(keywords)
        .try_map(|text| Deserialize::deserialize(StrDeserializer::<serde::de::value::Error>::new(&text)))
}

impl NodeStep {
    /// Returns the text to print.
    pub fn run<Roles: PlaintextRoles>(self, layout: &Layout) -> Result<String> {
        let describe_publication =
            |name: &str| format!("Publish {}", layout.get_descriptor_file(name).display());
        let refuse_links =
            |name: &str| InvalidArgument::new("--replica-addresses", format!("{name} has no replicas"));
        Ok(match self {
            Self::CreateNode { node, role, replica_count, replaces, settings } => {
                let (name, addresses, replica_addresses) = node.into_parts();
                let links = match (role, replica_count) {
                    (Role::Gateway, ReplicaCount::Three) => {
                        Some(create_links(&addresses, replica_addresses)?)
                    }
                    (Role::Gateway, _) if addresses.address.contains(',') => {
                        return Err(InvalidArgument::new("--address", "one replica has one address").into());
                    }
                    _ if replica_addresses.is_empty() => None,
                    _ => return Err(refuse_links(&name).into()),
                };
                let options = NodeOptions { name, role, addresses };
                let edit_config = settings.into_editor(true)?;
                let NodeDescriptor { name, key, .. } = match replaces {
                    Some(predecessor) => {
                        create_issuer_successor::<Roles>(layout, &options, &predecessor, edit_config)?
                    }
                    None => create_node::<Roles>(layout, &options, edit_config)?,
                };
                if let Some(links) = links {
                    replicate_gateway::<Roles>(layout, &name, &options.addresses, &links)?;
                }
                format!("Key: {key}\n{}{}", describe_placement(layout, &name)?, describe_publication(&name))
            }
            Self::ConfigureNode { name, settings } => {
                let is_node = split_process_name(&name).1.is_none();
                configure_node(layout, &name, settings.into_editor(is_node)?)?;
                if is_node {
                    copy_tls_files(layout, &name)?;
                }
                Endpoints::refresh_file(layout)?;
                format!("Wrote {}", layout.get_config_file(&name).display())
            }
            Self::MoveNode(node) => {
                let (name, addresses, replica_addresses) = node.into_parts();
                let links = (!replica_addresses.is_empty())
                    .then(|| ReplicaLinks::new(replica_addresses))
                    .transpose()?;
                if links.is_some() && NodeConfig::load(layout.get_config_file(&name))?.replica_index.is_none()
                {
                    return Err(refuse_links(&name).into());
                }
                let adjust_config =
                    |config: &mut NodeConfig| links.iter().for_each(|links| links.configure_replica(config));
                Endpoints::save_moved_node(
                    layout,
                    &move_node::<Roles>(layout, &name, &addresses, adjust_config)?,
                )?;
                describe_placement(layout, &name)? + &describe_publication(&name)
            }
            Self::AddReplicas(node) => {
                let (name, addresses, replica_addresses) = node.into_parts();
                let links = create_links(&addresses, replica_addresses)?;
                Endpoints::save_moved_node(
                    layout,
                    &replicate_gateway::<Roles>(layout, &name, &addresses, &links)?,
                )?;
                describe_placement(layout, &name)? + &describe_publication(&name)
            }
            Self::CreateKey { name, purpose } => {
                format!("Key: {}\n{}", create_key(layout, &name, purpose)?.key, describe_publication(&name))
            }
            Self::BuildGenesis => {
                let descriptors = NodeDescriptors::load(layout)?;
                let network_id = *descriptors.write_genesis()?.get_network_id();
                Endpoints::update_directory(layout, &descriptors)?;
                let addresses_digest = compute_file_digest(&layout.get_addresses_file())?;
                format!("Network id: {network_id}\nAddresses digest: {addresses_digest}")
            }
        })
    }
}
