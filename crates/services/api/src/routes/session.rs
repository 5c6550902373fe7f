//! The caller's identity, and the constants that a client needs to sign and to show times.

use super::{Caller, SharedState, credentials::Credential};
use crate::error::{ApiError, ApiResult};
use axum::{Extension, Json, extract::State};
use orbital_protocol::{Ed25519PublicKey, Hash, Principal, PrincipalId, Role, TokenError};
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct SessionBody {
    principal: PrincipalId,
    #[serde(flatten)]
    registration: Principal,
    genesis_hash: Hash,
    /// Mission time `t` is shown as the UTC of Unix time `mission_start_unix_ms + t`.
    mission_start_unix_ms: u64,
    /// The clock reaches mission time `t` at the wall time `clock_origin_unix_ms + t / clock_speed`.
    clock_origin_unix_ms: u64,
    clock_speed: f64,
}

pub(super) async fn get_session(
    State(state): SharedState,
    Extension(Caller(principal)): Extension<Caller>,
    Extension(credential): Extension<Credential>,
) -> ApiResult<Json<SessionBody>> {
    let session = state.client.get_session();
    let registration = match credential {
        Credential::Principal(_) => session.get_head().state.registry.principals.get(&principal).cloned(),
        Credential::Reader(reader) => {
            Some(Principal { name: reader.name, key: Ed25519PublicKey([0; 32]), roles: vec![Role::Auditor] })
        }
    };
    Ok(Json(SessionBody {
        principal,
        registration: registration
            .ok_or_else(|| ApiError::from_unauthorized(TokenError::InvalidSignature(principal)))?,
        genesis_hash: session.get_context().genesis_hash,
        mission_start_unix_ms: session.get_genesis().mission_start_unix_ms,
        clock_origin_unix_ms: state.clock.get_origin_unix_ms(),
        clock_speed: state.clock.get_speed(),
    }))
}
