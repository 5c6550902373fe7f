//! The periods in which a station should hear a satellite.

use crate::{ContactPlan, MissionTime, NodeId};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// Nodes in contact exchange messages at least twice in this time.
const SEGMENT_MS: u64 = 30 * 60_000;
const MAX_UNSEGMENTED_MS: u64 = 2 * SEGMENT_MS;

/// A period with contacts in both directions between a satellite and a center. Ordered by its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroundPass {
    pub end: MissionTime,
    pub start: MissionTime,
    pub satellite: NodeId,
    pub center: NodeId,
}

impl ContactPlan {
    /// Lists in order the ground passes whose end is in `ends`. Adjacent contacts form one pass. One of more than an
    /// hour counts as a pass per half hour, so that a failure within a continuous contact is noticed.
    pub fn list_ground_passes(&self, ends: RangeInclusive<MissionTime>) -> Vec<GroundPass> {
        // With this margin, the bounds of a listed pass do not depend on `ends`.
        let margin_ms = 2 * MAX_UNSEGMENTED_MS;
        let contacts = self.get_contacts().iter().take_while(|contact| contact.start < ends.end().add_ms(margin_ms));
        let mut periods: BTreeMap<_, Vec<Range<MissionTime>>> = BTreeMap::new();
        for contact in contacts.filter(|contact| contact.end.add_ms(margin_ms) > *ends.start()) {
            let periods = periods.entry((contact.sender, contact.receiver)).or_default();
            match periods.last_mut() {
                Some(last) if last.end >= contact.start => last.end = last.end.max(contact.end),
                _ => periods.push(contact.start..contact.end),
            }
        }
        let mut passes = Vec::new();
        for (&(satellite, center), downlinks) in &periods {
            if !satellite.is_satellite() || !center.is_center() {
                continue;
            }
            for uplink in periods.get(&(center, satellite)).into_iter().flatten() {
                let overlaps = downlinks.iter().map(|down| down.start.max(uplink.start)..down.end.min(uplink.end));
                let segments = overlaps.flat_map(|overlap| list_segments(overlap, &ends));
                passes.extend(segments.map(|Range { start, end }| GroundPass { end, start, satellite, center }));
            }
        }
        passes.sort_unstable();
        passes
    }
}

/// The partial segment at the end of a long `period` is omitted, because it may pass without a message.
fn list_segments(period: Range<MissionTime>, ends: &RangeInclusive<MissionTime>) -> Vec<Range<MissionTime>> {
    if period.end.get_ms_since(period.start) <= MAX_UNSEGMENTED_MS {
        let is_listed = !period.is_empty() && ends.contains(&period.end);
        return Vec::from_iter(is_listed.then_some(period));
    }
    let first_index = period.start.add_ms(SEGMENT_MS).max(*ends.start()).0.div_ceil(SEGMENT_MS);
    let last_index = period.end.min(*ends.end()).0 / SEGMENT_MS;
    let create_segment = |index| MissionTime((index - 1) * SEGMENT_MS)..MissionTime(index * SEGMENT_MS);
    (first_index..=last_index).map(create_segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_periods_s(plan: &str, ends_s: RangeInclusive<u64>) -> Vec<(u64, u64)> {
        let ends = MissionTime::from_seconds(*ends_s.start())..=MissionTime::from_seconds(*ends_s.end());
        let passes = ContactPlan::parse(plan).unwrap().list_ground_passes(ends);
        passes.iter().map(|pass| (pass.start.0 / 1000, pass.end.0 / 1000)).collect()
    }

    #[test]
    fn merge_rate_steps_and_omit_crosslinks_and_one_way_contacts() {
        let plan = "a contact +100 +200 1 1001 9\na contact +200 +300 1 1001 90\na contact +120 +400 1001 1 9\n\
                    a contact +500 +600 1 1001 9\na contact +0 +50 1 2 9\na contact +0 +50 2 1 9\n";
        assert_eq!(list_periods_s(plan, 0..=1000), [(120, 300)]);
        assert_eq!(list_periods_s(plan, 0..=299), []);
    }

    #[test]
    fn split_continuous_contact_into_whole_segments() {
        let plan = "a contact +10 +9100 1 1001 9\na contact +10 +9100 1001 1 9\n";
        assert_eq!(list_periods_s(plan, 0..=5400), [(1800, 3600), (3600, 5400)]);
        assert_eq!(list_periods_s(plan, 5401..=20_000), [(5400, 7200), (7200, 9000)]);
    }
}
