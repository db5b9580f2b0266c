//! Prepares the acceptor's log of a backup for its restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use vireo_gateway::front_end::FIX_LOG;
use vireo_protocol::NetworkId;
use vireo_runtime::{Log, LogCommand};

use crate::{
    codec::UtcTimestamp,
    storage::{LogRecord, LogWriter},
};

/// Makes each open order in the log in `data_directory` stale, since it may have been cancelled after the backup.
/// The acceptor then reports its outcome, and never starts it. The trades since the backup are reported as a replay.
/// Each session must reset its numbers, since the member may have seen later ones.
/// `backup_time_ms` is the Unix time at which the backup started.
pub fn prepare_restored_log(
    data_directory: &Path,
    network_id: NetworkId,
    backup_time_ms: u64,
) -> anyhow::Result<()> {
    let (mut log, entries) = Log::open(data_directory.join(FIX_LOG))?;
    let (mut open_orders, mut cursors) = (BTreeMap::new(), BTreeMap::new());
    let mut sessions = BTreeSet::new();
    let mut writer = LogWriter::recover(
        network_id,
        usize::MAX,
        0,
        entries.as_slice(),
        |member, change, _| match change {
            LogRecord::Order(nullifier, Some(order)) => {
                open_orders.extend([((member.clone(), nullifier), order)])
            }
            LogRecord::Order(nullifier, None) => drop(open_orders.remove(&(member.clone(), nullifier))),
            LogRecord::Cursor(cursor) => cursors.extend([(member.clone(), cursor)]),
            LogRecord::Sequences(_) => sessions.extend([member.clone()]),
            _ => {}
        },
    )?;
    let order_changes = open_orders.into_iter().map(|((member, nullifier), order)| {
        (member, LogRecord::Order(nullifier, Some(Arc::new(Arc::unwrap_or_clone(order).into_stale()))))
    });
    let cursor_changes =
        cursors.into_iter().map(|(member, cursor)| (member, LogRecord::Cursor(cursor.into_replaying())));
    let session_changes = sessions.into_iter().map(|member| (member, LogRecord::ResetRequired));
    let mut commands = Vec::new();
    for (member, change) in order_changes.chain(cursor_changes).chain(session_changes) {
        writer.append_change(&member, change);
        writer.flush_entry(Vec::new(), &mut commands);
    }
    writer.backup_time.get_or_insert(UtcTimestamp(backup_time_ms));
    writer.append_backup_time();
    writer.flush_entry(Vec::new(), &mut commands);
    for command in commands {
        if let LogCommand::Append { entry, retention_key, .. } = command {
            log.append(&entry, retention_key)?;
        }
    }
    Ok(log.sync()?)
}
