//! Answers clients from a [`NodeView`].

mod batches;
mod branches;
mod commits;
mod freshness;
mod mirror_reads;
mod note;
mod reads;
mod status;
mod tree;

pub use commits::{AnswerEncoder, SubmissionAnswer, SubmissionReply};
pub(crate) use tree::{TreeCache, describe_storage_failure};

use crate::{BranchReader, Clocks, NodeView, epoch::LEASE_DURATION};
use freshness::{AbsenceRule, WaitReason};
use orbital_protocol::{
    CheckpointCertificate, CommandId, ForkEvidence, LogId,
    ledger::{Refusal, Request, Response},
};
use std::{collections::BTreeMap, time::Duration};

/// One request of a client. Poll it at first, after [`Self::handle_result`], and while it waits, with each new view and
/// at [`Self::get_deadline`].
pub struct ClientRead {
    /// The log of a `ClientMessage::MirrorRequest`.
    mirrored_log: Option<LogId>,
    request: Request,
    /// The lease time of the first poll.
    arrival_time: Option<Duration>,
    progress: ReadProgress,
    deadline: Option<Duration>,
    answer: Option<Result<Response, Refusal>>,
}

/// At most one field is set. Without `answer`, `job` or `query`, the read waits.
#[derive(Default)]
#[must_use]
pub struct ReadEffects {
    /// Ends the read. In a `ValidatorStatus`, the driver fills in the fields that describe its disk.
    pub answer: Option<Result<Response, Refusal>>,
    pub job: Option<ReadJob>,
    /// For [`crate::ValidatorNode::handle_query`].
    pub query: Option<Query>,
    /// For [`crate::ValidatorNode::handle_lease_request`]. With periodic heartbeats, the first for a log suffices.
    pub lease_request: Option<(LogId, Duration)>,
}

/// Reads the disk or checks signatures, on any thread.
pub struct ReadJob(Box<dyn FnOnce() -> Result<ReadOutcome, Refusal> + Send>);

/// A step of a read that needs more than the view.
pub struct Query(pub(crate) QueryKind);

/// The result of a [`ReadJob`] or of a [`Query`].
pub struct ReadResult(pub(crate) Result<ReadOutcome, Refusal>);

pub(crate) enum QueryKind {
    Index(LogId, IndexQuery),
    Certificate(Box<CheckpointCertificate>),
    OwnEvidence(Box<ForkEvidence>),
    /// Verified evidence about a log of another center.
    ForeignEvidence(Box<ForkEvidence>),
}

#[derive(Clone, Copy)]
pub(crate) enum IndexQuery {
    Command(CommandId),
    Governance { skip_count: u32 },
    Overlaps(orbital_protocol::ledger::OverlapQuery),
    Orders(orbital_protocol::ledger::OrderSelection),
}

pub(crate) enum ReadOutcome {
    Response(Response),
    /// The entries that an [`IndexQuery`] found, and whether one of them is the command itself.
    Indexes(LogId, Vec<u64>, bool),
    EvidenceVerified,
}

/// What earlier polls have done. Each poll plans the read from its start, under the newest view.
#[derive(Default)]
struct ReadProgress {
    wait_deadlines: BTreeMap<WaitReason, Duration>,
    absence_rule: AbsenceRule,
    /// An attempt found no entry while a transfer could still bring it.
    was_absent: bool,
    indexes: BTreeMap<LogId, (Vec<u64>, bool)>,
    is_evidence_verified: bool,
}

struct ReadPlanner<'a, Reader> {
    view: &'a NodeView<Reader>,
    clocks: Clocks,
    min_confirmed_time: Duration,
    progress: &'a mut ReadProgress,
}

/// Why a poll has no response.
enum Interruption {
    Refusal(Refusal),
    Wait(WaitReason),
    Job(ReadJob),
    Query(QueryKind),
}

type Plan<T = Response> = Result<T, Interruption>;

impl From<Refusal> for Interruption {
    fn from(refusal: Refusal) -> Self {
        Self::Refusal(refusal)
    }
}

fn answer_in_job(read: impl FnOnce() -> Result<Response, Refusal> + Send + 'static) -> Plan {
    Err(Interruption::Job(ReadJob(Box::new(|| read().map(ReadOutcome::Response)))))
}

impl ReadJob {
    pub fn run_job(self) -> ReadResult {
        ReadResult(self.0())
    }
}

impl ClientRead {
    pub fn new(mirrored_log: Option<LogId>, request: Request) -> Self {
        Self {
            mirrored_log,
            request,
            arrival_time: None,
            progress: ReadProgress::default(),
            deadline: None,
            answer: None,
        }
    }

    pub fn handle_result(&mut self, ReadResult(result): ReadResult) {
        use Refusal::{NotFound, NotReady, Unavailable};
        match (result, self.progress.absence_rule) {
            (Ok(ReadOutcome::Response(response)), _) => self.answer = Some(Ok(response)),
            (Ok(ReadOutcome::Indexes(log, indexes, has_command)), _) => {
                self.progress.indexes.insert(log, (indexes, has_command));
            }
            (Ok(ReadOutcome::EvidenceVerified), _) => self.progress.is_evidence_verified = true,
            (Err(NotFound | Unavailable), AbsenceRule::RepeatAfterTransfer) => self.progress.was_absent = true,
            (Err(NotFound | Unavailable), AbsenceRule::Unknown) => self.answer = Some(Err(NotReady)),
            (Err(refusal), _) => self.answer = Some(Err(refusal)),
        }
    }

    pub fn poll_effects<Reader: BranchReader>(&mut self, clocks: Clocks, view: &NodeView<Reader>) -> ReadEffects {
        self.deadline = None;
        let mut effects = ReadEffects { answer: self.answer.take(), ..ReadEffects::default() };
        if effects.answer.is_some() {
            return effects;
        }
        let arrival_time = *self.arrival_time.get_or_insert(clocks.lease_time);
        let min_confirmed_time = arrival_time.max(clocks.lease_time.saturating_sub(LEASE_DURATION));
        let mut planner = ReadPlanner { view, clocks, min_confirmed_time, progress: &mut self.progress };
        let plan = match self.mirrored_log {
            Some(log) => planner.plan_mirror_read(log, &self.request),
            None => planner.plan_read(&self.request),
        };
        match plan {
            Ok(response) => effects.answer = Some(Ok(response)),
            Err(Interruption::Refusal(refusal)) => effects.answer = Some(Err(refusal)),
            Err(Interruption::Job(job)) => effects.job = Some(job),
            Err(Interruption::Query(query)) => effects.query = Some(Query(query)),
            Err(Interruption::Wait(reason)) => {
                self.deadline = Some(self.progress.wait_deadlines[&reason]);
                if let WaitReason::Lease(log) = reason {
                    effects.lease_request = Some((log, min_confirmed_time));
                }
            }
        }
        effects
    }

    /// Returns the monotonic time at which a waiting read gives up.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }
}
