//! `orbital bench fork`: builds two stores that differ from one index on, resolves the fork, and checks every answer.

mod generator;
mod peer;

use anyhow::{Context, Result, ensure};
use generator::{BranchGenerator, append_with_syncer};
use hdrhistogram::Histogram;
use indicatif::{ProgressBar, ProgressStyle};
use orbital_fixtures::{TestFleet, find_first_difference, request_chunk};
use orbital_merkle::prove_inclusion;
use orbital_protocol::{Checkpoint, LogView};
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader};
use peer::LoopbackPeer;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::path::Path;
use std::time::Instant;
use std::{fs, thread};

/// An upper estimate, for the free space check.
const DISK_BYTES_PER_ENTRY: u64 = 37;
const PROOF_COUNT_PER_BRANCH: usize = 2000;

#[derive(Clone, Copy, Debug)]
pub struct ForkBenchmark {
    /// Entries of the losing branch.
    pub entry_count: u64,
    pub fork_index: u64,
    /// Entries of the winning branch.
    pub winning_count: u64,
}

#[derive(Debug, serde::Serialize)]
pub struct ForkReport {
    pub entry_count: u64,
    pub fork_index: u64,
    pub winning_count: u64,
    pub found_index: u64,
    pub orphaned_count: u64,
    /// Both directions of the TCP connection between the stores.
    pub search_bytes: u64,
    pub search_round_trip_count: u64,
    pub search_ms: f64,
    /// Until the losing branch is durably set aside.
    pub rollback_ms: f64,
    /// Until the winning branch is fetched, verified and durable.
    pub fetch_ms: f64,
    pub fetch_bytes: u64,
    /// Reopening the store that holds both branches, with a cold page cache.
    pub restart_ms: f64,
    /// An entry and its inclusion proof, uniform over each branch, starting with a cold page cache.
    pub proof_p50_ms: f64,
    pub proof_p99_ms: f64,
    pub proof_max_ms: f64,
    /// The peak memory of the process, which holds both stores and the generators.
    pub max_rss_bytes: u64,
    /// The rate of the losing store: signing, hashing and writing until durable.
    pub append_entries_per_s: f64,
    /// The size of the losing store before the rollback.
    pub disk_bytes_per_entry: f64,
}

impl ForkBenchmark {
    /// Runs in `data_directory`, which must be empty, and leaves the stores there.
    pub fn run_benchmark(&self, data_directory: &Path) -> Result<ForkReport> {
        let Self { entry_count, fork_index, winning_count } = *self;
        self.check_arguments(data_directory)?;
        let loser_path = data_directory.join("loser");
        let winner_path = data_directory.join("winner");
        let losing_branch = BranchGenerator::new(entry_count, fork_index, 1);
        let winning_branch = BranchGenerator::new(winning_count, fork_index, 2);

        let progress = create_progress_bar("building", entry_count + winning_count);
        let build_store = |generator: &BranchGenerator, path: &Path| -> Result<_> {
            let mut log = open_log(path)?;
            let ((), build_ms) = measure_ms(|| generator.fill_log(&mut log, &progress))?;
            Ok((log.get_reader().compute_checkpoint(), build_ms))
        };
        let (loser, winner) = thread::scope(|scope| {
            let winner = scope.spawn(|| build_store(&winning_branch, &winner_path));
            (build_store(&losing_branch, &loser_path), winner.join().expect("the builder does not panic"))
        });
        progress.finish_and_clear();
        let (losing_checkpoint, build_ms) = loser?;
        let (winning_checkpoint, _) = winner?;
        let disk_bytes = count_file_bytes(&loser_path)?;

        // Both stores are reopened, so that nothing is answered from what the builders left in memory.
        evict_page_cache(&loser_path)?;
        evict_page_cache(&winner_path)?;
        let mut log = open_log(&loser_path)?;
        let mut peer = LoopbackPeer::serve_log(open_log(&winner_path)?.get_reader())?;
        let (found_index, search_ms) = measure_ms(|| {
            find_first_difference(&log.get_reader(), &mut peer, &winning_checkpoint)?.context("found no difference")
        })?;
        ensure!(found_index == fork_index, "found_index {found_index} differs from fork_index {fork_index}");
        let search_bytes = peer.exchanged_bytes;
        let search_round_trip_count = peer.request_count;
        let ((), rollback_ms) = measure_ms(|| Ok(log.detach_branch(found_index)?))?;
        let ((), fetch_ms) = measure_ms(|| fetch_branch(&mut log, &mut peer, &winning_checkpoint))?;

        drop(log);
        evict_page_cache(&loser_path)?;
        let (log, restart_ms) = measure_ms(|| open_log(&loser_path))?;
        let orphaned = log.get_orphaned_branches().first().context("the losing branch is missing after the restart")?;
        let mut latencies_us = Histogram::new(3)?;
        measure_proofs(&orphaned.reader, &losing_branch, &losing_checkpoint, &mut latencies_us)?;
        measure_proofs(&log.get_reader(), &winning_branch, &winning_checkpoint, &mut latencies_us)?;
        let get_proof_ms = |quantile| latencies_us.value_at_quantile(quantile) as f64 / 1000.0;

        Ok(ForkReport {
            entry_count,
            fork_index,
            winning_count,
            found_index,
            orphaned_count: orphaned.reader.get_size() - orphaned.fork_index,
            search_bytes,
            search_round_trip_count,
            search_ms,
            rollback_ms,
            fetch_ms,
            fetch_bytes: peer.exchanged_bytes - search_bytes,
            restart_ms,
            proof_p50_ms: get_proof_ms(0.5),
            proof_p99_ms: get_proof_ms(0.99),
            proof_max_ms: get_proof_ms(1.0),
            max_rss_bytes: read_max_rss_bytes()?,
            append_entries_per_s: (entry_count as f64 * 1000.0 / build_ms).round(),
            disk_bytes_per_entry: disk_bytes as f64 / entry_count as f64,
        })
    }

    fn check_arguments(&self, data_directory: &Path) -> Result<()> {
        let Self { entry_count, fork_index, winning_count } = *self;
        ensure!(
            fork_index < entry_count.min(winning_count),
            "fork_index {fork_index} must be less than entry_count {entry_count} and winning_count {winning_count}"
        );
        let stored_count = u128::from(entry_count) + 2 * u128::from(winning_count) - u128::from(fork_index);
        let required_bytes = stored_count * u128::from(DISK_BYTES_PER_ENTRY);
        let statistics = rustix::fs::statvfs(data_directory)?;
        let free_bytes = u128::from(statistics.f_bavail) * u128::from(statistics.f_frsize);
        ensure!(
            required_bytes <= free_bytes,
            "the stores need {required_bytes} bytes and {} has {free_bytes} free; set TMPDIR to a larger disk",
            data_directory.display()
        );
        Ok(())
    }
}

fn open_log(path: &Path) -> Result<EntryLog> {
    Ok(EntryLog::open(&Directory::open(path)?, TestFleet::LOG, LogOptions::default())?)
}

fn fetch_branch(log: &mut EntryLog, peer: &mut LoopbackPeer, winner: &Checkpoint) -> Result<()> {
    let progress = create_progress_bar("fetching", winner.size);
    append_with_syncer(log, |log, request_sync| {
        while log.get_size() < winner.size {
            let chunk = request_chunk(peer, log.get_size(), winner.size)?;
            let expected = chunk.extend_frontier(log.get_frontier(), winner)?;
            log.append_records(&chunk.records, &[], |frontier| *frontier == expected)?;
            progress.set_position(log.get_size());
            request_sync(log);
        }
        progress.finish_and_clear();
        Ok(())
    })
}

/// Times reads with proofs, and checks each against the generator and against the checkpoint from before the fork.
fn measure_proofs(
    reader: &LogReader,
    expected: &BranchGenerator,
    checkpoint: &Checkpoint,
    latencies_us: &mut Histogram<u64>,
) -> Result<()> {
    ensure!(reader.compute_checkpoint() == *checkpoint, "the restarted store does not end at {checkpoint:?}");
    let mut random = ChaCha8Rng::seed_from_u64(checkpoint.size);
    for index in (0..PROOF_COUNT_PER_BRANCH).map(|_| random.random_range(0..expected.size)) {
        let start = Instant::now();
        let leaf = reader.read_leaf(index)?;
        let inclusion = prove_inclusion(reader, index, checkpoint.size)?;
        latencies_us.record(start.elapsed().as_micros() as u64)?;
        ensure!(leaf == expected.create_leaf(index), "the entry at index {index} is wrong");
        checkpoint.verify_inclusion(leaf.compute_hash(), index, &inclusion)?;
    }
    Ok(())
}

fn measure_ms<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let start = Instant::now();
    Ok((operation()?, start.elapsed().as_micros() as f64 / 1000.0))
}

fn create_progress_bar(message: &'static str, entry_count: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} entries, {eta} left");
    ProgressBar::new(entry_count).with_message(message).with_style(style.expect("the template is valid"))
}

fn count_file_bytes(directory: &Path) -> Result<u64> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}

#[cfg(target_os = "linux")]
fn evict_page_cache(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        rustix::fs::fadvise(fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn evict_page_cache(_directory: &Path) -> Result<()> {
    Ok(())
}

fn read_max_rss_bytes() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status").context("cannot read /proc/self/status")?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(kibibytes.context("/proc/self/status has no VmHWM")?.parse::<u64>()? * 1024)
}
