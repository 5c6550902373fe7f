//! The cost of one command's second leg, from its proof to its target, as a function of the proof's time.

use super::sweep::{OUTCOME_COUNT, Outcomes};
use super::uplinks::Uplink;
use super::{CostModel, Terms};
use crate::search::Problem;

/// The cost of a missed deadline, so that a pass is worth booking for 0.2% of probability.
pub(in crate::machine) const LATE_COST: f32 = 500.0;
/// The factor of [`LATE_COST`] beside the costs of waits, so that a search gives up no deadline for them.
const LATE_COST_FACTOR: f32 = 4.0;
/// The cost of a second leg per sweep, which moves an uplink close to the proof if that costs no pass.
const LEG_COST: f32 = 5.0;
/// The further cost of a long one, which pays for a backup pass. It rises to this value within [`LONG_LEG_RAMP`] sweeps.
const LONG_LEG_COST: f32 = 140.0;
const LONG_LEG_RAMP: f32 = 0.35;
/// The further cost per sweep from then on.
const OVERDUE_LEG_COST: f32 = 120.0;
/// The probability that a later search replaces a missed uplink by the next opportunity.
const REPLACEMENT_PROBABILITY: f32 = 0.95;
/// A proof that is expected less than this before an uplink's cutoff may miss it.
const PROOF_MARGIN_S: f32 = 90.0;

/// An open command. Times are seconds from the start of the search's period, and negative before it.
pub(in crate::machine) struct CommandModel {
    pub target: u16,
    pub proof: Proof,
    /// When an ideal schedule would have had its proof.
    pub ideal_proof_s: f32,
    /// The last start of an uplink that delivers it in time.
    pub deadline_s: f32,
    /// It then needs only its proof, so that it can go up as soon as the target returns.
    pub is_target_down: bool,
}

#[derive(Clone, Copy)]
pub(in crate::machine) enum Proof {
    /// The ground has had it since this time.
    Complete(f32),
    /// An index into [`CostModel::groups`].
    Pending(usize),
}

#[derive(Default)]
pub(super) struct DeliveryCost {
    /// The cost if the proof comes before every step.
    pub base: f32,
    /// The cutoff of each uplink, with the further cost of a proof that comes after it.
    steps: Vec<(f32, f32)>,
    /// The cutoff of the last uplink before the deadline.
    pub last_cutoff_s: f32,
    /// The uplinks that can deliver the command, each with its cost and that of its replacement.
    candidates: Vec<(Uplink, [f32; 2])>,
}

impl DeliveryCost {
    pub fn update_steps(
        &mut self,
        model: &CostModel,
        problem: &Problem<'_>,
        command: &CommandModel,
        uplinks: &[Uplink],
    ) {
        let first_proof_s = if let Proof::Complete(time_s) = command.proof { time_s } else { model.now_s };
        self.candidates.clear();
        self.last_cutoff_s = command.deadline_s;
        for uplink in uplinks {
            // An exchange that has ended would have returned the outcome. A carrier returns it later.
            if uplink.cutoff_s <= if uplink.is_exchange { model.now_s } else { first_proof_s } {
                continue;
            }
            let mut uplink = *uplink;
            if uplink.start_s <= command.deadline_s && uplink.cutoff_s.is_finite() {
                uplink.cutoff_s = uplink.cutoff_s.min(command.deadline_s);
                self.last_cutoff_s = uplink.cutoff_s;
            }
            let is_replaceable = model.terms == Terms::Waits && uplink.is_exchange;
            let replacement_s =
                is_replaceable.then(|| model.links.find_replacement_s(problem, command.target, &uplink)).flatten();
            let compute_cost = |time_s| compute_arrival_cost(model, command, time_s);
            self.candidates
                .push((uplink, [compute_cost(uplink.start_s), replacement_s.map_or(f32::MAX, compute_cost)]));
        }
        self.base = self.compute_expected_cost(first_proof_s);
        self.steps.clear();
        if let Proof::Complete(_) = command.proof {
            return;
        }
        let cutoffs_s = self.candidates.iter().map(|(uplink, _)| uplink.cutoff_s).filter(|time_s| time_s.is_finite());
        self.steps.extend(cutoffs_s.map(|time_s| (time_s, 0.0)));
        self.steps.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let mut previous_cost = self.base;
        for index in 0..self.steps.len() {
            let cost = self.compute_expected_cost(self.steps[index].0);
            self.steps[index].1 = cost - previous_cost;
            previous_cost = cost;
        }
    }

    fn compute_expected_cost(&self, proof_s: f32) -> f32 {
        // The costs from the next uplink on, and from the next one that has another ground pass.
        let [mut cost, mut independent_cost] = [0.0; 2];
        let mut next_ground_slot = None;
        for (uplink, [arrival_cost, replacement_cost]) in self.candidates.iter().rev() {
            if uplink.cutoff_s <= proof_s {
                continue;
            }
            if next_ground_slot.replace(uplink.ground_slot) != Some(uplink.ground_slot) {
                independent_cost = cost;
            }
            let replacement_gain = (independent_cost - replacement_cost).max(0.0);
            let failure_cost = independent_cost - REPLACEMENT_PROBABILITY * replacement_gain;
            cost = arrival_cost + uplink.failure_probability * (failure_cost - arrival_cost);
        }
        cost
    }

    /// Adds to `costs` the cost for each of `proof_times_s`.
    pub fn add_costs(&self, proof_times_s: Outcomes, costs: &mut Outcomes) {
        let mut total = [self.base; OUTCOME_COUNT];
        for &(cutoff_s, step_cost) in &self.steps {
            for index in 0..OUTCOME_COUNT {
                total[index] += step_cost * ((proof_times_s[index] - cutoff_s) / PROOF_MARGIN_S + 1.0).clamp(0.0, 1.0);
            }
        }
        (0..OUTCOME_COUNT).for_each(|index| costs[index] += total[index]);
    }
}

fn compute_arrival_cost(model: &CostModel, command: &CommandModel, time_s: f32) -> f32 {
    if command.is_target_down {
        return 0.0;
    }
    let late_cost = if time_s > command.deadline_s { LATE_COST } else { 0.0 };
    if model.terms != Terms::Waits {
        return late_cost;
    }
    let sweep_count = (time_s - command.ideal_proof_s) / model.ideal.proof_s;
    let excess = (sweep_count - model.ideal.long_leg_sweep_count).max(0.0);
    let share = (excess / LONG_LEG_RAMP).min(1.0);
    LATE_COST_FACTOR * late_cost
        + LEG_COST * sweep_count.max(0.0)
        + LONG_LEG_COST * share * share * (3.0 - 2.0 * share)
        + OVERDUE_LEG_COST * (excess - LONG_LEG_RAMP).max(0.0)
}
