//! The credit limits and holds of all members, in a register of their own.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;

use super::{CREDIT_INDEX, settings_register::SettingsRegister};
use crate::{
    accounts::AccountIndex,
    api::{CreditControls, CreditLimit, Reply},
    context::{Caller, Context, SyncAction},
    log::{CreditRecord, LogRecord},
};

/// By account.
type CreditMap = BTreeMap<PublicKey, CreditControls>;

#[derive(Default)]
pub(crate) struct CreditCopies {
    pub(super) register: SettingsRegister,
    /// The accounts whose latest change no quorum has, each with the number of that change, or 0 if it is from the log.
    uncopied_accounts: BTreeMap<PublicKey, u64>,
}

impl CreditCopies {
    fn create_record(&self) -> CreditRecord {
        let uncopied_accounts = self.uncopied_accounts.keys().copied().collect();
        CreditRecord::Copied { version: self.register.version, uncopied_accounts }
    }

    /// Applies a [`CreditRecord::Copied`].
    pub fn restore_progress(&mut self, version: u64, uncopied_accounts: Vec<PublicKey>) {
        self.register.version = version;
        self.uncopied_accounts = uncopied_accounts.into_iter().map(|key| (key, 0)).collect();
    }
}

/// Returns controls that allow only what both allow, since either may be the later one.
fn intersect_controls(mut first: CreditControls, second: CreditControls) -> CreditControls {
    for id in BTreeSet::from_iter(first.limits.keys().chain(second.limits.keys()).cloned()) {
        let limit = match (first.limits.get(&id), second.limits.get(&id)) {
            (Some(one), Some(other)) if one.currency == other.currency => CreditLimit {
                currency: one.currency,
                max_open_value: one.max_open_value.min(other.max_open_value),
                max_tenor_days: one.max_tenor_days.min(other.max_tenor_days),
                max_overdue_value: one.max_overdue_value.into_iter().chain(other.max_overdue_value).min(),
            },
            (one, other) => {
                CreditLimit { max_open_value: 0, ..*one.or(other).expect("one of them has the id") }
            }
        };
        first.limits.insert(id, limit);
    }
    first.holds.counterparties.extend(second.holds.counterparties);
    first.holds.obligations.extend(second.holds.obligations);
    first
}

impl Context {
    /// Replaces and logs the controls of the account `key`, and starts to copy them.
    pub fn save_credit(&mut self, key: PublicKey, controls: CreditControls) {
        let copies = &mut self.copies.credit;
        copies.uncopied_accounts.insert(key, copies.register.count_change());
        self.log.append_change(LogRecord::Credit(CreditRecord::ControlsSet(key, controls.clone())));
        self.log.append_change(LogRecord::Credit(copies.create_record()));
        self.log.request_sync();
        self.credit.controls.insert(key, controls);
    }

    /// Returns the records that restore all credit controls, and the settlements in progress.
    pub fn list_credit_records(&self) -> impl Iterator<Item = CreditRecord> {
        (self.credit.controls.iter().map(|(key, controls)| CreditRecord::ControlsSet(*key, controls.clone())))
            .chain([self.copies.credit.create_record()])
            .chain(
                self.credit.settlements.iter().map(|(key, list)| CreditRecord::Settling(*key, list.clone())),
            )
    }

    pub fn report_credit(&mut self, caller: Caller, account: AccountIndex) {
        let controls = self.credit.controls.get(&self.accounts[account].keys.get_account());
        let reply = Reply::Credit(controls.cloned().unwrap_or_default());
        self.copies.credit.register.push_reply(self.now_ms, caller, account, reply);
    }

    pub fn copy_credit(&mut self) {
        if self.copies.is_restored() {
            let min_version = self.copies.credit.register.version + 1;
            for (_, version, copy) in self.copies.client.take_fetched_values(CREDIT_INDEX.., min_version) {
                self.adopt_credit(version, copy);
                self.mark_older_disk();
                self.mark_lost_changes();
            }
            let (is_copied, copies) =
                (|| self.copies.client.is_copied(CREDIT_INDEX), &mut self.copies.credit);
            if let Some(count) = copies.register.finish_stage(is_copied, || !self.credit.controls.is_empty())
            {
                copies.uncopied_accounts.retain(|_, number| *number > count);
                self.log.append_change(LogRecord::Credit(copies.create_record()));
            }
        }
        let copies = &mut self.copies.credit;
        while let Some((caller, reply)) = copies.register.pop_due_reply(self.now_ms) {
            self.log.run_after_sync(SyncAction::Reply(caller, reply));
        }
        if copies.register.is_write_due() {
            let version = copies.register.start_write(self.copies.failures.applied_version);
            self.copies.client.write_value(CREDIT_INDEX, version, &self.credit.controls);
            self.log.append_change(LogRecord::Credit(copies.create_record()));
        }
    }

    /// Takes over a later disk's controls. An account that this disk has also changed gets the stricter of each value.
    fn adopt_credit(&mut self, version: u64, mut copied_controls: CreditMap) {
        let (copies, controls) = (&mut self.copies.credit, &mut self.credit.controls);
        for key in BTreeSet::from_iter(controls.keys().chain(copied_controls.keys()).copied()) {
            let (own, mut copy) =
                (controls.entry(key).or_default(), copied_controls.remove(&key).unwrap_or_default());
            if copies.uncopied_accounts.contains_key(&key) {
                copy = intersect_controls(copy, own.clone());
            }
            if copy != *own {
                tracing::warn!(account = %key, "restored credit limits or holds that this disk lacked");
                self.log.append_change(LogRecord::Credit(CreditRecord::ControlsSet(key, copy.clone())));
                *own = copy;
            }
        }
        copies.register.adopt_version(version, |account, _| {
            Reply::Credit(
                controls.get(&self.accounts[account].keys.get_account()).cloned().unwrap_or_default(),
            )
        });
        self.log.append_change(LogRecord::Credit(copies.create_record()));
    }
}
