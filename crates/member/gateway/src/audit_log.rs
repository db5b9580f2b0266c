//! Who has made each payment, and each change of a member's controls or users. The entries are rows of the [`History`].

use vireo_crypto::PublicKey;

use crate::{
    accounts::AccountIndex,
    api::{AuditAction, AuditEntry, AuditPage, MAX_AUDIT_ENTRIES_PER_CALL, Reply},
    context::{CallResult, Caller, Context, SyncAction},
    history::{History, Section},
    log::{LogRecord, UserRecord},
    payments::find_payment_sequence,
};

impl History {
    fn count_audit_entries(&self, account: &PublicKey) -> u64 {
        self.get_row(Section::AuditCounts, account).unwrap_or(0)
    }

    /// A recovery may insert an entry that the table already has, with later ones.
    pub fn insert_audit_entry(&mut self, account: &PublicKey, entry: &AuditEntry) {
        let entry_count = self.count_audit_entries(account).max(entry.index + 1);
        self.recent.insert_row(Section::AuditCounts, account, &entry_count);
        self.recent.insert_row(Section::AuditEntries, &(account, entry.index.to_be_bytes()), entry);
        if let AuditAction::Pay(payment) = &entry.action {
            self.recent.insert_row(Section::AuditedPayments, &(account, &payment.payment_id), &entry.index);
        }
    }
}

impl Context {
    /// Logs that the user `user_id` of `account` has made the call that `action` describes.
    pub fn append_audit_entry(&mut self, account: AccountIndex, user_id: String, action: AuditAction) {
        let key = self.accounts[account].keys.get_account();
        let index = self.history.count_audit_entries(&key);
        let entry = AuditEntry { index, unix_ms: self.get_receipt_time_ms(), user_id, action };
        self.history.insert_audit_entry(&key, &entry);
        self.log.append_change(LogRecord::User(UserRecord::Audited(key, Box::new(entry))));
        self.log.request_sync();
    }
}

/// Replies once the entries are synced.
pub(crate) fn list_audit_entries(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    first_index: u64,
    max_count: u32,
) -> CallResult {
    let (history, key) = (&context.history, context.accounts[account].keys.get_account());
    let find_receipt_sequence = |entry: &AuditEntry| {
        let AuditAction::Pay(payment) = &entry.action else { return None };
        let latest_index = history.get_row::<u64>(Section::AuditedPayments, &(key, &payment.payment_id))?;
        find_payment_sequence(context, account, &payment.payment_id).filter(|_| latest_index == entry.index)
    };
    let range = (key, first_index.to_be_bytes())..=(key, u64::MAX.to_be_bytes());
    let entries = (history.scan_rows(Section::AuditEntries, range))
        .take(max_count.min(MAX_AUDIT_ENTRIES_PER_CALL) as usize)
        .map(|entry| (find_receipt_sequence(&entry), entry))
        .map(|(sequence, entry)| (entry, sequence));
    let page = AuditPage { entries: entries.collect(), entry_count: history.count_audit_entries(&key) };
    context.log.run_after_sync(SyncAction::Reply(caller, Reply::AuditEntries(page)));
    Ok(None)
}
