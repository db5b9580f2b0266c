//! A JSON response that is sent while it is serialized, so that its size takes no memory.

use std::{
    io::{self, BufWriter, Write},
    sync::Arc,
};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
};

const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUEUED_CHUNKS: usize = 4;

/// Holds one of `jobs` except while it waits for its reader, so a slow reader delays no other report.
struct ChunkWriter {
    sender: mpsc::Sender<io::Result<Vec<u8>>>,
    jobs: Arc<Semaphore>,
    permit: Option<OwnedSemaphorePermit>,
}

impl ChunkWriter {
    fn acquire_permit(&mut self) {
        self.permit = Handle::current().block_on(self.jobs.clone().acquire_owned()).ok();
    }
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.permit = None;
        self.sender.blocking_send(Ok(bytes.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.acquire_permit();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs `write_json` on another thread, as one of `jobs`. After its error the connection closes before the body's end.
pub(crate) fn stream_json(
    jobs: Arc<Semaphore>,
    write_json: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
) -> Response {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    tokio::task::spawn_blocking(move || {
        let mut writer = ChunkWriter { sender: sender.clone(), jobs, permit: None };
        writer.acquire_permit();
        let mut writer = BufWriter::with_capacity(CHUNK_BYTES, writer);
        let result = write_json(&mut writer).and_then(|()| writer.flush());
        drop(writer);
        if let Err(error) = result {
            _ = sender.blocking_send(Err(error));
        }
    });
    let chunks = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response()
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn serve_another_response_while_one_is_unread_and_fail_a_truncated_one() {
        let (jobs, byte_count) = (Arc::new(Semaphore::new(1)), 20 << 20);
        let write_bytes = move |writer: &mut dyn Write| {
            io::copy(&mut io::Read::take(io::repeat(7), byte_count), writer).map(drop)
        };
        let [unread, other] = [(); 2].map(|()| stream_json(jobs.clone(), write_bytes).into_body());
        let truncated =
            stream_json(jobs, |writer| writer.write_all(b"{").and(Err(io::ErrorKind::Other.into())));

        for body in [other, unread] {
            assert!(to_bytes(body, usize::MAX).await.unwrap() == vec![7; byte_count as usize]);
        }
        assert!(to_bytes(truncated.into_body(), usize::MAX).await.is_err());
    }
}
