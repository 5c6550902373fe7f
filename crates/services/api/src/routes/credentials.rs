//! Who a request is from: a principal with its own token, or a reader whom the OIDC provider vouches for.

use super::{Caller, JsonBody, SharedState};
use crate::error::{ApiError, ApiResult};
use crate::oidc::{OidcProvider, OidcReader};
use crate::state::ServerState;
use axum::http::{HeaderMap, header};
use axum::{Json, extract::State};
use orbital_config::get_unix_time;
use orbital_protocol::{AccessToken, MAX_TOKEN_LIFETIME, PrincipalId, TokenError, check_token_expiry};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;

/// All OIDC readers act as this principal, which has no key and no role, and share its quotas.
const OIDC_READER: PrincipalId = PrincipalId(u32::MAX);

#[derive(Clone)]
pub struct AccessOptions {
    /// A token is refused while its expiry is further ahead.
    pub max_token_lifetime: Duration,
    pub oidc: Option<crate::OidcOptions>,
}

#[derive(Clone)]
pub(super) enum Credential {
    Principal(AccessToken),
    Reader(OidcReader),
}

impl Credential {
    pub async fn from_headers(state: &ServerState, headers: &HeaderMap) -> ApiResult<Self> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let parts =
            value.and_then(|value| value.split_once(' ')).filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
        let token = parts.map_or("", |(_, token)| token.trim());
        match find_provider(state) {
            Ok(provider) if token.contains('.') => provider.verify_token(token).await.map(Self::Reader),
            _ => token.parse().map(Self::Principal).map_err(|error: TokenError| ApiError::from_unauthorized(error)),
        }
    }

    /// Checks what can change while a subscription lasts: the time and the registry.
    pub fn verify_caller(&self, state: &ServerState) -> ApiResult<Caller> {
        let now_unix_s = get_unix_time().as_secs();
        let max_lifetime = state.access.get().map_or(MAX_TOKEN_LIFETIME, |access| access.max_token_lifetime);
        let result = match self {
            Self::Reader(reader) => {
                check_token_expiry(reader.expiry_unix_s, now_unix_s, max_lifetime).map(|()| OIDC_READER)
            }
            Self::Principal(token) => {
                let context = state.client.get_session().get_context();
                token.verify(context, &state.heads.get_client_registry(), now_unix_s, max_lifetime)
            }
        };
        let principal = result.map_err(ApiError::from_unauthorized)?;
        let result = state.heads.get_client_registry().check_principal_expiry(principal, state.clock.get_time());
        result.map(|()| Caller(principal)).map_err(ApiError::from_unauthorized)
    }
}

pub(crate) struct AccessPolicy {
    max_token_lifetime: Duration,
    provider: Option<OidcProvider>,
}

impl AccessPolicy {
    pub fn new(AccessOptions { max_token_lifetime, oidc }: AccessOptions) -> Result<Self, String> {
        Ok(Self { max_token_lifetime, provider: oidc.map(OidcProvider::new).transpose()? })
    }
}

fn find_provider(state: &ServerState) -> ApiResult<&OidcProvider> {
    let provider = state.access.get().and_then(|access| access.provider.as_ref());
    provider.ok_or_else(|| ApiError::from_not_found("this server has no --oidc-issuer"))
}

pub(super) async fn get_login(State(state): SharedState) -> ApiResult<Json<Value>> {
    let Ok(provider) = find_provider(&state) else { return Ok(Json(json!({"oidc": null}))) };
    let (endpoint, scope) = provider.fetch_authorization_endpoint().await?;
    Ok(Json(
        json!({"oidc": {"authorization_endpoint": endpoint, "client_id": provider.get_client_id(), "scope": scope}}),
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LoginBody {
    code: String,
    code_verifier: String,
    redirect_uri: String,
}

pub(super) async fn redeem_login(
    State(state): SharedState,
    JsonBody(body): JsonBody<LoginBody>,
) -> ApiResult<Json<Value>> {
    let token = find_provider(&state)?.redeem_code(&body.code, &body.code_verifier, &body.redirect_uri).await?;
    Ok(Json(json!({"token": token})))
}
