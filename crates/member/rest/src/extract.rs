//! Extractors whose rejections are the API's own errors.

use std::{ops::Deref, sync::Arc};

use axum::{
    body::{Bytes, HttpBody},
    extract::{self, FromRequest, FromRequestParts, Request},
    http::{HeaderMap, header, request::Parts},
};
use serde::{Deserialize, de::DeserializeOwned};
use vireo_gateway::front_end::{Identity, InputMonitor};
use vireo_market::MemberId;

use crate::{
    error::{Error, ErrorCode, Result},
    service::Service,
};

/// An authenticated request. It is the only way for a route to reach the [`Service`].
#[derive(Clone)]
pub(crate) struct Caller {
    pub identity: Arc<Identity>,
    pub service: Arc<Service>,
    pub input: InputMonitor,
}

impl Caller {
    pub async fn authenticate(
        service: &Arc<Service>,
        headers: &HeaderMap,
        input: InputMonitor,
    ) -> Result<Self> {
        let token = get_bearer_token(headers)?;
        if service.directory.borrow().credentials.is_awaiting_admission(token) {
            service.wait_until_ready().await?;
        }
        let identity =
            service.directory.borrow().credentials.authenticate(token).cloned().ok_or_else(|| {
                Error::new(ErrorCode::Unauthenticated, "the token belongs to no member of this gateway")
            })?;
        Ok(Self { identity, service: service.clone(), input })
    }

    pub fn get_member(&self) -> MemberId {
        self.identity.member.clone()
    }
}

impl Deref for Caller {
    type Target = Service;

    fn deref(&self) -> &Service {
        &self.service
    }
}

pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Result<&str> {
    find_bearer_token(headers).ok_or_else(|| {
        Error::new(ErrorCode::Unauthenticated, "expected the header Authorization: Bearer TOKEN")
    })
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl FromRequestParts<Arc<Service>> for Caller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Service>) -> Result<Self> {
        Ok(parts.extensions.remove().expect("admit_request precedes every route"))
    }
}

/// A JSON body. Its `Content-Type` is ignored: a token is never ambient, so no form can forge a request.
pub(crate) struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let bytes = (Bytes::from_request(request, state).await)
            .map_err(|rejection| Error::for_field("body", rejection.body_text()))?;
        let mut deserializer = serde_json::Deserializer::from_slice(&bytes);
        let value = serde_path_to_error::deserialize(&mut deserializer)
            .map_err(|error| Error::for_field("body", error))?;
        deserializer.end().map_err(|error| Error::for_field("body", error))?;
        Ok(Self(value))
    }
}

/// The query or the body of a request that takes none. Like every other input type, it refuses unknown fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoFields {}

/// No body, or a JSON object without fields.
pub(crate) struct EmptyBody;

impl<S: Send + Sync> FromRequest<S> for EmptyBody {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        if !request.body().is_end_stream() {
            Body::<NoFields>::from_request(request, state).await?;
        }
        Ok(Self)
    }
}

/// Defines an extractor that wraps the one of the same name in axum.
macro_rules! wrap_extractor {
    ($name:ident) => {
        pub(crate) struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = Error;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
                match extract::$name::from_request_parts(parts, state).await {
                    Ok(extract::$name(value)) => Ok(Self(value)),
                    Err(rejection) => Err(Error::new(ErrorCode::InvalidArgument, rejection.body_text())),
                }
            }
        }
    };
}

wrap_extractor!(Path);
wrap_extractor!(Query);
