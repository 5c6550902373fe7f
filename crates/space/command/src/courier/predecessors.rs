//! Returns to a satellite the outcomes that its commands wait for, and that it may have lost with its disk.
//!
//! A gateway keeps only the newest outcomes. It requests an older one from its center's validators, whose logs have all.
//! It does so too for a command of a retired center, whose sender may hold no log with the outcome.

use super::outcome_store::StoreId;
use super::report_store::HeldReport;
use super::{Courier, Event, Report};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// On a gateway: the predecessors, rivals and prerequisites that it holds neither as a command nor as a signed outcome, and the commands of retired centers.
#[derive(Default)]
pub struct RequestedOutcomes {
    /// By target and predecessor. `None` until a validator has answered.
    reports: BTreeMap<(NodeId, CommandId), Option<HeldReport>>,
    /// The answers that have a replaced key. They count only with a confirmation.
    replaced_reports: BTreeMap<(NodeId, CommandId), HeldReport>,
    /// A command that needs a request has arrived since the last request.
    pub is_request_due: bool,
}

impl Courier {
    /// On a gateway: keeps `report` if it answers an [`Event::OutcomesMissing`].
    pub fn insert_requested_report(&mut self, now: MissionTime, report: &Report) {
        for outcome in report.list_outcomes().iter().filter(|outcome| outcome.kind.is_terminal()) {
            self.insert_requested_outcome(now, report, outcome);
        }
    }

    fn insert_requested_outcome(&mut self, now: MissionTime, report: &Report, outcome: &Outcome) {
        let key = (report.get_satellite(), outcome.command);
        if self.bundles.find_bundle(outcome.command).is_some_and(|held| self.lacks_active_log(held.get_center()))
            && let Err(error) = self.insert_report(now, report.clone())
        {
            tracing::debug!(command = %outcome.command, %error, "ignored a logged outcome");
        }
        let Some(known) = self.outcomes.requested.reports.get_mut(&key) else { return };
        if known.as_ref().map(|held| is_success(held, outcome.command)) >= Some(outcome.kind.is_success()) {
            return;
        }
        let held = HeldReport::new(now, Arc::new(report.clone()), 0);
        match report.to_entry().verify_satellite_signature(&self.config.verifier) {
            Ok(KeyStatus::Current | KeyStatus::Retired) => {
                *known = Some(held);
                self.prerequisites.record_outcome(key.0, key.1);
                self.changes.record_change(key.0);
            }
            Ok(KeyStatus::Replaced) => {
                self.outcomes.requested.replaced_reports.insert(key, held);
                self.changes.record_change(key.0);
            }
            Err(_) => {}
        }
    }

    /// Returns whether `command` has a success under a replaced key, which may be forged.
    pub fn has_unproven_success(&self, satellite: NodeId, command: CommandId) -> bool {
        self.list_replaced_reports(satellite, command).any(|held| is_success(held, command))
    }

    fn list_replaced_reports(&self, satellite: NodeId, command: CommandId) -> impl Iterator<Item = &HeldReport> {
        let stored = self.outcomes.reports.get(&StoreId { satellite, is_key_replaced: true });
        let stored = stored.into_iter().flat_map(move |store| store.list_command_reports(command));
        stored.chain(self.outcomes.requested.replaced_reports.get(&(satellite, command)))
    }

    /// Lists the held commands whose target may have lost the predecessor's record, and may be unable to hold them for that.
    pub(super) fn list_unverifiable_successors(&self) -> impl Iterator<Item = CommandId> {
        let mut predecessors = self.list_predecessors();
        predecessors.retain(|&(satellite, command)| {
            self.is_outcome_unrecoverable(satellite, command)
                && (self.root.registry.get_format() < FleetFormat::V4 || !self.has_unproven_success(satellite, command))
        });
        let targets = BTreeSet::from_iter(predecessors.iter().map(|(satellite, _)| *satellite));
        let entries = targets.into_iter().flat_map(|target| self.bundles.list_target_entries(target));
        let successors = entries.filter(|(_, held)| {
            let order = held.get_order();
            order.predecessor.is_some_and(|predecessor| predecessors.contains(&(order.satellite, predecessor)))
        });
        BTreeSet::from_iter(successors.map(|(command, _)| *command)).into_iter()
    }

    /// Returns whether `command` has ended only under a replaced key, and `satellite` has found an old disk since.
    fn is_outcome_unrecoverable(&self, satellite: NodeId, command: CommandId) -> bool {
        let may_be_lost = |held: &HeldReport| {
            held.find_outcome(command).is_some_and(|outcome| outcome.kind.is_terminal())
                && self.outcomes.list_stores(satellite).any(|store| store.has_old_disk_start_after(held))
        };
        !self.has_conclusive_report(satellite, command)
            && self.list_replaced_reports(satellite, command).any(may_be_lost)
    }

    /// Requests each missing outcome again, and drops the answers that no held command needs any more.
    pub(super) fn request_missing_outcomes(&mut self) {
        self.outcomes.requested.is_request_due = false;
        if !self.config.node.is_center() {
            return;
        }
        let mut missing = self.list_predecessors();
        missing.extend(self.prerequisites.list_prerequisites());
        missing.retain(|&(satellite, command)| {
            self.bundles.find_bundle(command).is_none() && !self.has_conclusive_report(satellite, command)
        });
        self.outcomes.requested.replaced_reports.retain(|key, _| missing.contains(key));
        let verifier = &self.config.verifier;
        let has_last_key = |held: &HeldReport| {
            held.report.iter().all(|report| {
                report.to_entry().verify_satellite_signature(verifier).is_ok_and(|status| status != KeyStatus::Replaced)
            })
        };
        let targets =
            self.bundles.select_targets(|summary| summary.centers.iter().any(|center| self.lacks_active_log(*center)));
        let entries = targets.into_iter().flat_map(|target| self.bundles.list_target_entries(target));
        let of_retired_centers = entries.filter(|(_, held)| self.lacks_active_log(held.get_center()));
        missing.extend(of_retired_centers.map(|(command, held)| (held.get_order().satellite, *command)));
        let reports = &mut self.outcomes.requested.reports;
        reports.retain(|key, held| missing.contains(key) && held.as_ref().is_none_or(has_last_key));
        missing.retain(|key| reports.entry(*key).or_default().is_none());
        for commands in Vec::from_iter(missing).chunks(FromGateway::MAX_OUTCOME_REQUEST_COUNT) {
            self.events.push_back(Event::OutcomesMissing(commands.to_vec()));
        }
    }

    /// Lists the terminal outcomes that the commands for `satellite` wait for, and that it may have lost with its disk.
    pub(super) fn list_lost_predecessor_reports(&self, satellite: NodeId) -> impl Iterator<Item = &HeldReport> {
        self.list_target_predecessors(satellite).filter_map(move |command| {
            let unproven = self.list_replaced_reports(satellite, command).filter(|held| is_success(held, command));
            let reports = unproven.chain(self.find_logged_or_held_report(satellite, command));
            let held = reports.max_by_key(|held| is_success(held, command))?;
            let is_on_disk = (held.point.zip(self.outcomes.get_store(satellite)))
                .is_some_and(|(point, store)| store.has_kept_disk_since(point.boot));
            (!is_on_disk).then_some(held)
        })
    }

    /// Returns whether the current log of `center` is inactive, as after that center's retirement.
    pub(super) fn lacks_active_log(&self, center: NodeId) -> bool {
        let current_log = self.root.registry.get_current_log(center);
        current_log.is_some_and(|log| self.root.get_active_validators(log).is_none())
    }

    /// Lists the terminal outcomes of the commands that the held group links for `satellite` name.
    pub(super) fn list_member_reports(&self, satellite: NodeId) -> impl Iterator<Item = &HeldReport> {
        let members = self.bundles.get_summary(satellite).into_iter().flat_map(|summary| &summary.named_members);
        members.filter_map(move |command| self.find_logged_or_held_report(satellite, *command))
    }

    /// Lists the predecessor and the named members of each held command, with its target.
    fn list_predecessors(&self) -> BTreeSet<(NodeId, CommandId)> {
        let list_keys = |target| self.list_target_predecessors(target).map(move |command| (target, command));
        self.bundles.list_targets().flat_map(list_keys).collect()
    }

    fn list_target_predecessors(&self, target: NodeId) -> impl Iterator<Item = CommandId> {
        let summary = self.bundles.get_summary(target);
        summary.into_iter().flat_map(|summary| summary.predecessors.union(&summary.named_members)).copied()
    }

    /// Like [`Self::find_terminal_report`], with the answers of validators.
    pub(super) fn find_logged_or_held_report(&self, satellite: NodeId, command: CommandId) -> Option<&HeldReport> {
        let requested = self.outcomes.requested.reports.get(&(satellite, command)).into_iter().flatten();
        requested.chain(self.find_terminal_report(satellite, command)).max_by_key(|held| is_success(held, command))
    }

    fn has_conclusive_report(&self, satellite: NodeId, command: CommandId) -> bool {
        let outcome = self.find_terminal_report(satellite, command).and_then(|held| held.find_outcome(command));
        outcome.is_some_and(|outcome| !outcome.kind.may_conceal_outcome())
    }

    /// Returns a terminal outcome with its signature. A success precedes what a boot without its record has signed.
    fn find_terminal_report(&self, satellite: NodeId, command: CommandId) -> Option<&HeldReport> {
        let is_signed_and_terminal = |held: &&HeldReport| {
            held.report.is_some() && held.find_outcome(command).is_some_and(|outcome| outcome.kind.is_terminal())
        };
        let reports = self.outcomes.get_store(satellite)?.list_command_reports(command);
        reports.filter(is_signed_and_terminal).max_by_key(|held| is_success(held, command))
    }
}

fn is_success(held: &HeldReport, command: CommandId) -> bool {
    held.find_outcome(command).is_some_and(|outcome| outcome.kind.is_success())
}
