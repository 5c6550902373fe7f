//! What no governance operation may do, in whatever order the root takes it.
//!
//! From format 5 on the root refuses such an operation. Clients refuse to log one in every format.

use crate::*;

impl GovernanceOperation {
    /// Checks the change from `before` to `after` that this operation makes.
    pub fn check_invariants(&self, before: &Registry, after: &Registry) -> Result<(), GovernanceError> {
        let mut retired_centers = before.centers.iter().filter(|(_, center)| center.is_retired());
        if let Some((id, _)) = retired_centers.find(|(id, center)| after.centers.get(id) != Some(center)) {
            return Err(GovernanceError::RetiredCenter(*id));
        }
        if let Some(id) = after.extensions.retired_satellites.keys().find(|id| after.has_satellite(**id)) {
            return Err(GovernanceError::RetiredSatellite(*id));
        }
        let gets_new_key = |id: &NodeId| {
            before.committee.get_index(*id).is_some()
                && after.committee.get_membership(*id) == Membership::Rekeying
                && after.get_satellite_keys(*id) != before.get_satellite_keys(*id)
        };
        match self.list_required_key_proofs().find(gets_new_key) {
            Some(id) if !self.needs_readiness(before) => Err(GovernanceError::SkippedKeyProof(id)),
            _ => Ok(()),
        }
    }
}
