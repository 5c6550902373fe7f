//! Writes: signed submissions and blobs.

use super::{Caller, JsonBody, Path, Query, SharedState, entries::ProvenEntryBody};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{
    Extension, Json, RequestExt,
    body::Bytes,
    extract::{FromRequest, Request, State, rejection::BytesRejection},
};
use orbital_client::{ClientError, Refusal, SubmissionLookup};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmissionBody {
    #[serde(with = "hex")]
    submission_hex: Vec<u8>,
}

#[derive(Deserialize)]
struct CenterParameter {
    center: NodeId,
}

#[derive(Deserialize)]
struct ConsentParameter {
    #[serde(default)]
    allow_conflicts: bool,
}

/// The command or campaign in the path of a [`SubmissionRequest`].
#[derive(Deserialize)]
pub(super) struct IdParameter {
    pub id: CommandId,
}

/// A submission that `caller` has signed for the center in the request's path, and has the roles for.
pub(super) struct SubmissionRequest {
    pub state: Arc<ServerState>,
    pub caller: Caller,
    pub signed: SignedSubmission,
    pub allows_conflicts: bool,
}

impl FromRequest<Arc<ServerState>> for SubmissionRequest {
    type Rejection = ApiError;

    async fn from_request(mut request: Request, state: &Arc<ServerState>) -> ApiResult<Self> {
        let caller = *request.extensions().get::<Caller>().expect("the route requires a token");
        let Path(CenterParameter { center }) = request.extract_parts().await?;
        let Query(ConsentParameter { allow_conflicts }) = request.extract_parts().await?;
        let JsonBody(SubmissionBody { submission_hex }) = request.extract().await?;
        let signed: SignedSubmission = codec::decode(&submission_hex).map_err(ApiError::from_invalid_request)?;
        let Submission { log, client, .. } = signed.submission;
        if client != caller.0 {
            let message = format!("submission is of client {client}, but the token of {}", caller.0);
            return Err(ApiError::from_forbidden(message));
        }
        if log.center != center {
            let message = format!("submission is for center {}, expected {center}", log.center);
            return Err(ApiError::from_invalid_request(message));
        }
        let session = state.client.get_session();
        let claim = match signed.authorize(session.get_context(), &session.get_head().state.registry) {
            Ok(claim) => claim,
            Err(error @ SubmissionError::MissingRole { .. }) => return Err(ApiError::from_forbidden(error)),
            Err(error) => return Err(ApiError::from_invalid_request(error)),
        };
        if !session.get_context().scheme.verify_ed25519(&[claim]) {
            return Err(ApiError::from_invalid_request("the submission's signature is invalid"));
        }
        for order in signed.submission.entries.iter().filter_map(Entry::get_order) {
            let result = session.get_head().state.registry.check_principal_limits(caller.0, order);
            result.map_err(ApiError::from_forbidden)?;
        }
        Ok(Self { state: Arc::clone(state), caller, signed, allows_conflicts: allow_conflicts })
    }
}

impl SubmissionRequest {
    pub fn get_center(&self) -> NodeId {
        self.signed.submission.log.center
    }

    /// Logs the submission if its `check` passes, and returns its last entry.
    ///
    /// A submission can fail the check because of its own effect, so the repeat of a logged one succeeds regardless.
    pub async fn relay_submission(&self, check: impl Future<Output = ApiResult<()>>) -> SubmissionResponse {
        let client = &self.state.client;
        let submission = &self.signed.submission;
        let check = async {
            let (result, announcement) = tokio::join!(check, self.check_conflicts());
            if let (Err(_), Ok(announcement)) = (&result, &announcement) {
                announcement.withdraw_commands().await;
            }
            result.and(announcement)?;
            let commands = submission.entries.iter().filter_map(Entry::get_command);
            let new_commands = Vec::from_iter(commands.filter(|command| command.signatures.len() <= 1));
            ApiResult::Ok(client.announce_commands(self.get_center(), &new_commands).await?)
        };
        let check_time = match self.state.passed_checks.take_check_time(submission) {
            Some(time) => Ok(time),
            None => check.await.map(|()| tokio::time::Instant::now()),
        };
        if let Err(error) = &check_time
            && !matches!(client.look_up_submission(submission).await?, SubmissionLookup::Logged(_))
        {
            return Err(error.clone());
        }
        let result = client.relay_and_prove_submission(&self.signed).await;
        if let (Ok(time), Err(ClientError::Refused(Refusal::SequenceConflict))) = (check_time, &result) {
            self.state.passed_checks.insert_check(submission, time);
        }
        Ok(Json(ProvenEntryBody::new(result?)))
    }
}

pub(super) type SubmissionResponse = ApiResult<Json<ProvenEntryBody>>;

pub(super) async fn submit_entries(request: SubmissionRequest) -> SubmissionResponse {
    request.relay_submission(request.check_commands()).await
}

#[derive(Serialize)]
pub(super) struct NextSequence {
    epoch: u32,
    sequence: u64,
    /// The tag of the caller's previous submission, or 0. A new stream must have another one.
    previous_stream_tag: u32,
    format: FleetFormat,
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
        return Err(session.explain_closed_log(log).into());
    }
    let client = &state.client;
    let proof = client.read_open_log(log, client.find_last_entry(log, 0)).await?.map(|proven| proven.proof);
    let newest = client.read_open_log(log, client.find_submission(log, caller.0, None)).await?;
    let (sequence, previous_stream_tag) = newest.map_or((0, 0), |(_, leaf)| (leaf.sequence + 1, leaf.stream_tag));
    let format = session.get_head().state.registry.get_format();
    Ok(Json(NextSequence { epoch: log.epoch, sequence, previous_stream_tag, format, proof }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UploadParameters {
    signature: Option<Ed25519Signature>,
}

pub(super) async fn upload_blob(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    Query(UploadParameters { signature }): Query<UploadParameters>,
    bytes: Result<Bytes, BytesRejection>,
) -> ApiResult<Json<BlobId>> {
    let session = state.client.get_session();
    let head = session.get_head();
    let operator = head.state.registry.get_client(caller.0).filter(|(_, roles)| roles.contains(&Role::Operator));
    let Some((key, _)) = operator else {
        return Err(ApiError::from_forbidden(format!("client {} lacks the operator role", caller.0)));
    };
    let bytes = bytes?;
    let blob = BlobId::from_bytes(&bytes).expect("the body limit is below 4 GiB");
    let upload = BlobUpload { principal: caller.0, blob };
    if !signature.is_some_and(|signature| session.get_context().verify_ed25519(key, &upload, &signature)) {
        return Err(ApiError::from_forbidden(format!(
            "parameter `signature` must be the signature of client {} on this upload; `orbital command upload` needs none",
            caller.0
        )));
    }
    Ok(Json(state.client.relay_blob(caller.0, bytes.into()).await?.0))
}
