//! Who has made each payment, and each change of a member's controls or users. The entries are rows of the [`History`].

use vireo_crypto::PublicKey;
use vireo_protocol::{Nullifier, PaymentKind, compute_payment_nullifier};

use crate::{
    accounts::{AccountIndex, BOND_ACCOUNT},
    api::{
        AuditAction, AuditEntry, AuditPage, MAX_AUDIT_ENTRIES_PER_CALL, NewPayment, OPERATOR_USER_ID,
        PaymentAction, PaymentUpdate, Reply,
    },
    context::{CallResult, Caller, Context, SyncAction},
    distributions::is_market_claim_id,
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
        if entry.action == AuditAction::Restore {
            self.recent.insert_row(Section::AuditGapTimes, account, &entry.unix_ms);
        }
    }

    pub fn insert_audited_payment(&mut self, nullifier: &Nullifier, index: u64) {
        self.recent.insert_row(Section::AuditedPayments, nullifier, &index);
    }

    fn get_audit_action(&self, account: &PublicKey, index: u64) -> Option<AuditAction> {
        Some(self.get_row::<AuditEntry>(Section::AuditEntries, &(account, index.to_be_bytes()))?.action)
    }
}

impl Context {
    fn compute_audited_nullifier(&self, account: AccountIndex, payment: &NewPayment) -> Nullifier {
        let keys = &self.accounts[account].keys;
        let tag = keys.viewing_key.derive_payment_tag(&payment.payment_id);
        compute_payment_nullifier(self.configuration.get_network_id(), &keys.get_account(), &tag)
    }

    /// Logs that the user `user_id` of `account` has made the call that `action` describes.
    pub fn append_audit_entry(&mut self, account: AccountIndex, user_id: String, action: AuditAction) {
        let key = self.accounts[account].keys.get_account();
        let index = self.history.count_audit_entries(&key);
        if let AuditAction::Pay(payment) = &action {
            let nullifier = self.compute_audited_nullifier(account, payment);
            self.history.insert_audited_payment(&nullifier, index);
            self.log.append_change(LogRecord::User(UserRecord::PaymentAudited(nullifier, index)));
        }
        let entry = AuditEntry { index, unix_ms: self.get_receipt_time_ms(), user_id, action };
        self.history.insert_audit_entry(&key, &entry);
        self.log.append_change(LogRecord::User(UserRecord::Audited(key, Box::new(entry))));
        self.log.request_sync();
    }

    /// Appends [`AuditAction::Restore`], unless it is the account's latest entry.
    fn mark_audit_gap(&mut self, account: AccountIndex) {
        let key = self.accounts[account].keys.get_account();
        let latest_index = self.history.count_audit_entries(&key).checked_sub(1);
        if latest_index.and_then(|index| self.history.get_audit_action(&key, index))
            != Some(AuditAction::Restore)
        {
            self.append_audit_entry(account, OPERATOR_USER_ID.to_owned(), AuditAction::Restore);
        }
    }

    /// Marks every member's log, since a copy has shown that a later disk existed.
    pub fn mark_older_disk(&mut self) {
        (BOND_ACCOUNT + 1..self.accounts.iter().len()).for_each(|account| self.mark_audit_gap(account));
    }

    /// Marks every member's log once after `backup restore`.
    pub fn mark_restored_backup(&mut self) {
        if std::mem::take(&mut self.copies.users.is_backup_unmarked) {
            for account in BOND_ACCOUNT + 1..self.accounts.iter().len() {
                self.append_audit_entry(account, OPERATOR_USER_ID.to_owned(), AuditAction::Restore);
            }
        }
    }

    fn has_equal_terms(&self, request: &NewPayment, applied: &PaymentUpdate) -> bool {
        let (has_equal_payee, amount) = match &request.action {
            PaymentAction::Transfer { payee, amount } => {
                let payee = self.market.get_member(payee).map(|member| member.address.account);
                (applied.kind == PaymentKind::Transfer && payee == Some(applied.payee), *amount)
            }
            PaymentAction::Withdraw { amount } => (applied.kind == PaymentKind::Withdrawal, *amount),
            PaymentAction::Split { .. } => return false,
        };
        let [item] = &applied.items[..] else { return false };
        has_equal_payee
            && request.reference == applied.reference
            && self.market.get_asset_id(&request.asset) == Some(item.asset)
            && item.amount == Some(amount)
    }

    /// Compares a payment that `account` has sent with the latest entry of its id. Other terms, or no entry, show a gap.
    pub fn check_audited_payment(&mut self, account: AccountIndex, applied: &PaymentUpdate) {
        // No user requests a redemption or a market claim.
        if applied.kind == PaymentKind::Redemption
            || applied.items.iter().any(|item| item.payment_id.as_deref().is_some_and(is_market_claim_id))
        {
            return;
        }
        if let Some(index) = self.history.get_row(Section::AuditedPayments, &applied.nullifier) {
            match self.history.get_audit_action(&applied.sender, index) {
                Some(AuditAction::Pay(request)) if self.has_equal_terms(&request, applied) => return,
                _ => self.history.recent.insert_row(Section::UnauditedPayments, &applied.nullifier, &true),
            }
        }
        // A restart applies the payment again, and its gap is then marked already.
        let marked_unix_ms = self.history.get_row::<u64>(Section::AuditGapTimes, &applied.sender);
        if marked_unix_ms.is_none_or(|unix_ms| unix_ms < applied.wall_time_ms) {
            self.mark_audit_gap(account);
        }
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
        let nullifier = context.compute_audited_nullifier(account, payment);
        let is_applied_request = history.get_row(Section::AuditedPayments, &nullifier) == Some(entry.index)
            && history.get_row::<bool>(Section::UnauditedPayments, &nullifier).is_none();
        find_payment_sequence(context, account, &payment.payment_id).filter(|_| is_applied_request)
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
