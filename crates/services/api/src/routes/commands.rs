//! Commands: issue, approve, cancel and follow.

use super::{
    Caller, Path, SharedState,
    actions::CommandActions,
    entries::CONCURRENT_READ_COUNT,
    review::{find_conflicts, summarize_attachments},
    submissions::{IdParameter, SubmissionRequest, SubmissionResponse, submit_entries},
};
use crate::{
    error::{ApiError, ApiResult},
    forecasts::ForecastKey,
    state::ServerState,
};
use axum::{Extension, Json, extract::State};
use futures::{FutureExt, StreamExt, stream};
use orbital_client::{CommandProgress, CommandReport, CommandStage, CommandStatus, Explanation, UnreadLog};
use orbital_history::{CommandCatalog, CommandRequest, Conflicts};
use orbital_orders::{AttachmentSummary, Decoding};
use orbital_protocol::*;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, timeout_at};

/// A dead gateway must not delay the status.
pub(super) const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub(super) struct CommandBody {
    #[serde(flatten)]
    report: CommandReport,
    author: Option<String>,
    decoded: Option<Decoding>,
    actions: CommandActions,
    explanation: Explanation,
    cancellation_request: Option<CommandRequest>,
    pending_countersigners: Vec<orbital_history::CommandSigner>,
    #[serde(flatten)]
    conflicts: Conflicts,
    /// Lists omit them.
    #[serde(skip_serializing_if = "Option::is_none")]
    attachments: Option<Vec<AttachmentSummary>>,
    /// Empty unless the command is under way, and its center's gateway answers.
    #[serde(flatten)]
    progress: CommandProgress,
    #[serde(skip)]
    pub status: CommandStatus,
}

/// Adds to `reports`, which are of `catalog`, what their own entries do not show.
pub(crate) fn complete_reports(
    state: &ServerState,
    catalog: &CommandCatalog,
    reports: &mut [CommandReport],
    unread_centers: &[NodeId],
    now: MissionTime,
) {
    apply_campaign_refusals(state, catalog, reports, now);
    for report in reports {
        report.set_unread_centers(unread_centers);
        report.apply_time(now);
    }
}

pub(crate) fn apply_campaign_refusals(
    state: &ServerState,
    catalog: &CommandCatalog,
    reports: &mut [CommandReport],
    now: MissionTime,
) {
    if reports.iter().any(|report| !report.is_authorized && report.command.order.extensions.campaign.is_some()) {
        let refusals = catalog.find_campaign_refusals(&state.client.get_session().get_head().state, now);
        reports.iter_mut().for_each(|report| report.apply_campaign_refusals(&refusals));
    }
}

/// Does what [`describe_commands`] does, and names the commands that a cancellation would stop too.
pub(super) async fn describe_command(state: &ServerState, caller: Caller, report: CommandReport) -> CommandBody {
    let now = state.clock.get_time();
    let mut reports = vec![report];
    let catalog = state.commands.lock_catalog().await;
    apply_campaign_refusals(state, &catalog, &mut reports, now);
    let cancelled_id = reports[0].command.order.compute_cancelled_id().unwrap_or(reports[0].id);
    let dependents =
        if reports[0].is_terminal { Vec::new() } else { catalog.list_dependent_commands(cancelled_id, now) };
    drop(catalog);
    let order = reports[0].command.order.clone();
    let (mut bodies, attachments) =
        tokio::join!(describe_commands(state, caller, reports), summarize_attachments(state, &order));
    let mut body = CommandBody { attachments: Some(attachments), ..bodies.swap_remove(0) };
    body.actions.add_dependents(&dependents);
    body.actions.add_group_actions(&caller.create_signer_context(state), &body.report);
    body
}

/// Adds the decoded packet, the actions of `caller`, the status and the forecast to each report.
pub(super) async fn describe_commands(
    state: &ServerState,
    caller: Caller,
    reports: Vec<CommandReport>,
) -> Vec<CommandBody> {
    let orders = Vec::from_iter(reports.iter().map(|report| &report.command.order));
    let now = state.clock.get_time();
    let open_orders =
        Vec::from_iter(reports.iter().map(|report| report.can_conflict(now).then_some(&report.command.order)));
    let (conflicts, results, (dictionaries, registry), targets) = tokio::join!(
        find_conflicts(state, &open_orders),
        forecast_reports(state, &reports, now),
        state.load_dictionaries(&orders),
        read_targets(state, &reports)
    );
    let signer = caller.create_signer_context(state);
    let get_progress = |id| results.get(&id).copied().unwrap_or_default();
    let create_body = |(report, conflicts): (CommandReport, Conflicts)| CommandBody {
        conflicts,
        attachments: None,
        author: report.find_author().map(|author| author.name.clone()),
        decoded: dictionaries.decode_order(&registry, &report.command.order),
        actions: CommandActions::new(&signer, &report, targets.get(&report.id)),
        cancellation_request: report.find_open_cancellation().cloned(),
        pending_countersigners: report.list_pending_countersigners().into_iter().cloned().collect(),
        explanation: state.client.explain_command(&report, get_progress(report.id), now),
        progress: get_progress(report.id),
        status: state.client.derive_status(&report, &get_progress(report.id), now),
        report,
    };
    reports.into_iter().zip(conflicts).map(create_body).collect()
}

/// Omits the commands that depend on no gateway, and those for which none answers in time. The evidence holds
/// at `now`, so derive the statuses at that time.
pub(crate) async fn forecast_reports(
    state: &ServerState,
    reports: &[CommandReport],
    now: MissionTime,
) -> BTreeMap<CommandId, CommandProgress> {
    let predecessors = read_predecessors(state, reports, now).await;
    let known_reports = BTreeMap::from_iter(predecessors.iter().chain(reports).map(|report| (report.id, report)));
    // A chain is forecast as a whole. All other commands that expect no forecast share the group `None`.
    let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
    for report in reports.iter().filter(|report| report.expects_forecast() || report.depends_on_gateways(now)) {
        let find_predecessor = |report: &&CommandReport| known_reports.get(&get_open_predecessor(report)?).copied();
        let chain = Vec::from_iter(std::iter::successors(Some(report), find_predecessor));
        let first = chain[chain.len() - 1];
        let issued_at = first.command.order.extensions.issued_at.unwrap_or(first.issued_at);
        let key = chain.iter().any(|link| link.expects_forecast()).then_some((first.location.log, issued_at));
        groups.entry(key).or_default().extend(chain.into_iter().map(|link| (link.id, link)));
    }
    for group in groups.values_mut() {
        let mut ids = Vec::from_iter(group.values().copied().flat_map(list_open_requirements));
        while let Some(id) = ids.pop() {
            if let Some(&report) = known_reports.get(&id)
                && group.insert(id, report).is_none()
            {
                ids.extend(list_open_requirements(report));
            }
        }
    }
    let groups = Vec::from_iter(groups.into_values().map(|group| Vec::from_iter(group.into_values())));
    let forecasts = Vec::from_iter(groups.iter().map(|group| forecast_group(state, group, now)));
    stream::iter(forecasts).buffered(CONCURRENT_READ_COUNT).concat().await
}

fn get_open_predecessor(report: &CommandReport) -> Option<CommandId> {
    report.command.order.predecessor.filter(|_| !report.is_terminal)
}

fn list_open_requirements(report: &CommandReport) -> impl Iterator<Item = CommandId> {
    report.command.order.list_required_commands().filter(|_| !report.is_terminal)
}

/// Returns the commands outside `reports` that those follow, directly or not. They come from one read of the logs, since a
/// lookup of each would wait for every center that is down.
async fn read_predecessors(state: &ServerState, reports: &[CommandReport], now: MissionTime) -> Vec<CommandReport> {
    let mut known_ids = BTreeSet::from_iter(reports.iter().map(|report| report.id));
    let mut ids = Vec::from_iter(reports.iter().flat_map(list_open_requirements).filter(|id| !known_ids.contains(id)));
    if ids.is_empty() {
        return Vec::new();
    }
    let unread_centers = UnreadLog::list_centers(&state.commands.read_logs(GATEWAY_TIMEOUT).await);
    let catalog = state.commands.lock_catalog().await;
    let mut predecessors = Vec::new();
    while let Some(id) = ids.pop() {
        if let Some(report) = catalog.get_report(id).filter(|_| known_ids.insert(id)) {
            ids.extend(list_open_requirements(report));
            predecessors.push(report.clone());
        }
    }
    complete_reports(state, &catalog, &mut predecessors, &unread_centers, now);
    predecessors
}

/// Returns, for each cancellation or confirmation that awaits approval, the report of the command that it names.
async fn read_targets(state: &ServerState, reports: &[CommandReport]) -> BTreeMap<CommandId, CommandReport> {
    let mut targets = BTreeMap::new();
    let deadline = Instant::now() + GATEWAY_TIMEOUT;
    for report in reports {
        let (CommandStage::AwaitingApproval, Some(id)) = (report.stage, report.command.order.compute_target_id())
        else {
            continue;
        };
        let lookup = state.client.get_command_report(report.location.log.center, id);
        let target = match timeout_at(deadline, lookup).await {
            Ok(Ok(target)) => Some(target),
            _ => state.commands.lock_catalog().await.get_report(id).cloned(),
        };
        targets.extend(target.map(|target| (report.id, target)));
    }
    targets
}

/// Forecasts commands that were issued together or follow each other in one computation, unless all of them are in the cache.
async fn forecast_group(
    state: &ServerState,
    reports: &[&CommandReport],
    now: MissionTime,
) -> BTreeMap<CommandId, CommandProgress> {
    let compute_group = async {
        let plan = state.get_fleet_plan().await.ok()?;
        let plan = state.client.select_forecast_plan(&plan, &[], reports, now);
        Some(Arc::new(if reports.iter().any(|report| report.expects_forecast()) {
            state.client.forecast_commands(reports, &plan, now).await.ok()?
        } else {
            state.client.inspect_deliveries(reports, &plan, now).await
        }))
    };
    let group = compute_group.boxed().shared();
    let deadline = Instant::now() + GATEWAY_TIMEOUT;
    let mut results = BTreeMap::new();
    let plan = state.compute_plan_version();
    for (index, report) in reports.iter().enumerate() {
        let key = ForecastKey { command: report.id, location: report.location, stage: report.stage, plan };
        let compute_progress = || group.clone().map(move |results| Some(results?[index]));
        let forecast = async {
            let cached = state.forecasts.get_forecast(key, compute_progress()).await?;
            let is_stale = cached.evidence_expiry.is_some_and(|time| time <= now)
                && state.client.derive_status(report, &cached, now).may_have_run;
            if is_stale { compute_progress().await } else { Some(cached) }
        };
        if let Ok(Some(mut progress)) = timeout_at(deadline, forecast).await {
            progress.restrict_forecast(&state.client.derive_status(report, &progress, now));
            results.insert(report.id, progress);
        }
    }
    results
}

pub(super) async fn get_command(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path((center, id)): Path<(NodeId, CommandId)>,
) -> ApiResult<Json<CommandBody>> {
    let mut report = state.client.get_command_report(center, id).await?;
    report.apply_time(state.clock.get_time());
    Ok(Json(describe_command(&state, caller, report).await))
}

pub(super) async fn issue_command(request: SubmissionRequest) -> SubmissionResponse {
    for entry in &request.signed.submission.entries {
        let Entry::Command(command) = entry else {
            return Err(ApiError::from_invalid_request("the submission must hold only commands"));
        };
        request.authorize_order(command).map_err(ApiError::from_invalid_request)?;
    }
    submit_entries(request).await
}

pub(super) async fn approve_command(
    Path(IdParameter { id }): Path<IdParameter>,
    request: SubmissionRequest,
) -> SubmissionResponse {
    let command = get_named_command(&request.signed, id)?;
    let check = async {
        let signer = request.create_signer_context();
        let effect = request.state.client.check_approval(request.get_center(), &signer, id).await?;
        let result =
            if effect.needs_approver() { request.authorize_order(command) } else { request.authorize_command(command) };
        result.map_err(ApiError::from_forbidden)
    };
    request.relay_submission(check).await
}

pub(super) async fn countersign_command(
    Path(IdParameter { id }): Path<IdParameter>,
    request: SubmissionRequest,
) -> SubmissionResponse {
    let command = get_named_command(&request.signed, id)?;
    let check = async {
        let report = request.state.client.get_command_report(request.get_center(), id).await?;
        let signer = request.create_signer_context();
        signer.check_countersignature(&report)?;
        let (context, registry) = (request.state.client.get_session().get_context(), &signer.state.registry);
        let list_signers =
            |copy: &SignedCommand| BTreeSet::from_iter(copy.list_valid_signers(context, registry).map(|(id, _)| id));
        let mut expected_signers = list_signers(&report.command);
        expected_signers.insert(signer.principal);
        if !list_signers(command).is_superset(&expected_signers) {
            return Err(ApiError::from_invalid_request(
                "the command must have its present signatures and the caller's",
            ));
        }
        request.authorize_command(command).map_err(ApiError::from_forbidden)
    };
    request.relay_submission(check).await
}

pub(super) async fn cancel_command(
    Path(IdParameter { id }): Path<IdParameter>,
    request: SubmissionRequest,
) -> SubmissionResponse {
    let cancellation = get_only_command(&request.signed)?;
    if cancellation.order.list_cancelled_ids() != [id] {
        return Err(ApiError::from_invalid_request(format!("the submission does not cancel command {id}")));
    }
    request.authorize_order(cancellation).map_err(ApiError::from_forbidden)?;
    submit_entries(request).await
}

fn get_named_command(signed: &SignedSubmission, id: CommandId) -> ApiResult<&SignedCommand> {
    let command = get_only_command(signed)?;
    if command.order.compute_id() != id {
        return Err(ApiError::from_invalid_request(format!("the submission does not hold command {id}")));
    }
    Ok(command)
}

fn get_only_command(signed: &SignedSubmission) -> ApiResult<&SignedCommand> {
    match &signed.submission.entries[..] {
        [Entry::Command(command)] => Ok(command),
        _ => Err(ApiError::from_invalid_request("the submission must hold exactly one command")),
    }
}
