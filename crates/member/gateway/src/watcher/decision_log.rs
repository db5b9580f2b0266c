//! Keeps the verified decisions of hosted dealers' pending claims on disk, so that a restarted gateway still serves them
//! to the other party. A client's are in its auction archive.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_market::messages::SealedNotice;
use vireo_protocol::{DecisionCertificate, Nullifier, wire::encode};
use vireo_replication::{LogSpec, LogWriter, Retention, Session};
use vireo_runtime::LogCommand;

use super::counterparties::Backing;

pub(crate) const DECISION_LOG: LogSpec =
    LogSpec { name: "decisions", segment_bytes: 4 << 20, retention: Retention::UntilPruned };
const DECISION_LOG_VERSION: u32 = 1;

/// The decisions that one check has verified.
#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    version: u32,
    batches: Vec<(DecisionCertificate, Vec<(Nullifier, SealedNotice)>)>,
}

/// The default keeps nothing.
#[derive(Default)]
pub(super) struct DecisionLog {
    writer: Option<LogWriter<()>>,
    /// What earlier processes have written, until the latest of its deadlines.
    restored_backings: HashMap<Nullifier, Backing>,
    restored_deadline_ms: u64,
}

impl DecisionLog {
    pub async fn open(session: &Session) -> anyhow::Result<Self> {
        let (mut restored_backings, mut restored_deadline_ms) = (HashMap::default(), 0);
        for entry in session.read_log(DECISION_LOG.name).await? {
            restored_deadline_ms = restored_deadline_ms.max(entry.retention_key);
            let Entry { version, batches } = borsh::from_slice(&entry.bytes)?;
            anyhow::ensure!(
                version == DECISION_LOG_VERSION,
                "{} has version {version}, expected {DECISION_LOG_VERSION}",
                DECISION_LOG.name
            );
            for (certificate, notices) in batches {
                let certificate = Arc::new(certificate);
                restored_backings.extend(notices.into_iter().map(|(claim, notice)| {
                    (claim, Backing { reference: None, certificate: certificate.clone(), notice })
                }));
            }
        }
        let writer = session.open_writer(DECISION_LOG.name, tokio::sync::mpsc::unbounded_channel().0)?;
        Ok(Self { writer: Some(writer.with_shared_commits()), restored_backings, restored_deadline_ms })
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
        let Some(writer) = self.writer.as_ref().filter(|_| !backings.is_empty()) else { return };
        backings.sort_unstable_by_key(|(_, backing)| backing.certificate.root);
        let batches =
            backings.chunk_by(|(_, left), (_, right)| left.certificate == right.certificate).map(|batch| {
                let notices = batch.iter().map(|(claim, backing)| (*claim, backing.notice.clone()));
                ((*batch[0].1.certificate).clone(), notices.collect())
            });
        let entry = encode(&Entry { version: DECISION_LOG_VERSION, batches: batches.collect() });
        // The completion makes a single replica sync at once. The write fails only once the session has ended.
        _ = writer.send_commands([
            LogCommand::Append { entry, retention_key: deadline_ms, on_synced: Some(()) },
            LogCommand::Prune { below_retention_key: ledger_time_ms },
        ]);
    }
}
