//! Starts a new node from a peer's certified snapshot, and serves snapshots to such nodes.
//!
//! A snapshot holds the state but no earlier records. The node fetches those while it already votes.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, mpsc as std_mpsc},
    time::Duration,
};

use anyhow::{Context as _, bail};
use rand::seq::SliceRandom;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_protocol::{Configuration, limits::SETTLEMENT_NODE_COUNT, wire::Envelope};
use vireo_store::{SnapshotExport, SnapshotImport, StoreError};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use super::{Shared, Threads};
use crate::{PeerMessage, SnapshotPart};

const PART_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds what one lying peer can make a node write: about a billion rows.
const MAX_PART_COUNT: u32 = 16_384;
/// An open export keeps its checkpoint's files on disk, so all are closed after this long without a request.
const EXPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct SnapshotServer(std_mpsc::SyncSender<(PublicKey, u32)>);

impl SnapshotServer {
    pub fn start(threads: &Threads, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let (sender, receiver) = std_mpsc::sync_channel(SETTLEMENT_NODE_COUNT);
        threads.spawn("snapshots", move || {
            let mut exports = HashMap::<PublicKey, SnapshotExport>::new();
            loop {
                match receiver.recv_timeout(EXPORT_IDLE_TIMEOUT) {
                    Ok((peer, index)) => {
                        let part = read_part(&shared, &mut exports, peer, index)?;
                        shared.endpoint.send(Envelope::new(peer, &PeerMessage::SnapshotPart { index, part }));
                    }
                    Err(std_mpsc::RecvTimeoutError::Timeout) => exports.clear(),
                    Err(std_mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Queues a committee member's request, or drops it if the queue is full.
    pub fn submit(&self, peer: PublicKey, index: u32) {
        let _ = self.0.try_send((peer, index));
    }
}

fn read_part(
    shared: &Shared,
    exports: &mut HashMap<PublicKey, SnapshotExport>,
    peer: PublicKey,
    index: u32,
) -> Result<SnapshotPart, StoreError> {
    let open_export = exports.remove(&peer);
    let export = if index == 0 { shared.store_reader.export_snapshot()? } else { open_export };
    let Some(mut export) = export else { return Ok(SnapshotPart::End) };
    let part = match index {
        0 => SnapshotPart::Certificate(export.get_certificate().clone()),
        _ => match export.read_chunk()? {
            Some(chunk) => SnapshotPart::Chunk(chunk),
            None => return Ok(SnapshotPart::End),
        },
    };
    exports.insert(peer, export);
    Ok(part)
}

struct Download {
    endpoint: Endpoint,
    events: mpsc::Receiver<TransportEvent>,
}

impl Download {
    async fn fetch_part(&mut self, peer: PublicKey, index: u32) -> anyhow::Result<SnapshotPart> {
        self.endpoint.send(Envelope::new(peer, &PeerMessage::GetSnapshotPart { index }));
        let receive = async {
            loop {
                if let TransportEvent::Message(envelope) = self.events.recv().await?
                    && envelope.peer == peer
                    && let Ok(PeerMessage::SnapshotPart { index: received_index, part }) = envelope.decode()
                    && received_index == index
                {
                    return Some(part);
                }
            }
        };
        timeout(PART_TIMEOUT, receive)
            .await
            .ok()
            .flatten()
            .with_context(|| format!("part {index} did not arrive"))
    }

    /// Returns the height of the imported snapshot.
    async fn import_from(
        &mut self,
        peer: PublicKey,
        directory: &Path,
        configuration: &Arc<Configuration>,
    ) -> anyhow::Result<u64> {
        let SnapshotPart::Certificate(certificate) = self.fetch_part(peer, 0).await? else {
            bail!("the peer has no checkpoint yet");
        };
        certificate.verify(configuration, &mut rand::rng())?;
        let height = certificate.header.height;
        let mut import = SnapshotImport::begin(directory, configuration.clone(), certificate)?;
        for index in 1..MAX_PART_COUNT {
            match self.fetch_part(peer, index).await? {
                SnapshotPart::Chunk(chunk) => import.add_chunk(chunk)?,
                SnapshotPart::Certificate(_) | SnapshotPart::End => break,
            }
        }
        import.finish()?;
        Ok(height)
    }
}

/// Creates the store in `directory` from the first peer, in random order, whose snapshot matches its certificate.
/// It returns early if `stop` closes.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn import_snapshot(
    directory: &Path,
    configuration: &Arc<Configuration>,
    signing_key: &SigningKey,
    addresses: AddressBook,
    mut stop: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let config = EndpointConfig { addresses, ..EndpointConfig::new(signing_key.clone()) };
    let (endpoint, events) = Endpoint::start(config).await?;
    endpoint.add_changed_peers(configuration);
    let mut download = Download { endpoint, events };
    let mut peers = configuration.settlement_nodes;
    peers.shuffle(&mut rand::rng());
    for peer in peers.into_iter().filter(|peer| *peer != signing_key.get_public_key()) {
        let result = tokio::select! {
            _ = stop.changed() => return Ok(()),
            result = download.import_from(peer, directory, configuration) => result,
        };
        match result {
            Ok(height) => {
                tracing::info!(height, %peer, "imported a snapshot");
                return Ok(());
            }
            Err(error) => tracing::warn!(%peer, "cannot import a snapshot: {error:#}"),
        }
    }
    bail!("start_from_snapshot is set, but no peer has supplied a valid snapshot")
}
