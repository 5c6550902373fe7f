//! Bearer tokens. A principal signs its own, so the server stores no credentials.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_config::get_unix_time;
use orbital_protocol::{
    CryptoContext, Ed25519Signature, PrincipalId, Registry, Signer,
    codec::{self, Statement},
};
use std::{fmt, str::FromStr, time::Duration};

const PREFIX: &str = "orbital1_";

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
    #[error("token is not signed by the current key of principal {0}")]
    InvalidSignature(PrincipalId),
}

impl AccessToken {
    pub fn create(context: &CryptoContext, signer: &dyn Signer, principal: PrincipalId, lifetime: Duration) -> Self {
        let claims = Claims { principal, expiry_unix_s: get_unix_time().saturating_add(lifetime).as_secs() };
        Self { claims, signature: context.sign_ed25519(signer, &claims) }
    }

    pub fn verify(&self, context: &CryptoContext, registry: &Registry) -> Result<PrincipalId, TokenError> {
        let Claims { principal, expiry_unix_s } = self.claims;
        let key = registry.principals.get(&principal).map(|principal| principal.key);
        if !key.is_some_and(|key| context.verify_ed25519(&key, &self.claims, &self.signature)) {
            return Err(TokenError::InvalidSignature(principal));
        }
        if get_unix_time().as_secs() >= expiry_unix_s { Err(TokenError::Expired(expiry_unix_s)) } else { Ok(principal) }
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

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetSpec, KeyOwner};

    #[test]
    fn accept_only_unexpired_token_of_current_key() {
        let fleet = TestFleet::create_standard(&FleetSpec::new(4, 1));
        let signer = fleet.create_signer(KeyOwner::Principal(PrincipalId(1)));
        let verify = |principal, lifetime_s, registry| {
            let token =
                AccessToken::create(&fleet.context, &*signer, PrincipalId(principal), Duration::from_secs(lifetime_s));
            token.to_string().parse::<AccessToken>()?.verify(&fleet.context, registry)
        };
        let registry = &*fleet.genesis.registry;
        assert_eq!(verify(1, 600, registry), Ok(PrincipalId(1)));
        assert_eq!(verify(2, 600, registry), Err(TokenError::InvalidSignature(PrincipalId(2))));
        assert!(matches!(verify(1, 0, registry), Err(TokenError::Expired(_))));
        let revoked = Registry { principals: Default::default(), ..registry.clone() };
        assert_eq!(verify(1, 600, &revoked), Err(TokenError::InvalidSignature(PrincipalId(1))));
    }
}
