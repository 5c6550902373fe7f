//! How a node's root state has changed while the node ran, from which it derives what a peer with an older head lacks.

use crate::{derive::*, *};
use std::{collections::BTreeMap, sync::Arc};

/// Bounds the work of applying one update.
pub(crate) const MAX_STEP_COUNT: usize = 64;
const MAX_STEP_BYTES: usize = 256 << 10;

/// A committee epoch and a height.
pub type HeadPosition = (u32, u64);

/// The change from one registry to a later one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryStep {
    pub source_hash: Hash,
    pub difference: Difference,
}

/// It only shortens updates. It is neither stored nor compared, and a node records only what it has computed or applied.
#[derive(Debug, Clone, Default)]
pub(crate) struct ChangeHistory {
    /// Consecutive, and the last one leads to the snapshot's registry.
    pub steps: Vec<Arc<RegistryStep>>,
    /// The position of the first head in which this node has seen each value. An absent value counts as new.
    pub log_positions: BTreeMap<LogId, HeadPosition>,
    pub rejoin_positions: BTreeMap<NodeId, HeadPosition>,
}

impl PartialEq for ChangeHistory {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ChangeHistory {}

impl RegistryStep {
    pub fn compute(source: &Hashed<Registry>, target: &Hashed<Registry>) -> Self {
        let difference = Difference::compute(&codec::encode(source), &codec::encode(target));
        Self { source_hash: source.get_hash(), difference }
    }
}

impl ChangeHistory {
    /// Returns the history of `state`. `steps` lead to its registry from that of `previous`.
    pub fn record_change(previous: &RootSnapshot, state: &RootState, steps: Vec<Arc<RegistryStep>>) -> Self {
        let (history, known) = (&previous.history, &previous.state.chain);
        let mut steps = [history.steps.clone(), steps].concat();
        let mut byte_count = 0;
        let fits = |step: &&Arc<RegistryStep>| {
            byte_count += codec::get_encoded_size(step);
            byte_count <= MAX_STEP_BYTES
        };
        let kept_count = steps.iter().rev().take(MAX_STEP_COUNT).take_while(fits).count();
        steps.drain(..steps.len() - kept_count);
        let positions = [previous.state.get_position(), state.get_position()];
        Self {
            steps,
            log_positions: update_positions(&history.log_positions, [&known.logs, &state.chain.logs], positions),
            rejoin_positions: update_positions(
                &history.rejoin_positions,
                [&known.rejoins, &state.chain.rejoins],
                positions,
            ),
        }
    }
}

fn update_positions<Key: Ord + Copy, Value: PartialEq>(
    positions: &BTreeMap<Key, HeadPosition>,
    [previous_values, values]: [&BTreeMap<Key, Value>; 2],
    [previous_position, position]: [HeadPosition; 2],
) -> BTreeMap<Key, HeadPosition> {
    let get_position = |key, value| {
        let is_unchanged = previous_values.get(key) == Some(value);
        if is_unchanged { positions.get(key).copied().unwrap_or(previous_position) } else { position }
    };
    values.iter().map(|(key, value)| (*key, get_position(key, value))).collect()
}

impl RootState {
    /// Orders final states. Unlike a header's position, it is the same for all heads that finalize one committee change.
    pub fn get_position(&self) -> HeadPosition {
        (self.registry.committee.epoch, self.get_height())
    }
}
