//! The Earth-fixed positions of one satellite, sampled once and interpolated for every station and peer.

use crate::frames::{compute_earth_rotation, convert_teme_to_fixed, convert_to_years};
use crate::station::EARTH_RADIUS_KM;
use crate::{ElementSet, Orbit, Segment};
use glam::DVec3;
use jiff::{SignedDuration, Timestamp};

/// Cubic interpolation over this step is within 10 m of SGP4 in a low orbit.
pub(crate) const STEP_S: f64 = 60.0;
/// The `sgp4` crate does not report a decay, and continues below the surface.
const DECAY_RADIUS_KM: f64 = EARTH_RADIUS_KM + 50.0;
/// Long after a decay, the drag polynomial of SGP4 grows again. A radius of this many initial apogees shows that.
const MAX_APOGEE_RATIO: f64 = 1.5;
/// On its way there, the radius is plausible for a while. This many samples since the epoch find the earlier decay.
const DECAY_SAMPLE_COUNT: u32 = 64;
/// This period before the start is sampled separately, because at first only the perigee is too low.
const LAST_ORBIT_S: f64 = 5400.0;

/// The arcs in order of time. The position may jump between two of them, and there may be gaps.
pub(crate) struct Ephemeris {
    pub arcs: Vec<OrbitArc>,
}

/// The positions from one element set or segment. Times are seconds after the start of the prediction.
pub(crate) struct OrbitArc {
    pub start_s: f64,
    pub end_s: f64,
    pub max_speed_km_per_s: f64,
    /// Kilometers, at least four. Index `i` is for the time `first_sample_s + i / samples_per_s`.
    positions: Vec<DVec3>,
    first_sample_s: f64,
    samples_per_s: f64,
}

/// Returns the sine and cosine of the sidereal angle at each sample of an element set.
pub(crate) fn compute_earth_rotations(start: Timestamp, duration_s: f64) -> Vec<(f64, f64)> {
    let times_s = (0..(duration_s / STEP_S) as usize + 4).map(get_sample_time_s);
    times_s.map(|time_s| compute_earth_rotation(add_seconds(start, time_s))).collect()
}

fn get_sample_time_s(index: usize) -> f64 {
    (index as f64 - 1.0) * STEP_S
}

fn add_seconds(time: Timestamp, seconds: f64) -> Timestamp {
    time.saturating_add(SignedDuration::from_secs_f64(seconds)).expect("a duration has no calendar unit")
}

impl Ephemeris {
    pub fn new(orbit: &Orbit, start: Timestamp, duration_s: f64, rotations: &[(f64, f64)]) -> Result<Self, String> {
        let mut arcs = Vec::new();
        for (index, part) in orbit.divide_period(start..add_seconds(start, duration_s)) {
            let period_s = [part.start, part.end].map(|time| time.duration_since(start).as_secs_f64());
            arcs.extend(match orbit {
                Orbit::Elements(sets) => OrbitArc::propagate_elements(&sets[index], start, period_s, rotations)?,
                Orbit::Ephemeris(segments) => Some(OrbitArc::sample_segment(&segments[index], start, period_s)),
            });
        }
        Ok(Self { arcs })
    }

    /// Lists the start and the end of each period up to `duration_s` that has no positions.
    pub fn list_gaps(&self, duration_s: f64) -> impl Iterator<Item = [f64; 2]> {
        let starts = [0.0].into_iter().chain(self.arcs.iter().map(|arc| arc.end_s));
        let ends = self.arcs.iter().map(|arc| arc.start_s).chain([duration_s]);
        starts.zip(ends).filter(|(start_s, end_s)| start_s < end_s).map(<[f64; 2]>::from)
    }

    /// Returns the arcs that overlap `other`.
    pub fn select_arcs(&self, other: &OrbitArc) -> &[OrbitArc] {
        let later = &self.arcs[self.arcs.partition_point(|arc| arc.end_s <= other.start_s)..];
        &later[..later.partition_point(|arc| arc.start_s < other.end_s)]
    }
}

impl OrbitArc {
    fn new([start_s, end_s]: [f64; 2], positions: Vec<DVec3>, first_sample_s: f64, step_s: f64) -> Self {
        assert!(positions.len() >= 4, "cubic interpolation needs four samples");
        let max_step_km = positions.windows(2).map(|pair| pair[0].distance(pair[1])).fold(0.0, f64::max);
        // The factor covers the difference between the mean speed over a step and the peak.
        let max_speed_km_per_s = 1.02 * max_step_km / step_s;
        Self { start_s, end_s, max_speed_km_per_s, positions, first_sample_s, samples_per_s: 1.0 / step_s }
    }

    /// Samples only inside `period_s`, because the segment must not be extrapolated.
    fn sample_segment(segment: &Segment, start: Timestamp, period_s @ [start_s, end_s]: [f64; 2]) -> Self {
        let step_count = (((end_s - start_s) / STEP_S).ceil() as usize).max(3);
        let step_s = (end_s - start_s) / step_count as f64;
        let times = (0..=step_count).map(|index| add_seconds(start, start_s + index as f64 * step_s));
        Self::new(period_s, times.map(|time| segment.compute_position(time)).collect(), start_s, step_s)
    }

    /// The arc ends early if the satellite decays. Returns `None` if it has decayed before.
    fn propagate_elements(
        elements: &ElementSet,
        start: Timestamp,
        [start_s, end_s]: [f64; 2],
        rotations: &[(f64, f64)],
    ) -> Result<Option<Self>, String> {
        // `Constants::from_elements` would use WGS 84, but element sets are fitted with WGS 72.
        let orbit = sgp4::Orbit::from_kozai_elements(
            &sgp4::WGS72,
            elements.inclination_deg.to_radians(),
            elements.right_ascension_deg.to_radians(),
            elements.eccentricity,
            elements.argument_of_perigee_deg.to_radians(),
            elements.mean_anomaly_deg.to_radians(),
            elements.revolutions_per_day * std::f64::consts::TAU / 1440.0,
        )
        .map_err(|error| error.to_string())?;
        let semi_major_axis_km = (sgp4::WGS72.ke / orbit.mean_motion).powf(2.0 / 3.0) * sgp4::WGS72.ae;
        let valid_radii_km = DECAY_RADIUS_KM..semi_major_axis_km * (1.0 + elements.eccentricity) * MAX_APOGEE_RATIO;
        let epoch_years = convert_to_years(elements.epoch);
        let constants =
            sgp4::Constants::new(sgp4::WGS72, sgp4::iau_epoch_to_sidereal_time, epoch_years, elements.drag_term, orbit)
                .map_err(|error| error.to_string())?;

        let age_s = start.duration_since(elements.epoch).as_secs_f64();
        let mut resonance = constants.initial_state();
        let get_valid_position = |prediction: Result<sgp4::Prediction, sgp4::Error>| {
            Some(DVec3::from(prediction.ok()?.position)).filter(|position| valid_radii_km.contains(&position.length()))
        };
        let is_decayed_at_sample = |index| {
            [age_s, age_s.min(LAST_ORBIT_S)].into_iter().any(|period_s| {
                let minutes = (age_s - period_s * f64::from(index) / f64::from(DECAY_SAMPLE_COUNT)) / 60.0;
                get_valid_position(constants.propagate(sgp4::MinutesSinceEpoch(minutes))).is_none()
            })
        };
        if age_s > 0.0 && (0..DECAY_SAMPLE_COUNT).any(is_decayed_at_sample) {
            return Ok(None);
        }
        let indexes = (start_s / STEP_S) as usize..(end_s / STEP_S) as usize + 4;
        let first_sample_s = get_sample_time_s(indexes.start);
        let mut positions = Vec::with_capacity(indexes.len());
        for index in indexes {
            let minutes = sgp4::MinutesSinceEpoch((age_s + get_sample_time_s(index)) / 60.0);
            // The state of a resonant orbit can only move away from the epoch.
            let prediction = if minutes.0 > 0.0 {
                constants.propagate_from_state(minutes, resonance.as_mut(), false)
            } else {
                constants.propagate(minutes)
            };
            let Some(teme) = get_valid_position(prediction) else { break };
            positions.push(convert_teme_to_fixed(teme, rotations[index]));
        }
        let end_s = end_s.min(first_sample_s + (positions.len() as f64 - 2.0) * STEP_S);
        Ok((start_s < end_s).then(|| Self::new([start_s, end_s], positions, first_sample_s, STEP_S)))
    }

    /// Evaluates the Lagrange polynomial through the four nearest samples. `time_s` is from `start_s` to `end_s`.
    pub fn compute_position(&self, time_s: f64) -> DVec3 {
        let steps = (time_s - self.first_sample_s) * self.samples_per_s - 1.0;
        let index = (steps as usize).min(self.positions.len() - 4);
        let fraction = steps - index as f64;
        let samples = &self.positions[index..index + 4];
        let inner = fraction * (fraction - 1.0) * (1.0 / 6.0);
        let outer = (fraction + 1.0) * (fraction - 2.0) * 0.5;
        (samples[3] * (fraction + 1.0) - samples[0] * (fraction - 2.0)) * inner
            + (samples[1] * (fraction - 1.0) - samples[2] * fraction) * outer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolate_within_ten_meters() {
        let text = "EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n\
                    2027-03-01T00:00:00,15.5,0.001,97,10,20,30,0.0001";
        let elements = &crate::parse_elements(text).unwrap()[0];
        let [ephemeris, shifted] = [0, 30].map(|delay_s| {
            let start = elements.epoch + jiff::SignedDuration::from_secs(delay_s);
            OrbitArc::propagate_elements(elements, start, [0.0, 7200.0], &compute_earth_rotations(start, 7200.0))
                .unwrap()
                .unwrap()
        });
        for time_s in (0..100).map(|index| f64::from(index) * STEP_S) {
            assert!(ephemeris.compute_position(time_s + 30.0).distance(shifted.compute_position(time_s)) < 0.01);
        }
    }
}
