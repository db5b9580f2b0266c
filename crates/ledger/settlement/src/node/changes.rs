//! Learns the certified configuration changes, from this node's own ledger and from other nodes.
//!
//! A change's receipt verifies by itself, so a node can learn that its epoch has ended without holding the blocks.
//! Every change is saved before anything acts on it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLock;
use tokio::{
    sync::{Notify, mpsc},
    time::{Interval, MissedTickBehavior},
};
use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration, Receipt, Stream,
    limits::MAX_CHANGES_PER_RESPONSE,
    rpc::{Cursor, LedgerRequest, Query, ReadResult},
    wire::Envelope,
};
use vireo_runtime::write_changes;
use vireo_store::{Store, StoreReader};
use vireo_transport::Endpoint;

use super::Shared;

/// Longer than the interval between idle blocks, so that a node that keeps up never asks.
const STALL_INTERVAL: Duration = Duration::from_millis(750);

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

pub(super) fn request_from_committee(endpoint: &Endpoint, configuration: &Configuration) {
    let peers = configuration.settlement_nodes.into_iter().filter(|key| *key != endpoint.get_public_key());
    peers.for_each(|peer| request_changes(endpoint, configuration, peer));
}

/// Applies and saves the valid prefix of `receipts`, and returns whether it held a new change.
pub(super) fn apply_changes(
    configuration: &mut Arc<Configuration>,
    receipts: Vec<Arc<Receipt>>,
    changes_file: &Path,
    endpoint: &Endpoint,
) -> anyhow::Result<bool> {
    configuration.check_recoveries(&receipts, &mut rand::rng())?;
    let previous_count = configuration.get_change_count();
    let receipts = receipts.into_iter().take(MAX_CHANGES_PER_RESPONSE);
    match configuration.apply_receipts(receipts, &mut rand::rng()) {
        Ok(_) => {}
        Err(error @ vireo_protocol::ChangeError::UnsupportedRules(_)) => return Err(error.into()),
        Err(error) => tracing::warn!(%error, "a peer has sent an invalid change"),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{certify_replacement, create_genesis, create_rng};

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
}
