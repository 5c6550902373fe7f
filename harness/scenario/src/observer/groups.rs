//! At most one command of a group runs, and it is the one that the decisions on board have chosen.

use super::Observer;
use crate::{CommandKind, Promise};
use orbital_protocol::*;

impl Observer {
    pub(super) fn check_groups(&mut self) {
        let has_rival = |index: &usize| self.scenario.commands[*index].get_rival().is_some();
        let later_members = Vec::from_iter((0..self.commands.len()).filter(has_rival));
        let first_members = later_members.iter().map(|index| self.scenario.find_group_start(*index));
        let members = std::collections::BTreeSet::from_iter(first_members.chain(later_members.iter().copied()));
        for index in members {
            let satellite = self.scenario.commands[index].satellite;
            let violation = self.find_wrong_run(index).or_else(|| self.find_unexplained_exclusion(index));
            if let Some((time, fact)) = violation.filter(|(time, _)| !self.is_compromised(satellite, *time)) {
                self.record_violation(time, Promise::Command, format!("command {index} {fact}"));
            }
        }
    }

    /// Returns when the target first applied a selection of the command with `index`.
    pub(super) fn find_selection_time(&self, index: usize) -> Option<MissionTime> {
        let decisions = self.get_order_record(index)?.selections.iter().flat_map(|id| &self.orders[id].decisions);
        decisions.filter(|(_, kind)| *kind == OutcomeKind::Executed).map(|(time, _)| *time).min()
    }

    /// Returns from when its group lets the command with `index` start, if no old disk up to `end` can have changed that.
    pub(super) fn find_group_release(&self, index: usize, end: MissionTime) -> Option<MissionTime> {
        let command = self.scenario.commands[index];
        let selection_time =
            if command.alternative_to.is_some() { self.find_selection_time(index)? } else { MissionTime::ZERO };
        let Some(start) = self.find_old_disk_start(command.satellite, end) else { return Some(selection_time) };
        let start = self.find_last_unconfirmed_start(command.satellite, start, end);
        let is_selection_lost = command.alternative_to.is_some() && selection_time <= start;
        (!is_selection_lost && !self.may_have_lost_rival(index, end)).then_some(selection_time)
    }

    /// Tests whether the target has started from an old disk by `time`, and another member was due before that start.
    fn may_have_lost_rival(&self, index: usize, time: MissionTime) -> bool {
        self.scenario.list_other_members(index).into_iter().any(|other| {
            let other = self.scenario.commands[other];
            self.may_lack_records_at(other.satellite, other.execute_time.unwrap_or(other.submit_time), time)
        })
    }

    fn find_run(&self, index: usize) -> Option<MissionTime> {
        Some(self.get_order_record(index)?.executions.first()?.time)
    }

    fn find_wrong_run(&self, index: usize) -> Option<(MissionTime, String)> {
        let time = self.find_run(index)?;
        let others = self.scenario.list_other_members(index);
        if let Some(other) = others.iter().find(|other| self.find_run(**other).is_some_and(|run| run <= time)) {
            return Some((time, format!("ran after command {other} of its group")));
        }
        let command = self.scenario.commands[index];
        if command.alternative_to.is_some() && self.find_selection_time(index).is_none_or(|selected| selected > time) {
            return Some((time, "ran without a selection".into()));
        }
        // A replacement that the target has accepted needs nothing else, unless it is a load, has a predecessor or is late.
        let is_ready_replacement = |other: &&usize| {
            let replacement = self.scenario.commands[**other];
            replacement.replaces == Some(index)
                && (replacement.kind, replacement.predecessor, replacement.cancel_time)
                    == (CommandKind::Burn, None, None)
                && replacement.execute_time > Some(time)
                && self.is_on_board(**other, time)
        };
        let has_fault = self.find_old_disk_start(command.satellite, time).is_some()
            || self.list_skews(command.satellite).next().is_some();
        let other = others.iter().find(is_ready_replacement).filter(|_| !has_fault && command.select_time.is_none())?;
        Some((time, format!("ran although its replacement {other} was on board")))
    }

    fn find_unexplained_exclusion(&self, index: usize) -> Option<(MissionTime, String)> {
        let others = self.scenario.list_other_members(index);
        let order = &self.get_order_record(index)?.command.as_ref()?.order;
        self.list_decisions(index).iter().find_map(|&(time, kind)| {
            let has_run = |other: &usize| {
                self.find_run(*other).is_some_and(|run| run <= time)
                    || self.list_decisions(*other).iter().any(|(_, kind)| *kind == OutcomeKind::Failed)
            };
            let is_chosen = |other: &usize| {
                let is_replacement = self.scenario.commands[*other].replaces.is_some()
                    && self.list_decisions(*other).first().is_some_and(|(decided, _)| *decided <= time);
                is_replacement || has_run(other) || self.find_selection_time(*other).is_some_and(|start| start <= time)
            };
            let has_cause = match kind {
                OutcomeKind::Replaced => others.iter().any(is_chosen),
                OutcomeKind::Preempted => others.iter().any(has_run) || self.may_have_lost_rival(index, time),
                OutcomeKind::NotSelected => {
                    others.iter().any(is_chosen)
                        || self.may_have_lost_rival(index, time)
                        || !self.is_refusal_early(order, time)
                }
                _ => true,
            };
            (!has_cause).then(|| (time, format!("is {kind:?}, but no other command of its group explains that")))
        })
    }
}
