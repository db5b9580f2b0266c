//! Copies the state at a checkpoint to a new store, which checks it against a certified header.
//!
//! A snapshot holds no records. The new store serves the earlier ones once [`crate::Backfill`] has added them.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::Slice;
use vireo_ledger_rules::{Claim, SetElement, SetHash, StateTree};
use vireo_protocol::{CertifiedHeader, Configuration, Nullifier, StateKey, StateValue, wire::encode};
use vireo_runtime::{DirectoryLock, Log, lock_directory};

use crate::{
    Store, StoreReader,
    backfill::BackfillProgress,
    checkpoint::{CheckpointSummary, Extent, SUMMARY_KEY},
    entry::{Entry, Format},
    error::{Result, StoreError, decode},
    query::MAX_RESULT_BYTES,
    store::{LOG_DIRECTORY, TABLES_DIRECTORY},
    tables::{Table, Tables, WriteBatch},
};

pub const MAX_ROWS_PER_CHUNK: usize = 65_536;
/// Bounds the memory that a lying peer can make an import use. An account has a few state entries.
const MAX_STATE_ENTRIES: usize = 32 * MAX_ROWS_PER_CHUNK;
/// About one file of the tables. Each write lists all earlier files, so smaller ones would make the import quadratic.
const NULLIFIERS_PER_WRITE: usize = 6 * MAX_ROWS_PER_CHUNK;
const IMPORT_DIRECTORY: &str = "import";

/// A part of a snapshot. Claims, notes and nullifiers each ascend strictly across all chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    pub claims: Vec<Claim>,
    pub notes: Vec<Nullifier>,
    pub nullifiers: Vec<Nullifier>,
    pub state_entries: Vec<(StateKey, StateValue)>,
}

impl SnapshotChunk {
    pub fn count_rows(&self) -> usize {
        self.claims.len() + self.notes.len() + self.nullifiers.len() + self.state_entries.len()
    }
}

/// Reads one checkpoint while the store moves on. Its files stay on disk until this is dropped.
pub struct SnapshotExport {
    certificate: CertifiedHeader,
    max_row_count: u64,
    rows: Box<dyn Iterator<Item = Result<(Slice, Slice)>> + Send>,
}

impl StoreReader {
    /// Starts an export of the latest checkpoint, or returns `None` if there is none or a crash has interrupted it.
    pub fn export_snapshot(&self) -> Result<Option<SnapshotExport>> {
        let tables = &self.shared.tables;
        let _guard = tables.pause_writes();
        let summary = tables.get_row::<CheckpointSummary>(Table::Summary, &SUMMARY_KEY)?;
        let height = Extent::load(tables)?.map(|extent| extent.height);
        let Some(summary) = summary.filter(|summary| Some(summary.certificate.header.height) == height)
        else {
            return Ok(None);
        };
        let rows = (tables.scan_range(Table::Claims.create_range_to(Table::State)))
            .chain(tables.scan_range(Table::Nullifiers.create_range_to(Table::Nullifiers)));
        Ok(Some(SnapshotExport {
            certificate: summary.certificate,
            max_row_count: tables.count_stored_rows(),
            rows: Box::new(rows.fuse()),
        }))
    }
}

impl SnapshotExport {
    pub fn get_certificate(&self) -> &CertifiedHeader {
        &self.certificate
    }

    /// Returns an upper bound on the rows of all chunks.
    pub fn get_max_row_count(&self) -> u64 {
        self.max_row_count
    }

    /// Returns the next chunk, of about [`MAX_RESULT_BYTES`] at most, or `None` after the last.
    pub fn read_chunk(&mut self) -> Result<Option<SnapshotChunk>> {
        let (mut chunk, mut byte_count) = (SnapshotChunk::default(), 0);
        while chunk.count_rows() < MAX_ROWS_PER_CHUNK
            && byte_count < MAX_RESULT_BYTES
            && let Some(row) = self.rows.next()
        {
            let (key, value) = row?;
            byte_count += key.len() + value.len();
            match key[0] {
                table if table == Table::Claims as u8 => chunk.claims.push(decode("a claim", &value)?),
                table if table == Table::Notes as u8 => chunk.notes.push(decode("a note id", &key[1..])?),
                table if table == Table::Nullifiers as u8 => {
                    chunk.nullifiers.push(decode("a nullifier", &key[1..])?)
                }
                _ => chunk.state_entries.push(decode("a state entry", &value)?),
            }
        }
        Ok((chunk.count_rows() > 0).then_some(chunk))
    }
}

/// Builds a store from untrusted chunks. Nothing counts until [`Self::finish`] succeeds.
///
/// Only the end reveals a false snapshot, so the caller must bound the time and the bytes that it gives a peer.
pub struct SnapshotImport {
    directory: PathBuf,
    configuration: Arc<Configuration>,
    certificate: CertifiedHeader,
    tables: Tables,
    set_hash: SetHash,
    tree: StateTree,
    state_entry_count: usize,
    /// The last claim, note and nullifier so far.
    last_ids: [Option<Nullifier>; 3],
    unwritten_nullifiers: Vec<Nullifier>,
    _directory_lock: DirectoryLock,
}

fn set_ids(batch: &mut WriteBatch, table: Table, ids: Vec<Nullifier>) {
    batch.set_sorted_rows(table, ids.into_iter().map(|id| (id, Some(()))));
}

impl SnapshotImport {
    /// Starts an import into `directory`, which must hold no store. The caller must have verified `certificate`.
    pub fn begin(
        directory: impl AsRef<Path>,
        configuration: Arc<Configuration>,
        certificate: CertifiedHeader,
    ) -> Result<Self> {
        let directory = directory.as_ref().to_owned();
        let directory_lock = lock_directory(&directory)?;
        if Store::exists(&directory) {
            return Err(StoreError::AlreadyExists { path: directory });
        }
        let path = directory.join(IMPORT_DIRECTORY);
        if let Err(source) = fs::remove_dir_all(&path)
            && source.kind() != io::ErrorKind::NotFound
        {
            return Err(StoreError::Io { path, source });
        }
        Ok(Self {
            directory,
            configuration,
            certificate,
            tables: Tables::open(&path)?,
            set_hash: SetHash::default(),
            tree: StateTree::default(),
            state_entry_count: 0,
            last_ids: [None; 3],
            unwritten_nullifiers: Vec::new(),
            _directory_lock: directory_lock,
        })
    }

    pub fn add_chunk(&mut self, chunk: SnapshotChunk) -> Result<()> {
        if chunk.count_rows() > MAX_ROWS_PER_CHUNK {
            return Err(self.create_error("a chunk has too many rows"));
        }
        if chunk.count_rows() == 0 {
            return Err(self.create_error("a chunk is empty"));
        }
        self.state_entry_count += chunk.state_entries.len();
        if self.state_entry_count > MAX_STATE_ENTRIES {
            return Err(self.create_error("it has too many state entries"));
        }
        let claim_ids: Vec<_> = chunk.claims.iter().map(|claim| claim.reference.nullifier).collect();
        let id_lists = [&claim_ids, &chunk.notes, &chunk.nullifiers];
        let mut id_lists = id_lists.iter().zip(&mut self.last_ids);
        if !id_lists.all(|(ids, last_id)| ids.iter().all(|&id| last_id.replace(id) < Some(id))) {
            return Err(self.create_error("an id is repeated or out of order"));
        }
        self.set_hash.insert_all(chunk.claims.iter().map(SetElement::OpenClaim));
        self.set_hash.insert_all(chunk.notes.iter().map(SetElement::UnspentNote));
        self.set_hash.insert_all(chunk.nullifiers.iter().map(SetElement::ConsumedNullifier));
        let mut batch = WriteBatch::default();
        batch.set_sorted_rows(Table::Claims, claim_ids.into_iter().zip(chunk.claims.into_iter().map(Some)));
        set_ids(&mut batch, Table::Notes, chunk.notes);
        self.unwritten_nullifiers.extend(chunk.nullifiers);
        if self.unwritten_nullifiers.len() >= NULLIFIERS_PER_WRITE {
            set_ids(&mut batch, Table::Nullifiers, std::mem::take(&mut self.unwritten_nullifiers));
        }
        self.tree = self.tree.update(chunk.state_entries);
        self.tables.write_batch(batch)
    }

    /// Returns the imported share of the nullifiers, which come last and outnumber the other rows. They are hashes in
    /// ascending order, so the last one shows it.
    pub fn estimate_progress(&self) -> f64 {
        let [.., last_nullifier] = self.last_ids;
        last_nullifier
            .map_or(0.0, |id| f64::from(u16::from_be_bytes([id.0[0], id.0[1]])) / f64::from(u16::MAX))
    }

    /// Checks the state against the header and makes it the directory's store, ready for [`crate::Store::open`].
    pub fn finish(self) -> Result<()> {
        let header = &self.certificate.header;
        if self.tree.get_root() != header.state_root {
            return Err(self.create_error("the state entries do not match state_root"));
        }
        if self.set_hash.compute_digest() != header.set_digest {
            return Err(self.create_error("the claims, notes and nullifiers do not match set_digest"));
        }
        // A crash before the rename leaves a valid empty store.
        let format = Format::new(&self.configuration);
        let (mut log, _) = Log::open(self.directory.join(LOG_DIRECTORY))?;
        let position = log.append(&encode(&Entry::Format(format)), 0)?;
        log.sync()?;

        let Self { directory, certificate, tables, set_hash, tree, unwritten_nullifiers, .. } = self;
        let mut batch = WriteBatch::default();
        set_ids(&mut batch, Table::Nullifiers, unwritten_nullifiers);
        BackfillProgress { snapshot_height: certificate.header.height, indexed_height: 0 }
            .add_row(&mut batch);
        Extent { height: certificate.header.height, synced_position: position }.add_row(&mut batch);
        CheckpointSummary { certificate, set_hash, replay_position: position }.add_rows(format, &mut batch);
        for entry in tree.list_entries() {
            batch.insert(Table::State, &entry.0, &entry);
        }
        tables.write_batch(batch)?;
        drop(tables);
        fs::rename(directory.join(IMPORT_DIRECTORY), directory.join(TABLES_DIRECTORY))
            .and_then(|()| File::open(&directory)?.sync_all())
            .map_err(|source| StoreError::Io { path: directory, source })
    }

    fn create_error(&self, cause: &'static str) -> StoreError {
        StoreError::InvalidSnapshot { height: self.certificate.header.height, cause }
    }
}
