//! The public handle, and the table of peers that its tasks share.

mod metrics;

use std::{
    collections::{HashMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::sync::{CancellationToken, DropGuard};
use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration,
    limits::MAX_MESSAGE_BYTES,
    wire::{Channel, Envelope, Outbox},
};

use crate::{
    AddressBook, EndpointConfig, LocalPeer, PeerQuota,
    dialer::dial_peer,
    frame::Frame,
    handshake::InstanceId,
    inbound::InboundBudget,
    local::create_loopback,
    peer::{ConnectionId, Direction, Peer, PeerLimits, Registration},
    rate_limit::RateLimiter,
    socket::{BoundPort, accept_connections},
    split_addresses,
    tls::TlsIdentity,
};

const EVENT_QUEUE_CAPACITY: usize = 1024;

#[derive(Debug)]
pub enum TransportEvent {
    /// The payload counts towards its sender's quota until it is dropped, so decode it and do not keep it.
    Message(Envelope),
    /// A connection is established. Messages on an earlier one may have been lost.
    Connected(PublicKey),
    /// A connection has closed, or a dial has failed. `Connected` follows if another connection exists.
    Disconnected(PublicKey),
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot listen on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot configure TLS")]
    Tls(#[from] rustls::Error),
}

/// Sends messages to peers. Dropping the last clone closes the listener and every connection.
#[derive(Clone)]
pub struct Endpoint {
    shared: Arc<Shared>,
    /// The connections under [`EndpointConfig::anonymous_key`]. Their events join those of `shared`.
    anonymous: Option<Arc<Shared>>,
    listen_address: Option<SocketAddr>,
    _shutdown_guard: Arc<DropGuard>,
}

impl Endpoint {
    /// Starts an endpoint on the current tokio runtime, and returns it with the receiver of its events.
    pub async fn start(
        config: EndpointConfig,
    ) -> Result<(Self, mpsc::Receiver<TransportEvent>), TransportError> {
        let port = config.listen_address.map(BoundPort::bind).transpose()?;
        Self::start_on_port(config, port).await
    }

    /// Like [`Self::start`], but listens on `port` instead of [`EndpointConfig::listen_address`].
    pub async fn start_on_port(
        config: EndpointConfig,
        port: Option<BoundPort>,
    ) -> Result<(Self, mpsc::Receiver<TransportEvent>), TransportError> {
        let (event_sender, event_receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let shutdown = CancellationToken::new();
        let create_shared =
            |config| Shared::new(config, event_sender.clone(), shutdown.clone()).map(Arc::new);
        let anonymous = (config.anonymous_key.clone())
            .map(|signing_key| create_shared(EndpointConfig { signing_key, ..config.clone() }))
            .transpose()?;
        let shared = create_shared(config)?;
        let _shutdown_guard = Arc::new(shared.shutdown.clone().drop_guard());
        let listen_address = port.as_ref().map(BoundPort::get_address);
        if let Some(BoundPort { address, listener }) = port {
            let listener = tokio::net::TcpListener::from_std(listener)
                .map_err(|source| TransportError::Listen { address, source })?;
            shared.spawn_task(accept_connections(shared.clone(), listener));
        }
        shared.spawn_task(create_loopback(shared.clone()));
        Ok((Self { shared, anonymous, listen_address, _shutdown_guard }, event_receiver))
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.shared.own_key
    }

    /// Returns the bound address, which has the actual port if the configured one was 0.
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listen_address
    }

    /// Queues `envelope` for `envelope.peer`, from any thread and without blocking.
    ///
    /// The message is dropped if the peer has neither an address nor a connection, if its queue is full, or if
    /// it is not written within [`EndpointConfig::max_queue_age`].
    pub fn send(&self, envelope: Envelope) {
        let Envelope { peer: key, channel, payload } = envelope;
        if payload.len() > MAX_MESSAGE_BYTES {
            tracing::error!(
                ?channel,
                byte_count = payload.len(),
                MAX_MESSAGE_BYTES,
                "dropping an oversized message"
            );
            return;
        }
        let (shared, channel) = match (channel, &self.anonymous) {
            (Channel::AnonymousLedgerRequest, Some(anonymous)) => (anonymous, Channel::LedgerRequest),
            (Channel::AnonymousLedgerRequest, None) => {
                return tracing::error!(
                    "dropping an anonymous request, since the endpoint has no anonymous_key"
                );
            }
            _ => (&self.shared, channel),
        };
        shared.send_frame(key, Frame { channel, payload });
    }

    /// Connects to `key` ahead of the first message, by sending a status request.
    pub fn dial_peer(&self, key: PublicKey) {
        self.shared.send_frame(key, Frame::STATUS_REQUEST);
    }

    /// Like [`Self::dial_peer`], under [`EndpointConfig::anonymous_key`].
    pub fn dial_anonymously(&self, key: PublicKey) {
        self.anonymous.iter().for_each(|anonymous| anonymous.send_frame(key, Frame::STATUS_REQUEST));
    }

    /// Sends and clears the content of `outbox`.
    pub fn send_outbox(&self, outbox: &mut Outbox) {
        if let Some(configuration) = outbox.configuration.take() {
            self.add_changed_peers(&configuration);
        }
        outbox.peer_addresses.drain(..).for_each(|(key, address)| self.add_peer(key, &address));
        outbox.envelopes.drain(..).for_each(|envelope| self.send(envelope));
    }

    /// Makes `key` a trusted peer at `address`, unless it already has an address.
    pub fn add_peer(&self, key: PublicKey, address: &str) {
        for shared in [&self.shared].into_iter().chain(&self.anonymous) {
            shared.addresses.write().entry(key).or_insert_with(|| address.to_owned());
        }
        // A peer that connected while it was untrusted gets its lasting budget when it connects again.
        let mut peers = self.shared.peers.lock();
        if peers.untrusted_keys.contains(&key)
            && let Some(peer) = peers.remove_peer(&key)
        {
            peer.close_connections();
        }
    }

    pub fn is_connected(&self, key: &PublicKey) -> bool {
        self.shared.peers.lock().by_key.get(key).is_some_and(|peer| peer.is_connected())
    }

    /// Gives an untrusted peer `quota` and exempts it from the caps on untrusted peers, until it disconnects. `None`
    /// reverts that. Returns false if `key` is trusted or not connected.
    pub fn set_peer_quota(&self, key: &PublicKey, quota: Option<PeerQuota>) -> bool {
        let PeerTable { by_key, untrusted_keys } = &mut *self.shared.peers.lock();
        let Some(peer) = by_key.get(key).filter(|_| !self.shared.is_trusted(key)) else { return false };
        let (is_trusted, quota) = (quota.is_some(), quota.unwrap_or(self.shared.config.untrusted_quota));
        *peer.limits.lock() =
            PeerLimits { quota, inbound_budget: Arc::new(InboundBudget::new(&quota)), is_trusted };
        if is_trusted {
            untrusted_keys.remove(key)
        } else {
            untrusted_keys.insert(*key)
        };
        true
    }

    /// Adds each node that a change of `configuration` has introduced.
    pub fn add_changed_peers(&self, configuration: &Configuration) {
        configuration.list_addresses().for_each(|node| self.add_peer(node.key, &node.address));
    }

    /// Connects an in-process peer, which receives everything sent to `key`. The caller vouches for `key`, which
    /// must differ from the endpoint's own.
    pub async fn connect_local_peer(&self, key: PublicKey) -> LocalPeer {
        assert_ne!(key, self.shared.own_key, "a local peer cannot have the endpoint's own key");
        LocalPeer::connect(self.shared.clone(), key).await
    }
}

/// Holds every peer that is connected, or that has an address and has been sent to.
#[derive(Default)]
struct PeerTable {
    by_key: HashMap<PublicKey, Arc<Peer>>,
    untrusted_keys: HashSet<PublicKey>,
}

impl PeerTable {
    fn evict_idlest_untrusted_peer(&mut self) {
        let idlest_key =
            self.untrusted_keys.iter().min_by_key(|key| *self.by_key[key].last_received_at.lock());
        if let Some(peer) = idlest_key.copied().and_then(|key| self.remove_peer(&key)) {
            peer.close_connections();
        }
    }

    fn remove_peer(&mut self, key: &PublicKey) -> Option<Arc<Peer>> {
        self.untrusted_keys.remove(key);
        self.by_key.remove(key)
    }
}

pub(crate) struct Shared {
    pub(crate) own_key: PublicKey,
    pub(crate) instance_id: InstanceId,
    pub(crate) config: EndpointConfig,
    /// Starts as the addresses of `config`. No other lock is taken while it is held.
    addresses: RwLock<AddressBook>,
    pub(crate) identity: TlsIdentity,
    pub(crate) untrusted_rate_limiter: RateLimiter,
    /// Locked before any peer's state.
    peers: Mutex<PeerTable>,
    /// Kept across connections, so that reconnecting renews no quota. No other lock is taken while it is held.
    trusted_budgets: Mutex<HashMap<PublicKey, Arc<InboundBudget>>>,
    event_sender: mpsc::Sender<TransportEvent>,
    runtime: Handle,
    shutdown: CancellationToken,
}

impl Shared {
    fn new(
        mut config: EndpointConfig,
        event_sender: mpsc::Sender<TransportEvent>,
        shutdown: CancellationToken,
    ) -> Result<Self, TransportError> {
        Ok(Self {
            own_key: config.signing_key.get_public_key(),
            instance_id: rand::random(),
            identity: TlsIdentity::new(&config.signing_key)?,
            untrusted_rate_limiter: RateLimiter::new(config.max_untrusted_bytes_per_second),
            addresses: RwLock::new(std::mem::take(&mut config.addresses)),
            config,
            peers: Mutex::default(),
            trusted_budgets: Mutex::default(),
            event_sender,
            runtime: Handle::current(),
            shutdown,
        })
    }

    /// Runs `task` until it completes or the endpoint is dropped.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    pub(crate) async fn emit_event(&self, event: TransportEvent) {
        // An owner that has dropped the receiver only sends.
        let _ = self.event_sender.send(event).await;
    }

    pub(crate) fn is_trusted(&self, key: &PublicKey) -> bool {
        self.config.trusted_peers.contains(key) || self.has_address(key)
    }

    pub(crate) fn has_address(&self, key: &PublicKey) -> bool {
        self.addresses.read().contains_key(key)
    }

    pub(crate) fn list_addresses(&self, key: &PublicKey) -> Vec<String> {
        self.addresses
            .read()
            .get(key)
            .into_iter()
            .flat_map(|entry| split_addresses(entry))
            .map(Into::into)
            .collect()
    }

    fn create_peer(&self, key: PublicKey, is_trusted: bool) -> Arc<Peer> {
        let quota = if is_trusted { self.config.trusted_quota } else { self.config.untrusted_quota };
        let create_budget = || Arc::new(InboundBudget::new(&quota));
        let inbound_budget = if self.is_trusted(&key) {
            self.trusted_budgets.lock().entry(key).or_insert_with(create_budget).clone()
        } else {
            create_budget()
        };
        Arc::new(Peer::new(key, PeerLimits { quota, inbound_budget, is_trusted }, &self.config))
    }

    fn find_recipient(&self, key: PublicKey) -> Option<Arc<Peer>> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.by_key.get(&key) {
            return Some(peer.clone());
        }
        self.has_address(&key).then_some(())?;
        Some(peers.by_key.entry(key).or_insert(self.create_peer(key, true)).clone())
    }

    fn send_frame(self: &Arc<Self>, key: PublicKey, frame: Frame) {
        if let Some(peer) = self.find_recipient(key)
            && peer.push_frame(frame)
        {
            self.start_dialer(peer);
        }
    }

    fn start_dialer(self: &Arc<Self>, peer: Arc<Peer>) {
        if self.has_address(&peer.key) {
            self.spawn_task(dial_peer(self.clone(), peer));
        }
    }

    pub(crate) fn add_connection(
        &self,
        key: PublicKey,
        direction: Direction,
        instance_id: InstanceId,
    ) -> (Arc<Peer>, Registration) {
        let mut peers = self.peers.lock();
        let is_trusted = direction == Direction::Local || self.is_trusted(&key);
        if is_trusted {
            peers.untrusted_keys.remove(&key);
        } else if !peers.by_key.contains_key(&key) {
            while peers.untrusted_keys.len() >= self.config.max_untrusted_peers.max(1) {
                peers.evict_idlest_untrusted_peer();
            }
            peers.untrusted_keys.insert(key);
        }
        let peer = peers.by_key.entry(key).or_insert_with(|| self.create_peer(key, is_trusted)).clone();
        let registration = peer.add_connection(direction, instance_id, self.config.handshake_timeout);
        (peer, registration)
    }

    pub(crate) async fn report_connection(&self, peer: &Peer, registration: &Registration) {
        if registration.has_replaced {
            self.emit_event(TransportEvent::Disconnected(peer.key)).await;
        }
        if registration.has_replaced || registration.is_first {
            self.emit_event(TransportEvent::Connected(peer.key)).await;
        }
    }

    pub(crate) async fn remove_connection(self: &Arc<Self>, peer: &Arc<Peer>, id: ConnectionId) {
        {
            let mut peers = self.peers.lock();
            if !peer.remove_connection(id) && peer.is_connected() {
                // The connection that replaced this one has reported the loss.
                return;
            }
            let is_current = peers.by_key.get(&peer.key).is_some_and(|current| Arc::ptr_eq(current, peer));
            if is_current && !peer.is_connected() && !self.has_address(&peer.key) {
                peers.remove_peer(&peer.key);
            }
        }
        if peer.claim_dialer() {
            self.start_dialer(peer.clone());
        }
        self.emit_event(TransportEvent::Disconnected(peer.key)).await;
        // The lookup also finds a connection that was established while the event waited for queue capacity.
        if self.peers.lock().by_key.get(&peer.key).is_some_and(|current| current.is_connected()) {
            self.emit_event(TransportEvent::Connected(peer.key)).await;
        }
    }
}
