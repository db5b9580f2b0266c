//! Takes the checkpoints of a gateway's log, and recovers its state from that log.
//!
//! Recovery loads the last complete checkpoint, applies the later changes, and reads each account's later events
//! from the ledger. An empty log is the state before any event, so the same path restores a gateway from its seeds.

mod controls;
mod version3;
mod version6;

use std::{path::Path, sync::Arc};

use anyhow::{Context as _, ensure};
use borsh::BorshDeserialize;
use vireo_protocol::{NetworkId, wire::encode};
use vireo_runtime::{EntryGeneration, Log, LogCommand, LogEntry, check_entries, check_segments};
use vireo_wallet::{Funds, Wallet};

pub use self::controls::read_stored_controls;
use crate::{
    context::{Completed, Completion, Context},
    copies::FinalFailure,
    dealers::Dealers,
    distributions::Entitlements,
    failures::{FailureLog, create_failed_order},
    finished::{Finished, Outcome},
    history::RecentRows,
    log::{
        Checkpoint, CheckpointFunds, CheckpointState, CreditRecord, EntryHeader, EntryKind, LOG_VERSION,
        LogRecord, PriceRecord, StoredAccount,
    },
    orders::Orders,
    quote_records::{LegacyAnswerLog, QuoteRecord},
    watcher::Watcher,
};

/// Within the data directory.
pub(crate) const LOG_DIRECTORY: &str = "log";
const VERSION_4: u32 = 4;
const VERSION_5: u32 = 5;

/// Appends the collected changes and the next part of a checkpoint, and puts a batch of rows, each if it is due.
pub(crate) fn flush_log(context: &mut Context, orders: &Orders, dealers: &Dealers, watcher: &Watcher) {
    let batch = context.history.is_batch_due().then(|| context.history.start_batch());
    if batch.is_some() {
        // The changes from which the rows follow are then in an entry before the put.
        context.log.append_urgent_change(LogRecord::BatchStarted(context.history.recent.batch_number));
    }
    if let Some(header) = context.ledger.get_header() {
        context.log.append_header(context.now_ms, header, &mut context.effects);
    }
    context.log.advance(context.now_ms, context.cpu_pressure, &mut context.effects);
    if let Some(rows) = batch {
        let on_stored = Completion(Completed::BatchStored);
        context.effects.log_commands.push(LogCommand::PutRows { rows, on_stored });
    }
    if context.log.is_checkpoint_due() && context.history.is_ready_for_checkpoint() {
        let checkpoint = create_checkpoint(context, orders, dealers, watcher);
        context.log.start_checkpoint(checkpoint, &mut context.effects);
        if let Some(header) = context.ledger.get_held_header() {
            context.log.append_urgent_change(LogRecord::HeaderHeld(header));
        }
        let trades = watcher.missing_notices.list_unsynced_trades();
        if !trades.is_empty() {
            context.log.append_urgent_change(LogRecord::NoticesUnsynced(trades));
        }
        if !context.failures.tag_aliases.is_empty() {
            context.log.append_urgent_change(LogRecord::TagsAliased(context.failures.tag_aliases.clone()));
        }
    }
}

fn create_checkpoint(context: &Context, orders: &Orders, dealers: &Dealers, watcher: &Watcher) -> Checkpoint {
    let accounts = context.accounts.iter().map(|account| StoredAccount {
        key: account.keys.get_account(),
        wallet: account.get_funds().share_wallet(),
        entitlements: account.entitlements.clone(),
        pending_trades: account.pending_trades.clone(),
        controls: account.controls.clone(),
    });
    // The ledger restores everything else of an account once it is hosted again.
    let accounts =
        accounts.chain(context.accounts.unhosted_controls.iter().map(|(&key, controls)| StoredAccount {
            key,
            wallet: Wallet::new(key).into(),
            entitlements: Entitlements::default(),
            pending_trades: Arc::default(),
            controls: controls.clone(),
        }));
    let late_deliveries = context.accounts.iter().flat_map(|account| {
        account.late_deliveries.iter().map(|delivery| (account.keys.get_account(), delivery.clone()))
    });
    Checkpoint {
        funds: CheckpointFunds { accounts: accounts.collect() },
        state: CheckpointState {
            rows: context.history.recent.clone(),
            failure_tags: context.failures.get_highest_tags().clone(),
            orders: orders.list_stored_orders().into_iter().cloned().collect(),
            claims: watcher.list_claims(),
            own_claims: watcher.own_claims.list_lookups(),
            attempt_inputs: orders.list_attempt_inputs(),
            attempt_drafts: orders.list_attempt_drafts(),
            run: context.run,
            requests: context.requests.clone(),
            quotes: dealers.list_records(),
            credit: context
                .list_credit_records()
                .chain(orders.list_credit_records())
                .chain([CreditRecord::Recovered(context.credit.is_recovery_logged)])
                .collect(),
            users: context.list_user_records(),
            prices: dealers.list_price_records().chain(orders.price_requests.list_records()).collect(),
            late_deliveries: late_deliveries.collect(),
        },
    }
}

/// Marks the log in `data_directory` as a backup's, so that its open orders get no further attempt.
///
/// Their leases keep them from trading after a final failure. This also covers a cancellation that was provisional.
pub fn abandon_open_orders(data_directory: &Path, network_id: NetworkId) -> anyhow::Result<()> {
    let (mut log, mut entries) = Log::open(data_directory.join(LOG_DIRECTORY))?;
    let Some(last_entry) = entries.next_back() else { return Ok(()) };
    let EntryHeader { generation, .. } =
        EntryHeader::deserialize(&mut &last_entry[..]).context("a log entry has no header")?;
    let header = EntryHeader { version: LOG_VERSION, network_id, generation, kind: EntryKind::Changes };
    log.append(&encode(&(header, vec![LogRecord::Restored])), generation)?;
    Ok(log.sync()?)
}

/// Fails if the log in `data_directory` lacks a segment since the start of its last complete checkpoint, or any if it has none.
pub fn check_log_segments(data_directory: &Path) -> anyhow::Result<()> {
    check_segments(&data_directory.join(LOG_DIRECTORY), read_generation)
}

/// Like [`check_log_segments`], given the `entries` of that log.
pub(crate) fn check_log_entries(data_directory: &Path, entries: &[LogEntry]) -> anyhow::Result<()> {
    let generations = entries.iter().map(|entry| Ok((entry.position, read_generation(&entry.bytes)?)));
    check_entries(&data_directory.join(LOG_DIRECTORY), generations)
}

fn read_generation(mut entry: &[u8]) -> anyhow::Result<EntryGeneration> {
    let EntryHeader { version, generation, kind, .. } =
        EntryHeader::deserialize(&mut entry).context("a log entry has no header")?;
    let first_needed_generation = if kind == EntryKind::LastCheckpointPart { generation } else { 0 };
    Ok(EntryGeneration { generation, first_needed_generation, keeps_predecessor: version > VERSION_4 })
}

/// The last complete checkpoint of a log, and the changes after it.
struct StoredLog<'a> {
    checkpoint: Vec<u8>,
    /// `None` if the log has no checkpoint.
    checkpoint_version: Option<u32>,
    /// Each with its version, newest first.
    change_entries: Vec<(u32, &'a [u8])>,
    generation: u64,
}

fn read_log(entries: &[Vec<u8>], network_id: NetworkId) -> anyhow::Result<StoredLog<'_>> {
    let (mut change_entries, mut parts, mut checkpoint_generation) = (Vec::new(), Vec::new(), None);
    let (mut checkpoint_version, mut generation) = (None, 0);
    for entry in entries.iter().rev() {
        let mut body = &entry[..];
        let header = EntryHeader::deserialize(&mut body).context("a log entry has no header")?;
        ensure!(
            (version3::VERSION..=LOG_VERSION).contains(&header.version),
            "log version {} is not supported, expected {} to {LOG_VERSION}",
            header.version,
            version3::VERSION
        );
        ensure!(
            header.network_id == network_id,
            "the log is of network {}, expected {network_id}",
            header.network_id
        );
        generation = generation.max(header.generation);
        if checkpoint_generation.is_some_and(|generation| header.generation < generation) {
            break;
        }
        if header.kind == EntryKind::LastCheckpointPart {
            (checkpoint_generation, checkpoint_version) = (Some(header.generation), Some(header.version));
        }
        // A part that follows the last complete checkpoint belongs to one that a crash has interrupted.
        if header.kind == EntryKind::Changes {
            change_entries.push((header.version, body));
        } else if checkpoint_generation.is_some() {
            parts.push(body);
        }
    }
    parts.reverse();
    Ok(StoredLog { checkpoint: parts.concat(), checkpoint_version, change_entries, generation })
}

/// Restores the state of `entries` into components that are new.
pub(crate) fn recover_state(
    entries: &[Vec<u8>],
    context: &mut Context,
    orders: &mut Orders,
    dealers: &mut Dealers,
    watcher: &mut Watcher,
) -> anyhow::Result<()> {
    let StoredLog { checkpoint, checkpoint_version, change_entries, generation } =
        read_log(entries, *context.configuration.get_network_id())?;
    // Both take tens of milliseconds of a busy gateway's takeover.
    let (rows, change_lists) = std::thread::scope(|scope| {
        let change_lists = scope.spawn(|| {
            (change_entries.iter().map(|&(version, body)| Ok((version, decode_changes(version, body)?))))
                .collect::<anyhow::Result<Vec<_>>>()
        });
        let decoded =
            checkpoint_version.map(|version| decode_checkpoint(version, &checkpoint)).transpose()?;
        let rows = decoded.map_or_else(RecentRows::default, |decoded| {
            if checkpoint_version == Some(version3::VERSION) {
                watcher.restore_backed_claims(version3::list_backed_claims(&decoded));
            }
            restore_checkpoint(decoded, context, orders, dealers, watcher)
        });
        anyhow::Ok((rows, change_lists.join().expect("decoding does not panic")?))
    })?;
    let mut logged_batch_number = rows.batch_number;
    // An earlier release's checkpoint is replaced as soon as the table has its rows.
    let (checkpoint_bytes, migrated_count) =
        if checkpoint_version == Some(LOG_VERSION) { (checkpoint.len(), 0) } else { (0, rows.count_rows()) };
    context.history.restore_rows(rows)?;
    let change_count: usize = change_lists.iter().map(|(_, list)| list.len()).sum();
    context.log.resume_log(generation, checkpoint_bytes, migrated_count + change_count);
    let has_version_4 = change_lists.iter().any(|(version, _)| *version == VERSION_4);
    let changes =
        change_lists.into_iter().rev().flat_map(|(version, list)| std::iter::repeat(version).zip(list));
    for (version, change) in changes {
        match change {
            LogRecord::OrderAccepted(order) => orders.restore_order(context, order),
            LogRecord::AttemptSigned { nullifier, lease_end_ms } => {
                orders.restore_attempt(&nullifier, lease_end_ms)
            }
            LogRecord::Finished(nullifier, finished) => {
                if let Some((_, stored)) = orders.remove_order(context, &nullifier)
                    && let Outcome::Failed(failure) = finished.outcome
                {
                    let order = create_failed_order(&stored, nullifier, failure);
                    // A checkpoint of version 3 can only count its failures, and an older backup must give the same tags. The
                    // release that wrote version 4 has already returned the other tags in cursors.
                    if version == version3::VERSION && !has_version_4 {
                        context.failures.push_counted_order(&mut context.history, stored.client, order);
                    } else {
                        context.failures.push_order(&mut context.history, stored.client, order);
                    }
                    context.failures.confirm_failure();
                }
                context.history.insert_finished(&nullifier, finished, None);
            }
            LogRecord::OrderFailed(nullifier, failure) => orders.record_failure(nullifier, failure),
            LogRecord::LeaseRenewed { nullifier, lease_end_ms } => {
                orders.restore_lease(&nullifier, lease_end_ms)
            }
            LogRecord::DeadlineSet { nullifier, deadline_ms } => {
                orders.restore_deadline(nullifier, deadline_ms)
            }
            LogRecord::ClockStepped { delta_ms } => orders.shift_wall_deadlines(delta_ms),
            LogRecord::LegacyAnswer(_) => {}
            LogRecord::Quote(record) => dealers.restore_record(context, record),
            LogRecord::InputsGranted(attempt) => orders.restore_inputs(attempt),
            LogRecord::InputsReleased(_) | LogRecord::FailedOrderCancelled(_) => {}
            LogRecord::FailureCopied(failure) => {
                orders.apply_final_failure(context, failure);
                context.failures.confirm_failure();
            }
            LogRecord::Copied(progress) => {
                context.log.copy_progress = progress.clone();
                context.copies.restore_progress(progress);
            }
            LogRecord::KillSwitchEnded(key, end_ms) => {
                context.log.kill_switch_end_times_ms.insert(key, end_ms);
            }
            LogRecord::NoticesUnsynced(trades) => watcher.missing_notices.restore_trades(trades),
            LogRecord::TagsAliased(aliases) => context.failures.tag_aliases = aliases,
            LogRecord::Credit(record) => restore_credit_record(context, orders, record),
            LogRecord::AttemptDrafted(nullifier, draft) => orders.restore_draft(&nullifier, draft),
            LogRecord::RunAdvanced(run) => context.run = run,
            LogRecord::User(record) => context.restore_user_record(record),
            LogRecord::HeaderHeld(header) => context.ledger.require_header(header),
            LogRecord::Request(record) => context.requests.apply_record(record),
            LogRecord::ClockRead(time_us) => context.log_clock.stored_us = time_us,
            LogRecord::Price(record) => restore_price_record(context, orders, dealers, record),
            LogRecord::Restored => {
                orders.refuse_open_orders();
                context.copies.users.is_backup_unmarked = true;
            }
            LogRecord::ClaimsBacked(claims) => watcher.restore_backed_claims(claims),
            LogRecord::ControlsSet(key, controls) => context.accounts.restore_controls(key, controls),
            LogRecord::BatchStarted(number) => logged_batch_number = number,
        }
    }
    if context.history.recent.batch_number > logged_batch_number {
        adopt_unlogged_failures(context, orders);
    }
    Ok(())
}

/// Logs the final failures of a table that is newer than the log, as that of a running gateway's backup can be. The ledger
/// restores all its other rows.
fn adopt_unlogged_failures(context: &mut Context, orders: &mut Orders) {
    for client in Vec::from_iter(context.accounts.iter().map(|account| account.keys.get_account())) {
        for order in context.failures.list_unlogged_failures(&context.history, client) {
            if let Some(Finished { fingerprint: Some(fingerprint), outcome: Outcome::Failed(_) }) =
                context.history.get_finished(&order.nullifier)
            {
                let failure = FinalFailure { client, order, fingerprint };
                context.log.append_change(LogRecord::FailureCopied(failure.clone()));
                orders.apply_final_failure(context, failure);
                context.failures.confirm_failure();
            }
        }
    }
}

fn restore_credit_record(context: &mut Context, orders: &mut Orders, record: CreditRecord) {
    match record {
        CreditRecord::ControlsSet(key, controls) => _ = context.credit.controls.insert(key, controls),
        CreditRecord::Copied { version, uncopied_accounts } => {
            context.copies.credit.restore_progress(version, uncopied_accounts)
        }
        CreditRecord::Reserved(nullifier, dealers) => orders.restore_credit(nullifier, dealers),
        CreditRecord::Settling(key, obligations) => context.credit.set_settlement(key, obligations),
        CreditRecord::Recovered(is_recovered) => context.credit.is_recovery_logged = is_recovered,
    }
}

fn restore_price_record(context: &Context, orders: &mut Orders, dealers: &mut Dealers, record: PriceRecord) {
    match record {
        PriceRecord::Sent(price) => dealers.restore_price(context, &price),
        PriceRecord::Ended(request_id, state) => dealers.restore_price_end(request_id, state),
        PriceRecord::Answered(request) => orders.price_requests.restore_record(request),
    }
}

fn decode_changes(version: u32, body: &[u8]) -> anyhow::Result<Vec<LogRecord>> {
    if version == version3::VERSION {
        return Ok(decode_body::<Vec<version3::LogRecord>>(body)?.into_iter().map(Into::into).collect());
    }
    decode_body(body)
}

fn decode_checkpoint(version: u32, body: &[u8]) -> anyhow::Result<Checkpoint> {
    match version {
        version3::VERSION => decode_body::<version3::Checkpoint>(body).map(Into::into),
        VERSION_4 => decode_checkpoint(VERSION_5, &[body, &encode(&LegacyAnswerLog::default())].concat()),
        VERSION_5 => {
            decode_checkpoint(version6::VERSION, &[body, &encode(&Vec::<QuoteRecord>::new())].concat())
        }
        version6::VERSION => decode_body::<version6::Checkpoint>(body).map(Into::into),
        _ => decode_body(body),
    }
}

/// Omits the decoder's own message, which can quote the entry.
fn decode_body<T: BorshDeserialize>(body: &[u8]) -> anyhow::Result<T> {
    borsh::from_slice(body).ok().with_context(|| format!("a log entry of {} bytes is malformed", body.len()))
}

/// Returns the rows, which are left to the caller.
fn restore_checkpoint(
    Checkpoint { funds, state }: Checkpoint,
    context: &mut Context,
    orders: &mut Orders,
    dealers: &mut Dealers,
    watcher: &mut Watcher,
) -> RecentRows {
    for StoredAccount { key, wallet, pending_trades, controls, entitlements } in funds.accounts {
        context.accounts.restore_controls(key, controls);
        let Some(index) = context.accounts.find_account(&key) else { continue };
        *context.accounts.update_funds(index) = Funds::new(wallet);
        context.accounts[index].entitlements = entitlements;
        context.accounts[index].pending_trades = pending_trades;
    }
    for (key, delivery) in state.late_deliveries {
        let Some(index) = context.accounts.find_account(&key) else { continue };
        context.accounts[index].late_deliveries.push(delivery);
    }
    context.failures = FailureLog::from_tags(state.failure_tags);
    state.quotes.into_iter().for_each(|record| dealers.restore_record(context, record));
    state.orders.into_iter().for_each(|order| orders.restore_order(context, order));
    state.attempt_inputs.into_iter().for_each(|attempt| orders.restore_inputs(attempt));
    state
        .attempt_drafts
        .into_iter()
        .for_each(|(nullifier, draft)| orders.restore_draft(&nullifier, Some(draft)));
    state.prices.into_iter().for_each(|record| restore_price_record(context, orders, dealers, record));
    context.run = state.run;
    context.requests = state.requests;
    state.credit.into_iter().for_each(|record| restore_credit_record(context, orders, record));
    state.users.into_iter().for_each(|record| context.restore_user_record(record));
    state.claims.into_iter().for_each(|(nullifier, claim)| watcher.watch_claim(nullifier, claim));
    watcher.own_claims.restore_claims(context, state.own_claims);
    state.rows
}

#[cfg(test)]
mod tests {
    use std::fs;

    use vireo_runtime::{Effects, LogCommand, LogError, LogOptions};

    use super::*;
    use crate::{
        context::{Completed, Completion},
        log::LogWriter,
    };

    /// Opens a log with one entry in each segment.
    fn open_log(data_directory: &Path) -> Log {
        let options = LogOptions { segment_bytes: 40, ..LogOptions::default() };
        Log::open_with(data_directory.join(LOG_DIRECTORY), options, |_| Ok::<_, LogError>(())).unwrap()
    }

    fn create_empty_checkpoint() -> Checkpoint {
        Checkpoint::deserialize(&mut &[0; 256][..]).unwrap()
    }

    /// Returns whether the check passes without each segment in turn, oldest first. It omits the newest.
    fn check_without_each_segment(data_directory: &Path) -> Vec<bool> {
        check_log_segments(data_directory).unwrap();
        let files = fs::read_dir(data_directory.join(LOG_DIRECTORY)).unwrap();
        let mut paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
        paths.sort();
        paths.pop();
        Vec::from_iter(paths.iter().map(|path| {
            fs::rename(path, data_directory.join("moved")).unwrap();
            let is_passed = check_log_segments(data_directory).is_ok();
            fs::rename(data_directory.join("moved"), path).unwrap();
            is_passed
        }))
    }

    #[test]
    fn refuse_a_log_that_lacks_any_segment_before_its_newest() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, mut writer) = (open_log(directory.path()), LogWriter::new(NetworkId([1; 32])));
        let mut effects = Effects::default();
        for generation in 0..3 {
            if generation > 0 {
                writer.start_checkpoint(create_empty_checkpoint(), &mut effects);
            }
            // The first two changes precede the checkpoint's only part.
            for _ in 0..4 {
                writer.append_urgent_change(LogRecord::Restored);
                writer.advance(0, vireo_runtime::CpuPressure::NONE, &mut effects);
                if let Some(Completion(Completed::Checkpoint(progress))) =
                    effects.jobs.pop().map(|job| (job.run)())
                {
                    writer.continue_checkpoint(progress, &mut effects);
                }
            }
            for command in effects.log_commands.drain(..) {
                match command {
                    LogCommand::Append { entry, retention_key, .. } => {
                        log.append(&entry, retention_key).unwrap();
                    }
                    LogCommand::Prune { below_retention_key } => log.prune(below_retention_key).unwrap(),
                    LogCommand::PutRows { .. } => unreachable!("the writer puts no rows"),
                }
            }
            log.sync().unwrap();

            let segment_count = if generation == 0 { 4 } else { 7 };
            assert_eq!(check_without_each_segment(directory.path()), vec![false; segment_count - 1]);
        }
    }

    #[test]
    fn accept_a_version_4_log_that_starts_with_its_checkpoint_and_has_no_later_gap() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = open_log(directory.path());
        let [changes, last_part] = [EntryKind::Changes, EntryKind::LastCheckpointPart];
        for (generation, kind) in [(0, changes), (1, last_part), (1, changes), (1, changes)] {
            let header = EntryHeader { version: VERSION_4, network_id: NetworkId([1; 32]), generation, kind };
            log.append(&encode(&header), generation).unwrap();
        }

        log.prune(1).unwrap();

        assert_eq!(check_without_each_segment(directory.path()), [false, false]);
    }
}
