//! A node without a ledger: it waits for its admission, for its successor, or for peers that have a snapshot.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context as _;
use tokio::sync::{mpsc, watch};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{
    Configuration,
    rpc::{LedgerRequest, LedgerResponse},
    wire::Envelope,
};
use vireo_runtime::{NodeConfig, Status, StatusRequest};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::{
    abstention::read_abstention,
    changes::{apply_changes, create_timer, request_changes, request_from_committee},
};
use crate::{PeerMessage, SnapshotPart};

const STANDBY_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn start_endpoint(
    config: &NodeConfig,
    signing_key: &SigningKey,
    configuration: &Configuration,
) -> anyhow::Result<(Endpoint, mpsc::Receiver<TransportEvent>)> {
    let (endpoint, events) = Endpoint::start(EndpointConfig {
        listen_address: Some(config.listen_address),
        addresses: config.load_addresses()?.rpc,
        ..EndpointConfig::new(signing_key.clone())
    })
    .await?;
    endpoint.add_changed_peers(configuration);
    Ok((endpoint, events))
}

/// Answers the requests that need no ledger, and ignores any other message.
pub(super) fn answer_request(
    config: &NodeConfig,
    endpoint: &Endpoint,
    configuration: &Configuration,
    envelope: &Envelope,
) {
    if let Ok(LedgerRequest::GetChanges { change_count }) = envelope.decode() {
        endpoint
            .send(Envelope::new(envelope.peer, &LedgerResponse::from_changes(configuration, change_count)));
        // After a recovery, every node that this one knows may be gone.
        if change_count > configuration.get_change_count() {
            request_changes(endpoint, configuration, envelope.peer);
        }
    } else if let Ok(StatusRequest) = envelope.decode() {
        let abstention = read_abstention(&config.data_directory, configuration.get_current_epoch().number);
        endpoint.send(Envelope::new(envelope.peer, &Status { abstention, ..Status::new(false, None) }));
    } else if let Ok(PeerMessage::GetSnapshotPart { index }) = envelope.decode() {
        endpoint.send(Envelope::new(
            envelope.peer,
            &PeerMessage::SnapshotPart { index, part: SnapshotPart::End },
        ));
    }
}

/// A node that claims more changes does not count, since this node has yet to fetch them.
fn count_agreeing_nodes(configuration: &Configuration, claimed_counts: &BTreeMap<PublicKey, u32>) -> usize {
    let counts = configuration.settlement_nodes.iter().filter_map(|node| claimed_counts.get(node));
    counts.filter(|&&count| count == configuration.get_change_count()).count()
}

/// Exchanges changes with the committee, without a ledger, until `is_done` or until `stop` closes.
///
/// `is_done` takes the configuration, and the number of its settlement nodes that claim to know exactly its changes.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn stand_by(
    config: &NodeConfig,
    signing_key: &SigningKey,
    mut configuration: Arc<Configuration>,
    mut stop: watch::Receiver<()>,
    is_done: impl Fn(&Configuration, usize) -> bool,
) -> anyhow::Result<()> {
    let (endpoint, mut events) = start_endpoint(config, signing_key, &configuration).await?;
    let mut timer = create_timer(STANDBY_INTERVAL);
    let mut claimed_counts = BTreeMap::<PublicKey, u32>::new();
    loop {
        if is_done(&configuration, count_agreeing_nodes(&configuration, &claimed_counts)) {
            return Ok(());
        }
        let event = tokio::select! {
            _ = stop.changed() => return Ok(()),
            _ = timer.tick() => {
                request_from_committee(&endpoint, &configuration);
                continue;
            }
            event = events.recv() => event.context("the transport has stopped")?,
        };
        let TransportEvent::Message(envelope) = event else { continue };
        if let Ok(LedgerResponse::Changes { receipts, change_count }) = envelope.decode() {
            if configuration.settlement_nodes.contains(&envelope.peer) {
                claimed_counts.insert(envelope.peer, change_count);
            }
            if apply_changes(&mut configuration, receipts, &config.get_changes_file(), &endpoint)? {
                request_changes(&endpoint, &configuration, envelope.peer);
            }
        } else {
            answer_request(config, &endpoint, &configuration, &envelope);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, thread, time::Instant};

    use vireo_runtime::{Addresses, FormatVersion, Role, write_json};

    use super::*;
    use crate::test_support::{certify_replacement, create_genesis, create_node_key, create_rng};

    #[test]
    fn keep_fetching_changes_while_peers_claim_more() {
        let configuration = create_genesis();
        for (claimed_count, expected) in [(0, 16), (1, 0)] {
            let claimed_counts = configuration.settlement_nodes.map(|node| (node, claimed_count)).into();
            assert_eq!(count_agreeing_nodes(&configuration, &claimed_counts), expected);
        }
    }

    /// After two recoveries, no node of the genesis file may be left.
    #[tokio::test]
    async fn learn_changes_in_standby_from_a_node_outside_the_known_committee() {
        let (directory, mut latest) = (tempfile::tempdir().unwrap(), create_genesis());
        latest.apply_receipts(certify_replacement(|_| ()), &mut create_rng()).unwrap();
        // No other test uses this loopback address, so the port is free.
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
        let address = SocketAddr::from(([127, second, third, fourth], 7000));
        let config = NodeConfig {
            addresses_file: directory.path().join("addresses.json"),
            data_directory: directory.path().to_owned(),
            ..NodeConfig::new("candidate".to_owned(), Role::Settlement, address)
        };
        let addresses = Addresses { version: FormatVersion, rpc: [].into(), consensus: [].into() };
        write_json(&config.addresses_file, &addresses).unwrap();
        let (candidate_key, (stop_sender, stop)) = (create_node_key(100), watch::channel(()));
        let (candidate, changes_file) = (candidate_key.get_public_key(), config.get_changes_file());
        let standby = thread::spawn(move || {
            stand_by(&config, &candidate_key, create_genesis(), stop, |known, _| {
                known.get_change_count() == 1
            })
        });

        let addresses = [(candidate, address.to_string())].into();
        let (endpoint, mut events) =
            Endpoint::start(EndpointConfig { addresses, ..EndpointConfig::new(create_node_key(101)) })
                .await
                .unwrap();
        let (mut timer, deadline) =
            (create_timer(STANDBY_INTERVAL), Instant::now() + Duration::from_secs(30));
        while !standby.is_finished() && Instant::now() < deadline {
            tokio::select! {
                _ = timer.tick() => request_changes(&endpoint, &latest, candidate),
                event = events.recv() => {
                    if let Some(TransportEvent::Message(envelope)) = event
                        && let Ok(LedgerRequest::GetChanges { change_count }) = envelope.decode()
                    {
                        endpoint.send(Envelope::new(candidate, &LedgerResponse::from_changes(&latest, change_count)));
                    }
                }
            }
        }
        drop(stop_sender);
        standby.join().unwrap().unwrap();
        assert!(changes_file.exists(), "the candidate has saved no change");
    }
}
