//! Joins the ports to the ledger.

use crate::forwarder::Forwarder;
use crate::input::{Arrival, Input};
use crate::recorder::{Recorder, Telecommand};
use crate::{CommandPort, GateConfig, GateEvent, TelemetryPort};
use anyhow::{Context, ensure};
use futures::future::join_all;
use orbital_client::{Client, Submitter};
use orbital_config::MissionClock;
use orbital_protocol::{Hash, NodeId, Role};
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::mpsc;

/// Telecommands that wait for the center: at most 64 MiB.
const COMMAND_QUEUE_LENGTH: usize = 1024;
/// Digests that wait for the center: 34 MiB.
const TELEMETRY_QUEUE_LENGTH: usize = 1 << 20;
/// How long the gate waits for the receipts of its queued packets when it is told to stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

pub struct MissionGate {
    submitter: Submitter,
    clock: MissionClock,
    command_ports: Vec<(CommandPort, Input)>,
    telemetry_ports: Vec<(TelemetryPort, Input, Option<Forwarder>)>,
}

impl MissionGate {
    /// Checks `config` against the client's registry and opens its sockets.
    pub async fn bind_ports(
        config: GateConfig,
        client: &Client,
        center: NodeId,
        clock: MissionClock,
    ) -> anyhow::Result<Self> {
        check_registry(&config, client)?;
        let (mut command_ports, mut telemetry_ports) = (Vec::new(), Vec::new());
        for mut port in config.command_ports {
            let input = Input::bind_input(port.input, &port.allowed_hosts).await?;
            port.input = input.get_endpoint()?;
            command_ports.push((port, input));
        }
        for mut port in config.telemetry_ports {
            let input = Input::bind_input(port.input, &port.allowed_hosts).await?;
            let forwarder = match port.output {
                Some(output) => Some(Forwarder::bind_output(output, &port.allowed_hosts).await?),
                None => None,
            };
            (port.input, port.output) =
                (input.get_endpoint()?, forwarder.as_ref().map(Forwarder::get_endpoint).transpose()?);
            telemetry_ports.push((port, input, forwarder));
        }
        Ok(Self { submitter: client.open_submitter(center), clock, command_ports, telemetry_ports })
    }

    /// Returns the configuration, with each port 0 replaced by the port that the system assigned.
    pub fn get_config(&self) -> GateConfig {
        GateConfig {
            version: Default::default(),
            command_ports: self.command_ports.iter().map(|(port, _)| port.clone()).collect(),
            telemetry_ports: self.telemetry_ports.iter().map(|(port, ..)| port.clone()).collect(),
        }
    }

    /// Serves the ports until `shutdown` completes, then logs what is queued. Fails if some of it got no receipt.
    pub async fn serve_ports(
        &self,
        shutdown: impl Future<Output = ()>,
        report_event: &dyn Fn(&GateEvent),
    ) -> anyhow::Result<()> {
        let (dropped_command_count, dropped_telemetry_count) = Default::default();
        let recorder =
            &Recorder { submitter: &self.submitter, report_event, dropped_command_count, dropped_telemetry_count };
        let (commands, command_queue) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let (digests, digest_queue) = mpsc::channel(TELEMETRY_QUEUE_LENGTH);
        // The queues close when this future is dropped.
        let receive_packets = async move {
            let command_ports =
                self.command_ports.iter().map(|(port, input)| self.receive_commands(port, input, &commands, recorder));
            let telemetry_ports = (self.telemetry_ports.iter())
                .map(|(port, input, forwarder)| receive_telemetry(port, input, forwarder.as_ref(), &digests, recorder));
            tokio::join!(join_all(command_ports), join_all(telemetry_ports));
        };
        let mut record_packets = std::pin::pin!(futures::future::join(
            recorder.record_commands(command_queue),
            recorder.record_telemetry(digest_queue)
        ));
        tokio::select! {
            () = receive_packets => {}
            () = shutdown => {}
            _ = &mut record_packets => return Ok(()),
        }
        tokio::time::timeout(DRAIN_TIMEOUT, record_packets).await.map(drop).ok().with_context(|| {
            format!(
                "received packets got no receipt within {DRAIN_TIMEOUT:?} of the stop; they may be missing from the log"
            )
        })
    }

    /// A malformed datagram is logged as a command too. No routine rule matches it, so it is held as hazardous.
    async fn receive_commands(
        &self,
        port: &CommandPort,
        input: &Input,
        queue: &mpsc::Sender<Telecommand>,
        recorder: &Recorder<'_>,
    ) {
        let queue_command = |(Arrival::Packet(bytes) | Arrival::Malformed(bytes)), source| {
            let (arrival_time, validity) = (self.clock.get_time(), Duration::from_secs(port.valid_for_s.into()));
            let command = Telecommand { satellite: port.satellite, bytes, source, arrival_time, validity };
            async move {
                // TCP can make the sender wait. UDP cannot, and the kernel would drop datagrams without a count.
                let is_queued = match input {
                    Input::Tcp(_) => queue.send(command).await.is_ok(),
                    Input::Udp { .. } => queue.try_send(command).is_ok(),
                };
                recorder.dropped_command_count.fetch_add(u64::from(!is_queued), Ordering::Relaxed);
            }
        };
        input.receive_packets(queue_command).await;
    }
}

/// A malformed datagram is passed on and logged whole, because mission control receives it too.
async fn receive_telemetry(
    port: &TelemetryPort,
    input: &Input,
    forwarder: Option<&Forwarder>,
    queue: &mpsc::Sender<(NodeId, Hash)>,
    recorder: &Recorder<'_>,
) {
    let handle_arrival = |arrival, _source| async move {
        // In a TCP stream it would destroy the boundaries of all later packets.
        let is_forwarded = matches!((&arrival, forwarder), (Arrival::Packet(_), _) | (_, Some(Forwarder::Udp { .. })));
        let (Arrival::Packet(bytes) | Arrival::Malformed(bytes)) = arrival;
        if queue.try_send((port.satellite, Hash::compute(&bytes))).is_err() {
            recorder.dropped_telemetry_count.fetch_add(1, Ordering::Relaxed);
        }
        if let Some(forwarder) = forwarder.filter(|_| is_forwarded) {
            forwarder.forward_packet(bytes).await;
        }
    };
    tokio::join!(input.receive_packets(handle_arrival), join_all(forwarder.map(Forwarder::serve_consumers)));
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
        ensure!(registry.committee.get_index(satellite).is_some(), "satellite {satellite} is not in the fleet");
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
