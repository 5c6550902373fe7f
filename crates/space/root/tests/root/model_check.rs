//! Explores every interleaving of three honest replicas against a Byzantine satellite that also proposes every block
//! and controls the network, for every tree of blocks up to a size.
//!
//! The honest satellites run the production state machine. They differ only in their keys, so one memoized automaton
//! stands for each of them, and a global state is a sorted triple of its states. The adversary may deliver any block,
//! restart any replica from its disk, and present any certificate or justification with as many
//! signers as the signatures so far allow; the replica decides whether that is enough.
//!
//! Two reductions keep the search small. Both rest on the fact that a signature, once made, stays available.
//! - The satellites enter each view together. A step in one view depends only on signatures from that view and earlier
//!   ones, so the steps of any execution can be sorted by view.
//! - A *silent* step, which signs nothing new, is postponed until it enables a signature of the same satellite. Blocks
//!   and certificates of a view can still be delivered in later ones.

use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    rc::Rc,
};

/// Keys under which the adversary presents signatures that it holds. The automaton is satellite 1.
const SIGNERS: [u16; 3] = [2, 3, 4];

/// Block 0 is genesis. Each other block is a parent index and a rank.
type Shape = Vec<(usize, u16)>;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Action {
    EnterView(u16),
    Restart,
    Propose { block: usize, justification: Option<(usize, Vec<Position>)> },
    Certify { phase: Phase, block: usize, signer_count: usize },
}

/// Everything that one satellite has ever signed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct History {
    /// Per phase, a bit for each block that a vote counts for.
    supported_blocks: [u32; 2],
    reports: BTreeSet<(u16, Position)>,
}

struct LocalState {
    replica: Replica,
    disk: Option<Arc<DurableState>>,
    history: History,
    history_index: u32,
    final_block: usize,
    /// The next state, by action.
    transitions: Vec<Option<u32>>,
}

/// What one satellite can do with silent steps and one signature.
struct Expansion {
    /// None of them follows from an earlier one by silent steps.
    successors: Vec<u32>,
    final_blocks: BTreeSet<usize>,
}

struct Model<'a> {
    forge: &'a Forge,
    shape: &'a Shape,
    blocks: Vec<TestBlock>,
    max_rank: u16,
    states: Vec<LocalState>,
    state_indexes: HashMap<(Hash, History), u32>,
    /// The first state with each history.
    history_indexes: HashMap<History, u32>,
    actions: Vec<Action>,
    /// The actions that are possible, by the histories of the three satellites and the view.
    enabled_actions: HashMap<([u32; 3], u16), Rc<[u32]>>,
    /// By state and possible actions.
    expansions: HashMap<(u32, Rc<[u32]>), Rc<Expansion>>,
}

impl<'a> Model<'a> {
    fn new(forge: &'a Forge, shape: &'a Shape) -> Self {
        let mut blocks = vec![forge.get_genesis_block()];
        for (&(parent, rank), center_index) in shape.iter().zip(0..) {
            blocks.push(forge.build_child(&blocks[parent], rank, center_index));
        }
        Self {
            forge,
            shape,
            blocks,
            max_rank: shape.iter().map(|block| block.1).max().unwrap(),
            states: Vec::new(),
            state_indexes: HashMap::new(),
            history_indexes: HashMap::new(),
            actions: Vec::new(),
            enabled_actions: HashMap::new(),
            expansions: HashMap::new(),
        }
    }

    fn list_ancestry(&self, block: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(block), |&block| block.checked_sub(1).map(|index| self.shape[index].0))
    }

    fn find_block(&self, id: BlockId) -> usize {
        self.blocks.iter().position(|block| block.get_id() == id).unwrap()
    }

    fn intern_state(&mut self, mut replica: Replica, disk: Option<Arc<DurableState>>, mut history: History) -> u32 {
        let disk = replica.take_durable_state().or(disk);
        for phase in [Phase::Prepare, Phase::Commit] {
            if let Some(vote) = find_own_vote(&replica, phase) {
                let ancestry = self.list_ancestry(self.find_block(vote));
                let blocks = ancestry.filter(|&block| self.blocks[block].header.view == vote.view);
                history.supported_blocks[phase as usize] |= blocks.map(|block| 1 << block).sum::<u32>();
            }
        }
        history.reports.extend(find_own_report(&replica).map(|report| (report.view.rank, report.lock)));
        let mut messages = list_messages(&replica);
        // Which valid justification a block arrived with has no effect on later steps.
        for message in &mut messages {
            if let Message::Block(signed) = message {
                std::sync::Arc::make_mut(signed).block.justification = None;
            }
        }
        let restarted = disk.clone().map(|disk| self.forge.start_voter(StoredState::Restored(disk)).get_status());
        let key = (codec::hash_value("model", &(messages, format!("{restarted:?}"))), history.clone());
        let final_block = self.find_block(replica.get_snapshot().head.header.compute_id());
        *self.state_indexes.entry(key).or_insert_with(|| {
            let history_index = *self.history_indexes.entry(history.clone()).or_insert(self.states.len() as u32);
            self.states.push(LocalState {
                replica,
                disk,
                history,
                history_index,
                final_block,
                transitions: Vec::new(),
            });
            self.states.len() as u32 - 1
        })
    }

    fn apply_action(&mut self, state_index: u32, action_index: u32) -> u32 {
        if let Some(&Some(next)) = self.states[state_index as usize].transitions.get(action_index as usize) {
            return next;
        }
        let (forge, state) = (self.forge, &self.states[state_index as usize]);
        let mut replica = state.replica.clone();
        match &self.actions[action_index as usize] {
            Action::Restart => {
                replica = forge.start_voter(state.disk.clone().map_or(StoredState::Provisioned, StoredState::Restored));
            }
            Action::EnterView(rank) => deliver(&mut replica, forge.certify_view(*rank, &SIGNERS)),
            Action::Propose { block, justification } => {
                let (parent, rank) = self.shape[block - 1];
                let justification = justification.as_ref().map(|(signer_count, locks)| {
                    forge.justify_base(&self.blocks[parent], &SIGNERS[..*signer_count], rank, locks)
                });
                deliver(&mut replica, forge.sign_block(&self.blocks[*block], justification));
            }
            Action::Certify { phase, block, signer_count } => {
                let (block, signers) = (&self.blocks[*block], &SIGNERS[..*signer_count]);
                let message = match phase {
                    Phase::Prepare => forge.create_certificate(*phase, block, signers),
                    Phase::Commit => forge.create_jump(block, signers),
                };
                deliver(&mut replica, message);
            }
        }
        // A refused message leads back to the interned state, which has not kept it for later.
        let next = self.intern_state(replica, state.disk.clone(), state.history.clone());
        let transitions = &mut self.states[state_index as usize].transitions;
        transitions.resize(self.actions.len(), None);
        transitions[action_index as usize] = Some(next);
        next
    }

    fn list_actions(&self, histories: [&History; 3], current_rank: u16) -> Vec<Action> {
        let count_signers = |phase: Phase, block: usize| {
            let honest = histories.iter().filter(|history| history.supported_blocks[phase as usize] >> block & 1 == 1);
            (honest.count() + 1).min(SIGNERS.len())
        };
        let mut actions = vec![Action::Restart];
        for (&(parent, rank), block) in self.shape.iter().zip(1..).filter(|(block, _)| block.1 <= current_rank) {
            actions.push(Action::Propose { block, justification: None });
            for phase in [Phase::Prepare, Phase::Commit] {
                actions.push(Action::Certify { phase, block, signer_count: count_signers(phase, block) });
            }
            // The Byzantine satellite reports genesis. The lowest honest reports are the easiest to satisfy.
            let find_lowest =
                |history: &History| history.reports.iter().find(|report| report.0 == rank).map(|report| report.1);
            let mut locks: Vec<_> =
                histories.into_iter().filter_map(find_lowest).chain([Position::default()]).collect();
            locks.sort();
            for count in 1..=locks.len().min(SIGNERS.len()) {
                let justification = Some((count_signers(Phase::Prepare, parent), locks[..count].to_vec()));
                actions.push(Action::Propose { block, justification });
            }
        }
        actions
    }

    fn intern_action(&mut self, action: Action) -> u32 {
        let index = self.actions.iter().position(|known| *known == action).unwrap_or_else(|| {
            self.actions.push(action);
            self.actions.len() - 1
        });
        index as u32
    }

    fn get_enabled_actions(&mut self, global: [u32; 3], rank: u16) -> Rc<[u32]> {
        let key = (global.map(|index| self.states[index as usize].history_index), rank);
        if !self.enabled_actions.contains_key(&key) {
            let actions = self.list_actions(global.map(|index| &self.states[index as usize].history), rank);
            let actions = actions.into_iter().map(|action| self.intern_action(action)).collect();
            self.enabled_actions.insert(key, actions);
        }
        Rc::clone(&self.enabled_actions[&key])
    }

    /// Returns the states that silent steps reach from `start`, and those one signature further, nearest first.
    fn list_reachable_states(&mut self, start: u32, actions: &[u32]) -> (Vec<u32>, Vec<u32>) {
        let (mut silent, mut signed, mut seen) = (vec![start], Vec::new(), HashSet::from([start]));
        let mut index = 0;
        while let Some(&state) = silent.get(index) {
            index += 1;
            for &action in actions {
                let next = self.apply_action(state, action);
                let is_silent = self.states[next as usize].history_index == self.states[start as usize].history_index;
                if next != state && seen.insert(next) {
                    if is_silent { silent.push(next) } else { signed.push(next) }
                }
            }
        }
        (silent, signed)
    }

    fn expand_state(&mut self, state: u32, actions: &Rc<[u32]>) -> Rc<Expansion> {
        let key = (state, Rc::clone(actions));
        if !self.expansions.contains_key(&key) {
            let (silent, mut successors) = self.list_reachable_states(state, actions);
            let mut covered = HashSet::new();
            successors.retain(|&successor| {
                let is_new = !covered.contains(&successor);
                if is_new {
                    covered.extend(self.list_reachable_states(successor, actions).0);
                }
                is_new
            });
            let final_blocks = silent.iter().map(|&state| self.states[state as usize].final_block).collect();
            self.expansions.insert(key.clone(), Rc::new(Expansion { successors, final_blocks }));
        }
        Rc::clone(&self.expansions[&key])
    }

    /// Returns the number of global states, and the blocks that can become final in any of them.
    fn explore_states(&mut self) -> (usize, BTreeSet<usize>) {
        let initial = self.intern_state(self.forge.start_voter(StoredState::Provisioned), None, History::default());
        let (mut visited, mut state_count) = (BTreeSet::from([[initial; 3]]), 0);
        for rank in 1..=self.max_rank {
            let action = self.intern_action(Action::EnterView(rank));
            let enter_view = |global: [u32; 3]| sort_states(global.map(|index| self.apply_action(index, action)));
            visited = visited.into_iter().map(enter_view).collect();
            let mut stack: Vec<_> = visited.iter().copied().collect();
            while let Some(global) = stack.pop() {
                let actions = self.get_enabled_actions(global, rank);
                let expansions = global.map(|state| self.expand_state(state, &actions));
                self.check_finality(global, &expansions);
                for (index, expansion) in expansions.iter().enumerate() {
                    for &successor in &expansion.successors {
                        let mut next = global;
                        next[index] = successor;
                        stack.extend(Some(sort_states(next)).filter(|next| visited.insert(*next)));
                    }
                }
            }
            state_count += visited.len();
        }
        (state_count, self.states.iter().map(|state| state.final_block).collect())
    }

    /// A block's index is greater than those of its ancestors.
    fn check_finality(&self, global: [u32; 3], expansions: &[Rc<Expansion>; 3]) {
        let final_blocks = || expansions.iter().flat_map(|expansion| &expansion.final_blocks).copied();
        let highest = final_blocks().max().unwrap();
        for block in final_blocks() {
            assert!(
                self.list_ancestry(highest).any(|ancestor| ancestor == block),
                "blocks {block} and {highest} of shape {:?} conflict and can both be final; histories: {:?}",
                self.shape,
                global.map(|index| &self.states[index as usize].history),
            );
        }
    }
}

fn sort_states(mut global: [u32; 3]) -> [u32; 3] {
    global.sort_unstable();
    global
}

/// Lists the trees of `block_count` blocks that have a fork, once per isomorphism class. Ranks may decrease along a
/// chain, which a replica must refuse; [`Forge`] cannot execute such a block, so `rules.rs` tests that instead.
fn list_shapes(block_count: usize, max_rank: u16) -> Vec<Shape> {
    fn describe_subtree(shape: &Shape, block: usize) -> String {
        let children = shape.iter().zip(1..).filter(|(child, _)| child.0 == block);
        let mut children: Vec<_> =
            children.map(|(child, index)| format!("{}({})", child.1, describe_subtree(shape, index))).collect();
        children.sort();
        children.concat()
    }
    let mut shapes = vec![Shape::new()];
    for count in 0..block_count {
        let mut seen = HashSet::new();
        let extend_shape = |shape: &Shape| {
            let get_rank = |parent: usize| parent.checked_sub(1).map_or(1, |index| shape[index].1);
            let blocks = (0..=count).flat_map(|parent| (get_rank(parent)..=max_rank).map(move |rank| (parent, rank)));
            blocks.map(|block| [&shape[..], &[block]].concat()).collect::<Vec<_>>()
        };
        shapes = shapes.iter().flat_map(extend_shape).filter(|shape| seen.insert(describe_subtree(shape, 0))).collect();
    }
    // A view without a block only adds states that an adjacent view also has.
    let has_gap =
        |shape: &Shape| shape.iter().any(|block| block.1 > 1 && shape.iter().all(|other| other.1 != block.1 - 1));
    shapes.retain(|shape| shape.iter().enumerate().any(|(index, block)| block.0 != index) && !has_gap(shape));
    shapes
}

fn check_model(lock_rule: LockRule, block_count: usize, max_rank: u16) {
    let (forge, shapes) = (Forge::create_small(lock_rule), list_shapes(block_count, max_rank));
    let state_counts = crate::network::map_in_parallel(&shapes, |shape| {
        let (state_count, final_blocks) = Model::new(&forge, shape).explore_states();
        assert_eq!(final_blocks.len(), block_count + 1, "some block of shape {shape:?} is final in no execution");
        state_count
    });
    let state_count: usize = state_counts.iter().sum();
    println!("{lock_rule:?}: {} trees of {block_count} blocks in {max_rank} views, {state_count} states", shapes.len());
}

#[test]
fn find_no_conflict_in_three_blocks_under_reports() {
    check_model(LockRule::Reports, 3, 3);
}

#[test]
fn find_no_conflict_in_three_blocks_under_unlock() {
    check_model(LockRule::Unlock, 3, 3);
}

#[test]
#[ignore = "takes 30 CPU-minutes; run after a change to the rules"]
fn find_no_conflict_in_four_blocks() {
    check_model(LockRule::Unlock, 4, 4);
    check_model(LockRule::Reports, 4, 4);
}
