//! The routes, and authentication for all of them except the health check, the login and the static files.

mod actions;
mod bookings;
mod campaigns;
mod command_detail;
mod command_lists;
mod commands;
mod conditions;
pub(crate) mod credentials;
mod drafts;
mod entries;
mod events;
pub(crate) mod expediting;
mod fleet;
mod images;
mod names;
mod review;
mod search;
mod session;
mod submissions;
mod utc;

use crate::{
    connections::ConnectionHandle,
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{
    Extension, Router,
    body::{Bytes, HttpBody},
    extract::{
        DefaultBodyLimit, FromRequest, FromRequestParts, RawPathParams, Request, State,
        rejection::RawPathParamsRejection,
    },
    http::{Method, StatusCode, header},
    middleware::{self, Next},
    response::Response,
    routing::{MethodRouter, get, post},
};
pub(crate) use commands::{apply_campaign_refusals, forecast_reports};
use credentials::Credential;
use events::EventFormat;
use orbital_net::{PrincipalQuota, QuotaPermit};
use orbital_protocol::{
    MAX_CAMPAIGN_COMMAND_COUNT, MAX_COMMAND_PACKET_BYTES, MAX_IMAGE_BYTES, MAX_SUBMISSION_BYTES, PrincipalId,
};
use std::sync::Arc;

/// The console loads only its own files, and talks only to this server and to `orbital console`.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src 'self' http://127.0.0.1:*; \
                                       frame-ancestors 'none'; form-action 'none'; base-uri 'none'";
/// A largest submission in hex, and its envelope.
const MAX_JSON_BYTES: usize = 2 * MAX_SUBMISSION_BYTES + 4096;
const MAX_ORDERS_JSON_BYTES: usize = MAX_CAMPAIGN_COMMAND_COUNT * (2 * MAX_COMMAND_PACKET_BYTES + 4096);

type SharedState = State<Arc<ServerState>>;

/// The authenticated principal.
#[derive(Clone, Copy)]
struct Caller(PrincipalId);

impl Caller {
    fn acquire_permit(self, quota: &PrincipalQuota, resource_name: &str) -> ApiResult<QuotaPermit> {
        let create_error =
            || ApiError::from_temporary_failure(format!("principal {} has too many {resource_name}", self.0));
        quota.acquire_permit(self.0).ok_or_else(create_error)
    }
}

/// A response body that counts as a request until the connection has sent it.
struct CountedBody {
    bytes: Bytes,
    _permit: QuotaPermit,
}

impl AsRef<[u8]> for CountedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Without this, a caller that reads no response could keep any number of them in memory. A stream is not counted.
async fn attach_permit(response: Response, permit: QuotaPermit) -> Response {
    if response.body().size_hint().exact().is_none() {
        return response;
    }
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("a body of known size is in memory");
    Response::from_parts(parts, Bytes::from_owner(CountedBody { bytes, _permit: permit }).into())
}

// These extractors differ from axum's only in that they reject with an `ApiError`.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
struct Path<T>(T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
struct Query<T>(T);

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(ApiError))]
struct JsonBody<T>(T);

pub(crate) fn create_router(state: Arc<ServerState>) -> Router {
    let require_token = |head_policy| middleware::from_fn_with_state((Arc::clone(&state), head_policy), admit_request);
    let serve_events = |format| get(events::subscribe_entries).layer(Extension(format));
    let add_utc_fields = middleware::map_response_with_state(Arc::clone(&state), utc::add_utc_fields);
    let monitoring_routes = Router::new()
        .route("/metrics", get(fleet::get_metrics))
        .route("/v1/overview", get(fleet::get_overview))
        .route("/v1/names", get(names::list_names))
        .route("/v1/session", get(session::get_session))
        .route_layer(add_utc_fields.clone())
        .route_layer(require_token(HeadPolicy::LastConfirmed));
    let replace_node_names = middleware::map_request_with_state(Arc::clone(&state), names::replace_node_names);
    let routes = Router::new()
        .route("/v1/passes", get(fleet::list_passes))
        .route("/v1/bookings", get(bookings::list_bookings))
        .route("/v1/centers/{center}/bookings", post(bookings::request_bookings))
        .route("/v1/commands", get(command_lists::list_fleet_commands))
        .route("/v1/commands/{id}", get(command_detail::get_command_detail))
        .route("/v1/commands/{id}/expediting", get(expediting::get_expediting_gain))
        .route("/v1/attachments/{digest}", get(review::get_attachment))
        .route("/v1/blobs", post(submissions::upload_blob).layer(DefaultBodyLimit::max(MAX_IMAGE_BYTES as usize)))
        .route("/v1/centers/{center}/checkpoint", get(entries::get_checkpoint))
        .route("/v1/centers/{center}/sequence", get(submissions::get_next_sequence))
        .route("/v1/centers/{center}/entries", get(search::search_entries).post(submissions::submit_entries))
        .route("/v1/centers/{center}/entries/{position}", get(entries::get_entry))
        .route("/v1/centers/{center}/entries/{position}/signature", get(entries::get_signature))
        .route("/v1/centers/{center}/events", serve_events(EventFormat::Entries))
        .route("/v1/centers/{center}/batch-events", serve_events(EventFormat::Batches))
        .route("/v1/centers/{center}/commands", get(command_lists::list_center_commands).post(commands::issue_command))
        .route("/v1/centers/{center}/commands/{id}", get(commands::get_command))
        .route("/v1/centers/{center}/commands/{id}/approvals", post(commands::approve_command))
        .route("/v1/centers/{center}/commands/{id}/countersignatures", post(commands::countersign_command))
        .route("/v1/centers/{center}/commands/{id}/cancellations", post(commands::cancel_command))
        .route("/v1/images", get(images::list_installed_images))
        .route("/v1/campaigns", get(campaigns::list_campaigns))
        .route("/v1/campaigns/{id}", get(campaigns::get_campaign))
        .route("/v1/centers/{center}/campaigns/{id}/approvals", post(campaigns::approve_campaign))
        .route("/v1/centers/{center}/campaigns/{id}/cancellations", post(campaigns::cancel_campaign))
        .route(
            "/v1/centers/{center}/forecasts",
            post(drafts::forecast_orders).layer(DefaultBodyLimit::max(MAX_ORDERS_JSON_BYTES)),
        )
        .route("/v1/head", get(drafts::get_head))
        .route_layer(add_utc_fields)
        // These responses have no times, or are verified as they are.
        .route("/v1/registry", get(fleet::get_registry))
        .route("/v1/satellites/{satellite}/history", get(command_lists::prove_history))
        .route("/v1/centers/{center}/batches", get(search::search_batches))
        .route("/v1/centers/{center}/batches/{position}", get(search::read_range))
        .route("/v1/dictionary", get(drafts::list_dictionary_commands))
        .route("/v1/dictionaries/{digest}", get(drafts::get_dictionary))
        .route("/v1/packets", post(drafts::encode_packet))
        .route_layer(middleware::from_fn_with_state(Arc::clone(&state), utc::convert_utc_parameters))
        .route_layer(require_token(HeadPolicy::Current))
        .merge(monitoring_routes)
        .route("/v1/login", get(credentials::get_login).post(credentials::redeem_login))
        .route("/health", get(fleet::get_health))
        .route("/openapi.yaml", serve_file("application/yaml", include_str!("../../openapi.yaml")))
        .route("/", serve_file("text/html; charset=utf-8", include_str!("../../console/index.html")))
        .route("/console.css", serve_file("text/css", include_str!("../../console/console.css")))
        .route("/console.js", serve_file("text/javascript", include_str!("../../console/dist/console.js")))
        .method_not_allowed_fallback(reject_method)
        .fallback(async || ApiError::from_not_found("no such path; /openapi.yaml lists the API"))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .with_state(state);
    Router::new().fallback_service(routes).layer(replace_node_names)
}

fn serve_file(content_type: &'static str, text: &'static str) -> MethodRouter<Arc<ServerState>> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get(async move || (headers, text))
}

/// The router adds the `Allow` header.
async fn reject_method(method: Method) -> ApiError {
    let message = format!("this path does not support method {method}; /openapi.yaml lists the API");
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method-not-allowed", message)
}

/// The root head under which a route answers.
#[derive(Clone, Copy)]
enum HeadPolicy {
    /// One that validators have confirmed since the request arrived.
    Current,
    /// The same, unless no center answers. The routes that report such an outage then use the last confirmed head.
    LastConfirmed,
}

async fn admit_request(
    State((state, head_policy)): State<(Arc<ServerState>, HeadPolicy)>,
    path_parameters: Result<RawPathParams, RawPathParamsRejection>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let token = Credential::from_headers(&state, request.headers()).await?;
    let path_center = path_parameters.iter().flatten().find(|(name, _)| *name == "center");
    let center = path_center.and_then(|(_, text)| text.parse().ok());
    match (state.catch_up_with(center).await, head_policy) {
        (Err(_), HeadPolicy::LastConfirmed) if state.heads.get_head_age().is_some() => {}
        (result, _) => result?,
    }
    let caller = token.verify_caller(&state)?;
    if let Some(connection) = request.extensions().get::<ConnectionHandle>() {
        connection.mark_authenticated(caller.0);
    }
    if let Some(names::UnresolvedName(reason)) = request.extensions().get() {
        return Err(ApiError::from_invalid_request(reason));
    }
    let permit = caller.acquire_permit(&state.request_quota, "concurrent requests")?;
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(token);
    let read_generation = request.method().is_safe().then(|| state.archived_commands.get_generation());
    let response = next.run(request).await;
    state.heads.saver.save_changes().await;
    read_generation.map_or(Ok(()), |generation| state.archived_commands.check_generation(generation))?;
    Ok(attach_permit(response, permit).await)
}
