//! The keys that principals have had, so that a key rotation voids no cancellation.
//!
//! A rotation is pending for hours, in which only the old key can sign. No root head says when it took effect, so a
//! replaced key counts on every cancellation, for as long as its principal has the role and is not revoked. It counts on no
//! other order, and validators log nothing that it submits.
//!
//! A node learns a key from a registry, or from the operation that registered it. Any later registry verifies that
//! operation, so a node that has skipped registries takes it from any peer.

use crate::{derive::*, *};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Per principal, with its current key. It bounds the verifications that one invalid signature costs.
const MAX_KEY_COUNT: usize = 8;
/// The newest operations are kept for peers, up to this size. A key rotation has about 80 bytes.
const MAX_OPERATION_BYTES: usize = 128 * 1024;

/// The keys of each operator and approver in the registries and operations that a node has seen.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrincipalKeyHistory {
    /// That of the newest registry.
    governance_sequence: u64,
    /// The last `governance_sequence` at which each key is known to have been registered, and its principal then. One key
    /// must not count as two signers.
    registrations: BTreeMap<Ed25519PublicKey, (u64, PrincipalId)>,
    /// A revocation or a lost role has ended the principal's registrations before this `governance_sequence`.
    min_sequences: BTreeMap<PrincipalId, u64>,
    /// The positions of skipped operations without records. Two of them can revoke a principal and register it again.
    unknown_positions: BTreeSet<u64>,
    /// By position and hash. Those with records have no signatures.
    operations: BTreeMap<(u64, Hash), SignedGovernance>,
    /// The keys that count, oldest first. [`Self::select_keys`] derives them.
    keys: BTreeMap<PrincipalId, Vec<Ed25519PublicKey>>,
}

/// The result of [`PrincipalKeyHistory::add_operation`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyOperationStatus {
    /// The root has not taken the operation up to the given registry.
    NotTaken,
    KeysUnchanged,
    /// Other keys count now, so cancellations must be verified again.
    KeysChanged,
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
        let sequence = registry.governance_sequence;
        if sequence < self.governance_sequence {
            return;
        }
        if registry.count_unrecorded_operations() > self.governance_sequence + 1 {
            self.unknown_positions.extend(self.governance_sequence..registry.count_unrecorded_operations());
        }
        self.governance_sequence = sequence;
        let ended_ids = self.keys.keys().filter(|id| !registry.principals.get(id).is_some_and(can_sign_commands));
        self.min_sequences.extend(ended_ids.map(|id| (*id, sequence)));
        for (id, principal) in &registry.principals {
            self.add_registration(sequence, *id, principal);
        }
        self.operations.retain(|(position, _), signed| is_verifiable(registry, *position, signed));
        self.select_keys(registry);
    }

    /// Takes an operation from any source. `registry` is the last argument of [`Self::add_registry`].
    pub fn add_operation(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        signed: &SignedGovernance,
    ) -> Result<KeyOperationStatus, GovernanceError> {
        let operation = &signed.operation;
        let hash = operation.compute_id().hash;
        let Some(position) = find_position(registry, operation, hash) else { return Ok(KeyOperationStatus::NotTaken) };
        let record = registry.get_operation_record(position);
        if self.operations.contains_key(&(position, hash)) || (record.is_some() && !changes_signers(operation)) {
            return Ok(KeyOperationStatus::KeysUnchanged);
        }
        let mut stored = SignedGovernance::create_unsigned(operation.clone());
        if record.is_none() {
            signed.verify(context, &registry.governance_keys)?;
            stored.signatures.clone_from(&signed.signatures);
        }
        self.apply_operation(position, operation, record.map_or(OperationResult::Applied, |record| record.result));
        self.operations.insert((position, hash), stored);
        let previous_keys = std::mem::take(&mut self.keys);
        self.select_keys(registry);
        while codec::get_encoded_size(&self.operations) > MAX_OPERATION_BYTES {
            self.operations.pop_first();
        }
        Ok(if self.keys == previous_keys { KeyOperationStatus::KeysUnchanged } else { KeyOperationStatus::KeysChanged })
    }

    /// Lists the operations that a peer may lack, each with its hash, newest first.
    pub fn list_operations(&self) -> impl Iterator<Item = (Hash, &SignedGovernance)> {
        self.operations.iter().rev().map(|((_, hash), signed)| (*hash, signed))
    }

    pub fn has_replaced_key(&self, id: PrincipalId) -> bool {
        self.keys.get(&id).is_some_and(|keys| keys.len() > 1)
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
        if !signed.order.action.is_cancellation() {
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

    /// Records the `operation` that the root took at `position`. It takes effect with the next [`Self::select_keys`].
    pub(crate) fn apply_operation(&mut self, position: u64, operation: &GovernanceOperation, result: OperationResult) {
        self.unknown_positions.remove(&position);
        let has_effect = |action: &&GovernanceAction| {
            !matches!(action, GovernanceAction::Queue { .. } | GovernanceAction::RequireSigners { .. })
        };
        // A record does not say which of several actions was overridden.
        let may_have_registered = result == OperationResult::Applied
            || (result == OperationResult::Overridden && operation.actions.iter().filter(has_effect).count() > 1);
        for action in &operation.actions {
            match action {
                GovernanceAction::SetPrincipal { id, principal } if may_have_registered => {
                    self.add_registration(position + 1, *id, principal);
                }
                GovernanceAction::RevokePrincipal { id } if result != OperationResult::Overridden => {
                    self.end_registrations(*id, position + 1);
                }
                _ => {}
            }
        }
    }

    fn add_registration(&mut self, sequence: u64, id: PrincipalId, principal: &Principal) {
        if can_sign_commands(principal) {
            let registration = self.registrations.entry(principal.key).or_insert((sequence, id));
            *registration = (sequence, id).max(*registration);
        }
    }

    fn end_registrations(&mut self, id: PrincipalId, min_sequence: u64) {
        let known_sequence = self.min_sequences.entry(id).or_default();
        *known_sequence = min_sequence.max(*known_sequence);
    }

    /// The revocation of a key also ends the earlier keys of its principal.
    fn apply_key_revocations(&mut self, registry: &Registry) {
        let mut revocations = Vec::from_iter(registry.extensions.governance.list_key_revocations());
        for ((position, _), signed) in &self.operations {
            revocations.extend(signed.operation.actions.iter().filter_map(|action| match action {
                GovernanceAction::RevokeKey { key } => Some((*key, position + 1)),
                _ => None,
            }));
        }
        for (key, revocation_sequence) in revocations {
            if let Some(&(sequence, id)) = self.registrations.get(&key)
                && sequence < revocation_sequence
            {
                self.end_registrations(id, sequence + 1);
            }
        }
    }

    fn select_keys(&mut self, registry: &Registry) {
        self.apply_key_revocations(registry);
        let owners = BTreeMap::from_iter(registry.principals.iter().map(|(id, principal)| (principal.key, *id)));
        let mut registrations = Vec::from_iter(&self.registrations);
        registrations.sort_by_key(|(_, registration)| **registration);
        self.keys.clear();
        for (key, &(sequence, id)) in registrations {
            if registry.principals.get(&id).is_some_and(can_sign_commands)
                && owners.get(key).is_none_or(|owner| *owner == id)
                && self.min_sequences.get(&id) <= Some(&sequence)
                && self.unknown_positions.last() < Some(&sequence)
            {
                let keys = self.keys.entry(id).or_default();
                keys.push(*key);
                keys.drain(..keys.len().saturating_sub(MAX_KEY_COUNT));
            }
        }
    }
}

/// Returns the `governance_sequence` at which the root took `operation`. Without a record, it may have taken a competing one.
fn find_position(registry: &Registry, operation: &GovernanceOperation, hash: Hash) -> Option<u64> {
    let records = registry.extensions.governance.operations.iter().rev();
    let recorded = records.zip((0..registry.governance_sequence).rev()).find(|(record, _)| record.hash == hash);
    let is_unrecorded = !operation.is_queued() && operation.sequence < registry.count_unrecorded_operations();
    recorded.map(|(_, position)| position).or(is_unrecorded.then_some(operation.sequence))
}

/// Returns whether a peer with `registry` can still verify the stored operation `signed`.
fn is_verifiable(registry: &Registry, position: u64, signed: &SignedGovernance) -> bool {
    let GovernanceKeys { threshold, keys } = &registry.governance_keys;
    let has_current_signers = signed.signatures.len() >= usize::from(*threshold)
        && signed.signatures.iter().all(|(key, _)| keys.contains(key));
    has_current_signers || registry.get_operation_record(position).is_some()
}

fn changes_signers(operation: &GovernanceOperation) -> bool {
    operation.actions.iter().any(|action| match action {
        GovernanceAction::SetPrincipal { principal, .. } => can_sign_commands(principal),
        _ => action.is_revocation(),
    })
}

fn can_sign_commands(principal: &Principal) -> bool {
    principal.roles.iter().any(|role| matches!(role, Role::Operator | Role::Approver))
}
