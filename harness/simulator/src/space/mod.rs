//! The root tier: satellites and gateways, the space links between them, and the gateways' WAN.

mod disk;
mod disputes;
mod effects;
mod equivocation;
mod host;
mod lost_votes;
mod split_votes;

use crate::context::Context;
use crate::ground::{ClientEvent, ClientId, Ground, GroundEvent};
use crate::{ByzantineBehavior, DiskState, SimulationOptions};
use disk::RecordDisk;
use disputes::DisputeRecorder;
pub use disputes::DisputeStep;
use host::{Host, HostId, Software};
use lost_votes::LostVotes;
use orbital_client_proto::{ClientError, GatewayCall};
use orbital_contact_plan::ContactPlan;
use orbital_emulator::{Channel, ChannelEvent};
use orbital_gateway::{GatewayMachine, WanMessage};
use orbital_protocol::*;
use orbital_relay::{NodeSetup, Relay};
use orbital_scenario::FaultKind;
use rand::RngExt;
use split_votes::SplitAttack;
pub use split_votes::VoteSplit;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const STORAGE_INTERVAL_MS: u64 = 6 * 3_600_000;

pub(crate) enum SpaceEvent {
    Timeout(HostId),
    WanMessage {
        sender: HostId,
        recipient: HostId,
        session: u64,
        message: Box<WanMessage>,
    },
    ValidatorConnected {
        gateway: NodeId,
        center: NodeId,
    },
    ToGateway {
        log: LogId,
        validator: ValidatorId,
        gateway: NodeId,
        message: Arc<ToGateway>,
    },
    LogResult {
        center: NodeId,
        is_logged: bool,
        gateway: NodeId,
        request_id: u64,
    },
    BlobUploaded {
        gateway: NodeId,
        bytes: Vec<u8>,
    },
    GatewayCall(ClientId, Box<GatewayCall>),
    DiskWiped(NodeId),
    /// The disk is copied now, and the copy replaces it at `restore_time`.
    DiskCopied {
        node: NodeId,
        restore_time: MissionTime,
    },
    /// The copy of the given time replaces the disk.
    DiskRestored(NodeId, MissionTime, RecordDisk),
    BitFlipped(NodeId),
    StorageMeasurementDue,
}

pub(crate) struct Space {
    options: SimulationOptions,
    genesis: Arc<Genesis>,
    plan: Arc<ContactPlan>,
    channel: Channel,
    hosts: BTreeMap<HostId, Host>,
    /// The pairs (node, peer) for which the node's twin answers.
    twin_links: BTreeSet<(NodeId, NodeId)>,
    /// The number of each open WAN session, under both orders of its ends.
    wan_sessions: BTreeMap<(HostId, HostId), u64>,
    wan_session_count: u64,
    /// The hosts that have had input since their last poll.
    unpolled: BTreeSet<HostId>,
    /// The variant of a forged block that awaits each satellite's next uplink.
    forged_variants: BTreeMap<NodeId, u8>,
    split_attack: Option<SplitAttack>,
    pub lost_votes: LostVotes,
    pub disputes: DisputeRecorder,
}

impl Space {
    pub fn new(context: &mut Context, options: &SimulationOptions) -> Self {
        let scenario = &context.scenario;
        let nodes = scenario.fleet.get_satellites().chain(scenario.fleet.get_centers());
        let mut hosts: BTreeMap<HostId, Host> = nodes.map(|node| (node.into(), Host::default())).collect();
        for (_, host) in hosts.iter_mut().filter(|(id, _)| id.node.is_satellite()) {
            host.counter = options.has_monotonic_counter.then_some(0);
            host.disk.apply_writes(vec![orbital_satellite::create_provisioning_write(host.counter)]);
            host.backup = host.disk.clone();
        }
        let space = Self {
            options: options.clone(),
            genesis: Arc::new(context.keys.genesis.clone()),
            plan: Arc::new(scenario.plan.clone()),
            channel: Channel::new(&scenario.actual, scenario.link, context.random.random()),
            hosts,
            twin_links: BTreeSet::new(),
            wan_sessions: BTreeMap::new(),
            wan_session_count: 0,
            unpolled: BTreeSet::new(),
            forged_variants: BTreeMap::new(),
            split_attack: None,
            lost_votes: LostVotes::default(),
            disputes: DisputeRecorder::default(),
        };
        context.observer.observe_view(0, orbital_root::get_first_view(&space.genesis.registry));
        context.schedule_after(STORAGE_INTERVAL_MS, SpaceEvent::StorageMeasurementDue);
        schedule_disk_faults(context);
        space
    }

    pub fn get_relay(&self, node: NodeId) -> Option<&Relay> {
        self.hosts.get(&node.into())?.get_relay()
    }

    pub fn collect_link_reports(&mut self, context: &Context) -> BTreeMap<NodeId, Option<LinkReport>> {
        let read_report = |(id, host): (&HostId, &mut Host)| {
            (id.node, host.get_gateway().map(|gateway| gateway.get_link_report(context.get_local_time(id.node))))
        };
        self.hosts.iter_mut().filter(|(id, _)| id.node.is_center() && !id.is_twin).map(read_report).collect()
    }

    /// Returns the running gateway of `center`, if it has production software.
    pub fn get_gateway(&self, center: NodeId) -> Option<&orbital_gateway::GatewayNode> {
        match &self.hosts.get(&HostId { node: center, is_twin: false })?.process {
            Some((_, orbital_byzantine::NodeMachine::Gateway(gateway))) => Some(gateway),
            _ => None,
        }
    }

    pub fn replace_contacts(&mut self, now: MissionTime, contacts: &ContactPlan) {
        self.channel.replace_plan(now, contacts);
    }

    pub fn get_channel_deadline(&self) -> Option<MissionTime> {
        self.channel.get_deadline()
    }

    pub fn handle_event(&mut self, context: &mut Context, event: SpaceEvent) {
        match event {
            SpaceEvent::Timeout(id) => {
                if self.hosts.get_mut(&id).is_some_and(|host| host.timer.take_expiry(context.now)) {
                    self.unpolled.insert(id);
                }
            }
            SpaceEvent::WanMessage { sender, recipient, session, message } => {
                if self.wan_sessions.get(&(sender, recipient)) == Some(&session)
                    && let Some(gateway) = self.get_gateway_for_input(recipient)
                {
                    gateway.handle_wan_message(context.get_local_time(recipient.node), sender.node, *message);
                }
            }
            SpaceEvent::ValidatorConnected { gateway, center } => self.visit_gateway(gateway, |machine| {
                for message in machine.list_validator_messages(center).into_iter().map(Arc::new) {
                    context.schedule_delivery(gateway, center, GroundEvent::FromGateway { gateway, center, message });
                }
            }),
            SpaceEvent::ToGateway { log, validator, gateway, message } => {
                if context.are_centers_linked(log.center, gateway) {
                    let now = context.get_local_time(gateway);
                    self.visit_gateway(gateway, |machine| {
                        machine.handle_validator_message(now, log, validator, (*message).clone())
                    });
                }
            }
            SpaceEvent::LogResult { gateway, request_id, center, is_logged } => {
                self.visit_gateway(gateway, |machine| machine.handle_log_result(request_id, center, is_logged));
            }
            SpaceEvent::BlobUploaded { gateway, bytes } => {
                // A gateway whose quota is full refuses; the others carry the blob.
                self.visit_gateway(gateway, |machine| {
                    drop(machine.upload_blob(context.get_local_time(gateway), FleetSpec::FIRST_OPERATOR, &bytes))
                });
            }
            SpaceEvent::GatewayCall(client, call) => self.answer_call(context, client, *call),
            SpaceEvent::DiskWiped(node) => self.restart_node(context, node, DiskState::Empty),
            SpaceEvent::DiskCopied { node, restore_time } => {
                context.schedule_at(
                    restore_time,
                    SpaceEvent::DiskRestored(node, context.now, self.hosts[&node.into()].disk.clone()),
                );
            }
            SpaceEvent::DiskRestored(node, backup_time, disk) => {
                let host = self.hosts.entry(node.into()).or_default();
                host.backup_time = backup_time;
                host.backup = disk;
                self.restart_node(context, node, DiskState::Stale);
            }
            SpaceEvent::BitFlipped(node) => {
                // A running node never reads its disk, so only a restart puts the damage to the test.
                self.hosts.entry(node.into()).or_default().disk.flip_bit(&mut context.random);
                self.restart_node(context, node, DiskState::Intact);
            }
            SpaceEvent::StorageMeasurementDue => {
                for (_, host) in self.hosts.iter().filter(|(id, host)| id.node.is_satellite() && host.is_honest()) {
                    context.observer.observe_storage(host.disk.count_bytes());
                }
                context.schedule_after(STORAGE_INTERVAL_MS, SpaceEvent::StorageMeasurementDue);
            }
        }
    }

    /// Delivers the carrier changes and datagrams that are due.
    pub fn deliver_channel_events(&mut self, context: &mut Context, ground: &Ground) {
        while let Some(event) = self.channel.poll_event(context.now) {
            match event {
                ChannelEvent::Carrier { node, peer, bytes_per_s } => {
                    if let Some(radio) = self.get_radio_for_input(node, peer) {
                        radio.handle_carrier(peer, bytes_per_s);
                    }
                    if bytes_per_s.is_none() {
                        self.choose_twin(context, node, peer);
                    } else if node.is_center() {
                        self.uplink_forged_block(context, ground, node, peer);
                        self.uplink_split_block(context, ground, node, peer);
                    }
                }
                ChannelEvent::Datagram { sender, receiver, datagram } => {
                    if let Some(radio) = self.get_radio_for_input(receiver, sender) {
                        radio.handle_datagram(context.get_local_time(receiver), sender, &datagram);
                    }
                }
                ChannelEvent::PassEnded(pass) => {
                    tracing::debug!(now = %context.now, ?pass, "a pass has ended");
                    context.observer.observe_pass(MissionTime(pass.start_ms), NodeId(pass.sender), pass.sent_bytes);
                }
            }
        }
    }

    /// Starts, stops and replaces processes, and opens and closes WAN sessions, to match the current conditions.
    pub fn apply_conditions(&mut self, context: &mut Context) {
        let fleet = context.scenario.fleet;
        for node in fleet.get_satellites().chain(fleet.get_centers()) {
            let software = context.conditions.is_node_online(node).then(|| self.select_software(context, node));
            if self.hosts[&node.into()].get_software() != software {
                self.replace_processes(context, node, software, true);
            }
        }
        self.update_wan_sessions(context);
        // A clock may have changed.
        self.unpolled.extend(self.hosts.keys());
    }

    /// Cuts a node's power for an instant, and restarts it with `disk_state`.
    pub fn restart_node(&mut self, context: &mut Context, node: NodeId, disk_state: DiskState) {
        let host = self.hosts.entry(node.into()).or_default();
        match disk_state {
            DiskState::Intact => (host.backup_time, host.backup) = (context.now, host.disk.clone()),
            DiskState::Empty => {
                host.disk = RecordDisk::default();
                context.observer.observe_disk_loss(context.now, node, MissionTime::ZERO);
            }
            DiskState::Stale => {
                host.disk = host.backup.clone();
                context.observer.observe_disk_loss(context.now, node, host.backup_time);
            }
        }
        let software = host.get_software();
        let has_lost_disk = !matches!(disk_state, DiskState::Intact);
        self.replace_processes(context, node, software, has_lost_disk);
        if has_lost_disk {
            self.lost_votes.record_disk_loss(node);
        }
        self.update_wan_sessions(context);
    }

    fn select_software(&self, context: &Context, node: NodeId) -> Software {
        if let Some(strategy) = context.conditions.get_center_strategy(node) {
            return Software::Colluding(strategy);
        }
        match self.options.byzantine_behavior {
            _ if !context.conditions.is_node_byzantine(node) => Software::Honest,
            ByzantineBehavior::Censoring if node.is_satellite() => Software::Censoring,
            ByzantineBehavior::Hostile | ByzantineBehavior::Censoring => Software::Byzantine,
            ByzantineBehavior::Twins => Software::Twin,
        }
    }

    /// `may_lack_images` is set if the node has lost its disk, or was offline or Byzantine during an upload.
    fn replace_processes(
        &mut self,
        context: &mut Context,
        node: NodeId,
        software: Option<Software>,
        may_lack_images: bool,
    ) {
        let ids = [false, true].map(|is_twin| HostId { node, is_twin });
        self.close_wan_sessions(|(first, second)| first.node == node || second.node == node);
        self.twin_links.retain(|link| link.0 != node);
        self.hosts.remove(&ids[1]);
        let host = self.hosts.entry(ids[0]).or_default();
        if node.is_satellite()
            && let Some(relay) = host.get_relay()
        {
            self.lost_votes.record_stop(node, relay.get_replica());
        }
        host.process = None;
        context.observer.observe_restart(node);
        let Some(software) = software else { return };
        context.observer.observe_start(context.now, node);
        if software == Software::Twin {
            let twin = Host { disk: host.disk.clone(), counter: host.counter, ..Host::default() };
            self.hosts.insert(ids[1], twin);
            let fleet = context.scenario.fleet;
            fleet.get_satellites().chain(fleet.get_centers()).for_each(|peer| self.choose_twin(context, node, peer));
        }
        for id in ids.into_iter().take(if software == Software::Twin { 2 } else { 1 }) {
            let setup = self.create_setup(context, node);
            let mut carriers = self.channel.get_carriers(node);
            carriers.retain(|carrier| self.select_host(node, carrier.peer) == id);
            let host = self.hosts.entry(id).or_default();
            host.start_process(context, software, setup);
            host.get_radio().into_iter().for_each(|radio| radio.handle_carriers(&carriers));
            self.unpolled.insert(id);
        }
        if node.is_center() {
            context.schedule_after(0, GroundEvent::GatewayStarted { gateway: node, may_lack_images });
        }
    }

    fn create_setup(&self, context: &mut Context, node: NodeId) -> NodeSetup {
        let genesis = Arc::clone(&self.genesis);
        let plan = Arc::clone(&self.plan);
        let signers = context.list_signers(node);
        let scheme = Arc::clone(&context.keys.context.scheme);
        let setup = NodeSetup::new(node, genesis, scheme, Arc::clone(&signers[0]), plan, context.random.random());
        NodeSetup { signers, tuning: self.options.tuning.clone(), gate_limits: self.options.gate_limits, ..setup }
    }

    /// Decides which process of `node` takes its next pass with `peer`.
    fn choose_twin(&mut self, context: &mut Context, node: NodeId, peer: NodeId) {
        if self.hosts.contains_key(&HostId { node, is_twin: true }) && context.random.random() {
            self.twin_links.insert((node, peer));
        } else {
            self.twin_links.remove(&(node, peer));
        }
    }

    fn select_host(&self, node: NodeId, peer: NodeId) -> HostId {
        HostId { node, is_twin: self.twin_links.contains(&(node, peer)) }
    }

    fn get_radio_for_input(&mut self, node: NodeId, peer: NodeId) -> Option<&mut dyn orbital_relay::RadioNode> {
        let id = self.select_host(node, peer);
        self.unpolled.insert(id);
        self.hosts.get_mut(&id)?.get_radio()
    }

    fn get_gateway_for_input(&mut self, id: HostId) -> Option<&mut dyn GatewayMachine> {
        let gateway = self.hosts.get_mut(&id)?.get_gateway()?;
        self.unpolled.insert(id);
        Some(gateway)
    }

    /// A gateway that is off or cut off from `client` fails the call at once.
    fn answer_call(&mut self, context: &mut Context, client: ClientId, call: GatewayCall) {
        let center = call.gateway.center;
        let host = self.hosts.get_mut(&center.into()).filter(|_| context.are_centers_linked(client.center, center));
        let response = host
            .and_then(Host::get_gateway)
            .and_then(|gateway| orbital_gateway::answer_query(gateway, context.get_local_time(center), &call.request));
        let response = response.ok_or_else(|| ClientError::from_closed_connection("the gateway is not reachable"));
        let _timed_out = call.response.send(response);
        context.schedule_delivery(center, client.center, GroundEvent::Client(client, ClientEvent::FromGateway));
    }

    /// Calls `visit` with each running process of a gateway.
    fn visit_gateway(&mut self, node: NodeId, mut visit: impl FnMut(&mut dyn GatewayMachine)) {
        for is_twin in [false, true] {
            self.get_gateway_for_input(HostId { node, is_twin }).into_iter().for_each(&mut visit);
        }
    }

    fn close_wan_sessions(&mut self, is_selected: impl Fn(&(HostId, HostId)) -> bool) {
        for (own, peer) in self.wan_sessions.keys().copied().filter(is_selected).collect::<Vec<_>>() {
            self.wan_sessions.remove(&(own, peer));
            self.get_gateway_for_input(own).into_iter().for_each(|gateway| gateway.close_wan_session(peer.node));
        }
    }

    fn update_wan_sessions(&mut self, context: &mut Context) {
        self.close_wan_sessions(|(first, second)| !context.are_centers_linked(first.node, second.node));
        for center in context.scenario.fleet.get_centers() {
            for peer in context.list_linked_centers(center).into_iter().filter(|&peer| peer > center) {
                let first = self.select_host(center, peer);
                let second = self.select_host(peer, center);
                if self.wan_sessions.contains_key(&(first, second)) {
                    continue;
                }
                self.wan_session_count += 1;
                for (own, other) in [(first, second), (second, first)] {
                    self.wan_sessions.insert((own, other), self.wan_session_count);
                    let now = context.get_local_time(own.node);
                    self.get_gateway_for_input(own)
                        .into_iter()
                        .for_each(|gateway| gateway.open_wan_session(now, other.node));
                }
            }
        }
    }
}

fn schedule_disk_faults(context: &mut Context) {
    for fault in context.scenario.faults.clone() {
        let start = fault.get_start();
        let end = fault.get_end().unwrap_or(context.scenario.duration);
        for &node in fault.kind.get_nodes() {
            match fault.kind {
                FaultKind::SatelliteWipe { .. } => context.schedule_at(start, SpaceEvent::DiskWiped(node)),
                FaultKind::SatelliteRollback { .. } => {
                    context.schedule_at(fault.get_backup_time(), SpaceEvent::DiskCopied { node, restore_time: start });
                }
                FaultKind::SatelliteBitFlip { count, .. } if start < end => {
                    for _ in 0..count {
                        let time = MissionTime(context.random.random_range(start.0..end.0));
                        context.schedule_at(time, SpaceEvent::BitFlipped(node));
                    }
                }
                _ => {}
            }
        }
    }
}
