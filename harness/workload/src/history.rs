//! Gives a local cluster its `[history]`: the entries that the logs hold before the load starts.

use crate::disk::measure_allocated_bytes;
use crate::faults::{get_process_id, list_validators};
use crate::generator::{DRAIN_TIMEOUT, LoadGenerator};
use crate::specification::{EntryKind, EntryMix, History, Workload};
use anyhow::{Context, ensure};
use orbital_cluster::Cluster;
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use std::path::Path;
use std::time::{Duration, Instant};

const CLIENT_COUNT: u32 = 64;
const BATCH_SIZE: u32 = 256;
const OUTSTANDING_COUNT: u32 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than an entry takes to become root-final, which is when its upload starts.
const ARCHIVE_QUIET_PERIOD: Duration = Duration::from_secs(20);
/// Anchors and logs add less than this in that period.
const ARCHIVE_QUIET_BYTES: u64 = 16 << 20;

impl History {
    /// Call it before the validators of `cluster` start.
    pub(crate) fn configure_retention(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let Some(retained_bytes) = self.retained_bytes else { return Ok(()) };
        for id in list_validators(cluster).map(get_process_id) {
            let location = cluster.get_archive_location(id).context("the cluster has no archive")?;
            let archive = Some(ArchiveConfig { location, retained_bytes });
            ValidatorConfig::update_file(&cluster.get_config_path(id), |config| config.archive = archive)?;
        }
        Ok(())
    }

    /// Submits telemetry with the clients of `workload`, as fast as the cluster in `directory` takes it, and waits until
    /// the validators have archived it.
    pub(crate) fn fill_logs(&self, workload: &Workload, cluster: &Cluster, directory: &Path) -> anyhow::Result<()> {
        for center in workload.list_centers().filter(|_| self.entry_count > 0) {
            let mut filler = create_filler(workload);
            filler.select_center(center)?;
            let mut generator = LoadGenerator::connect_clients(&filler, cluster, None)?;
            generator.start_load(None);
            let mut acknowledged_count = 0;
            let mut progress_time = Instant::now();
            while acknowledged_count < self.entry_count && progress_time.elapsed() < DRAIN_TIMEOUT {
                std::thread::sleep(POLL_INTERVAL);
                let count = generator.get_progress().acknowledged_count;
                if std::mem::replace(&mut acknowledged_count, count) < count {
                    progress_time = Instant::now();
                }
            }
            generator.stop_load();
            ensure!(
                acknowledged_count >= self.entry_count,
                "center {center} stopped after {acknowledged_count} of history.entry_count = {} entries; is the disk full?",
                self.entry_count
            );
        }
        if self.retained_bytes.is_some() {
            wait_until_size_is_constant(directory);
        }
        Ok(())
    }
}

/// The clients of a center are numbered by `client_count`, so it is kept, and fewer submissions are outstanding instead.
fn create_filler(workload: &Workload) -> Workload {
    let mix = EntryMix { kind: EntryKind::Telemetry, weight: 1.0, payload_bytes: [32; 2], batch_size: [BATCH_SIZE; 2] };
    Workload {
        seed: !workload.seed,
        rate: 0.0,
        outstanding_per_client: (CLIENT_COUNT * OUTSTANDING_COUNT / workload.client_count).clamp(1, OUTSTANDING_COUNT),
        read_rate: 0.0,
        hazardous_rate: 0.0,
        entries: vec![mix],
        bursts: Vec::new(),
        ..workload.clone()
    }
}

fn wait_until_size_is_constant(directory: &Path) {
    let mut last_bytes = 0;
    let mut change_time = Instant::now();
    while change_time.elapsed() < ARCHIVE_QUIET_PERIOD {
        std::thread::sleep(ARCHIVE_POLL_INTERVAL);
        let bytes = measure_allocated_bytes(directory);
        if bytes.abs_diff(last_bytes) > ARCHIVE_QUIET_BYTES {
            last_bytes = bytes;
            change_time = Instant::now();
        }
    }
}
