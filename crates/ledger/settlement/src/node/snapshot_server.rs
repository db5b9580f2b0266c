//! Serves the latest checkpoint to a node with an empty disk.

use std::{
    collections::HashMap,
    sync::{Arc, mpsc as std_mpsc},
    time::Duration,
};

use vireo_crypto::PublicKey;
use vireo_protocol::{limits::SETTLEMENT_NODE_COUNT, wire::Envelope};
use vireo_store::{SnapshotExport, StoreError};

use super::{Shared, Threads};
use crate::{PeerMessage, SnapshotOffer, SnapshotPart};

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
        0 => SnapshotPart::Offer(SnapshotOffer {
            certificate: export.get_certificate().clone(),
            max_row_count: export.get_max_row_count(),
        }),
        _ => match export.read_chunk()? {
            Some(chunk) => SnapshotPart::Chunk(chunk),
            None => return Ok(SnapshotPart::End),
        },
    };
    exports.insert(peer, export);
    Ok(part)
}
