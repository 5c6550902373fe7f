//! Selects the statements of a satellite's outcome chain that account for a period.

use crate::{FleetKeys, LoggedEntry};
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// A link or head with a valid signature.
#[derive(Clone, Copy)]
pub(super) struct LoggedPoint<'a> {
    pub point: ChainPoint,
    pub entry: &'a LoggedEntry,
}

impl LoggedPoint<'_> {
    /// Returns when the event happened. A satellite adds an outcome to its chain a moment after deciding it.
    pub fn get_event_time(&self) -> MissionTime {
        self.entry.leaf.entry.get_outcome().map_or(self.point.time, |outcome| outcome.time.min(self.point.time))
    }
}

/// The standing of the key that signed a statement, at the time when the statement was logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyValidity {
    Valid,
    Removed,
}

/// Verifies an outcome, link or head of `satellite`. Returns `None` if no key of the satellite signed it.
pub(super) fn verify_statement(keys: FleetKeys<'_>, satellite: NodeId, leaf: &Leaf) -> Option<KeyValidity> {
    let context = keys.verifier.get_context();
    let is_signer = |registry: &Hashed<Registry>| {
        registry.committee.get_keys(satellite).is_some_and(|NodeKeys { ed25519: key, .. }| match &leaf.entry {
            Entry::Outcome(signed) => context.verify_ed25519(key, &signed.outcome, &signed.signature),
            Entry::ChainHead(head) => context.verify_ed25519(key, &head.signed.head, &head.signed.signature),
            entry => {
                entry.get_link().is_some_and(|signed| context.verify_ed25519(key, &signed.link, &signed.signature))
            }
        })
    };
    if is_signer(keys.registries.get_registry_at(leaf.time)) || is_signer(keys.registries.get_head_registry()) {
        return Some(KeyValidity::Valid);
    }
    let mut registries: Vec<_> = keys.registries.list_registries_around(leaf.time).collect();
    registries.dedup_by_key(|registry| registry.committee.get_keys(satellite).map(|keys| keys.ed25519));
    registries.into_iter().any(is_signer).then_some(KeyValidity::Removed)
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
    let (mut candidates, mut verified_statements, mut authentic_hashes) =
        (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for entry in entries {
        let Some((_, point)) = ChainPoint::from_leaf(&entry.leaf).filter(|(signer, _)| *signer == satellite) else {
            continue;
        };
        let statement = match &entry.leaf.entry {
            Entry::ChainHead(received) => codec::encode(&received.signed),
            link => codec::encode(link),
        };
        let is_new = verified_statements.insert(Hash::compute(&statement));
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

/// Returns the points from the last one before `period` to the first one after it that is under a valid key, without
/// the heads that add nothing.
pub(super) fn select_points<'a>(
    keys: FleetKeys<'_>,
    satellite: NodeId,
    points: &[LoggedPoint<'a>],
    period: &RangeInclusive<MissionTime>,
) -> Vec<LoggedPoint<'a>> {
    let earlier_count = points.iter().take_while(|logged| logged.point.time < *period.start()).count();
    let later_count = points.iter().rev().take_while(|logged| logged.point.time > *period.end()).count();
    let has_valid_key =
        |index: &usize| verify_statement(keys, satellite, &points[*index].entry.leaf) == Some(KeyValidity::Valid);
    let last_index = (points.len() - later_count..points.len()).find(has_valid_key);
    let window = &points[earlier_count.saturating_sub(1)..last_index.map_or(points.len(), |index| index + 1)];
    let is_redundant = |index: usize| {
        let neighbors = index.checked_sub(1).and_then(|previous_index| window.get(previous_index..=index + 1));
        matches!(neighbors, Some([previous, head, next])
            if head.point.kind == PointKind::Head
                && is_successor(&previous.point, &head.point)
                && is_successor(&head.point, &next.point))
    };
    (0..window.len()).filter(|index| !is_redundant(*index)).map(|index| window[index]).collect()
}

/// Returns whether `next` follows `point` within one boot, with no link between them.
fn is_successor(point: &ChainPoint, next: &ChainPoint) -> bool {
    (point.incarnation, point.boot) == (next.incarnation, next.boot)
        && next.get_predecessor() == (point.link_count, point.hash)
}
