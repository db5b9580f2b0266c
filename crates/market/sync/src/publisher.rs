//! Sends the plaintext of committed updates to the nodes that hold the market.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, interval, sleep_until};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::Market;
use vireo_protocol::{Configuration, wire::Outbox};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportError, TransportEvent};

use crate::{MarketMessage, list_market_holders};

/// A node refuses an update until it has read the digest from the ledger.
const RESEND_INTERVAL: Duration = Duration::from_millis(50);

/// Sends the updates of `market` from `first_index` on until every holder has stored them, or until `timeout`.
///
/// Returns the holders that have not confirmed. They fetch the updates from the decision nodes that have.
pub async fn publish_updates(
    configuration: &Configuration,
    market: &Market,
    first_index: u64,
    addresses: AddressBook,
    timeout: Duration,
) -> Result<BTreeSet<PublicKey>, TransportError> {
    let signing_key = SigningKey::generate(&mut rand::rng());
    let (endpoint, mut events) =
        Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
    endpoint.add_changed_peers(configuration);
    market.history.gateway_addresses.iter().for_each(|(key, address)| endpoint.add_peer(*key, address));
    let mut unconfirmed_keys = list_market_holders(configuration, market);
    let (deadline, mut resend) = (Instant::now() + timeout, interval(RESEND_INTERVAL));
    while !unconfirmed_keys.is_empty() {
        tokio::select! {
            () = sleep_until(deadline) => break,
            _ = resend.tick() => {
                let mut outbox = Outbox::default();
                outbox.broadcast(unconfirmed_keys.clone(), &MarketMessage::from_market(market, first_index));
                endpoint.send_outbox(&mut outbox);
            }
            Some(event) = events.recv() => {
                if let TransportEvent::Message(envelope) = event
                    && let Ok(MarketMessage::Stored { sequence }) = envelope.decode()
                    && sequence >= market.get_sequence()
                {
                    unconfirmed_keys.remove(&envelope.peer);
                }
            }
        }
    }
    Ok(unconfirmed_keys)
}
