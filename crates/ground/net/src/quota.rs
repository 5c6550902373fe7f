//! Divides a server's connections or requests among principals.

use orbital_protocol::PrincipalId;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;

/// A principal gets a permit while it holds fewer than are free. One therefore gets at most half of the capacity, the
/// next a quarter, and so on. Clones share the permits.
#[derive(Clone)]
pub struct PrincipalQuota(Arc<Mutex<QuotaState>>);

struct QuotaState {
    free_count: usize,
    held_counts: HashMap<PrincipalId, usize>,
}

/// Dropping it returns it to its quota.
pub struct QuotaPermit {
    quota: PrincipalQuota,
    principal: PrincipalId,
}

impl PrincipalQuota {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(QuotaState { free_count: capacity, held_counts: HashMap::new() })))
    }

    /// Returns `None` if `principal` holds its whole share.
    pub fn acquire_permit(&self, principal: PrincipalId) -> Option<QuotaPermit> {
        let QuotaState { free_count, held_counts } = &mut *self.0.lock();
        let held_count = held_counts.entry(principal).or_default();
        if *held_count >= *free_count {
            return None;
        }
        *held_count += 1;
        *free_count -= 1;
        Some(QuotaPermit { quota: self.clone(), principal })
    }
}

impl Drop for QuotaPermit {
    fn drop(&mut self) {
        let mut state = self.quota.0.lock();
        *state.held_counts.get_mut(&self.principal).expect("the principal holds this permit") -= 1;
        state.free_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_half_of_the_free_permits_to_other_principals() {
        let quota = PrincipalQuota::new(16);
        let acquire_share = |number| Vec::from_iter(std::iter::from_fn(|| quota.acquire_permit(PrincipalId(number))));
        let shares = [1, 2, 3].map(acquire_share);
        assert_eq!(shares.each_ref().map(Vec::len), [8, 4, 2]);
        drop(shares);
        assert_eq!(acquire_share(3).len(), 8);
    }
}
