//! Ed25519 statements, as `docs/protocol/formats.md` defines them.

use crate::tree::hash_parts;
use orbital_protocol::{Ed25519PublicKey, Ed25519Signature, Genesis, Hash, codec};

fn hash_in_domain(domain: &str, parts: [&[u8]; 2]) -> Hash {
    hash_parts([&(domain.len() as u32).to_le_bytes(), domain.as_bytes(), parts[0], parts[1]])
}

pub(super) fn compute_genesis_hash(genesis: &Genesis) -> Hash {
    hash_in_domain("orbital/1/genesis", [&codec::encode(genesis), &[]])
}

pub(super) fn verify_statement(
    genesis_hash: Hash,
    domain: &str,
    statement_bytes: &[u8],
    key: &Ed25519PublicKey,
    signature: &Ed25519Signature,
) -> bool {
    let message = hash_in_domain(domain, [&genesis_hash.0, statement_bytes]);
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    ed25519_zebra::VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&signature, &message.0).is_ok())
}
