//! What a satellite reports about the key that it has generated on [`CommandAction::GenerateKey`].

use crate::{codec::Statement, derive::*, *};

/// The next key's own signature. The link that holds it has the signature of the present key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct KeyProof {
    pub keys: NodeKeys,
    pub signature: Ed25519Signature,
}

#[derive(BorshSerialize)]
struct KeyClaim<'a> {
    /// The identifier covers the satellite.
    command: CommandId,
    keys: &'a NodeKeys,
}

impl Statement for KeyClaim<'_> {
    const DOMAIN: &'static str = "orbital/1/next-key";
}

impl KeyProof {
    pub fn create(context: &CryptoContext, command: CommandId, next_signer: &dyn Signer) -> Self {
        let keys = next_signer.get_node_keys();
        Self { signature: context.sign_ed25519(next_signer, &KeyClaim { command, keys: &keys }), keys }
    }

    /// Returns whether the holder of both signing keys has answered `command`.
    pub fn verify(&self, context: &CryptoContext, command: CommandId) -> bool {
        context.verify_ed25519(&self.keys.ed25519, &KeyClaim { command, keys: &self.keys }, &self.signature)
            && context.scheme.verify_node_keys(&self.keys)
    }
}
