//! A file that a thread of its own writes, so that a busy disk does not delay the caller.

use std::{
    fs::File,
    io::{self, Write},
    mem,
    path::Path,
    sync::mpsc::{self, SyncSender},
    thread::{self, JoinHandle},
};

const CHUNK_BYTES: usize = 256 << 10;
/// A write blocks while this many chunks wait for the disk.
const MAX_QUEUED_CHUNKS: usize = 512;

/// Dropping it writes what is buffered, but only [`BackgroundFile::close`] reports an error in doing so.
pub(crate) struct BackgroundFile {
    chunk: Vec<u8>,
    writer: Option<WriterThread>,
}

struct WriterThread {
    sender: SyncSender<Vec<u8>>,
    thread: JoinHandle<io::Result<()>>,
}

impl BackgroundFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = File::create(path)?;
        let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNKS);
        let thread = thread::Builder::new()
            .name("file-writer".into())
            .spawn(move || receiver.iter().try_for_each(|chunk| file.write_all(&chunk)))?;
        Ok(Self { chunk: Vec::with_capacity(CHUNK_BYTES), writer: Some(WriterThread { sender, thread }) })
    }

    /// Waits until everything is written.
    pub fn close(&mut self) -> io::Result<()> {
        let WriterThread { sender, thread } =
            self.writer.take().ok_or_else(|| io::Error::other("the file is closed"))?;
        // The send fails only after the thread has failed, and the join then returns the cause.
        let _ = sender.send(mem::take(&mut self.chunk));
        drop(sender);
        thread.join().map_err(|_| io::Error::other("the file's writer thread panicked"))?
    }
}

impl Write for BackgroundFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() + bytes.len() > CHUNK_BYTES {
            self.flush()?;
        }
        self.chunk.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    /// Hands the buffered bytes to the thread, without waiting for them to be written.
    fn flush(&mut self) -> io::Result<()> {
        let chunk = mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_BYTES));
        match &self.writer {
            Some(writer) if writer.sender.send(chunk).is_ok() => Ok(()),
            _ => self.close(),
        }
    }
}

impl Drop for BackgroundFile {
    fn drop(&mut self) {
        let _ = self.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_every_chunk_in_order_before_drop_returns() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        let expected: Vec<u8> = (0..CHUNK_BYTES as u32).flat_map(u32::to_le_bytes).collect();
        let mut file = BackgroundFile::create(&path).unwrap();
        expected.chunks(1000).for_each(|bytes| file.write_all(bytes).unwrap());
        drop(file);
        assert!(std::fs::read(path).unwrap() == expected);
    }
}
