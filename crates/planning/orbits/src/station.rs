//! Ground stations.

use crate::elements::check_range;
use glam::DVec3;
use orbital_contact_plan::table::{Column, Qualifier, Row, Table, parse_integer};
use orbital_contact_plan::{NodeId, NodeNames, Site};
use std::collections::BTreeSet;

/// The semi-major axis of WGS 84.
pub(crate) const EARTH_RADIUS_KM: f64 = 6378.137;
const FLATTENING: f64 = 1.0 / 298.257_223_563;
const MAX_STATION_COUNT: usize = Site::MAX_COUNT;
const LATITUDE: [&str; 6] = ["latitude_deg", "latitude", "lat_deg", "lat", "latitude (°N)", "lat (°N)"];
const LONGITUDE: [&str; 10] = [
    "longitude_deg",
    "longitude",
    "lon_deg",
    "lon",
    "lng_deg",
    "lng",
    "long_deg",
    "long",
    "longitude (°E)",
    "lon (°E)",
];
const NORTH_SOUTH: [&str; 5] = ["N/S", "ns", "lat_dir", "lat_hemisphere", "latitude_hemisphere"];
const EAST_WEST: [&str; 5] = ["E/W", "ew", "lon_dir", "lon_hemisphere", "longitude_hemisphere"];
const ALTITUDE: [&str; 4] = ["altitude_m", "alt_m", "height_m", "elevation_m"];
const MIN_ELEVATION: [&str; 7] = [
    "min_elevation_deg",
    "min_elevation",
    "elevation_mask_deg",
    "elevation_mask",
    "mask_deg",
    "min_horizon_deg",
    "min_horizon",
];
const QUALIFIERS: [Qualifier; 2] = [
    Qualifier {
        words: &["unit", "units", "datum"],
        neutral_values: &["deg", "degrees", "m", "meters", "metres", "wgs84"],
        remedy: "give degrees and meters on WGS 84, and remove the column",
    },
    Qualifier {
        words: &["hemisphere", "hem", "lat", "latitude", "lon", "lng", "longitude", "south", "west"],
        neutral_values: &["n", "north", "e", "east"],
        remedy: "give decimal degrees, negative for south and west, and remove the column",
    },
];

/// One site of a center, in geodetic coordinates on WGS 84.
#[derive(Clone, Debug, PartialEq)]
pub struct Station {
    pub center: NodeId,
    /// The name of the center.
    pub name: Option<String>,
    /// `None` for the only antenna of its center.
    pub site: Option<Site>,
    pub latitude_deg: f64,
    /// East is positive.
    pub longitude_deg: f64,
    pub altitude_m: f64,
    pub min_elevation_deg: f64,
}

/// Parses a CSV table of stations. A station without a center number takes it from `names`. If no station has one,
/// they are numbered from 1001 in file order. Rows with one center are its sites, which need distinct names.
pub fn parse_stations(text: &str, names: &NodeNames) -> Result<Vec<Station>, String> {
    let table = Table::parse(text, &LATITUDE)?
        .ok_or("expected CSV with the header center,name,latitude_deg,longitude_deg,altitude_m,min_elevation_deg")?;
    if !(1..=MAX_STATION_COUNT).contains(&table.rows.len()) {
        return Err(format!("the file has {} stations; expected 1 to {MAX_STATION_COUNT}", table.rows.len()));
    }
    let center = table.find_column(&["center", "node"])?;
    let name = table.find_column(&["name", "center_name", "station_name", "station"])?;
    let latitude = table.require_column(&LATITUDE)?;
    let longitude = table.require_column(&LONGITUDE)?;
    let north_south = table.find_column(&NORTH_SOUTH)?;
    let east_west = table.find_column(&EAST_WEST)?;
    let altitude = table.require_column(&ALTITUDE)?;
    let min_elevation = table.require_column(&MIN_ELEVATION)?;
    let site = table.find_column(&["site"])?;
    let antenna_count = table.find_column(&["antenna_count"])?;
    table.reject_qualifiers(&[latitude, longitude, north_south, east_west], &QUALIFIERS)?;
    let rows = table.parse_rows(|row| {
        let latitude_deg = parse_coordinate(row, latitude, north_south, ["north", "south"])?;
        let longitude_deg = parse_coordinate(row, longitude, east_west, ["east", "west"])?;
        let min_elevation_deg = parse_degrees(row, min_elevation, row.get_field(min_elevation))?;
        let number = parse_integer(row.get_field(center)).map(NodeId);
        let name = [Some(row.get_field(name)), number.is_none().then(|| row.get_field(center))];
        let name = name.into_iter().flatten().find(|name| !name.is_empty());
        let station = Station {
            center: NodeId::FIRST_CENTER,
            name: name.map(str::to_owned),
            site: None,
            latitude_deg: check_range(latitude.name, latitude_deg, -90.0..=90.0)?,
            longitude_deg: check_range(longitude.name, longitude_deg, -180.0..=360.0)?,
            altitude_m: check_range(altitude.name, row.parse_number(altitude)?, -500.0..=9000.0)?,
            min_elevation_deg: check_range(min_elevation.name, min_elevation_deg, -5.0..=90.0)?,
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
    let mut stations = Vec::new();
    for (((number, station), row), default_number) in rows.into_iter().zip(&table.rows).zip(NodeId::FIRST_CENTER.0..) {
        let line_number = row.line_number;
        let center = (number.or((!has_numbers).then_some(NodeId(default_number)))).ok_or_else(|| {
            format!("line {line_number}: the station has no center number, and --names gives it none")
        })?;
        if !center.is_center() {
            return Err(format!("line {line_number}: center {center} is not from 1001 to 10000"));
        }
        stations.push(Station { center, ..station });
    }
    let centers = Vec::from_iter(stations.iter().map(|station| station.center));
    let mut site_names = BTreeSet::new();
    for (station, row) in stations.iter_mut().zip(&table.rows) {
        let is_only_site = centers.iter().filter(|center| **center == station.center).count() == 1;
        (station.declare_site(row.get_field(site), row.get_field(antenna_count), is_only_site, &mut site_names))
            .map_err(|reason| format!("line {}: {reason}", row.line_number))?;
    }
    Ok(stations)
}

/// Parses `digits`, which is a part of the field of `column`.
fn parse_degrees(row: &Row, column: Column, digits: &str) -> Result<f64, String> {
    let number = row.normalize_number(digits.trim().trim_end_matches(['°', ' '])).parse();
    number.map_err(|_| format!("{} `{:.40}` is not a number of decimal degrees", column.name, row.get_field(column)))
}

/// The hemisphere may precede or follow the number, or have its own column. `hemispheres` are the positive and the
/// negative one.
fn parse_coordinate(
    row: &Row,
    column: Column,
    hemisphere_column: Column,
    hemispheres: [&str; 2],
) -> Result<f64, String> {
    let field = row.get_field(column);
    let digits = field.trim_matches(|letter: char| letter.is_ascii_alphabetic());
    let degrees = parse_degrees(row, column, digits)?;
    let hemisphere = field.replacen(digits, "", 1) + row.get_field(hemisphere_column);
    let is_named = |name: &&str| [name, &name[..1]].iter().any(|form| form.eq_ignore_ascii_case(&hemisphere));
    match hemispheres.iter().position(is_named) {
        None if hemisphere.is_empty() => Ok(degrees),
        None => {
            Err(format!("{} has the hemisphere `{hemisphere:.40}`; expected {}", column.name, hemispheres.join(" or ")))
        }
        Some(_) if degrees < 0.0 => {
            Err(format!("{} {degrees} has both a sign and the hemisphere {hemisphere}", column.name))
        }
        Some(0) => Ok(degrees),
        Some(_) => Ok(-degrees),
    }
}

impl Station {
    /// Without `site_name`, the station's name is that of the site, and no longer that of a center with several.
    fn declare_site(
        &mut self,
        site_name: &str,
        antenna_count: &str,
        is_only_site: bool,
        site_names: &mut BTreeSet<(NodeId, String)>,
    ) -> Result<(), String> {
        let center = self.center;
        if is_only_site && antenna_count.is_empty() {
            return Ok(());
        }
        let name = match site_name {
            "" if is_only_site => self.name.clone(),
            "" => self.name.take(),
            name => Some(name.to_owned()),
        };
        let name = name.unwrap_or_else(|| center.0.to_string());
        if !site_names.insert((center, name.clone())) {
            return Err(format!("center {center} is repeated; give each of its sites its own name in the column site"));
        }
        let antenna_count = if antenna_count.is_empty() { "1" } else { antenna_count };
        self.site = Some(Site::parse_fields(center, &name, antenna_count)?);
        Ok(())
    }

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
