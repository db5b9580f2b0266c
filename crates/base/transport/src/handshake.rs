//! Turns a socket into a [`Link`]: the TLS handshake, and then one greeting in each direction.
//!
//! A key can pass from one endpoint to another, as between the replicas of a gateway. The greeting tells them apart.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use vireo_crypto::PublicKey;

use crate::{endpoint::Shared, interceptor::DialedSocket, tls::TlsStream};

/// Identifies one endpoint among those that have held a key. It is random.
pub(crate) type InstanceId = std::num::NonZeroU64;

/// A connection that has completed its handshake.
pub(crate) struct Link {
    pub(crate) stream: TlsStream<DialedSocket>,
    pub(crate) instance_id: InstanceId,
    /// The index of the dialed address in the peer's list.
    pub(crate) address_index: Option<usize>,
}

/// Returns the peer's instance, and the instance of this key to which the peer is already connected, or else 0.
async fn exchange_greetings(
    stream: &mut TlsStream<DialedSocket>,
    own_id: InstanceId,
    connected_id: Option<InstanceId>,
) -> io::Result<(InstanceId, u64)> {
    let greeting = [own_id.get(), connected_id.map_or(0, InstanceId::get)].map(u64::to_le_bytes);
    stream.write_all(greeting.as_flattened()).await?;
    stream.flush().await?;
    let peer_id = InstanceId::new(stream.read_u64_le().await?).ok_or(io::ErrorKind::InvalidData)?;
    Ok((peer_id, stream.read_u64_le().await?))
}

/// If the peer is the instance `connected_id`, it discards the new link and keeps its existing connection.
pub(crate) async fn connect_link(
    shared: &Shared,
    socket: DialedSocket,
    key: &PublicKey,
    connected_id: Option<InstanceId>,
) -> io::Result<Link> {
    let mut stream = shared.identity.connect(socket, key).await?;
    let (instance_id, _) = exchange_greetings(&mut stream, shared.instance_id, connected_id).await?;
    Ok(Link { stream, instance_id, address_index: None })
}

/// Returns `None` if the peer is connected to this endpoint, and is looking for its successor.
pub(crate) async fn accept_link(
    shared: &Shared,
    socket: DialedSocket,
) -> io::Result<Option<(PublicKey, Link)>> {
    let (key, mut stream) = shared.identity.accept(socket).await?;
    let (instance_id, connected_id) = exchange_greetings(&mut stream, shared.instance_id, None).await?;
    let link = Link { stream, instance_id, address_index: None };
    Ok((connected_id != shared.instance_id.get()).then_some((key, link)))
}
