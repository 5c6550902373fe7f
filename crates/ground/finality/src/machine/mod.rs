//! The state machine that joins anchoring, root heads, fork detection and command release.

mod anchoring;
mod branches;
mod checkpoint;
mod governance;
mod later_logs;
mod outcome_requests;
mod plan_changes;
mod witnessed;

pub use anchoring::AnchorLimit;

use crate::{
    CommandHistory, CommandIndex, PendingOperations, Prover, RootKnowledge,
    anchor_pool::AnchorPool,
    commands::{BundleSource, CommandTracker, prioritize_cancellations},
    fork_detector::ForkDetector,
    gateway_entries::GatewayEntryTracker,
};
use anchoring::Round;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_index::Index;
use orbital_merkle::MerkleError;
use orbital_protocol::*;
use std::{io, sync::Arc};

/// Between the validators of one log, over an authenticated channel.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Share { statement: AnchorStatement, signature: BlsSignature },
    Certificate(CheckpointCertificate),
    Evidence(Box<ForkEvidence>),
    Revocation(SignedGovernance),
}

#[derive(Default)]
#[must_use]
pub struct Effects {
    /// Each goes to one other validator of the log, or to all.
    pub peer_messages: Vec<(Option<ValidatorId>, PeerMessage)>,
    /// Each goes to every reachable gateway.
    pub gateway_messages: Vec<ToGateway>,
    /// Store its [`RootKnowledge`]; nothing has to wait for that.
    pub new_prover: Option<Arc<Prover>>,
}

/// How the local log relates to the root's newest anchor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BranchStatus {
    Matching,
    /// The anchor is larger than the local log. Fetching the rest shows whether they agree.
    Behind,
    /// The local branch has lost: set it aside and fetch the anchored one.
    Diverged,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FinalityError {
    #[error("{0} is unknown, or is not the log of this validator")]
    UnknownLog(LogId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error(transparent)]
    Governance(#[from] GovernanceError),
    /// The input is recorded, and the step that failed is retried with later inputs.
    #[error("cannot read the log: {0}")]
    Storage(#[from] MerkleError),
}

pub struct Finality {
    log: LogId,
    verifier: RootVerifier,
    signer: Arc<dyn Signer>,
    /// `None` if the key is not in the log's validator set; then it signs nothing.
    validator: Option<ValidatorId>,
    prover: Arc<Prover>,
    branch_status: BranchStatus,
    size: u64,
    last_entry_time: MissionTime,
    /// When this machine first saw the log. No earlier time counts as a wait for the mirrors.
    first_commit_time: Option<MissionTime>,
    last_commit_time: MissionTime,
    last_input_time: MissionTime,
    closing_size: Option<u64>,
    receipt: Option<Receipt>,
    anchors: AnchorPool,
    round: Option<Round>,
    anchor_limit: AnchorLimit,
    durable_size: u64,
    due_size: u64,
    detector: ForkDetector,
    commands: CommandTracker,
    later_log_progress: later_logs::LaterLogProgress,
    gateway_entries: GatewayEntryTracker,
    /// Holds the tables of `commands` and `command_index`.
    index: Index,
    command_index: CommandIndex,
    governance: PendingOperations,
    operation_indexes: governance::OperationIndexes,
    /// The changes in this log that are in force.
    plan_changes: PlanChangeSet,
    deferred_plan_changes: plan_changes::DeferredPlanChanges,
    plan_authority: plan_changes::AuthoritySequences,
    effects: Effects,
}

impl Finality {
    /// Starts with an empty log. `knowledge` is stored or verified state; `verifier` has verified its handovers.
    pub fn new(
        verifier: RootVerifier,
        signer: Arc<dyn Signer>,
        log: LogId,
        knowledge: RootKnowledge,
    ) -> Result<Self, FinalityError> {
        let prover =
            Prover::new(verifier.get_context().genesis_hash, log, knowledge).ok_or(FinalityError::UnknownLog(log))?;
        let mut anchors = AnchorPool::default();
        anchors.set_final_size(prover.log_state.get_size());
        let registries = [verifier.get_genesis_registry(), &prover.knowledge.snapshot.state.registry];
        let key_history = PrincipalKeyHistory::from_registries(registries);
        let index = Index::default();
        Ok(Self {
            log,
            deferred_plan_changes: Default::default(),
            plan_authority: Default::default(),
            operation_indexes: Default::default(),
            plan_changes: PlanChangeSet::new(&prover.knowledge.snapshot.state.registry),
            governance: PendingOperations::new(verifier.get_context().clone(), prover.knowledge.snapshot.clone()),
            verifier,
            validator: prover.validators.find_validator(&signer.get_ed25519_key()),
            signer,
            branch_status: BranchStatus::Behind,
            prover: Arc::new(prover),
            size: 0,
            last_entry_time: MissionTime::ZERO,
            first_commit_time: None,
            last_commit_time: MissionTime::ZERO,
            last_input_time: MissionTime::ZERO,
            closing_size: None,
            receipt: None,
            anchors,
            round: None,
            anchor_limit: AnchorLimit::Unlimited,
            durable_size: u64::MAX,
            due_size: 0,
            detector: ForkDetector::default(),
            commands: CommandTracker::new(&index, key_history),
            later_log_progress: Default::default(),
            gateway_entries: GatewayEntryTracker::default(),
            command_index: CommandIndex::new(&index),
            index,
            effects: Effects::default(),
        })
    }

    pub fn poll_effects(&mut self) -> Effects {
        prioritize_cancellations(&mut self.effects.gateway_messages);
        let mut effects = std::mem::take(&mut self.effects);
        self.remove_withheld_commands(&mut effects.gateway_messages);
        effects
    }

    /// Returns the usage if it may have changed since the last call.
    pub fn poll_cancellation_usage(&mut self) -> Option<crate::CancellationUsage> {
        self.commands.poll_cancellation_usage()
    }

    /// Returns the index of the first cancellation that [`Self::list_gateway_messages`] omits until a receipt covers it. A
    /// client may hold one, which a restart of this validator has lost. A log that acknowledges nothing gets no new receipt.
    pub fn find_awaiting_cancellation(&self, view: &dyn LogView) -> Option<u64> {
        let source = BundleSource { view, prover: &self.prover, receipt: self.get_usable_receipt() };
        self.commands.find_awaiting_cancellation(&source).filter(|_| self.is_anchoring())
    }

    pub fn get_prover(&self) -> &Arc<Prover> {
        &self.prover
    }

    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        &self.prover.knowledge.snapshot
    }

    pub fn get_branch_status(&self) -> BranchStatus {
        if self.prover.log_state.get_size() == 0 { BranchStatus::Matching } else { self.branch_status }
    }

    /// Returns the size of the newest certified anchor, final or not.
    pub fn get_anchored_size(&self) -> u64 {
        self.anchors.get_anchored_size()
    }

    /// Returns the size of the root's anchor, or of a larger verified certificate that the log has not confirmed.
    pub fn get_certified_size(&self) -> u64 {
        let held_size = self.detector.get_largest().map_or(0, |certificate| certificate.get_checkpoint().size);
        held_size.max(self.prover.get_root_final_size())
    }

    pub fn get_command_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>> {
        self.command_index.get_history(command)
    }

    /// Selects among the entries below the largest final anchor that the log holds.
    pub fn list_indexed_orders(&self, selection: ledger::OrderSelection) -> io::Result<ledger::IndexedOrders> {
        let record = self.prover.knowledge.matching_record.as_ref();
        self.command_index.list_orders(selection, record.map_or(0, |proof| proof.record.checkpoint.size).min(self.size))
    }

    pub fn list_overlapping_indexes(&self, query: ledger::OverlapQuery) -> io::Result<Vec<u64>> {
        self.command_index.list_overlapping_indexes(query)
    }

    /// See [`CommandIndex::list_governance_indexes`].
    pub fn list_governance_indexes(&self, skip_count: usize, max_count: usize) -> io::Result<Vec<u64>> {
        self.command_index.list_governance_indexes(skip_count, max_count)
    }

    /// Reports that the log now has `size` entries, the last ordered at `last_entry_time`.
    /// `control_leaves` are the new leaves for which [`Entry::is_control`] holds, with their indexes.
    pub fn handle_commit(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        size: u64,
        last_entry_time: MissionTime,
        control_leaves: &[(u64, Leaf)],
    ) -> Result<(), FinalityError> {
        self.size = size;
        self.last_entry_time = last_entry_time;
        self.first_commit_time.get_or_insert(now);
        self.last_commit_time = now;
        let prover = Arc::clone(&self.prover);
        for (index, leaf) in control_leaves {
            self.command_index.add_leaf(&self.verifier, &prover.knowledge.snapshot.state.registry, *index, leaf);
            match &leaf.entry {
                Entry::Closing => (self.closing_size, self.round) = (Some(index + 1), None),
                Entry::Governance(governance) => {
                    self.remove_voided_plan_changes(&governance.operation);
                    self.add_governance(*index, governance);
                }
                Entry::PlanChange(signed) => self.add_plan_change(now, *index, signed),
                _ => {
                    let registry = &prover.knowledge.snapshot.state.registry;
                    // An anchored entry comes from a replay or a catch-up, and other validators have proven it.
                    if *index >= prover.log_state.get_size() {
                        self.gateway_entries.add_leaf(*index, leaf);
                    }
                    self.commands.add_entry(&self.verifier, registry, now, *index, leaf);
                }
            }
        }
        if self.branch_status == BranchStatus::Behind {
            self.compare_with_root(view, now)?;
        } else if control_leaves.first().is_some_and(|(index, _)| *index < prover.get_root_final_size()) {
            self.release_commands(view, now)?;
        }
        self.match_witnessed_anchor(view, now)?;
        if !control_leaves.is_empty() {
            let previous_index = self.commands.get_first_awaiting_index();
            self.resume_deferred_commands(view, now);
            if let Some(index) = self.commands.get_first_awaiting_index().filter(|index| Some(*index) != previous_index)
            {
                self.release_commands_from(view, now, index)?;
            }
        }
        if control_leaves.iter().any(|(_, leaf)| matches!(leaf.entry, Entry::Command(_))) {
            self.plan_round(view)?;
        }
        self.prove_gateway_entries(view)?;
        self.handle_timeout(view, now)
    }

    /// Reports a verified receipt for the local log, within the reported size.
    pub fn handle_receipt(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        receipt: Receipt,
    ) -> Result<(), FinalityError> {
        if self.receipt.as_ref().is_some_and(|known| known.checkpoint.size >= receipt.checkpoint.size) {
            return Ok(());
        }
        self.receipt = Some(receipt);
        self.compare_held_certificates(view)?;
        if let Some(first_index) = self.commands.get_first_awaiting_index() {
            self.release_commands_from(view, now, first_index)?;
        }
        Ok(())
    }

    pub fn handle_peer_message(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        sender: ValidatorId,
        message: PeerMessage,
    ) -> Result<(), FinalityError> {
        match message {
            PeerMessage::Share { statement, signature } => self.add_peer_share(view, sender, statement, signature)?,
            PeerMessage::Certificate(certificate) => {
                // Only the side with the longer branch can build evidence, so let the sender compare too.
                if matches!(certificate, CheckpointCertificate::Anchor(_))
                    && certificate.get_checkpoint().size > self.size
                {
                    self.send_receipt(sender);
                }
                self.handle_certificate(view, certificate)?;
            }
            PeerMessage::Evidence(evidence) => self.handle_evidence(*evidence)?,
            PeerMessage::Revocation(signed) => self.handle_revocation(&signed)?,
        }
        self.handle_timeout(view, now)
    }

    /// Takes a root head from any source. One that is not newer is ignored.
    pub fn handle_snapshot(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        snapshot: Arc<RootSnapshot>,
    ) -> Result<(), FinalityError> {
        if !snapshot.is_newer_than(self.get_snapshot()) {
            return Ok(());
        }
        self.verifier.verify_snapshot(&snapshot)?;
        let registry = snapshot.state.registry.clone();
        let has_new_registry = registry != self.get_snapshot().state.registry;
        if registry.governance_keys != self.get_snapshot().state.registry.governance_keys {
            self.operation_indexes.mark_unchecked();
        }
        let previous_size = self.prover.log_state.get_size();
        let anchor_size = snapshot.state.chain.logs.get(&self.log).map_or(0, LogState::get_size);
        let mut knowledge = RootKnowledge { snapshot, ..self.prover.knowledge.clone() };
        knowledge.witnessed_anchor.take_if(|anchor| anchor.get_size() <= anchor_size);
        self.set_knowledge(knowledge)?;
        let has_new_anchor = self.prover.log_state.get_size() > previous_size;
        self.branch_status = BranchStatus::Behind;
        let is_new_boundary = self.anchors.set_final_size(self.prover.log_state.get_size());
        if has_new_registry {
            self.update_key_history(&registry);
        }
        self.governance.set_head(Arc::clone(self.get_snapshot()));
        self.update_plan_changes(now, has_new_registry);
        if has_new_registry {
            let pending = self.governance.list_operations().cloned().map(ToGateway::Governance);
            self.effects.gateway_messages.extend(pending);
            self.commands.reauthorize_commands(view, self.verifier.get_context(), &registry)?;
        }
        self.compare_with_root(view, now)?;
        if is_new_boundary {
            self.send_anchors(view, 0, 1)?;
        }
        // A gateway merges anchors during a long outage, and may have lost the boundary that has just become final.
        if self.is_anchoring() && has_new_anchor {
            let merged = self.anchors.read_merged_anchor(view)?;
            self.effects.gateway_messages.extend(merged.map(ToGateway::Anchor));
        }
        if is_new_boundary || has_new_registry || !self.is_anchoring() {
            self.round = None;
        }
        self.handle_timeout(view, now)
    }

    /// Lists what a validator that has just connected may have missed.
    pub fn list_peer_messages(&self) -> Vec<PeerMessage> {
        let anchors = self.anchors.list_certificates().cloned().map(CheckpointCertificate::Anchor);
        let certificates = anchors.chain(self.receipt.clone().map(CheckpointCertificate::Receipt));
        let is_suspended = self.anchor_limit == AnchorLimit::Suspended;
        let certificates = certificates.chain(if is_suspended { self.detector.get_largest().cloned() } else { None });
        self.get_pending_evidence()
            .map(PeerMessage::Evidence)
            .into_iter()
            .chain(certificates.map(PeerMessage::Certificate))
            .chain(self.governance.list_revocations().cloned().map(PeerMessage::Revocation))
            .collect()
    }

    /// Lists what a gateway that has just connected may have missed.
    pub fn list_gateway_messages(&self, view: &dyn LogView) -> Result<Vec<ToGateway>, FinalityError> {
        let mut messages: Vec<_> = self.get_pending_evidence().map(ToGateway::Evidence).into_iter().collect();
        let taken_operations = self.commands.key_history.list_operations().map(|(_, signed)| signed);
        messages.extend(taken_operations.chain(self.governance.list_operations()).cloned().map(ToGateway::Governance));
        messages.extend(self.list_head_dependent_messages(view)?);
        let source = BundleSource { view, prover: &self.prover, receipt: self.get_usable_receipt() };
        messages.extend(
            self.commands.list_bundles(&source)?.into_iter().map(|bundle| ToGateway::Command(Box::new(bundle))),
        );
        self.remove_withheld_commands(&mut messages);
        prioritize_cancellations(&mut messages);
        Ok(messages)
    }

    /// Lists what a gateway cannot use while its head is old: the plan changes, and the anchors that are not final.
    pub fn list_head_dependent_messages(&self, view: &dyn LogView) -> Result<Vec<ToGateway>, FinalityError> {
        let anchors = self.anchors.read_anchors(view, 0).take(if self.is_anchoring() { usize::MAX } else { 0 });
        let anchors = anchors.map(|anchor| Ok(ToGateway::Anchor(anchor?)));
        self.list_plan_messages().into_iter().map(Ok).chain(anchors).collect()
    }

    fn get_parameters(&self) -> &Parameters {
        &self.get_snapshot().state.registry.parameters
    }

    /// Returns the evidence of a fork, until the root has it.
    pub fn get_pending_evidence(&self) -> Option<Box<ForkEvidence>> {
        if matches!(self.prover.log_state.status, EpochStatus::Forked { .. }) {
            return None;
        }
        self.prover.knowledge.evidence.as_deref().cloned().map(Box::new)
    }

    fn get_usable_receipt(&self) -> Option<&Receipt> {
        if self.get_branch_status() == BranchStatus::Matching { self.receipt.as_ref() } else { None }
    }

    fn is_anchoring(&self) -> bool {
        self.prover.is_acknowledging() && self.branch_status != BranchStatus::Diverged
    }

    fn check_log(&self, log: LogId) -> Result<(), FinalityError> {
        if log == self.log { Ok(()) } else { Err(FinalityError::UnknownLog(log)) }
    }

    fn is_local_checkpoint(&self, view: &dyn LogView, checkpoint: &Checkpoint) -> Result<bool, MerkleError> {
        Ok(checkpoint.size <= self.size && Checkpoint::read(view, self.log, checkpoint.size)? == *checkpoint)
    }

    fn set_knowledge(&mut self, knowledge: RootKnowledge) -> Result<(), FinalityError> {
        let prover = Prover::new(self.verifier.get_context().genesis_hash, self.log, knowledge);
        self.prover = Arc::new(prover.ok_or(FinalityError::UnknownLog(self.log))?);
        self.effects.new_prover = Some(self.prover.clone());
        Ok(())
    }

    fn prove_gateway_entries(&mut self, view: &dyn LogView) -> Result<(), FinalityError> {
        let record = self.prover.knowledge.matching_record.as_ref();
        if let Some(record) = record.filter(|record| record.record.checkpoint.size <= self.size) {
            let messages = self.gateway_entries.prove_final_entries(view, record)?;
            self.effects.gateway_messages.extend(messages);
        }
        Ok(())
    }

    fn release_commands(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        let has_premature_expiry = self.commands.has_premature_expiry(now);
        self.commands.update_expiry(now);
        if has_premature_expiry {
            let registry = &self.prover.knowledge.snapshot.state.registry;
            self.commands.reauthorize_commands(view, self.verifier.get_context(), registry)?;
        }
        self.resume_deferred_commands(view, now);
        self.release_commands_from(view, now, 0)
    }

    /// A read error delays only the deferred commands, until the next commit or root head.
    fn resume_deferred_commands(&mut self, view: &dyn LogView, now: MissionTime) {
        let context = self.verifier.get_context();
        let registry = &self.prover.knowledge.snapshot.state.registry;
        if let Err(error) = self.commands.resume_deferred_commands(view, &self.command_index, context, registry, now) {
            tracing::warn!(log = %self.log, %error, "cannot read a deferred command");
        }
    }

    fn release_commands_from(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        first_index: u64,
    ) -> Result<(), FinalityError> {
        let receipt = self.get_usable_receipt().cloned();
        let source = BundleSource { view, prover: &self.prover, receipt: receipt.as_ref() };
        let bundles = self.commands.release_bundles(&source, now, first_index)?;
        self.effects.gateway_messages.extend(bundles.into_iter().map(|bundle| ToGateway::Command(Box::new(bundle))));
        Ok(())
    }
}
