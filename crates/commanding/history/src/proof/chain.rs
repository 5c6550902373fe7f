//! Selects the statements of a satellite's outcome chain that account for a period.

use super::Derivation;
use crate::statement::{KeyValidity, hash_statement, verify_statement};
use crate::{FleetKeys, LoggedEntry};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// A head that differs by more from its gateway's clock shows a wrong clock, rather than the delay of its transmission.
const MAX_CLOCK_OFFSET_MS: u64 = 60_000;

/// A link or head with a valid signature.
#[derive(Clone, Copy)]
pub(super) struct LoggedPoint<'a> {
    pub point: ChainPoint,
    pub entry: &'a LoggedEntry,
}

impl LoggedPoint<'_> {
    /// Returns when the first event happened, by the satellite's clock, capped at the time of logging.
    pub fn get_event_time(&self) -> MissionTime {
        let Leaf { entry, time, .. } = &self.entry.leaf;
        let outcome_times = entry.list_outcomes().iter().map(|outcome| outcome.time);
        outcome_times.fold(get_signed_time(&self.entry.leaf).min(*time), MissionTime::min)
    }

    /// Returns a time that both the satellite's clock and a ground clock had reached at the signing. The time of logging
    /// is none, since a link can wait on board for days. A gateway receives a head at once, and a copy was logged before.
    pub fn find_earliest_signing_time(&self) -> Option<MissionTime> {
        let ground_time = match &self.entry.leaf.entry {
            Entry::ChainHead(received) => received.received_at,
            entry => entry.get_link()?.link.list_copies().iter().map(|copy| copy.header.time).max()?,
        };
        Some(ground_time.min(self.get_event_time()))
    }

    /// Returns whether the ground's times allow that `outcome` of this link occurred in `period`.
    pub fn may_be_in(&self, outcome: &Outcome, period: &RangeInclusive<MissionTime>) -> bool {
        let copy = self.entry.leaf.entry.get_link().and_then(|signed| signed.link.find_copy(outcome.command));
        self.entry.leaf.time > *period.start() && copy.is_none_or(|copy| copy.header.time <= *period.end())
    }

    /// Returns `None` for a link.
    fn is_clock_correct(&self) -> Option<bool> {
        let Entry::ChainHead(received) = &self.entry.leaf.entry else { return None };
        Some(received.get_clock_offset_ms().unsigned_abs() <= MAX_CLOCK_OFFSET_MS)
    }

    pub fn has_event_in(&self, period: &RangeInclusive<MissionTime>) -> bool {
        match self.entry.leaf.entry.list_outcomes() {
            [] => self.is_event_in(MissionTime::MAX, period),
            outcomes => outcomes.iter().any(|outcome| self.is_event_in(outcome.time, period)),
        }
    }

    /// A satellite adds an outcome to its chain after `outcome_time`. The cap at the time of logging corrects a clock that is
    /// ahead, and must not let a center move an event out of `period`.
    pub fn is_event_in(&self, outcome_time: MissionTime, period: &RangeInclusive<MissionTime>) -> bool {
        let signed_time = get_signed_time(&self.entry.leaf).min(outcome_time);
        signed_time.min(self.entry.leaf.time) <= *period.end() && signed_time >= *period.start()
    }

    /// Returns whether this is the first link of the satellite's first incarnation.
    pub fn is_origin(&self) -> bool {
        (self.point.incarnation, self.point.get_predecessor().0) == (0, 0)
    }

    /// Either the satellite's clock or the center's may be behind, so both must agree. No link precedes the origin.
    fn is_before(&self, time: MissionTime) -> bool {
        get_signed_time(&self.entry.leaf) < time && (self.entry.leaf.time <= time || self.is_origin())
    }
}

/// Returns the satellite's time in a link or head, and the time of any other leaf.
fn get_signed_time(leaf: &Leaf) -> MissionTime {
    match &leaf.entry {
        Entry::ChainHead(received) => received.signed.head.time,
        entry => entry.get_link().map_or(leaf.time, |signed| signed.link.time),
    }
}

/// Returns the distinct authentic points of `satellite` in chain order. `entries` must be in order of time.
///
/// A key may have been removed because it leaked. What it signed after that counts only if the hash chain connects it
/// to a statement under a valid key; otherwise its holder could end the chain early and hide what ran afterwards.
pub(super) fn collect_points<'a>(
    keys: FleetKeys<'_>,
    satellite: NodeId,
    entries: &[&'a LoggedEntry],
) -> Vec<LoggedPoint<'a>> {
    let mut candidates = Vec::new();
    let mut verified_statements = BTreeSet::new();
    let mut authentic_hashes = BTreeSet::new();
    // A center whose clock is behind must not set the time of a statement that others have logged too.
    let mut entries = entries.to_vec();
    entries.sort_by_key(|entry| get_signed_time(&entry.leaf).get_ms_since(entry.leaf.time));
    for entry in entries {
        let Some((_, point)) = ChainPoint::from_leaf(&entry.leaf).filter(|(signer, _)| *signer == satellite) else {
            continue;
        };
        let is_new = verified_statements.insert(hash_statement(&entry.leaf.entry));
        if is_new && let Some(validity) = verify_statement(keys, satellite, &entry.leaf) {
            authentic_hashes.extend((validity == KeyValidity::Valid).then_some(point.hash));
            candidates.push((LoggedPoint { point, entry }, validity));
        }
    }
    candidates.sort_by_key(|(logged, _)| logged.point);
    for (LoggedPoint { point, .. }, _) in candidates.iter().rev() {
        if let PointKind::Link { previous, .. } = point.kind
            && authentic_hashes.contains(&point.hash)
        {
            authentic_hashes.insert(previous);
        }
    }
    // Of a link that two keys signed, the copy under the valid key is the evidence.
    candidates.sort_by_key(|(_, validity)| *validity == KeyValidity::Removed);
    let mut points = Vec::new();
    for (logged, validity) in candidates {
        let is_evidence = match logged.point.kind {
            PointKind::Link { .. } => authentic_hashes.remove(&logged.point.hash),
            PointKind::Head => validity == KeyValidity::Valid,
        };
        points.extend(is_evidence.then_some(logged));
    }
    points.sort_by_key(|logged| logged.point);
    points
}

/// Returns the end of the longest period that `points` close, or `None` if no ground time bounds any of them.
pub(super) fn find_latest_end(points: &[LoggedPoint<'_>]) -> Option<MissionTime> {
    let mut earliest_later_time = MissionTime::MAX;
    let find_bound = |logged: &LoggedPoint<'_>| {
        earliest_later_time = earliest_later_time.min(logged.get_event_time());
        Some(logged.find_earliest_signing_time()?.min(earliest_later_time))
    };
    points.iter().rev().filter_map(find_bound).max().map(|time| MissionTime(time.0.saturating_sub(1)))
}

/// The statements that account for a period.
pub(super) struct ChainWindow<'a> {
    /// A point that is not proven to lie outside the period has a time within it.
    pub points: Vec<LoggedPoint<'a>>,
    /// The time of the last point that needed no correction at the period's end.
    pub last_credible_time: MissionTime,
    /// The boots that have a head, and whether all their heads agree with the gateways' clocks.
    clock_states: BTreeMap<BootId, bool>,
}

impl<'a> ChainWindow<'a> {
    /// Selects the points from the last one before `period` to the first one that is provably signed after it under a
    /// valid key, without the heads that add nothing.
    pub fn select_points(
        keys: FleetKeys<'_>,
        satellite: NodeId,
        points: &[LoggedPoint<'a>],
        period: &RangeInclusive<MissionTime>,
        derivation: Derivation,
    ) -> Self {
        let is_current = derivation != Derivation::Version1;
        let earlier_count = points.iter().take_while(|logged| logged.point.time < *period.start()).count();
        let later_count = points.iter().rev().take_while(|logged| logged.point.time > *period.end()).count();
        let is_end = |index: &usize| {
            (!is_current || points[*index].find_earliest_signing_time() > Some(*period.end()))
                && verify_statement(keys, satellite, &points[*index].entry.leaf) == Some(KeyValidity::Valid)
        };
        let last_index = (points.len() - later_count..points.len()).find(is_end);
        let first_index = points[..earlier_count].iter().rposition(|logged| logged.is_before(*period.start()));
        let mut window = points[first_index.unwrap_or(0)..last_index.map_or(points.len(), |index| index + 1)].to_vec();
        let mut last_credible_time = *period.start();
        let inner_count = window.len() - usize::from(last_index.is_some());
        for (index, logged) in window.iter_mut().enumerate().skip(first_index.is_some().into()) {
            let time = &mut logged.point.time;
            *time = (*time).max(*period.start());
            if *time <= *period.end() {
                last_credible_time = *time;
            } else if is_current && index < inner_count {
                *time = *period.end();
            }
        }
        let mut clock_states = BTreeMap::new();
        let mut clock_witnesses = BTreeMap::new();
        for (index, logged) in window.iter().enumerate().filter(|_| is_current) {
            if let Some(is_correct) = logged.is_clock_correct()
                && clock_states.get(&logged.point.boot) != Some(&false)
            {
                clock_states.insert(logged.point.boot, is_correct);
                clock_witnesses.insert(logged.point.boot, index);
            }
        }
        let is_redundant = |index: usize| {
            let neighbors = index.checked_sub(1).and_then(|previous_index| window.get(previous_index..=index + 1));
            matches!(neighbors, Some([previous, head, next])
                if head.point.kind == PointKind::Head
                    && clock_witnesses.get(&head.point.boot) != Some(&index)
                    && is_successor(&previous.point, &head.point)
                    && is_successor(&head.point, &next.point))
        };
        let points = (0..window.len()).filter(|index| !is_redundant(*index)).map(|index| window[index]).collect();
        Self { points, last_credible_time, clock_states }
    }

    /// Returns whether the heads of `boot` show a correct clock, or `None` if it has none.
    pub fn find_clock_state(&self, boot: BootId) -> Option<bool> {
        self.clock_states.get(&boot).copied()
    }
}

/// Returns whether `next` follows `point` within one boot, with no link between them.
fn is_successor(point: &ChainPoint, next: &ChainPoint) -> bool {
    (point.incarnation, point.boot) == (next.incarnation, next.boot)
        && next.get_predecessor() == (point.link_count, point.hash)
}
