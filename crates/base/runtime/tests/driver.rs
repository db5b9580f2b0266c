//! A core behind real sockets, worker threads and a log.

#[allow(dead_code)]
mod common;

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::mpsc,
    time::Duration,
};

use anyhow::{Result, bail};
use common::{SquareStore, Store, Stored};
use tokio::{sync::mpsc::Receiver, time::timeout};
use vireo_crypto::{Digest, PublicKey, Secret, SigningKey};
use vireo_protocol::{
    GENESIS_VERSION, GenesisSpec, Operators, Parameters, Venue,
    limits::{SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    wire::{Channel, Envelope, Message, encode},
};
use vireo_runtime::{
    Addresses, Core, Effects, Input, LeaseTable, NodeConfig, Status, StatusRequest, read_secret_json,
    run_node, run_node_with_services, write_json, write_key_file, write_secret_json,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const CONFIG: &str = r#"
name = "store"
role = "quoter"
key_file = "node.key"
data_directory = "data"
genesis_file = "genesis.json"
addresses_file = "addresses.json"
listen_address = "127.0.0.1:0"
worker_thread_count = 2
"#;

fn list_keys<const N: usize>(first_byte: u8) -> [PublicKey; N] {
    std::array::from_fn(|index| PublicKey([first_byte + index as u8; 32]))
}

fn create_node(directory: &Path) -> NodeConfig {
    create_node_with_committee(directory, list_keys(0), &Addresses::default())
}

fn create_node_with_committee(
    directory: &Path,
    settlement_nodes: [PublicKey; SETTLEMENT_NODE_COUNT],
    addresses: &Addresses,
) -> NodeConfig {
    let key = PublicKey([99; 32]);
    let venue = Venue {
        decision_nodes: list_keys(20),
        instruction_nodes: list_keys(30),
        instruction_key: key,
        bond_account: key,
    };
    let configuration = GenesisSpec {
        version: GENESIS_VERSION,
        parameters: Parameters::default(),
        operators: Operators { keys: vec![key], threshold: 1 },
        settlement_nodes,
        venues: vec![venue],
        issuers: vec![key],
        bond_issuer: key,
        opening_bonds: Vec::new(),
    };
    write_json(directory.join("genesis.json"), &configuration).unwrap();
    write_json(directory.join("addresses.json"), addresses).unwrap();
    write_key_file(directory.join("node.key"), &Secret::from_bytes([1; 32])).unwrap();
    fs::write(directory.join("config.toml"), CONFIG).unwrap();
    NodeConfig::load(directory.join("config.toml")).unwrap()
}

/// Runs the node until `run_client` returns, and returns the error that ended it.
fn run_store(config: &NodeConfig, run_client: impl AsyncFnOnce(Endpoint)) -> String {
    let run_services = async |endpoint| -> Result<()> {
        timeout(TEST_TIMEOUT, run_client(endpoint)).await?;
        bail!("client finished")
    };
    let result =
        run_node_with_services(config, [], |context| Ok(SquareStore::new(context.entries)), run_services);
    format!("{:#}", result.unwrap_err())
}

async fn receive_message<M: Message>(events: &mut Receiver<TransportEvent>) -> M {
    loop {
        if let TransportEvent::Message(envelope) = events.recv().await.unwrap() {
            return envelope.decode().unwrap();
        }
    }
}

#[test]
fn serve_a_remote_peer_and_recover_its_entries_for_a_local_one() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_node(directory.path());
    let outcome = run_store(&config, async |node| {
        let node_key = node.get_public_key();
        let mut client_config = EndpointConfig::new(SigningKey::from_secret(&Secret::from_bytes([2; 32])));
        client_config.addresses.insert(node_key, node.get_listen_address().unwrap().to_string());
        client_config.max_queue_age = TEST_TIMEOUT;
        let (client, mut events) = Endpoint::start(client_config).await.unwrap();
        loop {
            client.send(Envelope::new(node_key, &StatusRequest));
            if receive_message::<Status>(&mut events).await.is_ready {
                break;
            }
        }
        (0..10).for_each(|_| client.send(Envelope::new(node_key, &Store(3))));
        for entry_count in 1..=10 {
            assert_eq!(receive_message::<Stored>(&mut events).await, Stored { square: 9, entry_count });
        }
    });
    assert_eq!(outcome, "client finished");

    let outcome = run_store(&config, async |node| {
        let local_peer = node.connect_local_peer(PublicKey([7; 32])).await;
        local_peer.send(&Store(4)).await;
        assert_eq!(local_peer.receive().await[0].decode(), Ok(Stored { square: 16, entry_count: 11 }));
    });
    assert_eq!(outcome, "client finished");
}

/// Serves leases, and reports the `holder_id` of each grant. If `has_rival`, another process precedes the first request.
async fn serve_leases(
    (endpoint, mut events): (Endpoint, Receiver<TransportEvent>),
    mut has_rival: bool,
    grant_sender: mpsc::Sender<u64>,
) {
    let mut table = LeaseTable::default();
    while let Some(event) = events.recv().await {
        let mut holder_id = None;
        if let TransportEvent::Message(request) = &event
            && let Ok((token, id, _, _, _, false)) =
                borsh::from_slice::<(Digest, u64, bool, bool, u64, bool)>(&request.payload)
        {
            holder_id = Some(id);
            if std::mem::take(&mut has_rival) {
                let payload = encode(&(token, 0u64, false, true, 0u64, false)).into();
                let rival = Envelope { peer: PublicKey([7; 32]), channel: Channel::Lease, payload };
                table.handle_event(&TransportEvent::Message(rival));
            }
        }
        if let Some(response) = table.handle_event(&event) {
            let (is_granted, _) = borsh::from_slice::<(bool, u64)>(&response.payload).unwrap();
            holder_id.filter(|_| is_granted).map(|id| grant_sender.send(id));
            endpoint.send(response);
        }
    }
}

#[test]
fn start_a_standby_only_with_a_quorum_after_a_rival_has_split_the_lease() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (mut addresses, (grant_sender, grants)) = (Addresses::default(), mpsc::channel());
    let nodes = std::array::from_fn(|index| {
        let listen_address = Some("127.0.0.1:0".parse().unwrap());
        let config = EndpointConfig::new(SigningKey::generate(&mut rand::rng()));
        let node = runtime.block_on(Endpoint::start(EndpointConfig { listen_address, ..config })).unwrap();
        let key = node.0.get_public_key();
        addresses.rpc.insert(key, node.0.get_listen_address().unwrap().to_string());
        runtime.spawn(serve_leases(node, index % 2 == 0, grant_sender.clone()));
        key
    });
    let config = create_node_with_committee(directory.path(), nodes, &addresses);

    let result =
        run_node::<SquareStore>(&NodeConfig { is_standby: true, ..config }, [], |_| bail!("started"));

    assert_eq!(result.unwrap_err().to_string(), "started");
    let holder_ids: Vec<_> = grants.try_iter().collect();
    let grant_count = holder_ids.iter().filter(|id| Some(*id) == holder_ids.last()).count();
    assert!(grant_count >= SETTLEMENT_QUORUM, "{holder_ids:?}");
    assert_ne!(holder_ids.first(), holder_ids.last(), "the first attempt has only half of the grants");
}

#[test]
fn stop_when_the_core_panics() {
    let directory = tempfile::tempdir().unwrap();
    struct PanickingCore;
    impl Core for PanickingCore {
        type Completion = ();
        fn handle_input(&mut self, _: u64, _: Input<()>, _: &mut Effects<()>) {}
        fn advance(&mut self, _: u64, _: &mut Effects<()>) {
            panic!("broken invariant");
        }
        fn get_next_deadline_ms(&self) -> Option<u64> {
            None
        }
        fn is_ready(&self) -> bool {
            false
        }
    }
    let error = run_node(&create_node(directory.path()), [], |_| Ok(PanickingCore)).unwrap_err();
    assert_eq!(error.to_string(), "the core has panicked");
}

#[test]
fn refuse_a_data_directory_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_node(directory.path());
    let _lock = config.lock_data_directory().unwrap();
    assert!(run_store(&config, async |_| {}).ends_with("data is in use by another process"));
}

#[test]
fn refuse_a_key_file_that_others_can_read() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_node(directory.path());
    fs::set_permissions(&config.key_file, Permissions::from_mode(0o640)).unwrap();
    assert!(
        run_store(&config, async |_| {}).ends_with("node.key holds secrets and has mode 0640, expected 0600")
    );
}

#[test]
fn omit_the_content_of_a_secret_file_from_errors() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("secret.json");
    write_secret_json(&path, &"hunter2").unwrap();
    let message = read_secret_json::<u64>(&path).unwrap_err().to_string();
    assert!(message.contains("line 1, column 9") && !message.contains("hunter2"), "{message}");
}

#[test]
fn refuse_a_configuration_that_contradicts_its_role() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    for (content, expected) in [
        (CONFIG.replace("quoter", "settlement") + "market_file = 'm'", "must not have a market_file"),
        (CONFIG.replace("quoter", "gateway"), "role gateway requires market_file"),
        (CONFIG.to_owned() + "members_file = 'm'", "role quoter must not have members_file"),
        (CONFIG.replace("= 2", "= 0"), "worker_thread_count must be from 1 to 1024, got 0"),
        (CONFIG.to_owned() + "port = 1", "unknown field `port`"),
    ] {
        fs::write(&path, content).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn answer_callers_but_send_nothing_to_a_venue_without_the_lease() {
    struct SigningCore;
    impl Core for SigningCore {
        fn is_ready(&self) -> bool {
            true
        }
        type Completion = ();
        fn handle_input(&mut self, _: u64, input: Input<()>, effects: &mut Effects<()>) {
            if let Input::Message(envelope) = input {
                let channels = [Channel::ToVenue, Channel::GatewayResponse];
                effects
                    .outbox
                    .envelopes
                    .extend(channels.map(|channel| Envelope { channel, ..envelope.clone() }));
            }
        }
        fn advance(&mut self, _: u64, _: &mut Effects<()>) {}
        fn get_next_deadline_ms(&self) -> Option<u64> {
            None
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig { role: vireo_runtime::Role::Gateway, ..create_node(directory.path()) };

    let outcome = run_node_with_services(
        &config,
        [],
        |_| Ok(SigningCore),
        async |node| {
            let peer = node.connect_local_peer(PublicKey([77; 32])).await;
            peer.send(&Store(1)).await;
            bail!("{:?}", timeout(TEST_TIMEOUT, peer.receive()).await?[0].channel)
        },
    );

    assert_eq!(outcome.unwrap_err().to_string(), "GatewayResponse");
}

#[test]
fn tell_a_core_without_the_lease_that_it_is_fenced() {
    struct FencedCore;
    impl Core for FencedCore {
        type Completion = ();
        fn handle_input(&mut self, _: u64, _: Input<()>, _: &mut Effects<()>) {}
        fn advance(&mut self, _: u64, _: &mut Effects<()>) {
            panic!("the test has ended");
        }
        fn get_next_deadline_ms(&self) -> Option<u64> {
            None
        }
        fn is_ready(&self) -> bool {
            true
        }
        fn set_fenced(&mut self, is_fenced: bool) {
            IS_FENCED.get_or_init(|| is_fenced);
        }
    }
    static IS_FENCED: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig { role: vireo_runtime::Role::Gateway, ..create_node(directory.path()) };

    run_node(&config, [], |_| Ok(FencedCore)).unwrap_err();

    assert_eq!(IS_FENCED.get(), Some(&true));
}
