//! An exhaustive bounded model check of the real replica, for safety.
//!
//! Three honest replicas face one Byzantine member that leads every view. The adversary has more power than a real one:
//! it forges view certificates and every member's reports. It delivers any proposal and any certificate that the votes
//! so far allow, in any order; it delays each sync; and it restarts replicas, which lose their unsynced records.
//!
//! Replicas affect each other only through votes, and votes only accumulate. So the steps of a replica that produce no
//! new vote commute with all steps of the others, and need not be interleaved with them: a global state holds, for
//! each replica, its votes and the *set* of local states that can go with them. The three replicas differ only in
//! their index, so one transition table serves all. Both reductions are exact.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use orbital_bft::*;

use crate::scripted::*;
use crate::support::*;

const HONEST_COUNT: usize = 3;

/// One bit per element of [`Model::votes`].
type VoteSet = u64;
type StateIndex = u32;

struct Bounds {
    /// The index of each block's parent; `None` for genesis.
    block_parents: &'static [Option<usize>],
    view_count: u64,
    restart_count: u64,
    pipeline_depth: u64,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    EnterView(u64),
    Propose(usize),
    /// Needs a quorum for that element of [`Model::votes`].
    ShowCertificate(usize),
    Sync,
    Restart,
}

struct Model {
    bounds: Bounds,
    blocks: Vec<Block<Entries>>,
    /// Every possible vote, with the index of its block.
    votes: Vec<(Vote, usize)>,
    actions: Vec<Action>,
    states: Vec<ScriptedReplica>,
    state_indexes: HashMap<u64, StateIndex>,
    transitions: HashMap<(StateIndex, usize), (StateIndex, VoteSet)>,
    state_sets: Vec<Vec<StateIndex>>,
    state_set_indexes: HashMap<Vec<StateIndex>, usize>,
    /// (state set, own votes, certificates) to the state set that follows for each larger set of own votes.
    successors: HashMap<(usize, VoteSet, VoteSet), Vec<(VoteSet, usize)>>,
}

impl Model {
    fn new(bounds: Bounds) -> Self {
        let mut blocks: Vec<Block<Entries>> = Vec::new();
        for (entry, parent) in (0..).zip(bounds.block_parents) {
            blocks.push(create_block(parent.map_or(get_genesis_id(), |parent| blocks[parent].compute_id()), entry));
        }
        let views = (0..bounds.view_count).map(|round| 1 + 4 * round);
        let mut votes = Vec::new();
        for (view, phase) in views.clone().flat_map(|view| [(view, Phase::Prepare), (view, Phase::Commit)]) {
            votes.extend(blocks.iter().map(|block| Vote { phase, view, block: block.compute_id() }).zip(0..));
        }
        assert!(votes.len() <= VoteSet::BITS as usize);
        let actions = (views.map(Action::EnterView))
            .chain((0..blocks.len()).map(Action::Propose))
            .chain((0..votes.len()).map(Action::ShowCertificate))
            .chain([Action::Sync, Action::Restart])
            .collect();
        Self {
            bounds,
            blocks,
            votes,
            actions,
            states: Vec::new(),
            state_indexes: HashMap::new(),
            transitions: HashMap::new(),
            state_sets: Vec::new(),
            state_set_indexes: HashMap::new(),
            successors: HashMap::new(),
        }
    }

    fn list_ancestry(&self, block_index: usize) -> Vec<usize> {
        std::iter::successors(Some(block_index), |index| self.bounds.block_parents[*index]).collect()
    }

    fn intern_state(&mut self, state: ScriptedReplica) -> StateIndex {
        *self.state_indexes.entry(compute_fingerprint(&state)).or_insert_with(|| {
            self.states.push(state);
            self.states.len() as StateIndex - 1
        })
    }

    fn intern_state_set(&mut self, states: Vec<StateIndex>) -> usize {
        *self.state_set_indexes.entry(states).or_insert_with_key(|states| {
            self.state_sets.push(states.clone());
            self.state_sets.len() - 1
        })
    }

    /// Runs one action on the real replica, and returns the next state and the votes that it sent.
    fn apply_action(&mut self, state_index: StateIndex, action_index: usize) -> (StateIndex, VoteSet) {
        if let Some(transition) = self.transitions.get(&(state_index, action_index)) {
            return *transition;
        }
        let mut state = self.states[state_index as usize].clone();
        match self.actions[action_index] {
            Action::EnterView(view) => state.deliver_reports(view),
            Action::Propose(block_index) => state.deliver_proposal(&self.blocks[block_index]),
            Action::ShowCertificate(vote_index) => {
                let (vote, block_index) = self.votes[vote_index];
                let chain: Vec<_> =
                    self.list_ancestry(block_index).iter().rev().map(|index| &self.blocks[*index]).collect();
                state.deliver_certificate(LEADER, vote.phase, vote.view, &chain);
            }
            Action::Sync => state.sync_records(),
            Action::Restart if state.start_count <= self.bounds.restart_count => {
                state.restart();
                // The worst case: no peer reminds the replica of anything.
                state.deliver_reports(0);
            }
            Action::Restart => {}
        }
        if state.start_count > self.bounds.restart_count {
            state.clear_records();
        }
        let find_bit = |vote: &Vote| 1 << self.votes.iter().position(|(known, _)| known == vote).unwrap();
        let sent_votes = state.take_votes().iter().map(find_bit).fold(0, |set, bit| set | bit);
        let transition = (self.intern_state(state), sent_votes);
        self.transitions.insert((state_index, action_index), transition);
        transition
    }

    /// Explores all steps of one replica up to and including the next one that sends a new vote.
    fn list_successors(
        &mut self,
        set_index: usize,
        own_votes: VoteSet,
        certificates: VoteSet,
    ) -> Vec<(VoteSet, usize)> {
        if let Some(successors) = self.successors.get(&(set_index, own_votes, certificates)) {
            return successors.clone();
        }
        let mut queue = self.state_sets[set_index].clone();
        let mut visited: HashSet<_> = queue.iter().copied().collect();
        let mut targets: BTreeMap<VoteSet, BTreeSet<StateIndex>> = BTreeMap::new();
        while let Some(state_index) = queue.pop() {
            for action_index in 0..self.actions.len() {
                if matches!(self.actions[action_index], Action::ShowCertificate(bit) if certificates >> bit & 1 == 0) {
                    continue;
                }
                let (next_index, sent_votes) = self.apply_action(state_index, action_index);
                if sent_votes & !own_votes != 0 {
                    targets.entry(own_votes | sent_votes).or_default().insert(next_index);
                } else if visited.insert(next_index) {
                    queue.push(next_index);
                }
            }
        }
        let successors: Vec<_> =
            targets.into_iter().map(|(votes, states)| (votes, self.intern_state_set(Vec::from_iter(states)))).collect();
        self.successors.insert((set_index, own_votes, certificates), successors.clone());
        successors
    }

    fn list_votes(&self, set: VoteSet) -> Vec<(Vote, usize)> {
        self.votes.iter().enumerate().filter(|(bit, _)| set >> bit & 1 == 1).map(|(_, vote)| *vote).collect()
    }

    fn check_invariants(&self, own_votes: [VoteSet; HONEST_COUNT], certificates: VoteSet) {
        let format_votes =
            || own_votes.map(|set| self.list_votes(set).iter().map(|(vote, _)| format_vote(vote)).collect::<Vec<_>>());
        for votes in own_votes.map(|set| self.list_votes(set)) {
            let slots: HashSet<_> = votes.iter().map(|(vote, _)| (vote.phase, vote.view, vote.block.height)).collect();
            assert_eq!(slots.len(), votes.len(), "a replica signed a conflict: {:#?}", format_votes());
        }
        let commits = self.list_votes(certificates).into_iter().filter(|(vote, _)| vote.phase == Phase::Commit);
        if let Some((_, tip)) = commits.clone().max_by_key(|(vote, _)| vote.block.height) {
            let is_one_chain = commits.clone().all(|(_, index)| self.list_ancestry(tip).contains(&index));
            assert!(is_one_chain, "conflicting blocks can commit: {:#?}", format_votes());
        }
    }

    fn check_all_states(mut self) {
        let config = Config { pipeline_depth: self.bounds.pipeline_depth, ..Config::new(INSTANCE, 4, 1) };
        let quorum_size = config.get_quorum_size();
        let initial_state = self.intern_state(ScriptedReplica::start_voting(config));
        let initial = [(0, self.intern_state_set(vec![initial_state])); HONEST_COUNT];
        let mut visited = HashSet::from([initial]);
        let mut queue = std::collections::VecDeque::from([initial]);
        let mut reached_certificates = 0;
        while let Some(global_state) = queue.pop_front() {
            let own_votes = global_state.map(|(votes, _)| votes);
            // The Byzantine member signs everything.
            let has_quorum =
                |bit: &usize| 1 + own_votes.iter().filter(|set| *set >> bit & 1 == 1).count() >= quorum_size;
            let certificates = (0..self.votes.len()).filter(has_quorum).fold(0, |set, bit| set | 1 << bit);
            self.check_invariants(own_votes, certificates);
            reached_certificates |= certificates;
            for (replica_index, (votes, set_index)) in global_state.into_iter().enumerate() {
                for successor in self.list_successors(set_index, votes, certificates) {
                    let mut next_state = global_state;
                    next_state[replica_index] = successor;
                    next_state.sort_unstable();
                    if visited.insert(next_state) {
                        queue.push_back(next_state);
                    }
                }
            }
        }
        assert_eq!(self.list_votes(reached_certificates).len(), self.votes.len(), "some certificate is unreachable");
        let state_count = self.states.len();
        let transition_count = self.transitions.len();
        println!("{state_count} replica states, {transition_count} transitions, {} global states", visited.len());
    }
}

#[test]
fn check_two_siblings_with_restarts() {
    Model::new(Bounds { block_parents: &[None, None], view_count: 2, restart_count: 1, pipeline_depth: 1 })
        .check_all_states();
}

#[test]
#[ignore = "takes up to 7 minutes and 7 GB"]
fn check_large_pipelined_chain_against_sibling() {
    let block_parents = &[None, None, Some(0)];
    Model::new(Bounds { block_parents, view_count: 2, restart_count: 0, pipeline_depth: 2 }).check_all_states();
}

#[test]
#[ignore = "takes up to 7 minutes and 7 GB"]
fn check_large_three_views() {
    Model::new(Bounds { block_parents: &[None, None], view_count: 3, restart_count: 0, pipeline_depth: 1 })
        .check_all_states();
}

#[test]
#[ignore = "takes up to 7 minutes and 7 GB"]
fn check_large_recovery_by_height() {
    let block_parents = &[None, None, Some(0)];
    Model::new(Bounds { block_parents, view_count: 2, restart_count: 1, pipeline_depth: 1 }).check_all_states();
}
