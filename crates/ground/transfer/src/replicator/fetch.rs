//! One transfer toward a trusted checkpoint, one request at a time.

use super::LogWrite;
use crate::*;
use orbital_merkle::CompactRange;
use orbital_protocol::{Checkpoint, CryptoContext, LogView, Receipt, Registry};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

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

/// The state of the current request.
#[derive(Default)]
pub(super) struct Attempt {
    pub asked_sources: BTreeSet<SourceId>,
    pub unanswered_sources: BTreeSet<SourceId>,
    /// When to ask another source although one has not answered.
    pub hedge_at: Option<Duration>,
    tally: CopyTally,
    /// The best copy that matches the tree and is not trusted, with the frontier after it.
    untrusted_copy: Option<(CopyVerdict, Vec<LogRecord>, CompactRange)>,
}

pub(super) struct Fetch {
    pub goal: FetchGoal,
    pub target: Checkpoint,
    pub attempt: Attempt,
    pub is_finished: bool,
    /// Whether the sources were polled again because too few of them offered the target.
    pub has_surveyed: bool,
    /// The tree before the next record.
    pub frontier: CompactRange,
    /// Runs before any record is requested.
    search: Option<ForkSearch>,
}

impl Fetch {
    pub fn new(goal: FetchGoal, frontier: CompactRange, target: Checkpoint) -> Self {
        let search = ForkSearch::start_search(frontier.get_end(), target).filter(|_| goal == FetchGoal::Anchor);
        assert!(
            search.is_some() || frontier.get_end() < target.size,
            "target size {} leaves nothing to fetch",
            target.size
        );
        Self { goal, target, attempt: Attempt::default(), is_finished: false, has_surveyed: false, frontier, search }
    }

    pub fn get_request(&self) -> LogRequest {
        match &self.search {
            Some(search) => search.get_request(),
            None => {
                LogRequest::Records(ChunkRequest { from_index: self.frontier.get_end(), tree_size: self.target.size })
            }
        }
    }

    /// Takes a reply to [`Self::get_request`].
    pub fn handle_reply(
        &mut self,
        view: &dyn LogView,
        context: &CryptoContext,
        registry: &Registry,
        SourceReply { key, response }: SourceReply,
    ) -> Result<Option<LogWrite>, TransferError> {
        if let Some(search) = &mut self.search {
            let step = search.handle_response(view, response)?;
            self.attempt = Attempt::default();
            let SearchStep::Finished(fork_index) = step else { return Ok(None) };
            self.search = None;
            self.is_finished = fork_index.is_some() || self.frontier.get_end() >= self.target.size;
            return Ok(fork_index.map(|fork_index| LogWrite::DetachBranch { fork_index }));
        }
        let LogResponse::Records(chunk) = response else { return Err(SourceFault::UnexpectedResponse.into()) };
        let frontier = chunk.extend_sparse_frontier(&self.frontier, &self.target, |range, end| {
            view.append_skipped_leaves(range, end)
        })?;
        let ends_at_anchor = self.goal == FetchGoal::Anchor && frontier.get_end() >= self.target.size;
        if frontier.get_end() > self.target.size && !ends_at_anchor {
            return Err(SourceFault::TreeMismatch { tree_size: self.target.size }.into());
        }
        let attempt = &mut self.attempt;
        let verdict =
            attempt.tally.add_copy(context, registry, self.target.log, key, &chunk.records, ends_at_anchor)?;
        if verdict == CopyVerdict::Confirmed || (verdict == CopyVerdict::Signed && !ends_at_anchor) {
            return Ok(self.accept_records(chunk.records, frontier));
        }
        if attempt.untrusted_copy.as_ref().is_none_or(|(best_verdict, ..)| *best_verdict == CopyVerdict::Unconfirmed) {
            attempt.untrusted_copy = Some((verdict, chunk.records, frontier));
        }
        Ok(None)
    }

    pub fn has_copy(&self) -> bool {
        self.attempt.untrusted_copy.is_some()
    }

    /// Returns whether a copy may be stored although no further source can confirm it. It matches the tree, so only a
    /// signature can be wrong. `is_last_copy` states that a confirmation can never arrive, as after a restore.
    pub fn has_acceptable_copy(&self, is_last_copy: bool) -> bool {
        self.attempt.untrusted_copy.as_ref().is_some_and(|(verdict, ..)| {
            *verdict == CopyVerdict::Signed || (is_last_copy && self.attempt.tally.is_unanimous())
        })
    }

    /// Accepts the copy of [`Self::has_acceptable_copy`].
    pub fn accept_untrusted_copy(&mut self) -> Option<LogWrite> {
        let (_, records, frontier) = self.attempt.untrusted_copy.take().expect("has_acceptable_copy was true");
        self.accept_records(records, frontier)
    }

    fn accept_records(&mut self, records: Vec<LogRecord>, frontier: CompactRange) -> Option<LogWrite> {
        self.is_finished = frontier.get_end() >= self.target.size;
        (self.frontier, self.attempt) = (frontier, Attempt::default());
        let span_records = match &mut self.goal {
            FetchGoal::Repair(span_records) => span_records,
            FetchGoal::CatchUp => return Some(LogWrite::CatchUp(records)),
            FetchGoal::Anchor | FetchGoal::Receipt(_) => return Some(LogWrite::Append(records)),
        };
        span_records.extend(records);
        if self.is_finished { Some(LogWrite::Repair(std::mem::take(span_records))) } else { None }
    }
}
