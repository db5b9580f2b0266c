//! Endpoints that talk to each other over loopback.

use std::{net::SocketAddr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{mpsc::Receiver, watch},
    time::{sleep, timeout},
};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::wire::{Channel, Envelope, Message};
use vireo_transport::{BoundPort, Endpoint, EndpointConfig, PeerQuota, TlsIdentity, TransportEvent};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Numbered {
    number: u32,
    padding: Vec<u8>,
}

impl Message for Numbered {
    const CHANNEL: Channel = Channel::ToVenue;
}

fn create_message(number: u32, padding_bytes: usize) -> Numbered {
    Numbered { number, padding: (0..padding_bytes).map(|index| (index % 251) as u8).collect() }
}

fn create_config(seed: u8) -> EndpointConfig {
    EndpointConfig {
        listen_address: Some(SocketAddr::from(([127, 0, 0, 1], 0))),
        max_queue_age: TEST_TIMEOUT,
        ..EndpointConfig::new(SigningKey::from_secret(&Secret::from_bytes([seed; 32])))
    }
}

fn get_key(seed: u8) -> PublicKey {
    create_config(seed).signing_key.get_public_key()
}

fn create_client_config(seed: u8, server_key: PublicKey, address: SocketAddr) -> EndpointConfig {
    EndpointConfig { addresses: [(server_key, address.to_string())].into(), ..create_config(seed) }
}

struct Node {
    key: PublicKey,
    address: SocketAddr,
    endpoint: Endpoint,
    events: Receiver<TransportEvent>,
}

impl Node {
    async fn start(config: EndpointConfig) -> Self {
        let (endpoint, events) = Endpoint::start(config).await.unwrap();
        Self {
            key: endpoint.get_public_key(),
            address: endpoint.get_listen_address().unwrap(),
            endpoint,
            events,
        }
    }

    async fn start_client(seed: u8, server: &Node) -> Self {
        Self::start(create_client_config(seed, server.key, server.address)).await
    }

    fn send(&self, peer: PublicKey, number: u32, padding_bytes: usize) {
        self.endpoint.send(Envelope::new(peer, &create_message(number, padding_bytes)));
    }

    async fn receive_event(&mut self) -> TransportEvent {
        timeout(TEST_TIMEOUT, self.events.recv()).await.expect("timed out waiting for an event").unwrap()
    }

    async fn receive_envelope(&mut self) -> Envelope {
        loop {
            if let TransportEvent::Message(envelope) = self.receive_event().await {
                return envelope;
            }
        }
    }

    async fn receive_number(&mut self) -> (PublicKey, u32) {
        let envelope = self.receive_envelope().await;
        (envelope.peer, envelope.decode::<Numbered>().unwrap().number)
    }

    /// Waits for a disconnection, and fails on a message.
    async fn expect_disconnection(&mut self, expected_peer: PublicKey) {
        loop {
            match self.receive_event().await {
                TransportEvent::Disconnected(peer) => return assert_eq!(peer, expected_peer),
                TransportEvent::Connected(_) => {}
                TransportEvent::Message(envelope) => panic!("unexpected {envelope:?}"),
            }
        }
    }
}

/// Holds a port, and forwards its connections to a target that is chosen later.
struct Proxy(TcpListener);

impl Proxy {
    async fn bind() -> (Self, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (Self(listener), address)
    }

    /// Forwards the next connection.
    async fn forward_connection(&self, target: SocketAddr) {
        let (mut inbound, _) = self.0.accept().await.unwrap();
        let mut outbound = TcpStream::connect(target).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await });
    }
}

#[tokio::test]
async fn deliver_messages_of_every_size_in_order_and_reply_without_an_address() {
    let mut server =
        Node::start(EndpointConfig { trusted_peers: [get_key(2)].into(), ..create_config(1) }).await;
    let mut client = Node::start_client(2, &server).await;
    let sizes = [0, 1, 4096, 16_379, 16_384, 70_000, 9 << 20, 3];
    for (number, size) in (0..).zip(sizes) {
        client.send(server.key, number, size);
    }
    for (number, size) in (0..).zip(sizes) {
        let envelope = server.receive_envelope().await;
        assert_eq!(envelope.peer, client.key);
        assert!(envelope.decode::<Numbered>().unwrap() == create_message(number, size));
    }
    server.endpoint.send(Envelope {
        peer: client.key,
        channel: Channel::Status,
        payload: Default::default(),
    });
    let reply = client.receive_envelope().await;
    assert_eq!((reply.peer, reply.channel, reply.payload.len()), (server.key, Channel::Status, 0));
}

#[tokio::test]
async fn keep_every_message_in_order_after_simultaneous_dials() {
    let (proxy, proxy_address) = Proxy::bind().await;
    let create_tolerant = |config| EndpointConfig { handshake_timeout: TEST_TIMEOUT, ..config };
    let mut first = Node::start(create_tolerant(create_client_config(1, get_key(2), proxy_address))).await;
    let mut second = Node::start(create_tolerant(create_client_config(2, first.key, first.address))).await;
    first.send(second.key, 0, 0);
    second.send(first.key, 0, 0);
    proxy.forward_connection(second.address).await;
    for number in 0..500 {
        first.send(second.key, number + 1, 100);
        second.send(first.key, number + 1, 100);
        assert_eq!(first.receive_number().await, (second.key, number));
        assert_eq!(second.receive_number().await, (first.key, number));
    }
}

#[tokio::test]
async fn refuse_a_server_with_another_key() {
    let impersonator = Node::start(create_config(1)).await;
    let mut client = Node::start(create_client_config(2, get_key(3), impersonator.address)).await;
    client.send(get_key(3), 0, 0);
    assert!(matches!(client.receive_event().await, TransportEvent::Disconnected(peer) if peer == get_key(3)));
}

#[tokio::test]
async fn redial_a_restarted_peer() {
    let (proxy, proxy_address) = Proxy::bind().await;
    let mut client = Node::start(create_client_config(2, get_key(1), proxy_address)).await;
    for number in 0..3 {
        let mut server = Node::start(create_config(1)).await;
        client.send(server.key, number, 0);
        proxy.forward_connection(server.address).await;
        assert_eq!(server.receive_number().await, (client.key, number));
        drop(server);
        client.expect_disconnection(get_key(1)).await;
    }
}

#[tokio::test]
async fn reply_on_the_newest_connection_of_a_key() {
    let mut server = Node::start(create_config(1)).await;
    let mut old_client = Node::start_client(2, &server).await;
    let mut new_client = Node::start_client(2, &server).await;
    for client in [&old_client, &new_client] {
        client.send(server.key, 0, 0);
        server.receive_number().await;
    }
    server.send(new_client.key, 7, 0);
    assert_eq!(new_client.receive_number().await, (server.key, 7));
    old_client.expect_disconnection(server.key).await;
}

#[tokio::test]
async fn drop_messages_past_the_byte_bound_of_a_queue() {
    let mut server = Node::start(create_config(1)).await;
    let mut config = create_client_config(2, server.key, server.address);
    config.trusted_quota.max_outbound_bytes = 3000;
    let client = Node::start(config).await;
    (0..10).for_each(|number| client.send(server.key, number, 1000));
    for number in 0..3 {
        assert_eq!(server.receive_number().await.1, number);
    }
    client.send(server.key, 99, 0);
    assert_eq!(server.receive_number().await.1, 99);
}

#[tokio::test]
async fn drop_messages_that_expire_while_the_peer_is_unreachable() {
    let max_queue_age = Duration::from_millis(500);
    let (proxy, proxy_address) = Proxy::bind().await;
    let mut server = Node::start(create_config(1)).await;
    let config = create_client_config(2, server.key, proxy_address);
    let mut client =
        Node::start(EndpointConfig { max_queue_age, handshake_timeout: TEST_TIMEOUT, ..config }).await;
    client.send(server.key, 0, 0);
    sleep(2 * max_queue_age).await;
    proxy.forward_connection(server.address).await;
    assert!(matches!(client.receive_event().await, TransportEvent::Connected(_)));
    client.send(server.key, 1, 0);
    assert_eq!(server.receive_number().await.1, 1);
}

#[tokio::test]
async fn disconnect_an_untrusted_peer_that_exceeds_the_payload_limit() {
    let mut server = Node::start(create_config(1)).await;
    let client = Node::start_client(2, &server).await;
    client.send(server.key, 0, PeerQuota::UNTRUSTED.max_payload_bytes);
    server.expect_disconnection(client.key).await;
}

#[tokio::test]
async fn serve_other_peers_while_one_is_at_its_memory_quota() {
    let mut server = Node::start(create_config(1)).await;
    let (flooder, client) = (Node::start_client(2, &server).await, Node::start_client(3, &server).await);
    (0..3)
        .for_each(|number| flooder.send(server.key, number, PeerQuota::UNTRUSTED.max_inbound_bytes * 2 / 3));
    let held_envelope = server.receive_envelope().await;
    for number in 0..50 {
        client.send(server.key, number, 0);
        assert_eq!(server.receive_number().await, (client.key, number));
    }
    drop(held_envelope);
    assert_eq!(server.receive_number().await, (flooder.key, 1));
}

#[tokio::test]
async fn throttle_an_untrusted_peer_to_its_byte_rate() {
    let mut config = create_config(1);
    config.untrusted_quota.max_bytes_per_second = Some(1000);
    let mut server = Node::start(config).await;
    let (flooder, client) = (Node::start_client(2, &server).await, Node::start_client(3, &server).await);
    flooder.send(server.key, 0, 0);
    flooder.send(server.key, 1, 500_000);
    assert_eq!(server.receive_number().await, (flooder.key, 0));
    sleep(Duration::from_millis(200)).await;
    client.send(server.key, 0, 0);
    assert_eq!(server.receive_number().await, (client.key, 0));
}

#[tokio::test]
async fn evict_the_idlest_untrusted_peer_at_the_cap() {
    let config =
        EndpointConfig { max_untrusted_peers: 2, trusted_peers: [get_key(2)].into(), ..create_config(1) };
    let mut server = Node::start(config).await;
    let mut clients = Vec::new();
    for seed in 2..6 {
        clients.push(Node::start_client(seed, &server).await);
    }
    // Client 0 is trusted, and client 2 has been silent for longest when client 3 connects.
    for index in [0, 1, 2, 1, 3] {
        clients[index].send(server.key, 0, 0);
        server.receive_number().await;
    }
    clients[2].expect_disconnection(server.key).await;
    for index in [0, 1, 3] {
        server.send(clients[index].key, 5, 0);
        assert_eq!(clients[index].receive_number().await, (server.key, 5));
    }
}

#[tokio::test]
async fn close_a_connection_that_does_not_complete_the_handshake() {
    let config = EndpointConfig { handshake_timeout: Duration::from_millis(100), ..create_config(1) };
    let server = Node::start(config).await;
    for request in [&b""[..], b"GET / HTTP/1.1\r\n\r\n"] {
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        socket.write_all(request).await.unwrap();
        assert!(timeout(TEST_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.is_ok());
    }
    assert!(server.events.is_empty());
}

#[tokio::test]
async fn exchange_messages_with_itself_and_with_a_local_peer() {
    let mut node = Node::start(create_config(1)).await;
    node.send(node.key, 1, 0);
    assert_eq!(node.receive_number().await, (node.key, 1));

    let local_peer = node.endpoint.connect_local_peer(get_key(2)).await;
    local_peer.send(&create_message(2, 0)).await;
    assert_eq!(node.receive_number().await, (get_key(2), 2));
    node.send(get_key(2), 3, 0);
    let replies = local_peer.receive().await;
    assert_eq!((replies[0].peer, replies[0].decode()), (node.key, Ok(create_message(3, 0))));
    drop(local_peer);
    node.expect_disconnection(get_key(2)).await;
}

#[tokio::test]
async fn never_evict_a_peer_while_it_has_a_quota_of_its_own() {
    let mut server = Node::start(EndpointConfig { max_untrusted_peers: 1, ..create_config(1) }).await;
    let mut clients = Vec::new();
    for seed in 2..6 {
        if seed == 5 {
            server.send(get_key(2), 5, 0);
            assert_eq!(Node::receive_number(&mut clients[0]).await, (server.key, 5));
            assert!(server.endpoint.set_peer_quota(&get_key(2), None));
        }
        let client = Node::start_client(seed, &server).await;
        client.send(server.key, 0, 0);
        server.receive_number().await;
        if seed == 2 {
            assert!(server.endpoint.set_peer_quota(&client.key, Some(PeerQuota::MEMBER)));
        }
        clients.push(client);
    }
    clients[0].expect_disconnection(server.key).await;
}

/// Stands for one replica's port. It forwards to the replica, hangs like a paused process, or closes each connection.
struct ReplicaPort {
    address: SocketAddr,
    state: watch::Sender<PortState>,
}

#[derive(Clone, Copy, PartialEq)]
enum PortState {
    Closed,
    Paused,
    Open(SocketAddr),
}

impl ReplicaPort {
    async fn bind(state: PortState) -> Self {
        let ((proxy, address), (state, receiver)) = (Proxy::bind().await, watch::channel(state));
        let forward_socket = async |mut inbound: TcpStream, mut state: watch::Receiver<PortState>| {
            let PortState::Open(target) = *state.wait_for(|state| *state != PortState::Paused).await.ok()?
            else {
                return None;
            };
            let mut outbound = TcpStream::connect(target).await.ok()?;
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => return None,
                _ = state.wait_for(|state| *state == PortState::Paused) => {}
            }
            std::future::pending::<Option<()>>().await
        };
        tokio::spawn(async move {
            while let Ok((inbound, _)) = proxy.0.accept().await {
                tokio::spawn(forward_socket(inbound, receiver.clone()));
            }
        });
        Self { address, state }
    }
}

/// Starts a caller of key 1 for which no handshake times out, and every unanswered message counts as silence.
async fn start_caller(addresses: &[SocketAddr]) -> Node {
    let addresses = addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",");
    Node::start(EndpointConfig {
        addresses: [(get_key(1), addresses)].into(),
        handshake_timeout: 2 * TEST_TIMEOUT,
        silence_timeout: Duration::ZERO,
        ..create_config(2)
    })
    .await
}

/// Sends from `caller` until `replica` receives a message.
async fn send_until_received(caller: &Node, replica: &mut Node) {
    loop {
        caller.send(replica.key, 0, 0);
        if timeout(Duration::from_millis(10), replica.receive_number()).await.is_ok() {
            return;
        }
    }
}

#[tokio::test]
async fn dial_a_standby_again_while_the_handshake_with_a_paused_replica_hangs() {
    let ports = [ReplicaPort::bind(PortState::Paused).await, ReplicaPort::bind(PortState::Closed).await];
    let (caller, mut replica) =
        (start_caller(&[ports[0].address, ports[1].address]).await, Node::start(create_config(1)).await);
    caller.send(replica.key, 7, 0);
    sleep(Duration::from_millis(50)).await;
    ports[1].state.send_replace(PortState::Open(replica.address));
    assert_eq!(replica.receive_number().await, (caller.key, 7));
}

#[tokio::test]
async fn find_the_successor_of_a_silent_replica() {
    let [mut old, mut new] = [Node::start(create_config(1)).await, Node::start(create_config(1)).await];
    let ports =
        [ReplicaPort::bind(PortState::Open(old.address)).await, ReplicaPort::bind(PortState::Closed).await];
    let mut caller = start_caller(&[ports[0].address, ports[1].address]).await;
    send_until_received(&caller, &mut old).await;
    ports[0].state.send_replace(PortState::Paused);
    ports[1].state.send_replace(PortState::Open(new.address));
    timeout(TEST_TIMEOUT, send_until_received(&caller, &mut new)).await.unwrap();
    caller.expect_disconnection(new.key).await;
    assert!(matches!(caller.receive_event().await, TransportEvent::Connected(_)));
}

#[tokio::test]
async fn keep_the_connection_of_a_silent_replica_that_has_no_successor() {
    let (proxy, proxy_address) = Proxy::bind().await;
    let mut caller = start_caller(&[proxy_address, ReplicaPort::bind(PortState::Closed).await.address]).await;
    // Without a window for simultaneous dials, any inbound connection that the replica kept would replace its own.
    let config = create_client_config(1, caller.key, caller.address);
    let mut replica =
        Node::start(EndpointConfig { handshake_timeout: Duration::from_secs(2), ..config }).await;
    replica.send(caller.key, 0, 0);
    caller.receive_number().await;
    assert!(matches!(replica.receive_event().await, TransportEvent::Connected(_)));
    sleep(Duration::from_secs(2)).await;
    (0..2).for_each(|number| caller.send(replica.key, number, 0));
    let (mut inbound, _) =
        timeout(TEST_TIMEOUT, proxy.0.accept()).await.expect("the caller has not dialed").unwrap();
    let mut outbound = TcpStream::connect(replica.address).await.unwrap();
    let _ = timeout(TEST_TIMEOUT, tokio::io::copy_bidirectional(&mut inbound, &mut outbound)).await.unwrap();
    caller.send(replica.key, 2, 0);
    for _ in 0..3 {
        assert!(matches!(replica.receive_event().await, TransportEvent::Message(_)));
    }
    assert!(caller.events.is_empty());
}

#[tokio::test]
async fn replace_a_new_outbound_connection_with_the_inbound_one_of_a_successor() {
    let mut old = Node::start(create_config(1)).await;
    let mut caller = start_caller(&[old.address]).await;
    send_until_received(&caller, &mut old).await;
    let mut new = Node::start_client(1, &caller).await;
    new.send(caller.key, 0, 0);
    caller.receive_number().await;
    caller.send(new.key, 7, 0);
    assert_eq!(new.receive_number().await, (caller.key, 7));
}

#[tokio::test]
async fn return_to_the_active_replica_once_a_deposed_one_has_closed() {
    let mut active = Node::start(create_config(1)).await;
    let mut caller =
        start_caller(&[ReplicaPort::bind(PortState::Closed).await.address, active.address]).await;
    send_until_received(&caller, &mut active).await;
    let deposed = Node::start_client(1, &caller).await;
    deposed.send(caller.key, 0, 0);
    caller.receive_number().await;
    drop(deposed);
    caller.expect_disconnection(active.key).await;
    caller.send(active.key, 7, 0);
    while active.receive_number().await.1 != 7 {}
}

#[tokio::test]
async fn skip_and_count_a_frame_of_an_unknown_channel() {
    let mut server = Node::start(create_config(1)).await;
    let (identity, socket) =
        (TlsIdentity::new(&create_config(2).signing_key), TcpStream::connect(server.address));
    let mut stream = identity.unwrap().connect(socket.await.unwrap(), &server.key).await.unwrap();
    let greeting = [1, 0].map(u64::to_le_bytes).concat();
    let frames = [&[2, 0, 0, 0, 255, 9, 9][..], &[1, 0, 0, 0, Channel::ToVenue as u8, 9]].concat();
    stream.write_all(&[greeting, frames].concat()).await.unwrap();
    let envelope = server.receive_envelope().await;
    assert_eq!((envelope.channel, &envelope.payload[..]), (Channel::ToVenue, &[9][..]));
    assert!(envelope.decode::<Numbered>().is_err());
    let mut report = vireo_metrics::Report::default();
    server.endpoint.report_metrics(&mut report);
    assert!(report.encode_text().contains("\nvireo_transport_undecodable_messages_total 2.0\n"));
}

#[tokio::test]
async fn complete_the_first_dial_of_a_port_whose_endpoint_starts_later() {
    let port = BoundPort::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let config = create_client_config(2, get_key(1), port.get_address());
    let mut client = Node::start(EndpointConfig { handshake_timeout: TEST_TIMEOUT, ..config }).await;
    client.send(get_key(1), 7, 0);
    sleep(Duration::from_millis(100)).await;

    let address = port.get_address();
    let (endpoint, events) = Endpoint::start_on_port(create_config(1), Some(port)).await.unwrap();

    let mut server = Node { key: get_key(1), address, endpoint, events };
    assert_eq!(server.receive_number().await, (client.key, 7));
    assert!(matches!(client.receive_event().await, TransportEvent::Connected(_)));
}
