//! Checks a request's token and scopes, and ends the request once its user no longer has them.

use std::{io, sync::Arc};

use axum::{BoxError, body::Body};
use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use vireo_gateway::{
    api::Scopes,
    front_end::{Credentials, Directory, Principal},
};

use crate::{
    error::{Error, ErrorCode, Result},
    service::{CALL_TIMEOUT, Service},
};

/// The right of one request to proceed.
#[derive(Clone)]
pub(crate) struct Access {
    pub principal: Arc<Principal>,
    accepted_scopes: Scopes,
    directory: watch::Receiver<Directory>,
}

fn create_token_error() -> Error {
    Error::new(ErrorCode::Unauthenticated, "the token belongs to no user of this gateway")
}

fn check_scopes(credentials: &Credentials, principal: &Principal, accepted_scopes: Scopes) -> Result<()> {
    match credentials.get_scopes(principal) {
        Scopes::NONE => Err(create_token_error()),
        scopes => Ok(scopes.require(&principal.actor.user_id, accepted_scopes)?),
    }
}

impl Access {
    /// Fails unless the user of `token` has any of `accepted_scopes`. A starting gateway refuses no token before it knows
    /// all members and users.
    pub async fn authorize(service: &Service, token: &str, accepted_scopes: Scopes) -> Result<Self> {
        let find_principal = |Directory { credentials, .. }: &Directory| {
            let (principal, scopes) = credentials.authenticate(token).ok_or_else(create_token_error)?;
            scopes.require(&principal.actor.user_id, accepted_scopes)?;
            Ok::<_, Error>(principal.clone())
        };
        let mut directory = service.directory.clone();
        let mut result = find_principal(&directory.borrow_and_update());
        if result.is_err() {
            if directory.borrow().credentials.is_awaiting_admission(token) {
                service.wait_until_ready().await?;
            }
            let current = directory.wait_for(|directory| directory.credentials.are_users_current());
            result = match tokio::time::timeout(CALL_TIMEOUT, current).await {
                Ok(Ok(directory)) => find_principal(&directory),
                _ => Err(Error::new(ErrorCode::Unavailable, "the gateway has yet to read its users")),
            };
        }
        Ok(Self { principal: result?, accepted_scopes, directory })
    }

    /// Fails unless the user now has any of `accepted_scopes`.
    pub fn require_scopes(&self, accepted_scopes: impl Into<Scopes>) -> Result<()> {
        check_scopes(&self.directory.borrow().credentials, &self.principal, accepted_scopes.into())
    }

    /// Returns the error that a new request would get, once there is one. Cancel safe.
    pub async fn wait_for_revocation(&mut self) -> Error {
        while self.directory.changed().await.is_ok() {
            if let Err(error) = self.require_scopes(self.accepted_scopes) {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Returns `body`, which fails at a revocation, so that its connection closes before its end.
    pub fn guard_body(self, body: Body) -> Body {
        Body::from_stream(stream::try_unfold(
            (self, body.into_data_stream()),
            async |(mut access, mut chunks)| {
                let chunk = tokio::select! {
                    biased;
                    error = access.wait_for_revocation() => return Err(BoxError::from(io::Error::other(error.message))),
                    chunk = chunks.next() => chunk.transpose()?,
                };
                Ok(chunk.map(|chunk| (chunk, (access, chunks))))
            },
        ))
    }
}
