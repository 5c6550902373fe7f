//! Simulated annealing of a few hours of a running fleet's plan.

use super::budget::Limits;
use super::wait_cost::{Terms, WaitCost};
use crate::search::{Mover, Schedule, Slot};
use rand::RngExt;
use rand::rngs::SmallRng;

/// The share of the moves that book an uplink for an open command.
const COMMAND_MOVE_PERCENT: u32 = 20;

/// The cost of a schedule.
pub(super) struct Objective {
    pub limits: Limits,
    pub waits: WaitCost,
    /// Per slot, the cost of its booking or cancellation.
    pub change_costs: Vec<f64>,
    /// The cost of two passes that are close together at one station.
    pub crowding_cost: f64,
    pub max_booking_count: usize,
}

pub(super) struct Annealer<'a> {
    pub schedule: Schedule<'a>,
    pub objective: Objective,
    random: SmallRng,
    /// The bookings at the start that may be cancelled, by index.
    initial_slots: Vec<Slot>,
    /// The number of new bookings.
    booking_count: i32,
    /// The sum of [`Objective::change_costs`] over the new bookings and the cancellations.
    change_cost: f64,
    /// The sum of [`Schedule::compute_crowding_change`] since the start.
    crowding_change: i32,
}

impl<'a> Annealer<'a> {
    pub fn new(schedule: Schedule<'a>, objective: Objective, random: SmallRng) -> Self {
        let mut initial_slots =
            Vec::from_iter(schedule.list_slots().filter(|slot| !schedule.problem.is_fixed(slot)).copied());
        initial_slots.sort_unstable_by_key(|slot| slot.index);
        Self { schedule, objective, random, initial_slots, booking_count: 0, change_cost: 0.0, crowding_change: 0 }
    }

    pub fn compute_cost(&self) -> f64 {
        self.compute_booking_cost() + self.objective.waits.get_total()
    }

    /// Computes the cost of the waits anew, with `terms`.
    pub fn replace_terms(mut self, terms: Terms) -> Self {
        self.objective.waits = self.objective.waits.replace_terms(terms, &self.schedule);
        self
    }

    /// Returns whether the moves have kept the cost equal to that of a new computation.
    pub fn has_exact_cost(self) -> bool {
        let (cost, terms) = (self.objective.waits.get_total(), self.objective.waits.model.terms);
        (self.replace_terms(terms).objective.waits.get_total() - cost).abs() < 1e-3
    }

    /// Cools geometrically from the first of `temperatures` to the second.
    pub fn run_moves(&mut self, move_count: u64, [first, last]: [f64; 2]) {
        let cooling_factor = (last / first).powf((move_count as f64).recip());
        let mut temperature = first;
        let mut cost = self.compute_cost();
        for _ in 0..move_count {
            temperature *= cooling_factor;
            if self.make_move().is_none() || self.schedule.has_long_interval() {
                self.schedule.revert_changes();
                continue;
            }
            let max_cost = cost - temperature * self.random.random::<f64>().ln();
            cost = self.finish_move(max_cost).unwrap_or(cost);
        }
    }

    /// Restores each cancelled booking whose cancellation gains less than it costs. Random moves miss most of those in a
    /// large fleet.
    pub fn restore_bookings(&mut self) {
        let mut cost = self.compute_cost();
        for slot in self.initial_slots.clone() {
            if self.schedule.is_free(&slot) {
                self.schedule.book_slot(slot);
                cost = self.finish_move(cost).unwrap_or(cost);
            }
        }
    }

    /// Commits the open transaction and returns the new cost, or reverts it if that exceeds `max_cost`.
    fn finish_move(&mut self, max_cost: f64) -> Option<f64> {
        self.count_changes(1);
        let cost = self.compute_cost_below(max_cost);
        if cost.is_some() {
            self.objective.waits.commit_changes();
            self.schedule.commit_changes();
        } else {
            self.count_changes(-1);
            self.objective.waits.revert_changes();
            self.schedule.revert_changes();
        }
        cost
    }

    fn make_move(&mut self) -> Option<()> {
        let waits = &self.objective.waits;
        let command_count = waits.model.commands.len();
        let is_for_command = command_count > 0 && self.random.random_ratio(COMMAND_MOVE_PERCENT, 100);
        let index = is_for_command.then(|| self.random.random_range(0..command_count));
        let mut mover = Mover { schedule: &mut self.schedule, random: &mut self.random };
        let Some(index) = index else { return mover.make_rebooking_move(&self.initial_slots) };
        mover.add_uplink(waits.model.commands[index].target, (waits.get_proof_time_s(index) * 1000.0) as u32)
    }

    /// `direction` is 1 to count the open transaction, and -1 to undo that.
    fn count_changes(&mut self, direction: i8) {
        let changes = self.schedule.get_changes();
        self.objective.limits.apply_changes(self.schedule.problem, changes, direction);
        self.crowding_change += i32::from(direction) * self.schedule.compute_crowding_change();
        for (slot, sign) in changes {
            let cost = f64::from(sign * direction) * self.objective.change_costs[slot.index as usize];
            if self.initial_slots.binary_search_by_key(&slot.index, |initial| initial.index).is_ok() {
                self.change_cost -= cost;
            } else {
                self.change_cost += cost;
                self.booking_count += i32::from(sign * direction);
            }
        }
    }

    fn compute_cost_below(&mut self, max_cost: f64) -> Option<f64> {
        let booking_cost = self.compute_booking_cost();
        if booking_cost > max_cost || self.booking_count as usize > self.objective.max_booking_count {
            return None;
        }
        let cost = booking_cost + self.objective.waits.apply_changes(&self.schedule)?;
        (cost <= max_cost).then_some(cost)
    }

    fn compute_booking_cost(&self) -> f64 {
        self.objective.limits.compute_cost()
            + self.change_cost
            + self.objective.crowding_cost * f64::from(self.crowding_change)
    }
}
