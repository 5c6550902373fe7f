//! Fetches the records before the snapshot from which a log has started, one chunk per step.

use super::final_prefix::list_sources;
use crate::{node::Node, transfer::SourceLinks};
use orbital_protocol::{LogId, NodeId, compute_quorum_size};
use orbital_storage::StorageError;
use orbital_storage::log::{ArchiveProgress, PrefixFiller};
use orbital_transfer::{ChunkRequest, CopyTally, CopyVerdict, LogRecord, LogRequest, LogResponse, SourceId};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A source that has failed, or has sent a short or a late chunk, is left out for this long, unless all others are too.
const SUSPENSION: Duration = Duration::from_secs(30);
/// The pause after every source has failed, and after each chunk that a validator without the duty takes from another center.
const PAUSE: Duration = Duration::from_secs(1);
/// A third of a full chunk, whose last record may not have fitted.
const MIN_CHUNK_BYTES: usize = 256 << 10;
/// A chunk is late after this multiple of the fastest request to its center, and the tolerance.
const MAX_DURATION_RATIO: u32 = 4;
const DURATION_TOLERANCE: Duration = Duration::from_millis(100);

pub(super) struct PrefixFetch {
    log: LogId,
    filler: PrefixFiller,
    links: SourceLinks,
    /// The copies of the next chunk whose signatures no current key verifies, and their senders.
    tally: CopyTally,
    tallied_sources: Vec<SourceId>,
    suspended_until: BTreeMap<SourceId, Instant>,
    /// The duration of the fastest request to each center.
    min_durations: BTreeMap<NodeId, Duration>,
    request_count: usize,
}

impl PrefixFetch {
    pub fn new(log: LogId, filler: PrefixFiller) -> Self {
        Self {
            log,
            filler,
            links: SourceLinks::new(log),
            tally: CopyTally::default(),
            tallied_sources: Vec::new(),
            suspended_until: BTreeMap::new(),
            min_durations: BTreeMap::new(),
            request_count: 0,
        }
    }

    /// Returns the delay until the next call, or `None` once the log is whole. After an error the fetch must be dropped.
    pub fn fetch_chunk(&mut self, node: &Node) -> Result<Option<Duration>, StorageError> {
        let Some(source) = self.select_source(node) else {
            self.suspended_until.clear();
            self.min_durations.clear();
            self.tallied_sources.clear();
            return Ok(Some(PAUSE));
        };
        let started_at = Instant::now();
        let Some((records, verdict)) = self.request_records(node, source) else {
            self.suspend_source(source);
            return Ok(Some(Duration::ZERO));
        };
        let duration = started_at.elapsed();
        let min_duration = self.min_durations.entry(source.center).or_insert(duration);
        *min_duration = duration.min(*min_duration);
        if duration > MAX_DURATION_RATIO * *min_duration + DURATION_TOLERANCE
            || orbital_protocol::codec::get_encoded_size(&records) < MIN_CHUNK_BYTES
        {
            self.suspend_source(source);
        }
        if verdict == CopyVerdict::Unconfirmed {
            self.tallied_sources.push(source);
            return Ok(Some(Duration::ZERO));
        }
        let has_local_copy = self.tallied_sources.iter().any(|source| source.center == node.config.center);
        self.tally = CopyTally::default();
        self.tallied_sources.clear();
        match self.filler.append_records(&records) {
            Ok(ArchiveProgress::Finished) => return Ok(None),
            Ok(_) => {}
            Err(error @ StorageError::InvalidRecords(_)) => {
                tracing::error!(log = %self.log, %source, %error, "the fetched records do not lead to the snapshot");
                self.suspend_source(source);
            }
            Err(error) => return Err(error),
        }
        let is_remote = ![node.config.center, SourceId::PREDECESSOR_CENTER].contains(&source.center);
        Ok(Some(if is_remote && !has_local_copy && !has_wan_duty(node) { PAUSE } else { Duration::ZERO }))
    }

    /// The validators of the own center take turns. Without them, the replaced ones do, then the log's center, and then all others.
    fn select_source(&mut self, node: &Node) -> Option<SourceId> {
        let now = Instant::now();
        self.suspended_until.retain(|_, time| *time > now);
        let mut sources = list_sources(node);
        sources.retain(|source| !self.suspended_until.contains_key(source) && !self.tallied_sources.contains(source));
        let preferred_centers = [node.config.center, SourceId::PREDECESSOR_CENTER, self.log.center];
        if let Some(center) = preferred_centers.into_iter().find(|center| sources.iter().any(|id| id.center == *center))
        {
            sources.retain(|source| source.center == center);
        }
        self.request_count += 1;
        Some(sources[self.request_count.checked_rem(sources.len())?])
    }

    fn suspend_source(&mut self, source: SourceId) {
        self.suspended_until.insert(source, Instant::now() + SUSPENSION);
    }

    /// Returns records that continue the filler's tree toward the snapshot.
    fn request_records(&mut self, node: &Node, source: SourceId) -> Option<(Vec<LogRecord>, CopyVerdict)> {
        let target = self.filler.compute_target();
        let request = ChunkRequest { from_index: self.filler.get_frontier().get_end(), tree_size: target.size };
        let send_request = self.links.send_request(node, source, LogRequest::Records(request));
        let reply = node.runtime.block_on(node.stop_signal.run_until_cancelled(send_request))??;
        let LogResponse::Records(chunk) = reply.response else { return None };
        chunk.extend_frontier(self.filler.get_frontier(), &target).ok()?;
        let registry = &node.get_snapshot().state.registry;
        let verdict = self.tally.add_copy(node.get_context(), registry, self.log, reply.key, &chunk.records, false);
        Some((chunk.records, verdict.ok()?))
    }
}

/// The fewest validators that include an honest one fetch from other centers at full rate. The others get most chunks from them.
fn has_wan_duty(node: &Node) -> bool {
    let validator_count = node.config.validators.len() + 1;
    usize::from(node.config.number.0) <= validator_count - compute_quorum_size(validator_count) + 1
}
