//! Builds blocks and heartbeats, alone or for the sequencer.

use super::{Replica, Verdict, pacing::TOLERANCE_DIVISOR};
use crate::{
    Authorization, Block, BlockError, HOUR_MS, Heartbeat, Item, Justification, Parent, Proposer, SignedBlock,
    SignedHeartbeat, SignedReport, heartbeat::HEARTBEAT_INTERVAL_MS, proposer::has_sequencer,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::sync::Arc;

const CATCH_UP_TIMEOUT_MS: u64 = 6 * HOUR_MS;
/// How far ahead of a gateway's clock a heartbeat of the sequencer may be. Reports of its silence count only if
/// they are later than its last heartbeat.
const MAX_HEARTBEAT_LEAD_MS: u64 = HEARTBEAT_INTERVAL_MS;

/// What the gateways of the sequencer agree on and then sign.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proposal {
    Block(Block),
    Heartbeat(Heartbeat),
}

impl Proposal {
    /// Returns the message that a proposer signs under BLS.
    pub fn compute_message(&self, context: &CryptoContext) -> Hash {
        match self {
            Self::Block(block) => block.compute_message(context),
            Self::Heartbeat(heartbeat) => context.compute_message(heartbeat),
        }
    }
}

/// Why a replica would not vote for a proposal.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProposalError {
    #[error("block is of view {0}, which is not the sequencer's current view")]
    WrongView(View),
    #[error("block is known or obsolete, lacks its parent, or exceeds the window or a quota")]
    NotAdmitted,
    #[error("less than half of the interval since the previous proposal has passed")]
    Early,
    #[error("heartbeat is not the sequencer's, or lists silent proposers")]
    MalformedHeartbeat,
    #[error("heartbeat has time {time}, expected at most {latest_time}")]
    FutureHeartbeat { time: MissionTime, latest_time: MissionTime },
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// When this node next proposes.
#[derive(Clone)]
pub(super) struct Schedule {
    /// Since when a block has been needed.
    pending_since: Option<MissionTime>,
    /// Set while this node is the proposer and a block is needed.
    block_deadline: Option<MissionTime>,
    heartbeat_deadline: MissionTime,
    /// Bounds the delay that a peer can cause after a start by claiming to be ahead.
    catch_up_deadline: MissionTime,
    /// Since when the candidates of the view have been expected to send heartbeats.
    listening_since: MissionTime,
}

impl Schedule {
    pub fn new(now: MissionTime) -> Self {
        Self {
            pending_since: None,
            block_deadline: None,
            heartbeat_deadline: now,
            catch_up_deadline: now.add_ms(CATCH_UP_TIMEOUT_MS),
            listening_since: now,
        }
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.block_deadline.unwrap_or(MissionTime::MAX).min(self.heartbeat_deadline)
    }

    pub fn record_view_change(&mut self, now: MissionTime) {
        self.listening_since = now;
    }

    pub fn clamp_times(&mut self, now: MissionTime) {
        self.pending_since = self.pending_since.min(Some(now));
        self.heartbeat_deadline = self.heartbeat_deadline.min(now.add_ms(HEARTBEAT_INTERVAL_MS));
        self.listening_since = self.listening_since.min(now);
        self.catch_up_deadline = self.catch_up_deadline.min(now.add_ms(CATCH_UP_TIMEOUT_MS));
    }
}

/// The interface of the sequencer. Its gateways order proposals with the ground BFT core, sign the committed ones, and
/// pass each with a quorum of signatures to [`Replica::handle_sequenced_proposal`].
impl Replica {
    /// Returns when the sequencer should commit its next proposal, or `None` if the fleet has no sequencer.
    pub fn get_sequencer_deadline(&self) -> Option<MissionTime> {
        let heartbeat_time = self.get_sequencer_heartbeat_time();
        let block_time = if self.get_proposer() == Proposer::Sequencer { self.get_block_time() } else { None };
        has_sequencer(&self.get_final_state().registry)
            .then(|| block_time.unwrap_or(MissionTime::MAX).min(heartbeat_time))
    }

    /// Returns the proposal that is due at `now`. It extends the last one that this replica was given.
    pub fn build_sequencer_proposal(&self, now: MissionTime) -> Option<Proposal> {
        if self.get_proposer() == Proposer::Sequencer && self.get_block_time().is_some_and(|time| time <= now) {
            return self.build_block(now).map(Proposal::Block);
        }
        (has_sequencer(&self.get_final_state().registry) && self.get_sequencer_heartbeat_time() <= now)
            .then(|| Proposal::Heartbeat(self.create_heartbeat(now, Proposer::Sequencer, Vec::new())))
    }

    /// Returns whether a gateway may vote for `proposal`. It does not check that a block extends the last committed
    /// one; the sequencer must, or it could equivocate.
    pub fn check_sequencer_proposal(&self, now: MissionTime, proposal: &Proposal) -> bool {
        let result = match proposal {
            Proposal::Block(block) => self.check_sequencer_block(now, block),
            Proposal::Heartbeat(heartbeat) => self.check_sequencer_heartbeat(now, heartbeat),
        };
        if let Err(error) = &result {
            tracing::debug!(node = %self.config.node, %error, "refused a proposal of the sequencer's leader");
        }
        result.is_ok()
    }

    /// Checks whether this replica would accept `block` with its proposer's signature.
    pub fn check_block(&self, block: &Block) -> Result<(), ProposalError> {
        let parent = self.admit_block(block).map_err(|_| ProposalError::NotAdmitted)?;
        self.validate_block(block, parent)?;
        Ok(())
    }

    /// Verifies and releases a committed proposal. Returns whether it was valid and new.
    pub fn handle_sequenced_proposal(
        &mut self,
        now: MissionTime,
        proposal: Proposal,
        authorization: Authorization,
    ) -> bool {
        self.set_time(now);
        let is_accepted = self.receive_proposal(proposal, authorization);
        self.advance_state();
        is_accepted
    }

    fn check_sequencer_block(&self, now: MissionTime, block: &Block) -> Result<(), ProposalError> {
        if block.view != self.view || block.view.rank != 0 {
            return Err(ProposalError::WrongView(block.view));
        }
        if self.is_block_early(now, block) {
            return Err(ProposalError::Early);
        }
        self.check_block(block)
    }

    fn check_sequencer_heartbeat(&self, now: MissionTime, heartbeat: &Heartbeat) -> Result<(), ProposalError> {
        if heartbeat.source != Proposer::Sequencer || !heartbeat.silent_proposers.is_empty() {
            return Err(ProposalError::MalformedHeartbeat);
        }
        let latest_time =
            now.add_ms(MAX_HEARTBEAT_LEAD_MS).max(self.create_heartbeat(now, Proposer::Sequencer, Vec::new()).time);
        if heartbeat.time > latest_time {
            return Err(ProposalError::FutureHeartbeat { time: heartbeat.time, latest_time });
        }
        // Each commit costs every gateway a signature and a sync, and restarts the core's wait for its leader.
        let arrival = self.heartbeats.get_arrival(Proposer::Sequencer);
        if self.compute_interval_end(now, arrival, HEARTBEAT_INTERVAL_MS / TOLERANCE_DIVISOR) > now {
            return Err(ProposalError::Early);
        }
        Ok(())
    }

    fn get_sequencer_heartbeat_time(&self) -> MissionTime {
        let arrival = self.heartbeats.get_arrival(Proposer::Sequencer);
        arrival.map_or(MissionTime::ZERO, |arrival| arrival.add_ms(HEARTBEAT_INTERVAL_MS))
    }
}

impl Replica {
    pub(super) fn run_proposer(&mut self) {
        self.schedule.pending_since = self.is_block_needed().then(|| self.schedule.pending_since.unwrap_or(self.now));
        self.schedule.block_deadline = None;
        let source = Proposer::Node(self.config.node);
        if self.schedule.heartbeat_deadline <= self.now {
            self.schedule.heartbeat_deadline = self.now.add_ms(HEARTBEAT_INTERVAL_MS);
            self.send_heartbeat(source);
        }
        if self.get_proposer() != source || !self.may_propose() {
            return;
        }
        match self.get_block_time() {
            Some(time) if time > self.now => self.schedule.block_deadline = Some(time),
            Some(_) => {
                self.schedule.pending_since = None;
                if let Some(block) = self.build_block(self.now) {
                    self.sign_proposal(Proposal::Block(block));
                    self.needs_sync = true;
                }
            }
            None => {}
        }
    }

    /// Returns whether the view has no block yet.
    pub(super) fn is_view_empty(&self) -> bool {
        let tip = self.tree.get_tip();
        tip.is_before_view_change(self.view) && tip.id.view < self.view
    }

    /// A proposer that may have lost its own blocks first catches up with a peer, or it would equivocate by accident.
    fn may_propose(&self) -> bool {
        let is_catching_up = self.now < self.schedule.catch_up_deadline && self.is_peer_ahead();
        (self.get_voting_signer().is_some() || (self.config.node.is_center() && self.has_exchanged_state))
            && !is_catching_up
    }

    fn is_block_needed(&self) -> bool {
        if self.is_view_empty() {
            let has_reports =
                !self.needs_reports() || self.list_usable_reports().count() >= self.get_committee().get_quorum_size();
            return has_reports && self.respects_readmitted_base();
        }
        (self.pool.list_waits().next().is_some() || self.find_endorsement_wait().is_some())
            && !self.tree.get_tip().changes_committee()
            && (self.tree.get_tip_chain().len() as u64) < self.tree.get_tip_usage().get_block_window()
    }

    fn get_block_time(&self) -> Option<MissionTime> {
        self.compute_block_time(self.schedule.pending_since?)
    }

    /// Returns the highest certified block, which is at least as high as every reported lock.
    pub(super) fn get_justified_base(&self) -> Parent<'_> {
        self.tree.get_parent(&self.get_certified(Phase::Prepare).hash).expect("the tree keeps the certified block")
    }

    fn list_usable_reports(&self) -> impl Iterator<Item = &SignedReport> {
        let base = self.get_justified_base();
        self.reports
            .values()
            .filter(move |signed| signed.report.incarnation == base.state.get_incarnation(signed.signer))
    }

    fn build_block(&self, now: MissionTime) -> Option<Block> {
        if !self.needs_reports() {
            let mut items = if self.is_view_empty() { self.list_claims() } else { Vec::new() };
            items.extend(self.list_due_items(now));
            return Some(self.limit_operations(Block::build(&self.context, self.tree.get_tip(), self.view, items)));
        }
        let base = self.get_justified_base();
        let base_certificate = match &self.prepare_certificate {
            Some((_, certificate)) => Some(QuorumCertificate::clone(certificate)),
            None if base.is_epoch_base() => None,
            None => self.get_snapshot().head.certificate.clone(),
        };
        let reports: Vec<_> =
            self.list_usable_reports().take(self.get_committee().get_quorum_size()).copied().collect();
        let justification = Justification::aggregate(&self.context, base_certificate, &reports)?;
        let parent = self.get_view_parent();
        let operations = self.pool.list_operations().map(|(_, signed)| Item::Governance(Arc::clone(signed)));
        let readmission = operations.filter(|item| parent.id != base.id && item.is_readmission_from(&parent.id)).last();
        // The items of the abandoned blocks return to the pool once this block is the tip, and fill the next one.
        let block = Block::build(&self.context, parent, self.view, readmission);
        Some(Block { justification: Some(Box::new(justification)), ..block })
    }

    /// Before format 5 a block must fit one pass, so operations that are large together go into separate blocks.
    fn limit_operations(&self, block: Block) -> Block {
        if self.get_final_state().registry.get_format() >= FleetFormat::V5 {
            return block;
        }
        let mut byte_count = 0;
        let items = Vec::from_iter(block.items.iter().filter(|item| {
            if !matches!(item, Item::Governance(_) | Item::ConfirmedGovernance(..)) {
                return true;
            }
            let is_first = byte_count == 0;
            byte_count += codec::get_encoded_size(*item);
            is_first || byte_count <= MAX_CHUNK_BYTES
        }));
        if items.len() == block.items.len() {
            return block;
        }
        Block::build(&self.context, self.tree.get_tip(), self.view, items.into_iter().cloned())
    }

    fn create_heartbeat(&self, now: MissionTime, source: Proposer, silent_proposers: Vec<Proposer>) -> Heartbeat {
        let time = self.heartbeats.get_time(source).map_or(now, |last| last.add_ms(1).max(now));
        Heartbeat { source, time, silent_proposers }
    }

    fn send_heartbeat(&mut self, source: Proposer) {
        let registry = self.get_proposer_registry();
        let mut silent_proposers = Vec::new();
        if self.config.node.is_center() {
            silent_proposers =
                self.heartbeats.list_silent_on_wan(self.now, self.schedule.listening_since, registry, self.view);
            silent_proposers.retain(|&proposer| proposer != source);
        }
        let is_candidate = Proposer::list_candidates(registry, self.view).any(|candidate| candidate == source);
        // A report of silence stands until a later heartbeat withdraws it.
        let is_reporting = !silent_proposers.is_empty() || self.heartbeats.is_reporting_silence(source);
        if (is_candidate || is_reporting) && !self.vote_state.is_rejoining {
            self.sign_proposal(Proposal::Heartbeat(self.create_heartbeat(self.now, source, silent_proposers)));
        }
    }

    /// Signs with the keys that the tip names, which during a rotation are not yet those of the final head.
    fn sign_proposal(&mut self, proposal: Proposal) {
        let parent = match &proposal {
            Proposal::Block(block) => self.tree.get_parent(&block.parent_hash),
            Proposal::Heartbeat(_) => Some(self.tree.get_tip()),
        };
        if let Some(signer) = parent.and_then(|parent| self.find_signer(&parent.state.registry)) {
            let signature = signer.sign_bls(&proposal.compute_message(&self.context));
            self.receive_proposal(proposal, Authorization::Node(signature));
        }
    }

    fn receive_proposal(&mut self, proposal: Proposal, authorization: Authorization) -> bool {
        let outcome = match proposal {
            Proposal::Block(block) => self.receive_block(&Arc::new(SignedBlock { block, authorization })),
            Proposal::Heartbeat(heartbeat) => {
                self.receive_heartbeat(&Arc::new(SignedHeartbeat { heartbeat, authorization }))
            }
        };
        if let Err(error) = &outcome {
            tracing::warn!(node = %self.config.node, %error, "rejected a local root proposal");
        }
        outcome == Ok(Verdict::Accepted)
    }
}
