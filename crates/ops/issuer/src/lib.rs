//! The node of a custodian or cash agent, which signs deposits, withdrawals and bond top-ups.

pub mod api;
mod book;
mod client;
mod distributions;
mod node;
mod operation;
mod pending;
mod refund_claims;
mod released_log;
mod requests;
mod signer;

use std::sync::Arc;

use anyhow::{Context, ensure};
pub use client::{IssuerClient, IssuerClientError};
pub use node::IssuerCore;
use tokio::sync::watch;
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::Market;
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_protocol::{Configuration, Lineage};
use vireo_runtime::{NodeConfig, NodeContext, read_key_file, run_node_with_services};

/// What a front end needs to run inside the issuer's process.
pub struct IssuerFrontEnd {
    /// Has the operator's rights.
    pub client: IssuerClient,
    pub market: watch::Receiver<Arc<Market>>,
    pub lineage: watch::Receiver<Lineage>,
}

/// Fails unless `account` is an issuer's, and no change has given `node_key` to another issuer.
fn check_keys(configuration: &Configuration, account: PublicKey, node_key: PublicKey) -> anyhow::Result<()> {
    let accounts = configuration.get_accounts();
    ensure!(
        accounts.find_issuer_account(&account) == Some(account),
        "key {account} is not that of an issuer in the genesis file; a node with a new key needs the issuer's first key \
         as its account_key_file, which `vireo ceremony create-node --replaces` sets"
    );
    let expected = accounts.find_issuer_account(&node_key).unwrap_or(account);
    ensure!(expected == account, "account_key_file holds the key of issuer {account}, expected {expected}");
    Ok(())
}

/// Runs the issuer that `config` describes until SIGTERM. An error from `serve_front_end` stops it.
pub fn run_issuer_node(
    config: &NodeConfig,
    serve_front_end: impl AsyncFnOnce(IssuerFrontEnd) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let operator = config.operator_key.context("role issuer requires operator_key")?;
    // Its secret is discarded, so no socket can present it.
    let front_end_key = SigningKey::generate(&mut rand::rng()).get_public_key();
    let (market_sender, market_receiver) = watch::channel(market.clone());
    let (lineage_sender, lineage) = watch::channel(Lineage::default());
    let create_core = |NodeContext { secret, signing_key, configuration, seed, entries, .. }| {
        let account_secret = config.account_key_file.as_ref().map(read_key_file).transpose()?;
        let first_secret = account_secret.as_ref().unwrap_or(&secret);
        check_keys(
            &configuration,
            SigningKey::from_secret(first_secret).get_public_key(),
            signing_key.get_public_key(),
        )?;
        let mut core =
            IssuerCore::new(first_secret, configuration, market.clone(), operator, &seed, entries)?;
        if account_secret.is_some() {
            core = core.with_node_key(signing_key.clone());
        }
        let follower = MarketFollower::new(
            core.with_operator(front_end_key).with_lineage(lineage_sender),
            market,
            store,
            signing_key.get_public_key(),
            &seed,
        );
        Ok(follower.with_observer(move |_, _, market| drop(market_sender.send_replace(market.clone()))))
    };
    run_node_with_services(config, [operator], create_core, async |endpoint| {
        let client = IssuerClient::start_local(endpoint.connect_local_peer(front_end_key).await);
        serve_front_end(IssuerFrontEnd { client, market: market_receiver, lineage }).await
    })
}
