//! One production replica as a memoized automaton, and the actions with which the adversary drives it.

use super::{REJOIN_KINDS, log_change::FORKED_CENTER_INDEX, shape::BlockKind, tree::*};
use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

/// Bounds the memory of one automaton to about 3 GB.
const MAX_STATE_COUNT: usize = 150_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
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
    /// The satellite complains, and so prepare-votes without a witness vote until its next restart or view.
    ProveEquivocation {
        block: usize,
    },
    Certify {
        phase: Phase,
        block: usize,
        signer_count: usize,
    },
    /// Presents votes of any phase as a proof of finality.
    Finalize {
        phase: Phase,
        block: usize,
        signer_count: usize,
    },
}

/// Everything that one satellite has ever signed.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct History {
    pub node: NodeId,
    /// Per phase, a bit for each block that a vote counts for.
    supported_blocks: [u32; Phase::Witness as usize + 1],
    reports: BTreeSet<Report>,
    /// The encoded denials of the forked log's tail.
    pub denials: BTreeSet<Vec<u8>>,
    is_wiped: bool,
}

/// Counts the Byzantine satellite too.
pub fn count_signers(histories: [&History; 3], phase: Phase, block: usize) -> usize {
    1 + histories.iter().filter(|history| history.supported_blocks[phase as usize] >> block & 1 == 1).count()
}

pub struct LocalState {
    pub replica: Replica,
    disk: Option<Arc<DurableState>>,
    pub history: History,
    pub history_index: u32,
    pub final_block: usize,
    /// The next state, by action.
    transitions: Vec<Option<u32>>,
}

pub struct Automaton<'a> {
    tree: &'a ModelTree<'a>,
    pub states: Vec<LocalState>,
    state_indexes: BTreeMap<(Hash, Option<Hash>, History), u32>,
    /// The first state with each history.
    history_indexes: BTreeMap<History, u32>,
    actions: Vec<Action>,
    /// Whether the adversary delivers equivocation proofs, witness certificates and a false lock report. They enable no vote.
    pub has_optional_actions: bool,
    /// The digest of the replica after a restart, by the hash of the disk.
    restart_digests: HashMap<Hash, Hash>,
}

impl<'a> Automaton<'a> {
    pub fn new(tree: &'a ModelTree<'a>, has_optional_actions: bool) -> Self {
        Self {
            tree,
            states: Vec::new(),
            state_indexes: BTreeMap::new(),
            history_indexes: BTreeMap::new(),
            actions: Vec::new(),
            has_optional_actions,
            restart_digests: HashMap::new(),
        }
    }

    pub fn get_state(&self, index: u32) -> &LocalState {
        &self.states[index as usize]
    }

    pub fn intern_initial_state(&mut self, node: NodeId) -> u32 {
        let history = History {
            node,
            supported_blocks: Default::default(),
            reports: BTreeSet::new(),
            denials: BTreeSet::new(),
            is_wiped: false,
        };
        self.intern_state(self.tree.forge.start_node(node, StoredState::Provisioned), None, history)
    }

    fn intern_state(&mut self, mut replica: Replica, disk: Option<Arc<DurableState>>, mut history: History) -> u32 {
        let tree = self.tree;
        let disk = replica.take_durable_state().or(disk);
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
        let (digest, messages) = summarize_replica(&replica);
        for message in messages {
            match message {
                Message::Reports(reports) => history.reports.extend(reports.iter().map(|signed| signed.report)),
                Message::Denial(signed) => {
                    history.denials.insert(codec::encode(&signed.get_denial()));
                }
                Message::PlainDenial(signed) => {
                    history.denials.insert(codec::encode(&signed.denial));
                }
                _ => {}
            }
        }
        let mut restart_digest = None;
        if let Some(disk) = &disk {
            let restart_replica = || tree.forge.start_node(history.node, StoredState::Restored(Arc::clone(disk)));
            let entry = self.restart_digests.entry(Hash::compute(&codec::encode(disk)));
            restart_digest = Some(*entry.or_insert_with(|| summarize_replica(&restart_replica()).0));
        }
        let key = (digest, restart_digest, history.clone());
        let final_block = tree.find_block(replica.get_snapshot().head.header.compute_id());
        assert!(self.states.len() < MAX_STATE_COUNT, "shape {:?} exceeds {MAX_STATE_COUNT} local states", tree.shape);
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

    pub fn apply_action(&mut self, state_index: u32, action_index: u32) -> u32 {
        if let Some(&Some(next)) = self.states[state_index as usize].transitions.get(action_index as usize) {
            return next;
        }
        let tree = self.tree;
        let state = &self.states[state_index as usize];
        let mut replica = state.replica.clone();
        let mut disk = state.disk.clone();
        let mut history = state.history.clone();
        let node = history.node;
        let action = self.actions[action_index as usize].clone();
        let is_deferrable = !matches!(action, Action::Restart | Action::Wipe | Action::EnterView { .. });
        match action {
            Action::Restart => {
                replica =
                    tree.forge.start_node(node, disk.clone().map_or(StoredState::Provisioned, StoredState::Restored));
            }
            Action::Wipe if node == WIPED_SATELLITE && !history.is_wiped => {
                replica = tree.forge.start_node(node, StoredState::Lost);
                disk = None;
                history.is_wiped = true;
            }
            Action::Wipe => {}
            Action::EnterView { committee_epoch, view_number } => {
                deliver(&mut replica, tree.certify_view(committee_epoch, create_view(view_number)))
            }
            Action::Propose { block, justification } => {
                let justification = justification.map(|(signer_count, reports)| {
                    self.create_justification(tree.shape.0[block - 1].parent, node, signer_count, &reports)
                });
                deliver(&mut replica, tree.forge.sign_block(&tree.blocks[block], justification));
            }
            Action::ProveEquivocation { block } => deliver(&mut replica, tree.prove_equivocation(block)),
            Action::Certify { phase, block, signer_count } => {
                let certificate = tree.certify_block(phase, block, node, signer_count);
                deliver(&mut replica, Message::Certificate(Arc::new(certificate)));
            }
            Action::Finalize { phase, block, signer_count } => {
                deliver(&mut replica, tree.create_jump(phase, block, node, signer_count))
            }
        }
        // A refused message leads back to the interned state, which has not kept it for later.
        let is_refused = is_deferrable && get_progress(&replica) == get_progress(&state.replica);
        let next = if is_refused { state_index } else { self.intern_state(replica, disk, history) };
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

    pub fn list_actions(&self, histories: [&History; 3], current_view_number: u16) -> Vec<Action> {
        let count_signers = |phase, block| count_signers(histories, phase, block).min(QUORUM_SIZE);
        let shape = &self.tree.shape;
        let is_wiped = histories.iter().any(|history| history.is_wiped);
        let mut actions = vec![Action::Restart, Action::Wipe];
        for (spec, block) in shape.0.iter().zip(1..).filter(|(spec, _)| spec.view_number <= current_view_number) {
            let BlockHeader { committee_epoch, view, .. } = self.tree.blocks[block].header;
            if !shape.has_joint_view_changes() {
                actions.push(Action::EnterView { committee_epoch, view_number: spec.view_number });
            }
            if !is_wiped && shape.has_ancestor(block, BlockKind::Rejoin) {
                continue;
            }
            actions.push(Action::Propose { block, justification: None });
            let certify_block = |phase| Action::Certify { phase, block, signer_count: count_signers(phase, block) };
            let finalize_block = |phase| Action::Finalize { phase, block, signer_count: count_signers(phase, block) };
            actions.extend([certify_block(Phase::Prepare), finalize_block(Phase::Commit)]);
            if self.tree.has_witness_votes() {
                if self.has_optional_actions {
                    actions.extend([certify_block(Phase::Witness), finalize_block(Phase::Witness)]);
                    actions.push(Action::ProveEquivocation { block });
                }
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
                    let justification = Some((count_signers(Phase::Prepare, spec.parent), reports[..count].to_vec()));
                    actions.push(Action::Propose { block, justification });
                }
            }
        }
        actions
    }

    pub fn intern_action(&mut self, action: Action) -> u32 {
        let index = self.actions.iter().position(|known| *known == action).unwrap_or_else(|| {
            self.actions.push(action);
            self.actions.len() - 1
        });
        index as u32
    }

    /// Returns the states that silent steps reach from `starts`, which share one history, and the states one signature
    /// further. Both lists have the nearest state first.
    pub fn list_reachable_states(&mut self, starts: &[u32], actions: &[u32]) -> (Vec<u32>, Vec<u32>) {
        let mut silent = starts.to_vec();
        let mut signed = Vec::new();
        let mut seen: HashSet<u32> = starts.iter().copied().collect();
        let mut index = 0;
        while let Some(&state) = silent.get(index) {
            index += 1;
            for &action in actions {
                let next = self.apply_action(state, action);
                let is_silent = self.get_state(next).history_index == self.get_state(state).history_index;
                if next != state && seen.insert(next) {
                    if is_silent { silent.push(next) } else { signed.push(next) }
                }
            }
        }
        (silent, signed)
    }
}

/// Returns a value that changes with every block, certificate and equivocation proof that `replica` accepts.
fn get_progress(replica: &Replica) -> impl PartialEq + use<> {
    let status = Status { invalid_message_count: 0, ..replica.get_status() };
    (status, Phase::ALL.map(|phase| replica.get_certified(phase)))
}

/// Returns a digest that identifies the state of `replica`, and the messages that it would send.
fn summarize_replica(replica: &Replica) -> (Hash, Vec<Message>) {
    let mut messages = list_messages(replica);
    for message in &mut messages {
        // Which valid justification a block arrived with has no effect on later steps.
        if let Message::Block(signed) = message {
            Arc::make_mut(signed).block.justification = None;
        }
    }
    // The summary shows whether there is a proof, and which one it is has no effect either.
    messages.retain(|message| !matches!(message, Message::Equivocation(_)));
    let locks = Vec::from_iter(replica.list_checkpoint_locks());
    let log = get_log(FORKED_CENTER_INDEX);
    let cosigned = (Vec::from_iter(replica.list_cosigned_branches(log)), replica.has_lost_witness_votes(log));
    (Hash::compute(&codec::encode(&(&messages, replica.get_voting_status() as u8, locks, cosigned))), messages)
}
