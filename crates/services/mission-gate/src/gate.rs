//! Joins the ports to the ledger.

use crate::adoption::QueueAdopter;
use crate::command_finality::follow_logged_commands;
use crate::connector::sleep_after_stop;
use crate::drops::DropReporter;
use crate::forwarder::Forwarder;
use crate::input::{Framing, Input, READ_TIMEOUT_AFTER_STOP};
use crate::issuer::CommandIssuer;
use crate::open_commands::OpenRole;
use crate::port_ledger::ClientLedger;
use crate::port_losses::LossMonitor;
use crate::queue::{PushedEntry, Queue, QueueState, QueuedCommand, UNSUBMITTED_EPOCH};
use crate::queue_ports::{QueuePorts, format_port_name};
use crate::queue_selection::open_own_queue;
use crate::salvage::salvage_unsynced_input;
use crate::sequence::{SequenceFollower, SequenceMember};
use crate::stream::{Arrival, Rejection, StreamKind};
use crate::yamcs::{ArrivedPacket, HistoryScanner, PacketInbox, YamcsApi, report_progress};
use crate::{CommandPort, Endpoint, GateConfig, GateEvent, TelemetryPort};
use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::future::maybe_done;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use orbital_client::{Client, DurableEvent, DurableSubmitter, OrderOptions, OutboxLimits};
use orbital_config::MissionClock;
use orbital_protocol::{CommandAction, Entry, Hash, LogId, NodeId, Role};
use std::cell::Cell;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// Telemetry packets per port that wait for their digests. While the disk stalls, a port passes on this many per round trip to
/// the center.
const FORWARD_QUEUE_LENGTH: usize = 32_768;
/// After a sync has taken this long, digests are submitted without one, so that their packets can be passed on.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a gate that is told to stop waits for its TCP consumers, and then for the receipts of its queue.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the gate waits for the current root head before it opens its ports without it.
const START_TIMEOUT: Duration = Duration::from_secs(2);
/// Above one retransmission on a local network, and below the interval at which an operator sends commands.
const COMMAND_PACKET_TIMEOUT_MS: u32 = 500;
/// A packet can span transfer frames, which a slow downlink delivers seconds apart.
const TELEMETRY_PACKET_TIMEOUT_MS: u32 = 30_000;

pub struct MissionGate {
    client: Client,
    center: NodeId,
    clock: MissionClock,
    queue: Queue,
    queue_directory: PathBuf,
    /// The unfinished queues of gates for other centers.
    unclaimed_queues: Vec<GateEvent>,
    max_queue_bytes: Option<NonZeroU64>,
    sign_hazardous_commands: bool,
    command_ports: Vec<(CommandPort, Input, Option<SequenceMember>)>,
    telemetry_ports: Vec<(TelemetryPort, Input, Option<Forwarder>)>,
    yamcs: Option<YamcsApi>,
    /// When the ports were opened.
    start_instant: Instant,
    stop: CancellationToken,
}

impl MissionGate {
    /// Opens the sockets of `config`, and the queue in `data_directory`, whether or not the center answers. `config` is
    /// checked against the registry as soon as it does.
    pub async fn bind_ports(
        config: GateConfig,
        client: &Client,
        center: NodeId,
        clock: MissionClock,
        data_directory: &Path,
    ) -> anyhow::Result<Self> {
        // Governance may have added the center since the saved head.
        if client.get_session().get_current_log(center).is_err() {
            client
                .refresh_head(center)
                .await
                .with_context(|| format!("center {center} is not in the saved root head"))?;
            client.get_session().get_current_log(center)?;
        }
        match timeout(START_TIMEOUT, client.refresh_head(center)).await {
            Ok(Ok(_)) => check_registry(&config, client)?,
            _ => tracing::warn!(%center, "the center does not answer yet; the gate passes on and queues its input"),
        }
        let queue_ports = QueuePorts::from_config(&config);
        let yamcs = config.yamcs.map(YamcsApi::new).transpose()?;
        let mut command_ports = Vec::new();
        let mut telemetry_ports = Vec::new();
        for mut port in config.command_ports {
            let mut input = Input::bind_input(port.input, &port.allowed_hosts).await?;
            if let Input::Tcp(connector) = &mut input {
                connector.set_allowed_users(&port.allowed_users);
            }
            let member = SequenceMember { port: format_port_name(port.satellite, port.input), replaces: None };
            let sequence = (!port.unordered).then_some(member);
            port.input = input.get_endpoint()?;
            command_ports.push((port, input, sequence));
        }
        for mut port in config.telemetry_ports {
            let input = Input::bind_input(port.input, &port.allowed_hosts).await?;
            let forwarder = match port.output {
                Some(output) => Some(Forwarder::bind_output(output, &port.allowed_hosts).await?),
                None => None,
            };
            port.input = input.get_endpoint()?;
            port.output = forwarder.as_ref().map(Forwarder::get_endpoint);
            telemetry_ports.push((port, input, forwarder));
        }
        let start_instant = Instant::now();
        let queue_directory = data_directory.join("mission-gate");
        let mut limits = OutboxLimits::default();
        limits.max_disk_bytes = config.max_queue_bytes.map_or(limits.max_disk_bytes, NonZeroU64::get);
        let yamcs_instance = yamcs.as_ref().map(|api| &*api.config.instance);
        let (queue, unclaimed_queues) = open_own_queue(&queue_directory, center, &queue_ports, yamcs_instance, limits)
            .await
            .with_context(|| format!("cannot open the queue in {}", queue_directory.display()))?;
        Ok(Self {
            client: client.clone(),
            center,
            clock,
            queue,
            queue_directory,
            unclaimed_queues,
            max_queue_bytes: config.max_queue_bytes,
            sign_hazardous_commands: config.sign_hazardous_commands,
            command_ports,
            telemetry_ports,
            yamcs,
            start_instant,
            stop: CancellationToken::new(),
        })
    }

    /// Returns the configuration, with each port 0 replaced by the port that the system assigned.
    pub fn get_config(&self) -> GateConfig {
        GateConfig {
            version: Default::default(),
            max_queue_bytes: self.max_queue_bytes,
            sign_hazardous_commands: self.sign_hazardous_commands,
            yamcs: self.yamcs.as_ref().map(|api| api.config.clone()),
            command_ports: self.command_ports.iter().map(|(port, ..)| port.clone()).collect(),
            telemetry_ports: self.telemetry_ports.iter().map(|(port, ..)| port.clone()).collect(),
        }
    }

    /// Serves the ports until `shutdown` completes, then reads and logs what has arrived. A failure of the disk, or a
    /// configuration that the registry contradicts, stops the gate in the same way. Fails then, and if a receipt is missing.
    pub async fn serve_ports(
        self,
        shutdown: impl Future<Output = ()>,
        report_event: &dyn Fn(&GateEvent),
    ) -> anyhow::Result<()> {
        self.queue.outbox.update_contents(|contents| contents.set_sync_timeout(SYNC_TIMEOUT));
        let submitter = self.queue.open_submitter(&self.client, self.center, report_event);
        self.queue.update_state(|update| update.state.status.is_running = true);
        let log_event = |event: &GateEvent| {
            self.queue.push_entry(event.create_entry());
            report_event(event);
        };
        self.unclaimed_queues.iter().for_each(log_event);
        let center = Cell::new(self.center);
        let log_submitter_event = |event| {
            if let DurableEvent::CenterChanged { center: next_center, .. } = event {
                center.set(next_center);
            }
            log_event(&GateEvent::Submitter(event));
        };
        let log_submitter_events = async {
            loop {
                log_submitter_event(submitter.receive_event().await);
            }
        };
        let stop_at_shutdown = async {
            shutdown.await;
            self.stop.cancel();
            std::future::pending::<Infallible>().await
        };
        let drops = DropReporter::new(&self.queue, report_event);
        let result = tokio::select! {
            result = log_submitter_events => result,
            never = drops.follow_drops() => match never {},
            never = follow_logged_commands(&self.client, &self.queue, &log_event) => match never {},
            never = stop_at_shutdown => match never {},
            result = self.process_packets(&submitter, report_event, &log_event) => result,
        };
        while let Some(event) = submitter.receive_event().now_or_never() {
            log_submitter_event(event);
        }
        submitter.close_submitter().await;
        drops.report_drops();
        let sync = timeout(DRAIN_TIMEOUT, self.queue.outbox.wait_until_durable(self.queue.update_state(|_| {}))).await;
        if !matches!(sync, Ok(Ok(()))) {
            salvage_unsynced_input(&self.client, center.get(), &self.queue, DRAIN_TIMEOUT, report_event).await;
        }
        sync.context("cannot write the queue")??;
        if let entry_count @ 1.. = self.queue.outbox.get_status().acknowledged_count {
            tracing::warn!(entry_count, "entries await root finality; keep the queue, which the next start resumes");
        }
        result
    }

    /// Completes if the gate cannot continue.
    async fn wait_for_failure(&self) -> anyhow::Error {
        tokio::select! {
            error = self.queue.outbox.wait_for_failure() => error.into(),
            Err(error) = self.check_current_registry() => error,
        }
    }

    async fn check_current_registry(&self) -> anyhow::Result<Infallible> {
        let client = &self.client;
        while client.refresh_head(self.center).await.is_err() {
            sleep(START_TIMEOUT).await;
        }
        check_registry(&self.get_config(), client)?;
        std::future::pending().await
    }

    async fn process_packets(
        &self,
        submitter: &DurableSubmitter,
        report_event: &dyn Fn(&GateEvent),
        log_event: &dyn Fn(&GateEvent),
    ) -> anyhow::Result<()> {
        let Self { ref client, center, clock, sign_hazardous_commands, .. } = *self;
        let issuer = CommandIssuer { client, submitter, queue: &self.queue, report_event, sign_hazardous_commands };
        let recovered_count = self.queue.read_state(|state| state.commands.len());
        let has_recovered = Cell::new(false);
        let issue_commands = async {
            drop(submitter.lock_route().await);
            has_recovered.set(true);
            let ledger = ClientLedger { client, submitter, clock, sign_hazardous_commands };
            let follower = SequenceFollower::new(&ledger, &self.queue, report_event, log_event);
            tokio::select! {
                result = issuer.issue_commands(recovered_count) => result,
                never = follower.follow_sequences() => match never {},
            }
        };
        let adopter =
            QueueAdopter { client, center, clock, sign_hazardous_commands, stop: &self.stop, report_event, log_event };
        let drain_queue = async {
            let (own_result, adoption_result) =
                tokio::join!(issue_commands, adopter.adopt_queues(&self.queue_directory));
            own_result?;
            self.queue.wait_until(|state| !state.has_drops()).await;
            self.queue.outbox.wait_until_acknowledged().await.map(|()| adoption_result)
        };
        let inbox = PacketInbox::default();
        let receive_input = async {
            let mut ports = std::pin::pin!(self.run_ports(&inbox, log_event));
            let mut failure = std::pin::pin!(self.wait_for_failure());
            tokio::select! {
                () = &mut ports => {}
                error = &mut failure => {
                    self.stop.cancel();
                    ports.await;
                    return Err(error);
                }
            }
            self.queue.update_state(|update| update.state.is_closed = true);
            Err(timeout(DRAIN_TIMEOUT, failure).await.unwrap_or_else(|_| {
                anyhow!(
                    "received packets got no receipt within {DRAIN_TIMEOUT:?} of the stop; the next start of the gate logs them"
                )
            }))
        };
        // `receive_input` reports a failure of the outbox.
        let result = tokio::select! {
            Ok(adoption_result) = drain_queue => adoption_result.context("cannot finish another gate's queue"),
            result = receive_input => result,
            never = self.follow_yamcs(&inbox, log_event) => match never {},
        };
        // An unreported crash of the previous run must still be reported by the next one.
        self.queue.update_state(|update| update.state.status.is_running = !has_recovered.get());
        result
    }

    async fn follow_yamcs(&self, inbox: &PacketInbox, log_event: &dyn Fn(&GateEvent)) -> Infallible {
        let Self { yamcs: Some(ref api), ref client, clock, ref queue, start_instant, .. } = *self else {
            return std::future::pending().await;
        };
        let ports = &self.get_config().command_ports;
        let create_command = &|packet| self.create_command(packet);
        let has_capacity = &|port_index| queue.read_state(|state| self.has_port_capacity(state, port_index));
        let scanner = HistoryScanner {
            api,
            client,
            clock,
            queue,
            inbox,
            ports,
            start_instant,
            create_command,
            has_capacity,
            log_event,
        };
        tokio::select! {
            never = scanner.follow_history() => never,
            never = report_progress(api, client, clock, queue) => never,
        }
    }

    /// Returns after the stop, once every packet that has arrived is queued and passed on, or reported as lost.
    async fn run_ports(&self, inbox: &PacketInbox, log_event: &dyn Fn(&GateEvent)) {
        let mut monitor = LossMonitor::default();
        let describe_loss =
            |satellite, input| move |datagram_count| GateEvent::DatagramsLost { satellite, input, datagram_count };
        let ports = FuturesUnordered::new();
        for (port_index, (port, input, _)) in self.command_ports.iter().enumerate() {
            monitor.add_input(input, describe_loss(port.satellite, port.input));
            ports.push(self.receive_commands(port_index, inbox, log_event).boxed_local());
        }
        for (port, input, forwarder) in &self.telemetry_ports {
            let satellite = port.satellite;
            let (sender, receiver) = mpsc::channel(FORWARD_QUEUE_LENGTH);
            monitor.add_input(input, describe_loss(satellite, port.input));
            ports.push(self.receive_telemetry(port, input, forwarder.as_ref(), sender, log_event).boxed_local());
            if let Some(forwarder) = forwarder {
                let output = forwarder.get_endpoint();
                monitor.add_output(forwarder, move |packet_count| GateEvent::TelemetryUndelivered {
                    satellite,
                    output,
                    packet_count,
                });
                ports.push(self.run_output(forwarder, receiver, log_event).boxed_local());
            }
        }
        tokio::select! {
            () = ports.collect() => {}
            never = monitor.follow_losses(log_event) => match never {},
        }
        monitor.report_remaining_losses(log_event).await;
    }

    async fn run_output(
        &self,
        forwarder: &Forwarder,
        held_packets: mpsc::Receiver<HeldPacket>,
        log_event: &dyn Fn(&GateEvent),
    ) {
        let mut consumers = std::pin::pin!(maybe_done(forwarder.serve_consumers(log_event)));
        let serve_until_closed = consumers.as_mut().then(|()| std::future::pending::<Infallible>());
        tokio::select! {
            () = self.forward_telemetry(forwarder, held_packets) => {}
            never = serve_until_closed => match never {},
        }
        let _unwritten_packets_are_counted = timeout(DRAIN_TIMEOUT, consumers).await;
    }

    /// Each order gets a random nonce. Packets repeat byte for byte after a restart of mission control, so equal bytes
    /// do not mean a duplicate.
    fn create_command(&self, ArrivedPacket { port_index, bytes, source, time }: ArrivedPacket) -> QueuedCommand {
        let (port, _, sequence) = &self.command_ports[port_index];
        let not_after = time + Duration::from_secs(port.valid_for_s.into());
        let options = OrderOptions { not_before: time, not_after, execute_at: None, predecessor: None };
        let mut order =
            self.client.create_order(port.satellite, CommandAction::Packet { bytes: bytes.into() }, options);
        order.extensions.issued_at = Some(time);
        let registry = &self.client.get_session().get_head().state.registry;
        let is_routine_only = !order.needs_two_signers(registry) && !self.sign_hazardous_commands;
        order.set_routine_only(is_routine_only, registry.get_format());
        if sequence.is_some() {
            order.mark_repeatable();
        }
        let log = LogId { center: self.center, epoch: UNSUBMITTED_EPOCH };
        let sequence = sequence.clone();
        QueuedCommand { order, source, log, is_classified: true, sequence, yamcs_key: None, role: OpenRole::Packet }
    }

    fn has_port_capacity(&self, state: &QueueState, port_index: usize) -> bool {
        state.has_command_capacity(self.command_ports[port_index].2.as_ref().map(|member| &*member.port))
    }

    /// A malformed datagram is logged as a command too. No routine rule matches it, so it is held as hazardous.
    async fn receive_commands(&self, port_index: usize, inbox: &PacketInbox, log_event: &dyn Fn(&GateEvent)) {
        let (port, input, _) = &self.command_ports[port_index];
        let read_deadline = sleep_after_stop(&self.stop, READ_TIMEOUT_AFTER_STOP).shared();
        let queue_command = async |arrival, source| {
            let bytes = match arrival {
                Arrival::Packet(bytes) | Arrival::Malformed(bytes) => bytes,
                Arrival::Rejected(bytes, cause) => {
                    return log_event(&describe_rejection(port.satellite, source, &bytes, cause));
                }
            };
            let packet = ArrivedPacket { port_index, bytes, source, time: self.clock.get_time() };
            // Only TCP can make the sender wait. A datagram that waited would get a later validity window. With Yamcs, the
            // packet waits in the inbox, since its entry fails if it seems not to arrive.
            if matches!(input, Input::Tcp(_)) && port.yamcs_commands.is_empty() {
                tokio::select! {
                    () = self.queue.wait_until(|state| self.has_port_capacity(state, port_index)) => {}
                    () = read_deadline.clone() => {}
                }
            }
            if port.yamcs_commands.is_empty() {
                let command = self.create_command(packet);
                self.queue.update_state(|update| update.push_command(command));
                return;
            }
            if matches!(input, Input::Tcp(_)) {
                tokio::select! {
                    () = inbox.wait_for_capacity() => {}
                    () = read_deadline.clone() => {}
                }
            }
            if !inbox.push_packet(packet) {
                self.queue.update_state(|update| update.state.status.dropped_command_count += 1);
            }
        };
        let packet_timeout = select_timeout(port.packet_timeout_ms, COMMAND_PACKET_TIMEOUT_MS);
        input
            .receive_packets(
                Framing::Packets(StreamKind::Commands),
                packet_timeout,
                queue_command,
                &self.stop,
                log_event,
            )
            .await;
    }

    /// A malformed datagram is logged whole, and passed on whole to a UDP output.
    async fn receive_telemetry(
        &self,
        port: &TelemetryPort,
        input: &Input,
        forwarder: Option<&Forwarder>,
        held_packets: mpsc::Sender<HeldPacket>,
        log_event: &dyn Fn(&GateEvent),
    ) {
        let outbox = &self.queue.outbox;
        let read_deadline = sleep_after_stop(&self.stop, READ_TIMEOUT_AFTER_STOP).shared();
        let handle_arrival = async |arrival, source| {
            if !outbox.has_memory_capacity() {
                tokio::select! {
                    _failure_stops_gate = outbox.wait_for_memory_capacity() => {}
                    () = read_deadline.clone() => {}
                }
            }
            // In a TCP stream it would destroy the boundaries of all later packets.
            let is_forwarded =
                matches!((&arrival, port.output), (Arrival::Packet(_), Some(_)) | (_, Some(Endpoint::Udp(_))));
            let bytes = match arrival {
                Arrival::Packet(bytes) | Arrival::Malformed(bytes) => bytes,
                Arrival::Rejected(bytes, cause) => {
                    return log_event(&describe_rejection(port.satellite, source, &bytes, cause));
                }
            };
            let entry = Entry::Telemetry { satellite: port.satellite, digest: Hash::compute(&bytes) };
            let entry = self.queue.push_entry(entry);
            if is_forwarded {
                let packet = HeldPacket { bytes, entry };
                held_packets.send(packet).await.expect("the receiver outlives the sender");
            } else if let Some(forwarder) = forwarder {
                forwarder.count_undelivered_packet();
            }
        };
        let packet_timeout = select_timeout(port.packet_timeout_ms, TELEMETRY_PACKET_TIMEOUT_MS);
        let kind = StreamKind::Telemetry { has_zero_fill: port.zero_fill };
        let framing = port.frames.as_ref().map_or(Framing::Packets(kind), Framing::Frames);
        input.receive_packets(framing, packet_timeout, handle_arrival, &self.stop, log_event).await;
    }

    /// Passes each packet on once its digest is synced or has a receipt, so that mission control sees none that a crash leaves unlogged.
    async fn forward_telemetry(&self, forwarder: &Forwarder, mut held_packets: mpsc::Receiver<HeldPacket>) {
        let deadline = sleep_after_stop(&self.stop, DRAIN_TIMEOUT).shared();
        while let Some(HeldPacket { bytes, entry }) = held_packets.recv().await {
            tokio::select! {
                biased;
                result = self.queue.wait_until_entry_safe(entry) => match result {
                    Ok(()) => forwarder.forward_packet(bytes).await,
                    Err(_) => forwarder.count_undelivered_packet(),
                },
                () = deadline.clone() => forwarder.count_undelivered_packet(),
            }
        }
        forwarder.close_output();
    }
}

struct HeldPacket {
    bytes: Bytes,
    entry: PushedEntry,
}

fn select_timeout(configured_ms: Option<NonZeroU32>, default_ms: u32) -> Duration {
    Duration::from_millis(configured_ms.map_or(default_ms, NonZeroU32::get).into())
}

fn describe_rejection(satellite: NodeId, source: SocketAddr, bytes: &[u8], cause: Rejection) -> GateEvent {
    let (byte_count, digest) = (bytes.len(), Hash::compute(bytes));
    GateEvent::InputRejected { satellite, source, byte_count, digest, reason: cause.to_string() }
}

fn check_registry(config: &GateConfig, client: &Client) -> anyhow::Result<()> {
    let (head, principal) = (client.get_session().get_head(), client.get_principal()?);
    let registry = &head.state.registry;
    let roles = registry.get_client(principal).map_or(&[][..], |(_, roles)| roles);
    let is_operator = roles.contains(&Role::Operator);
    ensure!(
        config.command_ports.is_empty() || is_operator,
        "[[command]] needs the operator role; the profile has {roles:?}"
    );
    ensure!(
        config.telemetry_ports.is_empty() || is_operator || roles.contains(&Role::Submitter),
        "[[telemetry]] needs the submitter or operator role; the profile has {roles:?}"
    );
    let command_targets = config.command_ports.iter().map(|port| port.satellite);
    for satellite in command_targets.chain(config.telemetry_ports.iter().map(|port| port.satellite)) {
        ensure!(registry.has_satellite(satellite), "satellite {satellite} is not in the fleet");
    }
    let max_validity_s = registry.parameters.max_command_validity_ms / 1000;
    for CommandPort { valid_for_s, .. } in &config.command_ports {
        ensure!(
            (1..=max_validity_s).contains(&u64::from(*valid_for_s)),
            "valid_for_s is {valid_for_s}; the fleet allows 1 to {max_validity_s}"
        );
    }
    Ok(())
}
