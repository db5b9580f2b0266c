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

const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that the first peer gets for its whole snapshot. It doubles whenever it ends, so that it fits any size and link.
const FIRST_IMPORT_TIMEOUT: Duration = Duration::from_secs(60);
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
        loop {
            match self.events.recv().await.context("the transport has stopped")? {
                TransportEvent::Message(envelope) if envelope.peer == peer => {
                    if let Ok(PeerMessage::SnapshotPart { index: received_index, part }) = envelope.decode()
                        && received_index == index
                    {
                        return Ok(part);
                    }
                }
                TransportEvent::Disconnected(key) if key == peer => bail!("no connection for part {index}"),
                _ => {}
            }
        }
    }

    /// Returns the height of the imported snapshot.
    async fn import_from(
        &mut self,
        peer: PublicKey,
        directory: &Path,
        configuration: &Arc<Configuration>,
    ) -> anyhow::Result<u64> {
        let first_part = timeout(CERTIFICATE_TIMEOUT, self.fetch_part(peer, 0)).await;
        let SnapshotPart::Certificate(certificate) = first_part.context("the peer did not answer")?? else {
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
/// It creates none if no peer has one, or if `stop` closes.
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
    let peers = peers.into_iter().filter(|peer| *peer != signing_key.get_public_key());
    let import =
        import_from_any(peers, async |peer| download.import_from(peer, directory, configuration).await);
    tokio::select! {
        _ = stop.changed() => {}
        height = import => match height {
            Some(height) => tracing::info!(height, "imported a snapshot"),
            None => tracing::warn!("no peer has supplied a valid snapshot; applying every block instead"),
        },
    }
    Ok(())
}

/// Returns the height from the first call of `import_from` that succeeds in time.
async fn import_from_any(
    peers: impl Iterator<Item = PublicKey>,
    mut import_from: impl AsyncFnMut(PublicKey) -> anyhow::Result<u64>,
) -> Option<u64> {
    let mut import_timeout = FIRST_IMPORT_TIMEOUT;
    for peer in peers {
        match timeout(import_timeout, import_from(peer)).await {
            Ok(Ok(height)) => return Some(height),
            Ok(Err(error)) => tracing::warn!(%peer, "cannot import a snapshot: {error:#}"),
            Err(_) => {
                tracing::warn!(%peer, ?import_timeout, "a snapshot did not arrive in time");
                import_timeout *= 2;
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn leave_a_stalling_peer_and_still_import_a_slow_snapshot() {
        let (started_at, peers) = (Instant::now(), (0..15).map(|index| PublicKey([index; 32])));
        let import_from = async |peer: PublicKey| {
            let is_stalling = peer.0[0] == 0;
            sleep(Duration::from_secs(if is_stalling { 80_000 } else { 600 })).await;
            Ok(peer.0[0].into())
        };
        assert_eq!(import_from_any(peers, import_from).await, Some(4));
        assert_eq!(started_at.elapsed().as_secs(), 60 + 120 + 240 + 480 + 600);
    }
}
