//! The composition of radio, root replica and courier.

use crate::carriage::{Carriage, CarrierSelector, is_fleet_flooded};
use crate::pruned_anchors::PrunedAnchors;
use crate::traffic::Traffic;
use crate::{
    Briefings, MESSAGE_FORMAT_VERSION, NodeEvent, NodeSetup, PassMessage, Plans, Radio, RecordName, Records,
    RunningClock, StoredState, Transmit, Write,
};
use orbital_command::courier::{self, Barrier, Briefing, Courier, CourierConfig, CourierStateV1, SharedHeads, Urgency};
use orbital_command::{BlobRecord, StoredBlobs};
use orbital_contact_plan::ContactPlan;
use orbital_link::{Event, MAX_MESSAGE_SIZE};
use orbital_protocol::gateway::{LinkLayer, VersionMismatch};
use orbital_protocol::*;
use orbital_root::{BudgetState, Item, Message, Replica};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The courier's records are written at the end of a pass, on a gateway of the last open one, or this long after the last write.
/// Cancellations never wait.
const COURIER_WRITE_INTERVAL_MS: u64 = 600_000;
const COURIER_RECORD_VERSION: u8 = 2;
/// An open pass follows a change of the plan or of the WAN at the first input after this time.
const CARRIAGE_INTERVAL_MS: u64 = 60_000;

/// The layers above the radio.
struct Protocols {
    replica: Replica,
    courier: Courier,
    briefings: Briefings,
    plans: Plans,
    pruned_anchors: PrunedAnchors,
    carriers: CarrierSelector,
    /// In the final registry.
    satellite_count: usize,
    /// When this node learned of the final registry. `None` for that of genesis.
    registry_change_time: Option<MissionTime>,
    /// The peers of the open sessions.
    peers: BTreeSet<NodeId>,
    /// Of each peer that has had a session.
    traffic: BTreeMap<NodeId, Traffic>,
}

pub struct Relay {
    setup: NodeSetup,
    verifier: RootVerifier,
    radio: Radio,
    protocols: Protocols,
    /// That of the last [`NodeEvent::Witnessed`].
    witnessed_block: Option<Arc<WitnessedBlock>>,
    /// On a gateway: the newest block whose anchors the courier has.
    recorded_tip: Option<BlockId>,
    /// The final head that the courier and the radio know, and its state.
    snapshot: Arc<RootSnapshot>,
    root: Arc<RootState>,
    last_time: MissionTime,
    last_carriage_update: MissionTime,
    view: Option<View>,
    plan_id: BlobId,
    events: Vec<NodeEvent>,
    heard_satellites: BTreeSet<NodeId>,
    /// `None`: a write is due.
    last_courier_write: Option<MissionTime>,
    /// The content of [`RecordName::PrincipalKeys`], or the keys of genesis if that is absent.
    stored_key_history: PrincipalKeyHistory,
}

impl Relay {
    /// Takes the courier's records out of `records`.
    pub fn new(now: MissionTime, setup: NodeSetup, votes: StoredState, records: &mut Records) -> Self {
        let replica = Replica::new(setup.create_replica_config(), votes, now);
        let verifier = RootVerifier::new(&setup.genesis, setup.scheme.clone());
        let root = register_committees(&verifier, &replica);
        let plan_id = setup.genesis.registry.contact_plan;
        let stored_key_history = (records.take_record(RecordName::PrincipalKeys))
            .unwrap_or_else(|| PrincipalKeyHistory::from_registries([verifier.get_genesis_registry()]));
        let courier_config = CourierConfig {
            node: setup.node,
            verifier: verifier.clone(),
            plan: setup.plan.clone(),
            plan_id,
            stored_key_history: stored_key_history.clone(),
            gateway_bundle_bytes: courier::GATEWAY_BUNDLE_BYTES,
        };
        let stored = match records.get_version(RecordName::Courier) {
            Some(COURIER_RECORD_VERSION) => records.take_versioned_record(RecordName::Courier, COURIER_RECORD_VERSION),
            _ => records.take_record(RecordName::Courier).map(|old: CourierStateV1| old.migrate_state(now)),
        };
        let mut stored = stored.unwrap_or_default();
        stored.add_reports(records.take_report_records());
        let blobs = match setup.blob_disk.clone() {
            Some(disk) => StoredBlobs::open_disk(disk),
            None => StoredBlobs::from_records(&records.take_blob_records()),
        };
        let cancellations = records.take_record(RecordName::Cancellations).unwrap_or_default();
        let mut courier = Courier::new(now, courier_config, root.clone(), stored, cancellations, blobs);
        courier.set_heads(replica.get_snapshot().clone(), None);
        let plans = Plans::new(
            now,
            setup.node,
            setup.plan.clone(),
            &replica,
            records.take_record(RecordName::PlanChanges).unwrap_or_default(),
        );
        let mut pruned_anchors = PrunedAnchors::new(records.take_record(RecordName::Anchors).unwrap_or_default());
        pruned_anchors.follow_head(&root);
        Self {
            witnessed_block: None,
            recorded_tip: None,
            radio: Radio::from_head(&setup, replica.get_snapshot()),
            snapshot: replica.get_snapshot().clone(),
            protocols: Protocols {
                replica,
                courier,
                briefings: Briefings::default(),
                plans,
                pruned_anchors,
                carriers: CarrierSelector::default(),
                satellite_count: root.registry.list_satellites().len(),
                registry_change_time: (root.registry.governance_sequence > 0).then_some(now),
                peers: BTreeSet::new(),
                traffic: BTreeMap::new(),
            },
            setup,
            verifier,
            root,
            last_time: now,
            last_carriage_update: now,
            view: None,
            plan_id,
            events: Vec::new(),
            heard_satellites: BTreeSet::new(),
            // The repair of a damaged blob must not wait for the next bit flip.
            last_courier_write: None,
            stored_key_history,
        }
    }

    /// Replaces [`NodeSetup::signers`] without a restart.
    pub fn set_signers(&mut self, signers: Vec<Arc<dyn Signer>>) {
        self.get_replica_mut().set_signers(signers.clone());
        self.radio.set_signers(signers.clone());
        self.setup.signers = signers;
    }

    pub fn get_setup(&self) -> &NodeSetup {
        &self.setup
    }

    /// Knows every committee up to that of [`Self::get_root_state`].
    pub fn get_verifier(&self) -> &RootVerifier {
        &self.verifier
    }

    /// Returns the newest final state.
    pub fn get_root_state(&self) -> &Arc<RootState> {
        &self.root
    }

    pub fn get_radio_mut(&mut self) -> &mut Radio {
        &mut self.radio
    }

    /// Every `now` and every deadline of the relay must pass through it.
    pub fn get_clock(&self) -> &RunningClock {
        &self.radio.clock
    }

    pub fn get_replica(&self) -> &Replica {
        &self.protocols.replica
    }

    pub fn get_replica_mut(&mut self) -> &mut Replica {
        &mut self.protocols.replica
    }

    pub fn get_courier(&self) -> &Courier {
        &self.protocols.courier
    }

    pub fn get_courier_mut(&mut self) -> &mut Courier {
        &mut self.protocols.courier
    }

    /// Returns the satellites that have sent a fresh briefing since the last call. A faulty one may send only other data.
    pub fn take_heard_satellites(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.heard_satellites)
    }

    /// On a gateway: returns the unverified certificates that satellites have sent since the last call.
    pub fn take_returned_certificates(&mut self) -> Vec<AnchorCertificate> {
        std::mem::take(&mut self.protocols.pruned_anchors.received)
    }

    /// On a gateway: takes a [`ToGateway::MatchingAnchor`].
    pub fn handle_matching_anchor(&mut self, log: LogId, validator: ValidatorId, checkpoint: &Checkpoint) {
        self.protocols.pruned_anchors.handle_match(log, validator, checkpoint);
    }

    pub fn get_briefings(&self) -> &Briefings {
        &self.protocols.briefings
    }

    pub fn get_briefings_mut(&mut self) -> &mut Briefings {
        &mut self.protocols.briefings
    }

    pub fn list_version_mismatches(&self) -> Vec<VersionMismatch> {
        self.radio.versions.list_mismatches()
    }

    /// Lists each peer to which a two-way pass has carried data.
    pub fn list_frame_losses(&self) -> impl Iterator<Item = (NodeId, FrameLoss)> {
        self.radio.list_frame_losses()
    }

    pub fn get_plans(&self) -> &Plans {
        &self.protocols.plans
    }

    pub fn get_plan_status(&self, now: MissionTime) -> PlanStatus {
        self.protocols.plans.get_status(&self.root.registry.committee, now)
    }

    /// The change takes effect at the next [`Self::process_input`].
    pub fn insert_plan_change(&mut self, now: MissionTime, signed: Arc<SignedPlanChange>) {
        self.protocols.plans.insert_change(now, signed);
    }

    /// Lists the peers of all open passes and WAN sessions.
    pub fn list_peers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.protocols.peers.iter().copied()
    }

    /// Replaces any earlier session with `peer`. The radio opens passes by itself.
    pub fn open_session(&mut self, now: MissionTime, peer: NodeId, kind: courier::SessionKind) {
        self.close_session(peer);
        let root_kind = match kind {
            courier::SessionKind::Wan => orbital_root::SessionKind::Wan,
            courier::SessionKind::TwoWayPass | courier::SessionKind::OneWayPass => orbital_root::SessionKind::Pass,
        };
        self.protocols.replica.open_session(now, peer, root_kind);
        if kind == courier::SessionKind::OneWayPass {
            self.protocols.replica.mark_session_one_way(peer);
        }
        self.protocols.courier.open_session(now, peer, kind);
        self.protocols.briefings.open_session(peer, kind);
        self.protocols.plans.open_session(now, peer, kind);
        self.protocols.peers.insert(peer);
        self.protocols.traffic.entry(peer).or_default().start_session(now);
        self.update_carriage(now, peer);
    }

    pub fn close_session(&mut self, peer: NodeId) {
        if self.protocols.peers.remove(&peer) {
            self.protocols.replica.close_session(peer);
            self.protocols.courier.close_session(peer);
            self.protocols.pruned_anchors.close_session(peer);
            // Each write has the whole state, and a large fleet ends a pass every few seconds.
            if self.setup.node.is_satellite() || self.protocols.peers.iter().all(|peer| peer.is_center()) {
                self.schedule_courier_write();
            }
        }
    }

    /// `is_fresh`: the message cannot be a recording from before this node's start.
    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: PassMessage, is_fresh: bool) {
        if is_fresh {
            self.protocols.pruned_anchors.record_answer(peer);
        }
        match message {
            PassMessage::Root(message) => {
                self.protocols.pruned_anchors.has_unsaved_anchor |= matches!(message, Message::Item(Item::Anchor(_)));
                self.protocols.replica.handle_message(now, peer, message)
            }
            PassMessage::Briefing(briefing) => self.handle_briefing(now, peer, briefing, None, is_fresh),
            PassMessage::GuardedBriefing(briefing, barrier) => {
                self.handle_briefing(now, peer, briefing, Some(barrier), is_fresh);
            }
            PassMessage::PrunedAnchors(certificates) if self.setup.node.is_center() => {
                self.protocols.pruned_anchors.handle_certificates(peer, certificates);
            }
            PassMessage::MatchingAnchors(checkpoints) if peer.is_center() => {
                self.protocols.pruned_anchors.handle_confirmations(peer, &checkpoints, &self.root.registry);
            }
            PassMessage::PrunedAnchors(_) | PassMessage::MatchingAnchors(_) => {}
            PassMessage::Plan(message) => {
                self.protocols.plans.follow_registry(&self.protocols.replica);
                self.protocols.plans.handle_message(now, peer, message);
            }
            PassMessage::Courier(message) => {
                self.follow_head(now);
                self.protocols.courier.handle_message(now, peer, message, is_fresh);
            }
        }
    }

    /// Runs the timers that are due and handles what the radio has received.
    pub fn process_input(&mut self, now: MissionTime) {
        self.protocols.briefings.is_clock_stopped = self.radio.clock.is_stopped();
        self.radio.handle_timeout(now);
        while let Some(event) = self.radio.poll_event() {
            match event {
                Event::SessionOpened { peer, is_two_way: true } => {
                    self.open_session(now, peer, courier::SessionKind::TwoWayPass);
                }
                Event::SessionOpened { peer, is_two_way: false } => {
                    self.open_session(now, peer, courier::SessionKind::OneWayPass);
                }
                Event::SessionClosed { peer } => self.close_session(peer),
                Event::Message { peer, bytes, is_fresh, max_delay_ms } => {
                    self.handle_encoded_message(now, peer, &bytes, is_fresh, max_delay_ms);
                }
            }
        }
        for bytes in self.radio.take_unauthenticated_messages(now) {
            if let Ok(PassMessage::Root(message)) = PassMessage::decode_message(&bytes) {
                self.protocols.replica.handle_unauthenticated_message(now, &message);
            }
        }
        // A clock that has stepped back must reach the replica too, or its deadline would stay far ahead.
        if now >= self.protocols.replica.get_deadline() || now < self.last_time {
            self.protocols.replica.handle_timeout(now);
        }
        self.last_time = now;
        self.protocols.courier.handle_timeout(now);
        self.follow_head(now);
        self.record_anchors();
        let certificates = self.protocols.replica.take_pruned_certificates();
        // A gateway shows each pending anchor to the validators.
        if self.setup.node.is_satellite() {
            certificates
                .into_iter()
                .for_each(|certificate| self.protocols.pruned_anchors.insert_certificate(certificate));
        }
        self.follow_base_plan();
        self.update_plan(now);
        if now.0.abs_diff(self.last_carriage_update.0) >= CARRIAGE_INTERVAL_MS {
            self.last_carriage_update = now;
            self.protocols.peers.clone().into_iter().for_each(|peer| self.update_carriage(now, peer));
        }
        let view = self.protocols.replica.get_view();
        if self.view.replace(view) != Some(view) {
            self.events.push(NodeEvent::View { time: now, view });
        }
    }

    /// Returns the frames that may be sent now.
    pub fn poll_transmits(&mut self, now: MissionTime) -> Vec<Transmit> {
        // The radio asks about every peer again after each frame.
        let mut idle_peers = Vec::new();
        let mut transmits = self.radio.poll_transmits(now, |peer| {
            if idle_peers.contains(&peer) {
                return None;
            }
            let messages = std::iter::from_fn(|| self.protocols.poll_message(now, peer));
            let bytes = messages.map(|message| message.encode_message()).find(|bytes| {
                let is_within_limit = bytes.len() <= MAX_MESSAGE_SIZE;
                if !is_within_limit {
                    tracing::error!(%peer, size = bytes.len(), "dropped a message above MAX_MESSAGE_SIZE");
                }
                is_within_limit
            });
            match &bytes {
                Some(bytes) => {
                    let (node, tags) = (self.setup.node.0, &bytes[1..bytes.len().min(3)]);
                    tracing::trace!(time_ms = now.0, node, peer = peer.0, ?tags, size = bytes.len(), "sent a message");
                }
                None => idle_peers.push(peer),
            }
            bytes
        });
        for transmit in &transmits {
            if let Some(traffic) = self.protocols.traffic.get_mut(&transmit.peer) {
                traffic.record_frame(transmit.datagram.len());
            }
        }
        let create_request = || PassMessage::Root(self.protocols.replica.create_head_request()).encode_message();
        transmits.extend(self.radio.poll_head_requests(now, create_request));
        transmits
    }

    /// Returns the next message of a WAN session.
    pub fn poll_message(&mut self, now: MissionTime, peer: NodeId) -> Option<PassMessage> {
        self.protocols.poll_message(now, peer)
    }

    /// Call it after the last poll for messages, and make the result durable before any of them leaves.
    pub fn take_vote_state(&mut self) -> Option<StoredState> {
        self.protocols.replica.take_durable_state().map(StoredState::Restored)
    }

    /// Makes the next [`Self::take_courier_writes`] return every change.
    fn schedule_courier_write(&mut self) {
        self.last_courier_write = None;
    }

    pub fn take_courier_writes(&mut self, now: MissionTime) -> Vec<Write> {
        let is_recent = |time: MissionTime| (time..time.add_ms(COURIER_WRITE_INTERVAL_MS)).contains(&now);
        let courier = &mut self.protocols.courier;
        let is_due = !self.last_courier_write.is_some_and(is_recent) || courier.has_unsaved_blob();
        let mut writes = Vec::new();
        if self.setup.node.is_satellite() && (is_due || self.protocols.pruned_anchors.has_unsaved_anchor) {
            let record = self.protocols.pruned_anchors.take_record(&self.protocols.replica);
            writes.extend(record.map(|record| Write::new(RecordName::Anchors, record)));
        }
        if !is_due && !courier.has_unsaved_cancellation() {
            return writes;
        }
        if self.stored_key_history != *courier.get_key_history() {
            self.stored_key_history = courier.get_key_history().clone();
            writes.push(Write::new(RecordName::PrincipalKeys, self.stored_key_history.clone()));
        }
        writes.extend(courier.take_cancellations().map(|stored| Write::new(RecordName::Cancellations, stored)));
        // The image that a satellite can fall back to reads no cancellations, so it must not find their commands.
        let may_fall_back = self.setup.node.is_satellite() && self.root.registry.get_format() < FleetFormat::V4;
        if is_due || may_fall_back {
            self.last_courier_write = Some(now);
            let blobs = courier.take_blob_changes().into_iter();
            writes.extend(blobs.map(|(name, record)| match record {
                Some(record) => Write::with_version(RecordName::Blob(name), BlobRecord::VERSION, record),
                None => Write { name: RecordName::Blob(name), value: None },
            }));
            writes.extend(self.protocols.plans.take_state().map(|state| Write::new(RecordName::PlanChanges, state)));
            // Release a96668e5 reads the reports only from the courier's record.
            if self.setup.node.is_center() && self.root.registry.get_format() >= FleetFormat::V4 {
                writes.extend(courier.take_report_changes().into_iter().map(|(satellite, reports)| Write {
                    name: RecordName::Reports(satellite),
                    value: reports.map(crate::RecordValue::new),
                }));
            }
            let state = courier.take_state();
            writes.extend(state.map(|state| Write::with_version(RecordName::Courier, COURIER_RECORD_VERSION, state)));
        }
        writes
    }

    pub fn take_events(&mut self) -> Vec<NodeEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn get_deadline(&self) -> MissionTime {
        let deadline = self.protocols.replica.get_deadline().min(self.protocols.courier.get_deadline());
        [self.radio.get_deadline(), self.protocols.plans.get_deadline()]
            .into_iter()
            .flatten()
            .fold(deadline, MissionTime::min)
    }

    fn handle_briefing(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        briefing: Briefing,
        barrier: Option<Barrier>,
        is_fresh: bool,
    ) {
        if is_fresh && peer.is_satellite() {
            self.heard_satellites.insert(peer);
        }
        self.follow_head(now);
        let briefing = self.protocols.courier.check_briefing(now, peer, briefing, barrier);
        self.protocols.briefings.handle_briefing(now, peer, briefing, is_fresh);
    }

    fn handle_encoded_message(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        bytes: &[u8],
        is_fresh: bool,
        max_delay_ms: u64,
    ) {
        let layer = LinkLayer::Message;
        let expected_version = MESSAGE_FORMAT_VERSION;
        match (PassMessage::decode_message(bytes), bytes.first()) {
            (Ok(message), _) => {
                self.radio.versions.record_match(peer, layer);
                let is_briefing = matches!(message, PassMessage::Briefing(_) | PassMessage::GuardedBriefing(..));
                self.handle_message(now, peer, message, is_fresh);
                if is_briefing {
                    self.protocols.briefings.set_max_delay(peer, max_delay_ms);
                }
            }
            (Err(_), Some(&version)) if version != expected_version => {
                self.radio.versions.record_mismatch(VersionMismatch { peer, layer, version, expected_version });
            }
            (Err(error), _) => tracing::debug!(%peer, %error, "dropped a message"),
        }
    }

    fn follow_head(&mut self, now: MissionTime) {
        let replica = &self.protocols.replica;
        if let Some(block) = replica.get_witnessed_block()
            && self.witnessed_block.as_ref().is_none_or(|known| !Arc::ptr_eq(known, block))
        {
            self.witnessed_block = Some(block.clone());
            let BlockId { committee_epoch, height, hash, .. } = block.head.header.compute_id();
            self.events.push(NodeEvent::Witnessed { time: now, committee_epoch, height, hash });
            self.protocols.courier.set_heads(self.snapshot.clone(), self.witnessed_block.clone());
        }
        if Arc::ptr_eq(&self.snapshot, replica.get_snapshot()) {
            return;
        }
        self.snapshot = replica.get_snapshot().clone();
        let previous = std::mem::replace(&mut self.root, register_committees(&self.verifier, replica));
        if previous.registry.get_hash() != self.root.registry.get_hash() {
            self.protocols.satellite_count = self.root.registry.list_satellites().len();
            self.protocols.registry_change_time = Some(now);
        }
        let BlockId { committee_epoch, view, height, hash } = replica.get_snapshot().head.header.compute_id();
        self.events.push(NodeEvent::Head { time: now, committee_epoch, height, view, hash });
        self.radio.set_head(&self.snapshot);
        self.protocols.pruned_anchors.follow_head(&self.root);
        self.protocols.courier.set_root_state(now, self.root.clone());
        self.protocols.courier.set_heads(self.snapshot.clone(), self.witnessed_block.clone());
    }

    /// Only the gateways of a large fleet have direct passes, which need the anchors.
    fn record_anchors(&mut self) {
        let Protocols { replica, courier, .. } = &mut self.protocols;
        if self.setup.node.is_center() && replica.is_fleet_large() {
            let known_block = self.recorded_tip.replace(replica.get_tip().id);
            replica
                .list_anchors_after(known_block)
                .for_each(|(frontier, anchor)| courier.record_anchor(frontier, anchor));
        }
    }

    /// Tells each layer whose data the pass with `peer` carries.
    fn update_carriage(&mut self, now: MissionTime, peer: NodeId) {
        let Protocols { replica, courier, plans, carriers, .. } = &mut self.protocols;
        if self.setup.node.is_satellite() {
            courier.set_pass_direct(peer, !is_fleet_flooded(replica));
            plans.set_pass_direct(peer, peer.is_center() && !is_fleet_flooded(replica));
        } else if peer.is_satellite() {
            let carriage = carriers.select_carriage(now, peer, replica, plans.get_current_plan());
            replica.set_pass_direct(peer, carriage != Carriage::Flooded);
            replica.set_peer_crosslinked(peer, carriage == Carriage::Routed);
            courier.set_pass_direct(peer, carriage != Carriage::Flooded);
            courier.set_peer_crosslinked(peer, carriage == Carriage::Routed);
            plans.set_pass_direct(peer, carriage == Carriage::Direct);
        }
    }

    fn update_plan(&mut self, now: MissionTime) {
        let Protocols { replica, courier, plans, .. } = &mut self.protocols;
        plans.follow_registry(replica);
        if let Some((base, current)) = plans.poll_update(now) {
            let changed_plan = (!Arc::ptr_eq(&base, &current)).then(|| current.clone());
            replica.set_plan(base, changed_plan);
            courier.set_plan(current);
        }
    }

    /// Switches to the plan that the registry names, once all of it has arrived.
    fn follow_base_plan(&mut self) {
        let plan_id = self.root.registry.contact_plan;
        if plan_id == self.plan_id {
            return;
        }
        let plan = if plan_id == self.setup.genesis.registry.contact_plan {
            Ok(self.setup.plan.clone())
        } else {
            let Some(bytes) = self.protocols.courier.read_blob(plan_id) else { return };
            ContactPlan::decode(&bytes).map(Arc::new)
        };
        self.plan_id = plan_id;
        match plan {
            Ok(plan) => {
                tracing::info!(digest = %plan_id.digest, "switched to a new contact plan");
                self.protocols.plans.set_base_plan(plan);
            }
            Err(error) => tracing::error!(digest = %plan_id.digest, %error, "kept the previous contact plan"),
        }
    }
}

impl Protocols {
    /// The priority order: the briefing, the courier's inventory and cancellations, root traffic,
    /// the courier's other data, plan changes, then pruned anchors.
    fn poll_message(&mut self, now: MissionTime, peer: NodeId) -> Option<PassMessage> {
        if !self.peers.contains(&peer) {
            return None;
        }
        let traffic = self.traffic.get_mut(&peer)?;
        let head_position = self.replica.get_snapshot().head.header.get_position();
        if let Some(briefing) = self.briefings.poll_briefing(now, peer, &self.courier, head_position) {
            return Some(briefing);
        }
        traffic.renew_budget_if_due(now);
        let satellite_count = self.satellite_count;
        // The plan has no one-way pass of this satellite, so it is dead, or gets the blocks when it can return its votes.
        let is_silent = self.courier.is_pass_one_way(peer)
            && self.replica.is_pass_direct(peer)
            && !self.replica.is_peer_crosslinked(peer);
        let budget = if is_silent { BudgetState::AtPassLimit } else { traffic.get_budget_state(satellite_count) };
        let has_root_traffic = !is_silent || self.courier.needs_head(peer, self.registry_change_time);
        self.replica.set_budget_state(peer, budget);
        self.courier.set_pass_budget(peer, traffic.get_remaining_bytes(satellite_count));
        let is_at_limit = traffic.is_at_limit(satellite_count);
        self.courier.set_pass_limit(peer, is_at_limit);
        // In a direct pass, the courier's proofs are shorter once the satellite has this node's heads.
        let is_direct = !is_silent && self.replica.is_pass_direct(peer);
        let [final_height, witnessed_height] =
            if is_direct { self.replica.find_shared_heights(peer) } else { [None; 2] };
        self.courier.set_shared_heads(peer, SharedHeads { final_height, witnessed_height });
        let awaits_witnessed_block =
            is_direct && witnessed_height.is_none() && self.replica.get_witnessed_block().is_some();
        let is_courier_turn = is_at_limit || traffic.is_courier_turn(awaits_witnessed_block);
        let urgency = if is_courier_turn { Urgency::Normal } else { Urgency::Immediate };
        let fallback_urgency = if is_direct && self.replica.awaits_summary(peer) { urgency } else { Urgency::Normal };
        let message = (self.courier.poll_message(now, peer, urgency).map(PassMessage::Courier))
            .or_else(|| has_root_traffic.then(|| self.replica.poll_message(now, peer).map(PassMessage::Root))?)
            .or_else(|| self.courier.poll_message(now, peer, fallback_urgency).map(PassMessage::Courier))
            .or_else(|| if is_at_limit { None } else { self.poll_background_message(now, peer) })?;
        self.traffic.get_mut(&peer)?.record_message(&message);
        Some(message)
    }

    fn poll_background_message(&mut self, now: MissionTime, peer: NodeId) -> Option<PassMessage> {
        let registry = &self.replica.get_final_state().registry;
        (self.plans.poll_message(now, peer).map(PassMessage::Plan))
            .or_else(|| self.pruned_anchors.poll_certificates(peer, registry).map(PassMessage::PrunedAnchors))
            .or_else(|| self.pruned_anchors.poll_confirmations(peer, registry).map(PassMessage::MatchingAnchors))
    }
}

/// Registers with `verifier` the committees up to the replica's final state, and returns that state.
fn register_committees(verifier: &RootVerifier, replica: &Replica) -> Arc<RootState> {
    let root = replica.get_final_state();
    if verifier.get_committee(root.registry.committee.epoch).is_err()
        && let Err(error) = verifier.verify_handovers(&replica.get_snapshot().handovers)
    {
        tracing::error!(%error, "the replica's committee changes do not verify");
    }
    Arc::new(root.clone())
}
