//! Accepts UTC in queries, and adds it to responses.

use super::SharedState;
use crate::error::{ApiError, ApiResult};
use axum::{
    body::Body,
    extract::{Request, State},
    http::header,
    middleware::Next,
    response::Response,
};
use orbital_config::UtcScale;

/// Replaces the parameters `from_utc` and `to_utc` by `from_ms` and `to_ms`.
pub(super) async fn convert_utc_parameters(
    State(state): SharedState,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    if let Some(query) = request.uri().query().filter(|query| query.contains("_utc=")) {
        let query = convert_query(query, state.utc).map_err(ApiError::from_invalid_request)?;
        *request.uri_mut() =
            format!("{}?{query}", request.uri().path()).parse().map_err(ApiError::from_invalid_request)?;
    }
    Ok(next.run(request).await)
}

fn convert_query(query: &str, utc: UtcScale) -> Result<String, String> {
    let mut converted = form_urlencoded::Serializer::new(String::new());
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        let Some(stem @ ("from" | "to")) = name.strip_suffix("_utc") else {
            converted.append_pair(&name, &value);
            continue;
        };
        let create_error =
            |_| format!("{name} is {value:?}, expected RFC 3339 as in 2031-05-04T12:00:00Z, with + as %2B");
        let time = utc.convert_timestamp(value.parse().map_err(create_error)?).unwrap_or_default();
        converted.append_pair(&format!("{stem}_ms"), &time.0.to_string());
    }
    Ok(converted.finish())
}

pub(super) async fn add_utc_fields(State(state): SharedState, response: Response) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|value| value != "application/json") {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("a JSON body is in memory");
    // The response to a HEAD request has no body.
    let Ok(mut value) = serde_json::from_slice(&bytes) else { return Response::from_parts(parts, bytes.into()) };
    state.utc.add_utc_fields(&mut value);
    parts.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(parts, Body::from(value.to_string()))
}
