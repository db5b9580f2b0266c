//! The layer between TLS and a socket, which saves system calls without keeping a buffer for each connection.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    ops::Range,
    pin::Pin,
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// rustls reads 4 KiB at a time, which without a buffer is as many system calls.
const READ_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// The thread's connections take turns with one buffer, which therefore stays in the CPU's cache.
    static SPARE_BUFFER: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

/// Holds a read buffer only while it has unread bytes.
#[derive(Debug)]
pub struct BufferedSocket<S> {
    socket: S,
    unread: Option<(Box<[u8]>, Range<usize>)>,
}

impl<S> BufferedSocket<S> {
    pub(crate) fn new(socket: S) -> Self {
        Self { socket, unread: None }
    }

    pub(crate) fn get_ref(&self) -> &S {
        &self.socket
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for BufferedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (buffer, mut range, result) = match self.unread.take() {
            Some((buffer, range)) => (buffer, range, Poll::Ready(Ok(()))),
            None => {
                let mut buffer = SPARE_BUFFER.take().unwrap_or_else(|| vec![0; READ_BUFFER_BYTES].into());
                let mut read_buffer = ReadBuf::new(&mut buffer);
                let result = Pin::new(&mut self.socket).poll_read(context, &mut read_buffer);
                let range = 0..read_buffer.filled().len();
                (buffer, range, result)
            }
        };
        let byte_count = range.len().min(output.remaining());
        output.put_slice(&buffer[range.start..][..byte_count]);
        range.start += byte_count;
        if range.is_empty() {
            SPARE_BUFFER.set(Some(buffer));
        } else {
            self.unread = Some((buffer, range));
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BufferedSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    /// Sends a single TLS record with `send`, which unlike `writev` bypasses the kernel's file layer.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [bytes] => self.poll_write(context, bytes),
            _ => Pin::new(&mut self.socket).poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn keep_the_unread_bytes_of_interleaved_sockets_apart() {
        let mut sockets = [&[1, 2, 3][..], &[4, 5, 6]].map(BufferedSocket::new);
        let mut bytes = Vec::new();
        for index in [0, 1, 1, 0, 0, 1] {
            bytes.push(sockets[index].read_u8().await.unwrap());
        }
        assert_eq!(bytes, [1, 4, 5, 2, 3, 6]);
        for socket in &mut sockets {
            assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
            assert!(socket.unread.is_none());
        }
    }
}
