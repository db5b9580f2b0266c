//! Accepts the connections of a front end, with TLS if the gateway has a certificate.

use std::{io, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::Context as _;
use futures_util::future::OptionFuture;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use vireo_runtime::NodeConfig;
use vireo_transport::{accept_socket, bind_listener, bind_shared_listener};

use super::{Connection, Protocol, Socket, arrival_clock::enable_timestamps, slots::SlotTable};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    shared_socket: Option<TcpListener>,
    tls: Option<TlsAcceptor>,
    protocol: Protocol,
    slots: SlotTable,
    handshakes: JoinSet<io::Result<(Connection, SocketAddr)>>,
}

impl Listener {
    /// Listens on the current Tokio runtime. `tls_files` are the certificate chain and the private key, in PEM.
    pub fn bind(
        protocol: Protocol,
        address: SocketAddr,
        tls_files: Option<(&Path, &Path)>,
    ) -> anyhow::Result<Self> {
        let tls = tls_files.map(|(certificate_file, key_file)| load_acceptor(certificate_file, key_file));
        let tls = tls.transpose()?;
        let socket = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        enable_timestamps(&socket)?;
        Ok(Self {
            socket,
            shared_socket: None,
            tls,
            protocol,
            slots: SlotTable::new(protocol.get_max_connections_per_member()),
            handshakes: JoinSet::new(),
        })
    }

    /// Also listens on the protocol's shared address in `config`, if it has one.
    pub fn with_shared_address(self, config: &NodeConfig) -> anyhow::Result<Self> {
        let address = match self.protocol {
            Protocol::Rest => config.shared_rest_address,
            Protocol::Fix => config.shared_fix_address,
        };
        let bind_socket =
            |address| bind_shared_listener(address).with_context(|| format!("cannot listen on {address}"));
        let shared_socket = address.map(bind_socket).transpose()?;
        shared_socket.iter().try_for_each(enable_timestamps)?;
        Ok(Self { shared_socket, ..self })
    }

    /// Exports the number of open connections, for as long as the result lives.
    pub(crate) fn register_metrics(&self) -> vireo_runtime::MetricsSource {
        let (protocol, slots): (&str, _) = (self.protocol.into(), self.slots.clone());
        vireo_runtime::MetricsSource::register(move |report| {
            let count = [(protocol, slots.count_connections())];
            report.add_gauges("vireo_gateway_connections", "Open connections of members", "protocol", count);
        })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Waits for a connection that has completed its handshake. Handshakes run concurrently. Cancel safe.
    pub async fn accept_connection(&mut self) -> (Connection, SocketAddr) {
        loop {
            tokio::select! {
                Some(Ok(result)) = self.handshakes.join_next() => match result {
                    Ok(accepted) => return accepted,
                    Err(error) => tracing::debug!(%error, "a handshake failed"),
                },
                result = accept_socket(&self.socket) => self.handle_accepted(result).await,
                Some(result) = OptionFuture::from(self.shared_socket.as_ref().map(accept_socket)) => {
                    self.handle_accepted(result).await;
                }
            }
        }
    }

    async fn handle_accepted(&mut self, result: io::Result<(TcpStream, SocketAddr)>) {
        match result {
            Ok((stream, address)) => self.start_handshake(stream, address),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream, address: SocketAddr) {
        let (slot, eviction) = self.slots.allocate_slot(address.ip());
        let (tls, protocol) = (self.tls.clone(), self.protocol);
        self.handshakes.spawn(async move {
            let stream = Socket::new(stream, eviction, protocol)?;
            let stream = match tls {
                Some(tls) => {
                    Either::Right(tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??)
                }
                None => Either::Left(stream),
            };
            Ok((Connection { stream, slot: Arc::new(slot) }, address))
        });
    }
}

fn load_acceptor(certificate_file: &Path, key_file: &Path) -> anyhow::Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read tls_certificate_file {}", certificate_file.display()))?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .with_context(|| format!("cannot read tls_key_file {}", key_file.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key);
    Ok(Arc::new(config.context("tls_certificate_file does not match tls_key_file")?).into())
}
