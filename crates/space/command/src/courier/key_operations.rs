//! Exchanges the governance operations of the [`PrincipalKeyHistory`], so that a node which has skipped a registry counts the
//! same keys on a cancellation as its peers.
//!
//! An inventory has one tag per bucket of operations, and a node sends each bucket whose tag the peer has not listed.

use super::bundles::HeldBundle;
use super::queue::KEY_OPERATIONS_PER_ROUND;
use super::{Courier, Priority, Source, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const BUCKET_COUNT: u64 = 16;
/// In an inventory: the sender takes operations. Earlier releases cannot decode them, and would close a WAN connection.
const REQUEST_TAG: Tag = Tag(u64::from_le_bytes(*b"key-ops1"));
const MAX_DEFERRED_BYTES: usize = 256 * 1024;

/// Unverified operations that a later registry may show as taken. Per source, their total size and a queue, oldest first.
#[derive(Default)]
pub struct DeferredOperations {
    queues: BTreeMap<Source, (usize, VecDeque<SignedGovernance>)>,
}

impl DeferredOperations {
    /// The source that holds the most bytes loses its oldest operations.
    fn defer_operation(&mut self, source: Source, signed: &SignedGovernance) {
        if self.queues.values().any(|(_, queue)| queue.contains(signed)) {
            return;
        }
        let (byte_count, queue) = self.queues.entry(source).or_default();
        *byte_count += codec::get_encoded_size(signed);
        queue.push_back(signed.clone());
        while self.queues.values().map(|(byte_count, _)| byte_count).sum::<usize>() > MAX_DEFERRED_BYTES
            && let Some((byte_count, queue)) = self.queues.values_mut().max_by_key(|(byte_count, _)| *byte_count)
        {
            *byte_count -= codec::get_encoded_size(&queue.pop_front().expect("a queue with bytes holds an operation"));
        }
    }
}

impl Courier {
    /// Adds `signed` to the key history, now or once the root has taken it. [`Self::handle_timeout`] applies the change.
    pub fn insert_key_operation(&mut self, source: Source, signed: &SignedGovernance) -> Result<(), GovernanceError> {
        let registry = &self.root.registry;
        let status = self.key_history.add_operation(self.config.verifier.get_context(), registry, signed)?;
        if status == KeyOperationStatus::NotTaken && !signed.operation.compute_id().is_superseded(registry) {
            self.deferred_operations.defer_operation(source, signed);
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
        for (source, (_, queue)) in std::mem::take(&mut self.deferred_operations.queues) {
            queue.iter().for_each(|signed| drop(self.insert_key_operation(source, signed)));
        }
    }

    /// Lists this node's part of an inventory.
    pub(super) fn list_key_operation_tags(&self) -> impl Iterator<Item = Tag> {
        [REQUEST_TAG].into_iter().chain(self.compute_bucket_tags().into_values())
    }

    /// Lists the operations that a peer with `inventory` may lack, newest first.
    pub(super) fn list_missing_key_operations(&self, inventory: &BTreeSet<Tag>) -> Vec<(Tag, &SignedGovernance)> {
        if !inventory.contains(&REQUEST_TAG) {
            return Vec::new();
        }
        let bucket_tags = self.compute_bucket_tags();
        self.list_key_operations().filter(|(tag, _)| !inventory.contains(&bucket_tags[&get_bucket(*tag)])).collect()
    }

    /// For a one-way pass: lists the operations that register a signer of a held cancellation for `target`, if that signer
    /// has a replaced key. `is_due` returns whether this pass sends the cancellation.
    pub(super) fn list_key_operations_of_cancellations(
        &self,
        target: NodeId,
        is_due: impl Fn(&HeldBundle) -> bool,
    ) -> Vec<(Tag, &SignedGovernance)> {
        let cancellations = self.bundles.list_bundles().filter(|held| {
            held.priority == Priority::Cancellation && held.get_order().satellite == target && is_due(held)
        });
        let signers = cancellations.flat_map(|held| &get_command(&held.bundle).signatures).map(|(id, _)| *id);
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
