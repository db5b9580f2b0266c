//! The HTTP interface: the embedded page, and four JSON resources.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    extract::{Path, Query, State, rejection::QueryRejection},
    http::{HeaderValue, StatusCode, header},
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::{Mutex, Semaphore};
use vireo_protocol::{Configuration, Nullifier};
use vireo_transport::AddressBook;

use crate::{
    Deployment,
    disputes::Disputes,
    explorer::{BlockPage, NullifierSearch, read_block_page, search_nullifier},
    overview::{Overview, create_overview},
    session::{LedgerUnavailable, Session},
};

/// Bounds what all viewers together can ask of the settlement nodes.
const MAX_CONCURRENT_LOOKUPS: usize = 2;
/// All viewers share one round of requests to the replicas in this time.
const DEPLOYMENT_MAX_AGE: Duration = Duration::from_secs(1);
const SECURITY_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, media type and content of each file.
const ASSETS: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../assets/console.css")),
    ("/logo.svg", "image/svg+xml", include_str!("../assets/logo.svg")),
    ("/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/deployment.js", SCRIPT, include_str!("../assets/deployment.js")),
    ("/disputes.js", SCRIPT, include_str!("../assets/disputes.js")),
    ("/dom.js", SCRIPT, include_str!("../assets/dom.js")),
    ("/explorer.js", SCRIPT, include_str!("../assets/explorer.js")),
    ("/format.js", SCRIPT, include_str!("../assets/format.js")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/overview.js", SCRIPT, include_str!("../assets/overview.js")),
];

struct ApiError(StatusCode, String);

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(serde_json::json!({ "error": self.1 }))).into_response()
    }
}

impl From<LedgerUnavailable> for ApiError {
    fn from(error: LedgerUnavailable) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(error: QueryRejection) -> Self {
        Self(StatusCode::BAD_REQUEST, error.body_text())
    }
}

struct Console {
    addresses: AddressBook,
    /// The session, and the latest configuration that it has verified, with which the next one starts.
    current: Mutex<(Weak<Session>, Arc<Configuration>)>,
    disputes: Arc<parking_lot::Mutex<Disputes>>,
    lookup_permits: Semaphore,
    deployment: Arc<dyn Deployment>,
    last_description: Mutex<Option<(Instant, Value)>>,
}

impl Console {
    async fn open_session(&self) -> Result<Arc<Session>, ApiError> {
        let (current, configuration) = &mut *self.current.lock().await;
        if let Some(session) = current.upgrade().filter(|session| session.record_use()) {
            *configuration = session.state.lock().configuration.clone();
            return Ok(session);
        }
        let session =
            Session::start(configuration.clone(), self.addresses.clone(), self.disputes.clone()).await;
        let session =
            session.map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
        *current = Arc::downgrade(&session);
        Ok(session)
    }

    /// The number of connections bounds the lookups that wait.
    async fn run_lookup<T>(
        &self,
        look_up: impl AsyncFnOnce(&Session) -> Result<T, LedgerUnavailable>,
    ) -> Result<T, ApiError> {
        let _permit = self.lookup_permits.acquire().await;
        Ok(look_up(&*self.open_session().await?).await?)
    }
}

pub(crate) fn create_router(
    configuration: Arc<Configuration>,
    addresses: AddressBook,
    deployment: Arc<dyn Deployment>,
) -> Router {
    let lookup_permits = Semaphore::new(MAX_CONCURRENT_LOOKUPS);
    let console = Arc::new(Console {
        addresses,
        current: Mutex::new((Weak::new(), configuration)),
        disputes: Arc::default(),
        lookup_permits,
        deployment,
        last_description: Mutex::default(),
    });
    let mut router = Router::new()
        .route("/api/overview", get(serve_overview))
        .route("/api/deployment", get(serve_deployment))
        .route("/api/blocks/{height}", get(serve_block))
        .route("/api/nullifiers/{nullifier}", get(serve_nullifier));
    for (path, media_type, content) in ASSETS {
        router = router.route(path, get(async move || ([(header::CONTENT_TYPE, media_type)], content)));
    }
    router.layer(map_response(add_headers)).with_state(console)
}

async fn add_headers(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

async fn serve_overview(State(console): State<Arc<Console>>) -> Result<Json<Overview>, ApiError> {
    Ok(Json(create_overview(&*console.open_session().await?)))
}

/// Returns null until each node's state is known.
async fn serve_deployment(State(console): State<Arc<Console>>) -> Result<Json<Value>, ApiError> {
    let mut last_description = console.last_description.lock().await;
    if let Some((_, description)) =
        last_description.as_ref().filter(|(time, _)| time.elapsed() < DEPLOYMENT_MAX_AGE)
    {
        return Ok(Json(description.clone()));
    }
    let session = console.open_session().await?;
    let (configuration, ready_keys) = {
        let state = session.state.lock();
        (state.configuration.clone(), state.reports.list_ready_keys(&state.ledger))
    };
    let Some(ready_keys) = ready_keys else { return Ok(Json(Value::Null)) };
    let description = console.deployment.describe(&configuration, &ready_keys).await;
    let description =
        description.map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    *last_description = Some((Instant::now(), description.clone()));
    Ok(Json(description))
}

#[derive(Deserialize)]
struct BlockParameters {
    #[serde(default)]
    offset: usize,
}

async fn serve_block(
    State(console): State<Arc<Console>>,
    Path(height): Path<String>,
    parameters: Result<Query<BlockParameters>, QueryRejection>,
) -> Result<Json<BlockPage>, ApiError> {
    let offset = parameters?.offset;
    let height: u64 = height
        .parse()
        .map_err(|error| ApiError(StatusCode::BAD_REQUEST, format!("invalid height: {error}")))?;
    let page = console.run_lookup(async |session| read_block_page(session, height, offset).await).await?;
    page.map(Json)
        .ok_or_else(|| ApiError(StatusCode::NOT_FOUND, format!("no certified block has height {height}")))
}

#[derive(Deserialize)]
struct SearchParameters {
    from: Option<u64>,
}

async fn serve_nullifier(
    State(console): State<Arc<Console>>,
    Path(nullifier): Path<String>,
    parameters: Result<Query<SearchParameters>, QueryRejection>,
) -> Result<Json<NullifierSearch>, ApiError> {
    let from = parameters?.from;
    let nullifier = nullifier.parse::<Nullifier>();
    let nullifier = nullifier.map_err(|error| ApiError(StatusCode::BAD_REQUEST, error.to_string()))?;
    Ok(Json(console.run_lookup(async |session| search_nullifier(session, nullifier, from).await).await?))
}
