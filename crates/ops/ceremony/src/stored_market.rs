//! The market as a firm's directory knows it.

use std::sync::Arc;

use anyhow::Result;
use vireo_deployment::{Endpoints, Layout, Network};
use vireo_market::Market;
use vireo_market_sync::{UpdatesFile, read_market};
use vireo_runtime::Role;

/// Reads the market with every update that the directory, or a gateway's replica or an issuer in it, has saved.
pub fn read_latest_market(layout: &Layout, endpoints: &Endpoints) -> Result<Market> {
    let holders = endpoints.nodes.iter().filter(|node| matches!(node.role, Role::Gateway | Role::Issuer));
    let mut processes = holders.flat_map(|node| layout.list_processes(&node.name));
    processes.try_fold(read_market(&layout.get_market_file())?, |market, name| {
        UpdatesFile::in_directory(&layout.get_data_directory(&name)).update_market(market)
    })
}

/// Extends [`Network`], whose own crate must not see the market.
pub trait LoadMarket {
    fn load_market(&self) -> Result<Arc<Market>>;
}

impl LoadMarket for Network {
    fn load_market(&self) -> Result<Arc<Market>> {
        read_latest_market(self.get_layout(), self.get_endpoints()).map(Arc::new)
    }
}
