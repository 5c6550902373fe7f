//! Refuses OEMs that leave it open which object they describe, or which of them applies.

use crate::oem::Segment;
use crate::satellite::find_satellite;
use jiff::Timestamp;
use orbital_contact_plan::NodeNames;
use std::collections::BTreeMap;

/// It shifts a pass of a low orbit by about a second.
const MAX_EQUAL_DISTANCE_KM: f64 = 10.0;
/// An older prediction of the same object is closer than this where the newer one begins.
const MAX_UPDATE_DISTANCE_KM: f64 = 1000.0;

/// Fails if one international designator or catalog number has several names, unless `selection` takes all or none of them.
/// Each item of `objects` has the `OBJECT_NAME` and the `OBJECT_ID` of a segment.
pub(crate) fn check_designators(
    objects: impl Iterator<Item = Vec<String>>,
    selection: &NodeNames,
) -> Result<(), String> {
    let has_selection = selection.list_nodes().any(|node| node.is_satellite());
    let mut first_names = BTreeMap::new();
    for names in objects {
        let Some(id) = names.last().filter(|id| is_permanent_id(id)) else { continue };
        let is_selected = find_satellite(selection, &names)?.is_some();
        let (first_name, is_first_selected) =
            first_names.entry(id.to_ascii_uppercase()).or_insert_with(|| (names[0].clone(), is_selected));
        if is_selected != *is_first_selected || !(has_selection || first_name.eq_ignore_ascii_case(&names[0])) {
            return Err(format!(
                "the OBJECT_ID {id} has the names {first_name:.40?} and {:.40?}; in --names, select one object by its \
                 OBJECT_ID, or several by all their names",
                names[0]
            ));
        }
    }
    Ok(())
}

/// Tests for a catalog number, or for a designator such as `1998-067A` that is no placeholder.
fn is_permanent_id(id: &str) -> bool {
    match id.split_once('-') {
        Some((year, launch)) => {
            let number = launch.trim_end_matches(|character: char| character.is_ascii_alphabetic());
            year.parse().is_ok_and(|year: u16| year >= 1957) && number.len() == 3 && number.parse::<u16>().is_ok()
        }
        None => id.len() >= 5 && id.parse().is_ok_and(|number: u32| (1..99_999).contains(&number)),
    }
}

/// Compares the `segments` of one satellite, which are sorted by their start, where two OEMs overlap.
pub(crate) fn check_overlaps(segments: &[Segment]) -> Result<(), String> {
    let mut first_common_times = BTreeMap::new();
    for (index, later) in segments.iter().enumerate() {
        let start = later.validity.start;
        let is_overlapping =
            |earlier: &&Segment| earlier.header.number != later.header.number && earlier.validity.end > start;
        for earlier in segments[..index].iter().filter(is_overlapping) {
            let compute_distance_km =
                |time: Timestamp| earlier.compute_position(time).distance(later.compute_position(time));
            let [first, second] = [earlier.header, later.header];
            let numbers = (first.number.min(second.number), first.number.max(second.number));
            let describe_conflict = |time: Timestamp, cause: &str| {
                let distance_km = compute_distance_km(time);
                format!(
                    "OEMs {} and {} of the file differ by {distance_km:.0} km at {time}, {cause}",
                    numbers.0, numbers.1
                )
            };
            if *first_common_times.entry(numbers).or_insert(start) == start
                && compute_distance_km(start) > MAX_UPDATE_DISTANCE_KM
            {
                return Err(describe_conflict(
                    start,
                    "so they may describe two objects; rename one, or remove the older",
                ));
            }
            let are_dates_comparable = [first, second].iter().all(|header| header.created_at.is_some())
                || !(first.has_creation_date || second.has_creation_date);
            let is_ordered = are_dates_comparable && first.get_rank() != second.get_rank();
            let times = [start, earlier.validity.end.min(later.validity.end)];
            if let Some(time) =
                times.into_iter().find(|time| !is_ordered && compute_distance_km(*time) > MAX_EQUAL_DISTANCE_KM)
            {
                return Err(describe_conflict(time, "and no readable CREATION_DATE tells which is newer"));
            }
        }
    }
    Ok(())
}
