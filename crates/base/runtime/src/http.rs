//! A small HTTP server with a thread of its own, which sleeps until a client connects.

use std::{net::SocketAddr, sync::Arc, thread::JoinHandle, time::Duration};

use anyhow::Context;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, oneshot},
};

/// A further connection is closed at once.
const MAX_CONNECTIONS: usize = 256;
const MAX_HEADER_BYTES: usize = 16 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection then ends after its current response, and after [`IDLE_TIMEOUT`] if the client does not read that.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(300);
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it closes the listener and ends every task that a handler has spawned.
pub struct HttpServer {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl HttpServer {
    /// The calling thread must be outside any async runtime.
    pub fn start(thread_name: &str, address: SocketAddr, router: Router) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { vireo_transport::bind_listener(address) });
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        runtime.spawn(accept_connections(listener, router));
        let thread = std::thread::Builder::new()
            .name(thread_name.into())
            .spawn(move || drop(runtime.block_on(stop_receiver)))?;
        Ok(Self { address, running: Some((stop_sender, thread)) })
    }

    /// Returns the bound address, which has the actual port if the requested one was 0.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

async fn accept_connections(listener: TcpListener, router: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    // A client that has shut down its sending side still reads the response.
    builder.half_close(true);
    loop {
        let Ok((stream, _)) = vireo_transport::accept_socket(&listener).await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let connection =
            builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let (_permit, mut connection) = (permit, std::pin::pin!(connection));
            if tokio::time::timeout(MAX_CONNECTION_AGE, connection.as_mut()).await.is_err() {
                connection.as_mut().graceful_shutdown();
                let _ = tokio::time::timeout(IDLE_TIMEOUT, connection).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Write, read_to_string},
        net::{Shutdown, TcpStream},
    };

    use super::*;

    #[test]
    fn answer_a_request_after_its_client_has_shut_down_the_sending_side() {
        let answer_slowly = async || tokio::time::sleep(Duration::from_millis(100)).await;
        let router = Router::new().route("/", axum::routing::get(answer_slowly));
        let server = HttpServer::start("http", ([127, 0, 0, 1], 0).into(), router).unwrap();
        let mut stream = TcpStream::connect(server.get_address()).unwrap();

        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();

        assert_eq!(read_to_string(stream).unwrap().lines().next(), Some("HTTP/1.1 200 OK"));
    }
}
