//! A conventional schedule, for a fleet that has none yet. It sets the budget of the optimizer.

use crate::BookingRules;
use orbital_contact_plan::{ContactPlan, Pass, Radio, list_two_way_passes};
use orbital_protocol::MissionTime;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;

/// A satellite radio is idle for the least interval plus a random time up to this.
const MAX_EXTRA_IDLE_MS: u64 = 210 * 60_000;

/// Gives each satellite radio its first free opportunity after an idle time, without regard to voting. Under the
/// default `rules` the idle time is 1.5 to 5 hours, which makes about 6 ground passes per satellite and day.
pub fn create_baseline(opportunities: &ContactPlan, rules: &BookingRules, seed: u64) -> ContactPlan {
    let passes = list_two_way_passes(opportunities.get_contacts());
    let mut random = SmallRng::seed_from_u64(seed);
    let mut booked = Vec::<Pass>::new();
    let mut free_times: BTreeMap<Radio, MissionTime> = BTreeMap::new();
    for pass in &passes {
        for radio in pass.get_radios().into_iter().filter(|radio| radio.node.is_satellite()) {
            free_times
                .entry(radio)
                .or_insert_with(|| passes[0].start.add_ms(random.random_range(0..MAX_EXTRA_IDLE_MS)));
        }
        if pass.get_radios().iter().any(|radio| free_times.get(radio).is_some_and(|&time| pass.start < time)) {
            continue;
        }
        booked.push(*pass);
        for radio in pass.get_radios() {
            let idle_ms = match radio.node.is_satellite() {
                true => rules.min_interval_ms.saturating_add(random.random_range(0..MAX_EXTRA_IDLE_MS)),
                false => 0,
            };
            free_times.insert(radio, pass.start.add_ms(idle_ms).max(pass.end.add_ms(rules.slew_ms)));
        }
    }
    opportunities.select_passes(booked)
}
