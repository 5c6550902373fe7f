//! Watches the open commands, and books extra passes for those that risk their deadline.

use super::command_cost::CommandModel;
use super::step::{Goal, Step};
use super::{DAY_MS, OpenCommand};
use crate::fleet::TRANSFER_MARGIN_MS;
use orbital_forecast::{ForecastInput, compute_forecast};
use orbital_protocol::MissionTime;
use std::ops::Range;

/// A command whose forecast is below this probability gets extra passes.
const MIN_ON_TIME_PROBABILITY: f64 = 0.995;
/// A search follows this many commands, those with the first deadlines. The wait of any submission covers the others.
const MAX_COMMAND_COUNT: usize = 64;

impl Step<'_> {
    pub fn meet_deadlines(&mut self) {
        let now = self.input.now;
        let period = self.get_rebooking_period();
        let recent = self.history.list_started_passes().rev().take_while(|pass| pass.start.add_ms(DAY_MS) > now);
        let passes = recent.copied().chain(self.draft.list_passes(now..period.end));
        let allowance =
            self.options.urgent_passes_per_day.saturating_sub(passes.filter(|pass| self.is_urgent(pass)).count());
        let mut commands = self.list_deliverable_commands();
        commands.retain(|command| period.contains(&command.deadline));
        if allowance == 0 || commands.is_empty() {
            return;
        }
        let plan = &self.draft.create_decision().apply_changes(self.input.plan, self.input.opportunities);
        let is_at_risk = |&OpenCommand { center, target, logged_at, deadline, ref progress }: &OpenCommand| {
            let registry = self.input.registry;
            let health = &self.health;
            let input =
                ForecastInput { now, plan, registry, center, target, logged_at, not_after: deadline, progress, health };
            compute_forecast(&input).on_time_probability < MIN_ON_TIME_PROBABILITY
        };
        if let Some(command) = commands.into_iter().rfind(|command| is_at_risk(command)) {
            self.run_search(period.start..command.deadline, Goal::Deadlines(allowance));
        }
    }

    pub fn create_command_models(&self, period: &Range<MissionTime>) -> Vec<CommandModel> {
        let create_model = |command: &OpenCommand| {
            let (voters, sweep_count) = orbital_forecast::get_current_sweep(&command.progress);
            let quorum_size = self.health.quorum.size;
            let mut missing_counts = vec![quorum_size; sweep_count];
            if let Some(count) = missing_counts.first_mut() {
                *count = quorum_size.saturating_sub(voters.len()).max(1);
            }
            let deadline_ms = command.deadline.get_ms_since(period.start).saturating_sub(TRANSFER_MARGIN_MS);
            Some(CommandModel {
                target: self.fleet.get_index(command.target)?,
                logged_ms: command.logged_at.0 as f64 - period.start.0 as f64,
                deadline_ms: (command.deadline <= period.end).then_some(deadline_ms as u32),
                voters: voters
                    .iter()
                    .filter_map(|voter| self.fleet.get_satellites().binary_search(voter).ok())
                    .collect(),
                missing_counts,
            })
        };
        self.list_deliverable_commands().into_iter().filter_map(create_model).collect()
    }

    /// Lists by deadline the commands that are not late yet, and whose target is not down.
    fn list_deliverable_commands(&self) -> Vec<&OpenCommand> {
        let is_deliverable = |command: &&OpenCommand| {
            command.deadline > self.input.now
                && self.health.satellites.contains_key(&command.target)
                && !self.down_nodes.contains(&command.target)
        };
        let mut commands = Vec::from_iter(self.input.commands.iter().filter(is_deliverable));
        commands.sort_by_key(|command| (command.deadline, command.logged_at, command.target));
        commands.truncate(MAX_COMMAND_COUNT);
        commands
    }
}
