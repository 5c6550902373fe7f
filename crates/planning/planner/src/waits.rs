//! The wait for root finality that a schedule allows: as planned, with missed passes, and without one node.

use crate::fleet::{Fleet, Link};
use crate::flood::{CastVotes, Flood, Origin};
use orbital_contact_plan::Pass;
use orbital_protocol::{MissionTime, NodeId};
use rayon::prelude::*;
use serde::Serialize;
use std::ops::Range;

const SUBMISSION_COUNT: u64 = 1000;
/// The longest kinds of wait count only for these first submissions, because those of the last ones outlast the plan.
const EARLY_SUBMISSION_COUNT: usize = 750;
/// The trials with misses cover about this many passes in all. A large fleet needs few, because its misses average out.
const TRIAL_PASS_COUNT: usize = 400_000;
const MAX_MISS_TRIAL_COUNT: usize = 400;
const MAX_DEAD_TRIAL_COUNT: usize = 32;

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
    /// The percentiles of all trials together, each with one station lost, other passes missed and none rebooked.
    pub with_lost_station: WaitPercentiles,
    /// The wait as planned until the target satellite has the command.
    pub on_board: WaitPercentiles,
    /// The submission time and the wait as planned, both in seconds, of each sample.
    #[serde(skip)]
    pub samples: Vec<(f64, f64)>,
}

impl WaitPercentiles {
    fn from_waits(mut waits_s: Vec<f64>) -> Self {
        waits_s.sort_unstable_by(f64::total_cmp);
        let get_percentile = |percent: usize| waits_s[(waits_s.len() * percent).div_ceil(100) - 1];
        Self { p50_s: get_percentile(50), p99_s: get_percentile(99) }
    }
}

/// Samples submissions evenly over a period. `fleet` must have a WAN, so that all centers wait equally long.
pub(crate) struct WaitModel<'a> {
    pub fleet: &'a Fleet,
    pub submissions: Range<MissionTime>,
    pub miss_probability: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Milestone {
    RootFinal,
    OnBoard,
}

impl WaitModel<'_> {
    pub fn measure_waits(&self, passes: &[Pass]) -> WaitReport {
        let links = self.fleet.create_links(passes);
        let satellite_count = self.fleet.get_satellites().len();
        let dead_trial_count = satellite_count.min(MAX_DEAD_TRIAL_COUNT);
        let waits_s: Vec<f64> = self.list_waits(&links, Milestone::RootFinal);
        let crosslink_count = passes.iter().filter(|pass| pass.is_crosslink()).count();
        WaitReport {
            ground_pass_count: passes.len() - crosslink_count,
            crosslink_count,
            samples: self
                .list_submission_times()
                .map(MissionTime::to_fractional_seconds)
                .zip(waits_s.clone())
                .collect(),
            on_board: WaitPercentiles::from_waits(
                self.list_waits(&links, Milestone::OnBoard)[..EARLY_SUBMISSION_COUNT].to_vec(),
            ),
            as_planned: WaitPercentiles::from_waits(waits_s),
            with_misses: self.measure_waits_with_misses(&links),
            with_lost_station: self.measure_waits_with_lost_station(passes),
            with_dead_satellite: self.run_trials(&links, dead_trial_count, |trial, link| {
                link.nodes.contains(&((trial * satellite_count / dead_trial_count) as u16))
            }),
        }
    }

    pub fn measure_planned_waits(&self, links: &[Link]) -> WaitPercentiles {
        WaitPercentiles::from_waits(self.list_waits(links, Milestone::RootFinal))
    }

    pub fn measure_waits_with_misses(&self, links: &[Link]) -> WaitPercentiles {
        let trial_count = compute_trial_count(links.len());
        self.run_trials(links, trial_count, |trial, link| link.is_missed(trial as u64, self.miss_probability))
    }

    fn measure_waits_with_lost_station(&self, passes: &[Pass]) -> WaitPercentiles {
        let centers = self.fleet.get_centers();
        let trial_count = compute_trial_count(passes.len()).next_multiple_of(centers.len());
        let waits_s = (0..trial_count).into_par_iter().flat_map_iter(|trial| {
            let remaining =
                Vec::from_iter(passes.iter().filter(|pass| pass.peer != centers[trial % centers.len()]).copied());
            let mut links = self.fleet.create_links(&remaining);
            links.retain(|link| !link.is_missed(trial as u64, self.miss_probability));
            self.list_waits(&links, Milestone::RootFinal).into_iter().take(EARLY_SUBMISSION_COUNT)
        });
        WaitPercentiles::from_waits(waits_s.collect())
    }

    fn run_trials(
        &self,
        links: &[Link],
        trial_count: usize,
        is_lost: impl Fn(usize, &Link) -> bool + Sync,
    ) -> WaitPercentiles {
        let waits_s = (0..trial_count).into_par_iter().flat_map_iter(|trial| {
            let remaining: Vec<Link> = links.iter().filter(|link| !is_lost(trial, link)).copied().collect();
            self.list_waits(&remaining, Milestone::RootFinal)
        });
        WaitPercentiles::from_waits(waits_s.collect())
    }

    fn list_submission_times(&self) -> impl Iterator<Item = MissionTime> {
        let Range { start, end } = self.submissions;
        (0..SUBMISSION_COUNT)
            .map(move |index| start.add_ms(end.get_ms_since(start) * (2 * index + 1) / (2 * SUBMISSION_COUNT)))
    }

    /// Returns the seconds from each sampled submission to `milestone`. The satellites are the targets in turn.
    fn list_waits(&self, links: &[Link], milestone: Milestone) -> Vec<f64> {
        let votes = CastVotes::default();
        let mut flood = Flood::new(self.fleet);
        let mut remaining = links;
        let compute_wait = |(start, &target): (MissionTime, &NodeId)| {
            remaining = &remaining[remaining.iter().take_while(|link| link.end <= start).count()..];
            let target = (milestone == Milestone::OnBoard).then_some(target);
            let origin =
                Origin { start, center: self.fleet.get_centers()[0], target, votes: &votes, plan_change_time: None };
            let arrival = flood.replay_command(&origin, remaining.iter().copied());
            let time = if target.is_some() { arrival.on_board } else { arrival.root_final };
            if time == MissionTime::MAX { f64::INFINITY } else { time.get_ms_since(start) as f64 / 1000.0 }
        };
        self.list_submission_times().zip(self.fleet.get_satellites().iter().cycle()).map(compute_wait).collect()
    }
}

fn compute_trial_count(pass_count: usize) -> usize {
    TRIAL_PASS_COUNT.div_ceil(pass_count.max(1)).min(MAX_MISS_TRIAL_COUNT)
}
