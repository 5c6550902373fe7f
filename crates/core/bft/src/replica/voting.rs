//! Proposals, prepare votes, the lock and commit votes.

use std::sync::Arc;

use super::Replica;
use crate::block_store::Validity;
use crate::{
    Block, BlockId, Certificate, Effect, MemberIndex, Message, Payload, Phase, Record, ReportKind, Signature,
    Statement, Vote,
};

impl<P: Payload> Replica<P> {
    pub(super) fn handle_proposal(
        &mut self,
        sender: MemberIndex,
        view: u64,
        block: Arc<Block<P>>,
        signature: Signature,
    ) {
        let height = block.parent.height.saturating_add(1);
        if !self.admit_vote(sender, view, height) || self.get_leader() != Some(sender) {
            return;
        }
        let id = block.compute_id();
        if *self.view_state.proposals.entry(height).or_insert(id) != id {
            self.view_state.has_leader_equivocated = true;
            return;
        }
        self.store.insert_block(id, block);
        self.count_vote(sender, Vote { phase: Phase::Prepare, view, block: id }, signature);
    }

    pub(super) fn handle_vote(&mut self, sender: MemberIndex, vote: Vote, signature: Signature) {
        if self.admit_vote(sender, vote.view, vote.block.height) {
            self.count_vote(sender, vote, signature);
        }
    }

    /// Returns whether a vote fits the current view and the buffered heights. Requests a report if `sender` is ahead.
    fn admit_vote(&mut self, sender: MemberIndex, view: u64, height: u64) -> bool {
        let is_admitted = view == self.get_view() && self.store.is_buffered(height);
        if !is_admitted && (view, height) > (self.get_view(), self.store.get_committed_height()) {
            self.request_report(sender);
        }
        is_admitted
    }

    fn count_vote(&mut self, signer: MemberIndex, vote: Vote, signature: Signature) {
        let Some(certificate) = self.view_state.tally.add_vote(&self.config, &*self.keys.0, signer, vote, signature)
        else {
            return;
        };
        match vote.phase {
            Phase::Prepare => drop(self.view_state.certificates.insert(vote.block.height, certificate)),
            Phase::Commit => self.store.insert_commit(certificate),
        }
    }

    /// Signs a vote in the current view and counts it.
    fn sign_vote(&mut self, phase: Phase, block: BlockId) -> (Vote, Signature) {
        let vote = Vote { phase, view: self.get_view(), block };
        assert!(self.is_view_durable(), "{vote:?} precedes the sync of its view");
        assert!(!self.recovery.is_incomplete(), "{vote:?} precedes the end of recovery");
        if phase == Phase::Commit {
            let lock = self.syncs.durable.lock.vote;
            assert!(lock.view == vote.view && lock.block == block, "{vote:?} is not for the durable lock {lock:?}");
        }
        let signature = self.keys.0.sign_statement(&Statement::Vote { instance: self.config.instance, vote });
        if self.store.is_buffered(block.height) {
            self.count_vote(self.config.own_index, vote, signature);
        }
        (vote, signature)
    }

    fn broadcast_vote(&mut self, phase: Phase, block: BlockId) {
        let (vote, signature) = self.sign_vote(phase, block);
        self.effects.push_back(Effect::Broadcast(Message::Vote { vote, signature }));
    }

    fn is_in_pipeline(&self, height: u64) -> bool {
        height <= self.store.get_committed_height().saturating_add(self.config.pipeline_depth)
    }

    /// Returns whether `id` is the committed block or on `chain`, which starts after the committed block.
    fn is_on_chain(&self, id: BlockId, chain: &[BlockId]) -> bool {
        id == self.store.get_committed().vote.block || chain.contains(&id)
    }

    /// The safety rule of a prepare vote for the last block of `chain` or for a child of it.
    fn is_safe_chain(&self, chain: &[BlockId]) -> bool {
        let lock = self.safety.lock.vote;
        let extends_lock = lock.view <= self.get_view() && self.is_on_chain(lock.block, chain);
        // A vote at or below a height that is certified on this chain can never join a conflicting certificate.
        let certified_height =
            if lock.view == self.get_view() { lock.block.height } else { self.store.get_committed_height() };
        let extends_last_vote = self
            .view_state
            .last_prepare_vote
            .is_none_or(|last_vote| last_vote.height <= certified_height || chain.contains(&last_vote));
        extends_lock && extends_last_vote
    }

    /// Requests the validation of each safe proposal, and votes for the lowest one that is valid.
    pub(super) fn cast_prepare_vote(&mut self) -> bool {
        if !self.view_state.is_active || self.is_leader() {
            return false;
        }
        let lock = self.safety.lock.vote.block;
        let next_height = self.view_state.last_prepare_vote.map_or(0, |last_vote| last_vote.height + 1);
        let proposals: Vec<_> = self.view_state.proposals.range(next_height..).map(|(_, id)| *id).collect();
        for id in proposals {
            // The lock's certificate proves that it was within a quorum's pipeline, even if the commits were lost.
            if id != lock && !self.is_in_pipeline(id.height) {
                continue;
            }
            let Some(chain) = self.store.get_chain(id).ok().filter(|chain| self.is_safe_chain(chain)) else { continue };
            let mut is_valid = true;
            for index in (0..chain.len()).filter(|index| chain[*index].height > lock.height) {
                is_valid &= self.request_validation(chain[index], &chain[..index]) == Validity::Valid;
            }
            if is_valid {
                self.view_state.last_prepare_vote = Some(id);
                self.broadcast_vote(Phase::Prepare, id);
                return true;
            }
        }
        false
    }

    fn request_validation(&mut self, id: BlockId, ancestors: &[BlockId]) -> Validity {
        let Some(pending) = self.store.get_block_mut(&id) else { return Validity::Unknown };
        if pending.validity != Validity::Unknown {
            return pending.validity;
        }
        pending.validity = Validity::Requested;
        let block = pending.block.clone();
        self.effects.push_back(Effect::Validate { id, block, ancestors: self.store.clone_blocks(ancestors) });
        Validity::Requested
    }

    /// Returns whether a certificate of an earlier view that `member` reported may become the lock.
    ///
    /// Any higher certificate is a safe lock. But if every replica took every one, a Byzantine member could make each
    /// view fail by revealing a withheld certificate just after the leader's first proposal.
    pub(super) fn may_adopt_lock(&self, member: MemberIndex) -> bool {
        self.recovery.is_incomplete()
            || self.get_leader() == Some(member)
            || self.is_leader() && self.view_state.last_prepare_vote.is_none()
    }

    /// Locks the next higher certificate whose blocks are held, and requests the sync of both.
    pub(super) fn raise_lock(&mut self) -> bool {
        let current_certificates = self
            .view_state
            .certificates
            .values()
            .filter(|certificate| self.is_in_pipeline(certificate.vote.block.height));
        let earlier_certificates = self
            .iterate_peers()
            .filter(|(member, _)| self.may_adopt_lock(*member))
            .filter_map(|(_, peer)| peer.lock.as_ref())
            .filter(|certificate| certificate.vote.view < self.get_view());
        let Some((certificate, chain)): Option<(Certificate, _)> = current_certificates
            .chain(earlier_certificates)
            .filter(|certificate| certificate.get_rank() > self.safety.lock.get_rank())
            .find_map(|certificate| Some((certificate.clone(), self.store.get_chain(certificate.vote.block).ok()?)))
        else {
            return false;
        };
        self.safety.lock = certificate.clone();
        self.persist_record(&chain, Record::Lock(certificate));
        true
    }

    /// Votes for the durable lock if it is from the current view.
    pub(super) fn cast_commit_vote(&mut self) -> bool {
        let lock = self.syncs.durable.lock.vote;
        let is_due = self.view_state.is_active
            && lock.view == self.get_view()
            && lock.block.height > self.view_state.last_commit_vote_height;
        if is_due {
            self.view_state.last_commit_vote_height = lock.block.height;
            self.broadcast_vote(Phase::Commit, lock.block);
        }
        is_due
    }

    /// Returns whether this replica leads and may send a proposal. The first one of a view waits for the syncs in
    /// flight, so that the report before it shows the lock that it builds on.
    fn may_propose(&self) -> bool {
        let has_proposed = self.view_state.last_prepare_vote.is_some();
        self.is_leader() && self.view_state.is_active && (has_proposed || !self.syncs.is_syncing())
    }

    /// Returns the parent of the next new block, and the uncommitted chain up to it.
    pub(super) fn find_proposal_parent(&self) -> Option<(BlockId, Vec<BlockId>)> {
        if !self.may_propose() {
            return None;
        }
        let committed = self.store.get_committed().vote.block;
        let parent = self.view_state.last_prepare_vote.filter(|tip| tip.height > committed.height).unwrap_or(committed);
        let chain = self.store.get_chain(parent).ok()?;
        (self.is_in_pipeline(parent.height + 1) && self.is_safe_chain(&chain)).then_some((parent, chain))
    }

    /// Starts a view by proposing the leader's lock again, if it is uncommitted.
    pub(super) fn propose_lock(&mut self) -> bool {
        if !self.may_propose() || self.view_state.last_prepare_vote.is_some() {
            return false;
        }
        let id = self.safety.lock.vote.block;
        if !self.store.get_chain(id).is_ok_and(|chain| self.is_safe_chain(&chain)) {
            return false;
        }
        let Some(pending) = self.store.get_block(&id) else { return false };
        self.send_proposal(id, pending.block.clone());
        true
    }

    pub(super) fn send_proposal(&mut self, id: BlockId, block: Arc<Block<P>>) {
        if self.view_state.last_prepare_vote.is_none() {
            self.broadcast_report(ReportKind::Update);
        }
        self.store.insert_block(id, block.clone());
        let previous = self.view_state.proposals.insert(id.height, id);
        assert!(previous.is_none(), "{id:?} is the second proposal of its height and view, after {previous:?}");
        self.view_state.last_prepare_vote = Some(id);
        let (vote, signature) = self.sign_vote(Phase::Prepare, id);
        self.effects.push_back(Effect::Broadcast(Message::Proposal { view: vote.view, block, signature }));
    }

    /// Repeats this replica's votes above `committed_height`, and its proposals above `proposal_height`.
    pub(super) fn retransmit_votes(&mut self, recipient: MemberIndex, committed_height: u64, proposal_height: u64) {
        let view = self.get_view();
        let votes: Vec<_> = self.view_state.tally.get_votes(self.config.own_index).collect();
        for (phase, id, signature) in votes.into_iter().filter(|(_, id, _)| id.height > committed_height) {
            let is_proposal = self.is_leader() && phase == Phase::Prepare && id.height > proposal_height;
            let message = match self.store.get_block(&id) {
                Some(pending) if is_proposal => Message::Proposal { view, block: pending.block.clone(), signature },
                _ => Message::Vote { vote: Vote { phase, view, block: id }, signature },
            };
            self.send_message(recipient, message);
        }
    }
}
