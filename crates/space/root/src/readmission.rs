//! What gateways report about a stopped root, and the readmission or emergency release that follows from their reports.

use crate::{
    Denial, Denials, Parent, SignedBlock, ViewCertificate,
    endorsement::{is_fast_votable, verify_endorsement},
    get_first_view,
    tree::{BlockTree, Node},
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Every part verifies on its own, so a faulty reporter can only omit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReport {
    pub prepare_certificate: Option<QuorumCertificate>,
    pub view_certificate: Option<ViewCertificate>,
    pub rejoins: Vec<SignedRejoin>,
    /// The denials of the blocks at which endorsed branches fork.
    pub denials: Vec<Denials>,
    /// The highest endorsement of each branch.
    pub endorsements: Vec<Endorsement>,
    /// The blocks from the final head to the tip and to each of `endorsements`, parents first.
    pub blocks: Vec<Arc<SignedBlock>>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("none of the {report_count} reports holds a pending rejoin request")]
pub struct NoRejoinError {
    pub report_count: usize,
}

/// Readmits every satellite with a pending rejoin request, from the highest certified block and view in `reports`.
/// `head` must be the newest final head of any reporter. Parts that are obsolete or do not verify are left out.
pub fn plan_readmission(
    context: &CryptoContext,
    head: &RootSnapshot,
    reports: &[RecoveryReport],
) -> Result<Readmission, NoRejoinError> {
    let committee = &head.state.registry.committee;
    let base = (reports.iter().filter_map(|report| report.prepare_certificate.as_ref()))
        .filter(|certificate| certificate.committee_epoch == committee.epoch)
        .filter(|certificate| certificate.verify(context, committee).is_ok())
        .map(QuorumCertificate::compute_block_id)
        .fold(Parent::from_snapshot(head).id, BlockId::max);
    let view = (reports.iter().filter_map(|report| report.view_certificate.as_ref()))
        .filter(|certificate| certificate.complaint.committee_epoch == committee.epoch)
        .filter(|certificate| certificate.verify(context, committee).is_ok())
        .map(|certificate| certificate.complaint.target)
        .fold(base.view.max(get_first_view(&head.state.registry)), View::max);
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
    let requests = nonces.into_iter().map(|(satellite, nonce)| ReadmittedRequest { satellite, nonce }).collect();
    let endorsements = reports.iter().filter_map(|report| find_highest_endorsement(context, head, &base, report));
    let endorsement = endorsements.max_by_key(|endorsement| endorsement.block).map(Box::new);
    Ok(Readmission { base, view, requests, endorsement })
}

/// Returns the highest valid endorsement in `report` for which the certified block `base` allows a fast vote.
fn find_highest_endorsement(
    context: &CryptoContext,
    head: &RootSnapshot,
    base: &BlockId,
    report: &RecoveryReport,
) -> Option<Endorsement> {
    let mut tree = BlockTree::new(Arc::new(head.clone()));
    for signed in &report.blocks {
        // An endorsement covers the hashes of these blocks, so their own signatures need no verification.
        if let Some(parent) = tree.get_parent(&signed.block.parent_hash)
            && let Ok((header, state)) = signed.block.execute(context, parent, |_| true)
        {
            let (id, signed) = (header.compute_id(), Arc::clone(signed));
            tree.insert_node(Arc::new(Node { id, header, state, signed, arrival: MissionTime::ZERO }));
        }
    }
    (report.endorsements.iter().copied())
        .filter(|Endorsement { block, .. }| block.height > base.height && is_fast_votable(&tree, base, block))
        .filter(|endorsement| verify_endorsement(context, &tree, endorsement).is_ok())
        .max_by_key(|endorsement| endorsement.block)
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("none of the {report_count} reports holds a contested block that {min_denial_count} satellites have denied")]
pub struct NoContestError {
    pub report_count: usize,
    pub min_denial_count: usize,
}

/// Returns the contested block with the most valid denials in `reports`, which is the least likely to be final, and their
/// number. `head` must be the newest final head of any reporter.
pub fn plan_emergency_release(
    context: &CryptoContext,
    head: &RootSnapshot,
    reports: &[RecoveryReport],
) -> Result<(BlockId, usize), NoContestError> {
    let (committee, head) = (&head.state.registry.committee, Parent::from_snapshot(head).id);
    let mut signers: BTreeMap<BlockId, BTreeSet<NodeId>> = BTreeMap::new();
    for Denials { block, signatures } in reports.iter().flat_map(|report| &report.denials) {
        let is_valid = |(signer, signature): &&(NodeId, BlsSignature)| {
            committee.get_keys(*signer).is_some_and(|keys| context.verify_bls(&keys.bls, &Denial(*block), signature))
        };
        if block.committee_epoch == committee.epoch && *block > head {
            signers.entry(*block).or_default().extend(signatures.iter().filter(is_valid).map(|(signer, _)| *signer));
        }
    }
    let min_denial_count = committee.get_fault_count() + 1;
    (signers.into_iter().map(|(block, signers)| (block, signers.len())))
        .filter(|(_, denial_count)| *denial_count >= min_denial_count)
        .max_by_key(|(_, denial_count)| *denial_count)
        .ok_or(NoContestError { report_count: reports.len(), min_denial_count })
}
