//! A gateway's REST and WebSocket front end, and an issuer's REST front end.
//!
//! It keeps no durable state. Each request becomes calls of the native API for the member that its token names,
//! so idempotence, limits and durability are the core's. The OpenAPI document is generated from the route and
//! model types, whose documentation comments are written for the API's users.

mod access;
mod admission;
mod error;
mod events;
mod extract;
mod history;
mod issuer;
mod model;
mod routes;
mod service;
mod streaming;

use std::{sync::Arc, time::Duration};

use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service as _, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use vireo_gateway::front_end::{Connection, FrontEnd, Listener};

pub use crate::issuer::serve_issuer;
use crate::service::Service;

/// A connection that completes no request header for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_HEADER_BYTES: usize = 16 << 10;

/// Serves the API until the future is dropped.
pub async fn serve(front_end: FrontEnd) -> anyhow::Result<()> {
    let FrontEnd { listener, client, directory, readiness, configuration, data_directory, session, .. } =
        front_end;
    let router = routes::create_router(Arc::new(Service::new(
        client,
        directory,
        readiness,
        configuration,
        data_directory,
        session,
    )))?;
    serve_router(listener, router).await
}

async fn serve_router(mut listener: Listener, router: axum::Router) -> anyhow::Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    // Otherwise hyper copies each response into a buffer that no budget counts.
    builder.writev(true);
    // Otherwise the end of input cancels a complete request, which may be the kill switch. It ends only a `wait_ms`.
    builder.half_close(true);
    loop {
        let (connection, address) = listener.accept_connection().await;
        let (input, Connection { stream, slot }) = (connection.create_input_monitor(), connection);
        let router = TowerToHyperService::new(router.clone());
        let request_input = input.clone();
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(slot.clone());
            request.extensions_mut().insert(request_input.clone());
            router.call(request)
        });
        let connection = builder.serve_connection(TokioIo::new(stream), service).with_upgrades();
        tokio::spawn(async move {
            if let Err(error) = input.run_with_read_ahead(connection).await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
        });
    }
}
