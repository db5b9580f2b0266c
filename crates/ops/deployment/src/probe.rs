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

/// Returns how many of the nodes with `keys` answer within `timeout` that they are ready.
pub async fn count_ready_nodes(
    addresses: AddressBook,
    keys: &[PublicKey],
    timeout: Duration,
) -> Result<usize> {
    let StatusProbe { endpoint, mut events, .. } = StatusProbe::start(addresses).await?;
    keys.iter().for_each(|&key| endpoint.send(Envelope::new(key, &StatusRequest)));
    let (mut pending_keys, mut ready_count) = (HashSet::<_>::from_iter(keys.iter().copied()), 0);
    let deadline = Instant::now() + timeout;
    while !pending_keys.is_empty()
        && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
    {
        let (key, is_ready) = match event {
            TransportEvent::Message(envelope) => {
                (envelope.peer, envelope.decode().is_ok_and(|status: Status| status.is_ready))
            }
            TransportEvent::Disconnected(key) => (key, false),
            TransportEvent::Connected(_) => continue,
        };
        ready_count += usize::from(pending_keys.remove(&key) && is_ready);
    }
    Ok(ready_count)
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
