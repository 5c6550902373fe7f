//! `orbital mission-gate`: the gate between a mission control system and the ledger.

use super::client_session::{ClientArguments, ClientSession};
use super::output_queue::OutputQueue;
use orbital_client::DurableEvent;
use orbital_config::ConfigFile;
use orbital_mission_gate::{GateConfig, GateEvent, MissionGate};
use orbital_protocol::{CommandClass, CommandId, NodeId};
use std::path::PathBuf;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// How long the exit waits for the reader of each output stream.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(10);

/// Take bare CCSDS packets over UDP and TCP: issue each telecommand, and log a digest of each telemetry packet.
#[derive(clap::Args)]
pub struct Arguments {
    /// The gate.toml that lists the ports.
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let log_output = OutputQueue::start_writer(std::io::stderr(), |line_count| format_gap(false, line_count));
    let log_writer = log_output.clone();
    orbital_config::initialize_logging_with(move || log_writer.clone());
    let config = GateConfig::read_file(&arguments.config)?;
    let result = arguments.client.run_session_from_saved_head(async |session| {
        let is_json = session.is_json;
        let output = OutputQueue::start_writer(std::io::stdout(), move |line_count| format_gap(is_json, line_count));
        let result = run_gate(session, config, &output).await;
        if !output.wait_until_written(OUTPUT_TIMEOUT) {
            log_output.push_text("warning: standard output is blocked, and lacks the last events\n".into());
        }
        result
    });
    log_output.wait_until_written(OUTPUT_TIMEOUT);
    result
}

async fn run_gate(session: &ClientSession, config: GateConfig, output: &OutputQueue) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let clock = session.profile.read_clock()?;
    let data_directory = &session.profile.data_directory;
    let gate = MissionGate::bind_ports(config, &session.client, session.center, clock, data_directory).await?;
    let config = gate.get_config();
    print_line(session, output, &serde_json::json!({"event": "listening", "ports": config}), &format_ports(&config));
    orbital_config::notify_ready();
    let shutdown = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    gate.serve_ports(shutdown, &|event| print_line(session, output, event, &format_event(event))).await
}

/// Prints one JSON object per line with --json. A closed or blocked output does not stop the gate.
fn print_line(session: &ClientSession, output: &OutputQueue, value: &impl serde::Serialize, text: &str) {
    let line =
        if session.is_json { &serde_json::to_string(value).expect("an event has only string keys") } else { text };
    output.push_text(format!("{line}\n").into());
}

fn format_gap(is_json: bool, line_count: u64) -> String {
    match is_json {
        true => serde_json::json!({"event": "output-dropped", "line_count": line_count}).to_string(),
        false => format!("DROPPED: {line_count} lines of this output, because it was blocked"),
    }
}

fn format_ports(config: &GateConfig) -> String {
    let commands =
        config.command_ports.iter().map(|port| format!("commands for satellite {}: {}", port.satellite, port.input));
    let telemetry = config.telemetry_ports.iter().map(|port| {
        let output = port.output.map(|output| format!(", passed on to {output}")).unwrap_or_default();
        format!("telemetry of satellite {}: {}{output}", port.satellite, port.input)
    });
    commands.chain(telemetry).collect::<Vec<_>>().join("\n")
}

fn format_logged_command(id: CommandId, satellite: NodeId, class: CommandClass, is_signed: bool) -> String {
    let approval = format!("must run: orbital command approve {id}");
    match (class, is_signed) {
        (CommandClass::Routine, true) => format!("routine command {id} is logged for satellite {satellite}"),
        (CommandClass::Routine, false) => format!(
            "command for satellite {satellite} is held, since a pending hazard table may make it hazardous; this gate's operator {approval}"
        ),
        (CommandClass::Hazardous, true) => {
            format!("hazardous command for satellite {satellite} is held; a second operator {approval}")
        }
        (CommandClass::Hazardous, false) => format!(
            "hazardous command for satellite {satellite} is held; this gate's operator and then a second operator {approval}"
        ),
    }
}

fn format_event(event: &GateEvent) -> String {
    match event {
        &GateEvent::CommandLogged { id, satellite, class, is_signed, predecessor, replaces, .. } => {
            let replacement =
                replaces.map(|old| format!("REISSUED: {old} never runs, and its packet is now this command: "));
            let wait = predecessor.map(|predecessor| format!("waiting for the end of command {predecessor}: "));
            let summary = format_logged_command(id, satellite, class, is_signed);
            format!("{}{}{summary}", replacement.unwrap_or_default(), wait.unwrap_or_default())
        }
        GateEvent::CommandFailed { id, satellite, reason, .. } => {
            format!("FAILED: command {id} for satellite {satellite}: {reason}")
        }
        GateEvent::CommandUnproven { id, satellite, reason, .. } => format!(
            "UNPROVEN: the command for satellite {satellite} may not be root-final: {reason}; before sending it again, run: orbital command status {id}"
        ),
        GateEvent::CommandsDropped { packet_count } => {
            format!("DROPPED: {packet_count} telecommands, because the queue was full")
        }
        GateEvent::TelemetryDropped { packet_count } => {
            format!("DROPPED: the digests of {packet_count} telemetry packets, because the queue was full")
        }
        GateEvent::DatagramsLost { satellite, input, datagram_count } => {
            format!("LOST: the kernel dropped {datagram_count} datagrams at {input}, a port of satellite {satellite}")
        }
        GateEvent::TelemetryUndelivered { satellite, output, packet_count } => {
            format!(
                "UNDELIVERED: {packet_count} telemetry packets of satellite {satellite} reached no consumer at {output}"
            )
        }
        GateEvent::InputRejected { satellite, source, byte_count, reason, .. } => {
            format!("REJECTED: {byte_count} bytes from {source} on a port of satellite {satellite}: {reason}")
        }
        GateEvent::Submitter(event @ DurableEvent::EntriesLost { .. }) => format!("LOST: {event}"),
        GateEvent::Submitter(event) => format!("WARNING: {event}"),
        GateEvent::ConnectionLost { peer, reason } => format!("LOST: the connection with {peer}: {reason}"),
        GateEvent::QueueUnclaimed { path, center, command_count, entry_count } => format!(
            "WARNING: another gate has left {command_count} telecommands and {entry_count} digests and events without a \
             receipt in {path}; a gate for center {center} resumes it, with the same [yamcs] instance if the path names one"
        ),
        GateEvent::QueueRecovered { command_count, entry_count, has_crashed, is_damaged } => format!(
            "RECOVERED: {command_count} telecommands, which must not be sent again, and {entry_count} digests and events{}{}",
            if *has_crashed { "; the gate crashed, so its last packets may be missing" } else { "" },
            if *is_damaged {
                "; the disk has damaged the queue; a packet is missing if both of its copies were hit"
            } else {
                ""
            }
        ),
    }
}
