//! Verifies incoming bundles and outcomes, and limits the verification failures that one peer can cause.

use super::bundles::{HeldBundle, MAX_BUNDLE_BYTES, Priority};
use super::outcomes::{HeldOutcome, is_circulating};
use super::{BundleError, Courier, Event, Source, Tag};
use orbital_protocol::*;
use std::sync::Arc;

/// Per peer and maintenance interval. Further bundles and outcomes from the peer are dropped unverified.
const MAX_FAILURE_COUNT: u32 = 32;

impl Courier {
    /// Verifies and stores a bundle. One that is already held, retired or long expired is ignored.
    pub fn insert_bundle(
        &mut self,
        now: MissionTime,
        source: Source,
        bundle: Arc<CommandBundle>,
    ) -> Result<(), BundleError> {
        let order = &bundle.get_command()?.order;
        let command = order.compute_id();
        if self.bundles.get_bundles().contains_key(&command) || self.is_retired(now, command, order) {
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
        let operator = bundle.get_command()?.find_operator(self.config.verifier.get_context(), &self.root.registry)?;
        let tag = Tag::from_order(order);
        let held = HeldBundle { bundle, tag, operator, priority, size, received_at: now, is_expiry_reported: false };
        if !self.bundles.insert_bundle(command, held) {
            return Err(BundleError::QuotaExceeded);
        }
        self.update_needed_blobs(now);
        self.record_change();
        Ok(())
    }

    /// Verifies and stores an outcome, and retires its bundle.
    pub fn insert_outcome(&mut self, now: MissionTime, signed: SignedOutcome) -> Result<(), CommandError> {
        self.accept_outcome(now, None, signed)
    }

    pub(super) fn handle_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: CommandBundle) {
        if self.has_exhausted_failures(peer) {
            return;
        }
        let tag = bundle.get_command().map(|command| Tag::from_order(&command.order));
        match self.insert_bundle(now, Source::Peer(peer), Arc::new(bundle)).and_then(|()| Ok(tag?)) {
            Ok(tag) => self.mark_known(peer, tag),
            Err(BundleError::QuotaExceeded) => {}
            Err(error) => self.record_failure(peer, &error),
        }
    }

    /// Returns whether every outcome was examined.
    pub(super) fn handle_outcomes(&mut self, now: MissionTime, peer: NodeId, outcomes: Vec<SignedOutcome>) -> bool {
        for signed in outcomes {
            if self.is_paused || self.has_exhausted_failures(peer) {
                return false;
            }
            let tag = Tag::from_outcome(&signed.outcome);
            match self.accept_outcome(now, Some(peer), signed) {
                Ok(()) => self.mark_known(peer, tag),
                Err(error) => self.record_failure(peer, &error),
            }
        }
        true
    }

    fn accept_outcome(
        &mut self,
        now: MissionTime,
        peer: Option<NodeId>,
        signed: SignedOutcome,
    ) -> Result<(), CommandError> {
        let Outcome { command, satellite, .. } = signed.outcome;
        let is_relevant = satellite == self.config.node
            || (self.config.node.is_center() && peer.is_none_or(|peer| peer == satellite))
            || is_circulating(now, &signed.outcome);
        if !is_relevant || self.outcomes.has_outcome(&signed.outcome) {
            return Ok(());
        }
        signed
            .verify(self.config.verifier.get_context(), &self.root.registry)
            .inspect_err(|_| self.invalid_count += 1)?;
        let max_count = self.get_max_outcome_count(&signed.outcome);
        let (tag, signed) = (Tag::from_outcome(&signed.outcome), Arc::new(signed));
        let held = HeldOutcome { signed: signed.clone(), tag, received_at: now, confirmed_by: Default::default() };
        if !self.outcomes.insert_outcome(held, max_count) {
            return Ok(());
        }
        self.events.push_back(Event::Outcome { signed, peer });
        if self.bundles.get_bundles().get(&command).is_some_and(|held| self.is_retired(now, command, held.get_order()))
        {
            self.bundles.remove_bundle(&command);
            self.update_needed_blobs(now);
        }
        self.record_change();
        Ok(())
    }

    fn has_exhausted_failures(&self, peer: NodeId) -> bool {
        self.failure_counts.get(&peer).is_some_and(|count| *count >= MAX_FAILURE_COUNT)
    }

    pub(super) fn record_failure(&mut self, peer: NodeId, error: &dyn std::error::Error) {
        tracing::debug!(%peer, %error, "rejected courier data");
        *self.failure_counts.entry(peer).or_default() += 1;
    }
}
