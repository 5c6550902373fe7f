//! The keys that principals have had, so that a key rotation voids no cancellation.
//!
//! A rotation is pending for hours, in which only the old key can sign. No root head says when it took effect, so a
//! replaced key counts on every cancellation, for as long as its principal has the role and is not revoked. It counts on no
//! other order, and validators log nothing that it submits.

use crate::{derive::*, *};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Per principal, with its current key. It bounds the verifications that one invalid signature costs.
const MAX_KEY_COUNT: usize = 8;

/// The keys of each operator and approver in the registries that a node has seen.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrincipalKeyHistory {
    /// That of the newest registry.
    governance_sequence: u64,
    /// Oldest first.
    keys: BTreeMap<PrincipalId, Vec<Ed25519PublicKey>>,
}

impl PrincipalKeyHistory {
    /// `registries` are final, and in order of `governance_sequence`. They need not be consecutive.
    pub fn from_registries<'a>(registries: impl IntoIterator<Item = &'a Hashed<Registry>>) -> Self {
        let mut history = Self::default();
        registries.into_iter().for_each(|registry| history.add_registry(registry));
        history
    }

    /// A `registry` that is older than the newest one is ignored.
    pub fn add_registry(&mut self, registry: &Registry) {
        if registry.governance_sequence < self.governance_sequence {
            return;
        }
        // Operations without records list no revoked keys, and two of them can revoke a principal and register it again.
        if registry.count_unrecorded_operations() > self.governance_sequence + 1 {
            self.keys.clear();
        }
        self.governance_sequence = registry.governance_sequence;
        let revoked_keys = BTreeSet::from_iter(registry.extensions.governance.list_keys_revoked_since(0));
        let current_keys = BTreeSet::from_iter(registry.principals.values().map(|principal| principal.key));
        let mut previous_keys = std::mem::take(&mut self.keys);
        for (id, principal) in &registry.principals {
            if !principal.roles.iter().any(|role| matches!(role, Role::Operator | Role::Approver)) {
                continue;
            }
            let mut keys = previous_keys.remove(id).unwrap_or_default();
            if let Some(index) = keys.iter().rposition(|key| revoked_keys.contains(key)) {
                keys.drain(..=index);
            }
            // One key must not count as two signers.
            keys.retain(|key| !current_keys.contains(key));
            keys.push(principal.key);
            keys.drain(..keys.len().saturating_sub(MAX_KEY_COUNT));
            self.keys.insert(*id, keys);
        }
    }

    /// Removes the keys that `genesis_registry` lacks. A node that has skipped a registry may not know them.
    pub(crate) fn retain_genesis_keys(&mut self, genesis_registry: &Registry) {
        for (id, keys) in &mut self.keys {
            keys.retain(|key| genesis_registry.principals.get(id).is_some_and(|principal| principal.key == *key));
        }
    }

    /// Returns the registry under which to judge the signatures of `signed`. That is `registry`, except that each signer
    /// of a cancellation has the replaced key with which it signed.
    pub fn resolve_registry<'a>(
        &self,
        context: &CryptoContext,
        registry: &'a Registry,
        signed: &SignedCommand,
    ) -> Cow<'a, Registry> {
        let mut resolved = Cow::Borrowed(registry);
        if !matches!(signed.order.action, CommandAction::Cancel { .. }) {
            return resolved;
        }
        for (id, signature) in signed.signatures.iter().take(MAX_COMMAND_SIGNATURE_COUNT) {
            let Some(principal) = registry.principals.get(id) else { continue };
            let mut replaced_keys = self.keys.get(id).into_iter().flatten().filter(|key| **key != principal.key);
            let has_signed = |key: &&Ed25519PublicKey| context.verify_ed25519(key, &signed.order, signature);
            if let Some(&key) = replaced_keys.rfind(has_signed) {
                resolved.to_mut().principals.insert(*id, Principal { key, ..principal.clone() });
            }
        }
        resolved
    }
}
