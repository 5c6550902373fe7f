//! Verifies, stores and retires cancellations, and decides whether a command is cancelled.

use super::bundles::MAX_BUNDLE_BYTES;
use super::cancellation_store::{Authority, HeldCancellation};
use super::outcome_store::StoreId;
use super::retention::{MAINTENANCE_INTERVAL_MS, is_past_grace};
use super::session::CourierSession;
use super::{BundleError, Courier, Event, ReportKey, Source, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl Courier {
    /// Returns whether this node stores a cancellation with authority over `command`, of which `signed` is a copy.
    pub fn is_cancelled(&self, command: CommandId, signed: &SignedCommand) -> bool {
        let mut cancellations = self.cancellations.list_for_command(command).filter(|held| {
            let (cancellation, context) = (held.get_command(), self.config.verifier.get_context());
            self.root.registry.extensions.principal_limits.is_empty()
                || cancellation.has_limits_to_end(&signed.order, context, &self.resolve_registry(cancellation))
        });
        // Nobody may cancel a cancellation or a confirmation.
        !signed.order.action.is_control()
            && cancellations.any(|held| held.authority == Authority::Sufficient || self.has_authority(held, signed))
    }

    /// Returns, per target, the size of the active cancellations that it has signed no outcome for.
    pub fn count_undelivered_cancellation_bytes(&self) -> BTreeMap<NodeId, u32> {
        let mut byte_counts = BTreeMap::<_, u32>::new();
        for held in self.cancellations.list_cancellations() {
            if held.authority != Authority::Void && !self.outcomes.has_outcome(held.target, held.id) {
                let byte_count = byte_counts.entry(held.target).or_default();
                *byte_count = byte_count.saturating_add(held.size as u32);
            }
        }
        byte_counts
    }

    /// Stores `cancellation` if its signatures are valid, and defers it otherwise. One that has ended is only remembered.
    pub(super) fn insert_cancellation(
        &mut self,
        now: MissionTime,
        source: Source,
        cancellation: Arc<CommandBundle>,
    ) -> Result<(), BundleError> {
        if self.cancellations.find_equivalent(get_command(&cancellation)).is_some_and(|held| held.is_proven) {
            return Ok(());
        }
        let held = self.verify_cancellation(now, &cancellation).inspect_err(|_| {
            self.invalid_count += 1;
            self.deferred.cancellations.defer_item(source, cancellation.clone());
        })?;
        let replaced = self.cancellations.get_cancellation(held.target, held.tag);
        if replaced.is_some_and(|replaced| replaced.is_proven >= held.is_proven) {
            return Ok(());
        }
        // The commands of a node bound the cancellations that it stores beyond a quota.
        let mut copies =
            held.commands.iter().flat_map(|id| self.list_command_copies(*id).map(move |signed| (*id, signed)));
        let is_exempt =
            held.authority == Authority::Sufficient && copies.any(|(id, signed)| !self.is_cancelled(id, signed));
        drop(copies);
        if replaced.is_none() && !self.cancellations.has_capacity(&held) && !is_exempt && !self.has_ended(now, &held) {
            self.eviction.record_overflow();
            return Err(BundleError::QuotaExceeded);
        }
        let receipt = cancellation.get_receipt().filter(|_| held.is_proven);
        self.events.extend(receipt.cloned().map(Event::Receipt));
        self.store_cancellation(now, held);
        Ok(())
    }

    /// Returns whether [`Self::take_cancellations`] has one that the disk lacks. The caller must then make that result durable
    /// before any message leaves, since a peer that has seen it listed never sends it again.
    pub fn has_unsaved_cancellation(&self) -> bool {
        self.cancellations.has_unsaved_insertion
    }

    /// Returns all stored cancellations if they have changed.
    pub fn take_cancellations(&mut self) -> Option<Vec<Arc<CommandBundle>>> {
        let store = &mut self.cancellations;
        let has_changed =
            std::mem::take(&mut store.has_unsaved_insertion) | std::mem::take(&mut store.has_unsaved_removal);
        has_changed.then(|| store.list_cancellations().map(|held| held.bundle.clone()).collect())
    }

    /// Returns whether the cancelled copy `signed` of `command` may leave as evidence, because its target has signed that a
    /// cancellation waits for it: after an old disk, to tell whether it can have run, and in format 3 to judge the signers.
    /// After a restart of the target, the peer must also have listed that cancellation.
    pub(super) fn is_evidence_due(&self, session: &CourierSession, command: CommandId, signed: &SignedCommand) -> bool {
        let target = signed.order.satellite;
        self.cancellations.list_for_command(command).any(|held| {
            // Of the copies that it cannot judge yet, a gate signs for only the first.
            let is_listed = session.inventory.contains(&held.tag)
                && (self.outcomes.has_outcome(target, held.id) || self.outcomes.is_accepted(target, command));
            (is_listed || self.outcomes.find_copy_kind(held.id, held.get_command()).is_some())
                && self.has_authority(held, signed)
        })
    }

    /// Lists the links in the store `id` on which [`Self::is_evidence_due`] depends: for each stored cancellation the first, which
    /// has its copy, and the last. They travel and stay as long as the cancellation, however many links follow them.
    pub(super) fn list_evidence_requests(&self, id: StoreId) -> BTreeSet<ReportKey> {
        let Some(store) = self.outcomes.reports.get(&id).filter(|_| !id.is_key_replaced) else {
            return BTreeSet::new();
        };
        let list_keys = |held: &HeldCancellation| {
            let mut keys = store.list_command_reports(held.id).map(|report| report.key);
            [keys.next(), keys.last()].into_iter().flatten()
        };
        self.cancellations.list_active(id.satellite).flat_map(list_keys).collect()
    }

    /// Verifies the stored cancellations again, after a change of the registry or the key history.
    pub(super) fn verify_cancellations(&mut self, now: MissionTime) {
        for held in Vec::from_iter(self.cancellations.list_cancellations().cloned()) {
            self.cancellations.remove_cancellation(held.target, held.tag);
            if !self.restore_cancellation(now, held.received_at, held.bundle) {
                // Peers with the new registry have discarded what was sent behind its barrier.
                self.sessions.values_mut().for_each(CourierSession::forget_sent_items);
            }
        }
    }

    /// Stores, whatever its quota, a cancellation that this node has stored before. Returns whether it is still valid.
    pub(super) fn restore_cancellation(
        &mut self,
        now: MissionTime,
        since: MissionTime,
        bundle: Arc<CommandBundle>,
    ) -> bool {
        let result = self.verify_cancellation(since, &bundle).map(|held| self.store_cancellation(now, held));
        if let Err(error) = &result {
            tracing::info!(%error, "dropped a cancellation");
            self.deferred.cancellations.defer_item(Source::Local, bundle);
        }
        result.is_ok()
    }

    /// Retires each of the cancellations with `keys` that has ended.
    pub(super) fn retire_cancellations(&mut self, now: MissionTime, keys: Vec<(NodeId, Tag)>) {
        for (target, tag) in keys {
            if let Some(held) =
                self.cancellations.get_cancellation(target, tag).filter(|held| self.has_ended(now, held))
            {
                // A carrier sees only the newest outcomes, and must not send these commands once nothing cancels them here.
                let is_carrier = self.config.node.is_satellite() && target != self.config.node;
                let copies = held.commands.iter().filter(|_| is_carrier).flat_map(|id| self.bundles.list_keys(*id));
                Vec::from_iter(copies).into_iter().for_each(|key| drop(self.bundles.remove_bundle(key)));
                self.cancellations.retire_cancellation(now, target, tag);
                self.eviction.record_free_space();
            }
        }
    }

    fn store_cancellation(&mut self, now: MissionTime, held: HeldCancellation) {
        let target = held.target;
        if self.has_ended(now, &held) {
            return self.cancellations.retire_cancellation(now, target, held.tag);
        }
        let has_bundle = held.commands.iter().any(|command| self.bundles.find_bundle(*command).is_some());
        self.is_dirty |= has_bundle && self.config.node.is_satellite();
        self.cancellations.insert_cancellation(held);
        self.changes.record_change(target);
    }

    /// A target's clock may be wrong, so its gate gets the time to judge a cancellation that seems expired.
    fn has_ended(&self, now: MissionTime, held: &HeldCancellation) -> bool {
        let is_new_for_gate =
            held.target == self.config.node && now.0.abs_diff(held.received_at.0) < MAINTENANCE_INTERVAL_MS;
        let order = &held.get_command().order;
        self.outcomes.find_kind(held.target, held.id).is_some_and(|kind| order.is_ended_by(kind))
            || (is_past_grace(now, order.not_after) && !is_new_for_gate)
    }

    fn has_authority(&self, held: &HeldCancellation, command: &SignedCommand) -> bool {
        let signed = held.get_command();
        held.is_entry()
            || signed.may_cancel(command, self.config.verifier.get_context(), &self.resolve_registry(signed))
    }

    fn verify_cancellation(
        &self,
        now: MissionTime,
        bundle: &Arc<CommandBundle>,
    ) -> Result<HeldCancellation, BundleError> {
        let signed = bundle.get_command()?;
        let size = codec::get_encoded_size(bundle);
        if size > MAX_BUNDLE_BYTES {
            return Err(BundleError::TooLarge(size));
        }
        let verifier = &self.config.verifier;
        let is_proven = bundle.verify_with_key_history(verifier, &self.root, &self.key_history, false).is_ok();
        if !is_proven {
            // A replaced key counts only with a proof that a center has logged the cancellation.
            signed.authorize(verifier.get_context(), &self.root.registry)?;
        }
        let registry = self.resolve_registry(signed);
        let (commands, authority) = match signed.order.compute_cancelled_id() {
            Some(command) => (vec![command], self.judge_order(signed)),
            None => {
                let commands = signed.list_authorized_targets(verifier.get_context(), &registry);
                let authority = if commands.is_empty() { Authority::Void } else { Authority::Sufficient };
                (commands, authority)
            }
        };
        Ok(HeldCancellation {
            bundle: bundle.clone(),
            id: signed.order.compute_id(),
            tag: self.compute_copy_tag(signed),
            target: signed.order.satellite,
            commands,
            operator: signed.find_operator(verifier.get_context(), &registry)?,
            authority,
            is_proven,
            size,
            received_at: now,
        })
    }
}
