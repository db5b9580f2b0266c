//! The writing side of a store, and its recovery.

use std::{path::Path, sync::Arc};

use vireo_crypto::Signature;
use vireo_ledger_rules::{BlockInput, ExecutedBlock};
use vireo_protocol::{CertifiedBlock, CertifiedHeader, Configuration, Header, LedgerFork, wire::encode};
use vireo_runtime::{DirectoryLock, Log, LogEntry, LogOptions, LogPosition, LogReader, lock_directory};

use crate::{
    Backfill, StoreReader,
    certificates::{RecentCertificates, append_permanent_certificate},
    checkpoint::{Extent, LoadedCheckpoint},
    codec::{RecordDecoder, RecordEncoder},
    empty_blocks::certify_ancestors,
    entry::{Entry, Format},
    error::{Result, StoreError},
    tables::{Tables, check_snapshot_tables},
    writer::Writer,
};

pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const TABLES_DIRECTORY: &str = "tables";

/// Local settings, which affect neither the ledger nor what readers see.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// A checkpoint starts after this many changes to rows, which about 50,000 trades cause.
    pub checkpoint_rows: usize,
    /// A checkpoint also starts after this many blocks.
    pub checkpoint_blocks: u64,
    /// The size of a log file.
    pub segment_bytes: u32,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { checkpoint_rows: 500_000, checkpoint_blocks: 1_000, segment_bytes: 128 << 20 }
    }
}

/// The durable ledger. Every method blocks.
pub struct Store {
    writer: Writer,
    log: Log,
    recent_certificates: RecentCertificates,
    encoder: RecordEncoder,
    backfill: Option<Backfill>,
    /// Declared last, so that it is released last.
    _directory_lock: DirectoryLock,
}

impl Store {
    /// Returns whether `directory` holds a store, which may be empty.
    pub fn exists(directory: &Path) -> bool {
        [LOG_DIRECTORY, TABLES_DIRECTORY].iter().any(|name| directory.join(name).exists())
    }

    /// Opens or creates the store in `directory`. Everything that it recovers is durable.
    pub fn open(
        directory: impl AsRef<Path>,
        configuration: Arc<Configuration>,
    ) -> Result<(Self, StoreReader)> {
        Self::open_with(directory, configuration, StoreOptions::default())
    }

    pub fn open_with(
        directory: impl AsRef<Path>,
        configuration: Arc<Configuration>,
        options: StoreOptions,
    ) -> Result<(Self, StoreReader)> {
        let directory = directory.as_ref();
        let directory_lock = lock_directory(directory)?;
        check_snapshot_tables(directory)?;
        let tables = Tables::open(&directory.join(TABLES_DIRECTORY))?;
        let checkpoint = LoadedCheckpoint::load(&tables, &configuration)?;
        let checkpoint_height = checkpoint.state.header.height;
        let summary = checkpoint.summary.as_ref();
        let replay_position = summary.map(|summary| summary.replay_position);
        let synced_position = Extent::load(&tables)?.map(|extent| extent.synced_position);
        let mut writer = Writer::new(configuration.clone(), options, tables, checkpoint);

        let mut last_position: Option<LogPosition> = None;
        let log_options =
            LogOptions { segment_bytes: options.segment_bytes, first_recovered_position: replay_position };
        let log_reader = LogReader::default();
        let decoder = RecordDecoder::new(log_reader.clone());
        let mut log =
            Log::open_with_reader(directory.join(LOG_DIRECTORY), log_options, log_reader, |entry| {
                // Only the last segment can be unsynced, so a long replay checkpoints between segments.
                if last_position.is_some_and(|last| last.segment_index < entry.position.segment_index) {
                    writer.start_checkpoint();
                    writer.finish_checkpoint()?;
                }
                last_position = Some(entry.position);
                replay_entry(&mut writer, &decoder, checkpoint_height, entry)
            })?;
        if last_position < synced_position {
            let message = format!("the log ends before the checkpoint at height {checkpoint_height}");
            return Err(StoreError::Corrupt(message));
        }
        if last_position.is_none() {
            log.append(&encode(&Entry::Format(Format::new(&configuration))), 0)?;
            log.sync()?;
        }
        // A torn or restored log may lack the blocks of some.
        let recent_certificates = RecentCertificates::open(directory, |certificate| {
            if writer.list_uncertified_headers().next() == Some(certificate.header) {
                writer.add_certificate(certificate, None)?;
            }
            Ok(())
        })?;
        writer.publish_blocks();
        let (backfill_log, backfill) = Backfill::open(directory, writer.shared.clone(), options)?;
        let reader = StoreReader::new(writer.shared.clone(), decoder, RecordDecoder::new(backfill_log));
        Ok((
            Self {
                writer,
                log,
                recent_certificates,
                encoder: RecordEncoder::default(),
                backfill,
                _directory_lock: directory_lock,
            },
            reader,
        ))
    }

    /// Returns the writer of the blocks before this store's snapshot, once, if the store lacks any of them.
    pub fn take_backfill(&mut self) -> Option<Backfill> {
        self.backfill.take()
    }

    /// Returns the header of the latest executed or applied block. It has height 0 in a new store.
    pub fn get_executed_header(&self) -> Header {
        *self.writer.ledger.get_header()
    }

    /// Returns the height of the latest certificate that was added, whether or not it is synced.
    pub fn get_certified_height(&self) -> u64 {
        self.writer.get_certified_height()
    }

    /// Returns the headers above [`Self::get_certified_height`], lowest first.
    pub fn list_uncertified_headers(&self) -> Vec<Header> {
        self.writer.list_uncertified_headers().collect()
    }

    /// Shortens a later [`Self::execute_block`] of `input`, which need not be final. It writes nothing, and readers see nothing.
    pub fn prepare_block(&mut self, input: BlockInput<'_>) {
        self.writer.ledger.prepare_block(input);
    }

    /// Executes the next block. The node may sign the returned header only after [`Self::sync`].
    pub fn execute_block(&mut self, input: BlockInput<'_>) -> Result<Header> {
        let executed = self.writer.ledger.execute_block(input)?;
        self.append_block(executed)?;
        Ok(self.get_executed_header())
    }

    /// Adds the verified certificate of the lowest uncertified block. Readers see it after [`Self::sync`].
    ///
    /// A certificate at or below [`Self::get_certified_height`] is ignored.
    pub fn add_certificate(&mut self, certificate: CertifiedHeader) -> Result<()> {
        let header = certificate.header;
        let (height, local_height) = (header.height, self.get_certified_height());
        if height <= local_height {
            return Ok(());
        }
        let lowest_header = self.writer.list_uncertified_headers().next();
        let local_header = lowest_header.filter(|local_header| local_header.height == height);
        let local_header = local_header.ok_or(StoreError::OutOfOrder { height, local_height })?;
        if (local_header.parent, local_header.block_digest) != (header.parent, header.block_digest) {
            let network_id = self.writer.ledger.get_configuration().get_network_id();
            let (held, other_digest) =
                (local_header.compute_id(network_id), header.compute_digest(network_id));
            return Err(LedgerFork { held, other_digest }.into());
        }
        if local_header != header {
            return Err(StoreError::Diverged {
                height,
                cause: "the certified header differs from the executed one",
            });
        }
        let position = append_permanent_certificate(&mut self.log, &certificate)?;
        if position.is_none() {
            self.recent_certificates.append_certificate(&certificate)?;
        }
        self.writer.add_certificate(certificate, position)
    }

    /// Adds a verified block at the height after [`Self::get_certified_height`], executed here or not.
    pub fn apply_block(&mut self, block: &CertifiedBlock) -> Result<()> {
        let (header, local_height) = (block.certificate.header, self.get_certified_height());
        if header.height > local_height + 1 {
            return Err(StoreError::OutOfOrder { height: header.height, local_height });
        }
        if header.height > self.get_executed_header().height {
            self.check_parent(&header)?;
            let record_tree = self.writer.ledger.apply_block(block)?;
            self.append_block(ExecutedBlock { header, records: block.records.clone(), record_tree })?;
        }
        self.add_certificate(block.certificate.clone())
    }

    /// Makes every block and certificate durable, and then shows the certified blocks to readers.
    pub fn sync(&mut self) -> Result<()> {
        self.log.sync()?;
        self.recent_certificates.sync(self.writer.get_certified_height())?;
        self.writer.publish_blocks();
        self.writer.start_checkpoint();
        Ok(())
    }

    /// Writes `nullifiers` as a checkpoint would, without the blocks that consume them. `set_digest` omits them, so
    /// no other node accepts a snapshot of this store.
    #[cfg(feature = "testing")]
    pub fn load_nullifiers(
        &mut self,
        nullifiers: impl Iterator<Item = vireo_protocol::Nullifier>,
    ) -> Result<()> {
        self.writer.finish_checkpoint()?;
        let mut batch = crate::tables::WriteBatch::default();
        let rows = std::collections::BTreeSet::from_iter(nullifiers).into_iter().map(|id| (id, Some(())));
        batch.set_sorted_rows(crate::tables::Table::Nullifiers, rows);
        self.writer.ledger.get_storage_mut().reset_filter();
        self.writer.shared.tables.write_batch(batch)
    }

    /// `header` is certified, and has the height after the last executed block.
    fn check_parent(&self, header: &Header) -> Result<(), LedgerFork> {
        let held =
            self.get_executed_header().compute_id(self.writer.ledger.get_configuration().get_network_id());
        if held.height == 0 || held.digest == header.parent {
            return Ok(());
        }
        Err(LedgerFork { held, other_digest: header.parent })
    }

    fn append_block(&mut self, executed: ExecutedBlock) -> Result<()> {
        self.writer.shared.record_counts.lock().add_records(&executed.records);
        let (position, record_bytes) = self.encoder.append_block(
            &mut self.log,
            &self.writer.shared.network_id,
            executed.header,
            &executed.records,
        )?;
        self.writer.add_block(executed, record_bytes, position)
    }
}

/// Repeats the effect of `entry`, unless the checkpoint at `checkpoint_height` includes it.
fn replay_entry(
    writer: &mut Writer,
    decoder: &RecordDecoder,
    checkpoint_height: u64,
    LogEntry { position, retention_key, bytes }: LogEntry,
) -> Result<()> {
    let (header, records, record_bytes) = match Entry::decode(&bytes)? {
        Entry::Format(format) => return format.check(writer.ledger.get_configuration()),
        Entry::Dictionary(_) => return Ok(()),
        Entry::Block { header: Header { height, .. }, .. } | Entry::Certificate { height, .. }
            if height <= checkpoint_height =>
        {
            return Ok(());
        }
        Entry::IdleBlock(_) if retention_key <= checkpoint_height => return Ok(()),
        Entry::Certificate { height, signatures } => {
            return replay_certificate(writer, height, signatures, position);
        }
        Entry::Block { header, records } => {
            (header, decoder.decompress(&records)?, records.uncompressed_bytes as usize)
        }
        Entry::IdleBlock(block) => {
            (block.create_header(&writer.shared.network_id, writer.ledger.get_header()), Vec::new(), 0)
        }
    };
    let record_tree = writer.ledger.apply_records(&header, &records)?;
    writer.add_block(ExecutedBlock { header, records, record_tree }, record_bytes, position)
}

/// Certifies the block at `height`, and those before it that do not need their own signatures.
fn replay_certificate(
    writer: &mut Writer,
    height: u64,
    signatures: Vec<(u8, Signature)>,
    position: LogPosition,
) -> Result<()> {
    let mut headers =
        Vec::from_iter(writer.list_uncertified_headers().take_while(|header| header.height <= height));
    let signed_header = (headers.pop_if(|header| header.height == height))
        .filter(|_| !headers.iter().any(Header::needs_own_signatures))
        .ok_or(StoreError::OutOfOrder { height, local_height: writer.get_certified_height() })?;
    let certificate = CertifiedHeader::new(signed_header, signatures);
    for ancestor_certificate in certify_ancestors(&headers, &certificate) {
        writer.add_certificate(ancestor_certificate, None)?;
    }
    writer.add_certificate(certificate, Some(position))?;
    writer.publish_blocks();
    Ok(())
}
