//! Compares what the client tells operators about commands with what ran.

use super::Observer;
use crate::Promise;
use orbital_history::{CommandReport, HistoryProof, HistorySummary};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Far above the sum of the timeouts of one lookup.
const MAX_LOOKUP_DURATION_MS: u64 = 3_600_000;

#[derive(Clone, Default)]
pub(super) struct ReportRecords {
    /// Each signed outcome that has a receipt, with the time of that and its log.
    logged_outcomes: BTreeMap<CommandId, Vec<(MissionTime, LogId, Outcome)>>,
}

impl Observer {
    /// Records that `log` has given a receipt for `entry`, if that holds a validly signed outcome or an operation.
    pub fn observe_logged_outcome(&mut self, now: MissionTime, log: LogId, entry: &Entry) {
        if let Entry::Governance(signed) = entry {
            self.observe_logged_operation(now, log, &signed.operation);
        }
        if !entry.list_outcomes().is_empty() && entry.verify_satellite_signature(&self.verifier).is_ok() {
            for outcome in entry.list_outcomes() {
                self.reports.logged_outcomes.entry(outcome.command).or_default().push((now, log, outcome.clone()));
            }
        }
    }

    /// Checks a lookup from `start_time` to `end_time`, by which no center has logged `command`.
    pub fn observe_absent_command(&mut self, start_time: MissionTime, end_time: MissionTime, command: CommandId) {
        let mut receipts = self.orders.get(&command).into_iter().flat_map(|record| &record.receipts);
        if let Some(receipt) =
            receipts.find(|receipt| receipt.time < start_time && !self.has_log_forked(receipt.log, end_time))
        {
            let description =
                format!("command {command:?} reads as never logged, but has a receipt of {}", receipt.log);
            self.record_violation(start_time, Promise::Command, description);
        }
    }

    /// Verifies a history proof from its file with a new `verifier`, and checks its summary.
    pub fn observe_history(
        &mut self,
        now: MissionTime,
        genesis: &Genesis,
        verifier: &RootVerifier,
        proof: &HistoryProof,
    ) {
        let summary = HistoryProof::from_json(&proof.to_json()).and_then(|file| file.verify(genesis, verifier));
        let result = summary.map_err(|error| format!("is invalid: {error}"));
        if let Err(fact) = result.and_then(|summary| self.check_history(&summary)) {
            let description = format!("the history proof of satellite {} {fact}", proof.summary.satellite);
            self.record_violation(now, Promise::Command, description);
        }
    }

    /// Checks a report whose lookup began at `start_time`, and which claims to cover `read_logs`.
    pub(super) fn check_command_report(
        &self,
        start_time: MissionTime,
        read_logs: &[LogId],
        report: &CommandReport,
    ) -> Result<(), String> {
        let is_success = report.get_terminal_outcome().is_some_and(OutcomeKind::is_success);
        if is_success && !self.was_executed(report.id) {
            return Err("it has not run".into());
        }
        for (time, log, outcome) in self.reports.logged_outcomes.get(&report.id).into_iter().flatten() {
            // The client of a forked center reads only one branch.
            let is_visible = *time < start_time
                && read_logs.contains(log)
                && !self.has_log_forked(*log, start_time.add_ms(MAX_LOOKUP_DURATION_MS));
            if !is_visible
                || outcome.satellite != report.command.order.satellite
                || report.replaced_key_outcomes.contains(outcome)
            {
                continue;
            }
            let is_reflected = report.outcomes.contains(outcome)
                && (report.is_terminal || !outcome.kind.is_terminal())
                && (is_success || !outcome.kind.is_success());
            if !is_reflected {
                return Err(format!("{log} had logged the outcome {:?} at {time}", outcome.kind));
            }
        }
        Ok(())
    }

    fn check_history(&self, summary: &HistorySummary) -> Result<(), String> {
        if !self.scenario.is_node_honest(summary.satellite) {
            return Ok(());
        }
        for command in &summary.commands {
            // The gate applies a cancellation or confirmation without the flight software.
            let is_control = command.record.as_ref().is_none_or(|record| record.order.action.is_control());
            let mut decisions = self.orders.get(&command.id).into_iter().flat_map(|record| &record.decisions);
            let is_applied = is_control && decisions.any(|(_, kind)| *kind == command.outcome);
            if command.outcome.is_success() && !is_applied && !self.was_executed(command.id) {
                return Err(format!("lists command {:?}, which has not run", command.id));
            }
        }
        // The period is by the satellite's clock.
        let skews_ms = self.list_skews(summary.satellite).map(|(_, offset_ms)| offset_ms.unsigned_abs());
        let margin_ms: u64 = skews_ms.sum();
        let is_covered = |(time, kind): &(MissionTime, OutcomeKind)| {
            kind.is_success() && summary.from.add_ms(margin_ms) <= *time && time.add_ms(margin_ms) <= summary.to
        };
        for (id, record) in &self.orders {
            let is_expected = summary.is_complete
                && self.was_executed(*id)
                && record.command.as_ref().is_some_and(|command| command.order.satellite == summary.satellite)
                && record.decisions.iter().any(is_covered);
            if is_expected && summary.commands.iter().all(|command| command.id != *id) {
                return Err(format!("is complete, but omits the run of command {id:?}"));
            }
        }
        Ok(())
    }
}
