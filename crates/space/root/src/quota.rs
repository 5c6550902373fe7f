//! Each center's quota of the block window, and the intervals that keep an honest proposer below it.
//!
//! The window has one *slot* per block. The anchors of a block pay for its slot in equal parts, and a large anchor pays
//! further slots, so one quota bounds both the blocks and the bytes that a center has in flight. Usage is counted from
//! the final head and needs no clock. As the head advances, usage only falls and the window only grows, so a block that
//! one node has admitted is admitted by every node with that node's head or a later one.

use crate::{Item, tree::Node};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Keeps the span of a certificate below [`MAX_CERTIFICATE_SPAN`].
const MAX_BLOCK_WINDOW: u16 = 512;
/// Usage is counted in fractions of a slot.
const UNITS_PER_SLOT: u64 = 1 << 16;
/// An anchor pays one further slot for each full multiple of this size. An aligned anchor has about 400 bytes.
const BYTES_PER_SLOT: usize = 768;
/// A center's quota is an equal part of the window, and at least the window divided by this number.
const MAX_QUOTA_DIVISOR: u64 = 3;
/// An interval doubles this many times while the last three quarters of a capacity fill.
const SLOWDOWN_STEP_COUNT: u64 = 12;

/// The window of a chain of blocks above the final head, and what each center has in it.
#[derive(Clone)]
pub(crate) struct WindowUsage {
    /// The least of the final head and of the chain's blocks.
    block_window: u64,
    centers: BTreeMap<NodeId, CenterUsage>,
}

#[derive(Clone, Copy, Default)]
struct CenterUsage {
    unit_count: u64,
    /// The usage beyond one slot per anchor interval, which periodic anchors need.
    burst_unit_count: u64,
    last_arrival: MissionTime,
}

/// The usage at which a center gets no further anchor into a block.
#[derive(Clone, Copy)]
pub(crate) struct Quota {
    unit_count: u64,
}

impl Quota {
    pub fn new(block_window: u64, registry: &Registry) -> Self {
        let divisor = (registry.centers.len() as u64).clamp(1, MAX_QUOTA_DIVISOR);
        Self { unit_count: block_window * UNITS_PER_SLOT / divisor }
    }
}

impl WindowUsage {
    /// Returns the usage of the empty chain above a final head with `state`.
    pub fn new(state: &RootState) -> Self {
        Self { block_window: get_block_window(state), centers: BTreeMap::new() }
    }

    pub fn get_block_window(&self) -> u64 {
        self.block_window
    }

    pub fn add_block(&mut self, node: &Node, anchor_interval_ms: u64) {
        self.block_window = self.block_window.min(get_block_window(&node.state));
        let arrival = node.arrival;
        // An anchor has at most one endorsement, which is free.
        let anchors = node.signed.block.items.iter().filter_map(Item::as_anchor);
        let size_slots =
            BTreeMap::from_iter(anchors.map(|anchor| (anchor.get_checkpoint().log, count_size_slots(anchor))));
        for (log, slot_count) in &size_slots {
            let usage = self.centers.entry(log.center).or_default();
            let unit_count = UNITS_PER_SLOT / size_slots.len() as u64 + slot_count * UNITS_PER_SLOT;
            let periodic_unit_count =
                arrival.get_ms_since(usage.last_arrival).saturating_mul(UNITS_PER_SLOT) / anchor_interval_ms;
            usage.unit_count += unit_count;
            usage.burst_unit_count = usage.burst_unit_count.saturating_sub(periodic_unit_count) + unit_count;
            usage.last_arrival = arrival;
        }
    }

    pub fn has_room(&self, center: NodeId, quota: Quota) -> bool {
        self.get_unit_count(center) < quota.unit_count
    }

    /// Returns the arrival of the last added block with an anchor of `center`.
    pub fn get_last_arrival(&self, center: NodeId) -> Option<MissionTime> {
        self.centers.get(&center).map(|usage| usage.last_arrival)
    }

    /// Returns the least time between two blocks with anchors of `center`. It grows once bursts take a quarter of the
    /// quota, or all anchors take three quarters.
    pub fn compute_interval_ms(&self, center: NodeId, quota: Quota, base_interval_ms: u64) -> u64 {
        let usage = self.centers.get(&center).copied().unwrap_or_default();
        let stretched_unit_count = (3 * usage.unit_count).saturating_sub(2 * quota.unit_count);
        scale_interval_ms(base_interval_ms, usage.burst_unit_count.max(stretched_unit_count), quota.unit_count)
    }

    fn get_unit_count(&self, center: NodeId) -> u64 {
        self.centers.get(&center).map_or(0, |usage| usage.unit_count)
    }
}

pub(crate) fn get_block_window(state: &RootState) -> u64 {
    state.registry.parameters.block_window.min(MAX_BLOCK_WINDOW).into()
}

/// Returns the slots that `anchor` pays for its size.
pub(crate) fn count_size_slots(anchor: &Anchor) -> u64 {
    (codec::get_encoded_size(anchor) / BYTES_PER_SLOT) as u64
}

/// Doubles `base_interval_ms` for each sixteenth of `capacity` that is `used` beyond the first quarter.
pub(crate) fn scale_interval_ms(base_interval_ms: u64, used: u64, capacity: u64) -> u64 {
    let excess = used.saturating_sub(capacity / 4);
    let step_count = (excess * SLOWDOWN_STEP_COUNT / (capacity - capacity / 4)).min(SLOWDOWN_STEP_COUNT);
    base_interval_ms.saturating_mul(1 << step_count)
}
