//! The root-final logs account for every execution, agree with what ran, and show a terminal stage of every command.
//!
//! A run may end at any time, so an entry is missing only once [`Observer::find_round_trip_end`] shows that it was due.

use super::Observer;
use super::executions::Execution;
use crate::CommandKind;
use orbital_protocol::*;

/// The round trips from a command's root finality to that of its terminal outcome: the delivery, and the report.
const TERMINAL_ROUND_TRIP_COUNT: usize = 2;

/// At `time`, a satellite lost all that it had written since `backup_time`.
#[derive(Clone, Copy)]
pub(super) struct DiskLoss {
    pub satellite: NodeId,
    pub backup_time: MissionTime,
    pub time: MissionTime,
}

impl Observer {
    /// Returns what the root-final logs lack about `execution`.
    pub(super) fn check_logging(&self, execution: Execution) -> Result<(), String> {
        let Execution { time, satellite, command } = execution;
        let logs = &self.final_logs;
        let list_kinds = || logs.list_outcomes(satellite, command).map(|(kind, _)| kind);
        let has_outcome = list_kinds().any(|kind| matches!(kind, OutcomeKind::Executed | OutcomeKind::Failed));
        let has_bundle = logs.command_entries.contains_key(&command) || logs.command_copies.contains(&command);
        if has_outcome && has_bundle {
            return Ok(());
        }
        let loss_time = self.find_unsent_loss_time(execution);
        // A satellite without a chain signs no link until its rejoin is final, which takes a round trip of its own.
        let start = loss_time.map_or(Some(time), |loss_time| self.find_round_trip_end(satellite, None, loss_time));
        let Some(due_time) = start.and_then(|start| self.find_round_trip_end(satellite, None, start)) else {
            return Ok(());
        };
        let Some(loss_time) = loss_time else {
            let missing_part = if has_outcome { "bundle" } else { "outcome" };
            return Err(format!("no root-final log has its {missing_part}, which was due at {due_time}"));
        };
        let chain = check_chain(logs.chain_points.get(&satellite).into_iter().flatten().copied(), time..=time);
        let is_loss_shown = chain.unproven_periods.iter().any(|period| period.cause != UnprovenCause::AfterLastPoint);
        if is_loss_shown || !chain.branches.is_empty() || list_kinds().any(OutcomeKind::is_effect_unknown) {
            return Ok(());
        }
        Err(format!("its record was lost at {loss_time}, and no root-final log shows a gap, branch or unknown effect"))
    }

    /// Returns when the disk that recorded `execution` was lost, if no usable pass came before that.
    fn find_unsent_loss_time(&self, Execution { time, satellite, .. }: Execution) -> Option<MissionTime> {
        let losses = (self.disk_losses.iter())
            .filter(|loss| loss.satellite == satellite && (loss.backup_time..=loss.time).contains(&time));
        let loss_time = losses.map(|loss| loss.time).min()?;
        let had_pass = self.list_logging_passes(satellite).any(|pass| pass.start >= time && pass.end < loss_time);
        (!had_pass).then_some(loss_time)
    }

    /// Returns how a root-final outcome of `kind` contradicts what the flight software did.
    pub(super) fn check_outcome(&self, command: CommandId, kind: OutcomeKind) -> Result<(), &'static str> {
        use OutcomeKind::*;
        let record = self.orders.get(&command);
        let order = record.and_then(|record| record.command.as_ref()).map(|command| &command.order);
        let is_control = order.is_some_and(|order| order.action.is_control());
        match kind {
            Executed if !is_control && !self.was_executed(command) => Err("it never ran"),
            Expired | Missed | Cancelled | Unauthorized | PredecessorFailed | Replaced | NotSelected | Preempted
                if self.was_executed(command) =>
            {
                Err("it ran")
            }
            _ => Ok(()),
        }
    }

    /// Returns the terminal outcome that the root-final logs show, and when it became root-final.
    pub(super) fn find_terminal_outcome(&self, index: usize) -> Option<(OutcomeKind, MissionTime)> {
        let satellite = self.scenario.commands[index].satellite;
        let command = self.commands[index].id?;
        let outcomes = self.final_logs.list_outcomes(satellite, command).filter(|(kind, _)| kind.is_terminal());
        outcomes.min_by_key(|&(kind, time)| {
            (kind != OutcomeKind::Executed, kind != OutcomeKind::Failed, kind.is_effect_unknown(), time)
        })
    }

    /// Returns when the terminal outcome of the command with `index` had to be root-final. `None`: not within the run.
    pub(super) fn find_terminal_deadline(&self, index: usize) -> Option<MissionTime> {
        let crate::ScenarioCommand { kind, satellite, center, execute_time, predecessor, .. } =
            self.scenario.commands[index];
        let record = &self.orders[&self.commands[index].id?];
        let is_on_board =
            (record.decisions.last()).is_some_and(|(time, _)| !self.has_lost_disk(satellite, *time..=MissionTime::MAX));
        // A satellite signs nothing about a bundle that no longer verifies. Its stage follows from its window.
        if !is_on_board {
            record.command.as_ref()?.authorize(self.verifier.get_context(), self.get_registry()?).ok()?;
        }
        // Nor does it see a bundle whose window has ended on the way.
        if record.decisions.is_empty() && self.scenario.commands[index].expiry_time.is_some() {
            self.find_possible_start(index, record, MissionTime::MAX)?;
        }
        let mut start = self.find_root_final_time(index)?.max(execute_time.unwrap_or_default());
        if let Some(predecessor) = predecessor {
            let mut decisions = self.get_order_record(predecessor)?.decisions.iter();
            start = start.max(decisions.find(|(_, kind)| kind.is_terminal())?.0);
        }
        start = start.max(self.find_prerequisite_arrival(index, OutcomeKind::is_terminal)?);
        start = start.max(self.find_boot_time(satellite, MissionTime::MAX));
        // A hold lasts until operators answer it.
        if let Some(hold_index) = record.decisions.iter().rposition(|(_, kind)| *kind == OutcomeKind::Held)
            && self.is_hold_logged(index)
        {
            let release_time = record.decisions.get(hold_index + 1).map(|(time, _)| *time);
            let hold = record.decisions[hold_index].0..=release_time.unwrap_or(MissionTime::MAX);
            let confirmations = record.confirmations.iter().flat_map(|id| &self.orders[id].receipts);
            let answer_times = confirmations.chain(self.list_cancellations(record)).map(|receipt| receipt.time);
            match answer_times.filter(|time| hold.contains(time)).max() {
                Some(answer_time) => start = start.max(answer_time),
                None if release_time.is_none() => return None,
                None => {}
            }
        }
        // A gate waits while its clock or that of its peers is outside the window.
        let skews = self.scenario.fleet.get_centers().chain([satellite]).flat_map(|node| self.list_skews(node));
        let skew_ends = skews.map(|(fault, offset_ms)| {
            start.add_ms(offset_ms.unsigned_abs()).min(fault.get_end().unwrap_or(MissionTime::MAX))
        });
        let decision = record.decisions.iter().find(|(_, kind)| kind.is_terminal());
        let pass_ends = self.list_usable_passes(satellite).iter().map(|pass| pass.end);
        let disputed_ends = pass_ends.filter(|&end| {
            end > start && decision.is_some_and(|(time, _)| end < *time) && !self.can_know_time(satellite, end)
        });
        let start = skew_ends.chain(disputed_ends).fold(start, MissionTime::max);
        let rejoin_count = usize::from(self.disk_losses.iter().any(|loss| loss.satellite == satellite));
        let deadline = (0..TERMINAL_ROUND_TRIP_COUNT + rejoin_count)
            .try_fold(start, |time, _| self.find_round_trip_end(satellite, Some(center), time))?;
        // A Byzantine center can void a receipt, and withhold the proof that would replace it.
        let receipt = record.receipts.first()?;
        let is_withheld = kind == CommandKind::Routine
            && !is_on_board
            && self.find_withholding_start(receipt.log, receipt.time).is_some_and(|time| time <= deadline);
        (!is_withheld).then_some(deadline)
    }

    fn is_hold_logged(&self, index: usize) -> bool {
        let satellite = self.scenario.commands[index].satellite;
        let command = self.commands[index].id;
        let mut outcomes = command.into_iter().flat_map(|command| self.final_logs.list_outcomes(satellite, command));
        outcomes.any(|(kind, _)| kind == OutcomeKind::Held)
    }
}
