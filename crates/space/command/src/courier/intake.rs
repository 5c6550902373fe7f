//! Verifies incoming bundles, and limits the verification failures that one peer can cause.

use super::bundles::{HeldBundle, MAX_BUNDLE_BYTES, Priority};
use super::retention::is_past_grace;
use super::{BundleError, Courier, Event, Source, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::sync::Arc;

/// Per peer and maintenance interval. Further bundles, reports and proofs from the peer are dropped unverified.
const MAX_FAILURE_COUNT: u32 = 32;

impl Courier {
    /// Verifies and stores a bundle. One that is already held, retired or long expired is ignored.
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
        if self.find_equivalent_copy(command, signed).is_some() || is_expired || self.is_retired(command, signed) {
            return Ok(());
        }
        let size = codec::get_encoded_size(&*bundle);
        if size > MAX_BUNDLE_BYTES {
            return Err(BundleError::TooLarge(size));
        }
        let priority = match (bundle.verify(&self.config.verifier, &self.root), &order.action) {
            (Ok(_), CommandAction::Cancel { .. }) => Priority::Cancellation,
            (Ok(CommandClass::Hazardous), _) => Priority::Hazardous,
            (Ok(CommandClass::Routine), _) => Priority::Routine,
            (Err(error), _) => {
                self.invalid_count += 1;
                self.deferred.defer_bundle(source, size, bundle);
                return Err(error.into());
            }
        };
        let operator = signed.find_operator(self.config.verifier.get_context(), &self.root.registry)?;
        let tag = Tag::from_order(order);
        let copy_tag = self.compute_copy_tag(signed);
        if self.bundles.list_copies(command).any(|held| held.copy_tag == copy_tag) {
            return Ok(());
        }
        if let CommandFinality::GroundFinal(receipt) = &bundle.finality {
            self.events.push_back(Event::Receipt(receipt.clone()));
        }
        let held =
            HeldBundle { bundle, tag, copy_tag, operator, priority, size, received_at: now, is_expiry_reported: false };
        let previous_count = self.bundles.count_bundles();
        let is_stored = self.bundles.insert_bundle(command, held);
        if self.bundles.count_bundles() <= previous_count {
            self.commands_at_overflow = Some(self.bundles.list_entries().map(|(command, _)| *command).collect());
        }
        if !is_stored {
            return Err(BundleError::QuotaExceeded);
        }
        self.update_needed_blobs(now);
        self.record_change();
        Ok(())
    }

    pub(super) fn handle_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: CommandBundle) {
        if self.has_exhausted_failures(peer) {
            return;
        }
        let bundle = Arc::new(bundle);
        match self.insert_bundle(now, Source::Peer(peer), bundle.clone()) {
            Ok(()) => {
                let signed = get_command(&bundle);
                let command = signed.order.compute_id();
                if let Some(held) = self.find_equivalent_copy(command, signed) {
                    self.mark_known(peer, self.bundles.get_exchange_tag(command, held));
                }
            }
            Err(BundleError::QuotaExceeded) => {}
            Err(error) => self.record_failure(peer, &error),
        }
    }

    pub(super) fn has_exhausted_failures(&self, peer: NodeId) -> bool {
        self.failure_counts.get(&peer).is_some_and(|count| *count >= MAX_FAILURE_COUNT)
    }

    pub(super) fn record_failure(&mut self, peer: NodeId, error: &dyn std::error::Error) {
        tracing::debug!(%peer, %error, "rejected courier data");
        *self.failure_counts.entry(peer).or_default() += 1;
    }
}
