//! The interface between a driver and a node with a radio.

use crate::{Radio, UnreadableRecord};
use orbital_contact_plan::ContactPlan;
use orbital_link::modem::Carrier;
use orbital_protocol::*;
use orbital_root::ReplicaConfig;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Everything that a satellite or gateway needs at its start, besides its records.
#[derive(Clone)]
pub struct NodeSetup {
    pub node: NodeId,
    pub genesis: Arc<Genesis>,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The node's key, and during a rotation also its next one. The registry selects which one signs.
    pub signers: Vec<Arc<dyn Signer>>,
    /// The contact plan that genesis names.
    pub plan: Arc<ContactPlan>,
    /// Random and new at every start: replay protection depends on it.
    pub entropy: [u8; 32],
    /// Mission time per wall time: 1 in flight and in a simulation.
    pub clock_speed: f64,
    /// The value of a satellite's monotonic counter, if that is readable.
    pub counter: Option<u64>,
    /// Reads the written blob records. Without it they are among the node's records, and stay in memory.
    pub blob_disk: Option<Arc<dyn orbital_command::BlobDisk>>,
    pub tuning: orbital_root::Tuning,
    /// Only a simulation lowers them.
    pub gate_limits: orbital_command::GateLimits,
}

impl NodeSetup {
    /// Returns a setup with one key and default tuning.
    pub fn new(
        node: NodeId,
        genesis: Arc<Genesis>,
        scheme: Arc<dyn SignatureScheme>,
        signer: Arc<dyn Signer>,
        plan: Arc<ContactPlan>,
        entropy: [u8; 32],
    ) -> Self {
        Self {
            node,
            genesis,
            scheme,
            signers: vec![signer],
            plan,
            entropy,
            clock_speed: 1.0,
            counter: None,
            blob_disk: None,
            tuning: orbital_root::Tuning::default(),
            gate_limits: orbital_command::GateLimits::default(),
        }
    }

    pub fn create_replica_config(&self) -> ReplicaConfig {
        let Self { node, genesis, scheme, signers, plan, entropy, tuning, .. } = self.clone();
        ReplicaConfig { genesis, scheme, signers, node, plan, entropy, tuning }
    }

    /// Returns the key that `registry` lists for this node, if the node holds it.
    pub fn find_signer(&self, registry: &Registry) -> Option<&Arc<dyn Signer>> {
        let key = registry.get_node_keys(self.node)?.ed25519;
        self.signers.iter().find(|signer| signer.get_ed25519_key() == key)
    }
}

/// The inputs that come from a modem. Their effects appear at the next poll.
pub trait RadioNode {
    fn get_radio_mut(&mut self) -> &mut Radio;

    /// The transmitter toward `peer` is up at `bytes_per_s`, or down.
    fn handle_carrier(&mut self, peer: NodeId, bytes_per_s: Option<u32>) {
        self.get_radio_mut().handle_carrier(peer, bytes_per_s);
    }

    /// The transmitter is up toward exactly these peers.
    fn handle_carriers(&mut self, carriers: &[Carrier]) {
        self.get_radio_mut().handle_carriers(carriers);
    }

    fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        self.get_radio_mut().handle_datagram(now, peer, datagram);
    }

    /// Lists the records that the node started without. The driver must keep them. A test double has none.
    fn list_unreadable_records(&self) -> &[UnreadableRecord] {
        &[]
    }

    /// Returns when to poll again if no input comes first. Read it after each poll.
    fn get_deadline(&self) -> Option<MissionTime>;
}

/// What a node reports about itself: one line of `events.jsonl`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum NodeEvent {
    /// The node has a newer final head. It may skip heights.
    Head { time: MissionTime, committee_epoch: u32, height: u64, view: View, hash: Hash },
    /// The node holds a witness certificate for a block above its final head.
    Witnessed { time: MissionTime, committee_epoch: u32, height: u64, hash: Hash },
    /// The node has entered a root view.
    View { time: MissionTime, view: View },
    /// A decision of this satellite's gate.
    Outcome(Outcome),
}
