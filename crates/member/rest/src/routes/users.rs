//! A member's users, and its audit log.

use axum::{Json, http::StatusCode};
use vireo_gateway::api::{self, Scopes, Token, UserChange};

use super::parameters::PageParameters;
use crate::{
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::{Body, Caller, EmptyBody, NoFields, Path, Query},
    model::{AuditEntry, CreatedUser, NewScopes, NewUser, Page, User, collect_scopes},
};

/// Returns the user after `change`, unless it is deleted.
async fn change_user(caller: &Caller, user_id: &str, change: UserChange) -> Result<Option<api::User>> {
    let users =
        caller.create_user_client().change_user(caller.get_member(), user_id.to_owned(), change).await?;
    Ok(users.into_iter().find(|user| user.user_id == user_id))
}

fn require_user(user: Option<api::User>) -> Result<Json<User>> {
    let user =
        user.ok_or_else(|| Error::new(ErrorCode::NotFound, "the member has no user with this user_id"))?;
    Ok(Json(user.into()))
}

/// List the member's users, in order of id
#[utoipa::path(get, path = "/v1/users", tag = "users", params(PageParameters),
    responses((status = 200, description = "A page of users.", body = Page<User>)))]
pub(super) async fn list_users(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<User>>> {
    let users = caller.create_user_client().list_users(caller.get_member()).await?;
    Ok(Json(page.select_page(&users, |user| user.clone().into())?))
}

/// Create a user, and get its token
///
/// Only this response has the token. If it is lost, a repeat gets `conflict`: delete the user, and create it again.
#[utoipa::path(post, path = "/v1/users", tag = "users", request_body = NewUser,
    responses(
        (status = 201, description = "The user is durable.", body = CreatedUser),
        (status = 409, description = "`conflict`: `user_id` is in use or reserved.", body = ErrorResponse),
        (status = 422, description = "`refused`: the member or the gateway has too many users.", body = ErrorResponse),
    ))]
pub(super) async fn create_user(
    caller: Caller,
    _: Query<NoFields>,
    Body(NewUser { user_id, scopes }): Body<NewUser>,
) -> Result<(StatusCode, Json<CreatedUser>)> {
    let token = Token::generate();
    let change = UserChange::Create { scopes: collect_scopes(&scopes), token: token.clone() };
    let Json(user) = require_user(change_user(&caller, &user_id, change).await?)?;
    Ok((StatusCode::CREATED, Json(CreatedUser { user, token: token.expose_text().to_owned() })))
}

/// Replace a user's scopes
///
/// The user keeps its token. Its requests, streams and sessions that need a removed scope end at once.
#[utoipa::path(put, path = "/v1/users/{user_id}", tag = "users", params(("user_id" = String, Path)), request_body = NewScopes,
    responses(
        (status = 200, description = "The scopes in force, which are durable.", body = User),
        (status = 404, description = "`not_found`: the member has no such user.", body = ErrorResponse),
        (status = 409, description = "`conflict`: no user with `admin` would remain.", body = ErrorResponse),
    ))]
pub(super) async fn set_scopes(
    caller: Caller,
    Path(user_id): Path<String>,
    _: Query<NoFields>,
    Body(NewScopes { scopes }): Body<NewScopes>,
) -> Result<Json<User>> {
    require_user(change_user(&caller, &user_id, UserChange::SetScopes(collect_scopes(&scopes))).await?)
}

/// Delete a user, and so revoke its token and its keys
///
/// Its requests, streams and sessions end at once. Its open orders and payments continue. Deleting `owner` or `fix` is
/// permanent, whatever the gateway's members file lists.
#[utoipa::path(delete, path = "/v1/users/{user_id}", tag = "users", params(("user_id" = String, Path)),
    responses(
        (status = 200, description = "The deletion is durable.", body = User),
        (status = 404, description = "`not_found`: the member has no such user, or no longer.", body = ErrorResponse),
        (status = 409, description = "`conflict`: no user with `admin` would remain.", body = ErrorResponse),
    ))]
pub(super) async fn delete_user(
    caller: Caller,
    Path(user_id): Path<String>,
    _: Query<NoFields>,
    _: EmptyBody,
) -> Result<Json<User>> {
    change_user(&caller, &user_id, UserChange::Delete).await?;
    Ok(Json(api::User { user_id, scopes: Scopes::NONE }.into()))
}

/// List each payment, and each change of the controls or the users, with who made it
///
/// The oldest entry is first. An entry is durable before its payment starts, so it also lists payments that then fail.
#[utoipa::path(get, path = "/v1/audit-log", tag = "users", params(PageParameters),
    responses((status = 200, description = "A page of consecutive entries.", body = Page<AuditEntry>)))]
pub(super) async fn list_audit_entries(
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Page<AuditEntry>>> {
    let (first_index, limit) = page.parse()?;
    caller.wait_for_height(&caller.identity.member, page.min_height).await?;
    let api::AuditPage { entries, entry_count } = caller
        .create_user_client()
        .list_audit_entries(caller.get_member(), first_index, limit as u32)
        .await?;
    let (market, next_index) = (caller.get_market(), first_index.saturating_add(limit as u64));
    let items = entries.into_iter().map(|(entry, sequence)| AuditEntry::new(&market, entry, sequence));
    Ok(Json(Page {
        items: items.collect::<Result<_>>()?,
        next_cursor: (next_index < entry_count).then(|| next_index.to_string()),
    }))
}
