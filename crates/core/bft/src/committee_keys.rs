//! Signs and verifies the core's statements with the fleet's Ed25519 keys.

use std::sync::Arc;

use orbital_protocol::{CryptoContext, Ed25519Claim, Ed25519PublicKey, Ed25519Signature, Signer, codec};

use crate::{Authenticator, MemberIndex, Signature, Statement};

impl codec::Statement for Statement {
    const DOMAIN: &'static str = "orbital/1/bft";
}

/// The [`Authenticator`] of validators and gateways.
pub struct CommitteeKeys {
    pub context: CryptoContext,
    pub signer: Arc<dyn Signer>,
    /// In order of [`MemberIndex`].
    pub member_keys: Vec<Ed25519PublicKey>,
}

impl Authenticator for CommitteeKeys {
    fn sign_statement(&self, statement: &Statement) -> Signature {
        self.context.sign_ed25519(&*self.signer, statement).0
    }

    fn verify_signatures(&self, statement: &Statement, signatures: &[(MemberIndex, Signature)]) -> bool {
        let message = self.context.compute_message(statement);
        let create_claim = |(signer, signature): &(MemberIndex, Signature)| {
            let key = *self.member_keys.get(usize::from(*signer))?;
            Some(Ed25519Claim { key, message, signature: Ed25519Signature(*signature) })
        };
        let claims: Option<Vec<_>> = signatures.iter().map(create_claim).collect();
        claims.is_some_and(|claims| self.context.scheme.verify_ed25519(&claims))
    }
}
