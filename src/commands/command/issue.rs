//! `orbital command issue` and `approve`.

use crate::commands::client_session::ClientSession;
use crate::commands::input::{parse_hash, parse_hex_bytes, parse_satellite, read_input_file};
use crate::commands::progress::start_spinner;
use crate::commands::time_argument::{TimeArgument, parse_time};
use anyhow::{Context, bail, ensure};
use orbital_client::{ClientError, CommandStage, OrderOptions};
use orbital_protocol::{CommandAction, CommandId, NodeId, Role, create_telecommand_packet};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true))]
pub struct IssueArguments {
    #[arg(long, value_parser = parse_satellite)]
    satellite: NodeId,
    /// A whole CCSDS space packet.
    #[arg(long, group = "content", value_name = "HEX", value_parser = parse_hex_bytes)]
    packet: Option<Box<[u8]>>,
    /// A file that holds a whole CCSDS space packet.
    #[arg(long, group = "content", value_name = "FILE")]
    packet_file: Option<PathBuf>,
    /// Build a telecommand packet with this APID (decimal, or hexadecimal after 0x) and --data.
    #[arg(long, group = "content", requires = "data", value_parser = parse_apid)]
    apid: Option<u16>,
    /// The packet data field for --apid.
    #[arg(long, requires = "apid", value_name = "HEX", value_parser = parse_hex_bytes)]
    data: Option<Box<[u8]>>,
    /// Upload this software image to the gateways, and issue the command that loads it.
    #[arg(long, group = "content", value_name = "FILE")]
    image: Option<PathBuf>,
    /// The start of the validity window: mission seconds, RFC 3339, or a duration from now, as in +2h [default: now].
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    not_before: Option<TimeArgument>,
    /// The length of the validity window, in mission time.
    #[arg(long, default_value = "48h", value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// When to execute, in the format of --not-before [default: on arrival].
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    execute_at: Option<TimeArgument>,
    /// How long after --execute-at the command may still start; later it ends as missed [default: 60s].
    #[arg(long, requires = "execute_at", value_name = "DURATION", value_parser = humantime::parse_duration)]
    tolerance: Option<Duration>,
    /// Execute only after this command has been executed.
    #[arg(long, value_name = "ID", value_parser = parse_hash)]
    after: Option<CommandId>,
    /// Wait for the satellite's signed outcome, and exit nonzero unless the command was executed.
    #[arg(long)]
    pub wait: bool,
}

fn parse_apid(text: &str) -> Result<u16, String> {
    let apid = text.strip_prefix("0x").map_or_else(|| text.parse(), |digits| u16::from_str_radix(digits, 16));
    apid.ok().filter(|apid| *apid < 0x800).ok_or_else(|| "expected a number from 0 to 2047 (0x7ff)".to_owned())
}

pub async fn issue_command(session: &ClientSession, arguments: IssueArguments) -> anyhow::Result<CommandId> {
    session.require_role(Role::Operator)?;
    let action = match (arguments.packet, arguments.packet_file, arguments.apid.zip(arguments.data), arguments.image) {
        (Some(bytes), ..) => CommandAction::Packet { bytes: bytes.into() },
        (_, Some(path), ..) => CommandAction::Packet { bytes: read_packet_file(&path)? },
        (_, _, Some((apid, data)), _) => CommandAction::Packet {
            bytes: create_telecommand_packet(apid, &data).context("--data must have 1 to 65,536 bytes")?,
        },
        (.., Some(path)) => {
            let _spinner = start_spinner(format!("uploading {}", path.display()));
            CommandAction::SoftwareLoad { image: session.client.upload_blob(read_input_file(&path)?).await?.0 }
        }
        _ => bail!("pass --packet, --packet-file, --apid or --image"),
    };
    let clock = session.profile.read_clock()?;
    let now = clock.get_time();
    let not_before = arguments.not_before.map_or(Ok(now), |time| time.resolve_time(&clock, now))?;
    let not_after = not_before + arguments.valid_for;
    ensure!(not_after > now, "the validity window ends at {not_after}, but the mission time is already {now}");
    let execute_at = arguments.execute_at.map(|time| time.resolve_time(&clock, now)).transpose()?;
    let options = OrderOptions { not_before, not_after, execute_at, predecessor: arguments.after };
    let mut order = session.client.create_order(arguments.satellite, action, options);
    order.extensions.issued_at = Some(now);
    order.extensions.tolerance_ms =
        arguments.tolerance.map(|tolerance| tolerance.as_millis().try_into().unwrap_or(u64::MAX));
    let deadline = order.get_start_deadline();
    ensure!(deadline >= now, "the command must start by {deadline}, but the mission time is already {now}");
    let (id, submitter) = (order.compute_id(), session.client.open_submitter(session.center));
    session
        .await_receipt(&submitter, submitter.issue_command(order))
        .await
        .with_context(|| format!("cannot issue command {id}"))?;
    Ok(id)
}

pub async fn approve_command(session: &ClientSession, id: CommandId) -> anyhow::Result<()> {
    session.require_role(Role::Approver)?;
    let report = session.client.get_command_report(session.center, id).await?;
    if let Some(request) = report.find_authorized_cancellation() {
        bail!(ClientError::CancellationRequested { command: id, cancellation: request.id });
    }
    match report.stage {
        CommandStage::AwaitingApproval => {}
        CommandStage::Orphaned | CommandStage::Contested => {
            bail!("command {id} is {} and is never replayed; issue a new one", report.stage)
        }
        stage => {
            eprintln!("command {id} needs no further signature: it is {stage}");
            return Ok(());
        }
    }
    ensure!(session.get_time()? <= report.command.order.get_start_deadline(), ClientError::CommandExpired(id));
    ensure!(
        !report.list_signers().contains(&session.client.get_principal()?),
        "you have already signed command {id}; a different operator must approve it (--as or --profile)"
    );
    let submitter = session.client.open_submitter(session.center);
    session.await_receipt(&submitter, submitter.approve_command(report.command)).await.map(drop)
}

fn read_packet_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let bytes = read_input_file(path)?;
    check_packet(&bytes).with_context(|| format!("{} is not one whole CCSDS packet", path.display()))?;
    Ok(bytes)
}

fn check_packet(bytes: &[u8]) -> anyhow::Result<()> {
    let is_hex_text = bytes.iter().all(|byte| byte.is_ascii_hexdigit() || b" \t\r\n,:xX".contains(byte));
    ensure!(
        bytes.is_empty() || !is_hex_text,
        "it is hexadecimal text; pass that with --packet, or convert it to binary"
    );
    let packet_size = orbital_protocol::ccsds::Packet::parse_first(bytes)?.get_bytes().len();
    ensure!(packet_size == bytes.len(), "its length field gives {packet_size} bytes, but it has {}", bytes.len());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_one_whole_binary_packet() {
        let packet = create_telecommand_packet(16, &[1, 2]).unwrap();
        check_packet(&packet).unwrap();
        let cases: [(&[u8], _); 4] = [
            (b"18 10 c0 00 00 03\r\nde ad be ef\r\n", "hexadecimal text"),
            (b"", "ends inside a packet"),
            (&packet[..7], "ends inside a packet"),
            (&packet.repeat(2), "gives 8 bytes, but it has 16"),
        ];
        for (bytes, expected) in cases {
            let message = check_packet(bytes).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
