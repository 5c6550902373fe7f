//! Mean elements, and the node numbers of their satellites.

use crate::{omm, tle};
use jiff::Timestamp;
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeMap;

const MAX_SATELLITE_COUNT: usize = NodeId::FIRST_CENTER.0 as usize - 1;
/// Launch providers and analysts give these temporary catalog numbers to several objects.
const TEMPORARY_CATALOG_NUMBERS: std::ops::RangeInclusive<u64> = 70_000..=99_999;
/// About 12 km, or 2 s of flight, in a low orbit.
const MAX_FIT_DIFFERENCE_DEG: f64 = 0.1;

/// The mean elements of SGP4, in the TEME frame.
#[derive(Clone, Debug, PartialEq)]
pub struct ElementSet {
    pub name: Option<String>,
    pub catalog_number: Option<u64>,
    pub epoch: Timestamp,
    /// Kozai's mean motion.
    pub revolutions_per_day: f64,
    pub eccentricity: f64,
    pub inclination_deg: f64,
    pub right_ascension_deg: f64,
    pub argument_of_perigee_deg: f64,
    pub mean_anomaly_deg: f64,
    /// B*, per Earth radius.
    pub drag_term: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Satellite {
    pub node: NodeId,
    pub elements: ElementSet,
}

/// An element set that cannot be used, with what is known of its object.
pub(crate) struct InvalidElementSet {
    pub name: Option<String>,
    /// The two lines of a damaged TLE may disagree.
    pub catalog_numbers: Vec<u64>,
    pub reason: String,
}

pub(crate) type ParsedElementSet = Result<ElementSet, InvalidElementSet>;

/// Parses TLEs with or without name lines, or OMMs in KVN, XML, JSON or CSV. The content decides which.
pub fn parse_elements(text: &str) -> Result<Vec<ElementSet>, String> {
    parse_selected_elements(text, &NodeNames::default())
}

/// Does what [`parse_elements`] does. If `names` has satellites, the invalid element sets of other objects are skipped.
pub fn parse_selected_elements(text: &str, names: &NodeNames) -> Result<Vec<ElementSet>, String> {
    let text = text.trim_start_matches('\u{feff}');
    let has_selection = names.list_nodes().any(NodeId::is_satellite);
    let results = match omm::parse_messages(text)? {
        Some(results) => results,
        None => tle::parse_lines(text, has_selection)?,
    };
    let mut element_sets = Vec::new();
    for result in results {
        match result {
            Ok(elements) => element_sets.push(elements),
            Err(InvalidElementSet { name, catalog_numbers, reason }) => {
                let is_identified = name.is_some() || !catalog_numbers.is_empty();
                if !has_selection
                    || !is_identified
                    || find_satellite(names, name.as_deref(), &catalog_numbers)?.is_some()
                {
                    return Err(reason);
                }
            }
        }
    }
    if element_sets.is_empty() { Err("the file has no element set".to_owned()) } else { Ok(element_sets) }
}

/// The catalog number takes precedence, because catalogs rename objects. It also matches as a TLE prints it.
fn find_satellite(names: &NodeNames, name: Option<&str>, catalog_numbers: &[u64]) -> Result<Option<NodeId>, String> {
    let numbers =
        catalog_numbers.iter().flat_map(|&number| [Some(number.to_string()), tle::format_catalog_number(number)]);
    let mut keys = numbers.flatten().chain(name.map(str::to_owned));
    let node = keys.find_map(|key| names.find_node(&key).transpose()).transpose()?;
    Ok(node.filter(|node| node.is_satellite()))
}

/// Numbers the satellites from 1 in file order. If `names` has satellites, selects and numbers those instead.
///
/// Of several element sets of one satellite, it takes the one whose epoch is nearest to `start`, and of those the last.
pub fn number_satellites(
    element_sets: Vec<ElementSet>,
    names: &NodeNames,
    start: Timestamp,
) -> Result<Vec<Satellite>, String> {
    let named_nodes: Vec<NodeId> = names.list_nodes().filter(|node| node.is_satellite()).collect();
    let mut objects = BTreeMap::new();
    let mut candidates: BTreeMap<NodeId, Vec<ElementSet>> = BTreeMap::new();
    for elements in element_sets {
        let node = if named_nodes.is_empty() {
            let next_number = objects.len() + 1;
            let number = *objects.entry((elements.catalog_number, elements.name.clone())).or_insert(next_number);
            if number > MAX_SATELLITE_COUNT {
                return Err(format!(
                    "the file has more than {MAX_SATELLITE_COUNT} satellites; select some with --names"
                ));
            }
            Some(NodeId(number as u16))
        } else {
            find_satellite(names, elements.name.as_deref(), elements.catalog_number.as_slice())?
        };
        if let Some(node) = node {
            candidates.entry(node).or_default().push(elements);
        }
    }
    if let Some(&node) = named_nodes.iter().find(|node| !candidates.contains_key(node)) {
        return Err(format!("no element set matches satellite {node}, `{}`", names.get_name(node).unwrap_or_default()));
    }
    let select_nearest = |(node, mut sets): (NodeId, Vec<ElementSet>)| {
        sets.reverse();
        sets.sort_by_key(|elements| (elements.epoch.duration_since(start).abs(), elements.epoch));
        let satellite = Satellite { node, elements: sets.remove(0) };
        let ElementSet { epoch, catalog_number, .. } = satellite.elements;
        let is_other_object = |other: &ElementSet| {
            other.catalog_number != catalog_number
                || (other.epoch == epoch && !other.has_same_orbit(&satellite.elements))
        };
        if sets.iter().any(is_other_object) {
            return Err(format!("{satellite} matches different objects; give each its own name or catalog number"));
        }
        Ok(satellite)
    };
    let satellites = candidates.into_iter().map(select_nearest).collect::<Result<Vec<_>, _>>()?;
    for (index, first) in satellites.iter().enumerate() {
        satellites[index + 1..].iter().try_for_each(|second| check_distinct_objects(first, second))?;
    }
    Ok(satellites)
}

/// Invented fleets reuse a catalog number, so two positions at one epoch count as two objects.
fn check_distinct_objects(first: &Satellite, second: &Satellite) -> Result<(), String> {
    let [left, right] = [first, second].map(|satellite| &satellite.elements);
    let reason = match (left.get_permanent_number(), right.get_permanent_number()) {
        (Some(number), Some(other)) if number == other && (left.epoch != right.epoch || left.has_same_orbit(right)) => {
            format!("catalog number {number} has several names")
        }
        (Some(number), None) | (None, Some(number)) if left.name.is_some() && left.name == right.name => {
            format!("the name of catalog number {number} also has a temporary number or none")
        }
        _ => return Ok(()),
    };
    Err(format!("{reason}, so {first} and {second} may be one object; select each object once with --names"))
}

impl ElementSet {
    /// Lists the name and the catalog number, as far as they are known.
    pub fn list_names(&self) -> impl Iterator<Item = String> {
        self.name.clone().into_iter().chain(self.catalog_number.map(|number| number.to_string()))
    }

    fn get_permanent_number(&self) -> Option<u64> {
        self.catalog_number.filter(|number| *number != 0 && !TEMPORARY_CATALOG_NUMBERS.contains(number))
    }

    /// Returns whether two sets of one epoch differ by no more than two fits to one object do.
    fn has_same_orbit(&self, other: &Self) -> bool {
        // In a circular orbit, only the sum of the last two angles is defined.
        let list_angles_deg = |set: &Self| {
            [set.inclination_deg, set.right_ascension_deg, set.argument_of_perigee_deg + set.mean_anomaly_deg]
        };
        let is_near = |(left, right): (f64, f64)| {
            ((left - right + 180.0).rem_euclid(360.0) - 180.0).abs() < MAX_FIT_DIFFERENCE_DEG
        };
        list_angles_deg(self).into_iter().zip(list_angles_deg(other)).all(is_near)
            && 360.0 * (self.revolutions_per_day - other.revolutions_per_day).abs() < MAX_FIT_DIFFERENCE_DEG
            && (self.eccentricity - other.eccentricity).abs() < MAX_FIT_DIFFERENCE_DEG.to_radians()
    }

    pub(crate) fn validate_ranges(self) -> Result<Self, String> {
        for (name, value, range) in [
            ("mean motion", self.revolutions_per_day, 0.01..=20.0),
            ("eccentricity", self.eccentricity, 0.0..=0.9999999),
            ("inclination", self.inclination_deg, 0.0..=180.0),
            ("right ascension", self.right_ascension_deg, -360.0..=360.0),
            ("argument of perigee", self.argument_of_perigee_deg, -360.0..=360.0),
            ("mean anomaly", self.mean_anomaly_deg, -360.0..=360.0),
            ("B*", self.drag_term, -1e9..=1e9),
        ] {
            check_range(name, value, range)?;
        }
        Ok(self)
    }
}

impl std::fmt::Display for Satellite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "satellite {}", self.node)?;
        self.elements.list_names().next().map_or(Ok(()), |name| write!(formatter, " ({})", name.escape_debug()))
    }
}

pub(crate) fn check_range(name: &str, value: f64, range: std::ops::RangeInclusive<f64>) -> Result<f64, String> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(format!("{name} {value} is outside the range {} to {}", range.start(), range.end()))
}

/// Type 4 is SGP4-XP, whose elements give wrong positions under SGP4. Types 1 to 3 are old labels of type 0.
pub(crate) fn check_ephemeris_type(ephemeris_type: u8) -> Result<(), String> {
    if ephemeris_type <= 3 {
        return Ok(());
    }
    Err(format!("ephemeris type {ephemeris_type} is not for SGP4; expected type 0"))
}
