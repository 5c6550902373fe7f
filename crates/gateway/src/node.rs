//! The gateway as a state machine.

use crate::outbox::Outbox;
use crate::validator_feed::{ValidatorFeed, list_initial_messages};
use crate::vote_status::{list_blocks_in_flight, list_last_vote_heights, read_vote_progress};
use crate::{GatewayEffects, GatewayMachine, WanMessage};
use orbital_command::courier::{self, SessionKind, Source, UploadError};
use orbital_net::gateway::GatewayStatus;
use orbital_protocol::*;
use orbital_relay::{NodeSetup, Radio, RadioNode, RecordName, Records, Relay, Write};
use orbital_root::Item;
use orbital_sequencer::{Sequencer, SequencerConfig};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A gateway that expects another one to log an outcome waits this long for validators to confirm it, times its
/// position in the registry, and then logs it itself.
const STANDBY_DELAY_MS: u64 = 900_000;
/// When a center forks, its outcomes of this period are logged again, since their entries may be orphaned.
const RELOG_PERIOD_MS: u64 = 7 * 86_400_000;
/// Per peer and poll, so that a large blob does not fill the driver's send queue.
const MAX_WAN_MESSAGE_COUNT: usize = 128;
const WAN_BACKLOG_DELAY_MS: u64 = 1000;

pub struct GatewayNode {
    relay: Relay,
    sequencer: Sequencer,
    outbox: Outbox,
    feed: ValidatorFeed,
    forked_logs: BTreeSet<LogId>,
    wan_deadline: Option<MissionTime>,
}

impl GatewayNode {
    /// `records` may be empty: a gateway needs no provisioning.
    pub fn new(now: MissionTime, setup: NodeSetup, mut records: Records) -> Self {
        let votes = records.take_record(RecordName::Votes).unwrap_or_default();
        let sequencer_config =
            SequencerConfig { node: setup.node, entropy: setup.entropy, clock_speed: setup.clock_speed };
        let sequencer = Sequencer::new(sequencer_config, records.take_record(RecordName::Sequencer));
        let relay = Relay::new(now, setup, votes, &mut records);
        let outbox = records.take_record(RecordName::Outbox);
        let is_outbox_lost = outbox.is_none();
        let mut node = Self {
            outbox: outbox.unwrap_or_default(),
            feed: ValidatorFeed::new(relay.get_replica()),
            forked_logs: list_forked_logs(relay.get_root_state()).collect(),
            wan_deadline: None,
            relay,
            sequencer,
        };
        if is_outbox_lost {
            node.queue_held_outcomes(now, |_| true);
        }
        node
    }

    pub fn get_relay(&self) -> &Relay {
        &self.relay
    }

    fn get_center(&self) -> NodeId {
        self.relay.get_setup().node
    }

    /// Returns whether the gateway of `center` is this one, or is out of reach so that this one must stand in.
    fn is_responsible(&self, center: NodeId) -> bool {
        center == self.get_center() || self.relay.list_peers().all(|peer| peer != center)
    }

    fn queue_courier_events(&mut self, now: MissionTime) {
        while let Some(event) = self.relay.get_courier_mut().poll_event() {
            match event {
                courier::Event::Delivery { center, delivery } => {
                    if delivery.event != DeliveryEvent::Expired || self.is_responsible(center) {
                        self.outbox.queue_entry(center, Entry::Delivery(Box::new(delivery)), now);
                    }
                }
                courier::Event::Outcome { signed, peer } => {
                    let center = signed.outcome.center;
                    let is_first_hand = peer.is_some_and(NodeId::is_satellite) && self.is_responsible(center);
                    let is_immediate = is_first_hand || (center == self.get_center() && peer.is_some());
                    self.queue_outcome(now, &signed, is_immediate);
                }
            }
        }
    }

    /// Every gateway queues every outcome, so that no set of compromised gateways short of all can keep one unlogged.
    fn queue_outcome(&mut self, now: MissionTime, signed: &SignedOutcome, is_immediate: bool) {
        let position = self.relay.get_root_state().registry.centers.range(..=self.get_center()).count() as u64;
        let due_at = if is_immediate { now } else { now.add_ms(STANDBY_DELAY_MS * position) };
        self.outbox.queue_entry(signed.outcome.center, Entry::Outcome(Box::new(signed.clone())), due_at);
    }

    fn queue_held_outcomes(&mut self, now: MissionTime, is_selected: impl Fn(&Outcome) -> bool) {
        let outcomes = self.relay.get_courier().list_outcomes().filter(|signed| is_selected(&signed.outcome));
        for signed in outcomes.cloned().collect::<Vec<_>>() {
            self.queue_outcome(now, &signed, false);
        }
    }

    fn relog_orphaned_outcomes(&mut self, now: MissionTime) {
        let root = self.relay.get_root_state().clone();
        for log in list_forked_logs(&root) {
            if self.forked_logs.insert(log) {
                let is_own_center = log.center == self.get_center();
                self.queue_held_outcomes(now, |outcome| {
                    (is_own_center || outcome.center == log.center) && now.get_ms_since(outcome.time) <= RELOG_PERIOD_MS
                });
            }
        }
    }

    fn poll_wan_messages(&mut self, now: MissionTime) -> Vec<(NodeId, WanMessage)> {
        self.wan_deadline = None;
        let mut messages = Vec::new();
        for peer in self.relay.list_peers().filter(|peer| peer.is_center()).collect::<Vec<_>>() {
            let previous_count = messages.len();
            let polled = std::iter::from_fn(|| self.relay.poll_message(now, peer)).take(MAX_WAN_MESSAGE_COUNT);
            messages.extend(polled.map(|message| (peer, WanMessage::Relay(message))));
            if messages.len() - previous_count == MAX_WAN_MESSAGE_COUNT {
                self.wan_deadline = Some(now.add_ms(WAN_BACKLOG_DELAY_MS));
            }
        }
        messages
    }

    fn submit_item(&mut self, now: MissionTime, item: Item) {
        self.relay.get_replica_mut().submit_item(now, item);
        self.feed.schedule_scan(now);
    }

    fn record_logged_outcome(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, signed: SignedOutcome) {
        if !self.outbox.is_full() {
            let _ = self.relay.get_courier_mut().insert_outcome(now, signed.clone());
        }
        self.queue_courier_events(now);
        if let Some(validators) = self.relay.get_root_state().get_active_validators(log) {
            self.outbox.record_witness(&Entry::Outcome(Box::new(signed)), log, validator, validators);
        }
    }
}

impl RadioNode for GatewayNode {
    fn get_radio_mut(&mut self) -> &mut Radio {
        self.relay.get_radio_mut()
    }

    fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        self.relay.get_radio_mut().handle_datagram(now, peer, datagram);
        self.feed.schedule_scan(now);
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        let deadlines =
            [self.outbox.get_deadline(), self.feed.get_deadline(), self.wan_deadline, self.sequencer.get_deadline()];
        Some(deadlines.into_iter().flatten().fold(self.relay.get_deadline(), MissionTime::min))
    }
}

impl GatewayMachine for GatewayNode {
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects {
        self.relay.get_courier_mut().set_paused(self.outbox.is_full());
        self.relay.process_input(now);
        let sequencer_messages = self.sequencer.poll_messages(now, self.relay.get_replica_mut());
        let mut wan_messages: Vec<_> =
            sequencer_messages.into_iter().map(|(peer, message)| (peer, WanMessage::Sequencer(message))).collect();
        let transmits = self.relay.poll_transmits(now);
        wan_messages.extend(self.poll_wan_messages(now));
        self.queue_courier_events(now);
        let events = self.relay.take_events();
        if !events.is_empty() {
            self.relog_orphaned_outcomes(now);
        }
        let log_requests = self.outbox.take_requests(now);
        // The outbox comes first: an outcome that the courier has stored is not received, and so not queued, again.
        let mut writes = Vec::from_iter(self.outbox.take_write());
        writes.extend(self.relay.take_vote_state().map(|votes| Write::new(RecordName::Votes, votes)));
        writes.extend(self.sequencer.take_durable_state().map(|state| Write::new(RecordName::Sequencer, state)));
        writes.extend(self.relay.take_courier_writes(now));
        let validator_messages = self.feed.poll_messages(now, self.relay.get_replica());
        GatewayEffects { writes, transmits, wan_messages, validator_messages, log_requests, events }
    }

    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId) {
        self.relay.open_session(now, peer, SessionKind::Wan);
        self.sequencer.set_peer_connected(peer, true);
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        self.relay.close_session(peer);
        self.sequencer.set_peer_connected(peer, false);
    }

    fn handle_wan_message(&mut self, now: MissionTime, peer: NodeId, message: WanMessage) {
        match message {
            WanMessage::Relay(message) => self.relay.handle_message(now, peer, message, true),
            WanMessage::Sequencer(message) => self.sequencer.handle_message(peer, message),
        }
        self.feed.schedule_scan(now);
    }

    fn list_validator_messages(&self, center: NodeId) -> Vec<FromGateway> {
        list_initial_messages(self.relay.get_replica(), center)
    }

    fn handle_validator_message(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, message: ToGateway) {
        match message {
            ToGateway::Anchor(anchor) => self.submit_item(now, Item::Anchor(anchor.into())),
            ToGateway::Evidence(evidence) => self.submit_item(now, Item::Evidence((*evidence).into())),
            ToGateway::Governance(governance) => self.submit_item(now, Item::Governance(governance.into())),
            ToGateway::Command(bundle) => {
                let source = Source::Validator(log, validator);
                if let Err(error) = self.relay.get_courier_mut().insert_bundle(now, source, Arc::from(bundle)) {
                    tracing::warn!(%log, %validator, %error, "did not store a command");
                }
            }
            ToGateway::OutcomeLogged(signed) => self.record_logged_outcome(now, log, validator, *signed),
        }
    }

    fn handle_entry_logged(&mut self, id: u64) {
        self.outbox.remove_entry(id);
    }

    fn upload_blob(&mut self, now: MissionTime, bytes: &[u8]) -> Result<BlobId, UploadError> {
        self.relay.schedule_courier_write();
        self.relay.get_courier_mut().upload_blob(now, bytes)
    }

    fn get_snapshot(&self) -> Arc<RootSnapshot> {
        self.relay.get_replica().get_snapshot().clone()
    }

    fn read_plan(&self) -> Option<Vec<u8>> {
        let (setup, plan) = (self.relay.get_setup(), self.relay.get_root_state().registry.contact_plan);
        match plan == setup.genesis.registry.contact_plan {
            true => Some(setup.plan.encode()),
            false => self.relay.get_courier().read_blob(plan),
        }
    }

    fn get_vote_progress(&self, now: MissionTime, log: LogId, index: u64) -> VoteProgress {
        read_vote_progress(&self.relay, now, log, index)
    }

    fn get_replica_mut(&mut self) -> Option<&mut orbital_root::Replica> {
        Some(self.relay.get_replica_mut())
    }

    fn get_status(&self, now: MissionTime) -> GatewayStatus {
        let (connected_gateways, satellites_in_contact) = self.relay.list_peers().partition(|peer| peer.is_center());
        let replica = self.relay.get_replica();
        GatewayStatus {
            center: self.get_center(),
            time: now,
            root_view: replica.get_view(),
            root_height: replica.get_final_height(),
            satellites_in_contact,
            pending_command_count: self.relay.get_courier().get_status().bundle_count as u32,
            unlogged_entry_count: self.outbox.get_entry_count() as u32,
            missing_blobs: self.relay.get_courier().list_missing_blobs(),
            connected_gateways,
            blocks_in_flight: list_blocks_in_flight(replica),
            satellite_last_vote_heights: list_last_vote_heights(replica),
            satellite_clock_offsets_ms: self.relay.get_briefings().list_clock_offsets_ms(),
            sequencer_leader: self.sequencer.get_status().and_then(|status| status.leader),
        }
    }
}

fn list_forked_logs(root: &RootState) -> impl Iterator<Item = LogId> {
    let logs = root.chain.logs.iter();
    logs.filter(|(_, state)| matches!(state.status, EpochStatus::Forked { .. })).map(|(log, _)| *log)
}
