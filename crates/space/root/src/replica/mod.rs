//! The replica's state and its inputs. The submodules hold one activity each.

mod batch;
mod carriage;
mod catch_up;
mod chain;
mod dispute;
mod endorse;
mod jump;
mod monitor;
mod pacing;
mod parts;
mod peer_heads;
mod plain_witness;
mod probe;
mod propose;
mod readiness;
mod readmit;
mod receive;
mod recover;
mod report;
mod send;
mod view_base;
mod vote;

pub(crate) use plain_witness::PlainBranches;
pub use propose::{Proposal, ProposalError};

use crate::{
    BlockError, Complaint, DurableState, Equivocation, Item, Parent, Proposer, ReplicaConfig, SessionKind,
    SignedLockReport, SignedReport, StoredState, Tuning, ViewCertificate,
    chunk_transfer::IncomingTransfer,
    denial_table::DenialTable,
    get_first_view,
    heartbeat::HeartbeatTable,
    message_transfer::IncomingParts,
    pool::Pool,
    safety::VoteState,
    session::Session,
    summary::Progress,
    tree::BlockTree,
    votes::{PHASE_COUNT, VoteTable},
};
use monitor::Monitor;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use propose::Schedule;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// Peers toward which no transmitter is up. Beyond this count the least recently active is forgotten.
const MAX_CLOSED_SESSION_COUNT: usize = 8;

/// What became of an input.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Verdict {
    Accepted,
    /// It is known, obsolete or of no use here.
    Ignored,
    /// It depends on something that has not arrived.
    Deferred,
    Invalid(BlockError),
}

/// Whether a replica signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum VotingStatus {
    /// A gateway, or a satellite whose keys are not in the registry.
    Relaying,
    /// Its key is registered, and waits for its admission. It takes commands, and signs no vote.
    Candidate,
    /// No peer has yet confirmed that the disk is current.
    Starting,
    /// Waits for its rejoin request to become final.
    Rejoining,
    /// Also waits for that, but governance lets it vote meanwhile.
    Readmitted,
    Voting,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    pub voting_status: VotingStatus,
    pub committee_epoch: u32,
    pub view: View,
    pub proposer: Proposer,
    pub final_height: u64,
    /// The height of the highest block with a prepare certificate.
    pub certified_height: u64,
    pub tip_height: u64,
    /// The height of the highest block with a witness certificate, or else of the final head.
    pub witnessed_height: u64,
    /// The blocks in memory, on all branches.
    pub block_count: usize,
    pub pending_item_count: usize,
    /// The satellites with a vote for a block above the final head, of which a quorum finalizes the next one.
    pub commit_vote_count: usize,
    /// The satellites with a vote for a block above the certified one.
    pub prepare_vote_count: usize,
    pub is_complaining: bool,
    /// Views entered since the start of this replica.
    pub view_change_count: u64,
    pub invalid_message_count: u64,
}

/// One node's part in the root chain. The crate documentation says how to drive it.
#[derive(Clone)]
pub struct Replica {
    config: ReplicaConfig,
    context: CryptoContext,
    verifier: RootVerifier,
    /// The time of the input that is being handled.
    now: MissionTime,
    /// The signer whose keys vote under the final registry, or else the one whose keys are a candidate.
    signer: Option<Arc<dyn Signer>>,

    tree: BlockTree,
    /// The highest prepare certificate above the final head, and its block.
    prepare_certificate: Option<(BlockId, Arc<QuorumCertificate>)>,
    /// The highest block above the final head with a witness certificate.
    witnessed: Option<(BlockId, Arc<WitnessedBlock>)>,
    view: View,
    /// Absent if the view is the first, or if the final head is in it.
    view_certificate: Option<Arc<ViewCertificate>>,
    vote_state: VoteState,
    /// The locks that governance has assigned. They apply while the satellite is readmitted.
    adopted_locks: Vec<crate::CheckpointLock>,

    /// By [`Phase`].
    votes: [VoteTable; PHASE_COUNT],
    /// How many votes have ever entered `votes`.
    vote_count: u64,
    /// The phase and voter of the last of those, oldest first.
    recent_votes: VecDeque<(Phase, NodeId)>,
    complaints: BTreeMap<Complaint, BTreeMap<NodeId, BlsSignature>>,
    /// The reports of the current view.
    reports: BTreeMap<NodeId, SignedReport>,
    equivocation: Option<Arc<Equivocation>>,
    /// The newest of each satellite.
    lock_reports: BTreeMap<NodeId, Arc<SignedLockReport>>,
    /// For the undecided tails of the final head.
    denials: BTreeMap<LogId, DenialTable>,
    /// The same by signer, for the tails of a committee without endorsers.
    plain_denials: BTreeMap<LogId, BTreeMap<NodeId, Arc<SignedPlainDenial>>>,
    heartbeats: HeartbeatTable,
    pool: Pool,
    /// Submitted anchors that depend on a later final head, oldest first.
    early_items: VecDeque<Item>,
    /// Verified committee changes that precede the jump to their head, in ascending order of epoch.
    early_handovers: Vec<Handover>,
    /// The chunks of the next jump, from any number of passes. All unauthenticated peers are one supplier.
    chunk_store: ChunkStore<Option<NodeId>>,
    unauthenticated_transfer: Option<IncomingTransfer>,
    /// The same for the parts of large messages, which outlast a jump.
    part_store: ChunkStore<Option<NodeId>>,
    unauthenticated_parts: Option<IncomingParts>,

    sessions: BTreeMap<NodeId, Session>,
    /// Increases whenever there may be something new to send.
    revision: u64,
    needs_sync: bool,
    needs_certificate_check: bool,
    /// Whether an input may have changed the parent of the view's first block.
    needs_base_check: bool,
    has_exchanged_state: bool,
    rejoin_nonce: [u8; 16],
    /// See [`Self::enable_old_disk_marker`].
    is_old_disk_marker_enabled: bool,
    /// The requests of the current rejoin keep earlier orders valid.
    has_old_disk_marker: bool,
    /// When a withheld vote is signed at the latest.
    vote_deadline: Option<MissionTime>,
    /// The final head at the last timeout, and the time of the first timeout with that head.
    observed_head: (crate::Position, MissionTime),
    schedule: Schedule,
    /// Only satellites have one.
    monitor: Option<Monitor>,
    /// `config.plan` with the planners' changes, if there are any.
    changed_plan: Option<Arc<ContactPlan>>,
    view_change_count: u64,
    invalid_message_count: u64,
}

impl Replica {
    /// A stored state that fails verification counts as lost.
    pub fn new(config: ReplicaConfig, stored: StoredState, now: MissionTime) -> Self {
        let mut replica = Self::create_at_genesis(config.clone(), now);
        let is_lost = match stored {
            StoredState::Provisioned => false,
            StoredState::Lost => true,
            StoredState::Restored(state) => match replica.restore_state(state) {
                Ok(()) => false,
                Err(error) => {
                    tracing::error!(node = %config.node, %error, "discarding the stored root state");
                    replica = Self::create_at_genesis(config, now);
                    true
                }
            },
        };
        if is_lost || replica.vote_state.is_rejoining {
            replica.begin_rejoin();
        }
        replica.apply_registry();
        replica.advance_state();
        replica
    }

    fn create_at_genesis(config: ReplicaConfig, now: MissionTime) -> Self {
        let verifier = RootVerifier::new(&config.genesis, Arc::clone(&config.scheme));
        Self {
            context: verifier.get_context().clone(),
            verifier,
            now,
            signer: None,
            tree: BlockTree::new(Arc::new(config.genesis.create_snapshot())),
            prepare_certificate: None,
            witnessed: None,
            view: get_first_view(&config.genesis.registry),
            view_certificate: None,
            vote_state: VoteState::default(),
            adopted_locks: Vec::new(),
            votes: Default::default(),
            vote_count: 0,
            recent_votes: VecDeque::new(),
            complaints: BTreeMap::new(),
            reports: BTreeMap::new(),
            equivocation: None,
            lock_reports: BTreeMap::new(),
            denials: BTreeMap::new(),
            plain_denials: BTreeMap::new(),
            heartbeats: HeartbeatTable::default(),
            pool: Pool::default(),
            early_items: VecDeque::new(),
            early_handovers: Vec::new(),
            chunk_store: ChunkStore::default(),
            unauthenticated_transfer: None,
            part_store: ChunkStore::with_limit(parts::MAX_STORED_PART_BYTES),
            unauthenticated_parts: None,
            sessions: BTreeMap::new(),
            revision: 0,
            needs_sync: false,
            needs_certificate_check: false,
            needs_base_check: false,
            has_exchanged_state: false,
            rejoin_nonce: [0; 16],
            is_old_disk_marker_enabled: false,
            has_old_disk_marker: false,
            vote_deadline: None,
            observed_head: Default::default(),
            schedule: Schedule::new(now),
            monitor: None,
            changed_plan: None,
            view_change_count: 0,
            invalid_message_count: 0,
            config,
        }
    }

    /// Reports that the transmitter toward `peer` is up.
    pub fn open_session(&mut self, now: MissionTime, peer: NodeId, kind: SessionKind) {
        self.set_time(now);
        let session = self.sessions.entry(peer).or_default();
        if session.kind.is_some() {
            session.close();
        }
        session.open(now, kind);
    }

    /// Reports that the transmitter toward `peer` is down. Messages from `peer` are still handled.
    pub fn close_session(&mut self, peer: NodeId) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.close();
        }
        self.evict_closed_session();
    }

    /// Adds an item from a validator or an operator. Returns whether it is valid and new.
    pub fn submit_item(&mut self, now: MissionTime, item: Item) -> bool {
        self.set_time(now);
        let revision = self.revision;
        let verdict = self.receive_item(&item);
        match &verdict {
            Verdict::Invalid(error) => tracing::warn!(node = %self.config.node, %error, "rejected a root item"),
            Verdict::Deferred => self.defer_item(item),
            Verdict::Accepted => self.suppress_echo(item, revision),
            Verdict::Ignored => {}
        }
        self.advance_state();
        verdict == Verdict::Accepted
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn get_deadline(&self) -> MissionTime {
        let sessions = self.sessions.values().filter_map(Session::get_deadline);
        let monitor = self.monitor.as_ref().map(Monitor::get_deadline);
        let timers = sessions.chain(monitor).chain(self.vote_deadline).chain(self.get_readiness_deadline());
        timers.fold(self.schedule.get_deadline(), MissionTime::min)
    }

    pub fn handle_timeout(&mut self, now: MissionTime) {
        self.set_time(now);
        self.expire_complaints();
        self.apply_expired_batches();
        self.handle_session_timeouts();
        self.advance_state();
    }

    /// Returns the state if it has changed. The driver must sync it before it sends any message that it polls later;
    /// otherwise a restarted satellite could sign a conflict.
    #[must_use]
    pub fn take_durable_state(&mut self) -> Option<Arc<DurableState>> {
        std::mem::take(&mut self.needs_sync).then(|| Arc::new(self.create_durable_state()))
    }

    /// Replaces the plan from which deadlines are computed. `changed_plan`, which a planner may have forged, can only
    /// postpone them, by a bounded time.
    pub fn set_plan(&mut self, base_plan: Arc<ContactPlan>, changed_plan: Option<Arc<ContactPlan>>) {
        self.config.plan = base_plan;
        self.changed_plan = changed_plan;
        self.apply_registry();
    }

    /// Replaces the local timing, from the next input on.
    pub fn set_tuning(&mut self, tuning: Tuning) {
        self.config.tuning = tuning;
        self.apply_registry();
    }

    pub fn get_context(&self) -> &CryptoContext {
        &self.context
    }

    /// Returns the final head. The pointer changes exactly when the head does.
    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        self.tree.get_snapshot()
    }

    /// Returns the highest block above the final head with a witness certificate. The pointer changes exactly when it does.
    pub fn get_witnessed_block(&self) -> Option<&Arc<WitnessedBlock>> {
        self.witnessed.as_ref().map(|(_, block)| block)
    }

    /// Returns whether satellites can witness-vote for the next block: the view is the first or has a certified block.
    pub fn is_view_witnessable(&self) -> bool {
        self.has_witness_votes() && !self.get_justified_base().is_before_view_change(self.view)
    }

    pub fn get_final_state(&self) -> &RootState {
        &self.get_snapshot().state
    }

    /// Never decreases. The empty blocks that finalize a committee change do not count.
    pub fn get_final_height(&self) -> u64 {
        self.tree.get_root().id.height
    }

    /// Lists the fork evidence that is not final yet.
    pub fn list_pending_evidence(&self) -> impl Iterator<Item = &Arc<ForkEvidence>> {
        self.pool.list_keyed_items().filter_map(|(_, item)| match item {
            Item::Evidence(evidence) => Some(evidence),
            _ => None,
        })
    }

    /// Lists the certificates of the pending anchors of `log`, on every branch, and that of the tip.
    pub fn list_pending_certificates(&self, log: LogId) -> impl Iterator<Item = &AnchorCertificate> {
        let tip = self.tree.get_tip().state.chain.logs.get(&log).and_then(|state| state.certificate.as_ref());
        self.pool.list_certificates(log).chain(tip)
    }

    /// Lists the blocks above the final head up to the tip, lowest first, each with the time of its arrival.
    pub fn list_tip_chain(&self) -> impl DoubleEndedIterator<Item = (Parent<'_>, MissionTime)> {
        self.tree.get_tip_chain().iter().map(|node| (node.as_parent(), node.arrival))
    }

    /// Returns the block that this replica votes for, forwards and extends.
    pub fn get_tip(&self) -> Parent<'_> {
        self.tree.get_tip()
    }

    /// Lists each satellite's newest known vote in `phase`.
    pub fn list_newest_votes(&self, phase: Phase) -> impl Iterator<Item = &Vote> {
        self.get_votes(phase).list_votes()
    }

    pub fn list_checkpoint_locks(&self) -> impl Iterator<Item = &crate::CheckpointLock> {
        self.vote_state.witness.locks.values()
    }

    /// False for a readmitted satellite too: its incarnation is still the one whose state it lost.
    pub fn is_voting(&self) -> bool {
        self.get_voting_status() == VotingStatus::Voting
    }

    pub fn get_view(&self) -> View {
        self.view
    }

    pub fn get_status(&self) -> Status {
        let count_votes = |phase| self.get_votes(phase).list_votes_above(self.get_certified(phase).into()).count();
        Status {
            voting_status: self.get_voting_status(),
            committee_epoch: self.get_epoch(),
            view: self.view,
            proposer: self.get_proposer(),
            final_height: self.get_final_height(),
            certified_height: self.get_certified(Phase::Prepare).height,
            tip_height: self.tree.get_tip().id.height,
            witnessed_height: self.get_certified(Phase::Witness).height,
            block_count: self.tree.list_nodes().len(),
            pending_item_count: self.pool.count_items(),
            commit_vote_count: count_votes(Phase::Commit),
            prepare_vote_count: count_votes(Phase::Prepare),
            is_complaining: self.monitor.as_ref().is_some_and(|monitor| monitor.is_complaining),
            view_change_count: self.view_change_count,
            invalid_message_count: self.invalid_message_count,
        }
    }

    /// Does everything that the last input has made possible.
    fn advance_state(&mut self) {
        loop {
            let revision = self.revision;
            self.check_deadlines();
            self.form_certificates();
            self.advance_rejoin();
            self.advance_readmission();
            self.update_view_base();
            self.sign_report();
            self.sign_lock_report();
            self.advance_disputes();
            self.advance_readiness();
            self.run_proposer();
            self.cast_votes();
            if self.revision == revision {
                break;
            }
        }
    }

    fn set_time(&mut self, now: MissionTime) {
        if now < self.now {
            self.sessions.values_mut().for_each(|session| session.clamp_times(now));
            self.heartbeats.clamp_arrivals(now);
            self.schedule.clamp_times(now);
            self.pool.clamp_times(now);
            self.monitor.iter_mut().for_each(|monitor| monitor.clamp_times(now));
            self.vote_deadline = self.vote_deadline.min(Some(now));
        }
        self.now = now;
    }

    fn evict_closed_session(&mut self) {
        let closed = || self.sessions.iter().filter(|(_, session)| session.kind.is_none());
        if closed().count() > MAX_CLOSED_SESSION_COUNT
            && let Some((&peer, _)) = closed().min_by_key(|(_, session)| session.last_activity)
        {
            self.sessions.remove(&peer);
        }
    }

    pub fn get_voting_status(&self) -> VotingStatus {
        match () {
            () if self.signer.is_none() || !self.config.node.is_satellite() => VotingStatus::Relaying,
            () if !self.has_voting_key() && !self.vote_state.is_rejoining => VotingStatus::Candidate,
            () if !self.has_voting_key() || self.vote_state.is_suspended() => VotingStatus::Rejoining,
            () if self.vote_state.is_readmitted => VotingStatus::Readmitted,
            () if !self.has_exchanged_state => VotingStatus::Starting,
            () => VotingStatus::Voting,
        }
    }

    /// Returns whether `signer`, which must exist, has a member's keys and not a candidate's.
    fn has_voting_key(&self) -> bool {
        let candidate_key = self.get_committee().get_candidate_keys(self.config.node).map(|keys| keys.ed25519);
        candidate_key.is_none() || candidate_key != self.signer.as_ref().map(|signer| signer.get_ed25519_key())
    }

    fn get_voting_signer(&self) -> Option<Arc<dyn Signer>> {
        let signer = self.signer.clone()?;
        matches!(self.get_voting_status(), VotingStatus::Voting | VotingStatus::Readmitted).then_some(signer)
    }

    fn get_epoch(&self) -> u32 {
        self.tree.get_root().id.committee_epoch
    }

    fn get_committee(&self) -> &Committee {
        &self.get_final_state().registry.committee
    }

    pub fn get_proposer(&self) -> Proposer {
        Proposer::select(self.get_proposer_registry(), self.view)
    }

    /// Governance can change the proposers in any block, so the parent of the next block decides who proposes it. That
    /// is the tip, unless the view must start from its base.
    fn get_proposer_registry(&self) -> &Registry {
        let parent = if self.needs_reports() { self.get_view_parent() } else { self.tree.get_tip() };
        &parent.state.registry
    }

    fn has_witness_votes(&self) -> bool {
        self.get_committee().has_witness_votes()
    }

    fn get_witness_certificate(&self) -> Option<&QuorumCertificate> {
        self.get_witnessed_block()?.head.certificate.as_ref()
    }

    fn get_lock_rule(&self) -> LockRule {
        if self.has_witness_votes() { LockRule::Unlock } else { self.config.genesis.registry.parameters.lock_rule }
    }

    /// Returns the window of the final head, which no chain's window exceeds.
    fn get_block_window(&self) -> u64 {
        crate::quota::get_block_window(self.get_final_state())
    }

    fn get_votes(&self, phase: Phase) -> &VoteTable {
        &self.votes[phase as usize]
    }

    /// Returns the highest block that is known to have a quorum in `phase`.
    pub fn get_certified(&self, phase: Phase) -> BlockId {
        match (phase, &self.prepare_certificate, &self.witnessed) {
            (Phase::Prepare, Some((block, _)), _) | (Phase::Witness, _, Some((block, _))) => *block,
            _ => self.tree.get_root().id,
        }
    }

    fn get_progress(&self) -> Progress {
        Progress {
            committee_epoch: self.get_epoch(),
            view: self.view,
            registry_hash: self.get_final_state().registry.get_hash(),
            head: self.get_certified(Phase::Commit).into(),
            certified: self.get_certified(Phase::Prepare).into(),
            tip: self.tree.get_tip().id.into(),
            has_equivocation: self.equivocation.is_some(),
        }
    }
}
