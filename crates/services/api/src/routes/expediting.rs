//! What extra passes would gain for a waiting command.

use super::{Path, SharedState, command_detail::read_report};
use crate::{
    error::{ApiError, ApiResult},
    forecasts::ForecastKey,
    state::ServerState,
};
use axum::{Json, extract::State, http::StatusCode};
use orbital_client::CommandReport;
use orbital_config::{ConfigError, read_text};
use orbital_contact_plan::{ContactPlan, PlanContext};
use orbital_planner::{ExpediteError, ExpediteOptions, WaitingCommand, expedite_command};
use orbital_protocol::{CommandId, MissionTime};
use serde::Serialize;

/// The times assume that no pass is missed. `None`: not within four days.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct ExpeditingGain {
    pass_count: usize,
    planned_on_board_at_ms: Option<MissionTime>,
    expedited_on_board_at_ms: Option<MissionTime>,
}

pub(super) async fn get_expediting_gain(
    State(state): SharedState,
    Path(id): Path<CommandId>,
) -> ApiResult<Json<ExpeditingGain>> {
    let path = state.opportunity_path.get();
    let path = path.ok_or_else(|| ApiError::from_not_found("the server was started without --opportunities"))?;
    let report = read_report(&state, id).await?;
    if !report.stage.awaits_delivery() {
        return Err(ApiError::new(StatusCode::CONFLICT, "too-late", format!("command {id} is {}", report.stage)));
    }
    let key =
        ForecastKey { command: id, location: report.location, stage: report.stage, plan: state.compute_plan_version() };
    Ok(Json(state.expediting_gains.try_get_forecast(key, compute_gain(&state, path, &report)).await?))
}

async fn compute_gain(
    state: &ServerState,
    path: &std::path::Path,
    report: &CommandReport,
) -> ApiResult<ExpeditingGain> {
    let _permit = state.expediting_permits.acquire().await;
    let plan = state.get_fleet_plan().await?;
    let progress = state.client.get_command_votes(report).await?;
    let head = state.client.get_session().get_head();
    let now = state.clock.get_time();
    let center = report.location.log.center;
    let target = report.command.order.satellite;
    let health = &state.get_overview().await.report.health;
    let clock_speed = state.clock.get_speed();
    let command =
        WaitingCommand::from_progress(&head.state.registry, progress, health, now, clock_speed, center, target)
            .map_err(convert_error)?;
    let (utc, path) = (state.utc, path.to_owned());
    crate::blocking::run_blocking(move || {
        let opportunities = read_opportunities(utc, &path).map_err(|error| {
            tracing::warn!(%error, "cannot read the opportunities");
            ApiError::from_temporary_failure("the server cannot read its file of opportunities")
        })?;
        let notices = orbital_contact_plan::NoticeSummary::from_changes(&plan.changes, now);
        let options = ExpediteOptions { miss_probability: 0.0, ..ExpediteOptions::default() };
        let opportunities = notices.select_bookable_passes(&opportunities, &plan.current, options.slew_ms);
        let plan = notices.select_available_passes(&plan.current);
        let result = expedite_command(&plan, &opportunities, &command, &options).map_err(convert_error)?;
        Ok(ExpeditingGain {
            pass_count: result.bookings.len(),
            planned_on_board_at_ms: result.without_bookings.on_board,
            expedited_on_board_at_ms: result.with_bookings.on_board,
        })
    })
    .await
}

fn convert_error(error: ExpediteError) -> ApiError {
    match error {
        ExpediteError::Unreachable(_) | ExpediteError::NoOpportunity => {
            ApiError::new(StatusCode::CONFLICT, "cannot-expedite", error)
        }
        ExpediteError::UnknownCenter(_) | ExpediteError::UnknownSatellite(_) => ApiError::from_not_found(error),
    }
}

pub(crate) fn read_opportunities(
    utc: orbital_config::UtcScale,
    path: &std::path::Path,
) -> Result<ContactPlan, ConfigError> {
    let context = PlanContext { epoch: utc.to_timestamp(MissionTime::ZERO), names: Default::default() };
    let result = ContactPlan::parse_in_context(&read_text(path)?, &context);
    result.map(|(plan, _warnings)| plan).map_err(|error| ConfigError::from_reason(path, error))
}
