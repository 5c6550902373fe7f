//! Which pending anchors of a log a peer lacks, and how many bytes of them a pass carries.

use crate::anchor_graph::{PendingAnchor, merge_path};
use crate::quota::count_size_slots;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{collections::BTreeSet, sync::Arc};

/// Between two summaries, a pass carries this many bytes of one log's anchors one by one: a day of a busy center.
/// The bytes of a large anchor count once more for each slot that it pays for its size.
const MAX_SEPARATE_BYTES: u64 = 32 * 1024;
/// It then carries all the rest as one merged anchor, at most this many times.
const MAX_MERGED_COUNT: usize = 2;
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
    sent_byte_count: u64,
    merged_count: usize,
}

impl LogKnowledge {
    pub fn record_tip_size(&mut self, size: u64) {
        self.tip_size = self.tip_size.max(size);
    }

    pub fn record_ranges(&mut self, listed: &AnchorRanges) {
        self.pending_size = listed.size;
        self.unlisted_start = listed.unlisted_start;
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
        self.merged_count = 0;
    }

    /// Returns the part of `path` from the first anchor that the peer lacks. It is empty once the limit is reached.
    pub fn find_missing_path<'a>(&mut self, path: &'a [Arc<PendingAnchor>]) -> &'a [Arc<PendingAnchor>] {
        if self.merged_count >= MAX_MERGED_COUNT {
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
    pub fn take_pass_anchor(&mut self, missing_path: &[Arc<PendingAnchor>], must_merge: bool) -> Option<Arc<Anchor>> {
        if must_merge || self.sent_byte_count >= MAX_SEPARATE_BYTES {
            self.merged_count += 1;
            return merge_path(missing_path);
        }
        let anchor = Arc::clone(&missing_path.first()?.anchor);
        self.sent_byte_count += codec::get_encoded_size(&anchor) as u64 * (1 + count_size_slots(&anchor));
        Some(anchor)
    }

    fn has_range(&self, start: u64, end: u64) -> bool {
        let is_unlisted = self.unlisted_start.is_some_and(|unlisted_start| start >= unlisted_start);
        let has_boundaries = is_unlisted || (self.starts.contains(&start) && self.ends.contains(&end));
        end <= self.tip_size || (end <= self.pending_size && has_boundaries)
    }
}
