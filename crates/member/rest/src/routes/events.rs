//! A member's event stream, as pages and as a WebSocket.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::ws::{
        CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code, rejection::WebSocketUpgradeRejection,
    },
    response::Response,
};
use futures_util::SinkExt;
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use utoipa::IntoParams;
use vireo_gateway::front_end::{ByteBudget, ConnectionSlot};
use vireo_market::MemberId;

use super::parameters::{MAX_PAGE_ITEMS, parse_limit, parse_wait};
use crate::{
    admission::count_charged_bytes,
    error::{Error, ErrorCode, Result},
    events::Subscription,
    extract::{Caller, Query},
    model::EventPage,
};

/// How long a dealer counts as connected after a page, since a program may pause between two reads.
const PAGE_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// How long a dealer counts as connected after a stream has closed, so that it can resume from its cursor.
const STREAM_GRACE_PERIOD: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);
/// A reader sends only control frames.
const MAX_INCOMING_BYTES: usize = 1024;
const WRITE_BUFFER_BYTES: usize = 16 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct EventParameters {
    /// The `cursor` of the last event that you have, or `start` for the whole history. The default is now.
    #[param(example = "start")]
    cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Waits up to this long if there is no event yet.
    #[param(maximum = 60000)]
    wait_ms: Option<u64>,
    /// The stream reaches at least this block.
    min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamParameters {
    /// The `cursor` of the last event that you have, or `start` for the whole history. The default is now.
    #[param(example = "start")]
    cursor: Option<String>,
}

/// List the member's events, or wait for the next
///
/// A reader that resumes from its cursor gets each durable event exactly once, also after a restart of the
/// gateway. It gets the other events too, unless the gateway has restarted or they are too old to matter.
#[utoipa::path(get, path = "/v1/events", tag = "events", params(EventParameters),
    responses((status = 200, description = "A page of events.", body = EventPage)))]
pub(super) async fn list_events(
    caller: Caller,
    Query(parameters): Query<EventParameters>,
) -> Result<Json<EventPage>> {
    let (limit, wait) = (parse_limit(parameters.limit)?, parse_wait(parameters.wait_ms)?);
    let _permit = caller.acquire_stream_permit(&caller.identity.member)?;
    let _session = caller.open_session(PAGE_GRACE_PERIOD);
    caller.wait_for_height(&caller.identity.member, parameters.min_height).await?;
    let mut subscription = Subscription::start(&caller, parameters.cursor.as_deref()).await?;
    caller.hub.wait_until_current(&caller.identity.member).await?;
    let mut items = subscription.read_events(limit).await?;
    if let Some(wait) = wait.filter(|_| items.is_empty()) {
        items = caller
            .input
            .run_until_closed(wait, subscription.receive_events(limit))
            .await
            .unwrap_or(Ok(Vec::new()))?;
    }
    Ok(Json(EventPage { items, next_cursor: subscription.format_cursor() }))
}

/// Stream the member's events over a WebSocket
///
/// Each text message is one `Event`, with the guarantees of `/v1/events`. The first is a heartbeat, and so is
/// one after each 10 s without an event.
#[utoipa::path(get, path = "/v1/stream", tag = "events", params(StreamParameters),
    responses((status = 101, description = "The WebSocket is open.")))]
pub(super) async fn stream_events(
    caller: Caller,
    Extension(slot): Extension<Arc<ConnectionSlot>>,
    Query(parameters): Query<StreamParameters>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    let upgrade =
        upgrade.map_err(|rejection| Error::new(ErrorCode::InvalidArgument, rejection.body_text()))?;
    let permit = caller.acquire_stream_permit(&caller.identity.member)?;
    let session = caller.open_session(STREAM_GRACE_PERIOD);
    let subscription = Subscription::start(&caller, parameters.cursor.as_deref()).await?;
    let upgrade = (upgrade.read_buffer_size(MAX_INCOMING_BYTES))
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_message_size(MAX_INCOMING_BYTES)
        .max_frame_size(MAX_INCOMING_BYTES);
    let (budget, member, mut access) = (caller.budget.clone(), caller.get_member(), caller.access.clone());
    Ok(upgrade.on_upgrade(async move |mut socket| {
        tokio::select! {
            biased;
            _ = access.wait_for_revocation() => {
                // A reader that has stopped reading gets no closing frame.
                let frame = CloseFrame { code: close_code::POLICY, reason: "the user may no longer read".into() };
                _ = tokio::time::timeout(CLOSE_TIMEOUT, socket.send(Message::Close(Some(frame)))).await;
            }
            result = forward_events(&mut socket, subscription, budget, member) => {
                result.unwrap_or_else(|error| tracing::debug!(%error, "an event stream failed"))
            }
        }
        drop((permit, slot, session));
    }))
}

async fn forward_events(
    socket: &mut WebSocket,
    mut subscription: Subscription,
    budget: ByteBudget,
    member: MemberId,
) -> anyhow::Result<()> {
    let mut heartbeat_time = Instant::now();
    send_events(socket, vec![serde_json::to_string(&subscription.create_heartbeat())?], &mut heartbeat_time)
        .await?;
    let (code, reason) = loop {
        let events = tokio::select! {
            result = subscription.receive_events(MAX_PAGE_ITEMS) => match result {
                Ok(events) => events,
                Err(_) => break (close_code::AGAIN, "the gateway cannot read the ledger; reconnect with the last cursor"),
            },
            message = socket.recv() => match message.transpose()? {
                Some(Message::Text(_) | Message::Binary(_)) => break (close_code::UNSUPPORTED, "the stream takes no messages"),
                Some(_) => continue,
                None => return Ok(()),
            },
            () = sleep_until(heartbeat_time) => vec![subscription.create_heartbeat()],
        };
        let events = events.into_iter().map(|event| serde_json::to_string(&event));
        let events: Vec<_> = events.collect::<serde_json::Result<_>>()?;
        let byte_count = count_charged_bytes(events.iter().map(String::len).sum());
        let Ok(_reservation) = budget.reserve_bytes(&member, byte_count) else {
            break (
                close_code::AGAIN,
                "the member has too much unread output; reconnect with the last cursor",
            );
        };
        send_events(socket, events, &mut heartbeat_time).await?;
    };
    let message = Message::Close(Some(CloseFrame { code, reason: reason.into() }));
    Ok(socket.send(message).await?)
}

/// Sends `events` with one flush, and postpones `heartbeat_time`.
async fn send_events(
    socket: &mut WebSocket,
    events: Vec<String>,
    heartbeat_time: &mut Instant,
) -> anyhow::Result<()> {
    for event in events {
        socket.feed(Message::text(event)).await?;
    }
    socket.flush().await?;
    *heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
    Ok(())
}
