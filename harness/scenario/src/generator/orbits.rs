//! Passes of a Walker constellation over real station sites.

use super::passes::Pass;
use crate::FleetSize;
use jiff::Timestamp;
use orbital_contact_plan::{Contact, NodeNames};
use orbital_orbits::{
    OpportunityOptions, Predictor, Satellite, Station, WalkerFleet, number_satellites, parse_elements,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const ALTITUDE_KM: f64 = 550.0;
const MIN_ELEVATION_DEG: f64 = 10.0;
/// Every whole period of visibility.
const VISIBILITY: OpportunityOptions = OpportunityOptions {
    min_slot_s: 15,
    max_slot_s: u32::MAX,
    slot_gap_s: 0,
    crosslink_range_km: 1_000.0,
    ..OpportunityOptions::DEFAULT
};
/// The seed selects the epoch within one day of 2027, and so the Earth's rotation under the orbits.
const EPOCHS_UNIX_S: std::ops::Range<i64> = 1_800_000_000..1_800_086_400;

/// Latitude and longitude of Svalbard, Fairbanks, Santiago, Hartebeesthoek, Perth and Weilheim. Further centers are
/// placed at random.
const STATION_SITES_DEG: [(f64, f64); 6] =
    [(78.2, 15.4), (64.9, -147.8), (-33.2, -70.7), (-25.9, 27.7), (-31.8, 115.9), (47.9, 11.1)];

/// Spreads the satellites over about sqrt(count) evenly spaced planes, and returns every interval in range.
pub fn compute_passes(
    fleet: FleetSize,
    inclination_deg: f64,
    duration_s: f64,
    random: &mut ChaCha8Rng,
) -> Result<Vec<Pass>, String> {
    let start = draw_epoch(random);
    let constellation = WalkerFleet {
        satellite_count: fleet.satellite_count,
        plane_count: fleet.satellite_count.isqrt(),
        inclination_deg,
        altitude_km: ALTITUDE_KM,
        station_count: fleet.center_count,
        ..WalkerFleet::DEFAULT
    };
    let satellites = create_satellites(&constellation, start)?;
    let random_sites =
        std::iter::repeat_with(|| (random.random_range(-55.0..65.0), random.random_range(-180.0..180.0)));
    let create_station = |(center, (latitude_deg, longitude_deg))| Station {
        center,
        name: None,
        site: None,
        latitude_deg,
        longitude_deg,
        altitude_m: 0.0,
        min_elevation_deg: MIN_ELEVATION_DEG,
    };
    let sites = fleet.get_centers().zip(STATION_SITES_DEG.into_iter().chain(random_sites));
    let stations: Vec<_> = sites.map(create_station).collect();
    let predictor = Predictor::new(&satellites, &stations, start, Duration::from_secs_f64(duration_s));
    let plan =
        predictor.and_then(|predictor| predictor.find_opportunities(&VISIBILITY)).map_err(|error| error.to_string())?;
    let create_pass = |contact: &Contact| {
        Pass::new(
            [contact.sender, contact.receiver],
            contact.start.to_fractional_seconds()..contact.end.to_fractional_seconds(),
        )
    };
    Ok(plan.get_contacts().iter().filter(|contact| contact.sender < contact.receiver).map(create_pass).collect())
}

pub fn draw_epoch(random: &mut ChaCha8Rng) -> Timestamp {
    Timestamp::from_second(random.random_range(EPOCHS_UNIX_S)).expect("the epoch is in range")
}

pub fn create_satellites(walker: &WalkerFleet, epoch: Timestamp) -> Result<Vec<Satellite>, String> {
    number_satellites(parse_elements(&walker.format_tles(epoch)?)?, &NodeNames::default(), epoch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    fn compute_daily_passes(inclination_deg: f64) -> Vec<Pass> {
        let fleet = FleetSize { satellite_count: 1, center_count: 1 };
        compute_passes(fleet, inclination_deg, 86_400.0, &mut ChaCha8Rng::seed_from_u64(1)).unwrap()
    }

    #[test]
    fn find_svalbard_passes_on_most_polar_revolutions() {
        let passes = compute_daily_passes(97.6);
        assert!((10..=16).contains(&passes.len()), "{} passes in 15 revolutions", passes.len());
        assert!(passes.iter().all(|pass| pass.time_s.end - pass.time_s.start <= 510.0));
    }

    #[test]
    fn find_no_svalbard_pass_of_inclined_orbit() {
        assert!(compute_daily_passes(53.0).is_empty());
    }
}
