//! One session of a courier with a peer: its opening exchange, its budgets and its messages.

use super::backoff::PassHistory;
use super::barrier::{Barrier, ReceivedManifest};
use super::blobs::MAX_UPLOAD_COUNT;
use super::bundles::HeldBundle;
use super::head_proofs::SharedHeads;
use super::intake::FailureKind;
use super::inventory::INVENTORY_INTERVAL_MS;
use super::message::Payload;
use super::queue::{Item, QueuedCommand, Rank, SendQueue};
use super::routing::CarrierRoutes;
use super::{Courier, CourierMessage, Event, ForwardedReport, PrerequisiteReport, Priority, Share, Tag, TagSet};
use crate::gate::get_order;
use crate::{Blob, CHUNK_BYTES};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The end of a one-way pass cuts off the chunks that the link has buffered, so the next pass repeats this many.
const BLIND_OVERLAP_CHUNK_COUNT: u32 = 2;
const MAX_BLOB_REQUEST_COUNT: usize = 256;
/// Per pass, for data that is neither for the peer nor from this node.
pub const CARRIAGE_BUDGET_BYTES: usize = 128 * 1024;
/// The budget of the pass does not apply to this part of it, so that other traffic cannot stop all carriage. A direct
/// uplink has no more.
const MIN_CARRIAGE_BYTES: usize = 12 * 1024;
/// Carried cancellations get this much after carriage has ended, because the peer may already carry their commands.
const CANCELLATION_RESERVE_BYTES: usize = 8 * 1024;
/// No further message of cancellations precedes the root's head, which the peer may need to verify them.
const MAX_IMMEDIATE_CANCELLATION_COUNT: usize = 16;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SessionKind {
    #[default]
    TwoWayPass,
    /// No inventory will arrive.
    OneWayPass,
    Wan,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The opening exchange and cancellations, which precede all other traffic of a pass.
    Immediate,
    Normal,
}

/// What outlasts the sessions with one peer.
#[derive(Default)]
pub struct PeerState {
    pub passes: PassHistory,
    /// Since the last maintenance.
    pub failure_counts: BTreeMap<FailureKind, u32>,
    /// By target.
    pub manifests: BTreeMap<NodeId, ReceivedManifest>,
}

#[derive(Default)]
pub struct CourierSession {
    pub(super) kind: SessionKind,
    /// See [`Courier::set_pass_direct`].
    pub(super) is_direct: bool,
    /// See [`Courier::set_peer_crosslinked`].
    pub(super) is_crosslinked: bool,
    /// The peer, and the satellites of its last [`CourierMessage::Scope`].
    pub(super) peer_scope: Option<BTreeSet<NodeId>>,
    is_inventory_due: bool,
    /// When the last inventory was sent, and when that of the peer arrived.
    inventory_time: MissionTime,
    pub(super) peer_inventory_time: Option<MissionTime>,
    /// The peer, once its inventory has arrived.
    pub(super) answering_peer: Option<NodeId>,
    pub(super) is_return_due: bool,
    is_head_due: bool,
    /// What the peer has listed in its last inventory.
    pub(super) inventory: TagSet,
    /// What the peer has listed, sent or been sent.
    pub(super) known: TagSet,
    /// The commands of sequences for this satellite that it has first got from the peer, since its last inventory.
    pub(super) received_commands: TagSet,
    pub(super) shared_heads: SharedHeads,
    /// The bundles and proofs that were sent against one of those heads.
    pub(super) rebased_tags: TagSet,
    /// One end has sent [`CourierMessage::AnchorUnknown`].
    pub(super) has_unknown_anchor: bool,
    /// The peer's requests. A count decreases with each chunk sent.
    blob_requests: Vec<(BlobId, u32)>,
    /// Each blob of the last [`CourierMessage::BlobRequests`], and whether its count was 0.
    announced_blobs: Vec<(BlobId, bool)>,
    /// The revision of the blobs at which `announced_blobs` was last compared with them.
    announced_revision: Option<u64>,
    pub(super) queue: SendQueue,
    /// The messages that have left `queue`. A manifest precedes the message that names it.
    pub(super) outgoing: VecDeque<CourierMessage>,
    /// The targets with a cancellation that the peer lacks, and those whose last such cancellation has just been sent.
    pub(super) blocked_targets: BTreeSet<NodeId>,
    pub(super) stale_targets: BTreeSet<NodeId>,
    /// Per target, the last manifest that was sent, with the generation of the cancellations in it.
    pub(super) barriers: BTreeMap<NodeId, (u64, Barrier)>,
    /// Each pass starts at the reports of another satellite, so that none always follows the end of the carriage budget.
    pub(super) first_report_signer: Option<NodeId>,
    /// After the first round of the queue, its messages alternate with chunks.
    is_chunk_turn: bool,
    /// The courier's revision when `queue` was last updated. `None` requires a new queue.
    pub(super) queue_revision: Option<u64>,
    pub(super) routes: Option<CarrierRoutes>,
    carriage_budget: usize,
    cancellation_reserve: usize,
    /// See [`Courier::set_pass_budget`].
    pub(super) remaining_pass_bytes: usize,
    /// See [`Courier::set_pass_limit`].
    pub(super) is_at_limit: bool,
}

impl CourierSession {
    /// Lets a session that lasts for days recover what the peer has dropped or refused, and request new proofs.
    pub fn refresh_knowledge(&mut self, now: MissionTime, is_wan_inventory_due: bool) {
        self.routes = None;
        self.barriers.clear();
        self.announced_revision = None;
        self.queue.reset_rounds();
        self.carriage_budget = CARRIAGE_BUDGET_BYTES;
        self.cancellation_reserve = CANCELLATION_RESERVE_BYTES;
        match self.kind {
            SessionKind::Wan => {
                self.is_inventory_due |= is_wan_inventory_due;
                self.announced_blobs.clear();
            }
            SessionKind::TwoWayPass => {
                self.is_inventory_due |= now.0.abs_diff(self.inventory_time.0) >= INVENTORY_INTERVAL_MS
            }
            SessionKind::OneWayPass => {}
        }
    }

    /// Lets the session send everything again that the peer has not listed.
    pub(super) fn forget_sent_items(&mut self) {
        self.known.clone_from(&self.inventory);
        self.rebased_tags.clear();
        self.barriers.clear();
    }

    /// Schedules an update of each of `targets` whose last blocking cancellation has left the queue.
    fn release_targets(&mut self, mut targets: BTreeSet<NodeId>) {
        for queued in self.queue.list_items() {
            if matches!(queued.item, Item::Cancellation { is_blocking: true, .. }) {
                targets.remove(&queued.satellite);
            }
        }
        self.stale_targets.extend(targets);
    }

    fn charge_budget(&mut self, byte_count: usize) {
        if self.kind != SessionKind::Wan {
            let budget =
                if self.carriage_budget > 0 { &mut self.carriage_budget } else { &mut self.cancellation_reserve };
            *budget = budget.saturating_sub(byte_count);
        }
        self.remove_items_beyond_budget();
    }

    pub(super) fn remove_items_beyond_budget(&mut self) {
        if self.carriage_budget == 0 {
            let has_reserve = self.cancellation_reserve > 0;
            self.queue.retain_ranks(|rank| !rank.is_carriage() || (has_reserve && rank == Rank::CarriedCancellation));
        }
    }
}

impl Courier {
    pub fn open_session(&mut self, now: MissionTime, peer: NodeId, kind: SessionKind) {
        let passes = &mut self.peers.entry(peer).or_default().passes;
        passes.record_pass(now);
        let signer_index = (passes.get_pass_count() - 1) % self.outcomes.reports.len().max(1);
        let first_report_signer = self.outcomes.reports.keys().nth(signer_index).map(|id| id.satellite);
        let session = CourierSession {
            kind,
            is_inventory_due: kind != SessionKind::OneWayPass,
            inventory_time: now,
            first_report_signer,
            carriage_budget: CARRIAGE_BUDGET_BYTES,
            cancellation_reserve: CANCELLATION_RESERVE_BYTES,
            remaining_pass_bytes: usize::MAX,
            ..CourierSession::default()
        };
        self.sessions.insert(peer, session);
    }

    /// Lists, per target and image, the bytes that were not sent in the open or last two-way pass, nor in a one-way pass since.
    pub fn list_unsent_image_bytes(&self) -> Vec<(NodeId, BlobId, u32)> {
        let mut counts = self.images.unsent_chunk_counts.clone();
        counts.extend(self.sessions.keys().flat_map(|peer| self.list_unsent_chunk_counts(*peer)));
        let convert_count = |((target, image), count): ((NodeId, BlobId), u32)| {
            (target, image, count.saturating_mul(CHUNK_BYTES as u32).min(image.size))
        };
        counts.into_iter().map(convert_count).collect()
    }

    fn list_unsent_chunk_counts(&self, peer: NodeId) -> Vec<((NodeId, BlobId), u32)> {
        let Some(session) = self.sessions.get(&peer).filter(|session| session.kind != SessionKind::Wan) else {
            return Vec::new();
        };
        if session.kind == SessionKind::OneWayPass {
            // Without an answer, every chunk that was sent may have arrived.
            let lower_count = |&(image, count): &(BlobId, u32)| {
                Some(((peer, image), count.min(*self.images.unsent_chunk_counts.get(&(peer, image))?)))
            };
            return session.blob_requests.iter().filter_map(lower_count).collect();
        }
        // A target that has answered lists every image that it lacks, so an earlier count that it omits is now 0.
        let is_outdated = |(target, _): &&(NodeId, BlobId)| *target == peer && session.peer_inventory_time.is_some();
        let mut counts =
            BTreeMap::from_iter(self.images.unsent_chunk_counts.keys().filter(is_outdated).map(|key| (*key, 0)));
        let own_requests = session.blob_requests.iter().filter(|(image, _)| self.bundles.has_load(peer, *image));
        counts.extend(own_requests.map(|&(image, count)| ((peer, image), count)));
        counts.into_iter().collect()
    }

    pub fn close_session(&mut self, peer: NodeId) {
        self.images.unsent_chunk_counts.extend(self.list_unsent_chunk_counts(peer));
        if let Some(session) = self.sessions.remove(&peer)
            && session.kind == SessionKind::OneWayPass
        {
            for (id, count) in session.blob_requests {
                // A cursor of 0 with a greater `count` means that this pass began a new cycle.
                let cursor = self.images.blind_cursors.get(&(peer, id)).copied().filter(|cursor| *cursor >= count);
                let has_advanced =
                    count.saturating_add(BLIND_OVERLAP_CHUNK_COUNT) < cursor.unwrap_or(Blob::count_chunks(id));
                self.images
                    .blind_cursors
                    .insert((peer, id), if has_advanced { count + BLIND_OVERLAP_CHUNK_COUNT } else { count });
            }
        }
    }

    /// Sets the bytes of frames that the pass may still use. Only data that is for `peer` or from this node exceeds them.
    pub fn set_pass_budget(&mut self, peer: NodeId, remaining_bytes: usize) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            if (session.remaining_pass_bytes == 0) != (remaining_bytes == 0) {
                session.queue_revision = None;
            }
            session.remaining_pass_bytes = remaining_bytes;
        }
    }

    /// Sets whether the pass has reached its limit. It then carries only cancellations, and commands and images for `peer`.
    /// Of the overdue commands, which `peer` may have ignored in every pass, it carries only the urgent ones.
    pub fn set_pass_limit(&mut self, peer: NodeId, is_at_limit: bool) {
        if let Some(session) = self.sessions.get_mut(&peer)
            && session.is_at_limit != is_at_limit
        {
            session.is_at_limit = is_at_limit;
            session.queue_revision = None;
        }
    }

    /// Returns the next message for `peer`, if there is one that is at least as urgent as `urgency`.
    pub fn poll_message(&mut self, now: MissionTime, peer: NodeId, urgency: Urgency) -> Option<CourierMessage> {
        if self.is_session_idle(peer, self.sessions.get(&peer)?) {
            return None;
        }
        let mut session = self.sessions.remove(&peer)?;
        let message = self.select_message(now, peer, &mut session, urgency);
        self.sessions.insert(peer, session);
        message
    }

    pub(super) fn handle_blob_requests(&mut self, now: MissionTime, peer: NodeId, mut requests: Vec<(BlobId, u32)>) {
        self.record_displaced_images(peer, &requests);
        self.images.unsent_chunk_counts.extend(self.list_unsent_chunk_counts(peer));
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        let is_offer = |(_, missing_count): &mut (BlobId, u32)| session.kind == SessionKind::Wan && *missing_count == 0;
        for (id, _) in requests.extract_if(.., is_offer).take(MAX_UPLOAD_COUNT) {
            self.is_dirty |= self.images.blobs.insert_offer(now, id);
        }
        // Chunks in flight are not yet reflected in a repeated request.
        let get_progress = |(id, missing_count): (BlobId, u32)| {
            let previous = session.blob_requests.iter().find(|request| request.0 == id && request.1 > 0);
            (id, previous.map_or(missing_count, |previous| previous.1.min(missing_count)))
        };
        session.blob_requests = requests.into_iter().take(MAX_BLOB_REQUEST_COUNT).map(get_progress).collect();
    }

    pub(super) fn mark_known(&mut self, peer: NodeId, tag: Tag) {
        if let Some(session) = self.sessions.get_mut(&peer)
            && session.known.len() < 4 * session.kind.get_max_tag_count()
        {
            session.known.insert(tag);
        }
    }

    /// Lets the open sessions send another bundle of `held`, whose proof their peers may have rejected.
    pub(super) fn reset_peer_knowledge(&mut self, held: &HeldBundle) {
        for session in self.sessions.values_mut() {
            session.known.remove(&held.tag);
            session.known.remove(&held.copy_tag);
        }
    }

    pub(super) fn is_known_to_peer(&self, peer: NodeId, tag: Tag) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.known.contains(&tag))
    }

    /// A satellite may have been retired because its key leaked, so it gets only its own cancellations, reports and proofs.
    pub(super) fn is_retired_peer(&self, peer: NodeId) -> bool {
        self.root.registry.get_node_keys(peer).is_none()
    }

    /// Returns whether [`Self::select_message`] has no work. A gateway polls every session after each input.
    fn is_session_idle(&self, peer: NodeId, session: &CourierSession) -> bool {
        session.queue_revision == Some(self.changes.get_revision())
            && session.announced_revision == Some(self.images.blobs.get_revision())
            && !(session.is_inventory_due || session.is_return_due || session.is_head_due)
            && session.outgoing.is_empty()
            && session.stale_targets.is_empty()
            && session.queue.list_items().next().is_none()
            && session.blob_requests.iter().all(|(_, missing_count)| *missing_count == 0)
            && !self.is_briefing_manifest_due(peer, session)
    }

    fn select_message(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        urgency: Urgency,
    ) -> Option<CourierMessage> {
        if let Some(message) = session.outgoing.pop_front() {
            return Some(message);
        }
        if session.is_inventory_due && (session.peer_inventory_time.is_some() || !self.is_direct_uplink(session)) {
            session.is_inventory_due = false;
            session.inventory_time = now;
            session.received_commands.clear();
            // The peer forgets the displaced images at each inventory.
            session.announced_blobs.retain(|(_, has_zero_count)| !has_zero_count);
            session.announced_revision = None;
            session.is_head_due = session.kind == SessionKind::TwoWayPass && peer.is_center();
            self.send_inventory(now, peer, session);
            return session.outgoing.pop_front();
        }
        if session.peer_inventory_time.is_none() && session.kind != SessionKind::OneWayPass {
            return None;
        }
        self.update_queue(now, peer, session);
        // A returned outcome starts the successors of its command, so it too follows the cancellations.
        if session.is_return_due && !session.blocked_targets.contains(&peer) && !self.has_unread_cancellations {
            session.is_return_due = false;
            let returned = self.list_returned_reports(now, peer, &session.known);
            session.known.extend(returned.iter().map(|forwarded| Tag::from_report(&forwarded.report)));
            session.stale_targets.insert(peer);
            self.send_payload(session, [peer], Payload::ReturnedOutcomes(returned));
            return session.outgoing.pop_front();
        }
        // The peer's inventory has arrived, so the link is up and the head's clock reading is not delayed.
        if session.is_head_due
            && let Some(head) = self.outcomes.chain.as_ref().and_then(|chain| chain.sign_head(now))
        {
            session.is_head_due = false;
            return Some(CourierMessage::ChainHead(head));
        }
        if self.is_briefing_manifest_due(peer, session) {
            self.send_manifest(session, peer);
            return session.outgoing.pop_front();
        }
        if urgency == Urgency::Immediate || self.has_unread_cancellations {
            let is_due = session.queue.has_urgent_cancellation()
                && session.queue.count_sent_cancellations() < MAX_IMMEDIATE_CANCELLATION_COUNT;
            return is_due.then(|| self.pop_queued_message(now, peer, session))?;
        }
        if self.is_remaining_pass_reserved(peer, session) {
            session.charge_budget(usize::MAX);
        }
        session.is_chunk_turn = !session.is_chunk_turn && !session.queue.is_in_first_round();
        (session.is_chunk_turn.then(|| self.select_blob_message(now, peer, session)).flatten())
            .or_else(|| self.pop_queued_message(now, peer, session))
            .or_else(|| self.select_blob_message(now, peer, session))
    }

    /// The briefing for `peer` follows its manifest, which follows its cancellations and the keys that they need.
    fn is_briefing_manifest_due(&self, peer: NodeId, session: &CourierSession) -> bool {
        self.needs_barrier(peer)
            && !session.blocked_targets.contains(&peer)
            && self.find_sent_barrier(session, peer).is_none()
            && session.queue.list_items().all(|queued| queued.rank != Rank::KeyOperation)
    }

    /// Returns whether carriage must end, because the data for `peer` and from this node needs the rest of the pass's budget.
    fn is_remaining_pass_reserved(&self, peer: NodeId, session: &CourierSession) -> bool {
        let frame_bytes_percent = match session.kind {
            SessionKind::TwoWayPass => 110,
            SessionKind::OneWayPass => 155,
            SessionKind::Wan => return false,
        };
        if !(1..=CARRIAGE_BUDGET_BYTES - MIN_CARRIAGE_BYTES).contains(&session.carriage_budget) {
            return false;
        }
        if self.is_leaf_uplink(session) {
            return true;
        }
        let direct_blobs = (session.blob_requests.iter())
            .filter(|(id, _)| self.images.blobs.get_blob(*id).is_some() && self.is_blob_for_peer(*id, peer));
        let chunk_bytes: u64 = direct_blobs.map(|(_, count)| u64::from(*count) * CHUNK_BYTES as u64).sum();
        let direct_bytes = chunk_bytes + session.queue.count_direct_bytes() as u64;
        direct_bytes * frame_bytes_percent / 100 >= session.remaining_pass_bytes as u64
    }

    fn select_blob_message(
        &self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
    ) -> Option<CourierMessage> {
        if self.is_retired_peer(peer) {
            return None;
        }
        self.announce_blob_requests(now, session).or_else(|| self.select_chunk(peer, session))
    }

    /// Without requests, continues with each blob that the peer may need, where the last one-way pass stopped.
    pub(super) fn infer_blob_requests(&mut self, now: MissionTime, peer: NodeId, session: &mut CourierSession) {
        let plan = Some(self.root.registry.contact_plan).filter(|plan| *plan != self.config.plan_id);
        let images = self.order_images(now, peer).into_iter();
        for (id, received_at) in images.chain(plan.map(|plan| (plan, MissionTime::ZERO))) {
            if session.blob_requests.iter().all(|request| request.0 != id) {
                let cursor = self.images.blind_cursors.get(&(peer, id)).copied();
                let cursor = cursor.filter(|count| *count > 0 || !self.is_repetition_due(peer, session, received_at));
                session.blob_requests.push((id, cursor.unwrap_or(Blob::count_chunks(id))));
            }
        }
    }

    fn pop_queued_message(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
    ) -> Option<CourierMessage> {
        let batch = session.queue.pop_batch()?;
        let mut bundles = Vec::new();
        let mut reports = Vec::new();
        let mut prerequisites = Vec::new();
        let mut inclusions = Vec::new();
        let mut operations = Vec::new();
        let mut tags = Vec::new();
        for queued in &batch {
            let tag = match &queued.item {
                Item::Cancellation { id, tag, operator, bundle, .. } => {
                    let share = Share::Operator(*operator, Priority::Cancellation);
                    self.report_uplink(now, peer, *id, bundle.get_checkpoint().log.center, share);
                    bundles.push(&**bundle);
                    *tag
                }
                Item::Bundle { commands, .. } => {
                    let is_direct = self.config.node.is_center()
                        && session.kind == SessionKind::TwoWayPass
                        && queued.satellite == peer;
                    for QueuedCommand { id, tag, bundle } in commands {
                        session.stale_targets.extend(get_order(bundle).is_decision().then_some(queued.satellite));
                        if is_direct {
                            self.stalls.record_uplink(*id);
                        }
                        let share = self.get_command_share(id);
                        self.report_uplink(now, peer, *id, bundle.get_checkpoint().log.center, share);
                        bundles.push(&**bundle);
                        tags.push(*tag);
                    }
                    continue;
                }
                Item::Report { report, lifetime_ms } => {
                    let forwarded = ForwardedReport::new((**report).clone(), *lifetime_ms);
                    match self.abridge_link(peer, session, &forwarded) {
                        Some(abridged) => session.outgoing.push_back(CourierMessage::AbridgedLink(Box::new(abridged))),
                        None => reports.push(forwarded),
                    }
                    Tag::from_report(report)
                }
                Item::Prerequisite { command, tag, report, lifetime_ms, .. } => {
                    let forwarded = ForwardedReport::new((**report).clone(), *lifetime_ms);
                    prerequisites.push(PrerequisiteReport { command: *command, forwarded });
                    *tag
                }
                Item::KeyOperation { tag, signed } => {
                    operations.push(signed.clone());
                    *tag
                }
                Item::Proof(proof) => {
                    inclusions.push(proof.inclusion.clone());
                    proof.get_tag()
                }
            };
            tags.push(tag);
        }
        session.known.extend(&tags);
        let guarded_target = batch[0].is_guarded.then_some(batch[0].satellite);
        match &batch[0].item {
            Item::Cancellation { .. } => {
                session.release_targets(batch.iter().map(|queued| queued.satellite).collect());
                session.outgoing.extend(CourierMessage::from_bundles(bundles));
            }
            Item::Bundle { .. } => {
                let rebased = self.rebase_bundles(session, &bundles);
                session.rebased_tags.extend(tags.iter().filter(|_| rebased.is_some()));
                self.send_payload(session, guarded_target, rebased.or_else(|| Payload::from_bundles(bundles))?);
            }
            Item::Report { .. } if reports.is_empty() => {}
            Item::Report { .. } => self.send_payload(session, guarded_target, Payload::Reports(reports)),
            &Item::Prerequisite { target, .. } => {
                self.send_payload(session, guarded_target, Payload::Prerequisites { target, reports: prerequisites })
            }
            Item::KeyOperation { .. } => session.outgoing.push_back(CourierMessage::KeyOperations(operations)),
            Item::Proof(proof) => {
                let message = self.create_proof_message(peer, session, proof.record.clone(), inclusions);
                session
                    .rebased_tags
                    .extend(tags.iter().filter(|_| matches!(message, CourierMessage::RebasedProofs { .. })));
                session.outgoing.push_back(message);
            }
        }
        if batch[0].rank.is_carriage() {
            session.charge_budget(session.outgoing.iter().map(codec::get_encoded_size).sum());
        }
        session.outgoing.pop_front()
    }

    /// A cancellation leaves even if its share of the gateway's outbox is exhausted, and is then not logged as sent.
    fn report_uplink(&mut self, now: MissionTime, peer: NodeId, command: CommandId, center: NodeId, share: Share) {
        if self.config.node.is_center() && peer.is_satellite() && !self.exhausted_shares.contains(&share) {
            let delivery = Delivery { command, event: DeliveryEvent::Uplinked { satellite: peer }, time: now };
            self.events.push_back(Event::Delivery { center, delivery, share });
        }
    }

    fn announce_blob_requests(&self, now: MissionTime, session: &mut CourierSession) -> Option<CourierMessage> {
        let revision = Some(self.images.blobs.get_revision());
        if std::mem::replace(&mut session.announced_revision, revision) == revision {
            return None;
        }
        let mut requests = self.images.blobs.list_requests();
        if session.kind == SessionKind::Wan {
            requests.extend(self.images.blobs.list_copy_requests());
            requests.extend(self.images.blobs.list_offers(now).map(|id| (id, 0)));
        } else {
            let displaced = self.images.blobs.list_displaced_images();
            requests.extend(displaced.filter(|id| self.bundles.has_load(self.config.node, *id)).map(|id| (id, 0)));
        }
        let ids: Vec<_> = requests.iter().map(|(id, missing_count)| (*id, *missing_count == 0)).collect();
        if session.kind == SessionKind::OneWayPass || ids == session.announced_blobs {
            return None;
        }
        session.announced_blobs = ids;
        Some(CourierMessage::BlobRequests(requests))
    }

    fn is_blob_for_peer(&self, id: BlobId, peer: NodeId) -> bool {
        id == self.root.registry.contact_plan || self.bundles.has_load(peer, id)
    }

    fn select_chunk(&self, peer: NodeId, session: &mut CourierSession) -> Option<CourierMessage> {
        let is_for_peer = |id| self.is_blob_for_peer(id, peer);
        // The peer may have a load that this node lacks.
        let list_targets = |id| BTreeSet::from_iter(self.bundles.list_load_targets(id).chain([peer]));
        let has_budget = session.carriage_budget > 0 && !session.is_at_limit;
        let (position, blob, index, chunk) =
            session.blob_requests.iter().enumerate().find_map(|(position, &(id, missing_count))| {
                let index = missing_count.checked_sub(1)?;
                let blob = self.images.blobs.get_blob(id).filter(|blob| blob.get_missing_count() <= index)?;
                let is_blocked =
                    !list_targets(id).is_disjoint(&session.blocked_targets) || self.is_image_withheld(session, id);
                let is_due = (has_budget || is_for_peer(id)) && !is_blocked;
                Some((position, id, index, is_due.then(|| blob.get_chunk(index))??))
            })?;
        session.blob_requests[position].1 = index;
        if !is_for_peer(blob) {
            session.charge_budget(CHUNK_BYTES);
        }
        self.send_payload(session, list_targets(blob), Payload::Chunk { blob, index, chunk });
        session.outgoing.pop_front()
    }
}
