//! The gateway's process driver. One thread owns the node and its disk; a tokio runtime owns the TCP connections.

mod approvals;
mod client_limits;
mod client_registry;
mod connections;
mod ledger_writer;
mod network;

use crate::{GatewayEffects, GatewayMachine, GatewayNode, ValidatorMessage, WanMessage};
use anyhow::{Context, ensure};
use approvals::AnnouncedApprovals;
use client_registry::ClientRegistryPublisher;
use connections::{Link, WanFrame};
use ledger_writer::LedgerWriter;
use network::{Network, PeerAddresses};
use orbital_config::{ConfigWatcher, GatewayConfig, UptimeClock};
use orbital_link::modem::FromModem;
use orbital_net::gateway::{GatewayRequest, GatewayResponse};
use orbital_net::{Frame, ProcessingPermit};
use orbital_protocol::{
    FleetFormat, FromGateway, Hash, LogId, MissionTime, NodeId, PrincipalId, Role, RootSnapshot, RootUpdate, ToGateway,
    UpdateBase, ValidatorId,
};
use orbital_relay::driver::{Host, dispatch_packet, read_setup};
use orbital_relay::{NodeEvent, NodeSetup, Records};
use orbital_storage::Directory;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{oneshot, watch};

/// A longer interval between two checks is a pause. An idle gateway checks once per second of wall time.
const MIN_PAUSE_WALL_TIME: Duration = Duration::from_secs(5);

/// What the modem thread and the network tasks report to the node's thread.
enum Input {
    Modem(FromModem),
    WanOpened {
        peer: NodeId,
        link: Link,
    },
    WanMessage {
        peer: NodeId,
        link_id: u64,
        message: WanMessage,
        permit: ProcessingPermit,
    },
    /// Nothing reads the connection of a gateway or validator any more.
    LinkClosed {
        link_id: u64,
    },
    /// Replaces any earlier connection of the validator.
    ValidatorConnected {
        log: LogId,
        validator: ValidatorId,
        link: Link,
    },
    ValidatorMessage {
        log: LogId,
        validator: ValidatorId,
        link_id: u64,
        message: ToGateway,
        permit: ProcessingPermit,
    },
    ClientRequest {
        principal: PrincipalId,
        request: GatewayRequest,
        reply: oneshot::Sender<GatewayResponse>,
    },
    UnauthenticatedHead(Box<RootUpdate>),
    LogResult {
        ids: Vec<u64>,
        center: NodeId,
        is_logged: bool,
    },
}

impl From<FromModem> for Input {
    fn from(packet: FromModem) -> Self {
        Self::Modem(packet)
    }
}

/// Runs a gateway until its disk fails, and follows the addresses in its configuration file.
pub fn run_gateway(config_path: &Path) -> anyhow::Result<()> {
    let mut watcher = ConfigWatcher::<GatewayConfig>::open(config_path)?;
    let config = watcher.get_config();
    let mut process = GatewayProcess::open(config, Directory::open(&config.node.data_directory)?, GatewayNode::new)?;
    orbital_config::notify_ready();
    loop {
        process.run_iteration()?;
        if let Some(config) = watcher.poll_change() {
            process.set_addresses(config);
        }
    }
}

pub struct GatewayProcess<Node> {
    /// Dropped before `_runtime`, so that no task is blocked on the input queue when the runtime stops.
    host: Host<Input>,
    node: Node,
    head: watch::Sender<Arc<RootSnapshot>>,
    client_registry: ClientRegistryPublisher,
    gateways: BTreeMap<NodeId, Link>,
    connected_gateways: watch::Sender<Vec<NodeId>>,
    validators: BTreeMap<(LogId, ValidatorId), Link>,
    /// Sent after the next commit.
    replies: Vec<(oneshot::Sender<GatewayResponse>, GatewayResponse)>,
    /// The permits of the peers' messages since the last poll, which share its cost.
    permits: Vec<ProcessingPermit>,
    addresses: watch::Sender<PeerAddresses>,
    ledger_writer: LedgerWriter,
    approvals: AnnouncedApprovals,
    uptime: UptimeClock,
    last_check_uptime_ms: u64,
    /// The links with lower identifiers are from before the end of the last pause.
    first_link_id: u64,
    _runtime: tokio::runtime::Runtime,
}

impl<Node: GatewayMachine> GatewayProcess<Node> {
    /// `directory` is the configured data directory, on the system's disk or on one that injects faults.
    pub fn open(
        config: &GatewayConfig,
        directory: Directory,
        create_node: impl FnOnce(MissionTime, NodeSetup, Records) -> Node,
    ) -> anyhow::Result<Self> {
        ensure!(config.center.is_center(), "center = {} is not a center's number", config.center);
        let setup = read_setup(config.center, &config.node, &config.plan)?;
        let (host, records) = Host::open(config.center, &config.node, &config.radio, directory)?;
        let genesis = setup.genesis.clone();
        let mut node = create_node(host.clock.get_time(), setup, records);
        host.records.check_records_readable(node.list_unreadable_records())?;
        if let Some(path) = &config.dictionary {
            let bytes = orbital_config::read_text(path)?.into_bytes();
            ensure!(
                orbital_protocol::BlobId::from_bytes(&bytes).as_slice() == genesis.registry.extensions.dictionaries,
                "{} is not the dictionary that genesis names",
                path.display()
            );
            node.upload_blob(host.clock.get_time(), PrincipalId::from_gateway(config.center), &bytes)
                .map_or_else(|error| tracing::warn!(%error, "cannot store the dictionary of genesis"), drop);
        }
        let (head, head_receiver) = watch::channel(node.get_snapshot());

        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let _guard = runtime.enter();
        let network =
            Arc::new(Network::new(config, genesis, head_receiver, host.create_input_sender(), host.clock.get_speed())?);
        let listener = orbital_net::bind_listener(config.listen).and_then(tokio::net::TcpListener::into_std);
        runtime.spawn(
            network.clone().run_network(listener.with_context(|| format!("cannot listen on {}", config.listen))?),
        );
        tracing::info!(center = %config.center, "started");
        Ok(Self {
            uptime: UptimeClock::start(host.clock),
            last_check_uptime_ms: 0,
            first_link_id: 0,
            host,
            node,
            head,
            client_registry: ClientRegistryPublisher::new(network.client_registry.clone()),
            gateways: BTreeMap::new(),
            connected_gateways: network.connected_gateways.clone(),
            validators: BTreeMap::new(),
            replies: Vec::new(),
            permits: Vec::new(),
            addresses: network.addresses.clone(),
            ledger_writer: LedgerWriter::new(network),
            approvals: AnnouncedApprovals::default(),
            _runtime: runtime,
        })
    }

    /// Applies the node's effects, then waits for input or its next deadline. After an error the process must end.
    pub fn run_iteration(&mut self) -> anyhow::Result<()> {
        self.node.get_radio_mut().handle_uptime(self.host.clock.get_time(), self.uptime.get_uptime_ms());
        self.recover_from_pause();
        let poll_start = Instant::now();
        let GatewayEffects { writes, mut transmits, wan_messages, validator_messages, log_requests, events } =
            self.node.poll_effects(self.host.clock.get_time());
        let poll_cost = poll_start.elapsed();
        self.host.commit_writes(writes)?;
        if self.recover_from_pause() {
            transmits.clear();
        }
        self.host.commit_effects(Vec::new(), transmits, &events)?;
        let dispatch_start = Instant::now();
        if events.iter().any(|event| matches!(event, NodeEvent::Head { .. })) {
            self.head.send_replace(self.node.get_snapshot());
        }
        self.client_registry.update_registry(&self.node.get_snapshot(), self.node.get_replica_mut().as_deref());
        self.send_wan_messages(wan_messages);
        self.send_validator_messages(validator_messages);
        self.ledger_writer.submit_requests(log_requests);
        self.send_replies();
        let deadline = self.node.get_deadline();
        let message_cost = (poll_cost + dispatch_start.elapsed()) / self.permits.len().max(1) as u32;
        self.permits.drain(..).for_each(|permit| permit.record_cost(message_cost));
        for input in self.host.wait_for_inputs(deadline) {
            self.handle_input(self.host.clock.get_time(), input);
        }
        Ok(())
    }

    /// Returns whether the thread has paused since the last call. The validators then redial, and each new connection repeats
    /// and confirms the cancellations.
    fn recover_from_pause(&mut self) -> bool {
        let uptime_ms = self.uptime.get_uptime_ms();
        let interval_ms = uptime_ms.saturating_sub(std::mem::replace(&mut self.last_check_uptime_ms, uptime_ms));
        let wall_time = self.host.clock.convert_to_wall_duration(Duration::from_millis(interval_ms));
        if wall_time <= MIN_PAUSE_WALL_TIME {
            return false;
        }
        tracing::warn!(?wall_time, "the gateway has paused, and reads the cancellations before it sends commands");
        self.first_link_id = Link::get_next_id();
        self.validators.clear();
        self.node.handle_pause(self.host.clock.get_time());
        true
    }

    fn set_addresses(&mut self, config: &GatewayConfig) {
        let addresses = PeerAddresses::from_config(config);
        self.send_validator_messages(vec![ValidatorMessage { center: None, message: addresses.create_announcement() }]);
        self.addresses.send_replace(addresses);
    }

    fn handle_input(&mut self, now: MissionTime, input: Input) {
        match input {
            Input::Modem(packet) => dispatch_packet(&mut self.node, now, packet),
            Input::WanOpened { peer, link } => {
                self.close_wan_session(peer);
                self.gateways.insert(peer, link);
                self.connected_gateways.send_replace(self.gateways.keys().copied().collect());
                self.node.open_wan_session(now, peer);
            }
            Input::WanMessage { peer, link_id, message, permit } if self.is_current_link(peer, link_id) => {
                self.run_metered(permit, |node| node.handle_wan_message(now, peer, message));
            }
            Input::WanMessage { .. } => {}
            Input::LinkClosed { link_id } => self.close_link(link_id),
            Input::ValidatorConnected { link, .. } if link.id < self.first_link_id => {}
            Input::ValidatorConnected { log, validator, link } => {
                let mut messages = self.node.list_validator_messages(log.center);
                shorten_first_head(&mut messages, &self.node.get_snapshot());
                // The head may not be durable yet, which is harmless: it is final.
                if messages.iter().all(|message| link.try_send_frame(Frame::encode_message(message))) {
                    self.validators.insert((log, validator), link);
                }
            }
            Input::ValidatorMessage { link_id, message: ToGateway::CancellationsRepeated, .. }
                if link_id < self.first_link_id => {}
            Input::ValidatorMessage { log, validator, message, permit, .. } => {
                self.run_metered(permit, |node| node.handle_validator_message(now, log, validator, message));
            }
            Input::ClientRequest { principal, request, reply } => {
                let response = self.answer_request(now, principal, request);
                self.replies.push((reply, response));
            }
            Input::UnauthenticatedHead(update) => {
                if let Some(replica) = self.node.get_replica_mut() {
                    replica.handle_unauthenticated_message(now, &orbital_root::Message::Jump(update.into()));
                }
            }
            Input::LogResult { ids, center, is_logged } => {
                ids.into_iter().for_each(|id| self.node.handle_log_result(id, center, is_logged))
            }
        }
    }

    fn run_metered(&mut self, permit: ProcessingPermit, handle_message: impl FnOnce(&mut Node)) {
        let start = Instant::now();
        handle_message(&mut self.node);
        permit.record_cost(start.elapsed());
        self.permits.push(permit);
    }

    fn answer_request(&mut self, now: MissionTime, principal: PrincipalId, request: GatewayRequest) -> GatewayResponse {
        match request {
            GatewayRequest::GetHead { known_position, known_registry_hash } => {
                create_head_response(&self.head.borrow(), known_position, known_registry_hash)
            }
            GatewayRequest::AnnounceOrders { orders, is_draft } => GatewayResponse::ExcessOrder(
                self.node.handle_announcement(now, (!is_draft).then_some(principal), &orders),
            ),
            GatewayRequest::AnnounceApproval { nonce, commands, rivals } => GatewayResponse::Commands(
                self.approvals.handle_announcement(Instant::now(), (principal, nonce), commands, rivals),
            ),
            GatewayRequest::UploadBlob(bytes) => self.store_blob(now, principal, &bytes),
            GatewayRequest::RelayBlob { uploader, bytes } => {
                let registry = self.node.get_snapshot().state.registry.clone();
                let is_relayed = registry.principals.contains_key(&uploader)
                    && registry.get_client(principal).is_some_and(|(_, roles)| roles.contains(&Role::Relay));
                self.store_blob(now, if is_relayed { uploader } else { principal }, &bytes)
            }
            query => crate::answer_query(&mut self.node, now, &query).expect("the other requests are queries"),
        }
    }

    fn store_blob(&mut self, now: MissionTime, uploader: PrincipalId, bytes: &[u8]) -> GatewayResponse {
        match self.node.upload_blob(now, uploader, bytes) {
            Ok(blob) => GatewayResponse::BlobStored(blob),
            Err(error) => GatewayResponse::Refused(error.to_string()),
        }
    }

    fn send_replies(&mut self) {
        for (reply, response) in self.replies.drain(..) {
            let _ = reply.send(match response {
                GatewayResponse::BlobStored(_) if !self.host.is_flushed() => {
                    GatewayResponse::Refused("the gateway's disk is full".into())
                }
                response => response,
            });
        }
    }

    fn send_wan_messages(&mut self, messages: Vec<(NodeId, WanMessage)>) {
        for (peer, message) in messages {
            let frame = Frame::encode_message(&WanFrame::Message(message));
            if self.gateways.get(&peer).is_some_and(|link| !link.try_send_frame(frame)) {
                self.close_wan_session(peer);
            }
        }
    }

    /// A validator that does not keep up is disconnected, and gets the current state when it redials.
    fn send_validator_messages(&mut self, messages: Vec<ValidatorMessage>) {
        for ValidatorMessage { center, message } in messages {
            let frame = Frame::encode_message(&message);
            self.retain_validators(|log, link| {
                center.is_some_and(|center| center != log.center) || link.try_send_frame(frame.clone())
            });
        }
    }

    fn is_current_link(&self, peer: NodeId, link_id: u64) -> bool {
        self.gateways.get(&peer).is_some_and(|link| link.id == link_id)
    }

    fn retain_validators(&mut self, mut should_retain: impl FnMut(LogId, &Link) -> bool) {
        self.validators.retain(|(log, _), link| should_retain(*log, link));
    }

    fn close_link(&mut self, link_id: u64) {
        self.retain_validators(|_, link| link.id != link_id);
        if let Some((&peer, _)) = self.gateways.iter().find(|(_, link)| link.id == link_id) {
            self.close_wan_session(peer);
        }
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        if self.gateways.remove(&peer).is_some() {
            self.connected_gateways.send_replace(self.gateways.keys().copied().collect());
            self.node.close_wan_session(peer);
        }
    }
}

/// In format 4, a new connection starts with only the header. A validator that lacks more fetches it from its own head on.
fn shorten_first_head(messages: &mut [FromGateway], head: &RootSnapshot) {
    if let [FromGateway::Head(update), ..] = messages
        && head.state.registry.get_format() >= FleetFormat::V4
    {
        **update = head.create_update(Some(head.get_update_base()));
    }
}

fn create_head_response(head: &RootSnapshot, known_position: (u32, u64), known_registry_hash: Hash) -> GatewayResponse {
    let is_newer = head.head.header.get_position() > known_position;
    let base = UpdateBase { position: known_position, registry_hash: known_registry_hash };
    GatewayResponse::Head(is_newer.then(|| Box::new(head.create_update(Some(base)))))
}
