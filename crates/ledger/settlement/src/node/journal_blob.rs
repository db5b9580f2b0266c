//! A file of Simplex's journal, whose syncs pass the process's [`vireo_runtime::SyncThrottle`] like those of its logs.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use vireo_runtime::reserve_sync_delay;

pub(super) struct JournalBlob<B>(pub B);

async fn wait_for_throttle() {
    if let Some(delay) = reserve_sync_delay() {
        tokio::time::sleep(delay).await;
    }
}

impl<B: Blob> Blob for JournalBlob<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at_buf(offset, length, buffers, options).await
    }

    async fn read_at(&self, offset: u64, length: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        self.0.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        if options.contains(WriteOptions::SYNC) {
            wait_for_throttle().await;
        }
        self.0.write_at(offset, buffers, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.0.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        wait_for_throttle().await;
        self.0.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        wait_for_throttle().await;
        self.0.start_sync().await
    }
}
