//! Decides whether the key that signed an outcome was valid when the outcome was logged.
//!
//! No root head says when a key was replaced. For an entry that is logged while this machine runs, the newest committee
//! decides. An earlier entry may be read again at a start, and must end its command as it did then. So a replaced key counts
//! up to the satellite's first statement under its present key.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomeKeys {
    /// The time of the first call of [`Self::add_leaf`].
    #[borsh(skip)]
    start_time: Option<MissionTime>,
    /// For each satellite, its key at the time when a statement under that key was read.
    used_keys: BTreeMap<NodeId, Option<Ed25519PublicKey>>,
}

impl OutcomeKeys {
    /// Takes every control entry, in log order.
    pub(crate) fn add_leaf(&mut self, verifier: &RootVerifier, registry: &Registry, now: MissionTime, leaf: &Leaf) {
        self.start_time.get_or_insert(now);
        let satellite = match &leaf.entry {
            Entry::ChainHead(received) => Some(received.signed.head.satellite),
            Entry::Outcome(signed) => Some(signed.outcome.satellite),
            entry => entry.get_link().map(|signed| signed.link.satellite),
        };
        if let Some(satellite) = satellite.filter(|satellite| !self.has_used_present_key(registry, *satellite))
            && leaf.entry.verify_satellite_signature(verifier).is_ok_and(|status| status != KeyStatus::Replaced)
        {
            self.used_keys.insert(satellite, get_key(registry, satellite));
        }
    }

    /// Judges an outcome of `satellite` that has just been added.
    pub(crate) fn is_authentic(
        &self,
        verifier: &RootVerifier,
        registry: &Registry,
        satellite: NodeId,
        leaf: &Leaf,
    ) -> bool {
        match leaf.entry.verify_satellite_signature(verifier) {
            Ok(KeyStatus::Current | KeyStatus::Retired) => true,
            Ok(KeyStatus::Replaced) => {
                Some(leaf.time) < self.start_time && !self.has_used_present_key(registry, satellite)
            }
            Err(_) => false,
        }
    }

    fn has_used_present_key(&self, registry: &Registry, satellite: NodeId) -> bool {
        self.used_keys.get(&satellite) == Some(&get_key(registry, satellite))
    }
}

fn get_key(registry: &Registry, satellite: NodeId) -> Option<Ed25519PublicKey> {
    registry.get_satellite_keys(satellite).map(|keys| keys.ed25519)
}
