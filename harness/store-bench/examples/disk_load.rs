//! The disk load of several validators without consensus or signatures: the storage side of the ground roofline.
//!
//! `cargo run --release -p orbital-store-bench --example disk_load -- --validator-count 7 --entries-per-s 1000000`

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::disk::{Caching, Disk, DiskFile, SystemDisk};
use orbital_storage::{Directory, EntryLog, LogOptions, Wal, WalOptions};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 7)]
    validator_count: usize,
    /// Per validator.
    #[arg(long, default_value_t = 20_000)]
    entries_per_s: u64,
    #[arg(long, default_value_t = 500)]
    blocks_per_s: u64,
    #[arg(long, default_value_t = 1000)]
    sync_interval_ms: u64,
    /// Between writes of the entry log without a sync.
    #[arg(long, default_value_t = 10)]
    write_interval_ms: u64,
    #[arg(long, default_value_t = 8)]
    duration_s: u64,
    /// Use the page cache instead of direct I/O.
    #[arg(long)]
    buffered: bool,
}

struct BufferedDisk;

impl Disk for BufferedDisk {
    fn open_file(&self, path: &Path, _caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>> {
        SystemDisk.open_file(path, Caching::Buffered, create)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        SystemDisk.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.create_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }
}

/// Returns the latency of each block from its scheduled time until it is in the write-ahead log and appended.
fn run_validator(arguments: &Arguments, directory: &Directory, start: Instant) -> Result<Histogram<u64>> {
    let (mut wal, _) = Wal::open(&directory.open_subdirectory("wal")?, WalOptions::default())?;
    let mut log = EntryLog::open(&directory.open_subdirectory("log")?, TestFleet::LOG, LogOptions::default())?;
    let syncer = log.get_syncer();
    let durable_size = AtomicU64::new(0);
    let block_entry_count = (arguments.entries_per_s / arguments.blocks_per_s).clamp(1, 4096);
    let entries = vec![Entry::Telemetry { satellite: NodeId(1), digest: Hash([1; 32]) }; block_entry_count as usize];
    let submission =
        Submission { log: TestFleet::LOG, client: PrincipalId(1), sequence: 0, stream: Default::default(), entries };
    let mut batch = [SignedSubmission { submission, signature: Ed25519Signature([1; 64]) }];
    let end = start + Duration::from_secs(arguments.duration_s);
    thread::scope(|scope| {
        scope.spawn(|| {
            while Instant::now() < end {
                for _ in 0..arguments.sync_interval_ms.div_ceil(arguments.write_interval_ms) {
                    thread::sleep(Duration::from_millis(arguments.write_interval_ms));
                    syncer.write_records().expect("the write succeeds");
                }
                durable_size.store(syncer.sync_log().expect("the sync succeeds").size, Ordering::Relaxed);
            }
        });
        let mut latencies_us = Histogram::new(3)?;
        for block_index in 0..arguments.duration_s * arguments.blocks_per_s {
            let scheduled = start + Duration::from_micros(block_index * 1_000_000 / arguments.blocks_per_s);
            thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            batch[0].submission.sequence = block_index;
            wal.release_before(durable_size.load(Ordering::Relaxed) / block_entry_count);
            wal.append_record(&codec::encode(&batch))?;
            wal.commit_records()?;
            log.append_batch(MissionTime::ZERO, &batch, &[])?;
            latencies_us.record(scheduled.elapsed().as_micros() as u64)?;
        }
        Ok(latencies_us)
    })
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let temporary = tempfile::tempdir()?;
    let disk: Arc<dyn Disk> = if arguments.buffered { Arc::new(BufferedDisk) } else { Arc::new(SystemDisk) };
    let directory = &Directory::open_on_disk(disk, temporary.path())?;
    let start = Instant::now() + Duration::from_secs(2);
    let mut latencies_us = Histogram::<u64>::new(3)?;
    thread::scope(|scope| -> Result<()> {
        let spawn_validator = |index: usize| {
            scope.spawn(move || run_validator(arguments, &directory.open_subdirectory(&index.to_string())?, start))
        };
        for validator in Vec::from_iter((0..arguments.validator_count).map(spawn_validator)) {
            latencies_us.add(validator.join().expect("the validator does not panic")?)?;
        }
        Ok(())
    })?;
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies_us.value_at_quantile(quantile));
    println!("block latency in microseconds: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
    Ok(())
}
