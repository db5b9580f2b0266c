//! The processes of a network: one for each replica of a gateway, and one for each other node.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_genesis::format_replica_name;

use crate::{Endpoints, NodeEndpoint};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEndpoint {
    /// The `host:port` at which it accepts calls while it is active.
    pub address: String,
    /// The `host:port` at which the other replicas reach it. `None` for a gateway of another firm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_address: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_url: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
}

#[derive(Clone, Debug)]
pub struct ProcessEndpoint<'a> {
    /// `<gateway>.<index>` for a replica, and otherwise the name of `node`.
    pub name: String,
    pub node: &'a NodeEndpoint,
    pub replica_index: Option<u8>,
    pub address: &'a str,
    pub replica_address: Option<&'a str>,
    pub metrics_url: Option<&'a str>,
    pub site: Option<&'a str>,
}

impl NodeEndpoint {
    pub fn list_processes(&self) -> Vec<ProcessEndpoint<'_>> {
        if self.replicas.is_empty() {
            return vec![ProcessEndpoint {
                name: self.name.clone(),
                node: self,
                replica_index: None,
                address: &self.address,
                replica_address: None,
                metrics_url: self.metrics_url.as_deref(),
                site: self.site.as_deref(),
            }];
        }
        let replicas = self.replicas.iter().zip(0..).map(|(replica, index)| ProcessEndpoint {
            name: format_replica_name(&self.name, index),
            node: self,
            replica_index: Some(index),
            address: &replica.address,
            replica_address: replica.replica_address.as_deref(),
            metrics_url: replica.metrics_url.as_deref(),
            site: replica.site.as_deref(),
        });
        replicas.collect()
    }

    /// Returns the node's entry in an address book.
    pub fn join_addresses(&self) -> String {
        let mut addresses: Vec<_> = self.list_processes().iter().map(|process| process.address).collect();
        addresses.dedup();
        addresses.join(",")
    }
}

impl ProcessEndpoint<'_> {
    /// Returns whether `name` is that of this process or of its node.
    pub fn is_selected_by(&self, name: &str) -> bool {
        self.name == name || self.node.name == name
    }
}

impl Endpoints {
    pub fn list_processes(&self) -> Vec<ProcessEndpoint<'_>> {
        self.nodes.iter().flat_map(NodeEndpoint::list_processes).collect()
    }

    /// Returns the process `name`, or all processes of the node `name`.
    pub fn select_processes(&self, name: &str) -> Result<Vec<ProcessEndpoint<'_>>> {
        let mut processes = self
            .nodes
            .iter()
            .filter(|node| name.starts_with(&node.name))
            .flat_map(NodeEndpoint::list_processes)
            .collect::<Vec<_>>();
        processes.retain(|process| process.is_selected_by(name));
        ensure!(!processes.is_empty(), "no node is named {name:?}");
        Ok(processes)
    }
}
