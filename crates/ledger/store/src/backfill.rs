//! Adds the blocks up to a store's snapshot, oldest first, so that it serves every receipt.
//!
//! They have a log of their own. Their index rows go to the tables together with the progress, so a restart only
//! repeats the blocks since the last such write.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{CertifiedBlock, Stream};
use vireo_runtime::{Log, LogError, LogOptions, LogPosition, LogReader};

use crate::{
    StoreOptions,
    certificates::append_permanent_certificate,
    codec::RecordEncoder,
    error::{Result, StoreError},
    history::{BlockLocation, RecordPosition, StreamTail},
    tables::{ONLY_KEY, Table, Tables, WriteBatch},
    writer::SharedState,
};

pub(crate) const BACKFILL_DIRECTORY: &str = "backfill";

/// The only row of [`Table::Backfill`]. A store that began at genesis has none, which equals the default.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackfillProgress {
    pub snapshot_height: u64,
    pub indexed_height: u64,
}

impl BackfillProgress {
    pub fn load(tables: &Tables) -> Result<Self> {
        Ok(tables.get_row(Table::Backfill, &ONLY_KEY)?.unwrap_or_default())
    }

    pub fn add_row(&self, batch: &mut WriteBatch) {
        batch.insert(Table::Backfill, &ONLY_KEY, self);
    }
}

/// Writes the blocks before a snapshot from any one thread, while the store executes later ones.
pub struct Backfill {
    shared: Arc<SharedState>,
    options: StoreOptions,
    log: Log,
    encoder: RecordEncoder,
    /// The last height in `log`.
    height: u64,
    /// What the tables do not index yet.
    batch: WriteBatch,
    streams: HashMap<Stream, StreamTail>,
    row_count: usize,
}

impl Backfill {
    /// Returns the reader of the backfilled blocks, and their writer unless it has nothing to add.
    pub(crate) fn open(
        directory: &Path,
        shared: Arc<SharedState>,
        options: StoreOptions,
    ) -> Result<(LogReader, Option<Self>)> {
        if shared.snapshot_height == 0 {
            return Ok((LogReader::default(), None));
        }
        let log_options = LogOptions {
            segment_bytes: options.segment_bytes,
            first_recovered_position: Some(LogPosition::MAX),
        };
        let log = Log::open_with(directory.join(BACKFILL_DIRECTORY), log_options, |_| Ok::<_, LogError>(()))?;
        let (reader, height) = (log.get_reader(), shared.backfilled_height.load(Relaxed));
        let (encoder, batch, streams) = Default::default();
        let backfill = Self { shared, options, log, encoder, height, batch, streams, row_count: 0 };
        Ok((reader, backfill.get_next_height().map(|_| backfill)))
    }

    /// Returns the height to add next, or `None` once the store serves every block.
    pub fn get_next_height(&self) -> Option<u64> {
        (self.height < self.shared.snapshot_height).then_some(self.height + 1)
    }

    /// Adds verified blocks, from [`Self::get_next_height`] on. It ignores those after the snapshot.
    pub fn add_blocks(&mut self, blocks: &[CertifiedBlock]) -> Result<()> {
        for block in blocks {
            let Some(height) = self.get_next_height() else { break };
            let header = block.certificate.header;
            if header.height != height {
                return Err(StoreError::OutOfOrder { height: header.height, local_height: self.height });
            }
            let (position, _) =
                self.encoder.append_block(&mut self.log, &self.shared.network_id, header, &block.records)?;
            let location = BlockLocation::new(
                position,
                append_permanent_certificate(&mut self.log, &block.certificate)?,
            );
            self.batch.insert(Table::Blocks, &height.to_be_bytes(), &location);
            for (index, record) in (0..).zip(&block.records) {
                for (stream, first_sequence) in record.list_positions() {
                    let create_tail = || StreamTail { first_sequence, positions: Vec::new() };
                    let tail = self.streams.entry(stream).or_insert_with(create_tail);
                    tail.positions.push(RecordPosition { height, index });
                    self.row_count += 1;
                }
            }
            (self.height, self.row_count) = (height, self.row_count + 1);
            if self.row_count >= self.options.checkpoint_rows || self.get_next_height().is_none() {
                self.write_index()?;
            }
        }
        Ok(())
    }

    fn write_index(&mut self) -> Result<()> {
        self.log.sync()?;
        let mut batch = std::mem::take(&mut self.batch);
        for (stream, tail) in self.streams.drain() {
            tail.add_rows(stream, 0..tail.positions.len(), &mut batch);
        }
        BackfillProgress { snapshot_height: self.shared.snapshot_height, indexed_height: self.height }
            .add_row(&mut batch);
        self.shared.tables.write_batch(batch)?;
        self.shared.backfilled_height.store(self.height, Relaxed);
        self.row_count = 0;
        Ok(())
    }
}
