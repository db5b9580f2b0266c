//! Reads the members' controls from the log of a gateway that is not running.

use std::{collections::BTreeMap, path::Path};

use vireo_crypto::PublicKey;
use vireo_protocol::NetworkId;
use vireo_runtime::Log;

use super::{LOG_DIRECTORY, LogRecord, StoredLog, decode_changes, decode_checkpoint, read_log};
use crate::api::Controls;

/// Returns the controls in the log of `data_directory` by account, without default ones.
pub fn read_stored_controls(
    data_directory: &Path,
    network_id: NetworkId,
) -> anyhow::Result<BTreeMap<PublicKey, Controls>> {
    let (_log, entries) = Log::open(data_directory.join(LOG_DIRECTORY))?;
    let StoredLog { checkpoint, checkpoint_version, change_entries, .. } =
        read_log(entries.as_slice(), network_id)?;
    let mut controls = BTreeMap::new();
    if let Some(version) = checkpoint_version {
        let accounts = decode_checkpoint(version, &checkpoint)?.funds.accounts;
        controls.extend(accounts.into_iter().map(|account| (account.key, account.controls)));
    }
    for (version, body) in change_entries.into_iter().rev() {
        for change in decode_changes(version, body)? {
            if let LogRecord::ControlsSet(key, latest) = change {
                controls.insert(key, latest);
            }
        }
    }
    controls.retain(|_, controls| *controls != Controls::default());
    Ok(controls)
}
