//! Keeps the verified decisions of hosted dealers' pending claims on disk, so that a restarted gateway still serves them
//! to the other party. A client's are in its auction archive.

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_market::messages::SealedNotice;
use vireo_protocol::{DecisionCertificate, Nullifier, wire::encode};
use vireo_runtime::{Log, LogError, LogOptions};

use super::counterparties::Backing;

const DIRECTORY: &str = "decisions";
const DECISION_LOG_VERSION: u32 = 1;
const SEGMENT_BYTES: u32 = 4 << 20;

/// The decisions that one check has verified.
#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    version: u32,
    batches: Vec<(DecisionCertificate, Vec<(Nullifier, SealedNotice)>)>,
}

struct Append {
    entry: Vec<u8>,
    /// The latest challenge deadline of the entry's claims.
    deadline_ms: u64,
    ledger_time_ms: u64,
}

/// The default keeps nothing.
#[derive(Default)]
pub(super) struct DecisionLog {
    writer: Option<(Sender<Append>, JoinHandle<()>)>,
    /// What earlier processes have written, until the latest of its deadlines.
    restored_backings: HashMap<Nullifier, Backing>,
    restored_deadline_ms: u64,
}

/// Waits for the queued entries, so that the log can be opened again.
impl Drop for DecisionLog {
    fn drop(&mut self) {
        if let Some((appends, thread)) = self.writer.take() {
            drop(appends);
            _ = thread.join();
        }
    }
}

fn append_entry(log: &mut Log, append: Append) -> Result<(), LogError> {
    log.append(&append.entry, append.deadline_ms)?;
    log.sync()?;
    log.prune(append.ledger_time_ms)
}

impl DecisionLog {
    pub fn open(data_directory: &Path) -> anyhow::Result<Self> {
        let (mut restored_backings, mut restored_deadline_ms) = (HashMap::default(), 0);
        let options = LogOptions { segment_bytes: SEGMENT_BYTES, ..LogOptions::default() };
        let mut log = Log::open_with(data_directory.join(DIRECTORY), options, |entry| {
            restored_deadline_ms = restored_deadline_ms.max(entry.retention_key);
            let Entry { version, batches } = borsh::from_slice(&entry.bytes)?;
            anyhow::ensure!(
                version == DECISION_LOG_VERSION,
                "{DIRECTORY} has version {version}, expected {DECISION_LOG_VERSION}"
            );
            for (certificate, notices) in batches {
                let certificate = Arc::new(certificate);
                restored_backings.extend(notices.into_iter().map(|(claim, notice)| {
                    (claim, Backing { reference: None, certificate: certificate.clone(), notice })
                }));
            }
            anyhow::Ok(())
        })?;
        let (appends, receiver) = mpsc::channel();
        // A panic ends the process, as does any other storage error.
        let append_entries = move || {
            receiver
                .iter()
                .try_for_each(|append| append_entry(&mut log, append))
                .expect("the decision log has failed")
        };
        let thread = thread::Builder::new().name(DIRECTORY.into()).spawn(append_entries)?;
        Ok(Self { writer: Some((appends, thread)), restored_backings, restored_deadline_ms })
    }

    pub fn find_restored_backing(&self, claim: &Nullifier) -> Option<&Backing> {
        self.restored_backings.get(claim)
    }

    /// Stores `backings`, whose claims can be challenged until `deadline_ms` at the latest.
    pub fn append_backings(
        &mut self,
        ledger_time_ms: u64,
        deadline_ms: u64,
        mut backings: Vec<(Nullifier, &Backing)>,
    ) {
        if ledger_time_ms > self.restored_deadline_ms {
            self.restored_backings = HashMap::default();
        }
        let Some((appends, _)) = self.writer.as_ref().filter(|_| !backings.is_empty()) else { return };
        backings.sort_unstable_by_key(|(_, backing)| backing.certificate.root);
        let batches =
            backings.chunk_by(|(_, left), (_, right)| left.certificate == right.certificate).map(|batch| {
                let notices = batch.iter().map(|(claim, backing)| (*claim, backing.notice.clone()));
                ((*batch[0].1.certificate).clone(), notices.collect())
            });
        let entry = encode(&Entry { version: DECISION_LOG_VERSION, batches: batches.collect() });
        appends.send(Append { entry, deadline_ms, ledger_time_ms }).expect("the decision log has failed");
    }
}
