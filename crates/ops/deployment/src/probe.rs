//! Asks nodes for their status.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use anyhow::Result;
use tokio::{
    sync::mpsc::Receiver,
    time::{Instant, timeout_at},
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::wire::Envelope;
use vireo_runtime::{Status, StatusRequest};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

/// Returns the status of each node among `keys` that answers within `timeout`.
pub async fn request_statuses(
    addresses: AddressBook,
    keys: &[PublicKey],
    timeout: Duration,
) -> Result<HashMap<PublicKey, Status>> {
    let StatusProbe { endpoint, mut events, mut statuses } = StatusProbe::start(addresses).await?;
    keys.iter().for_each(|&key| endpoint.send(Envelope::new(key, &StatusRequest)));
    let (mut pending_keys, deadline) =
        (HashSet::<_>::from_iter(keys.iter().copied()), Instant::now() + timeout);
    while !pending_keys.is_empty()
        && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
    {
        let (key, status) = match event {
            TransportEvent::Message(envelope) => (envelope.peer, envelope.decode().ok()),
            TransportEvent::Disconnected(key) => (key, None),
            TransportEvent::Connected(_) => continue,
        };
        pending_keys.remove(&key);
        statuses.extend(status.map(|status| (key, status)));
    }
    Ok(statuses)
}

pub(crate) struct StatusProbe {
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
    statuses: HashMap<PublicKey, Status>,
}

impl StatusProbe {
    pub(crate) async fn start(addresses: AddressBook) -> Result<Self> {
        let signing_key = SigningKey::generate(&mut rand::rng());
        let (endpoint, events) =
            Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
        Ok(Self { endpoint, events, statuses: HashMap::new() })
    }

    /// Returns the latest answer of the node with `key`.
    pub(crate) fn get_status(&self, key: &PublicKey) -> Option<Status> {
        self.statuses.get(key).copied()
    }

    /// Asks the nodes with `keys`, and records answers until each has sent one that satisfies `is_final`, or
    /// until `timeout`.
    pub(crate) async fn request_statuses(
        &mut self,
        keys: &[PublicKey],
        timeout: Duration,
        is_final: impl Fn(&Status) -> bool,
    ) {
        keys.iter().for_each(|&key| self.endpoint.send(Envelope::new(key, &StatusRequest)));
        let deadline = Instant::now() + timeout;
        while !keys.iter().all(|key| self.statuses.get(key).is_some_and(&is_final))
            && let Ok(Some(event)) = timeout_at(deadline, self.events.recv()).await
        {
            if let TransportEvent::Message(envelope) = event
                && let Ok(status) = envelope.decode()
            {
                self.statuses.insert(envelope.peer, status);
            }
        }
    }
}
