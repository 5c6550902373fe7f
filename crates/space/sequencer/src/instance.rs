//! The core of one set of gateways, connected to the root replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use orbital_bft::{self as bft, Effect, MemberIndex};
use orbital_protocol::{CryptoContext, Hash, MissionTime, NodeId, NodeKeys, Registry, Signer, codec};
use orbital_root::{Authorization, Proposal, Replica as RootReplica};

use crate::ordering::{Era, SequencedProposal, advance_position};
use crate::release::{CommittedProposal, ShareCollector};
use crate::{Clock, Content, DurableState, ProposalBuilder, SequencerMessage, Status};

/// A gateway that is further behind than this many bytes jumps to the newest commit certificate.
const RETAINED_BYTE_COUNT: usize = 64 << 10;

/// The limit of the timeout's backoff. A faulty leader can raise the timeout to it and delay every item by twice as
/// much, so it grows with accelerated mission time only as far as one doubling needs.
const MAX_TIMEOUT: Duration = Duration::from_secs(32);

/// How often a proposal that fails its check is checked again within a timeout, and in total.
const CHECKS_PER_TIMEOUT: u32 = 8;
const MAX_CHECK_COUNT: u32 = 2 * CHECKS_PER_TIMEOUT;

/// The active gateways of a registry, and this gateway's key among them.
pub(crate) struct Membership {
    pub id: Hash,
    pub context: CryptoContext,
    pub signer: Arc<dyn Signer>,
    gateways: Vec<(NodeId, NodeKeys)>,
    own_node: NodeId,
    era: Era,
}

impl Membership {
    /// Returns `None` if the fleet has no sequencer, or if `own_node` holds no key that `registry` names.
    pub fn from_registry(registry: &Registry, root: &RootReplica, own_node: NodeId, era: Era) -> Option<Self> {
        if !(registry.parameters.has_sequencer && registry.parameters.has_wan && own_node.is_center()) {
            return None;
        }
        let gateways: Vec<_> =
            registry.list_active_centers().map(|node| (node, registry.centers[&node].gateway.clone())).collect();
        let id = codec::hash_value("orbital/1/sequencer", &gateways);
        Some(Self {
            id: if era == Era::default() { id } else { codec::hash_value("orbital/1/sequencer-era", &(id, era)) },
            context: root.get_context().clone(),
            signer: root.find_signer(registry)?,
            gateways,
            own_node,
            era,
        })
    }

    fn get_index(&self, node: NodeId) -> Option<MemberIndex> {
        self.gateways.iter().zip(0..).find_map(|((member, _), index)| (*member == node).then_some(index))
    }

    fn get_node(&self, index: MemberIndex) -> NodeId {
        self.gateways[usize::from(index)].0
    }

    pub fn get_keys(&self, node: NodeId) -> Option<&NodeKeys> {
        Some(&self.gateways[usize::from(self.get_index(node)?)].1)
    }

    fn list_peers(&self) -> impl Iterator<Item = NodeId> {
        self.gateways.iter().map(|(node, _)| *node).filter(|node| *node != self.own_node)
    }
}

/// A proposal whose check has not passed yet. The root replica may only be a moment behind the leader's.
struct PendingCheck {
    id: bft::BlockId,
    block: Arc<bft::Block<SequencedProposal>>,
    due_at: Duration,
    check_count: u32,
}

pub(crate) struct Instance {
    membership: Membership,
    config: bft::Config,
    core: bft::Replica<SequencedProposal>,
    shares: ShareCollector,
    pending_check: Option<PendingCheck>,
    /// When the root replica expects the next proposal, and since when that time has been past.
    root_deadline: Option<(MissionTime, Option<Duration>)>,
    /// The view of the core whose leader left an old item out of a block, and when the block was released.
    censored_view: Option<(u64, Duration)>,
    is_state_changed: bool,
    outbox: Vec<(NodeId, SequencerMessage)>,
}

impl Instance {
    pub fn new(
        clock: Clock,
        membership: Membership,
        base_timeout: Duration,
        nonce: u64,
        stored_state: Option<DurableState>,
    ) -> Self {
        let own_index = membership.get_index(membership.own_node).expect("the registry names the gateway's key");
        let config = bft::Config {
            // Each root block is built on the released tip, so one proposal is in flight at a time.
            pipeline_depth: 1,
            base_timeout,
            max_timeout: MAX_TIMEOUT.max(2 * base_timeout),
            retained_byte_count: RETAINED_BYTE_COUNT,
            ..bft::Config::new(membership.id.0, membership.gateways.len() as u8, own_index)
        };
        let keys = Arc::new(bft::CommitteeKeys {
            context: membership.context.clone(),
            signer: membership.signer.clone(),
            member_keys: membership.gateways.iter().map(|(_, keys)| keys.ed25519).collect(),
        });
        let (records, latest_proposal) =
            stored_state.map(|state| (state.records, state.latest_proposal)).unwrap_or_default();
        // The latest proposal is stored in one record with the core's state, so every commit counts as applied.
        let mut core = bft::Replica::new(clock.elapsed, config.clone(), keys, nonce, records, u64::MAX)
            .expect("a registry has at most as many centers as the core has members");
        (0..config.member_count).for_each(|member| core.set_peer_connected(clock.elapsed, member, false));
        let mut shares = ShareCollector::default();
        // A stored height that no commit certificate supports would keep this gateway from signing up to that height.
        if let Some(committed) = latest_proposal.filter(|latest| latest.height <= core.get_status().committed.height) {
            shares.sign_proposal(&membership, committed);
        }
        Self {
            membership,
            config,
            core,
            shares,
            pending_check: None,
            root_deadline: None,
            censored_view: None,
            is_state_changed: false,
            outbox: Vec::new(),
        }
    }

    pub fn get_id(&self) -> Hash {
        self.membership.id
    }

    pub fn get_status(&self) -> Status {
        let core = self.core.get_status();
        Status { core, leader: core.leader.map(|index| self.membership.get_node(index)) }
    }

    pub fn set_peer_connected(&mut self, clock: Clock, peer: NodeId, is_connected: bool) {
        if let Some(index) = self.membership.get_index(peer) {
            self.core.set_peer_connected(clock.elapsed, index, is_connected);
            if is_connected {
                self.send_share(peer);
            }
        }
    }

    pub fn handle_message(&mut self, clock: Clock, peer: NodeId, message: SequencerMessage) {
        let Some(index) = self.membership.get_index(peer) else { return };
        if message.instance != self.get_id() {
            return;
        }
        match message.content {
            Content::Core(message) => self.core.handle_message(clock.elapsed, index, message),
            Content::Share(share) => {
                // A collecting gateway has already sent its share to everyone.
                if share.is_request && !self.shares.is_collecting() {
                    self.send_share(peer);
                }
                self.shares.insert_share(&self.membership, peer, share);
            }
        }
    }

    pub fn poll_messages(
        &mut self,
        clock: Clock,
        root: &mut RootReplica,
        build_proposal: ProposalBuilder<'_>,
    ) -> Vec<(NodeId, SequencerMessage)> {
        if self.core.get_deadline().is_some_and(|deadline| deadline <= clock.elapsed) {
            self.core.handle_timeout(clock.elapsed);
        }
        self.process_effects(clock, root);
        self.check_proposal(clock, root);
        self.propose_next(clock, root, build_proposal);
        self.process_effects(clock, root);
        self.report_pending_work(clock, root);
        self.process_effects(clock, root);
        std::mem::take(&mut self.outbox)
    }

    pub fn take_durable_state(&mut self) -> Option<DurableState> {
        std::mem::take(&mut self.is_state_changed).then(|| DurableState {
            instance: self.get_id(),
            records: self.core.create_snapshot(),
            latest_proposal: self.shares.get_own_share().map(|share| share.committed.clone()),
        })
    }

    /// Without a quorum of connections there is nothing to retry: a new connection causes the next poll.
    pub fn get_deadline(&self, clock: Clock, connected_peers: &BTreeSet<NodeId>) -> Option<MissionTime> {
        let connected_count = self.membership.list_peers().filter(|peer| connected_peers.contains(peer)).count();
        let check_deadline = self.pending_check.as_ref().map(|check| check.due_at);
        let deadlines = self.core.get_deadline().into_iter().chain(check_deadline);
        let root_deadline = self.root_deadline.map(|(deadline, _)| deadline).filter(|deadline| *deadline > clock.now);
        let deadline = deadlines.map(|deadline| clock.convert_deadline(deadline)).chain(root_deadline).min();
        if connected_count + 1 >= self.config.get_quorum_size() { deadline } else { None }
    }

    fn send_content(&mut self, peer: NodeId, content: Content) {
        self.outbox.push((peer, SequencerMessage { instance: self.get_id(), content }));
    }

    fn broadcast_content(&mut self, content: &Content) {
        for peer in self.membership.list_peers().collect::<Vec<_>>() {
            self.send_content(peer, content.clone());
        }
    }

    fn send_share(&mut self, peer: NodeId) {
        if let Some(share) = self.shares.get_own_share() {
            self.send_content(peer, Content::Share(share.clone()));
        }
    }

    fn process_effects(&mut self, clock: Clock, root: &mut RootReplica) {
        while let Some(effect) = self.core.poll_effect() {
            match effect {
                Effect::Send { recipient, message } => {
                    self.send_content(self.membership.get_node(recipient), Content::Core(message));
                }
                Effect::Broadcast(message) => self.broadcast_content(&Content::Core(message)),
                Effect::Append(_) => self.is_state_changed = true,
                // The driver syncs the state before any message of this poll leaves.
                Effect::Sync(sync_id) => self.core.handle_synced(clock.elapsed, sync_id),
                Effect::Validate { id, block, .. } => {
                    self.pending_check = Some(PendingCheck { id, block, due_at: clock.elapsed, check_count: 0 });
                }
                Effect::Commit { id, block } => {
                    self.pending_check.take_if(|check| check.id.height <= id.height);
                    self.sign_proposal(CommittedProposal { height: id.height, proposal: block.payload.0.clone() });
                }
                Effect::CatchUp { certificate, .. } => self.core.handle_caught_up(clock.elapsed, certificate),
            }
        }
        let committed_height = self.core.get_status().committed.height;
        if let Some(committed) = self.shares.find_attested_proposal(committed_height, self.config.get_fault_count()) {
            self.sign_proposal(committed);
        }
        self.release_proposal(clock, root);
    }

    fn sign_proposal(&mut self, committed: CommittedProposal) {
        if self.shares.sign_proposal(&self.membership, committed)
            && let Some(share) = self.shares.get_own_share()
        {
            self.is_state_changed = true;
            self.broadcast_content(&Content::Share(share.clone()));
        }
    }

    fn release_proposal(&mut self, clock: Clock, root: &mut RootReplica) {
        let quorum = self.shares.take_quorum(self.membership.own_node, self.config.get_quorum_size());
        let Some((proposal, mut signatures)) = quorum else { return };
        let registry = &root.get_tip().state.registry;
        let context = &self.membership.context;
        signatures.extend(registry.sign_for_retired_gateways(&*context.scheme, &proposal.compute_message(context)));
        let Some(authorization) = Authorization::aggregate(context, registry, &signatures) else {
            return;
        };
        // A block with a justification is empty by design.
        let block_hash = match &proposal {
            Proposal::Block(block) if block.justification.is_none() => Some(block.compute_id().hash),
            _ => None,
        };
        let is_new = root.handle_sequenced_proposal(clock.now, proposal, authorization);
        if is_new && block_hash == Some(root.get_tip().id.hash) {
            let status = self.core.get_status();
            let oldest_age = root.get_oldest_due_time().map(|due_time| clock.now.get_ms_since(due_time));
            let is_censored = oldest_age.is_some_and(|age_ms| Duration::from_millis(age_ms) > 2 * status.timeout);
            self.censored_view = is_censored.then_some((status.view, clock.elapsed));
        }
    }

    /// Votes for the pending proposal if it is valid and the previous one is released. Otherwise a heartbeat could
    /// replace a committed block that still lacks its signatures, and every later block would have to extend that block.
    fn check_proposal(&mut self, clock: Clock, root: &RootReplica) {
        let Some(mut check) = self.pending_check.take_if(|check| check.due_at <= clock.elapsed) else { return };
        let bft::Block { parent, position, payload } = &*check.block;
        // Each commit restarts the core's wait, so a leader that has censored an item gets no further vote.
        let is_censoring = self.censored_view.is_some_and(|(view, _)| view == self.core.get_status().view);
        let is_valid = !self.shares.is_collecting()
            && !is_censoring
            && advance_position(self.membership.era, parent.position, root.get_tip().id, &payload.0) == Some(*position)
            && !self.strips_endorsement(clock, root, &payload.0)
            && root.check_sequencer_proposal(clock.now, &payload.0);
        check.check_count += 1;
        if is_valid || check.check_count == MAX_CHECK_COUNT {
            self.core.handle_validated(clock.elapsed, check.id, is_valid);
        } else {
            check.due_at = clock.elapsed + self.config.base_timeout / CHECKS_PER_TIMEOUT;
            self.pending_check = Some(check);
        }
    }

    /// An endorsement that this gateway has held for a timeout has reached an honest leader too.
    fn strips_endorsement(&self, clock: Clock, root: &RootReplica, proposal: &Proposal) -> bool {
        let Proposal::Block(block) = proposal else { return false };
        let latest_arrival = MissionTime(clock.now.0.saturating_sub(self.config.base_timeout.as_millis() as u64));
        let log = root.find_stripped_endorsement(block, latest_arrival);
        log.inspect(|log| tracing::warn!(%log, "refused a proposal that omits an endorsement")).is_some()
    }

    fn propose_next(&mut self, clock: Clock, root: &RootReplica, build_proposal: ProposalBuilder<'_>) {
        if !self.shares.is_collecting()
            && let Some(slot) = self.core.get_proposal_slot()
            && let Some(proposal) = build_proposal(root)
            && let Some(position) =
                advance_position(self.membership.era, slot.parent.position, root.get_tip().id, &proposal)
            && let Err(error) = self.core.propose(clock.elapsed, SequencedProposal(Arc::new(proposal)), position)
        {
            tracing::error!(%error, "the sequencer lost its proposal slot");
        }
    }

    /// Arms the core's timeout while a proposal is overdue, or while the leader that censored an item still leads.
    fn report_pending_work(&mut self, clock: Clock, root: &RootReplica) {
        self.root_deadline = root.get_sequencer_deadline().map(|deadline| {
            let known_since = self.root_deadline.filter(|(known, _)| *known == deadline).and_then(|(_, since)| since);
            (deadline, (deadline <= clock.now).then(|| known_since.unwrap_or(clock.elapsed)))
        });
        let view = self.core.get_status().view;
        self.censored_view.take_if(|(censored_view, _)| *censored_view != view);
        let overdue_since = self.root_deadline.and_then(|(_, since)| since);
        let pending_since = overdue_since.into_iter().chain(self.censored_view.map(|(_, since)| since)).min();
        self.core.set_pending_since(clock.elapsed, pending_since);
    }
}
