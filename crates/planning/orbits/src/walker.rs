//! Invented constellations and stations, for demonstrations and tests.

use crate::elements::check_range;
use crate::station::EARTH_RADIUS_KM;
use jiff::Timestamp;
use std::f64::consts::TAU;

const EARTH_GRAVITY_KM3_PER_S2: f64 = 398_600.8;
const GOLDEN_ANGLE_DEG: f64 = 137.508;
/// Catalog numbers from this one on are outside the public catalog.
const FIRST_CATALOG_NUMBER: u32 = 90_001;

/// A Walker constellation, with stations spread evenly over the latitudes that it covers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WalkerFleet {
    pub satellite_count: u16,
    pub plane_count: u16,
    /// The arc over which the ascending nodes are spread: 360 for a delta pattern, 180 for a star pattern.
    pub node_spread_deg: f64,
    pub inclination_deg: f64,
    pub altitude_km: f64,
    pub station_count: u16,
}

impl WalkerFleet {
    pub const DEFAULT: Self = Self {
        satellite_count: 31,
        plane_count: 6,
        node_spread_deg: 360.0,
        inclination_deg: 53.0,
        altitude_km: 600.0,
        station_count: 6,
    };

    /// Returns three lines per satellite, or the name of a field that is out of range.
    pub fn format_tles(&self, epoch: Timestamp) -> Result<String, String> {
        let date_time = jiff::tz::Offset::UTC.to_datetime(epoch);
        for (name, value, range) in [
            ("the satellite count", f64::from(self.satellite_count), 1.0..=1000.0),
            ("the plane count", f64::from(self.plane_count), 1.0..=1000.0),
            ("the station count", f64::from(self.station_count), 1.0..=1000.0),
            ("the spread of the nodes", self.node_spread_deg, 0.0..=360.0),
            ("the inclination", self.inclination_deg, 0.0..=180.0),
            ("the altitude", self.altitude_km, 200.0..=50_000.0),
            ("the year", f64::from(date_time.year()), 1957.0..=2056.0),
        ] {
            check_range(name, value, range)?;
        }
        let year = date_time.year() % 100;
        let inclination_deg = self.inclination_deg;
        let day = f64::from(date_time.day_of_year()) + epoch.as_second().rem_euclid(86_400) as f64 / 86_400.0;
        let mean_motion =
            (EARTH_GRAVITY_KM3_PER_S2 / (EARTH_RADIUS_KM + self.altitude_km).powi(3)).sqrt() * 86_400.0 / TAU;
        let format_tle = |index: u16| {
            let number = FIRST_CATALOG_NUMBER + u32::from(index);
            let node_deg = self.node_spread_deg * f64::from(index % self.plane_count) / f64::from(self.plane_count);
            let anomaly_deg = 360.0 * f64::from(index) / f64::from(self.satellite_count);
            let lines = [
                format!("1 {number}U          {year:02}{day:012.8}  .00000000  00000-0  00000-0 0    0"),
                format!(
                    "2 {number} {inclination_deg:8.4} {node_deg:8.4} 0001000   0.0000 {anomaly_deg:8.4} \
                     {mean_motion:11.8}    0"
                ),
            ];
            format!("SAT-{}\n{}", index + 1, lines.map(append_checksum).concat())
        };
        Ok((0..self.satellite_count).map(format_tle).collect())
    }

    /// Returns the CSV table of stations. They lie on a Fibonacci lattice.
    pub fn format_stations(&self) -> String {
        let format_station = |index: u16| {
            let height = 1.0 - (2.0 * f64::from(index) + 1.0) / f64::from(self.station_count);
            let latitude_deg = (height * self.inclination_deg.to_radians().sin()).asin().to_degrees();
            let longitude_deg = f64::from(index) * GOLDEN_ANGLE_DEG % 360.0 - 180.0;
            format!("STATION-{},{latitude_deg:.2},{longitude_deg:.2},0,5\n", index + 1)
        };
        let rows: String = (0..self.station_count).map(format_station).collect();
        format!("name,latitude_deg,longitude_deg,altitude_m,min_elevation_deg\n{rows}")
    }
}

fn append_checksum(line: String) -> String {
    let sum: u32 = line.chars().map(|character| character.to_digit(10).unwrap_or(u32::from(character == '-'))).sum();
    format!("{line}{}\n", sum % 10)
}
