//! Fetches configuration changes, for a program that gets its receipts from a gateway and follows no ledger.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{Instant, timeout_at};
use vireo_crypto::SigningKey;
use vireo_protocol::{
    Configuration, Header,
    rpc::{LedgerRequest, LedgerResponse},
    wire::Envelope,
};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// Applies the settlement nodes' changes to `configuration`, until it has the epoch that `header` names.
pub async fn fetch_epoch(
    configuration: &mut Arc<Configuration>,
    header: &Header,
    addresses: AddressBook,
    timeout: Duration,
) -> Result<()> {
    let has_epoch = |configuration: &Configuration| configuration.get_current_epoch().number >= header.epoch;
    if has_epoch(configuration) {
        return Ok(());
    }
    let signing_key = SigningKey::generate(&mut rand::rng());
    let (endpoint, mut events) =
        Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(signing_key) }).await?;
    let deadline = Instant::now() + timeout;
    while !has_epoch(configuration) {
        ensure!(
            Instant::now() < deadline,
            "no settlement node has shown epoch {} within {timeout:?}",
            header.epoch
        );
        endpoint.add_changed_peers(configuration);
        let request = LedgerRequest::GetChanges { change_count: configuration.get_change_count() };
        configuration.settlement_nodes.iter().for_each(|node| endpoint.send(Envelope::new(*node, &request)));
        let round_end = Instant::now() + REQUEST_INTERVAL;
        while let Ok(Some(event)) = timeout_at(round_end, events.recv()).await {
            if let TransportEvent::Message(envelope) = event
                && let Ok(LedgerResponse::Changes { receipts, .. }) = envelope.decode()
                && configuration.apply_receipts(receipts, &mut rand::rng()) == Ok(true)
            {
                break;
            }
        }
    }
    Ok(())
}
