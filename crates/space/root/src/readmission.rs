//! What gateways report about a stopped root, and the readmission that follows from their reports.

use crate::{
    CheckpointLock, Parent, SignedBlock, SignedLockReport, ViewCertificate, get_first_view,
    lock::LockCheck,
    tree::{BlockTree, Node},
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Keeps a readmission well below [`MAX_ENTRY_BYTES`].
const MAX_LOCKED_ANCHOR_COUNT: usize = 256;

/// Every part verifies on its own, so a faulty reporter can only omit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReport {
    pub prepare_certificate: Option<QuorumCertificate>,
    pub view_certificate: Option<ViewCertificate>,
    pub rejoins: Vec<SignedRejoin>,
    /// The anchors on which satellites are known to be locked.
    pub locked_anchors: Vec<AnchorCertificate>,
    /// The newest of each satellite.
    pub witness_votes: Vec<Vote>,
    /// The anchors beyond the final head that witness votes have made root-final.
    pub witnessed_anchors: Vec<RootAnchor>,
    /// Every block above the final head, parents first.
    pub blocks: Vec<Arc<SignedBlock>>,
    /// The newest of each satellite, from format 4 on.
    #[borsh(serialize_with = "codec::serialize_suffix", deserialize_with = "codec::deserialize_suffix")]
    pub lock_reports: Vec<Arc<SignedLockReport>>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("none of the {report_count} reports holds a pending rejoin request")]
pub struct NoRejoinError {
    pub report_count: usize,
}

/// What governance must decide so that the root resumes without reverting a reported block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReadmissionPlan {
    /// The block that the root extends: the last of a branch that can be final and keeps every witnessed anchor. It is
    /// `certified` or descends from it, since the only copies of its certificates may have been on the lost disks.
    pub base: BlockId,
    /// The highest block with a reported certificate.
    pub certified: BlockId,
    pub view: View,
    pub requests: Vec<ReadmittedRequest>,
    /// They replace the lost checkpoint locks.
    pub locked_anchors: Vec<AnchorCertificate>,
    /// The logs that are disputed in `certified`, and whose root-final checkpoints `locked_anchors` are known to cover.
    pub confirmed_logs: Vec<LogId>,
    /// The reported blocks that can be final too, but are neither `base` nor its ancestors.
    pub conflicting_blocks: Vec<BlockId>,
    /// The reported root-final checkpoints that no child of `base` can keep. `base` is then `certified`.
    pub endangered_checkpoints: Vec<Checkpoint>,
    /// Known locks refuse every child of `base`, so the root resumes only with `overrides_locks`.
    pub is_base_refused: bool,
    /// The readmitted satellites are a quorum, so they can have finalized blocks that no other node has seen.
    pub is_quorum_wiped: bool,
    /// A checkpoint lock that no child of `base` can satisfy takes `base` for certified. Every block of the chain stays,
    /// but a log that has forked, or that `base` closes, can lose a checkpoint whose witness certificate was not reported.
    pub overrides_locks: bool,
}

impl ReadmissionPlan {
    /// Returns the readmission at `certified` and, if `base` is higher, a second one that names only `base`.
    /// `overrides_locks` states the second one twice. The locks to adopt follow.
    pub fn create_actions(&self) -> Vec<GovernanceAction> {
        let Self { base, certified, view, requests, locked_anchors, confirmed_logs, .. } = self.clone();
        let mut readmissions = vec![Readmission { base: certified, view, requests, endorsement: None }];
        if base != certified || self.overrides_locks {
            readmissions.push(Readmission { base, view, requests: Vec::new(), endorsement: None });
            if self.overrides_locks {
                readmissions.extend_from_within(1..);
            }
        }
        let mut actions = Vec::from_iter(readmissions.into_iter().map(GovernanceAction::ReadmitSatellites));
        if !locked_anchors.is_empty() {
            actions.push(GovernanceAction::AdoptLocks { anchors: locked_anchors });
        }
        if !confirmed_logs.is_empty() {
            actions.push(GovernanceAction::ConfirmLocks { logs: confirmed_logs });
        }
        actions
    }
}

/// Readmits every satellite with a pending rejoin request, from the highest block and view in `reports`.
/// `head` must be the newest final head of any reporter, and valid. Obsolete and invalid parts of `reports` are left out.
pub fn plan_readmission(
    verifier: &RootVerifier,
    head: &RootSnapshot,
    reports: &[RecoveryReport],
) -> Result<ReadmissionPlan, NoRejoinError> {
    let context = verifier.get_context();
    let committee = &head.state.registry.committee;
    let certified = (reports.iter().filter_map(|report| report.prepare_certificate.as_ref()))
        .filter(|certificate| certificate.committee_epoch == committee.epoch)
        .filter(|certificate| certificate.verify(context, committee).is_ok())
        .map(QuorumCertificate::compute_block_id)
        .fold(Parent::from_snapshot(head).id, BlockId::max);
    let view = (reports.iter().filter_map(|report| report.view_certificate.as_ref()))
        .filter(|certificate| certificate.complaint.committee_epoch == committee.epoch)
        .filter(|certificate| certificate.verify(context, committee).is_ok())
        .map(|certificate| certificate.complaint.target)
        .fold(certified.view.max(get_first_view(&head.state.registry)), View::max);
    // A report can hold the request of an earlier start, with any counter, so each report adds one per satellite.
    let mut nonces = BTreeSet::new();
    for report in reports {
        let rejoins: BTreeMap<_, _> = report.rejoins.iter().map(|signed| (signed.request.satellite, signed)).collect();
        for (satellite, signed) in rejoins {
            let entry = (satellite, signed.request.nonce);
            if satellite.is_satellite()
                && !nonces.contains(&entry)
                && head.state.clone().apply_rejoin(context, signed).is_ok()
            {
                nonces.insert(entry);
            }
        }
    }
    if nonces.is_empty() {
        return Err(NoRejoinError { report_count: reports.len() });
    }
    let requests: Vec<_> =
        nonces.into_iter().map(|(satellite, nonce)| ReadmittedRequest { satellite, nonce }).collect();
    let tree = merge_reported_blocks(context, head, view, reports);
    let candidates: Vec<_> = (tree.list_nodes())
        .filter(|node| node.id.view > certified.view || tree.is_ancestor(&certified, &node.id))
        .filter(|node| count_earlier_losses(&node.state, &requests) <= committee.get_fault_count())
        .map(|node| node.id)
        .collect();
    let witnessed_locks = merge_witnessed_anchors(verifier, head, reports);
    let later_view = View { term: view.term.saturating_add(1), rank: 0 };
    let check =
        tree.get_parent(&certified.hash).map(|certified| LockCheck { tree: &tree, view: later_view, certified });
    let list_endangered_checkpoints = |block: &BlockId| {
        let (check, block) = check.zip(tree.get_parent(&block.hash))?;
        let locks = witnessed_locks.iter().filter(|lock| lock.is_larger_than(check.certified.state));
        let anchors =
            locks.filter(|lock| !check.allows_parent(lock, block)).filter_map(CheckpointLock::get_certificate);
        Some(Vec::from_iter(anchors.map(|anchor| anchor.statement.checkpoint)))
    };
    let keeps_witnessed_anchors =
        |block: &BlockId| list_endangered_checkpoints(block).is_some_and(|checkpoints| checkpoints.is_empty());
    let intact_votes = merge_intact_votes(context, committee, &requests, reports);
    let count_refusals = |block: &BlockId| {
        let voted_blocks = intact_votes.values().filter_map(|voted| tree.get_parent(&voted.hash));
        let is_refusing = |voted: &Parent<'_>| {
            check.zip(tree.get_parent(&block.hash)).is_some_and(|(check, block)| {
                let mut locks = CheckpointLock::list_witnessed(*voted);
                locks.any(|lock| check.is_binding(&lock) && !check.allows_parent(&lock, block))
            })
        };
        voted_blocks.filter(is_refusing).count()
    };
    // Each branch can be final, and nothing shows which. The choice prefers one on which the root can resume.
    let get_preference = |block: &BlockId| {
        let refusal_count = count_refusals(block);
        (refusal_count <= committee.get_fault_count(), block.view, Reverse(refusal_count), *block)
    };
    let descendants = candidates.iter().copied().filter(|block| tree.is_ancestor(&certified, block));
    let usable_blocks = Vec::from_iter(descendants.filter(keeps_witnessed_anchors));
    let base = list_leaves(&tree, &usable_blocks).max_by_key(get_preference).unwrap_or(certified);
    // The lost disks can hold witness votes for any of the candidates.
    let voted_blocks = Vec::from_iter(list_leaves(&tree, &candidates).filter_map(|block| tree.get_parent(&block.hash)));
    let mut locked_anchors = merge_locked_anchors(context, &head.state, &witnessed_locks, &voted_blocks, reports);
    // A certified committee change of the last view covers every root-final checkpoint: no descendant gets a witness vote, and no
    // rival a quorum. A lock would refuse all its children, which can hold no claims.
    if view == certified.view && tree.get_parent(&certified.hash).is_some_and(|block| block.changes_committee()) {
        locked_anchors.clear();
    }
    let confirmed_logs = (tree.get_parent(&certified.hash))
        .map_or(Vec::new(), |certified| list_confirmed_logs(context, &head.state, certified, &locked_anchors, reports));
    // The readmitted satellites take the base for certified, but no claims can follow a committee change.
    let is_refused_by_adopted_lock =
        tree.get_parent(&base.hash).filter(Parent::changes_committee).is_some_and(|base| {
            let mut checkpoints = locked_anchors.iter().map(|anchor| anchor.statement.checkpoint);
            checkpoints.any(|Checkpoint { log, size, .. }| {
                base.state.get_active_validators(log).is_some() && size > base.state.get_log_size(log)
            })
        });
    Ok(ReadmissionPlan {
        endangered_checkpoints: list_endangered_checkpoints(&base).unwrap_or_default(),
        is_base_refused: is_refused_by_adopted_lock || count_refusals(&base) > committee.get_fault_count(),
        base,
        certified,
        view,
        locked_anchors,
        confirmed_logs,
        conflicting_blocks: candidates.into_iter().filter(|block| !tree.is_ancestor(block, &base)).collect(),
        is_quorum_wiped: group_by_satellite(&requests).count() >= committee.get_quorum_size(),
        requests,
        overrides_locks: false,
    })
}

/// Lists the logs that are disputed in `certified`, and for which a quorum has reported in its view or later that it has no
/// lock beyond `adopted_anchors`.
///
/// No witness vote of such a view up to `certified` cosigns the log, and that quorum includes an honest cosigner of each
/// checkpoint that earlier views have made root-final. Its lock covers that checkpoint.
fn list_confirmed_logs(
    context: &CryptoContext,
    head: &RootState,
    certified: Parent<'_>,
    adopted_anchors: &[AnchorCertificate],
    reports: &[RecoveryReport],
) -> Vec<LogId> {
    if head.registry.get_format() < FleetFormat::V4 {
        return Vec::new();
    }
    let committee = &head.registry.committee;
    let is_usable = |SignedLockReport { report, signer, signature }: &SignedLockReport| {
        report.committee_epoch == committee.epoch
            && report.version.view >= certified.id.view
            && committee.verify_member_signature(context, *signer, report, signature).is_ok()
    };
    let lock_reports = reports.iter().flat_map(|report| &report.lock_reports);
    let lock_reports = Vec::from_iter(lock_reports.filter(|signed| is_usable(signed)));
    let is_covered = |lock: &CheckpointLock| {
        !lock.is_larger_than(certified.state)
            || adopted_anchors.iter().any(|anchor| lock.has_checkpoint(&anchor.statement.checkpoint))
    };
    let has_quorum = |log: &LogId| {
        let is_supporting =
            |locks: &[CheckpointLock]| locks.iter().filter(|lock| lock.get_log() == *log).all(is_covered);
        let supporters = lock_reports.iter().filter(|signed| is_supporting(&signed.report.locks));
        BTreeSet::from_iter(supporters.map(|signed| signed.signer)).len() >= committee.get_quorum_size()
    };
    certified.state.list_active_disputes().map(|(log, _)| log).filter(has_quorum).collect()
}

/// Returns the tree of the reported blocks up to `view` that execute and that their proposers have signed.
fn merge_reported_blocks(
    context: &CryptoContext,
    head: &RootSnapshot,
    view: View,
    reports: &[RecoveryReport],
) -> BlockTree {
    let mut tree = BlockTree::new(Arc::new(head.clone()));
    for signed in reports.iter().flat_map(|report| &report.blocks) {
        if signed.block.view <= view
            && !tree.contains_block(&signed.block.compute_id())
            && let Some(parent) = tree.get_parent(&signed.block.parent_hash)
            && signed.verify_authorization(context, parent).is_ok()
            && let Ok((header, state)) = signed.block.execute(context, parent, |_| false)
        {
            let signed = Arc::clone(signed);
            tree.insert_node(Arc::new(Node {
                id: header.compute_id(),
                header,
                state,
                signed,
                arrival: MissionTime::ZERO,
            }));
        }
    }
    tree
}

/// Lists those of `blocks` from which no other of them descends.
fn list_leaves(tree: &BlockTree, blocks: &[BlockId]) -> impl Iterator<Item = BlockId> {
    let ancestries = blocks.iter().flat_map(|block| tree.list_ancestry(&block.hash).skip(1));
    let ancestors = BTreeSet::from_iter(ancestries.map(|node| node.id));
    blocks.iter().copied().filter(move |block| !ancestors.contains(block))
}

/// Returns the block of the newest valid witness vote of each satellite that `requests` do not name.
fn merge_intact_votes(
    context: &CryptoContext,
    committee: &Committee,
    requests: &[ReadmittedRequest],
    reports: &[RecoveryReport],
) -> BTreeMap<NodeId, BlockId> {
    let mut blocks = BTreeMap::new();
    for Vote { statement, voter, signature } in reports.iter().flat_map(|report| &report.witness_votes) {
        if statement.phase == Phase::Witness
            && requests.iter().all(|request| request.satellite != *voter)
            && blocks.get(voter) < Some(&statement.block)
            && committee.get_keys(*voter).is_some_and(|keys| context.verify_bls(&keys.bls, statement, signature))
        {
            blocks.insert(*voter, statement.block);
        }
    }
    blocks
}

/// Counts the satellites that lost their disks before the block with `state` was built, and so never voted for it.
fn count_earlier_losses(state: &RootState, requests: &[ReadmittedRequest]) -> usize {
    let is_applied = |request: &ReadmittedRequest| {
        state
            .chain
            .rejoins
            .get(&request.satellite)
            .is_some_and(|applied| is_same_rejoin(&applied.nonce, &request.nonce))
    };
    group_by_satellite(requests).filter(|requests| requests.iter().all(is_applied)).count()
}

fn group_by_satellite(requests: &[ReadmittedRequest]) -> impl Iterator<Item = &[ReadmittedRequest]> {
    requests.chunk_by(|left, right| left.satellite == right.satellite)
}

/// Returns a lock on the largest valid witnessed anchor of each log in `reports`.
fn merge_witnessed_anchors(
    verifier: &RootVerifier,
    head: &RootSnapshot,
    reports: &[RecoveryReport],
) -> Vec<CheckpointLock> {
    verifier.verify_handovers(&head.handovers).expect("the final head is valid");
    let mut anchors = WitnessedAnchors::default();
    for anchor in reports.iter().flat_map(|report| &report.witnessed_anchors) {
        if let Err(error) = anchors.insert_anchor(verifier, head, anchor.clone()) {
            tracing::warn!(log = %anchor.get_checkpoint().log, %error, "ignored a witnessed anchor of a recovery report");
        }
    }
    let create_lock = |anchor: &RootAnchor| {
        let block = anchor.proof.head.header.compute_id();
        Some(CheckpointLock::Anchor { block, certificate: anchor.state.certificate.clone()? })
    };
    anchors.list_anchors().filter_map(create_lock).collect()
}

/// Returns valid anchors of each log, at most one per satellite, like the claims of a dispute. The witnessed one goes
/// first. Then each report in turn adds its next largest, so that a faulty reporter cannot displace those of the others.
/// The anchors of `voted_blocks` count as one more report.
fn merge_locked_anchors(
    context: &CryptoContext,
    head: &RootState,
    witnessed_locks: &[CheckpointLock],
    voted_blocks: &[Parent<'_>],
    reports: &[RecoveryReport],
) -> Vec<AnchorCertificate> {
    let committee = &head.registry.committee;
    if !committee.has_witness_votes() {
        return Vec::new();
    }
    let logs = Vec::from_iter(head.chain.logs.keys().filter_map(|&log| Some((log, head.get_active_validators(log)?))));
    let max_count = committee.members.len().min(MAX_LOCKED_ANCHOR_COUNT / logs.len().max(1));
    let log_states = voted_blocks.iter().flat_map(|block| block.state.chain.logs.values());
    let block_anchors = Vec::from_iter(log_states.filter_map(|state| state.certificate.clone()));
    let mut anchors = Vec::new();
    for (log, validators) in logs {
        let is_valid = |certificate: &&AnchorCertificate| {
            let checkpoint = certificate.statement.checkpoint;
            checkpoint.log == log
                && checkpoint.size > head.get_log_size(log)
                && certificate.verify(context, validators).is_ok()
        };
        let mut ranked_certificates = Vec::new();
        for anchors in reports.iter().map(|report| &report.locked_anchors).chain([&block_anchors]) {
            let claims = Claims::new(log, anchors.iter().filter(is_valid).cloned());
            ranked_certificates.extend(claims.certificates.into_iter().rev().enumerate());
        }
        ranked_certificates.sort_by_key(|(rank, _)| *rank);
        let witnessed = witnessed_locks.iter().filter_map(CheckpointLock::get_certificate).filter(is_valid).cloned();
        let certificates = witnessed.chain(ranked_certificates.into_iter().map(|(_, certificate)| certificate));
        let mut known_checkpoints = BTreeSet::new();
        let is_new = |certificate: &AnchorCertificate| {
            let Checkpoint { size, root, .. } = certificate.statement.checkpoint;
            known_checkpoints.insert((size, root))
        };
        anchors.extend(certificates.filter(is_new).take(max_count));
    }
    anchors
}
