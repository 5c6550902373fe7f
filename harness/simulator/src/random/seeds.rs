//! Checks many seeds in parallel.

use super::{RandomRun, RunResult};
use orbital_protocol::FinalityMode;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::thread;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeedVerdict {
    Passed,
    /// Names the first violation, or the first thing that had to complete and did not.
    Failed(String),
    /// The run ended with conflicting final blocks, after a readmission had made more than `f` satellites faulty.
    OutsideFaultModel,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SeedResult {
    pub verdict: SeedVerdict,
    /// The names of what the seed drew, and of what occurred in its run.
    pub features: BTreeSet<String>,
}

impl SeedResult {
    /// Returns the result of a run that did not reach its end.
    pub fn from_failure(description: String) -> Self {
        Self { verdict: SeedVerdict::Failed(description), features: BTreeSet::new() }
    }
}

/// Generates, runs and checks `seed` in this process.
pub fn check_seed(seed: u64, finality: FinalityMode) -> SeedResult {
    match RandomRun::generate(seed, finality).simulate_run() {
        Ok(RunResult { result, .. }) => result,
        Err(error) => SeedResult::from_failure(format!("{error:#}")),
    }
}

/// Calls `check_seed` for each of `seeds`, on `job_count` threads. A seed whose call panics has failed.
pub fn check_seeds(
    seeds: Range<u64>,
    job_count: NonZeroUsize,
    check_seed: impl Fn(u64) -> SeedResult + Sync,
) -> BTreeMap<u64, SeedResult> {
    let seeds = parking_lot::Mutex::new(seeds);
    let check_seed = &check_seed;
    let isolate_seed = |seed| {
        // A panic message names its thread, and so the seed.
        let builder = thread::Builder::new().name(format!("seed {seed}"));
        let result = thread::scope(|scope| {
            builder.spawn_scoped(scope, move || check_seed(seed)).expect("a thread starts").join()
        });
        (seed, result.unwrap_or_else(|_| SeedResult::from_failure("the run panicked".into())))
    };
    let run_job = || Vec::from_iter(std::iter::from_fn(|| seeds.lock().next()).map(isolate_seed));
    thread::scope(|scope| {
        let jobs = Vec::from_iter((0..job_count.get()).map(|_| scope.spawn(run_job)));
        jobs.into_iter().flat_map(|job| job.join().expect("each seed has its own thread")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continue_after_seed_that_panics() {
        let results = check_seeds(0..3, NonZeroUsize::MIN, |seed| {
            assert_ne!(seed, 1);
            SeedResult { verdict: SeedVerdict::Passed, features: BTreeSet::new() }
        });
        let has_passed = Vec::from_iter(results.values().map(|result| result.verdict == SeedVerdict::Passed));
        assert_eq!(has_passed, [true, false, true]);
    }
}
