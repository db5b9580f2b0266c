//! The users of a member, each with its own credential and scopes, and the log of what they have changed.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
use vireo_crypto::{Digest, Secret, SigningKey, hash};
use vireo_market::MemberId;
use vireo_protocol::VenueId;

use super::{ApiError, Call, ErrorCode, GatewayClient, NewPayment, Reply, Scopes, Token, client::call};

/// Has a member's `token_hashes` and `api_keys`, and at first every scope.
pub const OWNER_USER_ID: &str = "owner";
/// Has a member's `fix_token_hashes`, and at first `read` with a client's `trade` or a dealer's `quote`.
pub const FIX_USER_ID: &str = "fix";
/// Has those of a member's `api_keys` that are `operator_keys`. It holds the member's seed, so no scope limits it.
pub const OPERATOR_USER_ID: &str = "operator";
pub const MAX_USER_ID_BYTES: usize = 64;
/// Besides those of the members file.
pub const MAX_USERS_PER_MEMBER: usize = 256;
pub const MAX_AUDIT_ENTRIES_PER_CALL: u32 = 1024;

/// Returns the transport key with which the user of a created `token` calls the native API.
pub fn derive_user_key(token: &Token) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes(hash("vireo/user-key", token.expose_text()).0))
}

/// An authenticated user of some member. A later user with the same id is another actor.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Actor {
    pub user_id: String,
    /// `None` for a user of the members file.
    pub token_hash: Option<Digest>,
}

impl Actor {
    pub fn from_members_file(user_id: &str) -> Self {
        Self { user_id: user_id.to_owned(), token_hash: None }
    }
}

/// A call that a front end makes for `actor`, within that user's scopes and under its name in the audit log.
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct UserCall {
    pub actor: Actor,
    pub call: Call,
}

/// Refuses a nested one, so that no message sets the depth of the recursion.
impl BorshDeserialize for UserCall {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match <(Actor, u8)>::deserialize_reader(reader)? {
            (_, Call::FOR_USER_TAG | Call::DATED_TAG) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "ForUser holds a ForUser or a Dated"))
            }
            (actor, tag) => Ok(Self { actor, call: Call::deserialize_variant(reader, tag)? }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct User {
    pub user_id: String,
    pub scopes: Scopes,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UserChange {
    /// The gateway stores only the hash of `token`, and the public key of [`derive_user_key`].
    Create {
        scopes: Scopes,
        token: Token,
    },
    SetScopes(Scopes),
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditAction {
    /// The gateway has accepted the transfer or withdrawal, which may still fail.
    Pay(NewPayment),
    SetLimits,
    SetKillSwitch {
        is_on: bool,
    },
    SetVenues(Vec<VenueId>),
    SetCreditLimits,
    SetHolds,
    CreateUser(User),
    SetScopes(User),
    DeleteUser {
        user_id: String,
    },
    /// Earlier entries may be missing, since the gateway has started on an older or empty disk.
    Restore,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditEntry {
    /// Counts the member's entries from 0.
    pub index: u64,
    pub unix_ms: u64,
    /// Who made the call.
    pub user_id: String,
    pub action: AuditAction,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditPage {
    /// Each with the sequence of its receipt, if it is the latest request for a payment that the ledger has applied.
    pub entries: Vec<(AuditEntry, Option<u64>)>,
    pub entry_count: u64,
}

impl GatewayClient {
    /// Fails unless the caller has `scope`. A program that needs several can thus fail before its first effect.
    pub async fn check_scope(&self, member: MemberId, scope: super::Scope) -> Result<(), ApiError> {
        call!(self, Call::CheckScopes { member, accepted_scopes: scope.into() }, Reply::ScopesChecked => ())
    }

    /// Returns the member's users in order of id.
    pub async fn list_users(&self, member: MemberId) -> Result<Vec<User>, ApiError> {
        call!(self, Call::ListUsers { member }, Reply::Users(users) => users)
    }

    /// Takes effect at once, and returns the member's users once the change is durable.
    pub async fn change_user(
        &self,
        member: MemberId,
        user_id: String,
        change: UserChange,
    ) -> Result<Vec<User>, ApiError> {
        call!(self, Call::ChangeUser { member, user_id, change }, Reply::Users(users) => users)
    }

    /// Returns at most `max_count` consecutive entries, and at most [`MAX_AUDIT_ENTRIES_PER_CALL`].
    pub async fn list_audit_entries(
        &self,
        member: MemberId,
        first_index: u64,
        max_count: u32,
    ) -> Result<AuditPage, ApiError> {
        call!(self, Call::ListAuditEntries { member, first_index, max_count }, Reply::AuditEntries(page) => page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_a_call_for_a_user_but_no_nested_one() {
        let wrap_call =
            |call| Call::ForUser(Box::new(UserCall { actor: Actor::from_members_file(FIX_USER_ID), call }));
        let call = wrap_call(Call::CheckMarket { min_height: 1 });
        let decode_call = |call: &Call| borsh::from_slice::<Call>(&borsh::to_vec(call).unwrap()).ok();

        assert_eq!(decode_call(&call), Some(call.clone()));
        assert_eq!(decode_call(&wrap_call(call)), None);
    }
}
