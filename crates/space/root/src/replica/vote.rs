//! Signs the votes and reports that the rules allow.

use super::Replica;
use crate::{CheckpointLock, Complaint, Report, SignedReport, lock::LockCheck};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// A peer that has been quiet for this long is not in the middle of a transfer.
const TRANSFER_TIMEOUT_MS: u64 = 5 * crate::SECOND_MS;

/// A session that lags by more votes compares all. A fleet of 648 casts this many in about ten minutes.
const MAX_RECENT_VOTE_COUNT: usize = 256;

impl Replica {
    /// Lists the votes of `phase` by voter. It may omit those that were among the first `known_count` of this replica.
    pub(super) fn list_votes_since(&self, phase: Phase, known_count: Option<u64>) -> impl Iterator<Item = &Vote> {
        let table = self.get_votes(phase);
        let start =
            known_count.and_then(|count| self.recent_votes.len().checked_sub((self.vote_count - count) as usize));
        let recent = start.into_iter().flat_map(|start| self.recent_votes.range(start..));
        let voters = BTreeSet::from_iter(recent.filter(|recent| recent.0 == phase).map(|recent| recent.1));
        let all_votes = start.is_none().then(|| table.list_votes()).into_iter().flatten();
        all_votes.chain(voters.into_iter().filter_map(|voter| table.get_vote(voter)))
    }

    pub(super) fn insert_vote(&mut self, vote: Vote) {
        self.votes[vote.statement.phase as usize].insert_vote(vote);
        self.vote_count += 1;
        if self.recent_votes.len() == MAX_RECENT_VOTE_COUNT {
            self.recent_votes.pop_front();
        }
        self.recent_votes.push_back((vote.statement.phase, vote.voter));
        self.needs_certificate_check = true;
        self.needs_base_check |= vote.statement.phase == Phase::Witness;
        self.revision += 1;
    }

    pub(super) fn cast_votes(&mut self) {
        let deadline = self.vote_deadline.take();
        let Some(signer) = self.get_voting_signer() else { return };
        if Phase::ALL.into_iter().all(|phase| self.select_vote(phase).is_none()) {
            return;
        }
        // One vote after the last block of a transfer replaces a signature and a sync for each block.
        let deadline = deadline.unwrap_or(self.now.add_ms(self.config.tuning.vote_delay_ms));
        if self.now < deadline && self.is_peer_ahead() {
            self.vote_deadline = Some(deadline);
            return;
        }
        // A witness vote depends on the prepare and commit votes before it.
        for phase in Phase::ALL {
            let Some(statement) = self.select_vote(phase) else { continue };
            assert_eq!(statement.block.view, self.view, "{statement:?} must be of the current view");
            assert!(self.tree.contains_block(&statement.block), "{statement:?} must be for a validated block");
            self.vote_state.record_vote(statement);
            if phase == Phase::Witness {
                let block = self.tree.get_parent(&statement.block.hash).expect("the tree contains the block");
                self.vote_state.witness.insert_locks(CheckpointLock::list_witnessed(block));
            }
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
        let next_vote = match phase {
            Phase::Prepare if self.vote_state.is_readmitted && !self.respects_readmitted_base() => None,
            Phase::Prepare => match self.find_refused_block() {
                Some(refused) => self.tree.get_parent_id(&refused).and_then(check_vote),
                None => check_vote(self.tree.get_tip().id),
            },
            Phase::Commit => check_vote(certified),
            Phase::Witness if self.has_witness_votes() && !self.has_current_complaint() => {
                let prepared = self.vote_state.last_prepare.iter().flat_map(|last| self.tree.list_ancestry(&last.hash));
                let is_unsigned =
                    |block: &BlockId| block.view == self.view && Some(*block) > self.vote_state.witness.last_vote;
                let unsigned = prepared.map(|node| node.id).take_while(is_unsigned);
                unsigned.filter(|block| !self.needs_substitute_locks(block)).find_map(check_vote)
            }
            Phase::Witness | Phase::Fast => None,
        };
        next_vote.or_else(|| self.find_forgotten_vote(phase))
    }

    pub(super) fn create_tip_check(&self) -> LockCheck<'_> {
        self.vote_state.create_tip_check(&self.tree, self.view, self.get_certified(Phase::Prepare))
    }

    /// Returns the lowest block of the tip's chain for which a checkpoint lock of this satellite forbids a prepare vote.
    pub(super) fn find_refused_block(&self) -> Option<BlockId> {
        let check = self.create_tip_check();
        let overriding_base = self.find_overriding_base_of_tip();
        let locks = (self.vote_state.witness.locks.values())
            .flat_map(|stored| self.find_substitute_locks(stored).unwrap_or(std::slice::from_ref(stored)));
        let locks = locks.map(|lock| (lock, check.apply_override(lock, overriding_base)));
        let binding_locks = locks.filter(|(lock, check)| check.is_binding(lock));
        let refused = binding_locks.filter_map(|(lock, check)| check.find_refused_block(lock));
        refused.chain(self.find_block_refused_by_adopted_lock()).min()
    }

    /// Returns whether only substitute locks allow a prepare vote for `block`. A witness vote would replace the stored
    /// unknown lock, which must prevent a denial if the root abandons `block`.
    fn needs_substitute_locks(&self, block: &BlockId) -> bool {
        let Some(node) = self.tree.get_node(&block.hash) else { return false };
        self.vote_state.witness.locks.iter().any(|(log, stored)| {
            self.find_substitute_locks(stored).is_some()
                && !node.state.chain.logs[log].is_disputed()
                && self.create_tip_check().is_binding(stored)
        })
    }

    /// A satellite that complains takes no new checkpoint lock, which the next proposer might not learn of in time.
    fn has_current_complaint(&self) -> bool {
        let period = Complaint::compute_period(self.now);
        (self.complaints.iter())
            .any(|(complaint, signatures)| complaint.period == period && signatures.contains_key(&self.config.node))
    }

    /// Returns whether the view waits for a block with a justified base.
    pub(super) fn needs_reports(&self) -> bool {
        self.get_lock_rule() == LockRule::Reports && self.tree.get_tip().is_before_view_change(self.view)
    }

    /// Lists the reports whose signers have not rejoined since.
    pub(super) fn list_current_reports(&self) -> impl DoubleEndedIterator<Item = &SignedReport> + Clone {
        let state = self.get_final_state();
        self.reports.values().filter(|signed| signed.report.incarnation >= state.get_incarnation(signed.signer))
    }

    pub(super) fn sign_report(&mut self) {
        let Some(signer) = self.get_voting_signer() else { return };
        if !self.needs_reports() {
            return;
        }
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
