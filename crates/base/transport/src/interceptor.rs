//! The point at which a test network delays or cuts the connections that a process dials.

use std::sync::OnceLock;

use tokio::{io::DuplexStream, net::TcpStream};
use tokio_util::either::Either;

/// A dialed connection. It is always a [`TcpStream`] in a production node.
pub type DialedSocket = Either<TcpStream, DuplexStream>;

pub trait DialInterceptor: Send + Sync {
    /// Returns `socket`, which is connected to `address`, or a stream that replaces it. It runs on the dialer's runtime.
    fn intercept_socket(&self, address: &str, socket: TcpStream) -> DialedSocket;
}

static INTERCEPTOR: OnceLock<Box<dyn DialInterceptor>> = OnceLock::new();

/// # Panics
///
/// If the process already has an interceptor.
pub fn install_dial_interceptor(interceptor: Box<dyn DialInterceptor>) {
    assert!(INTERCEPTOR.set(interceptor).is_ok(), "a dial interceptor is already installed");
}

pub(crate) fn intercept_socket(address: &str, socket: TcpStream) -> DialedSocket {
    match INTERCEPTOR.get() {
        Some(interceptor) => interceptor.intercept_socket(address, socket),
        None => Either::Left(socket),
    }
}
