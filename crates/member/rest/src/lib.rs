//! A gateway's REST and WebSocket front end.
//!
//! It keeps no durable state. Each request becomes calls of the native API for the member that its token names,
//! so idempotence, limits and durability are the core's. The OpenAPI document is generated from the route and
//! model types, whose documentation comments are written for the API's users.

mod error;
mod events;
mod extract;
mod model;
mod routes;
mod service;

use std::{sync::Arc, time::Duration};

use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use vireo_gateway::front_end::FrontEnd;

use crate::service::Service;

/// A connection that completes no request header for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_HEADER_BYTES: usize = 64 << 10;

/// Serves the API until the future is dropped.
pub async fn serve(front_end: FrontEnd) -> anyhow::Result<()> {
    let FrontEnd { mut listener, client, directory, configuration, .. } = front_end;
    let router = routes::create_router(Arc::new(Service::new(client, directory, configuration)))?;
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    loop {
        let (connection, address) = listener.accept_connection().await;
        let service = TowerToHyperService::new(router.clone());
        let connection = builder.serve_connection(TokioIo::new(connection), service).with_upgrades();
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
        });
    }
}
