//! Which pending anchors of a log a peer lacks, and how many bytes of them a pass carries.

use crate::anchor_graph::{PendingAnchor, merge_path};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{collections::BTreeSet, sync::Arc};

/// Between two summaries, a pass carries this many bytes of one log's anchors one by one: ten hours of a busy center.
const MAX_SEPARATE_BYTES: usize = 12 * 1024;
/// Up to this total, it then carries all the rest as one merged anchor, so that the limit delays no entry.
const MAX_TOTAL_BYTES: usize = 16 * 1024;
/// The most ranges in one summary, in equal parts for the logs that have any.
pub(crate) const MAX_LISTED_RANGE_COUNT: usize = 1024;

/// The pending anchors of one log, as a summary lists them.
///
/// The greatest size alone would not do: a merged anchor would hide that the node lacks the anchors inside it, and a
/// proposer could restart the node's wait with each block that ends there.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorRanges {
    /// The greatest size that the anchors reach.
    size: u64,
    /// The start and end size of each anchor, in ascending order.
    ranges: Vec<(u64, u64)>,
    /// The start of the first anchor that did not fit in `ranges`.
    unlisted_start: Option<u64>,
}

impl AnchorRanges {
    /// Returns `None` if `anchors` is empty.
    pub fn from_anchors<'a>(anchors: impl Iterator<Item = &'a Arc<PendingAnchor>>, max_count: usize) -> Option<Self> {
        let mut ranges: Vec<_> = anchors.map(|pending| (pending.start.0, pending.get_end().0)).collect();
        let size = ranges.iter().map(|range| range.1).max()?;
        let unlisted_start = ranges.get(max_count).map(|range| range.0);
        ranges.truncate(max_count);
        Some(Self { size, ranges, unlisted_start })
    }
}

/// What a peer has of one log.
#[derive(Clone, Default)]
pub(crate) struct LogKnowledge {
    /// The size in the peer's tip.
    tip_size: u64,
    /// The greatest size that the peer's pending anchors reach.
    pending_size: u64,
    starts: BTreeSet<u64>,
    ends: BTreeSet<u64>,
    unlisted_start: Option<u64>,
    /// The peer lacks no anchor that ends at or below this size.
    compared_size: u64,
    sent_byte_count: usize,
}

impl LogKnowledge {
    pub fn record_tip_size(&mut self, size: u64) {
        self.tip_size = self.tip_size.max(size);
    }

    pub fn record_ranges(&mut self, listed: &AnchorRanges) {
        (self.pending_size, self.unlisted_start) = (listed.size, listed.unlisted_start);
        (self.starts, self.ends) = listed.ranges.iter().copied().unzip();
    }

    pub fn record_anchor(&mut self, anchor: &Anchor) {
        self.starts.insert(anchor.range.get_start());
        self.ends.insert(anchor.range.get_end());
        self.pending_size = self.pending_size.max(anchor.range.get_end());
    }

    /// Forgets the boundaries below `final_size` and renews the byte limits, as a summary would.
    pub fn prune_boundaries(&mut self, final_size: u64) {
        self.starts = self.starts.split_off(&final_size);
        self.ends = self.ends.split_off(&final_size);
        self.sent_byte_count = 0;
    }

    /// Returns the part of `path` from the first anchor that the peer lacks. It is empty once the limit is reached.
    pub fn find_missing_path<'a>(&mut self, path: &'a [Arc<PendingAnchor>]) -> &'a [Arc<PendingAnchor>] {
        if self.sent_byte_count >= MAX_TOTAL_BYTES {
            return &[];
        }
        let mut missing_path = &path[path.partition_point(|pending| pending.get_end().0 <= self.compared_size)..];
        while let [first, rest @ ..] = missing_path
            && self.has_range(first.start.0, first.get_end().0)
        {
            self.compared_size = first.get_end().0;
            missing_path = rest;
        }
        missing_path
    }

    /// Returns the anchor that a pass carries next for `missing_path`, and counts it toward the limits.
    pub fn take_pass_anchor(&mut self, missing_path: &[Arc<PendingAnchor>]) -> Option<Arc<Anchor>> {
        let anchor = match self.sent_byte_count < MAX_SEPARATE_BYTES {
            true => Arc::clone(&missing_path.first()?.anchor),
            false => merge_path(missing_path)?,
        };
        self.sent_byte_count += codec::get_encoded_size(&anchor);
        Some(anchor)
    }

    fn has_range(&self, start: u64, end: u64) -> bool {
        let is_unlisted = self.unlisted_start.is_some_and(|unlisted_start| start >= unlisted_start);
        let has_boundaries = is_unlisted || (self.starts.contains(&start) && self.ends.contains(&end));
        end <= self.tip_size || (end <= self.pending_size && has_boundaries)
    }
}
