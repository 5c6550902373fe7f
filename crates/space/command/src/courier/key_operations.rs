//! Exchanges the governance operations of the [`PrincipalKeyHistory`], so that a node which has skipped a registry counts the
//! same keys on a cancellation as its peers.
//!
//! An inventory has one tag per bucket of operations, and a node sends each bucket whose tag the peer has not listed.

use super::queue::KEY_OPERATIONS_PER_ROUND;
use super::{Courier, Source, Tag, TagSet};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

const BUCKET_COUNT: u64 = 16;
/// In an inventory: the sender takes operations. Release a96668e5 sends none to a peer that omits it.
const REQUEST_TAG: Tag = Tag(u64::from_le_bytes(*b"key-ops1"));

impl Courier {
    /// Adds `signed` to the key history, now or once the root has taken it. [`Self::handle_timeout`] applies the change.
    pub fn insert_key_operation(&mut self, source: Source, signed: &SignedGovernance) -> Result<(), GovernanceError> {
        let registry = &self.root.registry;
        let status = self.key_history.add_operation(self.config.verifier.get_context(), registry, signed)?;
        if status == KeyOperationStatus::NotTaken && !signed.operation.compute_id().is_superseded(registry) {
            self.deferred.operations.defer_item(source, signed.clone());
        }
        self.is_reauthorization_due |= status == KeyOperationStatus::KeysChanged;
        Ok(())
    }

    pub(super) fn handle_key_operations(&mut self, peer: NodeId, operations: &[SignedGovernance]) {
        for signed in operations.iter().take(KEY_OPERATIONS_PER_ROUND) {
            // Only an operation without a record needs a verification of signatures.
            if (signed.signatures.is_empty() || !self.has_exhausted_failures(peer))
                && let Err(error) = self.insert_key_operation(Source::Peer(peer), signed)
            {
                self.record_failure(peer, &error);
            }
        }
    }

    /// Call it after each change of the registry.
    pub(super) fn update_key_history(&mut self) {
        self.key_history.add_registry(&self.root.registry);
        for (source, signed) in self.deferred.operations.take_items() {
            let _ = self.insert_key_operation(source, &signed);
        }
    }

    pub(super) fn apply_key_changes(&mut self, now: MissionTime) {
        if self.is_reauthorization_due {
            self.reauthorize_stores(now);
        }
    }

    /// Lists this node's part of an inventory.
    pub(super) fn list_key_operation_tags(&self) -> impl Iterator<Item = Tag> {
        [REQUEST_TAG].into_iter().chain(self.compute_bucket_tags().into_values())
    }

    /// Lists the operations that a peer with `inventory` may lack, newest first.
    pub(super) fn list_missing_key_operations(&self, inventory: &TagSet) -> Vec<(Tag, &SignedGovernance)> {
        if !inventory.contains(&REQUEST_TAG) {
            return Vec::new();
        }
        let bucket_tags = self.compute_bucket_tags();
        self.list_key_operations().filter(|(tag, _)| !inventory.contains(&bucket_tags[&get_bucket(*tag)])).collect()
    }

    /// For a one-way pass: lists the operations that register a signer of a stored cancellation for `target`, if that signer
    /// has a replaced key.
    pub(super) fn list_key_operations_of_cancellations(&self, target: NodeId) -> Vec<(Tag, &SignedGovernance)> {
        let signatures = self.cancellations.list_active(target).flat_map(|held| &held.get_command().signatures);
        let signers = signatures.map(|(id, _)| *id);
        let signers = BTreeSet::from_iter(signers.filter(|id| self.key_history.has_replaced_key(*id)));
        let registers_signer = |action: &GovernanceAction| matches!(action, GovernanceAction::SetPrincipal { id, .. } if signers.contains(id));
        self.list_key_operations().filter(|(_, signed)| signed.operation.actions.iter().any(registers_signer)).collect()
    }

    fn list_key_operations(&self) -> impl Iterator<Item = (Tag, &SignedGovernance)> {
        self.key_history.list_operations().map(|(hash, signed)| (Tag::from_hash(hash), signed))
    }

    fn compute_bucket_tags(&self) -> BTreeMap<u64, Tag> {
        let mut bucket_tags = BTreeMap::<u64, Tag>::new();
        self.list_key_operations().for_each(|(tag, _)| bucket_tags.entry(get_bucket(tag)).or_default().0 ^= tag.0);
        bucket_tags
    }
}

fn get_bucket(tag: Tag) -> u64 {
    tag.0 % BUCKET_COUNT
}
