//! Turns the fleet's health and the open commands into the model of a search's cost.

use super::step::{Goal, Step};
use super::wait_cost::{CommandModel, CostModel, LinkModel, Proof, Terms, VoteGroup, convert_to_seconds};
use super::{DAY_MS, OpenCommand};
use crate::fleet::TRANSFER_MARGIN_MS;
use crate::search::Schedule;
use orbital_contact_plan::Pass;
use orbital_forecast::get_current_sweep;
use orbital_protocol::{MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A search assumes at least this share of missed passes, and more while a command is due: a fleet that has missed
/// nothing so far can still lose a station at any time.
const MIN_MISS_PROBABILITY: f64 = 0.005;
const MIN_MISS_PROBABILITY_BEFORE_DEADLINE: f64 = 0.025;
/// Commands share a group if their entries and their missing votes differ by less than this share of a sweep.
const GROUP_WIDTH: f32 = 0.04;
/// The points of the grid per sweep. Later searches correct a rebooking, so a coarser grid suffices for it.
const GRID_POINT_COUNT: f32 = 32.0;
const REBOOKING_GRID_POINT_COUNT: f32 = 12.0;
/// The grid gives the end of a command's second sweep, which a deadline needs precisely.
const MAX_DEADLINE_GRID_STEP_MS: u64 = 15 * 60_000;
/// Rebooking replaces a missed vote in time, unless it is in this last share of its sweep.
const IRREPLACEABLE_SHARE: f32 = 0.5;
/// A proof that comes this many sweeps before the ideal time, as that of a cancellation does, starts the second leg earlier.
const EARLY_PROOF_SWEEP_COUNT: f32 = 0.25;

/// The times of a search.
#[derive(Clone)]
pub(super) struct SearchPeriod {
    /// Of all its passes.
    pub all: Range<MissionTime>,
    /// The starts of those that may change.
    pub starts: Range<MissionTime>,
}

impl SearchPeriod {
    /// The result is negative before the period.
    fn convert_time(&self, time: MissionTime) -> f32 {
        ((time.0 as f64 - self.all.start.0 as f64) / 1000.0) as f32
    }
}

impl Step<'_> {
    pub fn create_cost_model(&self, schedule: &Schedule<'_>, period: &SearchPeriod, goal: Goal) -> CostModel {
        let open_commands = match goal {
            Goal::Renewal => Vec::new(),
            Goal::Deadlines(_) => self.list_deliverable_commands(),
            Goal::Review | Goal::Rebooking => self.list_open_commands(),
        };
        let has_deadline =
            open_commands.iter().any(|command| command.deadline <= period.all.end && !self.is_target_down(command));
        let min_probability = if has_deadline { MIN_MISS_PROBABILITY_BEFORE_DEADLINE } else { MIN_MISS_PROBABILITY };
        let miss_probability = self.health.miss_probability.max(min_probability);
        let quorum_size = self.health.quorum.size;
        let is_rebooking = !matches!(goal, Goal::Renewal | Goal::Deadlines(_));
        // The points of the grid do not depend on `now`, so that consecutive searches agree on them.
        let point_count = if is_rebooking { REBOOKING_GRID_POINT_COUNT } else { GRID_POINT_COUNT };
        let max_step_ms = if matches!(goal, Goal::Deadlines(_)) { MAX_DEADLINE_GRID_STEP_MS } else { u64::MAX };
        let step_ms = ((self.ideal.proof_s * 1000.0 / point_count) as u64).clamp(1000, max_step_ms);
        let first_start = if goal == Goal::Renewal { period.starts.start } else { self.input.now };
        let first_ms = first_start.0.saturating_sub((self.ideal.proof_s * 1000.0) as u64).max(period.all.start.0);
        let first_time = MissionTime(first_ms / step_ms * step_ms);
        let (groups, commands) = self.create_command_models(&open_commands, period);
        CostModel {
            terms: if matches!(goal, Goal::Deadlines(_)) { Terms::None } else { Terms::Waits },
            ideal: self.ideal,
            now_s: period.convert_time(self.input.now),
            quorum_size,
            is_voter: self.select_voters(goal),
            miss_probability,
            grid_times_s: period.convert_time(first_time)..period.convert_time(period.starts.end),
            grid_step_s: step_ms as f32 / 1000.0,
            irreplaceable_count: if is_rebooking {
                (IRREPLACEABLE_SHARE * quorum_size as f32) as usize
            } else {
                quorum_size
            },
            groups,
            commands,
            links: self.create_link_model(schedule, period, goal, miss_probability),
        }
    }

    /// Lists by deadline the commands that are not late yet, and whose target is not down.
    pub fn list_deliverable_commands(&self) -> Vec<&OpenCommand> {
        let mut commands = self.list_open_commands();
        commands.retain(|command| !self.is_target_down(command));
        commands
    }

    fn is_target_down(&self, command: &OpenCommand) -> bool {
        self.down_nodes.contains(&command.target)
    }

    /// Also lists those whose target is down, while they lack their proof.
    fn list_open_commands(&self) -> Vec<&OpenCommand> {
        let is_open = |command: &&OpenCommand| {
            command.deadline > self.input.now
                && self.health.satellites.contains_key(&command.target)
                && !(self.is_target_down(command) && command.progress.is_final)
        };
        let mut commands = Vec::from_iter(self.input.commands.iter().filter(is_open));
        commands.sort_by_key(|command| (command.deadline, command.logged_at, command.target));
        commands
    }

    fn select_voters(&self, goal: Goal) -> Vec<bool> {
        let satellites = self.fleet.get_satellites();
        let is_working = |satellite: &NodeId| goal == Goal::Renewal || !self.down_nodes.contains(satellite);
        let is_reliable = |satellite: &NodeId| {
            self.health.may_vote(*satellite) && !self.health.unreliable_satellites.contains(satellite)
        };
        let has_reliable_quorum =
            satellites.iter().filter(|id| is_working(id) && is_reliable(id)).count() >= self.health.quorum.size;
        let counts_on_all = goal == Goal::Renewal || !has_reliable_quorum;
        (satellites.iter().enumerate())
            .map(|(index, id)| self.fleet.is_voter(index) && is_working(id) && (counts_on_all || is_reliable(id)))
            .collect()
    }

    fn create_command_models(
        &self,
        open_commands: &[&OpenCommand],
        period: &SearchPeriod,
    ) -> (Vec<VoteGroup>, Vec<CommandModel>) {
        let satellites = self.fleet.get_satellites();
        let quorum_size = self.health.quorum.size;
        let mut group_indexes = BTreeMap::new();
        let mut groups: Vec<VoteGroup> = Vec::new();
        let mut models = Vec::new();
        for command in open_commands {
            let Some(target) = self.fleet.get_index(command.target) else { continue };
            let (voters, sweep_count) = get_current_sweep(&command.progress);
            let (phase_count, final_at) = self.history.get_command_record(command);
            let logged_s = period.convert_time(command.logged_at);
            let mut ideal_proof_s = logged_s + phase_count as f32 * self.ideal.proof_s;
            let proof = if let Some(time) = final_at {
                ideal_proof_s =
                    ideal_proof_s.min(period.convert_time(time) + EARLY_PROOF_SWEEP_COUNT * self.ideal.proof_s);
                Proof::Complete(period.convert_time(time))
            } else {
                let missing_count = quorum_size.saturating_sub(voters.len()).max(1);
                let positions = [
                    missing_count as f32 / (GROUP_WIDTH * quorum_size as f32).max(1.0),
                    logged_s / (GROUP_WIDTH * self.ideal.proof_s),
                ];
                let key = (phase_count, sweep_count, positions.map(|position| position.floor() as i32));
                let index = *group_indexes.entry(key).or_insert_with(|| {
                    let has_next_sweep = sweep_count > 1;
                    groups.push(VoteGroup {
                        has_voted: Vec::new(),
                        missing_count: 0,
                        has_next_sweep,
                        ideal_proof_s,
                        phase_count,
                    });
                    groups.len() - 1
                });
                let group = &mut groups[index];
                group.ideal_proof_s = group.ideal_proof_s.min(ideal_proof_s);
                if group.missing_count < missing_count {
                    let voters = BTreeSet::from_iter(voters);
                    group.has_voted = satellites.iter().map(|satellite| voters.contains(satellite)).collect();
                    group.missing_count = missing_count;
                }
                Proof::Pending(index)
            };
            let deadline = MissionTime(command.deadline.0.saturating_sub(TRANSFER_MARGIN_MS));
            let deadline_s = if deadline <= period.all.end { period.convert_time(deadline) } else { f32::INFINITY };
            let is_target_down = self.is_target_down(command);
            models.push(CommandModel { target: target as u16, proof, ideal_proof_s, deadline_s, is_target_down });
        }
        (groups, models)
    }

    fn create_link_model(
        &self,
        schedule: &Schedule<'_>,
        period: &SearchPeriod,
        goal: Goal,
        miss_probability: f64,
    ) -> LinkModel {
        let problem = schedule.problem;
        let now = self.input.now;
        let silent_nodes = self.health.list_nodes().filter(|(_, node)| node.outage_probability > 0.0);
        let outage_probabilities = BTreeMap::from_iter(silent_nodes.map(|(id, node)| (id, node.outage_probability)));
        let compute_failure_probability = |pass: &Pass| {
            let nodes = pass.get_nodes().into_iter().filter(|_| goal != Goal::Renewal && pass.start > now);
            let outage_probability: f64 = nodes.filter_map(|node| outage_probabilities.get(&node)).sum();
            let is_heard = pass.end <= now && !pass.is_crosslink();
            if is_heard { 0.0 } else { (miss_probability + outage_probability.min(0.5)) as f32 }
        };
        let get_announcement_ms = |pass: &Pass| {
            if !pass.is_crosslink() {
                return None;
            }
            let time = if self.draft.is_in_force(pass) { self.history.get_booking(pass)?.0 } else { now };
            Some(time.0.checked_sub(period.all.start.0)? as u32)
        };
        let mut last_exchanges_ms = vec![[0; 2]; usize::from(problem.satellite_count)];
        let now_ms = now.get_ms_since(period.all.start) as u32;
        for exchange in schedule.list_exchanges().iter().filter(|exchange| exchange.start_ms < now_ms) {
            let last = &mut last_exchanges_ms[usize::from(exchange.satellite)];
            *last = [exchange.start_ms, exchange.end_ms].max(*last);
        }
        let compute_continuation_s = |order: u16| {
            let delay_s = f32::from(order + 1) * self.ideal.pass_interval_s;
            convert_to_seconds(problem.duration_ms) + delay_s.min(convert_to_seconds(DAY_MS as u32))
        };
        LinkModel {
            failure_probabilities: problem.passes.iter().map(compute_failure_probability).collect(),
            announcement_times_ms: problem.passes.iter().map(get_announcement_ms).collect(),
            last_exchanges_ms,
            continuation_times_s: (0..problem.satellite_count).map(compute_continuation_s).collect(),
            lead_ms: self.options.lead_ms.min(DAY_MS) as u32,
        }
    }
}
