//! The steps of the ceremony that every firm takes.

mod settings;

use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, de::DeserializeOwned, de::value::StrDeserializer};
use vireo_deployment::Endpoints;
use vireo_genesis::{
    KeyPurpose, Layout, NodeAddresses, NodeDescriptors, NodeOptions, PlaintextRoles, compute_file_digest,
    configure_node, create_key, create_node, move_node,
};
use vireo_runtime::Role;

use self::settings::NodeSettings;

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
        #[command(flatten)]
        settings: NodeSettings,
    },
    /// Change keys of a node's configuration. They apply when the node next starts
    ConfigureNode {
        #[arg(long)]
        name: String,
        #[command(flatten)]
        settings: NodeSettings,
    },
    /// Give a node other addresses, and sign a new descriptor
    MoveNode(NamedAddresses),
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
    /// Where other nodes reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// For a settlement node: where the other settlement nodes reach it for consensus
    #[arg(long, value_name = "HOST:PORT")]
    consensus_address: Option<String>,
}

impl NamedAddresses {
    fn into_parts(self) -> (String, NodeAddresses) {
        (self.name, NodeAddresses { address: self.address, consensus_address: self.consensus_address })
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
        Ok(match self {
            Self::CreateNode { node, role, settings } => {
                let (name, addresses) = node.into_parts();
                let node = create_node::<Roles>(
                    layout,
                    &NodeOptions { name, role, addresses },
                    settings.into_editor()?,
                )?;
                format!("Key: {}\n{}", node.key, describe_publication(&node.name))
            }
            Self::ConfigureNode { name, settings } => {
                configure_node(layout, &name, settings.into_editor()?)?;
                Endpoints::refresh_file(layout)?;
                format!("Wrote {}", layout.get_config_file(&name).display())
            }
            Self::MoveNode(node) => {
                let (name, addresses) = node.into_parts();
                let descriptor = move_node::<Roles>(layout, &name, &addresses, |_| {})?;
                Endpoints::save_moved_node(layout, &descriptor)?;
                describe_publication(&descriptor.name)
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
