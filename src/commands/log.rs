//! `orbital log`: prints verified entries in order.

use super::client_session::{ClientArguments, ClientSession};
use super::entry_text::{format_content, format_submitter};
use orbital_client::{Client, ClientError, EntryLocation, Refusal, StateSaver, SubscriptionCursor, VerifiedBatch};
use orbital_protocol::{EpochStatus, Leaf};
use std::io::{BufWriter, Write};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The size needs a quorum, and reading does not. After this time, reading starts while the query continues.
const SIZE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Print a center's entries in order, one per line, each verified. With --json, each line is a JSON object.
#[derive(clap::Args)]
pub struct Arguments {
    /// The first index.
    #[arg(long, default_value_t = 0, value_name = "INDEX")]
    from: u64,
    /// The log's epoch [default: the center's newest].
    #[arg(long)]
    epoch: Option<u32>,
    /// Stop after this many entries.
    #[arg(long)]
    count: Option<u64>,
    /// Wait for new entries at the end of the log, and continue into later epochs.
    #[arg(long)]
    follow: bool,
    /// Continue after the line with this `cursor`, which --follow --json prints. Unlike --from, it also prints what a
    /// ruling has made final before that line.
    #[arg(long, requires = "follow", conflicts_with_all = ["from", "epoch"])]
    cursor: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let start = EntryLocation { log: session.select_log(arguments.epoch)?, index: arguments.from };
        let max_count = arguments.count.unwrap_or(u64::MAX);
        if !arguments.follow {
            return print_log(session, start, max_count).await;
        }
        let cursor = match &arguments.cursor {
            Some(text) => SubscriptionCursor::parse_text(session.center, text)?,
            None => SubscriptionCursor::from_location(start),
        };
        follow_log(session, cursor, max_count).await
    })
}

async fn follow_log(
    session: &ClientSession,
    cursor: SubscriptionCursor,
    mut remaining_count: u64,
) -> anyhow::Result<()> {
    let mut subscription = session.client.resume_subscription(cursor);
    let mut last_warning = None;
    // A signal usually ends this loop.
    let saver = StateSaver::new(session.client.get_session().clone(), session.profile.data_directory.clone());
    while remaining_count > 0 {
        let result = subscription.receive_batch().await;
        saver.save_changes().await;
        match result {
            Ok(batch) => {
                last_warning = None;
                remaining_count -=
                    print_batch(session, batch, remaining_count, Some(subscription.get_cursor())).await?;
            }
            Err(error @ ClientError::SubscriptionRewound(_)) => eprintln!("warning: {error}"),
            Err(ClientError::EntriesUnreadable(range)) => {
                anyhow::bail!("{range}; to continue after them, pass --follow --cursor {}", range.next_cursor)
            }
            Err(error) if error.is_subscription_paused() => {
                if has_passed_last_epoch(session, subscription.get_position()) {
                    eprintln!("note: center {} is retired, so no further entry follows", session.center);
                    break;
                }
                let warning = error.to_string();
                if last_warning.as_ref() != Some(&warning) {
                    eprintln!("warning: {warning}");
                }
                last_warning = Some(warning);
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Returns whether `position` follows every log of a retired center, and no ruling can extend one of them.
fn has_passed_last_epoch(session: &ClientSession, position: EntryLocation) -> bool {
    let state = &session.client.get_session().get_head().state;
    let mut logs = state.chain.logs.iter().filter(|(log, _)| log.center == session.center);
    state.registry.is_center_retired(session.center)
        && logs.all(|(log, log_state)| *log < position.log && log_state.is_tail_orphaned())
}

async fn print_log(session: &ClientSession, start: EntryLocation, mut remaining_count: u64) -> anyhow::Result<()> {
    let mut location = start;
    let mut end_index = u64::MAX;
    let mut size_query = Some(tokio::spawn(find_active_size(session.client.clone(), location)));
    let size_deadline = Instant::now() + SIZE_TIMEOUT;
    loop {
        if let Some(query) = &mut size_query
            && let Ok(size) = timeout_at(size_deadline, query).await
        {
            end_index = size?.unwrap_or(u64::MAX);
            size_query = None;
        }
        let max_count = remaining_count.min(end_index.saturating_sub(location.index));
        if max_count == 0 {
            break;
        }
        let batch = match session.client.read_entries(location, max_count.try_into().unwrap_or(u32::MAX)).await {
            Err(ClientError::EntryNotFound(_) | ClientError::Forked(_) | ClientError::Orphaned(_)) => break,
            Err(error @ ClientError::MirrorEnded(_)) => {
                // A mirror with evidence of a fork ends its batches at the anchor. The proof of the next entry has that evidence.
                let _absent_entry = session.client.get_entry(location, None).await;
                if !session.client.get_session().has_forked(location.log) {
                    eprintln!("warning: {error}");
                }
                break;
            }
            Err(ClientError::Refused(Refusal::Unavailable))
                if let Some(anchor_size) = find_closing_size(session, location) =>
            {
                eprintln!(
                    "warning: entries {}..{anchor_size} of {} are root-final, but are lost or can no longer be proven",
                    location.index, location.log
                );
                break;
            }
            result => result?,
        };
        let entry_count = print_batch(session, batch, max_count, None).await?;
        remaining_count -= entry_count;
        location.index += entry_count;
    }
    print_unproven_entries(session, location, &mut remaining_count).await?;
    print_branches(session, start, remaining_count).await
}

/// Returns the number of printed entries.
async fn print_batch(
    session: &ClientSession,
    mut batch: VerifiedBatch,
    max_count: u64,
    cursor: Option<&SubscriptionCursor>,
) -> anyhow::Result<u64> {
    batch.leaves.truncate(max_count.try_into().unwrap_or(usize::MAX));
    let get_status = |index| if index < batch.root_final_size { "root-final" } else { "ground-final" };
    print_leaves(batch.start, &batch.leaves, get_status, cursor, session).await?;
    Ok(batch.leaves.len() as u64)
}

/// Returns the size of a log that is growing, but at least `location.index`.
async fn find_active_size(client: Client, location: EntryLocation) -> Option<u64> {
    client.get_session().get_head().state.get_active_validators(location.log)?;
    let last_entry = client.find_last_entry(location.log, location.index).await.ok()?;
    Some(last_entry.map_or(location.index, |proven| proven.entry.index + 1))
}

/// Returns the size of the last anchor, if the root has closed the log without a fork.
fn find_closing_size(session: &ClientSession, location: EntryLocation) -> Option<u64> {
    let head = session.client.get_session().get_head();
    head.state
        .chain
        .logs
        .get(&location.log)
        .filter(|state| state.status == EpochStatus::Closed)
        .map(|state| state.get_size())
}

/// Prints the entries below the last anchor that cannot be compared with it, because later ones are lost.
async fn print_unproven_entries(
    session: &ClientSession,
    mut location: EntryLocation,
    remaining_count: &mut u64,
) -> anyhow::Result<()> {
    let Some(anchor_size) = find_closing_size(session, location) else { return Ok(()) };
    while *remaining_count > 0 && location.index < anchor_size {
        let leaves = match session
            .client
            .read_non_final_entries(location, (*remaining_count).try_into().unwrap_or(u32::MAX))
            .await
        {
            Ok(leaves) if leaves.is_empty() => break,
            Err(error @ ClientError::MirrorEnded(_)) => {
                eprintln!("warning: {error}");
                break;
            }
            result => result?,
        };
        print_leaves(location, &leaves, |_| "unproven", None, session).await?;
        *remaining_count -= leaves.len() as u64;
        location.index += leaves.len() as u64;
    }
    Ok(())
}

/// Prints the contested or orphaned entries from `start` on, branch by branch.
async fn print_branches(session: &ClientSession, start: EntryLocation, mut remaining_count: u64) -> anyhow::Result<()> {
    let client = &session.client;
    if remaining_count == 0 || !client.get_session().may_have_branches(start.log) {
        return Ok(());
    }
    let trees = client.collect_certified_trees(start.log).await?;
    let branches = client.find_branches(&trees).await;
    if let Some(error) =
        trees.check_complete().err().or_else(|| branches.iter().find_map(|branch| branch.clone().err()))
    {
        eprintln!("warning: {} may have further branches, which cannot be read: {error}", start.log);
    }
    let get_status = |index| match client.get_session().get_branch_status(trees.anchor, index) {
        orbital_protocol::EntryStatus::Contested => "contested",
        _ => "orphaned",
    };
    for branch in branches.into_iter().flatten() {
        let mut index = start.index.max(branch.first_index);
        while remaining_count > 0 && index < branch.tree.size {
            let batch =
                client.read_branch_entries(branch.tree, index, remaining_count.try_into().unwrap_or(u32::MAX)).await?;
            print_leaves(batch.start, &batch.leaves, get_status, None, session).await?;
            remaining_count -= batch.leaves.len() as u64;
            index += batch.leaves.len() as u64;
        }
    }
    Ok(())
}

async fn print_leaves(
    start: EntryLocation,
    leaves: &[Leaf],
    get_status: impl Fn(u64) -> &'static str,
    cursor: Option<&SubscriptionCursor>,
    session: &ClientSession,
) -> anyhow::Result<()> {
    let text_leaves = if session.is_json { &[] } else { leaves };
    let context = session.create_text_context(text_leaves.iter().filter_map(|leaf| leaf.entry.get_order())).await;
    let mut output = BufWriter::new(std::io::stdout().lock());
    for (leaf, index) in leaves.iter().zip(start.index..) {
        let status = get_status(index);
        let time = session.utc.format_time(leaf.time);
        if session.is_json {
            let mut line = serde_json::json!({
                "log": start.log, "index": index, "status": status, "time_utc": time, "text": leaf.entry.get_text(), "leaf": leaf,
            });
            if let Some(cursor) = cursor {
                line["cursor"] = cursor.rewind_to_entry(EntryLocation { index, ..start }).to_string().into();
            }
            writeln!(output, "{line}")?;
        } else {
            writeln!(
                output,
                "{index}  {status}  {time}  {}  {}",
                format_submitter(leaf.client, &context),
                format_content(&leaf.entry, &context)?
            )?;
        }
    }
    Ok(output.flush()?)
}
