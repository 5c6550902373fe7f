//! The uplinks that the planner would book for a command that is logged soon, so that a dry run can count them.

use super::step::Step;
use orbital_contact_plan::{OFFER_LIFETIME_MS, Pass, UplinkOffer};
use orbital_protocol::NodeId;
use std::collections::BTreeMap;

/// A command that risks its deadline gets this many of its target's first passes after the proof.
const URGENT_OFFER_COUNT: usize = 2;

impl Step<'_> {
    /// Lists the offers by satellite.
    ///
    /// A search books an uplink at the latest before the second leg becomes long, and replaces a missed one. It books the very
    /// first pass only for a deadline, because most satellites have voted shortly before.
    pub fn list_offers(&self) -> Vec<UplinkOffer> {
        let add_sweeps = |count: f32| self.input.now.add_ms((count * self.ideal.proof_s * 1000.0) as u64);
        let phase_count = self.input.phase_count as f32;
        let proof_time = add_sweeps(phase_count).add_ms(OFFER_LIFETIME_MS / 2);
        let long_leg_time = add_sweeps(phase_count + self.ideal.long_leg_sweep_count);
        let mut candidates = BTreeMap::<NodeId, Vec<Pass>>::new();
        for pass in self.list_bookable_passes(proof_time..long_leg_time.add_ms(self.get_reach_ms())) {
            if !pass.is_crosslink() && !self.has_down_node(&pass) {
                candidates.entry(pass.satellite).or_default().push(pass);
            }
        }
        let is_free =
            |pass: &&Pass| self.draft.list_displaced_passes(**pass).iter().all(|other| self.is_cancellable(other));
        let mut urgencies = BTreeMap::new();
        for passes in candidates.values() {
            let (short, long) = passes.split_at(passes.partition_point(|pass| pass.start <= long_leg_time));
            urgencies.extend(passes.iter().filter(is_free).take(URGENT_OFFER_COUNT).map(|pass| (*pass, true)));
            let usual = short.iter().rfind(is_free).into_iter().chain(long.iter().filter(is_free));
            urgencies.extend(usual.take(2).map(|pass| (*pass, false)));
        }
        let bookings = self.input.opportunities.select_passes(urgencies.keys().copied()).list_bookings();
        let mut offers = Vec::from_iter(
            bookings.into_iter().map(|booking| UplinkOffer { booking, is_urgent: urgencies[&booking.pass] }),
        );
        offers.sort_by_key(|offer| offer.booking.pass.satellite);
        offers
    }
}
