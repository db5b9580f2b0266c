//! A settlement node keeps certifying, within a memory cap, while unknown peers misuse its listener.

mod support;

use std::{path::Path, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc::Receiver,
    time::{sleep, timeout},
};
use vireo_crypto::SigningKey;
use vireo_harness::network::{Network, NodeEndpoint, create_network};
use vireo_protocol::{
    EncodedSubmission, StateKey, Stream,
    limits::MAX_CURSORS_PER_READ,
    rpc::{LedgerRequest, Query, ReadRequest},
    wire::Envelope,
};
use vireo_transport::{Endpoint, EndpointConfig, PeerQuota, TransportEvent};

use self::support::{EXECUTABLE, RunDirectory, create_minimal_spec};

const NODE_NAME: &str = "settlement-0";
/// A status request comes from an unknown peer too, so the height is read at another node.
const OBSERVED_NAME: &str = "settlement-1";
const TEST_TIMEOUT: Duration = Duration::from_secs(300);
/// More than a node keeps connected.
const FLOODING_PEER_COUNT: usize = 600;
/// Together the flooding peers offer more than [`MAX_MEMORY_BYTES`] in each round.
const MESSAGES_PER_ROUND: usize = 12;
const MAX_MEMORY_BYTES: u64 = 2 << 30;

async fn start_unknown_peer(node: &NodeEndpoint) -> (Endpoint, Receiver<TransportEvent>) {
    let config = EndpointConfig::new(SigningKey::generate(&mut rand::rng()));
    let addresses = [(node.key, node.address.clone())].into();
    Endpoint::start(EndpointConfig { addresses, ..config }).await.unwrap()
}

fn create_invalid_submission(node: &NodeEndpoint, byte_count: usize) -> Envelope {
    Envelope::new(node.key, &LedgerRequest::Submit(EncodedSubmission(vec![0xff; byte_count].into())))
}

async fn request_height(network: &Network) -> Option<u64> {
    let index = network.get_endpoints().nodes.iter().position(|node| node.name == OBSERVED_NAME).unwrap();
    network.request_statuses().await.unwrap()[index]?.height
}

async fn check_unauthenticated_peers(node: &NodeEndpoint) {
    let mut sockets = Vec::new();
    // Silence, another protocol, and the start of a TLS record that never ends.
    for request in [&b""[..], b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x3f\xff\x01"].repeat(50) {
        let mut socket = TcpStream::connect(&node.address).await.unwrap();
        socket.write_all(request).await.unwrap();
        sockets.push(socket);
    }
    for mut socket in sockets {
        // A reset closes the connection too.
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
}

async fn check_oversized_message(node: &NodeEndpoint) {
    let (peer, mut events) = start_unknown_peer(node).await;
    peer.send(create_invalid_submission(node, PeerQuota::UNTRUSTED.max_payload_bytes));
    assert!(matches!(events.recv().await, Some(TransportEvent::Connected(_))));
    assert!(matches!(events.recv().await, Some(TransportEvent::Disconnected(_))));
}

/// The peers send the largest permitted submissions and reads, and consume no response.
async fn check_flood(network: &Network, node: &NodeEndpoint) {
    let submission = create_invalid_submission(node, PeerQuota::UNTRUSTED.max_payload_bytes - 64);
    let keys = vec![StateKey::RecordCount(Stream::Account(node.key)); MAX_CURSORS_PER_READ];
    let request = ReadRequest {
        request_id: 0,
        min_height: u64::MAX,
        max_wait_ms: u32::MAX,
        query: Query::State { keys },
        held_header: None,
    };
    let parked_read = Envelope::new(node.key, &LedgerRequest::Read(request.clone()));
    let read = Envelope::new(node.key, &LedgerRequest::Read(ReadRequest { min_height: 1, ..request }));
    let first_height = request_height(network).await.unwrap();
    let mut peers = Vec::new();
    for _ in 0..FLOODING_PEER_COUNT {
        peers.push(start_unknown_peer(node).await);
    }
    while request_height(network).await < Some(first_height + 20) {
        for ((peer, _), envelope) in peers.iter().zip([&submission, &read, &parked_read].into_iter().cycle())
        {
            (0..MESSAGES_PER_ROUND).for_each(|_| peer.send(envelope.clone()));
        }
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_certifying_under_a_memory_cap_despite_oversized_slow_and_unauthenticated_peers() {
    vireo_runtime::raise_open_file_limit().unwrap();
    let (directory, executable) = (RunDirectory::new(), Path::new(EXECUTABLE));
    let spec = create_minimal_spec();
    create_network(directory.path(), &spec, executable).await.unwrap();
    let network = Network::start(directory.path(), executable).await.unwrap();
    let node = network.get_endpoints().get_node(NODE_NAME).unwrap();

    // No block is certified without the flooded node.
    network.kill_nodes(&(11..16).map(|index| format!("settlement-{index}")).collect()).unwrap();

    let checks = async {
        check_oversized_message(node).await;
        tokio::join!(check_unauthenticated_peers(node), check_flood(&network, node));
    };
    timeout(TEST_TIMEOUT, checks).await.unwrap();

    network.check_processes().unwrap();
    let usage = network.measure_usage().into_iter().find(|usage| usage.name == NODE_NAME).unwrap();
    println!("{NODE_NAME} peaked at {} MiB", usage.peak_memory_bytes >> 20);
    assert!(usage.peak_memory_bytes < MAX_MEMORY_BYTES);
}
