//! A node's packs, and the only two rules under which it deletes one.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use vireo_crypto::PublicKey;
use vireo_protocol::wire::encode;
use vireo_runtime::{NodeConfig, create_private_directory, write_private_file};

use super::packs::{
    HEIGHTS_PER_PACK, PROOFS_DIRECTORY, PackError, PackWriter, get_pack_path, list_pack_indexes,
    remove_subdirectories,
};

const PROGRESS_FILE: &str = "progress";
const PROGRESS_VERSION: u32 = 1;

/// With the default value, no pack is ever deleted.
#[derive(Clone, Debug, Default)]
pub(crate) struct RetentionPolicy {
    /// A pack is deleted once all of them, if there are any, have acknowledged it.
    pub archiver_keys: Vec<PublicKey>,
    /// The oldest packs are deleted above this total, archived or not.
    pub discard_above_bytes: Option<u64>,
}

impl RetentionPolicy {
    pub fn from_config(config: &NodeConfig) -> Self {
        Self {
            archiver_keys: config.archiver_keys.clone(),
            discard_above_bytes: config.discard_proofs_above_bytes,
        }
    }
}

/// Counts of packs from index 0. A lost or stale file costs only repeated work.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Progress {
    released_count: u64,
    backfilled_count: u64,
    pruned_count: u64,
}

struct Maintenance {
    saved_progress: Progress,
    archived_heights: BTreeMap<PublicKey, u64>,
    /// The size of all packs. It is tracked only under [`RetentionPolicy::discard_above_bytes`].
    byte_count: u64,
}

pub(crate) struct ProofStore {
    directory: PathBuf,
    policy: RetentionPolicy,
    released_count: AtomicU64,
    backfilled_count: AtomicU64,
    pruned_count: AtomicU64,
    /// Held while a pack is added or deleted.
    maintenance: Mutex<Maintenance>,
}

fn read_progress(path: &Path) -> anyhow::Result<Progress> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Progress::default()),
        result => result?,
    };
    let mut remainder = &bytes[..];
    let version = u32::deserialize(&mut remainder)?;
    ensure!(version == PROGRESS_VERSION, "it has format version {version}, expected {PROGRESS_VERSION}");
    Ok(borsh::from_slice(remainder)?)
}

impl ProofStore {
    pub fn open(data_directory: &Path, policy: RetentionPolicy) -> anyhow::Result<Self> {
        let directory = data_directory.join(PROOFS_DIRECTORY);
        create_private_directory(&directory).map_err(PackError::from_io(&directory))?;
        let path = directory.join(PROGRESS_FILE);
        let progress = read_progress(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut byte_count = 0;
        if policy.discard_above_bytes.is_some() {
            for index in list_pack_indexes(&directory)? {
                byte_count += get_file_size(&get_pack_path(&directory, index?));
            }
        }
        let archived_heights = policy.archiver_keys.iter().map(|&key| (key, 0)).collect();
        Ok(Self {
            directory,
            policy,
            released_count: progress.released_count.into(),
            backfilled_count: progress.backfilled_count.into(),
            pruned_count: progress.pruned_count.into(),
            maintenance: Mutex::new(Maintenance { saved_progress: progress, archived_heights, byte_count }),
        })
    }

    pub(super) fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub(super) fn is_archiver(&self, key: &PublicKey) -> bool {
        self.policy.archiver_keys.contains(key)
    }

    pub(super) fn can_discard_proofs(&self) -> bool {
        self.policy.discard_above_bytes.is_some()
    }

    /// Returns the height up to which the pending log need not keep anything.
    pub fn get_released_height(&self) -> u64 {
        self.get_released_count() * HEIGHTS_PER_PACK
    }

    pub(super) fn get_released_count(&self) -> u64 {
        self.released_count.load(Relaxed)
    }

    pub(super) fn set_released_count(&self, count: u64) {
        self.released_count.store(count, Relaxed);
    }

    /// Returns the number of packs, from index 0, among which this node holds all of its unpruned share.
    pub(super) fn get_backfilled_count(&self) -> u64 {
        self.backfilled_count.load(Relaxed).max(self.get_pruned_count())
    }

    pub(super) fn set_backfilled_count(&self, count: u64) {
        self.backfilled_count.store(count, Relaxed);
    }

    pub(super) fn get_pruned_count(&self) -> u64 {
        self.pruned_count.load(Relaxed)
    }

    /// Returns a writer for pack `index`, or `None` if the pack would be deleted at once. Each thread must use a
    /// `thread_name` of its own.
    pub(super) fn create_writer(
        &self,
        thread_name: &str,
        index: u64,
    ) -> Result<Option<PackWriter>, PackError> {
        if self.policy.discard_above_bytes == Some(0) {
            self.pruned_count.fetch_max(index + 1, Relaxed);
        }
        let path = self.directory.join(format!(".{thread_name}"));
        (index >= self.get_pruned_count()).then(|| PackWriter::new(path, index)).transpose()
    }

    /// Adds the pack of `writer` durably, unless it is empty.
    pub(super) fn add_pack(&self, mut writer: PackWriter, is_complete: bool) -> anyhow::Result<()> {
        if writer.is_empty() {
            return Ok(());
        }
        let byte_count = writer.sync(is_complete)?;
        let mut maintenance = self.maintenance.lock();
        if writer.get_index() < self.get_pruned_count() {
            return Ok(());
        }
        let replaced_bytes = get_file_size(&get_pack_path(&self.directory, writer.get_index()));
        writer.finish(&self.directory)?;
        maintenance.byte_count = (maintenance.byte_count + byte_count).saturating_sub(replaced_bytes);
        if self.policy.discard_above_bytes.is_some_and(|limit| maintenance.byte_count > limit) {
            self.delete_packs(&mut maintenance)?;
        }
        Ok(())
    }

    /// Records that `archiver` holds every height up to `height`, and deletes what all archivers hold.
    pub(super) fn acknowledge_height(&self, archiver: &PublicKey, height: u64) -> anyhow::Result<()> {
        let mut maintenance = self.maintenance.lock();
        let Some(archived_height) = maintenance.archived_heights.get_mut(archiver) else { return Ok(()) };
        *archived_height = height;
        let count = maintenance.archived_heights.values().min().map_or(0, |height| height / HEIGHTS_PER_PACK);
        if self.pruned_count.fetch_max(count, Relaxed) < count {
            self.delete_packs(&mut maintenance)?;
        }
        Ok(())
    }

    fn delete_packs(&self, maintenance: &mut Maintenance) -> Result<(), PackError> {
        for index in list_pack_indexes(&self.directory)? {
            let index = index?;
            let is_above_limit =
                self.policy.discard_above_bytes.is_some_and(|limit| maintenance.byte_count > limit);
            if index >= self.get_pruned_count() && !is_above_limit {
                break;
            }
            self.pruned_count.fetch_max(index + 1, Relaxed);
            let path = get_pack_path(&self.directory, index);
            maintenance.byte_count = maintenance.byte_count.saturating_sub(get_file_size(&path));
            fs::remove_file(&path).map_err(PackError::from_io(&path))?;
        }
        remove_subdirectories(&self.directory, self.get_pruned_count())
    }

    pub(super) fn save_progress(&self) -> anyhow::Result<()> {
        let progress = Progress {
            released_count: self.get_released_count(),
            backfilled_count: self.get_backfilled_count(),
            pruned_count: self.get_pruned_count(),
        };
        let mut maintenance = self.maintenance.lock();
        if maintenance.saved_progress != progress {
            write_private_file(self.directory.join(PROGRESS_FILE), &encode(&(PROGRESS_VERSION, progress)))?;
            maintenance.saved_progress = progress;
        }
        Ok(())
    }
}

fn get_file_size(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

#[cfg(test)]
mod tests {
    use vireo_protocol::EncodedSubmission;

    use super::*;
    use crate::{
        Block,
        history::{BlockProofs, Pack},
        test_support::create_digest,
    };

    const SUBMISSION_BYTES: usize = 10_000;

    fn create_proofs(height: u64) -> BlockProofs {
        let encoded = EncodedSubmission(vec![height as u8; SUBMISSION_BYTES].into());
        let submissions = vec![encoded.compute_digest()];
        let block = Block {
            view: height,
            parent: create_digest(height),
            height,
            wall_time_ms: 0,
            certified_height: 0,
            submissions,
        };
        BlockProofs { block, submissions: vec![encoded] }
    }

    /// Adds packs 0 to 9, each with the proofs of its third height.
    fn create_store(directory: &Path, policy: RetentionPolicy) -> ProofStore {
        let store = ProofStore::open(directory, policy).unwrap();
        for index in 0..10 {
            let Some(mut writer) = store.create_writer("test", index).unwrap() else { continue };
            writer.add_proofs(&create_proofs(index * HEIGHTS_PER_PACK + 3)).unwrap();
            store.add_pack(writer, true).unwrap();
        }
        store
    }

    fn list_packs(store: &ProofStore) -> Vec<u64> {
        list_pack_indexes(&store.directory).unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn delete_nothing_by_default() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path(), RetentionPolicy::default());
        store.acknowledge_height(&PublicKey([1; 32]), u64::MAX).unwrap();
        assert_eq!(list_packs(&store), Vec::from_iter(0..10));
        assert_eq!(Pack::read_height(&store.directory, 19).unwrap(), Some(create_proofs(19)));
        for height in [0, 18, 20, 1_000, u64::MAX] {
            assert_eq!(Pack::read_height(&store.directory, height).unwrap(), None);
        }
    }

    #[test]
    fn delete_only_whole_packs_that_every_archiver_has_acknowledged() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|byte| PublicKey([byte; 32])));
        let policy = RetentionPolicy { archiver_keys: keys[..2].to_vec(), discard_above_bytes: None };
        let store = create_store(directory.path(), policy.clone());
        store.acknowledge_height(&keys[0], 1_000).unwrap();
        store.acknowledge_height(&keys[2], 1_000).unwrap();
        assert_eq!(list_packs(&store), Vec::from_iter(0..10));
        store.acknowledge_height(&keys[1], 4 * HEIGHTS_PER_PACK - 1).unwrap();
        assert_eq!(list_packs(&store), Vec::from_iter(3..10));
        store.save_progress().unwrap();
        assert_eq!(list_packs(&create_store(directory.path(), policy)), Vec::from_iter(3..10));
    }

    #[test]
    fn discard_the_oldest_packs_above_an_explicit_limit() {
        for (limit, expected) in [(0, 0..0), (SUBMISSION_BYTES as u64 * 7 / 2, 7..10)] {
            let directory = tempfile::tempdir().unwrap();
            let policy = RetentionPolicy { archiver_keys: Vec::new(), discard_above_bytes: Some(limit) };
            assert_eq!(list_packs(&create_store(directory.path(), policy)), Vec::from_iter(expected));
        }
    }
}
