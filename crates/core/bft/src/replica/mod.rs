//! The replica's public interface and state. Each submodule adds one group of rules.

mod durability;
mod fetch;
mod recovery;
mod reports;
mod view_change;
mod voting;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use self::durability::{SafetyState, SyncQueue};
use self::fetch::Fetcher;
use self::recovery::Recovery;
use self::reports::Peer;
use crate::block_store::{BlockStore, Validity};
use crate::pacemaker::Pacemaker;
use crate::tally::Tally;
use crate::{
    Authenticator, Block, BlockId, Certificate, Config, ConfigError, Effect, MemberIndex, Message, Payload, Record,
    ReportKind, Signature, SyncId, ViewCertificate,
};

/// What a replica may currently do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It has not heard from a quorum since its start. It must not answer clients.
    Recovering,
    /// It lacks blocks that were committed before its start. It must not answer clients.
    CatchingUp,
    /// It follows the chain, but does not vote yet.
    Observing,
    Voting,
}

/// A summary of a replica's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub mode: Mode,
    pub view: u64,
    pub leader: Option<MemberIndex>,
    pub committed: BlockId,
    /// The highest block that is known to be committed at any replica.
    pub highest_committed: BlockId,
    /// The current timeout, after backoff.
    pub timeout: Duration,
}

/// The leader's permission to propose one block.
#[derive(Clone, Debug)]
pub struct ProposalSlot<P> {
    pub view: u64,
    pub parent: BlockId,
    /// The uncommitted blocks up to and including `parent`, oldest first.
    pub ancestors: Vec<Arc<Block<P>>>,
}

/// [`Replica::propose`] was called without a [`ProposalSlot`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the replica has no proposal slot")]
pub struct ProposeError;

/// The keys are constant, so they are not part of a replica's hash.
#[derive(Clone)]
struct Keys(Arc<dyn Authenticator>);

impl Hash for Keys {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// The state that a view change discards.
#[derive(Clone, Debug, Default, Hash)]
struct ViewState {
    /// The replica may vote: the view is durable, and a quorum has reported in it.
    is_active: bool,
    /// The leader's first proposal at each buffered height.
    proposals: BTreeMap<u64, BlockId>,
    has_leader_equivocated: bool,
    /// The application has measured that the leader is slow.
    is_leader_slow: bool,
    tally: Tally,
    /// Verified prepare certificates of this view that wait for their blocks.
    certificates: BTreeMap<u64, Certificate>,
    last_prepare_vote: Option<BlockId>,
    last_commit_vote_height: u64,
    /// The replica's complaint, for as long as it complains.
    complaint: Option<Signature>,
    complaint_held_until: Duration,
}

/// One member's state machine. It is `Clone` and `Hash` so that a model checker can explore it.
#[derive(Clone, Hash)]
pub struct Replica<P: Clone> {
    config: Config,
    keys: Keys,
    nonce: u64,
    now: Duration,
    safety: SafetyState,
    syncs: SyncQueue,
    store: BlockStore<P>,
    view_state: ViewState,
    /// The number of views entered since the last commit.
    failed_view_count: u32,
    /// Indexed by member. The replica's own element keeps its initial value.
    peers: Vec<Peer>,
    recovery: Recovery,
    fetcher: Fetcher,
    pacemaker: Pacemaker,
    effects: VecDeque<Effect<P>>,
}

impl<P: Payload> Replica<P> {
    /// Starts a replica from the WAL's `records` and the application's durable position.
    ///
    /// `nonce` is a random number that differs on every start.
    pub fn new(
        now: Duration,
        config: Config,
        authenticator: Arc<dyn Authenticator>,
        nonce: u64,
        records: impl IntoIterator<Item = Record<P>>,
        applied_position: u64,
    ) -> Result<Self, ConfigError> {
        config.check_bounds()?;
        let genesis = Certificate::create_genesis(&config);
        let safety = SafetyState { view: ViewCertificate::default(), lock: genesis.clone() };
        let mut replica = Self {
            keys: Keys(authenticator),
            nonce,
            now,
            syncs: SyncQueue::new(safety.clone()),
            safety,
            store: BlockStore::new(genesis, config.retained_byte_count),
            view_state: ViewState::default(),
            failed_view_count: 0,
            peers: vec![Peer::default(); config.member_count.into()],
            recovery: Recovery::default(),
            fetcher: Fetcher::default(),
            pacemaker: Pacemaker::new(now, &config),
            effects: VecDeque::new(),
            config,
        };
        replica.replay_records(records, applied_position);
        replica.advance_state();
        Ok(replica)
    }

    /// Handles a message from the authenticated `sender`. An invalid message is ignored.
    pub fn handle_message(&mut self, now: Duration, sender: MemberIndex, message: Message<P>) {
        if !self.is_peer(sender) {
            return;
        }
        self.handle_input(now, |replica| match message {
            Message::Proposal { view, block, signature } => replica.handle_proposal(sender, view, block, signature),
            Message::Vote { vote, signature } => replica.handle_vote(sender, vote, signature),
            Message::Report(report) => replica.handle_report(sender, *report),
            Message::Fetch { committed_height, include_lock } => {
                replica.handle_fetch(sender, committed_height, include_lock);
            }
            Message::Certificate(certificate) => drop(replica.handle_certificate(sender, certificate)),
            Message::Block(block) => replica.handle_fetched_block(block),
        });
    }

    /// Call it at [`Self::get_deadline`], after handling the messages that have arrived. An early call is harmless.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.handle_input(now, |replica| {
            let is_validating = replica.store.get_pending_blocks().any(|block| block.validity == Validity::Requested);
            if replica.pacemaker.handle_timeout(replica.now, is_validating || replica.syncs.is_syncing()) {
                replica.retry_requests();
            }
        });
    }

    /// Completes [`Effect::Sync`] `sync_id` and all earlier ones.
    pub fn handle_synced(&mut self, now: Duration, sync_id: SyncId) {
        self.handle_input(now, |replica| replica.complete_syncs(sync_id));
    }

    /// Answers [`Effect::Validate`].
    pub fn handle_validated(&mut self, now: Duration, id: BlockId, is_valid: bool) {
        self.handle_input(now, |replica| {
            if let Some(pending) = replica.store.get_block_mut(&id) {
                pending.validity = if is_valid { Validity::Valid } else { Validity::Invalid };
            }
        });
    }

    /// Answers [`Effect::CatchUp`]: the application is durable up to at least the position of `certificate`.
    pub fn handle_caught_up(&mut self, now: Duration, certificate: Certificate) {
        self.handle_input(now, |replica| replica.start_jump(certificate));
    }

    /// Reports the state of the connection to `peer`. Peers start as connected.
    ///
    /// A closed or refused connection to the leader starts a view change without a timeout.
    pub fn set_peer_connected(&mut self, now: Duration, peer: MemberIndex, is_connected: bool) {
        if self.is_peer(peer) {
            self.handle_input(now, |replica| replica.handle_connection(peer, is_connected));
        }
    }

    /// Sets the arrival time of the oldest uncommitted work.
    ///
    /// An application that judges that age itself passes `now`, and calls [`Self::set_leader_slow`].
    pub fn set_pending_since(&mut self, now: Duration, pending_since: Option<Duration>) {
        self.handle_input(now, |replica| replica.pacemaker.set_pending_since(pending_since));
    }

    /// Keeps the timeout at or above `min_timeout`, which the application derives from measured round trips.
    pub fn set_min_timeout(&mut self, min_timeout: Duration) {
        self.pacemaker.set_min_timeout(min_timeout);
    }

    /// Makes the replica complain while `is_slow`, until the view changes.
    pub fn set_leader_slow(&mut self, now: Duration, is_slow: bool) {
        if self.view_state.is_leader_slow != is_slow {
            self.handle_input(now, |replica| replica.view_state.is_leader_slow = is_slow);
        }
    }

    /// Asks every peer for its state and its votes before the next retry is due. A fetch that started before `cutoff`
    /// moves to another peer.
    pub fn request_retransmission(&mut self, now: Duration, cutoff: Duration) {
        self.handle_input(now, |replica| {
            replica.abandon_slow_fetch(cutoff);
            replica.broadcast_report(ReportKind::Request);
        });
    }

    /// Returns a slot if this replica leads and the pipeline has room. The application decides when to use it.
    pub fn get_proposal_slot(&self) -> Option<ProposalSlot<P>> {
        let (parent, chain) = self.find_proposal_parent()?;
        Some(ProposalSlot { view: self.get_view(), parent, ancestors: self.store.clone_blocks(&chain) })
    }

    /// Proposes `payload`, which must be valid, in the current slot. `position` is the position after it.
    pub fn propose(&mut self, now: Duration, payload: P, position: u64) -> Result<BlockId, ProposeError> {
        let (parent, _) = self.find_proposal_parent().ok_or(ProposeError)?;
        let block = Arc::new(Block { parent, position, payload });
        let id = block.compute_id();
        self.handle_input(now, |replica| replica.send_proposal(id, block));
        Ok(id)
    }

    /// Returns the next action for the driver.
    pub fn poll_effect(&mut self) -> Option<Effect<P>> {
        self.effects.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`]; `None` while the committee is idle.
    pub fn get_deadline(&self) -> Option<Duration> {
        let awaits_reports = self.is_leader() && !self.view_state.is_active;
        let report_deadline = awaits_reports.then(|| self.pacemaker.get_report_deadline());
        let withdrawal_time = self.view_state.complaint.map(|_| self.view_state.complaint_held_until);
        let view_deadlines = [report_deadline, withdrawal_time].into_iter().flatten();
        view_deadlines.filter(|deadline| *deadline > self.now).chain(self.pacemaker.get_deadline()).min()
    }

    /// Returns a summary of the state, as of the last queued effect.
    pub fn get_status(&self) -> Status {
        Status {
            mode: self.get_mode(),
            view: self.get_view(),
            leader: self.get_leader(),
            committed: self.store.get_committed().vote.block,
            highest_committed: self.store.get_highest_commit().vote.block,
            timeout: self.pacemaker.get_timeout(),
        }
    }

    /// Lists the payloads of the uncommitted blocks that this replica holds, in any view.
    pub fn list_uncommitted_payloads(&self) -> impl Iterator<Item = &P> {
        self.store.get_pending_blocks().map(|pending| &pending.block.payload)
    }

    fn handle_input(&mut self, now: Duration, handler: impl FnOnce(&mut Self)) {
        self.now = self.now.max(now);
        handler(self);
        self.advance_state();
    }

    /// Applies every enabled rule until none is left. Handlers only record their input, so the order in which
    /// messages, verdicts and syncs arrive needs no special cases.
    fn advance_state(&mut self) {
        while self.finish_recovery()
            || self.commit_blocks()
            || self.raise_lock()
            || self.activate_view()
            || self.cast_commit_vote()
            || self.cast_prepare_vote()
            || self.propose_lock()
            || self.update_complaint()
            || self.change_view()
        {}
        self.request_missing_blocks();
        self.pacemaker.update_timers(self.now, self.has_work(), self.needs_retry());
    }

    /// Returns whether the replica expects a commit.
    fn has_work(&self) -> bool {
        self.pacemaker.has_pending_work()
            || !self.view_state.proposals.is_empty()
            || self.safety.lock.vote.block.height > self.store.get_committed_height()
    }

    /// Returns whether the replica waits for something other than a commit.
    fn needs_retry(&self) -> bool {
        self.is_behind() || !self.view_state.is_active && !self.may_have_voted_in_view() || self.get_leader().is_none()
    }

    fn retry_requests(&mut self) {
        self.retry_fetch();
        if self.has_work() || self.needs_retry() || self.view_state.complaint.is_some() {
            self.broadcast_report(ReportKind::Request);
        } else if let Some(leader) = self.get_leader() {
            self.send_report(leader, ReportKind::Request);
        }
    }

    fn is_behind(&self) -> bool {
        self.store.get_highest_commit().vote.block.height > self.store.get_committed_height()
    }

    fn get_view(&self) -> u64 {
        self.safety.view.view
    }

    fn get_leader(&self) -> Option<MemberIndex> {
        self.config.get_leader(self.get_view())
    }

    fn is_leader(&self) -> bool {
        self.get_leader() == Some(self.config.own_index)
    }

    fn is_peer(&self, member: MemberIndex) -> bool {
        member < self.config.member_count && member != self.config.own_index
    }

    fn get_peer(&mut self, member: MemberIndex) -> &mut Peer {
        &mut self.peers[usize::from(member)]
    }

    fn iterate_peers(&self) -> impl Iterator<Item = (MemberIndex, &Peer)> {
        (0..).zip(&self.peers).filter(|(member, _)| *member != self.config.own_index)
    }

    /// Returns whether this replica and the peers that satisfy `predicate` form a quorum.
    fn has_quorum(&self, predicate: impl Fn(&Peer) -> bool) -> bool {
        1 + self.iterate_peers().filter(|(_, peer)| predicate(peer)).count() >= self.config.get_quorum_size()
    }

    fn send_message(&mut self, recipient: MemberIndex, message: Message<P>) {
        self.effects.push_back(Effect::Send { recipient, message });
    }
}
