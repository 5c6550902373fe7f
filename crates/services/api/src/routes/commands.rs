//! Commands: issue, approve, cancel and follow.

use super::{
    Caller, JsonBody, Path, SharedState,
    entries::ProvenEntryBody,
    submissions::{SubmissionBody, relay_submission},
};
use crate::{
    error::{ApiError, ApiResult},
    forecasts::ForecastKey,
    state::ServerState,
};
use axum::{Extension, Json, extract::State, http::StatusCode};
use orbital_client::{ClientError, CommandReport};
use orbital_forecast::Forecast;
use orbital_protocol::*;
use serde::Serialize;
use std::time::Duration;
use tokio::time::timeout;

/// A dead gateway must not delay the status.
pub(super) const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub(super) struct CommandBody {
    #[serde(flatten)]
    report: CommandReport,
    /// `None` unless the command is hazardous and under way, and its center's gateway answers.
    forecast: Option<Forecast>,
}

pub(super) async fn add_forecast(state: &ServerState, report: CommandReport) -> CommandBody {
    if report.class != CommandClass::Hazardous || report.is_terminal {
        return CommandBody { report, forecast: None };
    }
    let plan = state.compute_plan_version();
    let key = ForecastKey { command: report.id, location: report.location, stage: report.stage, plan };
    let forecast = state.forecasts.get_forecast(key, compute_forecast(state, &report));
    let forecast = timeout(GATEWAY_TIMEOUT, forecast).await.ok().flatten();
    CommandBody { report, forecast }
}

async fn compute_forecast(state: &ServerState, report: &CommandReport) -> Option<Forecast> {
    state.client.forecast_command(report, &*state.get_contact_plan().await.ok()?, state.clock.get_time()).await.ok()?
}

pub(super) async fn get_command(
    State(state): SharedState,
    Path((center, id)): Path<(NodeId, CommandId)>,
) -> ApiResult<Json<CommandBody>> {
    let mut report = state.client.get_command_report(center, id).await?;
    report.apply_time(state.clock.get_time());
    Ok(Json(add_forecast(&state, report).await))
}

pub(super) async fn issue_command(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(center): Path<NodeId>,
    JsonBody(body): JsonBody<SubmissionBody>,
) -> ApiResult<Json<ProvenEntryBody>> {
    let signed = body.verify_submission(&state, caller, center)?;
    match authorize_command(&state, get_only_command(&signed)?) {
        Ok(_) | Err(CommandError::MissingApprover) => relay_submission(&state, &signed).await,
        Err(error) => Err(ApiError::from_invalid_request(error)),
    }
}

pub(super) async fn approve_command(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path((center, id)): Path<(NodeId, CommandId)>,
    JsonBody(body): JsonBody<SubmissionBody>,
) -> ApiResult<Json<ProvenEntryBody>> {
    let signed = body.verify_submission(&state, caller, center)?;
    let command = get_only_command(&signed)?;
    if command.order.compute_id() != id {
        return Err(ApiError::from_invalid_request(format!("the submission does not hold command {id}")));
    }
    authorize_command(&state, command).map_err(ApiError::from_forbidden)?;
    state.client.check_not_cancelled(center, id).await?;
    relay_submission(&state, &signed).await
}

pub(super) async fn cancel_command(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path((center, id)): Path<(NodeId, CommandId)>,
    JsonBody(body): JsonBody<SubmissionBody>,
) -> ApiResult<Json<ProvenEntryBody>> {
    let signed = body.verify_submission(&state, caller, center)?;
    let cancellation = get_only_command(&signed)?;
    if cancellation.order.compute_cancelled_id() != Some(id) {
        return Err(ApiError::from_invalid_request(format!("the submission does not cancel command {id}")));
    }
    authorize_command(&state, cancellation).map_err(ApiError::from_forbidden)?;
    if let Some(kind) = state.client.get_command_report(center, id).await?.get_terminal_outcome() {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "too-late",
            ClientError::CommandFinished { command: id, kind },
        ));
    }
    relay_submission(&state, &signed).await
}

fn get_only_command(signed: &SignedSubmission) -> ApiResult<&SignedCommand> {
    match &signed.submission.entries[..] {
        [Entry::Command(command)] => Ok(command),
        _ => Err(ApiError::from_invalid_request("the submission must hold exactly one command")),
    }
}

fn authorize_command(state: &ServerState, command: &SignedCommand) -> Result<CommandClass, CommandError> {
    let session = state.client.get_session();
    command.authorize(session.get_context(), &session.get_head().state.registry)
}
