//! Rules about the on-board gate's cancellations, misses and holds, and about what clients report of commands.

use super::commands::{CommandFacts, Commands, compute_latest_start};
use super::{Checker, Rule};
use crate::faults::SatellitePeriod;
use crate::record::{Event, Record, Reported};
use orbital_client::CommandStage;
use orbital_protocol::{CommandAction, CommandId, CommandOrder, Entry, MissionTime, NodeId, Outcome, OutcomeKind};

/// After a longer outage the gate may need a peer to confirm its time: one hour, less the age of the disk's last write.
const MAX_UNCONFIRMED_OUTAGE_MS: u64 = 50 * 60_000;

impl Checker<'_> {
    /// Judges the target's own record of its decisions, which includes those that it lost with a disk.
    pub(super) fn check_decisions(&self, id: CommandId, order: &CommandOrder, facts: &CommandFacts) {
        let outcomes = self.run.nodes.get(&order.satellite).map_or(&[][..], |log| &log.outcomes);
        let decisions: Vec<&Outcome> = outcomes.iter().filter(|outcome| outcome.command == id).collect();
        let find_time = |kind| decisions.iter().find(|outcome| outcome.kind == kind).map(|outcome| outcome.time);
        let describe_command = || format!("{id} {order:?}: {decisions:?}, executions {:?}", facts.executions);
        if find_time(OutcomeKind::Cancelled).is_some() || facts.outcomes.contains(&OutcomeKind::Cancelled) {
            self.require(Rule::CancelledNeverRuns, facts.executions.is_empty(), describe_command);
        }
        let faults = &self.run.faults;
        let mut old_disks = faults
            .disk_losses
            .iter()
            .chain(&faults.counter_resets)
            .filter(|period| period.satellite == order.satellite);
        if let Some(time) = find_time(OutcomeKind::Held) {
            let latest_ms = self.convert_to_unix_ms(time.0) + faults.max_clock_skew_ms;
            let has_cause = old_disks.clone().any(|period| period.start_ms <= latest_ms);
            self.require(Rule::HoldHasCause, has_cause, describe_command);
        }
        if let Some((due_time, latest_start)) = order.execute_at.zip(compute_latest_start(order))
            && let Some(accepted_time) = find_time(OutcomeKind::Accepted)
            && accepted_time < due_time
            && order.predecessor.is_none()
            && matches!(order.action, CommandAction::Packet { .. })
        {
            let is_missed = find_time(OutcomeKind::Missed).is_some();
            let waiting_period = self.convert_to_unix_ms(accepted_time.0)..=self.convert_to_unix_ms(latest_start.0);
            // A start from an old disk holds the command, or has lost it.
            let has_old_disk = old_disks
                .any(|period| period.start_ms <= *waiting_period.end() && *waiting_period.start() <= period.end_ms);
            let is_kept =
                !is_missed || has_old_disk || self.lacks_required_pass(order.satellite, due_time, latest_start);
            self.require(Rule::AcceptedIsNotMissed, is_kept, describe_command);
            self.add_count("accepted commands, missed", is_missed.into());
        }
    }

    /// Returns whether a declared fault made the gate wait for a pass, and no pass came before `latest_start`.
    fn lacks_required_pass(&self, satellite: NodeId, due_time: MissionTime, latest_start: MissionTime) -> bool {
        let faults = &self.run.faults;
        let due_ms = self.convert_to_unix_ms(due_time.0);
        let latest_ms = self.convert_to_unix_ms(latest_start.0);
        // A satellite signs a chain head in each two-way ground pass.
        let pass_times_ms = self.list_control_entries().filter_map(|(_, _, entry)| match entry {
            Entry::ChainHead(received) if received.signed.head.satellite == satellite => {
                Some(self.convert_to_unix_ms(received.signed.head.time.max(received.received_at).0))
            }
            _ => None,
        });
        let last_pass_ms = pass_times_ms.filter(|time_ms| time_ms + faults.max_clock_skew_ms < latest_ms).max();
        let has_begun = |period: &SatellitePeriod| period.satellite == satellite && period.start_ms <= latest_ms;
        let has_no_later_pass = |period: &SatellitePeriod| has_begun(period) && last_pass_ms < Some(period.end_ms);
        let needs_pass = |outage: &&SatellitePeriod| {
            let duration_ms = outage.end_ms.saturating_sub(outage.start_ms) as f64 * self.run.speed;
            due_ms <= outage.end_ms || duration_ms as u64 > MAX_UNCONFIRMED_OUTAGE_MS
        };
        faults.satellite_outages.iter().filter(needs_pass).chain(&faults.clock_faults).any(has_no_later_pass)
    }

    pub(super) fn check_reports(&self, record: &Record, commands: &Commands) {
        for timed in &record.events {
            let Event::Reported(reported) = &timed.event else { continue };
            let facts = commands.get(&reported.command);
            let target = facts.and_then(|facts| facts.order.as_ref()).map(|order| order.satellite);
            if target.is_some_and(|target| self.run.faults.byzantine_satellites.contains(&target)) {
                continue;
            }
            self.require(Rule::ReportIsTrue, facts.is_some_and(|facts| self.is_report_true(reported, facts)), || {
                format!("{}: {reported:?}; {facts:?}", record.name)
            });
        }
    }

    fn is_report_true(&self, reported: &Reported, facts: &CommandFacts) -> bool {
        let is_stage_true = match reported.stage {
            Some(CommandStage::Reported(kind)) => facts.outcomes.contains(&kind),
            Some(CommandStage::Orphaned | CommandStage::Contested) => {
                facts.copies.iter().any(|copy| self.may_be_orphaned(copy.location))
            }
            Some(_) => true,
            None => facts.receipt_us.is_none_or(|receipt_us| reported.start_us <= receipt_us),
        };
        is_stage_true && (!reported.denies_execution || facts.executions.is_empty())
    }
}
