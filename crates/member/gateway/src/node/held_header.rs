//! The file in which a gateway keeps its highest ledger header, so that it notices a fork across a restart.
//!
//! It covers what the gateway has shown. The log has the header on which the stored state depends.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use vireo_protocol::{Header, HeaderId, HeldHeader, NetworkId};
use vireo_replication::Session;
use vireo_runtime::{FileError, FormatVersion, encode_json, read_json};

pub(super) const HELD_HEADER_FILE: &str = "ledger-header.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HeldHeaderFile {
    version: FormatVersion<1>,
    header: HeaderId,
    /// Earlier releases have not written it.
    change_count: Option<u32>,
}

pub(super) fn read_held_header(data_directory: &Path) -> Result<Option<HeldHeader>, FileError> {
    let path = data_directory.join(HELD_HEADER_FILE);
    let convert_file = |file: HeldHeaderFile| HeldHeader {
        id: file.header,
        change_count: file.change_count.unwrap_or(u32::MAX),
    };
    path.exists().then(|| read_json(&path).map(convert_file)).transpose()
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
    pub fn new(session: Session, network_id: NetworkId, saved: Option<HeldHeader>) -> Self {
        let saved_height = saved.map_or(0, |held| held.id.height);
        Self { session, network_id, latest: Header::default(), saved_height, saved_at: Instant::now() }
    }

    pub fn record_header(&mut self, header: &Header) {
        self.latest = *header;
        if header.height > self.saved_height && self.saved_at.elapsed() >= SAVE_INTERVAL {
            self.save_header();
        }
    }

    fn save_header(&mut self) {
        let (header, change_count) =
            (self.latest.compute_id(&self.network_id), Some(self.latest.change_count));
        let file = HeldHeaderFile { version: FormatVersion, header, change_count };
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
