//! Verifies incoming bundles, and limits the verification failures that one peer can cause.

use super::bundles::{HeldBundle, MAX_BUNDLE_BYTES, Priority, is_cancellation};
use super::retention::is_past_grace;
use super::{BundleError, Courier, Event, Source, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::sync::Arc;

/// Per peer and maintenance interval. Further reports and proofs from the peer are dropped, and its bundles are deferred.
const MAX_FAILURE_COUNT: u32 = 32;

/// Failures of cancellations are counted apart, so that no other data of a peer makes this node drop them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureKind {
    Cancellation,
    Other,
}

impl Courier {
    /// Verifies and stores a bundle. One that is retired, long expired, or already held with a proof that is as durable, is
    /// ignored.
    pub fn insert_bundle(
        &mut self,
        now: MissionTime,
        source: Source,
        bundle: Arc<CommandBundle>,
    ) -> Result<(), BundleError> {
        let signed = bundle.get_command()?;
        let order = &signed.order;
        let command = order.compute_id();
        // The target's gate judges expiry itself, since the clock may be wrong.
        let is_expired = order.satellite != self.config.node && is_past_grace(now, order);
        let is_redundant = |held: &HeldBundle| self.rank_finality(&bundle) <= self.rank_finality(&held.bundle);
        let known = self.find_equivalent_copy(command, signed);
        let is_known = known.is_some();
        if known.is_some_and(is_redundant) || is_expired || self.is_retired(command, signed) {
            return Ok(());
        }
        let size = codec::get_encoded_size(&*bundle);
        if size > MAX_BUNDLE_BYTES {
            return Err(BundleError::TooLarge(size));
        }
        let result = bundle.verify_with_key_history(&self.config.verifier, &self.root, &self.key_history, false);
        let priority = match (result, &order.action) {
            (Ok(_), CommandAction::Cancel { .. }) => Priority::Cancellation,
            (Ok(CommandClass::Hazardous), _) => Priority::Hazardous,
            (Ok(CommandClass::Routine), _) => Priority::Routine,
            (Err(error), _) => {
                self.invalid_count += 1;
                // The signatures are valid, and the proof may need an epoch or a committee that this node has not seen.
                // A replaced key counts only with a proof that a center has logged the order.
                if !is_known
                    && matches!(error, CommandError::EpochNotOpen(_) | CommandError::Proof(_))
                    && signed.authorize(self.config.verifier.get_context(), &self.root.registry).is_ok()
                {
                    self.record_unstored_cancellation(signed);
                }
                self.deferred.defer_bundle(source, size, bundle);
                return Err(error.into());
            }
        };
        let operator = signed.find_operator(self.config.verifier.get_context(), &self.resolve_registry(signed))?;
        let copy_tag = self.compute_copy_tag(signed);
        let replaced = self.bundles.list_copies(command).find(|held| held.copy_tag == copy_tag);
        if replaced.is_some_and(is_redundant) {
            return Ok(());
        }
        let held = HeldBundle {
            bundle: bundle.clone(),
            tag: Tag::from_order(order),
            copy_tag,
            operator,
            priority,
            size,
            received_at: replaced.map_or(now, |held| held.received_at),
            is_expiry_reported: replaced.is_some_and(|held| held.is_expiry_reported),
            is_attached: replaced.is_some_and(|held| held.is_attached),
        };
        if replaced.is_some() {
            self.reset_peer_knowledge(&held);
        }
        if let CommandFinality::GroundFinal(receipt) = &bundle.finality {
            self.events.push_back(Event::Receipt(receipt.clone()));
        }
        self.store_bundle(now, command, held)
    }

    pub(super) fn handle_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: CommandBundle) {
        let kind = if is_cancellation(&bundle) { FailureKind::Cancellation } else { FailureKind::Other };
        let bundle = Arc::new(bundle);
        if self.has_exhausted_failures_of_kind(peer, kind) {
            // The peer may be honest, and have a newer registry.
            return self.deferred.defer_bundle(Source::Peer(peer), codec::get_encoded_size(&*bundle), bundle);
        }
        match self.insert_bundle(now, Source::Peer(peer), bundle.clone()) {
            Ok(()) => {
                let signed = get_command(&bundle);
                let command = signed.order.compute_id();
                if let Some(held) = self.find_equivalent_copy(command, signed) {
                    self.mark_known(peer, self.bundles.get_exchange_tag(command, held));
                }
            }
            Err(BundleError::QuotaExceeded) => {}
            Err(error) => self.record_failure_of_kind(peer, kind, &error),
        }
    }

    /// Verifies the held and the deferred bundles again, after a change of the root state or the key history.
    pub(super) fn reauthorize_bundles(&mut self, now: MissionTime) {
        self.is_reauthorization_due = false;
        self.requested_outcomes.is_request_due = true;
        self.verify_bundles();
        if self.deferred.has_dropped_bundles() {
            self.events.push_back(Event::BundlesDropped);
        }
        for (source, bundle) in self.deferred.take_bundles() {
            let _ = self.insert_bundle(now, source, bundle);
        }
        self.update_needed_blobs(now);
        self.record_change();
    }

    pub(super) fn has_exhausted_failures(&self, peer: NodeId) -> bool {
        self.has_exhausted_failures_of_kind(peer, FailureKind::Other)
    }

    pub(super) fn record_failure(&mut self, peer: NodeId, error: &dyn std::error::Error) {
        self.record_failure_of_kind(peer, FailureKind::Other, error);
    }

    fn store_bundle(&mut self, now: MissionTime, command: CommandId, held: HeldBundle) -> Result<(), BundleError> {
        let copy_tag = held.copy_tag;
        let target = held.get_order().compute_target_id();
        self.requested_outcomes.is_request_due |=
            held.get_order().predecessor.is_some() || self.lacks_active_log(&held);
        self.bundles.insert_bundle(command, held);
        if let Some(target) = target {
            self.unstored_cancellations.remove_cancellation(target, copy_tag);
        }
        let subject = target.unwrap_or(command);
        self.attach_control_orders(subject);
        if !self.enforce_store_limits(now, (command, copy_tag)) {
            self.attach_control_orders(subject);
            return Err(BundleError::QuotaExceeded);
        }
        self.record_cancellation(subject);
        self.update_needed_blobs(now);
        self.record_change();
        Ok(())
    }

    /// A root-final proof lasts for ever, and a receipt until the end of its epoch.
    fn rank_finality(&self, bundle: &CommandBundle) -> (bool, bool) {
        let is_root_final = matches!(bundle.finality, CommandFinality::RootFinal(_));
        (is_root_final, !is_root_final && self.root.get_active_validators(bundle.get_checkpoint().log).is_some())
    }

    fn has_exhausted_failures_of_kind(&self, peer: NodeId, kind: FailureKind) -> bool {
        self.failure_counts.get(&(peer, kind)).is_some_and(|count| *count >= MAX_FAILURE_COUNT)
    }

    fn record_failure_of_kind(&mut self, peer: NodeId, kind: FailureKind, error: &dyn std::error::Error) {
        tracing::debug!(%peer, %error, "rejected courier data");
        *self.failure_counts.entry((peer, kind)).or_default() += 1;
    }
}
