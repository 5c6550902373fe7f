//! The loopback endpoint. It answers only the console's origin, and only with the secret in the printed link.

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use orbital_protocol::{Ed25519Signature, Hash, MAX_CAMPAIGN_COMMAND_COUNT, MAX_COMMAND_PACKET_BYTES};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{mpsc, oneshot};

/// The orders of the largest campaign, in hexadecimal.
const MAX_BODY_BYTES: usize = MAX_CAMPAIGN_COMMAND_COUNT * (2 * MAX_COMMAND_PACKET_BYTES + 4096);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Statements {
    #[serde(rename = "orders_hex")]
    Orders(Vec<String>),
    #[serde(rename = "submission_hex")]
    Submission(String),
}

pub struct SigningRequest {
    pub statements: Statements,
    /// It closes when the browser stops waiting.
    pub reply: oneshot::Sender<anyhow::Result<Vec<Ed25519Signature>>>,
}

#[derive(Clone)]
struct Access {
    origin: HeaderValue,
    /// Comparing digests reveals nothing about the secret through timing.
    authorization_digest: Hash,
}

pub fn create_router(origin: &str, secret: &str) -> anyhow::Result<(Router, mpsc::Receiver<SigningRequest>)> {
    let access =
        Access { origin: origin.parse()?, authorization_digest: Hash::compute(format!("Bearer {secret}").as_bytes()) };
    let (sender, receiver) = mpsc::channel(1);
    let router = Router::new()
        .route("/signatures", post(request_signatures))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(access, check_access))
        .with_state(sender);
    Ok((router, receiver))
}

async fn check_access(State(access): State<Access>, request: Request, next: Next) -> Response {
    if request.headers().get(header::ORIGIN) != Some(&access.origin) {
        return create_error(StatusCode::FORBIDDEN, "the request is not from the console's origin");
    }
    let authorization_digest =
        request.headers().get(header::AUTHORIZATION).map(|value| Hash::compute(value.as_bytes()));
    let mut response = if request.method() == Method::OPTIONS {
        [(header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")].into_response()
    } else if authorization_digest == Some(access.authorization_digest) {
        next.run(request).await
    } else {
        create_error(StatusCode::FORBIDDEN, "the link is of another run of `orbital console`; open the newest one")
    };
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, access.origin);
    response
}

async fn request_signatures(
    State(requests): State<mpsc::Sender<SigningRequest>>,
    Json(statements): Json<Statements>,
) -> Response {
    let (reply, result) = oneshot::channel();
    let _closes_reply_on_error = requests.send(SigningRequest { statements, reply }).await;
    match result.await.map_err(anyhow::Error::from).flatten() {
        Ok(signatures) => Json(json!({"signatures": signatures})).into_response(),
        Err(error) => create_error(StatusCode::UNPROCESSABLE_ENTITY, &format!("{error:#}")),
    }
}

fn create_error(status: StatusCode, message: &str) -> Response {
    (status, Json(json!({"message": message}))).into_response()
}
