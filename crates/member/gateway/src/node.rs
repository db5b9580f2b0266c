//! Runs a gateway as a process.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::Context;
use tokio::{sync::watch, task::JoinSet};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::Market;
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_runtime::{
    NodeConfig, NodeContext, SystemClock, WallClock, read_secret_json, run_node_with_services,
};
use vireo_transport::{Endpoint, derive_anonymous_key};

use crate::{
    GatewayCore,
    api::{GatewayClient, MembersFile},
    dealers::Presence,
    front_end::{Credentials, Directory, FrontEnd, LedgerClock, Listener, Protocol, Readiness, Sessions},
    storage::check_log_segments,
    venue_lists::VenueLists,
};

/// Runs the gateway that `config` describes until SIGTERM, and calls `serve_front_end` for each front end that
/// has a listen address. An error from one stops the gateway.
pub fn run_gateway_node<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    config: &NodeConfig,
    serve_front_end: impl Fn(FrontEnd) -> F,
) -> anyhow::Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let front_ends = list_front_ends(config);
    let source = MembersSource {
        path: config.members_file.clone().context("a gateway requires members_file")?,
        front_end_keys: front_ends.iter().map(|(.., key)| *key).collect(),
        sessions: Sessions::default(),
    };
    let presence = Presence::new(source.sessions.clone(), source.front_end_keys.clone());
    let (members, credentials) = source.read_members(&market)?;
    let (directory_sender, directory) = watch::channel(Directory { market: market.clone(), credentials });
    let ledger_clock = LedgerClock::default();
    let api_keys: Vec<_> = members.list_api_keys().collect();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.worker_thread_count)
        .thread_name("front-end")
        .enable_all()
        .build()?;
    let run_services = async |endpoint: Endpoint| {
        let tls_files = config.tls_certificate_file.as_deref().zip(config.tls_key_file.as_deref());
        let (configuration, mut tasks) = (config.load_configuration()?, JoinSet::new());
        let mut metrics_sources = Vec::new();
        for (protocol, address, key) in front_ends {
            let peer = endpoint.connect_local_peer(key).await;
            let _runtime_guard = runtime.enter();
            let listener = Listener::bind(protocol, address, tls_files)?;
            metrics_sources.push(listener.register_metrics());
            let client = GatewayClient::start_local(peer);
            tasks.spawn(serve_front_end(FrontEnd {
                protocol,
                listener,
                readiness: Readiness::start_polling(client.clone()),
                ledger_clock: ledger_clock.clone(),
                client,
                directory: directory.clone(),
                configuration: configuration.clone(),
                data_directory: config.data_directory.clone(),
            }));
        }
        while let Some(result) = tasks.join_next().await {
            result.context("a front end has panicked")??;
        }
        Ok(())
    };
    let update_directory = move |core: &mut GatewayCore, now_ms, market: &Arc<Market>| {
        let mut credentials = directory_sender.borrow().credentials.clone();
        if core.lacks_member(market) {
            let result = source.read_members(market).and_then(|(members, credentials)| {
                core.add_members(now_ms, market, members).map(|()| credentials)
            });
            match result {
                Ok(new_credentials) => credentials = new_credentials,
                Err(error) => tracing::error!("cannot host an admitted member: {error:#}"),
            }
        }
        directory_sender.send_replace(Directory { market: market.clone(), credentials });
    };
    let create_core = |node: NodeContext| {
        check_log_segments(&config.data_directory)?;
        let (own_key, seed) = (node.signing_key.get_public_key(), node.seed.clone());
        let anonymous_key = derive_anonymous_key(&node.secret).get_public_key();
        let core = GatewayCore::new(node, market.clone(), members)?
            .with_anonymous_key(anonymous_key)
            .with_held_header(vireo_runtime::read_held_header(&config.data_directory)?)
            .with_host_clock(|_| SystemClock.get_unix_time_ms())
            .with_presence(presence)
            .with_ledger_clock(ledger_clock.clone())
            .with_venue_lists(VenueLists::open(config.get_venues_file().expect("there is a members file"))?)
            .with_auction_archive(&config.data_directory, config.auction_byte_budget)?;
        Ok(MarketFollower::new(core, market, store, own_key, &seed).with_observer(update_directory))
    };
    run_node_with_services(config, api_keys, create_core, run_services)
}

/// Returns each configured front end with a new key. Its secret is discarded, so no socket can present it.
fn list_front_ends(config: &NodeConfig) -> Vec<(Protocol, SocketAddr, PublicKey)> {
    let generate_key = || SigningKey::generate(&mut rand::rng()).get_public_key();
    [(Protocol::Rest, config.rest_listen_address), (Protocol::Fix, config.fix_listen_address)]
        .into_iter()
        .filter_map(|(protocol, address)| Some((protocol, address?, generate_key())))
        .collect()
}

/// The members file, which is read again when the market admits a member at this gateway.
struct MembersSource {
    path: PathBuf,
    /// Each may act for every member and for the operator.
    front_end_keys: Vec<PublicKey>,
    sessions: Sessions,
}

impl MembersSource {
    fn read_members(&self, market: &Market) -> anyhow::Result<(MembersFile, Arc<Credentials>)> {
        let mut file: MembersFile = read_secret_json(&self.path)?;
        let credentials = Arc::new(Credentials::new(market, &file, &self.sessions)?);
        file.members.iter_mut().for_each(|member| member.api_keys.extend(&self.front_end_keys));
        file.operator_keys.extend(&self.front_end_keys);
        Ok((file, credentials))
    }
}
