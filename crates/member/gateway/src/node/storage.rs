//! The logs and files of a gateway, and the writers through which one session changes them.

use std::path::Path;

use vireo_market::Market;
use vireo_market_sync::{MarketStore, UPDATES_FILE, encode_updates};
use vireo_protocol::{Configuration, Header, Release};
use vireo_replication::{FileSpec, LogSpec, LogWriter, Session, StorageConfig, StorageError};
use vireo_runtime::{CHANGES_FILE, CoreStorage, LogCommand, encode_changes};

use super::{
    held_header::{HELD_HEADER_FILE, HeldHeaderWriter},
    members::MEMBERS_DIGEST_FILE,
};
use crate::{
    Completion, auctions::create_archive_spec, front_end::FIX_LOG, storage::LOG_DIRECTORY,
    venue_lists::VENUE_LISTS_FILE, watcher::DECISION_LOG,
};

/// Returns everything that a gateway stores in `data_directory`, configured for one replica.
pub fn create_storage_config(data_directory: &Path, auction_byte_budget: Option<u64>) -> StorageConfig {
    let files = [CHANGES_FILE, UPDATES_FILE, HELD_HEADER_FILE, MEMBERS_DIGEST_FILE, VENUE_LISTS_FILE];
    StorageConfig {
        data_directory: data_directory.to_owned(),
        logs: vec![
            LogSpec::new(LOG_DIRECTORY),
            LogSpec::new(FIX_LOG),
            DECISION_LOG,
            create_archive_spec(auction_byte_budget),
        ],
        files: files.map(|name| FileSpec { name, path: data_directory.join(name) }).into(),
        group: None,
    }
}

/// A write fails only once the session has ended, which stops the core.
pub(super) struct SessionStorage {
    pub session: Session,
    pub log_writer: LogWriter<Completion>,
    pub held_header: HeldHeaderWriter,
    pub is_active: bool,
}

impl CoreStorage<Completion> for SessionStorage {
    fn write_commands(&mut self, commands: Vec<LogCommand<Completion>>) {
        _ = self.log_writer.send_commands(commands);
    }

    fn save_changes(&mut self, configuration: &Configuration) {
        _ = self.session.write_file(CHANGES_FILE, encode_changes(configuration), || {});
    }

    fn get_oldest_release(&self) -> Release {
        self.session.get_oldest_release()
    }

    fn record_progress(&mut self, is_ready: bool, held_header: Option<&Header>) {
        if is_ready && !std::mem::replace(&mut self.is_active, true) {
            tracing::info!("this replica is active");
            self.session.mark_active();
        }
        held_header.into_iter().for_each(|header| self.held_header.record_header(header));
    }
}

pub(super) struct SessionMarketStore(pub Session);

impl MarketStore for SessionMarketStore {
    fn save_market(&mut self, market: &Market) -> anyhow::Result<()> {
        match self.0.replace_file(UPDATES_FILE, encode_updates(market)) {
            // The session stays fenced, so nothing that depends on `market` leaves.
            Err(StorageError::SessionEnded) => Ok(()),
            result => Ok(result?),
        }
    }
}
