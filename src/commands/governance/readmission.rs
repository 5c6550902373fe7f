//! Drafts a readmission from the reports of the gateways and the witnessed anchors of the validators.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, ensure};
use orbital_protocol::*;
use orbital_root::{ReadmissionPlan, RecoveryReport};

async fn fetch_reports(session: &ClientSession, skipped_centers: &[NodeId]) -> anyhow::Result<Vec<RecoveryReport>> {
    let client = &session.client;
    let registry = client.get_session().get_head().state.registry.clone();
    if let Some(center) = skipped_centers.iter().find(|center| !registry.centers.contains_key(center)) {
        anyhow::bail!("--skip-center {center} is not a center of the fleet");
    }
    let mut reports = Vec::new();
    for center in registry.list_active_centers().filter(|center| !skipped_centers.contains(center)) {
        let fetch_report =
            async { anyhow::Ok(codec::decode::<RecoveryReport>(&client.get_recovery_report(center).await?)?) };
        reports.push(fetch_report.await.with_context(|| {
            format!("gateway {center} gave no report, and may know a higher certified block; if it is lost for good, add --skip-center {center}")
        })?);
    }
    if let Some(report) = reports.first_mut().filter(|_| registry.committee.has_witness_votes()) {
        report.witnessed_anchors.extend(fetch_witnessed_anchors(session, &registry).await?);
    }
    Ok(reports)
}

/// A gateway that has lost its disk does not get these back from the validators, mirrors or clients that hold them.
async fn fetch_witnessed_anchors(session: &ClientSession, registry: &Registry) -> anyhow::Result<Vec<RootAnchor>> {
    let read_centers = session.client.refresh_head_from_all().await?;
    ensure!(
        !read_centers.is_empty(),
        "no center has a quorum of validators that answer, so the witnessed anchors that the base must keep are unknown"
    );
    for center in registry.list_active_centers().filter(|center| !read_centers.contains(center)) {
        eprintln!(
            "warning: no quorum of the validators of center {center} has answered; an entry whose certificate only they hold can be lost, so draft again if they can be started"
        );
    }
    let session = session.client.get_session();
    Ok(session.get_head().state.chain.logs.keys().filter_map(|&log| session.get_newest_anchor(log)).collect())
}

pub async fn draft_readmission(
    session: &ClientSession,
    skipped_centers: &[NodeId],
    overrides_locks: bool,
) -> anyhow::Result<Vec<GovernanceAction>> {
    let client = &session.client;
    let registry = client.get_session().get_head().state.registry.clone();
    let reports = fetch_reports(session, skipped_centers).await?;
    let head = client.get_session().get_head();
    let verifier =
        RootVerifier::new(client.get_session().get_genesis(), client.get_session().get_context().scheme.clone());
    let mut plan = orbital_root::plan_readmission(&verifier, &head, &reports)?;
    ensure!(plan.base.committee_epoch == registry.committee.epoch, "the committee has just changed; draft again");
    let has_witness_votes = registry.committee.has_witness_votes();
    ensure!(
        has_witness_votes || !overrides_locks,
        "without witness votes no checkpoint lock can refuse the base; draft without --override-locks"
    );
    plan.overrides_locks = overrides_locks;
    eprintln!("The final head is at height {}.", head.head.header.height);
    describe_plan(&plan, &registry).iter().for_each(|line| eprintln!("{line}"));
    ensure!(
        overrides_locks || plan.endangered_checkpoints.is_empty(),
        "no reported block keeps every witnessed entry; wait for a pass of every intact satellite and draft again, or accept that with --override-locks"
    );
    Ok(plan.create_actions())
}

fn describe_plan(plan: &ReadmissionPlan, registry: &Registry) -> Vec<String> {
    let mut satellites: Vec<_> = plan.requests.iter().map(|request| request.satellite.to_string()).collect();
    satellites.dedup();
    let mut lines = vec![format!(
        "Readmits {} satellites ({}) from block {} after view {}. The highest certified block is {}.",
        satellites.len(),
        satellites.join(", "),
        plan.base.height,
        plan.view,
        plan.certified.height
    )];
    let quorum_size = registry.committee.get_quorum_size();
    let other_count = registry.committee.members.len() - satellites.len();
    if plan.is_quorum_wiped {
        lines.push(format!(
            "warning: a quorum ({quorum_size}) was wiped; blocks that it finalized without reaching a gateway are lost, and commands under them may have run"
        ));
    }
    if other_count >= quorum_size {
        lines.push(format!(
            "warning: if {quorum_size} of the other {other_count} satellites vote, these rejoin without a readmission; if more have lost their disks, wait until their requests arrive"
        ));
    }
    if plan.overrides_locks {
        lines.push(format!(
            "warning: a log that has forked, or that the blocks up to {} close, may lose root-final entries of a rival block whose certificate no ground node holds, and commands under them may have run",
            plan.base.height
        ));
    } else if plan.is_base_refused {
        lines.push(format!(
            "warning: known locks on a rival block refuse block {}, so this draft will not resume the root; draft again with --override-locks",
            plan.base.height
        ));
    }
    lines.extend(plan.endangered_checkpoints.iter().map(|Checkpoint { log, size, .. }| {
        format!("warning: the first {size} entries of {log} are root-final, but the base can orphan some of them")
    }));
    lines.extend(plan.conflicting_blocks.iter().map(|block| {
        format!(
            "warning: block {} of view {} can be final too, but is not in the chain of the base",
            block.height, block.view
        )
    }));
    lines
}
