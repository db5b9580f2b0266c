//! Dials a peer at each of its addresses, and keeps the first handshake that completes.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use vireo_crypto::PublicKey;

use crate::{
    TransportEvent,
    connection::serve_connection,
    endpoint::Shared,
    handshake::{InstanceId, Link, connect_link},
    peer::{Direction, Peer},
    socket::connect_socket,
};

const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_DIAL_BACKOFF: Duration = Duration::from_millis(500);
/// The longest pause between dials of a peer with several addresses, since a standby takes over within a second.
const MAX_STANDBY_DIAL_BACKOFF: Duration = Duration::from_millis(100);

/// The handshakes in progress with one peer, at most one for each address. Dropping it aborts them.
struct Dials {
    shared: Arc<Shared>,
    key: PublicKey,
    addresses: Vec<String>,
    /// The indexes of the addresses that [`Self::start_handshakes`] skips.
    busy_indexes: BTreeSet<usize>,
    handshakes: JoinSet<(usize, io::Result<Link>)>,
}

impl Dials {
    fn new(shared: &Arc<Shared>, key: PublicKey) -> Self {
        let (addresses, shared) = (shared.list_addresses(&key), shared.clone());
        Self { shared, key, addresses, busy_indexes: BTreeSet::new(), handshakes: JoinSet::new() }
    }

    fn start_handshakes(&mut self, connected_id: Option<InstanceId>) {
        for (index, address) in self.addresses.iter().enumerate() {
            if !self.busy_indexes.insert(index) {
                continue;
            }
            let (shared, key, address) = (self.shared.clone(), self.key, address.clone());
            self.handshakes.spawn(async move {
                let handshake = async {
                    let socket = connect_socket(&address).await?;
                    connect_link(&shared, socket, &key, connected_id).await
                };
                let result = timeout(shared.config.handshake_timeout, handshake).await;
                (index, result.unwrap_or_else(|error| Err(error.into())))
            });
        }
    }

    /// Waits for a handshake to complete. Returns `None` once all have failed. Cancel safe.
    async fn receive_link(&mut self) -> Option<Link> {
        loop {
            // A handshake is cancelled only when the runtime shuts down.
            let (index, result) = self.handshakes.join_next().await?.ok()?;
            self.busy_indexes.remove(&index);
            match result {
                Ok(link) => return Some(Link { address_index: Some(index), ..link }),
                Err(error) => {
                    tracing::debug!(peer = %self.key, address = self.addresses[index], %error, "dial failed");
                }
            }
        }
    }
}

/// Dials `peer` and serves the connection, again and again while there is something to send.
pub(crate) async fn dial_peer(shared: Arc<Shared>, peer: Arc<Peer>) {
    let mut dials = Dials::new(&shared, peer.key);
    let has_standbys = dials.addresses.len() > 1;
    let max_backoff = if has_standbys { MAX_STANDBY_DIAL_BACKOFF } else { MAX_DIAL_BACKOFF };
    let mut backoff = MIN_DIAL_BACKOFF;
    while peer.continue_dialing() {
        dials.start_handshakes(None);
        let link = tokio::select! {
            link = dials.receive_link() => link,
            // The handshake with a paused process hangs, which must not delay the next dial of the others.
            () = sleep(max_backoff), if has_standbys => continue,
        };
        if let Some(link) = link {
            dials = Dials::new(&shared, peer.key);
            let established_at = Instant::now();
            serve_connection(&shared, peer.key, Direction::Outbound, link).await;
            if established_at.elapsed() > MAX_DIAL_BACKOFF {
                backoff = MIN_DIAL_BACKOFF;
            }
        } else if !peer.is_connected() {
            shared.emit_event(TransportEvent::Disconnected(peer.key)).await;
        }
        sleep(backoff).await;
        backoff = max_backoff.min(2 * backoff);
    }
}

/// Dials the other addresses of `peer` whenever the instance `connected_id` is silent, and returns the link to another
/// instance. A process that is paused or cut off closes none of its connections.
pub(crate) async fn find_successor(
    shared: &Arc<Shared>,
    peer: &Peer,
    connected_id: InstanceId,
    connected_index: Option<usize>,
) -> Link {
    let mut dials = Dials::new(shared, peer.key);
    if dials.addresses.len() < 2 {
        return std::future::pending().await;
    }
    dials.busy_indexes.extend(connected_index);
    let mut frame_count = 0;
    loop {
        tokio::select! {
            () = peer.wait_for_silence() => {
                frame_count = peer.count_received_frames();
                dials.start_handshakes(Some(connected_id));
            }
            Some(link) = dials.receive_link() => {
                if link.instance_id == connected_id {
                    dials.busy_indexes.extend(link.address_index);
                } else if peer.count_received_frames() == frame_count {
                    return link;
                }
            }
        }
    }
}
