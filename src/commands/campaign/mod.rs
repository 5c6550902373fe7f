//! `orbital campaign`: issues, reviews and approves the commands of one file together.

mod review;

use super::client_session::{CenterSelection, ClientArguments, ClientSession};
use super::command::{ApproveArguments, CommandView, POLL_INTERVAL, TrackArguments, require_no_conflict, upload_image};
use super::history_file::format_signers;
use super::input::{parse_hash, read_image};
use super::progress::start_spinner;
use anyhow::{Context, ensure};
use orbital_client::{CampaignRefusals, CommandReport, UnreadLog};
use orbital_orders::CampaignFile;
use orbital_protocol::{CommandId, OutcomeKind, Role, quote_text};
use review::print_campaign;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Issue a sequence of commands to many satellites from one file, review it whole, and approve it at once.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign and log every command of a TOML or CSV file. If one is hazardous, none runs before `approve`.
    Issue {
        file: PathBuf,
        /// Show the commands and their forecasts, and neither log nor upload anything.
        #[arg(long)]
        dry_run: bool,
    },
    /// Show every command, decoded from its signed bytes, with its stage and forecast.
    Status(TrackArguments),
    /// Add the second signature to every command. The identifier is a hash over all that `status` shows as signed.
    Approve(ApproveArguments),
    /// Request the cancellation of every command that has not ended. Only a signer of the campaign may.
    Cancel {
        #[arg(value_parser = parse_hash)]
        id: CommandId,
    },
    /// List the newest campaigns of all centers, or those of them at --center, oldest first.
    List {
        /// How many campaigns to consider.
        #[arg(long, default_value_t = 50)]
        limit: u32,
    },
}

pub fn run_command(Arguments { action, client }: Arguments) -> anyhow::Result<()> {
    let is_read = matches!(action, Action::Status(_) | Action::List { .. });
    let selection = if is_read { CenterSelection::Fixed } else { CenterSelection::Failover };
    client.run_session_at(selection, async |session| match action {
        Action::Issue { file, dry_run } => issue_campaign(session, &file, dry_run).await,
        Action::Status(arguments) => report_campaign(session, arguments).await,
        Action::Approve(ApproveArguments { track: arguments, allow_conflicts }) => {
            let reports = session.client.get_campaign_reports(session.center, arguments.id).await?;
            let announcement = require_no_conflict(session, &reports, allow_conflicts).await?;
            let submitter = session.client.open_submitter(session.center);
            let approval = announcement.run_approval(submitter.approve_campaign(&reports, session.get_time()?));
            let count = session.await_receipt(&submitter, approval).await?;
            eprintln!("signed {count} of {} commands", reports.len());
            session.finish_logged_order("campaign", arguments, report_campaign(session, arguments).await)
        }
        Action::Cancel { id } => {
            let reports = session.client.get_campaign_reports(session.center, id).await?;
            let submitter = session.client.open_submitter(session.center);
            let count =
                session.await_receipt(&submitter, submitter.cancel_campaign(&reports, session.get_time()?)).await?;
            let text = format!("requested {count} cancellations; each holds once its satellite has signed it");
            session.print_result(&serde_json::json!({"id": id, "requested_count": count}), text)
        }
        Action::List { limit } => list_campaigns(session, &client, limit).await,
    })
}

async fn issue_campaign(session: &ClientSession, path: &Path, is_dry_run: bool) -> anyhow::Result<()> {
    let describe_file = || format!("{} is not a valid campaign", path.display());
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    let names = super::names::get_node_names().map_err(anyhow::Error::msg)?.clone();
    let file = CampaignFile::parse_with_names(&file_name, &orbital_config::read_text(path)?, names)
        .with_context(describe_file)?;
    let mut image_ids = BTreeMap::new();
    let mut images = Vec::new();
    for name in file.list_image_paths() {
        let (id, bytes) = read_image(&path.with_file_name(name))?;
        image_ids.insert(name.to_owned(), id);
        images.push(bytes);
    }
    let dictionaries = session.load_dictionaries(&[]).await;
    let orders =
        file.draft_orders(&session.create_draft_context()?, &dictionaries, &image_ids).with_context(describe_file)?;
    if is_dry_run {
        return print_campaign(session, &CommandView::from_drafts(session, &orders).await?);
    }
    session.require_role(Role::Operator)?;
    for bytes in images {
        upload_image(session, bytes).await?;
    }
    let id = orders[orders.len() - 1].compute_id();
    let submitter = session.client.open_submitter(session.center);
    let result = session.await_receipt(&submitter, submitter.issue_campaign(orders)).await;
    result.with_context(|| format!("cannot issue campaign {id}"))?;
    let arguments = TrackArguments { id, wait: false };
    session.finish_logged_order("campaign", arguments, report_campaign(session, arguments).await)
}

async fn read_reports(session: &ClientSession, id: CommandId) -> anyhow::Result<Vec<CommandReport>> {
    let mut reports = session.client.get_campaign_reports(session.center, id).await?;
    let now = session.get_time()?;
    let refusals = CampaignRefusals::from_campaign(reports.iter(), &session.client.get_session().get_head().state, now);
    for report in &mut reports {
        report.apply_time(now);
        report.apply_campaign_refusals(&refusals);
    }
    Ok(reports)
}

async fn report_campaign(session: &ClientSession, TrackArguments { id, wait }: TrackArguments) -> anyhow::Result<()> {
    let spinner = start_spinner(format!("campaign {id:.16}"));
    let mut reports = read_reports(session, id).await?;
    let are_settled = |reports: &[CommandReport]| {
        let now = session.get_time()?;
        anyhow::Ok(
            reports.iter().all(|report| session.client.derive_status(report, &Default::default(), now).is_settled),
        )
    };
    while wait && !are_settled(&reports)? {
        spinner.set_message(format!("campaign {id:.16}: {}", review::format_stage_counts(&reports)));
        tokio::time::sleep(POLL_INTERVAL * (1 + reports.len() as u32 / 20)).await;
        match read_reports(session, id).await {
            Err(error) if error.downcast_ref().is_some_and(orbital_client::ClientError::is_retryable) => {}
            result => reports = result?,
        }
    }
    spinner.finish_and_clear();
    let mut views = CommandView::from_reports(session, &reports).await?;
    CommandView::add_review(session, &mut views).await?;
    print_campaign(session, &views)?;
    let is_executed = |report: &CommandReport| report.get_terminal_outcome().is_some_and(OutcomeKind::is_success);
    ensure!(
        !wait || reports.iter().all(is_executed),
        "campaign {id} ended as {}",
        review::format_stage_counts(&reports)
    );
    Ok(())
}

async fn list_campaigns(session: &ClientSession, arguments: &ClientArguments, limit: u32) -> anyhow::Result<()> {
    let follower = session.client.follow_selected_commands(orbital_client::CommandScope::NewestCampaigns(limit));
    let unread_logs = follower.read_logs(Duration::MAX).await;
    let head = session.client.get_session().get_head();
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    let mut campaigns = follower.lock_catalog().await.list_campaigns(&head.state, &unread_centers, session.get_time()?);
    let omitted_count = campaigns.len().saturating_sub(limit as usize);
    if omitted_count > 0 || follower.has_skipped_campaigns() {
        campaigns.drain(..omitted_count);
        eprintln!("note: these are among the newest {limit} campaigns; raise --limit for older ones");
    }
    let selected_center = arguments.get_selected_center()?;
    campaigns.retain(|campaign| selected_center.is_none_or(|center| center == campaign.center));
    let format_line = |campaign: &orbital_history::CampaignSummary| {
        let time = session.utc.format_time(campaign.issued_at);
        let name = quote_text(&campaign.name);
        let signers = format_signers(&campaign.signers, campaign.issued_at, session.utc);
        format!("{}  {time}  {name}  {}  {signers}", campaign.id, campaign.status_counts)
    };
    let lines = Vec::from_iter(campaigns.iter().map(format_line));
    session.print_result(&campaigns, if lines.is_empty() { "no campaigns".into() } else { lines.join("\n") })?;
    let unread = unread_logs.iter().find(|unread| !unread.is_remainder_read);
    unread.map_or(Ok(()), |unread| Err(anyhow::anyhow!("the list is incomplete: {}: {}", unread.log, unread.reason)))
}
