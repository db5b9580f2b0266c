//! Relays that hold the test network's keys, and record the plaintext of every link between its nodes.
//!
//! The nodes are unmodified. They only dial the addresses of the relays.

use std::{
    collections::HashMap,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context as _, Result};
use commonware_codec::DecodeExt as _;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_runtime::{Listener as _, Network as _, SinkOf, StreamOf, Supervisor as _, tokio::Context};
use commonware_stream::{
    Receiver, SakeCups, Sender, Upgrader,
    cups::{self, Cups},
    sake::{self, Sake},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_harness::network::{Endpoints, Layout, Network};
use vireo_protocol::Configuration;
use vireo_runtime::{Addresses, NodeConfig, Role, read_json, write_json};
use vireo_transport::{TlsIdentity, derive_anonymous_key};

const MAX_CONSENSUS_FRAME_BYTES: u32 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Rpc,
    Consensus,
}

/// One direction of one connection.
struct Capture {
    link: Link,
    ends: [PublicKey; 2],
    bytes: Arc<Mutex<Vec<u8>>>,
}

pub struct Taps {
    keys: HashMap<PublicKey, SigningKey>,
    consensus_namespace: Vec<u8>,
    /// Where the nodes really listen, which is final only when the network starts.
    node_addresses: OnceLock<Addresses>,
    tap_addresses: Mutex<Addresses>,
    captures: Mutex<Vec<Capture>>,
}

impl Taps {
    /// Starts a relay for each listener of the stopped network in `layout`.
    pub async fn start(context: &Context, layout: &Layout) -> Result<Arc<Self>> {
        let nodes = Endpoints::load(layout.get_directory())?.nodes;
        let configuration: Configuration = read_json(layout.get_directory().join("genesis.json"))?;
        let mut keys = HashMap::new();
        for node in &nodes {
            let secret = NodeConfig::load(layout.get_config_file(&node.name))?.load_secret()?;
            let node_keys = [SigningKey::from_secret(&secret), derive_anonymous_key(&secret)];
            keys.extend(node_keys.map(|key| (key.get_public_key(), key)));
        }
        let taps = Arc::new(Self {
            keys,
            consensus_namespace: [
                b"vireo/simplex/",
                &configuration.get_network_id().0[..],
                &0u32.to_le_bytes(),
                b"_STREAM",
            ]
            .concat(),
            node_addresses: OnceLock::new(),
            tap_addresses: Mutex::default(),
            captures: Mutex::default(),
        });
        for node in &nodes {
            taps.start_rpc_tap(node.key).await?;
            if node.role == Role::Settlement {
                taps.start_consensus_tap(context.child("tap"), node.key).await?;
            }
        }
        Ok(taps)
    }

    /// Makes every node of `network`, which must not have started, dial the relays.
    pub fn route_network(&self, network: &Network) -> Result<()> {
        self.node_addresses
            .set(network.load_addresses()?)
            .ok()
            .context("the taps already serve a network")?;
        Ok(write_json(
            network.get_layout().get_directory().join("addresses.json"),
            &*self.tap_addresses.lock(),
        )?)
    }

    /// Returns all that `node` has sent or received on `link`, one stream for each connection and direction.
    pub fn list_streams(&self, node: PublicKey, link: Link) -> Vec<Vec<u8>> {
        let captures = self.captures.lock();
        let selected = captures.iter().filter(|capture| capture.link == link && capture.ends.contains(&node));
        selected.map(|capture| capture.bytes.lock().clone()).collect()
    }

    /// Returns the streams of the connections between `node` and the keys that `is_selected` accepts.
    pub fn list_streams_with(
        &self,
        node: PublicKey,
        is_selected: impl Fn(&PublicKey) -> bool,
    ) -> Vec<Vec<u8>> {
        let captures = self.captures.lock();
        let selected = captures.iter().filter(|capture| {
            capture.ends.contains(&node) && capture.ends.iter().any(|end| *end != node && is_selected(end))
        });
        selected.map(|capture| capture.bytes.lock().clone()).collect()
    }

    fn create_capture(&self, link: Link, ends: [PublicKey; 2]) -> Arc<Mutex<Vec<u8>>> {
        let bytes = Arc::<Mutex<Vec<u8>>>::default();
        self.captures.lock().push(Capture { link, ends, bytes: bytes.clone() });
        bytes
    }

    async fn start_rpc_tap(self: &Arc<Self>, target: PublicKey) -> Result<()> {
        let (listener, taps) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, self.clone());
        self.tap_addresses.lock().rpc.insert(target, listener.local_addr()?.to_string());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(taps.clone().relay_rpc(socket, target));
            }
        });
        Ok(())
    }

    async fn relay_rpc(self: Arc<Self>, inbound: TcpStream, target: PublicKey) -> Result<()> {
        // Only the active one of a gateway's replicas listens.
        let addresses = self.node_addresses.wait().rpc[&target].split(',').map(str::parse);
        let outbound =
            TcpStream::connect(&addresses.collect::<Result<Vec<std::net::SocketAddr>, _>>()?[..]).await?;
        [&inbound, &outbound].iter().try_for_each(|socket| socket.set_nodelay(true))?;
        let (dialer, inbound) = TlsIdentity::new(&self.keys[&target])?.accept(inbound).await?;
        // A challenger also dials under a key that nobody knows, for which any other such key can stand.
        let generate_key = || SigningKey::generate(&mut rand::rng());
        let dialer_key = self.keys.get(&dialer).cloned().unwrap_or_else(generate_key);
        let outbound = TlsIdentity::new(&dialer_key)?.connect(outbound, &target).await?;
        let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
            (tokio::io::split(inbound), tokio::io::split(outbound));
        let create_capture = || self.create_capture(Link::Rpc, [dialer, target]);
        tokio::select! {
            result = forward_bytes(inbound_reader, outbound_writer, create_capture()) => result,
            result = forward_bytes(outbound_reader, inbound_writer, create_capture()) => result,
        }
    }

    async fn start_consensus_tap(self: &Arc<Self>, context: Context, target: PublicKey) -> Result<()> {
        let (mut listener, taps) = (context.bind((Ipv4Addr::LOCALHOST, 0).into()).await?, self.clone());
        self.tap_addresses.lock().consensus.insert(target, listener.local_addr()?.to_string());
        tokio::spawn(async move {
            while let Ok((_, sink, stream)) = listener.accept().await {
                tokio::spawn(taps.clone().relay_consensus(context.child("link"), sink, stream, target));
            }
        });
        Ok(())
    }

    fn create_upgrader(&self, node: PublicKey) -> Result<SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>> {
        let handshake = Sake {
            signer: ed25519::PrivateKey::decode(self.keys[&node].expose_seed().to_vec())?,
            synchrony_bound: Duration::from_secs(5),
            max_handshake_age: Duration::from_secs(10),
            version: sake::Version::V1,
        };
        Ok(Cups::new(handshake, cups::Version::V1))
    }

    async fn relay_consensus(
        self: Arc<Self>,
        context: Context,
        inbound_sink: SinkOf<Context>,
        inbound_stream: StreamOf<Context>,
        target: PublicKey,
    ) -> Result<()> {
        let address: SocketAddr = self.node_addresses.wait().consensus[&target].parse()?;
        let (outbound_sink, outbound_stream) = context.dial(address).await?;
        let (namespace, max_bytes) = (&self.consensus_namespace, MAX_CONSENSUS_FRAME_BYTES);
        let (dialer, inbound_sender, inbound_receiver) = (self.create_upgrader(target)?)
            .listen(
                context.child("listen"),
                namespace,
                max_bytes,
                |_| async { true },
                inbound_stream,
                inbound_sink,
            )
            .await?;
        let (dialer, peer) =
            (PublicKey(dialer.as_ref().try_into()?), ed25519::PublicKey::decode(target.0.to_vec())?);
        let (outbound_sender, outbound_receiver) = (self.create_upgrader(dialer)?)
            .dial(context.child("dial"), namespace, max_bytes, peer, outbound_stream, outbound_sink)
            .await?;
        let create_capture = || self.create_capture(Link::Consensus, [dialer, target]);
        tokio::select! {
            result = forward_messages(inbound_receiver, outbound_sender, create_capture()) => result,
            result = forward_messages(outbound_receiver, inbound_sender, create_capture()) => result,
        }
    }
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    capture: Arc<Mutex<Vec<u8>>>,
) -> Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let byte_count @ 1.. = reader.read(&mut buffer).await? {
        capture.lock().extend(&buffer[..byte_count]);
        writer.write_all(&buffer[..byte_count]).await?;
        writer.flush().await?;
    }
    Ok(())
}

async fn forward_messages(
    mut receiver: impl Receiver,
    mut sender: impl Sender,
    capture: Arc<Mutex<Vec<u8>>>,
) -> Result<()> {
    loop {
        let message = receiver.recv().await?.coalesce();
        capture.lock().extend(message.as_ref());
        sender.send(message).await?;
    }
}
