//! The options of a fleet in operation, and its launches, retirements and everyday faults.

use super::{DAY_MS, HOUR_MS};
use crate::{Fault, FaultKind, FleetSize};
use clap::value_parser;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{MissionTime, NodeId};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::ops::Range;

/// A retired satellite keeps its passes for this time, in which the retirement becomes final.
const DISPOSAL_DELAY_MS: u64 = 12 * HOUR_MS;
/// Operators command a satellite from this time after its launch.
const COMMISSIONING_MS: u64 = 6 * HOUR_MS;
/// They stop this long before its retirement, so that every command is due before it.
const DECOMMISSIONING_MS: u64 = 36 * HOUR_MS;
const RESTART_MS: u64 = 120_000;
const SAFE_MODE_SHARE: f64 = 0.02;

/// What a generated scenario has besides its plan and its `command_count` commands.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Operations")]
pub struct MissionOptions {
    /// The ground sites of the shape constellation, which the centers share evenly.
    #[arg(long, default_value_t = Self::DEFAULT.site_count, value_parser = value_parser!(u16).range(1..=1000))]
    pub site_count: u16,
    /// The antennas of each such site.
    #[arg(long, default_value_t = Self::DEFAULT.antenna_count, value_parser = value_parser!(u8).range(1..))]
    pub antenna_count: u8,
    /// Run the planner, and offer it every opportunity of the shape constellation.
    #[arg(long)]
    pub planner: bool,
    /// Hazardous commands on skewed targets. Four fifths are burns that are due in 12 to 24 hours.
    #[arg(long, default_value_t = 0)]
    pub hazardous_per_day: u32,
    /// Conjunction storms. Each issues its burns within an hour, on skewed targets, due 6 hours later.
    #[arg(long, default_value_t = 0)]
    pub storm_count: u16,
    #[arg(long, default_value_t = Self::DEFAULT.storm_burn_count)]
    pub storm_burn_count: u32,
    /// The exponent of the Zipf distribution of those targets. 0: uniform.
    #[arg(long, default_value_t = Self::DEFAULT.target_skew)]
    pub target_skew: f64,
    /// The share of those burns that is cancelled before it is due.
    #[arg(long, default_value_t = Self::DEFAULT.cancelled_share)]
    pub cancelled_share: f64,
    /// Timed routine commands, in uploads for one satellite after the other. They are due in 12 to 24 hours.
    #[arg(long, default_value_t = 0)]
    pub routine_per_day: u32,
    /// Further such commands, all for one satellite.
    #[arg(long, default_value_t = 0)]
    pub single_satellite_routine_per_day: u32,
    /// The commands of one upload.
    #[arg(long, default_value_t = Self::DEFAULT.upload_size, value_parser = value_parser!(u16).range(1..))]
    pub upload_size: u16,
    /// Restart one center each day, and turn 2% of the satellites off. In a constellation, weather also silences sites.
    #[arg(long)]
    pub everyday_faults: bool,
    /// Launches, evenly spaced over the run. Their satellites are added to --satellite-count.
    #[arg(long, default_value_t = 0)]
    pub launch_count: u16,
    #[arg(long, default_value_t = Self::DEFAULT.launch_size, value_parser = value_parser!(u16).range(1..))]
    pub launch_size: u16,
    /// After each launch, retire as many of the oldest satellites.
    #[arg(long)]
    pub retirements: bool,
}

impl MissionOptions {
    pub const DEFAULT: Self = Self {
        site_count: 42,
        antenna_count: 2,
        planner: false,
        hazardous_per_day: 0,
        storm_count: 0,
        storm_burn_count: 750,
        target_skew: 1.0,
        cancelled_share: 0.25,
        routine_per_day: 0,
        single_satellite_routine_per_day: 0,
        upload_size: 50,
        everyday_faults: false,
        launch_count: 0,
        launch_size: 36,
        retirements: false,
    };
}

/// When each satellite joins and leaves the fleet, and the faults that say so.
pub struct Lifetimes {
    pub fleet: FleetSize,
    pub faults: Vec<Fault>,
    launch_times: BTreeMap<NodeId, MissionTime>,
    retirement_times: BTreeMap<NodeId, MissionTime>,
    /// The satellites that are off for most of the run.
    safe_mode_satellites: Vec<NodeId>,
}

impl Lifetimes {
    /// Each launch comes after a tenth of its share of the run, and its retirements after six tenths.
    pub fn new(initial: FleetSize, duration: MissionTime, mission: &MissionOptions) -> Result<Self, String> {
        let launched_count = u32::from(mission.launch_count) * u32::from(mission.launch_size);
        let total_count = launched_count + u32::from(initial.satellite_count);
        let satellite_count = u16::try_from(total_count).ok().filter(|count| *count <= FleetSize::MAX_SATELLITE_COUNT);
        let satellite_count = satellite_count.ok_or_else(|| {
            format!("the launches make {total_count} satellites; the limit is {}", FleetSize::MAX_SATELLITE_COUNT)
        })?;
        let mut lifetimes = Self {
            fleet: FleetSize { satellite_count, ..initial },
            faults: Vec::new(),
            launch_times: BTreeMap::new(),
            retirement_times: BTreeMap::new(),
            safe_mode_satellites: Vec::new(),
        };
        let satellites = Vec::from_iter(lifetimes.fleet.get_satellites());
        let size = usize::from(mission.launch_size);
        let launches = satellites[initial.satellite_count.into()..].chunks(size);
        for ((launched, oldest), index) in launches.zip(satellites.chunks(size)).zip(0..) {
            let compute_time = |tenths: u64| {
                MissionTime::from_seconds(duration.0 * (10 * index + tenths) / u64::from(mission.launch_count) / 10_000)
            };
            lifetimes.launch_times.extend(launched.iter().map(|satellite| (*satellite, compute_time(1))));
            lifetimes.add_fault(FaultKind::SatelliteLaunch { nodes: launched.to_vec() }, compute_time(1), None);
            if mission.retirements {
                lifetimes.retirement_times.extend(oldest.iter().map(|satellite| (*satellite, compute_time(6))));
                lifetimes.add_fault(FaultKind::SatelliteRetirement { nodes: oldest.to_vec() }, compute_time(6), None);
            }
        }
        Ok(lifetimes)
    }

    pub fn get_initial_count(&self) -> u16 {
        self.fleet.satellite_count - self.launch_times.len() as u16
    }

    pub fn add_everyday_faults(&mut self, duration: MissionTime, random: &mut ChaCha8Rng) {
        for (day_start_ms, center) in (0..duration.0).step_by(DAY_MS as usize).zip(self.fleet.get_centers().cycle()) {
            let start = draw_time(day_start_ms..duration.0.min(day_start_ms + DAY_MS), random);
            self.add_fault(FaultKind::CenterDown { nodes: vec![center] }, start, Some(start.add_ms(RESTART_MS)));
        }
        let count = (f64::from(self.get_initial_count()) * SAFE_MODE_SHARE).round() as usize;
        let mut nodes = self.fleet.get_satellites().take(self.get_initial_count().into()).sample(random, count);
        nodes.sort_unstable();
        if !nodes.is_empty() {
            let start = draw_time(0..duration.0.div_ceil(8), random);
            self.add_fault(FaultKind::SatelliteDown { nodes: nodes.clone() }, start, None);
        }
        self.safe_mode_satellites = nodes;
    }

    /// Returns the contacts whose satellites are in orbit.
    pub fn select_contacts(&self, plan: &ContactPlan) -> ContactPlan {
        plan.filter_contacts(|contact| {
            [contact.sender, contact.receiver].iter().all(|node| {
                self.launch_times.get(node).is_none_or(|time| *time <= contact.start)
                    && self.retirement_times.get(node).is_none_or(|time| contact.end <= time.add_ms(DISPOSAL_DELAY_MS))
            })
        })
    }

    /// Tests whether operators issue commands for `satellite` at `time`.
    pub fn is_in_service(&self, satellite: NodeId, time: MissionTime) -> bool {
        self.launch_times.get(&satellite).is_none_or(|launch| launch.add_ms(COMMISSIONING_MS) <= time)
            && self.retirement_times.get(&satellite).is_none_or(|end| time.add_ms(DECOMMISSIONING_MS) <= *end)
            && !self.safe_mode_satellites.contains(&satellite)
    }

    fn add_fault(&mut self, kind: FaultKind, start: MissionTime, end: Option<MissionTime>) {
        let end_s = end.map(MissionTime::to_fractional_seconds);
        self.faults.push(Fault { kind, start_s: start.to_fractional_seconds(), end_s });
    }
}

/// Returns a whole second in `range_ms`.
pub fn draw_time(range_ms: Range<u64>, random: &mut ChaCha8Rng) -> MissionTime {
    MissionTime::from_seconds(random.random_range(range_ms) / 1000)
}
