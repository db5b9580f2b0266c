//! The storage of Simplex's journal: blobs in memory, made durable by one log.
//!
//! Simplex opens a blob for each view. As a file, each would cost four syncs of metadata and seven hand-overs to a
//! blocking thread. Here a sync appends the blob's whole content, which is one page, as one entry.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{
    Blob, BufMut as _, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage as _, WriteOptions,
};
use parking_lot::Mutex;
use vireo_protocol::wire::encode;
use vireo_runtime::{Log, LogError, LogOptions};

use super::consensus::{Context, JOURNAL_PARTITION};

/// Within the directory of an epoch's journal.
pub(super) const LOG_DIRECTORY: &str = "log";
const SEGMENT_BYTES: u32 = if cfg!(test) { 1 << 10 } else { 4 << 20 };
const CHUNK_BYTES: usize = 128;

/// The discriminant is the format version: a changed layout takes a new one.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum JournalEntry {
    /// `chunks` has the offset and the bytes of each part that is not all zeros.
    Content {
        name: Vec<u8>,
        length: u32,
        chunks: Vec<(u32, Vec<u8>)>,
    } = 0,
    Removal {
        name: Vec<u8>,
    } = 1,
}

#[derive(Default)]
struct StoredBlob {
    content: Arc<Mutex<Vec<u8>>>,
    /// The retention key of its latest entry.
    sequence: Option<u64>,
}

struct State {
    log: Log,
    blobs: BTreeMap<Vec<u8>, StoredBlob>,
    last_sequence: u64,
}

impl State {
    fn append_entry(&mut self, entry: &JournalEntry) -> Result<u64, LogError> {
        self.last_sequence += 1;
        self.log.append(&encode(entry), self.last_sequence)?;
        Ok(self.last_sequence)
    }
}

/// Simplex prints only an error's own message, so that includes the causes.
fn convert_error(error: LogError) -> Error {
    Error::Io(Arc::new(io::Error::other(format!("{:#}", anyhow::Error::new(error)))))
}

/// Creating or removing a blob is durable with the next sync. Until then a crash can only lose an empty blob, or
/// restore that of a pruned view.
#[derive(Clone)]
pub(super) struct JournalStorage(Arc<Mutex<State>>);

impl JournalStorage {
    pub fn open(journal_directory: &Path) -> anyhow::Result<Self> {
        let (mut blobs, mut last_sequence) = (BTreeMap::new(), 0);
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let log = Log::open_with(journal_directory.join(LOG_DIRECTORY), options, |entry| {
            last_sequence = entry.retention_key;
            match borsh::from_slice(&entry.bytes)? {
                JournalEntry::Content { name, length, chunks } => {
                    let mut content = vec![0; length as usize];
                    chunks
                        .iter()
                        .for_each(|(offset, chunk)| write_bytes(&mut content, *offset as usize, chunk));
                    blobs.insert(
                        name,
                        StoredBlob { content: Arc::new(content.into()), sequence: Some(last_sequence) },
                    )
                }
                JournalEntry::Removal { name } => blobs.remove(&name),
            };
            anyhow::Ok(())
        })?
        .recycle_segments()?;
        Ok(Self(Arc::new(Mutex::new(State { log, blobs, last_sequence }))))
    }

    /// Returns whether Simplex has written to the journal in the existing `journal_directory`, in any release.
    pub fn has_entries(journal_directory: &Path) -> anyhow::Result<bool> {
        let files = journal_directory.join(JOURNAL_PARTITION).read_dir();
        Ok(files.is_ok_and(|mut files| files.next().is_some())
            || !Self::open(journal_directory)?.list_names().is_empty())
    }

    /// Moves a journal of release 0.1, which has a file for each view, into the log.
    pub async fn import_files(&self, context: &Context) -> Result<(), Error> {
        let names = match context.scan(JOURNAL_PARTITION).await {
            Err(Error::PartitionMissing(_)) => return Ok(()),
            result => result?,
        };
        for name in names {
            let (file, length) = context.open(JOURNAL_PARTITION, &name).await?;
            let content = file.read_at(0, length as usize, ReadOptions::default()).await?;
            self.open_blob(&name).0.write_at(0, content, WriteOptions::SYNC).await?;
        }
        context.remove(JOURNAL_PARTITION, None).await
    }

    /// Opens or creates a blob, and returns it with its length.
    pub fn open_blob(&self, name: &[u8]) -> (JournalBlob, u64) {
        let content = self.0.lock().blobs.entry(name.to_vec()).or_default().content.clone();
        let length = content.lock().len() as u64;
        (JournalBlob { storage: self.clone(), name: name.to_vec(), content }, length)
    }

    pub fn remove_blob(&self, name: &[u8]) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.blobs.remove(name);
        let sequence =
            state.append_entry(&JournalEntry::Removal { name: name.to_vec() }).map_err(convert_error)?;
        let min_sequence = state.blobs.values().filter_map(|blob| blob.sequence).fold(sequence, u64::min);
        state.log.prune(min_sequence).map_err(convert_error)
    }

    pub fn list_names(&self) -> Vec<Vec<u8>> {
        self.0.lock().blobs.keys().cloned().collect()
    }
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

pub(super) struct JournalBlob {
    storage: JournalStorage,
    name: Vec<u8>,
    content: Arc<Mutex<Vec<u8>>>,
}

impl JournalBlob {
    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        let content = self.content.lock();
        let bytes = content.get(offset as usize..).and_then(|suffix| suffix.get(..length));
        bytes.map(<[u8]>::to_vec).ok_or(Error::BlobInsufficientLength)
    }

    fn create_entry(&self) -> JournalEntry {
        let content = self.content.lock();
        let chunks = ((0..).step_by(CHUNK_BYTES).zip(content.chunks(CHUNK_BYTES)))
            .filter(|(_, chunk)| **chunk != [0; CHUNK_BYTES])
            .map(|(offset, chunk)| (offset, chunk.to_vec()));
        JournalEntry::Content {
            name: self.name.clone(),
            length: content.len() as u32,
            chunks: chunks.collect(),
        }
    }
}

impl Blob for JournalBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        // The journal reads into single buffers.
        let mut buffer = buffers.into().try_into_single().map_err(|_| Error::ReadFailed)?;
        buffer.clear();
        buffer.put_slice(&self.read_bytes(offset, length)?);
        Ok(buffer.into())
    }

    async fn read_at(&self, offset: u64, length: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        self.read_bytes(offset, length).map(IoBufsMut::from)
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        write_bytes(&mut self.content.lock(), offset as usize, buffers.into().coalesce().as_ref());
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.content.lock().resize(length as usize, 0);
        Ok(())
    }

    /// Blocks Simplex's thread, which can send no vote before the sync anyway.
    async fn sync(&self) -> Result<(), Error> {
        let entry = self.create_entry();
        let mut state = self.storage.0.lock();
        if state.blobs.contains_key(&self.name) {
            let sequence = Some(state.append_entry(&entry).map_err(convert_error)?);
            state.blobs.insert(self.name.clone(), StoredBlob { content: self.content.clone(), sequence });
        }
        state.log.sync().map_err(convert_error)
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, tokio::Runner};

    use super::*;
    use crate::node::consensus::create_runtime_config;

    fn create_page(byte: u8) -> Vec<u8> {
        [vec![byte; 200], vec![0; 3_884], vec![byte; 12]].concat()
    }

    fn read_blobs(directory: &Path) -> Vec<(Vec<u8>, Vec<u8>)> {
        let storage = JournalStorage::open(directory).unwrap();
        let read_blob = |name: Vec<u8>| {
            let (blob, length) = storage.open_blob(&name);
            (name, blob.read_bytes(0, length as usize).unwrap())
        };
        storage.list_names().into_iter().map(read_blob).collect()
    }

    #[tokio::test]
    async fn recover_the_synced_content_of_retained_blobs_and_prune_the_others() {
        let directory = tempfile::tempdir().unwrap();
        for view in 1..=40 {
            let storage = JournalStorage::open(directory.path()).unwrap();
            if view > 8 {
                storage.remove_blob(&[view - 8]).unwrap();
            }
            let (blob, _) = storage.open_blob(&[view]);
            blob.write_at(0, vec![u8::MAX; 5_000], WriteOptions::SYNC).await.unwrap();
            blob.resize(0).await.unwrap();
            blob.write_at(0, create_page(view), WriteOptions::default()).await.unwrap();
            blob.sync().await.unwrap();
        }
        assert_eq!(
            read_blobs(directory.path()),
            Vec::from_iter((33..=40).map(|view| (vec![view], create_page(view))))
        );
        assert!(directory.path().join(LOG_DIRECTORY).read_dir().unwrap().count() <= 16);
    }

    #[test]
    fn report_the_cause_of_a_failed_write() {
        let error = LogError::Io { path: "log".into(), source: io::ErrorKind::StorageFull.into() };
        assert_eq!(convert_error(error).to_string(), "io error: cannot access log: no storage space");
    }

    #[test]
    fn import_the_files_of_a_released_journal() {
        let directory = tempfile::tempdir().unwrap();
        Runner::new(create_runtime_config(directory.path())).start(async |context| {
            let (file, _) = context.open(JOURNAL_PARTITION, &[7]).await.unwrap();
            file.write_at(0, create_page(7), WriteOptions::SYNC).await.unwrap();
            drop(file);
            JournalStorage::open(directory.path()).unwrap().import_files(&context).await.unwrap();
        });
        assert_eq!(read_blobs(directory.path()), [(vec![7], create_page(7))]);
        assert!(!directory.path().join(JOURNAL_PARTITION).exists());
    }
}
