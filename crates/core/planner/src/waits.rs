//! The wait for root finality that a schedule allows: as planned, with missed passes, and with a dead satellite.

use crate::Pass;
use crate::fleet::{Fleet, Link};
use crate::flood::{CastVotes, Flood, Origin};
use orbital_protocol::MissionTime;
use rayon::prelude::*;
use serde::Serialize;
use std::ops::Range;

const SUBMISSION_COUNT: u64 = 1000;
const TRIAL_COUNT: usize = 64;

/// Percentiles of the wait. A value is infinite, and `null` in JSON, if the plan ends first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct WaitPercentiles {
    pub p50_s: f64,
    pub p99_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WaitReport {
    pub ground_pass_count: usize,
    pub crosslink_count: usize,
    pub as_planned: WaitPercentiles,
    /// The percentiles of all trials together, each with other passes missed.
    pub with_misses: WaitPercentiles,
    /// The percentiles of all trials together, each with another satellite dead.
    pub with_dead_satellite: WaitPercentiles,
    /// The submission time and the wait as planned, both in seconds, of each sample.
    #[serde(skip)]
    pub samples: Vec<(f64, f64)>,
}

impl WaitPercentiles {
    pub(crate) fn from_waits(mut waits_s: Vec<f64>) -> Self {
        waits_s.sort_unstable_by(f64::total_cmp);
        let get_percentile = |percent: usize| waits_s[(waits_s.len() * percent).div_ceil(100) - 1];
        Self { p50_s: get_percentile(50), p99_s: get_percentile(99) }
    }
}

/// Samples submissions evenly over `period`. `fleet` must have a WAN, so that all centers wait equally long.
pub(crate) fn measure_waits(
    fleet: &Fleet,
    passes: &[Pass],
    period: &Range<MissionTime>,
    miss_probability: f64,
) -> WaitReport {
    let links = fleet.create_links(passes);
    let run_trials = |trial_count: usize, is_lost: &(dyn Fn(usize, &Link) -> bool + Sync)| {
        let waits_s = (0..trial_count).into_par_iter().flat_map_iter(|trial| {
            let remaining: Vec<Link> = links.iter().filter(|link| !is_lost(trial, link)).copied().collect();
            compute_waits(fleet, &remaining, period)
        });
        WaitPercentiles::from_waits(waits_s.collect())
    };
    let satellite_count = fleet.get_satellites().len();
    let dead_trial_count = satellite_count.min(TRIAL_COUNT);
    let waits_s = compute_waits(fleet, &links, period);
    let crosslink_count = passes.iter().filter(|pass| pass.is_crosslink()).count();
    WaitReport {
        ground_pass_count: passes.len() - crosslink_count,
        crosslink_count,
        samples: list_submission_times(period).map(MissionTime::to_fractional_seconds).zip(waits_s.clone()).collect(),
        as_planned: WaitPercentiles::from_waits(waits_s),
        with_misses: run_trials(TRIAL_COUNT, &|trial, link| link.is_missed(trial as u64, miss_probability)),
        with_dead_satellite: run_trials(dead_trial_count, &|trial, link| {
            link.nodes.contains(&((trial * satellite_count / dead_trial_count) as u16))
        }),
    }
}

fn list_submission_times(period: &Range<MissionTime>) -> impl Iterator<Item = MissionTime> {
    let length_ms = period.end.get_ms_since(period.start);
    (0..SUBMISSION_COUNT).map(move |index| period.start.add_ms(length_ms * (2 * index + 1) / (2 * SUBMISSION_COUNT)))
}

/// Returns the seconds from each sampled submission to its root proof.
pub(crate) fn compute_waits(fleet: &Fleet, links: &[Link], period: &Range<MissionTime>) -> Vec<f64> {
    let (mut flood, votes, mut remaining) = (Flood::new(fleet), CastVotes::default(), links);
    let mut waits_s = Vec::new();
    for start in list_submission_times(period) {
        remaining = &remaining[remaining.iter().take_while(|link| link.end <= start).count()..];
        let origin = Origin { start, center: fleet.get_centers()[0], target: None, votes: &votes };
        waits_s.push(match flood.replay_command(&origin, remaining.iter().copied()).root_final {
            MissionTime::MAX => f64::INFINITY,
            time => time.get_ms_since(start) as f64 / 1000.0,
        });
    }
    waits_s
}
