//! The users that calls have created, changed or deleted. It overrides the members file, which a standby may hold outdated.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::MemberRole;

use crate::api::{Actor, FIX_USER_ID, OPERATOR_USER_ID, OWNER_USER_ID, Scope, Scopes};

/// A member's account, and the id of one of its users.
pub(crate) type UserKey = (PublicKey, String);

/// What the gateway keeps of a created token.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TokenVerifier {
    pub token_hash: Digest,
    pub api_key: PublicKey,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredUser {
    /// Empty only for a deleted user of the members file, whose entry stays for ever.
    pub scopes: Scopes,
    /// `None` for a user of the members file.
    pub verifier: Option<TokenVerifier>,
}

impl StoredUser {
    pub fn get_token_hash(&self) -> Option<Digest> {
        self.verifier.map(|verifier| verifier.token_hash)
    }

    pub fn create_actor(&self, user_id: &str) -> Actor {
        Actor { user_id: user_id.to_owned(), token_hash: self.get_token_hash() }
    }
}

/// Returns an entry that allows only what both allow, since either may be the later one.
pub(crate) fn intersect_users(first: Option<StoredUser>, second: Option<StoredUser>) -> Option<StoredUser> {
    match (first, second) {
        (Some(first), Some(second)) if first.verifier == second.verifier => {
            let user = StoredUser { scopes: first.scopes.intersect(second.scopes), ..first };
            (user.scopes != Scopes::NONE || user.verifier.is_none()).then_some(user)
        }
        _ => first.xor(second).filter(|user| user.verifier.is_none()),
    }
}

/// By account and user id.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UserTable(BTreeMap<PublicKey, BTreeMap<String, StoredUser>>);

impl UserTable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_user(&self, account: &PublicKey, user_id: &str) -> Option<StoredUser> {
        self.0.get(account)?.get(user_id).copied()
    }

    pub fn set_user(&mut self, (account, user_id): UserKey, user: Option<StoredUser>) {
        let users = self.0.entry(account).or_default();
        match user {
            Some(user) => users.insert(user_id, user),
            None => users.remove(&user_id),
        };
        if users.is_empty() {
            self.0.remove(&account);
        }
    }

    pub fn list_accounts(&self) -> impl Iterator<Item = &PublicKey> {
        self.0.keys()
    }

    pub fn list_users(&self, account: &PublicKey) -> impl Iterator<Item = (&String, &StoredUser)> + use<'_> {
        self.0.get(account).into_iter().flatten()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = UserKey> {
        self.0.iter().flat_map(|(account, users)| users.keys().map(|user_id| (*account, user_id.clone())))
    }

    /// Returns the scopes of `actor` at the member with `account` and `role`.
    pub fn get_scopes(&self, account: &PublicKey, role: MemberRole, actor: &Actor) -> Scopes {
        match (self.get_user(account, &actor.user_id), actor.user_id.as_str(), role) {
            (Some(user), ..) if user.get_token_hash() == actor.token_hash => user.scopes,
            (None, OWNER_USER_ID | OPERATOR_USER_ID, _) => Scopes::ALL,
            (None, FIX_USER_ID, MemberRole::Client) => Scopes::from_list(&[Scope::Read, Scope::Trade]),
            (None, FIX_USER_ID, MemberRole::Dealer) => Scopes::from_list(&[Scope::Read, Scope::Quote]),
            _ => Scopes::NONE,
        }
    }
}
