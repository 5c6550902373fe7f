//! Ground passes, crosslink windows and the bookable slots in them.

use crate::ephemeris::{Ephemeris, OrbitArc, compute_earth_rotations};
use crate::intervals::{IntervalSearch, join_intervals};
use crate::station::EARTH_RADIUS_KM;
use crate::{Satellite, Station};
use glam::DVec3;
use jiff::Timestamp;
use orbital_contact_plan::{Contact, ContactPlan, DEFAULT_BYTES_PER_S, MissionTime, NodeId, Sites};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

const DAY_S: u64 = 86_400;
const MAX_DURATION_S: u64 = 366 * DAY_S;
/// The positions of this many satellite-days take 1.4 GB.
const MAX_SATELLITE_DAY_COUNT: u64 = 40_000;
/// This many passes take 0.6 GB as a plan, and about 1 GB in a file.
const MAX_PASS_COUNT: usize = 10_000_000;
/// A pass that the period cuts counts if this much of it remains, as for a geostationary satellite.
const MIN_CUT_PASS_S: u32 = 3600;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PredictionError {
    #[error("the duration is {0} s; expected 1 s to 366 days")]
    Duration(u64),
    #[error("the prediction covers {0} satellite-days; the limit is {MAX_SATELLITE_DAY_COUNT}")]
    TooLarge(u64),
    #[error("the prediction has more than {MAX_PASS_COUNT} passes; shorten the duration or the crosslink range")]
    TooManyPasses,
    #[error("{satellite}: {reason}")]
    Elements { satellite: String, reason: String },
    #[error("a slot lasts from {min_slot_s} s to {max_slot_s} s; expected 1 s or more, in ascending order")]
    SlotLength { min_slot_s: u32, max_slot_s: u32 },
}

/// A period of visibility, in seconds from the start of the prediction. `peer` is a center or a later satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pass {
    pub start_s: u32,
    pub end_s: u32,
    pub satellite: NodeId,
    pub peer: NodeId,
    /// The index of the station, for a ground pass.
    pub station_index: Option<u16>,
}

/// Both lists are sorted.
#[derive(Debug)]
pub struct GroundPasses {
    pub passes: Vec<Pass>,
    /// The parts of less than an hour that remain of passes in progress at the start or the end of the period.
    pub cut_passes: Vec<Pass>,
}

/// What can be booked of a period of visibility.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OpportunityOptions {
    pub min_slot_s: u32,
    /// A longer ground pass is cut to its central part. A longer crosslink window is divided.
    pub max_slot_s: u32,
    /// The time between two slots of one window.
    pub slot_gap_s: u32,
    /// 0: the satellites have no crosslinks.
    pub crosslink_range_km: f64,
    /// The least height of a crosslink's line of sight above the equatorial radius.
    pub crosslink_clearance_km: f64,
    pub bytes_per_s: u32,
}

impl OpportunityOptions {
    pub const DEFAULT: Self = Self {
        min_slot_s: 360,
        max_slot_s: 480,
        slot_gap_s: 60,
        crosslink_range_km: 3000.0,
        crosslink_clearance_km: 100.0,
        bytes_per_s: DEFAULT_BYTES_PER_S,
    };

    /// Divides `window` into slots from its start.
    fn list_slots(self, window: Pass) -> impl Iterator<Item = Pass> {
        (window.start_s..window.end_s)
            .step_by(self.max_slot_s as usize + self.slot_gap_s as usize)
            .map(move |start_s| Pass {
                start_s,
                end_s: window.end_s.min(start_s.saturating_add(self.max_slot_s)),
                ..window
            })
            .filter(move |slot| slot.get_duration_s() >= self.min_slot_s)
    }

    /// Returns the central part of `pass` that whole slots fill, where the elevation is highest.
    fn center_window(self, pass: Pass) -> Pass {
        let excess_s =
            pass.get_duration_s().saturating_sub(self.max_slot_s) % self.max_slot_s.saturating_add(self.slot_gap_s);
        Pass { start_s: pass.start_s + excess_s / 2, end_s: pass.end_s - excess_s.div_ceil(2), ..pass }
    }
}

impl Default for OpportunityOptions {
    fn default() -> Self {
        Self::DEFAULT
    }
}

pub struct Predictor {
    satellites: Vec<(NodeId, Ephemeris)>,
    stations: Vec<Station>,
    duration_s: f64,
}

impl Predictor {
    /// Propagates every satellite over the period, on all cores.
    pub fn new(
        satellites: &[Satellite],
        stations: &[Station],
        start: Timestamp,
        duration: Duration,
    ) -> Result<Self, PredictionError> {
        if !(1..=MAX_DURATION_S).contains(&duration.as_secs()) {
            return Err(PredictionError::Duration(duration.as_secs()));
        }
        let satellite_day_count = satellites.len() as u64 * duration.as_secs() / DAY_S;
        if satellite_day_count > MAX_SATELLITE_DAY_COUNT {
            return Err(PredictionError::TooLarge(satellite_day_count));
        }
        let duration_s = duration.as_secs() as f64;
        let rotations = compute_earth_rotations(start, duration_s);
        let propagate_satellite =
            |satellite: &Satellite| match Ephemeris::new(&satellite.orbit, start, duration_s, &rotations) {
                Ok(ephemeris) => Ok((satellite.node, ephemeris)),
                Err(reason) => Err(PredictionError::Elements { satellite: satellite.to_string(), reason }),
            };
        let satellites = satellites.par_iter().map(propagate_satellite).collect::<Result<_, _>>()?;
        Ok(Self { satellites, stations: stations.to_vec(), duration_s })
    }

    /// Lists the periods, in seconds, in which a satellite has no passes because it has decayed or its ephemeris has no states.
    pub fn list_gaps(&self) -> impl Iterator<Item = (NodeId, Range<u32>)> {
        self.satellites.iter().flat_map(|(node, ephemeris)| {
            let gaps = ephemeris
                .list_gaps(self.duration_s)
                .map(|[start_s, end_s]| start_s.round() as u32..end_s.round() as u32);
            gaps.filter(|gap| !gap.is_empty()).map(|gap| (*node, gap))
        })
    }

    /// Finds every period of a second or more in which a satellite is above a station's least elevation.
    pub fn find_ground_passes(&self) -> Result<GroundPasses, PredictionError> {
        let mut passes = self.collect_passes(|index| self.list_station_passes(index))?;
        let is_cut = |pass: &Pass| {
            (pass.start_s == 0 || f64::from(pass.end_s) == self.duration_s)
                && f64::from(pass.get_duration_s()) < f64::from(MIN_CUT_PASS_S).min(self.duration_s)
        };
        let cut_passes = passes.extract_if(.., |pass| is_cut(pass)).collect();
        Ok(GroundPasses { passes, cut_passes })
    }

    /// Returns the bookable ground passes and crosslink slots, each in both directions.
    pub fn find_opportunities(&self, options: &OpportunityOptions) -> Result<ContactPlan, PredictionError> {
        let OpportunityOptions { min_slot_s, max_slot_s, .. } = *options;
        if !(1..=max_slot_s).contains(&min_slot_s) {
            return Err(PredictionError::SlotLength { min_slot_s, max_slot_s });
        }
        let slots = self.collect_passes(|index| {
            let (satellite, ephemeris) = &self.satellites[index];
            let ground_windows = self.list_station_passes(index).map(|pass| options.center_window(pass));
            let peers = if options.crosslink_range_km > 0.0 { &self.satellites[index + 1..] } else { &[] };
            let crosslink_windows = peers.iter().flat_map(move |(peer, peer_ephemeris)| {
                let intervals = find_crosslink_intervals([ephemeris, peer_ephemeris], options).into_iter();
                intervals.filter_map(|interval| Pass::from_interval(interval, *satellite, *peer, None))
            });
            ground_windows.chain(crosslink_windows).flat_map(|window| options.list_slots(window))
        })?;
        Ok(self.convert_passes(&slots, options.bytes_per_s))
    }

    /// Returns the plan that has each of the predicted `passes` in both directions, with their sites.
    pub fn convert_passes(&self, passes: &[Pass], bytes_per_s: u32) -> ContactPlan {
        let mut sites = Vec::new();
        let site_indexes = Vec::from_iter(self.stations.iter().map(|station| {
            sites.push(station.site.clone()?);
            Some(sites.len() as u16 - 1)
        }));
        let site_passes = passes.iter().filter_map(|pass| {
            Some(((&pass.to_contact(bytes_per_s)).into(), site_indexes[usize::from(pass.station_index?)]?))
        });
        let contacts = passes.iter().map(|pass| pass.to_contact(bytes_per_s));
        ContactPlan::new(contacts.flat_map(|contact| [contact, contact.reverse_direction()]))
            .with_sites(Sites::new(sites, site_passes))
    }

    fn list_station_passes(&self, satellite_index: usize) -> impl Iterator<Item = Pass> {
        let (satellite, ephemeris) = &self.satellites[satellite_index];
        self.stations.iter().zip(0..).flat_map(move |(station, index)| {
            let intervals = find_station_intervals(ephemeris, station).into_iter();
            intervals.filter_map(move |interval| Pass::from_interval(interval, *satellite, station.center, Some(index)))
        })
    }

    /// Calls `list_passes` with the index of each satellite, on all cores, and sorts the results.
    fn collect_passes<Passes: Iterator<Item = Pass>>(
        &self,
        list_passes: impl Fn(usize) -> Passes + Sync,
    ) -> Result<Vec<Pass>, PredictionError> {
        let pass_count = AtomicUsize::new(0);
        let collect_bounded = |index| {
            let passes: Vec<Pass> = list_passes(index).take(MAX_PASS_COUNT + 1).collect();
            let total_count = pass_count.fetch_add(passes.len(), Ordering::Relaxed) + passes.len();
            if total_count <= MAX_PASS_COUNT { Ok(passes) } else { Err(PredictionError::TooManyPasses) }
        };
        let indexes = (0..self.satellites.len()).into_par_iter().with_max_len(1);
        let mut passes = indexes.map(collect_bounded).collect::<Result<Vec<_>, _>>()?.concat();
        passes.par_sort_unstable();
        Ok(passes)
    }
}

impl Pass {
    /// Rounds to seconds. Returns `None` if nothing remains.
    fn from_interval(interval: [f64; 2], satellite: NodeId, peer: NodeId, station_index: Option<u16>) -> Option<Self> {
        let [start_s, end_s] = interval.map(|time_s| time_s.round() as u32);
        (start_s < end_s).then_some(Self { start_s, end_s, satellite, peer, station_index })
    }

    fn to_contact(self, bytes_per_s: u32) -> Contact {
        let [start, end] = [self.start_s, self.end_s].map(|time_s| MissionTime::from_seconds(time_s.into()));
        Contact { start, end, sender: self.satellite, receiver: self.peer, bytes_per_s }
    }

    pub fn get_duration_s(&self) -> u32 {
        self.end_s - self.start_s
    }
}

/// The margin is the satellite's height above the cone of the least elevation, in kilometers.
fn find_station_intervals(ephemeris: &Ephemeris, station: &Station) -> Vec<[f64; 2]> {
    let (location, zenith) = station.compute_location();
    let min_sine = station.min_elevation_deg.to_radians().sin();
    join_intervals(ephemeris.arcs.iter().flat_map(|arc| {
        let max_slope = arc.max_speed_km_per_s * (1.0 + min_sine.abs());
        IntervalSearch { start_s: arc.start_s, end_s: arc.end_s, max_slope, min_step_s: 1.0 }.find_intervals(|time_s| {
            let line_of_sight = arc.compute_position(time_s) - location;
            line_of_sight.dot(zenith) - min_sine * line_of_sight.length()
        })
    }))
}

fn find_crosslink_intervals([first, second]: [&Ephemeris; 2], options: &OpportunityOptions) -> Vec<[f64; 2]> {
    let pairs = first.arcs.iter().flat_map(|arc| second.select_arcs(arc).iter().map(move |peer_arc| [arc, peer_arc]));
    join_intervals(pairs.flat_map(|arcs| find_arc_intervals(arcs, options)))
}

/// The margin is the lesser of the unused range and the height of the line of sight above the clearance, in kilometers.
fn find_arc_intervals([first, second]: [&OrbitArc; 2], options: &OpportunityOptions) -> Vec<[f64; 2]> {
    let max_slope = first.max_speed_km_per_s + second.max_speed_km_per_s;
    let start_s = first.start_s.max(second.start_s);
    IntervalSearch { start_s, end_s: first.end_s.min(second.end_s), max_slope, min_step_s: 30.0 }.find_intervals(
        |time_s| {
            let positions = [first.compute_position(time_s), second.compute_position(time_s)];
            let range_margin_km = options.crosslink_range_km - positions[0].distance(positions[1]);
            if range_margin_km <= 0.0 {
                return range_margin_km;
            }
            range_margin_km.min(compute_least_radius_km(positions) - EARTH_RADIUS_KM - options.crosslink_clearance_km)
        },
    )
}

/// Returns the distance from the Earth's center to the segment between two positions.
fn compute_least_radius_km([from, to]: [DVec3; 2]) -> f64 {
    let direction = to - from;
    let fraction = -from.dot(direction) / direction.length_squared().max(f64::MIN_POSITIVE);
    (from + direction * fraction.clamp(0.0, 1.0)).length()
}
