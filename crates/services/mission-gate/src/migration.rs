//! Converts a queue of format version 1, a write-ahead log in the directory `CENTER-INDEX`.
//!
//! The new queue is built inside that directory, and renaming the directory commits it.

use crate::queue::{Queue, QueueStatus, QueuedCommand, get_outbox_path, list_queue_paths, parse_center};
use anyhow::Context;
use borsh::BorshDeserialize;
use orbital_client::{Attempt, OutboxError, OutboxLimits, SequenceBound};
use orbital_protocol::{Entry, NodeId, codec};
use orbital_storage::{Directory, DirectoryLock, StorageError, Wal, WalOptions};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(BorshDeserialize)]
enum RecordV1 {
    Command { number: u64, command: Box<QueuedCommand> },
    Entry { number: u64, entry: Entry },
    CommandRemoved { number: u64 },
    EntriesRemoved { end_number: u64 },
    Status { status: QueueStatus, attempt: Option<(SequenceBound, u64)> },
}

#[derive(Default)]
struct QueueV1 {
    commands: BTreeMap<u64, QueuedCommand>,
    entries: BTreeMap<u64, Entry>,
    status: QueueStatus,
    /// The entries below the number may have been submitted, at or after the bound.
    attempt: Option<(SequenceBound, u64)>,
}

/// Converts each queue below `parent` that no running gate has locked.
pub(crate) async fn migrate_queues(parent: &Path) -> anyhow::Result<()> {
    for child in fs::read_dir(parent)?.collect::<Result<Vec<_>, _>>()? {
        let Some(center) = parse_center(&child.file_name().to_string_lossy()) else { continue };
        let path = child.path();
        let _lock = match DirectoryLock::acquire(&path) {
            Err(StorageError::Locked { .. }) => continue,
            lock => lock?,
        };
        migrate_queue(parent, &path, center).await.with_context(|| format!("cannot migrate {}", path.display()))?;
    }
    Ok(())
}

async fn migrate_queue(parent: &Path, path: &Path, center: NodeId) -> anyhow::Result<()> {
    if get_outbox_path(path).exists() {
        fs::remove_dir_all(get_outbox_path(path))?;
    }
    write_queue(path, read_queue(path)?).await?;
    let new_path = list_queue_paths(parent, center).find(|path| !path.exists()).expect("the list of paths has no end");
    fs::rename(path, &new_path)?;
    fs::File::open(parent)?.sync_all()?;
    for child in fs::read_dir(&new_path)? {
        let child = child?;
        if child.file_type()?.is_file() {
            fs::remove_file(child.path())?;
        }
    }
    Ok(())
}

fn read_queue(path: &Path) -> anyhow::Result<QueueV1> {
    let options = WalOptions { max_bytes: 1 << 30, max_commit_bytes: 256 << 20, ..WalOptions::default() };
    let (_, recovery) = Wal::open(&Directory::open(path)?, options)?;
    let mut queue = QueueV1::default();
    for record in recovery.records {
        match codec::decode_versioned(1, &record.bytes)? {
            RecordV1::Command { number, command } => drop(queue.commands.insert(number, *command)),
            RecordV1::Entry { number, entry } => drop(queue.entries.insert(number, entry)),
            RecordV1::CommandRemoved { number } => drop(queue.commands.remove(&number)),
            RecordV1::EntriesRemoved { end_number } => queue.entries = queue.entries.split_off(&end_number),
            RecordV1::Status { status, attempt } => {
                queue.status = status;
                queue.attempt = attempt;
            }
        }
    }
    if recovery.is_corrupt {
        tracing::warn!(path = %path.display(), "the queue is damaged; a packet is missing if both of its copies were hit");
    }
    Ok(queue)
}

async fn write_queue(path: &Path, old: QueueV1) -> anyhow::Result<()> {
    let queue = Queue::open_directory(path, OutboxLimits::UNLIMITED)?;
    let attempt = old.attempt.map(|(start, end_number)| {
        let entry_count = old.entries.range(..end_number).count();
        Attempt { start, numbers: 0..entry_count as u64, stream_tag: 0, stream_instance: None }
    });
    for entry in old.entries.into_values() {
        while let (Err(error), _) = queue.outbox.update_contents(|outbox| outbox.append_entry(entry.clone())) {
            anyhow::ensure!(error == OutboxError::Full, error);
            if let Ok(error) = tokio::time::timeout(FLUSH_POLL_INTERVAL, queue.outbox.wait_for_failure()).await {
                return Err(error.into());
            }
        }
    }
    let change = queue.update_state(|update| {
        update.state.status = old.status;
        if let Some(attempt) = attempt {
            update.outbox.set_attempt(attempt);
        }
        old.commands.into_values().for_each(|command| update.push_command(command));
    });
    Ok(queue.outbox.wait_until_durable(change).await?)
}
