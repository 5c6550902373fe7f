//! Subscriptions as server-sent events. An event's identifier is the cursor from which to resume.

use super::{
    Caller, Path, Query, SharedState,
    credentials::Credential,
    entries::EntryBody,
    search::{SearchParameters, encode_batch},
};
use crate::{
    error::{ApiError, ApiResult},
    indexer::SubscriptionRead,
    position::Position,
    state::ServerState,
};
use axum::{
    Extension,
    extract::State,
    http::HeaderMap,
    response::{
        IntoResponse,
        sse::{Event, KeepAlive, Sse},
    },
};
use orbital_client::{ClientError, EntryLocation, Subscription, SubscriptionCursor, VerifiedBatch};
use orbital_protocol::{BatchProof, NodeId, ledger::MAX_BATCH_ENTRY_COUNT};
use orbital_search::Filter;
use serde::Serialize;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const FIRST_CURSOR: &str = "0:-1";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An idle subscription ends within this time after its token has become invalid.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// While the filter skips entries, an event with only an identifier moves the subscriber's cursor at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A subscription with a filter uses the search index while this many root-final entries are ahead of it.
const MIN_INDEXED_BACKLOG: u64 = 2 * MAX_BATCH_ENTRY_COUNT as u64;
const INDEX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// An extension of the route.
#[derive(Clone, Copy)]
pub(super) enum EventFormat {
    Entries,
    Batches,
}

pub(super) async fn subscribe_entries(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Extension(token): Extension<Credential>,
    Extension(format): Extension<EventFormat>,
    Path(center): Path<NodeId>,
    Query(parameters): Query<SearchParameters<String>>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    state.get_current_log(center)?;
    let last_event_id =
        headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let cursor = last_event_id.as_deref().or(parameters.cursor.as_deref()).unwrap_or(FIRST_CURSOR);
    let cursor = SubscriptionCursor::parse_text(center, cursor).map_err(ApiError::from_invalid_request)?;
    let permit = caller.acquire_permit(&state.subscription_quota, "subscriptions")?;
    let subscription = state.client.resume_subscription(cursor);
    let mut source = EventSource {
        state,
        token,
        format,
        filter: parameters.create_filter(),
        subscription,
        next_progress_time: Instant::now(),
    };
    let events = async_stream::stream! {
        let _permit = permit;
        loop {
            let result = source.receive_events().await;
            source.state.heads.saver.save_changes().await;
            match result {
                Ok(events) => for event in events { yield Ok::<_, Infallible>(event) },
                Err(error) => break yield Ok(create_event("error", error)),
            }
        }
    };
    // By default nginx buffers a response, and would withhold events until its buffer is full.
    Ok(([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())))
}

struct EventSource {
    state: Arc<ServerState>,
    token: Credential,
    format: EventFormat,
    filter: Filter,
    subscription: Subscription,
    next_progress_time: Instant,
}

impl EventSource {
    /// Moves the subscription to the next match that the search index knows, and returns how many entries to read there.
    /// Returns `None` while the index is worth waiting for.
    async fn skip_to_next_match(&mut self) -> Option<u32> {
        let EntryLocation { log, index } = self.subscription.get_position();
        let anchor_size = self.state.client.get_session().get_root_final_size(log);
        let filter = self.filter;
        if filter == Filter::default() || anchor_size.saturating_sub(index) < MIN_INDEXED_BACKLOG {
            return Some(MAX_BATCH_ENTRY_COUNT);
        }
        let Ok(indexer) = self.state.get_indexer(log) else { return Some(MAX_BATCH_ENTRY_COUNT) };
        match crate::blocking::run_blocking(move || indexer.plan_subscription_read(&filter, index, anchor_size)).await {
            SubscriptionRead::Wait => None,
            SubscriptionRead::Range { first_index, entry_count } if self.subscription.skip_to_index(first_index) => {
                Some(entry_count)
            }
            _ => Some(MAX_BATCH_ENTRY_COUNT),
        }
    }

    async fn receive_events(&mut self) -> ApiResult<Vec<Event>> {
        let Some(max_count) = self.skip_to_next_match().await else {
            sleep(INDEX_POLL_INTERVAL).await;
            self.token.verify_caller(&self.state)?;
            return Ok(Vec::new());
        };
        let result = tokio::select! {
            result = self.subscription.receive_limited_batch(max_count) => result,
            error = wait_until_invalid(&self.state, &self.token) => return Err(error),
        };
        match result {
            Ok(batch) => {
                self.state.catch_up_with(Some(batch.start.log.center)).await?;
                self.token.verify_caller(&self.state)?;
                let is_end_matched = batch.leaves.last().is_some_and(|leaf| self.filter.matches_leaf(leaf));
                let mut events = self.create_events(batch).await?;
                if !is_end_matched && Instant::now() >= self.next_progress_time {
                    self.next_progress_time = Instant::now() + PROGRESS_INTERVAL;
                    events.push(Event::default().id(self.subscription.get_cursor().to_string()));
                }
                Ok(events)
            }
            Err(ClientError::SubscriptionRewound(first)) => {
                let event = create_event("orphaned", Position::from_location(first));
                Ok(vec![event.id(self.subscription.get_cursor().to_string())])
            }
            Err(error) if error.is_subscription_paused() => {
                sleep(RETRY_DELAY).await;
                self.token.verify_caller(&self.state)?;
                Ok(Vec::new())
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn create_events(&self, batch: VerifiedBatch) -> ApiResult<Vec<Event>> {
        let start = batch.start;
        let cursor = self.subscription.get_cursor();
        let format_id = |index| cursor.rewind_to_entry(EntryLocation { index, ..start }).to_string();
        Ok(match self.format {
            EventFormat::Entries => {
                let leaves = batch.leaves.into_iter().zip(start.index..);
                let convert_leaf = |(leaf, index)| {
                    let entry = EntryBody::from_batch(EntryLocation { index, ..start }, leaf, batch.root_final_size);
                    let entry = self.state.utc.to_json(&entry).expect("all map keys are numbers or strings");
                    create_event("entry", entry).id(format_id(index))
                };
                leaves.filter(|(leaf, _)| self.filter.matches_leaf(leaf)).map(convert_leaf).collect()
            }
            EventFormat::Batches => {
                let proofs = self.state.client.prove_batch(&batch, |_, leaf| self.filter.matches_leaf(leaf)).await;
                // The subscriber resumes from its cursor, and then learns of a fork that caused the failure.
                let proofs = proofs.map_err(ApiError::from_temporary_failure)?;
                let convert_proof = |proof: &BatchProof| {
                    create_event("batch", encode_batch(proof)).id(format_id(proof.last_entry.index))
                };
                proofs.iter().map(convert_proof).collect()
            }
        })
    }
}

async fn wait_until_invalid(state: &ServerState, token: &Credential) -> ApiError {
    loop {
        sleep(TOKEN_CHECK_INTERVAL).await;
        if let Err(error) = token.verify_caller(state) {
            return error;
        }
    }
}

fn create_event(name: &str, data: impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("all map keys are numbers or strings")
}
