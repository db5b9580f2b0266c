//! An accepted byte stream, which ends when it is evicted or its peer stops reading.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::oneshot,
};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::ConnectionSlot;

/// Without these two limits, the kernel grows each of a socket's buffers to several MiB.
const MAX_UNSENT_KERNEL_BYTES: u32 = 16 << 10;
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

pub struct Connection {
    /// A write must be followed by a flush.
    pub stream: Either<Socket, TlsStream<Socket>>,
    pub slot: Arc<ConnectionSlot>,
}

/// A TCP stream whose reads and writes fail once `eviction` has completed.
pub struct Socket {
    stream: TcpStream,
    eviction: oneshot::Receiver<()>,
}

impl Socket {
    /// The kernel closes the connection if its peer accepts none of the waiting output for `write_timeout`.
    pub(super) fn new(
        stream: TcpStream,
        eviction: oneshot::Receiver<()>,
        write_timeout: Duration,
    ) -> io::Result<Self> {
        let options = SockRef::from(&stream);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
        options.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        options.set_tcp_user_timeout(Some(write_timeout))?;
        Ok(Self { stream, eviction })
    }

    /// Also registers the task of `context` to be woken by an eviction.
    fn get_stream(&mut self, context: &mut Context) -> io::Result<Pin<&mut TcpStream>> {
        if self.eviction.is_terminated() || Pin::new(&mut self.eviction).poll(context).is_ready() {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "evicted by a newer connection"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_shutdown(context)
    }
}
