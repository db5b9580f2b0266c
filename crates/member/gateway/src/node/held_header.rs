//! The file in which a gateway keeps its highest ledger header, so that it notices a fork across a restart.
//!
//! No other role needs one: each either stores the headers, or rebuilds its balances from the ledger at every start.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use vireo_protocol::{Header, HeaderId, NetworkId};
use vireo_replication::Session;
use vireo_runtime::{FileError, FormatVersion, encode_json, read_json};

pub(super) const HELD_HEADER_FILE: &str = "ledger-header.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HeldHeaderFile {
    version: FormatVersion<1>,
    header: HeaderId,
}

pub(super) fn read_held_header(data_directory: &Path) -> Result<Option<HeaderId>, FileError> {
    let path = data_directory.join(HELD_HEADER_FILE);
    path.exists().then(|| read_json(&path).map(|file: HeldHeaderFile| file.header)).transpose()
}

/// Saves the highest recorded header every [`SAVE_INTERVAL`], and when it is dropped.
pub(super) struct HeldHeaderWriter {
    session: Session,
    network_id: NetworkId,
    latest: Header,
    saved_height: u64,
    saved_at: Instant,
}

impl HeldHeaderWriter {
    pub fn new(session: Session, network_id: NetworkId, saved: Option<HeaderId>) -> Self {
        let saved_height = saved.map_or(0, |header| header.height);
        Self { session, network_id, latest: Header::default(), saved_height, saved_at: Instant::now() }
    }

    pub fn record_header(&mut self, header: &Header) {
        self.latest = *header;
        if header.height > self.saved_height && self.saved_at.elapsed() >= SAVE_INTERVAL {
            self.save_header();
        }
    }

    fn save_header(&mut self) {
        let file =
            HeldHeaderFile { version: FormatVersion, header: self.latest.compute_id(&self.network_id) };
        // It fails only once the session has ended.
        _ = self.session.write_file(HELD_HEADER_FILE, encode_json(&file), || {});
        (self.saved_height, self.saved_at) = (self.latest.height, Instant::now());
    }
}

impl Drop for HeldHeaderWriter {
    fn drop(&mut self) {
        if self.latest.height > self.saved_height {
            self.save_header();
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_replication::Storage;

    use super::*;
    use crate::node::storage::create_storage_config;

    /// A known bug: a kill before the next save leaves no trace of the header, and so hides a fork.
    #[tokio::test]
    #[should_panic(expected = "the header is not saved")]
    async fn save_a_header_with_the_next_commit() {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::start(create_storage_config(directory.path(), None)).unwrap();
        let session = storage.wait_for_session().await.unwrap();
        let network_id = *vireo_prover::testing::TestNetwork::default().configuration.get_network_id();
        let mut writer = HeldHeaderWriter::new(session.clone(), network_id, None);

        writer.record_header(&Header { height: 1, ..Header::default() });
        session.commit_writes().await.unwrap();

        assert!(session.read_file(HELD_HEADER_FILE).await.unwrap().is_some(), "the header is not saved");
    }
}
