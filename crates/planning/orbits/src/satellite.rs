//! Satellites, their node numbers, and which part of their orbit data applies at each time.

use crate::oem::{self, Segment};
use crate::{ElementSet, number_satellites, parse_selected_elements};
use jiff::Timestamp;
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const MAX_SATELLITE_COUNT: usize = NodeId::FIRST_CENTER.0 as usize - 1;

#[derive(Clone, Debug, PartialEq)]
pub struct Satellite {
    pub node: NodeId,
    /// The name and the catalog number or designator, as far as they are known.
    pub names: Vec<String>,
    pub orbit: Orbit,
}

/// Each list is not empty, and sorted by the time from which an item applies.
#[derive(Clone, Debug, PartialEq)]
pub enum Orbit {
    /// Each set applies from its epoch, and the first one also before.
    Elements(Vec<ElementSet>),
    /// Where segments overlap, that of the newest OEM applies, and of those the one that starts last.
    Ephemeris(Vec<Segment>),
}

/// Parses element sets as [`parse_selected_elements`] does, or OEMs, and numbers the satellites as [`number_satellites`] does.
pub fn parse_satellites(text: &str, names: &NodeNames, start: Timestamp) -> Result<Vec<Satellite>, String> {
    match oem::parse_messages(text)? {
        Some(segments) => oem::number_satellites(segments, names),
        None => number_satellites(parse_selected_elements(text, names)?, names, start),
    }
}

/// Returns the satellite of the first of `keys` that `names` has.
pub(crate) fn find_satellite(names: &NodeNames, keys: &[String]) -> Result<Option<NodeId>, String> {
    let node = keys.iter().find_map(|key| names.find_node(key).transpose()).transpose()?;
    Ok(node.filter(|node| node.is_satellite()))
}

/// If `names` has satellites, selects the items with a key in it. Otherwise numbers the lists of keys that differ in more than case, from 1.
pub(crate) fn group_by_satellite<T>(
    items: Vec<T>,
    names: &NodeNames,
    list_keys: impl Fn(&T) -> Vec<String>,
) -> Result<BTreeMap<NodeId, Vec<T>>, String> {
    let named_nodes: Vec<NodeId> = names.list_nodes().filter(|node| node.is_satellite()).collect();
    let mut numbers = BTreeMap::new();
    let mut groups: BTreeMap<NodeId, Vec<T>> = BTreeMap::new();
    for item in items {
        let node = if named_nodes.is_empty() {
            let next_number = numbers.len() + 1;
            let keys = Vec::from_iter(list_keys(&item).iter().map(|key| key.to_ascii_uppercase()));
            let number = *numbers.entry(keys).or_insert(next_number);
            if number > MAX_SATELLITE_COUNT {
                return Err(format!(
                    "the file has more than {MAX_SATELLITE_COUNT} satellites; select some with --names"
                ));
            }
            Some(NodeId(number as u16))
        } else {
            find_satellite(names, &list_keys(&item))?
        };
        if let Some(node) = node {
            groups.entry(node).or_default().push(item);
        }
    }
    if let Some(&node) = named_nodes.iter().find(|node| !groups.contains_key(node)) {
        return Err(format!("no element set matches satellite {node}, `{}`", names.get_name(node).unwrap_or_default()));
    }
    Ok(groups)
}

impl Orbit {
    fn list_validities(&self) -> Vec<Range<Timestamp>> {
        match self {
            Self::Elements(sets) => {
                let starts = [Timestamp::MIN].into_iter().chain(sets.iter().skip(1).map(|set| set.epoch));
                starts.map(|start| start..Timestamp::MAX).collect()
            }
            Self::Ephemeris(segments) => segments.iter().map(|segment| segment.validity.clone()).collect(),
        }
    }

    /// Divides the covered parts of `period` among the indexes of the sets or segments, in order of time.
    pub(crate) fn divide_period(&self, period: Range<Timestamp>) -> Vec<(usize, Range<Timestamp>)> {
        let validities = self.list_validities();
        let bounds = validities.iter().flat_map(|validity| [validity.start, validity.end]);
        let mut bounds = Vec::from_iter(bounds.filter(|time| period.contains(time)).chain([period.start, period.end]));
        bounds.sort_unstable();
        bounds.dedup();
        let mut parts: Vec<(usize, Range<Timestamp>)> = Vec::new();
        for pair in bounds.windows(2) {
            let started = &validities[..validities.partition_point(|validity| validity.start <= pair[0])];
            let mut indexes = (0..started.len()).filter(|index| pair[0] < started[*index].end);
            let index = match self {
                Self::Elements(_) => indexes.next_back(),
                Self::Ephemeris(segments) => indexes.max_by_key(|index| segments[*index].header.get_rank()),
            };
            let Some(index) = index else { continue };
            match parts.last_mut() {
                Some((last_index, part)) if *last_index == index => part.end = pair[1],
                _ => parts.push((index, pair[0]..pair[1])),
            }
        }
        parts
    }

    /// Returns the epoch of the set, or the start of the segment, that has last begun to apply at `time`, or else the first.
    pub fn get_epoch(&self, time: Timestamp) -> Timestamp {
        let index = self.list_validities().partition_point(|validity| validity.start <= time).saturating_sub(1);
        match self {
            Self::Elements(sets) => sets[index].epoch,
            Self::Ephemeris(segments) => segments[index].validity.start,
        }
    }

    /// Returns the greatest distance in `period` from the epoch of the element set in use, and that epoch.
    pub fn find_max_element_age(&self, period: Range<Timestamp>) -> Option<(Duration, Timestamp)> {
        let Self::Elements(sets) = self else { return None };
        let parts = self.divide_period(period.clone()).into_iter();
        let uses = parts.flat_map(|(index, part)| [part.start, part.end].map(|time| (time, sets[index].epoch)));
        let uses = uses.chain([(period.start, self.get_epoch(period.start))]);
        uses.map(|(time, epoch)| (time.duration_since(epoch).unsigned_abs(), epoch)).max()
    }
}

impl std::fmt::Display for Satellite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "satellite {}", self.node)?;
        self.names.first().map_or(Ok(()), |name| write!(formatter, " ({})", name.escape_debug()))
    }
}
