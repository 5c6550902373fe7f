//! A conventional schedule, for a fleet that has none yet. It sets the budget of the optimizer.

use crate::BookingRules;
use orbital_contact_plan::{Antennas, ContactPlan, Pass, Radio, list_two_way_passes};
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
    let antennas = Antennas::new(opportunities, &ContactPlan::default());
    // For each radio, when each of its antennas is free, in ascending order.
    let mut free_times: BTreeMap<Radio, Vec<MissionTime>> = BTreeMap::new();
    for pass in &passes {
        let radios = antennas.get_radios(pass);
        for radio in radios {
            free_times.entry(radio).or_insert_with(|| {
                let idle_ms = if radio.node.is_satellite() { random.random_range(0..MAX_EXTRA_IDLE_MS) } else { 0 };
                vec![passes[0].start.add_ms(idle_ms); antennas.get_capacity(radio)]
            });
        }
        if radios.iter().any(|radio| pass.start < free_times[radio][0]) {
            continue;
        }
        booked.push(*pass);
        for radio in radios {
            let idle_ms = match radio.node.is_satellite() {
                true => rules.min_interval_ms.saturating_add(random.random_range(0..MAX_EXTRA_IDLE_MS)),
                false => 0,
            };
            let times = free_times.get_mut(&radio).expect("both radios were inserted above");
            times[0] = pass.start.add_ms(idle_ms).max(pass.end.add_ms(rules.slew_ms));
            times.sort_unstable();
        }
    }
    opportunities.select_passes(booked)
}
