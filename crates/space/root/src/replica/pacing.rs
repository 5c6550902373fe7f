//! When a block is due, and which centers' anchors it may hold. Proposers follow these times, and the gateways of the
//! sequencer hold their leader to them.
//!
//! A block of late endorsements starts no interval and counts toward no slowdown. Every other item is therefore due at the
//! same time as without endorsers.

use super::Replica;
use crate::{
    Block, Item, Parent,
    quota::{Quota, scale_interval_ms},
    tree::Node,
};
use orbital_protocol::*;

/// The gateways accept a proposal after this fraction of an interval, since their arrival times and heads differ.
pub(super) const TOLERANCE_DIVISOR: u64 = 2;
/// In a large fleet, the least interval is the time that the blocks without a prepare certificate span, divided by this number. That
/// bounds their count, and with it the pairings of a certificate, and delays an item by at most this fraction of a sweep
/// (`journal/pass-bytes.md`).
const SWEEP_DIVISOR: u64 = 16;
/// Before the first certificate, that span is only a part of the sweep.
const FIRST_SWEEP_DIVISOR: u64 = 8;
/// Limits the delay of new items after an outage.
const MAX_LATENCY_INTERVAL_MS: u64 = 10 * crate::MINUTE_MS;
/// The blocks of late endorsements take at most the window divided by this number. Further endorsements wait for another item.
const ENDORSEMENT_WINDOW_DIVISOR: u64 = 8;

impl Replica {
    /// Lists the pending items that apply in a child of the tip, whether or not they are due.
    pub fn list_pending_items(&self) -> Vec<Item> {
        self.pool.list_candidates(&self.context, self.get_committee())
    }

    /// Returns since when the oldest pending item has been due: since its arrival, or since the end of its center's
    /// interval if that is later.
    pub fn get_oldest_due_time(&self) -> Option<MissionTime> {
        self.list_due_times(|arrival| arrival).chain(self.find_endorsement_wait()).min()
    }

    /// Returns since when a late endorsement has waited, if it may have a block of its own.
    pub(super) fn find_endorsement_wait(&self) -> Option<MissionTime> {
        self.pool
            .list_endorsement_waits()
            .map(|(_, arrival)| arrival)
            .min()
            .filter(|_| self.has_room_for_endorsement_block(1))
    }

    fn has_room_for_endorsement_block(&self, tolerance_factor: u64) -> bool {
        let block_count = self.tree.get_tip_chain().len() - self.list_paced_blocks().count();
        let max_count = self.tree.get_tip_usage().get_block_window().div_ceil(ENDORSEMENT_WINDOW_DIVISOR);
        (block_count as u64) < tolerance_factor * max_count
    }

    /// Lists the blocks above the final head, except for those of late endorsements.
    fn list_paced_blocks(&self) -> impl DoubleEndedIterator<Item = &Node> {
        self.tree.get_tip_chain().iter().map(|node| &**node).filter(|node| !node.signed.block.has_only_endorsements())
    }

    /// Returns the least time between two blocks of an honest proposer.
    pub(super) fn get_block_interval_ms(&self) -> u64 {
        let mut interval_ms = 0;
        if self.is_fleet_large() {
            let certified_height = self.get_certified(Phase::Prepare).height;
            let mut blocks = self.list_paced_blocks().filter(|node| node.id.height > certified_height);
            let ends = blocks.next().zip(blocks.next_back());
            let span_ms = ends.map_or(0, |(first, last)| last.arrival.get_ms_since(first.arrival));
            let is_first_sweep = self.get_justified_base().is_epoch_base();
            interval_ms = span_ms / if is_first_sweep { FIRST_SWEEP_DIVISOR } else { SWEEP_DIVISOR };
        }
        self.get_window_interval_ms().max(interval_ms.min(MAX_LATENCY_INTERVAL_MS))
    }

    /// Returns the least time between two blocks at the current fill of the window. The slowdown keeps a long outage
    /// from filling the window, the passes and the memory of relays.
    fn get_window_interval_ms(&self) -> u64 {
        let block_count = self.list_paced_blocks().count() as u64;
        scale_interval_ms(
            self.config.tuning.block_interval_ms,
            block_count,
            self.tree.get_tip_usage().get_block_window(),
        )
    }

    /// Returns the least time between two blocks with anchors of `center`, at the current fill of its quota.
    pub(super) fn get_center_interval_ms(&self, center: NodeId) -> u64 {
        self.tree.get_tip_usage().compute_interval_ms(
            center,
            self.get_tip_quota(),
            self.config.tuning.block_interval_ms,
        )
    }

    /// Returns when the block is due that has been needed since `pending_since`.
    pub(super) fn compute_block_time(&self, pending_since: MissionTime) -> Option<MissionTime> {
        let add_gather_delay = |time: MissionTime| time.max(pending_since).add_ms(self.config.tuning.gather_delay_ms);
        if self.is_view_empty() {
            return Some(add_gather_delay(pending_since));
        }
        if !self.list_continuation_items().is_empty() {
            return self.get_interval_start(false);
        }
        let compute_time = |due_time: MissionTime, has_only_endorsements| {
            let start = self.get_interval_start(has_only_endorsements);
            // The blocks of late endorsements have a limit of their own, and each can save a sweep.
            let interval_ms =
                if has_only_endorsements { self.get_window_interval_ms() } else { self.get_block_interval_ms() };
            due_time.max(self.compute_interval_end(self.now, start, interval_ms))
        };
        let item_time = self.list_due_times(add_gather_delay).min().map(|time| compute_time(time, false));
        let endorsement_time = self.find_endorsement_wait().map(|start| compute_time(add_gather_delay(start), true));
        // An earlier block would take the items that are still gathering, and start their interval.
        endorsement_time
            .filter(|time| item_time.is_none_or(|item_time| add_gather_delay(*time) < item_time))
            .or(item_time)
    }

    /// Lists the items of a child of the tip that is built at `now`.
    pub(super) fn list_due_items(&self, now: MissionTime) -> Vec<Item> {
        let continuation_items = self.list_continuation_items();
        if !continuation_items.is_empty() {
            return continuation_items;
        }
        let mut items = self.list_pending_items();
        let is_exempt = may_close_epoch(&items);
        let is_due = |center| self.get_release_time(now, center).is_some_and(|time| is_exempt || time <= now);
        items.retain(|item| get_paying_center(item).is_none_or(is_due));
        self.split_anchors(now, items)
    }

    /// Returns whether `block` comes much sooner than an honest proposer would have built it.
    pub(super) fn is_block_early(&self, now: MissionTime, block: &Block) -> bool {
        if self.is_continuation(block) {
            return false;
        }
        let is_running =
            |start, interval_ms| self.compute_interval_end(now, start, interval_ms / TOLERANCE_DIVISOR) > now;
        let is_center_early = |center| {
            is_running(self.tree.get_tip_usage().get_last_arrival(center), self.get_center_interval_ms(center))
        };
        // A leader that has restarted does not know the span of the blocks in flight.
        is_running(self.get_interval_start(block.has_only_endorsements()), self.get_window_interval_ms())
            || (block.has_only_endorsements()
                && !self.is_view_empty()
                && !self.has_room_for_endorsement_block(TOLERANCE_DIVISOR))
            || (!may_close_epoch(&block.items) && block.items.iter().filter_map(get_paying_center).any(is_center_early))
    }

    /// Returns whether `block`, and every center and rejoining satellite in it, has room in the chain up to `parent`.
    /// A later final head must never turn this false, or a node could not fetch a block that its peers have certified.
    pub(super) fn is_within_window(&self, block: &Block, parent: Parent<'_>) -> bool {
        let usage = self.tree.compute_usage(&parent.id.hash);
        // A view's first block is exempt from the window, or a full window could never be finalized in a later view.
        if block.view == parent.id.view && block.height - self.get_final_height() > usage.get_block_window() {
            return false;
        }
        let quota = Quota::new(usage.get_block_window(), &parent.state.registry);
        block.items.iter().all(|item| match item {
            Item::Rejoin(signed) => {
                signed.request.previous_incarnation <= self.get_final_state().get_incarnation(signed.request.satellite)
            }
            _ => get_paying_center(item).is_none_or(|center| usage.has_room(center, quota)),
        })
    }

    fn list_due_times(&self, add_delay: impl Fn(MissionTime) -> MissionTime) -> impl Iterator<Item = MissionTime> {
        self.pool.list_waits().filter_map(move |(center, start)| match center {
            Some(center) => Some(add_delay(start).max(self.get_release_time(self.now, center)?)),
            None => Some(add_delay(start)),
        })
    }

    /// Returns when a block may next hold an anchor of `center`, or `None` while its quota is used up.
    fn get_release_time(&self, now: MissionTime, center: NodeId) -> Option<MissionTime> {
        let usage = self.tree.get_tip_usage();
        self.has_room_for_anchor(center).then(|| {
            self.compute_interval_end(now, usage.get_last_arrival(center), self.get_center_interval_ms(center))
        })
    }

    pub(super) fn has_room_for_anchor(&self, center: NodeId) -> bool {
        self.tree.get_tip_usage().has_room(center, self.get_tip_quota())
    }

    /// An interval that has no `start`, or whose `start` the clock has stepped back over, has ended.
    pub(super) fn compute_interval_end(
        &self,
        now: MissionTime,
        start: Option<MissionTime>,
        interval_ms: u64,
    ) -> MissionTime {
        start.filter(|&start| start <= now.max(self.now)).map_or(MissionTime::ZERO, |start| start.add_ms(interval_ms))
    }

    /// Returns the arrival of the block whose interval the next one must await, if that is of the current view and not final.
    fn get_interval_start(&self, has_only_endorsements: bool) -> Option<MissionTime> {
        let mut nodes = self.tree.get_tip_chain().iter();
        nodes
            .rfind(|node| has_only_endorsements || !node.signed.block.has_only_endorsements())
            .filter(|node| node.id.view == self.view)
            .map(|node| node.arrival)
    }

    fn get_tip_quota(&self) -> Quota {
        Quota::new(self.tree.get_tip_usage().get_block_window(), &self.tree.get_tip().state.registry)
    }
}

/// Returns the center whose quota and interval apply to `item`.
fn get_paying_center(item: &Item) -> Option<NodeId> {
    Some(item.as_anchor()?.get_checkpoint().log.center)
}

/// Pending anchors must precede an item that can close their epoch, so no interval applies in its block.
fn may_close_epoch(items: &[Item]) -> bool {
    items.iter().any(|item| matches!(item, Item::Evidence(_) | Item::Governance(_) | Item::ConfirmedGovernance(..)))
}
