//! The booking interface of the stations that the link emulator plays (`docs/stations.md`).

use anyhow::Context;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::put};
use orbital_config::{MissionClock, read_token_file};
use orbital_contact_plan::{MAX_SCHEDULE_BYTES, ScheduleId, ScheduleRequest, ScheduleResponse};
use orbital_emulator::{Emulator, ScheduleError, Stations};
use orbital_protocol::Hash;
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::runtime::Runtime;

type ServerState = (Arc<Mutex<Stations>>, MissionClock);

/// Serves on the emulator's port until the result is dropped.
pub fn start_station_server(emulator: &Emulator, token_file: PathBuf) -> anyhow::Result<Runtime> {
    let stations = emulator.get_stations().context("the emulator has no [stations] table")?.clone();
    let router = Router::new()
        .route("/v1/schedules/{schedule}", put(replace_schedule))
        .layer(DefaultBodyLimit::max(MAX_SCHEDULE_BYTES))
        .layer(middleware::from_fn_with_state(token_file, require_token))
        .with_state((stations, emulator.get_clock()));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let address = emulator.get_address()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address));
    let listener = listener.with_context(|| format!("cannot bind {address}"))?;
    runtime.spawn(async move { axum::serve(listener, router).await });
    Ok(runtime)
}

async fn require_token(State(token_file): State<PathBuf>, request: Request, next: Next) -> Response {
    let expected = match read_token_file(&token_file) {
        Ok(token) => format!("Bearer {token}"),
        Err(error) => {
            tracing::error!(%error, "cannot authenticate a request");
            return StatusCode::INTERNAL_SERVER_ERROR.into_response();
        }
    };
    // The time of a comparison of digests reveals nothing about the token.
    let digest = request.headers().get(header::AUTHORIZATION).map(|value| Hash::compute(value.as_bytes()));
    if digest != Some(Hash::compute(expected.as_bytes())) {
        return (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], "the token is invalid")
            .into_response();
    }
    next.run(request).await
}

async fn replace_schedule(
    State((stations, clock)): State<ServerState>,
    Path(schedule): Path<String>,
    Json(request): Json<ScheduleRequest>,
) -> Result<Json<ScheduleResponse>, (StatusCode, String)> {
    let schedule = ScheduleId::try_from(schedule).map_err(|reason| (StatusCode::NOT_FOUND, reason))?;
    stations.lock().handle_request(clock.get_time(), schedule, &request).map(Json).map_err(|error| {
        let status = match error {
            ScheduleError::Invalid(_) => StatusCode::BAD_REQUEST,
            ScheduleError::StaleTerm { .. } => StatusCode::CONFLICT,
            ScheduleError::Storage(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, error.to_string())
    })
}
