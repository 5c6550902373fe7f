//! The governance operations that the root has not taken yet, and the clients that remain without them.

use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// Only the governance keys can fill the queue. Revocations and readmissions are accepted beyond this count.
const MAX_PENDING_OPERATION_COUNT: usize = 1024;

pub struct PendingOperations {
    context: CryptoContext,
    head: Arc<RootSnapshot>,
    operations: BTreeMap<OperationId, SignedGovernance>,
    client_registry: Hashed<Registry>,
}

impl PendingOperations {
    pub fn new(context: CryptoContext, head: Arc<RootSnapshot>) -> Self {
        Self { context, client_registry: head.state.registry.clone(), head, operations: BTreeMap::new() }
    }

    /// Returns the head's registry without the principals that pending operations revoke.
    pub fn get_client_registry(&self) -> &Hashed<Registry> {
        &self.client_registry
    }

    pub fn list_operations(&self) -> impl Iterator<Item = &SignedGovernance> {
        self.operations.values()
    }

    pub fn list_revocations(&self) -> impl Iterator<Item = &SignedGovernance> {
        self.list_operations().filter(|signed| signed.operation.has_revocation())
    }

    /// Returns whether the operation is new and the root can still take it.
    pub fn insert_operation(&mut self, signed: &SignedGovernance) -> Result<bool, GovernanceError> {
        let id = signed.operation.compute_id();
        if self.operations.contains_key(&id) || id.is_superseded(&self.head.state.registry) {
            return Ok(false);
        }
        signed.verify(&self.context, &self.head.state.registry.governance_keys)?;
        if self.operations.len() >= MAX_PENDING_OPERATION_COUNT && !signed.operation.is_urgent() {
            return Err(GovernanceError::QueueFull(MAX_PENDING_OPERATION_COUNT));
        }
        self.operations.insert(id, signed.clone());
        self.update_client_registry();
        Ok(true)
    }

    /// `head` is verified, and not older than the previous one.
    pub fn set_head(&mut self, head: Arc<RootSnapshot>) {
        let previous = std::mem::replace(&mut self.head, head);
        let state = &self.head.state;
        if state.registry != previous.state.registry {
            self.operations.retain(|id, signed| {
                !id.is_superseded(&state.registry)
                    && signed.verify(&self.context, &state.registry.governance_keys).is_ok()
            });
            self.update_client_registry();
        }
    }

    fn update_client_registry(&mut self) {
        self.client_registry = self.head.state.registry.clone();
        if self.list_revocations().next().is_some() {
            let mut registry = (*self.client_registry).clone();
            self.list_revocations().for_each(|signed| registry.remove_revoked_principals(&signed.operation));
            self.client_registry = Hashed::new(registry);
        }
    }
}
