//! Past states of each account's wallet, from which a statement starts instead of reading the account's whole stream.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::wire::encode;

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, MIN_SNAPSHOT_INTERVAL, Reply, SnapshotChunk, WalletSnapshot},
    context::{CallResult, Context},
    history::Section,
};

/// Two snapshots are at least twice as many events apart as the wallet has notes and escrows. They then take about 100 bytes
/// for each event, and reading the events after one takes a time that depends on the holdings, but not on the history.
const EVENTS_PER_ENTRY: u64 = 2;
const CHUNK_BYTES: usize = 256 << 10;

/// Its key is the account and the complement of the height, so a scan starts at the latest.
#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotRow {
    event_count: u64,
    chunk_count: u32,
}

/// Must follow each receipt of the account, with the height of that receipt.
pub(crate) fn save_due_snapshot(context: &mut Context, account: AccountIndex, height: u64) {
    let Context { accounts, history, min_snapshot_interval, .. } = context;
    let (account, event_count) = (&accounts[account], accounts[account].get_wallet().get_event_count());
    if !event_count.is_multiple_of(*min_snapshot_interval) {
        return;
    }
    let entry_count = (account.get_wallet().list_notes().count() + account.pending_trades.len()) as u64;
    let interval_factor =
        (EVENTS_PER_ENTRY * entry_count).div_ceil(MIN_SNAPSHOT_INTERVAL).next_power_of_two();
    // A statement needs the wallet that preceded a pending claim whose memo cannot be read.
    if !event_count.is_multiple_of(*min_snapshot_interval * interval_factor)
        || account.pending_trades.values().any(|trade| trade.status.lines.is_empty())
    {
        return;
    }
    let first_sequence = account.pending_trades.values().map(|trade| trade.first_sequence).min();
    let snapshot = WalletSnapshot {
        first_sequence: first_sequence.unwrap_or(event_count),
        wallet: account.get_funds().share_wallet(),
    };
    let (key, bytes) = (account.keys.get_account(), encode(&snapshot));
    for (index, chunk) in (0u32..).zip(bytes.chunks(CHUNK_BYTES)) {
        history.recent.insert_row(Section::SnapshotChunks, &(key, event_count.to_be_bytes(), index), &chunk);
    }
    let row = SnapshotRow { event_count, chunk_count: bytes.len().div_ceil(CHUNK_BYTES) as u32 };
    history.recent.insert_row(Section::Snapshots, &(key, (!height).to_be_bytes()), &row);
}

/// Returns a chunk of the account's latest snapshot that has no event above `max_height`.
pub(crate) fn get_snapshot_chunk(
    context: &Context,
    account: AccountIndex,
    max_height: u64,
    index: u32,
) -> CallResult {
    // Until then, the chunks of two calls could be of different snapshots.
    if context.complete.is_none_or(|complete| complete.height < max_height) {
        return Err(ApiError::new(
            ErrorCode::Unavailable,
            format!("the gateway is below max_height {max_height}"),
        ));
    }
    let key = context.accounts[account].keys.get_account();
    let keys = (key, (!max_height).to_be_bytes())..=(key, [u8::MAX; 8]);
    let chunk = context.history.scan_rows(Section::Snapshots, keys).next().and_then(
        |SnapshotRow { event_count, chunk_count }| {
            let bytes =
                context.history.get_row(Section::SnapshotChunks, &(key, event_count.to_be_bytes(), index))?;
            Some(SnapshotChunk { chunk_count, bytes })
        },
    );
    Ok(Some(Reply::SnapshotChunk(chunk)))
}
