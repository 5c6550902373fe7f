//! Reads each validator's log, from its disk or over the network, into the checker.

use crate::checker::{ExpectedLog, ReplicaScan};
use crate::entries::compute_checksum;
use crate::record::LoggedSubmission;
use anyhow::Context;
use futures::StreamExt;
use orbital_client::{Client, EntryLocation};
use orbital_cluster::{Cluster, ProcessId};
use orbital_config::ValidatorConfig;
use orbital_net::ledger::{MAX_BATCH_ENTRY_COUNT, ValidatorStatus};
use orbital_protocol::{Leaf, LogId, NodeId, ValidatorId};
use orbital_storage::{Directory, LogReader};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const READ_BYTES: usize = 1 << 20;
/// Concurrent requests to a validator whose log is read over the network.
const CONCURRENT_READ_COUNT: usize = 4;
/// A replica that lacks acknowledged entries is awaited until it has not grown for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Which logs to check.
#[derive(Clone, Debug, Default)]
pub struct ReplicaSelection {
    /// Each validator's data directory. A validator without one is read over the network.
    pub data_directories: BTreeMap<(NodeId, ValidatorId), PathBuf>,
    /// Validators that are not running, and so are not awaited.
    pub stopped: BTreeSet<(NodeId, ValidatorId)>,
    /// Validators that were Byzantine. Their logs are not read, and their invalid answers are no violation.
    pub byzantine: BTreeSet<(NodeId, ValidatorId)>,
}

impl ReplicaSelection {
    /// Selects the data directories of a cluster on this machine. Its validators may keep running.
    pub fn select_stored(cluster: &Cluster) -> Self {
        let get_directory = |id| match id {
            ProcessId::Validator { center, number } => Some(((center, number), cluster.get_data_directory(id))),
            _ => None,
        };
        Self {
            data_directories: cluster.get_process_ids().into_iter().filter_map(get_directory).collect(),
            ..Self::default()
        }
    }
}

/// One validator's copy of one log.
pub(crate) struct Replica<'a> {
    pub log: LogId,
    pub number: ValidatorId,
    pub data_directory: Option<&'a Path>,
    pub is_awaited: bool,
    pub client: &'a Client,
    pub runtime: &'a Handle,
}

impl Replica<'_> {
    /// Returns the scan, and the size of the replica or the reason why it is unknown.
    pub fn scan_log<'a>(&self, expected: &'a ExpectedLog) -> (ReplicaScan<'a>, anyhow::Result<u64>) {
        let mut scan = expected.start_scan();
        let size = self.wait_for_size(expected.get_indexes().end).and_then(|size| {
            match self.data_directory {
                Some(directory) => scan = self.scan_until_repaired(directory, expected, size)?,
                None => self.scan_served_log(expected.get_indexes().start, size, &mut scan)?,
            }
            Ok(size)
        });
        scan.is_interrupted = size.is_err() && self.data_directory.is_none();
        (scan, size)
    }

    /// Returns whether the validator answers, and so runs its scrubber.
    pub fn is_running(&self) -> bool {
        self.is_awaited && self.get_status().is_ok()
    }

    /// Scans again while some of the first `size` entries fail their checksum, for as long as the validator runs and
    /// two passes of its scrubber take at the default rate.
    fn scan_until_repaired<'a>(
        &self,
        directory: &Path,
        expected: &'a ExpectedLog,
        size: u64,
    ) -> anyhow::Result<ReplicaScan<'a>> {
        let pass_duration_s =
            crate::disk::measure_allocated_bytes(directory) / ValidatorConfig::get_default_scrub_rate().get();
        let deadline = Instant::now() + CATCH_UP_TIMEOUT + Duration::from_secs(2 * pass_duration_s);
        loop {
            let mut scan = expected.start_scan();
            scan_stored_log(&open_log(directory, self.log)?, expected, &mut scan);
            let is_intact = scan.count_covered_entries() >= size.saturating_sub(expected.get_indexes().start);
            if is_intact || Instant::now() > deadline || !self.is_running() {
                return Ok(scan);
            }
            std::thread::sleep(RESCAN_INTERVAL);
        }
    }

    fn wait_for_size(&self, expected_size: u64) -> anyhow::Result<u64> {
        let mut largest_size = 0;
        let mut growth_time = Instant::now();
        loop {
            let result = self.get_size();
            let size = *result.as_ref().unwrap_or(&0);
            if size > largest_size {
                largest_size = size;
                growth_time = Instant::now();
            }
            if size >= expected_size || !self.is_awaited || growth_time.elapsed() > CATCH_UP_TIMEOUT {
                return result;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn get_size(&self) -> anyhow::Result<u64> {
        if let Some(directory) = self.data_directory {
            return Ok(open_log(directory, self.log)?.compute_checkpoint().size);
        }
        let status = self.get_status()?;
        anyhow::ensure!(status.log == self.log, "the validator is in {}", status.log);
        Ok(status.size)
    }

    fn get_status(&self) -> anyhow::Result<ValidatorStatus> {
        let statuses =
            self.runtime.block_on(self.client.get_validator_statuses(self.log.center, Duration::from_secs(2)))?;
        Ok(statuses.into_iter().find(|(number, _)| *number == self.number).context("no address")?.1?)
    }

    fn scan_served_log(&self, start_index: u64, size: u64, scan: &mut ReplicaScan<'_>) -> anyhow::Result<()> {
        let start_read = |first_index| {
            let indexes = first_index..size.min(first_index + u64::from(MAX_BATCH_ENTRY_COUNT));
            self.runtime.spawn(fetch_leaves(self.client.clone(), self.number, self.log, indexes))
        };
        let first_indexes = (start_index..size).step_by(MAX_BATCH_ENTRY_COUNT as usize);
        let mut reads = futures::stream::iter(first_indexes).map(start_read).buffered(CONCURRENT_READ_COUNT);
        let mut index = start_index;
        let mut leaves = Vec::new();
        while let Some(read) = self.runtime.block_on(reads.next()) {
            for leaf in read?? {
                if leaf.position == 0 {
                    add_leaves(scan, index, &mut leaves);
                }
                leaves.push(leaf);
                index += 1;
            }
        }
        add_leaves(scan, index, &mut leaves);
        Ok(())
    }
}

async fn fetch_leaves(
    client: Client,
    number: ValidatorId,
    log: LogId,
    mut indexes: Range<u64>,
) -> anyhow::Result<Vec<Leaf>> {
    let mut leaves = Vec::new();
    while !indexes.is_empty() {
        let start = EntryLocation { log, index: indexes.start };
        let batch = client.read_entries_from(number, start, (indexes.end - indexes.start) as u32).await?;
        indexes.start += batch.leaves.len() as u64;
        leaves.extend(batch.leaves);
    }
    Ok(leaves)
}

/// Adds the submission that consists of `leaves` and ends at `end_index`.
fn add_leaves(scan: &mut ReplicaScan<'_>, end_index: u64, leaves: &mut Vec<Leaf>) {
    let Some(&Leaf { time, client, sequence, .. }) = leaves.first() else { return };
    let entries: Vec<_> = leaves.drain(..).map(|leaf| leaf.entry).collect();
    let entry_count = entries.len() as u32;
    let entries_checksum = compute_checksum(&entries);
    let first_index = end_index - u64::from(entry_count);
    scan.add_submission(&LoggedSubmission { client, sequence, first_index, entry_count, time, entries_checksum });
}

fn open_log(data_directory: &Path, log: LogId) -> anyhow::Result<LogReader> {
    let path = orbital_validator::get_log_directory(data_directory, log);
    anyhow::ensure!(path.is_dir(), "{} does not exist", path.display());
    LogReader::open_read_only(&Directory::open(&path)?)?.with_context(|| format!("{} holds no log", path.display()))
}

/// Reads to the end of the log, and skips what fails its checksum.
fn scan_stored_log(reader: &LogReader, expected: &ExpectedLog, scan: &mut ReplicaScan<'_>) {
    let mut next_index = Some(expected.get_indexes().start);
    while let Some(index) = next_index {
        let Ok(records) = reader.read_records(index, READ_BYTES).or_else(|_| reader.read_records(index, 1)) else {
            next_index = expected.find_next_start(index);
            continue;
        };
        next_index = records.last().map(|record| record.get_indexes().end);
        for record in records {
            let submission = &record.signed.submission;
            scan.add_submission(&LoggedSubmission {
                client: submission.client,
                sequence: submission.sequence,
                first_index: record.first_index,
                entry_count: submission.entries.len() as u32,
                time: record.time,
                entries_checksum: compute_checksum(&submission.entries),
            });
        }
    }
}
