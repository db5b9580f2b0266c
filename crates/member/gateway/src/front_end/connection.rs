//! An accepted byte stream, which ends when it is evicted or its peer stops reading.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::oneshot,
    time::{Instant, Sleep, sleep},
};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::ConnectionSlot;

/// Without these two limits, the kernel grows each of a socket's buffers to several MiB.
const MAX_UNSENT_KERNEL_BYTES: u32 = 16 << 10;
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
/// A shutdown discards input until none has arrived for this long, and for at most [`MAX_DRAIN_DURATION`].
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(30);

pub struct Connection {
    /// A write must be followed by a flush.
    pub stream: Either<Socket, TlsStream<Socket>>,
    pub slot: Arc<ConnectionSlot>,
}

/// A TCP stream whose reads and writes fail once `eviction` has completed.
pub struct Socket {
    stream: TcpStream,
    eviction: oneshot::Receiver<()>,
    /// Present once the sending side is shut down: the timer that ends the shutdown, and its latest deadline.
    drain: Option<(Pin<Box<Sleep>>, Instant)>,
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
        Ok(Self { stream, eviction, drain: None })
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

    /// Also discards the peer's remaining input. Closing a socket with unread input resets the connection, and a
    /// peer that is still sending would then never read the response that says why.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.drain.is_none() {
            ready!(self.get_stream(context)?.poll_shutdown(context))?;
            self.drain = Some((Box::pin(sleep(DRAIN_IDLE_TIMEOUT)), Instant::now() + MAX_DRAIN_DURATION));
        }
        let mut bytes = [0; 16 << 10];
        loop {
            let mut buffer = ReadBuf::new(&mut bytes);
            let read = self.as_mut().poll_read(context, &mut buffer)?;
            let (timer, max_deadline) = self.drain.as_mut().expect("the sending side is shut down");
            if read.is_pending() {
                return timer.as_mut().poll(context).map(Ok);
            }
            let now = Instant::now();
            if buffer.filled().is_empty() || now >= *max_deadline {
                return Poll::Ready(Ok(()));
            }
            timer.as_mut().reset((now + DRAIN_IDLE_TIMEOUT).min(*max_deadline));
        }
    }
}
