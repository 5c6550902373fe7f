//! Every registry that a fleet has had. A root head holds only the newest.
//!
//! The history is rebuilt by replaying logged governance operations from genesis. It is verified when the replay
//! arrives at the registry of a verified head, so the operations may come from any source. No log holds the admissions of
//! satellites, so in format 4 only the head's version tells which of them vote.

mod summary;

pub use summary::{LazyRegistry, RegistrySummary};

use crate::*;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

/// How many competing replays are followed at once. A larger value is tried only if the smaller one discarded some.
const SEARCH_WIDTHS: [usize; 3] = [4, 64, 1024];
/// With more records of operations, only the newest version keeps them.
const MAX_COPIED_RECORD_COUNT: usize = 32;

/// A governance entry of any log. It need not be valid, and need not have taken effect.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedOperation {
    pub logged_at: MissionTime,
    pub governance: SignedGovernance,
}

impl LoggedOperation {
    pub fn from_leaf(leaf: &Leaf) -> Option<Self> {
        let Entry::Governance(governance) = &leaf.entry else { return None };
        Some(Self { logged_at: leaf.time, governance: (**governance).clone() })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RegistryVersion {
    pub registry: LazyRegistry,
    /// When the last of the operations that lead to it was logged. Root blocks have no time, and each node adopts a
    /// registry when it learns of it, so this is a lower bound, by the clock of the center that logged the operation.
    pub earliest_time: MissionTime,
    /// The operation that produced it. `None` for genesis, and if the operation is missing.
    pub operation: Option<LoggedOperation>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RegistryHistory {
    /// In order of `governance_sequence`, from genesis to the head. Two versions have the same sequence number only if
    /// later operations overwrote the difference between competing ones, so that the head is consistent with both.
    versions: Vec<RegistryVersion>,
    is_complete: bool,
    key_history: Arc<PrincipalKeyHistory>,
    /// If the history is complete, the logs as its operations alone leave them.
    replayed_chain: ChainState,
}

impl RegistryHistory {
    /// `head_registry` must be that of a verified head. `operations` may be in any order and hold duplicates.
    pub fn reconstruct(
        context: &CryptoContext,
        genesis: &Genesis,
        head_registry: &Hashed<Registry>,
        operations: impl IntoIterator<Item = LoggedOperation>,
    ) -> Self {
        let start = ReplayStep::new(genesis.create_snapshot().state, MissionTime::ZERO);
        let mut history = Self::replay_from(context, start, head_registry, operations);
        history.add_keys(0);
        history
    }

    /// Does what [`Self::reconstruct`] does, and replays only the operations after the head of this history. Returns `None`
    /// unless both this history and the result are complete.
    pub fn extend_history(
        &self,
        context: &CryptoContext,
        head_registry: &Hashed<Registry>,
        operations: impl IntoIterator<Item = LoggedOperation>,
    ) -> Option<Self> {
        let (last, earlier_versions) = self.versions.split_last().filter(|_| self.is_complete)?;
        let state = RootState { registry: (*last.registry).clone(), chain: self.replayed_chain.clone() };
        let mut history =
            Self::replay_from(context, ReplayStep::new(state, last.earliest_time), head_registry, operations);
        if !history.is_complete {
            return None;
        }
        history.versions[0].operation.clone_from(&last.operation);
        history.versions.splice(..0, earlier_versions.iter().cloned());
        history.key_history = self.key_history.clone();
        history.add_keys(self.versions.len());
        Some(history)
    }

    /// The result begins with `start`, and has no key history.
    fn replay_from(
        context: &CryptoContext,
        start: ReplayStep,
        head_registry: &Hashed<Registry>,
        operations: impl IntoIterator<Item = LoggedOperation>,
    ) -> Self {
        let mut operations: Vec<_> = operations.into_iter().collect();
        operations.sort_by_cached_key(|operation| (operation.logged_at, codec::encode(&operation.governance)));
        let ids = operations.iter().map(|logged| logged.governance.operation.compute_id()).collect();
        let mut replay =
            Replay { context, head_registry, operations: &operations, ids, steps: Vec::new(), has_discarded: false };
        for width in SEARCH_WIDTHS {
            replay.replay_operations(start.clone(), width);
            let is_head = |step: &ReplayStep| step.state.registry.is_equal_except_admissions(head_registry);
            if let Some(head_index) = replay.steps.iter().position(is_head) {
                replay.steps[head_index].state.registry = head_registry.clone();
                return replay.collect_ancestors(head_index);
            }
            if !replay.has_discarded {
                break;
            }
        }
        let mut versions: Vec<_> = replay.steps.iter().map(|step| replay.create_version(step)).collect();
        let earliest_time = versions.iter().map(|version| version.earliest_time).max().unwrap_or_default();
        versions.push(RegistryVersion { registry: head_registry.clone().into(), earliest_time, operation: None });
        Self { versions, is_complete: false, key_history: Arc::default(), replayed_chain: start.state.chain }
    }

    /// Adds the versions from `start_index` on to the key history.
    fn add_keys(&mut self, start_index: usize) {
        let key_history = Arc::make_mut(&mut self.key_history);
        for RegistryVersion { registry, operation, .. } in &self.versions[start_index..] {
            // A registry without records does not show that one operation has revoked a principal and registered it again.
            if let Some(LoggedOperation { governance: SignedGovernance { operation, .. }, .. }) = operation
                && !operation.is_queued()
            {
                key_history.apply_operation(operation.sequence, operation, OperationResult::Applied);
            }
            key_history.add_registry(registry);
        }
    }

    /// Returns the replaced keys that count on cancellations.
    pub fn get_key_history(&self) -> &Arc<PrincipalKeyHistory> {
        &self.key_history
    }

    /// Returns whether no operation between genesis and the head is missing. If one is, the versions in between follow
    /// from validly signed operations, but the head does not confirm them, and some keys may be unknown.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns every version, from genesis to the head.
    pub fn get_versions(&self) -> &[RegistryVersion] {
        &self.versions
    }

    /// Returns whether the history proves that the operation which opened `log` has also closed it.
    pub fn was_never_open(&self, log: LogId) -> bool {
        let opening = self.versions.iter().find(|version| version.registry.get_validators(log).is_some());
        let Some(sequence) = opening.map(|version| version.registry.governance_sequence) else {
            return false;
        };
        let closing = GovernanceAction::CloseEpoch { log };
        let closes_log = |version: &RegistryVersion| {
            version.operation.as_ref().is_some_and(|logged| logged.governance.operation.actions.contains(&closing))
        };
        self.is_complete
            && self.versions.iter().filter(|version| version.registry.governance_sequence == sequence).all(closes_log)
    }

    pub fn get_head_registry(&self) -> &Hashed<Registry> {
        &self.versions.last().expect("genesis is a version").registry
    }

    /// Returns the newest registry that any node can have had at `time`.
    pub fn get_registry_at(&self, time: MissionTime) -> &Hashed<Registry> {
        self.list_registries_until(time).next().expect("the earliest_time of genesis is 0")
    }

    /// Lists the registries that a node can have had at `time`, newest first.
    pub fn list_registries_until(&self, time: MissionTime) -> impl Iterator<Item = &Hashed<Registry>> {
        self.versions
            .iter()
            .rev()
            .filter(move |version| version.earliest_time <= time)
            .map(|version| &*version.registry)
    }

    /// Lists all registries: those until `time`, newest first, and then the later ones, oldest first.
    pub fn list_registries_around(&self, time: MissionTime) -> impl Iterator<Item = &Hashed<Registry>> {
        let later_versions = self.versions.iter().filter(move |version| version.earliest_time > time);
        self.list_registries_until(time).chain(later_versions.map(|version| &*version.registry))
    }

    /// Lists the distinct keys under which validators can have admitted a submission of `client` at `time`, newest first.
    pub fn list_client_keys(&self, client: PrincipalId, time: MissionTime) -> Vec<Ed25519PublicKey> {
        collect_distinct(self.list_registries_until(time).filter_map(|registry| Some(*registry.get_client(client)?.0)))
    }
}

fn collect_distinct(keys: impl Iterator<Item = Ed25519PublicKey>) -> Vec<Ed25519PublicKey> {
    let mut distinct_keys = Vec::new();
    for key in keys {
        if !distinct_keys.contains(&key) {
            distinct_keys.push(key);
        }
    }
    distinct_keys
}

/// A breadth-first search over the states that the operations can produce. The log does not say which of two competing
/// operations the root applied. From the first queued operation on the registry does, and no search is needed.
struct Replay<'a> {
    context: &'a CryptoContext,
    head_registry: &'a Registry,
    /// In order of `logged_at`.
    operations: &'a [LoggedOperation],
    /// The identifier of each of `operations`.
    ids: Vec<OperationId>,
    /// In order of `governance_sequence`.
    steps: Vec<ReplayStep>,
    has_discarded: bool,
}

#[derive(Clone)]
struct ReplayStep {
    state: RootState,
    earliest_time: MissionTime,
    /// An index into `Replay::operations`, for the first parent.
    operation_index: Option<usize>,
    parent_indexes: Vec<usize>,
    /// How many applicable operations that were logged earlier this replay has passed over.
    reorder_count: usize,
    has_missing_operation: bool,
}

impl ReplayStep {
    fn new(state: RootState, earliest_time: MissionTime) -> Self {
        Self {
            state,
            earliest_time,
            operation_index: None,
            parent_indexes: Vec::new(),
            reorder_count: 0,
            has_missing_operation: false,
        }
    }
}

impl Replay<'_> {
    fn replay_operations(&mut self, start: ReplayStep, width: usize) {
        let sequences = start.state.registry.governance_sequence..self.head_registry.governance_sequence;
        self.has_discarded = false;
        self.steps = vec![start];
        let mut parent_indexes = 0..1;
        for _ in sequences {
            let mut children: Vec<_> = parent_indexes.clone().flat_map(|index| self.list_children(index)).collect();
            children.sort_by_key(|child| (child.has_missing_operation, child.reorder_count));
            let mut indexes_by_hash = HashMap::<Hash, usize>::new();
            for child in children {
                let hash = child.state.registry.get_hash();
                if let Some(&index) = indexes_by_hash.get(&hash) {
                    self.steps[index].parent_indexes.extend(child.parent_indexes);
                } else if indexes_by_hash.len() < width {
                    indexes_by_hash.insert(hash, self.steps.len());
                    self.steps.push(child);
                } else {
                    self.has_discarded = true;
                }
            }
            parent_indexes.clone().for_each(|index| self.discard_records(index));
            parent_indexes = parent_indexes.end..self.steps.len();
        }
    }

    /// Keeps the memory of a long history linear. The registry then has another hash, which nothing compares.
    fn discard_records(&mut self, step_index: usize) {
        let state = &mut self.steps[step_index].state;
        if state.registry.extensions.governance.operations.len() > MAX_COPIED_RECORD_COUNT {
            let mut registry = (*state.registry).clone();
            registry.extensions.governance.operations = Vec::new();
            registry.extensions.governance.fingerprints = Vec::new();
            state.registry = Hashed::new(registry);
        }
    }

    /// Applies each valid operation to a step. If there is none, skips the sequence number, so that the keys and names
    /// of later operations are still recovered.
    fn list_children(&self, parent_index: usize) -> Vec<ReplayStep> {
        let parent = &self.steps[parent_index];
        let mut children = Vec::new();
        let position = parent.state.registry.governance_sequence;
        for (index, LoggedOperation { logged_at, governance }) in self.operations.iter().enumerate() {
            let operation = &governance.operation;
            let Some(record) = self.head_registry.match_operation(position, self.ids[index]) else { continue };
            // The sequence number rejects most operations, and costs less to check than their signatures.
            let Ok(mut state) = operation.replay(&*self.context.scheme, &parent.state, record.as_ref()) else {
                continue;
            };
            if governance.verify(self.context, &parent.state.registry.governance_keys).is_ok() {
                if state.registry.committee != parent.state.registry.committee {
                    state.registry = Hashed::new(state.registry.erase_admissions());
                }
                children.push(ReplayStep {
                    state,
                    earliest_time: parent.earliest_time.max(*logged_at),
                    operation_index: Some(index),
                    parent_indexes: vec![parent_index],
                    reorder_count: parent.reorder_count + children.len(),
                    has_missing_operation: parent.has_missing_operation,
                });
            }
        }
        if children.is_empty() {
            let mut registry = (*parent.state.registry).clone();
            registry.governance_sequence += 1;
            children.push(ReplayStep {
                state: RootState { registry: Hashed::new(registry), chain: parent.state.chain.clone() },
                operation_index: None,
                parent_indexes: vec![parent_index],
                has_missing_operation: true,
                ..*parent
            });
        }
        children
    }

    fn collect_ancestors(&self, head_index: usize) -> RegistryHistory {
        let mut pending_indexes = BTreeSet::from([head_index]);
        let mut versions = Vec::new();
        while let Some(index) = pending_indexes.pop_last() {
            versions.push(self.create_version(&self.steps[index]));
            pending_indexes.extend(&self.steps[index].parent_indexes);
        }
        versions.reverse();
        let ReplayStep { state, has_missing_operation, .. } = &self.steps[head_index];
        let replayed_chain = state.chain.clone();
        RegistryHistory { versions, is_complete: !has_missing_operation, key_history: Arc::default(), replayed_chain }
    }

    fn create_version(&self, step: &ReplayStep) -> RegistryVersion {
        RegistryVersion {
            registry: step.state.registry.clone().into(),
            earliest_time: step.earliest_time,
            operation: step.operation_index.map(|index| self.operations[index].clone()),
        }
    }
}
