//! What satellites do with commands: the command rules, and the satellites' half of P5.

use super::executions::Execution;
use super::{EntryKey, Observer};
use crate::{CommandReport, CommandStatus, Promise};
use orbital_contact_plan::Topology;
use orbital_protocol::{
    CommandId, EntryStatus, FinalityMode, LogId, MissionTime, NodeId, Outcome, OutcomeKind, SignedCommand,
};
use std::collections::{BTreeMap, BTreeSet};

/// Covers the rounding of times that a harness reads from processes.
const FLOOR_TOLERANCE_MS: u64 = 1_000;

/// A row of the scenario.
#[derive(Clone, Default)]
pub(super) struct CommandRecord {
    pub id: Option<CommandId>,
    /// More than one if a forked center logged the command on several branches.
    pub entries: Vec<EntryKey>,
    is_refused: bool,
    /// Until this time, the branch of a fork that has logged it reaches no gateway.
    pub partition_end: MissionTime,
}

#[derive(Clone)]
pub(super) struct OrderReceipt {
    pub time: MissionTime,
    /// By the center's clock.
    pub ledger_time: MissionTime,
    pub log: LogId,
    pub command: SignedCommand,
}

/// Any order that was logged, decided or executed, including cancellations and confirmations.
#[derive(Clone, Default)]
pub(super) struct OrderRecord {
    /// The copy with the most signatures.
    pub command: Option<SignedCommand>,
    /// The copies for which a client of the harness has held a receipt, in time order.
    pub receipts: Vec<OrderReceipt>,
    /// The decisions of the gate in time order, logged or not.
    pub decisions: Vec<(MissionTime, OutcomeKind)>,
    pub cancellations: BTreeSet<CommandId>,
    pub confirmations: BTreeSet<CommandId>,
    pub selections: BTreeSet<CommandId>,
    /// The first acceptance by each satellite.
    acceptances: BTreeMap<NodeId, MissionTime>,
    pub executions: Vec<Execution>,
}

impl Observer {
    /// Records a decision of an honest satellite's gate.
    pub fn observe_decision(&mut self, now: MissionTime, outcome: &Outcome) {
        let record = self.orders.entry(outcome.command).or_default();
        record.decisions.push((now, outcome.kind));
        if !outcome.kind.is_terminal() {
            record.acceptances.entry(outcome.satellite).or_insert(now);
        }
    }

    /// Records one execution by the flight software of `satellite`, which implies acceptance.
    pub fn observe_execution(&mut self, now: MissionTime, satellite: NodeId, command: CommandId) {
        let record = self.orders.entry(command).or_default();
        record.acceptances.entry(satellite).and_modify(|time| *time = now.min(*time)).or_insert(now);
        record.executions.push(Execution { time: now, satellite, command });
    }

    /// Returns the entry with which the command with `index` was first logged.
    pub fn get_command_entry(&self, index: usize) -> Option<EntryKey> {
        self.commands.get(index)?.entries.first().copied()
    }

    /// Returns the ledger's time of that entry.
    pub fn get_logged_time(&self, index: usize) -> Option<MissionTime> {
        Some(self.orders.get(&self.commands.get(index)?.id?)?.receipts.first()?.ledger_time)
    }

    pub fn was_executed(&self, command: CommandId) -> bool {
        self.orders.get(&command).is_some_and(|record| !record.executions.is_empty())
    }

    /// Records that the center refused the command with `index`, because it has forked.
    pub fn observe_refusal(&mut self, index: usize) {
        self.commands[index].is_refused = true;
    }

    /// Records that the command with `index` is logged on a branch that reaches no gateway before `end`.
    pub fn observe_partitioned_command(&mut self, index: usize, end: MissionTime) {
        self.commands[index].partition_end = end;
    }

    pub(super) fn register_command(&mut self, command: &SignedCommand) -> &mut OrderRecord {
        let id = command.order.compute_id();
        for target in command.order.list_cancelled_ids() {
            self.orders.entry(target).or_default().cancellations.insert(id);
        }
        if let Some(target) = command.order.compute_confirmed_id() {
            self.orders.entry(target).or_default().confirmations.insert(id);
        }
        if let orbital_protocol::CommandAction::Select { choice: Some(target) } = command.order.action {
            self.orders.entry(target).or_default().selections.insert(id);
        }
        let record = self.orders.entry(id).or_default();
        if record.command.as_ref().is_none_or(|known| known.signatures.len() < command.signatures.len()) {
            record.command = Some(command.clone());
        }
        record
    }

    /// Applies every command rule to the whole record.
    pub(super) fn check_commands(&mut self) {
        let mut violations = Vec::new();
        for (&command, record) in &self.orders {
            let findings = self.list_order_violations(record).into_iter();
            violations
                .extend(findings.map(|(time, text)| (time, format!("{} {text}", self.describe_command(command)))));
        }
        // A compromised satellite can sign any outcome.
        let reported = self.final_logs.list_reported_commands();
        for (satellite, command) in reported.filter(|&(satellite, _)| self.scenario.is_node_honest(satellite)) {
            for (kind, time) in self.final_logs.list_outcomes(satellite, command) {
                if let Err(fact) = self.check_outcome(command, kind) {
                    violations
                        .push((time, format!("{} is logged as {kind:?}, but {fact}", self.describe_command(command))));
                }
            }
        }
        for (index, command) in self.scenario.commands.iter().enumerate() {
            let decision = self.find_unexplained_decision(index);
            violations.extend(decision.filter(|(time, _)| !self.is_compromised(command.satellite, *time)));
            if self.scenario.is_node_honest(command.satellite)
                && self.find_terminal_outcome(index).is_none()
                && let Some(deadline) = self.find_terminal_deadline(index)
            {
                violations.push((deadline, format!("command {index} has no terminal outcome in a root-final log")));
            }
        }
        violations.sort();
        violations.into_iter().for_each(|(time, text)| self.record_violation(time, Promise::Command, text));
        self.check_acceptances();
        self.check_groups();
    }

    fn list_order_violations(&self, record: &OrderRecord) -> Vec<(MissionTime, String)> {
        let mut violations = Vec::new();
        if let Some(order) = record.command.as_ref().map(|command| &command.order) {
            for (satellite, &time) in record.acceptances.iter().filter(|(id, _)| **id != order.satellite) {
                violations.push((time, format!("was accepted by satellite {satellite}, but is for another satellite")));
            }
            for &(time, kind) in &record.decisions {
                // A confirmation or selection also expires once its command no longer waits.
                let named = match order.action {
                    orbital_protocol::CommandAction::Select { choice } => choice,
                    _ => order.compute_confirmed_id(),
                };
                let confirmed = named.and_then(|id| self.orders.get(&id));
                let is_obsolete = kind == OutcomeKind::Expired
                    && confirmed.is_some_and(|confirmed| {
                        confirmed.decisions.iter().any(|(end, kind)| *end <= time && kind.is_terminal())
                    });
                if matches!(kind, OutcomeKind::Expired | OutcomeKind::Missed)
                    && !is_obsolete
                    && self.is_refusal_early(order, time)
                {
                    violations.push((time, format!("ended as {kind:?} before the end of its window")));
                }
            }
        }
        for (position, &execution) in record.executions.iter().enumerate() {
            let Execution { time, satellite, .. } = execution;
            if position > 0 {
                violations.push((time, format!("ran again on satellite {satellite}")));
            }
            let logging = self.scenario.is_node_honest(satellite).then(|| self.check_logging(execution));
            for reason in logging.into_iter().chain([self.check_execution(execution)]).filter_map(Result::err) {
                violations.push((time, format!("ran on satellite {satellite}, but {reason}")));
            }
        }
        // Faulty validators can sign a private receipt. Its command must then reach a log through the target.
        for (satellite, &time) in &record.acceptances {
            let has_fork = self.scenario.fleet.get_centers().any(|center| self.scenario.has_forked_by(center, time));
            if record.command.is_none() && !has_fork {
                violations.push((time, format!("was accepted by satellite {satellite}, but was never logged")));
            }
        }
        violations
    }

    fn describe_command(&self, command: CommandId) -> String {
        match self.commands.iter().position(|record| record.id == Some(command)) {
            Some(index) => format!("command {index}"),
            None => format!("command {command:?}"),
        }
    }

    pub(super) fn get_order_record(&self, index: usize) -> Option<&OrderRecord> {
        self.orders.get(&self.commands[index].id?)
    }

    fn get_accepted_time(&self, index: usize) -> Option<MissionTime> {
        self.get_order_record(index)?.acceptances.get(&self.scenario.commands[index].satellite).copied()
    }

    pub(super) fn find_root_final_time(&self, index: usize) -> Option<MissionTime> {
        self.commands[index].entries.iter().filter_map(|key| self.entries[key].root_final_time).min()
    }

    /// Counts the executed commands that only the copy in a root-final link shows.
    pub(super) fn count_recovered_commands(&self) -> usize {
        let copies =
            self.final_logs.command_copies.iter().filter(|id| !self.final_logs.command_entries.contains_key(id));
        copies.filter(|&&command| self.was_executed(command) && self.orders[&command].receipts.is_empty()).count()
    }

    /// Checks that no accepted command is orphaned, or arrived before a quorum could have finalized it.
    fn check_acceptances(&mut self) {
        let mut topologies = BTreeMap::new();
        for index in 0..self.commands.len() {
            let Some(accepted_time) = self.get_accepted_time(index) else { continue };
            if self.scenario.commands[index].kind == crate::CommandKind::Routine {
                continue;
            }
            if self.get_entry_status(index) == Some(EntryStatus::Orphaned) && !self.is_on_anchored_branch(index) {
                let description = format!("command {index} was accepted from an orphaned branch");
                self.record_violation(accepted_time, Promise::Command, description);
            }
            let scenario = &self.scenario;
            let command = self.scenario.commands[index];
            let topology = topologies.entry(self.list_powered_satellites(command.submit_time, accepted_time));
            let topology = topology.or_insert_with_key(|satellites: &Vec<NodeId>| {
                let satellites = satellites.iter().copied();
                Topology::new(&scenario.actual, satellites, scenario.fleet.get_centers(), scenario.ground.wan)
            });
            let quorum_size =
                self.root.quorum_sizes.iter().copied().fold(scenario.get_initial_fleet().get_root_quorum(), usize::min);
            let start = MissionTime(command.submit_time.0.saturating_sub(FLOOR_TOLERANCE_MS));
            // A witnessed proof can precede the first final head.
            let has_one_sweep =
                self.verifier.get_committee(0).is_ok_and(|first| first.finality != FinalityMode::TwoPhase)
                    || self.root.one_sweep_start.is_some_and(|time| time <= accepted_time);
            let phase_count = if has_one_sweep { 1 } else { 2 };
            let floor =
                topology.compute_quorum_time(command.center, command.satellite, start, quorum_size, phase_count);
            if floor.is_none_or(|floor| floor > accepted_time.add_ms(FLOOR_TOLERANCE_MS)) {
                let description = format!(
                    "command {index} was accepted before {quorum_size} satellites could have voted; phase_count is {phase_count}"
                );
                self.record_violation(accepted_time, Promise::P5, description);
            }
        }
    }

    /// Both branches of a fork can hold a command, although its client got a receipt from only one.
    fn is_on_anchored_branch(&self, index: usize) -> bool {
        let CommandRecord { id, entries, .. } = &self.commands[index];
        let logs = id.and_then(|id| self.final_logs.command_entries.get(&id));
        logs.is_some_and(|logs| entries.iter().any(|key| logs.contains(&key.log)))
    }

    /// Lists the satellites, Byzantine or not, that have power at some time from `start` to `end`.
    fn list_powered_satellites(&self, start: MissionTime, end: MissionTime) -> Vec<NodeId> {
        let conditions = self.list_conditions(start, end);
        let has_power = |&satellite: &NodeId| conditions.iter().any(|conditions| conditions.is_node_online(satellite));
        self.scenario.fleet.get_satellites().filter(has_power).collect()
    }

    /// Returns the most favorable status among the entries of a command.
    pub fn get_entry_status(&self, index: usize) -> Option<EntryStatus> {
        use EntryStatus::{Contested, GroundFinal, Orphaned, RootFinal};
        let has_status =
            |&status: &EntryStatus| self.commands[index].entries.iter().any(|key| self.entries[key].status == status);
        [RootFinal, Contested, GroundFinal, Orphaned].into_iter().find(has_status)
    }

    pub(super) fn create_command_report(&self, index: usize) -> CommandReport {
        let record = self.get_order_record(index);
        let executed_time = record.and_then(|record| record.executions.first()).map(|execution| execution.time);
        let decision = record.and_then(|record| record.decisions.last()).map(|(_, kind)| *kind);
        let accepted_time = self.get_accepted_time(index);
        let outcome = self.find_terminal_outcome(index);
        let is_refused = decision.or(outcome.map(|(kind, _)| kind)).is_some_and(OutcomeKind::is_terminal);
        let status = match self.get_entry_status(index) {
            _ if executed_time.is_some() || matches!(outcome, Some((OutcomeKind::Executed, _))) => {
                CommandStatus::Executed
            }
            _ if is_refused || self.commands[index].is_refused => CommandStatus::Refused,
            _ if decision == Some(OutcomeKind::Held) => CommandStatus::Held,
            _ if accepted_time.is_some() => CommandStatus::Accepted,
            Some(EntryStatus::RootFinal) => CommandStatus::RootFinal,
            Some(EntryStatus::Contested) => CommandStatus::Contested,
            Some(EntryStatus::Orphaned) => CommandStatus::Orphaned,
            Some(_) => CommandStatus::GroundFinal,
            None => CommandStatus::Pending,
        };
        CommandReport {
            index,
            status,
            submit_s: self.scenario.commands[index].submit_time.to_fractional_seconds(),
            root_final_s: self.find_root_final_time(index).map(MissionTime::to_fractional_seconds),
            accepted_s: accepted_time.map(MissionTime::to_fractional_seconds),
            executed_s: executed_time.map(MissionTime::to_fractional_seconds),
            selected_s: self.find_selection_time(index).map(MissionTime::to_fractional_seconds),
            outcome: outcome.map(|(kind, _)| kind),
            outcome_logged_s: outcome.map(|(_, time)| time.to_fractional_seconds()),
        }
    }
}
