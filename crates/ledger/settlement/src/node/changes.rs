//! Learns the certified configuration changes, from this node's own ledger and from other nodes.
//!
//! A change's receipt verifies by itself, so a node can learn that its epoch has ended without holding the blocks.
//! Every change is saved before anything acts on it.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context as _;
use parking_lot::RwLock;
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Interval, MissedTickBehavior},
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{
    Configuration, Receipt, Stream,
    limits::MAX_CHANGES_PER_RESPONSE,
    rpc::{Cursor, LedgerRequest, LedgerResponse, Query, ReadResult},
    wire::Envelope,
};
use vireo_runtime::{NodeConfig, Status, StatusRequest, write_changes};
use vireo_store::{Store, StoreReader};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::Shared;

/// Longer than the interval between idle blocks, so that a node that keeps up never asks.
const STALL_INTERVAL: Duration = Duration::from_millis(750);
const STANDBY_INTERVAL: Duration = Duration::from_millis(250);

/// The latest configuration that a running node knows. It may belong to a later epoch than the node does.
pub(super) struct LatestConfiguration {
    configuration: RwLock<Arc<Configuration>>,
    /// Signals that the store has certified a change.
    pub certified: Notify,
}

impl LatestConfiguration {
    pub fn new(configuration: Arc<Configuration>) -> Self {
        Self { configuration: RwLock::new(configuration), certified: Notify::new() }
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.configuration.read().clone()
    }
}

pub(super) fn create_timer(interval: Duration) -> Interval {
    let mut timer = tokio::time::interval(interval);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

pub(super) fn request_changes(endpoint: &Endpoint, configuration: &Configuration, node: PublicKey) {
    let request = LedgerRequest::GetChanges { change_count: configuration.get_change_count() };
    endpoint.send(Envelope::new(node, &request));
}

fn request_from_committee(endpoint: &Endpoint, configuration: &Configuration) {
    let peers = configuration.settlement_nodes.into_iter().filter(|key| *key != endpoint.get_public_key());
    peers.for_each(|peer| request_changes(endpoint, configuration, peer));
}

/// Applies and saves the valid prefix of `receipts`, and returns whether it held a new change.
fn apply_changes(
    configuration: &mut Arc<Configuration>,
    receipts: Vec<Arc<Receipt>>,
    changes_file: &Path,
    endpoint: &Endpoint,
) -> anyhow::Result<bool> {
    let previous_count = configuration.get_change_count();
    let receipts = receipts.into_iter().take(MAX_CHANGES_PER_RESPONSE);
    if let Err(error) = configuration.apply_receipts(receipts, &mut rand::rng()) {
        tracing::warn!(%error, "a peer has sent an invalid change");
    }
    let (change_count, epoch) = (configuration.get_change_count(), configuration.get_current_epoch().number);
    if change_count > previous_count {
        write_changes(changes_file, configuration)?;
        endpoint.add_changed_peers(configuration);
        tracing::info!(change_count, epoch, "the configuration has changed");
    }
    Ok(change_count > previous_count)
}

/// Returns the store's next changes after `change_count`. Those before its snapshot are absent.
pub(super) fn read_changes(store: &StoreReader, change_count: u32) -> anyhow::Result<Vec<Arc<Receipt>>> {
    let cursors = vec![Cursor { stream: Stream::Changes, sequence: change_count.into() }];
    let query =
        Query::Records { cursors, max_record_count: MAX_CHANGES_PER_RESPONSE as u32, with_counts: false };
    let Some(ReadResult::Records { blocks, .. }) = store.answer_query(&query)? else { return Ok(Vec::new()) };
    let receipts = blocks.into_iter().flat_map(|block| {
        let certificate = Arc::new(block.certificate);
        (block.records.into_iter())
            .map(move |proved| Arc::new(Receipt { certificate: certificate.clone(), proved }))
    });
    Ok(receipts.collect())
}

/// Certifies the last block of an earlier epoch with the receipt of its change, if `store` lacks only that.
///
/// The receipt may be the only certificate of that block that any correct node holds.
pub(super) fn certify_epoch_end(store: &mut Store, configuration: &Configuration) -> anyhow::Result<()> {
    let Some(&header) = store.list_uncertified_headers().first() else { return Ok(()) };
    if let Some(change) = configuration.list_changes().iter().rfind(|change| *change.get_header() == header) {
        store.add_certificate((*change.get_receipt().certificate).clone())?;
        store.sync()?;
    }
    Ok(())
}

/// Keeps the configuration of a running node up to date, and returns once the node's epoch has ended.
///
/// `responses` carries what peers answer to [`request_changes`].
pub(super) async fn follow_changes(
    shared: &Shared,
    changes_file: PathBuf,
    mut responses: mpsc::Receiver<Vec<Arc<Receipt>>>,
) -> anyhow::Result<()> {
    let mut configuration = shared.configuration.clone();
    let mut timer = create_timer(STALL_INTERVAL);
    let mut previous_height = shared.get_certified_height();
    while configuration.get_current_epoch() == shared.configuration.get_current_epoch() {
        let change_count = configuration.get_change_count();
        let is_store_ahead = (shared.store_reader.get_certificate())
            .is_some_and(|certificate| certificate.header.change_count > change_count);
        let mut receipts =
            if is_store_ahead { read_changes(&shared.store_reader, change_count)? } else { Vec::new() };
        if receipts.is_empty() {
            tokio::select! {
                () = shared.latest.certified.notified() => {}
                Some(response) = responses.recv() => receipts = response,
                _ = timer.tick() => {
                    let height = shared.get_certified_height();
                    if std::mem::replace(&mut previous_height, height) == height || is_store_ahead || !shared.is_voting() {
                        request_from_committee(&shared.endpoint, &configuration);
                    }
                }
            }
        }
        if apply_changes(&mut configuration, receipts, &changes_file, &shared.endpoint)? {
            *shared.latest.configuration.write() = configuration.clone();
        } else {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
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
    let (endpoint, mut events) = Endpoint::start(EndpointConfig {
        listen_address: Some(config.listen_address),
        addresses: config.load_addresses()?.rpc,
        ..EndpointConfig::new(signing_key.clone())
    })
    .await?;
    endpoint.add_changed_peers(&configuration);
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
        if let Ok(LedgerRequest::GetChanges { change_count }) = envelope.decode() {
            endpoint.send(Envelope::new(
                envelope.peer,
                &LedgerResponse::from_changes(&configuration, change_count),
            ));
            // After a recovery, every node that this one knows may be gone.
            if change_count > configuration.get_change_count() {
                request_changes(&endpoint, &configuration, envelope.peer);
            }
        } else if let Ok(StatusRequest) = envelope.decode() {
            endpoint.send(Envelope::new(
                envelope.peer,
                &Status { is_ready: false, height: None, abstention: None },
            ));
        } else if let Ok(LedgerResponse::Changes { receipts, change_count }) = envelope.decode() {
            if configuration.settlement_nodes.contains(&envelope.peer) {
                claimed_counts.insert(envelope.peer, change_count);
            }
            if apply_changes(&mut configuration, receipts, &config.get_changes_file(), &endpoint)? {
                request_changes(&endpoint, &configuration, envelope.peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, thread, time::Instant};

    use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, derive_submission_unchecked};
    use vireo_protocol::{CertifiedBlock, CertifiedHeader};
    use vireo_runtime::{Addresses, FormatVersion, Role, write_json};

    use super::*;
    use crate::test_support::{
        create_digest, create_genesis, create_node_key, create_replacement, create_rng,
    };

    #[test]
    fn keep_fetching_changes_while_peers_claim_more() {
        let configuration = create_genesis();
        for (claimed_count, expected) in [(0, 16), (1, 0)] {
            let claimed_counts = configuration.settlement_nodes.map(|node| (node, claimed_count)).into();
            assert_eq!(count_agreeing_nodes(&configuration, &claimed_counts), expected);
        }
    }

    /// Returns the receipt of a first block that holds only a replacement. `use_input` takes that block's input.
    #[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
    fn certify_replacement(use_input: impl FnOnce(BlockInput)) -> Vec<Arc<Receipt>> {
        let genesis = create_genesis();
        let submissions =
            [derive_submission_unchecked(&genesis, &create_replacement().submission).unwrap().into()];
        let input = BlockInput {
            block_digest: create_digest(1),
            wall_time_ms: 1,
            certified_height: 0,
            submissions: &submissions,
        };
        use_input(input);
        let executed = Ledger::new(create_genesis(), MemoryStorage::default()).execute_block(input).unwrap();
        let digest = executed.header.compute_digest(genesis.get_network_id());
        let signatures = (5..16).map(|index| (index, create_node_key(index.into()).sign(&digest))).collect();
        let certificate = CertifiedHeader { header: executed.header, signatures };
        CertifiedBlock { certificate, records: executed.records }.list_change_receipts()
    }

    #[test]
    fn certify_the_last_block_of_an_epoch_from_the_receipt_of_its_change() {
        let (directory, mut configuration) = (tempfile::tempdir().unwrap(), create_genesis());
        let (mut store, reader) = Store::open(directory.path(), create_genesis()).unwrap();
        let receipts = certify_replacement(|input| assert_eq!(store.execute_block(input).unwrap().height, 1));
        certify_epoch_end(&mut store, &configuration).unwrap();
        assert_eq!(reader.get_certificate(), None);

        configuration.apply_receipts(receipts.clone(), &mut create_rng()).unwrap();
        certify_epoch_end(&mut store, &configuration).unwrap();
        assert_eq!(read_changes(&reader, 0).unwrap(), receipts);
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
