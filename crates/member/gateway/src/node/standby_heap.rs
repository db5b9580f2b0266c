//! Keeps enough touched memory free in a standby for its takeover.
//!
//! On a virtual machine, page faults took most of the time in which a busy gateway rebuilds its state. The allocator
//! returns no memory, so a standby can take them earlier. See `journal/site-loss.md`.

use std::{fs, hint::black_box, io, path::Path, thread};

use vireo_runtime::LogOptions;

use crate::storage::LOG_DIRECTORY;

/// A takeover allocates about this multiple of the log's live entries.
const HEAP_BYTES_PER_LOG_BYTE: u64 = 6;
/// The allocator serves it from its shared arenas, where any thread finds it again.
const BLOCK_BYTES: u32 = 4 << 20;

#[derive(Default)]
pub(super) struct StandbyHeap {
    prefaulted_bytes: u32,
}

impl StandbyHeap {
    pub fn prefault_for_log(&mut self, data_directory: &Path) -> io::Result<()> {
        let files = fs::read_dir(data_directory.join(LOG_DIRECTORY))?;
        let log_bytes = files.map(|file| Ok(file?.metadata()?.len())).sum::<io::Result<_>>()?;
        let Some(byte_count) = self.raise_size(log_bytes) else { return Ok(()) };
        let blocks = (0..byte_count.div_ceil(BLOCK_BYTES)).map(|_| vec![1u8; BLOCK_BYTES as usize]);
        thread::Builder::new()
            .name("prefault".into())
            .spawn(|| drop(black_box(Vec::from_iter(blocks))))
            .map(drop)
    }

    /// Returns the bytes to prefault, if those have grown by over a quarter.
    fn raise_size(&mut self, log_bytes: u64) -> Option<u32> {
        // Even a quiet gateway's log has up to a segment of obsolete entries.
        let live_bytes = log_bytes.saturating_sub(LogOptions::default().segment_bytes.into());
        let byte_count = u32::try_from(live_bytes * HEAP_BYTES_PER_LOG_BYTE).unwrap_or(u32::MAX);
        (byte_count > self.prefaulted_bytes.saturating_add(self.prefaulted_bytes / 4)).then(|| {
            self.prefaulted_bytes = byte_count;
            byte_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefault_only_beyond_one_segment_and_after_a_growth_of_a_quarter() {
        let mut heap = StandbyHeap::default();
        let sizes_mib =
            [15, 36, 40, 20, 46].map(|log_mib| heap.raise_size(log_mib << 20).map(|bytes| bytes >> 20));
        assert_eq!(sizes_mib, [None, Some(120), None, None, Some(180)]);
    }
}
