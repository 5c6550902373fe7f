//! Simulated annealing of a few hours of a running fleet's plan.

use super::budget::Limits;
use super::command_cost::CommandCost;
use super::wait_cost::WaitCost;
use crate::search::{Exchange, Mover, Schedule, Slot};
use rand::RngExt;
use rand::rngs::SmallRng;

/// A satellite has received a plan change this long after the start of an exchange. Changes go after all other data.
const PLAN_TRANSFER_MS: u32 = 120_000;

/// The cost of a schedule.
pub(super) struct Objective {
    pub limits: Limits,
    /// `None`: only the open commands count.
    pub waits: Option<WaitCost>,
    pub commands: CommandCost,
    /// Per satellite.
    pub is_voter: Vec<bool>,
    /// Per slot, when its plan change is logged. `None`: its satellites are known to have it.
    pub announcement_times_ms: Vec<Option<u32>>,
    /// Exchanges that are assumed to follow the period, so that every wait ends.
    pub continuation: Vec<Exchange>,
    /// The cost of one booking or cancellation.
    pub change_cost: f64,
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
    /// The numbers of new bookings and of cancellations.
    change_counts: [i32; 2],
    /// The sum of [`Schedule::compute_crowding_change`] since the start.
    crowding_change: i32,
    /// The exchanges of the committed schedule, of the open transaction, and those of the latter that occur.
    exchanges: Vec<Exchange>,
    changed_exchanges: Vec<Exchange>,
    usable_exchanges: Vec<Exchange>,
    /// Per satellite, its last two exchanges during a scan, as their starts and ends.
    recent_exchanges: Vec<[[u32; 2]; 2]>,
}

fn get_sort_key(exchange: &Exchange) -> (u32, u16, Option<u32>) {
    (exchange.start_ms, exchange.satellite, exchange.crosslink)
}

impl<'a> Annealer<'a> {
    pub fn new(schedule: Schedule<'a>, objective: Objective, random: SmallRng) -> Self {
        let mut initial_slots =
            Vec::from_iter(schedule.list_slots().filter(|slot| !schedule.problem.is_fixed(slot)).copied());
        initial_slots.sort_unstable_by_key(|slot| slot.index);
        let mut exchanges = schedule.list_exchanges();
        exchanges.sort_unstable_by_key(get_sort_key);
        Self {
            recent_exchanges: vec![Default::default(); objective.is_voter.len()],
            schedule,
            objective,
            random,
            initial_slots,
            change_counts: [0; 2],
            crowding_change: 0,
            exchanges,
            changed_exchanges: Vec::new(),
            usable_exchanges: Vec::new(),
        }
    }

    pub fn compute_cost(&mut self) -> f64 {
        self.compute_booking_cost() + self.compute_exchange_cost()
    }

    /// Cools geometrically from the first of `temperatures` to the second.
    pub fn run_moves(&mut self, move_count: u64, [first, last]: [f64; 2]) {
        let cooling_factor = (last / first).powf((move_count as f64).recip());
        let mut temperature = first;
        let mut cost = self.compute_cost();
        for _ in 0..move_count {
            temperature *= cooling_factor;
            let mut mover = Mover { schedule: &mut self.schedule, random: &mut self.random };
            if mover.make_rebooking_move(&self.initial_slots).is_none() || self.schedule.has_long_interval() {
                self.schedule.revert_changes();
                continue;
            }
            let max_cost = cost - temperature * self.random.random::<f64>().ln();
            self.count_changes(1);
            if let Some(changed_cost) = self.compute_cost_below(max_cost) {
                cost = changed_cost;
                std::mem::swap(&mut self.exchanges, &mut self.changed_exchanges);
                self.schedule.commit_changes();
            } else {
                self.count_changes(-1);
                self.schedule.revert_changes();
            }
        }
    }

    /// `direction` is 1 to count the open transaction, and -1 to undo that.
    fn count_changes(&mut self, direction: i8) {
        let changes = self.schedule.get_changes();
        self.objective.limits.apply_changes(self.schedule.problem, changes, direction);
        self.crowding_change += i32::from(direction) * self.schedule.compute_crowding_change();
        for (slot, sign) in changes {
            if self.initial_slots.binary_search_by_key(&slot.index, |initial| initial.index).is_ok() {
                self.change_counts[1] -= i32::from(sign * direction);
            } else {
                self.change_counts[0] += i32::from(sign * direction);
            }
        }
    }

    fn compute_cost_below(&mut self, max_cost: f64) -> Option<f64> {
        let booking_cost = self.compute_booking_cost();
        if booking_cost > max_cost || self.change_counts[0] as usize > self.objective.max_booking_count {
            return None;
        }
        let cost = booking_cost + self.compute_exchange_cost();
        (cost <= max_cost).then_some(cost)
    }

    fn compute_booking_cost(&self) -> f64 {
        let [booking_count, cancellation_count] = self.change_counts;
        self.objective.limits.compute_cost()
            + self.objective.change_cost * f64::from(booking_count + cancellation_count)
            + self.objective.crowding_cost * f64::from(self.crowding_change)
    }

    fn compute_exchange_cost(&mut self) -> f64 {
        self.changed_exchanges.clone_from(&self.exchanges);
        for exchange in self.schedule.get_changed_exchanges() {
            match self.changed_exchanges.binary_search_by_key(&get_sort_key(exchange), get_sort_key) {
                Ok(index) => drop(self.changed_exchanges.remove(index)),
                Err(index) => self.changed_exchanges.insert(index, *exchange),
            }
        }
        self.select_usable_exchanges();
        let Objective { waits, commands, is_voter, .. } = &mut self.objective;
        let wait_cost = waits.as_mut().map_or(0.0, |waits| waits.compute_cost(&self.usable_exchanges, is_voter));
        wait_cost + commands.compute_cost(&self.usable_exchanges, is_voter)
    }

    /// Leaves out each crosslink of which a satellite does not learn in an earlier exchange.
    fn select_usable_exchanges(&mut self) {
        let problem = self.schedule.problem;
        self.usable_exchanges.clear();
        self.recent_exchanges.fill(Default::default());
        for exchange in &self.changed_exchanges {
            if let Some(index) = exchange.crosslink
                && let Some(announced_ms) = self.objective.announcement_times_ms[index as usize]
            {
                let crosslink = &problem.slots[index as usize];
                let carries_change = |[start_ms, end_ms]: [u32; 2]| {
                    start_ms.max(announced_ms) + PLAN_TRANSFER_MS <= end_ms.min(crosslink.start_ms)
                };
                let is_informed = |radio: u16| {
                    self.recent_exchanges[usize::from(radio - problem.satellite_count)].into_iter().any(carries_change)
                };
                if !crosslink.radios.into_iter().all(is_informed) {
                    continue;
                }
            }
            let recent = &mut self.recent_exchanges[usize::from(exchange.satellite)];
            *recent = [[exchange.start_ms, exchange.end_ms], recent[0]];
            self.usable_exchanges.push(*exchange);
        }
        self.usable_exchanges.extend(&self.objective.continuation);
    }
}
