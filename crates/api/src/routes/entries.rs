//! Reads: one entry with its proof, searches and subscriptions.

use super::{Path, Query, SharedState, verify_token};
use crate::{
    error::{ApiError, ApiResult},
    position::Position,
    state::ServerState,
};
use axum::{
    Extension, Json,
    extract::State,
    http::HeaderMap,
    response::sse::{Event, KeepAlive, Sse},
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use orbital_client::{ClientError, EntryLocation, ProvenEntry};
use orbital_protocol::*;
use orbital_search::{EntryKind, Filter, Order};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
const MAX_WAIT_S: u64 = 60;
pub(super) const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Serialize)]
pub(super) struct EntryBody {
    center: NodeId,
    pub position: Position,
    status: EntryStatus,
    pub leaf: Leaf,
}

impl EntryBody {
    fn from_batch(location: EntryLocation, leaf: Leaf, root_final_size: u64) -> Self {
        let status = if location.index < root_final_size { EntryStatus::RootFinal } else { EntryStatus::GroundFinal };
        Self { center: location.log.center, position: Position::from_location(location), status, leaf }
    }
}

#[derive(Serialize)]
pub(super) struct ProvenEntryBody {
    #[serde(flatten)]
    entry: EntryBody,
    proof: EntryProof,
}

impl ProvenEntryBody {
    pub fn new(ProvenEntry { entry, proof }: ProvenEntry) -> Self {
        let VerifiedEntry { status, log, index, leaf, .. } = entry;
        Self {
            entry: EntryBody { center: log.center, position: Position { epoch: log.epoch, index }, status, leaf },
            proof,
        }
    }
}

/// Returns a C2SP signed note.
pub(super) async fn get_checkpoint(State(state): SharedState, Path(center): Path<NodeId>) -> ApiResult<String> {
    state.get_current_log(center)?;
    Ok(state.client.get_signed_note(center).await?.note)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadParameters {
    leaf_hash: Option<Hash>,
    #[serde(default)]
    wait_s: u64,
}

pub(super) async fn get_entry(
    State(state): SharedState,
    Path((center, position)): Path<(NodeId, Position)>,
    Query(ReadParameters { leaf_hash, wait_s }): Query<ReadParameters>,
) -> ApiResult<Json<ProvenEntryBody>> {
    if wait_s > MAX_WAIT_S {
        return Err(ApiError::from_invalid_request(format!("wait_s {wait_s} is above {MAX_WAIT_S}")));
    }
    let location = position.to_location(center);
    if position.epoch > state.get_current_log(center)?.epoch {
        return Err(ClientError::EntryNotFound(location).into());
    }
    let proven =
        match tokio::time::timeout(Duration::from_secs(wait_s), state.client.wait_until_ruled(location, leaf_hash))
            .await
        {
            Ok(result) => result?,
            Err(_) => state.client.get_entry(location, leaf_hash).await?,
        };
    Ok(Json(ProvenEntryBody::new(proven)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters {
    pub kind: Option<EntryKind>,
    satellite: Option<NodeId>,
    client: Option<PrincipalId>,
    from_ms: Option<MissionTime>,
    to_ms: Option<MissionTime>,
    packet_digest: Option<Hash>,
    /// The results come after this position.
    cursor: Option<Position>,
    #[serde(default)]
    order: Order,
    limit: Option<usize>,
}

impl SearchParameters {
    fn create_filter(&self) -> Filter {
        let Self { kind, satellite, client, from_ms: from_time, to_ms: to_time, packet_digest, .. } = *self;
        Filter { kind, satellite, client, from_time, to_time, packet_digest }
    }
}

#[derive(Serialize)]
pub(super) struct Page<T> {
    pub items: Vec<T>,
    /// `None` on the last page.
    pub next_cursor: Option<Position>,
    /// Entries from here on are not searchable yet.
    pub indexed_until: Position,
}

pub(super) async fn search_entries(
    State(state): SharedState,
    Path(center): Path<NodeId>,
    Query(parameters): Query<SearchParameters>,
) -> ApiResult<Json<Page<EntryBody>>> {
    find_entries(&state, center, &parameters).await.map(Json)
}

pub(super) async fn find_entries(
    state: &ServerState,
    center: NodeId,
    parameters: &SearchParameters,
) -> ApiResult<Page<EntryBody>> {
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(ApiError::from_invalid_request(format!("limit {limit} is outside 1..={MAX_PAGE_SIZE}")));
    }
    let current_log = state.get_current_log(center)?;
    let indexed_until = Position { epoch: current_log.epoch, index: state.get_indexer(current_log)?.index.get_size() };
    let (filter, order) = (parameters.create_filter(), parameters.order);
    let mut epochs: Vec<_> = (0..=current_log.epoch).collect();
    if order == Order::Descending {
        epochs.reverse();
    }
    let mut positions = Vec::new();
    for epoch in epochs {
        let indexes = match (parameters.cursor, order) {
            (Some(cursor), Order::Ascending) if epoch == cursor.epoch => cursor.index + 1..u64::MAX,
            (Some(cursor), Order::Descending) if epoch == cursor.epoch => 0..cursor.index,
            (Some(cursor), _) if (epoch < cursor.epoch) == (order == Order::Ascending) => continue,
            _ => 0..u64::MAX,
        };
        let indexer = state.get_indexer(LogId { center, epoch })?;
        let found = tokio::task::block_in_place(|| {
            indexer.index.find_entries(&filter, indexes, order, limit - positions.len())
        });
        positions.extend(
            found
                .inspect_err(|error| indexer.request_repair(error))?
                .into_iter()
                .map(|index| Position { epoch, index }),
        );
    }
    let next_cursor = positions.last().copied().filter(|_| positions.len() == limit);
    let reads = stream::iter(positions).map(|position| read_entry(state, position.to_location(center)));
    let mut items: Vec<_> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    items.retain(|item| filter.matches_leaf(&item.leaf));
    Ok(Page { items, next_cursor, indexed_until })
}

async fn read_entry(state: &ServerState, location: EntryLocation) -> Result<EntryBody, ClientError> {
    match state.client.read_entries(location, 1).await {
        Ok(mut batch) => Ok(EntryBody::from_batch(location, batch.leaves.swap_remove(0), batch.root_final_size)),
        Err(ClientError::Forked(_) | ClientError::Orphaned(_)) => {
            Ok(ProvenEntryBody::new(state.client.get_entry(location, None).await?).entry)
        }
        Err(error) => Err(error),
    }
}

/// The identifier rewinds the subscriber's cursor. No cursor precedes index 0.
fn create_orphaned_event(first: Position) -> Result<Event, axum::Error> {
    let event = Event::default().event("orphaned");
    match first.index.checked_sub(1) {
        Some(index) => event.id(Position { index, ..first }.to_string()).json_data(first),
        None => event.json_data(first),
    }
}

/// Streams server-sent events. An event's identifier is the cursor from which to resume.
pub(super) async fn subscribe_entries(
    State(state): SharedState,
    Extension(token): Extension<AccessToken>,
    Path(center): Path<NodeId>,
    Query(parameters): Query<SearchParameters>,
    headers: HeaderMap,
) -> ApiResult<Sse<impl Stream<Item = Result<Event, axum::Error>>>> {
    state.get_current_log(center)?;
    let last_event_id =
        headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let cursor = last_event_id
        .map(Position::try_from)
        .transpose()
        .map_err(ApiError::from_invalid_request)?
        .or(parameters.cursor);
    let start = cursor.map_or(Position { epoch: 0, index: 0 }, |cursor| Position { index: cursor.index + 1, ..cursor });
    let permit = Arc::clone(&state.subscription_permits).try_acquire_owned();
    let permit = permit.map_err(|_| ApiError::from_temporary_failure("too many subscriptions"))?;
    let filter = parameters.create_filter();
    let mut subscription = state.client.subscribe_entries(start.to_location(center));
    let events = async_stream::stream! {
        let _permit = permit;
        loop {
            let result = subscription.receive_batch().await;
            let batch = match verify_token(&state, &token).map(|_| result) {
                Ok(Ok(batch)) => batch,
                Ok(Err(ClientError::SubscriptionRewound(first))) => {
                    yield create_orphaned_event(Position::from_location(first));
                    continue;
                }
                Ok(Err(error)) if error.is_retryable() || matches!(error, ClientError::Forked(_)) => {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    continue;
                }
                Ok(Err(error)) => break yield Event::default().event("error").json_data(ApiError::from(error)),
                Err(error) => break yield Event::default().event("error").json_data(error),
            };
            for (leaf, index) in batch.leaves.into_iter().zip(batch.start.index..).filter(|(leaf, _)| filter.matches_leaf(leaf)) {
                let entry = EntryBody::from_batch(EntryLocation { index, ..batch.start }, leaf, batch.root_final_size);
                yield Event::default().event("entry").id(entry.position.to_string()).json_data(entry);
            }
        }
    };
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
