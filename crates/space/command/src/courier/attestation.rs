//! A gateway's signed list of the cancellations that it knows. Unlike a briefing, another gateway can forward it.

use super::CommandList;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub gateway: NodeId,
    pub satellite: NodeId,
    /// The gateway's clock.
    pub time: MissionTime,
    pub commands: CommandList,
}

impl Statement for Attestation {
    const DOMAIN: &'static str = "orbital/1/cancellation-attestation";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAttestation {
    pub attestation: Attestation,
    pub signature: Ed25519Signature,
}

impl Attestation {
    pub fn sign(self, context: &CryptoContext, signer: &dyn Signer) -> SignedAttestation {
        SignedAttestation { signature: context.sign_ed25519(signer, &self), attestation: self }
    }
}

impl SignedAttestation {
    /// Returns whether the gateway's key in `registry` has signed the attestation.
    pub fn is_authentic(&self, context: &CryptoContext, registry: &Registry) -> bool {
        let gateway = self.attestation.gateway;
        let keys = registry.get_node_keys(gateway).filter(|_| gateway.is_center());
        keys.is_some_and(|keys| context.verify_ed25519(&keys.ed25519, &self.attestation, &self.signature))
    }
}
