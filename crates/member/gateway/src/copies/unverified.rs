//! Changes of the controls that only this disk's users have authorized, before the copy of the users was read.
//!
//! The log has each value until that read, so the change of a revoked user can be reverted after a restart too.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;

use crate::{
    accounts::AccountIndex,
    api::{Actor, Controls, Scopes, Setting},
    context::Context,
    log::{LogRecord, UserRecord},
};

/// A value that a setting has had.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SettingVersion {
    /// Who set it, and the scopes of which the call needed one. `None` for the value before the first unverified change.
    author: Option<(Actor, Scopes)>,
    controls: Controls,
    is_uncopied: bool,
    /// The number and the local time of the change, if this process has made it.
    #[borsh(skip)]
    change: Option<(u64, u64)>,
}

/// The latest version of each author, oldest first. The first has no author.
#[derive(Default)]
pub(crate) struct SettingVersions(BTreeMap<(PublicKey, Setting), Vec<SettingVersion>>);

impl SettingVersions {
    pub(super) fn insert_version(&mut self, key: (PublicKey, Setting), version: SettingVersion) {
        let versions = self.0.entry(key).or_default();
        versions.retain(|earlier| earlier.author != version.author);
        versions.push(version);
    }

    pub(super) fn list_records(&self) -> impl Iterator<Item = UserRecord> {
        self.0.iter().flat_map(|(key, versions)| {
            versions.iter().map(|version| UserRecord::Unverified(*key, Box::new(version.clone())))
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Context {
    /// Logs the present value of `setting`, unless the users are verified. Call it without `author` before a change, and with
    /// it afterwards.
    pub fn save_setting_version(
        &mut self,
        account: AccountIndex,
        setting: Setting,
        author: Option<(Actor, Scopes)>,
    ) {
        let key = (self.accounts[account].keys.get_account(), setting);
        let (users, copies) = (&mut self.copies.users, &self.copies.controls);
        if users.is_read
            || !matches!(setting, Setting::Limits | Setting::KillSwitch)
            || (author.is_none() && users.setting_versions.0.contains_key(&key))
        {
            return;
        }
        let number = copies.uncopied_settings.get(&key).copied();
        let version = SettingVersion {
            author,
            controls: self.accounts[account].controls.clone(),
            is_uncopied: number.is_some(),
            change: number.zip(copies.change_times_ms.get(&key).copied()),
        };
        self.log.append_change(LogRecord::User(UserRecord::Unverified(key, Box::new(version.clone()))));
        users.setting_versions.insert_version(key, version);
    }

    /// Returns each setting to the latest version that the adopted users allow. Any user may have turned the kill switch on.
    pub(super) fn revert_unauthorized_changes(&mut self) {
        for (&key, versions) in &self.copies.users.setting_versions.0 {
            let (account_key, setting) = key;
            let Some(account) = self.accounts.find_account(&account_key) else { continue };
            let is_allowed = |version: &SettingVersion| {
                (setting == Setting::KillSwitch && version.controls.is_kill_switch_on)
                    || version.author.as_ref().is_none_or(|(actor, accepted_scopes)| {
                        self.accounts.users.get_scopes(account, actor).allows(*accepted_scopes)
                    })
            };
            let index = versions.iter().rposition(is_allowed).filter(|index| index + 1 < versions.len());
            let Some(version) = index.map(|index| &versions[index]) else { continue };
            tracing::warn!(account = %account_key, "reverting a change of the controls by a user that this disk had not revoked");
            let (controls, copies) = (&mut self.accounts[account].controls, &mut self.copies.controls);
            match setting {
                Setting::KillSwitch => controls.is_kill_switch_on = version.controls.is_kill_switch_on,
                _ => controls.limits = version.controls.limits.clone(),
            }
            self.log.append_change(LogRecord::ControlsSet(account_key, controls.clone()));
            if version.is_uncopied {
                let (number, time_ms) = version.change.unwrap_or_default();
                copies.uncopied_settings.insert(key, number);
                copies.change_times_ms.insert(key, time_ms);
            } else {
                copies.uncopied_settings.remove(&key);
            }
        }
    }
}
