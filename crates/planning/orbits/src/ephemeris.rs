//! The Earth-fixed positions of one satellite, sampled once and interpolated for every station and peer.

use crate::ElementSet;
use crate::station::EARTH_RADIUS_KM;
use glam::DVec3;
use jiff::Timestamp;

/// Cubic interpolation over this step is within 10 m of SGP4 in a low orbit.
pub(crate) const STEP_S: f64 = 60.0;
/// 2000-01-01T12:00:00, from which the `sgp4` crate counts Julian years.
const J2000: Timestamp = Timestamp::constant(946_728_000, 0);
const JULIAN_YEAR_S: f64 = 365.25 * 86_400.0;
/// The `sgp4` crate does not report a decay, and continues below the surface.
const DECAY_RADIUS_KM: f64 = EARTH_RADIUS_KM + 50.0;
/// Long after a decay, the drag polynomial of SGP4 grows again. A radius of this many initial apogees shows that.
const MAX_APOGEE_RATIO: f64 = 1.5;
/// On its way there, the radius is plausible for a while. This many samples since the epoch find the earlier decay.
const DECAY_SAMPLE_COUNT: u32 = 64;
/// This period before the start is sampled separately, because at first only the perigee is too low.
const LAST_ORBIT_S: f64 = 5400.0;

pub(crate) struct Ephemeris {
    /// Kilometers. Index `i` is for `(i - 1) * STEP_S` seconds after the start.
    positions: Vec<DVec3>,
    /// The end of the requested period, or an earlier time if the satellite decays.
    pub end_s: f64,
    pub max_speed_km_per_s: f64,
}

/// Returns the sine and cosine of the sidereal angle at each sample of an [`Ephemeris`].
pub(crate) fn compute_earth_rotations(start: Timestamp, duration_s: f64) -> Vec<(f64, f64)> {
    let start_s = start.duration_since(J2000).as_secs_f64();
    (0..(duration_s / STEP_S) as usize + 4)
        .map(|index| sgp4::iau_epoch_to_sidereal_time((start_s + get_sample_time_s(index)) / JULIAN_YEAR_S).sin_cos())
        .collect()
}

fn get_sample_time_s(index: usize) -> f64 {
    (index as f64 - 1.0) * STEP_S
}

impl Ephemeris {
    pub fn new(
        elements: &ElementSet,
        start: Timestamp,
        duration_s: f64,
        rotations: &[(f64, f64)],
    ) -> Result<Self, String> {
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
        let epoch_years = elements.epoch.duration_since(J2000).as_secs_f64() / JULIAN_YEAR_S;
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
            return Ok(Self { positions: Vec::new(), end_s: 0.0, max_speed_km_per_s: 0.0 });
        }
        let mut positions = Vec::with_capacity(rotations.len());
        for (index, (sine, cosine)) in rotations.iter().enumerate() {
            let minutes = sgp4::MinutesSinceEpoch((age_s + get_sample_time_s(index)) / 60.0);
            // The state of a resonant orbit can only move away from the epoch.
            let prediction = match minutes.0 > 0.0 {
                true => constants.propagate_from_state(minutes, resonance.as_mut(), false),
                false => constants.propagate(minutes),
            };
            let Some(teme) = get_valid_position(prediction) else { break };
            positions.push(DVec3::new(cosine * teme.x + sine * teme.y, cosine * teme.y - sine * teme.x, teme.z));
        }
        let end_s = duration_s.min(positions.len().saturating_sub(3) as f64 * STEP_S);
        let max_step_km = positions.windows(2).map(|pair| pair[0].distance(pair[1])).fold(0.0, f64::max);
        // The factor covers the difference between the mean speed over a step and the peak.
        Ok(Self { positions, end_s, max_speed_km_per_s: 1.02 * max_step_km / STEP_S })
    }

    /// Evaluates the Lagrange polynomial through the four nearest samples. `time_s` is from 0 to `end_s`.
    pub fn compute_position(&self, time_s: f64) -> DVec3 {
        let steps = time_s * (1.0 / STEP_S);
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
            Ephemeris::new(elements, start, 7200.0, &compute_earth_rotations(start, 7200.0)).unwrap()
        });
        for time_s in (0..100).map(|index| f64::from(index) * STEP_S) {
            assert!(ephemeris.compute_position(time_s + 30.0).distance(shifted.compute_position(time_s)) < 0.01);
        }
    }
}
