//! The reference frames and time systems of CCSDS 502.0, and their conversion to Earth-fixed coordinates and UTC.

use glam::{DMat3, DVec3};
use jiff::{SignedDuration, Timestamp, tz::Offset};
use sofars::{erst::eqeq94, pnp, ts::dat};

/// 2000-01-01T12:00:00, from which the `sgp4` crate counts Julian years.
const J2000: Timestamp = Timestamp::constant(946_728_000, 0);
const J2000_JULIAN_DATE: f64 = 2_451_545.0;
const DAYS_PER_JULIAN_YEAR: f64 = 365.25;

/// Returns the Julian years since J2000.
pub(crate) fn convert_to_years(time: Timestamp) -> f64 {
    time.duration_since(J2000).as_secs_f64() / (DAYS_PER_JULIAN_YEAR * 86_400.0)
}

/// Returns the sine and cosine of the Greenwich mean sidereal angle.
pub(crate) fn compute_earth_rotation(time: Timestamp) -> (f64, f64) {
    sgp4::iau_epoch_to_sidereal_time(convert_to_years(time)).sin_cos()
}

pub(crate) fn convert_teme_to_fixed(teme: DVec3, (sine, cosine): (f64, f64)) -> DVec3 {
    DVec3::new(cosine * teme.x + sine * teme.y, cosine * teme.y - sine * teme.x, teme.z)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Frame {
    EarthFixed,
    /// The axes, and the time at which they are frozen. Without one, they follow the time of each state.
    Celestial(Axes, Option<Timestamp>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Axes {
    /// Also stands for the GCRF, which differs by 23 milliarcseconds: 1 m in a low orbit.
    J2000,
    MeanOfDate,
    TrueOfDate,
    Teme,
}

impl Axes {
    /// Returns the rotation from J2000 by the IAU 1976 precession and 1980 nutation. UTC for TT changes it by under 1 cm.
    fn compute_rotation(self, time: Timestamp) -> DMat3 {
        let days = convert_to_years(time) * DAYS_PER_JULIAN_YEAR;
        let convert_rows = |rows: [[f64; 3]; 3]| DMat3::from_cols_array_2d(&rows).transpose();
        match self {
            Self::J2000 => DMat3::IDENTITY,
            Self::MeanOfDate => convert_rows(pnp::pmat76(J2000_JULIAN_DATE, days)),
            Self::TrueOfDate => convert_rows(pnp::pnm80(J2000_JULIAN_DATE, days)),
            Self::Teme => {
                DMat3::from_rotation_z(-eqeq94(J2000_JULIAN_DATE, days)) * Self::TrueOfDate.compute_rotation(time)
            }
        }
    }
}

impl Frame {
    /// `epoch` is the value of `REF_FRAME_EPOCH`.
    pub fn parse_name(name: &str, epoch: Option<Timestamp>) -> Result<Self, String> {
        let axes = match name.to_uppercase().as_str() {
            "EME2000" | "J2000" | "GCRF" | "GCRS" | "ICRF" | "ICRF1" | "ICRF2" | "ICRF3" => Axes::J2000,
            "MOD" => Axes::MeanOfDate,
            "TOD" => Axes::TrueOfDate,
            "TEME" => Axes::Teme,
            "GRC" | "TDR" | "EFG" | "GTOD" | "ECEF" | "WGS84" => return Ok(Self::EarthFixed),
            other if other.starts_with("ITRF") => return Ok(Self::EarthFixed),
            _ => {
                return Err(format!(
                    "REF_FRAME is `{name:.40}`; expected EME2000, GCRF, ICRF, MOD, TOD, TEME or an ITRF"
                ));
            }
        };
        Ok(Self::Celestial(axes, epoch))
    }

    pub fn convert_to_fixed(self, position: DVec3, time: Timestamp) -> DVec3 {
        let Self::Celestial(axes, epoch) = self else { return position };
        let j2000 = axes.compute_rotation(epoch.unwrap_or(time)).transpose() * position;
        convert_teme_to_fixed(Axes::Teme.compute_rotation(time) * j2000, compute_earth_rotation(time))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum TimeSystem {
    /// Also stands for UT1, as in the rotation of the Earth.
    Utc,
    /// The system's lead over TAI.
    Atomic(SignedDuration),
}

impl TimeSystem {
    pub fn parse_name(name: &str) -> Result<Self, String> {
        match name.to_uppercase().as_str() {
            "UTC" | "UT1" | "GMT" => Ok(Self::Utc),
            "TAI" => Ok(Self::Atomic(SignedDuration::ZERO)),
            "GPS" => Ok(Self::Atomic(SignedDuration::from_secs(-19))),
            // TDB is within 2 ms of TT.
            "TT" | "TDT" | "TDB" => Ok(Self::Atomic(SignedDuration::from_millis(32_184))),
            _ => Err(format!("TIME_SYSTEM is `{name:.40}`; expected UTC, UT1, TAI, GPS, TT or TDB")),
        }
    }

    /// Parses a date and a time of day in this system, and returns UTC.
    pub fn parse_time(self, text: &str) -> Result<Timestamp, String> {
        let reading = orbital_contact_plan::parse_timestamp(text)?;
        let Self::Atomic(lead) = self else { return Ok(reading) };
        let convert_reading = |utc_estimate: Timestamp| {
            let date = Offset::UTC.to_datetime(utc_estimate);
            let leap_seconds = dat(date.year().into(), date.month().into(), date.day().into(), 0.0).ok()?;
            reading.checked_sub(lead + SignedDuration::from_secs_f64(leap_seconds)).ok()
        };
        // The table of leap seconds is indexed by UTC.
        convert_reading(reading).and_then(convert_reading).ok_or_else(|| format!("time `{text:.40}` is out of range"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convert_each_frame_as_skyfield_does_within_ten_meters() {
        let list_positions = |name: &'static str| {
            let rows =
                include_str!("../tests/data/skyfield-states.csv").lines().map(|row| Vec::from_iter(row.split(',')));
            rows.filter(move |fields| fields[0] == name).map(|fields| {
                let position = DVec3::from_array([2, 3, 4].map(|index| fields[index].parse().unwrap()));
                (TimeSystem::Utc.parse_time(fields[1]).unwrap(), position)
            })
        };
        for name in ["EME2000", "MOD", "TOD", "TEME"] {
            let frame = Frame::parse_name(name, None).unwrap();
            let errors_km =
                Vec::from_iter(list_positions(name).zip(list_positions("ITRF2014")).map(
                    |((time, position), (_, expected))| frame.convert_to_fixed(position, time).distance(expected),
                ));
            assert!(
                errors_km.len() == 25 && errors_km.iter().all(|error_km| *error_km < 0.01),
                "{name}: {errors_km:?}"
            );
        }
    }
}
