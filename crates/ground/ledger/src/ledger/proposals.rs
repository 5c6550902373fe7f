//! Sends and restores compact proposals, and supplies the runs that a follower has not received.

use super::Ledger;
use crate::{
    Batch, BlockRejection, CompactProposal, LedgerLog, Message, SharedSubmission, SubmissionRun, ValidatorMask,
    compact::ResolveError, progress::CHECK_INTERVAL,
};
use orbital_bft::{BUFFERED_HEIGHT_COUNT, BlockId, Message as ConsensusMessage, Phase, Vote};
use orbital_protocol::{ValidatorId, compute_quorum_size};
use std::time::Duration;

/// How long a client's submissions stay inline after more followers than can be faulty have lacked one, and a peer's
/// after a quorum has waited for one.
const INLINE_PERIOD: Duration = Duration::from_secs(2);

/// A compact proposal of this validator.
pub(super) struct SentProposal {
    proposal: CompactProposal,
    /// The submissions of each run, and the followers that have been sent them.
    runs: Vec<(Vec<SharedSubmission>, ValidatorMask)>,
    /// When it was sent. `None` once it has a prepare certificate.
    unlocked_since: Option<Duration>,
}

/// A compact proposal of the current leader that has unresolved references.
pub(super) struct PartialProposal {
    proposal: CompactProposal,
    /// When to request the runs that are still missing.
    pub request_at: Option<Duration>,
    is_run_requested: Vec<bool>,
}

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    /// Replaces a proposal by its compact form, if it has one. `recipient` is `None` for a broadcast.
    pub(super) fn compress_message(
        &mut self,
        recipient: Option<ValidatorId>,
        message: ConsensusMessage<Batch>,
    ) -> Message {
        let ConsensusMessage::Proposal { view, block, signature } = &message else {
            return Message::Consensus(message);
        };
        if let Some(sent) = self.sent_proposals.iter().rfind(|sent| sent.proposal.signature == *signature) {
            // Each run is served once per follower, so a retransmission must replace a lost reply.
            let mut proposal = sent.proposal.clone();
            for (run, (submissions, recipients)) in proposal.runs.iter_mut().zip(&sent.runs) {
                if recipient.is_some_and(|recipient| recipients.contains_validator(recipient)) {
                    *run = SubmissionRun::Inline(submissions.clone());
                }
            }
            return Message::CompactProposal(Box::new(proposal));
        }
        let is_disseminated = |submission: &_| self.mempool.is_disseminated(self.now, submission);
        let Some((proposal, runs)) = CompactProposal::compress_block(*view, block, *signature, is_disseminated) else {
            return Message::Consensus(message);
        };
        if self.sent_proposals.len() as u64 == BUFFERED_HEIGHT_COUNT {
            self.sent_proposals.pop_front();
        }
        let runs = runs.into_iter().map(|submissions| (submissions, ValidatorMask::default())).collect();
        self.sent_proposals.push_back(SentProposal {
            proposal: proposal.clone(),
            runs,
            unlocked_since: Some(self.now),
        });
        Message::CompactProposal(Box::new(proposal))
    }

    pub(super) fn handle_consensus_message(&mut self, sender: ValidatorId, message: ConsensusMessage<Batch>) {
        if let ConsensusMessage::Proposal { view, block, .. } = &message
            && let height = block.parent.height.saturating_add(1)
            && self.is_expected_proposal(sender, *view, height)
        {
            self.proposal_times.entry(height).or_insert(self.now);
        }
        self.replica.handle_message(self.now, sender.0 - 1, message);
    }

    pub(super) fn handle_compact_proposal(&mut self, sender: ValidatorId, proposal: CompactProposal) {
        let CompactProposal { view, id, signature, .. } = proposal;
        if !self.is_expected_proposal(sender, view, id.height) {
            // The vote tells consensus if this validator is behind.
            let vote = ConsensusMessage::Vote { vote: Vote { phase: Phase::Prepare, view, block: id }, signature };
            return self.replica.handle_message(self.now, sender.0 - 1, vote);
        }
        if proposal.is_oversized() {
            return self.record_rejection(id.height, BlockRejection::Oversized);
        }
        let arrived_at = *self.proposal_times.entry(id.height).or_insert(self.now);
        // Until then, the runs may still be on their way from their origins.
        let request_at = Some(arrived_at + self.progress.get_time_limit(self.now));
        let is_run_requested = vec![false; proposal.runs.len()];
        self.partial_proposals.insert(id.height, PartialProposal { proposal, request_at, is_run_requested });
    }

    fn is_expected_proposal(&self, sender: ValidatorId, view: u64, height: u64) -> bool {
        let status = self.replica.get_status();
        (status.view, status.leader) == (view, Some(sender.0 - 1))
            && (1..=BUFFERED_HEIGHT_COUNT).contains(&height.saturating_sub(status.committed.height))
    }

    /// Passes each proposal whose runs have all arrived to consensus, and requests the overdue runs of the others.
    pub(super) fn restore_proposals(&mut self) {
        let status = self.replica.get_status();
        let Some(leader_index) = status.leader else { return };
        let leader = ValidatorId::from_index(leader_index.into());
        for (height, mut partial) in
            std::mem::take(&mut self.partial_proposals).split_off(&(status.committed.height + 1))
        {
            let is_overdue = self.is_due(partial.request_at);
            let mut run_indexes = Vec::new();
            for ((run, is_requested), index) in
                partial.proposal.runs.iter_mut().zip(&mut partial.is_run_requested).zip(0..)
            {
                let result = run.resolve_from_mempool(&self.mempool);
                if !*is_requested && result.is_err_and(|error| is_overdue || error == ResolveError::DigestMismatch) {
                    *is_requested = true;
                    run_indexes.push(index);
                }
            }
            if !run_indexes.is_empty() {
                self.send_message(leader, Message::RunRequest { block: partial.proposal.id, run_indexes });
            }
            if partial.proposal.is_oversized() {
                self.record_rejection(height, BlockRejection::Oversized);
            } else if partial.proposal.runs.iter().any(SubmissionRun::is_reference) {
                if is_overdue {
                    partial.request_at = None;
                }
                self.partial_proposals.insert(height, partial);
            } else {
                self.replica.handle_message(self.now, leader_index, partial.proposal.into_proposal());
            }
        }
        self.drain_replica();
    }

    pub(super) fn record_lock(&mut self, height: u64) {
        let unlocked = self.sent_proposals.iter_mut().rev().take_while(|sent| sent.unlocked_since.is_some());
        unlocked.filter(|sent| sent.proposal.id.height <= height).for_each(|sent| sent.unlocked_since = None);
    }

    pub(super) fn handle_run_request(&mut self, sender: ValidatorId, block: BlockId, run_indexes: Vec<u16>) {
        let fault_count = self.validator_count - compute_quorum_size(self.validator_count);
        let Some(sent) = self.sent_proposals.iter_mut().rfind(|sent| sent.proposal.id == block) else { return };
        // If faulty validators abstain, a single follower without a run stalls the block until its request is due.
        let is_stalled = sent.unlocked_since.is_some_and(|since| self.now >= since + CHECK_INTERVAL);
        let mut runs = Vec::new();
        for index in run_indexes {
            if let Some((submissions, recipients)) = sent.runs.get_mut(usize::from(index))
                && !recipients.contains_validator(sender)
            {
                recipients.insert_validator(sender);
                if recipients.count_validators() > fault_count {
                    self.mempool.force_inline(submissions[0].get_client(), self.now + INLINE_PERIOD);
                }
                if is_stalled {
                    for submission in &*submissions {
                        self.mempool.force_origin_inline(submission, self.now + INLINE_PERIOD);
                    }
                }
                runs.push((index, submissions.clone()));
            }
        }
        if !runs.is_empty() {
            self.send_message(sender, Message::Runs { block, runs });
        }
    }

    pub(super) fn handle_runs(&mut self, sender: ValidatorId, block: BlockId, runs: Vec<(u16, Vec<SharedSubmission>)>) {
        if self.get_status().leader != Some(sender) {
            return;
        }
        let Some(partial) = self.partial_proposals.get_mut(&block.height) else { return };
        for (index, submissions) in runs {
            let Some(run) = partial.proposal.runs.get_mut(usize::from(index)) else { continue };
            if run.resolve_reference(submissions).is_err() {
                return self.record_rejection(block.height, BlockRejection::RunMismatch);
            }
        }
    }
}
