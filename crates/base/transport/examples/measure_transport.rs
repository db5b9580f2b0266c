//! Measures the CPU time of a message and of a connection, over both ends, on loopback.
//!
//! Each endpoint has its own thread, as in a node. Run it with `--release`.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::{thread, time::Duration};

use bytes::Bytes;
use procfs::{WithCurrentSystemInfo, process::Process};
use tokio::sync::{mpsc::Receiver, oneshot};
use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::wire::{Channel, Envelope};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONNECTION_COUNT: u32 = 500;

fn create_config(index: u32) -> EndpointConfig {
    let secret = Secret::from_bytes([0; 32]).derive_secret("measure", &index);
    EndpointConfig::new(SigningKey::from_secret(&secret))
}

/// Returns the CPU time and the resident bytes of this process.
fn measure_usage() -> (Duration, u64) {
    let stat = Process::myself().and_then(|process| process.stat()).unwrap();
    (
        Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()),
        stat.rss_bytes().get(),
    )
}

async fn receive_envelope(events: &mut Receiver<TransportEvent>) -> Envelope {
    loop {
        if let TransportEvent::Message(envelope) = events.recv().await.unwrap() {
            return envelope;
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_echo_server(address_sender: oneshot::Sender<AddressBook>) {
    let config = EndpointConfig {
        listen_address: Some(([127, 0, 0, 1], 0).into()),
        trusted_peers: [create_config(1).signing_key.get_public_key()].into(),
        ..create_config(0)
    };
    let (endpoint, mut events) = Endpoint::start(config).await.unwrap();
    let address = endpoint.get_listen_address().unwrap().to_string();
    address_sender.send([(endpoint.get_public_key(), address)].into()).unwrap();
    let echo_messages = async move {
        loop {
            endpoint.send(receive_envelope(&mut events).await);
        }
    };
    tokio::spawn(echo_messages).await.unwrap()
}

/// Connects, and then `round_count` times sends `burst_size` messages and waits for their echoes.
async fn run_client(
    config: EndpointConfig,
    payload_bytes: usize,
    burst_size: u32,
    round_count: u32,
) -> Endpoint {
    let peer = *config.addresses.keys().next().unwrap();
    let (endpoint, mut events) = Endpoint::start(config).await.unwrap();
    let envelope = Envelope { peer, channel: Channel::ToVenue, payload: Bytes::from(vec![7; payload_bytes]) };
    for _ in 0..round_count {
        (0..burst_size).for_each(|_| endpoint.send(envelope.clone()));
        for _ in 0..burst_size {
            assert_eq!(receive_envelope(&mut events).await.payload.len(), payload_bytes);
        }
    }
    endpoint
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (address_sender, address_receiver) = oneshot::channel();
    thread::spawn(|| run_echo_server(address_sender));
    let addresses = address_receiver.await.unwrap();
    let create_client_config =
        |index| EndpointConfig { addresses: addresses.clone(), ..create_config(index) };

    let (cpu_before, memory_before) = measure_usage();
    let mut clients = Vec::new();
    for index in 0..CONNECTION_COUNT {
        clients.push(run_client(create_client_config(index + 2), 300, 1, 1).await);
    }
    let (cpu_after, memory_after) = measure_usage();
    let cpu_time = (cpu_after - cpu_before) / CONNECTION_COUNT;
    let memory_bytes = (memory_after - memory_before) / u64::from(CONNECTION_COUNT);
    println!("a new endpoint and its connection: {cpu_time:.0?}, {memory_bytes} bytes while idle");

    for (payload_bytes, burst_size, round_count) in
        [(300, 1, 30_000), (300, 16, 15_000), (5_000, 1, 20_000), (250_000, 1, 2_000)]
    {
        let (cpu_before, _) = measure_usage();
        tokio::spawn(run_client(create_client_config(1), payload_bytes, burst_size, round_count))
            .await
            .unwrap();
        let cpu_time = (measure_usage().0 - cpu_before) / (2 * burst_size * round_count);
        println!("{payload_bytes} bytes in bursts of {burst_size}: {cpu_time:.1?} for each message");
    }
}
