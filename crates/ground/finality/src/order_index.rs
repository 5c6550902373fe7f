//! Finds the orders of one log that can still matter, its campaigns and its plan changes, so that a reader can skip the other old entries.

use crate::tables;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_index::{Index, IndexTable};
use orbital_protocol::ledger::{CLOCK_MARGIN_MS, IndexedOrders, MAX_LOCATION_COUNT, OrderSelection};
use orbital_protocol::*;
use std::{io, ops::Range};

#[derive(BorshSerialize, BorshDeserialize)]
struct OpenOrder {
    index: u64,
    window_end: MissionTime,
    satellite: NodeId,
    /// See [`CommandOrder::is_ended_by`].
    is_cancellable: bool,
}

impl OpenOrder {
    /// One entry with outcomes can hold the copies of several commands.
    fn create_time_key(&self, id: CommandId) -> Vec<u8> {
        [&create_time_key(self.window_end, self.index), &id.0[..8]].concat()
    }

    fn create_id_key(&self, id: CommandId) -> Vec<u8> {
        [&id.0[..], &self.index.to_be_bytes()].concat()
    }
}

pub(crate) struct OrderIndex {
    /// The index of each copy of an order without a terminal outcome, by the end of its window.
    open_indexes: IndexTable<u64>,
    /// The same copies, by command.
    open_orders: IndexTable<OpenOrder>,
    /// By index.
    campaign_ends: IndexTable<u64>,
    /// The index of each entry with a postdated outcome, by the latest time of its outcomes.
    postdated_indexes: IndexTable<u64>,
    /// By expiry.
    plan_change_indexes: IndexTable<u64>,
}

impl OrderIndex {
    pub fn new(index: &Index) -> Self {
        Self {
            open_indexes: index.get_table(tables::OPEN_ORDERS),
            open_orders: index.get_table(tables::OPEN_ORDER_KEYS),
            campaign_ends: index.get_table(tables::CAMPAIGN_ENDS),
            postdated_indexes: index.get_table(tables::POSTDATED_OUTCOMES),
            plan_change_indexes: index.get_table(tables::PLAN_CHANGES),
        }
    }

    pub fn add_order(&self, index: u64, id: CommandId, order: &CommandOrder) {
        let is_cancellable = order.is_ended_by(OutcomeKind::Cancelled);
        let open = OpenOrder { index, window_end: order.not_after, satellite: order.satellite, is_cancellable };
        self.open_indexes.insert_value(&open.create_time_key(id), &index);
        self.open_orders.insert_value(&open.create_id_key(id), &open);
    }

    pub fn add_campaign_end(&self, index: u64) {
        self.campaign_ends.insert_value(&index.to_be_bytes(), &index);
    }

    pub fn add_plan_change(&self, index: u64, change: &PlanChange) {
        self.plan_change_indexes.insert_value(&create_time_key(change.expires_at, index), &index);
    }

    pub fn add_outcome_times(&self, index: u64, leaf: &Leaf) {
        let last_time = leaf.entry.list_outcomes().iter().map(|outcome| outcome.time).max();
        if let Some(time) = last_time.filter(|time| time.get_ms_since(leaf.time) > CLOCK_MARGIN_MS) {
            self.postdated_indexes.insert_value(&create_time_key(time, index), &index);
        }
    }

    /// The satellite has signed `outcome` with a key that was not replaced.
    pub fn add_outcome(&self, outcome: &Outcome) {
        if !outcome.kind.is_terminal() {
            return;
        }
        let copies = Vec::from_iter(self.open_orders.read_prefix(&outcome.command.0).map_while(Result::ok));
        for open in copies {
            if open.satellite == outcome.satellite && (open.is_cancellable || outcome.kind != OutcomeKind::Cancelled) {
                self.open_indexes.remove_value(&open.create_time_key(outcome.command));
                self.open_orders.remove_value(&open.create_id_key(outcome.command));
            }
        }
    }

    /// Selects among the first `size` entries.
    pub fn list_orders(&self, selection: OrderSelection, size: u64) -> io::Result<IndexedOrders> {
        match selection {
            OrderSelection::Open { min_window_end } => list_oldest_indexes(&self.open_indexes, min_window_end, 0..size),
            OrderSelection::PostdatedOutcomes { min_time } => {
                list_oldest_indexes(&self.postdated_indexes, min_time, 0..size)
            }
            OrderSelection::PlanChanges { min_expiry, start_index } => {
                list_oldest_indexes(&self.plan_change_indexes, min_expiry, start_index.min(size)..size)
            }
            OrderSelection::CampaignEnds { max_count } => {
                let max_count = max_count.min(MAX_LOCATION_COUNT) as usize;
                let indexes = self.campaign_ends.read_range(&[], Some(&size.to_be_bytes())).rev();
                let mut indexes = indexes.take(max_count + 1).collect::<io::Result<Vec<_>>>()?;
                let start_index = indexes.get(max_count).map_or(0, |index| index + 1);
                indexes.truncate(max_count);
                Ok(IndexedOrders { start_index, end_index: size, indexes })
            }
        }
    }
}

fn create_time_key(time: MissionTime, index: u64) -> Vec<u8> {
    [time.0, index].map(u64::to_be_bytes).concat()
}

/// Selects among the indexes in `range` whose keys in `table` begin with `min_time` or a later time.
fn list_oldest_indexes(table: &IndexTable<u64>, min_time: MissionTime, range: Range<u64>) -> io::Result<IndexedOrders> {
    let max_count = MAX_LOCATION_COUNT as usize;
    let mut indexes = table.read_range(&min_time.0.to_be_bytes(), None).process_results(|indexes| {
        Vec::from_iter(indexes.filter(|index| range.contains(index)).unique().k_smallest(max_count + 1))
    })?;
    let end_index = indexes.get(max_count).copied().unwrap_or(range.end);
    indexes.truncate(max_count);
    Ok(IndexedOrders { start_index: range.start, end_index, indexes })
}
