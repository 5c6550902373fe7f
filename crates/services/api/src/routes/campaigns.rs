//! Campaigns: list, review, and log their commands together.

use super::{
    Caller, Path, Query, SharedState,
    actions::CampaignActions,
    command_lists::{READ_TIMEOUT, add_evicted_logs},
    commands::{CommandBody, describe_commands},
    submissions::{IdParameter, SubmissionRequest, SubmissionResponse},
};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{Extension, Json, extract::State};
use orbital_client::{CommandReport, UnreadLog};
use orbital_history::{CampaignRefusals, CampaignSummary, StageCounts};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};

const MAX_LISTED_CAMPAIGN_COUNT: usize = 1000;

#[derive(Serialize)]
pub(super) struct CampaignList {
    /// Newest first.
    items: Vec<CampaignSummary>,
    total_count: usize,
    is_complete: bool,
    unread_logs: Vec<UnreadLog>,
}

#[derive(Serialize)]
pub(super) struct CampaignBody {
    id: CommandId,
    name: Option<String>,
    stage_counts: StageCounts,
    status_counts: StageCounts,
    cancellation_request_count: usize,
    authorized_cancellation_count: usize,
    actions: CampaignActions,
    commands: Vec<CampaignCommand>,
}

#[derive(Serialize)]
struct CampaignCommand {
    #[serde(flatten)]
    body: CommandBody,
    order_hex: String,
}

pub(super) async fn list_campaigns(State(state): SharedState) -> ApiResult<Json<CampaignList>> {
    let mut unread_logs = state.commands.read_logs(READ_TIMEOUT).await;
    let mut catalog = state.commands.lock_catalog().await;
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    add_evicted_logs(&mut unread_logs, &catalog);
    let head = state.client.get_session().get_head();
    let now = state.clock.get_time();
    let merge_campaigns = move || {
        let campaigns = catalog.list_campaigns(&head.state, &unread_centers, now);
        let (mut items, total_count) = state.archived_commands.merge_campaigns(campaigns, MAX_LISTED_CAMPAIGN_COUNT)?;
        let signers = items.iter_mut().flat_map(|campaign| &mut campaign.signers);
        state
            .commands
            .with_keys(&mut catalog, |_, keys| signers.for_each(|signer| signer.update_key_removal(keys.registries)));
        std::io::Result::Ok((items, total_count))
    };
    let result = crate::blocking::run_blocking(merge_campaigns).await;
    let (items, total_count) = result.map_err(crate::error::ApiError::from_temporary_failure)?;
    Ok(Json(CampaignList { items, total_count, is_complete: unread_logs.is_empty(), unread_logs }))
}

#[derive(Deserialize)]
pub(super) struct CampaignParameters {
    /// Where the caller would log a cancellation. By default, at any open center of the server.
    center: Option<NodeId>,
}

pub(super) async fn get_campaign(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(id): Path<CommandId>,
    Query(CampaignParameters { center }): Query<CampaignParameters>,
) -> ApiResult<Json<CampaignBody>> {
    let reports = read_reports(&state, id).await?;
    let name = reports[0].command.order.extensions.campaign.as_ref().map(|link| link.name.clone());
    let stage_counts = reports.iter().map(|report| report.stage).collect();
    let cancellation_request_count = CommandReport::count_cancellation_requests(&reports);
    let authorized_cancellation_count = CommandReport::count_authorized_cancellations(&reports);
    let centers = center.map_or_else(|| list_open_centers(&state), |center| vec![center]);
    let actions = CampaignActions::new(&caller.create_signer_context(&state), &reports, &centers);
    let encodings = Vec::from_iter(reports.iter().map(|report| hex::encode(codec::encode(&report.command.order))));
    let bodies = describe_commands(&state, caller, reports).await;
    let status_counts = bodies.iter().map(|body| &body.status).collect();
    let commands =
        bodies.into_iter().zip(encodings).map(|(body, order_hex)| CampaignCommand { body, order_hex }).collect();
    Ok(Json(CampaignBody {
        id,
        name,
        stage_counts,
        status_counts,
        cancellation_request_count,
        authorized_cancellation_count,
        actions,
        commands,
    }))
}

fn list_open_centers(state: &ServerState) -> Vec<NodeId> {
    let session = state.client.get_session();
    let is_open = |center: &NodeId| session.get_current_log(*center).is_ok_and(|log| session.is_log_open(log));
    state.centers.iter().copied().filter(is_open).collect()
}

/// If the server's catalog may lack entries of the campaign, the validators are asked instead.
async fn read_reports(state: &ServerState, id: CommandId) -> ApiResult<Vec<CommandReport>> {
    let unread_centers = UnreadLog::list_centers(&state.commands.read_logs(READ_TIMEOUT).await);
    let catalog = state.commands.restore_commands(state.commands.lock_catalog().await, vec![id], true).await;
    let mut reports = Vec::new();
    if catalog.get_evictions().is_empty() {
        reports.extend(catalog.get_campaign(id).into_iter().flatten().cloned());
    }
    drop(catalog);
    reports.iter_mut().for_each(|report| report.set_unread_centers(&unread_centers));
    if reports.is_empty() {
        reports = state.client.get_campaign_reports(state.home_center, id).await?;
    }
    let now = state.clock.get_time();
    let refusals = CampaignRefusals::from_campaign(reports.iter(), &state.client.get_session().get_head().state, now);
    for report in &mut reports {
        report.apply_time(now);
        report.apply_campaign_refusals(&refusals);
    }
    Ok(reports)
}

pub(super) async fn approve_campaign(
    Path(IdParameter { id }): Path<IdParameter>,
    request: SubmissionRequest,
) -> SubmissionResponse {
    let check = async {
        let reports = read_reports(&request.state, id).await?;
        let unapproved = request.create_signer_context().check_campaign_approval(&reports)?;
        check_members(&request, &reports, |order| vec![order.compute_id()])?;
        // The submission can be one of several, and a conflict of a later one would leave the campaign released in part.
        let is_partial = unapproved.len() > request.signed.submission.entries.len();
        let orders = unapproved.into_iter().filter(|_| is_partial).map(|report| &report.command.order);
        request.check_order_conflicts(orders.collect()).await.map(drop)
    };
    request.relay_submission(check).await
}

pub(super) async fn cancel_campaign(
    Path(IdParameter { id }): Path<IdParameter>,
    request: SubmissionRequest,
) -> SubmissionResponse {
    let check = async {
        let reports = read_reports(&request.state, id).await?;
        let signer = request.create_signer_context();
        let check_center = |center| signer.check_campaign_cancellation(&reports, Some(center));
        // A client that has named no center was offered what any center lacks.
        if list_open_centers(&request.state).into_iter().all(|center| check_center(center).is_err()) {
            check_center(request.get_center())?;
        }
        check_members(&request, &reports, CommandOrder::list_cancelled_ids)
    };
    request.relay_submission(check).await
}

/// Checks that each entry is an authorized order that `list_members` maps to some of `reports`.
fn check_members(
    request: &SubmissionRequest,
    reports: &[CommandReport],
    list_members: impl Fn(&CommandOrder) -> Vec<CommandId>,
) -> ApiResult<()> {
    let member_ids = std::collections::BTreeSet::from_iter(reports.iter().map(|report| report.id));
    let are_members = |ids: Vec<CommandId>| !ids.is_empty() && ids.iter().all(|id| member_ids.contains(id));
    for (position, entry) in request.signed.submission.entries.iter().enumerate() {
        match entry {
            Entry::Command(command) if are_members(list_members(&command.order)) => {
                request.authorize_command(command).map_err(ApiError::from_forbidden)?
            }
            _ => {
                return Err(ApiError::from_invalid_request(format!(
                    "entry {position} does not name a command of the campaign"
                )));
            }
        };
    }
    Ok(())
}
