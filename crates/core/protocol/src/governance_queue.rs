//! Queued governance operations, which the root takes in any order, each at most once.
//!
//! Each part of the registry remembers the last drafted operation that wrote it, and an action of an earlier draft
//! leaves that part alone (the Thomas write rule). A revocation takes effect even if the rest of its operation cannot.

use crate::{codec::Statement, derive::*, governance::Draft, *};
use std::collections::BTreeMap;

/// A gateway or a satellite holds this many operations of each kind that is not urgent. Later drafts wait at the validators.
pub const MAX_GOVERNANCE_COUNT: usize = 16;
/// The registry keeps the records of this many operations. A draft expires once as many others have been taken, so an
/// operation whose record is gone cannot be taken again.
pub const MAX_OPERATION_RECORD_COUNT: usize = 2048;

/// Identifies an operation. Identifiers ascend in order of drafting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OperationId {
    pub order: DraftOrder,
    pub hash: Hash,
}

/// The drafter's clock orders only operations that were drafted against the same registry.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct DraftOrder {
    pub sequence: u64,
    /// Absent unless the operation is queued.
    pub drafted_unix_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OperationResult {
    Applied,
    /// A later draft or a revocation overrides at least one action. The other actions took effect.
    Overridden,
    /// Only the revocations took effect: another action was invalid.
    Refused,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationRecord {
    /// The hash of the [`GovernanceOperation`].
    pub hash: Hash,
    /// The height of the root block that took the operation.
    pub height: u64,
    pub result: OperationResult,
}

/// What remains of an old [`OperationRecord`]: seven bits of its hash, and whether it was refused. That is enough to
/// guide a replay, whose result the head's registry verifies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct OperationFingerprint(u8);

impl OperationFingerprint {
    fn new(record: &OperationRecord) -> Self {
        Self(record.hash.0[0] & !1 | u8::from(record.result == OperationResult::Refused))
    }

    /// Returns a record to replay the operation with `hash` by, if that matches.
    fn restore_record(self, hash: Hash) -> Option<OperationRecord> {
        let result = if self.0 & 1 == 1 { OperationResult::Refused } else { OperationResult::Applied };
        Some(OperationRecord { hash, height: 0, result }).filter(|record| Self::new(record) == self)
    }
}

/// What the registry remembers of past operations. It is empty until the first queued one.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GovernanceHistory {
    /// The newest operations from the first queued one on, in the root's order.
    pub operations: Vec<OperationRecord>,
    /// The operations that have left `operations`, in the root's order.
    pub(crate) fingerprints: Vec<OperationFingerprint>,
    /// The last drafted operation that wrote each subject, in ascending order of subject.
    versions: Vec<(Subject, DraftOrder)>,
    /// The `governance_sequence` after each key's revocation. Only a draft from then on can register the key again.
    revoked_keys: BTreeMap<Ed25519PublicKey, u64>,
}

/// A part of the registry that actions replace as a whole.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
enum Subject {
    Principal(PrincipalId),
    Node(NodeId),
    Validators(NodeId),
    /// A fleet-wide setting, named by the borsh tag of the action that sets it.
    Setting(u8),
    /// The finality mode and the endorsers.
    Finality,
    PrincipalLimits(PrincipalId),
}

/// Which actions of an operation are applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ActionFilter {
    All,
    RevocationsOnly,
}

impl OperationId {
    /// Returns whether the root can no longer take the operation on top of `registry`.
    pub fn is_superseded(&self, registry: &Registry) -> bool {
        match self.order.drafted_unix_ms {
            None => self.order.sequence < registry.governance_sequence,
            Some(_) => self.is_expired(registry) || registry.find_operation_record(self.hash).is_some(),
        }
    }

    pub fn is_expired(&self, registry: &Registry) -> bool {
        registry.governance_sequence.saturating_sub(self.order.sequence) >= MAX_OPERATION_RECORD_COUNT as u64
    }
}

impl GovernanceHistory {
    /// Lists the keys that an operation has revoked since the registry had `governance_sequence`.
    pub fn list_keys_revoked_since(&self, governance_sequence: u64) -> impl Iterator<Item = Ed25519PublicKey> {
        self.revoked_keys.iter().filter(move |(_, sequence)| **sequence > governance_sequence).map(|(key, _)| *key)
    }

    /// Lists each revoked key with the `governance_sequence` after its revocation.
    pub(crate) fn list_key_revocations(&self) -> impl Iterator<Item = (Ed25519PublicKey, u64)> {
        self.revoked_keys.iter().map(|(key, sequence)| (*key, *sequence))
    }

    fn add_record(&mut self, record: OperationRecord) {
        if self.operations.len() >= MAX_OPERATION_RECORD_COUNT {
            self.fingerprints.push(OperationFingerprint::new(&self.operations.remove(0)));
        }
        self.operations.push(record);
    }

    fn get_version(&self, subject: Subject) -> Option<DraftOrder> {
        Some(self.versions[self.versions.binary_search_by_key(&subject, |version| version.0).ok()?].1)
    }

    fn set_version(&mut self, subject: Subject, order: DraftOrder) {
        match self.versions.binary_search_by_key(&subject, |version| version.0) {
            Ok(index) => self.versions[index].1 = order,
            Err(index) => self.versions.insert(index, (subject, order)),
        }
    }

    fn is_overridden(&self, action: &GovernanceAction, order: DraftOrder) -> bool {
        let restores_revoked_key = matches!(action, GovernanceAction::SetPrincipal { principal, .. }
            if self.revoked_keys.get(&principal.key) > Some(&order.sequence));
        restores_revoked_key || action.get_subject().and_then(|subject| self.get_version(subject)) > Some(order)
    }
}

impl Registry {
    /// Returns the record of the operation that raised `governance_sequence` from `position`. Operations before the
    /// first queued one have no record; their `sequence` is their position.
    pub fn get_operation_record(&self, position: u64) -> Option<&OperationRecord> {
        let later_count = self.governance_sequence.checked_sub(position)?.checked_sub(1)?;
        self.extensions.governance.operations.iter().nth_back(later_count.try_into().ok()?)
    }

    /// Returns `None` if the operation `id` cannot be the one at `position`, and otherwise the record to replay it by.
    pub(crate) fn match_operation(&self, position: u64, id: OperationId) -> Option<Option<OperationRecord>> {
        if let Some(record) = self.get_operation_record(position) {
            return (record.hash == id.hash).then_some(Some(*record));
        }
        let GovernanceHistory { operations, fingerprints, .. } = &self.extensions.governance;
        let later_count = self.governance_sequence.checked_sub(position)?.checked_sub(1 + operations.len() as u64)?;
        match fingerprints.iter().nth_back(later_count.try_into().ok()?) {
            Some(fingerprint) => fingerprint.restore_record(id.hash).map(Some),
            None => id.order.drafted_unix_ms.is_none().then_some(None),
        }
    }

    /// Returns the number of operations before the first queued one.
    pub(crate) fn count_unrecorded_operations(&self) -> u64 {
        let GovernanceHistory { operations, fingerprints, .. } = &self.extensions.governance;
        self.governance_sequence.saturating_sub((operations.len() + fingerprints.len()) as u64)
    }

    pub fn find_operation_record(&self, hash: Hash) -> Option<&OperationRecord> {
        self.extensions.governance.operations.iter().rfind(|record| record.hash == hash)
    }

    /// Removes the principals that the pending `operation` revokes, and changes nothing else. The last ones lose only their roles.
    pub fn remove_revoked_principals(&mut self, operation: &GovernanceOperation) {
        let order = operation.get_order();
        let mut revoked = BTreeMap::new();
        for action in &operation.actions {
            if !self.extensions.governance.is_overridden(action, order) {
                revoked
                    .extend(self.principals.extract_if(.., |id, principal| action.revokes_principal(*id, principal)));
            }
        }
        self.keep_last_principals(&revoked);
    }

    /// If no principal remains, restores the `revoked` ones without their roles. Their keys then authorize nothing, and can
    /// still log the operation that registers new ones.
    pub(crate) fn keep_last_principals(&mut self, revoked: &BTreeMap<PrincipalId, Principal>) {
        if self.principals.is_empty() {
            self.principals = revoked.clone();
            self.principals.values_mut().for_each(|principal| principal.roles.clear());
        }
    }
}

impl GovernanceAction {
    pub fn is_revocation(&self) -> bool {
        matches!(self, Self::RevokePrincipal { .. } | Self::RevokeKey { .. })
    }

    fn revokes_principal(&self, id: PrincipalId, principal: &Principal) -> bool {
        *self == Self::RevokePrincipal { id } || *self == Self::RevokeKey { key: principal.key }
    }

    fn get_subject(&self) -> Option<Subject> {
        match *self {
            Self::SetPrincipal { id, .. } | Self::RevokePrincipal { id } => Some(Subject::Principal(id)),
            Self::SetSatellite { id, .. } | Self::RetireSatellite { id } | Self::SetGateway { center: id, .. } => {
                Some(Subject::Node(id))
            }
            Self::SetPrincipalLimits { id, .. } => Some(Subject::PrincipalLimits(id)),
            Self::ReplaceValidators { center, .. } => Some(Subject::Validators(center)),
            Self::SetHazardTable { .. }
            | Self::SetContactPlan { .. }
            | Self::SetGovernanceKeys { .. }
            | Self::SetParameters { .. }
            | Self::SetDictionary { .. }
            | Self::SetRecoveryRules { .. } => Some(Subject::Setting(codec::encode(self)[0])),
            Self::SetEndorsers { .. } | Self::DisableWitnessVotes {} => Some(Subject::Finality),
            Self::AddCenter { .. }
            | Self::CloseEpoch { .. }
            | Self::Queue { .. }
            | Self::RevokeKey { .. }
            | Self::ReadmitSatellites(_)
            | Self::EnableFastPath { .. }
            | Self::ReleaseFastLock { .. }
            | Self::EnableWitnessVotes {}
            | Self::EnableFormat { .. }
            | Self::AdoptLocks { .. }
            | Self::ConfirmLocks { .. }
            | Self::RequireProvenKey { .. }
            | Self::RequireSigners { .. } => None,
        }
    }
}

impl GovernanceOperation {
    /// `sequence` is the `governance_sequence` of the newest registry that the drafter knows.
    pub fn create_queued(sequence: u64, drafted_unix_ms: u64, mut actions: Vec<GovernanceAction>) -> Self {
        actions.retain(|action| !matches!(action, GovernanceAction::Queue { .. }));
        actions.push(GovernanceAction::Queue { drafted_unix_ms });
        Self { sequence, actions }
    }

    pub fn compute_id(&self) -> OperationId {
        OperationId { order: self.get_order(), hash: self.compute_hash() }
    }

    pub fn get_order(&self) -> DraftOrder {
        let drafted_unix_ms = self.actions.iter().rev().find_map(|action| match action {
            GovernanceAction::Queue { drafted_unix_ms } => Some(*drafted_unix_ms),
            _ => None,
        });
        DraftOrder { sequence: self.sequence, drafted_unix_ms }
    }

    pub fn is_queued(&self) -> bool {
        self.get_order().drafted_unix_ms.is_some()
    }

    pub fn has_revocation(&self) -> bool {
        self.actions.iter().any(GovernanceAction::is_revocation)
    }

    pub fn replaces_governance_keys(&self) -> bool {
        self.actions.iter().any(|action| matches!(action, GovernanceAction::SetGovernanceKeys { .. }))
    }

    /// Returns whether a proposer takes the operation after the others that it holds, whose signatures it invalidates.
    pub fn is_taken_last(&self) -> bool {
        self.is_queued() && self.replaces_governance_keys()
    }

    /// Returns whether nodes act on the operation before it is root-final.
    pub fn is_urgent(&self) -> bool {
        self.has_revocation() || self.list_readmissions().next().is_some()
    }

    /// Repeats what the root did with this operation. `record` is its record in any later registry, if it has one.
    pub fn replay(
        &self,
        scheme: &dyn SignatureScheme,
        state: &RootState,
        record: Option<&OperationRecord>,
    ) -> Result<RootState, GovernanceError> {
        let is_refused = record.is_some_and(|record| record.result == OperationResult::Refused);
        let filter = if is_refused { ActionFilter::RevocationsOnly } else { ActionFilter::All };
        self.apply_actions(scheme, state, filter, record.map_or(0, |record| record.height))
    }

    /// Returns the state after the block at `height` has taken this operation. A queued operation that does not apply
    /// is recorded as refused, so that it cannot take effect at a later, unexpected time.
    pub(crate) fn consume(
        &self,
        scheme: &dyn SignatureScheme,
        state: &RootState,
        height: u64,
    ) -> Result<RootState, GovernanceError> {
        let check_rules = |next: RootState| {
            self.check_revocations_do_not_wait(&state.registry)?;
            if state.registry.get_format() >= FleetFormat::V4 {
                next.check_open_epoch_remains(state)?;
            }
            if next.registry.get_format() >= FleetFormat::V5 {
                self.check_invariants(&state.registry, &next.registry)?;
            }
            Ok(next)
        };
        match self.apply_actions(scheme, state, ActionFilter::All, height).and_then(check_rules) {
            Err(_) if self.is_queued() => self.apply_actions(scheme, state, ActionFilter::RevocationsOnly, height),
            result => result,
        }
    }

    pub(crate) fn apply_actions(
        &self,
        scheme: &dyn SignatureScheme,
        state: &RootState,
        filter: ActionFilter,
        height: u64,
    ) -> Result<RootState, GovernanceError> {
        let id @ OperationId { order, hash } = self.compute_id();
        let expected_sequence = state.registry.governance_sequence;
        if self.sequence > expected_sequence || (self.sequence < expected_sequence && !self.is_queued()) {
            return Err(GovernanceError::WrongSequence { sequence: self.sequence, expected_sequence });
        }
        if let Some(record) = state.registry.find_operation_record(hash) {
            return Err(GovernanceError::Repeated { height: record.height });
        }
        if id.is_expired(&state.registry) {
            return Err(GovernanceError::Expired);
        }
        let mut draft = Draft::new(state);
        if !self.is_queued() && state.registry.extensions.governance.operations.is_empty() {
            self.actions.iter().try_for_each(|action| draft.apply_action(action.clone()))?;
            return draft.finish_operation(scheme, state);
        }
        let mut result = OperationResult::Applied;
        for action in self.actions.iter().filter(|action| filter == ActionFilter::All || action.is_revocation()) {
            if draft.registry.extensions.governance.is_overridden(action, order) {
                result = OperationResult::Overridden;
            } else {
                draft.apply_recorded_action(action.clone(), order)?;
            }
        }
        if filter == ActionFilter::RevocationsOnly {
            result = OperationResult::Refused;
        }
        draft.registry.extensions.governance.add_record(OperationRecord { hash, height, result });
        draft.finish_operation(scheme, state)
    }
}

impl Draft {
    fn apply_recorded_action(
        &mut self,
        mut action: GovernanceAction,
        order: DraftOrder,
    ) -> Result<(), GovernanceError> {
        let Registry { principals, governance_sequence, extensions, .. } = &mut self.registry;
        let history = &mut extensions.governance;
        if let Some(subject) = action.get_subject() {
            history.set_version(subject, order);
        }
        // The principal may be gone already, or exist only in an operation that is still pending.
        if action.is_revocation() {
            for (_, principal) in principals.extract_if(.., |id, principal| action.revokes_principal(*id, principal)) {
                history.revoked_keys.insert(principal.key, *governance_sequence + 1);
            }
            if let GovernanceAction::RevokeKey { key } = action {
                history.revoked_keys.insert(key, *governance_sequence + 1);
            }
            return Ok(());
        }
        // Another operation may have retired one of the proposers since this one was drafted.
        if let GovernanceAction::SetContactPlan { proposers, .. } = &mut action {
            let is_retired = |node: NodeId| {
                node.is_satellite()
                    && history.get_version(Subject::Node(node)).is_some()
                    && self.committee.get_satellite_keys(node).is_none()
            };
            proposers.retain(|&node| !is_retired(node));
            if self.registry.get_format() >= FleetFormat::V5 {
                proposers.retain(|&node| !self.registry.is_center_retired(node));
            }
        }
        self.apply_action(action)
    }
}
