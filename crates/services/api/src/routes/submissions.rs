//! Writes: signed submissions and blobs.

use super::{Caller, JsonBody, Path, SharedState, actions::check_commands, entries::ProvenEntryBody};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{State, rejection::BytesRejection},
};
use orbital_client::{ClientError, EntryLocation};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmissionBody {
    #[serde(with = "hex")]
    submission_hex: Vec<u8>,
}

impl SubmissionBody {
    /// Decodes the submission, and checks that `caller` signed it for `center` and has the roles that it needs.
    pub fn verify_submission(
        &self,
        state: &ServerState,
        caller: Caller,
        center: NodeId,
    ) -> ApiResult<SignedSubmission> {
        let signed: SignedSubmission = codec::decode(&self.submission_hex).map_err(ApiError::from_invalid_request)?;
        let Submission { log, client, .. } = signed.submission;
        if client != caller.0 {
            return Err(ApiError::from_forbidden(format!(
                "submission is of client {client}, but the token of {}",
                caller.0
            )));
        }
        if log.center != center {
            return Err(ApiError::from_invalid_request(format!(
                "submission is for center {}, expected {center}",
                log.center
            )));
        }
        let session = state.client.get_session();
        let claim =
            signed.authorize(session.get_context(), &session.get_head().state.registry).map_err(
                |error| match error {
                    SubmissionError::MissingRole { .. } => ApiError::from_forbidden(error),
                    _ => ApiError::from_invalid_request(error),
                },
            )?;
        if !session.get_context().scheme.verify_ed25519(&[claim]) {
            return Err(ApiError::from_invalid_request("the submission's signature is invalid"));
        }
        Ok(signed)
    }
}

/// Logs a verified submission if its `check` has passed, and returns its last entry.
///
/// A submission can fail the check because of its own effect, so the repeat of a logged one succeeds regardless.
pub(super) async fn relay_submission(
    state: &ServerState,
    signed: &SignedSubmission,
    check: ApiResult<()>,
) -> ApiResult<Json<ProvenEntryBody>> {
    if let Err(error) = check {
        let Submission { log, client, sequence, ref entries, .. } = signed.submission;
        let logged = state.client.find_submission(log, client, Some(sequence)).await?;
        if logged.is_none_or(|(_, leaf)| Some(&leaf.entry) != entries.first()) {
            return Err(error);
        }
    }
    let first = state.client.relay_submission(signed).await?;
    let last = EntryLocation { index: first.index + signed.submission.entries.len() as u64 - 1, ..first };
    Ok(Json(ProvenEntryBody::new(state.client.get_entry(last, None).await?)))
}

pub(super) async fn submit_entries(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(center): Path<NodeId>,
    JsonBody(body): JsonBody<SubmissionBody>,
) -> ApiResult<Json<ProvenEntryBody>> {
    let signed = body.verify_submission(&state, caller, center)?;
    relay_submission(&state, &signed, check_commands(&state, caller, &signed).await).await
}

#[derive(Serialize)]
pub(super) struct NextSequence {
    epoch: u32,
    sequence: u64,
    /// The proof of the epoch's last entry. Whatever takes `sequence` lies beyond its tree, so a client that distrusts
    /// a refusal needs to read the log only from there.
    proof: Option<EntryProof>,
}

pub(super) async fn get_next_sequence(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Path(center): Path<NodeId>,
) -> ApiResult<Json<NextSequence>> {
    let log = state.get_current_log(center)?;
    let session = state.client.get_session();
    if session.get_head().state.get_active_validators(log).is_none() || session.get_evidence(log).is_some() {
        return Err(ClientError::Forked(log).into());
    }
    let proof = state.client.find_last_entry(log, 0).await?.map(|proven| proven.proof);
    let newest = state.client.find_submission(log, caller.0, None).await?;
    Ok(Json(NextSequence { epoch: log.epoch, sequence: newest.map_or(0, |(_, leaf)| leaf.sequence + 1), proof }))
}

pub(super) async fn upload_blob(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    bytes: Result<Bytes, BytesRejection>,
) -> ApiResult<Json<BlobId>> {
    let head = state.client.get_session().get_head();
    if !head.state.registry.get_client(caller.0).is_some_and(|(_, roles)| roles.contains(&Role::Operator)) {
        return Err(ApiError::from_forbidden(format!("client {} lacks the operator role", caller.0)));
    }
    Ok(Json(state.client.upload_blob(bytes?.into()).await?.0))
}
