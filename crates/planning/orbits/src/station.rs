//! Ground stations.

use crate::elements::check_range;
use glam::DVec3;
use orbital_contact_plan::table::{Column, Table, parse_integer};
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeSet;

/// The semi-major axis of WGS 84.
pub(crate) const EARTH_RADIUS_KM: f64 = 6378.137;
const FLATTENING: f64 = 1.0 / 298.257_223_563;
const MAX_STATION_COUNT: usize = 1000;
const LATITUDE: [&str; 4] = ["latitude_deg", "latitude", "lat_deg", "lat"];

/// The antenna of one center, in geodetic coordinates on WGS 84.
#[derive(Clone, Debug, PartialEq)]
pub struct Station {
    pub center: NodeId,
    pub name: Option<String>,
    pub latitude_deg: f64,
    /// East is positive.
    pub longitude_deg: f64,
    pub altitude_m: f64,
    pub min_elevation_deg: f64,
}

/// Parses a CSV table of stations. A station without a center number takes it from `names`. If no station has one,
/// they are numbered from 1001 in file order.
pub fn parse_stations(text: &str, names: &NodeNames) -> Result<Vec<Station>, String> {
    let table = Table::parse(text, &LATITUDE)
        .ok_or("expected CSV with the header center,name,latitude_deg,longitude_deg,altitude_m,min_elevation_deg")?;
    if !(1..=MAX_STATION_COUNT).contains(&table.rows.len()) {
        return Err(format!("the file has {} stations; expected 1 to {MAX_STATION_COUNT}", table.rows.len()));
    }
    let center = table.find_column(&["center", "node"])?;
    let name = table.find_column(&["name", "center_name", "station_name", "station"])?;
    let latitude = table.require_column(&LATITUDE)?;
    let longitude = table.require_column(&["longitude_deg", "longitude", "lon_deg", "lon"])?;
    let altitude = table.require_column(&["altitude_m", "alt_m", "height_m"])?;
    let min_elevation = table.require_column(&["min_elevation_deg", "min_elevation", "elevation_mask_deg"])?;
    let rows = table.parse_rows(|row| {
        let parse_angle = |column: Column, range| check_range(column.name, row.parse_small_number(column)?, range);
        let number = parse_integer(row.get_field(center)).map(NodeId);
        let name = [Some(row.get_field(name)), number.is_none().then(|| row.get_field(center))];
        let name = name.into_iter().flatten().find(|name| !name.is_empty());
        let station = Station {
            center: NodeId::FIRST_CENTER,
            name: name.map(str::to_owned),
            latitude_deg: parse_angle(latitude, -90.0..=90.0)?,
            longitude_deg: parse_angle(longitude, -180.0..=360.0)?,
            altitude_m: check_range(altitude.name, row.parse_number(altitude)?, -500.0..=9000.0)?,
            min_elevation_deg: parse_angle(min_elevation, -5.0..=90.0)?,
        };
        let field = row.get_field(center);
        match number {
            Some(number) => Ok((Some(number), station)),
            None if !field.is_empty() && !field.contains(char::is_alphabetic) || field.parse::<f64>().is_ok() => {
                Err(format!("center `{field:.40}` is neither a node number nor a name"))
            }
            None => Ok((names.find_node(name.unwrap_or_default())?, station)),
        }
    })?;
    let has_numbers = rows.iter().any(|(number, _)| number.is_some()) || names.list_nodes().any(NodeId::is_center);
    let (mut stations, mut centers) = (Vec::new(), BTreeSet::new());
    for (((number, station), row), default_number) in rows.into_iter().zip(&table.rows).zip(NodeId::FIRST_CENTER.0..) {
        let line_number = row.line_number;
        let center = (number.or((!has_numbers).then_some(NodeId(default_number)))).ok_or_else(|| {
            format!("line {line_number}: the station has no center number, and --names gives it none")
        })?;
        let is_new = centers.insert(center);
        if !is_new || !center.is_center() {
            return Err(format!("line {line_number}: center {center} is repeated or below {}", NodeId::FIRST_CENTER));
        }
        stations.push(Station { center, ..station });
    }
    Ok(stations)
}

impl Station {
    /// Returns the Earth-fixed position in kilometers, and the unit vector of the zenith.
    pub(crate) fn compute_location(&self) -> (DVec3, DVec3) {
        let (sin_latitude, cos_latitude) = self.latitude_deg.to_radians().sin_cos();
        let (sin_longitude, cos_longitude) = self.longitude_deg.to_radians().sin_cos();
        let zenith = DVec3::new(cos_latitude * cos_longitude, cos_latitude * sin_longitude, sin_latitude);
        let eccentricity_squared = FLATTENING * (2.0 - FLATTENING);
        let normal_radius_km = EARTH_RADIUS_KM / (1.0 - eccentricity_squared * sin_latitude.powi(2)).sqrt();
        let axis_offset = DVec3::Z * normal_radius_km * eccentricity_squared * sin_latitude;
        (zenith * (normal_radius_km + self.altitude_m / 1000.0) - axis_offset, zenith)
    }
}
