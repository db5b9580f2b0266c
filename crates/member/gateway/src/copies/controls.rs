//! The controls of all members, in one register with their users.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_runtime::get_max_register_bytes;

use super::{
    CONTROLS_INDEX,
    client::TAG_BYTES,
    settings_register::{REPLY_TIMEOUT_MS, SettingsRegister},
};
use crate::{
    accounts::AccountIndex,
    api::{Controls, Reply, Setting},
    context::{Caller, Context, SyncAction, count_bytes},
    log::LogRecord,
    users::{UserTable, create_user_list},
};

/// By account. It omits default controls.
type ControlsMap = BTreeMap<PublicKey, Controls>;

#[derive(BorshSerialize, BorshDeserialize)]
struct ControlsCopy {
    /// The later of its writer's two clocks: that of the host, and that of the settlement nodes.
    written_unix_ms: u64,
    controls: ControlsMap,
    /// The latest [`LogRecord::KillSwitchEnded`] of each account. A disk with another value has missed a use of the switch.
    kill_switch_end_times_ms: BTreeMap<PublicKey, u64>,
    users: UserTable,
}

#[derive(Default)]
pub(crate) struct ControlCopies {
    pub(super) register: SettingsRegister,
    /// The settings whose latest change no quorum has, each with the number of that change, or 0 if it is from the log.
    pub(super) uncopied_settings: BTreeMap<(PublicKey, Setting), u64>,
    /// The local time of this process's latest change of each setting.
    pub(super) change_times_ms: BTreeMap<(PublicKey, Setting), u64>,
}

/// Omits the end times, and then replaces the largest limits that do not fit by the kill switch, so that their loss fails closed.
fn truncate_controls(mut copy: ControlsCopy) -> ControlsCopy {
    while count_bytes(&copy) + TAG_BYTES > get_max_register_bytes(CONTROLS_INDEX) {
        if !std::mem::take(&mut copy.kill_switch_end_times_ms).is_empty() {
            continue;
        }
        let controls = &mut copy.controls;
        let largest = controls.values_mut().max_by_key(|controls| count_bytes(&**controls));
        let stopped = Controls { is_kill_switch_on: true, ..Controls::default() };
        if std::mem::replace(largest.expect("the map is not empty"), stopped.clone()).limits == stopped.limits
        {
            controls.pop_last();
        }
    }
    copy
}

impl Context {
    /// Logs the account's controls after a call has replaced `setting`, and starts to copy them.
    pub fn save_controls(&mut self, account: AccountIndex, setting: Setting) {
        let (key, copies) = (self.accounts[account].keys.get_account(), &mut self.copies.controls);
        copies.uncopied_settings.insert((key, setting), copies.register.count_change());
        copies.change_times_ms.insert((key, setting), self.now_ms);
        self.log.append_change(LogRecord::ControlsSet(key, self.accounts[account].controls.clone()));
        self.log.append_change(self.copies.create_log_record());
        self.log.request_sync();
    }

    /// Replies with the account's controls once they are synced, and copied or [`REPLY_TIMEOUT_MS`] has passed.
    pub fn report_controls(&mut self, caller: Caller, account: AccountIndex) {
        let reply = Reply::Controls(self.accounts[account].controls.clone());
        self.copies.controls.register.push_reply(self.now_ms, caller, account, reply);
    }

    /// Returns the accounts whose controls a later disk has changed, and for each whether its kill switch has been on.
    pub fn copy_controls(&mut self) -> Vec<(AccountIndex, bool)> {
        let mut changed_accounts = Vec::new();
        self.mark_restored_backup();
        if self.copies.is_restored() {
            let min_version = self.copies.controls.register.version + 1;
            for (_, version, copy) in
                self.copies.client.take_fetched_values::<ControlsCopy>(..=CONTROLS_INDEX, min_version)
            {
                self.adopt_users(&copy.users);
                self.mark_unordered_changes(copy.written_unix_ms);
                self.mark_older_disk();
                self.mark_lost_changes();
                changed_accounts = self.adopt_controls(version, copy);
            }
            self.finish_reading_users();
            self.finish_stage();
        }
        while let Some((caller, reply)) = self.copies.controls.register.pop_due_reply(self.now_ms) {
            self.log.run_after_sync(SyncAction::Reply(caller, reply));
        }
        if self.copies.controls.register.is_write_due() {
            let copy = truncate_controls(ControlsCopy {
                written_unix_ms: self.get_receipt_time_ms(),
                controls: self.accounts.list_controls(),
                kill_switch_end_times_ms: self.log.kill_switch_end_times_ms.clone(),
                users: UserTable::clone(self.accounts.users.get_table()),
            });
            let version = self.copies.controls.register.start_write(self.copies.failures.applied_version);
            self.copies.client.write_value(CONTROLS_INDEX, version, &copy);
            self.log.append_change(self.copies.create_log_record());
        }
        changed_accounts
    }

    fn finish_stage(&mut self) {
        let is_copied = || self.copies.client.is_copied(CONTROLS_INDEX);
        let ControlCopies { register, uncopied_settings, .. } = &mut self.copies.controls;
        let has_settings = || {
            !uncopied_settings.is_empty()
                || !self.accounts.list_controls().is_empty()
                || self.copies.users.has_uncopied_users()
                || !self.accounts.users.get_table().is_empty()
        };
        if let Some(written_count) = register.finish_stage(is_copied, has_settings) {
            uncopied_settings.retain(|_, number| *number > written_count);
            self.confirm_users(written_count);
            self.log.append_change(self.copies.create_log_record());
        }
    }

    /// Treats each change that may have been confirmed before `written_unix_ms` like one from the log.
    fn mark_unordered_changes(&mut self, written_unix_ms: u64) {
        let min_unix_ms = self.get_wall_time_ms();
        let ControlCopies { uncopied_settings, change_times_ms, .. } = &mut self.copies.controls;
        for (key, number) in uncopied_settings.iter_mut().filter(|(_, number)| **number > 0) {
            let age_ms = self.now_ms - change_times_ms[key];
            if age_ms >= REPLY_TIMEOUT_MS && min_unix_ms.saturating_sub(age_ms) <= written_unix_ms {
                *number = 0;
            }
        }
    }

    /// Takes over a later disk's controls, except for the settings that this process has replaced since.
    fn adopt_controls(&mut self, version: u64, copy: ControlsCopy) -> Vec<(AccountIndex, bool)> {
        let ControlsCopy {
            controls: mut copied_controls, kill_switch_end_times_ms: mut missed_ends_ms, ..
        } = copy;
        missed_ends_ms.retain(|key, end_ms| self.log.kill_switch_end_times_ms.get(key) != Some(end_ms));
        for (&key, &end_ms) in &missed_ends_ms {
            let own_end_ms = self.log.kill_switch_end_times_ms.get(&key).copied();
            self.save_kill_switch_end(key, end_ms.max(own_end_ms.unwrap_or(0)));
        }
        let (copies, mut changed_accounts) = (&mut self.copies.controls, Vec::new());
        let mut stopped_accounts = Vec::new();
        let mut own_controls = self.accounts.list_controls();
        for key in BTreeSet::from_iter(
            own_controls.keys().chain(copied_controls.keys()).chain(missed_ends_ms.keys()).copied(),
        ) {
            let [own, mut copy] =
                [&mut own_controls, &mut copied_controls].map(|map| map.remove(&key).unwrap_or_default());
            let is_on_in_copy = copy.is_kill_switch_on;
            match copies.uncopied_settings.get(&(key, Setting::KillSwitch)) {
                None => {}
                Some(0) => copy.is_kill_switch_on |= own.is_kill_switch_on,
                Some(_) => copy.is_kill_switch_on = own.is_kill_switch_on,
            }
            // A change with the number 0 may be before or after the copy, so trading stops.
            match copies.uncopied_settings.get(&(key, Setting::Limits)) {
                None => {}
                Some(0) => copy.is_kill_switch_on |= copy.limits != own.limits,
                Some(_) => copy.limits = own.limits.clone(),
            }
            let has_been_on = is_on_in_copy
                || copy.is_kill_switch_on
                || own.is_kill_switch_on
                || missed_ends_ms.contains_key(&key);
            if let Some(account) = self.accounts.find_account(&key) {
                let held_orders = &mut self.accounts[account].held_orders;
                held_orders.has_kill_switch_been_on |= has_been_on;
                if is_on_in_copy {
                    held_orders.cancel_marked_orders();
                }
                if is_on_in_copy || missed_ends_ms.contains_key(&key) {
                    stopped_accounts.push((account, is_on_in_copy));
                }
                changed_accounts.extend((has_been_on || copy != own).then_some((account, has_been_on)));
            }
            if copy != own {
                tracing::warn!(account = %key, copy.is_kill_switch_on, "restored controls that this disk lacked");
                self.log.append_change(LogRecord::ControlsSet(key, copy.clone()));
                self.accounts.restore_controls(key, copy);
            }
        }
        copies.register.adopt_version(version, |account, reply| match reply {
            Reply::Users(_) => create_user_list(&self.accounts.users, account),
            _ => Reply::Controls(self.accounts[account].controls.clone()),
        });
        self.log.append_change(self.copies.create_log_record());
        for (account, was_on_at_start) in stopped_accounts {
            self.mark_missed_kill_switch(account, was_on_at_start);
        }
        changed_accounts
    }
}
