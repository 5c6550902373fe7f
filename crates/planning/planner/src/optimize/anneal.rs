//! One chain of simulated annealing.
//!
//! Radio conflicts, fixed passes and the longest interval are hard constraints. Pass counts have a price and a
//! penalty instead (an augmented Lagrangian), because a crosslink can hardly move while every radio is at its budget.
//! The penalty grows until the counts are met.

use super::coverage::{Coverage, Criterion};
use super::repair::repair_schedule;
use super::stability::{KeptBookings, MovedCounts};
use crate::search::{Mover, Problem, Schedule};
use crate::waits::WaitModel;
use orbital_contact_plan::Pass;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::time::{Duration, Instant};

/// The weights of the sweep as planned, under misses and without one station, and of the trip to the target. The best
/// ones depend on the fleet, so the chains take them in turn.
const WEIGHTS: [[f64; 4]; 4] = [[1.5, 1.0, 0.5, 1.0], [2.0, 0.5, 0.5, 0.5], [1.0, 1.0, 0.5, 1.0], [2.5, 1.0, 0.5, 1.0]];
/// Of more stations, only those with the most opportunities are assumed to fail. The others have a small share.
const MAX_LOST_STATION_COUNT: usize = 8;
/// The first and the last temperature, per unit of weight.
const TEMPERATURES: [f64; 2] = [27.0, 1.7];
/// The first and the last penalty for the square of a radio's excess passes, per unit of weight.
const PENALTIES: [f64; 2] = [11.0, 22.0];
/// From this progress on, the penalty also grows by [`FINAL_PENALTY_FACTOR`].
const FINAL_PHASE_START: f64 = 0.8;
const FINAL_PENALTY_FACTOR: f64 = 150.0;
/// One excess pass during the whole search would raise the radio's price by this many penalties.
const PRICE_RATE: f64 = 130.0;
/// A greater change in one batch, in penalties, makes the prices oscillate.
const MAX_PRICE_STEP: f64 = 0.3;
const CALIBRATION_INTERVAL: f64 = 0.01;

/// The search ends after `move_count` moves or at the time limit. It cools by whichever is further along.
pub(super) struct Effort {
    pub move_count: u64,
    pub start: Instant,
    pub time_limit: Duration,
}

pub(super) struct Chain<'a> {
    schedule: Schedule<'a>,
    coverages: Vec<Coverage>,
    kept: &'a KeptBookings,
    moved_counts: MovedCounts,
    total_weight: f64,
    /// Per satellite radio, the cost of one pass.
    prices: Vec<f64>,
    random: SmallRng,
}

impl<'a> Chain<'a> {
    pub fn new(
        problem: &'a Problem<'a>,
        baseline: &[Pass],
        kept: &'a KeptBookings,
        model: &WaitModel<'_>,
        index: usize,
        seed: u64,
    ) -> Self {
        let satellite_count = usize::from(problem.satellite_count);
        let quorum_size = model.fleet.quorum_size;
        let weights @ [planned_weight, miss_weight, outage_weight, trip_weight] = WEIGHTS[index % WEIGHTS.len()];
        let lost_antennas = Vec::from_iter(problem.list_antennas().into_iter().take(MAX_LOST_STATION_COUNT).map(Some));
        // Any satellite can be the target, so the trip is a sweep of nearly all of them.
        let trip_size = satellite_count - satellite_count / 16;
        let terms: [(Criterion, f64, &[Option<u16>]); 4] = [
            (Criterion::create_as_planned(satellite_count, quorum_size), planned_weight, &[None]),
            (Criterion::create_with_misses(satellite_count, quorum_size, model.miss_probability), miss_weight, &[None]),
            (Criterion::create_with_lost_station(satellite_count, quorum_size), outage_weight, &lost_antennas),
            (Criterion::create_as_planned(satellite_count, trip_size), trip_weight, &[None]),
        ];
        let mut last_submit_ms = model.submissions.end.get_ms_since(model.submissions.start) as u32;
        if !model.fleet.has_witness_votes {
            // A coverage measures one sweep, and the last command needs a second one.
            last_submit_ms = last_submit_ms.midpoint(problem.duration_ms);
        }
        let create_coverage =
            |(criterion, weight, cases)| Coverage::new(criterion, weight, cases, satellite_count, last_submit_ms);
        Self {
            schedule: Schedule::new(problem, baseline),
            coverages: terms.map(create_coverage).into(),
            kept,
            moved_counts: MovedCounts::default(),
            total_weight: weights.iter().sum(),
            prices: vec![0.0; 2 * satellite_count],
            random: SmallRng::seed_from_u64(seed.rotate_left(32) ^ index as u64),
        }
    }

    /// Returns the passes of the last schedule. The caller checks that it is feasible.
    pub fn run_search(&mut self, effort: &Effort, report_progress: &dyn Fn(f64)) -> Vec<Pass> {
        repair_schedule(&mut self.schedule, &mut self.random);
        self.moved_counts = self.kept.count_moved_passes(&self.schedule);
        let batch_size = 2 * self.schedule.list_slots().count().max(1) as u64;
        let mut progress = 0.0;
        let mut next_calibration = 0.0;
        let mut move_count = 0;
        while progress < 1.0 {
            if progress >= next_calibration {
                next_calibration = progress + CALIBRATION_INTERVAL;
                report_progress(progress);
                self.calibrate_targets();
            }
            move_count += batch_size;
            let time_share = effort.start.elapsed().div_duration_f64(effort.time_limit);
            let next_progress = (move_count as f64 / effort.move_count as f64).max(time_share);
            self.run_batch(batch_size, progress, next_progress - progress);
            progress = next_progress;
        }
        repair_schedule(&mut self.schedule, &mut self.random);
        report_progress(1.0);
        self.schedule.list_passes()
    }

    fn calibrate_targets(&mut self) {
        let exchanges = self.schedule.list_exchanges();
        self.coverages.iter_mut().for_each(|coverage| coverage.calibrate_target(&exchanges));
    }

    fn run_batch(&mut self, move_count: u64, progress: f64, progress_step: f64) {
        let [temperature, penalty] =
            [TEMPERATURES, PENALTIES].map(|[first, last]| self.total_weight * first * (last / first).powf(progress));
        let final_progress = ((progress - FINAL_PHASE_START) / (1.0 - FINAL_PHASE_START)).max(0.0);
        let raised_penalty = penalty * FINAL_PENALTY_FACTOR.powf(final_progress);
        for _ in 0..move_count {
            self.try_move(temperature, raised_penalty);
        }
        let price_step = penalty * (PRICE_RATE * progress_step).min(MAX_PRICE_STEP);
        for (price, radio) in self.prices.iter_mut().zip(0..) {
            *price += price_step * self.schedule.count_excess_passes(radio);
            if radio >= self.schedule.problem.satellite_count {
                *price = price.max(0.0);
            }
        }
    }

    fn try_move(&mut self, temperature: f64, penalty: f64) {
        let outcome = Mover { schedule: &mut self.schedule, random: &mut self.random }.make_random_move();
        if outcome.is_none() || self.schedule.has_long_interval() {
            return self.schedule.revert_changes();
        }
        let Some(moved_counts) = self.kept.check_changes(&self.schedule, self.moved_counts) else {
            return self.schedule.revert_changes();
        };
        let mut cost_change = self.compute_budget_change(penalty);
        let exchanges = self.schedule.get_changed_exchanges();
        for coverage in &mut self.coverages {
            cost_change += coverage.apply_exchanges(exchanges);
        }
        if cost_change <= -temperature * self.random.random::<f64>().ln() {
            self.moved_counts = moved_counts;
            return self.schedule.commit_changes();
        }
        for coverage in &mut self.coverages {
            coverage.revert_exchanges(exchanges);
        }
        self.schedule.revert_changes();
    }

    fn compute_budget_change(&self, penalty: f64) -> f64 {
        let problem = self.schedule.problem;
        let changes = self.schedule.get_changes();
        let mut total = 0.0;
        for (index, (slot, _)) in changes.iter().enumerate() {
            for radio in slot.radios {
                let Some(&price) = self.prices.get(usize::from(radio)) else { continue };
                if changes[..index].iter().any(|(slot, _)| slot.radios.contains(&radio)) {
                    continue;
                }
                let signs = changes[index..].iter().map(|(slot, sign)| sign * i8::from(slot.radios.contains(&radio)));
                let excess = self.schedule.count_excess_passes(radio);
                // A crosslink radio may stay below its budget, so its cost is constant below the minimum.
                let min_excess = if radio < problem.satellite_count { f64::MIN } else { -price / (2.0 * penalty) };
                let compute_cost = |excess: f64| excess.max(min_excess) * (price + penalty * excess.max(min_excess));
                total += compute_cost(excess) - compute_cost(excess - f64::from(signs.sum::<i8>()));
            }
        }
        total
    }
}
