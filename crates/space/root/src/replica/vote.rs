//! Signs the votes and reports that the rules allow.

use super::Replica;
use crate::{Complaint, Report, SignedReport};
use orbital_protocol::*;

/// A peer that has been quiet for this long is not in the middle of a transfer.
const TRANSFER_TIMEOUT_MS: u64 = 5 * crate::SECOND_MS;

impl Replica {
    pub(super) fn insert_vote(&mut self, vote: Vote) {
        self.votes[vote.statement.phase as usize].insert_vote(vote);
        self.vote_count += 1;
        self.needs_certificate_check = true;
        self.revision += 1;
    }

    pub(super) fn cast_votes(&mut self) {
        let deadline = self.vote_deadline.take();
        let Some(signer) = self.get_voting_signer() else { return };
        let statements = Phase::ALL.map(|phase| self.select_vote(phase).or_else(|| self.find_forgotten_vote(phase)));
        if statements.iter().all(Option::is_none) {
            return;
        }
        // One vote after the last block of a transfer replaces a signature and a sync for each block.
        let deadline = deadline.unwrap_or(self.now.add_ms(self.config.tuning.vote_delay_ms));
        if self.now < deadline && self.is_peer_ahead() {
            self.vote_deadline = Some(deadline);
            return;
        }
        for statement in statements.into_iter().flatten() {
            assert_eq!(statement.block.view, self.view, "{statement:?} must be of the current view");
            assert!(self.tree.contains_block(&statement.block), "{statement:?} must be for a validated block");
            self.vote_state.record_vote(statement);
            self.needs_sync = true;
            let signature = self.context.sign_bls(&*signer, &statement);
            self.insert_vote(Vote { statement, voter: self.config.node, signature });
        }
    }

    /// Returns the highest vote that the rules allow next in `phase`.
    fn select_vote(&self, phase: Phase) -> Option<VoteStatement> {
        let certified = self.get_certified(Phase::Prepare);
        let check_vote = |block| {
            let vote = VoteStatement { phase, block };
            self.vote_state.allows_vote(vote, &self.tree, self.view, certified, self.get_lock_rule()).then_some(vote)
        };
        match phase {
            Phase::Prepare if self.vote_state.is_readmitted && !self.respects_readmitted_base() => None,
            Phase::Prepare => check_vote(self.tree.get_tip().id),
            Phase::Commit => check_vote(certified),
            Phase::Witness => None,
            Phase::Fast => {
                let endorsed = self.fast_evidence.endorsements.keys().rev().copied();
                let mut unsigned = endorsed.take_while(|&block| Some(block) > self.vote_state.fast.last_vote);
                unsigned.find_map(check_vote).filter(|_| !self.has_current_complaint())
            }
        }
    }

    /// A satellite that complains takes no new fast lock, which the next proposer might not learn of in time.
    fn has_current_complaint(&self) -> bool {
        let period = Complaint::compute_period(self.now);
        (self.complaints.iter())
            .any(|(complaint, signatures)| complaint.period == period && signatures.contains_key(&self.config.node))
    }

    /// Returns whether the view waits for a block with a justified base.
    pub(super) fn needs_reports(&self) -> bool {
        self.get_lock_rule() == LockRule::Reports && self.tree.get_tip().needs_justification(self.view)
    }

    /// Lists the reports whose signers have not rejoined since.
    pub(super) fn list_current_reports(&self) -> impl DoubleEndedIterator<Item = &SignedReport> + Clone {
        let state = self.get_final_state();
        self.reports.values().filter(|signed| signed.report.incarnation >= state.get_incarnation(signed.signer))
    }

    pub(super) fn sign_report(&mut self) {
        let Some(signer) = self.get_voting_signer().filter(|_| self.needs_reports()) else { return };
        let incarnation = match self.vote_state.is_readmitted {
            true => self.get_certified_incarnation(self.config.node),
            false => self.get_final_state().get_incarnation(self.config.node),
        };
        if self.reports.get(&self.config.node).is_some_and(|signed| signed.report.incarnation >= incarnation) {
            return;
        }
        let report = Report {
            committee_epoch: self.get_epoch(),
            view: self.view,
            lock: self.vote_state.get_lock(&self.tree).into(),
            incarnation,
        };
        self.vote_state.last_report = Some((report.committee_epoch, report.view));
        let signature = self.context.sign_bls(&*signer, &report);
        self.reports.insert(self.config.node, SignedReport { report, signer: self.config.node, signature });
        self.needs_sync = true;
        self.revision += 1;
    }

    /// Returns the last vote if a restart has lost its signature, which may never have left this node.
    fn find_forgotten_vote(&self, phase: Phase) -> Option<VoteStatement> {
        // The mark of an earlier view may come from a readmission, and then was never a vote.
        let block = self.vote_state.get_last_vote(phase).filter(|block| block.view == self.view)?;
        let is_forgotten =
            self.get_votes(phase).get_vote(self.config.node).is_none() && self.tree.contains_block(&block);
        is_forgotten.then_some(VoteStatement { phase, block })
    }

    /// Returns whether a peer is still sending blocks or certificates that this node lacks.
    pub(super) fn is_peer_ahead(&self) -> bool {
        let own = self.get_progress();
        let active_sessions =
            self.sessions.values().filter(|session| self.now.get_ms_since(session.last_activity) < TRANSFER_TIMEOUT_MS);
        active_sessions.filter_map(|session| session.knowledge.as_ref()).any(|peer| {
            let peer = &peer.progress;
            (peer.committee_epoch, peer.tip) > (own.committee_epoch, own.tip)
                || (peer.committee_epoch, peer.certified) > (own.committee_epoch, own.certified)
        })
    }
}
