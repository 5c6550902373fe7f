//! One command of any center, with its signed bytes and the votes that it waits for.

use super::{
    Caller, Path, SharedState,
    command_lists::READ_TIMEOUT,
    commands::{CommandBody, GATEWAY_TIMEOUT, describe_command},
};
use crate::{
    error::{ApiError, ApiResult},
    overview::Downlink,
    state::ServerState,
};
use axum::{Extension, Json, extract::State};
use futures::future::select_ok;
use orbital_client::{ClientError, CommandReport, CommandStage, FleetHealth, UnreadLog};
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
    Witness,
    Final,
}

/// One gateway's unproven account of the current phase.
#[derive(Debug, PartialEq, Serialize)]
struct PendingVotes {
    gateway: NodeId,
    phase: VotePhase,
    height: Option<u64>,
    voters: Vec<NodeId>,
    /// The missing votes, in the order of their next passes.
    missing: Vec<MissingVote>,
}

#[derive(Debug, PartialEq, Serialize)]
struct MissingVote {
    satellite: NodeId,
    is_silent: bool,
    next_pass: Option<Downlink>,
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
        state.archived_commands.check_integrity()?;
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
    let catalog = state.commands.restore_commands(state.commands.lock_catalog().await, vec![id], false).await;
    let read_center = if catalog.get_evictions().is_empty() {
        None
    } else {
        state.centers.iter().find(|center| !unread_centers.contains(center))
    };
    let Some(center) = read_center else {
        let Some(mut report) = catalog.get_report(id).cloned() else { return Ok(None) };
        report.set_unread_centers(unread_centers);
        return Ok(Some(report));
    };
    drop(catalog);
    match state.client.get_command_report(*center, id).await {
        Err(error @ ClientError::CommandNotFound { .. }) if !error.is_retryable() => Ok(None),
        result => result.map(Some),
    }
}

/// Asks the gateway of the command's center, and after `GATEWAY_TIMEOUT` every gateway.
async fn fetch_votes(state: &ServerState, report: &CommandReport) -> Option<PendingVotes> {
    if report.stage != CommandStage::AwaitingRoot {
        return None;
    }
    let fleet = &state.get_overview().await.report;
    let query_gateway = |gateway| async move {
        let progress = state.client.get_vote_progress(gateway, report.location).await?;
        ApiResult::Ok(summarize_votes(gateway, progress, &fleet.health, &fleet.next_passes))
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
    health: &FleetHealth,
    next_passes: &BTreeMap<NodeId, Downlink>,
) -> PendingVotes {
    let (block_phase, block_voters) = match progress.is_prepared {
        true => (VotePhase::Commit, progress.commit_voters),
        false => (VotePhase::Prepare, progress.prepare_voters),
    };
    let (phase, voters) = match progress.height {
        _ if progress.is_final => (VotePhase::Final, Vec::new()),
        None => (VotePhase::Proposal, Vec::new()),
        Some(_) if progress.has_witness_votes && progress.witness_voters.len() >= block_voters.len() => {
            (VotePhase::Witness, progress.witness_voters)
        }
        Some(_) => (block_phase, block_voters),
    };
    let mut missing: Vec<_> = health
        .satellites
        .keys()
        .filter(|satellite| phase != VotePhase::Final && !voters.contains(satellite))
        .map(|satellite| MissingVote {
            satellite: *satellite,
            is_silent: progress.silent_nodes.contains(satellite) || health.get_node(*satellite).state.is_silent(),
            next_pass: next_passes.get(satellite).copied(),
        })
        .collect();
    missing.sort_by_key(|vote| vote.next_pass.map_or(MissionTime::MAX, |pass| pass.start_ms));
    PendingVotes { gateway, phase, height: progress.height, voters, missing }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_missing_voters_of_current_phase_by_next_downlink() {
        let progress = VoteProgress {
            height: Some(7),
            is_prepared: true,
            prepare_voters: [1, 2, 4].map(NodeId).to_vec(),
            commit_voters: vec![NodeId(1)],
            silent_nodes: vec![NodeId(3)],
            ..VoteProgress::default()
        };
        let mut health = FleetHealth::default();
        health.satellites.extend((1..=5).map(|satellite| (NodeId(satellite), Default::default())));
        health.satellites.entry(NodeId(5)).or_default().state = orbital_client::NodeState::Silent;
        let create_pass = |center, start_ms| Downlink { center: NodeId(center), start_ms: MissionTime(start_ms) };
        let next_passes = [(NodeId(2), create_pass(1002, 300_000)), (NodeId(4), create_pass(1001, 90_000))];
        let votes = summarize_votes(NodeId(1001), progress, &health, &next_passes.into());
        let expected = vec![
            MissingVote { satellite: NodeId(4), is_silent: false, next_pass: Some(create_pass(1001, 90_000)) },
            MissingVote { satellite: NodeId(2), is_silent: false, next_pass: Some(create_pass(1002, 300_000)) },
            MissingVote { satellite: NodeId(3), is_silent: true, next_pass: None },
            MissingVote { satellite: NodeId(5), is_silent: true, next_pass: None },
        ];
        assert_eq!((votes.phase, votes.missing), (VotePhase::Commit, expected));
    }

    #[test]
    fn show_witness_votes_unless_block_votes_lead() {
        let get_phase = |witness_count| {
            let progress = VoteProgress {
                height: Some(7),
                has_witness_votes: true,
                prepare_voters: (1..=2).map(NodeId).collect(),
                witness_voters: (1..=witness_count).map(NodeId).collect(),
                ..VoteProgress::default()
            };
            summarize_votes(NodeId(1001), progress, &FleetHealth::default(), &BTreeMap::new()).phase
        };
        assert_eq!([0, 2].map(get_phase), [VotePhase::Prepare, VotePhase::Witness]);
    }
}
