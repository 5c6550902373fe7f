//! The fleet as a whole: overview, registry, passes, metrics and health.

use super::{Query, SharedState};
use crate::{
    error::{ApiError, ApiResult},
    metrics,
    overview::Overview,
};
use axum::{Json, extract::State, http::header, response::IntoResponse};
use orbital_protocol::{Hashed, MissionTime, NodeId, Registry};
use serde::{Deserialize, Serialize};

const MAX_PASS_COUNT: usize = 20_000;

pub(super) async fn get_overview(State(state): SharedState) -> Json<Overview> {
    Json(state.get_overview().await)
}

pub(super) async fn get_registry(State(state): SharedState) -> Json<Hashed<Registry>> {
    Json(state.client.get_session().get_head().state.registry.clone())
}

pub(super) async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::format_metrics(&state.get_overview().await))
}

pub(super) async fn get_health(State(state): SharedState) -> ApiResult<&'static str> {
    let overview = state.get_overview().await;
    let is_accepting =
        overview.report.centers.iter().any(|center| center.center == state.home_center && center.is_accepting);
    is_accepting
        .then_some("ok\n")
        .ok_or_else(|| ApiError::from_temporary_failure("the center cannot acknowledge entries"))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Interval {
    from_ms: MissionTime,
    to_ms: MissionTime,
}

#[derive(Serialize)]
pub(super) struct Pass {
    start_ms: MissionTime,
    end_ms: MissionTime,
    sender: NodeId,
    receiver: NodeId,
    bytes_per_s: u32,
}

pub(super) async fn list_passes(
    State(state): SharedState,
    Query(interval): Query<Interval>,
) -> ApiResult<Json<Vec<Pass>>> {
    let plan = state.get_contact_plan().await?;
    let contacts =
        plan.get_contacts().iter().filter(|contact| contact.end > interval.from_ms && contact.start < interval.to_ms);
    let passes: Vec<_> = contacts
        .map(|contact| Pass {
            start_ms: contact.start,
            end_ms: contact.end,
            sender: contact.sender,
            receiver: contact.receiver,
            bytes_per_s: contact.bytes_per_s,
        })
        .take(MAX_PASS_COUNT + 1)
        .collect();
    if passes.len() > MAX_PASS_COUNT {
        return Err(ApiError::from_invalid_request(format!("the interval has more than {MAX_PASS_COUNT} passes")));
    }
    Ok(Json(passes))
}
