//! Pages of commands, of one center or of all, and the history proof of a satellite.

use super::{
    Caller, Path, Query, SharedState, attach_permit,
    commands::{CommandBody, complete_reports, describe_commands},
    conditions::{Condition, ConditionFilter},
    search::{MAX_PAGE_SIZE, check_limit},
};
use crate::{
    command_archive::{CommandQuery, CommandSummary, Matches, SortKey},
    error::{ApiError, ApiResult},
    position::Position,
    state::ServerState,
};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use orbital_client::{CommandReport, UnreadLog};
use orbital_history::{CommandCatalog, HistoryQuery};
use orbital_protocol::*;
use orbital_search::{EntryKind, Order};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// After this time a page names the logs that are still being read, so that a dead center delays it no further.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListParameters {
    center: Option<NodeId>,
    satellite: Option<NodeId>,
    id_prefix: Option<String>,
    /// Separated by commas.
    stage: Option<String>,
    class: Option<CommandClass>,
    is_terminal: Option<bool>,
    condition: Option<Condition>,
    kind: Option<EntryKind>,
    client: Option<PrincipalId>,
    from_ms: Option<MissionTime>,
    to_ms: Option<MissionTime>,
    packet_digest: Option<Hash>,
    cursor: Option<String>,
    #[serde(default)]
    order: Order,
    limit: Option<usize>,
}

#[derive(Serialize)]
pub(super) struct CommandPage {
    items: Vec<CommandBody>,
    /// `None` on the last page.
    next_cursor: Option<String>,
    /// How many commands match, on all pages.
    total_count: usize,
    /// Whether `unread_logs` is empty.
    is_complete: bool,
    unread_logs: Vec<UnreadLog>,
    /// For one center: commands from here on may be missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    indexed_until: Option<Position>,
}

impl ListParameters {
    fn into_query(self) -> Result<CommandQuery, String> {
        let Self { center, satellite, class, is_terminal, client, packet_digest, order, .. } = self;
        if self.kind.is_some_and(|kind| kind != EntryKind::Command) {
            return Err("kind must be \"command\" in a list of commands; search /entries for other kinds".to_owned());
        }
        let limit = check_limit(self.limit, MAX_PAGE_SIZE)?;
        let id_prefix = self.id_prefix.map(|prefix| prefix.to_ascii_lowercase());
        if let Some(prefix) = &id_prefix
            && (!(1..=64).contains(&prefix.len()) || !prefix.bytes().all(|digit| digit.is_ascii_hexdigit()))
        {
            return Err("id_prefix must have 1 to 64 hexadecimal digits".to_owned());
        }
        let stages = self.stage.map(|names| names.split(',').map(str::parse).collect()).transpose()?;
        let parse_cursor = |text: String| {
            SortKey::parse_cursor(&text, center)
                .ok_or_else(|| format!("cursor {text:?} is not a next_cursor of this list"))
        };
        let cursor = self.cursor.map(parse_cursor).transpose()?;
        let period = self.from_ms.unwrap_or(MissionTime::ZERO)..self.to_ms.unwrap_or(MissionTime::MAX);
        Ok(CommandQuery {
            center,
            satellite,
            id_prefix,
            stages,
            class,
            is_terminal,
            client,
            period,
            packet_digest,
            cursor,
            order,
            limit,
        })
    }
}

pub(super) async fn list_fleet_commands(
    Extension(caller): Extension<Caller>,
    State(state): SharedState,
    Query(parameters): Query<ListParameters>,
) -> ApiResult<Json<CommandPage>> {
    read_page(&state, caller, parameters).await.map(Json)
}

pub(super) async fn list_center_commands(
    Extension(caller): Extension<Caller>,
    State(state): SharedState,
    Path(center): Path<NodeId>,
    Query(parameters): Query<ListParameters>,
) -> ApiResult<Json<CommandPage>> {
    if let Some(other) = parameters.center.filter(|other| *other != center) {
        return Err(ApiError::from_invalid_request(format!("center {other} contradicts center {center} of the path")));
    }
    state.get_current_log(center)?;
    read_page(&state, caller, ListParameters { center: Some(center), ..parameters }).await.map(Json)
}

/// Adds the logs of which `catalog` has evicted entries. They make a list incomplete, but each report decides by itself
/// whether it lacks one.
pub(super) fn add_evicted_logs(unread_logs: &mut Vec<UnreadLog>, catalog: &CommandCatalog) {
    for (log, evictions) in catalog.get_evictions() {
        let numbers = Vec::from_iter(evictions.principals.iter().map(|principal| principal.0));
        let reason =
            format!("principals {numbers:?} exceed their share of this server; their oldest entries are omitted");
        unread_logs.push(UnreadLog::new(*log, reason));
    }
    unread_logs.sort_by_key(|unread| unread.log);
}

async fn read_page(state: &ServerState, caller: Caller, parameters: ListParameters) -> ApiResult<CommandPage> {
    let condition = parameters.condition;
    let request = parameters.into_query().map_err(ApiError::from_invalid_request)?;
    let current_log = request.center.map(|center| state.client.get_session().get_current_log(center)).transpose()?;
    let mut unread_logs = state.commands.read_logs(READ_TIMEOUT).await;
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    add_evicted_logs(&mut unread_logs, &*state.commands.lock_catalog().await);
    let condition = match condition {
        Some(condition) => Some(ConditionFilter::from_condition(state, condition, &unread_centers).await),
        None => None,
    };
    let catalog = state.commands.lock_catalog().await;
    let indexed_until = current_log.map(|current_log| {
        let first_unread = unread_logs.iter().find(|unread| unread.log.center == current_log.center);
        let log = first_unread.map_or(current_log, |unread| unread.log);
        let has_evictions = catalog.get_evictions().contains_key(&log);
        Position { epoch: log.epoch, index: if has_evictions { 0 } else { state.commands.get_next_index(log) } }
    });
    let now = state.clock.get_time();
    let center = request.center;
    let archive = state.archived_commands.clone();
    let select_page = move || {
        let mut matches = Matches::default();
        let is_selected = |report: &&CommandReport| {
            condition.as_ref().is_none_or(|filter| filter.matches_report(report, &unread_centers))
        };
        for report in catalog.list_reports().filter(is_selected) {
            let summary = CommandSummary::new(&catalog, report, &unread_centers, now);
            summary.into_iter().for_each(|summary| request.add_command(&mut matches, &summary));
        }
        let is_selected = |category: &_| condition.as_ref().is_none_or(|filter| filter.matches_archived(category));
        let _damaged = archive.add_matches(&request, is_selected, &mut matches);
        (request.select_page(matches.items), matches.total_count, catalog, unread_centers)
    };
    let ((ids, next_key), total_count, catalog, unread_centers) = crate::blocking::run_blocking(select_page).await;
    let archived_ids = ids.iter().copied().filter(|id| catalog.get_report(*id).is_none()).collect();
    let catalog = state.commands.restore_commands(catalog, archived_ids, false).await;
    state.archived_commands.check_integrity()?;
    let mut reports = Vec::from_iter(ids.iter().filter_map(|id| catalog.get_report(*id).cloned()));
    complete_reports(state, &catalog, &mut reports, &unread_centers, now);
    drop(catalog);
    Ok(CommandPage {
        items: describe_commands(state, caller, reports).await,
        next_cursor: next_key.map(|key| key.format_cursor(center)),
        total_count,
        is_complete: unread_logs.is_empty(),
        unread_logs,
        indexed_until,
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryParameters {
    from_ms: Option<MissionTime>,
    to_ms: Option<MissionTime>,
}

pub(super) async fn prove_history(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(satellite): Path<NodeId>,
    Query(HistoryParameters { from_ms: from, to_ms: to }): Query<HistoryParameters>,
) -> ApiResult<Response> {
    let permit = caller.acquire_permit(&state.history_quota, "history proofs in progress")?;
    let (proof, unread_logs) = state.client.prove_history(HistoryQuery { satellite, from, to }).await?;
    for UnreadLog { log, reason, .. } in unread_logs {
        tracing::warn!(%log, reason, "built a history proof without all entries of a log");
    }
    Ok(attach_permit(Json(proof).into_response(), permit).await)
}
