//! Decides whether the links and heads of one satellite account for a period, and names what is missing.
//!
//! Two points prove that the satellite signed nothing between them if the later one holds the hash of the earlier one
//! and both have the same boot. Across a restart the hash proves less: the disk may have been an older copy, and the
//! links that it lacked may never have left the satellite. Such links are newer than that disk's last write.

use crate::{codec::Statement, derive::*, *};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// What [`check_chain`] needs of a link or a head whose signature the caller has verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChainPoint {
    pub incarnation: u32,
    /// The length of the chain at this point: a link's `sequence` plus 1.
    pub link_count: u64,
    pub kind: PointKind,
    pub time: MissionTime,
    /// The hash of the last of those links.
    pub hash: Hash,
    pub boot: BootId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PointKind {
    /// `disk_time` is that of [`ChainEvent::Start`], and zero for another event.
    Link {
        previous: Hash,
        is_disk_current: bool,
        disk_time: MissionTime,
    },
    Head,
}

impl ChainPoint {
    pub fn from_link(link: &ChainLink) -> Self {
        let ChainLink { incarnation, boot, sequence, previous, time, .. } = *link;
        let kind = match link.event {
            ChainEvent::Start { is_disk_current, disk_time } => {
                PointKind::Link { previous, is_disk_current, disk_time }
            }
            _ => PointKind::Link { previous, is_disk_current: false, disk_time: MissionTime::ZERO },
        };
        Self { incarnation, link_count: sequence.saturating_add(1), kind, time, hash: link.compute_hash(), boot }
    }

    pub fn from_head(head: &ChainHead) -> Self {
        let ChainHead { incarnation, boot, link_count, hash, time, .. } = *head;
        Self { incarnation, link_count, kind: PointKind::Head, time, hash, boot }
    }

    /// Returns the signer and the point of a logged link or head. The point's time is at most the leaf's, so that a
    /// satellite clock that is ahead proves nothing about the future.
    pub fn from_leaf(leaf: &Leaf) -> Option<(NodeId, Self)> {
        let (satellite, point) = match &leaf.entry {
            Entry::ChainHead(received) => (received.signed.head.satellite, Self::from_head(&received.signed.head)),
            entry => entry.get_link().map(|signed| (signed.link.satellite, Self::from_link(&signed.link)))?,
        };
        Some((satellite, Self { time: point.time.min(leaf.time), ..point }))
    }

    /// Returns the length and the hash of the chain just before the satellite signed this point.
    pub fn get_predecessor(&self) -> (u64, Hash) {
        match self.kind {
            PointKind::Link { previous, .. } => (self.link_count.saturating_sub(1), previous),
            PointKind::Head => (self.link_count, self.hash),
        }
    }
}

/// Links that the satellite has provably signed, and that are absent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainGap {
    pub incarnation: u32,
    pub first_sequence: u64,
    pub last_sequence: u64,
}

/// A sequence number that the satellite has provably used for several links, as after a start from an old disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainBranch {
    pub incarnation: u32,
    pub sequence: u64,
    pub hashes: Vec<Hash>,
}

/// A period in which the satellite may have run commands that the links do not show.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenPeriod {
    pub from: MissionTime,
    pub until: MissionTime,
    pub cause: UnprovenCause,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum UnprovenCause {
    BeforeFirstPoint,
    /// See [`ChainReport::gaps`].
    Gap,
    /// See [`ChainReport::branches`].
    Branch,
    /// The satellite restarted during a command, or had no monotonic counter to show that its disk was current.
    Restart,
    /// The satellite lost its disk, with any links that it had not sent.
    NewIncarnation,
    AfterLastPoint,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainReport {
    pub gaps: Vec<ChainGap>,
    pub branches: Vec<ChainBranch>,
    /// In chain order, and clipped to the checked period.
    pub unproven_periods: Vec<UnprovenPeriod>,
}

impl ChainReport {
    /// Returns whether the links are all that the satellite signed in the checked period.
    pub fn is_complete(&self) -> bool {
        self.gaps.is_empty() && self.branches.is_empty() && self.unproven_periods.is_empty()
    }

    /// The links of two branches alternate in chain order, so their overlapping periods are merged.
    fn add_period(&mut self, period: UnprovenPeriod) {
        if let Some(last) = self.unproven_periods.last_mut()
            && [last.cause, period.cause] == [UnprovenCause::Branch; 2]
            && last.from.max(period.from) <= last.until.min(period.until)
        {
            last.from = last.from.min(period.from);
            last.until = last.until.max(period.until);
        } else {
            self.unproven_periods.push(period);
        }
    }
}

/// Checks the `points` of one satellite, in any order and with any repetitions, and reports the defects in `period`.
///
/// A complete set has a point before `period` (unless that starts at time 0 and the chain starts on a disk known to be
/// current), a point after `period`, and every link between the two.
pub fn check_chain(points: impl IntoIterator<Item = ChainPoint>, period: RangeInclusive<MissionTime>) -> ChainReport {
    let points = sort_points(points);
    let mut report = ChainReport { branches: find_branches(&points, &period), ..ChainReport::default() };
    let clip_period = |first: MissionTime, second: MissionTime, cause: UnprovenCause| {
        let from = first.min(second).max(*period.start());
        let until = first.max(second).min(*period.end());
        (from <= until).then_some(UnprovenPeriod { from, until, cause })
    };
    let mut previous: Option<&ChainPoint> = None;
    for point in &points {
        let previous_time = previous.map_or(MissionTime::ZERO, |previous| previous.time);
        if let Some(cause) = find_discontinuity(previous, point)
            && let Some(unproven) = clip_period(get_proven_time(previous_time, point, cause), point.time, cause)
        {
            report.add_period(unproven);
            report.gaps.extend(find_gap(previous, point));
        }
        previous = Some(point);
    }
    let last_time = previous.map_or(MissionTime::ZERO, |last| last.time);
    report.unproven_periods.extend(clip_period(last_time, MissionTime::MAX, UnprovenCause::AfterLastPoint));
    report
}

/// Returns the time until which the chain is proven complete, between a point of `previous_time` and the next `point`.
/// A disk time outside that range stems from a wrong clock, and proves nothing.
fn get_proven_time(previous_time: MissionTime, point: &ChainPoint, cause: UnprovenCause) -> MissionTime {
    match (cause, point.kind) {
        (UnprovenCause::Restart, PointKind::Link { disk_time, .. })
            if (previous_time..=point.time).contains(&disk_time) =>
        {
            disk_time
        }
        _ => previous_time,
    }
}

/// Returns the points in chain order. Copies of one link may differ in time, and the earliest remains.
fn sort_points(points: impl IntoIterator<Item = ChainPoint>) -> Vec<ChainPoint> {
    let mut sorted = Vec::new();
    let mut link_hashes = BTreeSet::new();
    for point in BTreeSet::from_iter(points) {
        let is_new = match point.kind {
            PointKind::Link { .. } => link_hashes.insert(point.hash),
            PointKind::Head => true,
        };
        if is_new {
            sorted.push(point);
        }
    }
    sorted
}

/// Returns why the satellite may have signed a link between two neighboring points.
fn find_discontinuity(previous: Option<&ChainPoint>, point: &ChainPoint) -> Option<UnprovenCause> {
    let (link_count, hash) = point.get_predecessor();
    let is_disk_current = matches!(point.kind, PointKind::Link { is_disk_current: true, .. });
    let Some(previous) = previous else {
        let is_first_ever = (point.incarnation, link_count) == (0, 0) && is_disk_current;
        return (!is_first_ever).then_some(UnprovenCause::BeforeFirstPoint);
    };
    // The outcome of that command has the time of the restart, so no link shows when it ran.
    let has_interrupted_command = matches!(point.kind, PointKind::Link { disk_time: MissionTime::ZERO, .. });
    if previous.incarnation != point.incarnation {
        Some(UnprovenCause::NewIncarnation)
    } else if previous.link_count < link_count {
        Some(UnprovenCause::Gap)
    } else if (previous.link_count, previous.hash) != (link_count, hash) {
        Some(UnprovenCause::Branch)
    } else if previous.boot != point.boot && (!is_disk_current || has_interrupted_command) {
        Some(UnprovenCause::Restart)
    } else {
        None
    }
}

fn find_gap(previous: Option<&ChainPoint>, point: &ChainPoint) -> Option<ChainGap> {
    let previous = previous.filter(|previous| previous.incarnation == point.incarnation);
    let first_sequence = previous.map_or(0, |previous| previous.link_count);
    let last_sequence = point.get_predecessor().0.checked_sub(1).filter(|last| *last >= first_sequence)?;
    Some(ChainGap { incarnation: point.incarnation, first_sequence, last_sequence })
}

/// A link also names the hash of its predecessor, so a branch shows even if one of its links is absent.
fn find_branches(points: &[ChainPoint], period: &RangeInclusive<MissionTime>) -> Vec<ChainBranch> {
    let mut claims_by_position: BTreeMap<(u32, u64), Vec<(Hash, MissionTime)>> = BTreeMap::new();
    for point in points {
        for (link_count, hash) in [point.get_predecessor(), (point.link_count, point.hash)] {
            if let Some(sequence) = link_count.checked_sub(1) {
                claims_by_position.entry((point.incarnation, sequence)).or_default().push((hash, point.time));
            }
        }
    }
    let create_branch = |((incarnation, sequence), claims): (_, Vec<(Hash, MissionTime)>)| {
        let (hashes, times): (BTreeSet<_>, BTreeSet<_>) = claims.into_iter().unzip();
        let is_in_period = times.first()? <= period.end() && times.last()? >= period.start();
        (hashes.len() > 1 && is_in_period).then(|| ChainBranch {
            incarnation,
            sequence,
            hashes: Vec::from_iter(hashes),
        })
    };
    claims_by_position.into_iter().filter_map(create_branch).collect()
}
