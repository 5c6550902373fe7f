//! What satellites do with commands: the command rules, and the satellites' half of P5.

use super::{EntryKey, Observer};
use crate::{CommandReport, CommandStatus, Promise};
use orbital_contact_plan::Topology;
use orbital_protocol::{CommandId, EntryStatus, MissionTime, NodeId, Outcome, OutcomeKind};
use std::collections::BTreeMap;

/// Covers the rounding of times that a harness reads from processes.
const FLOOR_TOLERANCE_MS: u64 = 1_000;

#[derive(Clone, Default)]
pub(super) struct CommandRecord {
    /// More than one if a forked center logged the command on several branches.
    pub entries: Vec<EntryKey>,
    accepted_time: Option<MissionTime>,
    executed_time: Option<MissionTime>,
    outcome_logged_time: Option<MissionTime>,
    is_refused: bool,
}

impl Observer {
    /// Records that the gate of `satellite` accepted a command. Later calls for the command have no effect.
    pub fn observe_acceptance(&mut self, now: MissionTime, satellite: NodeId, command: CommandId) {
        if self.other_commands.contains_key(&command) {
            return;
        }
        let Some(&index) = self.command_indexes.get(&command) else {
            let description = format!("satellite {satellite} accepted command {command:?}, which was never logged");
            return self.record_violation(now, Promise::Command, description);
        };
        if self.scenario.commands[index].satellite != satellite {
            let description = format!("satellite {satellite} accepted command {index}, which is for another satellite");
            return self.record_violation(now, Promise::Command, description);
        }
        self.commands[index].accepted_time.get_or_insert(now);
    }

    /// Records one execution by the flight software of `satellite`, which implies acceptance.
    pub fn observe_execution(&mut self, now: MissionTime, satellite: NodeId, command: CommandId) {
        self.observe_acceptance(now, satellite, command);
        if self.was_executed(command) {
            self.record_violation(
                now,
                Promise::Command,
                format!("command {command:?} ran again on satellite {satellite}"),
            );
        } else if let Some(&index) = self.command_indexes.get(&command) {
            self.commands[index].executed_time = Some(now);
        } else if let Some(was_executed) = self.other_commands.get_mut(&command) {
            *was_executed = true;
        }
    }

    /// Returns the entry with which the command with `index` was first logged.
    pub fn get_command_entry(&self, index: usize) -> Option<EntryKey> {
        self.commands.get(index)?.entries.first().copied()
    }

    pub fn was_executed(&self, command: CommandId) -> bool {
        let index = self.command_indexes.get(&command);
        index.is_some_and(|&index| self.commands[index].executed_time.is_some())
            || self.other_commands.get(&command) == Some(&true)
    }

    /// Records that a satellite's signed outcome is ground-final.
    pub fn observe_logged_outcome(&mut self, now: MissionTime, outcome: &Outcome) {
        let Some(&index) = self.command_indexes.get(&outcome.command) else { return };
        match outcome.kind {
            _ if outcome.satellite != self.scenario.commands[index].satellite => {}
            OutcomeKind::Accepted => {}
            OutcomeKind::Executed => drop(self.commands[index].outcome_logged_time.get_or_insert(now)),
            _ => self.commands[index].is_refused = true,
        }
    }

    /// Records that the center refused the command with `index`, because it has forked.
    pub fn observe_refusal(&mut self, index: usize) {
        self.commands[index].is_refused = true;
    }

    /// Checks that no accepted command is orphaned, or arrived before a quorum could have finalized it.
    pub(super) fn check_commands(&mut self) {
        let mut topologies = BTreeMap::new();
        for index in 0..self.commands.len() {
            let Some(accepted_time) = self.commands[index].accepted_time else { continue };
            if self.scenario.commands[index].kind == crate::CommandKind::Routine {
                continue;
            }
            if self.get_entry_status(index) == Some(EntryStatus::Orphaned) {
                let description = format!("command {index} was accepted from an orphaned branch");
                self.record_violation(accepted_time, Promise::Command, description);
            }
            let (scenario, command) = (&self.scenario, self.scenario.commands[index]);
            let topology = topologies.entry(self.list_powered_satellites(command.submit_time, accepted_time));
            let topology = topology.or_insert_with_key(|satellites: &Vec<NodeId>| {
                let satellites = satellites.iter().copied();
                Topology::new(&scenario.actual, satellites, scenario.fleet.get_centers(), scenario.ground.wan)
            });
            let quorum_size = scenario.fleet.get_root_quorum();
            let start = MissionTime(command.submit_time.0.saturating_sub(FLOOR_TOLERANCE_MS));
            let floor = topology.compute_quorum_time(command.center, command.satellite, start, quorum_size, 2);
            if floor.is_none_or(|floor| floor > accepted_time.add_ms(FLOOR_TOLERANCE_MS)) {
                let description =
                    format!("command {index} was accepted before {quorum_size} satellites could have voted twice");
                self.record_violation(accepted_time, Promise::P5, description);
            }
        }
    }

    /// Lists the satellites, Byzantine or not, that have power at some time from `start` to `end`.
    fn list_powered_satellites(&self, start: MissionTime, end: MissionTime) -> Vec<NodeId> {
        let times = self.scenario.get_fault_times().into_iter().filter(|time| (start..=end).contains(time));
        let conditions: Vec<_> = times.chain([start]).map(|time| self.scenario.compute_conditions(time)).collect();
        let has_power = |&satellite: &NodeId| conditions.iter().any(|conditions| conditions.is_node_online(satellite));
        self.scenario.fleet.get_satellites().filter(has_power).collect()
    }

    /// Returns the most favorable status among the entries of a command.
    fn get_entry_status(&self, index: usize) -> Option<EntryStatus> {
        use EntryStatus::{Contested, GroundFinal, Orphaned, RootFinal};
        let has_status =
            |&status: &EntryStatus| self.commands[index].entries.iter().any(|key| self.entries[key].status == status);
        [RootFinal, Contested, GroundFinal, Orphaned].into_iter().find(has_status)
    }

    pub(super) fn create_command_report(&self, index: usize) -> CommandReport {
        let record = &self.commands[index];
        let status = match self.get_entry_status(index) {
            _ if record.executed_time.is_some() => CommandStatus::Executed,
            _ if record.is_refused => CommandStatus::Refused,
            _ if record.accepted_time.is_some() => CommandStatus::Accepted,
            Some(EntryStatus::RootFinal) => CommandStatus::RootFinal,
            Some(EntryStatus::Contested) => CommandStatus::Contested,
            Some(EntryStatus::Orphaned) => CommandStatus::Orphaned,
            Some(_) => CommandStatus::GroundFinal,
            None => CommandStatus::Pending,
        };
        let root_final_time = record.entries.iter().filter_map(|key| self.entries[key].root_final_time).min();
        CommandReport {
            index,
            status,
            submit_s: self.scenario.commands[index].submit_time.to_fractional_seconds(),
            root_final_s: root_final_time.map(MissionTime::to_fractional_seconds),
            accepted_s: record.accepted_time.map(MissionTime::to_fractional_seconds),
            executed_s: record.executed_time.map(MissionTime::to_fractional_seconds),
            outcome_logged_s: record.outcome_logged_time.map(MissionTime::to_fractional_seconds),
        }
    }
}
