//! The fleet as a whole: overview, registry, passes, metrics and health.

use super::{Query, SharedState};
use crate::{
    error::{ApiError, ApiResult},
    metrics,
    overview::Overview,
};
use axum::{Json, extract::State, http::header, response::IntoResponse};
use orbital_contact_plan::Contact;
use orbital_protocol::{Hashed, MissionTime, NodeId, PassResult, Registry};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(super) const MAX_PASS_COUNT: usize = 20_000;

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
    /// `None` unless a gateway has reported it.
    result: Option<PassResult>,
    /// Whether a node at either end is down or unreachable now.
    has_down_node: bool,
}

pub(super) async fn list_passes(
    State(state): SharedState,
    Query(interval): Query<Interval>,
) -> ApiResult<Json<Vec<Pass>>> {
    let plan = state.get_contact_plan().await?;
    let health = &state.get_overview().await.report.health;
    let results = BTreeMap::from_iter(
        health.passes.iter().map(|(pass, result)| ((pass.satellite, pass.center, pass.start), (pass.end, *result))),
    );
    // A long contact has the result of its newest segment.
    let find_result = |contact: &Contact| {
        let create_key = |start| (contact.sender.min(contact.receiver), contact.sender.max(contact.receiver), start);
        let (_, &(end, result)) = results.range(create_key(MissionTime::ZERO)..create_key(contact.end)).next_back()?;
        if end > contact.start { result } else { None }
    };
    let contacts =
        plan.get_contacts().iter().filter(|contact| contact.end > interval.from_ms && contact.start < interval.to_ms);
    let passes: Vec<_> = contacts
        .map(|contact| Pass {
            start_ms: contact.start,
            end_ms: contact.end,
            sender: contact.sender,
            receiver: contact.receiver,
            bytes_per_s: contact.bytes_per_s,
            result: find_result(contact),
            has_down_node: [contact.sender, contact.receiver].iter().any(|node| health.get_node(*node).state.is_down()),
        })
        .take(MAX_PASS_COUNT + 1)
        .collect();
    if passes.len() > MAX_PASS_COUNT {
        return Err(ApiError::from_invalid_request(format!("the interval has more than {MAX_PASS_COUNT} passes")));
    }
    Ok(Json(passes))
}
