//! Dates a connection's input. The kernel keeps one time for all unread bytes, so they are read as they arrive.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{Interest, ReadBuf},
    net::TcpStream,
    time::timeout,
};

use super::arrival_clock::{convert_to_instant, get_clock_id, read_dated_bytes};
use crate::api::Arrival;

/// Further input stays in the kernel, where later bytes can give it their time.
const MAX_READ_AHEAD_BYTES: usize = 16 << 10;
/// What a [`Chunk`] counts towards that limit besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 64;

struct Chunk {
    bytes: Vec<u8>,
    arrival_us: u64,
}

#[derive(Default)]
struct InputQueue {
    chunks: VecDeque<Chunk>,
    charged_bytes: usize,
    /// Whether reading ahead has met the end of input or an error.
    has_ended: bool,
    /// That of the bytes that were last delivered.
    arrival_us: u64,
}

/// Observes a connection's input without consuming it. The socket stays open while a monitor exists.
#[derive(Clone)]
pub struct InputMonitor {
    pub(super) stream: Arc<TcpStream>,
    queue: Arc<Mutex<InputQueue>>,
}

impl InputMonitor {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self { stream: Arc::new(stream), queue: Arc::default() }
    }

    /// Returns the arrival of the bytes that were last delivered. It never decreases.
    pub fn get_arrival(&self) -> Arrival {
        Arrival { clock_id: get_clock_id(), time_us: self.queue.lock().arrival_us }
    }

    /// Returns the instant of [`Self::get_arrival`].
    pub fn get_arrival_time(&self) -> Instant {
        convert_to_instant(self.queue.lock().arrival_us)
    }

    /// Returns the output of `future`, or `None` after `duration` or once the peer has closed its sending side.
    pub async fn run_until_closed<T>(
        &self,
        duration: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            result = timeout(duration, future) => result.ok(),
            // This interest includes the end of input but, unlike `READABLE`, no unread bytes, such as TLS's closing message.
            _ = self.stream.ready(Interest::PRIORITY) => None,
        }
    }

    /// Runs `future`, which must be the connection's only reader, and queues the input that it is not yet reading.
    pub async fn run_with_read_ahead<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            let output = future.as_mut().poll(context);
            if output.is_pending() {
                self.read_ahead(context);
            }
            output
        })
        .await
    }

    fn read_ahead(&self, context: &mut Context) {
        let mut queue = self.queue.lock();
        while !queue.has_ended
            && queue.charged_bytes < MAX_READ_AHEAD_BYTES
            && self.stream.poll_read_ready(context).is_ready()
        {
            let mut buffer = [0; 4 << 10];
            match self.try_read(&mut buffer) {
                Ok((byte_count @ 1.., arrival_us)) => {
                    queue.charged_bytes += byte_count + CHUNK_OVERHEAD_BYTES;
                    queue.chunks.push_back(Chunk { bytes: buffer[..byte_count].to_vec(), arrival_us });
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                _ => queue.has_ended = true,
            }
        }
    }

    fn try_read(&self, buffer: &mut [u8]) -> io::Result<(usize, u64)> {
        self.stream.try_io(Interest::READABLE, || read_dated_bytes(&self.stream, buffer))
    }

    /// Delivers bytes of one arrival time.
    pub(super) fn poll_read(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut queue = self.queue.lock();
        if let Some(Chunk { bytes, arrival_us }) = queue.chunks.front_mut() {
            let (byte_count, arrival_us) = (bytes.len().min(buffer.remaining()), *arrival_us);
            buffer.put_slice(bytes.drain(..byte_count).as_slice());
            let is_consumed = queue.chunks.pop_front_if(|chunk| chunk.bytes.is_empty()).is_some();
            queue.charged_bytes -= byte_count + usize::from(is_consumed) * CHUNK_OVERHEAD_BYTES;
            queue.arrival_us = queue.arrival_us.max(arrival_us);
            return Poll::Ready(Ok(()));
        }
        loop {
            ready!(self.stream.poll_read_ready(context))?;
            match self.try_read(buffer.initialize_unfilled()) {
                Ok((0, _)) => return Poll::Ready(Ok(())),
                Ok((byte_count, arrival_us)) => {
                    buffer.advance(byte_count);
                    queue.arrival_us = queue.arrival_us.max(arrival_us);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, net::Shutdown};

    use tokio::{net::TcpListener, time::sleep};

    use super::*;
    use crate::front_end::arrival_clock::{enable_timestamps, read_arrival_clock};

    async fn open_connection() -> (std::net::TcpStream, InputMonitor) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        enable_timestamps(&listener).unwrap();
        let peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        peer.set_nodelay(true).unwrap();
        (peer, InputMonitor::new(listener.accept().await.unwrap().0))
    }

    async fn read_bytes(input: &InputMonitor, max_count: usize) -> Vec<u8> {
        let mut bytes = vec![0; max_count];
        let mut buffer = ReadBuf::new(&mut bytes);
        poll_fn(|context| input.poll_read(context, &mut buffer)).await.unwrap();
        buffer.filled().to_vec()
    }

    async fn wait_for_queue(input: &InputMonitor, condition: impl Fn(&InputQueue) -> bool) {
        let wait_for_condition = async {
            while !condition(&input.queue.lock()) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(60), input.run_with_read_ahead(wait_for_condition)).await.unwrap();
    }

    #[tokio::test]
    async fn keep_the_time_of_a_pipelined_request_when_another_follows() {
        let (mut peer, input) = open_connection().await;
        peer.write_all(b"off").unwrap();
        wait_for_queue(&input, |queue| !queue.chunks.is_empty()).await;
        let change_us = read_arrival_clock().time_us;
        sleep(Duration::from_millis(50)).await;

        peer.write_all(b"later").unwrap();
        drop(peer);
        wait_for_queue(&input, |queue| queue.has_ended).await;

        assert_eq!([read_bytes(&input, 2).await, read_bytes(&input, 100).await], [&b"of"[..], b"f"]);
        assert!(input.get_arrival().time_us <= change_us);
        assert_eq!([read_bytes(&input, 100).await, read_bytes(&input, 100).await], [&b"later"[..], b""]);
        assert_eq!(input.queue.lock().charged_bytes, 0);
    }

    #[tokio::test]
    async fn keep_the_time_of_an_unread_request_when_its_connection_closes() {
        let (mut peer, input) = open_connection().await;
        peer.write_all(b"off").unwrap();
        input.stream.readable().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let change_us = read_arrival_clock().time_us;
        // The timestamp of the end of input must follow `change_us` by more than the error of its conversion.
        sleep(Duration::from_millis(50)).await;

        peer.shutdown(Shutdown::Write).unwrap();
        input.run_until_closed(Duration::from_secs(60), std::future::pending::<()>()).await;

        assert_eq!(read_bytes(&input, 100).await, b"off");
        assert!(input.get_arrival().time_us < change_us);
    }

    #[tokio::test]
    async fn limit_the_queue_and_deliver_the_remaining_input_in_order() {
        let (mut peer, input) = open_connection().await;
        let expected = Vec::from_iter((0..2 * MAX_READ_AHEAD_BYTES).map(|index| (index % 251) as u8));
        peer.write_all(&expected).unwrap();

        wait_for_queue(&input, |queue| queue.charged_bytes >= MAX_READ_AHEAD_BYTES).await;

        assert!(input.queue.lock().charged_bytes < expected.len());
        let mut bytes = Vec::new();
        while bytes.len() < expected.len() {
            bytes.extend(read_bytes(&input, 1_000).await);
        }
        assert_eq!(bytes, expected);
    }
}
