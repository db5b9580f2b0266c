//! The routes, and the OpenAPI document that describes them.

mod account;
mod controls;
mod dealers;
mod event_schemas;
mod events;
mod market;
mod order_list;
mod orders;
pub(crate) mod parameters;
mod prices;
mod statements;
mod trades;

use std::sync::Arc;

use axum::{
    Router,
    body::Bytes,
    extract::DefaultBodyLimit,
    http::{Method, Uri, header},
    middleware::from_fn_with_state,
    routing::get,
};
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    admission::{admit_request, require_readiness},
    error::{Error, ErrorCode, ErrorResponse},
    service::Service,
};

const JSON_CONTENT_TYPE: &str = "application/json";
/// The errors that any operation can return.
const COMMON_ERRORS: [(&str, &str); 5] = [
    ("400", "`invalid_argument`: the message names the parameter."),
    ("401", "`unauthenticated`: the token is missing or unknown."),
    ("429", "`overloaded`: the request had no effect. Repeat it after `Retry-After`."),
    ("503", "`unavailable`: the outcome is unknown. Repeat the request unchanged after `Retry-After`."),
    ("default", "Another error, which `error.code` names."),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Vireo gateway",
        description = "The API of a member's gateway. A token acts for one member. Amounts and prices are exact \
            decimal strings, and are never rounded. Every request is idempotent, so one without an answer can be \
            repeated unchanged."
    ),
    security(("token" = [])),
    components(schemas(ErrorResponse))
)]
struct Document;

fn complete_document(document: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let operations =
        document.paths.paths.values_mut().flat_map(|item| [&mut item.get, &mut item.post, &mut item.put]);
    for operation in operations.flatten() {
        for (status, description) in COMMON_ERRORS {
            let content = Content::new(Some(Ref::from_schema_name("ErrorResponse")));
            let response =
                ResponseBuilder::new().description(description).content(JSON_CONTENT_TYPE, content);
            operation.responses.responses.entry(status.to_owned()).or_insert(response.build().into());
        }
    }
}

pub(crate) fn create_router(service: Arc<Service>) -> serde_json::Result<Router> {
    let router = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(market::get_status))
        .routes(routes!(market::list_instruments))
        .routes(routes!(market::list_members))
        .routes(routes!(orders::submit_order, order_list::list_orders))
        .routes(routes!(trades::list_trades))
        .routes(routes!(trades::get_disclosure))
        .routes(routes!(statements::get_statement))
        .routes(routes!(orders::get_order))
        .routes(routes!(prices::request_prices))
        .routes(routes!(prices::get_prices))
        .routes(routes!(prices::accept_price))
        .routes(routes!(dealers::submit_answers))
        .routes(routes!(dealers::submit_quote))
        .routes(routes!(dealers::decline_request))
        .routes(routes!(controls::get_venues, controls::set_venues))
        .routes(routes!(account::get_balances))
        .routes(routes!(account::submit_transfer))
        .routes(routes!(account::submit_withdrawal))
        .routes(routes!(account::list_receipts))
        .routes(routes!(account::get_receipt))
        .routes(routes!(account::challenge_claims))
        .routes(routes!(events::list_events))
        .routes(routes!(events::stream_events))
        .route_layer(from_fn_with_state(service.clone(), require_readiness))
        // Cancellations and the controls also take effect while the ledger is unreachable.
        .routes(routes!(orders::cancel_order))
        .routes(routes!(controls::get_controls))
        .routes(routes!(controls::set_limits))
        .routes(routes!(controls::set_kill_switch))
        .route_layer(from_fn_with_state(service.clone(), admit_request));
    complete_router(router, service)
}

/// Adds `/openapi.json`, which needs no token, and the errors for an unknown path or method.
pub(crate) fn complete_router<S: Clone + Send + Sync + 'static>(
    router: OpenApiRouter<S>,
    service: S,
) -> serde_json::Result<Router> {
    let (router, mut document) = router.split_for_parts();
    complete_document(&mut document);
    let mut document = serde_json::to_value(document)?;
    event_schemas::name_event_schemas(&mut document);
    let document = Bytes::from(serde_json::to_vec_pretty(&document)?);
    let router = router
        .route("/openapi.json", get(async move || ([(header::CONTENT_TYPE, JSON_CONTENT_TYPE)], document)))
        .fallback(async |uri: Uri| {
            Error::new(ErrorCode::NotFound, format!("{} is not a path of /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            Error::new(ErrorCode::MethodNotAllowed, format!("{} does not take {method}", uri.path()))
        });
    Ok(router.layer(DefaultBodyLimit::disable()).with_state(service))
}
