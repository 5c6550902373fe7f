//! One chain of simulated annealing.
//!
//! Radio conflicts, fixed passes and the longest interval are hard constraints. Pass counts have a price and a
//! penalty instead (an augmented Lagrangian), because a crosslink can hardly move while every radio is at its budget.
//! The penalty grows until the counts are met.

use super::coverage::Coverage;
use super::moves::Mover;
use super::schedule::Schedule;
use super::tune;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

#[derive(Clone)]
pub(super) struct Chain<'a> {
    pub schedule: Schedule<'a>,
    pub coverages: Vec<Coverage>,
    /// Per satellite radio, the cost of one pass.
    prices: Vec<f64>,
    pub random: SmallRng,
    t: [f64; 7],
    pub trials: Option<super::trials::Trials>,
    tw: f64,
    alpha: f64,
    slack: f64,
    pub stats: [u64; 3],
}

impl<'a> Chain<'a> {
    pub fn new(schedule: Schedule<'a>, coverages: Vec<Coverage>, seed: u64) -> Self {
        let prices = vec![0.0; 2 * usize::from(schedule.problem.satellite_count)];
        let t = [
            tune("T0", 60.0),
            tune("T1", 4.0),
            tune("K0", 20.0),
            tune("K1", 40.0),
            tune("ETA", 0.01),
            tune("KP", 0.8),
            tune("KE", 5.0),
        ];
        Self {
            schedule,
            coverages,
            prices,
            random: SmallRng::seed_from_u64(seed),
            t,
            stats: [0; 3],
            trials: None,
            tw: 0.0,
            alpha: tune("AL", 0.3),
            slack: tune("SLACK", 40.),
        }
    }

    pub fn calibrate_targets(&mut self) {
        let exchanges = self.schedule.list_exchanges();
        for coverage in &mut self.coverages {
            coverage.calibrate_target(&exchanges);
        }
        if let Some(trials) = &mut self.trials {
            trials.draw_trials(&self.schedule, &mut self.random);
            let (mut a, mut b) = (0.0, 0.0);
            for e in exchanges.iter().step_by(5) {
                let e = [super::coverage::Exchange { sign: -1, ..*e }];
                for c in &mut self.coverages {
                    a += c.apply_exchanges(&e);
                    c.revert_exchanges(&e);
                }
                b += trials.apply_exchanges(&e);
                trials.revert_exchanges(&e);
            }
            self.tw = a / b;
        }
    }

    /// Tries `move_count` moves at `progress`, which runs from 0 to 1 over the search.
    pub fn run_batch(&mut self, progress: f64, move_count: u64) {
        let t = self.t;
        let temperature = t[0] * (t[1] / t[0]).powf(progress);
        let penalty = t[2] * (t[3] / t[2]).powf(progress);
        let step = t[4] * penalty;
        let penalty = penalty * (t[6] * ((progress - t[5]) / (1.0 - t[5])).max(0.0)).exp();
        if let Some(trials) = &mut self.trials {
            trials.draw_trials(&self.schedule, &mut self.random);
        }
        for _ in 0..move_count {
            self.try_move(temperature, penalty);
        }
        let problem = self.schedule.problem;
        for (price, radio) in self.prices.iter_mut().zip(0..) {
            *price +=
                step * (self.schedule.get_bookings(radio).len() as f64 - problem.get_limits(radio).pass_count as f64);
            if radio >= problem.satellite_count {
                *price = price.max(0.0);
            }
        }
    }

    fn try_move(&mut self, temperature: f64, penalty: f64) {
        self.stats[0] += 1;
        let outcome = Mover { schedule: &mut self.schedule, random: &mut self.random }.make_random_move();
        if outcome.is_none() || self.schedule.has_long_interval() {
            return self.schedule.revert_changes();
        }
        let budget = self.compute_budget_change(penalty);
        let mut cost_change = budget;
        let exchanges = self.schedule.get_changed_exchanges();
        for coverage in &mut self.coverages {
            cost_change += coverage.apply_exchanges(exchanges);
        }
        let threshold = -temperature * self.random.random::<f64>().ln();
        if let Some(trials) = &mut self.trials
            && cost_change < threshold + self.slack
        {
            self.stats[1] += 1;
            trials.inherit_patterns(self.schedule.get_changes(), &mut self.random);
            cost_change = budget
                + self.alpha * (cost_change - budget)
                + (1.0 - self.alpha) * self.tw * trials.apply_exchanges(exchanges);
            if cost_change > threshold {
                trials.revert_exchanges(exchanges);
            }
        }
        if cost_change <= threshold {
            self.stats[2] += 1;
            return self.schedule.commit_changes();
        }
        for coverage in &mut self.coverages {
            coverage.revert_exchanges(exchanges);
        }
        self.schedule.revert_changes();
    }

    fn compute_budget_change(&self, penalty: f64) -> f64 {
        let (problem, changes) = (self.schedule.problem, self.schedule.get_changes());
        let mut total = 0.0;
        for (index, (slot, _)) in changes.iter().enumerate() {
            for radio in slot.radios {
                let Some(&price) = self.prices.get(usize::from(radio)) else { continue };
                if changes[..index].iter().any(|(slot, _)| slot.radios.contains(&radio)) {
                    continue;
                }
                let signs = changes[index..].iter().map(|(slot, sign)| sign * i8::from(slot.radios.contains(&radio)));
                let excess =
                    self.schedule.get_bookings(radio).len() as f64 - problem.get_limits(radio).pass_count as f64;
                // A crosslink radio may stay below its budget, so its cost is constant below the minimum.
                let min_excess = if radio < problem.satellite_count { f64::MIN } else { -price / (2.0 * penalty) };
                let compute_cost = |excess: f64| excess.max(min_excess) * (price + penalty * excess.max(min_excess));
                total += compute_cost(excess) - compute_cost(excess - f64::from(signs.sum::<i8>()));
            }
        }
        total
    }
}
