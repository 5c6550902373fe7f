//! Checks submissions, turns committed ones into proofs, and finds the first result of a repeated one.

use super::tree::{describe_storage_failure, get_tree};
use crate::{BranchReader, EpochView, NodeView};
use orbital_ledger::{Outcome, Placement, Rejection, Reply, SharedSubmission};
use orbital_merkle::RangeProof;
use orbital_protocol::ledger::{CommittedRun, Refusal, ServerMessage};
use orbital_protocol::{Checkpoint, EpochStatus, LogId, MissionTime, PrincipalId, Role, SignedSubmission};
use std::ops::Range;

pub enum SubmissionReply {
    Answer(SubmissionAnswer),
    /// The log may hold the sequence number already. [`NodeView::find_commit`] has the answer.
    Lookup(SharedSubmission),
}

/// The answer to one submission, for its connection's [`AnswerEncoder`].
pub struct SubmissionAnswer(Result<Run, (LogId, u64, Refusal)>);

impl SubmissionAnswer {
    fn new(SignedSubmission { submission, .. }: &SignedSubmission, result: Result<Run, Refusal>) -> Self {
        Self(result.map_err(|refusal| (submission.log, submission.sequence, refusal)))
    }
}

impl SubmissionReply {
    pub fn create_refusal(signed: &SignedSubmission, refusal: Refusal) -> Self {
        Self::Answer(SubmissionAnswer::new(signed, Err(refusal)))
    }

    pub(crate) fn from_ledger<ReplyAddress>(
        Reply { address, submission, outcome }: Reply<ReplyAddress>,
    ) -> (ReplyAddress, Self) {
        let result = match outcome {
            Outcome::Committed { placement, .. } => Ok(Run::new(&submission, placement)),
            Outcome::SequenceUsed { .. } | Outcome::Rejected(Rejection::Closed) => {
                return (address, Self::Lookup(submission));
            }
            Outcome::Rejected(Rejection::Overloaded) => Err(Refusal::Overloaded),
            Outcome::Rejected(Rejection::NotReady) => Err(Refusal::NotReady),
            Outcome::Rejected(Rejection::SequenceGap { expected_sequence }) => {
                Err(Refusal::SequenceGap { expected_sequence })
            }
            Outcome::Rejected(rejection) => Err(Refusal::Invalid(rejection.to_string())),
        };
        (address, Self::Answer(SubmissionAnswer::new(&submission, result)))
    }
}

impl<Reader: BranchReader> NodeView<Reader> {
    /// Checks a submission that arrived on a connection of `client`.
    pub fn check_submission(&self, client: PrincipalId, signed: &SignedSubmission) -> Result<(), Refusal> {
        let submission = &signed.submission;
        let center = self.config.center;
        if submission.log.center != center {
            Err(Refusal::Invalid(format!("the submission is for {}, but this is center {center}", submission.log)))
        } else if submission.client != client {
            self.check_relayed(client, signed).map_err(Refusal::Invalid)
        } else {
            submission.check_limits().map_err(|error| Refusal::Invalid(error.to_string()))
        }
    }

    /// A relayed submission is verified before admission, so that a forged one cannot take its client's share of the queue.
    fn check_relayed(&self, relay: PrincipalId, signed: &SignedSubmission) -> Result<(), String> {
        let registry = &self.client_registry;
        let context = self.config.verifier.get_context();
        if !registry.get_client(relay).is_some_and(|(_, roles)| roles.contains(&Role::Relay)) {
            return Err(format!("client {relay} may not submit as client {}", signed.submission.client));
        }
        let claim = signed.authorize(context, registry).map_err(|error| error.to_string())?;
        context.scheme.verify_ed25519(&[claim]).then_some(()).ok_or_else(|| Rejection::InvalidSignature.to_string())
    }

    /// Looks for the submission's sequence number in the stored log. It may wait for the disk.
    pub fn find_commit(&self, signed: &SignedSubmission) -> SubmissionAnswer {
        let epoch = self.get_epoch(signed.submission.log).ok_or(Refusal::NotReady);
        SubmissionAnswer::new(signed, epoch.and_then(|epoch| look_up_submission(epoch, signed)))
    }
}

/// Turns the answers for one connection into messages.
#[derive(Default)]
pub struct AnswerEncoder {
    sent_tree: Option<Checkpoint>,
    runs: Vec<Run>,
    messages: Vec<ServerMessage>,
}

impl AnswerEncoder {
    pub fn add_answer(&mut self, answer: SubmissionAnswer) {
        match answer.0 {
            Ok(run) => extend_runs(&mut self.runs, run),
            Err((log, sequence, refusal)) => self.messages.push(ServerMessage::Refused { log, sequence, refusal }),
        }
    }

    /// `view` must not be older than any added answer.
    pub fn take_messages<Reader: BranchReader>(
        &mut self,
        view: &NodeView<Reader>,
    ) -> std::vec::Drain<'_, ServerMessage> {
        for run in self.runs.drain(..) {
            if let Err(refusal) = run.write_proof(view, &mut self.sent_tree, &mut self.messages) {
                let refuse = |sequence| ServerMessage::Refused { log: run.log, sequence, refusal: refusal.clone() };
                self.messages.extend(run.sequences.map(refuse));
            }
        }
        self.messages.drain(..)
    }
}

/// One committed submission, or consecutive ones of a client whose leaves are adjacent and have one time.
struct Run {
    log: LogId,
    client: PrincipalId,
    sequences: Range<u64>,
    indexes: Range<u64>,
    time: MissionTime,
}

impl Run {
    fn new(SignedSubmission { submission, .. }: &SignedSubmission, placement: Placement) -> Self {
        let Placement { first_index, time } = placement;
        let indexes = first_index..first_index + submission.entries.len() as u64;
        Self {
            log: submission.log,
            client: submission.client,
            sequences: submission.sequence..submission.sequence + 1,
            indexes,
            time,
        }
    }

    /// Appends the proof, after its tree unless that is `sent_tree`.
    fn write_proof(
        &self,
        view: &NodeView<impl BranchReader>,
        sent_tree: &mut Option<Checkpoint>,
        messages: &mut Vec<ServerMessage>,
    ) -> Result<(), Refusal> {
        let epoch = view.get_epoch(self.log).ok_or(Refusal::NotReady)?;
        let tree = get_tree(epoch)?.filter(|tree| tree.get_checkpoint().size >= self.indexes.end);
        let tree = tree.ok_or(Refusal::NotReady)?;
        let checkpoint = *tree.get_checkpoint();
        let proof = RangeProof::read(&epoch.active_branch.reader, self.indexes.clone(), checkpoint.size);
        let run = CommittedRun {
            first_sequence: self.sequences.start,
            submission_count: (self.sequences.end - self.sequences.start) as u32,
            time: self.time,
            proof: proof.map_err(describe_storage_failure)?,
        };
        if *sent_tree != Some(checkpoint) {
            *sent_tree = Some(checkpoint);
            messages.push(ServerMessage::Tree(Box::new(tree.certified.clone())));
        }
        messages.push(ServerMessage::Committed(run));
        Ok(())
    }
}

/// Appends `next` to the last run if it continues it, and as a new run otherwise.
fn extend_runs(runs: &mut Vec<Run>, next: Run) {
    match runs.last_mut() {
        Some(last)
            if (last.log, last.client, last.time, last.sequences.end, last.indexes.end)
                == (next.log, next.client, next.time, next.sequences.start, next.indexes.start) =>
        {
            last.sequences.end = next.sequences.end;
            last.indexes.end = next.indexes.end;
        }
        _ => runs.push(next),
    }
}

/// [`Refusal::EpochClosed`] lets the client submit the entries again in the next log, so it is given only if they can
/// never be final in this one: they are absent from a log with its closing entry, or from the root's last anchor.
fn look_up_submission(epoch: &EpochView<impl BranchReader>, signed: &SignedSubmission) -> Result<Run, Refusal> {
    // The tree and the closing entry are read before the lookup, so that a miss in a complete log is final.
    let prover = &epoch.prover;
    let reader = &epoch.active_branch.reader;
    let tree = get_tree(epoch)?;
    let has_closing_entry = reader.get_next_sequence(PrincipalId::LEDGER) > 0;
    let final_size = tree.map_or(0, |tree| tree.get_checkpoint().size);
    let record = reader.find_submission(signed.submission.client, signed.submission.sequence);
    let record = record.map_err(describe_storage_failure)?;
    let root_log = epoch.get_root_log();
    let is_never_final = match &record {
        Some(record) if record.get_indexes().end <= final_size => {
            let placement = Placement { first_index: record.first_index, time: record.time };
            let is_same = record.signed == *signed;
            return is_same.then(|| Run::new(signed, placement)).ok_or(Refusal::SequenceConflict);
        }
        Some(record) if root_log.is_tail_orphaned() && record.first_index < final_size => {
            let first_index = record.first_index;
            let log = epoch.log;
            return Err(Refusal::Invalid(format!(
                "a fork closed {log} inside this submission: only its entries {first_index}..{final_size} are final"
            )));
        }
        _ if root_log.status.is_active() => record.is_none() && has_closing_entry && prover.is_acknowledging(),
        // A branch that this validator lacks may hold the submission, and may be root-final.
        _ if root_log.is_tail_undecided() => return Err(Refusal::Forked),
        _ => final_size == root_log.get_size(),
    };
    let current_log = prover.get_knowledge().snapshot.state.registry.get_current_log(epoch.log.center);
    let has_forked = prover.get_knowledge().evidence.is_some() || matches!(root_log.status, EpochStatus::Forked { .. });
    Err(match current_log {
        Some(current_log) if current_log == epoch.log && has_forked => Refusal::Forked,
        // Without a successor, `current_log` is the closed log itself.
        Some(current_log) if is_never_final && (current_log != epoch.log || !root_log.status.is_active()) => {
            Refusal::EpochClosed { current_log }
        }
        _ => Refusal::NotReady,
    })
}
