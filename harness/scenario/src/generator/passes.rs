//! Pass schedules without geometry, and the deviations of actual passes from a plan.

use super::choose_node;
use crate::FleetSize;
use orbital_contact_plan::Contact;
use orbital_protocol::{MissionTime, NodeId};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

pub const HOUR_S: f64 = 3_600.0;
const GAP_S: Range<f64> = 1.5 * HOUR_S..6.0 * HOUR_S;
const LENGTH_S: Range<f64> = 420.0..540.0;
/// 16 kbps.
const BYTES_PER_S: u32 = 2_000;

/// Both directions of one meeting. In a ground pass the center is the second node.
#[derive(Clone, Debug)]
pub struct Pass {
    pub nodes: [NodeId; 2],
    pub time_s: Range<f64>,
    /// The rate at which each node transmits. Zero: that direction does not exist.
    pub bytes_per_s: [u32; 2],
}

impl Pass {
    pub fn new(nodes: [NodeId; 2], time_s: Range<f64>) -> Self {
        Self { nodes, time_s, bytes_per_s: [BYTES_PER_S; 2] }
    }

    pub fn get_contacts(&self) -> [Contact; 2] {
        [0, 1].map(|side| Contact {
            start: MissionTime::from_fractional_seconds(self.time_s.start.round()),
            end: MissionTime::from_fractional_seconds(self.time_s.end.round()),
            sender: self.nodes[side],
            receiver: self.nodes[1 - side],
            bytes_per_s: self.bytes_per_s[side],
        })
    }
}

/// Returns pass-length windows that start 1.5 to 6 hours apart.
fn generate_windows(duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Range<f64>> {
    let mut windows = Vec::new();
    let mut start_s = random.random_range(GAP_S) * random.random::<f64>();
    while start_s < duration_s {
        windows.push(start_s..start_s + random.random_range(LENGTH_S));
        start_s += random.random_range(GAP_S);
    }
    windows
}

fn generate_ground_passes(fleet: FleetSize, duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let mut passes = Vec::new();
    for satellite in fleet.get_satellites() {
        for window in generate_windows(duration_s, random) {
            passes.push(Pass::new([satellite, choose_node(fleet.get_centers(), random)], window));
        }
    }
    passes
}

pub fn generate_random_passes(fleet: FleetSize, duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let mut passes = generate_ground_passes(fleet, duration_s, random);
    for satellite in fleet.get_satellites() {
        for window in generate_windows(duration_s, random) {
            // A crosslink counts for both of its ends, so each satellite initiates only half of its own.
            if random.random() {
                passes.push(Pass::new([satellite, choose_node(fleet.get_satellites(), random)], window));
            }
        }
    }
    passes
}

fn get_ring_pairs(fleet: FleetSize) -> impl Iterator<Item = [NodeId; 2]> {
    fleet.get_satellites().zip(fleet.get_satellites().cycle().skip(1)).map(<[NodeId; 2]>::from)
}

pub fn generate_ring_passes(fleet: FleetSize, duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let mut passes = generate_ground_passes(fleet, duration_s, random);
    for pair in get_ring_pairs(fleet) {
        passes.extend(generate_windows(duration_s, random).into_iter().map(|window| Pass::new(pair, window)));
    }
    passes
}

/// In each window every satellite sees one center and both ring neighbors.
pub fn generate_fleet_windows(fleet: FleetSize, duration_s: f64, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let mut passes = Vec::new();
    let mut satellites: Vec<NodeId> = fleet.get_satellites().collect();
    for window in generate_windows(duration_s, random) {
        satellites.shuffle(random);
        let ground_pairs = satellites.iter().zip(fleet.get_centers().cycle()).map(|(&node, center)| [node, center]);
        passes.extend(ground_pairs.chain(get_ring_pairs(fleet)).map(|pair| Pass::new(pair, window.clone())));
    }
    passes
}

/// Moves each pass by up to `maximum_s` in either direction.
pub fn add_drift(passes: &mut [Pass], maximum_s: f64, random: &mut ChaCha8Rng) {
    for Pass { time_s, .. } in passes {
        let offset_s = random.random_range(-maximum_s..maximum_s).max(-time_s.start);
        *time_s = time_s.start + offset_s..time_s.end + offset_s;
    }
}

pub fn remove_weather_outages(passes: &mut Vec<Pass>, fleet: FleetSize, duration_s: f64, random: &mut ChaCha8Rng) {
    for center in fleet.get_centers() {
        let mut end_s = 0.0;
        while end_s < duration_s {
            let start_s = end_s + random.random_range(0.0..114.0 * HOUR_S);
            end_s = start_s + random.random_range(6.0 * HOUR_S..24.0 * HOUR_S);
            passes.retain(|pass| pass.nodes[1] != center || !(start_s..end_s).contains(&pass.time_s.start));
        }
    }
}
