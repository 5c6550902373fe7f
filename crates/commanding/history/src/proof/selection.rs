//! Derives a summary from entries, and records which of them it rests on. The author and the verifier of a file run
//! the same code: the author on all that it has read, the verifier on what the author selected.

use super::chain::{collect_points, select_points};
use super::*;
use crate::FleetKeys;
use crate::authorization::{Authorization, LoggedCopy};
use crate::statement::{is_execution, verify_statement};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub(super) struct Selection<'a> {
    keys: FleetKeys<'a>,
    satellite: NodeId,
    period: RangeInclusive<MissionTime>,
    /// In order of time.
    entries: &'a [&'a LoggedEntry],
    /// The leaf hash of each entry that the summary rests on.
    evidence: BTreeMap<EntryLocation, Hash>,
    gaps: Vec<HistoryGap>,
}

impl<'a> Selection<'a> {
    pub fn derive_draft(
        basis: HistoryBasis<'_>,
        mut query: HistoryQuery,
        mut entries: Vec<&LoggedEntry>,
        unanchored_operations: &[LoggedOperation],
    ) -> Result<HistoryDraft, HistoryError> {
        let mut committees = basis.head.list_committees(basis.genesis);
        if committees.all(|committee| committee.get_satellite_keys(query.satellite).is_none()) {
            return Err(HistoryError::UnknownSatellite(query.satellite));
        }
        if let Some((from, to)) = query.from.zip(query.to).filter(|(from, to)| to < from) {
            return Err(HistoryError::EmptyPeriod { from, to });
        }
        entries.retain(|entry| query.is_relevant(&entry.leaf.entry));
        entries.sort_by_key(|entry| (entry.leaf.time, entry.location));
        entries.dedup_by_key(|entry| entry.location);
        // The summary must follow from the selected entries alone, so the selection is repeated until it is stable.
        loop {
            let draft = select_evidence(basis, query, &entries, unanchored_operations);
            if draft.locations.len() == entries.len() {
                return Ok(draft);
            }
            let previous_count = entries.len();
            entries.retain(|entry| draft.locations.binary_search(&entry.location).is_ok());
            // Two root-final entries have one location only if more than a third of the satellites are faulty.
            if entries.len() == previous_count {
                return Ok(draft);
            }
            query = draft.summary.get_query();
        }
    }

    fn add_evidence(&mut self, entry: &LoggedEntry) {
        self.evidence.insert(entry.location, entry.leaf.compute_hash());
    }

    fn add_governance(&mut self, operations: &[(&LoggedEntry, LoggedOperation)]) {
        for operation in self.keys.registries.get_versions().iter().filter_map(|version| version.operation.as_ref()) {
            // An unanchored operation has no entry.
            if let Some((entry, _)) = operations.iter().find(|(_, logged)| logged == operation) {
                self.add_evidence(entry);
            }
        }
        if !self.keys.registries.is_complete() {
            self.gaps.push(HistoryGap::MissingGovernance {});
        }
    }

    /// Adds the chain and its gaps, and returns the distinct executions in the period.
    fn add_chain(&mut self, points: &[chain::LoggedPoint<'a>]) -> Vec<&'a Outcome> {
        let points = select_points(self.keys, self.satellite, points, &self.period);
        let report = check_chain(points.iter().map(|logged| logged.point), self.period.clone());
        let mut chained_executions = Vec::new();
        let mut known_outcomes = BTreeSet::new();
        for logged in &points {
            self.add_evidence(logged.entry);
            for outcome in
                self.list_executions(logged.entry).filter(|outcome| logged.is_event_in(outcome.time, &self.period))
            {
                let is_new = known_outcomes.insert(outcome);
                chained_executions.extend(is_new.then_some(outcome));
            }
        }
        // Where the chain proves nothing, outcomes from before the satellite kept a chain are listed.
        let mut executions = Vec::new();
        for entry in self.entries.iter().filter(|entry| matches!(entry.leaf.entry, Entry::Outcome(_))) {
            if let Some(outcome) = self.list_executions(entry).find(|outcome| !known_outcomes.contains(outcome))
                && report.unproven_periods.iter().any(|period| (period.from..=period.until).contains(&outcome.time))
                && verify_statement(self.keys, self.satellite, &entry.leaf).is_some()
            {
                self.add_evidence(entry);
                known_outcomes.insert(outcome);
                executions.push(outcome);
            }
        }
        executions.extend(chained_executions);
        for UnprovenPeriod { from, until, cause } in report.unproven_periods {
            self.gaps.push(HistoryGap::UnprovenPeriod { from_ms: from, to_ms: until, cause });
        }
        self.gaps.extend(report.gaps.into_iter().map(HistoryGap::MissingLinks));
        self.gaps.extend(report.branches.into_iter().map(HistoryGap::BranchedChain));
        executions
    }

    /// Lists the outcomes in `entry` that say that a command ran or may have run on the satellite.
    fn list_executions(&self, entry: &'a LoggedEntry) -> impl Iterator<Item = &'a Outcome> + use<'a> {
        let satellite = self.satellite;
        entry
            .leaf
            .entry
            .list_outcomes()
            .iter()
            .filter(move |outcome| outcome.satellite == satellite && is_execution(outcome))
    }

    /// `copies` has those of the ledgers, and then those of the satellite in chain order.
    fn add_order(&mut self, outcome: &Outcome, copies: &[LoggedCopy<'_>]) -> Option<OrderRecord> {
        let command = outcome.command;
        let precedes_outcome = |copy: &&LoggedCopy<'_>| {
            copy.entry.leaf.entry.find_outcome(command).is_some_and(|reported| reported.time <= outcome.time)
        };
        let admitted = copies.iter().rfind(precedes_outcome);
        let selected = self.keys.select_admitted_copy(copies, admitted.map(|copy| copy.command), outcome.time);
        if let Some(copy) = admitted {
            self.add_evidence(copy.entry);
        }
        if selected.is_none_or(|(copy, _)| copy.claimed_location.is_some()) {
            self.gaps.push(HistoryGap::MissingOrder { command });
        }
        let (copy, Authorization { class, is_authorized, registry_sequence }) = selected?;
        if !is_authorized {
            self.gaps.push(HistoryGap::MissingAuthorization { command });
        }
        self.add_evidence(copy.entry);
        Some(OrderRecord {
            order: copy.command.order.clone(),
            class,
            signers: self.keys.list_signers(&copy),
            is_authorized,
            registry_sequence,
            location: copy.entry.location,
            logged_at: copy.logged_at,
        })
    }
}

fn select_evidence(
    basis: HistoryBasis<'_>,
    query: HistoryQuery,
    entries: &[&LoggedEntry],
    unanchored_operations: &[LoggedOperation],
) -> HistoryDraft {
    let HistoryQuery { satellite, from, to } = query;
    let operations: Vec<_> =
        entries.iter().filter_map(|entry| Some((*entry, LoggedOperation::from_leaf(&entry.leaf)?))).collect();
    let registries = RegistryHistory::reconstruct(
        basis.verifier.get_context(),
        basis.genesis,
        &basis.head.state.registry,
        operations.iter().map(|(_, operation)| operation).chain(unanchored_operations).cloned(),
    );
    let keys = FleetKeys { verifier: basis.verifier, registries: &registries };
    let mut points = collect_points(keys, satellite, entries);
    let from =
        from.or_else(|| find_chain_start(keys, &points, entries).filter(|start| to.is_none_or(|to| *start <= to)));
    let from = from.unwrap_or(MissionTime::ZERO);
    let last_proven_ms = points.last().map_or(0, |logged| logged.get_event_time().0.saturating_sub(1));
    let to = to.unwrap_or(from.max(MissionTime(last_proven_ms)));
    // The link of an event in the period must not pass for the first point after it.
    for logged in points.iter_mut().filter(|logged| logged.has_event_in(&(from..=to))) {
        logged.point.time = logged.point.time.min(to);
    }

    let mut copies = BTreeMap::<_, Vec<_>>::new();
    let ledger_entries = entries.iter().copied().filter(|entry| matches!(entry.leaf.entry, Entry::Command(_)));
    for entry in ledger_entries.chain(points.iter().map(|logged| logged.entry)) {
        for id in entry.leaf.entry.list_command_ids() {
            copies.entry(id).or_default().extend(LoggedCopy::from_entry(entry, id));
        }
    }

    let mut selection =
        Selection { keys, satellite, period: from..=to, entries, evidence: BTreeMap::new(), gaps: Vec::new() };
    let mut commands = Vec::new();
    for outcome @ &Outcome { command: id, kind, time, .. } in selection.add_chain(&points) {
        let record = selection.add_order(outcome, copies.get(&id).map_or(&[], Vec::as_slice));
        commands.push(ExecutedCommand { id, outcome: kind, time, record });
    }
    selection.add_governance(&operations);

    let Selection { evidence, gaps, .. } = selection;
    let mut content_hash = codec::hash_value("orbital/1/command-history", &(satellite, from, to, &evidence));
    for LoggedOperation { logged_at, governance } in unanchored_operations {
        content_hash = codec::hash_value("orbital/1/command-history-operation", &(content_hash, logged_at, governance));
    }
    let summary = HistorySummary { satellite, from, to, is_complete: gaps.is_empty(), gaps, commands, content_hash };
    let unanchored_operations = unanchored_operations.iter().map(UnanchoredOperation::from_operation).collect();
    HistoryDraft { summary, locations: evidence.into_keys().collect(), unanchored_operations }
}

/// Returns the time just after the chain's first link, unless that link is absent or an outcome is as old.
fn find_chain_start(
    keys: FleetKeys<'_>,
    points: &[chain::LoggedPoint<'_>],
    entries: &[&LoggedEntry],
) -> Option<MissionTime> {
    let start = points.first().filter(|first| first.is_origin())?.entry.leaf.entry.get_link()?.link.time.add_ms(1);
    let is_earlier_outcome = |leaf: &Leaf| {
        (leaf.entry.list_outcomes().iter())
            .any(|outcome| outcome.time < start && verify_statement(keys, outcome.satellite, leaf).is_some())
    };
    (!entries.iter().any(|entry| is_earlier_outcome(&entry.leaf))).then_some(start)
}
