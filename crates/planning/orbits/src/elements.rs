//! Mean elements, and the node numbers of their satellites.

use crate::satellite::{Orbit, Satellite, find_satellite, group_by_satellite};
use crate::{omm, tle};
use jiff::Timestamp;
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// Launch providers and analysts give these catalog numbers to an object until it is cataloged, and then reuse them.
const TEMPORARY_CATALOG_NUMBERS: [RangeInclusive<u64>; 4] =
    [0..=0, 70_000..=99_999, 270_000..=339_999, 700_000_000..=999_999_999];
/// About 12 km, or 2 s of flight, in a low orbit.
const MAX_FIT_DIFFERENCE_DEG: f64 = 0.1;

/// The mean elements of SGP4, in the TEME frame.
#[derive(Clone, Debug, PartialEq)]
pub struct ElementSet {
    pub name: Option<String>,
    pub catalog_number: Option<u64>,
    /// The international designator, as in `98067A`.
    pub designator: Option<String>,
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

/// An element set that cannot be used, with what is known of its object.
pub(crate) struct InvalidElementSet {
    pub name: Option<String>,
    /// The two lines of a damaged TLE may disagree.
    pub catalog_numbers: Vec<u64>,
    pub reason: String,
}

pub(crate) type ParsedElementSet = Result<ElementSet, InvalidElementSet>;

/// Parses TLEs as text or in JSON or CSV, or OMMs in KVN, XML, JSON or CSV. The content decides which.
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
                    || find_satellite(names, &list_keys(name.as_deref(), &catalog_numbers))?.is_some()
                {
                    return Err(reason);
                }
            }
        }
    }
    if element_sets.is_empty() { Err("the file has no element set".to_owned()) } else { Ok(element_sets) }
}

/// The catalog number takes precedence, because catalogs rename objects. It also matches as a TLE prints it.
fn list_keys(name: Option<&str>, catalog_numbers: &[u64]) -> Vec<String> {
    let numbers =
        catalog_numbers.iter().flat_map(|&number| [Some(number.to_string()), tle::format_catalog_number(number)]);
    numbers.flatten().chain(name.map(str::to_owned)).collect()
}

/// Numbers the satellites from 1 in file order. If `names` has satellites, selects and numbers those instead.
///
/// Each set applies from its epoch. Those that are superseded at `start` are dropped, and of equal epochs the last one counts.
pub fn number_satellites(
    element_sets: Vec<ElementSet>,
    names: &NodeNames,
    start: Timestamp,
) -> Result<Vec<Satellite>, String> {
    let list_set_keys = |set: &ElementSet| list_keys(set.name.as_deref(), set.catalog_number.as_slice());
    let groups = group_by_satellite(element_sets, names, list_set_keys)?;
    let satellites = groups.iter().map(|(node, sets)| create_satellite(*node, sets.clone(), start));
    let satellites = satellites.collect::<Result<Vec<_>, _>>()?;
    let groups = Vec::from_iter(satellites.iter().zip(groups.values()));
    for (index, (first, first_sets)) in groups.iter().enumerate() {
        for (second, second_sets) in &groups[index + 1..] {
            if let Some(reason) = find_shared_identity(first_sets, second_sets) {
                return Err(format!(
                    "{reason}, so {first} and {second} may be one object; select each object once with --names"
                ));
            }
        }
    }
    Ok(satellites)
}

fn create_satellite(node: NodeId, mut sets: Vec<ElementSet>, start: Timestamp) -> Result<Satellite, String> {
    // An object may have had a temporary number before its permanent one.
    let numbers =
        BTreeSet::from_iter(sets.iter().map(|set| (set.get_permanent_number().is_some(), set.catalog_number)));
    let has_other_number = Vec::from_iter(numbers).windows(2).any(|pair| pair[0].0 == pair[1].0);
    sets.sort_by_key(|set| set.epoch);
    let first_epoch = sets[sets.partition_point(|set| set.epoch <= start).saturating_sub(1)].epoch;
    sets.retain(|set| set.epoch >= first_epoch);
    let has_other_orbit = sets.windows(2).any(|pair| pair[0].contradicts_set(&pair[1]));
    let sets = Vec::from_iter(sets.chunk_by(|left, right| left.epoch == right.epoch).filter_map(<[_]>::last).cloned());
    let names = sets[sets.len() - 1].list_names().collect();
    let satellite = Satellite { node, names, orbit: Orbit::Elements(sets) };
    if has_other_number || has_other_orbit {
        return Err(format!("{satellite} matches different objects; give each its own name or catalog number"));
    }
    Ok(satellite)
}

/// Returns why the sets of two satellites may belong to one object.
fn find_shared_identity(first_sets: &[ElementSet], second_sets: &[ElementSet]) -> Option<String> {
    let [left, right] = [first_sets, second_sets].map(|sets| &sets[sets.len() - 1]);
    let has_same_name = left.name.is_some() && left.name == right.name;
    let has_same_designator = left.designator.is_some() && left.designator == right.designator;
    let reason = match (left.get_permanent_number(), right.get_permanent_number()) {
        (Some(number), None) | (None, Some(number)) if has_same_name => {
            return Some(format!("the name of catalog number {number} also has a temporary number or none"));
        }
        (Some(number), Some(other)) if number == other => format!("catalog number {number} has several names"),
        (Some(number), None) | (None, Some(number)) if has_same_designator => {
            format!("the designator of catalog number {number} also has a temporary number or none")
        }
        (None, None) if has_same_name && has_same_designator => {
            "one name and designator have two temporary numbers".into()
        }
        _ => return None,
    };
    // Invented fleets reuse a number or a designator, so two positions at one epoch count as two objects.
    let are_distinct = first_sets.iter().any(|first| second_sets.iter().any(|second| first.contradicts_set(second)));
    (!are_distinct).then_some(reason)
}

impl ElementSet {
    /// Lists the name and the catalog number, as far as they are known.
    pub fn list_names(&self) -> impl Iterator<Item = String> {
        self.name.clone().into_iter().chain(self.catalog_number.map(|number| number.to_string()))
    }

    fn get_permanent_number(&self) -> Option<u64> {
        self.catalog_number.filter(|number| !TEMPORARY_CATALOG_NUMBERS.iter().any(|range| range.contains(number)))
    }

    fn contradicts_set(&self, other: &Self) -> bool {
        self.epoch == other.epoch && !self.has_same_orbit(other)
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

/// Returns the launch and the piece of `1998-067A` or `98067A` in the second form, and `None` for any other text.
pub(crate) fn parse_designator(text: &str) -> Option<String> {
    let text = text.trim();
    let short =
        text.split_once('-').map_or(Some(text.to_owned()), |(year, rest)| Some(format!("{}{rest}", year.get(2..)?)))?;
    let (launch, piece) = short.split_at_checked(5)?;
    let is_valid = launch.parse::<u32>().is_ok_and(|launch| launch % 1000 != 0) && !piece.is_empty();
    is_valid.then_some(short)
}

pub(crate) fn check_range(name: &str, value: f64, range: RangeInclusive<f64>) -> Result<f64, String> {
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
