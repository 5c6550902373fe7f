//! The error body that every endpoint shares.

use crate::position::Position;
use axum::{
    Json,
    extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use orbital_client::{ClientError, CommandRefusal, Refusal};
use orbital_search::SearchError;
use serde::Serialize;

pub(crate) type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug, Clone, Serialize)]
pub(crate) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// Stable, for programs.
    code: &'static str,
    message: String,
    /// Why the caller may not sign.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unreadable_range: Option<Box<UnreadableRangeBody>>,
}

#[derive(Debug, Clone, Serialize)]
struct UnreadableRangeBody {
    position: Position,
    end_index: u64,
    next_cursor: String,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string(), reason: None, unreadable_range: None }
    }

    pub fn get_code(&self) -> &'static str {
        self.code
    }

    pub fn from_invalid_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid-request", message)
    }

    pub fn from_forbidden(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", message)
    }

    pub fn from_not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not-found", message)
    }

    pub fn from_unauthorized(message: impl ToString) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
    }

    pub fn from_temporary_failure(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "retry", message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        match self.status {
            StatusCode::UNAUTHORIZED => {
                (self.status, [(header::WWW_AUTHENTICATE, "Bearer")], Json(self)).into_response()
            }
            StatusCode::SERVICE_UNAVAILABLE => (self.status, [(header::RETRY_AFTER, "1")], Json(self)).into_response(),
            _ => (self.status, Json(self)).into_response(),
        }
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let create_conflict = |code| Self::new(StatusCode::CONFLICT, code, &error);
        match &error {
            _ if error.is_retryable() => Self::from_temporary_failure(error),
            ClientError::InvalidSubmission(_)
            | ClientError::Campaign(_)
            | ClientError::InvalidCommand(_)
            | ClientError::InvalidHistoryQuery(_)
            | ClientError::InvalidBlobSize { .. }
            | ClientError::Refused(Refusal::Invalid(_)) => Self::from_invalid_request(error),
            ClientError::EntryNotFound(_)
            | ClientError::CommandNotFound { .. }
            | ClientError::UnknownCenter(_)
            | ClientError::Refused(Refusal::NotFound) => Self::from_not_found(error),
            ClientError::Refused(Refusal::SequenceGap { .. }) => create_conflict("sequence-gap"),
            ClientError::Refused(Refusal::SequenceConflict) => create_conflict("sequence-conflict"),
            ClientError::Refused(Refusal::EpochClosed { .. }) | ClientError::LogClosed { .. } => {
                create_conflict("epoch-closed")
            }
            ClientError::Refused(Refusal::Forked) | ClientError::Forked(_) => create_conflict("forked"),
            ClientError::Refused(Refusal::Unavailable) => create_conflict("unavailable"),
            ClientError::Refused(Refusal::CancellationLimit { .. }) => create_conflict("cancellation-limit"),
            ClientError::EntriesUnreadable(range) => {
                let body = UnreadableRangeBody {
                    position: Position::from_location(range.start),
                    end_index: range.end_index,
                    next_cursor: range.next_cursor.to_string(),
                };
                Self { unreadable_range: Some(Box::new(body)), ..create_conflict("unavailable") }
            }
            ClientError::CommandRefused(refusal) => refusal.clone().into(),
            ClientError::Orphaned(_) => create_conflict("orphaned"),
            ClientError::ConflictingHeads { .. } => {
                Self::new(StatusCode::INTERNAL_SERVER_ERROR, "conflicting-heads", error)
            }
            _ => Self::from_temporary_failure(error),
        }
    }
}

impl From<CommandRefusal> for ApiError {
    fn from(refusal: CommandRefusal) -> Self {
        let create_conflict = |code| Self::new(StatusCode::CONFLICT, code, &refusal);
        let error = match refusal {
            CommandRefusal::MissingRole { .. }
            | CommandRefusal::AlreadySigned(_)
            | CommandRefusal::AuthorRevoked(_)
            | CommandRefusal::Unsigned { .. }
            | CommandRefusal::NotASigner(_) => Self::from_forbidden(&refusal),
            CommandRefusal::Finished { .. } | CommandRefusal::Expired(_) | CommandRefusal::NothingToCancel(_) => {
                create_conflict("too-late")
            }
            CommandRefusal::AlreadyApproved { .. }
            | CommandRefusal::CancellationRequested { .. }
            | CommandRefusal::Conflict { .. }
            | CommandRefusal::Repeated { .. }
            | CommandRefusal::ConflictsUnknown { .. }
            | CommandRefusal::ConcurrentApproval { .. }
            | CommandRefusal::Orphaned { .. } => create_conflict(refusal.get_reason()),
            _ => Self::from_invalid_request(&refusal),
        };
        Self { reason: Some(refusal.get_reason()), ..error }
    }
}

impl From<SearchError> for ApiError {
    fn from(error: SearchError) -> Self {
        tracing::error!(%error, "search failed");
        Self::from_temporary_failure("the search index is being repaired")
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                Self::new(rejection.status(), "invalid-request", rejection.body_text())
            }
        }
    )*};
}

convert_rejections!(BytesRejection, JsonRejection, PathRejection, QueryRejection);
