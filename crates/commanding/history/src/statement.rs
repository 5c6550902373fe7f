//! Judges a satellite's signature under the registry of its time.

use crate::FleetKeys;
use orbital_protocol::*;

/// The voting_status of the key that signed a statement, at the time when the statement was logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyValidity {
    Valid,
    Removed,
}

/// Verifies an outcome, link or head of `satellite`. Returns `None` if no key of the satellite signed it.
pub(crate) fn verify_statement(keys: FleetKeys<'_>, satellite: NodeId, leaf: &Leaf) -> Option<KeyValidity> {
    let context = keys.verifier.get_context();
    let is_signer = |registry: &Hashed<Registry>| {
        registry.get_satellite_keys(satellite).is_some_and(|NodeKeys { ed25519: key, .. }| match &leaf.entry {
            Entry::Outcome(signed) => context.verify_ed25519(key, &signed.outcome, &signed.signature),
            Entry::ChainHead(head) => context.verify_ed25519(key, &head.signed.head, &head.signed.signature),
            entry => {
                entry.get_link().is_some_and(|signed| context.verify_ed25519(key, &signed.link, &signed.signature))
            }
        })
    };
    if is_signer(keys.registries.get_registry_at(leaf.time)) || is_signer(keys.registries.get_head_registry()) {
        return Some(KeyValidity::Valid);
    }
    let mut registries: Vec<_> = keys.registries.list_registries_around(leaf.time).collect();
    registries.dedup_by_key(|registry| registry.get_satellite_keys(satellite).map(|keys| keys.ed25519));
    registries.into_iter().any(is_signer).then_some(KeyValidity::Removed)
}

/// Returns whether the key that signed the statement in `leaf` has not been replaced, or had not been when the statement
/// was logged. Fails if no key of `satellite` signed it.
pub(crate) fn has_valid_key(keys: FleetKeys<'_>, satellite: NodeId, leaf: &Leaf) -> Result<bool, ChainError> {
    let status = leaf.entry.verify_satellite_signature(keys.verifier)?;
    Ok(status != KeyStatus::Replaced || verify_statement(keys, satellite, leaf) == Some(KeyValidity::Valid))
}

/// Identifies the satellite's statement in `entry`, whichever gateway has received it.
pub fn hash_statement(entry: &Entry) -> Hash {
    Hash::compute(&match entry {
        Entry::ChainHead(received) => codec::encode(&received.signed),
        entry => codec::encode(entry),
    })
}

/// Returns whether `outcome` says that its command ran or may have run.
pub fn is_execution(outcome: &Outcome) -> bool {
    outcome.kind == OutcomeKind::Executed || outcome.kind.is_effect_unknown()
}
