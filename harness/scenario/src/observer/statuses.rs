//! Compares each status and forecast that an operator reads with the execution log, also during faults.

use super::Observer;
use crate::Promise;
use orbital_history::{CommandReport, CommandStage, CommandStatus, Obstacle};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Gateways learn of a logged operation or cancellation within this time, unless a fault delays it.
const PROPAGATION_MS: u64 = 600_000;
/// A forecast does not model the time within a pass, nor the queue of a gateway.
const FORECAST_TOLERANCE_MS: u64 = 900_000;
/// A fault or an operation affects the root for at most this long after its end.
const RECOVERY_MS: u64 = 12 * 3_600_000;

/// What one lookup has shown an operator.
#[derive(Clone, Debug)]
pub struct StatusReading {
    /// The reader's center.
    pub center: NodeId,
    pub start_time: MissionTime,
    /// The open logs of the centers that the report does not name as unread.
    pub read_logs: Vec<LogId>,
    pub report: CommandReport,
    pub status: CommandStatus,
    pub forecast: Option<ForecastReading>,
}

#[derive(Clone, Copy, Debug)]
pub struct ForecastReading {
    pub on_time_probability: f64,
    /// The late case of the start.
    pub late_start: Option<MissionTime>,
}

/// How many readings each comparison has covered.
#[derive(Clone, Copy, Debug, Default)]
pub struct StatusCounts {
    /// Those after a run whose outcome the reader lacked.
    pub unreported_run_count: usize,
    pub unread_center_count: usize,
    pub forecast_count: usize,
}

#[derive(Clone, Default)]
pub(super) struct StatusRecords {
    counts: StatusCounts,
    /// The end of the newest reading. The run has lasted at least that long.
    last_time: MissionTime,
    /// By command and reader, the last stage from all centers, and the end of that lookup.
    stages: BTreeMap<(CommandId, NodeId), (MissionTime, CommandStage, bool)>,
    /// The first reading by which a command has not run and never will.
    denials: BTreeMap<CommandId, (MissionTime, CommandStage)>,
    /// The late cases of approved commands that were certain to start in time, each with the time of its reading.
    forecasts: Vec<(CommandId, MissionTime, MissionTime)>,
    /// Each governance operation with a receipt.
    operations: Vec<(MissionTime, LogId, GovernanceOperation)>,
    /// When a harness disturbed the fleet in a way that the scenario does not list.
    disruption_times: Vec<MissionTime>,
}

impl Observer {
    pub fn observe_disruption(&mut self, now: MissionTime) {
        self.statuses.disruption_times.push(now);
    }

    pub(super) fn observe_logged_operation(&mut self, now: MissionTime, log: LogId, operation: &GovernanceOperation) {
        self.statuses.operations.push((now, log, operation.clone()));
    }

    pub fn get_status_counts(&self) -> StatusCounts {
        self.statuses.counts
    }

    /// Checks a lookup that has ended at `now`.
    pub fn observe_status(&mut self, now: MissionTime, reading: &StatusReading) {
        let StatusReading { start_time, report, status, .. } = reading;
        // A compromised satellite can sign any outcome.
        if !self.scenario.is_node_honest(report.command.order.satellite) {
            return;
        }
        let has_run = self.find_run_time(report.id).is_some_and(|time| time < *start_time);
        let counts = &mut self.statuses.counts;
        counts.unreported_run_count += usize::from(has_run && !status.is_terminal);
        counts.unread_center_count += usize::from(!report.unread_centers.is_empty());
        counts.forecast_count += usize::from(reading.forecast.is_some());
        let results = [
            self.check_command_report(*start_time, &reading.read_logs, report),
            check_possible_run(reading, has_run),
            self.check_forecast(reading),
            self.check_stage_order(now, reading),
        ];
        for fact in results.into_iter().filter_map(Result::err) {
            let description = format!("command {:?} is reported as {}, but {fact}", report.id, status.stage);
            self.record_violation(*start_time, Promise::Command, description);
        }
        if status.awaited.is_none() && !status.may_have_run && !status.obstacles.contains(&Obstacle::Voided) {
            self.statuses.denials.entry(report.id).or_insert((*start_time, status.stage));
        }
        if let Some(ForecastReading { on_time_probability: 1.0, late_start: Some(late_start) }) = reading.forecast
            && report.is_authorized
        {
            self.statuses.forecasts.push((report.id, *start_time, late_start));
        }
    }

    /// Checks the claims about the future: that a command never runs, and that it starts by the late case of its forecast.
    pub(super) fn check_predictions(&mut self) {
        for (command, (time, stage)) in std::mem::take(&mut self.statuses.denials) {
            if self.was_executed(command) {
                let description =
                    format!("command {command:?} is reported as {stage} with nothing to await, but it ran");
                self.record_violation(time, Promise::Command, description);
            }
        }
        for (command, time, late_start) in std::mem::take(&mut self.statuses.forecasts) {
            let deadline = late_start.add_ms(FORECAST_TOLERANCE_MS);
            let is_late = self.find_run_time(command).is_none_or(|run_time| run_time > deadline);
            if is_late && self.is_plan_followed(command, time, deadline) {
                let description = format!(
                    "command {command:?} is forecast to start by {late_start}, but does not although nothing fails"
                );
                self.record_violation(time, Promise::Command, description);
            }
        }
    }

    /// Returns the later of the true time of the first run and its time by the satellite's clock, to which a window refers.
    fn find_run_time(&self, command: CommandId) -> Option<MissionTime> {
        let run = self.orders.get(&command)?.executions.first()?;
        let offset_ms = self.get_conditions(run.time).get_clock_offset_ms(run.satellite);
        Some(run.time.add_ms(offset_ms.max(0).unsigned_abs()))
    }

    /// Tests whether the assumptions of a forecast at `time` have held until `end`: every planned pass occurs, no node
    /// fails, and nobody intervenes.
    fn is_plan_followed(&self, command: CommandId, time: MissionTime, end: MissionTime) -> bool {
        let start = MissionTime(time.0.saturating_sub(RECOVERY_MS));
        let is_in_period = |time: MissionTime| start <= time && time <= end;
        let get_predecessor = |id: &CommandId| self.orders.get(id)?.command.as_ref()?.order.predecessor;
        let mut chain = std::iter::successors(Some(command), get_predecessor);
        let mut planned =
            self.scenario.plan.get_contacts().iter().filter(|contact| contact.end > start && contact.start < end);
        end <= self.statuses.last_time
            && chain.all(|id| self.orders.get(&id).is_some_and(|record| record.cancellations.is_empty()))
            && self.commands.iter().position(|record| record.id == Some(command)).is_none_or(|index| {
                // Only the newest member has no later decision.
                self.scenario
                    .list_other_members(index)
                    .iter()
                    .all(|other| *other < index && self.scenario.commands[*other].select_time.is_none())
            })
            && !self
                .scenario
                .faults
                .iter()
                .any(|fault| fault.get_start() <= end && fault.get_end().is_none_or(|time| time >= start))
            && !self.statuses.operations.iter().any(|(time, ..)| is_in_period(*time))
            && !self.statuses.disruption_times.iter().any(|time| *time <= end)
            && planned.all(|contact| self.scenario.actual.get_contacts().contains(contact))
    }

    fn check_forecast(&self, reading: &StatusReading) -> Result<(), String> {
        let StatusReading { report, status, .. } = reading;
        if reading.forecast.is_none() {
            return Ok(());
        }
        if status.may_have_run || !status.obstacles.is_empty() {
            return Err(format!(
                "it has a forecast, although it may have run or has the obstacles {:?}",
                status.obstacles
            ));
        }
        let cancellations = self.orders.get(&report.id).into_iter().flat_map(|record| self.list_cancellations(record));
        let mut cancellation_times =
            cancellations.filter(|receipt| self.is_visible(reading, receipt.time, receipt.log, 0));
        if let Some(receipt) = cancellation_times.next() {
            return Err(format!("it has a forecast, although it was cancelled at {}", receipt.time));
        }
        let stops_command = |action: &GovernanceAction| match action {
            GovernanceAction::RetireSatellite { id } => *id == report.command.order.satellite,
            GovernanceAction::RevokePrincipal { id } => report.list_signers().contains(id),
            // The gate runs a command that it has admitted, whatever becomes of its entry.
            GovernanceAction::CloseEpoch { log } => {
                *log == report.location.log && report.status != EntryStatus::RootFinal && report.outcomes.is_empty()
            }
            _ => false,
        };
        let mut operations = self.statuses.operations.iter().filter(|(time, ..)| *time >= report.issued_at);
        let fatal_operation = operations.find(|(time, log, operation)| {
            operation.actions.iter().any(stops_command) && self.is_visible(reading, *time, *log, PROPAGATION_MS)
        });
        let is_reversed = |time: MissionTime| {
            let later_operations = self.statuses.operations.iter().filter(|(later, ..)| *later > time);
            later_operations.flat_map(|(.., operation)| &operation.actions).any(
                |action| matches!(action, GovernanceAction::SetSatellite { id, .. } if *id == report.command.order.satellite),
            )
        };
        match fatal_operation {
            Some((time, ..)) if !is_reversed(*time) => {
                Err(format!("it has a forecast, although an operation of {time} voids it"))
            }
            _ => Ok(()),
        }
    }

    /// Tests whether `reading` covers an entry that `log` has acknowledged at `time`, and that needs `delay_ms` to spread.
    fn is_visible(&self, reading: &StatusReading, time: MissionTime, log: LogId, delay_ms: u64) -> bool {
        time.add_ms(delay_ms) < reading.start_time
            && reading.read_logs.contains(&log)
            && !self.has_log_forked(log, MissionTime::MAX)
    }

    /// A reader who has read every center twice sees no earlier stage the second time.
    fn check_stage_order(&mut self, now: MissionTime, reading: &StatusReading) -> Result<(), String> {
        let StatusReading { report, status, .. } = reading;
        self.statuses.last_time = now;
        if !report.unread_centers.is_empty() {
            return Ok(());
        }
        let earlier = self.statuses.stages.insert((report.id, reading.center), (now, status.stage, status.is_terminal));
        let Some((time, stage, is_terminal)) = earlier.filter(|(time, ..)| *time < reading.start_time) else {
            return Ok(());
        };
        let is_kept = if is_terminal {
            status.is_terminal
                && (status.stage == stage || status.may_have_run || stage == CommandStage::OutcomeUnknown)
        } else {
            get_rank(stage).zip(get_rank(status.stage)).is_none_or(|(before, after)| before <= after)
        };
        if is_kept { Ok(()) } else { Err(format!("it was {stage} at {time}")) }
    }
}

fn check_possible_run(StatusReading { report, status, .. }: &StatusReading, has_run: bool) -> Result<(), String> {
    let is_success = report.get_terminal_outcome().is_some_and(OutcomeKind::is_success);
    if has_run && !(status.may_have_run && (status.is_run_unknown || is_success)) {
        return Err(format!("it had run, and its status denies that and awaits {:?}", status.awaited));
    }
    Ok(())
}

/// Returns `None` for the stages of a fork, which the root can still reverse.
fn get_rank(stage: CommandStage) -> Option<u8> {
    Some(match stage {
        CommandStage::Contested | CommandStage::Orphaned => return None,
        CommandStage::AwaitingApproval => 0,
        CommandStage::Withdrawn => 1,
        CommandStage::AwaitingRoot => 2,
        CommandStage::AwaitingUplink => 3,
        CommandStage::Uplinked => 4,
        CommandStage::Reported(kind) if !kind.is_terminal() => 5,
        CommandStage::WindowEnded => 6,
        CommandStage::OutcomeUnknown | CommandStage::Reported(_) => 7,
    })
}
