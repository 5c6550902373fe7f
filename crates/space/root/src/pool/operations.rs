//! The quotas and the order of pending governance operations.

use super::Pool;
use crate::{Item, item::ItemKey};
use orbital_protocol::*;
use std::collections::BTreeMap;

const MAX_URGENT_GOVERNANCE_COUNT: usize = 64;

/// Each kind has its own quota, so that no operation which waits can displace one that could apply, such as its withdrawal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OperationKind {
    /// A revocation or a readmission.
    Urgent,
    Waiting(AwaitedReadiness),
    Ordinary,
}

impl OperationKind {
    fn from_operation(operation: &GovernanceOperation, registry: &Registry) -> Self {
        if operation.is_urgent() {
            return Self::Urgent;
        }
        operation.find_awaited_readiness(registry).map_or(Self::Ordinary, Self::Waiting)
    }

    fn get_max_count(self) -> usize {
        if self == Self::Urgent { MAX_URGENT_GOVERNANCE_COUNT } else { MAX_GOVERNANCE_COUNT }
    }
}

/// Returns whether a child of a block with `state` would record `item` as a refused operation. An urgent one never counts.
pub(super) fn is_refused(context: &CryptoContext, state: &RootState, item: &Item) -> bool {
    let operation = item.as_operation().filter(|operation| !operation.is_urgent());
    operation.is_some_and(|operation| operation.compute_next_state(&*context.scheme, state).is_err())
}

impl Pool {
    /// Keeps the earliest drafts of each kind. `registry` is that of the final head.
    pub(super) fn evict_excess_operations(&mut self, registry: &Registry) {
        let mut counts = BTreeMap::new();
        let excess = self.list_operations().filter(|(_, signed)| {
            let kind = OperationKind::from_operation(&signed.operation, registry);
            let count = counts.entry(kind).or_insert(0);
            *count += 1;
            *count > kind.get_max_count()
        });
        for id in Vec::from_iter(excess.map(|(id, _)| id)) {
            self.items.remove(&ItemKey::Governance(id));
        }
    }
}
