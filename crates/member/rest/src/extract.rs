//! Extractors whose rejections are the API's own errors.

use std::{ops::Deref, sync::Arc, time::Duration};

use axum::{
    body::{Bytes, HttpBody},
    extract::{self, FromRequest, FromRequestParts, Request},
    http::{HeaderMap, header, request::Parts},
};
use serde::{Deserialize, de::DeserializeOwned};
use vireo_gateway::{
    api::{Arrival, GatewayClient, Scope},
    front_end::{Identity, InputMonitor, SessionGuard},
};
use vireo_market::MemberId;

use crate::{
    access::Access,
    error::{Error, ErrorCode, Result},
    service::Service,
};

/// States how long before a repeated request its first attempt was sent.
const AGE_HEADER: &str = "Vireo-Age-Ms";

/// An authorized request. It is the only way for a route to reach the [`Service`].
#[derive(Clone)]
pub(crate) struct Caller {
    pub identity: Arc<Identity>,
    pub service: Arc<Service>,
    pub access: Access,
    pub input: InputMonitor,
    arrival: Arrival,
}

impl Caller {
    pub fn new(service: &Arc<Service>, access: Access, input: InputMonitor, arrival: Arrival) -> Self {
        Self { identity: access.principal.identity.clone(), service: service.clone(), access, input, arrival }
    }

    /// Returns a client whose calls the core orders by the request's arrival.
    pub fn create_dated_client(&self) -> GatewayClient {
        self.client.clone().with_arrival(self.arrival)
    }

    /// Returns a dated client whose calls the core checks against the user's scopes again, and audits under its id.
    pub fn create_user_client(&self) -> GatewayClient {
        self.create_dated_client().with_actor(self.access.principal.actor.clone())
    }

    /// Counts the member as connected while the result lives, if the user can answer its requests.
    pub fn open_session(&self, grace_period: Duration) -> Option<SessionGuard> {
        self.access.require_scopes(Scope::Quote).ok().map(|()| self.identity.open_session(grace_period))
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

/// Returns the arrival of the request that `input` has just delivered, or that of its first attempt if it states its age.
pub(crate) fn get_arrival(input: &InputMonitor, headers: &HeaderMap) -> Result<Arrival> {
    let arrival = input.get_arrival();
    let Some(value) = headers.get(AGE_HEADER) else { return Ok(arrival) };
    let age_ms: u32 = (value.to_str().ok().and_then(|text| text.parse().ok()))
        .ok_or_else(|| Error::for_field(AGE_HEADER, "expected a whole number of milliseconds"))?;
    Ok(Arrival { time_us: arrival.time_us.saturating_sub(u64::from(age_ms) * 1_000), ..arrival })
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
