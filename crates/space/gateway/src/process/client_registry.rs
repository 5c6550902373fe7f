//! Tells the network tasks which principals may connect.

use orbital_protocol::*;
use orbital_root::Replica;
use tokio::sync::watch;

/// Publishes the final registry without the principals that pending operations revoke.
pub struct ClientRegistryPublisher {
    sender: watch::Sender<Hashed<Registry>>,
    /// The hash of the final registry and the pending operations, as of the last publication.
    inputs: (Hash, Vec<OperationId>),
}

impl ClientRegistryPublisher {
    pub fn new(sender: watch::Sender<Hashed<Registry>>) -> Self {
        Self { sender, inputs: Default::default() }
    }

    pub fn update_registry(&mut self, head: &RootSnapshot, replica: Option<&Replica>) {
        let list_operations = || replica.into_iter().flat_map(Replica::list_pending_operations);
        let inputs = (head.state.registry.get_hash(), list_operations().map(|(id, _)| id).collect());
        if inputs != self.inputs {
            let mut registry = (*head.state.registry).clone();
            list_operations().for_each(|(_, signed)| registry.remove_revoked_principals(&signed.operation));
            self.sender.send_replace(Hashed::new(registry));
            self.inputs = inputs;
        }
    }
}
