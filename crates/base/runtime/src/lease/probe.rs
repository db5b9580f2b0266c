//! Shows whether this machine reaches the settlement nodes, without taking the lease.

use std::{collections::HashSet, time::Duration};

use tokio::time::{Instant, timeout_at};
use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::{limits::SETTLEMENT_QUORUM, wire::Envelope};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::{LeaseRequest, derive_token};
use crate::NodeConfig;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl NodeConfig {
    /// Returns how many settlement nodes answer on new connections within 2 s, up to a quorum.
    pub async fn count_responding_settlement_nodes(&self, secret: &Secret) -> anyhow::Result<usize> {
        let (configuration, addresses) = (self.load_configuration()?, self.load_addresses()?.rpc);
        let signing_key = SigningKey::generate(&mut rand::rng());
        let (endpoint, mut events) =
            Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
        endpoint.add_changed_peers(&configuration);
        for node in configuration.settlement_nodes {
            endpoint.send(Envelope::new(node, &LeaseRequest::create_query(derive_token(secret, &node))));
        }
        let (mut responding_nodes, deadline) = (HashSet::new(), Instant::now() + PROBE_TIMEOUT);
        while responding_nodes.len() < SETTLEMENT_QUORUM
            && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
        {
            if let TransportEvent::Message(envelope) = event {
                responding_nodes.insert(envelope.peer);
            }
        }
        Ok(responding_nodes.len())
    }
}
