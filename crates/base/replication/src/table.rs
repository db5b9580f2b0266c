//! The table of rows, in an LSM tree. A put is durable once it is applied, so a start never truncates the table: it is
//! at least as new as the logs, and the operations that are applied again bring it to the same state.

use std::{
    fs::File,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    thread::JoinHandle,
};

use parking_lot::RwLock;
use vireo_lsm::{Tree, TreeError, TreeFile, TreeSettings, list_tree_files};
use vireo_runtime::{Rows, TABLE_DIRECTORY, TableReader, create_private_directory};

use crate::{StorageError, storage::spawn_thread};

const SETTINGS: TreeSettings = TreeSettings {
    cache_bytes: 16 << 20,
    filter_bits_per_key: 14.0,
    pins_filters: false,
    max_unmerged_run_count: 4,
};
/// A put waits for the merges at this many runs, since each slows every read.
const MAX_UNMERGED_RUNS: usize = 16;

struct Reader {
    directory: PathBuf,
    /// `None` once the table is closed. The reader's session has then ended, so no output of its core is sent.
    tree: Option<Tree>,
}

impl Reader {
    fn expect_success<T, E: std::fmt::Display>(&self, result: Result<T, E>) -> T {
        result.unwrap_or_else(|error| panic!("cannot read {}: {error}", self.directory.display()))
    }
}

impl TableReader for Reader {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.expect_success(self.tree.as_ref()?.get_value(key)).map(|value| value.to_vec())
    }

    fn list_rows(&self, range: RangeInclusive<Vec<u8>>, max_count: usize) -> Rows {
        let Some(tree) = &self.tree else { return Rows::new() };
        let rows = tree.scan_range(range).take(max_count).map(|row| self.expect_success(row));
        rows.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
    }
}

pub(crate) struct Table {
    reader: Arc<RwLock<Reader>>,
    merger: Option<JoinHandle<Result<(), TreeError>>>,
}

impl Table {
    pub fn open(data_directory: &Path) -> Result<Self, StorageError> {
        let directory = data_directory.join(TABLE_DIRECTORY);
        create_private_directory(&directory).map_err(StorageError::from_io(&directory))?;
        let tree = Some(Tree::open(&directory, &SETTINGS)?);
        Ok(Self { reader: Arc::new(RwLock::new(Reader { directory, tree })), merger: None })
    }

    pub fn share_reader(&self) -> Arc<dyn TableReader> {
        self.reader.clone()
    }

    /// Writes `rows` atomically and durably. Another thread then merges runs.
    pub fn put_rows(&mut self, rows: &Rows) -> Result<(), StorageError> {
        let tree = self.reader.read().tree.clone().ok_or(StorageError::Stopped)?;
        tree.ingest_rows(rows.iter().map(|(key, value)| (key[..].into(), Some(value[..].into()))))
            .map_err(TreeError::from)?;
        if self.merger.as_ref().is_none_or(JoinHandle::is_finished)
            || tree.count_unmerged_runs() >= MAX_UNMERGED_RUNS
        {
            self.wait_for_merges()?;
            self.merger = Some(spawn_thread("table-merge", move || Ok(tree.merge_runs()?))?);
        }
        Ok(())
    }

    fn wait_for_merges(&mut self) -> Result<(), StorageError> {
        let Some(merger) = self.merger.take() else { return Ok(()) };
        Ok(merger.join().map_err(|_| StorageError::Stopped)??)
    }

    /// Returns the table's files, which stay readable when a later merge deletes them.
    pub fn open_files(&mut self) -> Result<Vec<(TreeFile, File)>, StorageError> {
        self.wait_for_merges()?;
        let directory = &self.reader.read().directory;
        let open_file = |name: TreeFile| {
            let path = name.get_path(directory);
            Ok((name, File::open(&path).map_err(StorageError::from_io(&path))?))
        };
        list_tree_files(directory)?.into_iter().map(open_file).collect()
    }

    /// Must precede a replacement of the directory, because the tree opens and deletes its files by path.
    pub fn close(&mut self) -> Result<(), StorageError> {
        let result = self.wait_for_merges();
        self.reader.write().tree = None;
        result
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!(error = &error as &dyn std::error::Error, "a merge of the table has failed");
        }
    }
}
