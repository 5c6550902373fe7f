//! Watches the open commands, and books extra passes for those that risk their deadline.

use super::DAY_MS;
use super::step::{Goal, Step};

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
        let last_deadline = commands.iter().map(|command| command.deadline).max().unwrap_or(period.end);
        self.run_search(period.start..last_deadline, Goal::Deadlines(allowance));
    }
}
