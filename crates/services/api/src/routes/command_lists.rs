//! Pages of commands, of one center or of all, and the history proof of a satellite.

use super::{
    Caller, Path, Query, SharedState, attach_permit,
    commands::{CommandBody, complete_reports, describe_commands},
    conditions::{Condition, ConditionFilter},
    search::{MAX_PAGE_SIZE, check_limit},
};
use crate::{
    error::{ApiError, ApiResult},
    position::Position,
    state::ServerState,
};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use orbital_client::{CommandReport, CommandStage, UnreadLog};
use orbital_history::{CommandCatalog, HistoryQuery};
use orbital_protocol::*;
use orbital_search::{EntryKind, Filter, Order};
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

/// Orders commands by their first entry, which an approval does not change. Within one center the time is left at 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SortKey {
    issued_at: MissionTime,
    location: EntryLocation,
}

impl SortKey {
    /// Parses `EPOCH:INDEX` in the list of `center`, and `TIME:CENTER:EPOCH:INDEX` in that of the fleet.
    fn parse_cursor(text: &str, center: Option<NodeId>) -> Option<Self> {
        let (time_ms, center, position) = match (center, &Vec::from_iter(text.splitn(3, ':'))[..]) {
            (Some(center), _) => (0, center, text),
            (None, [time_ms, center, position]) => (time_ms.parse().ok()?, center.parse().ok()?, *position),
            _ => return None,
        };
        let position = Position::try_from(position.to_owned()).ok()?;
        Some(Self { issued_at: MissionTime(time_ms), location: position.to_location(center) })
    }

    fn format_cursor(self, center: Option<NodeId>) -> String {
        let position = Position::from_location(self.location);
        match center {
            Some(_) => position.to_string(),
            None => format!("{}:{}:{position}", self.issued_at.0, self.location.log.center),
        }
    }
}

/// Validated [`ListParameters`].
struct PageRequest {
    center: Option<NodeId>,
    satellite: Option<NodeId>,
    /// Lowercase hexadecimal digits.
    id_prefix: Option<String>,
    stages: Option<Vec<CommandStage>>,
    class: Option<CommandClass>,
    is_terminal: Option<bool>,
    /// Applies to the entries that issue or approve a command.
    entry_filter: Filter,
    cursor: Option<SortKey>,
    order: Order,
    limit: usize,
}

impl PageRequest {
    fn from_parameters(parameters: ListParameters) -> Result<Self, String> {
        let ListParameters { center, satellite, class, is_terminal, client, packet_digest, order, .. } = parameters;
        if parameters.kind.is_some_and(|kind| kind != EntryKind::Command) {
            return Err("kind must be \"command\" in a list of commands; search /entries for other kinds".to_owned());
        }
        let limit = check_limit(parameters.limit, MAX_PAGE_SIZE)?;
        let id_prefix = parameters.id_prefix.map(|prefix| prefix.to_ascii_lowercase());
        if let Some(prefix) = &id_prefix
            && (!(1..=64).contains(&prefix.len()) || !prefix.bytes().all(|digit| digit.is_ascii_hexdigit()))
        {
            return Err("id_prefix must have 1 to 64 hexadecimal digits".to_owned());
        }
        let stages = parameters.stage.map(|names| names.split(',').map(str::parse).collect()).transpose()?;
        let parse_cursor = |text: String| {
            SortKey::parse_cursor(&text, center)
                .ok_or_else(|| format!("cursor {text:?} is not a next_cursor of this list"))
        };
        let cursor = parameters.cursor.map(parse_cursor).transpose()?;
        let from_time = parameters.from_ms;
        let to_time = parameters.to_ms;
        let entry_filter = Filter { client, from_time, to_time, packet_digest, ..Filter::default() };
        Ok(Self { center, satellite, id_prefix, stages, class, is_terminal, entry_filter, cursor, order, limit })
    }

    fn matches_report(
        &self,
        catalog: &CommandCatalog,
        report: &CommandReport,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> bool {
        let (stage, is_terminal) = report.get_stage_given(unread_centers, now);
        self.satellite.is_none_or(|satellite| satellite == report.command.order.satellite)
            && self.id_prefix.as_ref().is_none_or(|prefix| report.id.to_string().starts_with(prefix))
            && self.stages.as_ref().is_none_or(|stages| stages.contains(&stage))
            && self.class.is_none_or(|class| class == report.get_class_at(now))
            && self.is_terminal.is_none_or(|expected| expected == is_terminal)
            && catalog.list_order_leaves(report).any(|leaf| self.entry_filter.matches_leaf(&leaf))
    }

    /// Returns the reports of the page, the key after which the next page starts, and the number of matches.
    fn select_page(
        &self,
        catalog: &CommandCatalog,
        condition: Option<&ConditionFilter>,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> (Vec<CommandReport>, Option<SortKey>, usize) {
        let mut matches = Vec::new();
        let is_selected = |report: &&CommandReport| {
            self.matches_report(catalog, report, unread_centers, now)
                && condition.is_none_or(|filter| filter.contains_command(report.id))
        };
        for report in catalog.list_reports().filter(is_selected) {
            let issued_at = if self.center.is_some() { MissionTime::ZERO } else { report.issued_at };
            let location = catalog.find_first_location(report, self.center);
            matches.extend(location.map(|location| (SortKey { issued_at, location }, report)));
        }
        let total_count = matches.len();
        let compare_keys = |left: &SortKey, right: &SortKey| {
            if self.order == Order::Ascending { left.cmp(right) } else { right.cmp(left) }
        };
        matches.retain(|(key, _)| self.cursor.is_none_or(|cursor| compare_keys(key, &cursor).is_gt()));
        matches.sort_unstable_by(|left, right| compare_keys(&left.0, &right.0).then(left.1.id.cmp(&right.1.id)));
        // A satellite's copy can claim the location of another command. A page keeps such commands together.
        let last_key = matches.get(self.limit - 1).map(|(key, _)| *key);
        let item_count =
            matches.partition_point(|(key, _)| last_key.is_none_or(|last| compare_keys(key, &last).is_le()));
        let reports = matches[..item_count].iter().map(|(_, report)| (*report).clone()).collect();
        let cursor_key = if item_count < matches.len() { last_key } else { None };
        (reports, cursor_key, total_count)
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
    let request = PageRequest::from_parameters(parameters).map_err(ApiError::from_invalid_request)?;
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
    let select_page =
        move || (request.select_page(&catalog, condition.as_ref(), &unread_centers, now), catalog, unread_centers);
    let ((mut reports, next_key, total_count), catalog, unread_centers) =
        crate::blocking::run_blocking(select_page).await;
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
