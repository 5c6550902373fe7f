//! `orbital export`: a satellite's command history, with everything that an outsider needs to check and to read it.

use super::client_session::{ClientArguments, ClientSession};
use super::history_file::report_history;
use super::input::parse_satellite;
use super::period_arguments::PeriodArguments;
use super::progress::start_spinner;
use super::timestamp::{ProofTimestamps, TimestampArguments, Timestamper};
use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use orbital_evidence::{Export, HISTORY_NAME, list_attachments, list_dictionaries, list_history_entries};
use orbital_protocol::NodeId;
use orbital_storage::durable_file::replace_file;
use std::collections::BTreeMap;
use std::path::PathBuf;

const CONCURRENT_READ_COUNT: usize = 16;

/// Write the proof of what a satellite ran, its dictionaries, attachments and timestamps, and a readable report into a new directory.
#[derive(clap::Args)]
pub struct Arguments {
    /// It must be empty or absent. `orbital verify DIRECTORY` checks all of it.
    directory: PathBuf,
    #[arg(long, value_parser = parse_satellite)]
    satellite: NodeId,
    #[command(flatten)]
    period: PeriodArguments,
    #[command(flatten)]
    timestamps: TimestampArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory = &arguments.directory;
    let is_unused = directory.read_dir().map_or(!directory.exists(), |mut children| children.next().is_none());
    ensure!(is_unused, "{} exists, and is not an empty directory", directory.display());
    arguments.client.run_session(async |session| write_export(session, &arguments).await)
}

async fn write_export(session: &ClientSession, arguments: &Arguments) -> anyhow::Result<()> {
    let client = &session.client;
    let timestamper = Timestamper::new(session, &arguments.timestamps)?;
    let spinner = start_spinner("reading and verifying the commands of all centers".to_owned());
    let (query, history, unread_logs) = arguments.period.prove_history(session, arguments.satellite).await?;
    if let Some(runs) = super::command::find_later_runs(session, query, &history.summary).await? {
        ensure!(!runs.has_hazardous_command, "{}, or select an earlier period with --to", runs.description);
        spinner.suspend(|| eprintln!("warning: {}", runs.description));
    }
    let mut blobs = BTreeMap::new();
    for id in list_dictionaries(&history)? {
        let bytes = client.get_dictionary(id).await;
        blobs.insert(id, bytes.with_context(|| format!("cannot download the dictionary {}", id.digest))?);
    }
    let reads = stream::iter(list_attachments(&history)).map(async |id| {
        Some((id, client.find_attachment(id.digest).await.ok()??.entry.leaf.entry.get_attachment()?.to_vec()))
    });
    blobs.extend(reads.buffered(CONCURRENT_READ_COUNT).collect::<Vec<_>>().await.into_iter().flatten());
    let ProofTimestamps { file, unstamped_count, authority_error } =
        timestamper.stamp_entries(&list_history_entries(&history)?).await?;
    drop(spinner);
    let timestamps = (!file.heads.is_empty()).then_some(file);
    let export = Export::new(history, timestamps, |id, _| Ok(blobs.get(&id).cloned()))?;
    for (name, bytes) in export.list_files(client.get_session().get_genesis())? {
        let path = arguments.directory.join(name);
        replace_file(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
    }
    super::command::warn_of_unread_logs(&unread_logs);
    if export.timestamps.is_some() && unstamped_count > 0 {
        eprintln!("warning: {unstamped_count} entries have no timestamp yet; pass --authority, or export again later");
    }
    let summary = &export.history.summary;
    let context = session
        .create_text_context(summary.commands.iter().filter_map(|command| Some(&command.record.as_ref()?.order)))
        .await;
    report_history(&arguments.directory.join(HISTORY_NAME), summary, &context, session.is_json)?;
    export.check_attachments().context("no center that answers has every attached file")?;
    authority_error.map_or(Ok(()), |error| Err(error.context("the export is written, but lacks timestamps")))
}
