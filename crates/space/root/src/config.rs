//! What a replica is created with.

use crate::SECOND_MS;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{Genesis, NodeId, SignatureScheme, Signer};
use std::sync::Arc;

#[derive(Clone)]
pub struct ReplicaConfig {
    pub genesis: Arc<Genesis>,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The node's current keys and, during a key rotation, its next. The replica signs with those that the registry
    /// names, and only relays if it names none.
    pub signers: Vec<Arc<dyn Signer>>,
    pub node: NodeId,
    /// Only deadlines depend on it.
    pub plan: Arc<ContactPlan>,
    /// Must be random and different at every start: rejoin nonces derive from it.
    pub entropy: [u8; 32],
    pub tuning: Tuning,
}

/// Local timing. No value affects safety. Durations are in mission time.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tuning {
    /// How long a proposer waits after an item for others to share its block.
    pub gather_delay_ms: u64,
    /// The least time between two blocks. It grows as the window fills.
    pub block_interval_ms: u64,
    /// How long a satellite may withhold a vote while a peer is still sending newer blocks.
    pub vote_delay_ms: u64,
    /// Replaces every deadline from the contact plan. Off by default, since no single value suits all plans; set it
    /// only if there is no plan (`journal/root-deadlines.md`).
    pub fixed_timeout_ms: Option<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            gather_delay_ms: 3 * SECOND_MS,
            block_interval_ms: 20 * SECOND_MS,
            vote_delay_ms: 10 * SECOND_MS,
            fixed_timeout_ms: None,
        }
    }
}
