//! One entry with its proof, and the center's checkpoint.

use super::{Path, Query, SharedState};
use crate::{
    error::{ApiError, ApiResult},
    overview::list_statuses,
    position::Position,
};
use axum::{Json, extract::State};
use orbital_client::{ClientError, EntryLocation, ProvenEntry, count_holding_centers};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_WAIT_S: u64 = 60;
pub(super) const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Serialize)]
pub(super) struct EntryBody {
    center: NodeId,
    pub position: Position,
    status: EntryStatus,
    pub leaf: Leaf,
    /// Tells the entries of a forked position apart.
    leaf_hash: Hash,
    /// The command that an order, a delivery or a single outcome names.
    #[serde(skip_serializing_if = "Option::is_none")]
    command_id: Option<CommandId>,
    /// The content of an operator action in UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
}

impl EntryBody {
    fn new(center: NodeId, position: Position, status: EntryStatus, leaf: Leaf) -> Self {
        Self {
            center,
            position,
            status,
            command_id: <[_; 1]>::try_from(leaf.entry.list_command_ids()).ok().map(|[id]| id),
            text: leaf.entry.get_text().map(str::to_owned),
            leaf_hash: leaf.compute_hash(),
            leaf,
        }
    }

    /// `proof` is one that this process has built from verified leaves.
    pub fn list_from_proof(proof: &BatchProof) -> impl Iterator<Item = Self> {
        let LogId { center, epoch } = proof.last_entry.get_checkpoint().log;
        let status = proof.last_entry.verdict.get_status();
        proof.list_leaves().map(move |(index, bytes)| {
            let leaf = codec::decode(bytes).expect("the client has decoded the leaf");
            Self::new(center, Position { epoch, index }, status, leaf)
        })
    }

    pub fn from_batch(location: EntryLocation, leaf: Leaf, root_final_size: u64) -> Self {
        let status = if location.index < root_final_size { EntryStatus::RootFinal } else { EntryStatus::GroundFinal };
        Self::new(location.log.center, Position::from_location(location), status, leaf)
    }
}

#[derive(Serialize)]
pub(super) struct ProvenEntryBody {
    #[serde(flatten)]
    entry: EntryBody,
    proof: EntryProof,
    /// Whether `proof` is against a witnessed header, not a final head.
    is_witnessed: bool,
    /// An unproven lower bound, in the answer to a read of a ground-final or root-final entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    holding_center_count: Option<usize>,
    /// The entries that other branches have at the position.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_branches: Vec<ProvenEntryBody>,
}

impl ProvenEntryBody {
    pub fn new(ProvenEntry { entry, proof }: ProvenEntry) -> Self {
        let VerifiedEntry { status, log, index, leaf, is_witnessed, .. } = entry;
        Self {
            entry: EntryBody::new(log.center, Position { epoch: log.epoch, index }, status, leaf),
            proof,
            is_witnessed,
            holding_center_count: None,
            other_branches: Vec::new(),
        }
    }
}

/// Returns a C2SP signed note.
pub(super) async fn get_checkpoint(State(state): SharedState, Path(center): Path<NodeId>) -> ApiResult<String> {
    state.require_validators(center)?;
    Ok(state.client.get_signed_note(center).await?.note)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadParameters {
    leaf_hash: Option<Hash>,
    #[serde(default)]
    wait_s: u64,
}

pub(super) async fn get_entry(
    State(state): SharedState,
    Path((center, position)): Path<(NodeId, Position)>,
    Query(ReadParameters { leaf_hash, wait_s }): Query<ReadParameters>,
) -> ApiResult<Json<ProvenEntryBody>> {
    if wait_s > MAX_WAIT_S {
        return Err(ApiError::from_invalid_request(format!("wait_s {wait_s} is above {MAX_WAIT_S}")));
    }
    let location = position.to_location(center);
    if position.epoch > state.get_current_log(center)?.epoch {
        return Err(ClientError::EntryNotFound(location).into());
    }
    let proven =
        match tokio::time::timeout(Duration::from_secs(wait_s), state.client.wait_until_ruled(location, leaf_hash))
            .await
        {
            Ok(result) => result?,
            Err(_) => state.client.get_entry(location, leaf_hash).await?,
        };
    let other_branches = state.client.list_rival_entries(&proven).await.into_iter().map(ProvenEntryBody::new).collect();
    // The statuses are those of the server's last poll, so a silent center delays no read.
    let report = state.fleet_report.borrow().clone();
    let holding_center_count = report.and_then(|report| {
        let head = state.client.get_session().get_head();
        count_holding_centers(&head.state.registry, &list_statuses(&report.centers), &proven.entry)
    });
    Ok(Json(ProvenEntryBody { holding_center_count, other_branches, ..ProvenEntryBody::new(proven) }))
}

#[derive(Serialize)]
pub(super) struct SignatureBody {
    signature: orbital_protocol::Ed25519Signature,
}

pub(super) async fn get_signature(
    State(state): SharedState,
    Path((center, position)): Path<(NodeId, Position)>,
) -> ApiResult<Json<SignatureBody>> {
    // An index without an entry gets the same error as in a read.
    let parameters = Query(ReadParameters { leaf_hash: None, wait_s: 0 });
    drop(get_entry(State(state.clone()), Path((center, position)), parameters).await?);
    state.require_validators(center)?;
    Ok(Json(SignatureBody { signature: state.client.get_submission_signature(position.to_location(center)).await? }))
}
