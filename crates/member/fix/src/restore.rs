//! Prepares the acceptor's log of a backup for its restore.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use vireo_protocol::NetworkId;
use vireo_runtime::{Log, LogCommand};

use crate::storage::{LOG_DIRECTORY, LogRecord, LogWriter};

/// Makes each open order in the log in `data_directory` stale, since it may have been cancelled after the backup.
/// The acceptor then reports its outcome, and never starts it.
pub fn abandon_open_orders(data_directory: &Path, network_id: NetworkId) -> anyhow::Result<()> {
    let (mut log, entries) = Log::open(data_directory.join(LOG_DIRECTORY))?;
    let mut open_orders = BTreeMap::new();
    let mut writer = LogWriter::recover(network_id, usize::MAX, entries.as_slice(), |member, change, _| {
        match change {
            LogRecord::Order(nullifier, Some(order)) => {
                open_orders.insert((member.clone(), nullifier), order)
            }
            LogRecord::Order(nullifier, None) => open_orders.remove(&(member.clone(), nullifier)),
            _ => None,
        };
    })?;
    let mut commands = Vec::new();
    for ((member, nullifier), order) in open_orders {
        let order = Arc::new(Arc::unwrap_or_clone(order).into_stale());
        writer.append_change(&member, LogRecord::Order(nullifier, Some(order)));
        writer.flush_entry(Vec::new(), &mut commands);
    }
    for command in commands {
        if let LogCommand::Append { entry, retention_key, .. } = command {
            log.append(&entry, retention_key)?;
        }
    }
    Ok(log.sync()?)
}
