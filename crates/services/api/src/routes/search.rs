//! Pages of entries: searches, and ranges of the log.

use super::{Path, Query, SharedState, entries::EntryBody};
use crate::{
    batches::{BranchPosition, prove_positions},
    error::{ApiError, ApiResult},
    indexer::{Coverage, IndexState, Indexer, fetch_log_size},
    position::Position,
    state::ServerState,
};
use axum::{Json, extract::State};
use base64::prelude::*;
use futures::future::try_join_all;
use orbital_client::{Client, Session};
use orbital_protocol::*;
use orbital_search::{EntryKind, Filter, Order};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

const DEFAULT_PAGE_SIZE: usize = 100;
pub(super) const MAX_PAGE_SIZE: usize = 1000;
const MAX_BATCH_PAGE_SIZE: usize = 32_768;
const NEXT_EPOCH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters<Cursor = Position> {
    kind: Option<EntryKind>,
    satellite: Option<NodeId>,
    client: Option<PrincipalId>,
    from_ms: Option<MissionTime>,
    to_ms: Option<MissionTime>,
    packet_digest: Option<Hash>,
    /// The results come after it.
    pub cursor: Option<Cursor>,
    #[serde(default)]
    order: Order,
    limit: Option<usize>,
}

impl<Cursor> SearchParameters<Cursor> {
    pub fn create_filter(&self) -> Filter {
        let Self { kind, satellite, client, from_ms: from_time, to_ms: to_time, packet_digest, .. } = *self;
        Filter { kind, satellite, client, from_time, to_time, packet_digest }
    }
}

#[derive(Serialize)]
pub(super) struct Page<T> {
    items: Vec<T>,
    /// `None` on the last page.
    next_cursor: Option<Position>,
    /// Every entry below this position is indexed, in all epochs.
    indexed_until: Position,
    /// `false` if the page passes over a part of the log that the server cannot read at present.
    is_current: bool,
    /// Also `false` if it passes over an epoch without a closing entry, some of whose entries may survive nowhere,
    /// or over entries that the index no longer retains.
    is_complete: bool,
}

impl<T> Page<T> {
    fn replace_items<U>(&self, items: Vec<U>) -> Page<U> {
        let Self { next_cursor, indexed_until, is_current, is_complete, .. } = *self;
        Page { items, next_cursor, indexed_until, is_current, is_complete }
    }
}

pub(super) async fn search_entries(
    State(state): SharedState,
    Path(center): Path<NodeId>,
    Query(parameters): Query<SearchParameters>,
) -> ApiResult<Json<Page<EntryBody>>> {
    let page = find_batches(&state, center, &parameters, MAX_PAGE_SIZE).await?;
    let mut items: Vec<_> = page.items.iter().flat_map(EntryBody::list_from_proof).collect();
    if parameters.order == Order::Descending {
        items.sort_by_key(|item| std::cmp::Reverse(item.position));
    }
    Ok(Json(page.replace_items(items)))
}

pub(super) async fn search_batches(
    State(state): SharedState,
    Path(center): Path<NodeId>,
    Query(parameters): Query<SearchParameters>,
) -> ApiResult<Json<Page<String>>> {
    let page = find_batches(&state, center, &parameters, MAX_BATCH_PAGE_SIZE).await?;
    Ok(Json(page.replace_items(page.items.iter().map(encode_batch).collect())))
}

pub(super) fn encode_batch(proof: &BatchProof) -> String {
    BASE64_STANDARD.encode(codec::encode(proof))
}

async fn find_batches(
    server: &ServerState,
    center: NodeId,
    parameters: &SearchParameters,
    max_limit: usize,
) -> ApiResult<Page<BatchProof>> {
    let limit = check_limit(parameters.limit, max_limit).map_err(ApiError::from_invalid_request)?;
    let filter = parameters.create_filter();
    let order = parameters.order;
    let wait_for_index = async |epoch| {
        let indexer = server.get_indexer(LogId { center, epoch })?;
        ApiResult::Ok((epoch, indexer.wait_until_current(&server.client).await, indexer))
    };
    let mut epochs = try_join_all((0..=server.get_current_log(center)?.epoch).map(wait_for_index)).await?;
    let first_incomplete = epochs.iter().find(|(_, coverage, _)| coverage.state != IndexState::Current);
    let (epoch, coverage, _) = first_incomplete.or(epochs.last()).expect("a center has epoch 0");
    let indexed_until = Position { epoch: *epoch, index: coverage.indexed_size };
    if order == Order::Descending {
        epochs.reverse();
    }
    let mut positions = Vec::<BranchPosition>::new();
    let mut is_current = true;
    let mut may_have_lost_entries = false;
    for (epoch, Coverage { indexed_size, unavailable_index, state }, indexer) in epochs {
        let mut indexes = match (parameters.cursor, order) {
            _ if positions.len() >= limit => break,
            (Some(cursor), Order::Ascending) if epoch == cursor.epoch => cursor.index + 1..u64::MAX,
            (Some(cursor), Order::Descending) if epoch == cursor.epoch => 0..cursor.index,
            (Some(cursor), _) if (epoch < cursor.epoch) == (order == Order::Ascending) => continue,
            _ => 0..u64::MAX,
        };
        let find_matches = {
            let session = server.client.get_session().clone();
            let (indexer, indexes, limit) = (Arc::clone(&indexer), indexes.clone(), limit - positions.len());
            move || {
                find_positions(&session, &indexer, (filter, order), &indexes, limit, indexed_size, unavailable_index)
            }
        };
        positions.extend(crate::blocking::run_blocking(find_matches).await?);
        if positions.len() >= limit && order == Order::Ascending {
            indexes.end = positions[limit - 1].position.index + 1;
        }
        let may_have_branches = indexer.branches.may_have_entries(&server.client);
        let passes_start = order == Order::Ascending || positions.len() < limit;
        may_have_lost_entries |=
            may_have_branches || (passes_start && indexer.index.may_omit_match(&filter, indexes.start));
        match state {
            _ if indexes.end <= indexed_size && !may_have_branches => {}
            IndexState::Current => {}
            IndexState::Stalled => is_current = false,
            IndexState::CatchingUp { log_size } => {
                return Err(ApiError::from_temporary_failure(format!(
                    "the search index has {indexed_size} of the {log_size} entries of epoch {epoch}"
                )));
            }
        }
    }
    let (items, position_count) = prove_positions(&server.client, center, &positions, order, filter).await?;
    let has_more = position_count < positions.len() || position_count >= limit;
    let next_cursor = has_more.then(|| positions[position_count - 1].position);
    Ok(Page { items, next_cursor, indexed_until, is_current, is_complete: is_current && !may_have_lost_entries })
}

/// Returns the first `limit` matches in all branches of one log, and further ones at the position of the last.
fn find_positions(
    session: &Session,
    indexer: &Indexer,
    (filter, order): (Filter, Order),
    indexes: &Range<u64>,
    limit: usize,
    indexed_size: u64,
    unavailable_index: Option<u64>,
) -> ApiResult<Vec<BranchPosition>> {
    let mut final_indexes = indexes.start..indexes.end.min(unavailable_index.unwrap_or(u64::MAX));
    if session.may_have_branches(indexer.log) {
        final_indexes.end = final_indexes.end.min(session.get_root_final_size(indexer.log));
    }
    let locate_entry = |index, tree| BranchPosition { position: Position { epoch: indexer.log.epoch, index }, tree };
    let mut positions = Vec::new();
    for index in indexer.find_entries(&filter, final_indexes, order, limit, indexed_size)? {
        positions.push(locate_entry(index, None));
    }
    for (index, tree) in indexer.branches.find_entries(&filter, indexes, order, limit)? {
        positions.push(locate_entry(index, Some(tree)));
    }
    match order {
        Order::Ascending => positions.sort_by_key(|found| found.position),
        Order::Descending => positions.sort_by_key(|found| std::cmp::Reverse(found.position)),
    }
    if let Some(last) = positions.get(limit - 1) {
        let tie_count = positions[limit..].iter().take_while(|found| found.position == last.position).count();
        positions.truncate(limit + tie_count);
    }
    Ok(positions)
}

pub(super) fn check_limit(limit: Option<usize>, max_limit: usize) -> Result<usize, String> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=max_limit).contains(&limit) {
        return Err(format!("limit {limit} is outside 1..={max_limit}"));
    }
    Ok(limit)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RangeParameters {
    limit: Option<usize>,
}

#[derive(Serialize)]
pub(super) struct RangeBody {
    items: Vec<String>,
    /// `None` at the end of the center's log, or of an epoch that can still get entries.
    next_position: Option<Position>,
}

/// Reads consecutive entries of one epoch. It needs no index.
pub(super) async fn read_range(
    State(state): SharedState,
    Path((center, start)): Path<(NodeId, Position)>,
    Query(parameters): Query<RangeParameters>,
) -> ApiResult<Json<RangeBody>> {
    let limit = check_limit(parameters.limit, MAX_BATCH_PAGE_SIZE).map_err(ApiError::from_invalid_request)?;
    let current_epoch = state.get_current_log(center)?.epoch;
    if start.epoch > current_epoch {
        return Ok(Json(RangeBody { items: Vec::new(), next_position: None }));
    }
    let log = start.to_location(center).log;
    // The size of a log that the root had closed before is its last one.
    let is_closed = state.client.get_session().get_root_log(log).is_some_and(|log| !log.status.is_active());
    let anchor_size = state.client.get_session().get_root_final_size(log);
    // Root-final entries need no quorum, so they remain readable from a mirror.
    let is_anchored = start.index < anchor_size;
    let end_index = if is_anchored { anchor_size } else { fetch_log_size(&state.client, log, start.index).await? };
    // A fork can become known during that call, and the size is then the anchor's.
    if !is_anchored && state.client.get_session().is_contested(log) {
        let message = format!(
            "{log} has forked, and its entries from index {anchor_size} are contested; a search returns every branch"
        );
        return Err(ApiError::new(axum::http::StatusCode::CONFLICT, "forked", message));
    }
    let positions: Vec<_> = (start.index..end_index)
        .take(limit)
        .map(|index| BranchPosition { position: Position { index, ..start }, tree: None })
        .collect();
    let (items, position_count) =
        prove_positions(&state.client, center, &positions, Order::Ascending, Filter::default()).await?;
    let index = start.index + position_count as u64;
    let next_position = if is_anchored || index < end_index {
        Some(Position { index, ..start })
    } else if start.epoch == current_epoch {
        None
    } else if is_closed || follows_closing_entry(&state.client, log, index).await? {
        Some(Position { epoch: start.epoch + 1, index: 0 })
    } else if !has_entry(&state.client, LogId { epoch: start.epoch + 1, ..log }).await {
        None
    } else if position_count > 0 {
        Some(Position { index, ..start })
    } else {
        return Err(ApiError::from_temporary_failure(format!(
            "{log} awaits its closing entry or `close-epoch` at index {index}, and the next epoch has entries"
        )));
    };
    Ok(Json(RangeBody { items: items.iter().map(encode_batch).collect(), next_position }))
}

/// Validators go on logging until they learn of the next epoch, which can be hours after this server does.
async fn follows_closing_entry(client: &Client, log: LogId, index: u64) -> ApiResult<bool> {
    let Some(index) = index.checked_sub(1) else { return Ok(false) };
    Ok(client.read_entries(EntryLocation { log, index }, 1).await?.leaves[0].entry == Entry::Closing)
}

/// Validators that have not learned of the epoch of `log` do not answer for it.
async fn has_entry(client: &Client, log: LogId) -> bool {
    matches!(tokio::time::timeout(NEXT_EPOCH_TIMEOUT, fetch_log_size(client, log, 0)).await, Ok(Ok(1..)))
        || client.get_session().get_root_final_size(log) > 0
}
