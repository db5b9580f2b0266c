//! An issuer's REST API. Its one token acts for the issuer's operator.

mod model;
mod routes;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use axum::{
    Extension,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use tokio::sync::watch;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};
use vireo_crypto::Digest;
use vireo_gateway::{
    api::{Token, hash_token},
    front_end::{ByteBudget, ConnectionSlot, Listener, Protocol},
};
use vireo_issuer::{
    IssuerClient, IssuerClientError, IssuerFrontEnd,
    api::{IssuerError, MovementFilter},
};
use vireo_market::{Market, MemberId};
use vireo_protocol::{HistoryId, Lineage, PositionError};
use vireo_runtime::NodeConfig;

use crate::{
    admission::run_within_budget,
    error::{Error, ErrorCode, ErrorResponse, Result},
    extract::get_bearer_token,
    routes::{complete_router, parameters::parse_cursor},
    serve_router,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Vireo issuer",
        description = "The API of a custodian's or cash agent's node. Amounts are exact decimal strings. Every \
            request is idempotent, so one without an answer can be repeated unchanged."
    ),
    security(("token" = [])),
    components(schemas(ErrorResponse))
)]
struct Document;

struct IssuerService {
    client: IssuerClient,
    market: watch::Receiver<Arc<Market>>,
    lineage: watch::Receiver<Lineage>,
    /// Whether the core has caught up. Until then `market` may lack updates.
    is_ready: AtomicBool,
    token_hash: Digest,
    /// The name under which the operator's connections and bytes are counted.
    operator: MemberId,
    budget: ByteBudget,
}

impl IssuerService {
    fn get_market(&self) -> Arc<Market> {
        self.market.borrow().clone()
    }

    /// It must be taken after the movements whose cursors it names.
    fn get_history(&self) -> HistoryId {
        self.lineage.borrow().current
    }

    /// Returns the index of the first movement after `cursor`. It fails if a recovery has discarded the previous one.
    async fn resolve_cursor(&self, cursor: Option<&str>) -> Result<u64> {
        let (position, history) = cursor.map(HistoryId::split_cursor).unzip();
        let index = parse_cursor(position)?;
        let shared_height = self.lineage.borrow().find_shared_height(history.flatten())?;
        if let Some((shared_height, previous_index)) = shared_height.zip(index.checked_sub(1)) {
            self.client.get_supply(shared_height).await?;
            let movements = self.client.list_movements(previous_index, 1, MovementFilter::All).await?;
            if movements.first().is_none_or(|movement| movement.height > shared_height) {
                return Err(PositionError::above_height(shared_height, history.flatten()).into());
            }
        }
        Ok(index)
    }
}

/// Serves the API until the future is dropped, if `config` has a `rest_listen_address`.
pub async fn serve_issuer(
    config: &NodeConfig,
    IssuerFrontEnd { client, market, lineage }: IssuerFrontEnd,
) -> anyhow::Result<()> {
    let Some(address) = config.rest_listen_address else { return Ok(()) };
    let operator_key = config.operator_key.context("role issuer requires operator_key")?;
    let service = Arc::new(IssuerService {
        client: client.with_call_timeout(CALL_TIMEOUT),
        market,
        lineage,
        is_ready: AtomicBool::new(false),
        token_hash: hash_token(Token::for_issuer(&config.load_secret()?, &operator_key).expose_text()),
        operator: "operator".parse()?,
        budget: ByteBudget::default(),
    });
    let router = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(routes::submit_deposit))
        .routes(routes!(routes::submit_deposit_batch))
        .routes(routes!(routes::list_withdrawals))
        .routes(routes!(routes::approve_withdrawal))
        .routes(routes!(routes::reject_withdrawal))
        .routes(routes!(routes::list_movements))
        .routes(routes!(routes::get_supply))
        .route_layer(from_fn_with_state(service.clone(), admit_request));
    let tls_files = config.tls_certificate_file.as_deref().zip(config.tls_key_file.as_deref());
    serve_router(Listener::bind(Protocol::Rest, address, tls_files)?, complete_router(router, service)?).await
}

async fn admit_request(
    State(service): State<Arc<IssuerService>>,
    Extension(slot): Extension<Arc<ConnectionSlot>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if hash_token(get_bearer_token(request.headers())?) != service.token_hash {
        return Err(Error::new(ErrorCode::Unauthenticated, "the token is not that of this issuer"));
    }
    slot.assign_member(&service.operator);
    if !service.is_ready.load(Ordering::Acquire) {
        service.client.get_supply(0).await?;
        service.is_ready.store(true, Ordering::Release);
    }
    run_within_budget(&service.budget, &service.operator, request, async |request| {
        Ok(next.run(request).await)
    })
    .await
}

impl From<IssuerClientError> for Error {
    fn from(error: IssuerClientError) -> Self {
        let code = match &error {
            IssuerClientError::Issuer(error) => match error {
                IssuerError::Invalid(_) => ErrorCode::InvalidArgument,
                IssuerError::Unauthorized => ErrorCode::Forbidden,
                IssuerError::UnknownWithdrawal(_) => ErrorCode::NotFound,
                IssuerError::Conflict(_)
                | IssuerError::UnknownTerms(_)
                | IssuerError::AlreadyDecided(_)
                | IssuerError::OtherReference(..) => ErrorCode::Conflict,
                IssuerError::SupplyExceeded(_) | IssuerError::MemberFrozen(_) => ErrorCode::Refused,
                IssuerError::KeyReplaced => ErrorCode::Unavailable,
                IssuerError::Busy => ErrorCode::Overloaded,
            },
            IssuerClientError::HeightNotReached(_) => ErrorCode::HeightNotReached,
            _ => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}
