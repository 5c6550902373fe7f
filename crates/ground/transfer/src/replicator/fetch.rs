//! One transfer toward a trusted checkpoint. Several chunks are requested at once, and verified in order.
//!
//! Only the source knows where a chunk ends. So each request ahead starts a little before the estimated end of the chunk
//! before it, and the overlap is discarded.
//!
//! A fetch of a growing log takes further receipts as targets while it runs. So the newest records are requested as soon as
//! they are known, and its rate does not depend on the duration of a request.

use super::LogWrite;
use crate::{chunk::CHUNK_BYTES, *};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// Consecutive requests are planned to overlap by one part in this many, since a gap wastes a whole chunk.
const OVERLAP_DIVISOR: u64 = 32;
/// Bounds the memory of chunks that wait for an earlier one.
const MAX_ATTEMPT_COUNT: usize = 24;
/// The receipts of 8 s. In a longer backlog, a further one is taken only when the oldest is reached.
const MAX_TARGET_COUNT: usize = 32;
/// Fewer bytes of records say too little about the size of an entry.
const MIN_SAMPLE_BYTES: usize = CHUNK_BYTES / 8;

#[derive(PartialEq)]
pub(super) enum FetchGoal {
    /// A root-final tree, for which a differing local branch is set aside.
    Anchor,
    /// Ground-final trees, which must extend the certified part of the local log.
    Receipts,
    /// A tree that consensus has committed, which must extend the local log.
    CatchUp,
    /// The end of a damaged span, with the records that have been fetched.
    Repair(Vec<LogRecord>),
    /// The index at which a losing branch leaves the local log.
    BranchSearch,
    /// The end of that branch, which is stored beside the log.
    Branch,
}

#[derive(Clone)]
pub(super) struct FetchTarget {
    pub tree: Checkpoint,
    /// Of `tree`, if the records are to be offered to peers.
    pub certificate: Option<Arc<CheckpointCertificate>>,
    pub known_at: Duration,
}

impl FetchTarget {
    pub fn from_tree(now: Duration, tree: Checkpoint) -> Self {
        Self { tree, certificate: None, known_at: now }
    }

    pub fn from_certificate(now: Duration, certificate: CheckpointCertificate) -> Self {
        Self { tree: *certificate.get_checkpoint(), certificate: Some(Arc::new(certificate)), known_at: now }
    }
}

/// What a fetch may request.
#[derive(Clone, Copy)]
pub(super) struct RequestLimit {
    /// The size of the window.
    pub chunk_count: usize,
    /// Targets that became known after this time are left out.
    pub known_until: Duration,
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
    /// The tree against which the answer is verified.
    pub target: FetchTarget,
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
    fn new(request: LogRequest, target: FetchTarget, expected_indexes: Range<u64>) -> Self {
        Self {
            request,
            target,
            asked_sources: BTreeSet::new(),
            unanswered_sources: Vec::new(),
            expected_indexes,
            copies: Vec::new(),
            tally: CopyTally::default(),
            untrusted_copy: None,
        }
    }

    pub fn expects_full_chunk(&self) -> bool {
        self.expected_indexes.end < self.target.tree.size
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
    /// In ascending order of size and time. Only [`FetchGoal::Receipts`] has more than one.
    targets: VecDeque<FetchTarget>,
    /// Follows the records that were accepted last.
    pub extension: Option<TreeExtension>,
    pub attempts: Vec<Attempt>,
    pub is_finished: bool,
    /// A target that the search has proven to differ from the protected entries.
    pub conflicting_tree: Option<Checkpoint>,
    /// Whether the sources were polled again because too few of them offered the first target.
    pub has_surveyed: bool,
    /// The tree before the next record.
    pub frontier: CompactRange,
    /// The distance in entries between consecutive requests. While it is unknown, one chunk is requested at a time.
    pub stride: Option<u64>,
    /// No further chunk is requested before this time.
    pub paced_until: Duration,
    /// Runs before any record is requested.
    search: Option<ForkSearch>,
    largest_chunk_bytes: usize,
}

impl Fetch {
    /// `search` is for a `frontier` that may not be a prefix of `target`.
    pub fn new(goal: FetchGoal, frontier: CompactRange, target: FetchTarget, search: Option<ForkSearch>) -> Self {
        assert!(
            search.is_some() || frontier.get_end() < target.tree.size,
            "target size {} leaves nothing to fetch",
            target.tree.size
        );
        Self {
            goal,
            targets: [target].into(),
            extension: None,
            attempts: Vec::new(),
            is_finished: false,
            conflicting_tree: None,
            has_surveyed: false,
            frontier,
            stride: None,
            paced_until: Duration::ZERO,
            search,
            largest_chunk_bytes: 0,
        }
    }

    pub fn get_first_target(&self) -> &FetchTarget {
        self.targets.front().expect("an unfinished fetch has a target")
    }

    pub fn get_last_target(&self) -> &FetchTarget {
        self.targets.back().expect("an unfinished fetch has a target")
    }

    /// Returns when the first target after `time` became known.
    pub fn find_next_target_time(&self, time: Duration) -> Option<Duration> {
        self.targets.iter().map(|target| target.known_at).find(|known_at| *known_at > time)
    }

    /// Returns whether the first target is further away than all attempts together can reach.
    pub fn is_first_target_distant(&self) -> bool {
        let missing_count = self.get_first_target().tree.size.saturating_sub(self.frontier.get_end());
        self.stride.is_some_and(|stride| missing_count > stride.saturating_mul(MAX_ATTEMPT_COUNT as u64))
    }

    pub fn add_receipt(&mut self, now: Duration, receipt: &Receipt) {
        assert!(self.goal == FetchGoal::Receipts, "only a fetch of receipts has several targets");
        if receipt.checkpoint.size > self.get_last_target().tree.size && self.targets.len() < MAX_TARGET_COUNT {
            self.targets.push_back(FetchTarget::from_certificate(now, CheckpointCertificate::Receipt(receipt.clone())));
        }
    }

    pub fn take_reached_target(&mut self) -> Option<FetchTarget> {
        self.targets.pop_front_if(|target| self.search.is_none() && target.tree.size <= self.frontier.get_end())
    }

    /// Returns the indexes in `attempts` of those that need an answer, in the order of the log, and the first request
    /// that is still to be made.
    pub fn plan_attempts(&self, limit: RequestLimit) -> (Vec<usize>, Option<Attempt>) {
        if let Some(search) = &self.search {
            let create_attempt = || Attempt::new(search.get_request(), self.get_first_target().clone(), 0..u64::MAX);
            return ((0..self.attempts.len()).collect(), self.attempts.is_empty().then(create_attempt));
        }
        let mut open_indexes = Vec::new();
        let mut open_entry_count = 0;
        let mut from_index = self.frontier.get_end();
        while let Some(index) = self.find_covering_attempt(from_index) {
            let end_index = self.attempts[index].get_indexes().end;
            if self.attempts[index].copies.is_empty() {
                open_indexes.push(index);
                open_entry_count += end_index - from_index;
            }
            from_index = end_index;
        }
        // A request that was made under a slightly smaller stride still counts as a chunk.
        let window_entry_count =
            self.stride.map_or(0, |stride| stride.saturating_mul(limit.chunk_count as u64) - stride / 4);
        let has_room = open_entry_count < window_entry_count && self.attempts.len() < MAX_ATTEMPT_COUNT;
        if !has_room && from_index != self.frontier.get_end() {
            return (open_indexes, None);
        }
        (open_indexes, self.create_attempt(from_index, limit.known_until))
    }

    /// Requests the smallest tree that fills the chunk, since the most sources are known to hold that one.
    fn create_attempt(&self, from_index: u64, known_until: Duration) -> Option<Attempt> {
        let mut targets =
            self.targets.iter().filter(|target| from_index < target.tree.size && target.known_at <= known_until);
        let filling_size = self.stride.map_or(u64::MAX, |stride| from_index.saturating_add(stride));
        let target = targets.clone().find(|target| target.tree.size >= filling_size).or_else(|| targets.next_back())?;
        let tree_size = target.tree.size;
        // The answer starts with the whole record that holds `from_index`, so it may close a small gap before it.
        let expected_indexes = match self.stride {
            Some(stride) => from_index.saturating_sub(stride / 2)..filling_size.min(tree_size),
            None => from_index..u64::MAX,
        };
        let request = LogRequest::Records(ChunkRequest { from_index, tree_size });
        Some(Attempt::new(request, target.clone(), expected_indexes))
    }

    /// Estimates the stride from verified records that need not fill a chunk.
    pub fn estimate_stride(&mut self, entry_count: u64, byte_count: usize) {
        if byte_count >= MIN_SAMPLE_BYTES {
            let chunk_entry_count = entry_count.saturating_mul(CHUNK_BYTES as u64) / byte_count.min(CHUNK_BYTES) as u64;
            self.stride = Some(chunk_entry_count - chunk_entry_count / (OVERLAP_DIVISOR / 2));
        }
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_appending(&self) -> bool {
        matches!(self.goal, FetchGoal::Anchor | FetchGoal::Receipts)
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

    /// Takes the reply of `source`, and returns the size of its chunk if that is still needed. The target must agree
    /// with the first `protected_size` entries of `view`.
    pub fn handle_reply(
        &mut self,
        view: &dyn LogView,
        protected_size: u64,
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
            if matches!(step, SearchStep::Finished(Some(fork_index)) if fork_index < protected_size) {
                self.conflicting_tree = Some(attempt.target.tree);
                return Err(SourceFault::TreeMismatch { tree_size: attempt.target.tree.size }.into());
            }
            self.attempts.clear();
            let SearchStep::Finished(fork_index) = step else { return Ok((None, None)) };
            self.search = None;
            if self.goal == FetchGoal::BranchSearch {
                self.is_finished = true;
                let common_size = fork_index.unwrap_or(self.frontier.get_end());
                return Ok((None, Some(LogWrite::StartBranch { common_size })));
            }
            self.is_finished = fork_index.is_some() || self.frontier.get_end() >= self.get_last_target().tree.size;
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
        let attempt_index = self.attempts.iter().position(|attempt| attempt.request == request);
        let attempt_index = attempt_index.expect("the copy was taken from an attempt");
        let tree = self.attempts[attempt_index].target.tree;
        let claimed_count = chunk.get_end_index() - chunk.get_indexes().start;
        chunk.discard_records_before(self.frontier.get_end());
        let frontier =
            chunk.extend_sparse_frontier(&self.frontier, &tree, |range, end| view.append_skipped_leaves(range, end))?;
        let ends_at_anchor = self.goal == FetchGoal::Anchor && frontier.get_end() >= tree.size;
        if frontier.get_end() > tree.size && !ends_at_anchor {
            return Err(SourceFault::TreeMismatch { tree_size: tree.size });
        }
        if size == ChunkSize::Full {
            // The discarded records are not verified.
            let entry_count = claimed_count.min((frontier.get_end() - chunk.request.from_index).saturating_mul(2));
            self.stride = Some(entry_count - entry_count / OVERLAP_DIVISOR);
        } else {
            self.estimate_stride(frontier.get_end() - self.frontier.get_end(), codec::get_encoded_size(&chunk.records));
        }
        let attempt = &mut self.attempts[attempt_index];
        let verdict = attempt.tally.add_copy(context, registry, tree.log, key, &chunk.records, ends_at_anchor)?;
        if verdict == CopyVerdict::Confirmed || (verdict == CopyVerdict::Signed && !ends_at_anchor) {
            return Ok(self.accept_chunk(attempt_index, *chunk, frontier));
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
        self.accept_chunk(attempt_index, *chunk, frontier)
    }

    /// Takes the tree after further verified records, from this fetch or from a peer.
    pub fn advance_frontier(&mut self, frontier: CompactRange) {
        self.is_finished = frontier.get_end() >= self.get_last_target().tree.size;
        self.has_surveyed &= frontier.get_end() < self.get_first_target().tree.size;
        self.frontier = frontier;
        self.attempts.retain(|attempt| attempt.untrusted_copy.is_none());
        self.discard_outdated_attempts();
    }

    fn discard_outdated_attempts(&mut self) {
        self.attempts.retain(|attempt| attempt.get_indexes().end > self.frontier.get_end());
    }

    fn accept_chunk(&mut self, attempt_index: usize, chunk: RecordChunk, frontier: CompactRange) -> Option<LogWrite> {
        let certificate = self.attempts[attempt_index].target.certificate.clone();
        self.attempts
            .retain(|attempt| attempt.request != LogRequest::Records(chunk.request) || !attempt.copies.is_empty());
        self.advance_frontier(frontier);
        self.extension = certificate.map(|certificate| TreeExtension::new(certificate, &chunk));
        let span_records = match &mut self.goal {
            FetchGoal::Repair(span_records) => span_records,
            FetchGoal::CatchUp => return Some(LogWrite::CatchUp(chunk.records)),
            FetchGoal::Anchor | FetchGoal::Receipts => return Some(LogWrite::Append(chunk.records)),
            FetchGoal::Branch | FetchGoal::BranchSearch => {
                return Some(LogWrite::ExtendBranch { records: chunk.records, is_last: self.is_finished });
            }
        };
        span_records.extend(chunk.records);
        if self.is_finished { Some(LogWrite::Repair(std::mem::take(span_records))) } else { None }
    }
}
