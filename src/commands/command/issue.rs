//! `orbital command issue` and `approve`.

use super::{CommandView, OrderFormat, TrackArguments, status::report_command};
use crate::commands::client_session::ClientSession;
use crate::commands::input::{parse_hash, parse_hex_bytes, read_image, read_input_file, resolve_satellite};
use crate::commands::plan::loader::NameOptions;
use crate::commands::progress::start_spinner;
use anyhow::{Context, bail, ensure};
use orbital_client::{ClientError, CommandRefusal, CommandReport};
use orbital_orders::{AttachmentSummary, Schedule, TimeArgument, parse_time};
use orbital_protocol::{CommandAction, CommandId, GroupLink, Role, create_telecommand_packet};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true))]
pub struct IssueArguments {
    /// The satellite's number, or its name in --names.
    #[arg(long)]
    satellite: String,
    #[command(flatten)]
    name_options: NameOptions,
    /// A command of the fleet's dictionary; `orbital command dictionary` lists them.
    #[arg(group = "content")]
    name: Option<String>,
    /// The command's arguments, in the dictionary's units. An aggregate or array is JSON.
    #[arg(value_name = "ARGUMENT=VALUE", value_parser = parse_assignment)]
    arguments: Vec<(String, String)>,
    /// Why the command is issued. It is signed with the order, and shown to the approver.
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Put this file under the signatures, such as a conjunction data message. Repeatable: 4 files of up to 64,000 bytes.
    #[arg(long, value_name = "FILE")]
    attach: Vec<PathBuf>,
    /// Show the order and its forecast, and neither log nor upload anything.
    #[arg(long, conflicts_with = "wait")]
    dry_run: bool,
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
    /// Let the satellite generate its next key, which `governance draft FILE rekey-satellite ID` then registers.
    #[arg(long, group = "content")]
    generate_key: bool,
    /// The start of the validity window: mission seconds, RFC 3339, or a duration from now, as in +2h [default: now].
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    not_before: Option<TimeArgument>,
    /// The length of the validity window, in mission time [default: 48h].
    #[arg(long, value_name = "DURATION", value_parser = orbital_contact_plan::parse_duration)]
    valid_for: Option<Duration>,
    /// The end of the validity window, in the format of --not-before.
    #[arg(long, conflicts_with = "valid_for", value_name = "TIME", value_parser = parse_time)]
    not_after: Option<TimeArgument>,
    /// When to execute, in the format of --not-before [default: on arrival].
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    execute_at: Option<TimeArgument>,
    /// How long after --execute-at the command may still start; later it ends as missed [default: 60s].
    #[arg(long, requires = "execute_at", value_name = "DURATION", value_parser = orbital_contact_plan::parse_duration)]
    tolerance: Option<Duration>,
    /// Execute only after this command has been executed or forwarded [default: the predecessor of --replaces or --alternative-to].
    #[arg(long, value_name = "ID", value_parser = parse_hash)]
    after: Option<CommandId>,
    /// Run instead of this command, if the new one is on board before that starts. At most one of them runs. It needs an approver.
    #[arg(long, group = "role", value_name = "ID", value_parser = parse_hash)]
    replaces: Option<CommandId>,
    /// Run instead of this command and its other alternatives, but only after `command select`. It needs an approver.
    #[arg(long, group = "role", value_name = "ID", value_parser = parse_hash)]
    alternative_to: Option<CommandId>,
    /// Run only after `command select`. It is the first of several alternatives of which none runs by default.
    #[arg(long, group = "role")]
    on_selection: bool,
    /// Wait for the satellite's signed outcome, and exit nonzero unless the command was executed or forwarded.
    #[arg(long)]
    wait: bool,
}

fn parse_apid(text: &str) -> Result<u16, String> {
    let apid = text.strip_prefix("0x").map_or_else(|| text.parse(), |digits| u16::from_str_radix(digits, 16));
    apid.ok().filter(|apid| *apid < 0x800).ok_or_else(|| "expected a number from 0 to 2047 (0x7ff)".to_owned())
}

fn parse_assignment(text: &str) -> Result<(String, String), String> {
    text.split_once('=')
        .map(|(name, value)| (name.into(), value.into()))
        .ok_or_else(|| "expected ARGUMENT=VALUE".into())
}

impl IssueArguments {
    async fn create_packet(&self, session: &ClientSession) -> anyhow::Result<Vec<u8>> {
        match (&self.name, &self.packet, &self.packet_file, self.apid.zip(self.data.as_ref())) {
            (Some(name), ..) => {
                let values: orbital_orders::Arguments =
                    self.arguments.iter().map(|(name, value)| (name.clone(), value.as_str().into())).collect();
                ensure!(values.len() == self.arguments.len(), "an argument is given twice");
                let dictionaries = session.load_dictionaries(&[]).await;
                let head = session.client.get_session().get_head();
                Ok(dictionaries.get_current(&head.state.registry)?.encode_packet(name, &values)?)
            }
            (_, Some(bytes), ..) => Ok(bytes.to_vec()),
            (_, _, Some(path), _) => read_packet_file(path),
            (.., Some((apid, data))) => {
                create_telecommand_packet(apid, data).context("--data must have 1 to 65,536 bytes")
            }
            _ => bail!("pass a command's name, --packet, --packet-file, --apid or --image"),
        }
    }
}

pub async fn upload_image(session: &ClientSession, bytes: Vec<u8>) -> anyhow::Result<()> {
    let _spinner = start_spinner(format!("uploading an image of {} bytes", bytes.len()));
    Ok(session.client.upload_blob(bytes).await.map(drop)?)
}

pub async fn issue_command(session: &ClientSession, arguments: IssueArguments) -> anyhow::Result<()> {
    let satellite = resolve_satellite(&arguments.satellite, &arguments.name_options.read_names()?)?;
    let IssueArguments { not_before, valid_for, not_after, execute_at, tolerance, wait, .. } = arguments;
    let (image, image_bytes) = arguments.image.as_deref().map(read_image).transpose()?.unzip();
    let action = match image {
        Some(image) => CommandAction::SoftwareLoad { image },
        None if arguments.generate_key => CommandAction::GenerateKey {},
        None => CommandAction::Packet { bytes: arguments.create_packet(session).await? },
    };
    let schedule = Schedule { not_before, valid_for, not_after, execute_at, tolerance };
    let mut order = session.create_draft_context()?.draft_order(satellite, action, schedule, arguments.reason)?;
    order.predecessor = arguments.after;
    if let Some(id) = arguments.replaces.or(arguments.alternative_to) {
        let is_alternative = arguments.alternative_to.is_some();
        let result =
            session.client.join_group(session.center, &mut order, id, is_alternative, session.get_time()?).await;
        let verb = if is_alternative { "add an alternative to" } else { "replace" };
        result.with_context(|| format!("cannot {verb} command {id}"))?;
        eprintln!("note: if it runs instead of command {id}, the successors of that one end as predecessor-failed");
    } else if arguments.on_selection {
        order.set_group_link(GroupLink::for_first_alternative());
    }
    let (attachments, files) = super::attachments::read_attachments(&arguments.attach)?;
    order.set_attachments(attachments);
    if arguments.dry_run {
        let view = &mut CommandView::from_drafts(session, std::slice::from_ref(&order)).await?[0];
        let summarize_file = |(attachment, bytes): (_, &Vec<u8>)| AttachmentSummary::new(attachment, Some(bytes));
        view.attachments = Some(order.list_attachments().iter().zip(&files).map(summarize_file).collect());
        return session.print_result(&view.to_json(), OrderFormat::new(session)?.format_view(view)?);
    }
    session.require_role(Role::Operator)?;
    if let Some(bytes) = image_bytes {
        upload_image(session, bytes).await?;
    }
    let id = order.compute_id();
    let submitter = session.client.open_submitter(session.center);
    let issue = async {
        submitter.log_attachments(&order, files).await?;
        submitter.issue_command(order).await
    };
    session.await_receipt(&submitter, issue).await.with_context(|| format!("cannot issue command {id}"))?;
    let arguments = TrackArguments { id, wait };
    session.finish_logged_order("command", arguments, report_command(session, arguments).await)
}

pub async fn approve_command(session: &ClientSession, id: CommandId, allows_conflicts: bool) -> anyhow::Result<()> {
    // An operator signs the packets of its mission gate.
    session.require_role(Role::Operator).or_else(|_| session.require_role(Role::Approver))?;
    let report = session.client.get_command_report(session.center, id).await?;
    let is_approval = !report.command.signatures.is_empty();
    if is_approval {
        session.require_role(Role::Approver)?;
    }
    let announcement =
        require_no_conflict(session, std::slice::from_ref(&report), allows_conflicts || !is_approval).await?;
    let submitter = session.client.open_submitter(session.center);
    let approval = async {
        match announcement.run_approval(submitter.approve_command(report.command)).await {
            Err(ClientError::CommandRefused(refusal @ CommandRefusal::AlreadyApproved { .. })) => {
                eprintln!("{refusal}");
                Ok(())
            }
            result => result.map(drop),
        }
    };
    session.await_receipt(&submitter, approval).await
}

/// Another refusal takes precedence, since consent would not help.
pub async fn require_no_conflict(
    session: &ClientSession,
    reports: &[CommandReport],
    allows_conflicts: bool,
) -> anyhow::Result<orbital_client::ApprovalAnnouncement> {
    let now = session.get_time()?;
    let checked_reports = if allows_conflicts { &[] } else { reports };
    let error = match session.client.check_conflicts(session.center, checked_reports, now).await {
        Ok(announcement) => return Ok(announcement),
        Err(error) => error,
    };
    let signer = session.client.fetch_signer_context(session.center, now).await?;
    match reports {
        [report] if report.command.order.extensions.campaign.is_none() => drop(signer.check_approval(report, None)?),
        _ => drop(signer.check_campaign_approval(reports)?),
    }
    bail!("{error}: --allow-conflicts")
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
    Ok(orbital_orders::check_packet(bytes)?)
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
