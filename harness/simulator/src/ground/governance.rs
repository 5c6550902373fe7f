//! The holders of the governance keys: they sign queued operations and follow each until the root has taken it.

use super::{Branch, Ground, Item, Origin};
use crate::context::Context;
use orbital_protocol::*;

impl Ground {
    /// Drafts a queued operation against the head of `center`, and signs it with the genesis keys.
    pub(super) fn sign_governance(
        &mut self,
        context: &Context,
        center: NodeId,
        actions: Vec<GovernanceAction>,
    ) -> SignedGovernance {
        let sequence = self.client_heads[&center].state.registry.governance_sequence;
        let governance = context.keys.sign_queued_governance(sequence, context.now.0, actions);
        self.operations.push(governance.operation.compute_id());
        governance
    }

    /// Signs a governance operation and submits it through `center`.
    pub fn submit_governance(
        &mut self,
        context: &mut Context,
        center: NodeId,
        actions: Vec<GovernanceAction>,
    ) -> anyhow::Result<()> {
        let entry = Entry::Governance(Box::new(self.sign_governance(context, center, actions)));
        self.submit_item(context, center, Branch::First, Item::new(entry, Origin::Background))
    }

    /// Returns an operation that is pending or refused by the head of some active center.
    pub fn find_unapplied_operation(&self) -> Option<OperationId> {
        let is_retired = |center| self.client_heads.values().any(|head| head.state.registry.is_center_retired(center));
        self.operations.iter().copied().find(|operation| {
            self.client_heads.iter().filter(|(center, _)| !is_retired(**center)).any(|(_, head)| {
                let record = head.state.registry.find_operation_record(operation.hash);
                record.is_none_or(|record| record.result == OperationResult::Refused)
            })
        })
    }
}
