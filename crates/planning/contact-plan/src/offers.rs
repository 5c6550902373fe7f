//! Adds to a forecast's plan the passes that the planner service would book for a command that it has not seen yet.

use crate::{ContactPlan, FleetPlan, MissionTime, NodeId, Notice, NoticeSummary, UplinkOffer};
use orbital_protocol::{CommandClass, CommandOrder, Registry};
use std::collections::BTreeMap;

/// Each offer assumes that few others are taken, so commands for more targets than this get none.
const MAX_TARGET_COUNT: usize = 4;

impl FleetPlan {
    /// Returns [`Self::select_expected_passes`] with the uplinks that the service offers for the hazardous ones of `new_orders`.
    pub fn add_offered_uplinks<'a>(
        &self,
        now: MissionTime,
        registry: &Registry,
        new_orders: impl IntoIterator<Item = &'a CommandOrder>,
    ) -> ContactPlan {
        let is_hazardous =
            |order: &&CommandOrder| registry.hazard_table.classify_action(&order.action) == CommandClass::Hazardous;
        let mut deadlines = BTreeMap::new();
        for order in new_orders.into_iter().filter(is_hazardous) {
            let deadline = deadlines.entry(order.satellite).or_insert(MissionTime::MAX);
            *deadline = order.execute_at.unwrap_or(order.not_after).min(*deadline);
        }
        self.select_expected_passes(now).merge_plan(&self.select_offers(now, &deadlines))
    }

    fn select_offers(&self, now: MissionTime, deadlines: &BTreeMap<NodeId, MissionTime>) -> ContactPlan {
        if deadlines.is_empty() || deadlines.len() > MAX_TARGET_COUNT {
            return ContactPlan::default();
        }
        // The notices are in the order of their times, and the newest for each satellite holds.
        let mut offers = BTreeMap::<NodeId, Vec<UplinkOffer>>::new();
        for (_, signed) in self.changes.list_changes().filter(|(_, signed)| now < signed.change.expires_at) {
            let Some((Notice::UplinkOffers(listed), _)) = Notice::from_change(&signed.change) else { continue };
            for group in listed.chunk_by(|left, right| left.booking.pass.satellite == right.booking.pass.satellite) {
                offers.insert(group[0].booking.pass.satellite, group.to_vec());
            }
        }
        let mut bookings = Vec::new();
        for (target, deadline) in deadlines {
            let offers = offers.remove(target).unwrap_or_default();
            let is_at_risk = offers.iter().any(|offer| !offer.is_urgent && offer.booking.pass.start >= *deadline);
            bookings.extend(offers.iter().filter(|offer| is_at_risk || !offer.is_urgent).map(|offer| offer.booking));
        }
        NoticeSummary::from_changes(&self.changes, now).select_available_passes(&ContactPlan::from_bookings(bookings))
    }
}
