//! Decides from whose validators a gateway takes commands.
//!
//! A gateway stores no commands, so it gets them again after each start. One validator may lack a cancellation that its
//! center has logged, but a quorum shares an honest validator with each receipt. Until a quorum of a center has repeated its
//! cancellations, the gateway therefore takes that center's commands only from other gateways, through their barriers.

use orbital_protocol::{LogId, NodeId, Registry, ValidatorId};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Confirmations {
    /// The senders of [`orbital_protocol::ToGateway::CancellationsRepeated`] since the start.
    validators: BTreeSet<(LogId, ValidatorId)>,
    confirmed_centers: BTreeSet<NodeId>,
    /// The centers that have sent a command before their quorum, and must repeat it.
    early_centers: BTreeSet<NodeId>,
}

impl Confirmations {
    pub fn record_confirmation(&mut self, registry: &Registry, log: LogId, validator: ValidatorId) {
        self.validators.insert((log, validator));
        let count = self.validators.iter().filter(|(other, _)| *other == log).count();
        // The validators of an earlier epoch lack the later cancellations.
        if registry.get_current_log(log.center) == Some(log)
            && registry.get_validators(log).is_some_and(|validators| count >= validators.get_quorum_size())
        {
            self.confirmed_centers.insert(log.center);
        }
    }

    /// Returns whether the gateway may store a command from a validator of `center`.
    pub fn admit_command(&mut self, center: NodeId) -> bool {
        let is_confirmed = self.confirmed_centers.contains(&center);
        self.early_centers.extend((!is_confirmed).then_some(center));
        is_confirmed
    }

    /// Returns the centers that must now repeat their commands.
    pub fn take_repetition_requests(&mut self) -> Vec<NodeId> {
        self.early_centers.extract_if(.., |center| self.confirmed_centers.contains(center)).collect()
    }

    /// Returns whether each center that can reach the gateway of `own_center` is confirmed.
    pub fn is_complete(&self, registry: &Registry, own_center: NodeId) -> bool {
        let mut centers =
            registry.list_active_centers().filter(|center| registry.parameters.has_wan || *center == own_center);
        centers.all(|center| self.confirmed_centers.contains(&center))
    }
}
