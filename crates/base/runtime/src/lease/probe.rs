//! Requests to other nodes on new connections, which leave the lease to its holder.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{
    Configuration, Receipt,
    limits::SETTLEMENT_NODE_COUNT,
    rpc::{LedgerRequest, LedgerResponse},
    wire::Envelope,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::NodeConfig;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl NodeConfig {
    /// Returns how many of `nodes` answer on new connections within 2 s, up to `max_count`.
    pub async fn count_responding_nodes(
        &self,
        configuration: &Configuration,
        nodes: &[PublicKey],
        max_count: usize,
    ) -> anyhow::Result<usize> {
        let (endpoint, mut events) = self.start_probe(configuration).await?;
        nodes.iter().for_each(|node| endpoint.dial_peer(*node));
        let (mut responding_nodes, deadline) = (HashSet::new(), Instant::now() + PROBE_TIMEOUT);
        while responding_nodes.len() < max_count
            && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
        {
            if let TransportEvent::Message(envelope) = event {
                responding_nodes.insert(envelope.peer);
            }
        }
        Ok(responding_nodes.len())
    }

    /// Returns each settlement node's unverified answer to a request for the changes after `configuration`, within 2 s.
    pub async fn fetch_changes(
        &self,
        configuration: &Configuration,
    ) -> anyhow::Result<Vec<Vec<Arc<Receipt>>>> {
        let (endpoint, mut events) = self.start_probe(configuration).await?;
        let request = LedgerRequest::GetChanges { change_count: configuration.get_change_count() };
        configuration
            .settlement_nodes
            .into_iter()
            .for_each(|node| endpoint.send(Envelope::new(node, &request)));
        let (mut responses, deadline) = (HashMap::new(), Instant::now() + PROBE_TIMEOUT);
        while responses.len() < SETTLEMENT_NODE_COUNT
            && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
        {
            if let TransportEvent::Message(envelope) = event
                && let Ok(LedgerResponse::Changes { receipts, .. }) = envelope.decode()
            {
                responses.insert(envelope.peer, receipts);
            }
        }
        Ok(responses.into_values().collect())
    }

    async fn start_probe(
        &self,
        configuration: &Configuration,
    ) -> anyhow::Result<(Endpoint, mpsc::Receiver<TransportEvent>)> {
        let (addresses, signing_key) = (self.load_addresses()?.rpc, SigningKey::generate(&mut rand::rng()));
        let (endpoint, events) =
            Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
        endpoint.add_changed_peers(configuration);
        Ok((endpoint, events))
    }
}
