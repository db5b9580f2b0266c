//! Shares the current [`Links`] with the relays in every node's process.
//!
//! Each revision is a file, and a [`CounterFile`] holds the latest one's number. A relay reads that counter before
//! it forwards anything, so a fault is in force in every process as soon as it is published.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use vireo_runtime::{read_json, write_json};

use super::{CounterFile, links::Links};

const COUNTER_FILE_NAME: &str = "links-revision";
/// How often a process with a cut link checks whether it has healed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct LinkTable {
    directory: PathBuf,
    revision_file: CounterFile,
    /// The latest revision that this process has read.
    cache: Mutex<(i64, Arc<Links>)>,
    /// Its holder polls for all of the process's waiting relays.
    poll_lock: tokio::sync::Mutex<()>,
}

fn get_revision_path(directory: &Path, revision: i64) -> PathBuf {
    directory.join(format!("links-{revision}.json"))
}

impl LinkTable {
    pub fn create(directory: &Path, links: &Links) -> Result<Self> {
        write_json(get_revision_path(directory, 0), links)?;
        Self::load(directory, CounterFile::create(&directory.join(COUNTER_FILE_NAME))?)
    }

    /// Opens the table for reading.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::load(directory, CounterFile::open(&directory.join(COUNTER_FILE_NAME))?)
    }

    fn load(directory: &Path, revision_file: CounterFile) -> Result<Self> {
        let cache = Mutex::new((0, read_json::<Links>(get_revision_path(directory, 0))?.into()));
        Ok(Self { directory: directory.to_owned(), revision_file, cache, poll_lock: Default::default() })
    }

    pub fn publish_links(&self, links: &Links) -> Result<()> {
        let revision = self.revision_file.read_value() + 1;
        write_json(get_revision_path(&self.directory, revision), links)?;
        Ok(self.revision_file.write_value(revision)?)
    }

    /// Returns the latest revision's number and content.
    ///
    /// # Panics
    ///
    /// If its file cannot be read, since the scenario would otherwise go on without its fault.
    pub fn read_links(&self) -> (i64, Arc<Links>) {
        let (revision, mut cache) = (self.revision_file.read_value(), self.cache.lock());
        if cache.0 < revision {
            let links = read_json::<Links>(get_revision_path(&self.directory, revision));
            *cache = (revision, links.expect("a published revision is readable").into());
        }
        cache.clone()
    }

    /// Waits until the link between the processes with these indexes is not cut.
    pub async fn wait_until_open(&self, first_index: usize, second_index: usize) {
        loop {
            let (revision, links) = self.read_links();
            if !links.is_cut(first_index, second_index) {
                return;
            }
            let _poll_guard = self.poll_lock.lock().await;
            while self.revision_file.read_value() == revision {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
