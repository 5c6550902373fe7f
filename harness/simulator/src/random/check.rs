//! What must have completed at the end of a random run.

use super::RandomRun;
use super::disruption::{Disruption, Operation};
use crate::{DiskState, Simulation};
use anyhow::{Context, bail, ensure};
use orbital_protocol::*;
use orbital_scenario::{
    CommandKind, CommandReport, CommandStatus, Fault, FaultKind, Operators, Report, ScenarioCommand,
};
use std::ops::RangeInclusive;

impl RandomRun {
    /// Fails if `report` has a violation, or if a command, a sample or a governance operation has not completed.
    pub(super) fn check_report(&self, simulation: &Simulation, report: &Report) -> anyhow::Result<()> {
        if let Some(violation) = report.violations.first() {
            bail!("{violation}");
        }
        let never_final_count = report.telemetry_never_final_count;
        ensure!(never_final_count == 0, "{never_final_count} telemetry samples never became root-final");
        if let Some(operation) = simulation.find_unapplied_operation() {
            bail!("the governance operation with {:?} never took effect", operation.order);
        }
        self.check_plan_agreement(simulation)?;
        simulation.check_closed_logs()?;
        for EntryLocation { log, index } in simulation.list_stalled_subscribers() {
            ensure!(self.withholds_anchored_branch(log.center), "a subscriber has stalled at index {index} of {log}");
        }
        let operators = simulation.get_operators();
        for result @ CommandReport { index, status, .. } in &report.commands {
            self.check_command(operators, result).with_context(|| {
                format!("command {index} is {status:?} with the logged outcomes {:?}", operators.list_outcomes(*index))
            })?;
        }
        Ok(())
    }

    fn check_command(&self, operators: &Operators, result: &CommandReport) -> anyhow::Result<()> {
        let (command, outcomes) = (self.scenario.commands[result.index], operators.list_outcomes(result.index));
        if result.root_final_s.is_none() {
            ensure!(self.scenario.does_center_fork(command.center), "it never became root-final");
            if result.executed_s.is_none() {
                let is_settled = matches!(result.status, CommandStatus::Orphaned | CommandStatus::Refused)
                    || outcomes.iter().any(|kind| kind.is_terminal());
                ensure!(is_settled || self.withholds_anchored_branch(command.center), "the root never ruled on it");
                return Ok(());
            }
        }
        // A Byzantine satellite signs anything, and a retired one gets no commands, not even those that it has lost.
        if !self.scenario.is_node_honest(command.satellite)
            || (self.is_retired(command.satellite)
                && (outcomes.is_empty() || self.loses_disk_since(command.satellite, command.submit_time)))
        {
            return Ok(());
        }
        // The observer reports a command that could have arrived before its window ended.
        let has_no_outcome = |index: usize| operators.list_outcomes(index).is_empty();
        if (command.expiry_time.is_some() && result.accepted_s.is_none())
            || command.predecessor.is_some_and(has_no_outcome)
        {
            return Ok(());
        }
        ensure!(outcomes.iter().any(|kind| kind.is_terminal()), "no outcome is terminal");
        if let Some(executed_s) = result.executed_s {
            let is_link_lost =
                self.loses_disk_since(command.satellite, MissionTime::from_fractional_seconds(executed_s));
            ensure!(outcomes.contains(&OutcomeKind::Executed) || is_link_lost, "its execution is not logged");
            return Ok(());
        }
        let has_lost_disk = self.loses_disk_since(command.satellite, MissionTime::ZERO);
        let is_cancelled = command.cancel_time.is_some() || (has_lost_disk && operators.is_withdrawn(result.index));
        // A fork voids the receipt with which a routine command was accepted.
        let logged_time = result.outcome_logged_s.map_or(MissionTime::MAX, MissionTime::from_fractional_seconds);
        let is_revoked = self.is_retired(command.satellite)
            || (command.kind == CommandKind::Routine && self.scenario.has_forked_by(command.center, logged_time));
        let has_failed_predecessor = command.predecessor.is_some_and(|index| {
            operators.list_outcomes(index).iter().any(|kind| kind.is_terminal() && !kind.is_success())
        });
        for kind in outcomes {
            let is_explained = match kind {
                // The observer requires a cause for all but the first of these.
                OutcomeKind::Accepted | OutcomeKind::Held | OutcomeKind::Expired | OutcomeKind::Missed => true,
                OutcomeKind::EffectUnknown => self.may_precede_boot(&command),
                OutcomeKind::Cancelled => is_cancelled,
                OutcomeKind::Unauthorized => is_revoked,
                OutcomeKind::PredecessorFailed => has_failed_predecessor,
                OutcomeKind::WrongIncarnation => has_lost_disk,
                _ => false,
            };
            ensure!(is_explained, "it did not run, and no fault explains {kind:?}");
        }
        Ok(())
    }

    /// Tests whether the gate can take a command for older than its boot. Otherwise it knows that the command never ran.
    fn may_precede_boot(&self, command: &ScenarioCommand) -> bool {
        let may_forge_time = |fault: &Fault| matches!(fault.kind, FaultKind::StationByzantine { .. });
        self.is_interrupted(command.satellite, command.submit_time..=MissionTime::MAX)
            || self.has_skewed_time_source(command.satellite, MissionTime::MAX)
            || self.scenario.faults.iter().any(may_forge_time)
    }

    /// Tests whether the clock of `satellite` is wrong before `end`, or that of a center, or that of a satellite in a
    /// contact with it. The gate remembers a time after the fault has ended.
    fn has_skewed_time_source(&self, satellite: NodeId, end: MissionTime) -> bool {
        self.scenario.faults.iter().filter(|fault| fault.get_start() <= end).any(|fault| {
            let FaultKind::ClockSkew { nodes, .. } = &fault.kind else { return false };
            let fault_end = fault.get_end().map_or(end, |fault_end| fault_end.min(end));
            nodes.iter().any(|node| *node == satellite || node.is_center())
                || self.scenario.actual.get_contacts().iter().any(|contact| {
                    contact.receiver == satellite
                        && nodes.contains(&contact.sender)
                        && contact.start.max(fault.get_start()) <= contact.end.min(fault_end)
                })
        })
    }

    /// Tests whether `satellite` has a fault or restarts at some time in `period`.
    fn is_interrupted(&self, satellite: NodeId, period: RangeInclusive<MissionTime>) -> bool {
        let has_fault = self.scenario.faults.iter().any(|fault| {
            fault.kind.get_nodes().contains(&satellite)
                && fault.get_start() <= *period.end()
                && fault.get_end().is_none_or(|end| end >= *period.start())
        });
        has_fault
            || self.disruptions.iter().any(|(time, disruption)| {
                period.contains(time)
                    && matches!(disruption, Disruption::NodeRestart(node, _) | Disruption::Governance(_, Operation::RotateKey(node))
                        if *node == satellite)
            })
    }

    fn loses_disk_since(&self, satellite: NodeId, start: MissionTime) -> bool {
        let has_fault = self.scenario.faults.iter().any(|fault| {
            matches!(&fault.kind, FaultKind::SatelliteWipe { nodes } | FaultKind::SatelliteRollback { nodes }
                if nodes.contains(&satellite) && fault.get_start() >= start)
        });
        has_fault
            || self.disruptions.iter().any(|(time, disruption)| {
                matches!(*disruption, Disruption::NodeRestart(node, DiskState::Empty | DiskState::Stale)
                    if node == satellite && *time >= start)
            })
    }

    pub(super) fn is_retired(&self, satellite: NodeId) -> bool {
        self.disruptions.iter().any(|(_, disruption)| {
            matches!(disruption, Disruption::Governance(_, Operation::RetireSatellite(id)) if *id == satellite)
        })
    }

    /// No status is provable below an anchor whose branch nobody holds.
    fn withholds_anchored_branch(&self, center: NodeId) -> bool {
        self.scenario.faults.iter().any(|fault| {
            matches!(&fault.kind, FaultKind::CenterByzantine { nodes, .. }
                if nodes.contains(&center))
        })
    }
}
