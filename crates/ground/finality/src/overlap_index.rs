//! Finds the open hazardous orders of one satellite whose start times overlap a period, whatever the other open orders.

use crate::tables;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_index::{Index, IndexTable};
use orbital_protocol::ledger::OverlapQuery;
use orbital_protocol::*;
use std::io;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct OpenCopy {
    period: OverlapQuery,
    index: u64,
    is_authorized: bool,
}

impl OpenCopy {
    /// One entry with outcomes can hold the copies of several commands.
    fn create_time_key(&self, id: CommandId) -> Vec<u8> {
        [&create_time_prefix(self.period.satellite, self.period.end)[..], &self.index.to_be_bytes(), &id.0[..8]]
            .concat()
    }

    fn create_id_key(&self, id: CommandId) -> Vec<u8> {
        [&id.0[..], &self.index.to_be_bytes()].concat()
    }
}

fn create_time_prefix(satellite: NodeId, time: MissionTime) -> Vec<u8> {
    [&satellite.0.to_be_bytes()[..], &time.0.to_be_bytes()].concat()
}

pub(crate) struct OverlapIndex {
    /// By satellite and last start time.
    copies_by_time: IndexTable<OpenCopy>,
    copies_by_id: IndexTable<OpenCopy>,
}

impl OverlapIndex {
    pub fn new(index: &Index) -> Self {
        Self {
            copies_by_time: index.get_table(tables::HAZARDOUS_ORDERS),
            copies_by_id: index.get_table(tables::HAZARDOUS_ORDER_KEYS),
        }
    }

    /// A command that a later hazard table makes hazardous runs only on a copy with two signatures, so each such copy counts.
    pub fn add_command(
        &self,
        context: &CryptoContext,
        registry: &Registry,
        index: u64,
        id: CommandId,
        command: &SignedCommand,
    ) {
        let action = &command.order.action;
        let has_approval = command.signatures.len() > 1;
        if !action.is_control()
            && (has_approval || registry.hazard_table.classify_action(action) == CommandClass::Hazardous)
        {
            let is_authorized = has_approval && command.authorize(context, registry).is_ok();
            let copy = OpenCopy { period: OverlapQuery::from_order(&command.order), index, is_authorized };
            self.copies_by_time.insert_value(&copy.create_time_key(id), &copy);
            self.copies_by_id.insert_value(&copy.create_id_key(id), &copy);
        }
    }

    /// The satellite has signed `outcome` with a key that was not replaced.
    pub fn add_outcome(&self, outcome: &Outcome) {
        if !outcome.kind.is_terminal() {
            return;
        }
        let copies = Vec::from_iter(self.copies_by_id.read_prefix(&outcome.command.0).map_while(Result::ok));
        for copy in copies.into_iter().filter(|copy| copy.period.satellite == outcome.satellite) {
            self.copies_by_time.remove_value(&copy.create_time_key(outcome.command));
            self.copies_by_id.remove_value(&copy.create_id_key(outcome.command));
        }
    }

    /// Authorized copies come first, so that no operator alone can displace them.
    pub fn list_indexes(&self, query: OverlapQuery) -> io::Result<Vec<u64>> {
        let copies = self.copies_by_time.read_range(&create_time_prefix(query.satellite, query.start), None);
        copies.process_results(|copies| {
            let copies = copies.take_while(|copy| copy.period.satellite == query.satellite);
            let ranks =
                copies.filter(|copy| copy.period.start <= query.end).map(|copy| (!copy.is_authorized, copy.index));
            ranks.unique().k_smallest(OverlapQuery::MAX_COPY_COUNT).map(|(_, index)| index).collect()
        })
    }
}
