//! The wait of an issuer's standby, and its takeover.
//!
//! It only asks whether the lease is free. By requesting it, the standby would take it from the running holder at each
//! settlement node that restarts. It acquires a free lease before the node listens. If another process is faster, as a
//! paused holder that resumes can be, the standby releases its grants and waits again.

use std::{collections::HashSet, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout_at},
};
use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::{
    ChangeError, Configuration,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::{LedgerRequest, LedgerResponse},
    wire::Envelope,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::{LEASE_DURATION, LeaseHolder, LeaseRequest, LeaseResponse, derive_token};
use crate::{NodeConfig, write_changes};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// After a restart of the committee, a running holder regains its lease in fewer rounds.
const MIN_FREE_ROUND_COUNT: u32 = 4;
/// Shorter than [`LEASE_DURATION`], so that no counted grant has expired.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Connections to the settlement nodes. Dropping them releases their grants.
struct Connections<'a> {
    secret: &'a Secret,
    configuration: Arc<Configuration>,
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
    /// Sent as `sent_ms`, which tells the responses to a request from those to an earlier one or to a query.
    request_count: u64,
}

/// Returns once a quorum has granted the lease to the returned holder, and so refuses every earlier one. The returned
/// future keeps those grants until the node's own requests have replaced them.
pub(crate) async fn wait_for_lease(
    config: &NodeConfig,
    secret: &Secret,
) -> anyhow::Result<(LeaseHolder, impl Future<Output = ()> + use<>)> {
    tracing::info!(name = config.name, "standing by");
    loop {
        let mut connections = Connections::open(config, secret).await?;
        connections.wait_until_free(config).await?;
        let holder = LeaseHolder { is_takeover: true, ..LeaseHolder::generate() };
        if connections.request_lease(holder.id, false).await {
            // Each node that gets this request refuses the earlier holder for good, so the takeover cannot be withdrawn.
            connections.request_lease(holder.id, true).await;
            let sockets = (connections.endpoint, connections.events);
            return Ok((holder, async {
                sleep(LEASE_DURATION).await;
                drop(sockets)
            }));
        }
        tracing::info!(name = config.name, "no quorum has granted the lease; standing by");
    }
}

impl<'a> Connections<'a> {
    async fn open(config: &NodeConfig, secret: &'a Secret) -> anyhow::Result<Self> {
        let (configuration, addresses) = (config.load_configuration()?, config.load_addresses()?.rpc);
        let signing_key = SigningKey::generate(&mut rand::rng());
        let (endpoint, events) =
            Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
        Ok(Self { secret, configuration, endpoint, events, request_count: 0 })
    }

    /// Returns whether a quorum grants the lease to `holder_id`.
    async fn request_lease(&mut self, holder_id: u64, has_held_lease: bool) -> bool {
        self.request_count += 1;
        let (nodes, sent_ms) = (self.configuration.settlement_nodes, self.request_count);
        for node in nodes {
            let query = LeaseRequest::create_query(derive_token(self.secret, &node));
            let request = LeaseRequest { holder_id, has_held_lease, sent_ms, is_query: false, ..query };
            self.endpoint.send(Envelope::new(node, &request));
        }
        let (mut granting_nodes, mut refusing_nodes) = (HashSet::new(), HashSet::new());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        while granting_nodes.len() < SETTLEMENT_QUORUM
            && refusing_nodes.len() <= SETTLEMENT_NODE_COUNT - SETTLEMENT_QUORUM
            && let Ok(Some(event)) = timeout_at(deadline, self.events.recv()).await
        {
            if let TransportEvent::Message(envelope) = event
                && let Ok(response) = envelope.decode::<LeaseResponse>()
                && response.sent_ms == sent_ms
                && nodes.contains(&envelope.peer)
            {
                if response.is_granted { &mut granting_nodes } else { &mut refusing_nodes }
                    .insert(envelope.peer);
            }
        }
        granting_nodes.len() >= SETTLEMENT_QUORUM
    }

    /// Returns once a quorum has reported for about 2 s that no process holds the lease. Meanwhile it saves the changes
    /// of the configuration, which can replace the nodes that grant it.
    async fn wait_until_free(&mut self, config: &NodeConfig) -> anyhow::Result<()> {
        let Self { secret, configuration, endpoint, events, .. } = self;
        let mut free_round_count = 0;
        while free_round_count < MIN_FREE_ROUND_COUNT {
            endpoint.add_changed_peers(configuration);
            let change_count = configuration.get_change_count();
            for node in configuration.settlement_nodes {
                endpoint.send(Envelope::new(node, &LeaseRequest::create_query(derive_token(secret, &node))));
                endpoint.send(Envelope::new(node, &LedgerRequest::GetChanges { change_count }));
            }
            // Two standbys that start together must not split the lease between them in every attempt.
            let round_end = Instant::now() + QUERY_INTERVAL.mul_f64(rand::random_range(0.9..1.1));
            let mut free_nodes = HashSet::new();
            while let Ok(Some(event)) = timeout_at(round_end, events.recv()).await {
                let TransportEvent::Message(envelope) = event else { continue };
                if let Ok(LeaseResponse { is_granted: true, .. }) = envelope.decode() {
                    free_nodes.insert(envelope.peer);
                } else if let Ok(LedgerResponse::Changes { receipts, .. }) = envelope.decode() {
                    configuration.check_recoveries(&receipts, &mut rand::rng())?;
                    if let Err(error @ ChangeError::UnsupportedRules(_)) =
                        configuration.apply_receipts(receipts, &mut rand::rng())
                    {
                        return Err(error.into());
                    }
                }
            }
            if configuration.get_change_count() > change_count {
                write_changes(&config.get_changes_file(), configuration)?;
            }
            let free_count =
                configuration.settlement_nodes.iter().filter(|node| free_nodes.contains(node)).count();
            free_round_count = if free_count >= SETTLEMENT_QUORUM { free_round_count + 1 } else { 0 };
        }
        Ok(())
    }
}
