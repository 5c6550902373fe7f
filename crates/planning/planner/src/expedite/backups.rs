//! Adds passes that gain nothing as planned, but keep the command on time when other passes are missed.

use super::search::{Search, Selection, remove_candidate};
use itertools::Itertools;
use orbital_protocol::MissionTime;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

const TRIAL_COUNT: u64 = 400;
/// One step compares at most this many passes, among them all passes of the target.
const MAX_COMPARED_COUNT: usize = 128;
/// A backup pass must reduce the mean cost by this many seconds.
const MIN_GAIN_S: f64 = 60.0;
/// The cost of a missed deadline, so that a backup pass is worth booking for a third of a percent.
const LATE_COST_S: f64 = 300.0 * MIN_GAIN_S;

/// A selection with its results over all trials.
struct Assessment {
    selection: Selection,
    mean_cost_s: f64,
    timely_share: f64,
    last_arrival: MissionTime,
}

impl Search<'_> {
    pub fn reduce_mean_arrival(&self, selection: Selection) -> Selection {
        self.add_backups(selection, MissionTime::MAX, |_| false).selection
    }

    /// Adds backups to each of `selections` until it arrives by `latest_arrival` with the requested confidence, and
    /// removes the passes that it then does not need. Returns the smallest result, or the likeliest if none suffices.
    pub fn meet_confidence(&self, selections: [Selection; 2], latest_arrival: MissionTime) -> Selection {
        // The search favors selections that are lucky in its trials, so it aims two standard errors higher.
        let confidence = self.options.confidence;
        let min_share = (confidence + 2.0 * (confidence * (1.0 - confidence) / TRIAL_COUNT as f64).sqrt()).min(1.0);
        let is_sufficient = |assessment: &Assessment| assessment.timely_share >= min_share;
        let results = selections.map(|selection| {
            let mut current = self.add_backups(selection, latest_arrival, is_sufficient);
            loop {
                let smaller = (current.selection.par_iter())
                    .map(|&removed| remove_candidate(&current.selection, removed))
                    .filter(|selection| self.replay_selection(selection).on_board <= latest_arrival);
                match self.find_cheapest_selection(smaller, latest_arrival).filter(is_sufficient) {
                    Some(assessment) => current = assessment,
                    None => return current,
                }
            }
        });
        let compare_results = |first: &Assessment, second: &Assessment| {
            let by_share = second.timely_share.min(min_share).total_cmp(&first.timely_share.min(min_share));
            by_share.then(first.selection.len().cmp(&second.selection.len()))
        };
        results.into_iter().min_by(compare_results).expect("there are two results").selection
    }

    fn add_backups(
        &self,
        selection: Selection,
        latest_arrival: MissionTime,
        is_sufficient: impl Fn(&Assessment) -> bool,
    ) -> Assessment {
        let mut current = self.assess_selection(selection, latest_arrival);
        let mut random = SmallRng::seed_from_u64(0);
        while self.options.miss_probability > 0.0
            && current.selection.len() < self.options.max_pass_count
            && !is_sufficient(&current)
        {
            let mut free: Vec<usize> = (0..self.count_candidates_until(current.last_arrival.min(latest_arrival)))
                .filter(|&candidate| !current.selection.iter().any(|&other| self.has_conflict(candidate, other)))
                .collect();
            free.shuffle(&mut random);
            free.sort_by_key(|&candidate| self.candidates[candidate].0.satellite != self.command.target);
            free.truncate(MAX_COMPARED_COUNT);
            let larger = free.par_iter().map(|&added| current.selection.iter().copied().merge([added]).collect());
            match self.find_cheapest_selection(larger, latest_arrival) {
                Some(best) if best.mean_cost_s + MIN_GAIN_S <= current.mean_cost_s => current = best,
                _ => break,
            }
        }
        current
    }

    fn find_cheapest_selection(
        &self,
        selections: impl ParallelIterator<Item = Selection>,
        latest_arrival: MissionTime,
    ) -> Option<Assessment> {
        let assessments = selections.map(|selection| self.assess_selection(selection, latest_arrival));
        assessments.min_by(|first, second| first.mean_cost_s.total_cmp(&second.mean_cost_s))
    }

    fn assess_selection(&self, selection: Selection, latest_arrival: MissionTime) -> Assessment {
        let trials = self.run_trials(&selection, 0..TRIAL_COUNT);
        let arrivals = trials.iter().map(|trial| trial.on_board);
        let timely_share = arrivals.clone().filter(|&time| time <= latest_arrival).count() as f64 / TRIAL_COUNT as f64;
        let mean_wait_ms = arrivals.clone().map(|time| self.get_wait_ms(time)).sum::<u64>() / TRIAL_COUNT;
        Assessment {
            selection,
            mean_cost_s: mean_wait_ms as f64 / 1000.0 + (1.0 - timely_share) * LATE_COST_S,
            timely_share,
            last_arrival: arrivals.filter(|&time| time != MissionTime::MAX).max().unwrap_or_default(),
        }
    }
}
