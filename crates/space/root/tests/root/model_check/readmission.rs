//! Wipes two or all three honest satellites in a state of the search, and lets governance readmit them.
//!
//! - Safety: no block of a later view can be certified that drops a final block of the base's chain, or a reported
//!   root-final checkpoint that neither the base nor a certified block contradicts. The draft names every other
//!   reported final block.
//! - Resumption: the root resumes from the drafted base. If the intact satellite is locked outside that block's chain, it
//!   may need a second draft, which overrides the locks and must resume the root.
//!
//! What follows the wipe depends only on the intact satellite, so it is computed once for each of its states. The
//! signatures before the wipe decide what had to be kept, and which certificates the adversary can still present.

use super::{
    automaton::{History, count_signers},
    log_change::*,
    resumption::{HONEST_TERM, Resumption},
    root_finality::FinalityCheck,
    shape::{BlockKind, BlockSpec},
    tree::*,
};
use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
enum DraftKind {
    Plain,
    LockOverride,
}

/// The outcome of one signed draft.
pub struct ReadmittedRoot {
    plan: ReadmissionPlan,
    /// The blocks above the final head that the gateway has reported.
    reported_blocks: Vec<usize>,
    certifiable_blocks: Vec<CertifiableBlock>,
    /// Absent if the intact satellite refuses the base.
    resumed_head: Option<Arc<RootSnapshot>>,
}

/// A block of a Byzantine proposer for which enough honest satellites prepare-vote after the readmission.
struct CertifiableBlock {
    spec: BlockSpec,
    block: TestBlock,
    /// The block whose prepare certificate the adversary must present first.
    certified_block: Option<usize>,
}

/// Readmits from the blocks that `intact` relays, and from all blocks, with each kind of draft.
pub fn list_readmitted_roots(tree: &ModelTree<'_>, intact: Option<&Replica>) -> Vec<ReadmittedRoot> {
    let start_replica = |node| match intact {
        Some(replica) if node == INTACT_SATELLITE => (node, replica.clone()),
        _ => (node, tree.forge.start_node(node, StoredState::Lost)),
    };
    let mut roots = Vec::new();
    for gateway_blocks in [&[], &tree.blocks[1..]] {
        let mut fleet = Resumption::with_distinct_keys(tree, (1..=3).map(NodeId).map(start_replica));
        deliver(&mut fleet.gateway, tree.certify_view(0, create_view(tree.shape.get_max_view_number())));
        gateway_blocks.iter().for_each(|block| deliver(&mut fleet.gateway, tree.forge.sign_block(block, None)));
        fleet.exchange_messages();
        let kinds = [DraftKind::Plain, DraftKind::LockOverride];
        roots.extend(kinds.map(|kind| readmit_satellites(tree, fleet.clone(), kind)));
    }
    roots
}

fn readmit_satellites(tree: &ModelTree<'_>, mut fleet: Resumption<'_>, kind: DraftKind) -> ReadmittedRoot {
    let blocks = fleet.gateway.create_recovery_report().blocks;
    let reported_blocks = blocks.iter().map(|signed| tree.find_block(signed.block.compute_id())).collect();
    let plan = submit_readmission(tree, &mut fleet.gateway, kind);
    fleet.exchange_messages();
    let certifiable_blocks = list_certifiable_blocks(tree, &fleet);

    let base = tree.find_block(plan.base);
    let mut locks = fleet.list_replicas().flat_map(Replica::list_checkpoint_locks);
    let may_be_refused = kind == DraftKind::Plain
        && plan.base != plan.certified
        && locks.any(|lock| !tree.shape.is_ancestor(tree.find_block(lock.get_block()), base));
    drop(locks);
    let result = match fleet.resume_root(HONEST_TERM) {
        Ok(resumed) => Ok(Some(resumed.head)),
        Err(_) if may_be_refused => {
            submit_readmission(tree, &mut fleet.gateway, DraftKind::LockOverride);
            fleet.resume_root(2 * HONEST_TERM).map(|_| None)
        }
        Err(statuses) => Err(statuses),
    };
    let resumed_head = result.unwrap_or_else(|statuses| {
        panic!("the root does not resume after {plan:?} with shape {:?}; statuses: {statuses:?}", tree.shape)
    });
    ReadmittedRoot { plan, reported_blocks, certifiable_blocks, resumed_head }
}

fn submit_readmission(tree: &ModelTree<'_>, gateway: &mut Replica, kind: DraftKind) -> ReadmissionPlan {
    let reports = [gateway.create_recovery_report()];
    let mut plan = plan_readmission(&tree.forge.fleet.create_verifier(), gateway.get_snapshot(), &reports).unwrap();
    plan.overrides_locks = kind == DraftKind::LockOverride;
    // The closing is drafted at time 1.
    let signed = tree.forge.fleet.sign_queued_governance(0, 2 + kind as u64, plan.create_actions());
    assert!(gateway.submit_item(MissionTime::ZERO, Item::Governance(signed.into())), "{plan:?} must be valid");
    plan
}

/// Tries every first block of the next view, after any one certificate, and after the Byzantine satellite has joined the
/// intact one in reporting its locks.
fn list_certifiable_blocks(tree: &ModelTree<'_>, fleet: &Resumption<'_>) -> Vec<CertifiableBlock> {
    let view_number = tree.shape.get_max_view_number() + 1;
    let view = create_view(view_number);
    let locks = Vec::from_iter(fleet.list_replicas().flat_map(Replica::list_checkpoint_locks).cloned());
    let mut messages = vec![tree.certify_view(0, view)];
    messages.extend(tree.blocks[1..].iter().map(|block| tree.forge.sign_block(block, None)));
    messages.extend([1, 4].map(|signer| tree.sign_lock_report(0, NodeId(signer), view, locks.clone())));

    let mut proposals = Vec::new();
    for parent in 0..tree.blocks.len() {
        for &change in FORKED_CHANGES {
            let spec = BlockSpec { parent, view_number, kind: BlockKind::Plain, changes: [change, &[]] };
            proposals
                .extend(tree.build_block(&spec, 0).map(|block| (spec, tree.forge.sign_block(&block, None), block)));
        }
    }
    let mut certifiable_blocks = Vec::new();
    for certified_block in [None].into_iter().chain((1..tree.blocks.len()).map(Some)) {
        let mut replicas = Vec::from_iter(fleet.list_replicas().cloned());
        for (replica, node) in replicas.iter_mut().zip((1..).map(NodeId)) {
            messages.iter().for_each(|message| deliver(replica, message.clone()));
            if let Some(block) = certified_block {
                let certificate = tree.certify_block(Phase::Prepare, block, node, QUORUM_SIZE);
                deliver(replica, Message::Certificate(Arc::new(certificate)));
            }
        }
        for (spec, message, block) in &proposals {
            let is_voter = |replica: &&Replica| {
                let mut replica = (*replica).clone();
                deliver(&mut replica, message.clone());
                replica.list_newest_votes(Phase::Prepare).any(|vote| vote.statement.block == block.get_id())
            };
            if 1 + replicas.iter().filter(is_voter).count() >= QUORUM_SIZE {
                certifiable_blocks.push(CertifiableBlock { spec: *spec, block: block.clone(), certified_block });
            }
        }
    }
    certifiable_blocks
}

impl ReadmittedRoot {
    pub fn needs_second_draft(&self) -> bool {
        self.resumed_head.is_none()
    }

    /// Returns the violated property, given everything that the satellites had signed before the wipe.
    pub fn check_histories(
        &self,
        tree: &ModelTree<'_>,
        finality_check: &FinalityCheck<'_>,
        histories: [&History; 3],
    ) -> Result<(), String> {
        let has_quorum = |phase, block| count_signers(histories, phase, block) >= QUORUM_SIZE;
        let base = tree.find_block(self.plan.base);
        let (kept_blocks, dropped_blocks): (Vec<_>, Vec<_>) = (1..tree.blocks.len())
            .filter(|&block| has_quorum(Phase::Commit, block))
            .partition(|&block| tree.shape.is_ancestor(block, base));
        for block in dropped_blocks.into_iter().filter(|block| self.reported_blocks.contains(block)) {
            if !self.plan.conflicting_blocks.contains(&tree.blocks[block].get_id()) {
                return Err(format!("the draft from base {base} does not name final block {block}"));
            }
        }
        let check_anchors = |certified, header, state| {
            finality_check.check_readmitted_block(histories, &self.reported_blocks, base, certified, header, state)
        };
        for CertifiableBlock { spec, block, certified_block } in &self.certifiable_blocks {
            if certified_block.is_some_and(|block| !has_quorum(Phase::Prepare, block)) {
                continue;
            }
            let describe_error = |error| format!("after base {base}, {spec:?} can be certified and {error}");
            if let Some(block) = kept_blocks.iter().find(|&&block| !tree.shape.is_ancestor(block, spec.parent)) {
                return Err(describe_error(format!("reverts final block {block}")));
            }
            check_anchors(*certified_block, &block.header, &block.state).map_err(describe_error)?;
        }
        let Some(head) = &self.resumed_head else { return Ok(()) };
        check_anchors(None, &head.head.header, &head.state)
            .map_err(|error| format!("after base {base}, the head {error}"))
    }
}
