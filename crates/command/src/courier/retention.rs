//! Decides which bundles, outcomes and blobs a node keeps, and drops the others.

use super::bundles::HeldBundle;
use super::outcomes::is_circulating;
use super::session::Session;
use super::{Courier, Event, is_overdue};
use crate::{EXPIRY_GRACE_MS, HOUR_MS};
use orbital_protocol::*;

const MAINTENANCE_INTERVAL_MS: u64 = 600_000;
/// How long a signer offers its outcomes, and a gateway remembers outcomes and keeps uploads that no command names.
const RETENTION_MS: u64 = 30 * 24 * HOUR_MS;

impl Courier {
    /// Drops what has expired. It may be called at any time.
    pub fn handle_timeout(&mut self, now: MissionTime) {
        if (self.last_maintenance..self.get_deadline()).contains(&now) {
            return;
        }
        self.last_maintenance = now;
        self.failure_counts.clear();
        self.report_expiries(now);
        let node = self.config.node;
        let has_dropped_bundle = self.bundles.retain_bundles(|_, held| !is_past_grace(now, held.get_order()));
        let has_dropped_outcome = self.outcomes.retain_outcomes(|held| {
            let is_retained = node.is_center() || held.signed.outcome.satellite == node;
            is_circulating(now, &held.signed.outcome)
                || (is_retained && now.get_ms_since(held.received_at) <= RETENTION_MS)
        });
        self.is_dirty |= has_dropped_bundle || has_dropped_outcome;
        self.update_needed_blobs(now);
        self.blind_cursors.retain(|(_, id), _| self.blobs.get_blob(*id).is_some());
        self.sessions.values_mut().for_each(Session::refresh_knowledge);
        self.revision += 1;
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.last_maintenance.add_ms(MAINTENANCE_INTERVAL_MS)
    }

    /// An accepted command stays on gateways, in case its target loses it, and wherever its image is still needed.
    pub(super) fn is_retired(&self, now: MissionTime, command: CommandId, order: &CommandOrder) -> bool {
        let is_kept_after_acceptance =
            self.config.node.is_center() || matches!(order.action, CommandAction::SoftwareLoad { .. });
        let kind = self.outcomes.find_kind(order.satellite, command);
        is_past_grace(now, order) || kind.is_some_and(|kind| kind.is_terminal() || !is_kept_after_acceptance)
    }

    /// Drops what no longer verifies.
    pub(super) fn verify_stores(&mut self) {
        let (verifier, root) = (&self.config.verifier, &self.root);
        self.bundles.retain_bundles(|command, held| {
            let result = held.bundle.verify(verifier, root);
            result.inspect_err(|error| tracing::info!(%command, %error, "dropped a command")).is_ok()
        });
        self.outcomes.retain_outcomes(|held| held.signed.verify(verifier.get_context(), &root.registry).is_ok());
    }

    fn report_expiries(&mut self, now: MissionTime) {
        if !self.config.node.is_center() {
            return;
        }
        for (&command, held) in self.bundles.get_bundles_mut() {
            let CommandOrder { satellite, not_after, .. } = *held.get_order();
            if now > not_after && !held.is_expiry_reported && self.outcomes.find_kind(satellite, command).is_none() {
                held.is_expiry_reported = true;
                self.is_dirty = true;
                let delivery = Delivery { command, event: DeliveryEvent::Expired, time: now };
                self.events.push_back(Event::Delivery { center: held.get_center(), delivery });
            }
        }
    }

    pub(super) fn update_needed_blobs(&mut self, now: MissionTime) {
        let node = self.config.node;
        let mut loads: Vec<_> = (self.bundles.get_bundles().values())
            .filter(|held| held.get_image().is_some() && now <= held.get_order().not_after)
            .filter(|held| node.is_center() || held.get_order().satellite == node || is_overdue(now, held))
            .collect();
        loads.sort_by_key(|held| (held.get_order().satellite != node, held.bundle.leaf.time, held.bundle.index));
        let plan = Some(self.root.registry.contact_plan).filter(|plan| *plan != self.config.plan_id);
        let candidates = plan.into_iter().chain(loads.into_iter().filter_map(HeldBundle::get_image));
        let upload_cutoff = MissionTime(now.0.saturating_sub(RETENTION_MS));
        self.blobs.set_needed_blobs(candidates.filter(|id| id.size <= MAX_BLOB_BYTES), upload_cutoff);
    }
}

fn is_past_grace(now: MissionTime, order: &CommandOrder) -> bool {
    now > order.not_after.add_ms(EXPIRY_GRACE_MS)
}
