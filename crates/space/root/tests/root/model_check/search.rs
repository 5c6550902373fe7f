//! The search over the global states of one tree.
//!
//! The satellites that keep their disks differ only in their keys, so one automaton stands for each of them, and a
//! global state is a sorted triple. Three reductions keep the search small. They rest on the facts that satellites
//! influence each other only through signatures, and that a signature, once made, stays available.
//!
//! - The satellites enter each view together. A vote in one view depends only on votes from that view and earlier
//!   ones, so the steps of any execution can be sorted by view. Trees with a wipe or a new epoch are searched without
//!   this reduction.
//! - A *silent* step, which signs nothing new, is postponed until it enables a signature of the same satellite. Blocks
//!   and certificates of a view can still be delivered in later ones.
//! - One *group* holds all states that a satellite can be in after a sequence of signatures (the
//!   powerset construction). To check resumption from every state, each group has one state.

use super::{
    REJOIN_KINDS,
    automaton::{Action, Automaton, LocalState},
    readmission::{ReadmittedRoot, list_readmitted_roots},
    resumption::resume_root,
    root_finality::FinalityCheck,
    tree::*,
};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    rc::Rc,
};

/// Bounds the memory of one tree's search.
const MAX_GLOBAL_STATE_COUNT: usize = 5_000_000;

/// The index of each satellite's group.
type GlobalState = [u32; 3];

/// Resumption runs the whole fleet from every state, and takes most of the time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Properties {
    Safety,
    /// Checks resumption from one state for each combination of the three satellites' signatures.
    SafetyAndSampledResumption,
    SafetyAndResumption,
    /// Checks a readmission from every state.
    SafetyAndReadmission,
}

#[derive(Debug, Default)]
pub struct Coverage {
    pub state_count: usize,
    pub resumption_count: usize,
    /// The resumptions that needed a second view.
    pub failed_view_count: usize,
    pub readmission_count: usize,
    /// The readmissions whose base the intact satellite refused.
    pub second_draft_count: usize,
    pub witnessed_tree_count: usize,
    pub ruled_tree_count: usize,
}

impl Coverage {
    pub fn add_coverage(self, other: Self) -> Self {
        Self {
            state_count: self.state_count + other.state_count,
            resumption_count: self.resumption_count + other.resumption_count,
            failed_view_count: self.failed_view_count + other.failed_view_count,
            readmission_count: self.readmission_count + other.readmission_count,
            second_draft_count: self.second_draft_count + other.second_draft_count,
            witnessed_tree_count: self.witnessed_tree_count + other.witnessed_tree_count,
            ruled_tree_count: self.ruled_tree_count + other.ruled_tree_count,
        }
    }
}

/// Gives each distinct set of states or actions an index.
#[derive(Default)]
struct SetTable {
    sets: Vec<Rc<[u32]>>,
    indexes: HashMap<Rc<[u32]>, u32>,
}

impl SetTable {
    fn intern_set(&mut self, members: impl IntoIterator<Item = u32>) -> u32 {
        let set: Rc<[u32]> = BTreeSet::from_iter(members).into_iter().collect();
        *self.indexes.entry(Rc::clone(&set)).or_insert_with(|| {
            self.sets.push(set);
            self.sets.len() as u32 - 1
        })
    }

    fn get_set(&self, index: u32) -> Rc<[u32]> {
        Rc::clone(&self.sets[index as usize])
    }
}

/// What one satellite can do with silent steps and one signature.
struct Expansion {
    /// The group that stands for the expanded one in a global state.
    representative: u32,
    successors: Vec<u32>,
    final_blocks: BTreeSet<usize>,
}

pub struct Model<'a> {
    tree: &'a ModelTree<'a>,
    properties: Properties,
    automaton: Automaton<'a>,
    groups: SetTable,
    action_sets: SetTable,
    /// The set of possible actions, by the histories of the three satellites and the view.
    enabled_actions: HashMap<([u32; 3], u16), u32>,
    /// The expansions, by group and set of possible actions.
    expansions: HashMap<(u32, u32), Rc<Expansion>>,
    resumed_states: HashSet<GlobalState>,
    resumption_count: usize,
    failed_view_count: usize,
    /// By the state of the intact satellite, if there is one.
    readmitted_roots: HashMap<Option<u32>, Vec<ReadmittedRoot>>,
    finality_check: FinalityCheck<'a>,
}

impl<'a> Model<'a> {
    pub fn new(tree: &'a ModelTree<'a>, properties: Properties) -> Self {
        // They multiply the states by about ten.
        let has_optional_actions = tree.has_witness_votes()
            && tree.shape.0.len() <= 2
            && matches!(properties, Properties::Safety | Properties::SafetyAndSampledResumption);
        Self {
            tree,
            properties,
            automaton: Automaton::new(tree, has_optional_actions),
            groups: SetTable::default(),
            action_sets: SetTable::default(),
            enabled_actions: HashMap::new(),
            expansions: HashMap::new(),
            resumed_states: HashSet::new(),
            resumption_count: 0,
            failed_view_count: 0,
            readmitted_roots: HashMap::new(),
            finality_check: FinalityCheck::new(tree),
        }
    }

    /// Panics if a reachable state violates safety or resumption.
    pub fn explore_states(mut self) -> Coverage {
        let shape = &self.tree.shape;
        let last_node = if shape.has_any_kind(REJOIN_KINDS) { WIPED_SATELLITE } else { INTACT_SATELLITE };
        let initial = [INTACT_SATELLITE, INTACT_SATELLITE, last_node]
            .map(|node| self.groups.intern_set([self.automaton.intern_initial_state(node)]));
        let max_view_number = shape.get_max_view_number();
        let mut states = BTreeSet::from([initial]);
        let mut state_count = 0;
        if shape.has_joint_view_changes() {
            for view_number in 1..=max_view_number {
                let starts =
                    states.into_iter().map(|global| global.map(|group| self.enter_view(group, view_number))).collect();
                states = self.visit_states(starts, view_number);
                state_count += states.len();
            }
        } else {
            state_count = self.visit_states(vec![initial], max_view_number).len();
        }
        let final_blocks = BTreeSet::from_iter(self.automaton.states.iter().map(|state| state.final_block));
        assert_eq!(final_blocks.len(), self.tree.blocks.len(), "some block of {shape:?} is final in no execution");
        let readmitted_roots = self.readmitted_roots.values().flatten();
        Coverage {
            state_count,
            readmission_count: readmitted_roots.clone().count(),
            second_draft_count: readmitted_roots.filter(|root| root.needs_second_draft()).count(),
            resumption_count: self.resumption_count,
            failed_view_count: self.failed_view_count,
            witnessed_tree_count: self.finality_check.has_witnessed_anchor.into(),
            ruled_tree_count: self.finality_check.has_ruling().into(),
        }
    }

    fn enter_view(&mut self, group: u32, view_number: u16) -> u32 {
        let action = self.automaton.intern_action(Action::EnterView { committee_epoch: 0, view_number });
        let states = self.groups.get_set(group);
        self.groups.intern_set(states.iter().map(|&state| self.automaton.apply_action(state, action)))
    }

    /// Checks and returns the states that are reachable from those of `stack` with the blocks up to `view_number`.
    fn visit_states(&mut self, mut stack: Vec<GlobalState>, view_number: u16) -> BTreeSet<GlobalState> {
        let mut visited = BTreeSet::new();
        while let Some(global) = stack.pop() {
            let actions = self.get_enabled_actions(global, view_number);
            let mut expansions = global.map(|group| self.expand_group(group, actions));
            expansions.sort_by_key(|expansion| expansion.representative);
            let global = expansions.each_ref().map(|expansion| expansion.representative);
            let is_new = visited.insert(global);
            if !is_new {
                continue;
            }
            let shape = &self.tree.shape;
            assert!(visited.len() <= MAX_GLOBAL_STATE_COUNT, "shape {shape:?} exceeds {MAX_GLOBAL_STATE_COUNT} states");
            self.check_finality(global, &expansions);
            self.check_root_finality(global);
            self.check_resumption(global);
            self.check_readmission(global);
            for (index, expansion) in expansions.iter().enumerate() {
                for &successor in &expansion.successors {
                    let mut next = global;
                    next[index] = successor;
                    stack.push(next);
                }
            }
        }
        visited
    }

    /// Returns a state of each group. All states of a group have the same history.
    fn get_states(&self, global: GlobalState) -> [&LocalState; 3] {
        global.map(|group| self.automaton.get_state(self.groups.get_set(group)[0]))
    }

    fn get_enabled_actions(&mut self, global: GlobalState, view_number: u16) -> u32 {
        let key = (self.get_states(global).map(|state| state.history_index), view_number);
        if let Some(&actions) = self.enabled_actions.get(&key) {
            return actions;
        }
        let actions = self.automaton.list_actions(self.get_states(global).map(|state| &state.history), view_number);
        let actions =
            self.action_sets.intern_set(actions.into_iter().map(|action| self.automaton.intern_action(action)));
        self.enabled_actions.insert(key, actions);
        actions
    }

    fn expand_group(&mut self, group: u32, action_set: u32) -> Rc<Expansion> {
        if let Some(expansion) = self.expansions.get(&(group, action_set)) {
            return Rc::clone(expansion);
        }
        let actions = self.action_sets.get_set(action_set);
        let (silent_states, signed_states) =
            self.automaton.list_reachable_states(&self.groups.get_set(group), &actions);
        let find_final_block = |&state: &u32| self.tree.find_chain_block(self.automaton.get_state(state).final_block);
        let final_blocks = silent_states.iter().map(find_final_block).collect();
        let (representative, successors) = match self.properties {
            Properties::Safety | Properties::SafetyAndSampledResumption | Properties::SafetyAndReadmission => {
                (self.groups.intern_set(silent_states), self.group_by_history(signed_states))
            }
            Properties::SafetyAndResumption => (group, self.select_earliest_states(signed_states, &actions)),
        };
        let expansion = Rc::new(Expansion { representative, successors, final_blocks });
        self.expansions.insert((group, action_set), Rc::clone(&expansion));
        expansion
    }

    fn group_by_history(&mut self, states: Vec<u32>) -> Vec<u32> {
        let mut groups: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        for state in states {
            groups.entry(self.automaton.get_state(state).history_index).or_default().push(state);
        }
        groups.into_values().map(|states| self.groups.intern_set(states)).collect()
    }

    /// Returns a group for each of `states` that no earlier one reaches by silent steps.
    fn select_earliest_states(&mut self, states: Vec<u32>, actions: &[u32]) -> Vec<u32> {
        let mut covered = HashSet::new();
        let mut groups = Vec::new();
        for state in states {
            if !covered.contains(&state) {
                covered.extend(self.automaton.list_reachable_states(&[state], actions).0);
                groups.push(self.groups.intern_set([state]));
            }
        }
        groups
    }

    fn check_resumption(&mut self, global: GlobalState) {
        let mut key = match self.properties {
            Properties::Safety | Properties::SafetyAndReadmission => return,
            Properties::SafetyAndSampledResumption => self.get_states(global).map(|state| state.history_index),
            Properties::SafetyAndResumption => global,
        };
        key.sort_unstable();
        let is_new = self.resumed_states.insert(key);
        if !is_new {
            return;
        }
        let mut random = ChaCha8Rng::seed_from_u64(self.resumed_states.len() as u64);
        let states =
            global.map(|group| self.automaton.get_state(*self.groups.get_set(group).choose(&mut random).unwrap()));
        let histories = states.map(|state| &state.history);
        let report_cases: &[bool] = if self.automaton.has_optional_actions { &[false, true] } else { &[false] };
        for &has_false_report in report_cases {
            let describe_case = || {
                format!("shape {:?} and has_false_report {has_false_report}; histories: {histories:?}", self.tree.shape)
            };
            let replicas = states.iter().map(|state| (state.history.node, state.replica.clone())).collect();
            let resumed = resume_root(self.tree, replicas, has_false_report).unwrap_or_else(|statuses| {
                let initial_statuses = states.map(|state| state.replica.get_status());
                panic!(
                    "the root does not resume with {}; statuses before: {initial_statuses:?}; after: {statuses:?}",
                    describe_case()
                )
            });
            self.resumption_count += 1;
            self.failed_view_count += usize::from(resumed.has_failed_view);
            if let Err(violation) = self.finality_check.check_resumed_head(histories, &resumed.head) {
                panic!("{violation} with {}", describe_case());
            }
        }
    }

    fn check_readmission(&mut self, global: GlobalState) {
        if self.properties != Properties::SafetyAndReadmission {
            return;
        }
        let histories = global.map(|group| &self.automaton.get_state(self.groups.get_set(group)[0]).history);
        let intact_states = global.map(|group| self.groups.get_set(group)).concat();
        for intact_state in BTreeSet::from_iter(intact_states).into_iter().map(Some).chain([None]) {
            let intact = intact_state.map(|state| self.automaton.get_state(state));
            let entry = self.readmitted_roots.entry(intact_state);
            for root in entry.or_insert_with(|| list_readmitted_roots(self.tree, intact.map(|state| &state.replica))) {
                if let Err(violation) = root.check_histories(self.tree, &self.finality_check, histories) {
                    let intact = intact.map(|state| &state.history);
                    panic!(
                        "{violation} with shape {:?}; histories: {histories:?}; intact: {intact:?}",
                        self.tree.shape
                    );
                }
            }
        }
    }

    fn check_root_finality(&mut self, global: GlobalState) {
        let histories = global.map(|group| &self.automaton.get_state(self.groups.get_set(group)[0]).history);
        if let Err(violation) = self.finality_check.check_histories(histories) {
            panic!("{violation} with shape {:?}; histories: {histories:?}", self.tree.shape);
        }
    }

    /// A block's index is greater than those of its ancestors.
    fn check_finality(&self, global: GlobalState, expansions: &[Rc<Expansion>; 3]) {
        let final_blocks = || expansions.iter().flat_map(|expansion| &expansion.final_blocks).copied();
        let highest = final_blocks().max().unwrap();
        for block in final_blocks() {
            assert!(
                self.tree.shape.is_ancestor(block, highest),
                "blocks {block} and {highest} of shape {:?} conflict and can both be final; histories: {:?}",
                self.tree.shape,
                self.get_states(global).map(|state| &state.history),
            );
        }
    }
}
