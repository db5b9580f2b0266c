//! The controls of all members, in one register.
//!
//! The gateway syncs a version before it sends it, so a copy with a higher one proves that its disk is not the latest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_runtime::get_max_register_bytes;

use super::{CONTROLS_INDEX, client::TAG_BYTES};
use crate::{
    accounts::AccountIndex,
    api::{Controls, Reply, Setting},
    context::{Caller, Context, SyncAction, count_bytes},
    log::LogRecord,
};

/// A reply waits this long for a quorum, since the kill switch must also work during a halt.
const REPLY_TIMEOUT_MS: u64 = 2_000;

/// By account. It omits default controls.
type ControlsMap = BTreeMap<PublicKey, Controls>;

#[derive(BorshSerialize, BorshDeserialize)]
struct ControlsCopy {
    /// The later of its writer's two clocks: that of the host, and that of the settlement nodes.
    written_unix_ms: u64,
    controls: ControlsMap,
    /// The latest [`LogRecord::KillSwitchEnded`] of each account. A disk with another value has missed a use of the switch.
    kill_switch_end_times_ms: BTreeMap<PublicKey, u64>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Reading,
    /// Waits for the sync of this value's version.
    Syncing(u64, ControlsCopy),
    Writing,
    Idle,
}

struct PendingReply {
    deadline_ms: u64,
    /// The number of the change that it waits for.
    change_number: u64,
    caller: Caller,
    account: AccountIndex,
    controls: Controls,
}

#[derive(Default)]
pub(crate) struct ControlReplicas {
    stage: Stage,
    /// The highest that this disk has sent or adopted.
    pub(super) version: u64,
    /// The settings whose latest change no quorum has, each with the number of that change, or 0 if it is from the log.
    pub(super) unreplicated_settings: BTreeMap<(PublicKey, Setting), u64>,
    /// The local time of this process's latest change of each setting.
    change_times_ms: BTreeMap<(PublicKey, Setting), u64>,
    change_count: u64,
    /// The number of changes in the latest value.
    written_change_count: u64,
    replies: VecDeque<PendingReply>,
}

impl ControlReplicas {
    pub(super) fn get_next_deadline_ms(&self) -> Option<u64> {
        self.replies.front().map(|reply| reply.deadline_ms)
    }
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
    /// Logs the account's controls after a call has replaced `setting`, and starts to replicate them.
    pub fn save_controls(&mut self, account: AccountIndex, setting: Setting) {
        let (key, replicas) = (self.accounts[account].keys.get_account(), &mut self.replicas.controls);
        replicas.change_count += 1;
        replicas.unreplicated_settings.insert((key, setting), replicas.change_count);
        replicas.change_times_ms.insert((key, setting), self.now_ms);
        self.log.append_change(LogRecord::ControlsSet(key, self.accounts[account].controls.clone()));
        self.log.append_change(self.replicas.create_log_record());
        self.log.request_sync();
    }

    /// Replies with the account's controls once they are synced, and replicated or [`REPLY_TIMEOUT_MS`] has passed.
    pub fn report_controls(&mut self, caller: Caller, account: AccountIndex) {
        let replicas = &mut self.replicas.controls;
        replicas.replies.push_back(PendingReply {
            deadline_ms: self.now_ms + REPLY_TIMEOUT_MS,
            change_number: replicas.change_count,
            caller,
            account,
            controls: self.accounts[account].controls.clone(),
        });
    }

    /// Applies a [`SyncAction::SendControls`].
    pub fn send_controls(&mut self) {
        if let Stage::Syncing(version, controls) =
            std::mem::replace(&mut self.replicas.controls.stage, Stage::Writing)
        {
            self.replicas.client.write_value(CONTROLS_INDEX, version, &controls);
        }
    }

    /// Returns the accounts whose controls a later disk has changed, and for each whether its kill switch has been on.
    pub fn replicate_controls(&mut self) -> Vec<(AccountIndex, bool)> {
        let mut changed_accounts = Vec::new();
        if self.replicas.is_restored() {
            let min_version = self.replicas.controls.version + 1;
            for (_, version, copy) in
                self.replicas.client.take_fetched_values::<ControlsCopy>(..=CONTROLS_INDEX, min_version)
            {
                self.mark_unordered_changes(copy.written_unix_ms);
                changed_accounts = self.adopt_controls(version, copy);
            }
            self.finish_stage();
        }
        let replicas = &mut self.replicas.controls;
        let replicated_count = matches!(replicas.stage, Stage::Idle).then_some(replicas.written_change_count);
        while let Some(PendingReply { caller, controls, .. }) = replicas.replies.pop_front_if(|reply| {
            reply.deadline_ms <= self.now_ms || Some(reply.change_number) <= replicated_count
        }) {
            self.log.run_after_sync(SyncAction::Reply(caller, Reply::Controls(controls)));
        }
        if replicated_count.is_some_and(|count| count < replicas.change_count) {
            let copy = truncate_controls(ControlsCopy {
                written_unix_ms: self.get_receipt_time_ms(),
                controls: self.accounts.list_controls(),
                kill_switch_end_times_ms: self.log.kill_switch_end_times_ms.clone(),
            });
            let replicas = &mut self.replicas.controls;
            // That version is of this process's epoch, which a quorum has.
            replicas.version = self.replicas.failures.applied_version.max(replicas.version + 1);
            replicas.stage = Stage::Syncing(replicas.version, copy);
            replicas.written_change_count = replicas.change_count;
            self.log.append_change(self.replicas.create_log_record());
            self.log.run_after_sync(SyncAction::SendControls);
        }
        changed_accounts
    }

    fn finish_stage(&mut self) {
        let replicas = &mut self.replicas.controls;
        match replicas.stage {
            Stage::Reading => {
                // Each start writes again, since the latest write may have reached no quorum.
                replicas.change_count += u64::from(
                    replicas.version > 0
                        || !replicas.unreplicated_settings.is_empty()
                        || !self.accounts.list_controls().is_empty(),
                );
                replicas.stage = Stage::Idle;
            }
            Stage::Writing if self.replicas.client.is_replicated(CONTROLS_INDEX) => {
                replicas.stage = Stage::Idle;
                replicas.unreplicated_settings.retain(|_, number| *number > replicas.written_change_count);
                self.log.append_change(self.replicas.create_log_record());
            }
            _ => {}
        }
    }

    /// Treats each change that may have been confirmed before `written_unix_ms` like one from the log.
    fn mark_unordered_changes(&mut self, written_unix_ms: u64) {
        let min_unix_ms = self.get_wall_time_ms();
        let ControlReplicas { unreplicated_settings, change_times_ms, .. } = &mut self.replicas.controls;
        for (key, number) in unreplicated_settings.iter_mut().filter(|(_, number)| **number > 0) {
            let age_ms = self.now_ms - change_times_ms[key];
            if age_ms >= REPLY_TIMEOUT_MS && min_unix_ms.saturating_sub(age_ms) <= written_unix_ms {
                *number = 0;
            }
        }
    }

    /// Takes over a later disk's controls, except for the settings that this process has replaced since.
    fn adopt_controls(&mut self, version: u64, copy: ControlsCopy) -> Vec<(AccountIndex, bool)> {
        let ControlsCopy { controls: mut copies, kill_switch_end_times_ms: mut missed_ends_ms, .. } = copy;
        missed_ends_ms.retain(|key, end_ms| self.log.kill_switch_end_times_ms.get(key) != Some(end_ms));
        for (&key, &end_ms) in &missed_ends_ms {
            let own_end_ms = self.log.kill_switch_end_times_ms.get(&key).copied();
            self.save_kill_switch_end(key, end_ms.max(own_end_ms.unwrap_or(0)));
        }
        let (replicas, mut changed_accounts) = (&mut self.replicas.controls, Vec::new());
        (replicas.version, replicas.change_count) = (version, replicas.change_count + 1);
        let mut own_controls = self.accounts.list_controls();
        for key in BTreeSet::from_iter(
            own_controls.keys().chain(copies.keys()).chain(missed_ends_ms.keys()).copied(),
        ) {
            let [own, mut copy] =
                [&mut own_controls, &mut copies].map(|map| map.remove(&key).unwrap_or_default());
            let is_on_in_copy = copy.is_kill_switch_on;
            match replicas.unreplicated_settings.get(&(key, Setting::KillSwitch)) {
                None => {}
                Some(0) => copy.is_kill_switch_on |= own.is_kill_switch_on,
                Some(_) => copy.is_kill_switch_on = own.is_kill_switch_on,
            }
            // A change with the number 0 may be before or after the copy, so trading stops.
            match replicas.unreplicated_settings.get(&(key, Setting::Limits)) {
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
                changed_accounts.extend((has_been_on || copy != own).then_some((account, has_been_on)));
            }
            if copy != own {
                tracing::warn!(account = %key, copy.is_kill_switch_on, "restored controls that this disk lacked");
                self.log.append_change(LogRecord::ControlsSet(key, copy.clone()));
                self.accounts.restore_controls(key, copy);
            }
        }
        for reply in &mut replicas.replies {
            reply.controls.clone_from(&self.accounts[reply.account].controls);
            reply.change_number = replicas.change_count;
        }
        self.log.append_change(self.replicas.create_log_record());
        changed_accounts
    }
}
