//! A root head on the wire: only what the recipient's own head lacks.

use crate::{
    change_history::{ChangeHistory, MAX_STEP_COUNT},
    codec::Statement,
    derive::*,
    *,
};
use std::{collections::BTreeMap, sync::Arc};

/// The largest root head with its state and handovers. It leaves a quarter of a ground frame for growth that no check refuses.
pub const MAX_HEAD_BYTES: usize = 24 << 20;
/// Format 3 sends a head in one message of 1 MiB. The rest is for the growth of the logs' frontiers.
pub const MAX_FORMAT_3_HEAD_BYTES: usize = 960 << 10;

/// The head that the recipient of an update has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdateBase {
    /// A lower one only makes the update larger.
    pub position: HeadPosition,
    pub registry_hash: Hash,
}

/// A [`RootSnapshot`] without the parts that the recipient already has.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootUpdate {
    pub head: CertifiedHeader,
    /// Its logs and rejoins replace those of the recipient, which keeps its others.
    pub chain: ChainState,
    pub registry: RegistryUpdate,
}

/// Each list of handovers is consecutive, and may start at any epoch that the recipient has reached.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryUpdate {
    Unchanged,
    Whole(Hashed<Registry>, Vec<Handover>),
    /// This variant and the next need format 4.
    Difference {
        /// The least [`RootState::get_position`] of a recipient that has all omitted logs and rejoins.
        min_position: HeadPosition,
        registry_hash: Hash,
        /// Consecutive, and the last one leads to `registry_hash`.
        steps: Vec<Arc<RegistryStep>>,
        handovers: Vec<Handover>,
    },
    /// See [`ChunkStore::assemble_update`].
    Chunked(Vec<ChunkId>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the root head would take {head_bytes} bytes, and format {format} carries at most {max_bytes}{}", self.format_remedy())]
pub struct HeadSizeError {
    pub head_bytes: usize,
    pub max_bytes: usize,
    pub format: FleetFormat,
}

impl HeadSizeError {
    fn format_remedy(&self) -> &'static str {
        if self.format < FleetFormat::V4 { "; format 4 carries more" } else { "" }
    }
}

impl RootSnapshot {
    pub fn get_update_base(&self) -> UpdateBase {
        UpdateBase { position: self.state.get_position(), registry_hash: self.state.registry.get_hash() }
    }

    /// Returns the update for a recipient that has `base`, or for any recipient.
    pub fn create_update(&self, base: Option<UpdateBase>) -> RootUpdate {
        let RootState { registry, chain } = &self.state;
        let is_registry_known = base.is_some_and(|base| base.registry_hash == registry.get_hash());
        let Some(base) = base.filter(|_| registry.get_format() >= FleetFormat::V4) else {
            let registry = if is_registry_known {
                RegistryUpdate::Unchanged
            } else {
                RegistryUpdate::Whole(registry.clone(), self.handovers.clone())
            };
            return RootUpdate { head: self.head.clone(), chain: chain.clone(), registry };
        };
        let history = &self.history;
        let first_step = history.steps.iter().position(|step| step.source_hash == base.registry_hash);
        let known_count = if is_registry_known { self.handovers.len() } else { base.position.0 as usize };
        let handovers = Vec::from_iter(self.handovers.iter().skip(known_count).cloned());
        let Some(first_step) = first_step.or(is_registry_known.then_some(history.steps.len())) else {
            let registry = RegistryUpdate::Whole(registry.clone(), handovers);
            return RootUpdate { head: self.head.clone(), chain: chain.clone(), registry };
        };
        let (logs, log_position) = select_changes(&chain.logs, &history.log_positions, base.position);
        let (rejoins, rejoin_position) = select_changes(&chain.rejoins, &history.rejoin_positions, base.position);
        RootUpdate {
            head: self.head.clone(),
            chain: ChainState { logs, rejoins, history: chain.history.clone() },
            registry: RegistryUpdate::Difference {
                min_position: log_position.max(rejoin_position),
                registry_hash: registry.get_hash(),
                steps: history.steps[first_step..].to_vec(),
                handovers,
            },
        }
    }

    /// Fails if the change from `before` to `after`, both at or above this head, enlarges the state beyond what the format
    /// carries. The record of the operation does not count as growth, so a revocation or a retirement always passes.
    pub fn check_growth(&self, before: &RootState, after: &RootState) -> Result<(), HeadSizeError> {
        let get_size = |state: &RootState| {
            let mut registry = Registry::clone(&state.registry);
            registry.extensions.governance = GovernanceHistory::default();
            codec::get_encoded_size(&registry)
        };
        if get_size(after) > get_size(before) { self.check_size_with(after) } else { Ok(()) }
    }

    /// Fails if the fleet's format could not carry this head with `state` instead of its own.
    pub fn check_size_with(&self, state: &RootState) -> Result<(), HeadSizeError> {
        let format = state.registry.get_format();
        let mut head_bytes = codec::get_encoded_size(&(&self.handovers, &self.head, state));
        if state.registry.committee != self.state.registry.committee {
            let [committee, next] = [&self.state, state].map(|state| &state.registry.committee);
            let handover = Handover::new(self.head.clone(), committee, next, format);
            head_bytes += codec::get_encoded_size(&handover);
        }
        let max_bytes = if format < FleetFormat::V4 { MAX_FORMAT_3_HEAD_BYTES } else { MAX_HEAD_BYTES };
        if head_bytes > max_bytes { Err(HeadSizeError { head_bytes, max_bytes, format }) } else { Ok(()) }
    }
}

/// Returns the `values` that a node at `position` may lack, and the least position at which it has all others.
fn select_changes<Key: Ord + Copy, Value: Clone>(
    values: &BTreeMap<Key, Value>,
    positions: &BTreeMap<Key, HeadPosition>,
    position: HeadPosition,
) -> (BTreeMap<Key, Value>, HeadPosition) {
    let changes = values.iter().filter(|(key, _)| positions.get(key).is_none_or(|changed_at| *changed_at > position));
    let min_position = positions.values().copied().filter(|changed_at| *changed_at <= position).max();
    (changes.map(|(key, value)| (*key, value.clone())).collect(), min_position.unwrap_or_default())
}

impl RootUpdate {
    /// Returns the hash of the head's registry, if the update names it. It is not verified.
    pub fn get_registry_hash(&self) -> Option<Hash> {
        match &self.registry {
            RegistryUpdate::Whole(registry, _) => Some(registry.get_hash()),
            RegistryUpdate::Difference { registry_hash, .. } => Some(*registry_hash),
            RegistryUpdate::Unchanged | RegistryUpdate::Chunked(_) => None,
        }
    }

    /// Returns whether the update omits something that `known` lacks. [`RegistryUpdate::Unchanged`] does not tell.
    pub fn needs_later_base(&self, known: &RootSnapshot) -> bool {
        let RegistryUpdate::Difference { min_position, registry_hash, steps, .. } = &self.registry else {
            return false;
        };
        let base = known.get_update_base();
        let mut usable_hashes = steps.iter().map(|step| step.source_hash).chain([*registry_hash]);
        base.position < *min_position || usable_hashes.all(|hash| hash != base.registry_hash)
    }

    pub fn get_handovers_mut(&mut self) -> Option<&mut Vec<Handover>> {
        match &mut self.registry {
            RegistryUpdate::Whole(_, handovers) | RegistryUpdate::Difference { handovers, .. } => Some(handovers),
            RegistryUpdate::Unchanged | RegistryUpdate::Chunked(_) => None,
        }
    }

    /// Fills in the omitted parts from `known`. The result is not verified, and is invalid if `known` lacks one of them.
    pub fn into_snapshot(self, known: &RootSnapshot) -> RootSnapshot {
        let known_registry = &known.state.registry;
        let (registry, steps, new_handovers) = match self.registry {
            RegistryUpdate::Unchanged | RegistryUpdate::Chunked(_) => (known_registry.clone(), Vec::new(), Vec::new()),
            RegistryUpdate::Whole(registry, handovers) => {
                let steps = compute_steps([known_registry, &registry]);
                (registry, steps, handovers)
            }
            RegistryUpdate::Difference { mut steps, handovers, .. } => {
                let first_step = steps.iter().position(|step| step.source_hash == known_registry.get_hash());
                steps.drain(..first_step.unwrap_or(steps.len()));
                match apply_steps(known_registry, &steps) {
                    Some(registry) => (registry, steps, handovers),
                    None => (known_registry.clone(), Vec::new(), handovers),
                }
            }
        };
        let handovers = extend_handovers(known, new_handovers, &registry);
        let mut chain = self.chain;
        add_missing_values(&mut chain.logs, &known.state.chain.logs);
        add_missing_values(&mut chain.rejoins, &known.state.chain.rejoins);
        let state = RootState { registry, chain };
        let history = ChangeHistory::record_change(known, &state, steps);
        RootSnapshot { handovers, head: self.head, state, history }
    }
}

/// Returns the handovers of `known`, and those of `candidates` that lead on to the committee of `registry`. Each is encoded
/// anew, or a faulty sender could pad it for good.
fn extend_handovers(known: &RootSnapshot, candidates: Vec<Handover>, registry: &Registry) -> Vec<Handover> {
    let mut handovers = known.handovers.clone();
    let mut committee = known.state.registry.committee.clone();
    for handover in candidates {
        if handover.head.header.committee_epoch != committee.epoch || committee.epoch >= registry.committee.epoch {
            continue;
        }
        let Some(next) = handover.build_committee(&committee) else {
            // Verification reports it.
            handovers.push(handover);
            break;
        };
        handovers.push(Handover::new(handover.head, &committee, &next, registry.get_format()));
        committee = next;
    }
    handovers
}

fn add_missing_values<Key: Ord + Copy, Value: Clone>(values: &mut BTreeMap<Key, Value>, known: &BTreeMap<Key, Value>) {
    for (key, value) in known {
        values.entry(*key).or_insert_with(|| value.clone());
    }
}

/// Returns one step per change in `registries`.
pub(crate) fn compute_steps<'a>(registries: impl IntoIterator<Item = &'a Hashed<Registry>>) -> Vec<Arc<RegistryStep>> {
    let mut registries = Vec::from_iter(registries);
    registries.dedup();
    registries.windows(2).map(|pair| Arc::new(RegistryStep::compute(pair[0], pair[1]))).collect()
}

/// Checks each step's `source_hash` too, since this node passes the steps on.
fn apply_steps(source: &Hashed<Registry>, steps: &[Arc<RegistryStep>]) -> Option<Hashed<Registry>> {
    if steps.is_empty() || steps.len() > MAX_STEP_COUNT {
        return None;
    }
    let mut bytes = codec::encode(source);
    for step in steps {
        if codec::hash_encoding(Registry::DOMAIN, &bytes) != step.source_hash {
            return None;
        }
        bytes = step.difference.apply(&bytes)?;
    }
    codec::decode(&bytes).ok()
}
