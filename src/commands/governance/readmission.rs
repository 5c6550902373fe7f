//! Drafts a readmission or an emergency release from the reports of the gateways.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, ensure};
use orbital_protocol::*;
use orbital_root::RecoveryReport;

async fn fetch_reports(session: &ClientSession, skipped_centers: &[NodeId]) -> anyhow::Result<Vec<RecoveryReport>> {
    let client = &session.client;
    let registry = client.get_session().get_head().state.registry.clone();
    if let Some(center) = skipped_centers.iter().find(|center| !registry.centers.contains_key(center)) {
        anyhow::bail!("--skip-center {center} is not a center of the fleet");
    }
    let mut reports = Vec::new();
    for &center in registry.centers.keys().filter(|center| !skipped_centers.contains(center)) {
        let fetch_report =
            async { anyhow::Ok(codec::decode::<RecoveryReport>(&client.get_recovery_report(center).await?)?) };
        reports.push(fetch_report.await.with_context(|| {
            format!("gateway {center} gave no report, and may know a higher certified block; if it is lost for good, add --skip-center {center}")
        })?);
    }
    Ok(reports)
}

pub async fn draft_emergency_release(session: &ClientSession, skipped_centers: &[NodeId]) -> anyhow::Result<BlockId> {
    let committee = session.client.get_session().get_head().state.registry.committee.clone();
    ensure!(committee.allows_emergency_release(), GovernanceError::EmergencyReleaseUnsupported(committee.fast_quorum));
    let reports = fetch_reports(session, skipped_centers).await?;
    let (context, head) = (session.client.get_session().get_context(), session.client.get_session().get_head());
    let (block, denial_count) = orbital_root::plan_emergency_release(context, &head, &reports)?;
    eprintln!("Releases block {} of view {}, which {denial_count} satellites have denied.", block.height, block.view);
    Ok(block)
}

pub async fn draft_readmission(session: &ClientSession, skipped_centers: &[NodeId]) -> anyhow::Result<Readmission> {
    let client = &session.client;
    let registry = client.get_session().get_head().state.registry.clone();
    let reports = fetch_reports(session, skipped_centers).await?;
    let head = client.get_session().get_head();
    let readmission = orbital_root::plan_readmission(client.get_session().get_context(), &head, &reports)?;
    ensure!(
        readmission.base.committee_epoch == registry.committee.epoch,
        "the committee has just changed; draft again"
    );
    let mut satellites: Vec<_> = readmission.requests.iter().map(|request| request.satellite.to_string()).collect();
    satellites.dedup();
    eprintln!(
        "Readmits {} satellites ({}) from certified block {} after view {}. The final head is at height {}.",
        satellites.len(),
        satellites.join(", "),
        readmission.base.height,
        readmission.view,
        head.head.header.height
    );
    let (other_count, quorum_size) =
        (registry.committee.members.len() - satellites.len(), registry.committee.get_quorum_size());
    if other_count >= quorum_size {
        eprintln!(
            "warning: if {quorum_size} of the other {other_count} satellites vote, these rejoin without a readmission; if more have lost their disks, wait until their requests arrive"
        );
    }
    Ok(readmission)
}
