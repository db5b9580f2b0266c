//! Requests and responses between replicas, over an endpoint of their own.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use vireo_crypto::PublicKey;
use vireo_protocol::{
    Release,
    wire::{Envelope, encode},
};
use vireo_transport::{Endpoint, EndpointConfig, PeerQuota, TransportEvent};

use super::{
    duplicates::ProcessId,
    holder::SharedHolder,
    messages::{Body, Packet, Refusal, ReplicaMessage, Request, Response},
    types::Lineage,
};
use crate::{Cache, GroupConfig, MAX_WRITE_BYTES, REPLICA_COUNT, Status, StorageError};

const FRAGMENT_BYTES: usize = 8 << 20;
/// Holds the largest write with the rest of its batch.
const MAX_PACKET_BYTES: usize = 2 * MAX_WRITE_BYTES;
/// A closed connection fails its requests at once, so this only covers a message that has expired in a queue.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A request's timeout grows by its transmission time at this rate.
const MIN_BYTES_PER_MS: u64 = 1 << 10;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the peer is not connected")]
    Disconnected,
    #[error("the peer has not responded in time")]
    Timeout,
    #[error("the peer has sent a response of another kind")]
    UnexpectedResponse,
    #[error(transparent)]
    Refused(Refusal),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub enum LinkEvent {
    Request {
        peer_index: u8,
        id: u64,
        lineage: Option<Lineage>,
        request: Request,
    },
    Connected {
        peer_index: u8,
    },
    /// A peer knows this later process of the own replica.
    Superseded(ProcessId),
}

pub struct Link {
    pub lineage: Option<Lineage>,
    pub holder: Arc<SharedHolder>,
    pub cache: Cache,
    pub replica_index: u8,
    /// The index of the peer whose connection has closed last.
    pub disconnected_peer: watch::Sender<Option<u8>>,
    process_ids: Mutex<[ProcessId; REPLICA_COUNT as usize]>,
    endpoint: Endpoint,
    keys: [PublicKey; REPLICA_COUNT as usize],
    next_id: AtomicU64,
    /// By peer index. It includes the responses that no caller waits for, but none of another lineage.
    response_counts: [AtomicU64; REPLICA_COUNT as usize],
    /// By peer index and request id.
    pending: Mutex<HashMap<(u8, u64), oneshot::Sender<Response>>>,
}

/// Forgets its request when the caller stops waiting.
struct PendingGuard(Arc<Link>, (u8, u64));

impl Drop for PendingGuard {
    fn drop(&mut self) {
        self.0.pending.lock().remove(&self.1);
    }
}

impl Link {
    pub async fn start(
        group: &GroupConfig,
        lineage: Option<Lineage>,
        process_id: ProcessId,
        status: Arc<Mutex<Status>>,
    ) -> Result<(Arc<Self>, LinkReceiver), StorageError> {
        let keys = std::array::from_fn(|index| group.derive_signing_key(index as u8).get_public_key());
        let get_address = |index: u8| (keys[index as usize], group.replica_addresses[index as usize].clone());
        let (endpoint, events) = Endpoint::start(EndpointConfig {
            listen_address: Some(group.listen_address),
            addresses: group.list_peers().map(get_address).into(),
            trusted_quota: PeerQuota {
                max_outbound_bytes: MAX_PACKET_BYTES,
                max_bytes_per_second: None,
                ..PeerQuota::TRUSTED
            },
            max_untrusted_peers: 1,
            ..EndpointConfig::new(group.derive_signing_key(group.replica_index))
        })
        .await?;
        let (holder, pending, next_id) = (Arc::default(), Mutex::default(), AtomicU64::new(rand::random()));
        let (replica_index, mut process_ids) = (group.replica_index, [ProcessId::default(); _]);
        process_ids[usize::from(replica_index)] = process_id;
        let process_ids = Mutex::new(process_ids);
        let link = Arc::new(Self {
            lineage,
            holder,
            cache: Cache::default(),
            replica_index,
            disconnected_peer: Default::default(),
            process_ids,
            endpoint,
            keys,
            next_id,
            response_counts: Default::default(),
            pending,
        });
        Ok((link.clone(), LinkReceiver { link, status, events, fragments: Default::default() }))
    }

    pub fn is_connected(&self, peer_index: u8) -> bool {
        self.endpoint.is_connected(&self.keys[peer_index as usize])
    }

    pub fn count_responses(&self, peer_index: u8) -> u64 {
        self.response_counts[usize::from(peer_index)].load(Ordering::Relaxed)
    }

    /// Sends `request` at once, so that requests leave in the order of the calls.
    pub fn send_request(
        self: &Arc<Self>,
        peer_index: u8,
        request: Request,
        timeout: Duration,
    ) -> impl Future<Output = Result<Response, RequestError>> + Send + use<> {
        let (id, (sender, receiver)) = (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.pending.lock().insert((peer_index, id), sender);
        let guard = PendingGuard(self.clone(), (peer_index, id));
        let byte_count = self.send_packet(peer_index, id, Body::Request(request));
        let response = tokio::time::timeout(
            timeout + Duration::from_millis(byte_count as u64 / MIN_BYTES_PER_MS),
            receiver,
        );
        async move {
            let _guard = guard;
            match response
                .await
                .map_err(|_| RequestError::Timeout)?
                .map_err(|_| RequestError::Disconnected)?
            {
                Response::Refused(refusal) => Err(RequestError::Refused(refusal)),
                response => Ok(response),
            }
        }
    }

    pub fn send_response(&self, peer_index: u8, id: u64, response: Response) {
        self.send_packet(peer_index, id, Body::Response(response));
    }

    /// Keeps the later process of each peer, and returns the known ids.
    fn merge_process_ids(
        &self,
        ids: [ProcessId; REPLICA_COUNT as usize],
    ) -> [ProcessId; REPLICA_COUNT as usize] {
        let mut known_ids = self.process_ids.lock();
        for index in (0..ids.len()).filter(|index| *index != usize::from(self.replica_index)) {
            known_ids[index] = known_ids[index].max(ids[index]);
        }
        *known_ids
    }

    /// Returns the size of the packet.
    fn send_packet(&self, peer_index: u8, id: u64, body: Body) -> usize {
        let peer = self.keys[peer_index as usize];
        let packet = Packet {
            id,
            lineage: self.lineage,
            holder: self.holder.get_holder(),
            process_ids: *self.process_ids.lock(),
            release: Release::CURRENT,
            body,
        };
        let envelope = Envelope::new(peer, &ReplicaMessage::Packet(packet));
        let byte_count = envelope.payload.len();
        if byte_count <= FRAGMENT_BYTES {
            self.endpoint.send(envelope);
            return byte_count;
        }
        for (bytes, offset) in envelope.payload.chunks(FRAGMENT_BYTES).zip((0..).step_by(FRAGMENT_BYTES)) {
            let is_last = offset + bytes.len() == byte_count;
            let fragment = ReplicaMessage::Fragment {
                packet_id: id,
                offset: offset as u64,
                is_last,
                bytes: bytes.to_vec(),
            };
            self.endpoint.send(Envelope { payload: encode(&fragment).into(), ..envelope });
        }
        byte_count
    }
}

pub struct LinkReceiver {
    link: Arc<Link>,
    status: Arc<Mutex<Status>>,
    events: mpsc::Receiver<TransportEvent>,
    /// By peer index: the id and the first bytes of an incomplete packet.
    fragments: [(u64, Vec<u8>); REPLICA_COUNT as usize],
}

impl LinkReceiver {
    /// Delivers responses to their callers until there is an event. It ignores every key but the replicas'.
    pub async fn receive_event(&mut self) -> Option<LinkEvent> {
        loop {
            let event = self.events.recv().await?;
            let (TransportEvent::Message(Envelope { peer, .. })
            | TransportEvent::Connected(peer)
            | TransportEvent::Disconnected(peer)) = &event;
            let Some(peer_index) = (0..REPLICA_COUNT).find(|index| self.link.keys[*index as usize] == *peer)
            else {
                continue;
            };
            let packet = match event {
                TransportEvent::Connected(_) => return Some(LinkEvent::Connected { peer_index }),
                TransportEvent::Disconnected(_) => {
                    self.link.pending.lock().retain(|(index, _), _| *index != peer_index);
                    self.link.disconnected_peer.send_replace(Some(peer_index));
                    continue;
                }
                TransportEvent::Message(envelope) => self.decode_packet(peer_index, &envelope),
            };
            let Some(Packet { id, lineage, holder, process_ids, release, body }) = packet else { continue };
            if lineage.is_some() && lineage == self.link.lineage {
                let (known_ids, own_index) =
                    (self.link.merge_process_ids(process_ids), usize::from(self.link.replica_index));
                if process_ids[own_index] > known_ids[own_index] {
                    return Some(LinkEvent::Superseded(process_ids[own_index]));
                }
                if process_ids[usize::from(peer_index)] < known_ids[usize::from(peer_index)] {
                    if matches!(body, Body::Request(_)) {
                        self.link.send_response(
                            peer_index,
                            id,
                            Response::Refused(Refusal::SupersededProcess),
                        );
                    }
                    continue;
                }
            }
            self.status.lock().peer_releases.insert(peer_index, release);
            if lineage == self.link.lineage {
                self.link.holder.merge_holder(holder);
                self.link.response_counts[usize::from(peer_index)]
                    .fetch_add(matches!(body, Body::Response(_)).into(), Ordering::Relaxed);
            }
            match body {
                Body::Request(request) => {
                    return Some(LinkEvent::Request { peer_index, id, lineage, request });
                }
                Body::Response(response) => {
                    _ = self
                        .link
                        .pending
                        .lock()
                        .remove(&(peer_index, id))
                        .map(|sender| sender.send(response));
                }
            }
        }
    }

    fn decode_packet(&mut self, peer_index: u8, envelope: &Envelope) -> Option<Packet> {
        let message =
            envelope.decode().inspect_err(|error| tracing::warn!(peer_index, %error, "invalid message"));
        let (packet_id, offset, is_last, bytes) = match message.ok()? {
            ReplicaMessage::Packet(packet) => return Some(packet),
            ReplicaMessage::Fragment { packet_id, offset, is_last, bytes } => {
                (packet_id, offset, is_last, bytes)
            }
        };
        let (previous_id, mut packet_bytes) = std::mem::take(&mut self.fragments[peer_index as usize]);
        if offset == 0 {
            packet_bytes.clear();
        } else if previous_id != packet_id
            || offset != packet_bytes.len() as u64
            || offset > MAX_PACKET_BYTES as u64
        {
            return None;
        }
        packet_bytes.extend(bytes);
        if !is_last {
            self.fragments[peer_index as usize] = (packet_id, packet_bytes);
            return None;
        }
        match borsh::from_slice(&packet_bytes).ok()? {
            ReplicaMessage::Packet(packet) => Some(packet),
            ReplicaMessage::Fragment { .. } => None,
        }
    }
}
