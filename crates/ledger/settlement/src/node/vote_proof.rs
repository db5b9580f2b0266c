//! The evidence on a node's disk that its journal holds every vote of its key. Without it, the votes count as lost.
//!
//! `ceremony create-node` starts the proof with `consensus/first-start-KEY`. An epoch's start carries it on as
//! `consensus/EPOCH/log/complete-KEY`, which covers that epoch and all later ones. That file is among the journal's
//! segments, so no volume holds one without the other, and no backup holds either.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context as _;
use vireo_crypto::PublicKey;
use vireo_runtime::{JOURNAL_DIRECTORY, NodeConfig, get_segment_path};

use super::{
    Marker,
    epochs::LEDGER_DIRECTORY,
    journal_storage::{JournalStorage, LOG_DIRECTORY},
};

const COMPLETE_PREFIX: &str = "complete-";

pub(super) struct VoteProof {
    data_directory: PathBuf,
    key: PublicKey,
    first_start: Marker,
    /// Overrides any proof.
    pub lost_votes: Marker,
}

impl VoteProof {
    pub fn new(config: &NodeConfig, key: PublicKey) -> Self {
        Self {
            data_directory: config.data_directory.clone(),
            key,
            first_start: Marker::new(config.get_first_start_file(&key)),
            lost_votes: Marker::for_lost_votes(&config.data_directory),
        }
    }

    pub fn get_journal_directory(&self, epoch: u32) -> PathBuf {
        self.data_directory.join(JOURNAL_DIRECTORY).join(epoch.to_string())
    }

    fn get_complete_marker(&self, epoch: u32) -> Marker {
        let name = format!("{COMPLETE_PREFIX}{}", self.key);
        Marker::new(self.get_journal_directory(epoch).join(LOG_DIRECTORY).join(name))
    }

    /// Returns whether the disk holds every vote of the key from `epoch` on, and otherwise syncs `lost-votes`.
    ///
    /// It must precede any other write, since a ledger that was created meanwhile would pass for the lost one.
    pub fn verify(&self, epoch: u32) -> anyhow::Result<bool> {
        if self.lost_votes.exists() {
            return Ok(false);
        }
        if self.first_start.exists() {
            return Ok(true);
        }
        // The ledger's log holds the headers that the key has signed. Its directory may be an empty mount point.
        if get_segment_path(&self.data_directory.join(LEDGER_DIRECTORY).join("log"), 0).exists() {
            for number in (0..=epoch).rev() {
                if self.get_complete_marker(number).exists()
                    || has_released_journal(&self.get_journal_directory(number))?
                {
                    return Ok(true);
                }
            }
        }
        tracing::warn!(
            data_directory = %self.data_directory.display(),
            "the data directory holds neither the ledger and journal of key {}, nor its first-start file",
            self.key
        );
        self.lost_votes.create()?;
        Ok(false)
    }

    /// Records that the journal of `epoch` holds every vote that the key could still contradict.
    pub fn establish(&self, epoch: u32) -> anyhow::Result<()> {
        let marker = self.get_complete_marker(epoch);
        if !marker.exists() {
            marker.create()?;
        }
        self.first_start.remove()?;
        Ok(self.lost_votes.remove()?)
    }

    /// Deletes the journals before `epoch`, with their proofs.
    pub fn delete_earlier_journals(&self, epoch: u32) -> anyhow::Result<()> {
        (0..epoch).map(|number| self.get_journal_directory(number)).try_for_each(|directory| {
            match fs::remove_dir_all(&directory) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.with_context(|| format!("cannot delete {}", directory.display())),
            }
        })
    }
}

/// Returns whether a release without proofs has voted from the journal in `directory`. Such a release also left an
/// empty journal on a wiped disk, and the proof of another key shows that the journal is not this node's.
fn has_released_journal(directory: &Path) -> anyhow::Result<bool> {
    let log_entries = fs::read_dir(directory.join(LOG_DIRECTORY)).into_iter().flatten().flatten();
    let mut names = log_entries.map(|entry| entry.file_name());
    if !directory.exists()
        || names.any(|name| name.as_encoded_bytes().starts_with(COMPLETE_PREFIX.as_bytes()))
    {
        return Ok(false);
    }
    JournalStorage::has_entries(directory).context("cannot open the consensus journal")
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use commonware_runtime::{Blob as _, WriteOptions};
    use tempfile::TempDir;
    use vireo_runtime::Role;
    use vireo_store::Store;

    use super::*;
    use crate::test_support::{create_genesis, create_node_key};

    fn open_proof(directory: &TempDir, key_index: usize) -> VoteProof {
        let config = NodeConfig {
            data_directory: directory.path().to_owned(),
            ..NodeConfig::new(String::new(), Role::Settlement, (Ipv4Addr::LOCALHOST, 0).into())
        };
        VoteProof::new(&config, create_node_key(key_index).get_public_key())
    }

    /// Writes what every release has after a start in `epoch`.
    fn create_journal(proof: &VoteProof, epoch: u32) -> JournalStorage {
        Store::open(proof.data_directory.join(LEDGER_DIRECTORY), create_genesis()).unwrap();
        JournalStorage::open(&proof.get_journal_directory(epoch)).unwrap()
    }

    async fn write_vote(journal: JournalStorage) {
        journal.open_blob(&[1]).0.write_at(0, vec![1], WriteOptions::SYNC).await.unwrap();
    }

    /// Returns the disk of node 0, which has voted in epoch 2.
    async fn create_used_disk() -> TempDir {
        let directory = tempfile::tempdir().unwrap();
        let proof = open_proof(&directory, 0);
        proof.first_start.create().unwrap();
        for epoch in [1, 2] {
            assert!(proof.verify(epoch).unwrap());
            let journal = create_journal(&proof, epoch);
            proof.establish(epoch).unwrap();
            proof.delete_earlier_journals(epoch).unwrap();
            write_vote(journal).await;
        }
        directory
    }

    #[tokio::test]
    async fn lose_the_proof_with_any_part_of_the_disk_that_it_covers() {
        for path in ["", "consensus", "consensus/2", "consensus/2/log", "ledger", "ledger/log"] {
            let directory = create_used_disk().await;
            let mount_point = directory.path().join(path);
            fs::remove_dir_all(&mount_point).and_then(|()| fs::create_dir(&mount_point)).unwrap();
            let proof = open_proof(&directory, 0);
            assert!(!proof.verify(2).unwrap(), "{path}");
            create_journal(&proof, 2);
            assert!(
                proof.lost_votes.exists() && !proof.verify(2).unwrap() && !proof.verify(3).unwrap(),
                "{path}"
            );
            proof.establish(3).unwrap();
            assert!(proof.verify(3).unwrap(), "{path}");
        }
    }

    #[tokio::test]
    async fn prove_nothing_for_another_key_or_an_earlier_epoch() {
        for (key_index, epoch, expected) in [(0, 2, true), (0, 5, true), (0, 1, false), (1, 2, false)] {
            let directory = create_used_disk().await;
            assert_eq!(
                open_proof(&directory, key_index).verify(epoch).unwrap(),
                expected,
                "{key_index} {epoch}"
            );
        }
    }

    #[tokio::test]
    async fn accept_the_journal_of_a_release_without_proofs_only_if_it_has_entries() {
        for has_voted in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let proof = open_proof(&directory, 0);
            let journal = create_journal(&proof, 1);
            if has_voted {
                write_vote(journal).await;
            }
            assert_eq!(proof.verify(2).unwrap(), has_voted);
        }
    }
}
