//! Reads acknowledged entries with their proofs, and follows the log.

use super::{POLL_INTERVAL, Recorder, http::HttpReader, load::Sample};
use crate::record::{Answer, Event, Location, Read, Search};
use crate::tree::{hash_entry, hash_parts};
use futures::StreamExt;
use orbital_client::{Client, ClientError, EntryLocation, Refusal};
use orbital_history::HistoryQuery;
use orbital_protocol::LogId;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const READ_INTERVAL: Duration = Duration::from_millis(50);
/// After a larger batch the subscriber is behind, and polls again at once.
const BACKLOG_ENTRY_COUNT: usize = 4096;
const LAST_READ_CONCURRENCY: usize = 16;
/// Bounds the last reads if the center does not answer. The checker reports the failed ones.
const LAST_READS_TIMEOUT: Duration = Duration::from_secs(120);
/// Six centers then cover 31 satellites.
const HISTORY_COUNT: usize = 6;

#[derive(Clone)]
pub(super) enum Interface {
    Library(Client),
    Http(Arc<HttpReader>),
}

pub(super) async fn read_samples(recorder: Arc<Recorder>, interface: Interface) {
    loop {
        sleep(READ_INTERVAL * recorder.options.sampling_divisor).await;
        let Some(sample) = recorder.load.lock().choose_sample() else { continue };
        read_sample(&recorder, &interface, &sample, false).await;
    }
}

pub(super) async fn read_all_samples(recorder: &Recorder, interface: &Interface) {
    let samples = futures::stream::iter(recorder.load.lock().samples.clone()).take_until(sleep(LAST_READS_TIMEOUT));
    let read_last = |sample: Arc<Sample>| async move { read_sample(recorder, interface, &sample, true).await };
    samples.for_each_concurrent(LAST_READ_CONCURRENCY, read_last).await;
}

async fn read_sample(recorder: &Recorder, interface: &Interface, sample: &Sample, is_last: bool) {
    let location = sample.location;
    let leaf_hash = sample.leaf_hash;
    if let (Interface::Http(reader), Some(digest)) = (interface, sample.packet_digest) {
        let result = reader.search_digest(location.log.center, digest).await.map_err(|error| format!("{error:#}"));
        recorder.write_event(Event::Search(Box::new(Search { location, leaf_hash, is_last, result })));
    }
    let start_us = recorder.get_time_us();
    let (is_http, answer) = match interface {
        Interface::Library(reader) => (false, read_entry(reader, sample).await),
        Interface::Http(reader) => (true, reader.read_entry(sample).await),
    };
    recorder.write_event(Event::Read(Box::new(Read { start_us, location, leaf_hash, is_last, is_http, answer })));
}

async fn read_entry(reader: &Client, sample: &Sample) -> Answer {
    let Location { log, index } = sample.location;
    match reader.get_entry(EntryLocation { log, index }, Some(sample.leaf_hash)).await {
        Ok(proven) => Answer::Proof(Box::new(proven.proof)),
        Err(ClientError::EntryNotFound(_)) => Answer::Absent,
        Err(ClientError::Orphaned(_)) => Answer::Orphaned,
        Err(ClientError::Refused(Refusal::Unavailable)) => Answer::Unavailable,
        Err(error) => Answer::Error(error.to_string()),
    }
}

/// Proves the histories of `HISTORY_COUNT` satellites, which the center's number selects.
pub(super) async fn record_histories(recorder: &Recorder, reader: &Client) {
    let members = recorder.session.get_head().state.registry.committee.members.clone();
    let offset = usize::from(recorder.options.center.0) * HISTORY_COUNT;
    for member in members.iter().cycle().skip(offset).take(HISTORY_COUNT.min(members.len())) {
        let result = reader.prove_history(HistoryQuery { satellite: member.id, from: None, to: None }).await;
        recorder.write_event(Event::History(result.map(|(proof, _)| proof.into()).map_err(|error| error.to_string())));
    }
}

/// Subscribes from the center's first entry.
pub(super) async fn follow_log(recorder: Arc<Recorder>, reader: Client) {
    let convert_location = |EntryLocation { log, index }| Location { log, index };
    let log = LogId { center: recorder.options.center, epoch: 0 };
    let mut subscription = reader.subscribe_entries(EntryLocation { log, index: 0 });
    loop {
        match subscription.receive_batch().await {
            Ok(batch) => {
                let leaves = batch.leaves.iter();
                let hashes = leaves.map(|leaf| {
                    hash_entry(
                        leaf.time,
                        leaf.client,
                        leaf.sequence,
                        (leaf.stream_tag, leaf.stream_id),
                        leaf.position,
                        &leaf.entry,
                    )
                });
                recorder.write_event(Event::Batch {
                    start: convert_location(batch.start),
                    entry_count: batch.leaves.len() as u64,
                    digest: hash_parts(hashes.map(|hash| hash.0)),
                    root_final_size: batch.root_final_size,
                });
                *recorder.subscription_position.lock() = Some(convert_location(subscription.get_position()));
                if batch.leaves.len() > BACKLOG_ENTRY_COUNT {
                    continue;
                }
            }
            Err(ClientError::SubscriptionRewound(location)) => {
                recorder.write_event(Event::Rewound(convert_location(location)));
                *recorder.subscription_position.lock() = Some(convert_location(location));
            }
            Err(ClientError::EntriesUnreadable(range)) => {
                recorder.write_event(Event::Unreadable {
                    start: convert_location(range.start),
                    end_index: range.end_index,
                });
                subscription = reader.resume_subscription(range.next_cursor);
                *recorder.subscription_position.lock() = Some(convert_location(subscription.get_position()));
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}
