//! `orbital relog`: logs the orphaned entries of a closed epoch again, so that they become root-final.

use super::client_session::{ClientArguments, ClientSession};
use super::progress::start_spinner;
use anyhow::{Context, ensure};
use orbital_client::{DurableOptions, Outbox, OutboxLimits, RelogReport};
use orbital_protocol::{Entry, LogId};
use std::path::PathBuf;

/// An error names at most this many of the reasons why entries have no copy.
const MAX_PRINTED_OMISSION_COUNT: usize = 20;

/// Log the surviving orphaned digests, command records and operator actions of a closed epoch again, under this
/// profile's key. Commands are never logged again. A repeated call continues where the last one stopped.
/// It fails, after copying the rest, if an entry lacks its author's signature or a holder does not answer.
#[derive(clap::Args)]
pub struct Arguments {
    /// The center of the closed epoch. --center selects where the copies are logged.
    #[arg(value_name = "CENTER", value_parser = super::names::parse_node)]
    closed_center: orbital_protocol::NodeId,
    /// The closed epoch.
    epoch: u32,
    /// Wait until the copies are root-final, which can take hours of mission time.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let log = LogId { center: arguments.closed_center, epoch: arguments.epoch };
        let report = relog_orphaned_entries(session, log, arguments.wait).await?;
        session.print_result(&report, &report)
    })
}

/// Returns the directory of the outbox, which records how far this profile has copied `log`.
pub fn get_relog_directory(session: &ClientSession, log: LogId) -> PathBuf {
    session.profile.data_directory.join(format!("relog/{}-{}", log.center, log.epoch))
}

/// Returns once the copies are ground-final, or with `should_wait` root-final. Fails if any entry may have no copy.
pub async fn relog_orphaned_entries(
    session: &ClientSession,
    log: LogId,
    should_wait: bool,
) -> anyhow::Result<RelogReport> {
    let client = &session.client;
    let head = client.get_session().get_head();
    let log_state = head.state.chain.logs.get(&log).with_context(|| format!("the root has no {log}"))?;
    ensure!(!log_state.status.is_active(), "{log} is not closed, so its entries can still become root-final");
    let roles = head.state.registry.get_client(client.get_principal()?).map_or(&[][..], |(_, roles)| roles);
    let permitted_roles = Entry::OperatorAction { bytes: Vec::new() }.get_permitted_roles();
    ensure!(
        roles.iter().any(|role| permitted_roles.contains(role)),
        "logging entries needs one of the roles {permitted_roles:?}; the profile has {roles:?}"
    );
    let _spinner = start_spinner(format!("logging the orphaned entries of {log} again"));
    let path = get_relog_directory(session, log);
    let options = DurableOptions { failover_timeout: session.get_timeout(), recovery_entry: None };
    let outbox = Outbox::open_directory(&path, OutboxLimits::UNLIMITED)?;
    let submitter = client.open_durable_submitter(session.center, outbox, options);
    let report = client.relog_entries(log, submitter.get_outbox()).await?;
    for omission in report.omissions.iter().take(MAX_PRINTED_OMISSION_COUNT) {
        eprintln!("warning: {omission}");
    }
    if should_wait {
        submitter.get_outbox().wait_until_released().await?;
    }
    submitter.close_submitter().await;
    let omission_count = report.omissions.len();
    ensure!(
        omission_count == 0,
        "{report} Further entries may have no copy (warning count: {omission_count}), and a repeated call tries them again"
    );
    if let Err(error) = client.mark_relog_complete(session.center, log).await {
        eprintln!("warning: the console's alert for {log} stays until a repeated call: {error}");
    }
    Ok(report)
}
