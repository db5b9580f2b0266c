//! The routes, and the OpenAPI document that describes them.

mod account;
mod controls;
mod credit;
mod dealers;
mod event_schemas;
mod events;
mod market;
mod obligation_list;
mod obligations;
mod order_list;
mod orders;
pub(crate) mod parameters;
mod prices;
mod statements;
mod trades;
mod users;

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
        self, Content, Paths, Ref, ResponseBuilder,
        path::Operation,
        security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
    },
};
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouter},
    routes,
};
use vireo_gateway::api::{Scope, Scopes};

use crate::{
    admission::{Availability, RouteGuard, admit_request},
    error::{Error, ErrorCode, ErrorResponse},
    service::Service,
};

const JSON_CONTENT_TYPE: &str = "application/json";
/// The errors that any operation can return.
const COMMON_ERRORS: [(&str, &str); 5] = [
    ("400", "`invalid_argument`: the message names the parameter."),
    ("401", "`unauthenticated`: the token is missing, unknown or revoked."),
    ("429", "`overloaded`: the request had no effect. Repeat it after `Retry-After`."),
    ("503", "`unavailable`: the outcome is unknown. Repeat the request unchanged after `Retry-After`."),
    ("default", "Another error, which `error.code` names."),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Vireo gateway",
        description = "The API of a member's gateway. A token is that of one user of one member, and each operation \
            names the scopes of which that user needs one. Amounts and prices are exact decimal strings, and are never \
            rounded. Every request is idempotent, so one without an answer can be repeated unchanged."
    ),
    security(("token" = [])),
    components(schemas(ErrorResponse))
)]
struct Document;

fn list_operations(paths: &mut Paths) -> impl Iterator<Item = &mut Operation> {
    paths
        .paths
        .values_mut()
        .flat_map(|item| [&mut item.get, &mut item.post, &mut item.put, &mut item.delete])
        .flatten()
}

/// Keeps the operation's own description of `status`.
fn add_error(operation: &mut Operation, status: &str, description: &str) {
    let content = Content::new(Some(Ref::from_schema_name("ErrorResponse")));
    let response = ResponseBuilder::new().description(description).content(JSON_CONTENT_TYPE, content);
    operation.responses.responses.entry(status.to_owned()).or_insert(response.build().into());
}

fn complete_document(document: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    for operation in list_operations(&mut document.paths) {
        COMMON_ERRORS.iter().for_each(|(status, description)| add_error(operation, status, description));
    }
}

/// Lists each route with the scopes of which its caller needs one.
fn list_routes() -> Vec<(Scopes, Availability, UtoipaMethodRouter<Arc<Service>>)> {
    use Availability::{AfterAnnouncement, AfterCatchUp, Always};
    let [read, trade, quote, pay, controls, admin] =
        [Scope::Read, Scope::Trade, Scope::Quote, Scope::Pay, Scope::Controls, Scope::Admin]
            .map(Scopes::from);
    vec![
        (read, AfterCatchUp, routes!(market::get_status)),
        (read, AfterCatchUp, routes!(market::list_instruments)),
        (read, AfterCatchUp, routes!(market::list_members)),
        (trade, AfterAnnouncement, routes!(orders::submit_order)),
        (read, AfterCatchUp, routes!(order_list::list_orders)),
        (read, AfterCatchUp, routes!(trades::list_trades)),
        (read, AfterCatchUp, routes!(trades::get_disclosure)),
        (read, AfterCatchUp, routes!(statements::get_statement)),
        (read, AfterCatchUp, routes!(orders::get_order)),
        (trade, AfterCatchUp, routes!(prices::request_prices)),
        (read, AfterCatchUp, routes!(prices::get_prices)),
        (trade, AfterCatchUp, routes!(prices::accept_price)),
        (quote, AfterCatchUp, routes!(dealers::submit_answers)),
        (quote, AfterCatchUp, routes!(dealers::submit_quote)),
        (quote, AfterCatchUp, routes!(dealers::decline_request)),
        (read, AfterCatchUp, routes!(controls::get_venues)),
        (read, AfterCatchUp, routes!(credit::list_exposures)),
        (read, AfterCatchUp, routes!(obligation_list::list_obligations)),
        (read, AfterCatchUp, routes!(obligations::get_obligation)),
        (read, AfterCatchUp, routes!(obligations::get_obligation_receipt)),
        (trade, AfterCatchUp, routes!(obligations::cancel_obligation)),
        (trade, AfterCatchUp, routes!(obligations::accept_cancellation)),
        (trade, AfterCatchUp, routes!(obligations::reject_cancellation)),
        (read, AfterCatchUp, routes!(obligations::get_funding)),
        (read, AfterCatchUp, routes!(account::get_balances)),
        (pay, AfterCatchUp, routes!(account::submit_transfer)),
        (pay, AfterCatchUp, routes!(account::submit_withdrawal)),
        (read, AfterCatchUp, routes!(account::list_receipts)),
        (read, AfterCatchUp, routes!(account::get_receipt)),
        (pay, AfterCatchUp, routes!(account::challenge_claims)),
        (read, AfterCatchUp, routes!(events::list_events)),
        (read, AfterCatchUp, routes!(events::stream_events)),
        (admin, AfterCatchUp, routes!(users::list_audit_entries)),
        // Cancellations, the controls and revocations also take effect while the ledger is unreachable.
        (trade, Always, routes!(orders::cancel_order)),
        (read, Always, routes!(controls::get_controls)),
        (controls, Always, routes!(controls::set_limits)),
        (Scopes::for_kill_switch(true), Always, routes!(controls::set_kill_switch)),
        (controls, Always, routes!(controls::set_venues)),
        (read, Always, routes!(credit::get_credit)),
        (controls, Always, routes!(credit::set_credit)),
        (read, Always, routes!(credit::get_holds)),
        (controls, Always, routes!(credit::set_holds)),
        (admin, Always, routes!(users::list_users)),
        (admin, Always, routes!(users::create_user)),
        (admin, Always, routes!(users::set_scopes)),
        (admin, Always, routes!(users::delete_user)),
    ]
}

fn describe_scopes(operation: &mut Operation, accepted_scopes: Scopes) {
    let create_requirement = |scope: Scope| SecurityRequirement::new("token", [scope.to_string()]);
    operation.security = Some(accepted_scopes.iter().map(create_requirement).collect());
    add_error(
        operation,
        "403",
        &format!("`forbidden`: the user lacks the scope {}.", accepted_scopes.join_names(" or ")),
    );
}

pub(crate) fn create_router(service: Arc<Service>) -> serde_json::Result<Router> {
    let mut router = OpenApiRouter::with_openapi(Document::openapi());
    for (accepted_scopes, availability, (schemas, mut paths, methods)) in list_routes() {
        list_operations(&mut paths).for_each(|operation| describe_scopes(operation, accepted_scopes));
        let guard = RouteGuard { service: service.clone(), accepted_scopes, availability };
        router =
            router.routes((schemas, paths, methods.route_layer(from_fn_with_state(guard, admit_request))));
    }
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
