//! What readers know about the newest part of a branch without reading a stream.

use super::encoder::{Increment, LogState, Position};
use orbital_merkle::Hash;
use orbital_protocol::{PrincipalId, StreamPosition};
use std::collections::{BTreeMap, VecDeque};

/// Submissions per client whose index stays in memory, for retries.
const RECENT_SUBMISSION_COUNT: usize = 256;
/// Nodes that stay in memory on the levels where a node covers more than all recent leaves.
const MIN_RECENT_NODE_COUNT: usize = 4;

pub(super) struct Tip {
    pub position: Position,
    pub marker: Vec<u8>,
    recent_leaf_count: usize,
    /// By level: the newest nodes, the last of which has index `(size >> level) - 1`.
    recent_nodes: Vec<VecDeque<Hash>>,
    clients: BTreeMap<PrincipalId, ClientHistory>,
}

#[derive(Default)]
struct ClientHistory {
    next: StreamPosition,
    /// The first index of the submissions up to `next.sequence - 1`.
    recent_indexes: VecDeque<u64>,
}

impl Tip {
    pub fn new(state: &LogState, marker: Vec<u8>, recent_leaf_count: usize) -> Self {
        let mut recent_nodes = vec![VecDeque::new(); u64::BITS as usize];
        for (level, _, hash) in state.position.frontier.list_subtrees() {
            recent_nodes[level as usize].push_back(hash);
        }
        let create_history = |(&client, &next)| (client, ClientHistory { next, ..Default::default() });
        let clients = state.next_sequences.iter().map(create_history).collect();
        Self { position: state.position.clone(), marker, recent_leaf_count, recent_nodes, clients }
    }

    pub fn apply_increment(&mut self, increment: &Increment, position: Position, marker: Vec<u8>) {
        self.position = position;
        self.marker = marker;
        for (level, (recent, added)) in self.recent_nodes.iter_mut().zip(&increment.nodes).enumerate() {
            let capacity = (self.recent_leaf_count >> level).max(MIN_RECENT_NODE_COUNT);
            let added = &added[added.len().saturating_sub(capacity)..];
            recent.drain(..(recent.len() + added.len()).saturating_sub(capacity));
            recent.reserve_exact(capacity - recent.len());
            recent.extend(added);
        }
        for &(client, stream, first_index) in &increment.submissions {
            let history = self.clients.entry(client).or_default();
            if history.recent_indexes.len() == RECENT_SUBMISSION_COUNT {
                history.recent_indexes.pop_front();
            }
            history.recent_indexes.push_back(first_index);
            history.next = StreamPosition { sequence: history.next.sequence + 1, stream };
        }
    }

    /// `index` must be less than `size >> level`.
    pub fn get_recent_node(&self, level: u32, index: u64) -> Option<Hash> {
        get_from_end(&self.recent_nodes[level as usize], (self.position.get_size() >> level) - index)
    }

    pub fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.clients.get(&client).map_or(0, |history| history.next.sequence)
    }

    pub fn get_recent_index(&self, client: PrincipalId, sequence: u64) -> Option<u64> {
        let history = self.clients.get(&client)?;
        get_from_end(&history.recent_indexes, history.next.sequence.checked_sub(sequence)?)
    }

    pub fn copy_state(&self) -> LogState {
        let next_sequences = self.clients.iter().map(|(&client, history)| (client, history.next)).collect();
        LogState { position: self.position.clone(), next_sequences }
    }
}

/// `distance` 1 is the last value.
fn get_from_end<T: Copy>(values: &VecDeque<T>, distance: u64) -> Option<T> {
    values.get(values.len().checked_sub(distance.try_into().ok()?)?).copied()
}
