//! The middleware that authorizes a request, and charges its body and its response to its member's share.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures_util::TryStreamExt;
use vireo_gateway::{
    api::{Scope, Scopes},
    front_end::{ByteBudget, ConnectionSlot, InputMonitor, Reservation},
};
use vireo_market::MemberId;

use crate::{
    access::Access,
    error::{Error, ErrorCode, Result},
    extract::{Caller, get_arrival, get_bearer_token},
    service::Service,
};

const MAX_BODY_BYTES: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit on connections bounds this part of each body and response. It is not charged, so an ordinary order
/// and the kill switch work whatever the state of the budget.
const UNCHARGED_BYTES: usize = 4 << 10;
/// A request's body is charged this many times, since parsed JSON is larger than its text.
const BODY_EXPANSION_FACTOR: usize = 8;

/// Whether a route waits until the gateway has caught up, since an outdated market would refuse valid terms.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Availability {
    AfterCatchUp,
    /// The route itself waits, once it has announced its order to the core.
    AfterAnnouncement,
    /// A write also has reserved capacity.
    Always,
}

/// The state of one route's middleware.
#[derive(Clone)]
pub(crate) struct RouteGuard {
    pub service: Arc<Service>,
    pub accepted_scopes: Scopes,
    pub availability: Availability,
}

pub(crate) async fn admit_request(
    State(RouteGuard { service, accepted_scopes, availability }): State<RouteGuard>,
    Extension(slot): Extension<Arc<ConnectionSlot>>,
    Extension(input): Extension<InputMonitor>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let arrival = get_arrival(&input, request.headers());
    let mut access =
        Access::authorize(&service, get_bearer_token(request.headers())?, accepted_scopes).await?;
    let caller = Caller::new(&service, access.clone(), input, arrival?);
    let (member, is_write) = (caller.get_member(), !request.method().is_safe());
    slot.assign_member(&member);
    // A stolen token must not be able to block the requests that stop it.
    let is_protective =
        is_write && accepted_scopes.allows(Scopes::from_list(&[Scope::Admin, Scope::KillSwitchOn]));
    let _permit = match service.acquire_request_permit(&member) {
        _ if is_protective => None,
        Err(_) if is_write && availability == Availability::Always => {
            Some(service.acquire_reserved_permit(&member)?)
        }
        permit => Some(permit?),
    };
    request.extensions_mut().insert(caller);
    let run_route = async |request| {
        if availability == Availability::AfterCatchUp {
            service.wait_until_ready().await?;
        }
        Ok(next.run(request).await)
    };
    let response = run_within_budget(&service.budget, &member, request, run_route);
    // The core checks these again, and a user that revokes itself gets its response.
    if is_write && accepted_scopes.allows(Scope::Admin) {
        return response.await;
    }
    let response = tokio::select! {
        biased;
        error = access.wait_for_revocation() => Err(if is_write {
            Error::new(ErrorCode::Unavailable, format!("the outcome is unknown, and {}", error.message))
        } else {
            error
        }),
        response = response => response,
    }?;
    Ok(response.map(|body| if body.size_hint().exact().is_none() { access.guard_body(body) } else { body }))
}

pub(crate) async fn run_within_budget(
    budget: &ByteBudget,
    member: &MemberId,
    request: Request,
    run_route: impl AsyncFnOnce(Request) -> Result<Response>,
) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let mut body_reservation = budget.reserve_bytes(member, 0)?;
    let body = tokio::time::timeout(BODY_TIMEOUT, read_body(body, &mut body_reservation))
        .await
        .map_err(|_| Error::for_field("body", format!("incomplete after {BODY_TIMEOUT:?}")))??;

    // `overloaded` promises that the request had no effect.
    let error_code = if parts.method.is_safe() { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
    let (parts, body) = run_route(Request::from_parts(parts, body.into())).await?.into_parts();
    drop(body_reservation);
    if body.size_hint().exact().is_none() {
        // Its route has charged what the stream holds.
        return Ok(Response::from_parts(parts, body));
    }
    let bytes = to_bytes(body, usize::MAX).await.expect("every other response is in memory");
    let _reservation = (budget.reserve_bytes(member, count_charged_bytes(bytes.len())))
        .map_err(|error| Error::new(error_code, error))?;
    Ok(Response::from_parts(parts, Bytes::from_owner(ChargedBytes { bytes, _reservation }).into()))
}

pub(crate) fn count_charged_bytes(byte_count: usize) -> usize {
    byte_count.saturating_sub(UNCHARGED_BYTES)
}

/// Charges the declared length at once, and a chunked body as it arrives.
async fn read_body(body: Body, reservation: &mut Reservation) -> Result<Vec<u8>> {
    let mut charge_bytes =
        |byte_count| reservation.grow_to(count_charged_bytes(byte_count) * BODY_EXPANSION_FACTOR);
    let declared_bytes = body.size_hint().lower().min(MAX_BODY_BYTES as u64) as usize;
    charge_bytes(declared_bytes)?;
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::with_capacity(declared_bytes));
    while let Some(chunk) = chunks.try_next().await.map_err(|error| Error::for_field("body", error))? {
        if bytes.len() + chunk.len() > MAX_BODY_BYTES {
            return Err(Error::new(
                ErrorCode::BodyTooLarge,
                format!("the body exceeds {MAX_BODY_BYTES} bytes"),
            ));
        }
        charge_bytes(bytes.len() + chunk.len())?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// A response's body, which hyper drops once the socket has accepted its last byte.
struct ChargedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
