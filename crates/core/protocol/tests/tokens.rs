//! Bearer tokens.

use orbital_fixtures::TestFleet;
use orbital_protocol::{AccessToken, FleetSpec, KeyOwner, PrincipalId, Registry, TokenError};

#[test]
fn accept_only_unexpired_token_of_current_key() {
    let fleet = TestFleet::create_standard(&FleetSpec::new(4, 1).with_witness_votes());
    let signer = fleet.create_signer(KeyOwner::Principal(PrincipalId(1)));
    let verify_token = |principal, expiry_unix_s, registry| {
        let token = AccessToken::create(&fleet.context, &signer, PrincipalId(principal), expiry_unix_s).unwrap();
        token.to_string().parse::<AccessToken>()?.verify(&fleet.context, registry, 1_000, std::time::Duration::MAX)
    };
    let registry = &*fleet.genesis.registry;
    assert_eq!(verify_token(1, 1_001, registry), Ok(PrincipalId(1)));
    assert_eq!(verify_token(2, 1_001, registry), Err(TokenError::InvalidSignature(PrincipalId(2))));
    assert_eq!(verify_token(1, 1_000, registry), Err(TokenError::Expired(1_000)));
    let max_lifetime_s = 90 * 86_400;
    assert_eq!(verify_token(1, 1_000 + max_lifetime_s, registry), Ok(PrincipalId(1)));
    assert_eq!(verify_token(1, 2_000 + max_lifetime_s, registry), Err(TokenError::LifetimeTooLong(max_lifetime_s)));
    let revoked = Registry { principals: Default::default(), ..registry.clone() };
    assert_eq!(verify_token(1, 1_001, &revoked), Err(TokenError::InvalidSignature(PrincipalId(1))));
}
