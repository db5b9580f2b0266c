//! A read-only web console, built from public data.
//!
//! The console is an anonymous client of the network. It holds no key, reads only the public feed and public state
//! values, and has no connection to any node unless a browser has asked for something in the last 20 s.

mod block_age;
mod disputes;
mod explorer;
mod health;
mod ledger_view;
mod overview;
mod routes;
mod session;

use std::{collections::HashSet, net::SocketAddr, pin::Pin, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_protocol::Configuration;
use vireo_runtime::HttpServer;
use vireo_transport::AddressBook;

/// What the operator's files say of the network, beyond the ledger.
pub trait Deployment: Send + Sync {
    /// Returns the gateways' replicas and the sites, as `Deployment` in `api.d.ts`. The nodes with `ready_keys` work.
    fn describe<'a>(
        &'a self,
        configuration: &'a Configuration,
        ready_keys: &'a HashSet<PublicKey>,
    ) -> Pin<Box<dyn Future<Output = anyhow::Result<serde_json::Value>> + Send + 'a>>;
}

/// Serves the console on a thread of its own until the result is dropped. The calling thread must be outside any
/// async runtime.
pub fn start_console(
    listen_address: SocketAddr,
    configuration: Arc<Configuration>,
    addresses: AddressBook,
    deployment: Arc<dyn Deployment>,
) -> anyhow::Result<HttpServer> {
    HttpServer::start("console", listen_address, routes::create_router(configuration, addresses, deployment))
}
