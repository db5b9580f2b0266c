//! Accepts the connections of a front end, with TLS if the gateway has a certificate.

use std::{
    io,
    net::SocketAddr,
    path::Path,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::Context as _;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::either::Either;

/// The limit of each front end. A further connection is closed at once.
pub const MAX_CONNECTIONS: usize = 8192;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    permits: Arc<Semaphore>,
    handshakes: JoinSet<io::Result<(Connection, SocketAddr)>>,
}

impl Listener {
    /// Listens on the current Tokio runtime. `tls_files` are the certificate chain and the private key, in PEM.
    pub fn bind(address: SocketAddr, tls_files: Option<(&Path, &Path)>) -> anyhow::Result<Self> {
        let tls = tls_files.map(|(certificate_file, key_file)| load_acceptor(certificate_file, key_file));
        let tls = tls.transpose()?;
        let socket =
            vireo_transport::bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self {
            socket,
            tls,
            permits: Arc::new(Semaphore::new(MAX_CONNECTIONS)),
            handshakes: JoinSet::new(),
        })
    }

    /// Exports the number of open connections under the label `protocol`, for as long as the result lives.
    pub(crate) fn register_metrics(&self, protocol: &'static str) -> vireo_runtime::MetricsSource {
        let permits = self.permits.clone();
        vireo_runtime::MetricsSource::register(move |report| {
            let count = [(protocol, MAX_CONNECTIONS - permits.available_permits())];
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
                result = self.socket.accept() => match result {
                    Ok((stream, address)) => self.start_handshake(stream, address),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream, address: SocketAddr) {
        let Ok(_permit) = self.permits.clone().try_acquire_owned() else {
            return tracing::debug!(%address, MAX_CONNECTIONS, "refusing a connection");
        };
        let tls = self.tls.clone();
        self.handshakes.spawn(async move {
            stream.set_nodelay(true)?;
            let stream = match tls {
                Some(tls) => {
                    Either::Right(tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??)
                }
                None => Either::Left(stream),
            };
            Ok((Connection { stream, _permit }, address))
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

/// An accepted byte stream. A write must be followed by a flush.
pub struct Connection {
    stream: Either<TcpStream, TlsStream<TcpStream>>,
    _permit: OwnedSemaphorePermit,
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
