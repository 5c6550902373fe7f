//! Derives a summary from entries, and records which of them it rests on. The author and the verifier of a file run
//! the same code: the author on all that it has read, the verifier on what the author selected.

use super::admission::ChainIndex;
use super::chain::{ChainWindow, collect_points, find_latest_end};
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
    derivation: Derivation,
    chain: ChainIndex<'a>,
    /// In order of time.
    entries: &'a [&'a LoggedEntry],
    /// The leaf hash of each entry that the summary rests on.
    evidence: BTreeMap<EntryLocation, Hash>,
    gaps: Vec<HistoryGap>,
    adjacent_runs: Vec<AdjacentRun>,
}

impl<'a> Selection<'a> {
    pub fn derive_draft(
        basis: HistoryBasis<'_>,
        mut query: HistoryQuery,
        mut entries: Vec<&LoggedEntry>,
        unanchored_operations: &[LoggedOperation],
        derivation: Derivation,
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
            let draft = select_evidence(basis, query, &entries, unanchored_operations, derivation);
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

    /// Adds the chain and its gaps, and returns the distinct executions in the period, each with the hash of its link.
    fn add_chain(&mut self, points: &[chain::LoggedPoint<'a>]) -> Vec<(&'a Outcome, Option<Hash>)> {
        let is_current = self.derivation != Derivation::Version1;
        let window = ChainWindow::select_points(self.keys, self.satellite, points, &self.period, self.derivation);
        let mut report = check_chain(window.points.iter().map(|logged| logged.point), self.period.clone());
        if let Some(last) = report.unproven_periods.last_mut()
            && last.cause == UnprovenCause::AfterLastPoint
            && is_current
        {
            last.from = last.from.min(window.last_credible_time);
        }
        let mut chained_executions = Vec::new();
        let mut known_outcomes = BTreeSet::new();
        for logged in &window.points {
            self.add_evidence(logged.entry);
            for outcome in self.list_executions(logged.entry) {
                let is_dated_within = logged.is_event_in(outcome.time, &self.period);
                let may_be_within = is_dated_within || (is_current && logged.may_be_in(outcome, &self.period));
                if !may_be_within || !known_outcomes.insert(outcome) {
                    continue;
                }
                let clock_state = window.find_clock_state(logged.point.boot);
                if is_dated_within || !clock_state.unwrap_or(self.derivation == Derivation::Version1Gaps) {
                    chained_executions.push((outcome, Some(logged.point.hash)));
                } else {
                    let Outcome { command: id, kind, time, .. } = *outcome;
                    self.adjacent_runs.push(AdjacentRun { id, outcome: kind, time });
                }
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
                executions.push((outcome, None));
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

    /// Returns the copy that the satellite held at `outcome`, which is in the link with `link_hash`, and adds its evidence.
    fn add_admission(
        &mut self,
        outcome: &Outcome,
        link_hash: Option<Hash>,
        copies: &[LoggedCopy<'a>],
    ) -> Option<LoggedCopy<'a>> {
        let command = outcome.command;
        let list_times =
            |copy: &LoggedCopy<'_>| copy.command.order.extensions.issued_at.into_iter().chain([copy.logged_at]);
        let issued_at = copies.iter().flat_map(list_times).min();
        if let Some((hash, issued_at)) = link_hash.zip(issued_at).filter(|_| self.derivation != Derivation::Version1) {
            let is_selected = |entry: &LoggedEntry| self.evidence.contains_key(&entry.location);
            if let Some(admission) = self.chain.find_admission(command, issued_at, hash, is_selected) {
                admission.evidence.into_iter().for_each(|entry| self.add_evidence(entry));
                return admission.copy;
            }
            self.gaps.push(HistoryGap::MissingAdmission { command });
        }
        let precedes_outcome = |copy: &&LoggedCopy<'_>| {
            copy.entry.leaf.entry.find_outcome(command).is_some_and(|reported| reported.time <= outcome.time)
        };
        copies.iter().rfind(precedes_outcome).copied().inspect(|copy| self.add_evidence(copy.entry))
    }

    /// `copies` has those of the ledgers, and then those of the satellite in chain order.
    fn add_order(
        &mut self,
        outcome: &Outcome,
        link_hash: Option<Hash>,
        copies: &[LoggedCopy<'a>],
    ) -> Option<OrderRecord> {
        let command = outcome.command;
        let admitted = self.add_admission(outcome, link_hash, copies);
        let selected = self.keys.select_admitted_copy(copies, admitted.map(|copy| copy.command), outcome.time);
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
    derivation: Derivation,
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
    let to = to.unwrap_or_else(|| from.max(find_latest_end(&points).unwrap_or(MissionTime::ZERO)));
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

    let mut selection = Selection {
        keys,
        satellite,
        period: from..=to,
        derivation,
        chain: ChainIndex::new(&points),
        entries,
        evidence: BTreeMap::new(),
        gaps: Vec::new(),
        adjacent_runs: Vec::new(),
    };
    let mut commands = Vec::new();
    for (outcome @ &Outcome { command: id, kind, time, .. }, link_hash) in selection.add_chain(&points) {
        let record = selection.add_order(outcome, link_hash, copies.get(&id).map_or(&[], Vec::as_slice));
        commands.push(ExecutedCommand { id, outcome: kind, time, record });
    }
    selection.add_governance(&operations);

    let Selection { evidence, gaps, adjacent_runs, .. } = selection;
    let mut content_hash = codec::hash_value("orbital/1/command-history", &(satellite, from, to, &evidence));
    for LoggedOperation { logged_at, governance } in unanchored_operations {
        content_hash = codec::hash_value("orbital/1/command-history-operation", &(content_hash, logged_at, governance));
    }
    let summary = HistorySummary {
        satellite,
        from,
        to,
        is_complete: gaps.is_empty(),
        gaps,
        commands,
        adjacent_runs,
        content_hash,
    };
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
