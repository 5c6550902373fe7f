//! `orbital relog`: logs the orphaned entries of a closed epoch again, so that they become root-final.

use super::client_session::{ClientArguments, ClientSession};
use super::progress::start_spinner;
use anyhow::{Context, ensure};
use orbital_client::{BranchBatch, DurableOptions, LogBranch, Outbox, OutboxError, OutboxLimits};
use orbital_protocol::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::{Entry, LogId, codec};
use std::fmt;

/// Log the surviving orphaned digests, command records and operator actions of a closed epoch again, under this
/// profile's key. Commands are never logged again. A repeated call continues where the last one stopped.
#[derive(clap::Args)]
pub struct Arguments {
    /// The center of the closed epoch. --center selects where the copies are logged.
    #[arg(value_name = "CENTER")]
    closed_center: orbital_protocol::NodeId,
    /// The closed epoch.
    epoch: u32,
    /// Wait until the copies are root-final, which can take hours of mission time.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(serde::Serialize)]
pub struct RelogReport {
    log: LogId,
    copied_count: u64,
    /// Commands and other control entries.
    skipped_count: u64,
}

impl fmt::Display for RelogReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, copied_count, skipped_count } = self;
        write!(
            formatter,
            "Logged {copied_count} orphaned entries of {log} again. {skipped_count} commands and other control entries stay orphaned."
        )
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let log = LogId { center: arguments.closed_center, epoch: arguments.epoch };
        let report = relog_orphaned_entries(session, log, arguments.wait).await?;
        session.print_result(&report, &report)
    })
}

/// Returns once the copies are ground-final, or with `should_wait` root-final.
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
    let mut report = RelogReport { log, copied_count: 0, skipped_count: 0 };
    if !client.get_session().may_have_branches(log) {
        return Ok(report);
    }
    let _spinner = start_spinner(format!("logging the orphaned entries of {log} again"));
    let trees = client.collect_certified_trees(log).await?;
    ensure!(trees.has_quorum, "neither center {} nor its mirror has a quorum that answers for {log}", log.center);

    let path = session.profile.data_directory.join(format!("relog/{}-{}", log.center, log.epoch));
    let options = DurableOptions { failover_timeout: session.get_timeout(), recovery_entry: None };
    let outbox = Outbox::open_directory(&path, OutboxLimits::UNLIMITED)?;
    let submitter = client.open_durable_submitter(session.center, outbox, options);
    let branches = client.find_branches(&trees).await;
    for branch in branches.iter().flatten() {
        copy_branch(session, submitter.get_outbox(), *branch, &mut report).await?;
    }
    wait_for_receipts(session, submitter.get_outbox()).await?;
    if let Some(error) = branches.into_iter().find_map(Result::err) {
        return Err(error).with_context(|| format!("{report} A further branch cannot be compared with the anchor"));
    }
    if should_wait {
        submitter.get_outbox().wait_until_released().await?;
    }
    submitter.close_submitter().await;
    Ok(report)
}

/// The outbox's metadata holds the next index of each branch, under the start of its first leaf's hash.
async fn copy_branch(
    session: &ClientSession,
    outbox: &Outbox,
    LogBranch { tree, first_index }: LogBranch,
    report: &mut RelogReport,
) -> anyhow::Result<()> {
    let first_hash = session.client.read_branch_entries(tree, first_index, 1).await?.leaves[0].compute_hash();
    let cursor_key = codec::decode(&first_hash.0[..size_of::<u64>()])?;
    let mut index = outbox.list_metadata().get(&cursor_key).map_or(Ok(first_index), |bytes| codec::decode(bytes))?;
    while index < tree.size {
        let BranchBatch { leaves, .. } = session.client.read_branch_entries(tree, index, MAX_BATCH_ENTRY_COUNT).await?;
        let end_index = index + leaves.len() as u64;
        let entries = Vec::from_iter(leaves.into_iter().map(|leaf| leaf.entry).filter(|entry| !entry.is_control()));
        let entry_count = entries.len() as u64;
        report.copied_count += entry_count;
        report.skipped_count += end_index - index - entry_count;
        // The copies have another submitter and time, so an operator action names their origin.
        let origin = serde_json::json!({
            "event": "entries-relogged", "tree": tree, "first_index": index, "end_index": end_index, "entry_count": entry_count,
        });
        let origin_entry = (entry_count > 0).then(|| Entry::OperatorAction { bytes: origin.to_string().into_bytes() });
        let (result, _) = outbox.update_contents(|contents| -> Result<(), OutboxError> {
            for entry in origin_entry.into_iter().chain(entries) {
                contents.append_entry(entry)?;
            }
            contents.set_metadata(cursor_key, Some(codec::encode(&end_index)));
            Ok(())
        });
        result?;
        wait_for_receipts(session, outbox).await?;
        index = end_index;
    }
    Ok(())
}

async fn wait_for_receipts(session: &ClientSession, outbox: &Outbox) -> anyhow::Result<()> {
    // The first timeout causes the change to another center.
    let timeout = session.get_timeout().saturating_mul(3);
    let result = tokio::time::timeout(timeout, outbox.wait_until_acknowledged()).await;
    Ok(result.with_context(|| format!("no center gave a receipt within {timeout:?}; a repeated call continues"))??)
}
