//! Runs the archiver, if the configuration names an archive. Its thread holds no lock while it waits for the archive.

use super::{final_prefix::PrefixProver, prefix_fetch::PrefixFetch, sleep_unless_stopped};
use crate::{epoch::Epoch, node::Node};
use orbital_protocol::{Checkpoint, LogId, LogView, Receipt, RootAnchor, SignedGovernance};
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, Archiver, BranchUpload, PartProbe, Sharder};
use orbital_storage::{LogReader, LogSyncer, StorageError};
use orbital_validator_proto::EpochView;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const IDLE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each upload of ground-final records writes the last part again, which has up to 4 MiB.
const TAIL_INTERVAL: Duration = Duration::from_secs(30);
/// The time between two uploads of a log that is being fetched. Segments are released in between.
const PREFIX_INTERVAL: Duration = Duration::from_secs(5);
/// A pause after this many steps limits the rate to about 80 MB/s.
const MAX_STEPS_PER_CALL: usize = 4;
/// The time per span, which is downloaded, unless the archive is being repaired.
const SCRUB_INTERVAL: Duration = Duration::from_millis(500);
/// The time per shard, which is downloaded.
const SHARD_SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two checks that the archive has not been emptied, each of which takes up to four small reads.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const SCRUB_PASS_PAUSE: Duration = Duration::from_secs(30);

pub(crate) fn spawn_archiver(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    syncer: LogSyncer,
    archive: LogArchive,
) -> std::io::Result<JoinHandle<()>> {
    let task = RetentionTask {
        log: epoch.log,
        scrub_divisor: 1,
        node: node.clone(),
        syncer,
        archive,
        retained_bytes: node.archive.as_ref().map_or(u64::MAX, |archive| archive.retained_bytes),
        archiver: None,
        sharder: None,
        prefix_fetch: None,
        failed_at: None,
        orphaned_branch_count: 0,
        prefix_prover: PrefixProver::new(epoch.log),
        prefix: None,
        next_prefix_at: Instant::now(),
        tail_receipt: None,
        next_tail_at: Instant::now(),
        witnessed_size: 0,
        uploaded_operation_count: 0,
        uploaded_revocations: Vec::new(),
        branch_upload: None,
        uploaded_branches: Vec::new(),
        upload_at: Instant::now(),
        scrub_at: Instant::now(),
        fetch_at: Instant::now(),
        shard_at: Instant::now(),
        shard_scrub_at: Instant::now(),
        probe_at: Instant::now(),
    };
    let is_mirror = epoch.is_mirror;
    node.spawn_thread("archiver", move || {
        if is_mirror {
            crate::mirror::lower_thread_priority();
        }
        let node = task.node.clone();
        if let Some(task) = task.run_until_past() {
            node.archive.as_ref().expect("an archiver has an archive").past_tasks.add_task(task);
        }
        Ok(())
    })
}

/// The tasks of all [past epochs](Node::is_past_epoch), which share the thread of the first one.
#[derive(Default)]
pub(crate) struct PastTasks {
    /// The tasks that the shared thread has not taken yet. `None` while there is no such thread.
    added_tasks: Mutex<Option<Vec<RetentionTask>>>,
}

impl PastTasks {
    /// The first call returns when the validator stops.
    fn add_task(&self, task: RetentionTask) {
        match &mut *self.added_tasks.lock() {
            Some(tasks) => return tasks.push(task),
            tasks => *tasks = Some(Vec::new()),
        }
        let node = task.node.clone();
        let mut tasks = vec![task];
        loop {
            tasks.extend(self.added_tasks.lock().replace(Vec::new()).into_iter().flatten());
            let scrub_divisor = tasks.len() as u32;
            let run_task = |task: &mut RetentionTask| {
                task.scrub_divisor = scrub_divisor;
                task.run_due_steps()
            };
            let delay = tasks.iter_mut().map(run_task).fold(IDLE_DELAY, Duration::min);
            if !sleep_unless_stopped(&node, delay) {
                return drop(self.added_tasks.lock().take());
            }
        }
    }
}

struct RetentionTask {
    log: LogId,
    /// Slows the scrubs, so that all past epochs together get the rate of one.
    scrub_divisor: u32,
    node: Arc<Node>,
    syncer: LogSyncer,
    archive: LogArchive,
    retained_bytes: u64,
    archiver: Option<Archiver>,
    /// `None` outside an archive group.
    sharder: Option<Sharder>,
    prefix_fetch: Option<PrefixFetch>,
    failed_at: Option<Instant>,
    /// Identifies the branch of `archiver`.
    orphaned_branch_count: usize,
    prefix_prover: PrefixProver,
    /// The root-final tree that is being uploaded while the log lacks the anchor, and when to prove a larger one.
    prefix: Option<Checkpoint>,
    next_prefix_at: Instant,
    /// The receipt whose records are being uploaded, and when to take a newer one.
    tail_receipt: Option<Arc<Receipt>>,
    next_tail_at: Instant,
    /// The size of the witnessed anchor when that receipt was taken. A larger one is uploaded at once.
    witnessed_size: u64,
    uploaded_operation_count: usize,
    uploaded_revocations: Vec<SignedGovernance>,
    /// Each losing branch is identified by the tree of its receipt.
    branch_upload: Option<(Checkpoint, BranchUpload)>,
    uploaded_branches: Vec<Checkpoint>,
    upload_at: Instant,
    scrub_at: Instant,
    fetch_at: Instant,
    shard_at: Instant,
    shard_scrub_at: Instant,
    probe_at: Instant,
}

impl RetentionTask {
    /// Returns `None` if the validator stops first.
    fn run_until_past(mut self) -> Option<Self> {
        while !self.node.is_past_epoch(self.log) {
            let delay = self.run_due_steps();
            sleep_unless_stopped(&self.node, delay).then_some(())?;
        }
        Some(self)
    }

    /// Returns the delay until the next call. No job waits for another's retry: an upload may need a repair.
    fn run_due_steps(&mut self) -> Duration {
        let node = self.node.clone();
        let Some(epoch) = &node.find_copy(self.log) else { return super::MIN_SLEEP };
        let archive = node.archive.as_ref().expect("only a validator with an archive runs an archiver");
        if archive.awaits_disk_origin() {
            return super::MIN_SLEEP;
        }
        let mut has_failed = false;
        let mut compute_deadline = |result: anyhow::Result<Duration>| {
            has_failed |= result.is_err();
            if let Err(error) = &result
                && !node.stop_signal.is_cancelled()
            {
                tracing::error!(log = %epoch.log, %error, "cannot archive the log");
                if epoch.active_branch.reader.lacks_pinned_pages() {
                    tracing::error!(
                        log = %epoch.log,
                        "released control entries are in the archive only, so this validator sends no command but \
                         cancellations; make the archive reachable, and free disk space if there is none"
                    );
                }
            }
            Instant::now() + result.unwrap_or(RETRY_DELAY)
        };
        if self.upload_at <= Instant::now() {
            self.upload_at = compute_deadline(archive.monitor_step(epoch.log, || self.run_steps(epoch)));
        }
        if self.scrub_at <= Instant::now() {
            self.scrub_at = compute_deadline(archive.monitor_step(epoch.log, || self.scrub_archive()));
        }
        if self.shard_at <= Instant::now() {
            self.shard_at = compute_deadline(archive.monitor_step(epoch.log, || self.shard_part(epoch)));
        }
        if self.shard_scrub_at <= Instant::now() {
            self.shard_scrub_at = compute_deadline(archive.monitor_step(epoch.log, || self.scrub_shard(epoch)));
        }
        if self.fetch_at <= Instant::now() {
            self.fetch_at = compute_deadline(archive.monitor_step(epoch.log, || self.fetch_prefix_chunk(epoch)));
        }
        if self.probe_at <= Instant::now() {
            self.probe_at = compute_deadline(archive.monitor_step(epoch.log, || self.probe_archive()));
        }
        self.failed_at = has_failed.then(Instant::now).or(self.failed_at);
        let reader = &epoch.active_branch.reader;
        reader.set_safe_offset(self.find_safe_offset(reader).unwrap_or(0));
        let deadline = self.upload_at.min(self.scrub_at).min(self.shard_at).min(self.shard_scrub_at).min(self.fetch_at);
        let deadline = deadline.min(self.probe_at);
        deadline.saturating_duration_since(Instant::now())
    }

    /// Updates [`Epoch::is_archive_complete`], and returns the delay until the next call.
    fn probe_archive(&mut self) -> anyhow::Result<Duration> {
        let has_shards = self.sharder.as_ref().map_or(!self.archive.is_group_member(), Sharder::has_caught_up);
        let archiver = self.archiver.as_mut().filter(|_| has_shards);
        let result = archiver.map_or(Ok(PartProbe::Pending), Archiver::probe_released_parts);
        // The parts of a new segment are verified before their release, so their probes do not make the archive incomplete.
        if !matches!(result, Ok(PartProbe::Unfinished)) {
            let is_complete = matches!(result, Ok(PartProbe::Complete));
            self.node.get_epoch(self.log).is_archive_complete.store(is_complete, Ordering::Relaxed);
        }
        Ok(match result? {
            PartProbe::Complete => PROBE_INTERVAL * self.scrub_divisor,
            PartProbe::Unfinished => Duration::ZERO,
            PartProbe::Pending => IDLE_DELAY,
            PartProbe::Missing => {
                self.sharder.iter_mut().for_each(Sharder::report_loss);
                (self.scrub_at, self.shard_scrub_at) = (Instant::now(), Instant::now());
                RETRY_DELAY
            }
        })
    }

    /// Returns the record offset up to which the archive is verified, unless it is failing or being repaired.
    fn find_safe_offset(&self, reader: &LogReader) -> Option<u64> {
        let has_failed = self.failed_at.is_some_and(|time| time.elapsed() < 2 * RETRY_DELAY);
        self.archiver.as_ref().filter(|archiver| !has_failed && !archiver.is_repairing())?;
        match &self.sharder {
            Some(sharder) => (!sharder.is_repairing()).then(|| sharder.get_sharded_offset()),
            None => (!self.archive.is_group_member()).then(|| reader.get_released_offset()),
        }
    }

    /// Returns the delay until the next call.
    fn fetch_prefix_chunk(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<Duration> {
        // The archiver has checked the archive's owner, and has kept a tail that the prefix would overwrite.
        if !self.archiver.as_ref().is_some_and(Archiver::may_fill_prefix) {
            return Ok(IDLE_DELAY);
        }
        let open_fetch = || Some(PrefixFetch::new(epoch.log, self.syncer.open_prefix_filler(self.archive.clone())?));
        let Some(mut fetch) = self.prefix_fetch.take().or_else(open_fetch) else { return Ok(IDLE_DELAY) };
        let Some(delay) = fetch.fetch_chunk(&self.node)? else {
            tracing::info!(log = %epoch.log, "fetched the entries before the snapshot");
            self.node.get_epoch(self.log).is_archive_complete.store(false, Ordering::Relaxed);
            self.archiver = None;
            self.sharder = None;
            self.upload_at = Instant::now();
            return Ok(IDLE_DELAY);
        };
        self.prefix_fetch = Some(fetch);
        Ok(delay)
    }

    /// Returns the delay until the next call.
    fn shard_part(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<Duration> {
        // The archiver has checked the archive's owner.
        if self.sharder.is_none() && self.archiver.is_some() {
            self.sharder = Sharder::open(epoch.active_branch.reader.clone(), self.archive.clone())?;
        }
        let progress = self.sharder.as_mut().map(Sharder::shard_part).transpose()?;
        Ok(if progress == Some(ArchiveProgress::Unfinished) { Duration::ZERO } else { IDLE_DELAY })
    }

    /// Returns the delay until the next call.
    fn scrub_shard(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<Duration> {
        let Some(sharder) = &mut self.sharder else { return Ok(IDLE_DELAY) };
        match sharder.scrub_shard() {
            Ok(ArchiveProgress::Unfinished) if sharder.is_repairing() => Ok(Duration::ZERO),
            Ok(ArchiveProgress::Unfinished) => Ok(SHARD_SCRUB_INTERVAL * self.scrub_divisor),
            Ok(_) => Ok(if sharder.is_repairing() { RETRY_DELAY } else { SCRUB_PASS_PAUSE }),
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::error!(log = %epoch.log, %error, "a shard is lost or corrupt, and is being rebuilt");
                self.node.scrub_error_count.fetch_add(1, Ordering::Relaxed);
                Ok(super::MIN_SLEEP)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the delay until the next call.
    fn scrub_archive(&mut self) -> anyhow::Result<Duration> {
        let Some(archiver) = &mut self.archiver else { return Ok(IDLE_DELAY) };
        let result = archiver.scrub_archive(&self.syncer);
        if matches!(result, Ok(ArchiveProgress::Unfinished)) {
            return Ok(if archiver.is_repairing() { Duration::ZERO } else { SCRUB_INTERVAL * self.scrub_divisor });
        }
        if matches!(result, Err(StorageError::Corrupt { .. })) {
            self.node.scrub_error_count.fetch_add(1, Ordering::Relaxed);
        }
        // The next upload compares the objects `governance` and `revocations`.
        self.uploaded_operation_count = 0;
        self.uploaded_revocations.clear();
        // A branch is compared again after a loss, and if the archive no longer lists it.
        if !self.uploaded_branches.is_empty() {
            let listed = if result.is_ok() { self.archive.read_branches().unwrap_or_default() } else { Vec::new() };
            self.uploaded_branches.retain(|tree| listed.iter().any(|branch| branch.receipt.checkpoint == *tree));
        }
        Ok(result.map(|_| SCRUB_PASS_PAUSE)?)
    }

    /// Returns the delay until the next call.
    fn run_steps(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<Duration> {
        if self.orphaned_branch_count != epoch.orphaned_branches.len() {
            self.orphaned_branch_count = epoch.orphaned_branches.len();
            self.archiver = None;
            self.sharder = None;
            self.tail_receipt = None;
        }
        for _ in 0..MAX_STEPS_PER_CALL {
            if !self.run_step(epoch)? {
                return Ok(IDLE_DELAY);
            }
        }
        Ok(super::MIN_SLEEP)
    }

    /// Returns whether more work is due.
    fn run_step(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<bool> {
        let archiver = match &mut self.archiver {
            Some(archiver) => archiver,
            None => self.archiver.insert(Archiver::open(
                epoch.active_branch.reader.clone(),
                self.archive.clone(),
                &self.node.verifier,
            )?),
        };
        let snapshot = epoch.get_head();
        // Only the newest entries are worth local disk, and a closed epoch has none of them.
        let retained_bytes = snapshot.state.get_active_validators(epoch.log).map_or(0, |_| self.retained_bytes);
        let archived_head = epoch.get_older_head().unwrap_or(snapshot);
        if archiver.upload_records(archived_head)? == ArchiveProgress::Unfinished {
            return Ok(true);
        }
        // A log that is being fetched may exceed the disk before it reaches the anchor.
        let anchor = epoch.get_root_log().get_checkpoint(epoch.log);
        let reader = &epoch.active_branch.reader;
        let size = reader.get_size();
        if self.prefix.is_none()
            && size < anchor.size
            && self.next_prefix_at <= Instant::now()
            && archiver.has_excess_segment(retained_bytes)
        {
            let prefix = Checkpoint::read(reader, epoch.log, size)?;
            self.prefix = self.prefix_prover.prove_prefix(&self.node, prefix, anchor).then_some(prefix);
            self.next_prefix_at = Instant::now() + PREFIX_INTERVAL;
        }
        if let Some(prefix) = self.prefix.take() {
            self.next_prefix_at = Instant::now() + PREFIX_INTERVAL;
            if archiver.upload_prefix(&prefix)? == ArchiveProgress::Unfinished {
                self.prefix = Some(prefix);
                return Ok(true);
            }
        }
        self.node.operations.scan_logs(&self.node);
        let operations = self.node.operations.list_operations(self.uploaded_operation_count);
        if !operations.is_empty() {
            self.archive.add_operations(&operations)?;
            self.uploaded_operation_count += operations.len();
        }
        let revocations = self.node.revocations.list_revocations();
        if epoch.log.center == self.node.config.center && revocations != self.uploaded_revocations {
            self.archive.add_revocations(&revocations)?;
            self.uploaded_revocations = revocations;
        }
        let witnessed_anchor = &epoch.prover.get_knowledge().matching_witnessed_anchor;
        let witnessed_size = witnessed_anchor.as_ref().map_or(0, RootAnchor::get_size);
        if self.tail_receipt.is_none() && (self.next_tail_at <= Instant::now() || witnessed_size > self.witnessed_size)
        {
            self.witnessed_size = witnessed_size;
            self.tail_receipt = epoch.active_branch.receipt.clone();
            self.next_tail_at = Instant::now() + TAIL_INTERVAL;
        }
        if let Some(receipt) = self.tail_receipt.take() {
            if archiver.upload_tail(&receipt)? == ArchiveProgress::Unfinished {
                self.tail_receipt = Some(receipt);
                return Ok(true);
            }
            if let Some(anchor) = witnessed_anchor {
                archiver.upload_witnessed_anchor(anchor)?;
            }
        }
        Ok(archiver.release_segment(&self.syncer, retained_bytes)? == ArchiveProgress::Unfinished
            || archiver.restore_pinned_pages()? == ArchiveProgress::Unfinished
            || self.upload_branch_chunk(epoch)?)
    }

    /// Returns whether more work is due.
    fn upload_branch_chunk(&mut self, epoch: &EpochView<LogReader>) -> Result<bool, StorageError> {
        if let Some((tree, upload)) = &mut self.branch_upload {
            if upload.upload_chunk()? == ArchiveProgress::Finished {
                self.uploaded_branches.push(*tree);
                self.branch_upload = None;
            }
            return Ok(true);
        }
        let mut branches =
            epoch.orphaned_branches.iter().filter_map(|branch| Some((branch, branch.receipt.as_deref()?)));
        let Some((branch, receipt)) =
            branches.find(|(_, receipt)| !self.uploaded_branches.contains(&receipt.checkpoint))
        else {
            return Ok(false);
        };
        let upload = BranchUpload::start_upload(
            self.archive.clone(),
            &epoch.active_branch.reader,
            epoch.get_matching_size(),
            branch.reader.clone(),
            receipt.clone(),
        )?;
        self.branch_upload = Some((receipt.checkpoint, upload));
        Ok(true)
    }
}
