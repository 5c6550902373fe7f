//! Mean elements, and the node numbers of their satellites.

use crate::{omm, tle};
use jiff::Timestamp;
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeMap;

const MAX_SATELLITE_COUNT: usize = NodeId::FIRST_CENTER.0 as usize - 1;
/// Launch providers and analysts give these temporary catalog numbers to several objects.
const TEMPORARY_CATALOG_NUMBERS: std::ops::RangeInclusive<u64> = 70_000..=99_999;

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

/// Parses TLEs with or without name lines, or OMMs in KVN, XML, JSON or CSV. The content decides which.
pub fn parse_elements(text: &str) -> Result<Vec<ElementSet>, String> {
    let text = text.trim_start_matches('\u{feff}');
    let element_sets = match omm::parse_messages(text)? {
        Some(element_sets) => element_sets,
        None => tle::parse_lines(text)?,
    };
    if element_sets.is_empty() { Err("the file has no element set".to_owned()) } else { Ok(element_sets) }
}

/// Numbers the satellites from 1 in file order. If `names` has satellites, selects and numbers those instead.
///
/// Of several element sets of one satellite, it takes the one whose epoch is nearest to `start`.
pub fn number_satellites(
    element_sets: Vec<ElementSet>,
    names: &NodeNames,
    start: Timestamp,
) -> Result<Vec<Satellite>, String> {
    let named_nodes: Vec<NodeId> = names.list_nodes().filter(|node| node.is_satellite()).collect();
    if named_nodes.is_empty() {
        reject_renamed_objects(&element_sets)?;
    }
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
            elements.find_node(names)?
        };
        if let Some(node) = node {
            candidates.entry(node).or_default().push(elements);
        }
    }
    if let Some(&node) = named_nodes.iter().find(|node| !candidates.contains_key(node)) {
        return Err(format!("no element set matches satellite {node}, `{}`", names.get_name(node).unwrap_or_default()));
    }
    let select_nearest = |(node, mut sets): (NodeId, Vec<ElementSet>)| {
        sets.sort_by_key(|elements| (elements.epoch.duration_since(start).abs(), elements.epoch));
        sets.dedup();
        let satellite = Satellite { node, elements: sets.remove(0) };
        let ElementSet { epoch, catalog_number, .. } = satellite.elements;
        if sets.iter().any(|other| other.epoch == epoch || other.catalog_number != catalog_number) {
            return Err(format!("{satellite} matches different objects; give each its own name or catalog number"));
        }
        Ok(satellite)
    };
    candidates.into_iter().map(select_nearest).collect()
}

/// Sets of one catalog number that differ in both name and epoch are either one renamed object or two objects.
fn reject_renamed_objects(element_sets: &[ElementSet]) -> Result<(), String> {
    let mut first_sets = BTreeMap::new();
    for elements in element_sets {
        let is_permanent = |number: &u64| *number != 0 && !TEMPORARY_CATALOG_NUMBERS.contains(number);
        let Some(number) = elements.catalog_number.filter(is_permanent) else { continue };
        let first = *first_sets.entry(number).or_insert(elements);
        if first.name != elements.name && first.epoch != elements.epoch {
            return Err(format!("catalog number {number} has several names; select the satellites with --names"));
        }
    }
    Ok(())
}

impl ElementSet {
    /// Lists the name and the catalog number, as far as they are known.
    pub fn list_names(&self) -> impl DoubleEndedIterator<Item = String> {
        self.name.clone().into_iter().chain(self.catalog_number.map(|number| number.to_string()))
    }

    /// The catalog number takes precedence, because catalogs rename objects.
    fn find_node(&self, names: &NodeNames) -> Result<Option<NodeId>, String> {
        let node = self.list_names().rev().find_map(|name| names.find_node(&name).transpose()).transpose()?;
        Ok(node.filter(|node| node.is_satellite()))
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
