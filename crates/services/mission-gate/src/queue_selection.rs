//! Gives each gate of a profile the queue of its ports.

use crate::GateEvent;
use crate::migration::migrate_queues;
use crate::queue::{QUEUE_NAME_PREFIX, Queue, get_outbox_path, list_queue_paths, parse_center};
use crate::queue_ports::{QueuePorts, try_lock_directory};
use anyhow::Context;
use orbital_client::{OutboxError, OutboxLimits};
use orbital_protocol::NodeId;
use orbital_storage::Directory;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tokio::time::Instant;

/// In the name of the one queue of a center and a Yamcs instance. Only it knows which entries of the history have orders, so no
/// other gate adopts it.
const YAMCS_INFIX: &str = "-yamcs-";
/// How long a gate waits for its queue, which its predecessor holds for up to 25 s of its stop.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);
const BUSY_MESSAGE: &str = "another gate of this profile serves one of the command ports, or that Yamcs instance";

/// A queue that no running gate owns.
struct UnownedQueue {
    path: PathBuf,
    center: NodeId,
    owner_lock: File,
    ports: Option<QueuePorts>,
    /// `None` while a gate has adopted it.
    contents: Option<QueueContents>,
}

#[derive(Clone, Copy)]
struct QueueContents {
    is_unfinished: bool,
    is_damaged: bool,
    has_open_command: bool,
    command_count: usize,
    entry_count: u64,
}

impl UnownedQueue {
    /// Returns `None` if a gate with `ports` must not resume it. The gate resumes the queue with the highest result.
    fn rank_for_ports(&self, ports: &QueuePorts) -> Option<impl Ord + use<>> {
        let is_unfinished = self.contents.is_none_or(|contents| contents.is_unfinished);
        let (shares_commands, shares_telemetry) = self.ports.as_ref().map_or((false, false), |stored| {
            (!stored.commands.is_disjoint(&ports.commands), !stored.telemetry.is_disjoint(&ports.telemetry))
        });
        let is_eligible = match &self.ports {
            Some(stored) if is_yamcs_queue(&self.path) => {
                shares_commands
                    && (stored.yamcs_commands.is_empty() || !stored.yamcs_commands.is_disjoint(&ports.commands))
            }
            // It must stay with the gate that has its command ports.
            Some(stored) if is_unfinished => {
                shares_commands
                    || (shares_telemetry && self.contents.is_some_and(|contents| !contents.has_open_command))
                    || (shares_telemetry && stored.commands.is_empty())
            }
            _ => self.contents.is_some() && !is_yamcs_queue(&self.path),
        };
        let backlog = self.contents.map_or((true, true, true), |contents| {
            (contents.has_open_command, contents.command_count > 0, contents.entry_count > 0)
        });
        is_eligible.then_some((is_unfinished, shares_commands, shares_telemetry, backlog))
    }
}

/// Opens the queue of `center` below `parent` that has served `ports`, or else an empty one. With `yamcs_instance`, that is the
/// instance's queue. Also returns an event for each unfinished queue that this gate neither resumes nor adopts.
pub(crate) async fn open_own_queue(
    parent: &Path,
    center: NodeId,
    ports: &QueuePorts,
    yamcs_instance: Option<&str>,
    limits: OutboxLimits,
) -> anyhow::Result<(Queue, Vec<GateEvent>)> {
    Directory::open(parent)?;
    let yamcs_path = yamcs_instance.map(|name| parent.join(format!("{QUEUE_NAME_PREFIX}{center}{YAMCS_INFIX}{name}")));
    let deadline = Instant::now() + QUEUE_TIMEOUT;
    let (selection_lock, mut queues) = loop {
        // The scan locks each queue for a moment, which a concurrent start would take for a running gate.
        let directory = File::open(parent)?;
        let selection_lock = tokio::task::spawn_blocking(move || directory.lock().map(|()| directory)).await??;
        migrate_queues(parent).await?;
        if !is_served_by_other_gate(parent, center, ports, yamcs_path.as_deref())? {
            break (selection_lock, scan_unowned_queues(parent, ports).await?);
        }
        drop(selection_lock);
        anyhow::ensure!(Instant::now() < deadline, BUSY_MESSAGE);
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    };
    let rank_queue = |queue: &UnownedQueue| {
        let is_candidate = queue.center == center && (yamcs_path.is_none() || !is_yamcs_queue(&queue.path));
        queue.rank_for_ports(ports).filter(|_| is_candidate)
    };
    let index = queues.iter().position(|queue| Some(&queue.path) == yamcs_path.as_ref()).or_else(|| {
        let ranks = queues.iter().enumerate().filter_map(|(index, queue)| Some((rank_queue(queue)?, index)));
        ranks.max().map(|(_, index)| index)
    });
    let (mut path, owner_lock, was_damaged) = match index.map(|index| queues.swap_remove(index)) {
        Some(queue) => (queue.path, queue.owner_lock, queue.contents.is_some_and(|contents| contents.is_damaged)),
        None => {
            let path = list_queue_paths(parent, center).find(|path| !path.exists()).expect("the list has no end");
            Directory::open(&path)?;
            let owner_lock = try_lock_directory(&path)?.context(BUSY_MESSAGE)?;
            (path, owner_lock, false)
        }
    };
    ports.write_file(&path)?;
    let events = Vec::from_iter(queues.into_iter().filter_map(|queue| {
        let is_adoptable = queue.center == center && !is_yamcs_queue(&queue.path);
        let QueueContents { command_count, entry_count, .. } =
            queue.contents.filter(|contents| contents.is_unfinished && !is_adoptable)?;
        let (path, center) = (queue.path.display().to_string(), queue.center);
        Some(GateEvent::QueueUnclaimed { path, center, command_count, entry_count })
    }));
    // A gate that has adopted the queue needs that lock to see its owner.
    drop(selection_lock);
    let mut queue = wait_for_queue(&path, limits).await?;
    if let Some(yamcs_path) = yamcs_path.filter(|yamcs_path| *yamcs_path != path) {
        let was_damaged = queue.is_damaged;
        drop(queue);
        let directory = File::open(parent)?;
        let directory = tokio::task::spawn_blocking(move || directory.lock().map(|()| directory)).await??;
        anyhow::ensure!(!yamcs_path.exists(), BUSY_MESSAGE);
        std::fs::rename(std::mem::replace(&mut path, yamcs_path), &path)?;
        directory.sync_all()?;
        queue = Queue::open_directory(&path, limits)?;
        queue.is_damaged |= was_damaged;
    }
    queue.is_damaged |= was_damaged;
    queue.owner_lock = Some(owner_lock);
    Ok((queue, events))
}

/// Returns whether a running gate, usually one that is stopping, owns a queue that a gate with `ports` must resume or change.
fn is_served_by_other_gate(
    parent: &Path,
    center: NodeId,
    ports: &QueuePorts,
    yamcs_path: Option<&Path>,
) -> anyhow::Result<bool> {
    for (path, other_center) in list_queues(parent)? {
        let shares_socket = QueuePorts::read_file(&path)?.is_some_and(|other| other.shares_command_socket(ports));
        let is_needed =
            yamcs_path == Some(&path) || (shares_socket && (other_center == center || is_yamcs_queue(&path)));
        if is_needed && try_lock_directory(&path)?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Also records in each Yamcs queue which of its commands a gate with `ports` issues without the history.
async fn scan_unowned_queues(parent: &Path, ports: &QueuePorts) -> anyhow::Result<Vec<UnownedQueue>> {
    let mut queues = Vec::new();
    for (path, center) in list_queues(parent)? {
        let Some(owner_lock) = try_lock_directory(&path)? else { continue };
        let stored_ports = QueuePorts::read_file(&path)?;
        let mut contents = None;
        if let Some(queue) = open_foreign_queue(&path)? {
            queue.forget_yamcs_prefixes(|satellite| ports.bypasses_history(satellite, stored_ports.as_ref())).await?;
            contents = Some(QueueContents {
                is_unfinished: queue.is_unfinished(),
                is_damaged: queue.is_damaged,
                has_open_command: QueuePorts::infer_from_commands(&queue).is_some(),
                command_count: queue.read_state(|state| state.commands.len()),
                entry_count: queue.outbox.get_status().pending_count,
            });
        }
        queues.push(UnownedQueue { ports: QueuePorts::read_file(&path)?, path, center, owner_lock, contents });
    }
    Ok(queues)
}

/// Opens a queue that may be another gate's, from which this gate's limits must not delete anything.
fn open_foreign_queue(path: &Path) -> anyhow::Result<Option<Queue>> {
    let Some(queue) = open_unless_locked(path, OutboxLimits::UNLIMITED)? else { return Ok(None) };
    if QueuePorts::read_file(path)?.is_none()
        && let Some(ports) = QueuePorts::infer_from_commands(&queue)
    {
        ports.write_file(path)?;
    }
    Ok(Some(queue))
}

fn is_yamcs_queue(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().contains(YAMCS_INFIX))
}

async fn wait_for_queue(path: &Path, limits: OutboxLimits) -> anyhow::Result<Queue> {
    let deadline = Instant::now() + QUEUE_TIMEOUT;
    loop {
        if let Some(queue) = open_unless_locked(path, limits)? {
            return Ok(queue);
        }
        anyhow::ensure!(Instant::now() < deadline, BUSY_MESSAGE);
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
}

/// Completes once a gate has started that owns the adopted queue at `path`.
pub(crate) async fn wait_for_owner(path: &Path) {
    let has_owner = || {
        let selection_lock = try_lock_directory(path.parent().expect("a queue is in a directory"))?;
        std::io::Result::Ok(selection_lock.is_some() && try_lock_directory(path)?.is_none())
    };
    while !has_owner().unwrap_or(false) {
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
        let Some(_selection_lock) = try_lock_directory(&self.parent)? else { return Ok(Vec::new()) };
        let mut queues = Vec::new();
        let is_adoptable = |(path, center): &(PathBuf, NodeId)| *center == self.center && !is_yamcs_queue(path);
        for (path, _) in list_queues(&self.parent)?.into_iter().filter(is_adoptable) {
            if self.finished_times.get(&path) == Some(&read_write_time(&get_outbox_path(&path)))
                || try_lock_directory(&path)?.is_none()
            {
                continue;
            }
            match open_foreign_queue(&path)? {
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
    use crate::yamcs::ScanCursor;
    use orbital_protocol::Entry;
    use std::collections::BTreeSet;
    use std::time::Duration;

    async fn open_queue(parent: &Path, center: u16) -> (Queue, Vec<GateEvent>) {
        open_own_queue(parent, NodeId(center), &create_ports(0, false), None, OutboxLimits::default()).await.unwrap()
    }

    fn create_ports(number: u16, has_yamcs: bool) -> QueuePorts {
        let commands = BTreeSet::from([format!("1 udp 127.0.0.1:{number}")]);
        let yamcs_commands = if has_yamcs { commands.clone() } else { BTreeSet::new() };
        QueuePorts { commands, yamcs_commands, ..Default::default() }
    }

    async fn open_port_queue(parent: &Path, ports: &QueuePorts) -> Queue {
        let instance = (!ports.yamcs_commands.is_empty()).then_some("orbital");
        open_own_queue(parent, NodeId(1001), ports, instance, OutboxLimits::default()).await.unwrap().0
    }

    fn push_entries(queue: &Queue, count: u64) {
        (0..count).for_each(|_| _ = queue.push_entry(Entry::OperatorAction { bytes: vec![1] }));
    }

    #[tokio::test]
    async fn resume_queue_of_own_ports_in_any_order_of_starts() {
        let directory = tempfile::tempdir().unwrap();
        let create_telemetry_ports =
            |number| QueuePorts { telemetry: create_ports(number, false).commands, ..Default::default() };
        let gates = [create_telemetry_ports(1), create_telemetry_ports(2), create_ports(3, false)];
        for (ports, entry_count) in gates.iter().zip(1..) {
            push_entries(&open_port_queue(directory.path(), ports).await, entry_count);
        }
        for index in [0, 2, 1, 0] {
            let queue = open_port_queue(directory.path(), &gates[index]).await;
            assert_eq!(queue.outbox.get_status().pending_count, index as u64 + 1);
        }
    }

    #[tokio::test]
    async fn take_queue_from_gate_that_has_adopted_it_or_is_stopping() {
        let directory = tempfile::tempdir().unwrap();
        let ports = create_ports(1, false);
        let stopping = open_port_queue(directory.path(), &ports).await;
        push_entries(&stopping, 1);
        let finish_stop = async {
            tokio::time::sleep(3 * LOCK_RETRY_DELAY).await;
            drop(stopping);
        };
        assert_eq!(
            tokio::join!(open_port_queue(directory.path(), &ports), finish_stop).0.outbox.get_status().pending_count,
            1
        );
        let adopted = QueueScanner::new(directory.path(), NodeId(1001)).claim_unfinished_queues().unwrap().remove(0);
        let release_queue = async {
            wait_for_owner(&adopted.path).await;
            drop(adopted);
        };
        assert_eq!(
            tokio::join!(open_port_queue(directory.path(), &ports), release_queue).0.outbox.get_status().pending_count,
            1
        );
    }

    #[tokio::test]
    async fn keep_queue_and_forget_served_commands_when_port_runs_without_history() {
        let directory = tempfile::tempdir().unwrap();
        push_entries(&open_port_queue(directory.path(), &create_ports(1, false)).await, 1);
        let cursor = ScanCursor { time_ms: 1, prefixes: vec![(NodeId(1), "/satellite".into())] };
        let queue = open_port_queue(directory.path(), &create_ports(1, true)).await;
        queue.update_state(|update| update.set_yamcs_cursor(cursor));
        drop(queue);
        for (plain_number, expected_prefix_count) in [(2, 1), (1, 0)] {
            let queue = open_port_queue(directory.path(), &create_ports(plain_number, false)).await;
            assert_eq!(queue.outbox.get_status().pending_count, u64::from(plain_number == 1));
            drop(queue);
            let queue = open_port_queue(directory.path(), &create_ports(1, true)).await;
            assert_eq!(queue.outbox.get_status().pending_count, 1);
            let prefix_count = queue.read_state(|state| state.yamcs.cursor.as_ref().unwrap().prefixes.len());
            assert_eq!(prefix_count, expected_prefix_count);
        }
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
