//! What execution needs to know of freezes and issuers' keys: an index of the state tree's entries.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_protocol::{Change, ChangeAction, IssuerKeyId, Revision, StateKey, StateValue};

type Entry = (StateKey, StateValue);

#[derive(Clone, Debug, Default)]
pub(super) struct AccountTable {
    frozen_accounts: BTreeSet<PublicKey>,
    /// For each issuer whose key has been replaced.
    issuer_revisions: BTreeMap<PublicKey, Revision>,
}

impl AccountTable {
    pub fn new(entries: &[Entry]) -> Self {
        let mut table = Self::default();
        entries.iter().for_each(|entry| table.insert_entry(*entry));
        table
    }

    /// An issuer's account is frozen once its key is replaced. The first key could otherwise still sign a transfer, and
    /// so spend what it has minted to that account, or consume the nullifier of a future deposit.
    pub fn is_frozen(&self, account: &PublicKey) -> bool {
        self.frozen_accounts.contains(account) || self.issuer_revisions.contains_key(account)
    }

    pub fn is_superseded(&self, IssuerKeyId { account, revision }: IssuerKeyId) -> bool {
        self.issuer_revisions.get(&account).is_some_and(|current| revision < *current)
    }

    /// Applies `change`, and returns the entry that the state tree must take.
    pub fn apply_change(&mut self, change: &Change) -> Option<Entry> {
        let entry = match change.action {
            ChangeAction::FreezeAccount { account } => {
                (StateKey::IsFrozen(account), StateValue::IsFrozen(true))
            }
            ChangeAction::UnfreezeAccount { account } => {
                (StateKey::IsFrozen(account), StateValue::IsFrozen(false))
            }
            ChangeAction::ReplaceIssuerKey { account, .. } => {
                (StateKey::IssuerRevision(account), StateValue::Revision(change.number))
            }
            _ => return None,
        };
        self.insert_entry(entry);
        Some(entry)
    }

    fn insert_entry(&mut self, entry: Entry) {
        match entry {
            (StateKey::IsFrozen(account), StateValue::IsFrozen(true)) => {
                _ = self.frozen_accounts.insert(account)
            }
            (StateKey::IsFrozen(account), _) => _ = self.frozen_accounts.remove(&account),
            (StateKey::IssuerRevision(account), StateValue::Revision(revision)) => {
                self.issuer_revisions.insert(account, revision);
            }
            _ => {}
        }
    }
}
