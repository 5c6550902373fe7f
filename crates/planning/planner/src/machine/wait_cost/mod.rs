//! The waits that a schedule causes, as one number that a move updates without a scan of the schedule.
//!
//! Each group of open commands has a [`Sweep`], and so has each point of a grid of possible submissions. A move changes
//! the uplinks of a few satellites. That edits one vote in some sweeps, and the second leg of those satellites' commands.
//! A pass has a price of about 10.

mod delivery;
mod model;
mod sweep;
mod uplinks;

pub(super) use delivery::{CommandModel, LATE_COST, Proof};
pub(super) use model::{CostModel, IdealWaits, Terms, VoteGroup};
pub(super) use uplinks::{LinkModel, convert_to_seconds};

use crate::search::Schedule;
use delivery::DeliveryCost;
use sweep::{MAX_EDIT_COUNT, OUTCOME_COUNT, Outcomes, Sweep};
use uplinks::{Uplink, find_vote};

/// The cost of each vote that a command lacks at its target's last uplink in time.
const LATE_VOTE_COST: f32 = 4.0;
/// The weight of an open command's wait for its proof.
const COMMAND_WEIGHT: f32 = 45.0;
/// The weight of the possible submissions between two passes.
const GRID_WEIGHT: f32 = 4.5;
/// The weight of the possible commands' second legs, which keeps each satellite's exchanges evenly spaced.
const GAP_WEIGHT: f32 = 0.5;

/// A value, and the one that it had before the open transaction if that has changed it.
#[derive(Default)]
struct Versions<Value> {
    current: Value,
    saved: Value,
}

impl<Value> Versions<Value> {
    fn swap_versions(&mut self) {
        std::mem::swap(&mut self.current, &mut self.saved);
    }
}

struct PricedSweep {
    sweep: Sweep,
    cost: Versions<f32>,
    is_changed: bool,
}

pub(super) struct WaitCost {
    pub model: CostModel,
    total: Versions<f64>,
    /// Those of the grid, and then those of the groups.
    sweeps: Vec<PricedSweep>,
    grid_count: usize,
    /// Per satellite.
    uplinks: Vec<Versions<Vec<Uplink>>>,
    /// Per command.
    deliveries: Vec<Versions<DeliveryCost>>,
    commands_by_target: Vec<Vec<usize>>,
    commands_by_group: Vec<Vec<usize>>,
    /// What the open transaction has changed.
    changed_satellites: Vec<u16>,
    changed_sweeps: Vec<usize>,
    /// The sweep, and the old and the new time of a vote.
    vote_edits: Vec<(usize, f32, f32)>,
}

/// Returns the cost of a wait for a proof that is `ratio` times the usual one. A high power makes the search work on the
/// longest waits, and the linear end keeps one command from taking every pass.
#[inline(always)]
fn compute_proof_cost(ratio: f32) -> f32 {
    const EXPONENT: i32 = 36;
    const MAX_CONVEX_RATIO: f32 = 1.1;
    let convex = ratio.clamp(0.25, MAX_CONVEX_RATIO);
    convex.powi(EXPONENT) * (convex / (EXPONENT + 1) as f32 + (ratio - convex))
}

/// Returns the integral from 0 to `ratio` of the same kind of cost, with the exponent 7 up to the ratio 1.6.
fn integrate_on_board_cost(ratio: f32) -> f32 {
    let convex = ratio.clamp(0.1, 1.6);
    let excess = ratio - convex;
    convex.powi(7) * (convex * convex / 72.0 + excess * (convex / 8.0 + excess / 2.0))
}

impl WaitCost {
    pub fn new(model: CostModel, schedule: &Schedule<'_>) -> Self {
        let mut commands_by_target = vec![Vec::new(); model.is_voter.len()];
        let mut commands_by_group = vec![Vec::new(); model.groups.len()];
        for (index, command) in model.commands.iter().enumerate() {
            commands_by_target[usize::from(command.target)].push(index);
            if let Proof::Pending(group) = command.proof {
                commands_by_group[group].push(index);
            }
        }
        let mut cost = Self {
            total: Versions::default(),
            sweeps: Vec::new(),
            grid_count: ((model.grid_times_s.end - model.grid_times_s.start) / model.grid_step_s) as usize + 2,
            uplinks: model.is_voter.iter().map(|_| Versions::default()).collect(),
            deliveries: model.commands.iter().map(|_| Versions::default()).collect(),
            commands_by_target,
            commands_by_group,
            changed_satellites: Vec::new(),
            changed_sweeps: Vec::new(),
            vote_edits: Vec::new(),
            model,
        };
        for satellite in 0..cost.uplinks.len() {
            cost.update_uplinks(schedule, satellite);
            cost.total.current += f64::from(cost.compute_gap_cost(&cost.uplinks[satellite].current));
            cost.update_deliveries(schedule, satellite);
        }
        cost.sweeps = (0..cost.grid_count + cost.model.groups.len()).map(|index| cost.create_sweep(index)).collect();
        (0..cost.sweeps.len()).for_each(|index| cost.mark_sweep(index));
        cost.price_changed_sweeps();
        cost.commit_changes();
        cost
    }

    /// Returns the cost of `schedule` under the same model, with other `terms`.
    pub fn replace_terms(self, terms: Terms, schedule: &Schedule<'_>) -> Self {
        Self::new(CostModel { terms, ..self.model }, schedule)
    }

    pub fn get_total(&self) -> f64 {
        self.total.current
    }

    /// Returns the earliest likely time of the proof of the command with `index`.
    pub fn get_proof_time_s(&self, index: usize) -> f32 {
        match self.model.commands[index].proof {
            Proof::Complete(time_s) => time_s,
            Proof::Pending(group) => self.get_proof_times_s(group)[0],
        }
    }

    /// Returns the expected cost of the second leg of the command with `index`.
    pub fn compute_delivery_cost(&self, index: usize) -> f32 {
        let delivery = &self.deliveries[index].current;
        let Proof::Pending(group) = self.model.commands[index].proof else { return delivery.base };
        let mut costs = [0.0; OUTCOME_COUNT];
        delivery.add_costs(self.get_proof_times_s(group), &mut costs);
        self.sweeps[self.grid_count + group].sweep.compute_mean(costs)
    }

    /// Follows the open transaction of `schedule`. Returns `None` if it changes too many votes to be evaluated. Either
    /// [`Self::revert_changes`] or, after a result, [`Self::commit_changes`] must follow.
    pub fn apply_changes(&mut self, schedule: &Schedule<'_>) -> Option<f64> {
        schedule.list_affected_satellites(&mut self.changed_satellites);
        let mut satellites = std::mem::take(&mut self.changed_satellites);
        satellites.retain(|&satellite| self.update_uplinks(schedule, usize::from(satellite)));
        let mut edit_count = 0;
        for satellite in satellites.iter().copied().map(usize::from) {
            let Versions { current, saved } = &self.uplinks[satellite];
            self.total.current += f64::from(self.compute_gap_cost(current)) - f64::from(self.compute_gap_cost(saved));
            self.update_deliveries(schedule, satellite);
            edit_count += usize::from(self.edit_votes(satellite));
        }
        self.changed_satellites = satellites;
        self.price_changed_sweeps();
        (edit_count <= MAX_EDIT_COUNT).then_some(self.total.current)
    }

    pub fn commit_changes(&mut self) {
        for (index, old_s, new_s) in self.vote_edits.drain(..) {
            self.sweeps[index].sweep.commit_edit(old_s, new_s);
        }
        self.total.saved = self.total.current;
        self.changed_satellites.clear();
        self.close_transaction();
    }

    pub fn revert_changes(&mut self) {
        for satellite in self.changed_satellites.drain(..).map(usize::from) {
            self.uplinks[satellite].swap_versions();
            self.commands_by_target[satellite].iter().for_each(|&index| self.deliveries[index].swap_versions());
        }
        self.changed_sweeps.iter().for_each(|&index| self.sweeps[index].cost.swap_versions());
        self.vote_edits.clear();
        self.total.current = self.total.saved;
        self.close_transaction();
    }

    fn close_transaction(&mut self) {
        for index in self.changed_sweeps.drain(..) {
            self.sweeps[index].sweep.load_window();
            self.sweeps[index].is_changed = false;
        }
    }

    fn get_grid_time_s(&self, index: usize) -> f32 {
        self.model.grid_times_s.start + index as f32 * self.model.grid_step_s
    }

    fn create_sweep(&self, index: usize) -> PricedSweep {
        let model = &self.model;
        let group = index.checked_sub(self.grid_count).map(|index| &model.groups[index]);
        let start_s = if group.is_some() { model.now_s } else { self.get_grid_time_s(index) };
        let voters = (0..model.is_voter.len())
            .filter(|&satellite| model.is_voter[satellite] && group.is_none_or(|group| !group.has_voted[satellite]));
        let mut times_s = Vec::from_iter(voters.map(|voter| find_vote(&self.uplinks[voter].current, start_s).start_s));
        if times_s.is_empty() {
            times_s.push(start_s);
        }
        let missing_count = group.map_or(model.quorum_size, |group| group.missing_count);
        let mean_loss = model.miss_probability * missing_count.min(model.irreplaceable_count) as f64;
        PricedSweep {
            sweep: Sweep::new(times_s, missing_count, mean_loss),
            cost: Versions::default(),
            is_changed: false,
        }
    }

    fn mark_sweep(&mut self, index: usize) {
        if !std::mem::replace(&mut self.sweeps[index].is_changed, true) {
            self.changed_sweeps.push(index);
        }
    }

    /// Returns whether they have changed.
    fn update_uplinks(&mut self, schedule: &Schedule<'_>, satellite: usize) -> bool {
        let includes_carriers = !self.commands_by_target[satellite].is_empty();
        let uplinks = &mut self.uplinks[satellite];
        uplinks.swap_versions();
        self.model.links.list_uplinks(schedule, satellite as u16, includes_carriers, &mut uplinks.current);
        uplinks.current != uplinks.saved
    }

    fn update_deliveries(&mut self, schedule: &Schedule<'_>, satellite: usize) {
        for position in 0..self.commands_by_target[satellite].len() {
            let index = self.commands_by_target[satellite][position];
            let command = &self.model.commands[index];
            let delivery = &mut self.deliveries[index];
            delivery.swap_versions();
            delivery.current.update_steps(&self.model, schedule.problem, command, &self.uplinks[satellite].current);
            match command.proof {
                Proof::Complete(_) => {
                    self.total.current += f64::from(delivery.current.base) - f64::from(delivery.saved.base);
                }
                Proof::Pending(group) if !self.sweeps.is_empty() => self.mark_sweep(self.grid_count + group),
                Proof::Pending(_) => {}
            }
        }
    }

    /// Returns whether any vote of `satellite` has moved.
    fn edit_votes(&mut self, satellite: usize) -> bool {
        if !self.model.is_voter[satellite] {
            return false;
        }
        let first_edit = self.vote_edits.len();
        let Versions { current, saved } = &self.uplinks[satellite];
        let find_votes = |time_s| [saved, current].map(|uplinks| find_vote(uplinks, time_s));
        // Both votes are constant from one cutoff to the next.
        let mut index = 0;
        while index < self.grid_count {
            let time_s = self.get_grid_time_s(index);
            let [old, new] = find_votes(time_s);
            let cutoff_s = old.cutoff_s.min(new.cutoff_s);
            while index < self.grid_count && self.get_grid_time_s(index) < cutoff_s {
                if old.start_s != new.start_s {
                    self.vote_edits.push((index, old.start_s, new.start_s));
                }
                index += 1;
            }
        }
        let [old_s, new_s] = find_votes(self.model.now_s).map(|vote| vote.start_s);
        if old_s != new_s {
            let groups =
                self.model.groups.iter().zip(self.grid_count..).filter(|(group, _)| !group.has_voted[satellite]);
            self.vote_edits.extend(groups.map(|(_, index)| (index, old_s, new_s)));
        }
        for position in first_edit..self.vote_edits.len() {
            let (index, old_s, new_s) = self.vote_edits[position];
            self.sweeps[index].sweep.edit_vote(old_s, new_s);
            self.mark_sweep(index);
        }
        self.vote_edits.len() > first_edit
    }

    fn price_changed_sweeps(&mut self) {
        if !self.vote_edits.is_empty() {
            for group in 0..self.model.groups.len() {
                if self.model.groups[group].has_next_sweep {
                    self.mark_sweep(self.grid_count + group);
                }
            }
        }
        for &index in &self.changed_sweeps {
            let cost = match index.checked_sub(self.grid_count) {
                None => self.compute_grid_cost(index),
                Some(group) => self.compute_group_cost(group),
            };
            let versions = &mut self.sweeps[index].cost;
            *versions = Versions { current: cost, saved: versions.current };
            self.total.current += f64::from(cost) - f64::from(versions.saved);
        }
    }

    fn compute_grid_cost(&self, index: usize) -> f32 {
        let CostModel { terms, ideal, now_s, grid_step_s, .. } = self.model;
        if terms != Terms::Waits {
            return 0.0;
        }
        let start_s = self.get_grid_time_s(index);
        // The commands of the past are known. Its ordinary entries count as far as no command needs the passes.
        let weight = GRID_WEIGHT / if start_s < now_s { (1 + self.model.groups.len()).pow(2) as f32 } else { 1.0 };
        let sweep = &self.sweeps[index].sweep;
        let costs = sweep.get_end_times_s().map(|end_s| compute_proof_cost((end_s - start_s) / ideal.usual_proof_s));
        weight * grid_step_s / ideal.pass_interval_s * sweep.compute_mean(costs)
    }

    fn get_proof_times_s(&self, group: usize) -> Outcomes {
        let end_times_s = self.sweeps[self.grid_count + group].sweep.get_end_times_s();
        if !self.model.groups[group].has_next_sweep {
            return end_times_s.map(|end_s| end_s.max(self.model.now_s));
        }
        // The next sweep ends between those of the nearest two points of the grid.
        let position = (end_times_s[0].max(self.model.now_s) - self.model.grid_times_s.start) / self.model.grid_step_s;
        let index = (position as usize).min(self.grid_count - 2);
        let [earlier, later] = [index, index + 1].map(|index| self.sweeps[index].sweep.get_end_times_s());
        let share = (position - index as f32).min(1.0);
        let excess_s = (position - index as f32 - share) * self.model.grid_step_s;
        std::array::from_fn(|loss| earlier[loss] + share * (later[loss] - earlier[loss]) + excess_s)
    }

    fn compute_group_cost(&self, index: usize) -> f32 {
        let CostModel { terms, ideal, .. } = self.model;
        let group = &self.model.groups[index];
        let commands = &self.commands_by_group[index];
        let proof_times_s = self.get_proof_times_s(index);
        let mut costs = [0.0; OUTCOME_COUNT];
        if terms == Terms::Waits {
            let phase_count = group.phase_count as f32;
            let weight = COMMAND_WEIGHT * phase_count * commands.len() as f32;
            let compute_ratio =
                |time_s: f32| (ideal.proof_s + (time_s - group.ideal_proof_s) / phase_count) / ideal.usual_proof_s;
            costs = proof_times_s.map(|time_s| weight * compute_proof_cost(compute_ratio(time_s)));
        }
        for delivery in commands.iter().map(|&index| &self.deliveries[index].current) {
            delivery.add_costs(proof_times_s, &mut costs);
            if terms == Terms::LateVotes {
                let late_s = (proof_times_s[0] - delivery.last_cutoff_s).max(0.0);
                costs = costs.map(|cost| cost + LATE_VOTE_COST * late_s / ideal.pass_interval_s);
            }
        }
        self.sweeps[self.grid_count + index].sweep.compute_mean(costs)
    }

    /// Returns the cost of the second legs of possible commands for a satellite with `uplinks`.
    fn compute_gap_cost(&self, uplinks: &[Uplink]) -> f32 {
        let CostModel { terms, ideal, .. } = self.model;
        if terms != Terms::Waits {
            return 0.0;
        }
        let mut cost = 0.0;
        let mut previous_s = 0.0;
        for exchange in uplinks.iter().filter(|uplink| uplink.is_exchange) {
            cost += integrate_on_board_cost((ideal.proof_s + exchange.start_s - previous_s) / ideal.on_board_s);
            previous_s = exchange.cutoff_s;
        }
        GAP_WEIGHT * cost * ideal.on_board_s / ideal.pass_interval_s / self.uplinks.len() as f32
    }
}
