//! One transfer toward a trusted checkpoint. Several chunks are requested at once, and verified in order.
//!
//! Only the source knows where a chunk ends. So each request ahead starts a little before the estimated end of the chunk
//! before it, and the overlap is discarded.

use super::LogWrite;
use crate::{chunk::CHUNK_BYTES, *};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

/// Consecutive requests are planned to overlap by one part in this many, since a gap wastes a whole chunk.
const OVERLAP_DIVISOR: u64 = 32;
/// Bounds the memory of chunks that wait for an earlier one.
const MAX_ATTEMPT_COUNT: usize = 24;

#[derive(PartialEq)]
pub(super) enum FetchGoal {
    /// A root-final tree, for which a differing local branch is set aside.
    Anchor,
    /// A ground-final tree, which must extend the local log.
    Receipt(Arc<Receipt>),
    /// A tree that consensus has committed, which must extend the local log.
    CatchUp,
    /// The end of a damaged span, with the records that have been fetched.
    Repair(Vec<LogRecord>),
}

/// A chunk that is not verified yet.
pub(super) struct ReceivedCopy {
    pub source: SourceId,
    /// The sources that were asked earlier, and had not answered.
    pub overtaken_sources: Vec<SourceId>,
    request: LogRequest,
    key: Ed25519PublicKey,
    chunk: Box<RecordChunk>,
    size: ChunkSize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ChunkSize {
    Full,
    Short,
    /// It reaches the target, so its size shows nothing.
    Last,
}

/// One request, to as many sources as it takes.
pub(super) struct Attempt {
    pub request: LogRequest,
    pub asked_sources: BTreeSet<SourceId>,
    /// Each with the time of its request, oldest first.
    pub unanswered_sources: Vec<(SourceId, Duration)>,
    /// No other request is made for these entries until a copy shows what the answer holds.
    expected_indexes: Range<u64>,
    copies: Vec<ReceivedCopy>,
    tally: CopyTally,
    /// The best copy that matches the tree and is not trusted, with the frontier after it.
    untrusted_copy: Option<(CopyVerdict, Box<RecordChunk>, CompactRange)>,
}

impl Attempt {
    fn new(request: LogRequest, expected_indexes: Range<u64>) -> Self {
        let (asked_sources, unanswered_sources, copies, tally) = Default::default();
        Self { request, asked_sources, unanswered_sources, expected_indexes, copies, tally, untrusted_copy: None }
    }

    pub fn has_untrusted_copy(&self) -> bool {
        self.untrusted_copy.is_some()
    }

    /// Returns whether a copy may be stored although no further source can confirm it. It matches the tree, so only a
    /// signature can be wrong. `is_last_copy` states that a confirmation can never arrive, as after a restore.
    pub fn has_acceptable_copy(&self, is_last_copy: bool) -> bool {
        self.untrusted_copy
            .as_ref()
            .is_some_and(|(verdict, ..)| *verdict == CopyVerdict::Signed || (is_last_copy && self.tally.is_unanimous()))
    }

    fn get_indexes(&self) -> Range<u64> {
        let ranges = self.copies.iter().map(|copy| copy.chunk.get_indexes());
        ranges.max_by_key(|indexes| indexes.end).unwrap_or(self.expected_indexes.clone())
    }
}

pub(super) struct Fetch {
    pub goal: FetchGoal,
    pub target: Checkpoint,
    /// Of `target`, if the records are to be offered to peers.
    pub certificate: Option<Arc<CheckpointCertificate>>,
    /// Follows the records that were accepted last.
    pub extension: Option<TreeExtension>,
    pub attempts: Vec<Attempt>,
    pub is_finished: bool,
    /// Whether the sources were polled again because too few of them offered the target.
    pub has_surveyed: bool,
    /// The tree before the next record.
    pub frontier: CompactRange,
    /// Runs before any record is requested.
    search: Option<ForkSearch>,
    /// The distance in entries between consecutive requests. `None` until a full chunk is verified.
    stride: Option<u64>,
    largest_chunk_bytes: usize,
}

impl Fetch {
    pub fn new(goal: FetchGoal, frontier: CompactRange, target: Checkpoint) -> Self {
        let search = match goal {
            FetchGoal::Anchor => ForkSearch::start_search(frontier.get_end(), target),
            _ => None,
        };
        assert!(
            search.is_some() || frontier.get_end() < target.size,
            "target size {} leaves nothing to fetch",
            target.size
        );
        Self {
            goal,
            target,
            certificate: None,
            extension: None,
            attempts: Vec::new(),
            is_finished: false,
            has_surveyed: false,
            frontier,
            search,
            stride: None,
            largest_chunk_bytes: 0,
        }
    }

    /// Returns the indexes in `attempts` of those that need an answer, in the order of the log, and the first request
    /// that is still to be made.
    pub fn plan_attempts(&self, window_chunk_count: usize) -> (Vec<usize>, Option<Attempt>) {
        if let Some(search) = &self.search {
            let new_attempt = self.attempts.is_empty().then(|| Attempt::new(search.get_request(), 0..u64::MAX));
            return ((0..self.attempts.len()).collect(), new_attempt);
        }
        let mut open_indexes = Vec::new();
        let mut from_index = self.frontier.get_end();
        while let Some(index) = self.find_covering_attempt(from_index) {
            if self.attempts[index].copies.is_empty() {
                open_indexes.push(index);
            }
            from_index = self.attempts[index].get_indexes().end;
        }
        let has_room = open_indexes.len() < window_chunk_count && self.attempts.len() < MAX_ATTEMPT_COUNT;
        if from_index >= self.target.size || !(has_room || from_index == self.frontier.get_end()) {
            return (open_indexes, None);
        }
        // The answer starts with the whole record that holds `from_index`, so it may close a small gap before it.
        let expected_indexes = match self.stride {
            Some(stride) => from_index.saturating_sub(stride / 2)..from_index.saturating_add(stride),
            None => from_index..u64::MAX,
        };
        let request = LogRequest::Records(ChunkRequest { from_index, tree_size: self.target.size });
        (open_indexes, Some(Attempt::new(request, expected_indexes)))
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_appending(&self) -> bool {
        matches!(self.goal, FetchGoal::Anchor | FetchGoal::Receipt(_))
    }

    pub fn awaits_source(&self, source: SourceId) -> bool {
        self.attempts.iter().flat_map(|attempt| &attempt.unanswered_sources).any(|(id, _)| *id == source)
    }

    /// Prefers an attempt that has a copy.
    fn find_covering_attempt(&self, entry_index: u64) -> Option<usize> {
        let indexes =
            (0..self.attempts.len()).filter(|index| self.attempts[*index].get_indexes().contains(&entry_index));
        indexes.min_by_key(|index| self.attempts[*index].copies.is_empty())
    }

    /// Takes the reply of `source`, and returns the size of its chunk if that is still needed.
    pub fn handle_reply(
        &mut self,
        view: &dyn LogView,
        source: SourceId,
        reply: Option<SourceReply>,
    ) -> Result<(Option<ChunkSize>, Option<LogWrite>), TransferError> {
        let found = self.attempts.iter_mut().find_map(|attempt| {
            let position = attempt.unanswered_sources.iter().position(|(id, _)| *id == source)?;
            attempt.unanswered_sources.remove(position);
            Some((attempt, position))
        });
        let SourceReply { key, response } = reply.ok_or(SourceFault::Unavailable)?;
        let Some((attempt, position)) = found else { return Ok((None, None)) };
        if let Some(search) = &mut self.search {
            let step = search.handle_response(view, response)?;
            self.attempts.clear();
            let SearchStep::Finished(fork_index) = step else { return Ok((None, None)) };
            self.search = None;
            self.is_finished = fork_index.is_some() || self.frontier.get_end() >= self.target.size;
            return Ok((None, fork_index.map(|fork_index| LogWrite::DetachBranch { fork_index })));
        }
        let LogResponse::Records(chunk) = response else { return Err(SourceFault::UnexpectedResponse.into()) };
        let request = LogRequest::Records(chunk.request);
        if request != attempt.request || chunk.get_end_index() <= chunk.request.from_index {
            return Err(SourceFault::UnexpectedResponse.into());
        }
        let chunk_bytes = codec::get_encoded_size(&chunk.records).min(CHUNK_BYTES);
        self.largest_chunk_bytes = self.largest_chunk_bytes.max(chunk_bytes);
        let size = match chunk.successor {
            None => ChunkSize::Last,
            Some(_) if chunk_bytes >= self.largest_chunk_bytes * 3 / 4 => ChunkSize::Full,
            Some(_) => ChunkSize::Short,
        };
        let overtaken_count = if size == ChunkSize::Short { 0 } else { position };
        let overtaken_sources = attempt.unanswered_sources[..overtaken_count].iter().map(|(id, _)| *id).collect();
        attempt.copies.push(ReceivedCopy { source, overtaken_sources, request, key, chunk, size });
        self.discard_outdated_attempts();
        Ok((Some(size), None))
    }

    /// Removes a copy that claims to continue the frontier.
    pub fn take_next_copy(&mut self) -> Option<ReceivedCopy> {
        let next_index = self.frontier.get_end();
        self.attempts.iter_mut().find_map(|attempt| {
            let position = attempt.copies.iter().position(|copy| copy.chunk.get_indexes().contains(&next_index))?;
            // Only the same request can confirm this copy.
            let Range { start, end } = attempt.expected_indexes;
            attempt.expected_indexes = start.min(next_index)..end.max(next_index + 1);
            Some(attempt.copies.remove(position))
        })
    }

    pub fn discard_copies(&mut self, source: SourceId) {
        self.attempts.iter_mut().for_each(|attempt| attempt.copies.retain(|copy| copy.source != source));
    }

    /// Takes the result of [`Self::take_next_copy`].
    pub fn verify_copy(
        &mut self,
        view: &dyn LogView,
        context: &CryptoContext,
        registry: &Registry,
        ReceivedCopy { request, key, mut chunk, size, .. }: ReceivedCopy,
    ) -> Result<Option<LogWrite>, SourceFault> {
        let claimed_count = chunk.get_end_index() - chunk.get_indexes().start;
        chunk.discard_records_before(self.frontier.get_end());
        let frontier = chunk.extend_sparse_frontier(&self.frontier, &self.target, |range, end| {
            view.append_skipped_leaves(range, end)
        })?;
        let ends_at_anchor = self.goal == FetchGoal::Anchor && frontier.get_end() >= self.target.size;
        if frontier.get_end() > self.target.size && !ends_at_anchor {
            return Err(SourceFault::TreeMismatch { tree_size: self.target.size });
        }
        if size == ChunkSize::Full {
            // The discarded records are not verified.
            let entry_count = claimed_count.min((frontier.get_end() - chunk.request.from_index).saturating_mul(2));
            self.stride = Some(entry_count - entry_count / OVERLAP_DIVISOR);
        }
        let attempt = self.attempts.iter_mut().find(|attempt| attempt.request == request);
        let attempt = attempt.expect("the copy was taken from an attempt");
        let verdict =
            attempt.tally.add_copy(context, registry, self.target.log, key, &chunk.records, ends_at_anchor)?;
        if verdict == CopyVerdict::Confirmed || (verdict == CopyVerdict::Signed && !ends_at_anchor) {
            return Ok(self.accept_chunk(*chunk, frontier));
        }
        if attempt.untrusted_copy.as_ref().is_none_or(|(best_verdict, ..)| *best_verdict == CopyVerdict::Unconfirmed) {
            attempt.untrusted_copy = Some((verdict, chunk, frontier));
        }
        Ok(None)
    }

    /// Accepts the copy of [`Attempt::has_acceptable_copy`].
    pub fn accept_untrusted_copy(&mut self, attempt_index: usize) -> Option<LogWrite> {
        let copy = self.attempts[attempt_index].untrusted_copy.take();
        let (_, chunk, frontier) = copy.expect("has_acceptable_copy was true");
        self.accept_chunk(*chunk, frontier)
    }

    /// Takes the tree after further verified records, from this fetch or from a peer.
    pub fn advance_frontier(&mut self, frontier: CompactRange) {
        self.is_finished = frontier.get_end() >= self.target.size;
        self.frontier = frontier;
        self.attempts.retain(|attempt| attempt.untrusted_copy.is_none());
        self.discard_outdated_attempts();
    }

    fn discard_outdated_attempts(&mut self) {
        self.attempts.retain(|attempt| attempt.get_indexes().end > self.frontier.get_end());
    }

    fn accept_chunk(&mut self, chunk: RecordChunk, frontier: CompactRange) -> Option<LogWrite> {
        self.attempts
            .retain(|attempt| attempt.request != LogRequest::Records(chunk.request) || !attempt.copies.is_empty());
        self.advance_frontier(frontier);
        self.extension = self.certificate.clone().map(|certificate| TreeExtension::new(certificate, &chunk));
        let span_records = match &mut self.goal {
            FetchGoal::Repair(span_records) => span_records,
            FetchGoal::CatchUp => return Some(LogWrite::CatchUp(chunk.records)),
            FetchGoal::Anchor | FetchGoal::Receipt(_) => return Some(LogWrite::Append(chunk.records)),
        };
        span_records.extend(chunk.records);
        if self.is_finished { Some(LogWrite::Repair(std::mem::take(span_records))) } else { None }
    }
}
