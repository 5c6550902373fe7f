//! Logs again the plan changes that the gateways lack, so that they fly the passes that the stations have accepted.

use crate::ledger::Ledger;
use orbital_contact_plan::FleetPlan;
use orbital_protocol::codec::Statement;
use orbital_protocol::{Hash, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct UnlistedChanges {
    /// For each change that was unlisted in the last cycle, the centers at which this instance has logged it again.
    centers: BTreeMap<Hash, BTreeSet<NodeId>>,
}

impl UnlistedChanges {
    /// Skips a change in the first cycle that lacks it, since it may still be on its way to the gateways.
    pub async fn repeat_changes(&mut self, ledger: &Ledger, plan: &FleetPlan) -> anyhow::Result<()> {
        let unlisted =
            Vec::from_iter(plan.unlisted_changes.iter().map(|signed| (signed.change.compute_hash(), signed)));
        self.centers.retain(|hash, _| unlisted.iter().any(|(other, _)| other == hash));
        let center = ledger.get_preferred_center();
        for (hash, signed) in unlisted {
            let was_unlisted = self.centers.contains_key(&hash);
            let centers = self.centers.entry(hash).or_default();
            if was_unlisted && !centers.contains(&center) {
                ledger.repeat_change(center, signed).await?;
                centers.insert(center);
            }
        }
        Ok(())
    }
}
