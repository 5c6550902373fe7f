//! `orbital log`: prints verified entries in order.

use super::client_session::ClientArguments;
use orbital_client::{ClientError, EntryLocation, VerifiedBatch};
use orbital_protocol::EntryStatus;
use std::io::{BufWriter, Write};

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
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let mut location = EntryLocation { log: session.select_log(arguments.epoch)?, index: arguments.from };
        let mut subscription = arguments.follow.then(|| session.client.subscribe_entries(location));
        let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
        while remaining_count > 0 {
            let result = match &mut subscription {
                Some(subscription) => subscription.receive_batch().await,
                None => session.client.read_entries(location, remaining_count.try_into().unwrap_or(u32::MAX)).await,
            };
            let mut batch = match result {
                Err(ClientError::EntryNotFound(_)) => break,
                Err(error)
                    if arguments.follow
                        && (error.is_retryable() || matches!(error, ClientError::SubscriptionRewound(_))) =>
                {
                    eprintln!("warning: {error}");
                    continue;
                }
                result => result?,
            };
            batch.leaves.truncate(remaining_count.try_into().unwrap_or(usize::MAX));
            print_batch(&batch, session.is_json)?;
            remaining_count -= batch.leaves.len() as u64;
            location.index += batch.leaves.len() as u64;
        }
        Ok(())
    })
}

fn print_batch(batch: &VerifiedBatch, is_json: bool) -> anyhow::Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    for (leaf, index) in batch.leaves.iter().zip(batch.start.index..) {
        let status = if index < batch.root_final_size { EntryStatus::RootFinal } else { EntryStatus::GroundFinal };
        if is_json {
            writeln!(
                output,
                "{}",
                serde_json::json!({"log": batch.start.log, "index": index, "status": status, "leaf": leaf})
            )?;
        } else {
            writeln!(
                output,
                "{index}  {status}  {}  client {}  {}",
                leaf.time,
                leaf.client,
                serde_json::to_string(&leaf.entry)?
            )?;
        }
    }
    Ok(output.flush()?)
}
