//! Which keys may act for each account, and with which scopes. See `journal/users-and-scopes.md`.

mod calls;
mod table;

use std::{collections::HashMap, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_market::MemberRole;

pub(crate) use self::{
    calls::{change_user, create_user_list, list_users},
    table::{StoredUser, UserKey, UserTable, intersect_users},
};
use crate::{
    accounts::{AccountIndex, BOND_ACCOUNT},
    api::{Actor, FIX_USER_ID, HostedMember, OPERATOR_USER_ID, OWNER_USER_ID, Scope, Scopes},
};

/// One transport key's rights at one account.
pub(crate) struct Grant {
    key: PublicKey,
    pub actor: Actor,
    pub scopes: Scopes,
}

struct AccountUsers {
    account: PublicKey,
    role: MemberRole,
    /// The ids of those that have a credential in the members file, except the operator.
    file_user_ids: Vec<&'static str>,
    /// The keys of the members file come first.
    grants: Vec<Grant>,
}

/// Indexes the [`UserTable`] and the members file by key, so that a call's check is one lookup.
pub(crate) struct Users {
    /// Copied on write while the front ends share it.
    table: Arc<UserTable>,
    /// By [`AccountIndex`].
    accounts: Vec<AccountUsers>,
    accounts_by_key: HashMap<PublicKey, Vec<AccountIndex>>,
    /// The keys of created users that may read, and have made no call. No event is indexed for them.
    idle_readers: HashMap<PublicKey, AccountIndex>,
}

impl Users {
    /// Adds [`BOND_ACCOUNT`], whose key is `gateway`.
    pub fn new(gateway: PublicKey, operator_keys: &[PublicKey]) -> Self {
        let (table, accounts, accounts_by_key, idle_readers) = Default::default();
        let mut users = Self { table, accounts, accounts_by_key, idle_readers };
        let keys = operator_keys.iter().map(|key| (*key, OPERATOR_USER_ID));
        users.push_account(gateway, MemberRole::Client, Vec::new(), keys);
        users
    }

    /// Adds the account with the next index. [`Self::update_grants`] must follow.
    pub fn add_member(&mut self, account: PublicKey, role: MemberRole, hosted: &HostedMember) {
        let get_user_id = |key| if self.is_operator(key) { OPERATOR_USER_ID } else { OWNER_USER_ID };
        let keys = Vec::from_iter(hosted.api_keys.iter().map(|key| (*key, get_user_id(key))));
        let has_owner = !hosted.token_hashes.is_empty() || keys.iter().any(|(_, id)| *id == OWNER_USER_ID);
        let ids = [has_owner.then_some(OWNER_USER_ID), hosted.fix_token_hashes.first().map(|_| FIX_USER_ID)];
        self.push_account(account, role, ids.into_iter().flatten().collect(), keys.into_iter());
    }

    fn push_account(
        &mut self,
        account: PublicKey,
        role: MemberRole,
        file_user_ids: Vec<&'static str>,
        keys: impl Iterator<Item = (PublicKey, &'static str)>,
    ) {
        let grants = Vec::from_iter(keys.map(|(key, id)| Grant {
            key,
            actor: Actor::from_members_file(id),
            scopes: Scopes::ALL,
        }));
        for grant in &grants {
            self.accounts_by_key.entry(grant.key).or_default().push(self.accounts.len());
        }
        self.accounts.push(AccountUsers { account, role, file_user_ids, grants });
    }

    pub fn get_table(&self) -> &Arc<UserTable> {
        &self.table
    }

    /// [`Self::update_grants`] must follow if the account is hosted.
    pub fn set_user(&mut self, key: UserKey, user: Option<StoredUser>) {
        Arc::make_mut(&mut self.table).set_user(key, user);
    }

    /// Applies the table to account `index` and to `readers`, the keys that get its events. Returns those that no longer do.
    pub fn update_grants(&mut self, index: AccountIndex, readers: &mut Vec<PublicKey>) -> Vec<PublicKey> {
        let AccountUsers { account, role, grants, .. } = &mut self.accounts[index];
        for grant in grants.extract_if(.., |grant| grant.actor.token_hash.is_some()) {
            self.accounts_by_key.remove(&grant.key);
            self.idle_readers.remove(&grant.key);
        }
        for grant in grants.iter_mut() {
            grant.scopes = self.table.get_scopes(account, *role, &grant.actor);
        }
        for (user_id, user) in self.table.list_users(account) {
            let Some(key) = user.verifier.map(|verifier| verifier.api_key) else { continue };
            self.accounts_by_key.insert(key, vec![index]);
            grants.push(Grant { key, actor: user.create_actor(user_id), scopes: user.scopes });
        }
        let mut previous_readers = std::mem::take(readers);
        for grant in grants.iter().filter(|grant| grant.scopes.allows(Scope::Read)) {
            if grant.actor.token_hash.is_none() || previous_readers.contains(&grant.key) {
                readers.push(grant.key);
            } else {
                self.idle_readers.insert(grant.key, index);
            }
        }
        previous_readers.retain(|key| !readers.contains(key));
        previous_readers
    }

    /// Returns the account whose events `key` is to get from now on, if this is its first call.
    pub fn take_idle_reader(&mut self, key: &PublicKey) -> Option<AccountIndex> {
        self.idle_readers.remove(key)
    }

    pub fn find_grant(&self, index: AccountIndex, key: &PublicKey) -> Option<&Grant> {
        self.accounts[index].grants.iter().find(|grant| grant.key == *key)
    }

    pub fn list_grants(&self, key: &PublicKey) -> impl Iterator<Item = &Grant> {
        self.accounts_by_key.get(key).into_iter().flatten().filter_map(|index| self.find_grant(*index, key))
    }

    pub fn is_operator(&self, key: &PublicKey) -> bool {
        self.find_grant(BOND_ACCOUNT, key).is_some()
    }

    pub fn get_scopes(&self, index: AccountIndex, actor: &Actor) -> Scopes {
        let AccountUsers { account, role, .. } = &self.accounts[index];
        self.table.get_scopes(account, *role, actor)
    }

    /// Returns the users of account `index` that are not deleted, except the operator.
    pub fn list_actors(&self, index: AccountIndex) -> impl Iterator<Item = (Actor, Scopes)> {
        let AccountUsers { account, file_user_ids, .. } = &self.accounts[index];
        let created_users = self.table.list_users(account).filter(|(_, user)| user.verifier.is_some());
        (file_user_ids.iter().map(|id| Actor::from_members_file(id)))
            .chain(created_users.map(|(user_id, user)| user.create_actor(user_id)))
            .map(move |actor| (self.get_scopes(index, &actor), actor))
            .filter_map(|(scopes, actor)| (scopes != Scopes::NONE).then_some((actor, scopes)))
    }
}
