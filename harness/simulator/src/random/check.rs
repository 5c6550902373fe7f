//! What must have completed at the end of a random run.

use super::RandomRun;
use super::disruption::{Disruption, Operation};
use super::families::SeedFamily;
use crate::Simulation;
use anyhow::{Context, bail, ensure};
use orbital_protocol::*;
use orbital_scenario::{CommandReport, CommandStatus, Report};

impl RandomRun {
    /// Fails if `report` has a violation, or if a command, a sample or a governance operation has not completed.
    pub(super) fn check_report(&self, simulation: &Simulation, report: &Report) -> anyhow::Result<()> {
        if let Some(violation) = report.violations.first() {
            bail!("{violation}");
        }
        simulation.check_witnessed_branch()?;
        let never_final_count = report.telemetry_never_final_count;
        ensure!(never_final_count == 0, "{never_final_count} telemetry samples never became root-final");
        if let Some(operation) = simulation.find_unapplied_operation() {
            bail!("the governance operation with {:?} never took effect", operation.order);
        }
        self.check_excess_orders(simulation)?;
        self.check_admissions(simulation)?;
        self.check_plan_agreement(simulation)?;
        simulation.check_closed_logs()?;
        simulation.check_fork_rulings()?;
        self.check_endorsers(simulation)?;
        if self.family == SeedFamily::CenterChanges {
            self.check_center_changes(simulation)?;
        }
        for (&log, state) in &simulation.get_client_head(NodeId::FIRST_CENTER).state.chain.logs {
            ensure!(!state.is_disputed() || simulation.is_tail_undecidable(log), "the dispute of {log} never ended");
        }
        for EntryLocation { log, index } in simulation.list_stalled_subscribers() {
            ensure!(simulation.is_anchor_withheld(log), "a subscriber has stalled at index {index} of {log}");
        }
        let operators = simulation.get_operators();
        for result @ CommandReport { index, status, .. } in &report.commands {
            self.check_command(simulation, result).with_context(|| {
                format!("command {index} is {status:?} with the logged outcomes {:?}", operators.list_outcomes(*index))
            })?;
        }
        Ok(())
    }

    fn check_center_changes(&self, simulation: &Simulation) -> anyhow::Result<()> {
        let registry = &simulation.get_client_head(NodeId::FIRST_CENTER).state.registry;
        for (_, disruption) in &self.disruptions {
            if let Disruption::CenterRetirement { center, .. } = disruption {
                ensure!(registry.is_center_retired(*center), "center {center} was never retired");
                ensure!(!registry.proposers.contains(center), "the retired center {center} is a proposer");
            }
        }
        if let Some(log) = simulation.ground.find_log_without_two_copies() {
            bail!("fewer than two active centers hold the root-final entries of {log}");
        }
        Ok(())
    }

    fn check_command(&self, simulation: &Simulation, result: &CommandReport) -> anyhow::Result<()> {
        let observer = simulation.get_observer();
        let command = self.scenario.commands[result.index];
        let outcomes = simulation.get_operators().list_outcomes(result.index);
        let has_ended = outcomes.iter().any(|kind| kind.is_terminal());
        if result.root_final_s.is_none() {
            let Some(entry) = observer.get_command_entry(result.index) else {
                let is_refused = result.status != CommandStatus::Pending;
                ensure!(is_refused && self.scenario.does_center_fork(command.center), "it has no receipt");
                return Ok(());
            };
            ensure!(observer.has_log_forked(entry.log, MissionTime::MAX), "it never became root-final");
            let is_orphaned = observer.get_entry_status(result.index) == Some(EntryStatus::Orphaned);
            let is_settled = has_ended || is_orphaned || simulation.is_tail_undecidable(entry.log);
            ensure!(is_settled || simulation.is_anchor_withheld(entry.log), "the root never ruled on it");
        }
        let retirement_time = observer.get_retirement_time(command.satellite);
        if let Some(time) = observer.find_ignored_cancellation(result.index, simulation.get_time()) {
            bail!("it still waited after the pass that ended at {time}, which could have delivered its cancellation");
        }
        if let Some(time) = observer.find_missed_start(result.index, retirement_time.unwrap_or(simulation.get_time())) {
            bail!("it could have started at {time}");
        }
        // A Byzantine satellite signs anything.
        if !self.scenario.is_node_honest(command.satellite) {
            return Ok(());
        }
        if let Some(executed_s) = result.executed_s {
            let period = MissionTime::from_fractional_seconds(executed_s)..=MissionTime::MAX;
            let is_link_lost = observer.has_lost_disk(command.satellite, period);
            ensure!(outcomes.contains(&OutcomeKind::Executed) || is_link_lost, "its execution is not logged");
        }
        let decisions = observer.list_decisions(result.index);
        for &(time, kind) in decisions {
            ensure!(self.is_explained(simulation, result.index, time, kind), "no fault explains {kind:?} at {time}");
        }
        // Gateways deliver no command that has expired, lost a fork or lacks a proof, or whose target is retired.
        let has_delivery_ended = command.expiry_time.is_some_and(|time| time < simulation.get_time())
            || result.root_final_s.is_none()
            || retirement_time.is_some();
        let is_on_board = decisions
            .last()
            .is_some_and(|(time, _)| !observer.has_lost_disk(command.satellite, *time..=MissionTime::MAX));
        // Its window outlasts the run. The predecessor has its own check.
        let awaits_predecessor = command.execute_time.is_none()
            && (command.predecessor)
                .is_some_and(|index| !observer.list_decisions(index).iter().any(|(_, kind)| kind.is_terminal()));
        ensure!(has_ended || (has_delivery_ended && !is_on_board) || awaits_predecessor, "no outcome is terminal");
        Ok(())
    }

    /// Tests whether a cause precedes the decision of `kind` at `time` about the command with `index`.
    fn is_explained(&self, simulation: &Simulation, index: usize, time: MissionTime, kind: OutcomeKind) -> bool {
        use OutcomeKind::*;
        let observer = simulation.get_observer();
        let command = self.scenario.commands[index];
        let has_lost_disk = observer.has_lost_disk(command.satellite, MissionTime::ZERO..=time);
        match kind {
            // The observer judges all but the first of these.
            Accepted | Executed | Held | Expired | Missed | EffectUnknown | Replaced | NotSelected | Preempted => true,
            Cancelled => {
                command.cancel_time.is_some_and(|cancel_time| cancel_time <= time)
                    || (has_lost_disk && simulation.get_operators().is_withdrawn(index))
            }
            Unauthorized => observer.get_retirement_time(command.satellite).is_some_and(|start| start <= time),
            PredecessorFailed => {
                let mut outcomes =
                    command.predecessor.into_iter().flat_map(|index| simulation.get_operators().list_outcomes(index));
                outcomes.any(|kind| kind.is_terminal() && !kind.is_success())
            }
            WrongIncarnation => has_lost_disk,
            _ => false,
        }
    }

    /// Returns when the operation that retires `satellite` is submitted.
    pub(super) fn find_retirement_time(&self, satellite: NodeId) -> Option<MissionTime> {
        self.disruptions.iter().find_map(|(time, disruption)| {
            matches!(disruption, Disruption::Governance(_, Operation::RetireSatellite(id)) if *id == satellite)
                .then_some(*time)
        })
    }
}
