//! What the changes have done to accounts: which are frozen, and which key signs for each issuer.
//!
//! An issuer keeps its account for ever, since the ids of its assets and the nullifiers of its deposits derive from it.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;

use crate::{Change, ChangeAction, ChangeError, GenesisSpec, IssuerKeyId, Revision};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountRegistry {
    frozen_accounts: BTreeSet<PublicKey>,
    /// Every key that an issuer has ever had.
    issuer_keys: BTreeMap<IssuerKeyId, PublicKey>,
}

impl AccountRegistry {
    pub(crate) fn new(genesis: &GenesisSpec) -> Self {
        let issuers = genesis.issuers.iter().chain([&genesis.bond_issuer]);
        let issuer_keys = issuers.map(|&account| (IssuerKeyId { account, revision: 0 }, account)).collect();
        Self { frozen_accounts: BTreeSet::new(), issuer_keys }
    }

    pub fn is_frozen(&self, account: &PublicKey) -> bool {
        self.frozen_accounts.contains(account)
    }

    pub fn list_frozen_accounts(&self) -> &BTreeSet<PublicKey> {
        &self.frozen_accounts
    }

    /// Returns the key that `id` names, which may be superseded.
    pub fn find_issuer_key(&self, id: &IssuerKeyId) -> Option<PublicKey> {
        self.issuer_keys.get(id).copied()
    }

    /// Returns the revision of the current key of `account`.
    pub fn get_issuer_revision(&self, account: PublicKey) -> Revision {
        self.find_current_entry(account).map_or(0, |(id, _)| id.revision)
    }

    /// Returns the key that now signs for `account`, and under which its node is reached.
    pub fn get_issuer_key(&self, account: PublicKey) -> PublicKey {
        self.find_current_entry(account).map_or(account, |(_, key)| *key)
    }

    /// Returns the account of the issuer that has or has had `key`.
    pub fn find_issuer_account(&self, key: &PublicKey) -> Option<PublicKey> {
        self.issuer_keys.iter().find(|(_, other)| *other == key).map(|(id, _)| id.account)
    }

    /// Returns the account of the issuer whose current key is `key`.
    pub fn find_current_issuer(&self, key: &PublicKey) -> Option<PublicKey> {
        self.find_issuer_account(key).filter(|account| self.get_issuer_key(*account) == *key)
    }

    fn find_current_entry(&self, account: PublicKey) -> Option<(&IssuerKeyId, &PublicKey)> {
        let [first, last] = [0, Revision::MAX].map(|revision| IssuerKeyId { account, revision });
        self.issuer_keys.range(first..=last).next_back()
    }

    pub(crate) fn check_action(&self, action: &ChangeAction) -> Result<(), ChangeError> {
        match *action {
            ChangeAction::FreezeAccount { account } if self.is_frozen(&account) => {
                Err(ChangeError::AlreadyFrozen(account))
            }
            ChangeAction::UnfreezeAccount { account } if !self.is_frozen(&account) => {
                Err(ChangeError::NotFrozen(account))
            }
            ChangeAction::ReplaceIssuerKey { account, .. } if self.find_current_entry(account).is_none() => {
                Err(ChangeError::UnknownIssuer(account))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn apply_change(&mut self, change: &Change) {
        match change.action {
            ChangeAction::FreezeAccount { account } => _ = self.frozen_accounts.insert(account),
            ChangeAction::UnfreezeAccount { account } => _ = self.frozen_accounts.remove(&account),
            ChangeAction::ReplaceIssuerKey { account, key } => {
                self.issuer_keys.insert(IssuerKeyId { account, revision: change.number }, key);
            }
            _ => {}
        }
    }
}
