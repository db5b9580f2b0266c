//! The listener, and the options of every socket.

use std::{collections::VecDeque, io, net::SocketAddr, os::fd::AsRawFd, sync::Arc, time::Duration};

use nix::{
    libc,
    sys::socket::{setsockopt, sockopt::AttachReusePortCbpf},
};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::{
    connection::serve_connection,
    endpoint::{Shared, TransportError},
    handshake::accept_link,
    interceptor::{DialedSocket, intercept_socket},
    peer::Direction,
    rate_limit::RateLimiter,
};

const LISTEN_BACKLOG: i32 = 1024;
/// An inbound handshake is aborted once this many later ones have started, so stalled ones block nobody.
const MAX_PENDING_HANDSHAKES: usize = 1024;
const MAX_HANDSHAKES_PER_SECOND: u64 = 1000;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The kernel closes a connection whose sent data stays unacknowledged, or whose window stays closed, this long.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a peer that this endpoint can dial. After a partition, a new connection is faster than TCP's next
/// retransmission, whose delay grows to the partition's duration.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The kernel probes a connection that has been idle this long. No process wakes up for that.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(120);
/// Keeps the backlog for a slow peer in the outbound queue, where it expires, and out of the kernel.
const MAX_UNSENT_KERNEL_BYTES: u32 = 256 << 10;

/// A port that is bound before its endpoint starts, outside any runtime.
///
/// The kernel queues the peers' connections, so each handshake starts with the endpoint instead of after a dial's backoff.
pub struct BoundPort {
    pub(crate) address: SocketAddr,
    pub(crate) listener: std::net::TcpListener,
}

impl BoundPort {
    pub fn bind(address: SocketAddr) -> Result<Self, TransportError> {
        let create_error = |source| TransportError::Listen { address, source };
        let listener = start_listening(address, false).map_err(create_error)?;
        Ok(Self { address: listener.local_addr().map_err(create_error)?, listener })
    }

    /// Returns the actual port if the requested one was 0.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    TcpListener::from_std(start_listening(address, false)?)
}

/// Listens on a port that one other process of the same user may still hold, and takes all new connections from it.
///
/// A gateway's replicas on one machine share a port in this way, since a paused one cannot close its listener.
pub fn bind_shared_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::from_std(start_listening(address, true)?)?;
    // The filter returns an index into the port's listeners, oldest first. The kernel ignores it while there is one.
    let mut filter = libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: 1 };
    let program = libc::sock_fprog { len: 1, filter: &raw mut filter };
    if let Err(error) = setsockopt(&listener, AttachReusePortCbpf, &program) {
        tracing::warn!(%address, %error, "a paused replica will keep receiving connections on the shared port");
    }
    Ok(listener)
}

fn start_listening(address: SocketAddr, is_shared: bool) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(is_shared)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Accepts a connection, but closes it and fails if it has one of the last eighth of the allowed file descriptors.
///
/// The kernel assigns the lowest free one, so those stay free for files: a node ends if it cannot write one. Cancel safe.
pub async fn accept_socket(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let (socket, address) = listener.accept().await?;
    match getrlimit(Resource::Nofile).current {
        Some(limit) if socket.as_raw_fd() as u64 >= limit - limit / 8 => {
            Err(io::Error::other(format!("the process is near its limit of {limit} open files")))
        }
        _ => Ok((socket, address)),
    }
}

fn configure_socket(socket: TcpStream) -> io::Result<TcpStream> {
    let options = SockRef::from(&socket);
    options.set_tcp_nodelay(true)?;
    options.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
    options.set_tcp_user_timeout(Some(REDIAL_TIMEOUT))?;
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME))?;
    Ok(socket)
}

pub(crate) async fn connect_socket(address: &str) -> io::Result<DialedSocket> {
    Ok(intercept_socket(address, configure_socket(TcpStream::connect(address).await?)?))
}

pub(crate) async fn accept_connections(shared: Arc<Shared>, listener: TcpListener) {
    let rate_limiter = RateLimiter::new(MAX_HANDSHAKES_PER_SECOND);
    let mut handshakes = VecDeque::<JoinHandle<()>>::new();
    loop {
        rate_limiter.acquire(1).await;
        let (socket, address) = match accept_socket(&listener).await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while let Some(oldest) = handshakes.front()
            && (oldest.is_finished() || handshakes.len() >= MAX_PENDING_HANDSHAKES)
        {
            oldest.abort();
            handshakes.pop_front();
        }
        let shared = shared.clone();
        handshakes.push_back(tokio::spawn(async move {
            if let Err(error) = accept_connection(shared, socket).await {
                tracing::debug!(%address, %error, "inbound handshake failed");
            }
        }));
    }
}

async fn accept_connection(shared: Arc<Shared>, socket: TcpStream) -> io::Result<()> {
    let handshake = accept_link(&shared, DialedSocket::Left(configure_socket(socket)?));
    let Some((key, link)) = timeout(shared.config.handshake_timeout, handshake).await?? else {
        return Ok(());
    };
    if !shared.has_address(&key)
        && let DialedSocket::Left(socket) = link.stream.get_ref().0.get_ref()
    {
        SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    }
    shared.clone().spawn_task(async move { serve_connection(&shared, key, Direction::Inbound, link).await });
    Ok(())
}
