//! One command of any center, with its signed bytes and the votes that it waits for.

use super::{
    Caller, Path, SharedState,
    command_lists::READ_TIMEOUT,
    commands::{CommandBody, GATEWAY_TIMEOUT, describe_command},
};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{Extension, Json, extract::State};
use futures::future::select_ok;
use orbital_client::{ClientError, CommandReport, CommandStage, UnreadLog};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use tokio::time::timeout;

#[derive(Serialize)]
pub(super) struct CommandDetail {
    #[serde(flatten)]
    body: CommandBody,
    #[serde(with = "hex")]
    order_hex: Vec<u8>,
    /// `None` unless the stage is `awaiting-root` and a gateway answers.
    votes: Option<PendingVotes>,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum VotePhase {
    /// No block holds the command yet.
    Proposal,
    Prepare,
    Commit,
    Final,
}

/// One gateway's unproven account of the current phase.
#[derive(Debug, PartialEq, Serialize)]
struct PendingVotes {
    gateway: NodeId,
    phase: VotePhase,
    height: Option<u64>,
    voters: Vec<NodeId>,
    /// `None` unless fast votes can finalize the block.
    fast_voters: Option<Vec<NodeId>>,
    /// The missing votes, in the order of their next passes.
    missing: Vec<MissingVote>,
}

#[derive(Debug, PartialEq, Serialize)]
struct MissingVote {
    satellite: NodeId,
    is_silent: bool,
    /// The first planned downlink that has not ended.
    next_pass: Option<Downlink>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
struct Downlink {
    center: NodeId,
    start_ms: MissionTime,
}

pub(super) async fn get_command_detail(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(id): Path<CommandId>,
) -> ApiResult<Json<CommandDetail>> {
    let report = read_report(&state, id).await?;
    let (votes, body) = tokio::join!(fetch_votes(&state, &report), describe_command(&state, caller, report.clone()));
    Ok(Json(CommandDetail { body, order_hex: codec::encode(&report.command.order), votes }))
}

pub(super) async fn read_report(state: &ServerState, id: CommandId) -> ApiResult<CommandReport> {
    let unread_centers = UnreadLog::list_centers(&state.commands.read_logs(READ_TIMEOUT).await);
    let Some(mut report) = find_report(state, id, &unread_centers).await? else {
        return Err(match unread_centers.first() {
            None => ApiError::from_not_found(format!("no center has logged command {id}")),
            Some(center) => ApiError::from_temporary_failure(format!(
                "command {id} was not found, but center {center} could not be read to its end"
            )),
        });
    };
    report.apply_time(state.clock.get_time());
    Ok(report)
}

/// After an eviction the server's catalog may lack entries about the command, so the validators are asked instead.
async fn find_report(
    state: &ServerState,
    id: CommandId,
    unread_centers: &[NodeId],
) -> Result<Option<CommandReport>, ClientError> {
    let catalog = state.commands.lock_catalog().await;
    let read_center = state.centers.iter().find(|center| !unread_centers.contains(center));
    let Some(center) = read_center.filter(|_| !catalog.get_evicted_principals().is_empty()) else {
        let Some(mut report) = catalog.get_report(id).cloned() else { return Ok(None) };
        report.unread_centers = unread_centers.to_vec();
        return Ok(Some(report));
    };
    drop(catalog);
    match state.client.get_command_report(*center, id).await {
        Err(ClientError::CommandNotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Asks the gateway of the command's center, and after `GATEWAY_TIMEOUT` every gateway.
async fn fetch_votes(state: &ServerState, report: &CommandReport) -> Option<PendingVotes> {
    if report.stage != CommandStage::AwaitingRoot {
        return None;
    }
    let query_gateway = |gateway| async move {
        let progress = state.client.get_vote_progress(gateway, report.location).await?;
        let (plan, head) = (state.get_contact_plan().await?, state.client.get_session().get_head());
        let satellites: Vec<_> = head.state.registry.committee.members.iter().map(|member| member.id).collect();
        ApiResult::Ok(summarize_votes(gateway, progress, &satellites, &plan, state.clock.get_time()))
    };
    if let Ok(Ok(votes)) = timeout(GATEWAY_TIMEOUT, query_gateway(report.location.log.center)).await {
        return Some(votes);
    }
    let queries = select_ok(state.centers.iter().map(|center| Box::pin(query_gateway(*center))));
    Some(timeout(GATEWAY_TIMEOUT, queries).await.ok()?.ok()?.0)
}

fn summarize_votes(
    gateway: NodeId,
    progress: VoteProgress,
    satellites: &[NodeId],
    plan: &ContactPlan,
    now: MissionTime,
) -> PendingVotes {
    let (phase, voters) = match progress.height {
        _ if progress.is_final => (VotePhase::Final, Vec::new()),
        None => (VotePhase::Proposal, Vec::new()),
        Some(_) if progress.is_prepared => (VotePhase::Commit, progress.commit_voters),
        Some(_) => (VotePhase::Prepare, progress.prepare_voters),
    };
    let mut next_passes = BTreeMap::new();
    for contact in plan.get_contacts().iter().filter(|contact| contact.end > now && contact.receiver.is_center()) {
        next_passes.entry(contact.sender).or_insert(Downlink { center: contact.receiver, start_ms: contact.start });
    }
    let mut missing: Vec<_> = satellites
        .iter()
        .filter(|satellite| phase != VotePhase::Final && !voters.contains(satellite))
        .map(|satellite| MissingVote {
            satellite: *satellite,
            is_silent: progress.silent_nodes.contains(satellite),
            next_pass: next_passes.get(satellite).copied(),
        })
        .collect();
    missing.sort_by_key(|vote| vote.next_pass.map_or(MissionTime::MAX, |pass| pass.start_ms));
    let has_fast_path = progress.height.is_some() && (progress.is_fast_path_open || !progress.fast_voters.is_empty());
    let fast_voters = has_fast_path.then_some(progress.fast_voters);
    PendingVotes { gateway, phase, height: progress.height, voters, fast_voters, missing }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_missing_voters_of_current_phase_by_next_downlink() {
        // Of satellite 2: a past downlink, an uplink and a crosslink, which do not count, and two later downlinks.
        let plan = "a contact +0 +50 2 1001 9\na contact +110 +120 1001 2 9\na contact +130 +140 2 3 9\n\
                    a contact +300 +350 2 1002 9\na contact +400 +450 2 1001 9\na contact +90 +150 4 1001 9\n";
        let progress = VoteProgress {
            height: Some(7),
            is_prepared: true,
            prepare_voters: [1, 2, 4].map(NodeId).to_vec(),
            commit_voters: vec![NodeId(1)],
            silent_nodes: vec![NodeId(3)],
            ..VoteProgress::default()
        };
        let (plan, satellites) = (ContactPlan::parse(plan).unwrap(), [1, 2, 3, 4].map(NodeId));
        let votes = summarize_votes(NodeId(1001), progress, &satellites, &plan, MissionTime(100_000));
        let create_pass = |center, start_ms| Some(Downlink { center: NodeId(center), start_ms: MissionTime(start_ms) });
        let expected = vec![
            MissingVote { satellite: NodeId(4), is_silent: false, next_pass: create_pass(1001, 90_000) },
            MissingVote { satellite: NodeId(2), is_silent: false, next_pass: create_pass(1002, 300_000) },
            MissingVote { satellite: NodeId(3), is_silent: true, next_pass: None },
        ];
        assert_eq!((votes.phase, votes.missing), (VotePhase::Commit, expected));
    }
}
