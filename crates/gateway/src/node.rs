//! Runs a gateway as a process.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Context;
use tokio::{sync::watch, task::JoinSet};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_market::Market;
use vireo_runtime::{NodeConfig, read_json, read_secret_json, run_node_with_services};
use vireo_transport::Endpoint;

use crate::{
    GatewayCore,
    api::{GatewayClient, MembersFile},
    front_end::{Credentials, Directory, FrontEnd, Listener, Protocol},
};

/// Runs the gateway that `config` describes until SIGTERM, and calls `serve_front_end` for each front end that
/// has a listen address. An error from one stops the gateway.
pub fn run_gateway_node<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    config: &NodeConfig,
    serve_front_end: impl Fn(FrontEnd) -> F,
) -> anyhow::Result<()> {
    let market: Arc<Market> =
        Arc::new(read_json(config.market_file.as_ref().context("a gateway requires market_file")?)?);
    let mut members: MembersFile =
        read_secret_json(config.members_file.as_ref().context("a gateway requires members_file")?)?;
    let credentials = Arc::new(Credentials::new(&market, &members)?);
    let (_directory_sender, directory) = watch::channel(Directory { market: market.clone(), credentials });
    let front_ends = register_front_ends(config, &mut members);
    let api_keys: Vec<_> = members.list_api_keys().collect();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.worker_thread_count)
        .thread_name("front-end")
        .enable_all()
        .build()?;
    let run_services = async |endpoint: Endpoint| {
        let tls_files = config.tls_certificate_file.as_deref().zip(config.tls_key_file.as_deref());
        let (genesis, mut tasks) = (config.load_genesis()?, JoinSet::new());
        let mut metrics_sources = Vec::new();
        for (protocol, address, key) in front_ends {
            let peer = endpoint.connect_local_peer(key).await;
            let _runtime_guard = runtime.enter();
            let listener = Listener::bind(address, tls_files)?;
            metrics_sources.push(listener.register_metrics(protocol.into()));
            tasks.spawn(serve_front_end(FrontEnd {
                protocol,
                listener,
                client: GatewayClient::start_local(peer),
                directory: directory.clone(),
                genesis: genesis.clone(),
                data_directory: config.data_directory.clone(),
            }));
        }
        while let Some(result) = tasks.join_next().await {
            result.context("a front end has panicked")??;
        }
        Ok(())
    };
    let create_core = |node| {
        GatewayCore::new(node, market.clone(), members)?
            .with_auction_archive(&config.data_directory, config.auction_byte_budget)
    };
    run_node_with_services(config, api_keys, create_core, run_services)
}

/// Authorizes a key for each configured front end. Its secret is discarded, so no socket can present it.
fn register_front_ends(
    config: &NodeConfig,
    members: &mut MembersFile,
) -> Vec<(Protocol, SocketAddr, PublicKey)> {
    let addresses =
        [(Protocol::Rest, config.rest_listen_address), (Protocol::Fix, config.fix_listen_address)];
    let register_front_end = |(protocol, address): (Protocol, Option<SocketAddr>)| {
        let address = address?;
        let key = SigningKey::from_secret(&Secret::generate(&mut rand::rng())).get_public_key();
        members.members.iter_mut().for_each(|member| member.api_keys.push(key));
        members.operator_keys.push(key);
        Some((protocol, address, key))
    };
    addresses.into_iter().filter_map(register_front_end).collect()
}
