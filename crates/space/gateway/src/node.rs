//! The gateway as a state machine.

use crate::accounting::{Accounting, list_receipt_messages};
use crate::capacity::{Announcements, find_deferred_order, find_excess_order};
use crate::confirmations::Confirmations;
use crate::endorsement_collector::EndorsementCollector;
use crate::pass_log::PassLog;
use crate::pause_recovery::PauseRecovery;
use crate::validator_feed::ValidatorFeed;
use crate::vote_status::{VoteMonitor, list_blocks_in_flight, list_last_vote_heights, read_vote_progress};
use crate::{GatewayEffects, GatewayMachine, ValidatorMessage, WanMessage};
use orbital_command::courier::{SessionKind, Source, UploadError, is_cancellation};
use orbital_protocol::gateway::GatewayStatus;
use orbital_protocol::*;
use orbital_relay::{NodeEvent, NodeSetup, Radio, RadioNode, RecordName, Records, Relay, UnreadableRecord, Write};
use orbital_root::Item;
use orbital_sequencer::{Sequencer, SequencerConfig};
use std::sync::Arc;

/// Per peer and poll, so that a large blob does not fill the driver's send queue.
const MAX_WAN_MESSAGE_COUNT: usize = 128;
const WAN_BACKLOG_DELAY_MS: u64 = 1000;

pub struct GatewayNode {
    relay: Relay,
    announcements: Announcements,
    sequencer: Sequencer,
    accounting: Accounting,
    confirmations: Confirmations,
    pause_recovery: Option<PauseRecovery>,
    feed: ValidatorFeed,
    collector: EndorsementCollector,
    pass_log: PassLog,
    vote_monitor: VoteMonitor,
    wan_deadline: Option<MissionTime>,
    unreadable_records: Vec<UnreadableRecord>,
}

impl GatewayNode {
    /// `records` may be empty: a gateway needs no provisioning.
    pub fn new(now: MissionTime, setup: NodeSetup, mut records: Records) -> Self {
        let votes = records.take_record(RecordName::Votes).unwrap_or_default();
        let sequencer_config =
            SequencerConfig { node: setup.node, entropy: setup.entropy, clock_speed: setup.clock_speed };
        let sequencer = Sequencer::new(sequencer_config, records.take_record(RecordName::Sequencer));
        let collector = EndorsementCollector::new(setup.node, setup.clock_speed);
        let relay = Relay::new(now, setup, votes, &mut records);
        let accounting = Accounting::new(&relay, &mut records);
        let pass_log = PassLog::new(now, relay.get_setup().node, &mut records);
        Self {
            feed: ValidatorFeed::new(relay.get_replica()),
            wan_deadline: None,
            unreadable_records: records.into_unreadable_records(),
            accounting,
            collector,
            confirmations: Confirmations::default(),
            pause_recovery: None,
            pass_log,
            vote_monitor: VoteMonitor::default(),
            relay,
            announcements: Announcements::default(),
            sequencer,
        }
    }

    pub fn get_relay(&self) -> &Relay {
        &self.relay
    }

    fn get_center(&self) -> NodeId {
        self.relay.get_setup().node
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

    fn insert_bundle(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, bundle: Arc<CommandBundle>) {
        if !is_cancellation(&bundle) && !self.confirmations.admit_command(log.center) {
            return;
        }
        match self.relay.get_courier_mut().insert_bundle(now, Source::Validator(log, validator), bundle.clone()) {
            Ok(_) => self.announcements.remove_orders(&bundle.leaf.entry),
            Err(error) => tracing::warn!(%log, %validator, %error, "did not store a command"),
        }
    }

    fn submit_item(&mut self, now: MissionTime, item: Item) {
        self.relay.get_replica_mut().submit_item(now, item);
        self.feed.schedule_scan(now);
    }
}

impl RadioNode for GatewayNode {
    fn get_radio_mut(&mut self) -> &mut Radio {
        self.relay.get_radio_mut()
    }

    fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        let now = self.relay.get_clock().convert_reading(now);
        self.relay.get_radio_mut().handle_datagram(now, peer, datagram);
        self.feed.schedule_scan(now);
    }

    fn list_unreadable_records(&self) -> &[UnreadableRecord] {
        &self.unreadable_records
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        let deadlines = [
            self.feed.get_deadline(),
            self.collector.get_deadline(),
            self.wan_deadline,
            self.pause_recovery.as_ref().map(PauseRecovery::get_deadline),
            self.sequencer.get_deadline(),
            self.accounting.outbox.get_deadline(),
        ];
        let deadline = deadlines.into_iter().flatten().fold(self.relay.get_deadline(), MissionTime::min);
        Some(self.relay.get_clock().convert_deadline(deadline))
    }
}

impl GatewayMachine for GatewayNode {
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects {
        let now = self.relay.get_clock().convert_reading(now);
        self.relay.get_courier_mut().set_exhausted_shares(self.accounting.outbox.get_exhausted_shares());
        self.relay.process_input(now);
        if self.confirmations.is_complete(&self.relay.get_root_state().registry, self.get_center()) {
            self.relay.get_courier_mut().mark_cancellations_complete();
        }
        let (registry, center) = (&self.relay.get_root_state().registry, self.get_center());
        self.pause_recovery.take_if(|recovery| recovery.is_complete(now, registry, center));
        self.relay.get_courier_mut().set_unread_cancellations(self.pause_recovery.is_some());
        let heard_satellites = self.relay.take_heard_satellites();
        self.pass_log.observe_passes(now, self.relay.get_plans().get_current_plan(), heard_satellites);
        self.vote_monitor.observe_votes(now, self.relay.get_replica());
        let sequencer_messages = self.sequencer.poll_messages(now, self.relay.get_replica_mut());
        let mut wan_messages: Vec<_> =
            sequencer_messages.into_iter().map(|(peer, message)| (peer, WanMessage::Sequencer(message))).collect();
        let transmits = self.relay.poll_transmits(now);
        wan_messages.extend(self.poll_wan_messages(now));
        let accounting_messages = self.accounting.handle_courier_events(now, &mut self.relay);
        let events = self.relay.take_events();
        let root = self.relay.get_root_state();
        if events.iter().any(|event| matches!(event, NodeEvent::Head { .. })) {
            self.accounting.handle_head(now, root);
        }
        let log_requests = self.accounting.outbox.take_requests(now, self.relay.get_setup(), root);
        wan_messages.extend(self.accounting.take_wan_messages(&self.relay));
        // The outbox comes first: an outcome that the courier has stored is not received, and so not queued, again.
        let mut writes = self.accounting.outbox.take_writes(root.registry.get_format());
        writes.extend(self.relay.take_vote_state().map(|votes| Write::new(RecordName::Votes, votes)));
        writes.extend(self.sequencer.take_durable_state().map(|state| Write::new(RecordName::Sequencer, state)));
        writes.extend(self.relay.take_courier_writes(now));
        writes.extend(self.pass_log.take_write());
        let mut validator_messages = self.feed.poll_messages(now, self.relay.get_replica());
        validator_messages.extend(self.collector.poll_messages(now, self.relay.get_replica()));
        validator_messages.extend(accounting_messages);
        for center in self.confirmations.take_repetition_requests() {
            validator_messages.push(ValidatorMessage { center: Some(center), message: FromGateway::RepeatCommands });
        }
        GatewayEffects { writes, transmits, wan_messages, validator_messages, log_requests, events }
    }

    fn handle_pause(&mut self, now: MissionTime) {
        let now = self.relay.get_clock().convert_reading(now);
        self.pause_recovery = Some(PauseRecovery::new(now, self.relay.get_setup().clock_speed));
        // The link would retransmit the commands and briefings that it has buffered.
        self.relay.get_radio_mut().restart_sessions();
    }

    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId) {
        let now = self.relay.get_clock().convert_reading(now);
        self.relay.open_session(now, peer, SessionKind::Wan);
        self.sequencer.set_peer_connected(peer, true);
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        self.relay.close_session(peer);
        self.sequencer.set_peer_connected(peer, false);
    }

    fn handle_wan_message(&mut self, now: MissionTime, peer: NodeId, message: WanMessage) {
        let now = self.relay.get_clock().convert_reading(now);
        match message {
            WanMessage::Relay(message) => self.relay.handle_message(now, peer, message, true),
            WanMessage::Sequencer(message) => self.sequencer.handle_message(peer, message),
            WanMessage::Delivery { center, delivery } => self.accounting.outbox.queue_copy(peer, center, delivery),
            WanMessage::DeliveryLogged(delivery) => self.accounting.outbox.remove_copy(peer, delivery),
        }
        self.feed.schedule_scan(now);
    }

    fn list_validator_messages(&self, center: NodeId) -> Vec<FromGateway> {
        let mut messages = self.feed.list_initial_messages(self.relay.get_replica(), center);
        messages.extend(self.collector.list_initial_messages(self.relay.get_replica(), center));
        messages.extend(list_receipt_messages(&self.relay, center));
        messages
    }

    fn handle_validator_message(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, message: ToGateway) {
        let now = self.relay.get_clock().convert_reading(now);
        match message {
            ToGateway::Anchor(anchor) => self.submit_item(now, Item::Anchor(anchor.into())),
            ToGateway::Evidence(evidence) => self.submit_item(now, Item::Evidence((*evidence).into())),
            ToGateway::Governance(governance) => {
                let source = Source::Validator(log, validator);
                if let Err(error) = self.relay.get_courier_mut().insert_key_operation(source, &governance) {
                    tracing::debug!(%log, %validator, %error, "ignored a past governance operation");
                }
                // An operation that the root has recorded is repeated without its signatures.
                if !governance.signatures.is_empty() {
                    self.submit_item(now, Item::Governance(governance.into()));
                }
            }
            ToGateway::Resolution(resolution) => self.relay.get_replica_mut().submit_resolution(now, resolution),
            ToGateway::Endorser(answer) => {
                self.collector.handle_answer(now, self.relay.get_replica_mut(), (log, validator), answer)
            }
            ToGateway::MatchingAnchor(checkpoint) => self.relay.handle_matching_anchor(log, validator, &checkpoint),
            ToGateway::PlanChange(signed) => self.relay.insert_plan_change(now, signed),
            ToGateway::Head(update) => self
                .relay
                .get_replica_mut()
                .handle_unauthenticated_message(now, &orbital_root::Message::Jump(update.into())),
            ToGateway::HeadChunks(chunks) => {
                for message in chunks.into_iter().map(orbital_root::Message::Chunk) {
                    self.relay.get_replica_mut().handle_unauthenticated_message(now, &message);
                }
            }
            ToGateway::Command(bundle) => self.insert_bundle(now, log, validator, Arc::from(bundle)),
            ToGateway::CancellationsRepeated => {
                let since_pause = self.pause_recovery.as_mut().map(|recovery| &mut recovery.confirmations);
                for confirmations in since_pause.into_iter().chain([&mut self.confirmations]) {
                    confirmations.record_confirmation(&self.relay.get_root_state().registry, log, validator);
                }
            }
            ToGateway::FinalEntries { record, leaves } => {
                if let Err(error) = self.accounting.handle_final_entries(now, &mut self.relay, &record, &leaves) {
                    tracing::warn!(%log, %validator, %error, "rejected a proof of root finality");
                }
            }
        }
    }

    fn handle_log_result(&mut self, id: u64, center: NodeId, is_logged: bool) {
        self.accounting.handle_log_result(id, center, is_logged);
    }

    fn upload_blob(&mut self, now: MissionTime, uploader: PrincipalId, bytes: &[u8]) -> Result<BlobId, UploadError> {
        let now = self.relay.get_clock().convert_reading(now);
        self.relay.get_courier_mut().upload_blob(now, uploader, bytes)
    }

    fn handle_announcement(
        &mut self,
        now: MissionTime,
        uploader: Option<PrincipalId>,
        orders: &[gateway::OrderSummary],
    ) -> Option<gateway::ExcessOrder> {
        let now = self.relay.get_clock().convert_reading(now);
        let registry = &self.relay.get_root_state().registry;
        let targets = std::collections::BTreeSet::from_iter(orders.iter().map(|order| order.satellite));
        let list_open = |target| self.announcements.list_open_orders(now, self.relay.get_courier(), registry, target);
        let held = Vec::from_iter(targets.into_iter().flat_map(list_open));
        let excess = find_excess_order(self.relay.get_plans().get_current_plan(), &held, orders).or_else(|| {
            let bundles = self.relay.get_courier().list_all_commands();
            let own_bundles = bundles.filter(|(_, bundle)| bundle.get_checkpoint().log.center == self.get_center());
            find_deferred_order(self.get_center(), own_bundles.map(|(id, bundle)| (id, bundle.leaf.client)), orders)
        });
        if let (Some(uploader), None) = (uploader, excess) {
            self.relay.get_courier_mut().retain_images(uploader, orders);
            self.announcements.insert_orders(now, orders);
        }
        excess
    }

    fn get_snapshot(&self) -> Arc<RootSnapshot> {
        self.relay.get_replica().get_snapshot().clone()
    }

    fn read_plan(&self) -> Option<Vec<u8>> {
        let setup = self.relay.get_setup();
        let plan = self.relay.get_root_state().registry.contact_plan;
        match plan == setup.genesis.registry.contact_plan {
            true => Some(setup.plan.encode()),
            false => self.relay.get_courier().read_blob(plan),
        }
    }

    fn read_dictionary(&self, id: BlobId) -> Option<Vec<u8>> {
        let is_dictionary = self.relay.get_root_state().registry.extensions.dictionaries.contains(&id);
        is_dictionary.then(|| self.relay.get_courier().read_blob(id))?
    }

    fn has_blob(&self, id: BlobId) -> bool {
        self.relay.get_courier().has_blob(id)
    }

    fn find_unlogged_commands(&self, ids: &[CommandId]) -> Vec<CommandId> {
        let unlogged_ids = self.accounting.outbox.list_unlogged_commands();
        ids.iter().copied().filter(|id| unlogged_ids.contains(id)).collect()
    }

    fn list_loads(&self, now: MissionTime, targets: &[NodeId]) -> Vec<gateway::QueuedLoad> {
        let now = self.relay.get_clock().convert_reading(now);
        let registry = &self.relay.get_root_state().registry;
        let targets = std::collections::BTreeSet::from_iter(targets.iter().filter(|id| registry.has_satellite(**id)));
        let list_loads =
            |target: &NodeId| self.announcements.list_loads(now, self.relay.get_courier(), registry, *target);
        targets.into_iter().flat_map(list_loads).collect()
    }

    fn get_link_report(&self, now: MissionTime) -> LinkReport {
        LinkReport {
            passes: self.pass_log.list_passes(now, self.relay.get_plans().get_current_plan()),
            last_heard_at: self.pass_log.get_last_heard_times().clone(),
            non_voting_satellites: self.vote_monitor.list_non_voting_satellites(now, self.relay.get_replica()),
            connected_gateways: self.relay.list_peers().filter(|peer| peer.is_center()).collect(),
            unsent_image_bytes: self.relay.get_courier().list_unsent_image_bytes(),
            uplink_losses: self.relay.list_frame_losses().collect(),
            cancellation_bytes: self.relay.get_courier().count_undelivered_cancellation_bytes(),
            stalled_commands: self.relay.get_courier().list_stalled_commands(),
            pending_rejoins: self
                .relay
                .get_replica()
                .list_pending_rejoins()
                .map(|signed| signed.request.clone())
                .collect(),
        }
    }

    fn list_plan_changes(&self) -> Vec<Arc<SignedPlanChange>> {
        self.relay.get_plans().get_changes().copy_changes()
    }

    fn get_vote_progress(&self, now: MissionTime, log: LogId, index: u64) -> VoteProgress {
        let replica = self.relay.get_replica();
        let mut progress = read_vote_progress(&self.relay, now, log, index);
        let is_endorsed = |state: &LogState| state.is_endorsed && index < state.get_size();
        let absent_count = self.collector.list_absent_endorsers(now).len();
        let registry = &replica.get_final_state().registry;
        let has_final_endorsers = replica.get_tip().state.registry.get_endorsers() == registry.get_endorsers();
        progress.has_witness_votes &= (has_final_endorsers
            && registry.can_witness_without(absent_count)
            && self.collector.get_omitting_proposer(now).is_none())
            || replica.list_tip_chain().any(|(block, _)| block.state.chain.logs.get(&log).is_some_and(is_endorsed));
        progress
    }

    fn get_replica_mut(&mut self) -> Option<&mut orbital_root::Replica> {
        Some(self.relay.get_replica_mut())
    }

    fn create_recovery_report(&self) -> Option<orbital_root::RecoveryReport> {
        let mut report = self.relay.get_replica().create_recovery_report();
        report.witnessed_anchors.extend(self.feed.list_witnessed_anchors());
        Some(report)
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
            unlogged_entry_count: self.accounting.outbox.count_unlogged_entries() as u32,
            unproven_entry_count: self.accounting.outbox.get_entry_count() as u32,
            outcome_chains: self.relay.get_courier().get_chain_statuses(now).to_vec(),
            missing_blobs: self.relay.get_courier().list_missing_blobs(),
            connected_gateways,
            blocks_in_flight: list_blocks_in_flight(replica),
            satellite_last_vote_heights: list_last_vote_heights(replica),
            satellite_clock_offsets_ms: self.relay.get_briefings().list_clock_offsets_ms(),
            sequencer_leader: self.sequencer.get_status().and_then(|status| status.leader),
            plan: self.relay.get_plan_status(now),
            warnings: gateway::GatewayWarnings {
                version_mismatches: self.relay.list_version_mismatches(),
                absent_endorsers: self.collector.list_absent_endorsers(now),
                omitting_proposer: self.collector.get_omitting_proposer(now),
            },
        }
    }
}
