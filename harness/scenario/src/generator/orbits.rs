//! Passes from orbit geometry: circular two-body orbits around a spherical, rotating Earth.

use super::passes::Pass;
use crate::FleetSize;
use orbital_protocol::NodeId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::f64::consts::TAU;

const EARTH_RADIUS_KM: f64 = 6_371.0;
const EARTH_ROTATION_RAD_PER_S: f64 = 7.292_115e-5;
const GRAVITATIONAL_PARAMETER_KM3_PER_S2: f64 = 398_600.441_8;
const ORBIT_RADIUS_KM: f64 = EARTH_RADIUS_KM + 550.0;
const MINIMUM_ELEVATION_DEG: f64 = 10.0;
const CROSSLINK_RANGE_KM: f64 = 1_000.0;
const STEP_S: f64 = 15.0;

/// Latitude and longitude of Svalbard, Fairbanks, Santiago, Hartebeesthoek, Perth and Weilheim. Further centers are
/// placed at random.
const STATION_SITES_DEG: [(f64, f64); 6] =
    [(78.2, 15.4), (64.9, -147.8), (-33.2, -70.7), (-25.9, 27.7), (-31.8, 115.9), (47.9, 11.1)];

type Vector = [f64; 3];

fn compute_distance_km(first: Vector, second: Vector) -> f64 {
    first.iter().zip(second).map(|(a, b)| (a - b) * (a - b)).sum::<f64>().sqrt()
}

struct Orbit {
    inclination: f64,
    ascending_node: f64,
    initial_phase: f64,
}

impl Orbit {
    /// Returns the position in the Earth-centered inertial frame.
    fn compute_position(&self, time_s: f64) -> Vector {
        let mean_motion = (GRAVITATIONAL_PARAMETER_KM3_PER_S2 / ORBIT_RADIUS_KM.powi(3)).sqrt();
        let (along, toward_node) = (self.initial_phase + mean_motion * time_s).sin_cos();
        let (node_sine, node_cosine) = self.ascending_node.sin_cos();
        let (vertical, horizontal) = self.inclination.sin_cos();
        [
            toward_node * node_cosine - along * horizontal * node_sine,
            toward_node * node_sine + along * horizontal * node_cosine,
            along * vertical,
        ]
        .map(|component| component * ORBIT_RADIUS_KM)
    }
}

fn compute_station_position((latitude_deg, longitude_deg): (f64, f64), time_s: f64) -> Vector {
    let (vertical, horizontal) = latitude_deg.to_radians().sin_cos();
    let (sine, cosine) = (longitude_deg.to_radians() + EARTH_ROTATION_RAD_PER_S * time_s).sin_cos();
    [horizontal * cosine, horizontal * sine, vertical].map(|component| component * EARTH_RADIUS_KM)
}

/// Returns the distance to a satellite at the minimum elevation.
fn compute_slant_range_km() -> f64 {
    let (sine, cosine) = MINIMUM_ELEVATION_DEG.to_radians().sin_cos();
    (ORBIT_RADIUS_KM.powi(2) - (EARTH_RADIUS_KM * cosine).powi(2)).sqrt() - EARTH_RADIUS_KM * sine
}

/// Spreads the satellites over about sqrt(count) evenly spaced planes, and returns every interval in range.
pub fn compute_passes(fleet: FleetSize, inclination_deg: f64, duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let satellite_count = f64::from(fleet.satellite_count);
    let plane_count = fleet.satellite_count.isqrt();
    let create_orbit = |index: u16| Orbit {
        inclination: inclination_deg.to_radians(),
        ascending_node: TAU * f64::from(index % plane_count) / f64::from(plane_count),
        initial_phase: TAU * (f64::from(index) + random.random_range(-1.0..1.0)) / satellite_count,
    };
    let orbits: Vec<Orbit> = (0..fleet.satellite_count).map(create_orbit).collect();
    let random_sites = std::iter::repeat_with(|| (random.random_range(-55.0..65.0), random.random_range(0.0..360.0)));
    let sites: Vec<_> = fleet.get_centers().zip(STATION_SITES_DEG.into_iter().chain(random_sites)).collect();
    let slant_range_km = compute_slant_range_km();

    let mut passes: Vec<Pass> = Vec::new();
    let mut newest_pass_indexes: BTreeMap<[NodeId; 2], usize> = BTreeMap::new();
    for time_s in (0..(duration_s / STEP_S) as u64).map(|step| step as f64 * STEP_S) {
        // Each node with its position and its range to a satellite.
        let satellites = (fleet.get_satellites().zip(&orbits))
            .map(|(node, orbit)| (node, orbit.compute_position(time_s), CROSSLINK_RANGE_KM));
        let stations = sites.iter().map(|&(node, site)| (node, compute_station_position(site, time_s), slant_range_km));
        let nodes: Vec<(NodeId, Vector, f64)> = satellites.chain(stations).collect();
        for (index, &(satellite, position, _)) in nodes.iter().take(orbits.len()).enumerate() {
            for &(peer, peer_position, range_km) in &nodes[index + 1..] {
                if compute_distance_km(position, peer_position) > range_km {
                    continue;
                }
                match newest_pass_indexes.get(&[satellite, peer]).map(|&index| &mut passes[index].time_s) {
                    Some(open_pass) if open_pass.end == time_s => open_pass.end += STEP_S,
                    _ => {
                        newest_pass_indexes.insert([satellite, peer], passes.len());
                        passes.push(Pass::new([satellite, peer], time_s..time_s + STEP_S));
                    }
                }
            }
        }
    }
    passes
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    fn compute_daily_passes(inclination_deg: f64) -> Vec<Pass> {
        let fleet = FleetSize { satellite_count: 1, center_count: 1 };
        compute_passes(fleet, inclination_deg, 86_400.0, &mut ChaCha8Rng::seed_from_u64(1))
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
