//! Gives each gate of a profile its own queue.

use crate::GateEvent;
use crate::migration::migrate_queues;
use crate::queue::{QUEUE_NAME_PREFIX, Queue, get_outbox_path, list_queue_paths, parse_center};
use orbital_client::{OutboxError, OutboxLimits};
use orbital_protocol::NodeId;
use orbital_storage::Directory;
use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// In the name of the one queue of a center and a Yamcs instance. Only it knows which entries of the history have orders, so no
/// other gate may hold it.
const YAMCS_INFIX: &str = "-yamcs-";
/// How long a gate waits for that queue, which its predecessor holds for up to 25 s of its stop.
const YAMCS_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A queue that no running gate holds.
struct UnfinishedQueue {
    path: PathBuf,
    center: NodeId,
    /// `None` if its entries only await root finality.
    recovery: Option<GateEvent>,
    is_damaged: bool,
    command_count: usize,
    entry_count: u64,
}

/// Opens a queue of `center` below `parent` that no other gate has locked, and prefers one with packets that have no
/// receipt. Also returns an event for each unfinished queue that this gate does not resume. With `yamcs_instance`, it opens
/// that instance's queue.
pub(crate) async fn open_unlocked_queue(
    parent: &Path,
    center: NodeId,
    yamcs_instance: Option<&str>,
    limits: OutboxLimits,
) -> anyhow::Result<(Queue, Vec<GateEvent>)> {
    Directory::open(parent)?;
    // The scan locks each queue for a moment, which a concurrent start would take for a running gate.
    let directory = File::open(parent)?;
    let _selection_lock = tokio::task::spawn_blocking(move || directory.lock().map(|()| directory)).await??;
    migrate_queues(parent).await?;
    let yamcs_path = yamcs_instance.map(|name| parent.join(format!("{QUEUE_NAME_PREFIX}{center}{YAMCS_INFIX}{name}")));
    let yamcs_queue = match yamcs_path {
        Some(path) => Some(wait_for_queue(&path, limits).await?),
        None => None,
    };
    let mut unfinished = list_unfinished_queues(parent)?;
    let is_resumed = |queue: &UnfinishedQueue| queue.center == center && !is_yamcs_queue(&queue.path);
    unfinished.sort_by_key(|queue| (queue.command_count == 0, queue.entry_count == 0, queue.recovery.is_none()));
    let queue = match (yamcs_queue, unfinished.iter().position(is_resumed)) {
        (Some(queue), _) => queue,
        (None, Some(index)) => {
            let selected = unfinished.remove(index);
            let mut queue = Queue::open_directory(&selected.path, limits)?;
            queue.is_damaged |= selected.is_damaged;
            queue
        }
        (None, None) => list_queue_paths(parent, center)
            .find_map(|path| open_unless_locked(&path, limits).transpose())
            .expect("the list of paths has no end")?,
    };
    let create_event = |UnfinishedQueue { path, center, command_count, entry_count, .. }| GateEvent::QueueUnclaimed {
        path: path.display().to_string(),
        center,
        command_count,
        entry_count,
    };
    unfinished.retain(|queue| !is_resumed(queue));
    Ok((queue, unfinished.into_iter().map(create_event).collect()))
}

fn is_yamcs_queue(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().contains(YAMCS_INFIX))
}

async fn wait_for_queue(path: &Path, limits: OutboxLimits) -> anyhow::Result<Queue> {
    let deadline = tokio::time::Instant::now() + YAMCS_QUEUE_TIMEOUT;
    loop {
        if let Some(queue) = open_unless_locked(path, limits)? {
            return Ok(queue);
        }
        anyhow::ensure!(
            tokio::time::Instant::now() < deadline,
            "another gate of this profile serves that Yamcs instance"
        );
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
}

fn open_unless_locked(path: &Path, limits: OutboxLimits) -> anyhow::Result<Option<Queue>> {
    match Queue::open_directory(path, limits) {
        Err(error) if matches!(error.downcast_ref(), Some(OutboxError::Locked(_))) => Ok(None),
        result => result.map(Some),
    }
}

fn list_queues(parent: &Path) -> anyhow::Result<Vec<(PathBuf, NodeId)>> {
    let mut queues = Vec::new();
    for child in std::fs::read_dir(parent)? {
        let child = child?;
        let center = child.file_name().to_string_lossy().strip_prefix(QUEUE_NAME_PREFIX).and_then(parse_center);
        queues.extend(center.map(|center| (child.path(), center)));
    }
    Ok(queues)
}

fn list_unfinished_queues(parent: &Path) -> anyhow::Result<Vec<UnfinishedQueue>> {
    let mut unfinished = Vec::new();
    for (path, center) in list_queues(parent)? {
        // This gate's limits must not delete anything from another gate's queue.
        if let Some(queue) = open_unless_locked(&path, OutboxLimits::UNLIMITED)?.filter(Queue::is_unfinished) {
            unfinished.push(UnfinishedQueue {
                path,
                center,
                recovery: queue.describe_recovery(),
                is_damaged: queue.is_damaged,
                command_count: queue.read_state(|state| state.commands.len()),
                entry_count: queue.outbox.get_status().pending_count,
            });
        }
    }
    Ok(unfinished)
}

/// Finds, for a running gate, the queues of its center that other gates have left unfinished.
pub(crate) struct QueueScanner {
    parent: PathBuf,
    center: NodeId,
    /// When each queue that was found finished had last been written. Opening one reads its whole write-ahead log.
    finished_times: BTreeMap<PathBuf, Option<SystemTime>>,
}

impl QueueScanner {
    pub fn new(parent: &Path, center: NodeId) -> Self {
        Self { parent: parent.into(), center, finished_times: BTreeMap::new() }
    }

    /// Blocks on the disk. Returns no queue while another gate is selecting one.
    pub fn claim_unfinished_queues(&mut self) -> anyhow::Result<Vec<Queue>> {
        let selection_lock = File::open(&self.parent)?;
        match selection_lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(Vec::new()),
            result => result?,
        }
        let mut queues = Vec::new();
        let is_adoptable = |(path, center): &(PathBuf, NodeId)| *center == self.center && !is_yamcs_queue(path);
        for (path, _) in list_queues(&self.parent)?.into_iter().filter(is_adoptable) {
            if self.finished_times.get(&path) == Some(&read_write_time(&get_outbox_path(&path))) {
                continue;
            }
            match open_unless_locked(&path, OutboxLimits::UNLIMITED)? {
                Some(queue) if queue.is_unfinished() => queues.push(queue),
                Some(_locked_queue) => {
                    let write_time = read_write_time(&get_outbox_path(&path));
                    self.finished_times.insert(path, write_time);
                }
                None => {}
            }
        }
        Ok(queues)
    }
}

/// Returns the newest modification time of the files with content at or below `path`.
fn read_write_time(path: &Path) -> Option<SystemTime> {
    let metadata = std::fs::metadata(path).ok()?;
    if metadata.is_dir() {
        return std::fs::read_dir(path).ok()?.flatten().filter_map(|child| read_write_time(&child.path())).max();
    }
    metadata.modified().ok().filter(|_| metadata.len() > 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::Entry;
    use std::time::Duration;

    async fn open_queue(parent: &Path, center: u16) -> (Queue, Vec<GateEvent>) {
        open_unlocked_queue(parent, NodeId(center), None, OutboxLimits::default()).await.unwrap()
    }

    fn create_unfinished_queues(parent: &Path, queue_count: usize) {
        for path in list_queue_paths(parent, NodeId(1001)).take(queue_count) {
            Queue::open_directory(&path, OutboxLimits::UNLIMITED)
                .unwrap()
                .push_entry(Entry::OperatorAction { bytes: vec![1] });
        }
    }

    #[tokio::test]
    async fn resume_unfinished_queue_of_same_center_that_no_gate_holds() {
        let directory = tempfile::tempdir().unwrap();
        let open_queue = async |center| open_queue(directory.path(), center).await.0;
        let first = open_queue(1001).await;
        open_queue(1001).await.push_entry(Entry::OperatorAction { bytes: vec![1] });
        drop(first);
        assert_eq!(open_queue(1002).await.describe_recovery(), None);
        let resumed = open_queue(1001).await;
        assert_eq!(resumed.outbox.get_status().pending_count, 1);
        assert_eq!(open_queue(1001).await.describe_recovery(), None);
    }

    #[tokio::test]
    async fn report_unfinished_queue_of_another_center() {
        let directory = tempfile::tempdir().unwrap();
        create_unfinished_queues(directory.path(), 1);
        let (_queue, events) = open_queue(directory.path(), 1002).await;
        assert!(matches!(events[..], [GateEvent::QueueUnclaimed { entry_count: 1, .. }]), "{events:?}");
    }

    #[tokio::test]
    async fn claim_queue_that_was_finished_at_earlier_scan() {
        let directory = tempfile::tempdir().unwrap();
        drop(open_queue(directory.path(), 1001).await);
        let mut scanner = QueueScanner::new(directory.path(), NodeId(1001));
        assert_eq!(scanner.claim_unfinished_queues().unwrap().len(), 0);
        // Modification times have the resolution of a scheduler tick.
        tokio::time::sleep(Duration::from_millis(50)).await;
        create_unfinished_queues(directory.path(), 1);
        assert_eq!(scanner.claim_unfinished_queues().unwrap().len(), 1);
    }

    #[tokio::test]
    async fn resume_queue_that_concurrent_start_is_scanning() {
        let directory = tempfile::tempdir().unwrap();
        create_unfinished_queues(directory.path(), 1);
        let selection_lock = File::open(directory.path()).unwrap();
        selection_lock.lock().unwrap();
        let path = list_queue_paths(directory.path(), NodeId(1001)).next().unwrap();
        let scanned_queue = Queue::open_directory(&path, OutboxLimits::UNLIMITED).unwrap();
        let finish_scan = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop(scanned_queue);
            drop(selection_lock);
        };
        let ((queue, _), ()) = tokio::join!(open_queue(directory.path(), 1001), finish_scan);
        assert_eq!(queue.outbox.get_status().pending_count, 1);
    }
}
