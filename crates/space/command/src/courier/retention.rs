//! Decides which bundles, reports and blobs a node keeps, and drops the others.

use super::bundles::HeldBundle;
use super::outcome_store::StoreId;
use super::report::get_required_center_count;
use super::report_store::ReportStore;
use super::{Courier, Event};
use crate::EXPIRY_GRACE_MS;
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeSet;

pub(super) const MAINTENANCE_INTERVAL_MS: u64 = 600_000;

impl Courier {
    /// Drops what has expired. It may be called at any time.
    pub fn handle_timeout(&mut self, now: MissionTime) {
        let has_stepped_back = now < self.last_maintenance;
        self.apply_key_changes(now);
        self.collect_evidence(now);
        if self.outcomes.requested.is_request_due {
            self.request_missing_outcomes();
        }
        if (self.last_maintenance..self.last_maintenance.add_ms(MAINTENANCE_INTERVAL_MS)).contains(&now) {
            return;
        }
        self.last_maintenance = now;
        self.clear_failure_counts();
        self.clamp_bundle_times(now);
        self.report_expiries(now);
        self.drop_expired_bundles(now);
        self.sequence_tags.remove_expired_sequences(now);
        self.request_dropped_bundles(has_stepped_back);
        self.remove_ended_stalls(now);
        self.maintain_reports(now);
        self.maintain_evidence(now);
        self.cancellations.forget_retirements(now, super::OVERDUE_MS);
        self.retire_cancellations(
            now,
            self.cancellations.list_cancellations().map(|held| (held.target, held.tag)).collect(),
        );
        self.request_missing_outcomes();
        self.update_needed_blobs(now);
        self.images.blind_cursors.retain(|(_, id), _| self.images.blobs.get_blob(*id).is_some());
        self.images.unsent_chunk_counts.retain(|&(target, image), _| self.bundles.has_load(target, image));
        self.refresh_sessions(now);
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.last_maintenance.add_ms(MAINTENANCE_INTERVAL_MS)
    }

    /// Drops each copy of `command` that [`Self::is_retired`], after an outcome of it has arrived.
    pub(super) fn retire_bundles(&mut self, now: MissionTime, command: CommandId) {
        let node = self.config.node;
        for held in Vec::from_iter(self.bundles.list_copies(command).cloned()) {
            self.eviction.record_free_space();
            if self.is_retired(command, get_command(&held.bundle)) {
                self.bundles.remove_bundle((command, held.copy_tag));
                self.judge_cancellation_orders(command);
                self.update_blobs_for_bundle(now, &held);
                self.record_bundle_change(held.get_order().satellite);
            } else if held.get_order().satellite == node && self.outcomes.is_accepted(node, command) {
                self.bundles.insert_bundle(command, HeldBundle { is_in_gate: true, ..held });
            }
        }
    }

    /// Returns whether this node has no use for the copy `signed` of `command`. An accepted software load stays wherever
    /// its image is still needed.
    pub(super) fn is_retired(&self, command: CommandId, signed: &SignedCommand) -> bool {
        let order = &signed.order;
        let is_load = matches!(order.action, CommandAction::SoftwareLoad { .. });
        let kind = self.outcomes.find_copy_kind(command, signed);
        kind.is_some_and(|kind| kind.is_terminal() || (!is_load && self.is_retiring(order.satellite, kind)))
    }

    /// Returns whether this node drops a command for `target` once that has signed `kind`. Gateways keep a command until
    /// its terminal outcome, in case the target loses it. So does the target, whose inventory then shows that it has not.
    pub(super) fn is_retiring(&self, target: NodeId, kind: OutcomeKind) -> bool {
        kind.is_terminal() || (self.config.node.is_satellite() && self.config.node != target)
    }

    pub(super) fn verify_bundles(&mut self) {
        let verifier = &self.config.verifier;
        let root = &self.root;
        let dropped = self.bundles.retain_bundles(self.bundles.list_targets().collect(), |command, held| {
            let is_on_board = held.get_order().satellite == self.config.node;
            let result = held.bundle.verify_with_key_history(verifier, root, &self.key_history, is_on_board);
            result.inspect_err(|error| tracing::info!(%command, %error, "dropped a command")).is_ok()
        });
        dropped.iter().for_each(|held| self.reset_peer_knowledge(held));
        // A dropped bundle may have made this node ignore a copy with other signers, or from another log.
        if !dropped.is_empty() {
            self.events.push_back(Event::BundlesDropped);
        }
    }

    /// Rebuilds the store of each other satellite in which a report no longer verifies under that satellite's last key.
    pub(super) fn verify_reports(&mut self) {
        let verifier = &self.config.verifier;
        let node = self.config.node;
        let is_outdated = |id: &StoreId, store: &mut ReportStore| {
            let reports = store.get_reports().values().filter_map(|held| held.report.as_ref());
            let mut statuses = reports.map(|report| report.to_entry().verify_satellite_signature(verifier));
            id.satellite != node
                && !id.is_key_replaced
                && statuses.any(|status| !matches!(status, Ok(KeyStatus::Current | KeyStatus::Retired)))
        };
        for (StoreId { satellite, .. }, mut store) in
            self.outcomes.reports.extract_if(.., is_outdated).collect::<Vec<_>>()
        {
            self.outcomes.unsaved_satellites.iter_mut().for_each(|satellites| _ = satellites.insert(satellite));
            for held in store.remove_reports(|_| true) {
                match held.report.as_ref().map(|report| report.to_entry().verify_satellite_signature(verifier)) {
                    Some(Err(error)) => tracing::warn!(%satellite, %error, "dropped a stored report"),
                    status => {
                        let is_key_replaced = status.is_none_or(|status| status == Ok(KeyStatus::Replaced));
                        self.outcomes
                            .reports
                            .entry(StoreId { satellite, is_key_replaced })
                            .or_default()
                            .insert_report(held);
                    }
                }
            }
        }
    }

    fn maintain_reports(&mut self, now: MissionTime) {
        self.outcomes.reports.values_mut().for_each(|store| store.clamp_times(now));
        self.trim_stores(now, self.outcomes.reports.keys().map(|id| id.satellite).collect::<BTreeSet<_>>());
        self.renew_unproven_links(now);
        self.outcomes.reports.retain(|_, store| !store.is_empty());
        let registry = &self.root.registry;
        // A request goes to the whole fleet, and only a crosslink can answer it. Over a WAN, one gateway has every center's proofs.
        let is_ground_only = registry.committee.is_large()
            && registry.parameters.has_wan
            && !self.peers.keys().any(|peer| peer.is_satellite());
        if let Some(chain) = &mut self.outcomes.chain {
            chain.queue_due_heartbeat(now, if is_ground_only { 1 } else { get_required_center_count(registry) });
        }
        self.outcomes.chain_statuses.take();
    }

    fn drop_expired_bundles(&mut self, now: MissionTime) {
        let node = self.config.node;
        // The clock may be wrong, so the target collects an image for as long as its gate waits for it.
        let waiting_loads = self.bundles.list_target_entries(node).filter(|(command, held)| {
            held.get_image().is_some()
                && self.outcomes.find_kind(node, **command).is_some_and(|kind| !kind.is_terminal())
        });
        let waiting_loads: BTreeSet<_> = waiting_loads.map(|(command, _)| *command).collect();
        let targets = self.bundles.select_targets(|summary| is_past_grace(now, summary.min_not_after));
        let expired = self.bundles.retain_bundles(targets, |command, held| {
            let is_new_for_gate =
                held.get_order().satellite == node && now.0.abs_diff(held.received_at.0) < MAINTENANCE_INTERVAL_MS;
            let is_unreported = node.is_center() && !held.is_expiry_reported;
            !is_past_grace(now, held.get_order().not_after)
                || is_new_for_gate
                || is_unreported
                || waiting_loads.contains(command)
        });
        if !expired.is_empty() {
            self.is_dirty = true;
            self.eviction.record_free_space();
        }
    }

    /// A full store refuses bundles, and a clock that is ahead expires them. Asks for them again once that has ended.
    fn request_dropped_bundles(&mut self, has_clock_stepped_back: bool) {
        if self.eviction.take_repetition_request() || has_clock_stepped_back {
            self.events.push_back(Event::BundlesDropped);
        }
    }

    /// Reports a command that has no outcome at the end of its window, or no terminal one at the end of its delivery.
    fn report_expiries(&mut self, now: MissionTime) {
        if !self.config.node.is_center() {
            return;
        }
        for target in self.bundles.select_targets(|summary| summary.min_not_after < now) {
            self.report_target_expiries(now, target);
        }
    }

    fn report_target_expiries(&mut self, now: MissionTime, target: NodeId) {
        for (&command, held) in self.bundles.list_target_entries_mut(target) {
            let order = held.get_order();
            if now <= order.not_after {
                continue;
            }
            let share = held.get_share();
            let mut stores =
                StoreId::for_all_keys(order.satellite).into_iter().filter_map(|id| self.outcomes.reports.get(&id));
            let has_outcome = stores.any(|store| store.list_command_reports(command).next().is_some());
            let is_due = !has_outcome || is_past_grace(now, order.not_after);
            if is_due && !held.is_expiry_reported && !self.exhausted_shares.contains(&share) {
                held.is_expiry_reported = true;
                self.is_dirty = true;
                let delivery = Delivery { command, event: DeliveryEvent::Expired, time: now };
                self.events.push_back(Event::Delivery { center: held.get_center(), delivery, share });
            }
        }
    }

    /// After a step back of this node's clock, moves the arrival times of bundles to `now`, so that they become overdue.
    fn clamp_bundle_times(&mut self, now: MissionTime) {
        for target in self.bundles.select_targets(|summary| summary.max_received_at > now) {
            self.bundles
                .list_target_entries_mut(target)
                .for_each(|(_, held)| held.received_at = held.received_at.min(now));
            self.is_dirty = true;
        }
    }
}

pub(super) fn is_past_grace(now: MissionTime, not_after: MissionTime) -> bool {
    now > not_after.add_ms(EXPIRY_GRACE_MS)
}
