//! Rules about history proofs: what they list against what the satellites executed.

use super::{Checker, Rule};
use crate::record::{Event, Record};
use orbital_history::{HistoryGap, HistorySummary};
use orbital_protocol::{CommandAction, OutcomeKind, RootVerifier, StandardScheme};
use std::sync::Arc;

impl Checker<'_> {
    pub(super) fn check_histories(&self, record: &Record) {
        let verifier = RootVerifier::new(&self.run.genesis, Arc::new(StandardScheme::default()));
        for timed in &record.events {
            let Event::History(result) = &timed.event else { continue };
            let summary = result
                .as_ref()
                .map_err(String::clone)
                .and_then(|proof| proof.verify(&self.run.genesis, &verifier).map_err(|error| error.to_string()));
            self.require(Rule::HistoryIsTrue, summary.is_ok(), || format!("{}: {summary:?}", record.name));
            if let Ok(summary) = summary
                && !self.run.faults.byzantine_satellites.contains(&summary.satellite)
            {
                self.check_history(&summary);
            }
        }
    }

    fn check_history(&self, summary: &HistorySummary) {
        let satellite = summary.satellite;
        let executions = self.run.nodes.get(&satellite).map_or(&[][..], |log| &log.executions);
        for command in summary.commands.iter().filter(|command| command.outcome == OutcomeKind::Executed) {
            let action = command.record.as_ref().map(|record| &record.order.action);
            let is_true = action.is_some_and(CommandAction::is_control)
                || executions.iter().any(|execution| execution.command == command.id);
            self.require(Rule::HistoryIsTrue, is_true, || format!("satellite {satellite} did not execute {command:?}"));
        }
        for execution in executions.iter().filter(|execution| (summary.from..=summary.to).contains(&execution.time)) {
            let is_listed = summary.commands.iter().any(|command| command.id == execution.command);
            let is_in_gap = summary.gaps.iter().any(|gap| match *gap {
                HistoryGap::UnprovenPeriod { from_ms, to_ms, .. } => (from_ms..=to_ms).contains(&execution.time),
                _ => false,
            });
            self.require(Rule::HistoryIsComplete, is_listed || is_in_gap, || {
                format!(
                    "the history of satellite {satellite} until {:?} omits {execution:?}; gaps: {:?}",
                    summary.to, summary.gaps
                )
            });
        }
        self.add_count(if summary.is_complete { "histories, complete" } else { "histories, with gaps" }, 1);
    }
}
