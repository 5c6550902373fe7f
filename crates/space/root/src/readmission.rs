//! What gateways report about a stopped root, and the readmission that follows from their reports.

use crate::{Parent, ViewCertificate, get_first_view};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Every part verifies on its own, so a faulty reporter can only omit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReport {
    pub prepare_certificate: Option<QuorumCertificate>,
    pub view_certificate: Option<ViewCertificate>,
    pub rejoins: Vec<SignedRejoin>,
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
            if !nonces.contains(&entry) && head.state.clone().apply_rejoin(context, signed).is_ok() {
                nonces.insert(entry);
            }
        }
    }
    if nonces.is_empty() {
        return Err(NoRejoinError { report_count: reports.len() });
    }
    let requests = nonces.into_iter().map(|(satellite, nonce)| ReadmittedRequest { satellite, nonce }).collect();
    Ok(Readmission { base, view, requests })
}
