//! Stops a replica without a session whose disk belongs to a history that a recovery has discarded.
//!
//! A session's ledger client makes the same checks. The last replica of a group gets no session, and would otherwise
//! copy its state to peers that start empty.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use vireo_protocol::{Configuration, HeldHeader};
use vireo_runtime::{FileError, NodeConfig, read_changes};

use super::held_header::read_held_header;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An active replica saves its header more often, so a standby dials no settlement node while that follows the ledger.
const MIN_STALL_DURATION: Duration = Duration::from_secs(4);

/// The ledger positions in a replica's data directory.
pub(super) struct StoredHistory {
    configuration: Arc<Configuration>,
    held_header: Option<HeldHeader>,
}

impl StoredHistory {
    pub fn read(config: &NodeConfig, mut configuration: Arc<Configuration>) -> Result<Self, FileError> {
        read_changes(&config.get_changes_file(), &mut configuration)?;
        Ok(Self { configuration, held_header: read_held_header(&config.data_directory)? })
    }

    pub fn check_header(&self) -> anyhow::Result<()> {
        Ok(self.held_header.map_or(Ok(()), |held| self.configuration.check_held_header(held))?)
    }

    async fn check_against_ledger(mut self, config: &NodeConfig) -> anyhow::Result<()> {
        let responses = config.fetch_changes(&self.configuration).await;
        let responses =
            responses.inspect_err(|error| tracing::warn!("cannot request the changes: {error:#}"));
        for receipts in responses.into_iter().flatten() {
            self.configuration.check_recoveries(&receipts, &mut rand::rng())?;
            // The receipts before an invalid one remain applied.
            _ = self.configuration.apply_receipts(receipts, &mut rand::rng());
        }
        self.check_header()
    }
}

/// Returns the `ledger_fork` error once a settlement node has shown the recovery.
pub(super) async fn wait_for_discarded_history(
    config: &NodeConfig,
    initial_configuration: &Arc<Configuration>,
) -> anyhow::Error {
    let (mut previous_header, mut changed_at) = (None, Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        // A snapshot may be replacing the files.
        let Ok(Some(header)) = read_held_header(&config.data_directory) else { continue };
        if previous_header.replace(header) != Some(header) {
            changed_at = Instant::now();
        } else if changed_at.elapsed() >= MIN_STALL_DURATION
            && let Ok(history) = StoredHistory::read(config, initial_configuration.clone())
            && let Err(error) = history.check_against_ledger(config).await
        {
            return error;
        }
    }
}
