//! The API calls that list, create, change and delete a member's users.

use super::{StoredUser, Users, table::TokenVerifier};
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, AuditAction, ErrorCode, FIX_USER_ID, MAX_USER_ID_BYTES, MAX_USERS_PER_MEMBER,
        OPERATOR_USER_ID, OWNER_USER_ID, Reply, Scope, Scopes, Token, User, UserChange, derive_user_key,
        hash_token,
    },
    context::{CallResult, Caller, Context, count_bytes, create_argument_error},
};

/// The users of all members share their register with the controls.
const MAX_TABLE_BYTES: usize = 384 << 10;
/// No user is created past this size, so the rest remains for narrowing and deleting those of the members file.
const MAX_TABLE_BYTES_AT_CREATION: usize = MAX_TABLE_BYTES / 2;
const MIN_TOKEN_BYTES: usize = 32;

pub(crate) fn create_user_list(users: &Users, account: AccountIndex) -> Reply {
    let mut list = Vec::from_iter(
        users.list_actors(account).map(|(actor, scopes)| User { user_id: actor.user_id, scopes }),
    );
    list.sort_by(|first, second| first.user_id.cmp(&second.user_id));
    Reply::Users(list)
}

/// Replies once every change so far is synced, so that no caller sees users that a crash could undo.
pub(crate) fn list_users(context: &mut Context, caller: Caller, account: AccountIndex) -> CallResult {
    context.report_users(caller, account);
    Ok(None)
}

fn check_new_user_id(user_id: &str) -> Result<(), ApiError> {
    if [OWNER_USER_ID, FIX_USER_ID, OPERATOR_USER_ID].contains(&user_id) {
        return Err(ApiError::new(
            ErrorCode::Conflict,
            format!("user_id {user_id} is reserved for the members file"),
        ));
    }
    let is_valid = user_id.len() <= MAX_USER_ID_BYTES
        && user_id.starts_with(|first: char| first.is_ascii_alphanumeric())
        && user_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-@".contains(&byte));
    is_valid.then_some(()).ok_or_else(|| {
        create_argument_error(format!(
            "user_id must have 1 to {MAX_USER_ID_BYTES} ASCII letters, digits or characters of \"._-@\", and start with a \
             letter or a digit"
        ))
    })
}

fn check_scopes(scopes: Scopes) -> Result<Scopes, ApiError> {
    (scopes != Scopes::NONE && scopes.intersect(Scopes::ALL) == scopes).then_some(scopes).ok_or_else(|| {
        create_argument_error(format!("scopes must have one or more of {}", Scopes::ALL.join_names(", ")))
    })
}

fn check_table_bytes(users: &Users, max_bytes: usize) -> Result<(), ApiError> {
    (count_bytes(&**users.get_table()) < max_bytes).then_some(()).ok_or_else(|| {
        ApiError::new(
            ErrorCode::Refused,
            format!("the users of the gateway's members take {max_bytes} bytes"),
        )
    })
}

/// Returns the entry of a new user, or `current` if the call repeats the one that has created it.
fn create_user(
    users: &Users,
    account: AccountIndex,
    (user_id, current): (&str, Option<StoredUser>),
    scopes: Scopes,
    token: &Token,
) -> Result<StoredUser, ApiError> {
    check_new_user_id(user_id)?;
    let scopes = check_scopes(scopes)?;
    let (token_hash, api_key) = (hash_token(token.expose_text()), derive_user_key(token).get_public_key());
    if let Some(current) = current {
        let message =
            format!("user_id {user_id} is in use; to replace its token, delete the user and create it again");
        return (current.get_token_hash() == Some(token_hash))
            .then_some(current)
            .ok_or_else(|| ApiError::new(ErrorCode::Conflict, message));
    }
    if token.expose_text().len() < MIN_TOKEN_BYTES || users.list_grants(&api_key).next().is_some() {
        return Err(create_argument_error(format!(
            "token must be new, and have at least {MIN_TOKEN_BYTES} bytes"
        )));
    }
    if users.list_actors(account).filter(|(actor, _)| actor.token_hash.is_some()).count()
        >= MAX_USERS_PER_MEMBER
    {
        return Err(ApiError::new(
            ErrorCode::Refused,
            format!("the member has created {MAX_USERS_PER_MEMBER} users"),
        ));
    }
    check_table_bytes(users, MAX_TABLE_BYTES_AT_CREATION)?;
    Ok(StoredUser { scopes, verifier: Some(TokenVerifier { token_hash, api_key }) })
}

/// Returns the entry of an existing user with `scopes`, which are empty for a deletion.
fn replace_scopes(
    users: &Users,
    account: AccountIndex,
    (user_id, current): (&str, Option<StoredUser>),
    scopes: Scopes,
) -> Result<Option<StoredUser>, ApiError> {
    let (own, others): (Vec<_>, Vec<_>) =
        users.list_actors(account).partition(|(actor, _)| actor.user_id == user_id);
    let [(_, previous_scopes)] = own[..] else {
        return Err(ApiError::new(ErrorCode::NotFound, format!("the member has no user {user_id:.128}")));
    };
    let is_admin_left = others.iter().any(|(_, scopes)| scopes.allows(Scope::Admin));
    if previous_scopes.allows(Scope::Admin) && !scopes.allows(Scope::Admin) && !is_admin_left {
        let message = format!("user {user_id} is the last one with the scope admin; create another first");
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    if current.is_none() {
        check_table_bytes(users, MAX_TABLE_BYTES)?;
    }
    let verifier = current.and_then(|user| user.verifier);
    Ok((scopes != Scopes::NONE || verifier.is_none()).then_some(StoredUser { scopes, verifier }))
}

/// `author` is the id of the user that makes the call.
pub(crate) fn change_user(
    context: &mut Context,
    caller: Caller,
    (account, author): (AccountIndex, String),
    user_id: String,
    change: UserChange,
) -> CallResult {
    let (users, key) = (&context.accounts.users, context.accounts[account].keys.get_account());
    let current = users.get_table().get_user(&key, &user_id);
    let (target, describe_user) = ((&*user_id, current), |scopes| User { user_id: user_id.clone(), scopes });
    let (user, action) = match change {
        UserChange::Create { scopes, token } => (
            Some(create_user(users, account, target, scopes, &token)?),
            AuditAction::CreateUser(describe_user(scopes)),
        ),
        UserChange::SetScopes(scopes) => (
            replace_scopes(users, account, target, check_scopes(scopes)?)?,
            AuditAction::SetScopes(describe_user(scopes)),
        ),
        UserChange::Delete => (
            replace_scopes(users, account, target, Scopes::NONE)?,
            AuditAction::DeleteUser { user_id: user_id.clone() },
        ),
    };
    if user != current {
        context.save_user((key, user_id), user);
        context.append_audit_entry(account, author, action);
    }
    list_users(context, caller, account)
}
