//! Bearer tokens. A principal signs its own, so the server stores no credentials.

use crate::{
    codec::{self, Statement},
    derive::*,
    *,
};
use std::{fmt, str::FromStr, time::Duration};

const PREFIX: &str = "orbital1_";
/// No server takes a token whose expiry is further ahead.
pub const MAX_TOKEN_LIFETIME: Duration = Duration::from_secs(90 * 86_400);
/// By how much the clock of a token's signer may be ahead of the server's.
const MAX_CLOCK_OFFSET_S: u64 = 300;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Claims {
    principal: PrincipalId,
    expiry_unix_s: u64,
}

impl Statement for Claims {
    const DOMAIN: &'static str = "orbital/1/access-token";
}

/// Identifies a principal until it expires or governance changes the principal's key. It cannot sign an entry.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccessToken {
    claims: Claims,
    signature: Ed25519Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("expected the header `Authorization: Bearer {PREFIX}...`; `orbital token` prints a token")]
    Malformed,
    #[error("token expired at Unix time {0}")]
    Expired(u64),
    #[error("token expires more than {0} s from now, which is this server's limit; create one with a shorter life")]
    LifetimeTooLong(u64),
    #[error("token is not signed by the current key of principal {0}")]
    InvalidSignature(PrincipalId),
}

impl AccessToken {
    pub fn create(
        context: &CryptoContext,
        signer: &dyn PrincipalSigner,
        principal: PrincipalId,
        expiry_unix_s: u64,
    ) -> Result<Self, SigningError> {
        let claims = Claims { principal, expiry_unix_s };
        Ok(Self { claims, signature: context.request_signature(signer, &claims)? })
    }

    pub fn verify(
        &self,
        context: &CryptoContext,
        registry: &Registry,
        now_unix_s: u64,
        max_lifetime: Duration,
    ) -> Result<PrincipalId, TokenError> {
        let Claims { principal, expiry_unix_s } = self.claims;
        let key = registry.principals.get(&principal).map(|principal| principal.key);
        if !key.is_some_and(|key| context.verify_ed25519(&key, &self.claims, &self.signature)) {
            return Err(TokenError::InvalidSignature(principal));
        }
        check_token_expiry(expiry_unix_s, now_unix_s, max_lifetime).map(|()| principal)
    }
}

pub fn check_token_expiry(expiry_unix_s: u64, now_unix_s: u64, max_lifetime: Duration) -> Result<(), TokenError> {
    let max_lifetime_s = max_lifetime.min(MAX_TOKEN_LIFETIME).as_secs();
    match expiry_unix_s.saturating_sub(now_unix_s) {
        0 => Err(TokenError::Expired(expiry_unix_s)),
        remaining_s if remaining_s > max_lifetime_s + MAX_CLOCK_OFFSET_S => {
            Err(TokenError::LifetimeTooLong(max_lifetime_s))
        }
        _ => Ok(()),
    }
}

impl fmt::Display for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", hex::encode(codec::encode(self)))
    }
}

impl FromStr for AccessToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let bytes = text.strip_prefix(PREFIX).and_then(|digits| hex::decode(digits).ok());
        bytes.and_then(|bytes| codec::decode(&bytes).ok()).ok_or(TokenError::Malformed)
    }
}

/// What a principal signs to upload a blob through a relay, since a token alone must not write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct BlobUpload {
    pub principal: PrincipalId,
    pub blob: BlobId,
}

impl Statement for BlobUpload {
    const DOMAIN: &'static str = "orbital/1/blob-upload";
}
