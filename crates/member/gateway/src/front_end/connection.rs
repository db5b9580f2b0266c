//! An accepted byte stream, which ends when it is evicted or its peer stops reading.

use std::{
    io::{self, IoSlice},
    net::Shutdown,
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

use super::{ConnectionSlot, InputMonitor, Protocol};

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

impl Connection {
    pub fn create_input_monitor(&self) -> InputMonitor {
        let socket = match &self.stream {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.get_ref().0,
        };
        socket.input.clone()
    }
}

/// A TCP stream whose reads and writes fail once `eviction` has completed.
pub struct Socket {
    input: InputMonitor,
    protocol: Protocol,
    eviction: oneshot::Receiver<()>,
    /// Present once the sending side is shut down: the timer that ends the shutdown, and its latest deadline.
    drain: Option<(Pin<Box<Sleep>>, Instant)>,
}

impl Socket {
    /// The kernel closes the connection if its peer accepts none of the waiting output for the protocol's write timeout.
    pub(super) fn new(
        stream: TcpStream,
        eviction: oneshot::Receiver<()>,
        protocol: Protocol,
    ) -> io::Result<Self> {
        let options = SockRef::from(&stream);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
        options.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        options.set_tcp_user_timeout(Some(protocol.get_write_timeout()))?;
        Ok(Self { input: InputMonitor::new(stream), protocol, eviction, drain: None })
    }

    /// Also registers the task of `context` to be woken by an eviction.
    fn get_stream(&mut self, context: &mut Context) -> io::Result<&TcpStream> {
        if self.eviction.is_terminated() || Pin::new(&mut self.eviction).poll(context).is_ready() {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "evicted by a newer connection"));
        }
        Ok(&self.input.stream)
    }

    fn poll_send(&mut self, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let stream = self.get_stream(context)?;
        loop {
            ready!(stream.poll_write_ready(context))?;
            match stream.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?;
        self.input.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match ready!(self.poll_send(context, slices)) {
            // The peer's remaining requests must still run, and a read fails after the last of them.
            Err(error)
                if self.protocol.outlives_peer()
                    && matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset) =>
            {
                Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()))
            }
            result => Poll::Ready(result),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.get_stream(context).map(drop))
    }

    /// Also discards the peer's remaining input. Closing a socket with unread input resets the connection, and a
    /// peer that is still sending would then never read the response that says why.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.drain.is_none() {
            SockRef::from(self.get_stream(context)?).shutdown(Shutdown::Write)?;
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
