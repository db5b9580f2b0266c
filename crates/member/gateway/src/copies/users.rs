//! The users of all members. They share the register of the controls, so a disk that has missed a revocation also adopts
//! the copied controls, which replace what the revoked user has changed on that disk.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;

use super::unverified::SettingVersions;
use crate::{
    accounts::AccountIndex,
    api::{AuditAction, Scope, Scopes},
    context::{Caller, Context},
    front_end::Directory,
    log::{LogRecord, UserRecord},
    users::{StoredUser, UserKey, UserTable, create_user_list, intersect_users},
};

#[derive(Default)]
pub(crate) struct UserCopies {
    /// The users whose latest change no quorum has, each with the number of that change, or 0 if it is from the log.
    uncopied_users: BTreeMap<UserKey, u64>,
    pub(super) setting_versions: SettingVersions,
    /// The log comes from a backup, and no audit log has been marked since.
    pub is_backup_unmarked: bool,
    /// Gets each change of the users. `None` in a simulation.
    pub directory: Option<watch::Sender<Directory>>,
    pub(super) is_read: bool,
}

impl UserCopies {
    pub(super) fn has_uncopied_users(&self) -> bool {
        !self.uncopied_users.is_empty()
    }

    fn create_record(&self) -> UserRecord {
        UserRecord::Uncopied(self.uncopied_users.keys().cloned().collect())
    }
}

impl Context {
    /// Replaces and logs the entry of a user, and starts to copy it.
    pub fn save_user(&mut self, key: UserKey, user: Option<StoredUser>) {
        self.copies.users.uncopied_users.insert(key.clone(), self.copies.controls.register.count_change());
        self.log.append_change(LogRecord::User(UserRecord::Set(key.clone(), user)));
        self.log.append_change(LogRecord::User(self.copies.users.create_record()));
        self.log.request_sync();
        self.apply_user(key, user);
        self.publish_users();
    }

    /// Replies with the account's users, when [`Self::report_controls`] would.
    pub fn report_users(&mut self, caller: Caller, account: AccountIndex) {
        let reply = create_user_list(&self.accounts.users, account);
        self.copies.controls.register.push_reply(self.now_ms, caller, account, reply);
    }

    /// Returns the records that restore all users.
    pub fn list_user_records(&self) -> Vec<UserRecord> {
        let table = self.accounts.users.get_table();
        let records = table.list_keys().map(|key| (table.get_user(&key.0, &key.1), key));
        records
            .map(|(user, key)| UserRecord::Set(key, user))
            .chain([self.copies.users.create_record()])
            .chain(self.copies.users.setting_versions.list_records())
            .collect()
    }

    pub fn restore_user_record(&mut self, record: UserRecord) {
        match record {
            UserRecord::Set(key, user) => self.apply_user(key, user),
            UserRecord::Uncopied(keys) => {
                self.copies.users.uncopied_users = keys.into_iter().map(|key| (key, 0)).collect()
            }
            UserRecord::Audited(account, entry) => {
                self.copies.users.is_backup_unmarked &= entry.action != AuditAction::Restore;
                self.history.insert_audit_entry(&account, &entry);
            }
            UserRecord::PaymentAudited(nullifier, index) => {
                self.history.insert_audited_payment(&nullifier, index)
            }
            UserRecord::Unverified(key, version) => {
                self.copies.users.setting_versions.insert_version(key, *version)
            }
            UserRecord::Verified => self.copies.users.setting_versions = SettingVersions::default(),
        }
    }

    /// Shows the users to the front ends, which close the sessions that have lost their scopes.
    pub fn publish_users(&self) {
        let (table, UserCopies { directory, is_read, .. }) =
            (self.accounts.users.get_table(), &self.copies.users);
        directory.iter().for_each(|sender| {
            sender.send_modify(|Directory { credentials, .. }| {
                *credentials = credentials.with_users(table.clone(), *is_read).into()
            })
        });
    }

    fn apply_user(&mut self, key: UserKey, user: Option<StoredUser>) {
        self.accounts.set_user(key, user).iter().for_each(|reader| self.events.reset_reader(reader));
    }

    /// Follows the first read of the register, whether or not that has found a later copy.
    pub(super) fn finish_reading_users(&mut self) {
        if !std::mem::replace(&mut self.copies.users.is_read, true) {
            if !std::mem::take(&mut self.copies.users.setting_versions).is_empty() {
                self.log.append_change(LogRecord::User(UserRecord::Verified));
            }
            self.publish_users();
        }
    }

    /// A quorum has the changes up to `written_count`.
    pub(super) fn confirm_users(&mut self, written_count: u64) {
        if self.copies.users.has_uncopied_users() {
            self.copies.users.uncopied_users.retain(|_, number| *number > written_count);
            self.log.append_change(LogRecord::User(self.copies.users.create_record()));
        }
    }

    /// Takes over a later disk's users. One that this disk has also changed gets only what both allow.
    pub(super) fn adopt_users(&mut self, copy: &UserTable) {
        let own_table = self.accounts.users.get_table().clone();
        let accounts = BTreeSet::from_iter(
            own_table
                .list_accounts()
                .chain(copy.list_accounts())
                .filter_map(|key| self.accounts.find_account(key)),
        );
        let traders = Vec::from_iter(accounts.into_iter().flat_map(|account| {
            let actors = self.accounts.users.list_actors(account);
            actors.filter(|(_, scopes)| scopes.allows(Scope::Trade)).map(move |(actor, _)| (account, actor))
        }));
        for key in BTreeSet::from_iter(own_table.list_keys().chain(copy.list_keys())) {
            let [own, mut user] = [&*own_table, copy].map(|table| table.get_user(&key.0, &key.1));
            if self.copies.users.uncopied_users.contains_key(&key)
                || own.is_some_and(|own| own.scopes == Scopes::NONE)
            {
                user = intersect_users(own, user);
            }
            if user != own {
                tracing::warn!(account = %key.0, "restored a change of a user that this disk lacked");
                self.log.append_change(LogRecord::User(UserRecord::Set(key.clone(), user)));
                self.apply_user(key, user);
            }
        }
        self.publish_users();
        // A FIX session may hold orders that a revoked user has sent to this disk. They end as under the kill switch.
        for (account, actor) in traders {
            if !self.accounts.users.get_scopes(account, &actor).allows(Scope::Trade) {
                self.record_kill_switch_use(account, self.get_receipt_time_ms() + 1);
            }
        }
        self.revert_unauthorized_changes();
    }
}
