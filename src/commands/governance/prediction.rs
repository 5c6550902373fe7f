//! What a signed operation would do, on the session's head and after the other pending operations.

use crate::commands::client_session::ClientSession;
use anyhow::Context;
use orbital_client::PendingGovernance;
use orbital_history::StateChange;
use orbital_protocol::*;
use std::sync::Arc;

pub struct Prediction {
    pub head: Arc<RootSnapshot>,
    /// Its state lacks the operation.
    pub pending: PendingGovernance,
    /// Whether a gateway or a log holds the operation, so that the root will take it whatever a client does.
    pub is_logged: bool,
    /// The state after this operation alone.
    pub expected_state: RootState,
    /// The pending state if the operation applies to it, and otherwise that of the head.
    pub before: RootState,
    pub after: RootState,
}

impl Prediction {
    /// Fails if the root cannot take the operation.
    pub async fn fetch(session: &ClientSession, governance: &SignedGovernance) -> anyhow::Result<Self> {
        let context = session.client.get_session().get_context();
        let operation = &governance.operation;
        let head = session.client.get_session().get_head();
        let registry = &head.state.registry;
        let pending = session.client.collect_pending_state(Some(operation)).await;
        let is_copy = |held: &SignedGovernance| {
            held.operation == *operation && held.verify(context, &registry.governance_keys).is_ok()
        };
        let is_logged = pending.operations.values().flatten().any(is_copy);
        if !operation.is_queued() && registry.find_operation_record(operation.compute_id().hash).is_none() {
            let pending_registry = if is_logged { registry } else { &pending.state.registry };
            super::preconditions::check_exclusive_sequence(operation.sequence, registry, pending_registry)?;
        }
        let mut expected_state = head.state.clone();
        expected_state.apply_governance(context, governance).context("the root would refuse this operation")?;
        let mut next_state = pending.state.clone();
        let (before, after) = match next_state.apply_governance(context, governance) {
            Ok(_) => (pending.state.clone(), next_state),
            Err(_) => (head.state.clone(), expected_state.clone()),
        };
        Ok(Self { head, pending, is_logged, expected_state, before, after })
    }

    pub fn list_changes<'a>(&'a self, context: &'a CryptoContext) -> Vec<StateChange<'a>> {
        list_changes(context, [(&self.before, &self.after), (&self.head.state, &self.expected_state)])
    }

    /// Returns whether both start from the same registries.
    pub fn has_same_registries(&self, other: &Self) -> bool {
        self.head.state.registry == other.head.state.registry && self.before.registry == other.before.registry
    }
}

/// `states` are those without and with an operation, after the pending ones and on the head. Both count, since a pending
/// operation can wait for good.
pub fn list_changes<'a>(
    context: &'a CryptoContext,
    states: [(&'a RootState, &'a RootState); 2],
) -> Vec<StateChange<'a>> {
    let mut changes = Vec::from(states.map(|(before, after)| StateChange { context, before, after }));
    changes.dedup_by(|left, right| left.before.registry == right.before.registry);
    changes
}
