//! A fleet like OneWeb's: polar orbits at 1,200 km without crosslinks, over sites with several antennas each.

use super::mission::{Lifetimes, MissionOptions};
use super::orbits::{create_satellites, draw_epoch};
use super::{DAY_MS, HOUR_MS, MISS_PROBABILITY};
use crate::{FleetSize, PlannerSetup};
use orbital_contact_plan::{ContactPlan, NodeNames, Pass, Site};
use orbital_orbits::{OpportunityOptions, Predictor, Satellite, Station, WalkerFleet, parse_stations};
use orbital_planner::{BookingRules, create_baseline};
use orbital_protocol::MissionTime;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const ALTITUDE_KM: f64 = 1_200.0;
const INCLINATION_DEG: f64 = 87.9;
const SATELLITES_PER_PLANE: u16 = 36;
const MIN_PLANE_COUNT: u16 = 6;
const MIN_ELEVATION_DEG: f64 = 15.0;
/// Weather silences one site of six for [`WEATHER_OUTAGE_MS`] in four days.
const WEATHER_INTERVAL_MS: u64 = 24 * DAY_MS;
const WEATHER_OUTAGE_MS: u64 = 12 * HOUR_MS;

/// Returns a conventional schedule, and the opportunities from which it is booked.
pub fn generate_passes(
    fleet: FleetSize,
    duration: MissionTime,
    mission: &MissionOptions,
    lifetimes: &Lifetimes,
    random: &mut ChaCha8Rng,
) -> Result<(ContactPlan, PlannerSetup), String> {
    if mission.site_count < fleet.center_count {
        return Err(format!("--site-count {} is less than --center-count {}", mission.site_count, fleet.center_count));
    }
    let slot_count = lifetimes.get_initial_count();
    let walker = WalkerFleet {
        satellite_count: slot_count,
        plane_count: slot_count.div_ceil(SATELLITES_PER_PLANE).max(MIN_PLANE_COUNT),
        node_spread_deg: 180.0,
        inclination_deg: INCLINATION_DEG,
        altitude_km: ALTITUDE_KM,
        station_count: mission.site_count,
    };
    let start = draw_epoch(random);
    // A launched satellite takes the orbit of the one that it replaces.
    let slots = create_satellites(&walker, start)?;
    let satellites = slots.iter().cycle().zip(fleet.get_satellites());
    let satellites = Vec::from_iter(satellites.map(|(slot, node)| Satellite { node, ..slot.clone() }));
    let stations = create_stations(&walker, fleet, mission.antenna_count)?;
    let options = OpportunityOptions { crosslink_range_km: 0.0, ..OpportunityOptions::DEFAULT };
    let opportunities = Predictor::new(&satellites, &stations, start, Duration::from_millis(duration.0))
        .and_then(|predictor| predictor.find_opportunities(&options))
        .map_err(|error| error.to_string())?;
    let opportunities = lifetimes.select_contacts(&opportunities);
    let plan = create_baseline(&opportunities, &BookingRules::default(), random.random());
    let mut occurring = opportunities.list_passes();
    occurring.retain(|_| !random.random_bool(MISS_PROBABILITY));
    if mission.everyday_faults {
        remove_weather_outages(&mut occurring, &opportunities, duration, random);
    }
    Ok((plan, PlannerSetup { actual: opportunities.select_passes(occurring), opportunities }))
}

/// The centers take the sites in turn, so that each has some at every latitude.
fn create_stations(walker: &WalkerFleet, fleet: FleetSize, antenna_count: u8) -> Result<Vec<Station>, String> {
    let stations = parse_stations(&walker.format_stations(), &NodeNames::default())?;
    let stations = stations.into_iter().zip(fleet.get_centers().cycle()).map(|(station, center)| Station {
        center,
        site: station.name.clone().map(|name| Site { center, name, antenna_count }),
        min_elevation_deg: MIN_ELEVATION_DEG,
        ..station
    });
    Ok(stations.collect())
}

fn remove_weather_outages(
    passes: &mut Vec<Pass>,
    opportunities: &ContactPlan,
    duration: MissionTime,
    random: &mut ChaCha8Rng,
) {
    let sites = opportunities.get_sites();
    let draw_outage_ends = |_| {
        let period_starts = (0..duration.0 + WEATHER_OUTAGE_MS).step_by(WEATHER_INTERVAL_MS as usize);
        Vec::from_iter(period_starts.map(|start_ms| start_ms + random.random_range(0..WEATHER_INTERVAL_MS)))
    };
    let outage_ends = Vec::from_iter(sites.list_sites().iter().map(draw_outage_ends));
    passes.retain(|pass| {
        let site_index = sites.find_site_index(pass).expect("each station of a constellation is a site");
        let period_ms = pass.start.0..pass.start.0 + WEATHER_OUTAGE_MS;
        !outage_ends[usize::from(site_index)].iter().any(|end_ms| period_ms.contains(end_ms))
    });
}
