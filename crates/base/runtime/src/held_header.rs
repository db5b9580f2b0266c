//! The file in which a gateway keeps its highest ledger header, so that it notices a fork across a restart.
//!
//! No other role needs one: each either stores the headers, or rebuilds its balances from the ledger at every start.

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Header, HeaderId, NetworkId};

use crate::{FileError, FormatVersion, read_json, write_json};

const HELD_HEADER_FILE: &str = "ledger-header.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HeldHeaderFile {
    version: FormatVersion<1>,
    header: HeaderId,
}

pub fn read_held_header(data_directory: &Path) -> Result<Option<HeaderId>, FileError> {
    let path = data_directory.join(HELD_HEADER_FILE);
    path.exists().then(|| read_json(&path).map(|file: HeldHeaderFile| file.header)).transpose()
}

/// Saves the highest recorded header every [`SAVE_INTERVAL`], and when it is dropped.
pub(crate) struct HeldHeaderWriter {
    latest: Arc<Mutex<Header>>,
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl HeldHeaderWriter {
    pub fn start(data_directory: &Path, network_id: NetworkId) -> anyhow::Result<Self> {
        let mut saved_height = read_held_header(data_directory)?.map_or(0, |header| header.height);
        let (path, latest) = (data_directory.join(HELD_HEADER_FILE), Arc::<Mutex<Header>>::default());
        let ((stop_sender, stop_receiver), recorded) = (mpsc::channel(), latest.clone());
        let thread = thread::Builder::new().name("held-header".into()).spawn(move || {
            let mut is_running = true;
            while is_running {
                is_running = stop_receiver.recv_timeout(SAVE_INTERVAL) == Err(RecvTimeoutError::Timeout);
                let header = recorded.lock().compute_id(&network_id);
                if header.height > saved_height {
                    match write_json(&path, &HeldHeaderFile { version: FormatVersion, header }) {
                        Ok(()) => saved_height = header.height,
                        Err(error) => {
                            tracing::warn!("cannot save the ledger header: {:#}", anyhow::Error::from(error))
                        }
                    }
                }
            }
        })?;
        Ok(Self { latest, thread: Some((stop_sender, thread)) })
    }

    pub fn record_header(&self, header: &Header) {
        *self.latest.lock() = *header;
    }
}

impl Drop for HeldHeaderWriter {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            drop(thread.join());
        }
    }
}
