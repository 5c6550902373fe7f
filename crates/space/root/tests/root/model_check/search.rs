//! The search over the global states of one tree.
//!
//! The satellites that keep their disks differ only in their keys, so one memoized automaton stands for each of them,
//! and a global state is a sorted triple of automaton states.
//!
//! Two reductions keep the search small. Both rest on the fact that a signature, once made, stays available.
//! - The satellites enter each view together. A step in one view depends only on signatures from that view and earlier
//!   ones, so the steps of any execution can be sorted by view. A wipe or a new epoch returns a satellite to the first
//!   view, so trees with either are searched without this reduction. Only they cover a release that reaches a
//!   satellite whose view is lower than that of the denials.
//! - A *silent* step, which signs nothing new, is postponed until it enables a signature of the same satellite. Blocks
//!   and certificates of a view can still be delivered in later ones.

use super::{COMMITTEE_KINDS, REJOIN_KINDS, resumption::check_resumption, shape::BlockKind, tree::*};
use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    rc::Rc,
    sync::Arc,
};

/// These bound the memory of one tree's search to about 2 GB.
const MAX_LOCAL_STATE_COUNT: usize = 100_000;
const MAX_GLOBAL_STATE_COUNT: usize = 5_000_000;

#[derive(Debug, Clone, PartialEq, Eq)]
enum Action {
    EnterView {
        committee_epoch: u32,
        view_number: u16,
    },
    Restart,
    /// Has an effect only on [`WIPED_SATELLITE`], and only once.
    Wipe,
    /// A justification is the signer count of the parent's certificate, and reports with their signers.
    Propose {
        block: usize,
        justification: Option<(usize, Vec<(Report, NodeId)>)>,
    },
    Certify {
        block: usize,
        signer_count: usize,
    },
    /// Presents votes of any phase as a proof of finality.
    Finalize {
        phase: Phase,
        block: usize,
        signer_count: usize,
    },
    Endorse {
        block: usize,
    },
    Release {
        block: usize,
        signer_count: usize,
    },
}

/// Everything that one satellite has ever signed.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct History {
    node: NodeId,
    /// Per phase, a bit for each block that a vote counts for.
    supported_blocks: [u32; 3],
    denied_blocks: u32,
    reports: BTreeSet<Report>,
    is_wiped: bool,
}

/// Resumption runs the whole fleet from every state, and takes most of the time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Properties {
    Safety,
    SafetyAndResumption,
}

pub struct Coverage {
    pub state_count: usize,
    pub resumption_count: usize,
    pub has_fast_head: bool,
    /// The blocks that are the final head in some state.
    pub final_blocks: BTreeSet<usize>,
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

pub struct Model<'a> {
    tree: &'a ModelTree<'a>,
    properties: Properties,
    states: Vec<LocalState>,
    state_indexes: BTreeMap<(Hash, History), u32>,
    /// The first state with each history.
    history_indexes: BTreeMap<History, u32>,
    actions: Vec<Action>,
    /// The actions that are possible, by the histories of the three satellites and the view.
    enabled_actions: HashMap<([u32; 3], u16), Rc<[u32]>>,
    /// By state and possible actions.
    expansions: HashMap<(u32, Rc<[u32]>), Rc<Expansion>>,
    resumed_states: HashSet<[u32; 3]>,
    /// The status after a restart, by the hash of the disk.
    restart_statuses: HashMap<Hash, Status>,
}

impl<'a> Model<'a> {
    pub fn new(tree: &'a ModelTree<'a>, properties: Properties) -> Self {
        Self {
            tree,
            properties,
            states: Vec::new(),
            state_indexes: BTreeMap::new(),
            history_indexes: BTreeMap::new(),
            actions: Vec::new(),
            enabled_actions: HashMap::new(),
            expansions: HashMap::new(),
            resumed_states: HashSet::new(),
            restart_statuses: HashMap::new(),
        }
    }

    /// Panics if a reachable state violates safety or resumption.
    pub fn explore_states(mut self) -> Coverage {
        let shape = &self.tree.shape;
        let last_node = if shape.has_any_kind(REJOIN_KINDS) { WIPED_SATELLITE } else { INTACT_SATELLITE };
        let initial = [INTACT_SATELLITE, INTACT_SATELLITE, last_node].map(|node| self.intern_initial_state(node));
        let max_view_number = shape.0.iter().map(|spec| spec.view_number).max().unwrap();
        let (mut visited, mut state_count) = (BTreeSet::from([initial]), 0);
        if self.has_joint_view_changes() {
            for view_number in 1..=max_view_number {
                let action = self.intern_action(Action::EnterView { committee_epoch: 0, view_number });
                let enter_view = |global: [u32; 3]| sort_states(global.map(|index| self.apply_action(index, action)));
                visited = visited.into_iter().map(enter_view).collect();
                self.visit_successors(&mut visited, view_number);
                state_count += visited.len();
            }
        } else {
            self.visit_successors(&mut visited, max_view_number);
            state_count = visited.len();
        }
        let final_blocks = self.states.iter().map(|state| state.final_block).collect();
        let mut certificates = self.states.iter().flat_map(|state| &state.replica.get_snapshot().head.certificate);
        let has_fast_head = certificates.any(|certificate| certificate.phase == Phase::Fast);
        Coverage { state_count, resumption_count: self.resumed_states.len(), has_fast_head, final_blocks }
    }

    fn has_joint_view_changes(&self) -> bool {
        !self.tree.shape.has_any_kind(REJOIN_KINDS) && !self.tree.shape.has_any_kind(COMMITTEE_KINDS)
    }

    /// Checks the states that are reachable from `visited` with the blocks up to `view_number`, and adds them to `visited`.
    fn visit_successors(&mut self, visited: &mut BTreeSet<[u32; 3]>, view_number: u16) {
        let mut stack: Vec<_> = visited.iter().copied().collect();
        while let Some(global) = stack.pop() {
            assert!(
                visited.len() <= MAX_GLOBAL_STATE_COUNT && self.states.len() <= MAX_LOCAL_STATE_COUNT,
                "shape {:?} exceeds the limit with {} global and {} local states",
                self.tree.shape,
                visited.len(),
                self.states.len()
            );
            let actions = self.get_enabled_actions(global, view_number);
            let expansions = global.map(|state| self.expand_state(state, &actions));
            self.check_finality(global, &expansions);
            self.check_resumption(global);
            for (index, expansion) in expansions.iter().enumerate() {
                for next in expansion.successors.iter().map(|&state| replace_state(global, index, state)) {
                    if visited.insert(next) {
                        stack.push(next);
                    }
                }
            }
        }
    }

    fn intern_initial_state(&mut self, node: NodeId) -> u32 {
        let history = History {
            node,
            supported_blocks: Default::default(),
            denied_blocks: 0,
            reports: BTreeSet::new(),
            is_wiped: false,
        };
        self.intern_state(self.tree.forge.start_node(node, StoredState::Provisioned), None, history)
    }

    fn intern_state(&mut self, mut replica: Replica, disk: Option<Arc<DurableState>>, mut history: History) -> u32 {
        let (tree, disk) = (self.tree, replica.take_durable_state().or(disk));
        for phase in Phase::ALL {
            // The adversary delivers no single votes, so every vote is the replica's own.
            for vote in replica.list_newest_votes(phase).map(|vote| vote.statement.block) {
                let ancestry = tree.shape.list_ancestry(tree.find_block(vote));
                let blocks = ancestry.filter(|&block| {
                    let header = &tree.blocks[block].header;
                    (header.committee_epoch, header.view) == (vote.committee_epoch, vote.view)
                });
                history.supported_blocks[phase as usize] |= blocks.map(|block| 1 << block).sum::<u32>();
            }
        }
        let mut messages = list_messages(&replica);
        for message in &mut messages {
            match message {
                // Which valid justification a block arrived with has no effect on later steps.
                Message::Block(signed) => Arc::make_mut(signed).block.justification = None,
                Message::Reports(reports) => history.reports.extend(reports.iter().map(|signed| signed.report)),
                Message::Denials(denials) => history.denied_blocks |= 1 << tree.find_block(denials.block),
                _ => {}
            }
        }
        let restart_replica = |disk: Arc<DurableState>| {
            let entry = self.restart_statuses.entry(Hash::compute(&codec::encode(&disk)));
            entry
                .or_insert_with(|| tree.forge.start_node(history.node, StoredState::Restored(disk)).get_status())
                .clone()
        };
        let Status { standing, fast_lock_height, .. } = replica.get_status();
        let statuses = format!("{standing:?} {fast_lock_height} {:?}", disk.clone().map(restart_replica));
        let key = (Hash::compute(&codec::encode(&(messages, statuses))), history.clone());
        let final_block = tree.find_block(replica.get_snapshot().head.header.compute_id());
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
        let (tree, state) = (self.tree, &self.states[state_index as usize]);
        let (mut replica, mut disk, mut history) = (state.replica.clone(), state.disk.clone(), state.history.clone());
        let node = history.node;
        match self.actions[action_index as usize].clone() {
            Action::Restart => {
                replica =
                    tree.forge.start_node(node, disk.clone().map_or(StoredState::Provisioned, StoredState::Restored));
            }
            Action::Wipe if node == WIPED_SATELLITE && !history.is_wiped => {
                (replica, disk, history.is_wiped) = (tree.forge.start_node(node, StoredState::Lost), None, true);
            }
            Action::Wipe => {}
            Action::EnterView { committee_epoch, view_number } => {
                deliver(&mut replica, tree.certify_view(committee_epoch, tree.get_view(view_number)))
            }
            Action::Propose { block, justification } => {
                let justification = justification.map(|(signer_count, reports)| {
                    self.create_justification(tree.shape.0[block - 1].parent, node, signer_count, &reports)
                });
                deliver(&mut replica, tree.forge.sign_block(&tree.blocks[block], justification));
            }
            Action::Certify { block, signer_count } => {
                let certificate = tree.certify_block(Phase::Prepare, block, node, signer_count);
                deliver(&mut replica, Message::Certificate(Arc::new(certificate)));
            }
            Action::Finalize { phase, block, signer_count } => {
                deliver(&mut replica, tree.create_jump(phase, block, node, signer_count))
            }
            Action::Endorse { block } => deliver(&mut replica, tree.forge.endorse_block(&tree.blocks[block])),
            Action::Release { block, signer_count } => {
                deliver(&mut replica, tree.release_block(block, node, signer_count))
            }
        }
        // A refused message leads back to the interned state, which has not kept it for later.
        let next = self.intern_state(replica, disk, history);
        let transitions = &mut self.states[state_index as usize].transitions;
        transitions.resize(self.actions.len(), None);
        transitions[action_index as usize] = Some(next);
        next
    }

    /// The report of [`WIPED_SATELLITE`] keeps its signer, because it names an incarnation.
    fn create_justification(
        &self,
        base: usize,
        receiver: NodeId,
        signer_count: usize,
        reports: &[(Report, NodeId)],
    ) -> Justification {
        let mut aliases = list_other_satellites(WIPED_SATELLITE);
        let mut signed_reports = Vec::new();
        for &(report, node) in reports {
            let signer = if node == WIPED_SATELLITE { node } else { aliases.next().unwrap() };
            let signature = self.tree.sign_statement(report.committee_epoch, signer, &report);
            signed_reports.push(SignedReport { report, signer, signature });
        }
        signed_reports.sort_by_key(|signed| signed.signer);
        let is_epoch_base = base == 0 || self.tree.blocks[base].header.committee_epoch != reports[0].0.committee_epoch;
        let certificate =
            (!is_epoch_base).then(|| self.tree.certify_block(Phase::Prepare, base, receiver, signer_count));
        Justification::aggregate(&self.tree.forge.fleet.context, certificate, &signed_reports).unwrap()
    }

    fn list_actions(&self, histories: [&History; 3], current_view_number: u16) -> Vec<Action> {
        let count_signers = |phase: Phase, block: usize| {
            let honest = histories.iter().filter(|history| history.supported_blocks[phase as usize] >> block & 1 == 1);
            honest.count() + 1
        };
        let count_preparers = |block| count_signers(Phase::Prepare, block).min(QUORUM_SIZE);
        let committee = self.tree.get_committee();
        let (shape, is_wiped) = (&self.tree.shape, histories.iter().any(|history| history.is_wiped));
        let mut actions = vec![Action::Restart, Action::Wipe];
        for (spec, block) in shape.0.iter().zip(1..).filter(|(spec, _)| spec.view_number <= current_view_number) {
            let BlockHeader { committee_epoch, view, .. } = self.tree.blocks[block].header;
            if !self.has_joint_view_changes() {
                actions.push(Action::EnterView { committee_epoch, view_number: spec.view_number });
            }
            if !is_wiped && shape.has_ancestor(block, BlockKind::Rejoin) {
                continue;
            }
            actions.push(Action::Propose { block, justification: None });
            actions.push(Action::Certify { block, signer_count: count_preparers(block) });
            let finalize_block = |phase, quorum_size: usize| Action::Finalize {
                phase,
                block,
                signer_count: count_signers(phase, block).min(quorum_size),
            };
            actions.push(finalize_block(Phase::Commit, QUORUM_SIZE));
            if let Some((fast_size, release_size)) =
                committee.get_certificate_size(Phase::Fast).zip(committee.get_release_size())
            {
                actions.extend([Phase::Fast, Phase::Prepare].map(|phase| finalize_block(phase, fast_size)));
                let denial_count = histories.iter().filter(|history| history.denied_blocks >> block & 1 == 1).count();
                actions.push(Action::Release { block, signer_count: release_size.min(denial_count + 1) });
                actions.push(Action::Endorse { block });
                continue;
            }
            // The Byzantine satellite reports genesis. The lowest honest reports are the easiest to satisfy, but which
            // incarnation of a wiped satellite counts is for the replica to decide.
            let byzantine_report = Report { committee_epoch, view, lock: Position::default(), incarnation: 0 };
            for incarnation in 0..=2 * u32::from(shape.has_any_kind(REJOIN_KINDS)) {
                let find_lowest = |history: &History| {
                    let report = history.reports.iter().find(|report| {
                        (report.committee_epoch, report.view) == (committee_epoch, view)
                            && (history.node != WIPED_SATELLITE || report.incarnation == incarnation)
                    });
                    Some((*report?, history.node))
                };
                let mut reports: Vec<_> = histories
                    .into_iter()
                    .filter_map(find_lowest)
                    .chain([(byzantine_report, INTACT_SATELLITE)])
                    .collect();
                reports.sort();
                for count in 1..=reports.len().min(QUORUM_SIZE) {
                    let justification = Some((count_preparers(spec.parent), reports[..count].to_vec()));
                    actions.push(Action::Propose { block, justification });
                }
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

    fn get_enabled_actions(&mut self, global: [u32; 3], view_number: u16) -> Rc<[u32]> {
        let key = (global.map(|index| self.states[index as usize].history_index), view_number);
        if !self.enabled_actions.contains_key(&key) {
            let actions = self.list_actions(global.map(|index| &self.states[index as usize].history), view_number);
            let actions: BTreeSet<_> = actions.into_iter().map(|action| self.intern_action(action)).collect();
            self.enabled_actions.insert(key, actions.into_iter().collect());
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
            let (silent_states, mut successors) = self.list_reachable_states(state, actions);
            let mut covered = HashSet::new();
            successors.retain(|&successor| {
                let is_new = !covered.contains(&successor);
                if is_new {
                    covered.extend(self.list_reachable_states(successor, actions).0);
                }
                is_new
            });
            let find_final_block = |&state: &u32| self.tree.find_chain_block(self.states[state as usize].final_block);
            let final_blocks = silent_states.iter().map(find_final_block).collect();
            self.expansions.insert(key.clone(), Rc::new(Expansion { successors, final_blocks }));
        }
        Rc::clone(&self.expansions[&key])
    }

    fn check_resumption(&mut self, global: [u32; 3]) {
        if self.properties == Properties::Safety || !self.resumed_states.insert(global) {
            return;
        }
        let states = global.map(|index| &self.states[index as usize]);
        let replicas = states.iter().map(|state| (state.history.node, state.replica.clone())).collect();
        if let Err(statuses) = check_resumption(self.tree, replicas) {
            panic!(
                "the root does not resume with shape {:?}; histories: {:?}; statuses before: {:?}; after: {statuses:?}",
                self.tree.shape,
                states.map(|state| &state.history),
                states.map(|state| state.replica.get_status()),
            );
        }
    }

    /// A block's index is greater than those of its ancestors.
    fn check_finality(&self, global: [u32; 3], expansions: &[Rc<Expansion>; 3]) {
        let final_blocks = || expansions.iter().flat_map(|expansion| &expansion.final_blocks).copied();
        let highest = final_blocks().max().unwrap();
        for block in final_blocks() {
            assert!(
                self.tree.shape.list_ancestry(highest).any(|ancestor| ancestor == block),
                "blocks {block} and {highest} of shape {:?} conflict and can both be final; histories: {:?}",
                self.tree.shape,
                global.map(|index| &self.states[index as usize].history),
            );
        }
    }
}

fn sort_states(mut global: [u32; 3]) -> [u32; 3] {
    global.sort_unstable();
    global
}

fn replace_state(mut global: [u32; 3], index: usize, state: u32) -> [u32; 3] {
    global[index] = state;
    sort_states(global)
}
