//! Verifies incoming bundles, and limits the verification failures that one peer can cause.

use super::bundles::{HeldBundle, MAX_BUNDLE_BYTES, Priority};
use super::cancellation_store::is_cancellation;
use super::deferred::DeferredQueue;
use super::retention::is_past_grace;
use super::{BundleError, Courier, Event, SessionKind, Source, Tag};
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

/// What may verify under a later registry.
#[derive(Default)]
pub struct Deferred {
    pub operations: DeferredQueue<SignedGovernance>,
    pub cancellations: DeferredQueue<Arc<CommandBundle>>,
    bundles: DeferredQueue<Arc<CommandBundle>>,
}

impl Courier {
    /// Verifies and stores a command, a confirmation or a cancellation. One that is retired, long expired, or already held with a proof that is as durable, is
    /// ignored.
    pub fn insert_bundle(
        &mut self,
        now: MissionTime,
        source: Source,
        bundle: Arc<CommandBundle>,
    ) -> Result<(), BundleError> {
        if is_cancellation(&bundle) {
            return self.insert_cancellation(now, source, bundle);
        }
        let signed = bundle.get_command()?;
        let order = &signed.order;
        let command = order.compute_id();
        // The target's gate judges expiry itself, since the clock may be wrong.
        let is_expired = order.satellite != self.config.node && is_past_grace(now, order.not_after);
        let is_redundant = |held: &HeldBundle| self.rank_finality(&bundle) <= self.rank_finality(&held.bundle);
        let known = self.find_equivalent_copy(command, signed);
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
                self.deferred.bundles.defer_item(source, bundle);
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
            exchange_tag: copy_tag,
            operator,
            priority,
            size,
            received_at: replaced.map_or(now, |held| held.received_at),
            is_expiry_reported: replaced.is_some_and(|held| held.is_expiry_reported),
            is_in_gate: self.is_in_gate(command, order),
        };
        if replaced.is_some() {
            self.reset_peer_knowledge(&held);
        }
        if let Some(receipt) = bundle.get_receipt().filter(|receipt| self.last_receipt.as_ref() != Some(receipt)) {
            self.last_receipt = Some(receipt.clone());
            self.events.push_back(Event::Receipt(receipt.clone()));
        }
        self.store_bundle(now, command, held)?;
        if let Some(tag) = self.find_equivalent_copy(command, signed).map(|held| held.exchange_tag) {
            self.suppress_echo(source, tag);
        }
        Ok(())
    }

    pub(super) fn handle_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: Arc<CommandBundle>) {
        let kind = if is_cancellation(&bundle) { FailureKind::Cancellation } else { FailureKind::Other };
        if self.has_exhausted_failures_of_kind(peer, kind) {
            // The peer may be honest, and have a newer registry.
            let queue =
                if kind == FailureKind::Other { &mut self.deferred.bundles } else { &mut self.deferred.cancellations };
            return queue.defer_item(Source::Peer(peer), bundle);
        }
        match self.insert_bundle(now, Source::Peer(peer), bundle.clone()) {
            Ok(()) => {
                let signed = get_command(&bundle);
                let command = signed.order.compute_id();
                if let Some(held) = self.find_equivalent_copy(command, signed) {
                    let is_own_member = signed.sequence.is_some() && signed.order.satellite == self.config.node;
                    let received_tag = (is_own_member && Arc::ptr_eq(&held.bundle, &bundle)).then_some(held.tag);
                    self.mark_known(peer, held.exchange_tag);
                    if let Some(session) =
                        self.sessions.get_mut(&peer).filter(|session| session.kind == SessionKind::TwoWayPass)
                    {
                        session.received_commands.extend(received_tag);
                    }
                }
                match self.cancellations.find_equivalent(signed) {
                    Some(held) if !held.is_proven => {
                        self.record_failure_of_kind(peer, kind, &"cancellation without a valid proof")
                    }
                    Some(held) if held.bundle == bundle => self.mark_known(peer, held.tag),
                    _ => {}
                }
            }
            Err(BundleError::QuotaExceeded) => {}
            Err(error) => self.record_failure_of_kind(peer, kind, &error),
        }
    }

    /// Verifies all stored and deferred cancellations and bundles again, after a change of the root state or the key history.
    pub(super) fn reauthorize_stores(&mut self, now: MissionTime) {
        self.is_reauthorization_due = false;
        self.outcomes.requested.is_request_due = true;
        self.verify_bundles();
        self.verify_cancellations(now);
        let has_lost_cancellation = self.deferred.cancellations.has_overflowed();
        if has_lost_cancellation || self.deferred.bundles.has_overflowed() {
            self.events.push_back(Event::BundlesDropped);
        }
        let mut cancellations = Vec::from_iter(self.deferred.cancellations.take_items());
        cancellations.retain(|(source, cancellation)| {
            self.insert_cancellation(now, *source, cancellation.clone()) == Err(BundleError::QuotaExceeded)
        });
        // No command may overtake a cancellation that the queue has dropped.
        for (source, bundle) in self.deferred.bundles.take_items().filter(|_| !has_lost_cancellation) {
            let _ = self.insert_bundle(now, source, bundle);
        }
        // No quota applies to the cancellation of a stored command.
        for (source, cancellation) in cancellations {
            let _ = self.insert_cancellation(now, source, cancellation);
        }
        self.update_needed_blobs(now);
        self.is_dirty = true;
        self.changes.record_reset();
    }

    pub(super) fn is_in_gate(&self, command: CommandId, order: &CommandOrder) -> bool {
        order.satellite == self.config.node && self.outcomes.is_accepted(order.satellite, command)
    }

    pub(super) fn clear_failure_counts(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.failure_counts.clear());
    }

    pub(super) fn has_exhausted_failures(&self, peer: NodeId) -> bool {
        self.has_exhausted_failures_of_kind(peer, FailureKind::Other)
    }

    pub(super) fn record_failure(&mut self, peer: NodeId, error: &dyn std::fmt::Display) {
        self.record_failure_of_kind(peer, FailureKind::Other, error);
    }

    fn store_bundle(&mut self, now: MissionTime, command: CommandId, held: HeldBundle) -> Result<(), BundleError> {
        let target = held.get_order().satellite;
        let members = held.get_order().list_named_members().map(|member| member.id);
        self.outcomes.requested.is_request_due |=
            members.chain(held.get_order().predecessor).any(|other| self.bundles.find_bundle(other).is_none())
                || self.lacks_active_log(held.get_center());
        self.prerequisites.record_order(held.get_order());
        self.sequence_tags.insert_command(now, held.tag, get_command(&held.bundle));
        self.bundles.insert_bundle(command, held.clone());
        if !self.enforce_store_limits(now, target, (command, held.copy_tag)) {
            return Err(BundleError::QuotaExceeded);
        }
        self.judge_cancellation_orders(command);
        self.update_blobs_for_bundle(now, &held);
        self.record_bundle_change(target);
        Ok(())
    }

    /// A root-final proof lasts for ever, and a receipt until the end of its epoch.
    fn rank_finality(&self, bundle: &CommandBundle) -> (bool, bool) {
        let is_root_final = matches!(bundle.finality, CommandFinality::RootFinal(_));
        (is_root_final, !is_root_final && self.root.get_active_validators(bundle.get_checkpoint().log).is_some())
    }

    fn has_exhausted_failures_of_kind(&self, peer: NodeId, kind: FailureKind) -> bool {
        self.peers
            .get(&peer)
            .and_then(|peer| peer.failure_counts.get(&kind))
            .is_some_and(|count| *count >= MAX_FAILURE_COUNT)
    }

    fn record_failure_of_kind(&mut self, peer: NodeId, kind: FailureKind, error: &dyn std::fmt::Display) {
        tracing::debug!(%peer, %error, "rejected courier data");
        *self.peers.entry(peer).or_default().failure_counts.entry(kind).or_default() += 1;
    }
}
