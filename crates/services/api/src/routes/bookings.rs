//! Booked passes, and the operators' requests to the planner service.

use super::{
    Query, SharedState,
    fleet::MAX_PASS_COUNT,
    submissions::{SubmissionRequest, SubmissionResponse},
};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{Json, extract::State};
use orbital_contact_plan::{BookingStatus, Notice, NoticeSummary};
use orbital_protocol::{Entry, Hash, MissionTime, NodeId, SignedSubmission};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BookingFilter {
    from_ms: Option<MissionTime>,
    to_ms: Option<MissionTime>,
    node: Option<NodeId>,
}

#[derive(Serialize)]
pub(super) struct BookingList {
    time_ms: MissionTime,
    /// What a request must name.
    base_plan: Hash,
    items: Vec<BookingStatus>,
}

pub(super) async fn list_bookings(
    State(state): SharedState,
    Query(BookingFilter { from_ms, to_ms, node }): Query<BookingFilter>,
) -> ApiResult<Json<BookingList>> {
    let plan = state.refresh_fleet_plan().await?;
    let now = state.clock.get_time();
    let mut items = NoticeSummary::from_changes(&plan.changes, now).list_statuses(&plan.current);
    items.retain(|status| {
        let pass = status.booking.pass;
        pass.end > from_ms.unwrap_or(now)
            && to_ms.is_none_or(|end| pass.start < end)
            && node.is_none_or(|node| pass.has_node(node))
    });
    if items.len() > MAX_PASS_COUNT {
        let message = format!("more than {MAX_PASS_COUNT} passes match; select fewer with to_ms, to_utc or node");
        return Err(ApiError::from_invalid_request(message));
    }
    Ok(Json(BookingList { time_ms: now, base_plan: plan.get_base_digest(), items }))
}

pub(super) async fn request_bookings(request: SubmissionRequest) -> SubmissionResponse {
    request.relay_submission(check_notices(&request.state, &request.signed)).await
}

/// Validators log any plan change, and nodes ignore an invalid one, so only this check tells the caller.
async fn check_notices(state: &ServerState, signed: &SignedSubmission) -> ApiResult<()> {
    let plan = state.refresh_fleet_plan().await?;
    let now = state.clock.get_time();
    let session = state.client.get_session();
    let statuses = NoticeSummary::from_changes(&plan.changes, now).list_statuses(&plan.current);
    let mut changes = plan.changes.clone();
    let create_kind_error = || ApiError::from_invalid_request("expected only plan changes that hold a notice");
    for entry in &signed.submission.entries {
        let Entry::PlanChange(entry) = entry else { return Err(create_kind_error()) };
        let (notice, _) = Notice::from_change(&entry.change).ok_or_else(create_kind_error)?;
        notice.validate_fields(&session.get_head().state.registry, now).map_err(ApiError::from_invalid_request)?;
        changes
            .insert_change(session.get_context(), now, Arc::new((**entry).clone()))
            .map_err(ApiError::from_forbidden)?;
        plan.check_notice_count(entry.change.planner, signed.submission.entries.len())
            .map_err(ApiError::from_invalid_request)?;
        if let Notice::Cancel(bookings) = notice
            && let Some(pass) = bookings
                .iter()
                .map(|booking| booking.pass)
                .find(|pass| !statuses.iter().any(|status| status.booking.pass.overlaps_pass(pass)))
        {
            let start = state.utc.format_time(pass.start);
            return Err(ApiError::from_not_found(format!(
                "nodes {} and {} have no booking at {start}",
                pass.satellite, pass.peer
            )));
        }
    }
    Ok(())
}
